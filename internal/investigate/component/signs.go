package component

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Signs is what has changed in the telemetry of a component with a fault.
type Signs struct {
	Component
	// Messages are in time order. They are rare in MessageWindows.Baseline, and counted in MessageWindows.Current.
	Messages       []Message
	MessageWindows callgraph.Windows
	// IsOnlyCoincident means that no name joins Messages with the Component.
	IsOnlyCoincident bool
	Metrics          []Series
	// BusyPod, if set, is the usage of the pod that loads a machine.
	BusyPod *Series
	// Members are the other degraded members of the cluster of a datastore.
	Members []string
}

// Message is a log template of a component.
type Message struct {
	changes.RareMessage
	// Filters select the records of the component among those of the service.
	Filters []query.Filter
}

// minRepeatedCount is the Count from which a message describes a state instead of an event.
const minRepeatedCount = 5

// IsLastingProblem reports whether m is a new warning or error that repeats.
func (m *Message) IsLastingProblem() bool {
	return m.UsualCount == 0 && m.Count >= minRepeatedCount && m.IsProblem()
}

// HasLastingMessage reports whether one of s.Messages repeats.
func (s *Signs) HasLastingMessage() bool {
	return slices.ContainsFunc(s.Messages, func(m Message) bool { return m.Count >= minRepeatedCount*(1+m.UsualCount) })
}

// ShowsLastingFault reports whether one of s.Messages repeats, and is a problem or too frequent for chance. Among the
// many templates and series of a healthy service, some have usually changed.
func (s *Signs) ShowsLastingFault() bool {
	const minRoutineCount = 4 * minRepeatedCount
	return slices.ContainsFunc(s.Messages, func(m Message) bool {
		return m.Count >= minRepeatedCount*(1+m.UsualCount) && (m.IsProblem() || m.Count >= minRoutineCount)
	})
}

// ListServices returns those that have sent s.
func (s *Signs) ListServices() (services []string) {
	for _, message := range s.Messages {
		services = append(services, message.Service)
	}
	for _, series := range s.Metrics {
		services = append(services, series.Service)
	}
	return services
}

// MinSupport is the result of MeasureSupport for two lasting changes, or any one and a name like that of a DNS server.
const MinSupport = 2

// MeasureSupport returns how well s shows a fault of its component, which no span names.
func (s *Signs) MeasureSupport() (support float64) {
	if len(s.Metrics) > 0 {
		support++
	}
	if len(s.Messages) > 0 {
		support += 0.5
	}
	if s.HasLastingMessage() {
		support++
	}
	if slices.ContainsFunc(s.Messages, func(m Message) bool { return m.Kind.IsDeliberate() }) {
		support += 0.25
	}
	if semconv.IsNetworkService(s.Name) {
		support += 1.5
	}
	return support
}

// MeasureBlocking returns, from 0 to 1, how well s shows that a database blocks statements: half for a new message that
// repeats, and a quarter each for a migration and for more locks.
func (s *Signs) MeasureBlocking() (support float64) {
	if s.HasLastingMessage() {
		support += 0.5
	}
	if slices.ContainsFunc(s.Messages, func(m Message) bool { return m.Kind == semconv.ChangeMigration }) {
		support += 0.25
	}
	if slices.ContainsFunc(s.Metrics, func(series Series) bool { return series.isLockIncrease() }) {
		support += 0.25
	}
	return support
}

// SelectMessages returns, in time order, the two new messages that began nearest to onset, and the one whose number has
// risen most. The former tell what has happened, and the latter what it does to requests.
func SelectMessages(messages []Message, onset model.TimeRange) (selected []Message) {
	const maxNewCount, maxDistance = 2, int64(5 * time.Minute)
	getDistance := func(m Message) int64 {
		distance := max(onset.Start-m.TimeNanos, 2*(m.TimeNanos-onset.End), 0)
		if m.Kind == semconv.ChangeMessage && !m.IsProblem() {
			return 4*distance + int64(10*time.Second)
		}
		return distance
	}
	add := func(m Message) {
		if !slices.ContainsFunc(selected, func(other Message) bool { return other.Template == m.Template }) {
			selected = append(selected, m)
		}
	}
	slices.SortStableFunc(messages, func(left, right Message) int {
		return cmp.Compare(right.Count-right.UsualCount, left.Count-left.UsualCount)
	})
	if len(messages) > 0 && messages[0].Count >= minRepeatedCount {
		add(messages[0])
	}
	maxCount := len(selected) + maxNewCount
	slices.SortStableFunc(messages, func(left, right Message) int { return cmp.Compare(getDistance(left), getDistance(right)) })
	for _, m := range messages {
		if len(selected) < maxCount && (m.UsualCount == 0 && !m.IsOfRequest() && getDistance(m) <= maxDistance || m.Count >= minRepeatedCount) {
			add(m)
		}
	}
	slices.SortStableFunc(selected, func(left, right Message) int { return cmp.Compare(left.TimeNanos, right.TimeNanos) })
	return selected
}
