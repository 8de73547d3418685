package config

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestEquivalentSpellingsParseAlike(t *testing.T) {
	expected := Default()
	expected.Tiers.Hot, expected.Tenants = 90*time.Minute, map[string]Tenant{
		"default": {IngestBytesPerSecond: 2_000_000},
	}
	for _, text := range []string{
		"tiers: {hot: 90m}\ntenants:\n  default: {ingest_bytes_per_second: 2000000}\n",
		"\ufeff---\r\ntiers:\r\n  hot: \"1h30m\"\r\ntenants:\r\n  default:\r\n" +
			"    ingest_bytes_per_second: 2_000_000\r\n---\r\n",
		`{"tiers": {"hot": "1.5h"}, "tenants": {"default": {"ingest_bytes_per_second": 2e6}}}`,
		"tiers: {hot: 90m}\nsnapshots:\ntenants: {default: {ingest_bytes_per_second: 2 MB}}",
	} {
		if actual, err := Parse([]byte(text)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("Parse(%q) = %+v, %v", text, actual, err)
		}
	}
}

func TestInvalidFileNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"tiers: {hott: 1h}":                                 `line 1: unknown key "tiers.hott"`,
		"snapshots:\n  lease:\u00a01h":                      "with an ordinary space after each colon",
		"tiers: {hot: 3600}":                                `tiers.hot: duration="3600" is not of the form`,
		"tiers: {retention: 13m}":                           "tiers.retention=13m0s must be at least tiers.hot",
		"tiers: {retention: 13M}":                           "ambiguous",
		"tiers: {retention: 9.504h}":                        `"9.504h" is ambiguous`,
		"tiers: {retention: }":                              "tiers.retention: duration",
		"tenants: {a: {retention: 6m}}":                     "tenants.a.retention=6m0s must be at least",
		"tenants: {a: {retention: 0}}":                      "tenants.a.retention=0s must be positive",
		"tenants: {a: {max_series: 100.000}}":               `tenants.a.max_series: "100.000" is ambiguous`,
		"tenants: {a: {max_series: 100,000}}":               `unknown key "tenants.a.000"`,
		"tenants: {a: {max_series: 0100}}":                  `"0100" is ambiguous`,
		"tenants: {a: {max_series: 1.5}}":                   `"1.5" is not a whole number`,
		"node: {memory_bytes: 64}":                          "node.memory_bytes=64 is below",
		"node: {memory_bytes: 0.5}":                         `"0.5" is not a byte count`,
		"node: {disk_capacity_bytes: 1.500GB}":              `"1.500GB" is ambiguous`,
		"tiers: {hot: 2h, warm: 1h}":                        "tiers.warm=1h0m0s must be at least",
		"tiers: {retention: 0s}":                            "tiers.retention=0s",
		"tiers: {scrub_interval: -1s}":                      `tiers.scrub_interval: duration="-1s"`,
		"tiers: {}\n---\nsnapshots: {}":                     "more than one YAML document",
		"tiers: {}\ntiers: {}":                              `"tiers" already defined`,
		"tenants: {a: {ingest_bytes_per_second: -1}}":       `"-1" is not a byte count`,
		`tenants: {a: {ingest_bytes_per_second: "1,5 MB"}}`: `"1,5 MB" is ambiguous`,
		"security:\n  keys_file:\n":                         "security.keys_file is empty",
		"security: {keys_file: ~}":                          "security.keys_file is empty",
		`object_store: {url: ""}`:                           "object_store.url is empty",
		"object_store: {secret_access_key:hunter2}":         `unknown key "object_store.secret_access_key:…"`,
		"object_store_sim: {error_rate: 5}":                 "error_rate=5",
		"security: {node_tls: {ca_file: a}}":                "security.node_tls needs",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned error=%v, expected it to contain %q", text, err, expected)
		}
	}
}

func TestDefaultAppliesOnlyToUnnamedTenants(t *testing.T) {
	configuration, err := Parse([]byte("tenants: {default: {ingest_bytes_per_second: 5kB}, named: {retention: 1d}}"))
	if err != nil {
		t.Fatal(err)
	}
	if actual := configuration.GetTenant("unnamed"); actual.IngestBytesPerSecond != 5000 ||
		actual.Retention != 9504*time.Hour {
		t.Errorf("the unnamed tenant has %+v", actual)
	}
	if actual := configuration.GetTenant("named"); actual.IngestBytesPerSecond != 0 ||
		actual.Retention != 24*time.Hour {
		t.Errorf("the named tenant has %+v", actual)
	}
}

func TestCalendarUnitsAndAnchors(t *testing.T) {
	configuration, err := Parse([]byte(`
tiers: {hot: 1d, warm: 2 weeks, retention: 13mo}
tenants:
  a: &limits {retention: 1y, max_series: "1e6"}
  b: {<<: *limits, max_series: 5}
  c: *limits`))
	if err != nil {
		t.Fatal(err)
	}
	const day = 24 * time.Hour
	if tiers := configuration.Tiers; tiers.Hot != day || tiers.Warm != 14*day || tiers.Retention != 403*day {
		t.Errorf("tiers=%+v, expected 1, 14 and 403 days", tiers)
	}
	limits := Tenant{Retention: 365 * day, MaxSeries: 1_000_000}
	expected := map[string]Tenant{"a": limits, "b": {Retention: 365 * day, MaxSeries: 5}, "c": limits}
	if !reflect.DeepEqual(configuration.Tenants, expected) {
		t.Errorf("tenants=%+v, expected %+v", configuration.Tenants, expected)
	}
}
