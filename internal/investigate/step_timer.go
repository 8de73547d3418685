package investigate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// methodSearch is the default method of an investigation.
const methodSearch = "search"

func newStepDurations(registerer prometheus.Registerer) *prometheus.HistogramVec {
	return promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "epochstore_investigation_step_seconds",
		Help:    "Time that the coordinator of an investigation spends in each step.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	}, []string{"step"})
}

type timedStep struct {
	Name     string        `cbor:"1,keyasint"`
	Duration time.Duration `cbor:"2,keyasint"`
}

// timeline is where and how an investigation ran. Its steps are consecutive, and a name can repeat.
type timeline struct {
	NodeName string      `cbor:"1,keyasint"` // Of the coordinator.
	Method   string      `cbor:"2,keyasint"`
	Steps    []timedStep `cbor:"3,keyasint"`
}

// StepTimer measures the steps of one investigation. It is safe for concurrent use.
type StepTimer struct {
	mutex         sync.Mutex
	timeline      timeline
	stepStartTime time.Time
}

type stepTimerKey struct{}

// WithStepTimer returns a context under which an investigation records its steps, the first of which starts now.
func WithStepTimer(ctx context.Context) (context.Context, *StepTimer) {
	timer := &StepTimer{stepStartTime: time.Now()}
	return context.WithValue(ctx, stepTimerKey{}, timer), timer
}

// updateStepTimer calls update with the locked StepTimer of ctx, if it has one.
func updateStepTimer(ctx context.Context, update func(*StepTimer)) {
	if timer, ok := ctx.Value(stepTimerKey{}).(*StepTimer); ok {
		timer.mutex.Lock()
		defer timer.mutex.Unlock()
		update(timer)
	}
}

// endStep records the time since the previous step under name, which must be an HTTP token.
func endStep(ctx context.Context, name string) {
	updateStepTimer(ctx, func(timer *StepTimer) {
		now := time.Now()
		timer.timeline.Steps = append(timer.timeline.Steps, timedStep{name, now.Sub(timer.stepStartTime)})
		timer.stepStartTime = now
	})
}

// timeRead returns read, which then ends the step name. Of concurrent reads, each gets the time by which it has
// outlasted the one before.
func timeRead(name string, read func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		defer endStep(ctx, name)
		return read(ctx)
	}
}

// addStep records a wait that has just ended within the current step, which then omits it.
func addStep(ctx context.Context, name string, duration time.Duration) {
	updateStepTimer(ctx, func(timer *StepTimer) {
		duration = min(duration, time.Since(timer.stepStartTime))
		timer.timeline.Steps = append(timer.timeline.Steps, timedStep{name, duration})
		timer.stepStartTime = timer.stepStartTime.Add(duration)
	})
}

// setMethod records how the answer is computed, such as "projection".
func setMethod(ctx context.Context, method string) {
	updateStepTimer(ctx, func(timer *StepTimer) { timer.timeline.Method = method })
}

// addTimeline records an attempt that has run since the previous step of ctx, on this node or another.
func addTimeline(ctx context.Context, attempt timeline) {
	updateStepTimer(ctx, func(timer *StepTimer) {
		for _, step := range attempt.Steps {
			timer.stepStartTime = timer.stepStartTime.Add(step.Duration)
		}
		attempt.Steps = slices.Concat(timer.timeline.Steps, attempt.Steps)
		timer.timeline = attempt
	})
}

func (t *StepTimer) getTimeline() timeline {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.timeline // Steps is only appended to.
}

// observeSteps adds each step to durations, whose only label is the step's name.
func (t *StepTimer) observeSteps(durations *prometheus.HistogramVec) {
	for _, step := range t.getTimeline().Steps {
		durations.WithLabelValues(step.Name).Observe(step.Duration.Seconds())
	}
}

// EndSteps ends the last step, whose name is lastName, and adds each step to durations.
func (t *StepTimer) EndSteps(lastName string, durations *prometheus.HistogramVec) {
	endStep(context.WithValue(context.Background(), stepTimerKey{}, t), lastName)
	t.observeSteps(durations)
}

// startAttempt returns the context of one attempt to coordinate an investigation on this node. Its end adds the
// attempt's steps to the metrics, and to the StepTimer of ctx.
func (s *Service) startAttempt(ctx context.Context) (attemptContext context.Context, endAttempt func()) {
	attemptContext, timer := WithStepTimer(ctx)
	timer.timeline.NodeName = s.nodeName
	setMethod(attemptContext, methodSearch)
	return attemptContext, func() {
		timer.observeSteps(s.stepDurations)
		addTimeline(ctx, timer.getTimeline())
	}
}

// FormatServerTiming returns the node, the method and the steps as a value of the Server-Timing header.
func (t *StepTimer) FormatServerTiming() string {
	current := t.getTimeline()
	var text strings.Builder
	fmt.Fprintf(&text, "node;desc=%+q, method;desc=%s", current.NodeName, current.Method)
	for _, step := range current.Steps {
		fmt.Fprintf(&text, ", %s;dur=%.3f", step.Name, step.Duration.Seconds()*1000)
	}
	return text.String()
}
