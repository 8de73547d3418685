package investigate

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// weighSampling weighs symptom against the hypothesis that only the sampling has changed. The rollups lack the weights
// of the bad spans, which a tail sampler keeps more often than the others. Degradation can also start long after that
// change, so symptom is restricted to its last minutes if only those show it.
func (a *verificationStage) weighSampling(ctx context.Context, symptom *detect.Symptom) error {
	const lastNanos = 2 * minute
	if !symptom.HasSamplingChange {
		return nil
	}
	timeline, minEvidence := a.scope.Timeline, detect.ComputeMinEvidence(len(a.scope.Services))
	windows := a.scope.SelectWindows(symptom, a.scope.SumRates(model.Traces, symptom.Service), traceSampleSize)
	sample, err := a.loadSample(ctx, a.selectTraces([]string{symptom.Service}, windows, traceSampleSize))
	evidence, last := measureWeightedEvidence(symptom, sample), symptom.Cells
	last.First = timeline.FindCell(last, timeline.GetTimes(last).End-lastNanos)
	if err == nil && evidence < min(minEvidence, symptom.Evidence/2) && last != symptom.Cells {
		windows.Current = timeline.GetTimes(last)
		sample, err = a.loadSample(ctx, a.selectTraces([]string{symptom.Service}, windows, traceSampleSize))
		if lastEvidence := measureWeightedRise(symptom, listWeightedSpans(symptom, sample)); lastEvidence > evidence {
			evidence, symptom.Cells, symptom.HasOnset, symptom.Onset = lastEvidence, last, false, model.TimeRange{}
		}
	}
	if evidence < symptom.Evidence {
		symptom.LimitEvidence(evidence)
	}
	return err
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

// measureWeightedEvidence returns the log Bayes factor of symptom over a change of sampling: that of the part of its
// rise that remains with the weights of the spans in sample, or that of those spans alone.
func measureWeightedEvidence(symptom *detect.Symptom, sample *callgraph.Sample) float64 {
	windows, remainder := listWeightedSpans(symptom, sample), symptom.Shift
	var rawLevels, weightedLevels [2]changepoint.Sample
	for window, spans := range windows {
		for _, span := range spans {
			raw, weighted := &rawLevels[window], &weightedLevels[window]
			raw.Sum, raw.Weight = raw.Sum+span.degradation, raw.Weight+1
			weighted.Sum, weighted.Weight = weighted.Sum+float64(span.weight*span.degradation), weighted.Weight+span.weight
		}
	}
	rawRise := rawLevels[1].GetLevel() - rawLevels[0].GetLevel()
	weightedRise := weightedLevels[1].GetLevel() - weightedLevels[0].GetLevel()
	if rawRise > 0 {
		remainder.Discount(symptom.Current - float64(weightedRise/rawRise*(symptom.Current-symptom.Baseline)))
	}
	if remainder.Effect < min(1, symptom.Effect/2) {
		remainder.Evidence = 0
	}
	return max(remainder.Evidence, measureWeightedRise(symptom, windows))
}

// measureWeightedRise returns the evidence that the weighted share of the bad spans has risen by its margin. For
// latency, the spans beyond any of several durations are bad, because a slow minority hardly moves the mean.
func measureWeightedRise(symptom *detect.Symptom, windows [2][]weightedSpan) (evidence float64) {
	minDegradation := 1.0
	if len(windows[0]) == 0 || len(windows[1]) == 0 {
		return 0
	}
	if symptom.Kind == detect.Latency {
		minDegradation = float64(time.Millisecond)
	}
	for ; ; minDegradation *= math.Sqrt2 {
		before, beforeVariance := estimateWeightedShare(windows[0], minDegradation)
		after, afterVariance := estimateWeightedShare(windows[1], minDegradation)
		if after == 0 {
			return evidence
		} else if detect.FailureTest.ComputeEffect(before, after) >= 1 && after >= 2*before {
			evidence = max(evidence, (after-before)*(after-before)/(beforeVariance+afterVariance)/2)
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
