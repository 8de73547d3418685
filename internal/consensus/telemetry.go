package consensus

import (
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"
)

type metrics struct {
	appliedEntries, elections, sentSnapshots, writtenBytes, copiedBytes prometheus.Counter
	omittedPayloadBytes, extraPayloadBytes, fetchedPayloadBytes         prometheus.Counter
	syncSeconds                                                         prometheus.Histogram
	collectors                                                          []prometheus.Collector
}

func newMetrics(h *Host) *metrics {
	m := &metrics{syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "epochstore_wal_sync_seconds", Help: "Time to write and fsync one batch.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
	})}
	m.collectors = append(m.collectors, m.syncSeconds)
	addCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
		m.collectors = append(m.collectors, counter)
		return counter
	}
	addGauge := func(name, help string, getValue func() float64) {
		m.collectors = append(m.collectors,
			prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue))
	}
	m.appliedEntries = addCounter("epochstore_raft_applied_entries_total", "Committed entries given to state machines.")
	m.elections = addCounter("epochstore_raft_elections_won_total",
		"Leaderships that replicas of this node have begun.")
	m.sentSnapshots = addCounter("epochstore_raft_sent_snapshots_total", "Snapshots sent to other replicas.")
	m.writtenBytes = addCounter("epochstore_wal_written_bytes_total", "Bytes written to the write-ahead log.")
	m.copiedBytes = addCounter("epochstore_wal_copied_bytes_total",
		"Bytes of entries copied forward to release a segment.")
	m.omittedPayloadBytes = addCounter("epochstore_raft_omitted_payload_bytes_total",
		"Bytes that leaders did not send, because a follower got header-only entries.")
	m.extraPayloadBytes = addCounter("epochstore_raft_extra_payload_bytes_total",
		"Bytes of whole entries sent to followers that are no holders, as when a holder stalls.")
	m.fetchedPayloadBytes = addCounter("epochstore_raft_fetched_payload_bytes_total",
		"Bytes of whole entries fetched to replace header-only ones.")
	addGauge("epochstore_wal_size_bytes", "Size of the segments that are not released.", func() float64 {
		status := h.log.GetStatus()
		return float64(status.End - status.Oldest)
	})
	addGauge("epochstore_raft_proposed_bytes", "Size of the proposals that are not yet applied.", func() float64 {
		return float64(h.proposedBytes.Load())
	})
	addGauge("epochstore_raft_replicas", "Replicas on this node.", func() float64 {
		return float64(len(h.ListGroups()))
	})
	addGauge("epochstore_raft_leaders", "Groups that this node leads.", func() (count float64) {
		for _, group := range h.ListGroups() {
			if group.Status().IsLeader {
				count++
			}
		}
		return count
	})
	return m
}

func (m *metrics) register(registerer prometheus.Registerer) {
	if registerer != nil {
		registerer.MustRegister(m.collectors...)
	}
}

// raftLogger sends the messages of Raft to slog. All but its errors describe normal operation and have the debug level.
type raftLogger struct {
	raft.Logger // Implements the fatal and panic levels.
	logger      *slog.Logger
}

func newRaftLogger(logger *slog.Logger) raftLogger {
	return raftLogger{Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, logger: logger}
}

func (l raftLogger) logf(level slog.Level, format string, arguments []any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, fmt.Sprintf(format, arguments...))
	}
}

func (l raftLogger) Infof(format string, arguments ...any) {
	l.logf(slog.LevelDebug, format, arguments)
}
func (l raftLogger) Warningf(format string, arguments ...any) {
	l.logf(slog.LevelDebug, format, arguments)
}
func (l raftLogger) Errorf(format string, arguments ...any) {
	l.logf(slog.LevelError, format, arguments)
}
