package metrics

import (
	"cmp"
	"maps"
	"slices"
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

// PodFields are those that name its pod.
var PodFields = []string{
	"attr.exported_pod", "attr.pod", "attr.pod_name", "attr.k8s_pod_name", "attr.k8s.pod.name", "resource.k8s.pod.name",
}

// pauseContainer is cAdvisor's name for the container that only holds the namespaces of a pod.
const pauseContainer = "POD"

// Instance is the source of some points of an element of the series of a service.
type Instance struct {
	MetricIndex int
	Host        string
	// The Key of each is one of PodFields or ContainerFields. It is empty if none is set.
	Pod, Container summary.Label
}

// InstanceCells has the points of the results of ListLimitedMetrics.
type InstanceCells map[Instance][]summary.MetricCell

// limitPair is the indexes of a use and of its limit in the series of a service.
type limitPair struct {
	use, limit []int
	scale      float64 // Converts the limit to the unit of the use.
}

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
		if limit, scale := d.findLimitFamily(f); limit != nil && isOfContainer(f) && f.Measure == semconv.MeasureUsage {
			pairs = append(pairs, limitPair{listIndexes(f), listIndexes(limit), scale})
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
			cmp.Compare(left.Container.Key, right.Container.Key), cmp.Compare(left.Host, right.Host),
			cmp.Compare(left.Pod.Value, right.Pod.Value), cmp.Compare(left.Pod.Key, right.Pod.Key))
	})
	return instances
}

func (i Instance) hasContainer() bool { return i.Container.Value != "" }

func (i Instance) getPod() summary.Label  { return i.Pod }
func (i Instance) getHost() summary.Label { return summary.Label{Key: "host", Value: i.Host} }

// selectOwnerField returns the function that gives what a use shares with its limit, and whether any of uses does so. The
// pod takes precedence, because a host can be the node of several pods, or that of the exporter of all limits.
func selectOwnerField(uses, limits []Instance) (getOwner func(Instance) summary.Label, isShared bool) {
	for _, getOwner = range [...]func(Instance) summary.Label{Instance.getPod, Instance.getHost} {
		owners := map[string]bool{}
		for _, limit := range limits {
			owners[getOwner(limit).Value] = getOwner(limit).Key != ""
		}
		if slices.ContainsFunc(uses, func(use Instance) bool { return owners[getOwner(use).Value] }) {
			return getOwner, true
		}
	}
	return getOwner, false
}

// sumLimits returns the sum of those of instances that isSelected, or nil if there is none. Each counts from its first
// point to the end of its series, also in the cells between its points; see iterateLimits. The cells from startCell to the
// first point of all have that one, and others without any instance have a limit of 0.
func (c InstanceCells) sumLimits(
	timeline *changepoint.Timeline, instances []Instance, startCell int, isSelected func(Instance) bool,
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
		if startCell <= cell && cell < firstCell {
			total[cell] = total[firstCell]
		} else if total[cell].Count == 0 {
			total[cell].AddValue(0)
		}
	}
	return total
}

// findLimitStart returns the cell from which a container has had the first of limits. That is 0, unless their series have
// started with their owners. A series that starts later, or between two windows, can be that of a new exporter.
func (c InstanceCells) findLimitStart(
	timeline *changepoint.Timeline, uses, limits []Instance, getOwner func(Instance) summary.Label,
) (startCell int) {
	startCell, firstLimitCell, owners := len(timeline.Cells), len(timeline.Cells), map[string]bool{}
	for _, limit := range limits {
		firstLimitCell, owners[getOwner(limit).Value] = min(firstLimitCell, findFirstPoint(c[limit])), true
	}
	for _, use := range uses {
		if owners[getOwner(use).Value] {
			startCell = min(startCell, findFirstPoint(c[use]))
		}
	}
	if startCell == len(timeline.Cells) || isLongBefore(timeline, startCell, firstLimitCell) ||
		startCell > 0 && timeline.Cells[startCell-1].End != timeline.Cells[startCell].Start {
		return 0
	}
	return startCell
}

// isLongBefore reports whether a series that starts in cell is older than an export interval can explain of one that starts in laterCell.
func isLongBefore(timeline *changepoint.Timeline, cell, laterCell int) bool {
	return timeline.Cells[laterCell].Start-timeline.Cells[cell].Start > summary.LookbackNanos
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
// pod with a lower limit than others is scaled to the greatest limit of its container, so that its share is kept.
func PairLimits(timeline *changepoint.Timeline, series []summary.Metric, cells InstanceCells) (paired []summary.Metric, owners LimitOwners) {
	parts, replacedIndexes, hasChanged := map[Instance][]summary.MetricCell{}, []int{}, false
	for _, pair := range listLimitPairs(timeline, series) {
		uses, limits := cells.selectInstances(pair.use), cells.selectInstances(pair.limit)
		if len(uses) == 0 || len(limits) == 0 {
			hasChanged = hasChanged || len(uses) > 0 && len(pair.limit) > 0 // The limit can be that of earlier hosts.
			continue
		}
		replacedIndexes = slices.Concat(replacedIndexes, pair.use, pair.limit)
		isByContainer := uses[0].hasContainer() && limits[0].hasContainer()
		getOwner, isByOwner := selectOwnerField(uses, limits)
		limitsByContainer, startCells := map[summary.Label][]summary.MetricCell{}, map[summary.Label]int{}
		for _, use := range uses {
			isOwn := func(limit Instance) bool { return !isByContainer || limit.Container.Value == use.Container.Value }
			part := Instance{MetricIndex: use.MetricIndex}
			if isByContainer {
				part.Container = use.Container
			}
			containerLimits, isKnown := limitsByContainer[part.Container]
			if !isKnown {
				ownLimits := slices.DeleteFunc(slices.Clone(limits), func(limit Instance) bool { return !isOwn(limit) })
				startCells[part.Container] = cells.findLimitStart(timeline, uses, ownLimits, getOwner)
				// A use that names no container can be that of the one without a limit.
				if isByContainer || !limits[0].hasContainer() || !cells.hasUnlimitedContainer(timeline, series, limits) {
					containerLimits = cells.sumLimits(timeline, limits, startCells[part.Container], isOwn)
				}
				limitsByContainer[part.Container] = containerLimits
			}
			ownerLimits := cells.sumLimits(timeline, limits, startCells[part.Container], func(limit Instance) bool {
				return isOwn(limit) && getOwner(limit).Value == getOwner(use).Value
			})
			if hasChanged = hasChanged || ownerLimits == nil; ownerLimits == nil && isByOwner {
				ownerLimits = make([]summary.MetricCell, len(timeline.Cells))
			}
			if ownerLimits != nil && containerLimits != nil && getOwner(use).Key != "" {
				owners = append(owners, limitOwner{
					getOwner(use), &series[use.MetricIndex], part.Container.Value, cells[use], ownerLimits, containerLimits, pair.scale,
				})
			}
			scaled := scaleUse(cells[use], ownerLimits, containerLimits)
			if series[use.MetricIndex].Instrument == semconv.Gauge && !slices.Equal(scaled, cells[use]) {
				// The maximum of each cell must not depend on which owners have a point in it.
				scaled = scaleUse(fillExportIntervals(timeline, cells[use]), ownerLimits, containerLimits)
			}
			parts[part] = addCells(parts[part], scaled)
			if containerLimits != nil {
				limit := limits[slices.IndexFunc(limits, isOwn)]
				if limit.Host, limit.Pod = "", (summary.Label{}); !isByContainer {
					limit.Container = summary.Label{}
				}
				parts[limit] = containerLimits
			}
			hasChanged = hasChanged || containerLimits == nil || !slices.Equal(scaled, cells[use]) ||
				!hasSameMaxima(containerLimits, series[pair.limit[0]].Cells)
		}
	}
	if !hasChanged {
		return nil, nil
	}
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
	return paired, owners
}

// limitOwner is the use and the limit of one container of a pod or host.
type limitOwner struct {
	label                         summary.Label
	metric                        *summary.Metric
	container                     string
	uses, limits, containerLimits []summary.MetricCell
	scale                         float64 // See limitPair.
}

// LimitOwners has the values that PairLimits has scaled.
type LimitOwners []limitOwner

// SetFullestInstance sets that field of symptom, if its level is the greatest of uses whose limits differ.
func (owners LimitOwners) SetFullestInstance(symptom *detect.Symptom) {
	if symptom.Limit == 0 || symptom.Measure != detect.MeasureMax && !symptom.IsOfBusiestInstance {
		return
	}
	var fullest summary.Label
	var fullestLimit float64
	isScaled, maxShare, cells := false, 0.0, symptom.Cells
	for _, owner := range owners {
		if owner.metric.Name != symptom.Name || slices.ContainsFunc(symptom.Labels, func(label detect.Label) bool {
			return label.Value != owner.container && !slices.Contains(owner.metric.Labels, summary.Label{Key: label.Key, Value: label.Value})
		}) {
			continue
		}
		var lastLimit float64
		var shareSum float64 // Over the cells, so that a pod that was briefly full does not win.
		for cell := cells.First; cell < cells.End; cell++ {
			if use, limit := &owner.uses[cell], owner.scale*owner.limits[cell].GetMax(); use.Count > 0 {
				isScaled = isScaled || owner.limits[cell].GetMax() != owner.containerLimits[cell].GetMax()
				if limit > 0 && use.GetMax() >= contendedShare*limit {
					shareSum, lastLimit = shareSum+use.GetMax()/limit, limit
				}
			}
		}
		if shareSum > maxShare {
			fullest, fullestLimit, maxShare = owner.label, lastLimit, shareSum
		}
	}
	if isScaled && fullestLimit > 0 {
		symptom.FullestInstance, symptom.Limit = fullest, fullestLimit
	}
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

// scaleUse returns use as if its limits were containerLimits instead of ownerLimits. It omits the cells in which only other
// owners have a limit.
func scaleUse(use, ownerLimits, containerLimits []summary.MetricCell) []summary.MetricCell {
	if ownerLimits == nil || containerLimits == nil {
		return use
	}
	scaled := slices.Clone(use)
	for cell := range use {
		switch own, greatest := ownerLimits[cell].GetMax(), containerLimits[cell].GetMax(); {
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
