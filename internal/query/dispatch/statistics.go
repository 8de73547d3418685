package dispatch

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/model"
)

// Counter is an index into Statistics. The values are sent between nodes.
type Counter int

// The counters. Work that a cache saves is not counted.
const (
	CounterHotBytes Counter = iota // The first three are in the order of model.Tier.
	CounterWarmBytes
	CounterColdBytes
	CounterParts
	CounterLogRanges
	CounterScannedRows
	CounterRetries // Tasks that were sent to another copy after a failure or the hedge delay.
	counterCount
)

// Statistics counts the work of the requests under one context, on all nodes.
type Statistics struct {
	counters [counterCount]atomic.Int64
}

type statisticsKey struct{}

// WithStatistics returns a context under which requests add to statistics.
func WithStatistics(ctx context.Context, statistics *Statistics) context.Context {
	return context.WithValue(ctx, statisticsKey{}, statistics)
}

// GetStatistics returns the Statistics of ctx, or nil.
func GetStatistics(ctx context.Context) *Statistics {
	statistics, _ := ctx.Value(statisticsKey{}).(*Statistics)
	return statistics
}

// Get returns the value of counter.
func (s *Statistics) Get(counter Counter) int64 { return s.counters[counter].Load() }

// Add increases counter, unless s is nil.
func (s *Statistics) Add(counter Counter, delta int64) {
	if s != nil {
		s.counters[counter].Add(delta)
	}
}

// AppendTrailer appends the counters to the payload of a task.
func (s *Statistics) AppendTrailer(payload []byte) []byte {
	for counter := range counterCount {
		payload = binary.LittleEndian.AppendUint64(payload, uint64(s.Get(counter)))
	}
	return payload
}

// MergeTrailer adds the counters at the end of a task's response and returns the payload before them.
func (s *Statistics) MergeTrailer(data []byte) ([]byte, error) {
	payloadBytes := len(data) - 8*int(counterCount)
	if payloadBytes < 0 {
		return nil, model.Errorf(model.CodeCorrupt, "task response of size_bytes=%d has no statistics", len(data))
	}
	for counter := range counterCount {
		s.Add(counter, int64(binary.LittleEndian.Uint64(data[payloadBytes+8*int(counter):])))
	}
	return data[:payloadBytes:payloadBytes], nil
}

// TrailerBytes is the spare capacity in which a payload takes its statistics without a copy.
const TrailerBytes = 8 * int(counterCount)
