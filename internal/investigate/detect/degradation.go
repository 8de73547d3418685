package detect

import (
	"maps"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Degradation is the additional failures, or microseconds, per second in the spans of a service during a symptom.
type Degradation struct {
	Requests float64 `cbor:"1,keyasint"` // Positive.
	// Calls has, by peer name, the calls that have at least minCallShare of Requests.
	Calls map[string]float64 `cbor:"2,keyasint,omitempty"`
	// AllCalls is the sum over all peers.
	AllCalls float64 `cbor:"3,keyasint,omitempty"`
}

const minCallShare = 0.15

// measureDegradation sets the Degradation of the most severe failures, and of the most severe latency, of the requests.
func (d *detector) measureDegradation() {
	for _, kind := range [...]Kind{Failures, Latency} {
		var worst *Symptom
		for index := range d.findings.Symptoms {
			symptom := &d.findings.Symptoms[index]
			if symptom.Kind == kind && !symptom.IsOutbound && (worst == nil || symptom.Severity > worst.Severity) {
				worst = symptom
			}
		}
		if worst != nil && d.Summary.Operations != nil {
			worst.Degradation = d.computeDegradation(worst)
		}
	}
}

// computeDegradation returns nil if all requests together are no worse during symptom.
func (d *detector) computeDegradation(symptom *Symptom) *Degradation {
	sumCells := func(cells []summary.SpanCell, interval changepoint.Interval) (degradation, spanCount float64) {
		for cell := interval.First; cell < interval.End; cell++ {
			spanCount += float64(cells[cell].Count)
			if symptom.Kind == Failures {
				degradation += float64(cells[cell].FailureCount)
			} else {
				degradation += float64(cells[cell].DurationMicros)
			}
		}
		return degradation, spanCount
	}
	_, baselineCount := sumCells(d.Summary.Requests, symptom.BaselineCells)
	_, currentCount := sumCells(d.Summary.Requests, symptom.Cells)
	computeExcess := func(cells []summary.SpanCell) float64 {
		baseline, _ := sumCells(cells, symptom.BaselineCells)
		current, _ := sumCells(cells, symptom.Cells)
		return (current - baseline*currentCount/max(baselineCount, 1)) / d.Timeline.GetDuration(symptom.Cells).Seconds()
	}
	degradation := &Degradation{Requests: computeExcess(d.Summary.Requests), Calls: map[string]float64{}}
	if degradation.Requests <= 0 || baselineCount == 0 {
		return nil
	}
	for _, operation := range d.Summary.Operations {
		if operation.Role == semconv.RoleOutbound {
			excess := computeExcess(operation.Cells)
			degradation.Calls[operation.Peer.Name] += excess
			degradation.AllCalls += excess
		}
	}
	maps.DeleteFunc(degradation.Calls, func(_ string, excess float64) bool { return excess < minCallShare*degradation.Requests })
	return degradation
}
