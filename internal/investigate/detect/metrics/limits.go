package metrics

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// findLimitFamily returns the family that states the limit of f and the factor that converts it to the unit of f, or nil.
func (d *detector) findLimitFamily(f *family) (_ *family, scale float64) {
	for _, other := range d.families {
		if scale := getRelativeScale(f, other); scale > 0 && other.Measure == semconv.MeasureLimit {
			return other, scale
		}
	}
	return nil, 0
}

// getRelativeScale returns the factor that converts other to the unit of f, or 0 if they measure different resources.
func getRelativeScale(f, other *family) float64 {
	switch {
	case other.Resource != f.Resource || other.Pool != f.Pool || other.Member != f.Member || other.container != f.container:
		return 0
	case f.Instrument != semconv.Gauge:
		return 1
	case f.Scale != 0 && other.Scale != 0:
		return other.Scale / f.Scale
	case strings.Contains(f.unit, "milli") != strings.Contains(other.unit, "milli"):
		return 0
	default:
		return 1
	}
}

// iterateLimits yields each index of cells with that of the cell that states its limit: itself, the preceding one with a
// point, or else the first. It omits those after the end of the series, which is after summary.LookbackNanos without a
// point, or after twice its last interval if that is longer.
func iterateLimits(timeline *changepoint.Timeline, cells []summary.MetricCell) iter.Seq2[int, int] {
	return func(yield func(cell, source int) bool) {
		source := findFirstPoint(cells)
		var idleNanos, intervalNanos int64
		for cell := range cells {
			if cell > source {
				idleNanos += timeline.Cells[cell].End - timeline.Cells[cell].Start
			}
			if cells[cell].Count > 0 {
				source, intervalNanos, idleNanos = cell, idleNanos/cells[cell].Count, 0
			}
			if idleNanos <= max(summary.LookbackNanos, 2*intervalNanos) && !yield(cell, source) {
				return
			}
		}
	}
}

// buildLimits returns the greatest limit that f states in each cell; see iterateLimits. The Weight is 0 where there is
// none, as a limit that is not positive also means. Unless PairLimits separates its instances, which report at different
// times, a cell has the greatest limit of the minute up to it.
func (d *detector) buildLimits(f *family, scale float64) changepoint.Series {
	limits := d.buildSeries(func(int) (sum, weight float64) { return 0, 0 })
	maxima := d.buildMaxima(f)
	if !isOfContainer(f) {
		maxima, _ = d.buildRecentExtremes(f, false)
	}
	for cell, source := range iterateLimits(d.timeline, f.cells) {
		if limit := maxima[source].Sum; limit > 0 {
			limits[cell] = changepoint.Sample{Sum: scale * limit, Weight: 1}
		}
	}
	return limits
}

// buildLimitShares divides uses by limits, a result of buildLimits, or by lastLimit where there is none. Before the first
// limit, the use cannot have been exhausted, so its share is at most the later mean, and at most contendedShare.
func (d *detector) buildLimitShares(uses, limits changepoint.Series, lastLimit float64) changepoint.Series {
	shares := d.buildSeries(func(cell int) (sum, weight float64) {
		return uses[cell].Sum / cmp.Or(limits[cell].Sum, lastLimit), uses[cell].Weight
	})
	firstCell := max(slices.IndexFunc(limits, func(limit changepoint.Sample) bool { return limit.Weight > 0 }), 0)
	maxShare := min(contendedShare, shares.Sum(changepoint.Interval{First: firstCell, End: len(shares)}).GetLevel())
	for cell := range firstCell {
		shares[cell].Sum = min(shares[cell].Sum, maxShare*shares[cell].Weight)
	}
	return shares
}

// findLoweredLimit returns the metric with the limit of f if that is its first, or has fallen by a greater factor than the
// use in shift has risen, and otherwise nil.
func (d *detector) findLoweredLimit(f *family, shift *changepoint.Shift) *detect.LimitMetric {
	limit, _ := d.findLimitFamily(f)
	if limit == nil || f.Measure != semconv.MeasureUsage {
		return nil
	}
	baseline, current := limit.sumCells(shift.BaselineCells), limit.sumCells(shift.Cells)
	isFirst := baseline.Count > 0 && baseline.GetMax() == 0
	if current.GetMin() <= 0 || !isFirst && baseline.GetMin()/current.GetMin() <= max(shift.Current/shift.Baseline, 1) {
		return nil
	}
	return &detect.LimitMetric{
		Name: limit.name, Unit: limit.unit, Labels: limit.labels, Baseline: baseline.GetMin(), Current: current.GetMin(),
	}
}

// isOfContainer reports whether f can be the use or the limit of a resource of a container, or of a pool of its process.
func isOfContainer(f *family) bool {
	return f.Class == semconv.ClassResource && !f.IsHost && f.Instrument != semconv.Distribution &&
		(f.Measure == semconv.MeasureLimit || f.Measure == semconv.MeasureUsage && !f.IsUnused)
}

// LimitState is what the rollups, which add up all containers and hosts of a service, show of its limits.
type LimitState uint8

// The states, by rising need for PairLimits.
const (
	LimitsEqual   LimitState = iota // There are none, or no use is near them.
	LimitsDiffer                    // One container can be near its limit.
	LimitsSuspect                   // Also, the mean use has risen, or the mean limit has fallen or is new.
)

// FindLimitState returns the highest state of any resource.
func FindLimitState(timeline *changepoint.Timeline, series []summary.Metric) (state LimitState) {
	const minRatio = 1.05
	d := acquireDetector(timeline, "", series)
	defer d.release()
	for _, f := range d.families {
		if !isOfContainer(f) || f.Measure != semconv.MeasureUsage {
			continue
		}
		limit, scale := d.findLimitFamily(f)
		if limit == nil {
			continue
		}
		limits, uses := limit.sumCells(timeline.GetCurrent()), f.sumCells(timeline.GetCurrent())
		if limits.GetMax() > 0 && uses.GetMax() >= exhaustedShare*scale*limits.GetMax() &&
			isLongBefore(timeline, findFirstPoint(f.cells), findFirstPoint(limit.cells)) {
			return LimitsSuspect
		}
		minShare := minProjectedShare
		if limits.GetMin() == limits.GetMax() {
			minShare = contendedShare // A container without a limit can have no series of it.
		}
		if limits.GetMax() <= 0 || uses.GetMax() < minShare*scale*limits.GetMin() {
			continue
		}
		meanUses, _ := d.buildMeans(f)
		meanLimits, _ := d.buildMeans(limit)
		rise := d.scan(f, meanUses, changepoint.Test{MinRatio: minRatio})
		fall := d.scan(limit, meanLimits, changepoint.Test{IsDecrease: true, MinRatio: minRatio})
		if state = LimitsDiffer; rise.IsSignificant() || fall.IsSignificant() {
			return LimitsSuspect
		}
	}
	return state
}

// IsNearLimit reports whether a current point of a container in series uses a share of its limit that can cause harm.
func IsNearLimit(timeline *changepoint.Timeline, series []summary.Metric) bool {
	d := acquireDetector(timeline, "", series)
	defer d.release()
	return slices.ContainsFunc(d.families, func(f *family) bool {
		return isOfContainer(f) && f.Measure == semconv.MeasureUsage && d.getLimit(f) > 0 &&
			summary.FindMax(f.cells[timeline.CurrentStart:]) >= contendedShare*d.getLimit(f)
	})
}
