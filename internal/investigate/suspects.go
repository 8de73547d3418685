package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/bounds"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/investigate/steptimer"
	"github.com/epochstore/epochstore/internal/wire"
)

// A suspect is a service in the scope of a projection that is degraded although no episode says so: the fleet's
// threshold is higher than the scope's, or only the request's windows show the change. Each is searched by itself.

// maxSearchedSuspects limits those searches for one request.
const maxSearchedSuspects = 4

type suspect struct {
	Service  string  `cbor:"1,keyasint"`
	Evidence float64 `cbor:"2,keyasint"`
	// IsAbsence means that records are missing, which a degraded caller or late records can account for.
	IsAbsence bool `cbor:"3,keyasint,omitempty"`
	// LacksBaseline means that nothing could be compared. The service is then no suspect.
	LacksBaseline bool `cbor:"4,keyasint,omitempty"`
}

// furtherCauses is the outcome of the searches of suspects.
type furtherCauses struct {
	plans            []*report.CausePlan
	notes, omissions []string
	// lacksBaseline means that a large part of the scope has no records in the baseline.
	lacksBaseline bool
}

// searchSuspects returns the causes in the scope that are no episode.
func (p *projection) searchSuspects(ctx context.Context) (further furtherCauses, _ error) {
	suspects, err := p.findSuspects(ctx)
	if err != nil {
		return further, err
	}
	if further.lacksBaseline = p.lacksBaseline(suspects); further.lacksBaseline {
		return further, nil
	}
	if suspects = slices.DeleteFunc(suspects, p.isExplained); p.vouchesForBaseline() {
		if suspects, further.notes, err = p.removeWeakSuspects(ctx, suspects); err != nil {
			return further, err
		}
	}
	suspects = slices.Concat(suspects, p.listEndedSuspects(), p.namedSuspects)
	slices.SortFunc(suspects, func(left, right suspect) int {
		return cmp.Or(cmp.Compare(right.Evidence, left.Evidence), cmp.Compare(left.Service, right.Service))
	})
	maxCount := p.getMaxSearchedSuspects()
	if len(suspects) > maxCount {
		further.omissions = []string{fmt.Sprintf(
			"%d more services, such as %s, are worse than in the baseline. A request about each would decide.",
			len(suspects)-maxCount, suspects[maxCount].Service)}
	}
	searches := make([]search, min(len(suspects), maxCount))
	p.searchedSuspects.Add(float64(len(searches)))
	err = admission.ForEach(ctx, len(searches), len(searches), func(ctx context.Context, index int) (err error) {
		request := p.request
		request.Service, request.Alerts = suspects[index].Service, nil
		ctx, _ = steptimer.Start(ctx) // Its steps are concurrent with those of the projection.
		searches[index], err = p.searchRequest(ctx, request, followUp{})
		return err
	})
	if err != nil {
		return further, err
	}
	for _, finished := range searches {
		if result := finished.result; result.Verdict == report.VerdictInconclusive {
			further.omissions = append(further.omissions, "About "+result.Service+": "+result.Summary)
		}
		for _, plan := range finished.analysis.Plans {
			if plan.IsCause() && !p.hasCause(plan, further.plans) {
				plan.ListsExplained = len(p.request.Alerts) > 0
				further.plans = append(further.plans, plan)
			}
		}
	}
	return further, nil
}

// vouchesForBaseline reports whether p can be no_anomaly for a large scope against a baseline. The record has never
// compared that one, so neither its signs nor the threshold of the scope may hide a regression.
func (p *projection) vouchesForBaseline() bool {
	return len(p.episodes) == 0 && p.isLargeScope() && !p.windows.baseline.IsEmpty()
}

// removeWeakSuspects replaces the suspects below the threshold of the scope by a note, unless their change is gross.
func (p *projection) removeWeakSuspects(ctx context.Context, suspects []suspect) (_ []suspect, notes []string, _ error) {
	task, results := p.planBounds(), map[string]*bounds.Result{}
	task.Services = nil
	for _, candidate := range suspects {
		if candidate.Evidence < detect.ComputeMinEvidence(len(p.scope.Services)) {
			task.Services = append(task.Services, candidate.Service)
		}
	}
	slices.Sort(task.Services)
	if len(task.Services) > 0 && p.isFleetWide { // measureScopeHealth checks those of another scope.
		if err := p.readBounds(ctx, task, results); err != nil {
			return nil, nil, err
		}
	}
	names := slices.DeleteFunc(slices.Clone(task.Services), func(name string) bool {
		return results[name] != nil && len(results[name].Changes) > 0
	})
	if len(names) > 0 {
		subject := names[0] + " is"
		if len(names) > 1 {
			subject = fmt.Sprintf("%d services, such as %s, are", len(names), names[0])
		}
		notes = []string{fmt.Sprintf("%s worse than in the baseline. Among %d services that can be chance; "+
			"a request about %s would decide.", subject, len(p.scope.Services), names[0])}
	}
	return slices.DeleteFunc(suspects, func(candidate suspect) bool {
		return slices.Contains(names, candidate.Service)
	}), notes, nil
}

// lacksBaseline reports whether so many services cannot be compared that only a search states the gaps. An episode's
// own figures need a baseline, so this matters without one.
func (p *projection) lacksBaseline(suspects []suspect) bool {
	const minShareDivisor = 10
	count := 0
	for _, candidate := range suspects {
		if candidate.LacksBaseline {
			count++
		}
	}
	return len(p.episodes) == 0 && minShareDivisor*count >= len(p.scope.Services)
}

// listEndedSuspects returns the services of a large scope whose degradation in the request's window has ended without
// an episode. Among thousands, some service has usually had a burst, so beside an episode only a gross one is searched.
func (p *projection) listEndedSuspects() (suspects []suspect) {
	for _, symptom := range p.record.Ended {
		isListed := slices.ContainsFunc(suspects, func(other suspect) bool { return other.Service == symptom.Service })
		if p.isLargeScope() && !p.request.Current.IsZero() && !isListed && isDefinite(symptom) &&
			p.scope.Services[symptom.Service] != nil && !p.isMember(symptom.Service) && !p.isOfEndedOutage(symptom) &&
			p.scope.Timeline.GetTimes(symptom.Cells).Overlaps(p.windows.current) &&
			(len(p.episodes) == 0 || symptom.Evidence >= analysis.GrossEvidence) {
			suspects = append(suspects, suspect{Service: symptom.Service, Evidence: symptom.Evidence})
		}
	}
	return suspects
}

// hasCause reports whether the cause of plan is that of an episode, or of one of others.
func (p *projection) hasCause(plan *report.CausePlan, others []*report.CausePlan) bool {
	diagnosis := plan.GetDiagnosis()
	return p.isMember(diagnosis.GetSymptom().Service) ||
		slices.ContainsFunc(p.episodes, func(episode *analysis.Restriction) bool {
			return episode.Diagnosis.Service == diagnosis.Service ||
				diagnosis.Shared != nil && episode.Diagnosis.Shared == diagnosis.Shared
		}) ||
		slices.ContainsFunc(others, func(other *report.CausePlan) bool {
			return other.GetDiagnosis().Service == diagnosis.Service
		})
}

// isExplained reports whether an episode accounts for candidate, or the analysis has judged it by the same threshold.
func (p *projection) isExplained(candidate suspect) bool {
	hasSigns, graph := len(p.record.Signs[candidate.Service]) > 0 && !p.vouchesForBaseline(), &p.scope.Graph
	return candidate.LacksBaseline || p.scope.Services[candidate.Service] == nil || p.isMember(candidate.Service) ||
		hasSigns && (p.isLargeScope() || slices.ContainsFunc(graph.ListCallees(candidate.Service), p.isMember)) ||
		candidate.IsAbsence && slices.ContainsFunc(graph.ListUpstream(candidate.Service), p.isMember)
}

func (p *projection) findSuspects(ctx context.Context) ([]suspect, error) {
	task := servicesTask{MinEvidence: detect.ComputeMinEvidence(len(p.scope.Services))}
	isLarge, windows := p.isLargeScope(), p.windows
	switch {
	case p.isAfterStaleRecord() && !p.hasObservedWindows():
		return nil, nil
	case windows.baseline.IsEmpty() && (isLarge || windows.current.Start >= p.record.ObservedFromNanos):
		return p.listRecordedSuspects(task.MinEvidence), nil
	case isLarge:
		totalsLayout := p.skipEndedOutages(layOutTotals(windows, p.record.Current.End))
		task.Argument, windows = wire.Marshal(totalsLayout), totalsLayout.getWindows()
		task.ListsAllRegressions = p.vouchesForBaseline()
	default:
		windows.current.End = min(windows.current.End, p.record.Current.End)
	}
	if task.Layout = detailPrecision.layOutCells(windows); !isLarge || !p.isFleetWide || p.hasWideEpisode() {
		if task.Services = slices.DeleteFunc(p.scope.ListServices(), p.newMemberTest()); len(task.Services) == 0 {
			return nil, nil
		}
	}
	return suspectStep.runOnOwners(ctx, p.reader, task)
}

// listRecordedSuspects returns the suspects of a request without a baseline, whose windows the analysis has examined.
func (p *projection) listRecordedSuspects(minEvidence float64) (suspects []suspect) {
	for service, signs := range p.record.Signs {
		var evidence float64
		for _, sign := range signs {
			isCurrent := sign.IsOngoing
			if !p.request.Current.IsZero() {
				isCurrent = sign.Times.Overlaps(p.windows.current)
			}
			isJudged := sign.IsOngoing && p.isFleetWide // By the same threshold.
			if isCurrent && !isJudged {
				evidence = max(evidence, sign.Evidence)
			}
		}
		if evidence >= minEvidence {
			suspects = append(suspects, suspect{Service: service, Evidence: evidence})
		}
	}
	return suspects
}

var suspectStep = remoteStep[suspect]{"investigate.suspects.1", reader.examineSuspects}

// examineSuspects runs the detectors on task.Layout. If task.Argument has a result of layOutTotals, they examine only
// the services whose totals differ there.
func (r reader) examineSuspects(ctx context.Context, task servicesTask) (suspects []suspect, err error) {
	if len(task.Argument) > 0 {
		totalsTask := servicesTask{
			Services: task.Services, Partitions: task.Partitions, MinEvidence: task.MinEvidence,
			ListsAllRegressions: task.ListsAllRegressions,
		}
		if err := wire.Unmarshal(task.Argument, &totalsTask.Layout); err != nil {
			return nil, err
		}
		entries, err := r.compareTotals(ctx, totalsTask)
		task.Services, task.Partitions = nil, nil
		for _, entry := range entries {
			if entry.lacksBaseline {
				suspects = append(suspects, suspect{Service: entry.service, LacksBaseline: true})
			} else {
				task.Services = append(task.Services, entry.service)
			}
		}
		if err != nil || len(task.Services) == 0 {
			return suspects, err
		}
	}
	if task.ListsAllRegressions {
		task.MinEvidence, task.ListsAllRegressions = detect.ComputeMinEvidence(1), false
	}
	encodedFindings, err := detailStep.run(r, ctx, task)
	if err != nil {
		return nil, err
	}
	for _, data := range encodedFindings {
		var findings detect.Findings
		if err := findings.UnmarshalBinary(data); err != nil {
			return nil, err
		}
		if found := findSuspect(&findings); found.Evidence >= task.MinEvidence {
			suspects = append(suspects, found)
		}
	}
	return suspects, nil
}

// findSuspect omits the absences with an onset. Those can be late records, which the analysis has told by their
// coverage.
func findSuspect(findings *detect.Findings) suspect {
	found := suspect{Service: findings.Service}
	for _, symptom := range findings.Symptoms {
		isAbsence := symptom.Kind == detect.Throughput || symptom.Kind == detect.MissingLogs
		canBeLate := isAbsence && symptom.HasOnset && symptom.IsOngoing
		if isDefinite(&symptom) && symptom.Evidence > found.Evidence && !canBeLate && !symptom.NeedsOnset {
			found.Evidence, found.IsAbsence = symptom.Evidence, isAbsence
		}
	}
	return found
}

func isDefinite(symptom *detect.Symptom) bool { return !symptom.IsWarning && !symptom.IsProvisional }
