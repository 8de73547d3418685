package model

import (
	"math"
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

// UTC returns t as a time.Time.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

func (t Time) String() string { return t.UTC().Format(time.RFC3339Nano) }

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Time) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTime(string(text))
	return err
}
