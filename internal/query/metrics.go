package query

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/query/scan"
)

func (e *Engine) listCaches() map[string]scan.Cache {
	return map[string]scan.Cache{
		"blocks": e.executor.GetCache(), "results": e.results, "row_ids": e.rowsIDs, "evaluations": e.evaluations,
	}
}

// ClearCaches empties the caches of this node.
func (e *Engine) ClearCaches() {
	for _, nodeCache := range e.listCaches() {
		nodeCache.Clear()
	}
}

func newMetricOptions(name, help string, labels prometheus.Labels) prometheus.Opts {
	return prometheus.Opts{Namespace: "epochstore", Subsystem: "query", Name: name, Help: help, ConstLabels: labels}
}

func newCounter(name, help string) prometheus.Counter {
	return prometheus.NewCounter(prometheus.CounterOpts(newMetricOptions(name, help, nil)))
}

func (e *Engine) registerCacheMetrics(registerer prometheus.Registerer) {
	for name, nodeCache := range e.listCaches() {
		labels := prometheus.Labels{"cache": name}
		registerer.MustRegister(
			prometheus.NewGaugeFunc(prometheus.GaugeOpts(newMetricOptions("cache_bytes",
				"Size of the entries of a cache.", labels)),
				func() float64 { return float64(nodeCache.GetStatistics().SizeBytes) }),
			prometheus.NewCounterFunc(prometheus.CounterOpts(newMetricOptions("cache_hits_total",
				"Lookups that found a value.", labels)),
				func() float64 { return float64(nodeCache.GetStatistics().HitCount) }),
			prometheus.NewCounterFunc(prometheus.CounterOpts(newMetricOptions("cache_misses_total",
				"Lookups that found no value.", labels)),
				func() float64 { return float64(nodeCache.GetStatistics().MissCount) }))
	}
}
