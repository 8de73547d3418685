package model

import (
	"math"
	"strings"
	"testing"
	"time"
)

var testNow = time.Date(2027, 1, 20, 17, 30, 0, 0, time.FixedZone("IST", 19800))

func TestParseTimeAt(t *testing.T) {
	for expected, texts := range map[string][]string{
		"2027-01-15T08:00:00Z": {
			"1800000000", "1800000000000", "1800000000000000", "1800000000000000000", "1.8e9", " 1800000000.\n",
			"2027-01-15T08:00:00Z", "2027-01-15t08:00:00z", "2027-01-15 08:00:00 UTC", "2027-01-15T08:00Z",
			"2027-01-15 13:30:00", "2027/01/15 13:30", "2027-01-15T13:30:00+0530", "2027-01-15 00:00:00-08",
			"2027-01-15 09:00:00 +0100 CET",
		},
		"2027-01-15T08:00:00.123456789Z": {
			"1800000000.123456789", "1800000000123.456789", "2027-01-15 13:30:00,123456789",
		},
		"2027-01-14T18:30:00Z":       {"2027-01-15"},
		"2027-01-20T12:00:00Z":       {"now", "NOW", "now-0"},
		"2027-01-20T11:45:00Z":       {"-15m", "now-15m", "now - 15m", "15 minutes ago"},
		"2026-12-30T12:00:00Z":       {"-3w", "now-2w7d"},
		"2027-01-20T13:30:00Z":       {"+1.5h"},
		"1970-01-01T00:00:00Z":       {"0"},
		Time(math.MinInt64).String(): {"-9223372036854775808"},
		Time(math.MaxInt64).String(): {"9223372036854775807"},
	} {
		for _, text := range texts {
			if actual, err := ParseTimeAt(text, testNow); err != nil || actual.String() != expected {
				t.Errorf("ParseTimeAt(%q) = %s, %v, expected %s", text, actual, err, expected)
			}
		}
	}
}

func TestParseTimeNamesTheCause(t *testing.T) {
	for expected, texts := range map[string][]string{
		"is not of the form 2027": {
			"", "15m", "yesterday", "01/02/2027", "2027-01-15 13:30 IST", "2027-01-15 01:30 PM",
		},
		"+ is %2B":          {"2027-01-15T13:30:00 05:30"},
		"as a Unix time":    {"2027", "20270115", "-15"},
		"outside the years": {"20270115080000", "9999-01-01", "1e99"},
		"does not exist":    {"2027-02-30", "2027-01-15 25:00"},
		"units":             {"-", "--1h", "-1d2", "now-1d/d"},
	} {
		for _, text := range texts {
			_, err := ParseTimeAt(text, testNow)
			if !HasCode(err, CodeInvalidArgument) || !strings.Contains(err.Error(), expected) {
				t.Errorf("ParseTimeAt(%q) returned error=%v, expected %q", text, err, expected)
			}
		}
	}
	for _, text := range []string{"now", "-15m", "2027-01-15 13:30:00"} {
		if _, err := ParseTime(text); err == nil {
			t.Errorf("ParseTime(%q) succeeded without a clock and a zone", text)
		}
	}
}

func TestParseClampedTime(t *testing.T) {
	for text, expected := range map[string]Time{"4": 4e9, "-62135596800": 0, "1e99": 5e18, "9999-01-01": 5e18} {
		if actual, err := ParseClampedTime(text, testNow, 0, 5e18); err != nil || actual != expected {
			t.Errorf("ParseClampedTime(%q) = %d, %v, expected %d", text, actual, err, expected)
		}
	}
}
