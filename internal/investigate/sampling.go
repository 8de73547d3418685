package investigate

import (
	"context"
	"math"
	"slices"
	"time"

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
func (a *detectionStage) removeSamplingArtifacts(ctx context.Context) error {
	names := slices.DeleteFunc(a.scope.ListServices(), func(name string) bool {
		return !slices.ContainsFunc(a.scope.Services[name].Symptoms, func(symptom detect.Symptom) bool {
			return symptom.HasSamplingChange
		})
	})
	return admission.ForEach(ctx, len(names), readConcurrency, func(ctx context.Context, index int) error {
		service := a.scope.Services[names[index]]
		for _, symptoms := range [...]*[]detect.Symptom{&service.Symptoms, &service.Escalations} {
			var confirmedSymptoms []detect.Symptom
			for _, symptom := range *symptoms {
				if isConfirmed, err := a.confirmByWeights(ctx, &symptom); err != nil {
					return err
				} else if isConfirmed {
					confirmedSymptoms = append(confirmedSymptoms, symptom)
				}
			}
			*symptoms = confirmedSymptoms
		}
		return nil
	})
}

// confirmByWeights reports whether the weighted spans show the degradation of symptom. Degradation can also start long after the
// change of sampling, so if only the last minutes of symptom show it, it restricts symptom to those.
func (a *detectionStage) confirmByWeights(ctx context.Context, symptom *detect.Symptom) (bool, error) {
	const lastNanos = 2 * minute
	if !symptom.HasSamplingChange {
		return true, nil
	}
	timeline := a.scope.Timeline
	windows := a.scope.SelectWindows(symptom, a.scope.SumRates(model.Traces, symptom.Service), traceSampleSize)
	sample, err := a.loadSample(ctx, a.selectTraces([]string{symptom.Service}, windows, traceSampleSize))
	if err != nil || !isSamplingArtifact(symptom, sample) || hasWeightedRise(symptom, sample) {
		return true, err
	}
	last := symptom.Cells
	last.First = timeline.FindCell(last, timeline.GetTimes(last).End-lastNanos)
	if last == symptom.Cells {
		return false, nil
	}
	windows.Current = timeline.GetTimes(last)
	sample, err = a.loadSample(ctx, a.selectTraces([]string{symptom.Service}, windows, traceSampleSize))
	if err != nil || !hasWeightedRise(symptom, sample) {
		return false, err
	}
	symptom.Cells, symptom.HasOnset, symptom.Onset = last, false, model.TimeRange{}
	return true, nil
}

// weightedSpan is the degradation of a span, which is its duration or else 1 if it is bad, and the requests that it stands for.
type weightedSpan struct{ degradation, weight float64 }

// listWeightedSpans returns the spans that symptom measures, of the baseline and of the current window. The baseline
// of a new host or version is that of its service.
func listWeightedSpans(symptom *detect.Symptom, sample *callgraph.Sample) (windows [2][]weightedSpan) {
	for window, spans := range [...][]*callgraph.Span{sample.Baseline, sample.Current} {
		series := *symptom
		if window == 0 && !slices.ContainsFunc(spans, func(span *callgraph.Span) bool { return isMeasured(symptom, span) }) {
			series.Host, series.Version = "", ""
		}
		for _, span := range spans {
			if !isMeasured(&series, span) {
				continue
			}
			var degradation float64
			switch {
			case symptom.Kind == detect.Latency:
				degradation = float64(span.Duration)
			case symptom.Kind == detect.Failures && span.Outcome == semconv.OutcomeFailed,
				symptom.Kind == detect.Rejections && span.Outcome == semconv.OutcomeRejected:
				degradation = 1
			}
			weight := semconv.GetSamplingWeight(block.GetTraceState(span.GetExtra()))
			windows[window] = append(windows[window], weightedSpan{degradation, weight})
		}
	}
	return windows
}

// isSamplingArtifact reports whether the weights of the spans in sample remove most of the rise of symptom.
func isSamplingArtifact(symptom *detect.Symptom, sample *callgraph.Sample) bool {
	var rawLevels, weightedLevels [2]changepoint.Sample
	for window, spans := range listWeightedSpans(symptom, sample) {
		for _, span := range spans {
			raw, weighted := &rawLevels[window], &weightedLevels[window]
			raw.Sum, raw.Weight = raw.Sum+span.degradation, raw.Weight+1
			weighted.Sum, weighted.Weight = weighted.Sum+float64(span.weight*span.degradation), weighted.Weight+span.weight
		}
	}
	rawRise := rawLevels[1].GetLevel() - rawLevels[0].GetLevel()
	weightedRise := weightedLevels[1].GetLevel() - weightedLevels[0].GetLevel()
	return rawRise > 0 && weightedRise < min(rawRise/2, weightedLevels[0].GetLevel()+minDegradedShare)
}

// minDegradedShare is the rise of a share of bad requests, beyond its doubling, from which it is degradation.
const minDegradedShare = 0.005

// hasWeightedRise reports whether the weighted share of the bad spans in sample has doubled beyond chance. For latency,
// the spans beyond any of several durations are bad, because a slow minority hardly moves the mean.
func hasWeightedRise(symptom *detect.Symptom, sample *callgraph.Sample) bool {
	const minZ = 4
	windows, minDegradation := listWeightedSpans(symptom, sample), 1.0
	if len(windows[0]) == 0 || len(windows[1]) == 0 {
		return false
	}
	if symptom.Kind == detect.Latency {
		minDegradation = float64(time.Millisecond)
	}
	for ; ; minDegradation *= math.Sqrt2 {
		before, beforeVariance := estimateWeightedShare(windows[0], minDegradation)
		after, afterVariance := estimateWeightedShare(windows[1], minDegradation)
		if after < minDegradedShare {
			return false
		} else if after-before >= max(before+minDegradedShare, minZ*math.Sqrt(beforeVariance+afterVariance)) {
			return true
		}
	}
}

// estimateWeightedShare returns the weighted share of spans with at least minDegradation, and the variance of that estimate.
func estimateWeightedShare(spans []weightedSpan, minDegradation float64) (share, variance float64) {
	var total, badSum, badSquares, goodSquares, maxWeight float64
	for _, span := range spans {
		total, maxWeight = total+span.weight, max(maxWeight, span.weight)
		if span.degradation >= minDegradation {
			badSum, badSquares = badSum+span.weight, badSquares+float64(span.weight*span.weight)
		} else {
			goodSquares += float64(span.weight * span.weight)
		}
	}
	share = badSum / total
	// A sample without a good span can have missed one of the greatest weight.
	goodSquares = max(goodSquares, maxWeight*maxWeight)
	return share, (float64(badSquares*(1-share)*(1-share)) + float64(goodSquares*share*share)) / (total * total)
}

func isMeasured(symptom *detect.Symptom, span *callgraph.Span) bool {
	if symptom.IsOutbound {
		return span.Role == semconv.RoleOutbound && span.Peer.Name == symptom.Peer
	}
	return span.IsEntry && (symptom.Name == "" || span.Name == symptom.Name) &&
		(symptom.Host == "" || span.GetOrigin().Host == symptom.Host) &&
		(symptom.Version == "" || span.GetOrigin().Version == symptom.Version)
}
