package investigate

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func newStepDurations(registerer prometheus.Registerer) *prometheus.HistogramVec {
	return promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "epochstore_investigation_step_seconds",
		Help:    "Time that the coordinator of an investigation spends in each step.",
		Buckets: prometheus.ExponentialBuckets(0.004, 2, 12),
	}, []string{"step"})
}

// stepTimer measures consecutive steps.
type stepTimer struct {
	durations *prometheus.HistogramVec
	startTime time.Time
}

func (e *Engine) startSteps() stepTimer { return stepTimer{e.stepDurations, time.Now()} }

func (t *stepTimer) endStep(name string) {
	now := time.Now()
	t.durations.WithLabelValues(name).Observe(now.Sub(t.startTime).Seconds())
	t.startTime = now
}
