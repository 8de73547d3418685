package explain

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// isIsolated reports whether no span or label names a caller or a callee of service.
func isIsolated(scope *localize.Scope, service string) bool {
	return len(scope.Graph.ListCallers(service))+len(scope.Graph.ListCallees(service)) == 0 &&
		scope.SumRates(model.Traces, service) == 0
}

// canReachUnseen reports whether l can produce e through calls that nothing records.
func (l *Location) canReachUnseen(scope *localize.Scope, e *effect) bool {
	return isIsolated(scope, e.Service) && slices.ContainsFunc(l.own, func(cause *effect) bool {
		return !cause.IsProvisional && canProduce(cause.Symptom, e.Symptom) &&
			startTogether(scope, cause.Symptom, e.Symptom)
	})
}

// startTogether is Scope.HaveSameOnset for coinciding series whose points can be minutes apart.
func startTogether(scope *localize.Scope, first, second *detect.Symptom) bool {
	lag := max(measureLag(scope, first, second), measureLag(scope, second, first))
	return localize.Coincide(first, second) &&
		(scope.HaveSameOnset(first, second) || lag <= max(first.IntervalNanos, second.IntervalNanos))
}

// measureLag returns the nanoseconds by which the onset of later is known to follow that of earlier, or 0.
func measureLag(scope *localize.Scope, earlier, later *detect.Symptom) int64 {
	return max(scope.GetOnset(later).Start-scope.GetOnset(earlier).End, 0)
}

// compareIsolatedLocations sets the features that tell a callee from its callers if their calls are unknown.
func compareIsolatedLocations(scope *localize.Scope, locations []*Location) {
	locations = slices.DeleteFunc(slices.Clone(locations), func(l *Location) bool { return !isIsolated(scope, l.Service) })
	compareLosses(locations)
	compareSeries(scope, locations)
	compareExtents(locations, detect.Failures)
	compareExtents(locations, detect.Latency)
}

// compareSeries sets parameters.OnsetLag, and parameters.Dilution from the usual latencies of the same metric.
func compareSeries(scope *localize.Scope, locations []*Location) {
	maxChanges, minBaselines, earliest := map[string]float64{}, map[string]float64{}, int64(math.MaxInt64)
	var allEffects []*effect
	for _, l := range locations {
		allEffects = append(allEffects, l.listRequestEffects()...)
	}
	for _, e := range allEffects {
		maxChanges[e.Name] = max(maxChanges[e.Name], measureChange(e))
	}
	for _, e := range allEffects {
		if 2*measureChange(e) >= maxChanges[e.Name] { // Only a service with a comparable change can be the callee.
			minBaselines[e.Name] = min(cmp.Or(minBaselines[e.Name], e.Baseline), e.Baseline)
			if e.HasOnset {
				earliest = min(earliest, scope.GetOnset(e.Symptom).Start)
			}
		}
	}
	for _, l := range locations {
		effects, lag := l.listRequestEffects(), math.Inf(1)
		for _, e := range effects {
			if baseline := minBaselines[e.Name]; e.Kind == detect.Latency && baseline > 0 && e.Baseline > baseline {
				l.Features[parameters.Dilution] += compressValue(portable.Log(e.Baseline/baseline)) / float64(len(effects))
			}
			lag = min(lag, float64(scope.GetOnset(e.Symptom).Start-earliest)/float64(max(e.IntervalNanos, summary.BucketNanos)))
			l.Features[parameters.OnsetLag] = compressValue(max(lag, 0))
		}
	}
}

// compareExtents sets parameters.ExcessDeficit for those of locations whose worst symptom has kind. If the metrics give
// totals, the excess of each request replaces their parameters.Dilution.
func compareExtents(locations []*Location, kind detect.Kind) {
	const tolerance = 0.2 // The share by which the noise of a caller can raise its total over that of its callee.
	excesses, rises, slowedRates := make([]float64, len(locations)), make([]float64, len(locations)), make([]float64, len(locations))
	var maxExcess, maxSlowedRate float64
	for index, l := range locations {
		for _, e := range l.own {
			if e.Kind == kind && e.Excess > excesses[index] {
				excesses[index], rises[index] = min(e.Excess, math.MaxFloat32), min(math.Abs(e.Current-e.Baseline), math.MaxFloat32)
			}
			if e.Kind == kind && e.SlowedRate > slowedRates[index] {
				slowedRates[index] = min(e.SlowedRate, math.MaxFloat32)
			}
		}
		maxExcess, maxSlowedRate = max(maxExcess, excesses[index]), max(maxSlowedRate, slowedRates[index])
	}
	for index, l := range locations {
		if l.Links[0].Kind == kind && maxExcess > 0 {
			share, dilution := excesses[index]/maxExcess, 0.0
			for callee, other := range locations {
				if excesses[callee] >= (1-tolerance)*maxExcess && rises[callee] > rises[index] && other.Links[0].GetWeight() > l.Links[0].GetWeight() {
					dilution = max(dilution, 1-rises[index]/rises[callee])
				}
			}
			// Sums of durations are exact enough for their order to count.
			l.Features[parameters.ExcessDeficit] = 1 - share + float64(tolerance*convertBool(kind == detect.Latency && share < 1))
			l.Features[parameters.Dilution] = dilution * dilution
		} else if l.Links[0].Kind == kind && maxSlowedRate > 0 { // A slow median allows twice its SlowedRate.
			l.Features[parameters.ExcessDeficit] = max(1-2*slowedRates[index]/maxSlowedRate, 0)
		}
	}
}

// compareLosses sets parameters.Dilution for those of locations whose worst symptom is lost requests. Those are
// most likely lost at the service through which most have entered, unless another fails or delays them.
func compareLosses(locations []*Location) {
	maxRates, maxSeverity := map[string]float64{}, 0.0
	for _, l := range locations {
		for _, e := range l.listRequestEffects() {
			maxSeverity = max(maxSeverity, e.GetWeight())
		}
		if loss := l.Links[0]; loss.Kind == detect.Throughput {
			maxRates[loss.Name] = max(maxRates[loss.Name], loss.Baseline)
		}
	}
	for _, l := range locations {
		if loss := l.Links[0]; loss.Kind == detect.Throughput && loss.Baseline > 0 && len(l.listRequestEffects()) == 0 {
			l.Features[parameters.Dilution] = compressValue(portable.Log(maxRates[loss.Name] / loss.Baseline))
			l.Features[parameters.ExcessDeficit] = maxSeverity
		}
	}
}

// listRequestEffects returns the failures and the latency that metrics show for the service itself.
func (l *Location) listRequestEffects() []*effect {
	return slices.DeleteFunc(slices.Clone(l.own), func(e *effect) bool {
		return e.Signal != model.Metrics || e.Kind != detect.Latency && e.Kind != detect.Failures
	})
}

// measureChange returns the logarithm of the size of e.
func measureChange(e *effect) float64 {
	if e.Kind == detect.Latency && e.Baseline > 0 && e.Current > e.Baseline {
		return portable.Log(min(e.Current/e.Baseline, math.MaxFloat32))
	}
	return compressValue(min(e.Effect, math.MaxFloat32))
}
