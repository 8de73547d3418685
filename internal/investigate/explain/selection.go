package explain

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// A cause lists up to maxAlternatives other hypotheses that have minAlternativeProbability.
const maxAlternatives, minAlternativeProbability = 5, 0.02

// minDoubtfulProbability is that from which a fault is mentioned although it is more likely harmless.
const minDoubtfulProbability = 0.1

// maxContendingCount is about the number of services that share their machines with a given one. In a larger scope, two
// unrelated services do so with a lower probability.
const maxContendingCount = 64

// SelectCauses returns the incidents that are more likely a fault than harmless, and those that come close. Each has
// absorbed the later incidents that its mechanism explains. A fault must have lasted until sinceNanos.
func SelectCauses(
	scope *localize.Scope, incidents []*Incident, sinceNanos int64,
) (causes, doubtful []*attribution.Diagnosis) {
	var selected []*Incident
	isAbsorbed, canBeDrift := map[*Incident]bool{}, canAllBeDrift(scope, incidents)
	for index, incident := range incidents {
		if isAbsorbed[incident] {
			continue
		}
		incident.FaultFeatures = incident.measureFault(scope, incidents)
		if incident.hasEndedWithVersion(scope, sinceNanos) {
			incident.FaultFeatures[parameters.NoImpact] = 1
		}
		var scores []float64
		for _, features := range incident.listHarmlessHypotheses(scope, selected) {
			incident.HarmlessFeatures, scores = append(incident.HarmlessFeatures, features), append(scores, features.computeScore())
		}
		incident.FaultProbability = computeProbabilities(append(scores, incident.FaultFeatures.computeScore())...)[len(scores)]
		if canBeDrift {
			incident.FaultProbability = min(incident.FaultProbability, incident.weighDrift(scope))
		}
		cause := new(incident.Mechanisms[0].Diagnosis)
		if cause.Probability = incident.FaultProbability; cause.Probability < 0.5 {
			if !incident.IsProvisional() && cause.Probability >= minDoubtfulProbability {
				doubtful = append(doubtful, cause)
			}
			continue
		}
		for _, later := range incidents[index+1:] {
			if !isAbsorbed[later] && absorbIncident(scope, cause, incident.Mechanisms[0], later) {
				isAbsorbed[later] = true
			}
		}
		selected, causes = append(selected, incident), append(causes, cause)
	}
	for index, incident := range selected {
		rivals := append([]*Location{incident.Location}, incident.victims...)
		if index == 0 {
			// Other causes do not exclude this one, and absorbed incidents agree with it.
			rivals = incident.listFirstRivals(
				scope,
				slices.DeleteFunc(slices.Clone(incidents), func(other *Incident) bool {
					isLaterFault := other.GetSymptom().IsEscalation
					return !isAbsorbed[other] && !isLaterFault && !slices.Contains(selected, other)
				}),
			)
		}
		incident.addAlternatives(scope, causes[index], rivals)
	}
	return causes, doubtful
}

// measureFault returns the FaultFeatures of i, which is one of incidents.
func (i *Incident) measureFault(scope *localize.Scope, incidents []*Incident) Features {
	best, size := i.Mechanisms[0], i.measureSize()
	isConfirmed := best.Mechanism != nil && best.Mechanism.Limit > 0
	hasImpact := slices.ContainsFunc(i.Links, func(link localize.Link) bool {
		return !link.IsWarning && (!link.IsProvisional || i.Contrast.Degradation == 1 || i.IsProvisional())
	})
	features := Features{
		parameters.Fault: 1, parameters.Size: size, parameters.Evidence: i.measureEvidence(scope),
		parameters.Unconfirmed: convertBool(i.IsProvisional() && !isConfirmed) * (1 - float64(i.Contrast.Degradation*i.Contrast.Degradation)),
		parameters.NoImpact:    max(convertBool(!hasImpact), i.Recovery),
	}
	slowCount := i.countSharedSlowdowns()
	for _, other := range incidents {
		// Contention slows all of them alike, and does not spare the services between two dependencies.
		if i.slowsDownWith(scope, other) && (!i.isInDependency() || !other.isInDependency()) {
			likeness := min(other.measureSize()/max(size, 0.01), 1)
			if !i.canShareRequests(scope, other) {
				likeness *= min(maxContendingCount/float64(len(scope.Services)), 1)
			}
			slowCount += float64(likeness * max(other.countSharedSlowdowns(), 1))
		}
	}
	features[parameters.Contention] = compressValue(slowCount) * (1 - size)
	if len(i.CallPaths) > 0 { // A busy machine delays a span by a few periods of the scheduler at most.
		const periodNanos = 100e6
		ownNanos := float64(i.CallPaths[0].MedianOwnNanos)
		features[parameters.Contention] *= 1 - float64(i.Contrast.Degradation*ownNanos/(ownNanos+periodNanos))
	}
	return features
}

// listHarmlessHypotheses returns the features of chance and, if there is any, of a side effect of the selected causes.
// A side effect is as real a change as a fault, so it has the FaultFeatures too.
func (i *Incident) listHarmlessHypotheses(scope *localize.Scope, selected []*Incident) []Features {
	selected = slices.DeleteFunc(slices.Clone(selected), func(cause *Incident) bool { return i.isIndependentOf(scope, cause) })
	if len(selected) == 0 {
		return []Features{{}}
	}
	sideEffect := maps.Clone(i.FaultFeatures)
	sideEffect[parameters.SideEffect] = 1
	for _, cause := range selected {
		i.compareWithCause(scope, cause, sideEffect)
	}
	return []Features{{}, sideEffect}
}

// isIndependentOf reports whether i is beyond chance without the other incidents, and traces show that no request has
// both it and cause.
func (i *Incident) isIndependentOf(scope *localize.Scope, cause *Incident) bool {
	return i.FaultFeatures[parameters.Evidence] >= compressValue(detect.ComputeMinEvidence(1)-changepoint.MinEvidence) &&
		!i.canShareRequests(scope, cause)
}

// canShareRequests is false if traces lead to both i and other, no service calls both, directly or not, and neither can
// be a wait for the other through a call without a span.
func (i *Incident) canShareRequests(scope *localize.Scope, other *Incident) bool {
	if min(len(i.CallPaths), len(other.CallPaths)) == 0 || canAwait(scope, i.CallPaths[0], other.CallPaths[0]) ||
		canAwait(scope, other.CallPaths[0], i.CallPaths[0]) {
		return true
	}
	upstream := scope.Graph.ListUpstream(i.Service, i.CallPaths[0].Service)
	return slices.ContainsFunc(scope.Graph.ListUpstream(other.Service, other.CallPaths[0].Service), func(service string) bool {
		return slices.Contains(upstream, service)
	})
}

// compareWithCause raises those of features that say whether i is a side effect of the listed cause.
func (i *Incident) compareWithCause(scope *localize.Scope, cause *Incident, features Features) {
	raise := func(feature parameters.Feature, value float64) { features[feature] = max(features[feature], value) }
	best, isConcurrent := i.Mechanisms[0], startTogether(scope, i.GetSymptom(), cause.GetSymptom())
	isDeadline := len(i.CallPaths) > 0 && i.CallPaths[0].IsDeadline
	hasOwnMechanism := best.Separator != nil || best.Rollout != nil && !isDeadline ||
		best.Mechanism != nil && localize.IsLocal(best.Mechanism)
	// Traces can set a fault apart, however small it is beside the other.
	// Without a call path, only an attribution.Segment gives a symptom of spans a separator.
	isLocated := len(i.CallPaths) > 0 || i.GetSymptom().IsTraceable() && best.Separator != nil && i.Contrast.Degradation == 1
	isDistinct := isLocated && (hasOwnMechanism || i.Contrast.Degradation == 1 && !i.IsProvisional() ||
		i.CallPaths[0].Kind == detect.Failures && !isDeadline && i.Contrast.GetEvidence() > changepoint.MinEvidence)
	isCaller := slices.ContainsFunc(cause.Links, func(link localize.Link) bool { return link.Service == i.Service })
	ratio := cause.measureSize() / max(i.measureSize(), 0.01)
	if !isCaller && i.isMeasuredAtBothEnds() {
		raise(parameters.Weakness, portable.Log(max(ratio, 1)))
	} else if !isDistinct {
		raise(parameters.Weakness, compressValue(ratio))
		raise(parameters.Reaction, convertBool(isConcurrent && !hasOwnMechanism)/2)
	}
	if !isLocated && i.GetSymptom().IsTraceable() {
		raise(parameters.Reaction, 1)
	}
	switch {
	case hasOwnMechanism || !localize.Coincide(i.GetSymptom(), cause.GetSymptom()):
	case cause.Service == i.Service || isCaller && isDeadline,
		min(len(i.CallPaths), len(cause.CallPaths)) > 0 && canAwait(scope, i.CallPaths[0], cause.CallPaths[0]):
		raise(parameters.Reaction, 2)
	case isCaller && cause.GetSymptom().Kind == detect.Latency:
		raise(parameters.Reaction, 0.75*(1+convertBool(isConcurrent)))
	case isCaller && isConcurrent && len(i.CallPaths) > 0 &&
		(i.CallPaths[0].Type != localize.OriginOwn || i.CallPaths[0].Kind != detect.Failures):
		raise(parameters.Reaction, 1.5) // A proxy retries and relays failures without recording that.
	}
}

// isMeasuredAtBothEnds reports whether no trace leads to i, but the metrics of both its service and a caller show it.
func (i *Incident) isMeasuredAtBothEnds() bool {
	effects := i.listRequestEffects()
	return len(i.CallPaths) == 0 && slices.ContainsFunc(effects, func(e *effect) bool { return e.Peer != "" }) &&
		slices.ContainsFunc(effects, func(e *effect) bool { return e.Service == i.Service })
}

// measureSize returns the parameters.Size of i. A severity is logarithmic, so a share of a symptom has more than that
// share of it.
func (i *Incident) measureSize() float64 {
	return i.Links[0].GetWeight() / math.Sqrt(i.Links[0].Share)
}

// measureEvidence returns the parameters.Evidence of i. How many spans are bad and which ones are bad are independent,
// so the evidence of a separator adds, unless the series is already that of one host or version.
func (i *Incident) measureEvidence(scope *localize.Scope) float64 {
	separation := i.Mechanisms[0].Separator.GetEvidence()
	evidence := 0.0
	minEvidence := changepoint.MinEvidence + portable.Log(float64(len(scope.Services)))
	for _, link := range i.Links {
		own := max(
			link.Evidence+separation*convertBool(link.Host+link.Version == ""),
			separation,
			i.Contrast.GetEvidence(),
		)
		evidence = max(evidence, link.Evidence, min(own, link.MaxEvidence)) // The spans of a burst also stand out.
		if scope.IsClear(
			link.Symptom,
		) { // A restart, for example, has no noise to measure.
			evidence = max(evidence, minEvidence+1)
		}
	}
	const maxEvidence = 30 // The noise models are not exact enough to tell larger values apart.
	return compressValue(min(evidence-minEvidence, maxEvidence))
}

// countSharedSlowdowns returns the number of services that i slows down, if no node or zone tells that from a busy cluster.
func (i *Incident) countSharedSlowdowns() float64 {
	if shared := i.Mechanisms[0].Shared; shared != nil && i.isPlainSlowdown() && !i.hasFaultyNetworkService() {
		return float64(len(shared.Services))
	}
	return 0
}

// slowsDownWith reports whether both are different slowdowns without a mechanism, which start together.
func (i *Incident) slowsDownWith(scope *localize.Scope, other *Incident) bool {
	return other != i && i.isPlainSlowdown() && other.isPlainSlowdown() &&
		startTogether(scope, i.GetSymptom(), other.GetSymptom())
}

func (i *Incident) isPlainSlowdown() bool {
	best := i.Mechanisms[0]
	return best.Separator == nil && best.Rollout == nil && best.Mechanism == nil && best.Load == nil &&
		i.Links[0].Kind == detect.Latency
}

// hasEndedWithVersion reports whether the bad records of i are those of a version that a healthy one has replaced
// before sinceNanos.
func (i *Incident) hasEndedWithVersion(scope *localize.Scope, sinceNanos int64) bool {
	best := i.Mechanisms[0]
	return slices.ContainsFunc(listRollouts(scope, best.Service), func(rollout detect.Rollout) bool {
		own, older := i.Contrast.DivideVersions(rollout.Version)
		isHealthier := i.Contrast.Service == best.Service && measureExcess(older.Baseline, own.Current, 0) < 1 &&
			measureExcess(own.Current, older.Current, older.Current.GetLevel()/2) > 0.5
		return rollout.OthersEnd > 0 && rollout.OthersEnd < sinceNanos &&
			(isHealthier || best.Kind == attribution.KindRelease && best.Rollout == nil)
	})
}

// absorbIncident adds the symptoms of later to cause, and returns true, if mechanism, which is that of cause, explains
// them. Of two services with the same attribute value, the cause is then the one that the other calls.
func absorbIncident(scope *localize.Scope, cause *attribution.Diagnosis, mechanism *Mechanism, later *Incident) bool {
	best := later.Mechanisms[0]
	shortage := cause.Mechanism
	isItsMachine := shortage != nil && shortage.Host != "" && shortage.Service == later.Service &&
		(best.Separator == nil || slices.Equal(best.Separator.Values, []any{shortage.Host}))
	isShared := best == later.findSharedMechanism(scope, mechanism)
	isTriggered := sharesTrigger(cause, &best.Diagnosis)
	if isTriggered && !isShared && best.Service != cause.Service {
		cause.TriggeredServices = append(cause.TriggeredServices, best.Service)
	}
	if !isShared && !isItsMachine && !isTriggered && (best.Service != cause.Service || best.Kind != cause.Kind) {
		return false
	}
	adoptLoad(cause, best)
	candidate, services := *cause.Candidate, cause.OtherServices
	if isShared && best.Service != cause.Service {
		if services = append(services, best.Service); scope.Graph.FindPath(cause.Service, best.Service) != nil {
			services[len(services)-1], *cause = cause.Service, best.Diagnosis
			candidate.Service, candidate.CallPaths = later.Service, later.CallPaths
		}
	}
	candidate.Links = slices.Concat(candidate.Links, later.Links)
	services = slices.DeleteFunc(services, func(service string) bool { return service == cause.Service })
	cause.Candidate, cause.OtherServices = &candidate, slices.Compact(slices.Sorted(slices.Values(services)))
	return true
}

// listFirstRivals returns the locations that compete with i as the first cause: its Rivals, apart from those of the
// compatible incidents, and a last one without a Candidate, for parameters.Unlisted. Simultaneous slowdowns always
// compete, because one can be a wait for the other through a call without a span.
func (i *Incident) listFirstRivals(scope *localize.Scope, compatible []*Incident) []*Location {
	isExcluded := map[string]bool{}
	for _, other := range compatible {
		for _, location := range append([]*Location{other.Location}, other.victims...) {
			isExcluded[location.Service] = other != i && location.Service != i.Service && !i.slowsDownWith(scope, other)
		}
	}
	rivals := slices.DeleteFunc(slices.Clone(i.Rivals), func(rival *Location) bool { return isExcluded[rival.Service] })
	return append(rivals, &Location{score: Features{parameters.Unlisted: 1}.computeScore()})
}

// addAlternatives sets the probability of cause, which is that of i, and the hypotheses that compete with it.
func (i *Incident) addAlternatives(scope *localize.Scope, cause *attribution.Diagnosis, rivals []*Location) {
	var scores []float64
	for _, rival := range rivals {
		scores = append(scores, rival.score)
	}
	probabilities := computeProbabilities(scores...)
	var hypotheses []*Mechanism
	for index, rival := range rivals {
		mechanisms := i.Mechanisms
		if index > 0 && probabilities[index] < minAlternativeProbability || rival.Candidate == nil {
			break
		} else if index > 0 {
			mechanisms = listMechanisms(scope, rival.Candidate, i.findContrast(rival))
		}
		for _, mechanism := range mechanisms {
			known := slices.IndexFunc(hypotheses, mechanism.isSameCause)
			if known < 0 {
				known, hypotheses = len(hypotheses), append(hypotheses, new(*mechanism))
			}
			hypotheses[known].Probability += float64(i.FaultProbability * probabilities[index] * mechanism.probability)
		}
	}
	cause.Probability, cause.HarmlessProbability = hypotheses[0].Probability, 1-i.FaultProbability
	slices.SortStableFunc(
		hypotheses[1:],
		func(left, right *Mechanism) int { return cmp.Compare(right.Probability, left.Probability) },
	)
	for _, hypothesis := range hypotheses[1:] {
		if hypothesis.Probability >= minAlternativeProbability && len(cause.Alternatives) < maxAlternatives {
			cause.Alternatives = append(cause.Alternatives, &hypothesis.Diagnosis)
		}
		if hypothesis.Rollout != nil {
			cause.Releases = append(cause.Releases, &hypothesis.Diagnosis)
		}
	}
	for _, victim := range i.victims {
		if !victim.IsProvisional() && isIsolated(scope, victim.Service) {
			cause.PossibleEffects = append(cause.PossibleEffects, victim.GetSymptom())
		}
	}
}

// findContrast returns the Contrast of i if rival is the other end of the same calls, and otherwise an empty one.
func (i *Incident) findContrast(rival *Location) attribution.Contrast {
	if len(rival.CallPaths) > 0 && slices.Contains(i.CallPaths, rival.CallPaths[0]) {
		return i.Contrast
	}
	return attribution.Contrast{}
}
