package investigate

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// removeSamplingArtifacts removes the symptoms that a change of sampling accounts for. The rollups lack the weights of
// the bad spans, which a tail sampler keeps more often than the others.
func (a *analysis) removeSamplingArtifacts(ctx context.Context) error {
	names := slices.DeleteFunc(a.scope.ListServices(), func(name string) bool {
		return !slices.ContainsFunc(a.scope.Services[name].Symptoms, func(symptom detect.Symptom) bool {
			return symptom.HasSamplingChange
		})
	})
	return admission.ForEach(ctx, len(names), readConcurrency, func(ctx context.Context, index int) (err error) {
		service := a.scope.Services[names[index]]
		isArtifact := func(symptom detect.Symptom) bool {
			if !symptom.HasSamplingChange || err != nil {
				return false
			}
			windows := a.scope.SelectWindows(&symptom, service.Rates[model.Traces], traceSampleSize)
			var sample *callgraph.Sample
			sample, err = a.loadSample(ctx, a.selectTraces(names[index:index+1], windows, traceSampleSize))
			return err == nil && isSamplingArtifact(&symptom, sample)
		}
		service.Symptoms = slices.DeleteFunc(service.Symptoms, isArtifact)
		service.Escalations = slices.DeleteFunc(service.Escalations, isArtifact)
		return err
	})
}

// isSamplingArtifact reports whether the weights of the spans in sample remove most of the rise of symptom.
func isSamplingArtifact(symptom *detect.Symptom, sample *callgraph.Sample) bool {
	var rawLevels, weightedLevels [2]changepoint.Sample
	for window, spans := range [...][]*callgraph.Span{sample.Baseline, sample.Current} {
		for _, span := range spans {
			if !isMeasured(symptom, span) {
				continue
			}
			var harm float64
			switch {
			case symptom.Kind == detect.Latency:
				harm = float64(span.Duration)
			case symptom.Kind == detect.Failures && span.Outcome == semconv.OutcomeFailed,
				symptom.Kind == detect.Rejections && span.Outcome == semconv.OutcomeRejected:
				harm = 1
			}
			weight := semconv.GetSamplingWeight(block.GetTraceState(span.GetExtra()))
			raw, weighted := &rawLevels[window], &weightedLevels[window]
			raw.Sum, raw.Weight = raw.Sum+harm, raw.Weight+1
			weighted.Sum, weighted.Weight = weighted.Sum+weight*harm, weighted.Weight+weight
		}
	}
	rawRise := rawLevels[1].GetLevel() - rawLevels[0].GetLevel()
	weightedRise := weightedLevels[1].GetLevel() - weightedLevels[0].GetLevel()
	return rawRise > 0 && weightedRise < min(rawRise/2, weightedLevels[0].GetLevel()+minHarmfulShare)
}

// minHarmfulShare is the rise of a share of bad requests, beyond its doubling, from which it is harm.
const minHarmfulShare = 0.005

func isMeasured(symptom *detect.Symptom, span *callgraph.Span) bool {
	if symptom.IsOutbound {
		return span.Role == semconv.RoleOutbound && span.Peer.Name == symptom.Peer
	}
	return span.IsEntry && (symptom.Name == "" || span.Name == symptom.Name) &&
		(symptom.Host == "" || span.GetOrigin().Host == symptom.Host) &&
		(symptom.Version == "" || span.GetOrigin().Version == symptom.Version)
}
