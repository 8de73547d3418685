package coverage

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
)

// signalSummary is what any window needs of the origins of one service and signal.
type signalSummary struct {
	service string
	signal  model.Signal
	// origins has those that are lagging or silent, and in a detailed summary all that are not retired.
	origins []judgement
	// coveredTime and deliveredTime are the minima over the other origins.
	coveredTime, deliveredTime int64
	timelyCount                int
	assumptions                Assumptions
}

// serviceSummary is computed by the first request under an epoch.
type serviceSummary struct {
	once    sync.Once
	signals []signalSummary
}

// summarizeService returns the summary of each signal that service has sent.
func (v *partitionView) summarizeService(service *serviceView, isDetailed bool) []signalSummary {
	result := &service.brief
	if isDetailed {
		result = &service.detailed
	}
	result.once.Do(func() {
		result.signals = make([]signalSummary, 0, model.SignalCount)
		v.judgeService(service, func(signal model.Signal, judgements []judgement) {
			maxTime := v.clock.Reported.Time
			if slices.ContainsFunc(judgements, func(j judgement) bool { return !j.isDeclared }) {
				maxTime = v.clock.Silence[signal].Time
			}
			summary := signalSummary{
				service: service.name, signal: signal, coveredTime: maxTime, deliveredTime: maxTime,
				assumptions: Assumptions{HasForgottenOrigins: service.forgottenSignals.contains(signal)},
			}
			for index := range judgements {
				j := &judgements[index]
				summary.assumptions.HasRecentRecording = summary.assumptions.HasRecentRecording || j.isOrderAssumed
				summary.assumptions.HasLateRecords = summary.assumptions.HasLateRecords || j.hasLateRecords
				if v.clock.Reported.HasNodeOutage && !j.isDeclared && j.state != stateRetired {
					summary.assumptions.HasNodeOutage = true
				}
				if j.isReplaced && v.clock.Silence[signal].getAge(j.newestTime) < continuousLatenessBound {
					summary.assumptions.ReplacedTimes = summary.assumptions.ReplacedTimes.Union(
						model.TimeRange{Start: j.newestTime, End: j.newestTime + 1})
				}
				if j.state == stateCurrent || j.state == stateIdle {
					summary.timelyCount++
				}
				if j.state == stateLagging || j.state == stateSilent || (isDetailed && j.state != stateRetired) {
					summary.origins = append(summary.origins, *j)
					continue
				}
				summary.coveredTime = min(summary.coveredTime, j.coveredTime)
				summary.deliveredTime = min(summary.deliveredTime, j.getDeliveredTime())
			}
			result.signals = append(result.signals, summary)
		})
	})
	return result.signals
}

// signalIndex lets a request for all services of a partition skip those whose origins are on time.
type signalIndex struct {
	overdue []*signalSummary // Also has those with ReplacedTimes, and the first with each other assumption.
	timely  []*signalSummary // By ascending coveredTime.
}

func (v *partitionView) getSignalIndex() *signalIndex {
	result := &v.signals
	v.indexed.Do(func() {
		result.timely = make([]*signalSummary, 0, len(v.services)*model.SignalCount)
		v.visitServices(nil, func(service *serviceView) {
			summaries := v.summarizeService(service, false)
			for index := range summaries {
				summary := &summaries[index]
				if len(summary.origins) > 0 || !summary.assumptions.ReplacedTimes.IsEmpty() {
					result.overdue = append(result.overdue, summary)
				} else {
					result.timely = append(result.timely, summary)
				}
			}
		})
		if step := v.step; step != nil { // The last step selects among the timely signals of all.
			for _, summary := range result.timely {
				*step.timely = append(*step.timely, new(*summary)) // The original retains the instances of its service.
			}
			if result.timely = nil; step.isLast {
				result.timely = *step.timely
			}
		}
		slices.SortFunc(result.timely, func(a, b *signalSummary) int {
			if a.coveredTime != b.coveredTime {
				return cmp.Compare(a.coveredTime, b.coveredTime)
			}
			return cmp.Or(strings.Compare(a.service, b.service), cmp.Compare(a.signal, b.signal))
		})
		result.moveFirstToOverdue(func(summary *signalSummary) bool { return summary.assumptions.HasForgottenOrigins })
		result.moveFirstToOverdue(func(summary *signalSummary) bool { return summary.assumptions.HasRecentRecording })
		result.moveFirstToOverdue(func(summary *signalSummary) bool { return summary.assumptions.HasLateRecords })
		result.moveFirstToOverdue(func(summary *signalSummary) bool { return summary.assumptions.HasNodeOutage })
	})
	return result
}

func (x *signalIndex) moveFirstToOverdue(isSelected func(*signalSummary) bool) {
	if index := slices.IndexFunc(x.timely, isSelected); index >= 0 {
		x.overdue = append(x.overdue, x.timely[index])
		x.timely = slices.Delete(x.timely, index, index+1)
	}
}
