package config

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestEquivalentSpellingsParseAlike(t *testing.T) {
	expected := Default()
	expected.Tiers.Hot, expected.Tenants = 90*time.Minute, map[string]Tenant{"default": {IngestBytesPerSecond: 2_000_000}}
	for _, text := range []string{
		"tiers: {hot: 90m}\ntenants:\n  default: {ingest_bytes_per_second: 2000000}\n",
		"\ufeff---\r\ntiers:\r\n  hot: \"1h30m\"\r\ntenants:\r\n  default:\r\n    ingest_bytes_per_second: 2_000_000\r\n---\r\n",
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
		"tiers: {hott: 1h}":                                 `line 1: unknown key "hott"`,
		"snapshots:\n  lease:\u00a01h":                      "with an ordinary space after each colon",
		"tiers: {warm: 14d}":                                "`14d` into a duration with a unit",
		"tiers: {hot: 3600}":                                "`3600` into a duration with a unit",
		"tiers: {hot: 2h, warm: 1h}":                        "tiers.warm=1h0m0s must be at least",
		"tiers: {retention: 0s}":                            "tiers.retention=0s",
		"tiers: {scrub_interval: -1s}":                      "tiers.scrub_interval=-1s",
		"tiers: {}\n---\nsnapshots: {}":                     "more than one YAML document",
		"tiers: {}\ntiers: {}":                              `"tiers" already defined`,
		"tenants: {a: {ingest_bytes_per_second: -1}}":       `"-1" is not a byte count`,
		`tenants: {a: {ingest_bytes_per_second: "1,5 MB"}}`: `"1,5 MB" is not a byte count`,
		"object_store_sim: {error_rate: 5}":                 "error_rate=5",
		"security: {node_tls: {ca_file: a}}":                "security.node_tls needs",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned error=%v, expected it to contain %q", text, err, expected)
		}
	}
}

func TestDefaultAppliesOnlyToUnnamedTenants(t *testing.T) {
	configuration, err := Parse([]byte("tenants: {default: {ingest_bytes_per_second: 5}, named: {retention: 1h}}"))
	if err != nil {
		t.Fatal(err)
	}
	if actual := configuration.GetTenant("unnamed"); actual.IngestBytesPerSecond != 5 || actual.Retention != 9504*time.Hour {
		t.Errorf("the unnamed tenant has %+v", actual)
	}
	if actual := configuration.GetTenant("named"); actual.IngestBytesPerSecond != 0 || actual.Retention != time.Hour {
		t.Errorf("the named tenant has %+v", actual)
	}
}
