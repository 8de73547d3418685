package attribution

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// rolloutVerdict is what the measurements say of a release.
type rolloutVerdict uint8

const (
	rolloutUnknown rolloutVerdict = iota
	rolloutBlamed
	rolloutCoincident // Blamed for its time alone.
	rolloutCleared
)

// A fault shows within maxDelay of the first instance that has it, and its onset is known within maxLead.
const maxDelay, maxLead = int64(30 * time.Second), int64(20 * time.Second)

// applyRollout names the release of d.Service that judgeRollout blames, if there is one.
func (d *Diagnosis) applyRollout(scope *localize.Scope, contrast Contrast) bool {
	for _, rollout := range slices.Backward(listRollouts(scope, d.Service)) {
		if verdict := d.judgeRollout(scope, contrast, &rollout); verdict == rolloutBlamed || verdict == rolloutCoincident {
			d.Kind, d.Rollout, d.IsOnlyCoincident = KindRelease, &rollout, verdict == rolloutCoincident
			return true
		}
	}
	return false
}

// listClearedVersions returns the releases of d.Service that judgeRollout clears.
func (d *Diagnosis) listClearedVersions(scope *localize.Scope, contrast Contrast) (versions []string) {
	for _, rollout := range listRollouts(scope, d.Service) {
		if d.judgeRollout(scope, contrast, &rollout) == rolloutCleared {
			versions = append(versions, rollout.Version)
		}
	}
	return versions
}

// judgeRollout is the only rule that blames or clears a release of d.Service that is not its separator. While older
// versions serve, it compares their records with those of rollout. Otherwise it compares the two onsets, and blames
// only at full resolution.
func (d *Diagnosis) judgeRollout(scope *localize.Scope, contrast Contrast, rollout *detect.Rollout) rolloutVerdict {
	symptom := d.GetSymptom()
	if symptom.Service == d.Service && symptom.GradualVersion == rollout.Version {
		return rolloutBlamed
	}
	var own, older Counts
	for version, counts := range contrast.VersionCounts {
		switch {
		case contrast.Service != d.Service:
		case version == rollout.Version:
			own = counts
		default:
			older = older.add(counts, 1)
		}
	}
	if isWorse(older.Baseline, older.Current, own.Current.GetLevel()/4) {
		return rolloutCleared
	}
	onset, isDated := scope.GetOnset(symptom), symptom.HasOnset || !symptom.Onset.IsEmpty()
	hasUnmeasuredControl := rollout.OthersEnd > onset.End+maxDelay && older.Current.Weight == 0
	if !rollout.HasOnset {
		// No record shows either onset, so the release is all that has changed, unless most services have one.
		if !isDated && !hasUnmeasuredControl && !areUndatedRolloutsCommon(scope) {
			return rolloutCoincident
		}
		return rolloutUnknown
	}
	starts := model.TimeRange{Start: onset.Start - d.estimateDetectionDelay(), End: onset.End + maxLead}
	isPrecise := max(onset.End-onset.Start, rollout.Times.End-rollout.Times.Start) <= summary.BucketNanos
	switch {
	case rollout.Times.Start >= starts.End:
		return rolloutCleared
	case rollout.End <= starts.Start:
		return rolloutUnknown
	case isWorse(older.Current, own.Current, own.Current.GetLevel()/2): // As during a gradual rollout.
		return rolloutBlamed
	case isPrecise && rollout.Times.Overlaps(starts) && !hasUnmeasuredControl:
		return rolloutCoincident
	case isDated && max(rollout.Times.End, rollout.OthersEnd) <= starts.Start && d.Mechanism == nil &&
		symptom.Kind != detect.Lag && symptom.Kind != detect.Restarts:
		return rolloutCleared // It has served all requests without harm, and this harm does not accumulate.
	default:
		return rolloutUnknown
	}
}

// estimateDetectionDelay returns the time by which the start of the fault of d can precede the onset of its symptom.
// Bad requests can be rare, a span counts only when it ends, and a new process's counter only from its second point.
func (d *Diagnosis) estimateDetectionDelay() int64 {
	const missedCount, maxSamplingSeconds = 3, 60
	delay := maxDelay
	if rate := d.GetSymptom().BadRate; rate > 0 {
		delay = max(delay, int64(min(missedCount/rate, maxSamplingSeconds)*float64(time.Second)))
	}
	gaugeMeasures := []detect.Measure{detect.MeasureMean, detect.MeasureMax, detect.MeasureMin}
	if symptom := d.GetSymptom(); !slices.Contains(gaugeMeasures, symptom.Measure) {
		delay += symptom.IntervalNanos
	}
	if len(d.CallPaths) > 0 {
		delay += d.CallPaths[0].Example.Duration
	} else if symptom := d.GetSymptom(); symptom.IsTraceable() && symptom.Kind == detect.Latency {
		delay += int64(symptom.Current * float64(time.Millisecond))
	}
	return delay
}

// isWorse reports whether the share of bad records in sample exceeds that in reference by minDifference.
func isWorse(reference, sample changepoint.Sample, minDifference float64) bool {
	shift := changepoint.CompareSamples(reference, sample,
		changepoint.Test{Distribution: changepoint.Binomial, MinZ: 3, MinDifference: minDifference})
	return shift.IsSignificant()
}

// areUndatedRolloutsCommon reports whether most services have another version than in a distant baseline.
func areUndatedRolloutsCommon(scope *localize.Scope) bool {
	var examinedCount, changedCount int
	for _, service := range scope.Services {
		if service.HasDetails {
			examinedCount++
		}
		if slices.ContainsFunc(service.Rollouts, func(rollout detect.Rollout) bool { return !rollout.HasOnset }) {
			changedCount++
		}
	}
	return changedCount > 1 && 2*changedCount > examinedCount
}
