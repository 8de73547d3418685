package localize

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// MinPhaseDuration is the least duration of a symptom both before and after the recovery of its origin.
const MinPhaseDuration = 20 * time.Second

// CanOutlastOrigin reports whether symptom is definite, ongoing, and long enough to have had two successive origins.
func (s *Scope) CanOutlastOrigin(symptom *detect.Symptom) bool {
	return symptom.IsOngoing && !symptom.IsProvisional && !symptom.IsEscalation && !symptom.BaselineCells.IsEmpty() &&
		s.Timeline.GetDuration(symptom.Cells) >= 2*MinPhaseDuration
}

// FindRecoveryCell returns the cell of symptom from which series, the degradation per span of its origin, is near its
// baseline, or 0. An origin that has lost over half of its spans has not recovered, because a circuit breaker can have
// replaced its failures by those of the caller.
func (s *Scope) FindRecoveryCell(symptom *detect.Symptom, series changepoint.Series) int {
	const maxRemainingShare, minRateShare = 0.25, 0.5
	cells, recoveryCell := symptom.Cells, 0
	meanLevel := series.Sum(cells).GetLevel()
	var excess, maxExcess float64
	for cell := cells.First; cell < cells.End-1; cell++ {
		if excess += series[cell].Sum - float64(meanLevel*series[cell].Weight); excess > maxExcess {
			recoveryCell, maxExcess = cell+1, excess
		}
	}
	before := changepoint.Interval{First: cells.First, End: recoveryCell}
	after := changepoint.Interval{First: recoveryCell, End: cells.End}
	if recoveryCell == 0 || min(s.Timeline.GetDuration(before), s.Timeline.GetDuration(after)) < MinPhaseDuration {
		return 0
	}
	measureRise := func(cells changepoint.Interval) float64 {
		return series.Sum(cells).GetLevel() - series.Sum(symptom.BaselineCells).GetLevel()
	}
	measureRate := func(cells changepoint.Interval) float64 {
		return series.Sum(cells).Weight / s.Timeline.GetDuration(cells).Seconds()
	}
	if measureRise(before) > 0 && measureRise(after) < maxRemainingShare*measureRise(before) &&
		measureRate(after) > minRateShare*min(measureRate(symptom.BaselineCells), measureRate(before)) {
		return recoveryCell
	}
	return 0
}

// ContinuesAfter reports whether symptom starts before cell, and has bad records for MinPhaseDuration from it on.
func (s *Scope) ContinuesAfter(symptom *detect.Symptom, cell int) bool {
	return symptom.IsOngoing && symptom.Cells.First < cell && cell < symptom.Cells.End &&
		time.Duration(symptom.LikelyEnd-s.Timeline.Cells[cell].Start) >= MinPhaseDuration
}

// DivideSymptom returns copies of symptom for its cells before cell, and for the others. Both have its baseline.
func (s *Scope) DivideSymptom(symptom *detect.Symptom, cell int) (earlier, later *detect.Symptom) {
	earlier, later = new(*symptom), new(*symptom)
	earlier.Cells.End, earlier.IsOngoing, earlier.LikelyEnd = cell, false, s.Timeline.Cells[cell].Start
	later.Cells.First, later.OnsetCells = cell, changepoint.Interval{First: cell - 1, End: cell + 1}
	later.HasOnset, later.HasNewOrigin, later.IsGradual, later.IsAfterGap, later.LikelyStart = true, true, false, false, 0
	later.Onset, later.OnsetBounds = model.TimeRange{}, model.TimeRange{}
	later.BeforeOnset = cmp.Or(s.findTimeBeforeOnset(symptom), s.GetBaselineTimes(symptom))
	return earlier, later
}

// NewGroup returns the group that samples the onset of the first of symptoms, with at most maxSpanCount spans.
func (s *Scope) NewGroup(symptoms []*detect.Symptom, maxSpanCount float64) Group {
	group := Group{Symptoms: symptoms}
	for _, symptom := range symptoms {
		group.Services = append(group.Services, symptom.Service)
	}
	group.Services = s.listSampledServices(group.Services)
	s.sizeSample(&group, maxSpanCount)
	return group
}

// ListUntracedDuplicates returns the other symptoms with the degradation of symptom that have none of callPaths.
func (s *Scope) ListUntracedDuplicates(symptom *detect.Symptom, callPaths []*CallPath) (duplicates []*detect.Symptom) {
	for index := range s.Services[symptom.Service].Symptoms {
		other := &s.Services[symptom.Service].Symptoms[index]
		if other != symptom && isSameDegradation(other, symptom) &&
			!slices.ContainsFunc(callPaths, func(callPath *CallPath) bool { return callPath.Symptom == other }) {
			duplicates = append(duplicates, other)
		}
	}
	return duplicates
}
