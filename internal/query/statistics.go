package query

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/cache"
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

// WithStatistics returns a context under which an Engine adds to statistics.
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

func (s *Statistics) add(counter Counter, delta int64) {
	if s != nil {
		s.counters[counter].Add(delta)
	}
}

func (s *Statistics) appendTrailer(payload []byte) []byte {
	for counter := range counterCount {
		payload = binary.LittleEndian.AppendUint64(payload, uint64(s.Get(counter)))
	}
	return payload
}

// mergeTrailer adds the counters at the end of a task's response and returns the payload before them.
func (s *Statistics) mergeTrailer(encoded []byte) ([]byte, error) {
	payloadBytes := len(encoded) - 8*int(counterCount)
	if payloadBytes < 0 {
		return nil, model.Errorf(model.CodeCorrupt, "task response of size_bytes=%d has no statistics", len(encoded))
	}
	for counter := range counterCount {
		s.add(counter, int64(binary.LittleEndian.Uint64(encoded[payloadBytes+8*int(counter):])))
	}
	return encoded[:payloadBytes:payloadBytes], nil
}

type metrics struct {
	retries     prometheus.Counter
	scannedRows prometheus.Counter
}

// anyCache is a cache.Cache of any type.
type anyCache interface {
	GetStatistics() cache.Statistics
	Clear()
}

func (e *Engine) listCaches() map[string]anyCache {
	return map[string]anyCache{
		"results": e.results, "scans": e.scans, "run_selections": e.runSelections, "columns": e.columns,
		"row_ids": e.rowsIDs,
	}
}

// ClearCaches empties the caches of this node.
func (e *Engine) ClearCaches() {
	for _, cleared := range e.listCaches() {
		cleared.Clear()
	}
}

func (e *Engine) registerMetrics() {
	newOptions := func(name, help string, labels prometheus.Labels) prometheus.Opts {
		return prometheus.Opts{Namespace: "epochstore", Subsystem: "query", Name: name, Help: help, ConstLabels: labels}
	}
	e.metrics.retries = prometheus.NewCounter(prometheus.CounterOpts(newOptions("retries_total", "Tasks sent to another copy.", nil)))
	e.metrics.scannedRows = prometheus.NewCounter(prometheus.CounterOpts(newOptions("scanned_rows_total", "Rows that tasks examined.", nil)))
	if e.options.Registerer == nil {
		return
	}
	e.options.Registerer.MustRegister(e.metrics.retries, e.metrics.scannedRows)
	for name, observed := range e.listCaches() {
		labels := prometheus.Labels{"cache": name}
		e.options.Registerer.MustRegister(
			prometheus.NewGaugeFunc(prometheus.GaugeOpts(newOptions("cache_bytes", "Size of the entries of a cache.", labels)),
				func() float64 { return float64(observed.GetStatistics().SizeBytes) }),
			prometheus.NewCounterFunc(prometheus.CounterOpts(newOptions("cache_hits_total", "Lookups that found a value.", labels)),
				func() float64 { return float64(observed.GetStatistics().HitCount) }),
			prometheus.NewCounterFunc(prometheus.CounterOpts(newOptions("cache_misses_total", "Lookups that found no value.", labels)),
				func() float64 { return float64(observed.GetStatistics().MissCount) }))
	}
}
