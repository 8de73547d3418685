package detect

import (
	"maps"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Harm is the additional failures, or microseconds, per second in the spans of a service during a symptom.
type Harm struct {
	Requests float64 `cbor:"1,keyasint"` // Positive.
	// Calls has, by peer name, the calls that have at least minCallShare of Requests.
	Calls map[string]float64 `cbor:"2,keyasint,omitempty"`
}

const minCallShare = 0.15

// measureHarm sets the Harm of the most severe failures, and of the most severe latency, of the requests.
func (d *detector) measureHarm() {
	for _, kind := range [...]Kind{Failures, Latency} {
		var worst *Symptom
		for index := range d.findings.Symptoms {
			symptom := &d.findings.Symptoms[index]
			if symptom.Kind == kind && !symptom.IsOutbound && (worst == nil || symptom.Severity > worst.Severity) {
				worst = symptom
			}
		}
		if worst != nil && d.Summary.Operations != nil {
			worst.Harm = d.computeHarm(worst)
		}
	}
}

// computeHarm returns nil if all requests together are no worse during symptom.
func (d *detector) computeHarm(symptom *Symptom) *Harm {
	sumCells := func(cells []summary.SpanCell, interval changepoint.Interval) (harm, spanCount float64) {
		for cell := interval.First; cell < interval.End; cell++ {
			spanCount += float64(cells[cell].Count)
			if symptom.Kind == Failures {
				harm += float64(cells[cell].FailureCount)
			} else {
				harm += float64(cells[cell].DurationMicros)
			}
		}
		return harm, spanCount
	}
	_, baselineCount := sumCells(d.Summary.Requests, symptom.BaselineCells)
	_, currentCount := sumCells(d.Summary.Requests, symptom.Cells)
	computeExcess := func(cells []summary.SpanCell) float64 {
		baseline, _ := sumCells(cells, symptom.BaselineCells)
		current, _ := sumCells(cells, symptom.Cells)
		return (current - baseline*currentCount/max(baselineCount, 1)) / d.Timeline.GetDuration(symptom.Cells).Seconds()
	}
	harm := &Harm{Requests: computeExcess(d.Summary.Requests), Calls: map[string]float64{}}
	if harm.Requests <= 0 || baselineCount == 0 {
		return nil
	}
	for _, operation := range d.Summary.Operations {
		if operation.Role == semconv.RoleOutbound {
			harm.Calls[operation.Peer.Name] += computeExcess(operation.Cells)
		}
	}
	maps.DeleteFunc(harm.Calls, func(_ string, excess float64) bool { return excess < minCallShare*harm.Requests })
	return harm
}
