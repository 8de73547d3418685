package model

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// TimeRange is [Start, End) in Unix nanoseconds. It is empty if End <= Start.
type TimeRange struct {
	Start int64
	End   int64
}

// AllTime contains every valid timestamp.
var AllTime = TimeRange{Start: math.MinInt64, End: math.MaxInt64}

// IsEmpty reports whether the range contains no timestamp.
func (r TimeRange) IsEmpty() bool { return r.End <= r.Start }

// Contains reports whether timeNanos is in the range.
func (r TimeRange) Contains(timeNanos int64) bool { return r.Start <= timeNanos && timeNanos < r.End }

// Overlaps reports whether the ranges share a timestamp.
func (r TimeRange) Overlaps(other TimeRange) bool { return !r.Intersect(other).IsEmpty() }

// Intersect returns the timestamps that are in both ranges.
func (r TimeRange) Intersect(other TimeRange) TimeRange {
	return TimeRange{Start: max(r.Start, other.Start), End: min(r.End, other.End)}
}

// Union returns the smallest range that contains both ranges.
func (r TimeRange) Union(other TimeRange) TimeRange {
	if r.IsEmpty() {
		return other
	}
	if other.IsEmpty() {
		return r
	}
	return TimeRange{Start: min(r.Start, other.Start), End: max(r.End, other.End)}
}

// FloorTime returns the greatest multiple of stepNanos that is at most timeNanos.
func FloorTime(timeNanos, stepNanos int64) int64 {
	remainder := timeNanos % stepNanos
	if remainder < 0 {
		remainder += stepNanos
	}
	return timeNanos - remainder
}

// Time is Unix nanoseconds with the API's text form: RFC 3339 in UTC.
type Time int64

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format(time.RFC3339Nano) }

// ParseTime parses RFC 3339 or a decimal string of Unix nanoseconds.
func ParseTime(text string) (Time, error) {
	text = strings.TrimSpace(text)
	if nanos, err := strconv.ParseInt(text, 10, 64); err == nil {
		return Time(nanos), nil
	}
	// RFC 3339 permits lowercase "t" and "z", and a space between date and time.
	parsed, err := time.Parse(time.RFC3339Nano, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil {
		return 0, Errorf(CodeInvalidArgument,
			"time=%q is neither RFC 3339 with a UTC offset (2027-01-07T10:00:00Z) nor decimal Unix nanoseconds", text)
	}
	if parsed.Before(time.Unix(0, math.MinInt64)) || parsed.After(time.Unix(0, math.MaxInt64)) {
		return 0, Errorf(CodeInvalidArgument, "time=%q is outside the years 1678 to 2262", text)
	}
	return Time(parsed.UnixNano()), nil
}

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Time) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTime(string(text))
	return err
}
