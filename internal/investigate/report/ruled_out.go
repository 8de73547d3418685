package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
)

// listRuledOut returns the recent releases that are measured to be harmless, and the services that only inherit the
// degradation of diagnoses. Any other recent release that is not a cause is in undecidedReleases.
func (a *Analysis) listRuledOut(
	plans []*CausePlan, diagnoses []*attribution.Diagnosis,
) (ruledOut []RuledOut, undecidedReleases []Event) {
	causes, origins := map[string][]*attribution.Diagnosis{}, map[string]string{}
	onsets := map[string]int64{}
	for index, diagnosis := range slices.Backward(diagnoses) {
		causes[diagnosis.Service] = append(causes[diagnosis.Service], diagnosis)
		for _, link := range diagnosis.Links {
			origins[link.Service] = diagnosis.Service
			if onset := plans[index].scope.GetOnset(link.Symptom).Start; !link.IsProvisional {
				onsets[link.Service] = min(onset, cmp.Or(onsets[link.Service], onset))
			}
		}
	}
	hasOtherSymptom := map[string]bool{}
	for _, symptom := range slices.Concat(a.Unexplained, a.Ended) {
		hasOtherSymptom[symptom.Service] = true
	}
	for _, symptom := range a.Unexplained {
		if symptom.Kind == detect.Throughput { // A caller can have stopped its calls.
			for _, caller := range a.Scope.Graph.ListCallers(symptom.Service) {
				hasOtherSymptom[caller] = true
			}
		}
	}
	for _, result := range a.Bounds {
		hasOtherSymptom[result.Service] = hasOtherSymptom[result.Service] || len(result.Changes) > 0
	}
	ruledOut = []RuledOut{}
	var inheritingServices []RuledOut
	for _, name := range a.Scope.SelectServices(func(service *detect.Findings) bool {
		return len(service.Rollouts) > 0 || origins[service.Service] != ""
	}) {
		service := a.Scope.Services[name]
		isUndecided := hasOtherSymptom[name] || len(service.Escalations) > 0 || !service.MissingSpans.IsEmpty()
		reason := "the data that has arrived shows no degradation from it"
		if causes[name] != nil {
			reason = "the fault is not confined to this version, or did not start with it"
		} else if origins[name] != "" && !isUndecided {
			reason = "the service inherits its symptoms from " + origins[name]
			inheritingServices = append(inheritingServices, RuledOut{
				Service: name, Kind: string(attribution.KindService), Reason: toSentence(reason),
			})
		}
		for _, rollout := range service.Rollouts {
			switch {
			case rollout.Times.End <= a.Baseline.Start || isBlamed(causes[name], rollout):
			case causes[name] == nil && onsets[name] != 0 && !hasServedBefore(rollout, onsets[name]),
				causes[name] == nil && a.isInBaseline(rollout),
				isUndecided || !hasComparableWindows(service) || rollout.End <= a.Current.Start || !isCleared(diagnoses, name, rollout):
				undecidedReleases = append(undecidedReleases, newRolloutEvent(name, rollout))
			default:
				ruledOut = append(ruledOut, RuledOut{
					Service: name, Kind: string(attribution.KindRelease),
					Attributes: map[string]any{versionKey: rollout.Version},
					Reason: fmt.Sprintf("Version %s appeared by %s, but %s.",
						rollout.Version, FormatClock(rollout.Times.End), reason),
				})
			}
		}
	}
	ruledOut = append(ruledOut, inheritingServices...)
	return ruledOut[:min(len(ruledOut), maxListLength)], undecidedReleases
}

// isInBaseline reports whether rollout has run for most of a given baseline, which then cannot show its effect.
func (a *Analysis) isInBaseline(rollout detect.Rollout) bool {
	return !a.Scope.Timeline.IsOpen && rollout.Times.End <= a.Baseline.Start/2+a.Baseline.End/2
}

// describeBaselineReleases returns a gap if the baseline has a release that can have degraded both windows alike.
func (a *Analysis) describeBaselineReleases() []string {
	for _, name := range a.Scope.ListExamined() {
		for _, rollout := range a.Scope.Services[name].Rollouts {
			if a.isInBaseline(rollout) && rollout.End > a.Current.Start {
				return []string{fmt.Sprintf("Version %s of %s has run for most of the baseline, "+
					"so only an earlier baseline would show its effect.", rollout.Version, name)}
			}
		}
	}
	return nil
}

// hasComparableWindows reports whether service has a signal in both windows, and a baseline for any spans or metrics.
func hasComparableWindows(service *detect.Findings) bool {
	hasBoth := false
	for _, signal := range model.Signals {
		hasCurrent, hasBaseline := service.CurrentRecords[signal] > 0, service.HasBaseline(signal)
		if hasCurrent && !hasBaseline && signal != model.Logs {
			return false
		}
		hasBoth = hasBoth || hasCurrent && hasBaseline
	}
	return hasBoth
}

// hasServedBefore reports whether rollout had spread before degradation began at onsetNanos. Otherwise its calls can cause the
// degradation that its service seems to inherit, or that degradation can hide its own.
func hasServedBefore(rollout detect.Rollout, onsetNanos int64) bool {
	const maxSpread, minHealthyDuration = int64(5 * time.Minute), int64(30 * time.Second)
	return rollout.HasOnset &&
		max(rollout.Times.End, min(rollout.OthersEnd, rollout.Times.End+maxSpread))+minHealthyDuration <= onsetNanos
}

func isBlamed(diagnoses []*attribution.Diagnosis, rollout detect.Rollout) bool {
	return slices.ContainsFunc(diagnoses, func(diagnosis *attribution.Diagnosis) bool {
		return diagnosis.Rollout != nil && diagnosis.Rollout.Version == rollout.Version ||
			slices.ContainsFunc(diagnosis.Triggers, func(t *attribution.Trigger) bool { return t.MentionsVersion(rollout.Version) })
	})
}

// isCleared reports whether no cause can be due to rollout of service. For a cause in service a measurement must refute
// that. A cause in a caller or callee can instead have a far more likely mechanism.
func isCleared(causes []*attribution.Diagnosis, service string, rollout detect.Rollout) bool {
	return !slices.ContainsFunc(causes, func(cause *attribution.Diagnosis) bool {
		index := slices.IndexFunc(cause.Releases, func(release *attribution.Diagnosis) bool {
			return release.Service == service && release.Rollout.Version == rollout.Version
		})
		if index < 0 {
			return cause.Service == service
		}
		return !cause.Releases[index].IsRefuted && (cause.Service == service || cause.Kind == attribution.KindService ||
			slices.Contains(cause.Alternatives, cause.Releases[index]))
	})
}
