package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	flushSeconds  prometheus.Histogram
	flushedBytes  prometheus.Counter
	flushFailures prometheus.Counter
}

func newMetrics(m *Manager) metrics {
	factory := promauto.With(m.options.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "epochstore_shard_memtable_bytes", Help: "Size of the rows in memtables.",
	},
		func() float64 { return float64(m.GetBacklog().TotalBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "epochstore_shard_memtable_limit_bytes", Help: "Memtable size at which batches are refused.",
	},
		func() float64 { return float64(m.options.MemtableBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "epochstore_shard_leaders", Help: "Shards that this node leads."},
		func() float64 { return float64(len(m.ReportShards())) })
	return metrics{
		flushSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "epochstore_shard_flush_duration_seconds", Help: "Duration of committed flushes.",
			Buckets: prometheus.ExponentialBuckets(0.01, 3, 8),
		}),
		flushedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "epochstore_shard_flushed_bytes_total", Help: "Size of flushed parts.",
		}),
		flushFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "epochstore_shard_flush_failures_total", Help: "Failed flushes and batch index merges.",
		}),
	}
}
