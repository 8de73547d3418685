package detect

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// examineInstances finds degradation of a few instances that is too diluted to show in the totals.
func (d *detector) examineInstances() {
	instances := d.Summary.Instances
	d.findings.IsShared = slices.ContainsFunc(instances, func(instance summary.Instance) bool {
		return instance.Namespace != instances[0].Namespace
	})
	if len(instances) < 2 || !d.hasRecords(model.Traces) {
		return
	}
	if len(d.findings.Rollouts) > 0 {
		versions := groupInstances(instances, func(instance *summary.Instance) string {
			instance.Host = ""
			return instance.Version
		})
		d.examineGroups(versions)
		d.findRetiredFailures(versions)
	}
	d.examineGroups(groupInstances(instances, func(instance *summary.Instance) string {
		instance.Version = ""
		return instance.Host
	}))
}

// examineGroups adds the clearest failures and latency among groups, which are hosts or versions. The other groups are
// the control of each: what they share is a change of the service, whose totals and operations have their own scans.
func (d *detector) examineGroups(groups []summary.Instance) {
	failures := groupSymptom{Symptom: Symptom{Kind: Failures, Unit: UnitRatio}, groupCount: len(groups)}
	latency := groupSymptom{Symptom: Symptom{Kind: Latency, Unit: UnitMillis}, groupCount: len(groups)}
	test := newDurationTest(EstimateLevelVariance(d.Summary.Requests[:d.Timeline.CurrentStart]), GroupLatencyRatio)
	test.SlowDeviation /= 2                                     // All share most of the drift.
	if shared := d.findRequestSymptom(Latency); shared != nil { // A delay of all groups dilutes that of one.
		test.MinDifference *= max(shared.Baseline/shared.Current, 0.25)
	}
	for index := range groups {
		if group := &groups[index]; group.Host+group.Version != "" &&
			sumInstanceCells(group, d.Timeline.GetCurrent()).RequestCount > 0 {
			d.addGroupShift(&failures, group, d.scanGroup(group, d.limitSearch(FailureTest, len(groups)), d.scanGroupFailures))
			d.addGroupShift(&latency, group, d.scanGroup(group, d.limitSearch(test, len(groups)), d.scanGroupLatency))
		}
	}
	for index := 0; index < len(groups) && !failures.IsSignificant(); index++ {
		d.addGroupShift(&failures, &groups[index], d.findStandingFailures(&groups[index]))
	}
	failures.IsProvisional = failures.BaselineCells.IsEmpty() // The host can have its own kind of requests.
	latency.IsProvisional = latency.Effect > 0 && latency.Current < getDegradedMillis(latency.Baseline) ||
		d.canBeDueToProbes(&latency.Shift)
	d.addGroupSymptom(&failures)
	d.addGroupSymptom(&latency)
}

// scanGroup returns the result of scan for group, which has a current request. A process is slow or fails for longer
// than a usual burst while it starts. That hypothesis does not apply to an ongoing shift of a minute or more, of a host
// that has served the baseline, in a service without a rollout.
func (d *detector) scanGroup(
	group *summary.Instance, test changepoint.Test, scan func(*summary.Instance, changepoint.Test) changepoint.Shift,
) changepoint.Shift {
	test.BurstFactor = LongBurstFactor
	shift := scan(group, test)
	earlier := changepoint.Interval{First: findFirstRequest(group), End: shift.Cells.First}
	if !shift.IsOngoing || len(d.findings.Rollouts) > 0 || earlier.IsEmpty() ||
		min(d.Timeline.GetDuration(earlier), d.Timeline.GetDuration(shift.Cells)) < time.Minute {
		return shift
	}
	test.BurstFactor = 1
	return scan(group, test)
}

// findRequestSymptom returns the significant symptom of kind in all requests, or nil.
func (d *detector) findRequestSymptom(kind Kind) *Symptom {
	for index := range d.findings.Symptoms {
		if symptom := &d.findings.Symptoms[index]; symptom.Kind == kind && !symptom.IsOutbound &&
			symptom.Name+symptom.Host+symptom.Version == "" && symptom.IsSignificant() {
			return symptom
		}
	}
	return nil
}

func findFirstRequest(group *summary.Instance) (cell int) {
	for cell = group.FirstCell; group.Cells[cell].RequestCount == 0; {
		cell++
	}
	return cell
}

// splitFailures returns the failures in cells of group and of the other groups. The rollups do not have the operations
// of each instance, so the probes that failed are taken from all in proportion.
func (d *detector) splitFailures(group *summary.Instance, cells changepoint.Interval) (own, others changepoint.Sample) {
	for cell := cells.First; cell < cells.End; cell++ {
		all, failureCount := &d.Summary.Requests[cell], float64(d.requests[cell].FailureCount)
		others.Sum, others.Weight = others.Sum+failureCount, others.Weight+float64(all.Count)
		if group.FirstCell <= cell && cell < group.EndCell {
			own.Sum += failureCount * float64(group.Cells[cell].FailureCount) / float64(max(all.FailureCount, 1))
			own.Weight += float64(group.Cells[cell].RequestCount)
		}
	}
	return own, changepoint.Sample{Sum: others.Sum - own.Sum, Weight: others.Weight - own.Weight}
}

// scanGroupFailures returns the rise of the failures of group. Before its first request, its baseline is the service.
func (d *detector) scanGroupFailures(group *summary.Instance, test changepoint.Test) changepoint.Shift {
	if !slices.ContainsFunc(group.Cells[d.Timeline.CurrentStart:group.EndCell],
		func(cell summary.InstanceCell) bool { return cell.FailureCount > 0 }) {
		return changepoint.Shift{}
	}
	firstCell := findFirstRequest(group)
	shares := d.fillSeries(func(cell int) (float64, float64) {
		own, others := d.splitFailures(group, changepoint.Interval{First: cell, End: cell + 1})
		if cell < firstCell {
			own = others
		}
		return own.Sum, own.Weight
	})
	shift := d.Timeline.Scan(shares, test)
	if !shift.Cells.IsEmpty() && shift.Cells.First < firstCell {
		clear(shares[shift.Cells.First:firstCell])
		shift = d.Timeline.Scan(shares, test)
	}
	if shift.Cells.IsEmpty() || shift.Cells.First < firstCell {
		return changepoint.Shift{}
	}
	weighControl := func(shift changepoint.Shift) changepoint.Shift {
		usualOwn, usualOthers := d.splitFailures(group, shift.BaselineCells)
		own, others := d.splitFailures(group, shift.Cells)
		if others.Weight > 0 { // The others have risen too, or have lost the failures that group has gained.
			change := others.GetLevel() - usualOthers.GetLevel()
			if changepoint.CompareSamples(usualOwn, usualOthers, test).Evidence < ClearEvidence { // It was better by chance.
				change += max(usualOthers.GetLevel()-shift.Baseline, 0)
			}
			shift.Discount(shift.Baseline + max(change, min(-change*others.Weight/own.Weight, others.GetLevel()-shift.Baseline)))
		}
		return shift
	}
	d.examineEscalation(d.describeGroup(Symptom{Kind: Failures, Unit: UnitRatio}, group), shares, &shift,
		func(timeline *changepoint.Timeline, series changepoint.Series) changepoint.Shift {
			return weighControl(timeline.Scan(series, test))
		})
	return weighControl(shift)
}

// findStandingFailures compares group with the others in the current window. It finds a version or host that has failed
// for as long as there is data. The result has no BaselineCells.
func (d *detector) findStandingFailures(group *summary.Instance) changepoint.Shift {
	current := d.Timeline.SkipMaskedCells(d.Timeline.GetCurrent())
	if total := sumInstanceCells(group, current); float64(total.FailureCount) <= outageShare/2*float64(total.RequestCount) ||
		d.Timeline.GetDuration(changepoint.Interval{First: group.EndCell, End: current.End}) > time.Minute {
		return changepoint.Shift{}
	}
	own, others := d.splitFailures(group, current)
	shift := changepoint.CompareSamples(others, own,
		changepoint.Test{Distribution: changepoint.Binomial, MinRatio: shareRatio, MinDifference: outageShare / 2})
	shift.Cells, shift.IsOngoing = current, true
	return shift
}

// scanGroupLatency returns the rise of the typical duration of group over that of the others in the same cells.
func (d *detector) scanGroupLatency(group *summary.Instance, test changepoint.Test) changepoint.Shift {
	if !canHaveLatencyShift(group, d.Summary.Requests, test.MinDifference) {
		return changepoint.Shift{}
	}
	firstCell := findFirstRequest(group)
	shift := d.Timeline.Scan(d.fillSeries(func(cell int) (float64, float64) {
		all := &d.Summary.Requests[cell]
		if cell < firstCell {
			return 0, float64(all.Count)
		} else if cell >= group.EndCell || all.Count == 0 {
			return 0, 0
		}
		own, count := &group.Cells[cell], float64(all.Count)
		return float64(own.LevelSum) - float64(own.RequestCount)*float64(all.LevelSum)/count,
			float64(own.RequestCount) * float64(all.Count-own.RequestCount) / count
	}), test)
	if shift.Effect < MinSuspectScore {
		return changepoint.Shift{}
	}
	before, after := sumInstanceCells(group, shift.BaselineCells), sumInstanceCells(group, shift.Cells)
	shift.Baseline, shift.Current = getTypicalLevel(&before), getTypicalLevel(&after)
	usual := shift.Baseline
	if 2*firstCell >= shift.BaselineCells.First+shift.BaselineCells.End {
		// A new instance can have replaced the slowest one, on the same machine.
		shift.Baseline = d.fillMeans(d.Summary.Requests, getLevelSum).Sum(shift.BaselineCells).GetLevel()
		usual = max(shift.Baseline, d.findSlowestLevel(shift.BaselineCells.First, min(firstCell, shift.BaselineCells.End))-test.MinDifference/2)
	}
	shift.Effect = min(shift.Effect, (shift.Current-usual)/test.MinDifference) // The others can have become faster.
	return convertToMillis(shift, GroupLatencyRatio, latencyFloorMillis)
}

// canHaveLatencyShift reports whether the level of group, relative to all requests, varies by a good part of margin. It
// spares the scan of the whole timeline for each of thousands of short-lived instances.
func canHaveLatencyShift(group *summary.Instance, all []summary.SpanCell, margin float64) bool {
	var minOffset, maxOffset float64
	for cell := group.FirstCell; cell < group.EndCell; cell++ {
		if own := &group.Cells[cell]; own.RequestCount > 0 && own.RequestCount < all[cell].Count {
			offset := getTypicalLevel(own) - float64(all[cell].LevelSum-own.LevelSum)/float64(all[cell].Count-own.RequestCount)
			minOffset, maxOffset = min(minOffset, offset), max(maxOffset, offset)
		}
	}
	return maxOffset-minOffset >= MinSuspectScore*margin
}

func getTypicalLevel(requests *summary.InstanceCell) float64 {
	return float64(requests.LevelSum) / float64(max(requests.RequestCount, 1))
}

// findSlowestLevel returns the greatest typical level of any instance in the cells [first, end).
func (d *detector) findSlowestLevel(first, end int) (slowest float64) {
	const minRequestCount = 10
	for _, instance := range d.Summary.Instances {
		total := sumInstanceCells(&instance, changepoint.Interval{First: first, End: end})
		if total.RequestCount >= minRequestCount {
			slowest = max(slowest, getTypicalLevel(&total))
		}
	}
	return slowest
}

// canBeDueToProbes reports whether the typical duration of a group in shift is no more than it would be without any
// probes. The rollups do not have the operations of each instance, so only a sample can decide.
func (d *detector) canBeDueToProbes(shift *changepoint.Shift) bool {
	return len(d.probes) > 0 &&
		shift.Current < latencyRatio*getLevelMillis(d.fillMeans(d.requests, getLevelSum).Sum(shift.BaselineCells).GetLevel())
}

// groupSymptom is the clearest shift of one kind among the hosts, or the versions, of a service.
type groupSymptom struct {
	Symptom
	groupCount int
	// The significant shifts of the groups are independent, so their evidence adds up.
	significantCount int
	evidenceSum      float64
}

func (d *detector) describeGroup(symptom Symptom, group *summary.Instance) Symptom {
	symptom.Signal, symptom.IsInternal = model.Traces, d.findings.HasInternalRequests
	symptom.Host, symptom.Version = group.Host, group.Version
	return symptom
}

func (d *detector) addGroupShift(clearest *groupSymptom, group *summary.Instance, shift changepoint.Shift) {
	if shift.Effect <= 0 {
		return
	}
	symptom := d.describeGroup(clearest.Symptom, group)
	if shift.PayForSearch(clearest.groupCount); !d.verifyOngoing(&symptom, &shift) {
		return
	}
	// Each instance of a rollout can have a burst.
	if shift.IsSignificant() && shift.IsOngoing && d.Timeline.GetDuration(shift.Cells) > d.Timeline.LimitDuration(2*time.Minute) {
		clearest.significantCount, clearest.evidenceSum = clearest.significantCount+1, clearest.evidenceSum+shift.Evidence
	}
	if shift.IsClearerThan(&clearest.Shift) {
		clearest.Symptom, clearest.Shift = symptom, shift
	}
}

// addGroupSymptom adds clearest, unless all requests have a symptom of its kind that is as clear. If that began
// earlier, clearest is an escalation.
func (d *detector) addGroupSymptom(clearest *groupSymptom) {
	if clearest.Cells.IsEmpty() {
		return
	}
	symptom := clearest.Symptom
	if symptom.IsConfined = symptom.IsSignificant() && !symptom.BaselineCells.IsEmpty(); clearest.significantCount > 1 {
		symptom.Evidence, symptom.IsConfined = clearest.evidenceSum, false
	}
	index := slices.IndexFunc(d.findings.Symptoms, func(other Symptom) bool {
		return other.Kind == symptom.Kind && !other.IsOutbound && !other.IsProvisional &&
			(!other.HasSamplingChange || !symptom.IsConfined) &&
			(other.IsOngoing || !symptom.IsOngoing) && other.Evidence >= min(symptom.Evidence, ClearEvidence)
	})
	if index < 0 {
		d.addSymptom(symptom, symptom.Shift, requestSeverity)
	} else if lead := (changepoint.Interval{First: d.findings.Symptoms[index].Cells.First, End: symptom.Cells.First}); symptom.Kind == Latency &&
		d.Timeline.GetDuration(lead) >= minEscalationDelay {
		symptom.BadRate = d.getSpanRate(d.requests, &symptom.Shift) / float64(3*clearest.groupCount)
		symptom.BaselineCells.First = max(symptom.BaselineCells.First, min(lead.First+1, symptom.BaselineCells.End-1))
		d.addEscalation(symptom, symptom.Shift)
	}
}

// findRetiredFailures sets RetiredFailures if the service has failures, but not in the versions that still run. The
// requests since the stop of the others can be too few, or the failures too intermittent, to show that by themselves.
func (d *detector) findRetiredFailures(versions []summary.Instance) {
	failures := d.Timeline.Scan(d.fillMeans(d.requests, getFailureCount), FailureTest)
	if failures.Cells.IsEmpty() {
		return
	}
	failures.Cells.End = d.Timeline.FindCell(d.Timeline.GetCurrent(), d.findings.Extent.End)
	endCell, remaining := 0, d.series.Sum(failures.Cells)
	for index := range versions {
		idleCells := changepoint.Interval{First: versions[index].EndCell, End: failures.Cells.End}
		for !idleCells.IsEmpty() && !d.isDelivered(model.Traces, idleCells.End-1) {
			idleCells.End--
		}
		if d.Timeline.GetDuration(idleCells) >= time.Minute {
			own, _ := d.splitFailures(&versions[index], failures.Cells)
			remaining.Sum, remaining.Weight = remaining.Sum-own.Sum, remaining.Weight-own.Weight
			endCell = max(endCell, idleCells.First)
		}
	}
	if rest := changepoint.CompareSamples(d.series.Sum(failures.BaselineCells), remaining, FailureTest); !rest.IsSignificant() &&
		4*(rest.Current-rest.Baseline) < failures.Current-failures.Baseline {
		d.findings.RetiredFailures = d.Timeline.GetTimes(changepoint.Interval{First: failures.Cells.First, End: endCell})
	}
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

func sumInstanceCells(instance *summary.Instance, cells changepoint.Interval) (total summary.InstanceCell) {
	for cell := max(cells.First, instance.FirstCell); cell < min(cells.End, instance.EndCell); cell++ {
		total.Add(&instance.Cells[cell])
	}
	return total
}
