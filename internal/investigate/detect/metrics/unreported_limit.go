package metrics

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

// detectUnreportedLimit tests the two shapes that imply a limit although no metric states one. Use of the CPU that
// stops at a whole number of cores has reached a quota, or the one thread of an event loop. Memory that was steady, has
// doubled and is still growing reaches any limit. Other increases are no symptom.
func (d *detector) detectUnreportedLimit(f *family, selection instanceSelection) {
	isCPUTime := f.Resource == semconv.ResourceCPU && f.Instrument == semconv.Counter && f.IsTime
	// One generation of a heap grows until each collection.
	isMemory := f.Resource == semconv.ResourceMemory && f.Instrument == semconv.Gauge && f.Member == ""
	if f.IsUnused || f.IsHost || !isCPUTime && !isMemory {
		return
	}
	const minRatio = 2
	current := d.measureLoad(f, selection)
	values := current.values
	final := getFinalLevel(values, d.timeline.GetCurrent())
	if !hasLevelBelow(values, final/minRatio) || isCPUTime && !isWholeCores(final*f.Scale) {
		return
	}
	test := changepoint.Test{MinRatio: 1.5}
	shift := d.timeline.FindShift(values, test)
	if isMemory && shift.Strength > 0 && d.timeline.IsOpen {
		shift = d.extendToGrowthStart(values, test, shift)
	}
	if !d.isSustained(f, selection, values, &shift) || final < minRatio*shift.Baseline {
		return
	}
	if isCPUTime && isWholeCores(findMaxLevel(values[shift.Cells.First:])*f.Scale) {
		current.limit = math.Round(final*f.Scale) / f.Scale
	} else if isCPUTime || !d.isLeak(values, &shift) || d.isUsualMemory(f, values, &shift) {
		return
	}
	d.addLoad(f, detect.Saturation, shift, &current).Severity = detect.ComputeSeverity(&shift, maxObservationSeverity)
}

// extendToGrowthStart moves the last cells of the baseline to shift if they already rise. The best step of a ramp is
// in its middle.
func (d *detector) extendToGrowthStart(
	values changepoint.Series, test changepoint.Test, shift changepoint.Shift,
) changepoint.Shift {
	const minRatio = 1.25
	var levels []float64
	for _, sample := range values[shift.BaselineCells.First:shift.BaselineCells.End] {
		if sample.Weight > 0 {
			levels = append(levels, sample.GetLevel())
		}
	}
	slices.Sort(levels)
	for cell := shift.Cells.First - 1; cell > shift.BaselineCells.First && len(levels) > 0; cell-- {
		if values[cell].GetLevel() >= minRatio*levels[len(levels)/3] {
			shift.Cells.First, shift.BaselineCells.End = cell, min(cell, shift.BaselineCells.End)
		} else if values[cell].Weight > 0 {
			break
		}
	}
	extendedShift := d.timeline.MeasureShift(values, test, &shift)
	extendedShift.MaxIdleDuration = shift.MaxIdleDuration
	return extendedShift
}

func hasLevelBelow(series changepoint.Series, level float64) bool {
	return slices.ContainsFunc(series, func(sample changepoint.Sample) bool { return sample.Sum < level*sample.Weight })
}

func isWholeCores(coreCount float64) bool {
	const maxDeficit, maxExcess = 0.08, 0.03
	limit := max(math.Round(coreCount), 1)
	return limit-maxDeficit <= coreCount && coreCount <= limit+maxExcess
}

// isLeak reports whether memory is still growing after a steady baseline, and by more than the traffic has. The
// baseline of a process that is warming up is not steady.
func (d *detector) isLeak(values changepoint.Series, shift *changepoint.Shift) bool {
	const minBaselineShare, minRatio = 0.7, 1.7
	baseline := values[shift.BaselineCells.First:shift.BaselineCells.End]
	return isGrowing(values, shift) && !hasLevelBelow(baseline, minBaselineShare*shift.Baseline) &&
		getFinalLevel(values, shift.Cells) >= minRatio*d.getTrafficGrowth(shift)*findMaxLevel(baseline)
}
