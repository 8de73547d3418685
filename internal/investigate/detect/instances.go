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
	// OthersEnd is the end of the last cell with a record of a version that preceded it, and End that of its own.
	OthersEnd int64 `cbor:"4,keyasint,omitempty"`
	End       int64 `cbor:"5,keyasint,omitempty"`
}

const (
	// hostLatencyRatio is latencyRatio for the requests of one host.
	hostLatencyRatio = 1.8
	// clearZ is beyond chance in the largest scope.
	clearZ = 8
	// minShiftedCellCount excludes the burst of failures of a process that starts or stops.
	minShiftedCellCount = 3
)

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
	d.findFailingStops()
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
	isInternal := d.findings.HasInternalRequests
	failures := groupSymptom{Symptom: Symptom{Kind: Failures, Unit: UnitRatio, IsInternal: isInternal}}
	latency := groupSymptom{Symptom: Symptom{Kind: Latency, Unit: UnitMillis, IsInternal: isInternal}}
	variance := estimateLevelVariance(d.Summary.Requests[:d.Timeline.CurrentStart])
	minLevel := math.Inf(1)
	for cell := range d.Summary.Requests {
		if all := &d.Summary.Requests[cell]; all.Count > 0 {
			minLevel = min(minLevel, float64(all.LevelSum)/float64(all.Count))
		}
	}
	for _, group := range groups {
		if group.Host+group.Version == "" || sumInstanceCells(&group, d.Timeline.GetCurrent()).RequestCount == 0 {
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
			shift := d.findOwnShift(shares, firstCell, newShareSearch(failureTest))
			if !d.isDueToMix(Failures, &shift, shares.Sum(shift.Cells).Weight) {
				d.examineEscalation(failures.describeGroup(&group), shares, &shift, newShareSearch(failureTest))
				if d.addGroupShift(&failures, &group, shift); failures.Shift == shift {
					failures.LikelyEnd = d.Timeline.FindLikelyEnd(shares, failureTest, &shift)
				}
			}
		}
		if !canHaveLatencyShift(&group, minLevel) {
			continue
		}
		levels := fillGroupSeries(func(_, levelSum int64) int64 { return levelSum })
		d.clearFastFailures(levels, &group)
		shift := d.findOwnShift(levels, firstCell,
			func(timeline *changepoint.Timeline, levels changepoint.Series) changepoint.Shift {
				return FindDurationShift(timeline, levels, variance, hostLatencyRatio, latencyMargin)
			})
		if d.isGroupLatencyDueToMix(&shift) {
			continue
		}
		// A new instance can have replaced the slowest one, on the same machine.
		if shift.Effect < 1 || 2*firstCell < shift.BaselineCells.First+shift.BaselineCells.End ||
			shift.Current >= latencyRatio*d.findSlowestMillis(shift.BaselineCells.First, firstCell) {
			d.examineEscalation(latency.describeGroup(&group), levels, &shift, newDurationSearch(variance))
			d.addGroupShift(&latency, &group, shift)
		}
	}
	if !failures.IsSignificant() && d.Timeline.IsOpen {
		d.findStandingFailures(groups, &failures)
	}
	failures.IsProvisional = !failures.combineGroups() &&
		(failures.Version == "" || failures.ShiftedCellCount < minShiftedCellCount)
	latency.IsProvisional = !latency.combineGroups() || d.canBeDueToHealthChecks(&latency.Shift)
	latency.IsTooRecent = latency.IsProvisional && latency.Version != "" && latency.IsOngoing &&
		d.isPause(&latency.Shift) && latency.Current > tailRatio*latency.Baseline+harmMarginMillis
	d.addGroupSymptom(failures.Symptom, failureSeverity)
	d.addGroupSymptom(latency.Symptom, latencySeverity)
}

// findOwnShift returns the shift of a group whose series has the records of its service before firstCell. Those are only
// a baseline, so it clears the ones that have shifted, and searches again.
func (d *detector) findOwnShift(series changepoint.Series, firstCell int, search shiftSearch) changepoint.Shift {
	const maxSearchCount = 3
	for range maxSearchCount {
		shift := search(d.Timeline, series)
		if shift.Strength == 0 || shift.Cells.First >= firstCell {
			return shift
		}
		clear(series[shift.Cells.First:firstCell])
	}
	return changepoint.Shift{}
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

// groupSymptom is the strongest shift of one kind among the hosts, or the versions, of a service.
type groupSymptom struct {
	Symptom
	isSustained bool // Of Symptom.
	// sustainedCount is the number of groups with a sustained shift.
	sustainedCount int
	// excessDeviance is the sum of the deviances of all sustained shifts, each less what one has by chance.
	excessDeviance float64
}

// chanceDeviance is what the worst of some thousand hosts has by chance.
const chanceDeviance = 20

func (s *groupSymptom) describeGroup(group *summary.Instance) Symptom {
	return Symptom{
		Kind: s.Kind, Signal: model.Traces, Unit: s.Unit, IsInternal: s.IsInternal, Host: group.Host,
		Version: group.Version,
	}
}

func (d *detector) addGroupShift(strongest *groupSymptom, group *summary.Instance, shift changepoint.Shift) {
	if symptom := strongest.describeGroup(group); !d.verifyOngoing(&symptom, &shift) {
		return
	}
	if shift.IsOngoing && shift.Effect >= 1 && d.hasEndedWithService(strongest.Kind, group, shift) {
		return
	}
	isSustained := shift.IsSignificant() && shift.ShiftedCellCount >= minShiftedCellCount &&
		d.Timeline.GetDuration(shift.Cells) > d.Timeline.LimitDuration(time.Minute) &&
		(strongest.Kind != Latency || isHarmfulDelay(&shift))
	if isSustained {
		strongest.sustainedCount++
		strongest.excessDeviance += max(0, shift.Z*shift.Z-chanceDeviance)
	}
	if isStronger(&shift, &strongest.Shift) {
		strongest.Host, strongest.Version, strongest.Shift = group.Host, group.Version, shift
		strongest.isSustained, strongest.LikelyEnd = isSustained, 0
		strongest.IsConfined = isSustained && d.areOthersUnaffected(strongest.Kind, group, &shift)
	}
}

// hasEndedWithService reports whether harm that the other groups shared has ended during shift, and group has been no
// worse than they since. The few requests of one group can fail to show that end.
func (d *detector) hasEndedWithService(kind Kind, group *summary.Instance, shift changepoint.Shift) bool {
	const minZ = 3
	index := slices.IndexFunc(d.findings.Symptoms, func(other Symptom) bool {
		return other.Kind == kind && other.Name == "" && !other.IsOutbound && !other.IsOngoing &&
			shift.Cells.First < other.Cells.End && other.Cells.End < shift.Cells.End
	})
	if index < 0 || d.areOthersUnaffected(kind, group, &shift) {
		return false
	}
	shift.Cells.First = d.findings.Symptoms[index].Cells.End
	own, others := d.splitRequests(kind, group, &shift)
	remainder := changepoint.CompareSamples(others[1], own[1], d.getGroupTest(kind))
	return others[1].Weight > own[1].Weight/2 && (remainder.Effect < 1 || remainder.Z < minZ)
}

// getGroupTest returns the test of the samples of splitRequests.
func (d *detector) getGroupTest(kind Kind) changepoint.Test {
	if kind == Latency {
		return changepoint.Test{UnitVariance: estimateLevelVariance(d.Summary.Requests[:d.Timeline.CurrentStart])}
	}
	return failureTest
}

// splitRequests returns the failure shares or the levels of group and of the others, in the baseline and during shift.
func (d *detector) splitRequests(
	kind Kind, group *summary.Instance, shift *changepoint.Shift,
) (own, others [2]changepoint.Sample) {
	for window, cells := range [...]changepoint.Interval{shift.BaselineCells, shift.Cells} {
		all, total := summary.SumSpanCells(d.Summary.Requests[cells.First:cells.End]), sumInstanceCells(group, cells)
		if kind == Latency {
			all.FailureCount, total.FailureCount = all.LevelSum, total.LevelSum
		}
		own[window] = changepoint.Sample{Sum: float64(total.FailureCount), Weight: float64(total.RequestCount)}
		others[window] = changepoint.Sample{
			Sum: float64(all.FailureCount) - own[window].Sum, Weight: float64(all.Count) - own[window].Weight,
		}
	}
	return own, others
}

// areOthersUnaffected reports whether the requests outside group have gained less harm during shift than half of that
// of group, or than chance gives.
func (d *detector) areOthersUnaffected(kind Kind, group *summary.Instance, shift *changepoint.Shift) bool {
	const minRequestCount, chanceZ = 30, 2.5
	own, others := d.splitRequests(kind, group, shift)
	usual, ownUsual := others[0].GetLevel(), others[0].GetLevel()
	if own[0].Weight >= minRequestCount { // The others can include a host that has always been worse.
		ownUsual = min(usual, own[0].GetLevel())
	}
	ownExcess, otherExcess := own[1].Sum-ownUsual*own[1].Weight, others[1].Sum-usual*others[1].Weight
	return min(others[0].Weight, others[1].Weight) >= minRequestCount && 4*(others[1].GetLevel()-usual) <
		own[1].GetLevel()-ownUsual &&
		(otherExcess < ownExcess/2 || changepoint.CompareSamples(others[0], others[1], d.getGroupTest(kind)).Z < chanceZ)
}

// combineGroups reports whether the sustained shifts together are clear harm, which needs no sample to confirm it.
// It then gives s their z-score.
func (s *groupSymptom) combineGroups() bool {
	combinedZ := math.Sqrt(chanceDeviance + s.excessDeviance)
	if !s.isSustained || combinedZ < clearZ {
		return false
	}
	s.Z, s.IsConfined = max(s.Z, combinedZ), s.IsConfined && s.sustainedCount == 1
	return true
}

func sumInstanceCells(instance *summary.Instance, cells changepoint.Interval) (total summary.InstanceCell) {
	for cell := max(cells.First, instance.FirstCell); cell < min(cells.End, instance.EndCell); cell++ {
		total.Add(&instance.Cells[cell])
	}
	return total
}

// addGroupSymptom adds symptom unless the requests of the service already have a clear one of its kind.
func (d *detector) addGroupSymptom(symptom Symptom, maxSeverity float64) {
	symptom.Signal = model.Traces
	if !slices.ContainsFunc(d.findings.Symptoms, func(other Symptom) bool {
		return other.Kind == symptom.Kind && !other.IsOutbound && !other.IsProvisional &&
			(!other.HasSamplingChange || !symptom.IsConfined) &&
			(other.IsOngoing || !symptom.IsOngoing) && other.Z >= min(symptom.Z, clearZ)
	}) {
		d.addSymptom(symptom, symptom.Shift, maxSeverity)
	}
}

// findStandingFailures compares each of groups with the others in the current window. It finds a version or host that
// has failed for as long as there is data. The result has no BaselineCells.
func (d *detector) findStandingFailures(groups []summary.Instance, strongest *groupSymptom) {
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
		d.addGroupShift(strongest, &group, shift)
	}
}

func (d *detector) findRollouts() {
	var versions []string
	firstCells, endCells, earliestCell := map[string]int{}, map[string]int{}, len(d.series)
	for _, instance := range d.Summary.Instances {
		cell := instance.FirstCell
		if instance.Version == "" {
			continue
		}
		endCells[instance.Version] = max(endCells[instance.Version], instance.EndCell)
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
	addRollout := func(version string, cell int, hasOnset bool) {
		cells := d.Timeline.Cells
		rollout := Rollout{Version: version, Times: cells[cell], HasOnset: hasOnset,
			End: cells[endCells[version]-1].End}
		for _, other := range versions {
			if other != version && firstCells[other] < cell {
				rollout.OthersEnd = max(rollout.OthersEnd, cells[endCells[other]-1].End)
			}
		}
		d.findings.Rollouts = append(d.findings.Rollouts, rollout)
	}
	for _, version := range versions {
		if cell := firstCells[version]; cell > earliestCell {
			addRollout(version, cell, d.Timeline.HasDataBefore(activity, cell))
		}
	}
	for _, version := range versions {
		if len(versions) > 1 && firstCells[version] == earliestCell {
			if shift := d.findPromotion(version); shift.IsSignificant() {
				addRollout(version, shift.Cells.First, shift.HasOnset)
			}
		}
	}
}

// findPromotion returns the shift in which version, which has run from the start, takes over many more of the requests.
func (d *detector) findPromotion(version string) changepoint.Shift {
	return d.Timeline.FindShift(d.fillSeries(func(cell int) (requestCount, total float64) {
		for _, instance := range d.Summary.Instances {
			if instance.Version == version {
				requestCount += float64(instance.Cells[cell].RequestCount)
			}
		}
		return requestCount, float64(d.Summary.Requests[cell].Count)
	}), changepoint.Test{Distribution: changepoint.Binomial, MinRatio: 1.5, MinDifference: 0.2})
}
