package main

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// milliseconds is infinite for a request that never got what is measured. Its JSON is then null.
type milliseconds float64

func convertToMilliseconds(duration time.Duration) milliseconds {
	return milliseconds(float64(duration) / float64(time.Millisecond))
}

// MarshalJSON implements json.Marshaler.
func (m milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// quantiles are exact, by nearest rank: the p99 of 200 values is the third largest.
type quantiles struct {
	Count int          `json:"count"`
	P50   milliseconds `json:"p50_ms"`
	P90   milliseconds `json:"p90_ms"`
	P99   milliseconds `json:"p99_ms"`
	Max   milliseconds `json:"max_ms"`
}

// getRank returns the number of values, among count, that are not above their quantile of percent.
func getRank(count, percent int) int { return (count*percent + 99) / 100 }

func computeQuantiles(values []milliseconds) quantiles {
	if len(values) == 0 {
		return quantiles{}
	}
	values = slices.Sorted(slices.Values(values))
	getQuantile := func(percent int) milliseconds { return values[getRank(len(values), percent)-1] }
	return quantiles{len(values), getQuantile(50), getQuantile(90), getQuantile(99), getQuantile(100)}
}

func (q quantiles) String() string {
	return fmt.Sprintf("p50 %.1f ms, p90 %.1f, p99 %.1f, max %.1f (n=%d)", q.P50, q.P90, q.P99, q.Max, q.Count)
}
