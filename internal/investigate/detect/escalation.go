package detect

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// minEscalationDelay is the time from which a symptom can be the baseline of another.
const minEscalationDelay = 2 * time.Minute

// shiftSearch finds the shift of a series of requests.
type shiftSearch func(*changepoint.Timeline, changepoint.Series) changepoint.Shift

func newShareSearch(test changepoint.Test) shiftSearch {
	return func(timeline *changepoint.Timeline, shares changepoint.Series) changepoint.Shift {
		return timeline.Scan(shares, test)
	}
}

func newDurationSearch(variance float64) shiftSearch {
	return func(timeline *changepoint.Timeline, levels changepoint.Series) changepoint.Shift {
		return FindDurationShift(timeline, levels, variance, latencyRatio, degradedMillis)
	}
}

// examineEscalation searches the cells of firstShift, which is the shift of symptom in series, for a further step.
// That can be a second incident, of which the samples at the first onset show nothing.
func (d *detector) examineEscalation(
	symptom Symptom, series changepoint.Series, firstShift *changepoint.Shift, search shiftSearch,
) {
	cells := firstShift.Cells
	if symptom.IsOutbound || d.Summary.Operations == nil || !firstShift.IsSignificant() ||
		d.Timeline.GetDuration(cells) < minEscalationDelay {
		return
	}
	timeline, incident := *d.Timeline, make(changepoint.Series, len(series))
	timeline.IsOpen = true
	copy(incident[cells.First+1:], series[cells.First+1:cells.End])
	shift := search(&timeline, incident)
	shift.IsOngoing = shift.IsOngoing && firstShift.IsOngoing
	if !shift.IsSignificant() {
		return
	}
	badShare := shift.Current - shift.Baseline
	if symptom.Kind == Latency {
		badShare = 1.0 / 3
	}
	symptom.BadRate = badShare * incident.Sum(shift.Cells).Weight / timeline.GetDuration(shift.Cells).Seconds()
	d.addEscalation(symptom, shift)
}

// addEscalation keeps the clearest escalation of each kind.
func (d *detector) addEscalation(symptom Symptom, shift changepoint.Shift) {
	if !shift.IsSignificant() || shift.Evidence < ComputeMinEvidence(maxWeakServiceCount) || !d.verifyOngoing(&symptom, &shift) {
		return
	}
	symptom.Shift, symptom.Service, symptom.Severity = shift, d.findings.Service, ComputeSeverity(&shift, 1)
	symptom.IsEscalation, symptom.IsProvisional, symptom.HasSamplingChange = true, false, d.hasSamplingChange(&shift)
	index := slices.IndexFunc(d.findings.Escalations, func(other Symptom) bool { return other.Kind == symptom.Kind })
	if index < 0 {
		d.findings.Escalations = append(d.findings.Escalations, symptom)
	} else if shift.IsClearerThan(&d.findings.Escalations[index].Shift) {
		d.findings.Escalations[index] = symptom
	}
}

// examineOwnEscalations searches the degradation of all requests for a later step in their part outside any call. A much
// larger inherited degradation hides such a step in the totals.
func (d *detector) examineOwnEscalations() {
	for _, first := range d.findings.Symptoms {
		if first.Name != "" || first.IsOutbound || first.IsProvisional || first.Kind == Rejections ||
			slices.ContainsFunc(d.findings.Escalations, func(other Symptom) bool { return other.Kind == first.Kind }) {
			continue
		}
		test, getDegradation := FailureTest, func(cell *summary.SpanCell) float64 { return float64(cell.FailureCount) }
		if first.Kind == Latency {
			test = changepoint.Test{MinRatio: 2, MinDifference: float64((latencyRatio-1)*first.Baseline) + degradedMillis}
			getDegradation = func(cell *summary.SpanCell) float64 { return float64(cell.DurationMicros) / 1000 }
		}
		test.BurstFactor = WarmUpFactor // The new instances of a release warm up.
		measureTotal := func(cells changepoint.Interval) float64 {
			total := summary.SumSpanCells(d.Summary.Requests[cells.First:cells.End])
			return getDegradation(&total) / float64(total.Count)
		}
		own := d.fillSeries(func(cell int) (float64, float64) {
			degradation := getDegradation(&d.Summary.Requests[cell]) - getDegradation(&d.Summary.Calls[cell])
			if first.Kind == Failures {
				degradation = max(degradation, 0)
			}
			return degradation, float64(d.Summary.Requests[cell].Count)
		})
		symptom := Symptom{Kind: first.Kind, Signal: first.Signal, Unit: first.Unit, IsInternal: first.IsInternal, IsOwn: true}
		d.examineEscalation(symptom, own, &first.Shift,
			func(timeline *changepoint.Timeline, series changepoint.Series) changepoint.Shift {
				shift := timeline.Scan(series, test)
				// A circuit breaker or a queue only moves the inherited degradation out of the calls.
				if 3*(measureTotal(shift.Cells)-measureTotal(shift.BaselineCells)) < shift.Current-shift.Baseline {
					return changepoint.Shift{}
				}
				return shift
			})
	}
}
