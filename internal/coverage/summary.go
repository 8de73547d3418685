package coverage

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// signalSummary is what any window needs of the origins of one service and signal.
type signalSummary struct {
	service string
	signal  model.Signal
	// origins has those that are lagging or unaccounted, and in a detailed summary all that are not final. They ascend by
	// stopTime.
	origins []originStatus
	// coveredTime and deliveredTime are the minima over the other origins.
	coveredTime, deliveredTime int64
	measurableTime             int64 // See Coverage.MeasurableThrough.
	// estimatedTimes has the times at which an origin can have a record that no watermark excludes.
	estimatedTimes model.TimeRange
	pending        *pendingLimit // All services share it.
	clockLead      time.Duration // The highest of its origins.
	timelyCount    int
	// isServiceDelivering means that any signal of the service has a current origin.
	isServiceDelivering bool
	assumptions         Assumptions // Without IsEstimated, which depends on the window.
}

// originSet selects the origins for which a window waits.
type originSet uint8

const (
	// possibleOrigins includes the instances that can have started on the host of any stream with watermarks.
	possibleOrigins originSet = iota
	ownOrigins                // Those that the service is known to have.
	originSetCount
)

// getCoveredTime returns the minimum over the origins that s.origins omits.
func (s *signalSummary) getCoveredTime(origins originSet) int64 {
	if origins == ownOrigins {
		return s.coveredTime
	}
	return min(s.coveredTime, s.pending.coveredTime)
}

// summarizeService returns the summary of each signal that service has sent. The first request under an epoch computes it.
func (v *partitionView) summarizeService(service *serviceView, isDetailed bool) []signalSummary {
	result := &service.brief
	if isDetailed {
		result = &service.detailed
	}
	return result.Get(func() []signalSummary {
		summaries := make([]signalSummary, 0, model.SignalCount)
		v.classifyService(service, func(signal model.Signal, statuses []originStatus) {
			summary := v.clock.summarizeSignal(signal, statuses, isDetailed)
			summary.service, summary.assumptions.HasForgottenOrigins = service.name, service.forgottenSignals.contains(signal)
			summary.pending = &v.pendingLimits.Get(v.computePendingLimits)[signal]
			summaries = append(summaries, summary)
		})
		isDelivering := slices.ContainsFunc(summaries, func(summary signalSummary) bool { return summary.timelyCount > 0 })
		for index := range summaries {
			summaries[index].isServiceDelivering = isDelivering
		}
		return summaries
	})
}

func (c *epochClock) summarizeSignal(signal model.Signal, statuses []originStatus, isDetailed bool) signalSummary {
	now := c.Reported
	if slices.ContainsFunc(statuses, func(status originStatus) bool { return !status.isDeclared }) {
		now = c.Silence[signal]
	}
	summary := signalSummary{signal: signal, coveredTime: now.Time, deliveredTime: now.Time, measurableTime: now.Time}
	var newestTime int64
	keys := make([]originKey, 0, 64)
	for index := range statuses {
		status := &statuses[index]
		summary.addAssumptions(status, now)
		if status.state != stateUnlisted {
			newestTime = max(newestTime, status.newestTime)
		}
		if status.state == stateCurrent {
			summary.timelyCount++
			summary.measurableTime = min(summary.measurableTime, status.getDeliveredTime())
		}
		if status.state < stateCurrent || (isDetailed && !status.isFinal()) {
			keys = append(keys, originKey{status.stopTime, index})
			continue
		}
		summary.coveredTime = min(summary.coveredTime, status.coveredTime)
		summary.deliveredTime = min(summary.deliveredTime, status.getDeliveredTime())
	}
	if !slices.ContainsFunc(statuses, func(status originStatus) bool { return status.isDeclared }) {
		summary.estimatedTimes = model.AllTime // Also after the end of its last origin, no watermark has covered the time.
	}
	if signal != model.Metrics { // An older record of a current origin only precedes a pause.
		summary.measurableTime = max(summary.measurableTime, now.Time-int64(maxPipelineDelay))
	}
	summary.measurableTime = min(summary.measurableTime, newestTime)
	summary.origins = sortOrigins(statuses, keys)
	return summary
}

// originKey selects an originStatus, which is too large to move during a sort.
type originKey struct {
	stopTime int64
	index    int
}

// sortOrigins returns a copy of the statuses that keys select. Those without a stopTime come first, and ascend by newestTime.
func sortOrigins(statuses []originStatus, keys []originKey) []originStatus {
	slices.SortFunc(keys, func(a, b originKey) int {
		switch {
		case a.stopTime != b.stopTime:
			return cmp.Compare(a.stopTime, b.stopTime)
		case a.stopTime == 0:
			return cmp.Compare(statuses[a.index].newestTime, statuses[b.index].newestTime)
		default:
			return strings.Compare(statuses[a.index].instance.name, statuses[b.index].instance.name)
		}
	})
	origins := make([]originStatus, len(keys))
	for index, key := range keys {
		origins[index] = statuses[key.index]
	}
	return origins
}

func (s *signalSummary) addAssumptions(status *originStatus, now clock) {
	assumptions := &s.assumptions
	s.clockLead = max(s.clockLead, status.clockLead)
	assumptions.HasRecentRecording = assumptions.HasRecentRecording || status.isOrderAssumed
	assumptions.HasLateRecords = assumptions.HasLateRecords || status.hasLateRecords
	if status.state == stateCurrent && status.isContinuous && status.isIdle && now.getAge(status.newestTime) < StopHorizon {
		assumptions.HasStoppedSignal = true
	}
	if status.isDeclared && status.endTime != 0 {
		s.estimatedTimes = s.estimatedTimes.Union(model.TimeRange{Start: status.newestTime, End: status.endTime})
	}
	switch {
	case status.isDeclared && !status.hasLateRecords:
	case status.isFinal():
		s.estimatedTimes = s.estimatedTimes.Union(model.TimeRange{Start: math.MinInt64, End: max(status.newestTime, status.endTime+1)})
	default:
		s.estimatedTimes = model.AllTime
		assumptions.HasNodeOutage = assumptions.HasNodeOutage || now.HasNodeOutage && !status.isDeclared
	}
}

// signalIndex lets a request for all services of a partition skip those whose origins are on time.
type signalIndex struct {
	// overdue also has those with a clockLead, and the first with each assumption. For ownOrigins, it has the first of each
	// signal, which reports the pendingLimit.
	overdue []*signalSummary
	timely  []*signalSummary // By ascending getCoveredTime.
	// stalledTraces is the part of overdue that ListStalledTraces returns.
	stalledTraces []*signalSummary
	estimated     []*signalSummary // Those of timely with estimatedTimes or pendingLimit.estimatedRanges, by descending end.
}

func (s *signalSummary) isStalled() bool {
	return slices.ContainsFunc(s.origins, func(status originStatus) bool { return s.timelyCount == 0 || status.state == stateLagging })
}

func (v *partitionView) getSignalIndex(origins originSet) *signalIndex {
	return v.signals[origins].Get(func() *signalIndex { return v.buildSignalIndex(origins) })
}

// promoteFirst moves the first summary of x.timely that isSelected to x.overdue.
func (x *signalIndex) promoteFirst(isSelected func(*signalSummary) bool) {
	if index := slices.IndexFunc(x.timely, isSelected); index >= 0 {
		x.overdue = append(x.overdue, x.timely[index])
		x.timely = slices.Delete(x.timely, index, index+1)
	}
}

func (v *partitionView) buildSignalIndex(origins originSet) *signalIndex {
	result := &signalIndex{timely: make([]*signalSummary, 0, len(v.services)*model.SignalCount)}
	v.visitServices(nil, func(service *serviceView) {
		summaries := v.summarizeService(service, false)
		for index := range summaries {
			if summary := &summaries[index]; len(summary.origins) > 0 || summary.clockLead > 0 {
				result.overdue = append(result.overdue, summary)
			} else {
				result.timely = append(result.timely, summary)
			}
		}
	})
	for _, summary := range result.overdue {
		if summary.signal == model.Traces && summary.isStalled() {
			result.stalledTraces = append(result.stalledTraces, summary)
		}
	}
	if step := v.step; step != nil { // The last step selects among the timely signals of all.
		for _, summary := range result.timely {
			*step.timely = append(*step.timely, new(*summary)) // The original retains the instances of its service.
		}
		if result.timely = nil; step.isLast {
			result.timely = *step.timely
		}
	}
	slices.SortFunc(result.timely, func(a, b *signalSummary) int {
		if order := cmp.Compare(a.getCoveredTime(origins), b.getCoveredTime(origins)); order != 0 {
			return order
		}
		return cmp.Or(strings.Compare(a.service, b.service), cmp.Compare(a.signal, b.signal))
	})
	for flagIndex := range new(Assumptions).listFlags() {
		result.promoteFirst(func(summary *signalSummary) bool { return *summary.assumptions.listFlags()[flagIndex] })
	}
	if origins == ownOrigins {
		for _, signal := range model.Signals {
			result.promoteFirst(func(summary *signalSummary) bool { return summary.signal == signal })
		}
	}
	result.estimated = slices.DeleteFunc(slices.Clone(result.timely), func(summary *signalSummary) bool {
		return summary.estimatedTimes.IsEmpty() && len(summary.pending.estimatedRanges) == 0
	})
	slices.SortStableFunc(result.estimated, func(a, b *signalSummary) int {
		return cmp.Compare(b.estimatedTimes.End, a.estimatedTimes.End)
	})
	return result
}
