package explain

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// findNearestService returns the one of change.Services with the fewest calls to the fault, or "".
func (c *triggerChoice) findNearestService(change *changes.Change) (nearest string) {
	for _, service := range change.Services {
		if distance, isNear := c.distances[service]; isNear && (nearest == "" || distance < c.distances[nearest]) {
			nearest = service
		}
	}
	return nearest
}

// weighChange returns nil features if change cannot have reached the fault, or has followed its start.
func (c *triggerChoice) weighChange(change *changes.Change) (*attribution.Trigger, Features) {
	service := c.findNearestService(change)
	timingRatio := c.computeTimingRatio(change, cmp.Or(c.contrast.Onset, c.getPossibleOnsets(c.symptom)))
	// The load or the use of a resource can rise well before any request is harmed.
	if mechanism := c.diagnosis.Mechanism; mechanism != nil && mechanism.HasOnset && timingRatio > 0 {
		timingRatio = max(timingRatio, c.computeTimingRatio(change, c.getPossibleOnsets(mechanism)))
	}
	if timingRatio == 0 {
		return nil, nil
	}
	trigger := &attribution.Trigger{
		Change: change, Service: cmp.Or(service, change.GetMainRecord().Service), SharedTerm: c.terms.findValue(change),
		OnsetNanos: cmp.Or(c.contrast.Onset.Start/2+c.contrast.Onset.End/2, c.GetOnset(c.symptom).Start),
	}
	if change.IsAmongRequests && hasUsualValues(c.diagnosis.Separator) {
		trigger.SharedTerm = ""
	}
	features := Features{
		parameters.Change: 1, parameters.Coincidence: portable.Log(min(timingRatio/maxTimingRatio, 1)),
		parameters.Incidental: measureIncidental(change), parameters.Distance: float64(c.distances[service]),
	}
	switch {
	case trigger.SharedTerm != "" && (service != "" || len(change.Services) == 0 || change.IsUntargeted ||
		!change.Kind.IsLifecycle() && change.Kind != semconv.ChangeMessage):
		features[parameters.Distance], features[parameters.Control] = 0, 0.75
		return trigger, features
	case service == "" && !change.IsUntargeted, c.isOfFlag() && change.Kind != semconv.ChangeFlag:
		return nil, nil
	case service == "":
		features[parameters.Distance] = 1
	case change.Kind == semconv.ChangeMigration && service == c.origin.Service && c.origin.Type == localize.OriginDependency:
		features[parameters.Distance] /= 2 // A migration changes one of the datastores of its service.
	case c.isCallerOfFailedCalls(service):
		features[parameters.Distance] *= convertBool(c.origin.Type != localize.OriginCall) / 2
	}
	if trigger.SharedTerm = c.terms.findWord(change); trigger.SharedTerm != "" && change.Kind.IsDeliberate() {
		features[parameters.Control] = 0.5
	}
	if service != "" && service == c.contrast.Service {
		control := c.compareHosts(change.Hosts)
		if change.Kind == semconv.ChangeScaling || change.Kind == semconv.ChangeInfrastructure {
			control = max(control, 0) // The other hosts get the load.
		} else if c.hasSparedItsHosts(change) {
			return nil, nil
		}
		features[parameters.Control] = min(features[parameters.Control]+control, 1)
		trigger.IsConfined = control == 1
	}
	return trigger, features
}

func (c *triggerChoice) isOfFlag() bool {
	return c.diagnosis.Separator != nil && c.diagnosis.Separator.Class == semconv.KeyFlag && c.diagnosis.Separator.IsNew
}

// measureIncidental returns the parameters.Incidental of change.
func measureIncidental(change *changes.Change) float64 {
	resemblesChange := change.GetMainRecord().Kind.IsDeliberate() || len(change.Hosts) > 1 ||
		!slices.Contains(change.Services, change.GetMainRecord().Service)
	switch {
	case change.Kind == semconv.ChangeMessage && change.GetMainRecord().IsError():
		return 2
	case change.Kind == semconv.ChangeMessage:
		return 1 + (convertBool(change.GetMainRecord().IsProblem())-convertBool(resemblesChange))/2
	case !change.Kind.IsDeliberate():
		return 1
	default:
		return convertBool(change.Kind == semconv.ChangeScaling || change.Kind == semconv.ChangeJob) / 4
	}
}

// hasSparedItsHosts reports whether change was recorded for only some hosts or nodes, and those are clearly healthier than the others.
// The hosts of a change that was merely logged can be fewer than it has reached.
func (c *triggerChoice) hasSparedItsHosts(change *changes.Change) bool {
	hosts := c.contrast.ResolveNodes(change.Hosts)
	reached, others := c.contrast.DivideHosts(hosts)
	return len(change.Recordings) > 0 && measureExcess(reached.Current, others.Current, others.Current.GetLevel()*3/4) == 1 &&
		!slices.ContainsFunc(change.Recordings, func(recording changes.Recording) bool { return len(recording.Hosts) == 0 }) &&
		!slices.ContainsFunc(hosts, func(host string) bool { return c.contrast.HostCounts[host].Current.Weight == 0 })
}

// compareHosts returns the parameters.Control of a change that has reached only hosts.
func (c *triggerChoice) compareHosts(hosts []string) float64 {
	reached, others := c.contrast.DivideHosts(hosts)
	switch level := reached.Current.GetLevel(); {
	case len(c.contrast.HostCounts) == 0:
		return 0
	case reached.Current.Weight == 0:
		return -convertBool(c.diagnosis.Kind == attribution.KindHost) / 4
	case others.Current.Weight == 0:
		return -convertBool(c.diagnosis.Kind == attribution.KindHost) // It has reached the healthy hosts too.
	case measureExcess(others.Baseline, others.Current, level/4) == 1:
		return -1
	default:
		return measureExcess(others.Current, reached.Current, level/2)
	}
}

// getPossibleOnsets returns the times at which the fault of symptom can have started, by its cells.
func (p *proposal) getPossibleOnsets(symptom *detect.Symptom) model.TimeRange {
	onset := p.GetOnset(symptom)
	if !symptom.HasOnset && symptom.Onset.IsEmpty() {
		return model.TimeRange{Start: onset.Start - int64(MaxTriggerDelay), End: onset.End}
	}
	delay := p.estimateDetectionDelay()
	if symptom.BadRate > 0 {
		delay = max(delay, int64(min(1/symptom.BadRate, MaxTriggerDelay.Seconds())*float64(time.Second)))
	}
	return model.TimeRange{Start: onset.Start - delay, End: onset.End + maxLead}
}

// computeTimingRatio returns the likelihood of the time of change if it is the trigger, divided by that if it is one of
// the usual changes. Most faults start within seconds of their trigger, and the delays of the others are log-uniform.
func (c *triggerChoice) computeTimingRatio(change *changes.Change, onset model.TimeRange) float64 {
	const promptSeconds, clockSkewNanos, minUsualRate = 15, int64(time.Second), 1.0 / 3600
	delayedShare := 0.3
	if c.canAccumulate() || c.origin.Type == localize.OriginPool {
		delayedShare = 0.7
	}
	// A change that spreads over the instances can start the fault in any of them.
	spreadSeconds := promptSeconds + time.Duration(change.Times.End-change.Times.Start).Seconds()
	computeShareUntil := func(timeNanos int64) float64 {
		seconds := max(time.Duration(timeNanos-change.Times.Start).Seconds(), 0)
		return float64((1-delayedShare)*min(seconds/spreadSeconds, 1)) +
			delayedShare*compressValue(seconds/promptSeconds)/compressValue(MaxTriggerDelay.Seconds()/promptSeconds)
	}
	onset.End += clockSkewNanos
	// One count is change itself, of which UsualRate knows more.
	sharedRate := (c.changeCounts[c.getDistance(change)] - 1) / MaxTriggerDelay.Seconds()
	return (computeShareUntil(onset.End) - computeShareUntil(onset.Start)) /
		time.Duration(onset.End-onset.Start).Seconds() / max(change.UsualRate, sharedRate+minUsualRate, minUsualRate)
}
