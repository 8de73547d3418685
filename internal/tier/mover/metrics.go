package mover

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	rewrittenBytes    *prometheus.CounterVec
	rewrittenRawBytes *prometheus.CounterVec
	movedBytes        *prometheus.CounterVec
	backlogBytes      *prometheus.GaugeVec
	failedJobs        *prometheus.CounterVec
	reassignedTasks   prometheus.Counter
	isDeferring       prometheus.Gauge
	damagedCopies     prometheus.Counter
	restoredCopies    prometheus.Counter
	restoredObjects   prometheus.Counter
	deletedCopies     prometheus.Counter
	scrubbedBytes     prometheus.Counter
	damagedObjects    prometheus.Counter
	unverifiedBytes   prometheus.Gauge
	backups           prometheus.Counter
	isBackupFailing   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "epochstore_tier_"
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	return &metrics{
		rewrittenBytes: newCounters("rewritten_bytes_total", "Compressed size of the outputs of committed rewrites.",
			"input"),
		rewrittenRawBytes: newCounters("rewritten_raw_bytes_total",
			"Decoded size of the outputs of committed rewrites.", "input"),
		movedBytes: newCounters("moved_bytes_total", "Size of the parts whose copies were relocated.", "reason"),
		backlogBytes: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: prefix + "backlog_bytes",
			Help: "Size of the parts that await or undergo a job. Only the planner node reports it.",
		}, []string{"reason"}),
		failedJobs: newCounters("failed_jobs_total", "Jobs that failed and will be planned again.", "reason"),
		reassignedTasks: newCounters("reassigned_tasks_total",
			"Merge tasks taken from a node that was behind.").WithLabelValues(),
		isDeferring: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "deferring", Help: "Whether so many nodes are behind that merges and moves wait for ingest.",
		}),
		damagedCopies: newCounters("damaged_copies_total",
			"Copies found missing, unreadable or corrupt.").WithLabelValues(),
		damagedObjects: newCounters("damaged_objects_total",
			"Objects found missing or corrupt that no file could restore.").WithLabelValues(),
		unverifiedBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "unverified_bytes",
			Help: "Size of the files that this node has not verified since its start.",
		}),
		restoredCopies: newCounters("restored_copies_total",
			"Damaged copies rewritten from another copy.").WithLabelValues(),
		restoredObjects: newCounters("restored_objects_total",
			"Missing or corrupt objects rewritten from a file.").WithLabelValues(),
		deletedCopies: newCounters("deleted_copies_total", "Garbage and orphan copies deleted.").WithLabelValues(),
		backups: newCounters("backups_total",
			"Times that the catalog backup was brought up to date.").WithLabelValues(),
		isBackupFailing: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "backup_failing",
			Help: "Whether this node is the planner and its last catalog backup has failed.",
		}),
		scrubbedBytes: newCounters("scrubbed_bytes_total", "Bytes verified by the scrubber.").WithLabelValues(),
	}
}
