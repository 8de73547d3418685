package investigate

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// The limits on the lists of a Result that the API does not require to be complete.
const (
	maxRuledOut = 30
	maxGaps     = 30
)

func (s *scope) listIncompleteCoverage() []Coverage {
	entries := []Coverage{}
	for _, covered := range s.coverage {
		if covered.Complete {
			continue
		}
		entry := Coverage{
			Service: covered.Service, Signal: covered.Signal, CoveredThrough: model.Time(covered.CoveredThrough), LaggingSources: []string{},
			LagSeconds: roundFigure(max(0, float64(s.windows.Current.End)-float64(covered.CoveredThrough)) / float64(second)),
		}
		for _, source := range slices.Concat(covered.Lagging, covered.Silent, covered.NotYetDue) {
			entry.LaggingSources = append(entry.LaggingSources, source.Source)
		}
		entries = append(entries, entry)
	}
	return entries
}

// listGaps returns a sentence for each thing that the investigation could not see.
func (s *scope) listGaps() (gaps []string) {
	for _, entry := range s.listIncompleteCoverage() {
		reason := "a shard has not reported since"
		if len(entry.LaggingSources) > 0 {
			reason = "waiting for " + formatList(entry.LaggingSources)
		}
		gaps = append(gaps, fmt.Sprintf("The %s of %s are covered only through %s, %s s before the end of the window (%s).",
			entry.Signal, entry.Service, formatClock(int64(entry.CoveredThrough)), formatQuantity(entry.LagSeconds, ""), reason))
	}
	for _, member := range s.services {
		for _, signal := range model.Signals {
			hasBaseline, hasCurrent := member.Records[baseline][signal] > 0, member.Records[current][signal] > 0
			if hasBaseline && !hasCurrent && member.isCovered(signal) {
				gaps = append(gaps, fmt.Sprintf("%s has no %s in the current window.", member.Service, signal))
			} else if hasCurrent && !hasBaseline && signal != model.Logs {
				gaps = append(gaps, fmt.Sprintf("%s has no %s in the baseline.", member.Service, signal))
			}
		}
		if member.HasSkippedMetrics {
			gaps = append(gaps, fmt.Sprintf("Only %d of the metric series of %s were examined.", maxGroups, member.Service))
		}
		if member.hasEndedEarly() && member.hasSpans(current) {
			gaps = append(gaps, fmt.Sprintf("The traces of %s end at about %s.", member.Service, formatClock(member.Spans.Drop.Times.Start)))
		}
	}
	if len(gaps) > maxGaps {
		gaps = append(gaps[:maxGaps], fmt.Sprintf("%d more gaps are not listed.", len(gaps)-maxGaps))
	}
	return gaps
}

// hasEndedEarly reports whether the spans stopped without evidence that the requests did.
func (s *service) hasEndedEarly() bool {
	return s.Spans.Drop.isSignificant() && s.isCovered(model.Traces) && !s.hasCoveredDrop()
}

// listRuledOut returns the rollouts that are not causes, the dismissed suspects, and the services that only inherit the anomaly.
func (s *scope) listRuledOut(diagnoses []*diagnosis, victims map[*service]string) []RuledOut {
	var releases, inherited []RuledOut
	for _, member := range s.services {
		index := slices.IndexFunc(diagnoses, func(d *diagnosis) bool {
			return d.serviceName == member.Service || slices.Contains(d.merged, member.Service)
		})
		for _, rolled := range member.Rollouts {
			version := []attribute{newVersionAttribute(rolled.Version)}
			reason := "the service has no anomaly of its own"
			switch {
			case index >= 0 && slices.Equal(diagnoses[index].attributes, version):
				continue
			case index >= 0:
				reason = "the fault is not confined to this version, or did not start with it"
			case victims[member] != "":
				reason = "the service inherits its anomaly from " + victims[member]
			case slices.ContainsFunc(model.Signals[:], func(signal model.Signal) bool { return !member.isCovered(signal) }):
				reason = "the data that has arrived so far shows no anomaly of the service"
			}
			releases = append(releases, RuledOut{member.Service, KindRelease, toAttributeMap(version),
				fmt.Sprintf("Version %s appeared at %s, but %s.", rolled.Version, formatClock(rolled.Times.Start), reason)})
		}
		isAffected := !s.showsDismissedChange(member) || slices.ContainsFunc(diagnoses, func(d *diagnosis) bool { return d.paths[member] != nil })
		if index < 0 && victims[member] != "" && len(diagnoses) > 0 && isAffected {
			inherited = append(inherited, RuledOut{Service: member.Service, Kind: KindService, Reason: "It inherits its errors or latency from " + victims[member] + "."})
		}
	}
	all := append([]RuledOut{}, slices.Concat(releases, s.listDismissed(), inherited)...)
	return all[:min(len(all), maxRuledOut)]
}

func (s *scope) listDismissed() (entries []RuledOut) {
	for _, found := range s.dismissed {
		seen, kind := found.observations[found.primary], KindService
		if found.isTraffic {
			kind = KindTraffic
		} else if found.service == nil {
			kind = KindDependency
		}
		reason := fmt.Sprintf("At %s %s, but %s.", formatClock(seen.Times.Start), seen.formatChange(), found.reason)
		entries = append(entries, RuledOut{Service: found.name, Kind: kind, Reason: reason})
	}
	return entries
}

// hasDataInBothWindows reports whether the symptom's service, or without one any service, has a signal in both windows.
func (s *scope) hasDataInBothWindows() bool {
	return slices.ContainsFunc(s.services, func(member *service) bool {
		return (s.symptom == nil || member == s.symptom) && slices.ContainsFunc(model.Signals[:], func(signal model.Signal) bool {
			return member.Records[baseline][signal] > 0 && member.Records[current][signal] > 0
		})
	})
}

// conclude returns the verdict and its sentence.
func (s *scope) conclude(result *Result) (Verdict, string) {
	switch {
	case len(result.Causes) > 0:
		return VerdictCauseFound, result.Causes[0].Summary
	case len(result.Coverage) > 0:
		return VerdictInconclusive, fmt.Sprintf("No cause was found, but %d signals in scope have not covered the window. Run again once they have.", len(result.Coverage))
	case s.symptom != nil && s.symptom.Records == [2]recordCounts{}:
		return VerdictInconclusive, fmt.Sprintf("No record of either window has the service name %q.", s.symptom.Service)
	case !s.hasDataInBothWindows():
		return VerdictInconclusive, "The windows cannot be compared, because no signal has data in both."
	case slices.ContainsFunc(s.services, (*service).hasEndedEarly):
		return VerdictInconclusive, "No cause was found, but traces in scope end before the end of the window."
	}
	if seen := s.findUnexplainedAnomaly(); seen.Strength >= s.getMinStrength() {
		return VerdictInconclusive, fmt.Sprintf("At %s %s, but no cause has evidence in the covered data.", formatClock(seen.Times.Start), seen.formatChange())
	}
	return VerdictNoAnomaly, fmt.Sprintf("No significant change in the %d services in scope, whose sources have all covered the window.", len(s.services))
}

// findUnexplainedAnomaly returns the strongest problem or drop of requests that no dismissed suspect accounts for.
func (s *scope) findUnexplainedAnomaly() (strongest observation) {
	for _, member := range s.services {
		found := member.findProblem(s.windows.Current)
		if found.keepStronger(member.Spans.Drop); found.Strength > strongest.Strength && !s.showsDismissedChange(member) {
			strongest = observation{found, member}
		}
	}
	return strongest
}
