package investigate

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// loadProgress returns the progress of those of services that have an incomplete signal.
func (a *coverageStage) loadProgress(ctx context.Context, services []string) (map[string]detect.Progress, error) {
	coverages, err := a.getServiceCoverage(ctx, services)
	return convertCoverage(coverages, services), err
}

// convertCoverage returns the progress of those of services that have an incomplete signal in coverages.
func convertCoverage(coverages []coverage.Coverage, services []string) map[string]detect.Progress {
	result := map[string]detect.Progress{}
	for _, service := range services {
		for _, signalCoverage := range findServiceCoverage(coverages, service) {
			if !signalCoverage.Complete {
				progress := result[service]
				progress.IsIncomplete[signalCoverage.Signal] = true
				progress.DeliveredThrough[signalCoverage.Signal] = signalCoverage.DeliveredThrough
				progress.CoveredThrough[signalCoverage.Signal] = min(signalCoverage.CoveredThrough,
					signalCoverage.DeliveredThrough)
				result[service] = progress
			}
		}
	}
	return result
}

// findServiceCoverage returns the entries of service in coverages, which are sorted by service.
func findServiceCoverage(coverages []coverage.Coverage, service string) []coverage.Coverage {
	start := sort.Search(len(coverages), func(index int) bool { return coverages[index].Service >= service })
	end := start
	for end < len(coverages) && coverages[end].Service == service {
		end++
	}
	return coverages[start:end]
}

// removeUndeliveredCandidates returns those of candidates that no late record can refute. The degradation of the others is
// unexplained.
func (a *coverageStage) removeUndeliveredCandidates(
	ctx context.Context, candidates []*localize.Candidate,
) ([]*localize.Candidate, error) {
	var services []string
	for _, candidate := range candidates {
		services = append(append(services, candidate.Service), a.scope.Graph.ListCallees(candidate.Service)...)
	}
	slices.Sort(services)
	coverages, err := a.getServiceCoverage(ctx, slices.Compact(services))
	for _, symptom := range a.scope.ListSymptoms() {
		symptom.IsConfirmedByBacklog = symptom.IsConfirmedByBacklog &&
			slices.ContainsFunc(coverages, func(entry coverage.Coverage) bool { return entry.Service == symptom.Service && !entry.Complete })
	}
	return slices.DeleteFunc(candidates, func(candidate *localize.Candidate) bool {
		incomplete := listUndelivered(candidate, coverages)
		isInherited, inheritedErr := a.canInheritLateLoss(ctx, candidate)
		isPending, pendingErr := a.checkPendingLoss(ctx, candidate)
		err = cmp.Or(err, inheritedErr, pendingErr)
		isUncertain := isInherited || isPending || hasLateHandler(candidate, incomplete) || a.hasUnseenCallee(candidate, incomplete)
		if isUncertain && !candidate.IsProvisional() {
			a.unexplained = append(a.unexplained, candidate.GetSymptom())
		}
		return isUncertain
	}), err
}

// listUndelivered returns those of coverages whose missing records can refute candidate. An accepted stop counts if the
// candidate follows from traces, and the traffic of the stopped instances can account for its degradation.
func listUndelivered(candidate *localize.Candidate, coverages []coverage.Coverage) (incomplete []coverage.Coverage) {
	const maxHiddenShare = 2 * coverage.MaxMissingShare // Allows for the noise of the bound.
	symptom := candidate.GetSymptom()
	exceedsBound := symptom.Unit == detect.UnitRatio && symptom.Current-symptom.Baseline > maxHiddenShare
	for _, entry := range coverages {
		if entry.UnaccountedCount > 0 && len(candidate.CallPaths) > 0 && !exceedsBound {
			entry.Complete, entry.DeliveredThrough = false, min(entry.DeliveredThrough, entry.Unaccounted[0].Watermark)
		}
		if !entry.Complete {
			incomplete = append(incomplete, entry)
		}
	}
	return incomplete
}

// hasLateHandler reports whether candidate is blamed for calls that it has handled, because their spans are late.
func hasLateHandler(candidate *localize.Candidate, incomplete []coverage.Coverage) bool {
	if len(candidate.CallPaths) == 0 || !candidate.CallPaths[0].IsHandlerMissing {
		return false
	}
	callPath := candidate.CallPaths[0]
	return slices.ContainsFunc(incomplete, func(entry coverage.Coverage) bool {
		return entry.Service == callPath.Peer && entry.Signal == model.Traces &&
			entry.DeliveredThrough <= callPath.Example.EndNanos
	})
}

// hasUnseenCallee reports whether the degradation of candidate can come from a callee whose records of that time are missing.
// A missing span can be that of the failed call. Other signals show the callee's health unless most origins lack them.
func (a *coverageStage) hasUnseenCallee(candidate *localize.Candidate, incomplete []coverage.Coverage) bool {
	symptom, service := candidate.GetSymptom(), a.scope.Services[candidate.Service]
	if service == nil || len(candidate.CallPaths) > 0 && !candidate.CallPaths[0].HasUnrecordedCalls() ||
		symptom.Kind == detect.Saturation || symptom.Kind == detect.Unavailable ||
		symptom.Service != candidate.Service {
		return false
	}
	callees, times := a.scope.Graph.ListCallees(candidate.Service), a.scope.Timeline.GetTimes(symptom.Cells)
	return slices.ContainsFunc(incomplete, func(entry coverage.Coverage) bool {
		isMostlyOverdue := entry.TimelyCount < max(entry.LaggingCount+entry.UnaccountedCount, 1)
		return entry.DeliveredThrough < min(times.Start+minute, times.End-10*second) &&
			(entry.Signal == model.Traces || entry.Signal == symptom.Signal && isMostlyOverdue) &&
			slices.Contains(callees, entry.Service)
	})
}
