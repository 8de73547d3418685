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
	shift := d.scanLoad(f, &current, values, changepoint.Test{MinRatio: 1.5})
	if !shift.IsSignificant() || final < minRatio*shift.Baseline {
		return
	}
	if isCPUTime && isWholeCores(findMaxLevel(values[shift.Cells.First:])*f.Scale) {
		current.limit = math.Round(final*f.Scale) / f.Scale
	} else if isCPUTime || !d.isLeak(values, &shift) || d.isUsualMemory(f, values, &shift) {
		return
	}
	d.addLoad(f, detect.Saturation, shift, &current).Severity = detect.ComputeSeverity(&shift, maxObservationSeverity)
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
