package localize

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// The rollups cannot tell the failures of a new version from larger ones that its service inherits, and the samples at
// the onset of those can precede the release. So the latest requests of that version are traced by themselves.

// GroupHiddenReleases returns a group for each of the latest few releases of services whose failures have none of
// callPaths that ends in the service itself, or that a wide fault can also slow down. Its symptom has no levels until
// ConfirmHiddenRelease.
func (s *Scope) GroupHiddenReleases(callPaths []*CallPath, spanCount float64) (groups []Group) {
	const maxGroupCount, maxLeadNanos = 16, int64(time.Minute)
	cells := changepoint.Interval{End: len(s.Timeline.Cells)}
	isWide := len(s.SelectNotable(func(service *detect.Findings) bool {
		return service.Score >= 1 && !service.HasDetails
	})) > 0
	for _, name := range s.ListExamined() {
		service := s.Services[name]
		index := slices.IndexFunc(service.Symptoms, func(symptom detect.Symptom) bool {
			return (isWide || symptom.Kind == detect.Failures && !symptom.IsOutbound) && symptom.IsTraceable() &&
				!symptom.IsProvisional && symptom.IsOngoing && !symptom.BaselineCells.IsEmpty()
		})
		hasOwnOrigin := func(kind detect.Kind) bool {
			return slices.ContainsFunc(callPaths, func(callPath *CallPath) bool {
				return callPath.Origin == Origin{Type: OriginOwn, Service: name} && callPath.Kind == kind
			})
		}
		// The sample has no callee, so only client spans tell inherited failures from own ones.
		if index < 0 || len(service.Rollouts) == 0 || !service.HasCalls || !s.namesAllCalls(name) ||
			hasOwnOrigin(detect.Failures) && (!isWide || !hasOwnOrigin(detect.Latency)) {
			continue
		}
		inherited := &service.Symptoms[index]
		rollout := slices.MaxFunc(service.Rollouts, func(left, right detect.Rollout) int {
			return cmp.Compare(left.Times.Start, right.Times.Start)
		})
		times := s.Timeline.GetTimes(inherited.Cells)
		if !rollout.HasOnset || rollout.Times.End < times.Start-maxLeadNanos || rollout.Times.End >= times.End {
			continue
		}
		symptom := &detect.Symptom{
			Service: name, Kind: detect.Failures, Signal: model.Traces, Unit: detect.UnitRatio,
			Version: rollout.Version, IsEscalation: true, IsOwn: true,
		}
		first := s.Timeline.FindCell(cells, rollout.Times.Start)
		symptom.Cells = changepoint.Interval{First: first, End: inherited.Cells.End}
		symptom.OnsetCells = changepoint.Interval{First: first, End: first + 1}
		symptom.BaselineCells = changepoint.Interval{First: min(inherited.BaselineCells.First, first-1), End: first}
		symptom.HasOnset, symptom.IsOngoing = true, true
		length := selectLength(s.SumRates(model.Traces, name), spanCount)
		current := RoundEnd(s.Timeline.GetTimes(symptom.Cells))
		baseline := s.GetBaselineTimes(symptom)
		current.Start, baseline.Start = max(current.Start, current.End-length), max(baseline.Start, baseline.End-length)
		groups = append(groups, Group{
			Symptoms: []*detect.Symptom{symptom}, Services: []string{name}, SpanCount: spanCount,
			Windows: callgraph.Windows{Baseline: baseline, Current: current},
		})
	}
	slices.SortStableFunc(groups, func(left, right Group) int {
		return cmp.Compare(right.Symptoms[0].Cells.First, left.Symptoms[0].Cells.First)
	})
	return groups[:min(len(groups), maxGroupCount)]
}

// ConfirmHiddenRelease reports whether callPath, which is of one of GroupHiddenReleases, shows more failures outside
// all calls beyond chance. It then sets the levels of its symptom.
func (s *Scope) ConfirmHiddenRelease(callPath *CallPath) bool {
	symptom, baseline, current := callPath.Symptom, callPath.Requests[0], callPath.Requests[1]
	if callPath.Type != OriginOwn || callPath.Kind != detect.Failures || callPath.HasUnrecordedCalls() ||
		callPath.IsDeadline {
		return false
	}
	symptom.Baseline, symptom.Current = baseline.GetLevel(), current.GetLevel()
	symptom.Effect = (symptom.Current - symptom.Baseline) / (symptom.Baseline + detect.FailureTest.MinDifference)
	symptom.SetEvidence(changepoint.ComputeBinomialDeviance(baseline, current) / 2)
	symptom.Severity, callPath.Share = detect.ComputeSeverity(&symptom.Shift, 1), 1
	symptom.BadRate = current.Sum / s.Timeline.GetDuration(symptom.Cells).Seconds()
	return symptom.Effect >= 1 && symptom.Evidence >= detect.ComputeMinEvidence(1)+changepoint.MinEvidence
}
