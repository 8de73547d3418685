package model

import (
	"math/big"
	"regexp"
	"strings"
	"time"
)

// The calendar units of ParseDuration. Month is the longest month, so that a retention in months never ends early.
const (
	Day   = 24 * time.Hour
	Week  = 7 * Day
	Month = 31 * Day
	Year  = 365 * Day
)

const maxDurationTextBytes = 200

var durationTermPattern = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)\s*(\pL+)\s*`)

// ParseDuration parses a sum of terms such as 250ms, 1.5h, 1w2d, 13mo or "14 days". It refuses a sign, and a number
// other than 0 without a unit.
func ParseDuration(text string) (time.Duration, error) {
	remaining, totalNanos := strings.TrimSpace(text), new(big.Rat)
	if remaining == "0" {
		return 0, nil
	}
	for isFirst := true; isFirst || remaining != ""; isFirst = false {
		term := durationTermPattern.FindStringSubmatch(remaining)
		if term == nil || len(text) > maxDurationTextBytes || getDurationUnit(term[2]) == 0 {
			return 0, Errorf(CodeInvalidArgument,
				"duration=%.80q is not of the form 15m, 2h30m or 7d; the units are ns, us, ms, s, m, h, d, w, mo, y",
				text)
		}
		if term[2] == "M" {
			return 0, Errorf(CodeInvalidArgument, "duration=%q is ambiguous; write m for minutes or mo for months",
				text)
		}
		count, _ := new(big.Rat).SetString(term[1]) // The pattern has validated it.
		totalNanos.Add(totalNanos, count.Mul(count, big.NewRat(int64(getDurationUnit(term[2])), 1)))
		remaining = remaining[len(term[0]):]
	}
	wholeNanos := new(big.Int).Quo(totalNanos.Num(), totalNanos.Denom())
	if !wholeNanos.IsInt64() {
		return 0, Errorf(CodeInvalidArgument, "duration=%q exceeds 292 years", text)
	}
	return time.Duration(wholeNanos.Int64()), nil
}

// getDurationUnit returns zero for an unknown name.
func getDurationUnit(name string) time.Duration {
	switch strings.ToLower(name) {
	case "ns", "nanosecond", "nanoseconds":
		return time.Nanosecond
	case "us", "\u00b5s", "\u03bcs", "microsecond", "microseconds":
		return time.Microsecond
	case "ms", "millisecond", "milliseconds":
		return time.Millisecond
	case "s", "sec", "secs", "second", "seconds":
		return time.Second
	case "m", "min", "mins", "minute", "minutes":
		return time.Minute
	case "h", "hr", "hrs", "hour", "hours":
		return time.Hour
	case "d", "day", "days":
		return Day
	case "w", "week", "weeks":
		return Week
	case "mo", "month", "months":
		return Month
	case "y", "yr", "year", "years":
		return Year
	default:
		return 0
	}
}
