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

// compareIsolatedLocations sets the features that tell a callee from its callers if their calls are unknown. It
// compares only series of the same metric.
func compareIsolatedLocations(scope *localize.Scope, locations []*Location) {
	locations = slices.DeleteFunc(
		slices.Clone(locations),
		func(l *Location) bool { return !isIsolated(scope, l.Service) },
	)
	largest, minBaselines := map[string]*effect{}, map[string]float64{}
	for _, l := range locations {
		for _, e := range l.listRequestEffects() {
			if largest[e.Name] == nil || measureChange(e) > measureChange(largest[e.Name]) {
				largest[e.Name] = e
			}
		}
	}
	compareLosses(locations)
	earliest := int64(math.MaxInt64)
	for _, l := range locations {
		for _, e := range l.listRequestEffects() {
			// Only a service with a comparable change can be the callee.
			if 2*measureChange(e) >= measureChange(largest[e.Name]) {
				minBaselines[e.Name] = min(cmp.Or(minBaselines[e.Name], e.Baseline), e.Baseline)
				if e.HasOnset {
					earliest = min(earliest, scope.GetOnset(e.Symptom).Start)
				}
			}
		}
	}
	for _, l := range locations {
		effects, lag := l.listRequestEffects(), math.Inf(1)
		for _, e := range effects {
			share := 1 / float64(len(effects))
			l.Features[parameters.Dilution] += float64(
				share * compressValue(measureChange(largest[e.Name])-measureChange(e)),
			)
			if baseline := minBaselines[e.Name]; e.Kind == detect.Latency && baseline > 0 && e.Baseline > baseline {
				l.Features[parameters.BaselineExcess] += float64(
					share * compressValue(portable.Log(e.Baseline/baseline)),
				)
			}
			lag = min(
				lag,
				float64(scope.GetOnset(e.Symptom).Start-earliest)/float64(max(e.IntervalNanos, summary.BucketNanos)),
			)
			l.Features[parameters.OnsetLag] = compressValue(max(lag, 0))
		}
	}
	compareExcesses(locations)
}

// compareExcesses sets parameters.ExcessDeficit, for the kind of the worst symptom of each of locations.
func compareExcesses(locations []*Location) {
	for _, kind := range [...]detect.Kind{detect.Failures, detect.Latency} {
		excesses := make([]float64, len(locations))
		for index, l := range locations {
			for _, e := range l.own {
				if e.Kind == kind && e.Excess > excesses[index] {
					excesses[index] = min(e.Excess, math.MaxFloat32)
				}
			}
		}
		for index, l := range locations {
			if largest := slices.Max(excesses); l.Links[0].Kind == kind && largest > 0 {
				l.Features[parameters.ExcessDeficit] = convertBool(
					excesses[index] < largest,
				) + 1 - excesses[index]/largest
				delete(l.Features, parameters.BaselineExcess) // It only stands in for unknown request counts.
			}
		}
	}
}

// compareLosses sets parameters.BaselineExcess for those of locations whose worst symptom is lost requests. Those are
// most likely lost at the service through which most have entered.
func compareLosses(locations []*Location) {
	maxRates := map[string]float64{}
	for _, l := range locations {
		if loss := l.Links[0]; loss.Kind == detect.Throughput {
			maxRates[loss.Name] = max(maxRates[loss.Name], loss.Baseline)
		}
	}
	for _, l := range locations {
		if loss := l.Links[0]; loss.Kind == detect.Throughput && loss.Baseline > 0 && len(l.listRequestEffects()) == 0 {
			l.Features[parameters.BaselineExcess] = compressValue(portable.Log(maxRates[loss.Name] / loss.Baseline))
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
