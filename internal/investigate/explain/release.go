package explain

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// A fault shows within maxDelay of the first instance that has it, and its onset is known within maxLead.
const maxDelay, maxLead = int64(30 * time.Second), int64(20 * time.Second)

// maxReleaseDistance limits the calls between a location and the services whose releases are proposed for it.
const maxReleaseDistance = 2

func listRollouts(scope *localize.Scope, service string) []detect.Rollout {
	if findings := scope.Services[service]; findings != nil {
		return findings.Rollouts
	}
	return nil
}

// ListReleasedNeighbours returns the nearest few callers and callees of candidate that have run two versions during
// its fault, so that a sample of their traces can compare those.
func ListReleasedNeighbours(scope *localize.Scope, candidate *localize.Candidate) (services []string) {
	const maxCount = 4
	times := scope.Timeline.GetTimes(candidate.GetSymptom().Cells)
	for _, service := range slices.Concat(scope.Graph.ListNeighbours(candidate.Service, maxReleaseDistance)[1:]...) {
		if len(services) < maxCount &&
			slices.ContainsFunc(listRollouts(scope, service), func(rollout detect.Rollout) bool {
				return rollout.Times.Start < times.End && rollout.OthersEnd > times.Start
			}) {
			services = append(services, service)
		}
	}
	return services
}

// proposeReleases returns a hypothesis for each release of the location and of its neighbours, whose requests or
// responses can have changed.
func (p *proposal) proposeReleases() (mechanisms []*Mechanism) {
	for distance, services := range p.Graph.ListNeighbours(p.plain.Service, maxReleaseDistance) {
		for _, service := range services {
			base := &Mechanism{Diagnosis: p.plain, Features: Features{parameters.Distance: float64(distance)}}
			if base.Service = service; p.symptom.Kind == detect.Throughput &&
				slices.Contains(p.Graph.ListCallers(p.plain.Service), service) {
				clear(base.Features) // It is the caller that decides how many requests a service gets.
			}
			mechanisms = append(mechanisms, p.proposeReleasesOf(base)...)
		}
	}
	return append(mechanisms, p.proposeTracedReleases()...)
}

// proposeTracedReleases returns a hypothesis for each release through whose version the first bad traces have passed.
func (p *proposal) proposeTracedReleases() (mechanisms []*Mechanism) {
	const decisiveLogBayesFactor = 4
	neighbours := p.Graph.ListNeighbours(p.plain.Service, 1)
	for _, release := range p.contrast.Releases {
		distance := slices.IndexFunc(neighbours, func(names []string) bool { return slices.Contains(names, release.Service) })
		if distance < 0 {
			distance = maxReleaseDistance
		}
		if release.LogBayesFactor <= 0 || distance == 0 && !release.IsControlled() {
			continue
		}
		// Releases are frequent, so the time of one counts only once something else points to it.
		support := min(release.ControlDeviance/2+release.ServiceDeviance/8+
			convertBool(semconv.IsFormatError(getErrorText(&p.plain))), 1)
		m := &Mechanism{Diagnosis: p.plain, Features: Features{
			parameters.Change: 1, parameters.Control: support * min(release.LogBayesFactor/decisiveLogBayesFactor, 1),
			parameters.Distance: float64(min(distance, 1)),
		}}
		if !release.IsControlled() {
			m.Features[parameters.Distance] += float64(distance-1) * max(1-release.LogBayesFactor/2, 0)
			m.Features[parameters.Delay] = 3 * p.measureReleaseRate(release.Service, &release.Rollout)
		}
		m.Service, m.Kind, m.Rollout = release.Service, attribution.KindRelease, &release.Rollout
		m.IsOnlyCoincident, m.IsTraced = !release.IsControlled(), true
		mechanisms = append(mechanisms, m)
	}
	return mechanisms
}

// proposeReleasesOf returns the hypotheses that a release of the service of base has started it.
func (p *proposal) proposeReleasesOf(base *Mechanism) (mechanisms []*Mechanism) {
	for _, rollout := range slices.Backward(listRollouts(p.Scope, base.Service)) {
		m := &Mechanism{Diagnosis: base.Diagnosis, Features: maps.Clone(base.Features)}
		control := p.compareVersions(base.Service, &rollout)
		if base.Features[parameters.Distance] > 0 {
			control = min(control, 0) // The calls of older versions can merely have preceded the fault.
		}
		delay, isRefuted := p.measureReleaseDelay(&rollout)
		if isMeasured := control == 1 && rollout.Times.Start < p.GetOnset(p.symptom).End+maxLead; isMeasured ||
			p.symptom.Service == base.Service && p.symptom.GradualVersion == rollout.Version {
			control, delay, isRefuted = 1, 0, false
		} else if p.losesCallsDuring(base.Service, &rollout) {
			control, delay, isRefuted = 0, 0, false
		}
		m.Kind, m.Rollout, m.IsOnlyCoincident = attribution.KindRelease, &rollout, control < 1
		m.Features[parameters.Change]++
		m.Features[parameters.Control] += control
		m.Features[parameters.Delay] = delay + float64(3*p.measureReleaseRate(base.Service, &rollout))
		m.IsRefuted = isRefuted || control == -1
		mechanisms = append(mechanisms, m)
	}
	return mechanisms
}

// losesCallsDuring reports whether the location has lost the calls of caller while rollout replaced its instances.
// Such a loss grows with each instance, so its onset can be at any time of the rollout.
func (p *proposal) losesCallsDuring(caller string, rollout *detect.Rollout) bool {
	onset := p.GetOnset(p.symptom)
	return slices.Contains(p.contrast.LosingCallers, caller) &&
		rollout.HasOnset && p.symptom.HasOnset && rollout.OthersEnd < rollout.End &&
		rollout.Times.Start < onset.End+maxLead && onset.Start < rollout.OthersEnd+maxDelay
}

// compareVersions returns the parameters.Control of a rollout of service.
func (p *proposal) compareVersions(service string, rollout *detect.Rollout) float64 {
	var own, older attribution.Counts
	if p.contrast.Service == service {
		own, older = p.contrast.DivideVersions(rollout.Version)
	}
	if rollout.LacksRequests && own == (attribution.Counts{}) {
		older = own // The versions of the compared records are those of another signal.
	}
	if older.Current.Weight == 0 && rollout.OthersEnd > p.GetOnset(p.symptom).End+maxDelay {
		return -0.5 // Older versions have served too, and nothing has set them apart.
	}
	level := own.Current.GetLevel()
	if measureExcess(older.Baseline, older.Current, level/4) == 1 {
		return -1
	}
	return measureExcess(older.Current, own.Current, level/2)
}

// measureExcess returns the certainty, from 0 to 1 at three standard deviations, that the share of bad records in
// sample exceeds that in reference. It is 0 for a difference of at most minDifference.
func measureExcess(reference, sample changepoint.Sample, minDifference float64) float64 {
	if reference.Weight == 0 || sample.GetLevel()-reference.GetLevel() <= minDifference {
		return 0
	}
	return min(changepoint.ComputeBinomialDeviance(reference, sample)/9, 1)
}

// measureReleaseDelay returns the parameters.Delay of rollout. isRefuted means that the fault preceded it, or that it
// has served all requests without a fault that does not accumulate.
func (p *proposal) measureReleaseDelay(rollout *detect.Rollout) (delay float64, isRefuted bool) {
	onset, isDated := p.GetOnset(p.symptom), p.symptom.HasOnset || !p.symptom.Onset.IsEmpty()
	starts := model.TimeRange{Start: onset.Start - p.estimateDetectionDelay(), End: onset.End + maxLead}
	switch {
	case !rollout.HasOnset && !isDated:
		return 0, false // No record shows either onset.
	case !rollout.HasOnset || rollout.End <= starts.Start:
		return measureDelay(int64(time.Hour)), false
	case rollout.Times.Start >= starts.End:
		return measureDelay(int64(time.Hour)), true
	}
	uncertainty := max(onset.End-onset.Start, rollout.Times.End-rollout.Times.Start) - summary.BucketNanos
	return measureDelay(max(starts.Start-rollout.Times.Start, 0) + max(uncertainty, 0)),
		isDated && max(rollout.Times.End, rollout.OthersEnd) <= starts.Start && !p.canAccumulate()
}

// canAccumulate reports whether the fault is of a kind that can show long after its trigger, such as a leak.
func (p *proposal) canAccumulate() bool {
	return p.plain.Mechanism != nil || p.symptom.Kind == detect.Lag || p.symptom.Kind == detect.Restarts
}

// measureDelay returns the parameters.Delay of a change that is gapNanos further from an onset than expected.
func measureDelay(gapNanos int64) float64 {
	return compressValue(float64(gapNanos) / float64(summary.BucketNanos))
}

// estimateDetectionDelay returns the time by which the start of the fault can precede the onset of its symptom. Bad
// requests can be rare, a span counts only when it ends, and a new process's counter only from its second point.
func (p *proposal) estimateDetectionDelay() int64 {
	const missedCount, maxSamplingSeconds = 3, 60
	delay, symptom := maxDelay, p.symptom
	if symptom.BadRate > 0 {
		delay = max(delay, int64(min(missedCount/symptom.BadRate, maxSamplingSeconds)*float64(time.Second)))
	}
	if !slices.Contains([]detect.Measure{detect.MeasureMean, detect.MeasureMax, detect.MeasureMin}, symptom.Measure) {
		delay += symptom.IntervalNanos
	}
	if len(p.plain.CallPaths) > 0 {
		delay += p.plain.CallPaths[0].Example.Duration
	} else if symptom.IsTraceable() && symptom.Kind == detect.Latency {
		delay += int64(symptom.Current * float64(time.Millisecond))
	}
	return delay
}

// measureReleaseRate returns the share of the examined services other than service that were released with rollout.
func (p *proposal) measureReleaseRate(service string, rollout *detect.Rollout) float64 {
	var examinedCount, releasedCount float64
	for findings := range p.IterateNotable() {
		examinedCount += convertBool(findings.HasDetails)
		releasedCount += convertBool(
			findings.Service != service && slices.ContainsFunc(findings.Rollouts, func(other detect.Rollout) bool {
				return other.HasOnset == rollout.HasOnset && (!other.HasOnset || other.Times.Overlaps(rollout.Times))
			}),
		)
	}
	return releasedCount / max(examinedCount, 1)
}

// HasVersionSeparator reports whether a version separates the bad records of i from the others.
func (i *Incident) HasVersionSeparator() bool {
	return slices.ContainsFunc(i.Contrast.Separators, func(separator *attribution.Separator) bool { return separator.Class == semconv.KeyVersion })
}
