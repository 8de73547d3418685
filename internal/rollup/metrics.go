package rollup

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	receivedBytes, rebuiltBytes, rowScans prometheus.Counter
	uploadedBytes, downloadedBytes        prometheus.Counter
	requestedRanges                       prometheus.Counter
	preparationSeconds, advanceSeconds    prometheus.Histogram
	failures                              *prometheus.CounterVec
	streams                               prometheus.Gauge
}

func (s *Store) registerMetrics() {
	const prefix = "epochstore_rollup_"
	factory := promauto.With(s.options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.002, 2, 12),
		})
	}
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 {
			return float64(getValue())
		})
	}
	s.metrics = metrics{
		receivedBytes:      newCounter("received_bytes_total", "Compressed summaries of new rows, from shard leaders."),
		rebuiltBytes:       newCounter("rebuilt_bytes_total", "Size of the rebuilt and the copied cells."),
		uploadedBytes:      newCounter("uploaded_bytes_total", "Size of the files and manifests written to the bucket."),
		downloadedBytes:    newCounter("downloaded_bytes_total", "Size of the files and manifests read from the bucket."),
		rowScans:           newCounter("row_scans_total", "Scans of rows by reads, for cells that no replica has."),
		requestedRanges:    newCounter("requested_ranges_total", "Log ranges whose partials were not delivered before their seal."),
		preparationSeconds: newHistogram("preparation_seconds", "Time in which a leader builds and delivers the partials of its cuts."),
		advanceSeconds:     newHistogram("advance_seconds", "Time in which the replicas reach a sealed epoch."),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "failures_total", Help: "Background tasks that will be repeated.",
		}, []string{"task"}),
		streams: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "streams", Help: "Cumulative streams whose newest point is in memory.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "lag_seconds", Help: "Distance from the slowest current replica to the newest epoch.",
	}, func() float64 { return s.GetFollowLag().Seconds() })
	addGauge("disk_bytes", "Size of the files.", func() int64 { return s.measureSegments().diskBytes })
	addGauge("memory_bytes", "Size of the cells that await a checkpoint.", func() int64 {
		return s.measureSegments().memoryBytes
	})
	addGauge("incomplete_partitions", "Partitions that are not current, or have gaps that are due.",
		s.countIncompleteReplicas)
}

func (s *Store) countIncompleteReplicas() (count int64) {
	for _, r := range s.listReplicas() {
		planner := rebuildPlanner{rebuilder: s.rebuilder, group: []*replica{r}}
		if _, isCurrent := r.getPosition(); !isCurrent || planner.hasJobs() {
			count++
		}
	}
	return count
}
