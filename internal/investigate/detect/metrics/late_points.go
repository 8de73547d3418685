package metrics

import (
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
)

// discountLatePoints keeps only the part of symptom, a share, a mean or a lost rate of f, that holds if the series of f
// that lag behind the others go on as usual.
func (d *detector) discountLatePoints(f *family, symptom *detect.Symptom) {
	late := changepoint.Interval{
		First: max(symptom.Cells.First, d.uncoveredCells.First), End: min(symptom.Cells.End, d.uncoveredCells.End),
	}
	isQuotient := symptom.Measure == detect.MeasureShare || symptom.Measure == detect.MeasureObservationMean
	isLoss := symptom.Kind == detect.Throughput && symptom.Measure == detect.MeasureRate
	if !isQuotient && !isLoss || late.IsEmpty() || symptom.BaselineCells.IsEmpty() {
		return
	}
	// The progress of a series is the time that its late points cover, relative to those of the baseline.
	measureProgress := func(m *member) float64 {
		var elapsedMillis [2]int64
		for window, cells := range [...]changepoint.Interval{symptom.BaselineCells, late} {
			for cell := cells.First; cell < cells.End; cell++ {
				elapsedMillis[window] += m.Cells[cell].ElapsedMillis
			}
		}
		maxProgress := d.timeline.GetDuration(late).Seconds() / d.timeline.GetDuration(symptom.BaselineCells).Seconds()
		return min(float64(elapsedMillis[1])/float64(max(elapsedMillis[0], 1)), maxProgress)
	}
	var leadingProgress, arrivedCount, missingCount float64
	for index := range f.members {
		leadingProgress = max(leadingProgress, measureProgress(&f.members[index]))
	}
	for index := range f.members {
		m := &f.members[index]
		arrivedCount += m.sumEvents(symptom.Cells)
		missingCount += float64((leadingProgress - measureProgress(m)) * m.sumEvents(symptom.BaselineCells))
	}
	if missingCount > 0 && isLoss {
		symptom.Discount(symptom.Baseline - missingCount/d.timeline.GetDuration(symptom.Cells).Seconds())
	} else if missingCount > 0 {
		symptom.Discount(symptom.Baseline + symptom.Current*missingCount/(arrivedCount+missingCount))
	}
}

func (m *member) sumEvents(cells changepoint.Interval) (count float64) {
	for cell := cells.First; cell < cells.End; cell++ {
		count += m.countEvents(cell)
	}
	return count
}
