package detect

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// IsOutcome reports whether s counts the declines or failures of an application, instead of those of a protocol.
func (s *Symptom) IsOutcome() bool {
	return s.BadValues != nil || s.Signal == model.Metrics && (s.Kind == Failures || s.Kind == Rejections) &&
		(s.Measure == MeasureShare || s.Measure == MeasureRate) && !s.IsOutbound && !s.IsOfBusiestInstance &&
		IsBusinessMetric(s.Name, s.OutcomeKeys)
}

// IsBusinessMetric applies semconv.IsBusinessKey to the name and the outcome labels of a metric.
func IsBusinessMetric(name string, outcomeKeys []string) bool {
	return semconv.IsBusinessKey(name) &&
		!slices.ContainsFunc(outcomeKeys, func(key string) bool { return !semconv.IsBusinessKey(key) })
}

// IsRequested reports whether the request has named s.
func (s *Symptom) IsRequested() bool { return s.Kind == Named && s.BadValues == nil }

// SetBadValues makes s, which is a shift of NamedShareTest, the share of the records with any of values.
func (s *Symptom) SetBadValues(values []breakdown.Condition) {
	effect := RejectionTest.ComputeEffect(s.Baseline, s.Current)
	s.BadValues, s.IsDiluted, s.Effect = values, effect < 1 || !s.IsSignificant(), min(s.Effect, max(effect, 1))
	s.Severity = ComputeSeverity(&s.Shift, requestSeverity)
	if s.Signal != model.Metrics {
		s.Name = values[0].String()
		for _, other := range values[1:] {
			s.Name += fmt.Sprint(" or ", other.Value)
		}
	}
}

// NeedsBreakdown reports whether shift, of NamedShareTest, can be significant in one segment.
func NeedsBreakdown(shift *changepoint.Shift) bool {
	return shift.IsSignificant() || shift.Effect >= 1 && shift.Z*shift.Z >= 2*ComputeMinEvidence(1) && !shift.CanBeChronic
}

// MoveCells adapts s to a timeline that has cellCount more cells at its start.
func (s *Symptom) MoveCells(cellCount int) {
	s.FirstAdjacentCell += cellCount
	for _, cells := range [...]*changepoint.Interval{&s.Cells, &s.BaselineCells, &s.OnsetCells} {
		cells.First, cells.End = cells.First+cellCount, cells.End+cellCount
	}
}

// FindNamedShare tests shares, which are among the records with the fields of a filter. If hardly any record without
// the symptom has those, it tests allShares, which are among all records.
func FindNamedShare(timeline *changepoint.Timeline, shares, allShares changepoint.Series) Symptom {
	const minSelectiveShare = 0.9
	symptom := Symptom{Shift: timeline.Scan(shares, NamedShareTest), Kind: Named, Unit: UnitRatio}
	if !symptom.IsSignificant() {
		shift := timeline.Scan(allShares, NamedShareTest)
		if usual := shares.Sum(shift.BaselineCells); NeedsBreakdown(&shift) &&
			usual.Sum >= minSelectiveShare*usual.Weight {
			symptom.Shift, symptom.IsOfAllRecords = shift, true
		}
	}
	if NeedsBreakdown(&symptom.Shift) {
		symptom.BadRate = shares.Sum(symptom.Cells).Sum / timeline.GetDuration(symptom.Cells).Seconds()
	}
	return symptom
}

// HasDeclineLogs returns Findings.HasDeclineLogs.
func HasDeclineLogs(timeline *changepoint.Timeline, rollups *summary.Summary) bool {
	for _, template := range rollups.Templates {
		if semconv.FindDeclineWord(template.Text) == "" {
			continue
		}
		shares := make(changepoint.Series, len(timeline.Cells))
		for cell, count := range template.Cells {
			shares[cell] = changepoint.Sample{Sum: float64(count), Weight: float64(rollups.Activity[cell].LogCount)}
		}
		if shift := timeline.Scan(shares, NamedShareTest); NeedsBreakdown(&shift) {
			return true
		}
	}
	return false
}
