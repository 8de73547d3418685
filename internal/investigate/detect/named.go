package detect

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// NamedSeverity makes the symptom that a request names outrank the others.
const NamedSeverity = 3

// NamedShareTest applies to the share of the records that match the filter of a request's symptom.
var NamedShareTest = changepoint.Test{
	Distribution: changepoint.Binomial, MinRatio: 1.3, MinDifference: 0.002, MaxDifference: 0.05, MinZ: 4,
}

// examineNamedMetric adds the strongest change, in either direction, of the series in the tables of detailed metrics.
// They are read only for the metric that a request names.
func (d *detector) examineNamedMetric() {
	strongest := Symptom{Kind: Named, Signal: model.Metrics}
	for _, metric := range d.Summary.Metrics {
		measure, unit := MeasureMean, metric.Unit
		getWeight := func(cell *summary.MetricCell) float64 { return float64(cell.Count) }
		switch metric.Instrument {
		case semconv.Counter:
			measure, unit = MeasureStreamRate, UnitPerSecond
			getWeight = func(cell *summary.MetricCell) float64 { return float64(cell.ElapsedMillis) / 1000 }
		case semconv.Distribution:
			measure = MeasureObservationMean
			getWeight = func(cell *summary.MetricCell) float64 { return float64(cell.Observations) }
		}
		series := d.fillSeries(func(cell int) (float64, float64) {
			return metric.Cells[cell].GetSum(), getWeight(&metric.Cells[cell])
		})
		for _, isDecrease := range [...]bool{false, true} {
			shift := d.Timeline.FindShift(series,
				changepoint.Test{IsDecrease: isDecrease, MinRatio: 1.2, MinDifference: 1e-9})
			if shift.Strength <= strongest.Strength {
				continue
			}
			strongest.Shift, strongest.Name, strongest.Measure, strongest.Unit = shift, metric.Name, measure, unit
			strongest.Labels = nil
			for _, label := range metric.Labels {
				strongest.Labels = append(strongest.Labels, Label(label))
			}
		}
	}
	d.addSymptom(strongest, strongest.Shift, NamedSeverity)
}
