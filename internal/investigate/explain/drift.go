package explain

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
)

// Latencies, rates and unlimited resources drift in healthy services, and a short history understates how far. The
// evidence of such a drift has a tail that falls by a factor of e in tailScale nats instead of one. That matters only in
// a scope beyond calibratedScopeSize, whose clearest drift is far in that tail. See journal/missed-faults.md.
const tailScale, calibratedScopeSize = 2, 64

// computeDriftThreshold returns the evidence at which a fault is as likely as the clearest drift in scope.
func computeDriftThreshold(scope *localize.Scope) float64 {
	return detect.ComputeMinEvidence(calibratedScopeSize) + float64(tailScale*portable.Log(float64(len(scope.Services))/calibratedScopeSize))
}

// canAllBeDrift reports whether scope is large, and none of incidents has more evidence than its clearest drift.
func canAllBeDrift(scope *localize.Scope, incidents []*Incident) bool {
	return len(scope.Services) > calibratedScopeSize && !slices.ContainsFunc(incidents, func(i *Incident) bool {
		return !i.IsProvisional() && i.findMaxEvidence() >= computeDriftThreshold(scope)
	})
}

// weighDrift returns the probability that i is not the clearest drift in scope.
func (i *Incident) weighDrift(scope *localize.Scope) float64 {
	best, first := i.Mechanisms[0], i.Links[0]
	// The logs and metrics of a few instances differ by chance too, so only the attributes of spans count.
	isCorroborated := best.Separator != nil && len(i.CallPaths) > 0 || best.Rollout != nil ||
		slices.ContainsFunc(i.Links, func(link localize.Link) bool { return link.Kind != first.Kind && !link.IsProvisional })
	if !canDrift(first.Symptom) || isCorroborated {
		return 1
	}
	return computeProbabilities((i.findMaxEvidence()-computeDriftThreshold(scope))/tailScale, 0)[0]
}

func (i *Incident) findMaxEvidence() (evidence float64) {
	for _, link := range i.Links {
		evidence = max(evidence, link.Evidence)
	}
	return evidence
}

// canDrift reports whether healthy services have changes of the kind and the size of symptom.
func canDrift(symptom *detect.Symptom) bool {
	const maxSpanRatio = 5 // The mean in a metric has no such limit, because one request can raise it.
	return symptom.Kind == detect.Latency && (!symptom.IsTraceable() || symptom.Current < maxSpanRatio*symptom.Baseline) ||
		symptom.Kind == detect.Throughput || symptom.Kind == detect.ErrorLogs ||
		symptom.Kind == detect.Saturation && symptom.Limit == 0
}

// IsUsualDrift reports whether scope is large, and symptom has less evidence than its clearest drift is expected to.
// Spans measure each request, so a symptom of theirs must also be within chance.
func IsUsualDrift(scope *localize.Scope, symptom *detect.Symptom) bool {
	maxEvidence := computeDriftThreshold(scope)
	if symptom.Signal == model.Traces {
		maxEvidence = detect.ComputeMinEvidence(len(scope.Services))
	}
	return len(scope.Services) > calibratedScopeSize && canDrift(symptom) && !symptom.IsSilence() &&
		symptom.Evidence < maxEvidence
}
