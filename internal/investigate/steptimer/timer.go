// Package steptimer measures the consecutive steps of an investigation or a tick, for its Server-Timing header and the
// metrics. A context carries the Timer. Without one, nothing is recorded.
package steptimer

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

// NewStepDurations returns the histogram of the steps of investigations.
func NewStepDurations(registerer prometheus.Registerer) *prometheus.HistogramVec {
	return promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "epochstore_investigation_step_seconds",
		Help:    "Time that the coordinator of an investigation spends in each step.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	}, []string{"step"})
}

// Step is one part of a Timeline.
type Step struct {
	Name     string        `cbor:"1,keyasint"`
	Duration time.Duration `cbor:"2,keyasint"`
}

// Timeline is where and how an investigation ran. Its steps are consecutive, and a name can repeat.
type Timeline struct {
	NodeName string `cbor:"1,keyasint"` // Of the coordinator.
	Method   string `cbor:"2,keyasint"`
	Steps    []Step `cbor:"3,keyasint"`
}

// Timer measures the steps of one investigation. It is safe for concurrent use.
type Timer struct {
	mutex         sync.Mutex
	timeline      Timeline
	stepStartTime time.Time
}

type timerKey struct{}

// Start returns a context under which an investigation records its steps, the first of which starts now.
func Start(ctx context.Context) (context.Context, *Timer) {
	timer := &Timer{stepStartTime: time.Now()}
	return context.WithValue(ctx, timerKey{}, timer), timer
}

// updateTimer calls update with the locked Timer of ctx, if it has one.
func updateTimer(ctx context.Context, update func(*Timer)) {
	if timer, ok := ctx.Value(timerKey{}).(*Timer); ok {
		timer.mutex.Lock()
		defer timer.mutex.Unlock()
		update(timer)
	}
}

// EndStep records the time since the previous step under name, which must be an HTTP token.
func EndStep(ctx context.Context, name string) {
	updateTimer(ctx, func(timer *Timer) {
		now := time.Now()
		timer.timeline.Steps = append(timer.timeline.Steps, Step{name, now.Sub(timer.stepStartTime)})
		timer.stepStartTime = now
	})
}

// TimeRead returns read, which then ends the step name. Of concurrent reads, each gets the time by which it has
// outlasted the one before.
func TimeRead(name string, read func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		defer EndStep(ctx, name)
		return read(ctx)
	}
}

// AddStep records a wait that has just ended within the current step, which then omits it.
func AddStep(ctx context.Context, name string, duration time.Duration) {
	updateTimer(ctx, func(timer *Timer) {
		duration = min(duration, time.Since(timer.stepStartTime))
		timer.timeline.Steps = append(timer.timeline.Steps, Step{name, duration})
		timer.stepStartTime = timer.stepStartTime.Add(duration)
	})
}

// SetMethod records how the answer is computed, such as "projection".
func SetMethod(ctx context.Context, method string) {
	updateTimer(ctx, func(timer *Timer) { timer.timeline.Method = method })
}

// AddTimeline records an attempt that has run since the previous step of ctx, on this node or another.
func AddTimeline(ctx context.Context, attempt Timeline) {
	updateTimer(ctx, func(timer *Timer) {
		for _, step := range attempt.Steps {
			timer.stepStartTime = timer.stepStartTime.Add(step.Duration)
		}
		attempt.Steps = slices.Concat(timer.timeline.Steps, attempt.Steps)
		timer.timeline = attempt
	})
}

// GetTimeline returns the steps that have ended.
func (t *Timer) GetTimeline() Timeline {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.timeline // Steps is only appended to.
}

// observeSteps adds each step to durations, whose only label is the step's name.
func (t *Timer) observeSteps(durations *prometheus.HistogramVec) {
	for _, step := range t.GetTimeline().Steps {
		durations.WithLabelValues(step.Name).Observe(step.Duration.Seconds())
	}
}

// EndSteps ends the last step, whose name is lastName, and adds each step to durations.
func (t *Timer) EndSteps(lastName string, durations *prometheus.HistogramVec) {
	EndStep(context.WithValue(context.Background(), timerKey{}, t), lastName)
	t.observeSteps(durations)
}

// StartAttempt returns the context of one attempt to coordinate an investigation on the node nodeName. Its end adds the
// attempt's steps to durations, and to the Timer of ctx.
func StartAttempt(
	ctx context.Context, nodeName string, durations *prometheus.HistogramVec,
) (attemptContext context.Context, endAttempt func()) {
	attemptContext, timer := Start(ctx)
	timer.timeline.NodeName = nodeName
	SetMethod(attemptContext, methodSearch)
	return attemptContext, func() {
		timer.observeSteps(durations)
		AddTimeline(ctx, timer.GetTimeline())
	}
}

// FormatServerTiming returns the node, the method and the steps as a value of the Server-Timing header.
func (t *Timer) FormatServerTiming() string {
	current := t.GetTimeline()
	var text strings.Builder
	fmt.Fprintf(&text, "node;desc=%+q, method;desc=%s", current.NodeName, current.Method)
	for _, step := range current.Steps {
		fmt.Fprintf(&text, ", %s;dur=%.3f", step.Name, step.Duration.Seconds()*1000)
	}
	return text.String()
}
