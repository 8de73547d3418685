package ingest

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

type metrics struct {
	refusals *prometheus.CounterVec
	bySignal [model.SignalCount]signalMetrics
}

type signalMetrics struct {
	storedBatches, duplicateBatches prometheus.Counter
	storedRecords, rejectedRecords  prometheus.Counter
	bytes                           prometheus.Counter
	acknowledgementSeconds          prometheus.Observer
}

func newMetrics(s *Service) *metrics {
	factory := promauto.With(s.options.Registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: "epochstore_ingest_" + name, Help: help}, labels)
	}
	batches := newCounters("batches_total", "Batches acknowledged by this node.", "signal", "status")
	records := newCounters("records_total", "Records of the new batches in the shards that this node leads.",
		"signal", "status")
	bytes := newCounters("decompressed_bytes_total", "Payload bytes decoded for the shards that this node leads.",
		"signal")
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "epochstore_ingest_acknowledgement_seconds", Help: "Time from a received body to its acknowledgement.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
	}, []string{"signal"})

	m := &metrics{refusals: newCounters("refusals_total", "Batches refused by this node.", "signal", "code")}
	for _, signal := range model.Signals {
		name := signal.String()
		m.bySignal[signal] = signalMetrics{
			storedBatches:    batches.WithLabelValues(name, "stored"),
			duplicateBatches: batches.WithLabelValues(name, "duplicate"),
			storedRecords:    records.WithLabelValues(name, "stored"),
			rejectedRecords:  records.WithLabelValues(name, "rejected"),
			bytes:            bytes.WithLabelValues(name), acknowledgementSeconds: durations.WithLabelValues(name),
		}
	}
	return m
}

func (m *metrics) observeAcknowledgement(signal model.Signal, isDuplicate bool, startedAt time.Time) {
	bySignal := &m.bySignal[signal]
	bySignal.acknowledgementSeconds.Observe(time.Since(startedAt).Seconds())
	if isDuplicate {
		bySignal.duplicateBatches.Inc()
	} else {
		bySignal.storedBatches.Inc()
	}
}

func (m *metrics) countRecords(signal model.Signal, records *shard.Counts) {
	m.bySignal[signal].storedRecords.Add(float64(records.RecordCount))
	m.bySignal[signal].rejectedRecords.Add(float64(records.RejectedCount))
}
