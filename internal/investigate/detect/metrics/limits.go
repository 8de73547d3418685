package metrics

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// ContainerFields are the query fields that name the container of a point, in the order of their precedence.
var ContainerFields = []string{
	"attr.exported_container", "attr.container", "attr.container_name", "attr.k8s_container_name",
	"attr.k8s.container.name", "resource.k8s.container.name",
}

// pauseContainer is cAdvisor's name for the container that only holds the namespaces of a pod.
const pauseContainer = "POD"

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

// findLoweredLimit returns the metric with the limit of f if that has fallen by a greater factor than the use in shift has
// risen, and otherwise nil.
func (d *detector) findLoweredLimit(f *family, shift *changepoint.Shift) *detect.LimitMetric {
	limit, _ := d.findLimitFamily(f)
	if limit == nil || f.Measure != semconv.MeasureUsage {
		return nil
	}
	baseline, current := limit.sumCells(shift.BaselineCells), limit.sumCells(shift.Cells)
	if current.GetMin() <= 0 || baseline.GetMin()/current.GetMin() <= max(shift.Current/shift.Baseline, 1) {
		return nil
	}
	return &detect.LimitMetric{
		Name: limit.name, Unit: limit.unit, Labels: limit.labels, Baseline: baseline.GetMin(), Current: current.GetMin(),
	}
}

// isOfContainer reports whether f can be the use or the limit of a resource of a container.
func isOfContainer(f *family) bool {
	return f.Class == semconv.ClassResource && f.Pool == "" && !f.IsHost && !isPool(f) && f.Instrument != semconv.Distribution &&
		(f.Measure == semconv.MeasureLimit || f.Measure == semconv.MeasureUsage && !f.IsUnused)
}

// LimitState is what the rollups, which add up all containers and hosts of a service, show of its limits.
type LimitState uint8

// The states, by rising need for PairLimits.
const (
	LimitsEqual   LimitState = iota // There are none, or no use is near them.
	LimitsDiffer                    // One container can be near its limit.
	LimitsSuspect                   // Also, the mean use has risen, or the mean limit has fallen.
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
		if limits.GetMin() == limits.GetMax() || uses.GetMax() < minProjectedShare*scale*limits.GetMin() {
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

// Instance is the source of some points of an element of the series of a service.
type Instance struct {
	MetricIndex int
	Host        string
	Container   summary.Label // The Key is one of ContainerFields. It is empty if none is set.
}

// InstanceCells has the points of the results of ListLimitedMetrics.
type InstanceCells map[Instance][]summary.MetricCell

// limitPair is the indexes of a use and of its limit in the series of a service.
type limitPair struct{ use, limit []int }

func listLimitPairs(timeline *changepoint.Timeline, series []summary.Metric) (pairs []limitPair) {
	d := acquireDetector(timeline, "", series)
	defer d.release()
	listIndexes := func(f *family) (indexes []int) {
		for index := range series {
			if slices.ContainsFunc(f.members, func(m member) bool { return m.Metric == &series[index] && !m.IsOverflow }) {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for _, f := range d.families {
		if limit, _ := d.findLimitFamily(f); limit != nil && isOfContainer(f) && f.Measure == semconv.MeasureUsage {
			pairs = append(pairs, limitPair{listIndexes(f), listIndexes(limit)})
		}
	}
	return pairs
}

// ListLimitedMetrics returns the indexes of those of series whose points PairLimits needs.
func ListLimitedMetrics(timeline *changepoint.Timeline, series []summary.Metric) (indexes []int) {
	for _, pair := range listLimitPairs(timeline, series) {
		indexes = slices.Concat(indexes, pair.use, pair.limit)
	}
	return slices.Compact(slices.Sorted(slices.Values(indexes)))
}

// selectInstances returns the instances of the metrics at indexes. Where any names a container, the others are the sums of pods.
func (c InstanceCells) selectInstances(indexes []int) []Instance {
	instances := slices.DeleteFunc(slices.Collect(maps.Keys(c)), func(instance Instance) bool {
		return !slices.Contains(indexes, instance.MetricIndex) || instance.Container.Value == pauseContainer
	})
	if slices.ContainsFunc(instances, Instance.hasContainer) {
		instances = slices.DeleteFunc(instances, func(instance Instance) bool { return !instance.hasContainer() })
	}
	slices.SortFunc(instances, func(left, right Instance) int {
		return cmp.Or(cmp.Compare(left.MetricIndex, right.MetricIndex), cmp.Compare(left.Container.Value, right.Container.Value),
			cmp.Compare(left.Container.Key, right.Container.Key), cmp.Compare(left.Host, right.Host))
	})
	return instances
}

func (i Instance) hasContainer() bool { return i.Container.Value != "" }

// sumLimits returns the sum of those of instances that isSelected, or nil if there is none. Each counts from its first
// point to the end of its series, also in the cells between its points; see iterateLimits. The cells before the first
// point of all have that one, and others without any instance have a limit of 0.
func (c InstanceCells) sumLimits(
	timeline *changepoint.Timeline, instances []Instance, isSelected func(Instance) bool,
) (total []summary.MetricCell) {
	for _, instance := range instances {
		if !isSelected(instance) {
			continue
		} else if total == nil {
			total = make([]summary.MetricCell, len(timeline.Cells))
		}
		for cell, source := range iterateLimits(timeline, c[instance]) {
			if source <= cell {
				total[cell].Add(&c[instance][source])
			}
		}
	}
	firstCell := findFirstPoint(total)
	for cell := range total {
		if cell < firstCell {
			total[cell] = total[firstCell]
		} else if total[cell].Count == 0 {
			total[cell].AddValue(0)
		}
	}
	return total
}

// findFirstPoint returns the index of the first of cells with a point, or 0.
func findFirstPoint(cells []summary.MetricCell) int {
	return max(slices.IndexFunc(cells, func(cell summary.MetricCell) bool { return cell.Count > 0 }), 0)
}

func addCells(total, cells []summary.MetricCell) []summary.MetricCell {
	if total == nil {
		return slices.Clone(cells)
	}
	for cell := range cells {
		total[cell].Add(&cells[cell])
	}
	return total
}

// PairLimits returns series with a use and a limit for each container, or nil if series has those already. The use of a
// host with a lower limit than others is scaled to the greatest limit of its container, so that its share is kept.
func PairLimits(timeline *changepoint.Timeline, series []summary.Metric, cells InstanceCells) []summary.Metric {
	parts, replacedIndexes, hasChanged := map[Instance][]summary.MetricCell{}, []int{}, false
	for _, pair := range listLimitPairs(timeline, series) {
		uses, limits := cells.selectInstances(pair.use), cells.selectInstances(pair.limit)
		if len(uses) == 0 || len(limits) == 0 {
			hasChanged = hasChanged || len(uses) > 0 && len(pair.limit) > 0 // The limit can be that of earlier hosts.
			continue
		}
		replacedIndexes = slices.Concat(replacedIndexes, pair.use, pair.limit)
		isByContainer := uses[0].hasContainer() && limits[0].hasContainer()
		isByHost := slices.ContainsFunc(uses, func(use Instance) bool {
			return slices.ContainsFunc(limits, func(limit Instance) bool { return limit.Host == use.Host })
		})
		for _, use := range uses {
			isOwn := func(limit Instance) bool { return !isByContainer || limit.Container.Value == use.Container.Value }
			part := Instance{MetricIndex: use.MetricIndex}
			if isByContainer {
				part.Container = use.Container
			}
			containerLimits := cells.sumLimits(timeline, limits, isOwn)
			// A use that names no container can be that of the one without a limit.
			if !isByContainer && limits[0].hasContainer() && cells.hasUnlimitedContainer(timeline, series, limits) {
				containerLimits = nil
			}
			hostLimits := cells.sumLimits(timeline, limits, func(limit Instance) bool { return isOwn(limit) && limit.Host == use.Host })
			if hasChanged = hasChanged || hostLimits == nil; hostLimits == nil && isByHost {
				hostLimits = make([]summary.MetricCell, len(timeline.Cells))
			}
			scaled := scaleUse(cells[use], hostLimits, containerLimits)
			if series[use.MetricIndex].Instrument == semconv.Gauge && !slices.Equal(scaled, cells[use]) {
				// No query returns the scaled values, so detect.Symptom.IsOfBusiestInstance cannot be confirmed for them.
				scaled = scaleUse(fillExportIntervals(timeline, cells[use]), hostLimits, containerLimits)
			}
			parts[part] = addCells(parts[part], scaled)
			if containerLimits != nil {
				limit := limits[slices.IndexFunc(limits, isOwn)]
				if limit.Host = ""; !isByContainer {
					limit.Container = summary.Label{}
				}
				parts[limit] = containerLimits
			}
			hasChanged = hasChanged || containerLimits == nil || !slices.Equal(scaled, cells[use]) ||
				!hasSameMaxima(containerLimits, series[pair.limit[0]].Cells)
		}
	}
	if !hasChanged {
		return nil
	}
	var paired []summary.Metric
	for index, metric := range series {
		if !slices.Contains(replacedIndexes, index) {
			paired = append(paired, metric)
		}
		for _, part := range slices.SortedFunc(maps.Keys(parts), func(left, right Instance) int {
			return cmp.Or(cmp.Compare(left.Container.Value, right.Container.Value), cmp.Compare(left.Container.Key, right.Container.Key))
		}) {
			if part.MetricIndex != index {
				continue
			}
			labels := metric.Labels
			if part.hasContainer() {
				labels = append(slices.Clip(labels), part.Container)
			}
			paired = append(paired, summary.Metric{
				Instrument: metric.Instrument, Name: metric.Name, Unit: metric.Unit, Labels: labels, Cells: parts[part],
			})
		}
	}
	return paired
}

// hasUnlimitedContainer reports whether any container that uses the resource of limits has no current limit among them.
func (c InstanceCells) hasUnlimitedContainer(timeline *changepoint.Timeline, series []summary.Metric, limits []Instance) bool {
	instances := limits
	for _, pair := range listLimitPairs(timeline, series) {
		if slices.Contains(pair.limit, limits[0].MetricIndex) {
			instances = slices.Concat(instances, c.selectInstances(pair.use))
		}
	}
	isLimited := map[string]bool{"": true}
	for _, limit := range limits {
		isLimited[limit.Container.Value] = isLimited[limit.Container.Value] || summary.FindMax(c[limit]) > 0
	}
	return slices.ContainsFunc(instances, func(instance Instance) bool { return !isLimited[instance.Container.Value] })
}

// scaleUse returns use as if its limits were containerLimits instead of hostLimits. It omits the cells in which only other
// hosts have a limit.
func scaleUse(use, hostLimits, containerLimits []summary.MetricCell) []summary.MetricCell {
	if hostLimits == nil || containerLimits == nil {
		return use
	}
	scaled := slices.Clone(use)
	for cell := range use {
		switch own, greatest := hostLimits[cell].GetMax(), containerLimits[cell].GetMax(); {
		case own >= greatest:
		case own > 0:
			scaled[cell].Scale(greatest / own)
		default:
			scaled[cell] = summary.MetricCell{}
		}
	}
	return scaled
}

// fillExportIntervals returns cells, those of one gauge, with each point repeated until the next one is due.
func fillExportIntervals(timeline *changepoint.Timeline, cells []summary.MetricCell) []summary.MetricCell {
	filled, source, maxIdleTime := slices.Clone(cells), findFirstPoint(cells), time.Duration(0)
	for cell := source + 1; cell < len(cells); cell++ {
		idleTime := timeline.GetDuration(changepoint.Interval{First: source + 1, End: cell})
		if cells[cell].Count > 0 {
			if source = cell; idleTime < time.Minute {
				maxIdleTime = max(maxIdleTime, idleTime)
			}
		} else if timeline.GetDuration(changepoint.Interval{First: source + 1, End: cell + 1}) <= maxIdleTime {
			filled[cell] = cells[source]
		}
	}
	return filled
}

// hasSameMaxima compares the cells in which both have a point.
func hasSameMaxima(first, second []summary.MetricCell) bool {
	return slices.EqualFunc(first, second, func(left, right summary.MetricCell) bool {
		return left.Count == 0 || right.Count == 0 || left.GetMax() == right.GetMax()
	})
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
