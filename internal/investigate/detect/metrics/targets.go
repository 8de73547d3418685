package metrics

import (
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

// maxRolloutShare is the share of its targets that a healthy service can lack during a rolling update. Kubernetes
// allows a quarter by default.
const maxRolloutShare = 0.3

// getWorkloadKind returns the kind of Kubernetes workload whose replicas f counts, or "" if f describes single targets.
func getWorkloadKind(f *family) string {
	for _, kind := range [...]string{"deployment", "statefulset", "daemonset"} {
		if strings.Contains(f.name, kind) {
			return kind
		}
	}
	return ""
}

// hasFewerTargets reports whether fewer targets of f are available during shift than before. New ones that are still
// starting lower only their share.
func (d *detector) hasFewerTargets(f *family, shift *changepoint.Shift) bool {
	counts, _ := d.buildMeans(f)
	if getWorkloadKind(f) == "" {
		counts = d.measureExposure(f.hasEvents)
		for cell := range counts {
			counts[cell].Sum = f.sumCell(cell).GetSum()
		}
	}
	return counts.ComputeRatio(shift) < 1-maxRolloutShare/2
}

// buildAvailability returns the share of the targets of f that are available or, with isCount, their number.
func (d *detector) buildAvailability(f *family) (_ changepoint.Series, isCount bool) {
	values, _ := d.buildMeans(f)
	index := slices.IndexFunc(d.families, func(other *family) bool {
		return other.Class == semconv.ClassDesired && getWorkloadKind(f) != "" &&
			getWorkloadKind(other) == getWorkloadKind(f)
	})
	if index < 0 {
		return values, findMaxLevel(values) > 1
	}
	desiredSeries, _ := d.buildMeans(d.families[index])
	return d.buildSeries(func(cell int) (sum, weight float64) {
		return min(values[cell].GetLevel()/desiredSeries[cell].GetLevel(), 1),
			min(values[cell].Weight, desiredSeries[cell].Sum, 1)
	}), false
}

// detectUnavailableTargets tests the share of targets that are up, or the number of ready replicas.
func (d *detector) detectUnavailableTargets(f *family) {
	const minOutage, minPartialOutage, minSingleOutage = 20 * time.Second, time.Minute, 5 * time.Minute
	values, measure := d.buildMeans(f)
	shares, isCount := d.buildAvailability(f)
	shift := d.scan(f, shares, changepoint.Test{
		IsDecrease: true, MinRatio: 1.01, RecurrenceEvidence: detect.FailureTest.RecurrenceEvidence,
	})
	if !shift.IsSignificant() || shares.CountCells(shift.Cells) < min(2, shares.CountCells(d.timeline.GetCurrent())) {
		return
	}
	lostShare, duration := 1-shares.Sum(shift.Cells).GetLevel()/shift.Baseline, d.timeline.GetDuration(shift.Cells)
	// Without the desired number, a partial loss of replicas can be a scale-down.
	isPartialOutage := !isCount && (lostShare > maxRolloutShare && duration >= minPartialOutage &&
		d.hasFewerTargets(f, &shift) ||

		shift.IsOngoing && duration >= minSingleOutage)
	if isPartialOutage || lostShare > 0.9 && duration >= minOutage {
		shift.Effect = 1 + float64(30*lostShare*lostShare)
		d.addSymptom(f, detect.Unavailable, shift, measure, values).Severity = detect.ComputeSeverity(&shift, 1)
	}
}

// detectRestarts compares the restarts of the current window, and those that led up to them, with the earlier ones. A
// rolling update creates new containers, and so adds none.
func (d *detector) detectRestarts(f *family) {
	// A healthy service has a restart in priorSeconds. Kubernetes backs off for up to 5 minutes.
	const priorSeconds, maxPause = 7 * 24 * 3600, 6 * time.Minute
	rates, cells := d.buildSparseRates(f), changepoint.Interval{First: len(f.cells), End: len(f.cells)}
	for cell := cells.End - 1; cell >= d.timeline.CurrentStart || cell > 0 && d.timeline.IsOpen &&
		d.timeline.GetDuration(changepoint.Interval{First: cell + 1, End: cells.First}) < maxPause; cell-- {
		if rates[cell].Sum > 0 {
			cells.First = cell
		}
	}
	baseline := changepoint.Interval{End: min(cells.First, d.timeline.CurrentStart)}
	for baseline.First < baseline.End && rates[baseline.First].Weight == 0 {
		baseline.First++
	}
	if cells.IsEmpty() || baseline.IsEmpty() {
		return
	}
	usual := rates.Sum(baseline)
	if usual.Sum == 0 {
		usual = changepoint.Sample{Sum: 1, Weight: usual.Weight + priorSeconds}
	}
	shift := changepoint.CompareSamples(usual, rates.Sum(cells),
		changepoint.Test{Distribution: changepoint.Poisson, MinRatio: 4, MinDifference: 1e-4})
	shift.Cells, shift.BaselineCells, shift.IsOngoing = cells, baseline, true
	shift.OnsetCells = changepoint.Interval{First: cells.First, End: cells.First + 1}
	shift.HasOnset = d.timeline.HasDataBefore(rates, cells.First)
	if shift.SetEvidence(shift.Z*shift.Z/2 + changepoint.MinEvidence); shift.Effect >= 1 {
		symptom := d.addSymptom(f, detect.Restarts, shift, detect.MeasureIncrease, rates)
		symptom.Unit, symptom.Severity = "", detect.ComputeSeverity(&shift, maxRequestSeverity)
	}
}
