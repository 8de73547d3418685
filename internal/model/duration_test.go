package model

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestParseDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"0": 0, "0s": 0, "250ms": 250 * time.Millisecond, "1.5h": 90 * time.Minute, ".5s": time.Second / 2,
		"010m": 10 * time.Minute, "3w": 21 * Day, "1w2d3h": 9*Day + 3*time.Hour, "1.5d": 36 * time.Hour,
		"13mo": 403 * Day, "13 Months": 403 * Day, "1y": 365 * Day, " 2 hours 30 min ": 150 * time.Minute,
		"7D": Week, "1.5µs": 1500, time.Duration(math.MaxInt64).String(): math.MaxInt64,
	} {
		if actual, err := ParseDuration(text); err != nil || actual != expected {
			t.Errorf("ParseDuration(%q) = %s, %v, expected %s", text, actual, err, expected)
		}
	}
}

func TestParseDurationNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"": "units", "15": "units", "1h30": "units", "-5m": "units", "1,5h": "units", "5 fortnights": "units",
		"1e9s": "units", "13M": "ambiguous", "293y": "292 years",
	} {
		_, err := ParseDuration(text)
		if !HasCode(err, CodeInvalidArgument) || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseDuration(%q) returned error=%v, expected %q", text, err, expected)
		}
	}
}
