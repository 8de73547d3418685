package detect

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Rollout is a version that appeared after another.
type Rollout struct {
	Version string `cbor:"1,keyasint"`
	// Times is the first cell with a record of the version.
	Times model.TimeRange `cbor:"2,keyasint"`
	// HasOnset is false if the version can have started in a gap of the Timeline before Times.
	HasOnset bool `cbor:"3,keyasint,omitempty"`
	// SpreadNanos is the time from Times to the first cell of the version's last new instance.
	SpreadNanos int64 `cbor:"4,keyasint,omitempty"`
}

// hostLatencyRatio is latencyRatio for the requests of one host.
const hostLatencyRatio = 1.8

// examineInstances finds rollouts, and harm to a few instances that is too diluted to show in the service's totals.
func (d *detector) examineInstances() {
	instances := d.Summary.Instances
	d.findRollouts()
	d.findings.IsShared = slices.ContainsFunc(instances, func(instance summary.Instance) bool {
		return instance.Namespace != instances[0].Namespace
	})
	if len(instances) < 2 || !d.hasRecords(model.Traces) {
		return
	}
	if len(d.findings.Rollouts) > 0 {
		d.examineGroups(groupInstances(instances, func(instance *summary.Instance) string {
			instance.Host = ""
			return instance.Version
		}))
	}
	d.examineGroups(groupInstances(instances, func(instance *summary.Instance) string {
		instance.Version = ""
		return instance.Host
	}))
}

// examineGroups adds the strongest failures and latency among groups, which are hosts or versions.
func (d *detector) examineGroups(groups []summary.Instance) {
	failures := Symptom{Kind: Failures, Unit: UnitRatio}
	latency := Symptom{Kind: Latency, Unit: UnitMillis, IsProvisional: true}
	variance := estimateLevelVariance(d.Summary.Requests[:d.Timeline.CurrentStart])
	minLevel := math.Inf(1)
	for cell := range d.Summary.Requests {
		if all := &d.Summary.Requests[cell]; all.Count > 0 {
			minLevel = min(minLevel, float64(all.LevelSum)/float64(all.Count))
		}
	}
	for _, group := range groups {
		if sumInstanceCells(&group, d.Timeline.GetCurrent()).RequestCount == 0 {
			continue
		}
		firstCell := group.FirstCell
		for group.Cells[firstCell].RequestCount == 0 {
			firstCell++
		}
		// Before its first request, the baseline of a group is the whole service.
		fillGroupSeries := func(getSum func(failureCount, levelSum int64) int64) changepoint.Series {
			return d.fillSeries(func(cell int) (float64, float64) {
				if all := &d.Summary.Requests[cell]; cell < firstCell {
					return float64(getSum(all.FailureCount, all.LevelSum)), float64(all.Count)
				} else if own := &group.Cells[cell]; cell < group.EndCell {
					return float64(getSum(own.FailureCount, own.LevelSum)), float64(own.RequestCount)
				}
				return 0, 0
			})
		}
		if sumInstanceCells(&group, changepoint.Interval{End: group.EndCell}).FailureCount > 0 {
			shares := fillGroupSeries(func(failureCount, _ int64) int64 { return failureCount })
			failures.keepStronger(&group, d.Timeline.FindShift(shares, failureTest))
		}
		if !canHaveLatencyShift(&group, minLevel) {
			continue
		}
		levels := fillGroupSeries(func(_, levelSum int64) int64 { return levelSum })
		shift := FindDurationShift(d.Timeline, levels, variance, hostLatencyRatio, latencyMargin)
		// A new instance can have replaced the slowest one, on the same machine.
		if shift.Effect < 1 || 2*firstCell < shift.BaselineCells.First+shift.BaselineCells.End ||
			shift.Current >= latencyRatio*d.findSlowestMillis(shift.BaselineCells.First, firstCell) {
			latency.keepStronger(&group, shift)
		}
	}
	if !failures.IsSignificant() && d.Timeline.IsOpen {
		d.findStandingFailures(groups, &failures)
	}
	// A process that starts or stops can fail a burst of requests, which minCellCount excludes.
	const minCellCount = 3
	failures.IsProvisional = failures.Version == "" || failures.ShiftedCellCount < minCellCount
	latency.IsTooRecent = latency.Version != "" && latency.IsOngoing && d.isPause(&latency.Shift) &&
		latency.Current > tailRatio*latency.Baseline+harmMarginMillis
	d.addGroupSymptom(failures, failureSeverity)
	d.addGroupSymptom(latency, latencySeverity)
}

// canHaveLatencyShift reports whether the slowest cell of group exceeds the threshold over its fastest, or over the
// service's minLevel. It spares the search of the whole timeline for each of thousands of short-lived instances.
func canHaveLatencyShift(group *summary.Instance, minLevel float64) bool {
	maxLevel := 0.0
	for cell := group.FirstCell; cell < group.EndCell; cell++ {
		if own := &group.Cells[cell]; own.RequestCount > 0 {
			level := float64(own.LevelSum) / float64(own.RequestCount)
			minLevel, maxLevel = min(minLevel, level), max(maxLevel, level)
		}
	}
	return summary.GetLevelNanos(maxLevel) >= hostLatencyRatio*summary.GetLevelNanos(minLevel)+float64(latencyMargin)
}

// findSlowestMillis returns the greatest typical duration of any instance in the cells [first, end).
func (d *detector) findSlowestMillis(first, end int) (slowest float64) {
	const minRequestCount = 10
	for _, instance := range d.Summary.Instances {
		total := sumInstanceCells(&instance, changepoint.Interval{First: first, End: end})
		if total.RequestCount >= minRequestCount {
			slowest = max(slowest, summary.GetLevelNanos(float64(total.LevelSum)/float64(total.RequestCount)))
		}
	}
	return slowest / float64(time.Millisecond)
}

// groupInstances adds up the instances with the same non-empty key. selectKey clears the names that are not the key.
func groupInstances(
	instances []summary.Instance, selectKey func(*summary.Instance) string,
) []summary.Instance {
	indexes, groups := make(map[string]int, len(instances)), make([]summary.Instance, 0, len(instances))
	isCloned := make([]bool, len(instances))
	for _, instance := range instances {
		key := selectKey(&instance)
		index, isKnown := indexes[key]
		if !isKnown || key == "" {
			indexes[key], groups = len(groups), append(groups, instance)
			continue
		}
		if !isCloned[index] {
			groups[index].Cells, isCloned[index] = slices.Clone(groups[index].Cells), true
		}
		groups[index].FirstCell = min(groups[index].FirstCell, instance.FirstCell)
		groups[index].EndCell = max(groups[index].EndCell, instance.EndCell)
		for cell := instance.FirstCell; cell < instance.EndCell; cell++ {
			groups[index].Cells[cell].Add(&instance.Cells[cell])
		}
	}
	return groups
}

func (s *Symptom) keepStronger(group *summary.Instance, shift changepoint.Shift) {
	if shift.Strength > s.Strength {
		s.Host, s.Version, s.Shift = group.Host, group.Version, shift
	}
}

func sumInstanceCells(instance *summary.Instance, cells changepoint.Interval) (total summary.InstanceCell) {
	for cell := max(cells.First, instance.FirstCell); cell < min(cells.End, instance.EndCell); cell++ {
		total.Add(&instance.Cells[cell])
	}
	return total
}

// addGroupSymptom adds symptom unless the requests of the service already have a clear one of its kind.
func (d *detector) addGroupSymptom(symptom Symptom, maxSeverity float64) {
	const clearZ = 8 // Beyond chance in the largest scope.
	symptom.Signal = model.Traces
	if !slices.ContainsFunc(d.findings.Symptoms, func(other Symptom) bool {
		return other.Kind == symptom.Kind && !other.IsOutbound && !other.IsProvisional &&
			(other.IsOngoing || !symptom.IsOngoing) && other.Z >= min(symptom.Z, clearZ)
	}) {
		d.addSymptom(symptom, symptom.Shift, maxSeverity)
	}
}

// findStandingFailures compares each of groups with the others in the current window. It finds a version or host that
// has failed for as long as there is data. The result has no BaselineCells.
func (d *detector) findStandingFailures(groups []summary.Instance, strongest *Symptom) {
	test := changepoint.Test{Distribution: changepoint.Binomial, MinRatio: 2, MinDifference: 0.05}
	current := d.Timeline.GetCurrent()
	var all changepoint.Sample
	for cell := current.First; cell < current.End; cell++ {
		all.Sum += float64(d.Summary.Requests[cell].FailureCount)
		all.Weight += float64(d.Summary.Requests[cell].Count)
	}
	if all.Sum == 0 {
		return
	}
	for _, group := range groups {
		total := sumInstanceCells(&group, current)
		own := changepoint.Sample{Sum: float64(total.FailureCount), Weight: float64(total.RequestCount)}
		others := changepoint.Sample{Sum: all.Sum - own.Sum, Weight: all.Weight - own.Weight}
		shift := changepoint.CompareSamples(others, own, test)
		shift.Cells, shift.IsOngoing = current, true
		strongest.keepStronger(&group, shift)
	}
}

func (d *detector) findRollouts() {
	var versions []string
	firstCells, lastCells, earliestCell := map[string]int{}, map[string]int{}, len(d.series)
	for _, instance := range d.Summary.Instances {
		cell := instance.FirstCell
		if instance.Version == "" {
			continue
		}
		lastCells[instance.Version] = max(lastCells[instance.Version], cell)
		if knownFirstCell, isKnown := firstCells[instance.Version]; isKnown {
			cell = min(cell, knownFirstCell)
		} else {
			versions = append(versions, instance.Version)
		}
		firstCells[instance.Version], earliestCell = cell, min(earliestCell, cell)
	}
	activity := d.fillSeries(func(cell int) (float64, float64) {
		counts := d.getRecordCounts(cell)
		return 0, float64(slices.Max(counts[:]))
	})
	for _, version := range versions {
		if cell, cells := firstCells[version], d.Timeline.Cells; cell > earliestCell {
			hasOnset := d.Timeline.HasDataBefore(activity, cell)
			d.findings.Rollouts = append(d.findings.Rollouts,
				Rollout{version, cells[cell], hasOnset, cells[lastCells[version]].End - cells[cell].End})
		}
	}
	for _, version := range versions {
		if len(versions) > 1 && firstCells[version] == earliestCell {
			d.findPromotion(version)
		}
	}
}

// findPromotion adds a rollout if version, which has run from the start, takes over many more of the requests.
func (d *detector) findPromotion(version string) {
	shift := d.Timeline.FindShift(d.fillSeries(func(cell int) (requestCount, total float64) {
		for _, instance := range d.Summary.Instances {
			if instance.Version == version {
				requestCount += float64(instance.Cells[cell].RequestCount)
			}
		}
		return requestCount, float64(d.Summary.Requests[cell].Count)
	}), changepoint.Test{Distribution: changepoint.Binomial, MinRatio: 1.5, MinDifference: 0.2})
	if shift.IsSignificant() {
		d.findings.Rollouts = append(d.findings.Rollouts,
			Rollout{Version: version, Times: d.Timeline.Cells[shift.Cells.First], HasOnset: shift.HasOnset})
	}
}
