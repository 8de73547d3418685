package metrics

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/semconv"
)

// maxRolloutShare is the share of its targets that a healthy service can lack during a rolling update. Kubernetes
// allows a quarter by default.
const maxRolloutShare = 0.3

// detectUnavailableTargets tests the share of targets that are up, or the number of ready replicas.
func (d *detector) detectUnavailableTargets(f *family) {
	const minOutage, minPartialOutage, minSingleOutage = 20 * time.Second, time.Minute, 5 * time.Minute
	values, measure := d.buildMeans(f)
	shares, isCount := values, findMaxLevel(values) > 1
	if index := slices.IndexFunc(d.families, func(f *family) bool {
		return f.Class == semconv.ClassDesired
	}); index >= 0 {
		desiredSeries, _ := d.buildMeans(d.families[index])
		shares, isCount = d.buildSeries(func(cell int) (sum, weight float64) {
			return min(values[cell].GetLevel()/desiredSeries[cell].GetLevel(), 1),
				min(values[cell].Weight, desiredSeries[cell].Sum, 1)
		}), false
	}
	shift := d.timeline.FindShift(shares, changepoint.Test{IsDecrease: true, MinRatio: 1.01})
	if !d.isPersistent(shares, &shift) {
		return
	}
	lostShare, duration := 1-shares.Sum(shift.Cells).GetLevel()/shift.Baseline, d.timeline.GetDuration(shift.Cells)
	// Without the desired number, a partial loss of replicas can be a scale-down.
	isPartialOutage := !isCount && (lostShare > maxRolloutShare && duration >= minPartialOutage ||
		shift.IsOngoing && duration >= minSingleOutage)
	if isPartialOutage || lostShare > 0.9 && duration >= minOutage {
		shift.Effect = 1 + 30*lostShare*lostShare
		d.addSymptom(f, detect.Unavailable, shift, measure, values).Severity = detect.ComputeSeverity(&shift, 1)
	}
}

// detectRestarts tests a count of restarts. A rolling update creates new containers, and so does not increase it.
func (d *detector) detectRestarts(f *family) {
	rates := d.buildSparseRates(f)
	test := changepoint.Test{Distribution: changepoint.Poisson, MinRatio: 4, MinDifference: 1e-4, MinZ: 1}
	shift := d.timeline.FindShift(rates, test)
	// One restart is too few events for the test to show its end.
	if shift.IsSignificant() && (rates.Sum(shift.Cells).Sum > 1 || rates.Sum(d.timeline.GetCurrent()).Sum > 0) {
		symptom := d.addSymptom(f, detect.Restarts, shift, detect.MeasureIncrease, rates)
		symptom.Unit, symptom.Severity = "", detect.ComputeSeverity(&shift, maxRequestSeverity)
	}
}
