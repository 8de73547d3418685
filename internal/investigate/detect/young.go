package detect

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// A shift of a few seconds can be a burst, which limits its evidence. That limit does not apply to a young symptom: one
// in the spans, which is gross, or which many services have since the same time.

// The least rises of the shares of a gross young symptom. Its first cell dilutes it.
const youngFailureShare, youngRejectionShare = outageShare / 2, outageShare

// canBeYoung reports whether only its duration keeps s from being clear.
func (s *Symptom) canBeYoung() bool {
	return s.IsTraceable() && !s.IsWarning && !s.IsYoung && s.Effect >= 1 && s.Evidence < ClearEvidence &&
		s.YoungEvidence >= max(s.Evidence, ComputeMinEvidence(1))
}

// isGrossAndYoung reports whether s counts from its first seconds. One process is often slow while it starts.
func (s *Symptom) isGrossAndYoung() bool {
	switch {
	case !s.canBeYoung():
		return false
	case s.Kind == Latency:
		return s.Host+s.Version == "" && isGrossDelay(s.Baseline, s.Current)
	case s.Kind == Rejections:
		return s.Current-s.Baseline >= youngRejectionShare
	default:
		return s.Current-s.Baseline >= youngFailureShare
	}
}

func isGrossDelay(baselineMillis, currentMillis float64) bool {
	return currentMillis >= float64(degradedRatio*baselineMillis)+degradedMillis
}

// canJoinOnset reports whether s counts if enough other services begin to fail with it. Busy machines slow down many
// services at once, so latency does not.
func (s *Symptom) canJoinOnset() bool {
	return s.Kind == Failures && s.Host+s.Version == "" && s.canBeYoung()
}

// countAsYoung raises the evidence of s, which the hypothesis of a burst has limited.
func (s *Symptom) countAsYoung(evidence float64) {
	s.IsYoung, s.BurstEvidence = true, s.Evidence
	s.Evidence, s.MaxEvidence = evidence, max(s.MaxEvidence, evidence)
	if s.Kind != Latency {
		s.IsProvisional, s.IsTooRecent = false, false
	}
}

// weighBreadth counts the recent failures of services as young, with the sum of the evidence against a burst that each
// service with the same onset has.
func weighBreadth(services []*Findings) {
	var candidates []*Symptom
	evidenceByOnsetCell := map[int]float64{}
	for _, service := range services {
		var clearest *Symptom
		for index := range service.Symptoms {
			symptom := &service.Symptoms[index]
			if !symptom.canJoinOnset() {
				continue
			}
			if candidates = append(candidates, symptom); clearest == nil || symptom.Evidence > clearest.Evidence {
				clearest = symptom
			}
		}
		if clearest != nil {
			evidenceByOnsetCell[clearest.Cells.First] += max(clearest.Evidence, 0)
		}
	}
	for _, symptom := range candidates {
		cell := symptom.Cells.First
		evidence := evidenceByOnsetCell[cell-1] + evidenceByOnsetCell[cell] + evidenceByOnsetCell[cell+1]
		if evidence >= ClearEvidence {
			symptom.countAsYoung(symptom.YoungEvidence)
		}
	}
}

// HasRecentRise reports whether the last few current cells of the requests or the calls of rollups are so much worse
// than the baseline that the operations can have a young symptom. One that the last cell of the baseline has is not
// young. It needs only summary.Spans.
func HasRecentRise(timeline *changepoint.Timeline, rollups *summary.Summary) bool {
	for _, cells := range [...][]summary.SpanCell{rollups.Requests, rollups.Calls} {
		before, last := summary.SumSpanCells(cells[:timeline.CurrentStart]), &cells[timeline.CurrentStart-1]
		var after summary.SpanCell
		for cell := len(cells) - 1; cell >= timeline.CurrentStart && before.Count > 0; cell-- {
			if after.Add(&cells[cell]); after.Count > 0 && isWorse(&before, &after) &&
				(last.Count == 0 || isWorse(last, &after)) {
				return true
			}
		}
	}
	return false
}

func isWorse(before, after *summary.SpanCell) bool {
	const minAddedCount, firstGrossOctave = 3, 2 // From 32 ms.
	scale := float64(after.Count) / float64(before.Count)
	hasRisen := func(getSum spanSum, ratio, floor float64) bool {
		return float64(getSum(after)) >= float64(ratio*scale*float64(getSum(before)))+floor
	}
	for octave := firstGrossOctave; octave < summary.SlowOctaveCount; octave++ {
		getSlowCount := func(cell *summary.SpanCell) (total int64) {
			for _, count := range cell.SlowCounts[octave:] {
				total += count
			}
			return total
		}
		if hasRisen(getSlowCount, shareRatio, minAddedCount+float64(youngFailureShare*float64(after.Count))) {
			return true
		}
	}
	return hasRisen(getFailureCount, shareRatio, minAddedCount) || hasRisen(getRejectionCount, shareRatio, minAddedCount)
}

// YoungBreadth is the least numbers of services with young symptoms from which those count. The zero value has no limit.
type YoungBreadth struct{ Failing, Slow int }

// LimitSymptoms restores the limit for a burst on the young symptoms of services, if too few have them.
func (b YoungBreadth) LimitSymptoms(services []*Findings) {
	for isSlowdown, minCount := range map[bool]int{false: b.Failing, true: b.Slow} {
		var symptoms []*Symptom
		isYoung := map[string]bool{}
		for _, service := range services {
			for index := range service.Symptoms {
				if s := &service.Symptoms[index]; s.Kind == Latency == isSlowdown && (s.IsYoung || s.canJoinOnset()) {
					symptoms, isYoung[service.Service] = append(symptoms, s), true
				}
			}
		}
		for index := 0; index < len(symptoms) && len(isYoung) < minCount; index++ {
			if s := symptoms[index]; s.IsYoung {
				s.IsYoung, s.Evidence, s.MaxEvidence = false, min(s.Evidence, s.BurstEvidence), s.BurstEvidence
			}
			symptoms[index].YoungEvidence = 0
		}
	}
}
