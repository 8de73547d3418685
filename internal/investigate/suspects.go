package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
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
}

// furtherCauses is the outcome of the searches of suspects.
type furtherCauses struct {
	plans []*report.CausePlan
	notes []string
}

// searchSuspects returns the causes in the scope that are no episode.
func (p *projection) searchSuspects(ctx context.Context) (further furtherCauses, _ error) {
	suspects, err := p.findSuspects(ctx)
	if err != nil {
		return further, err
	}
	suspects = slices.DeleteFunc(suspects, p.isExplained)
	slices.SortFunc(suspects, func(left, right suspect) int {
		return cmp.Or(cmp.Compare(right.Evidence, left.Evidence), cmp.Compare(left.Service, right.Service))
	})
	if len(suspects) > maxSearchedSuspects {
		further.notes = []string{fmt.Sprintf("%d more services, such as %s, are worse than in the baseline. A request about "+
			"each would decide.", len(suspects)-maxSearchedSuspects, suspects[maxSearchedSuspects].Service)}
	}
	searches := make([]search, min(len(suspects), maxSearchedSuspects))
	p.searchedSuspects.Add(float64(len(searches)))
	err = admission.ForEach(ctx, len(searches), len(searches), func(ctx context.Context, index int) (err error) {
		request := p.request
		request.Service = suspects[index].Service
		ctx, _ = WithStepTimer(ctx) // Its steps are concurrent with those of the projection.
		searches[index], err = p.searchCauses(ctx, request, followUp{})
		return err
	})
	for _, finished := range searches {
		for _, plan := range finished.analysis.Plans {
			if err == nil && plan.IsCause() && !p.hasCause(plan, further.plans) {
				further.plans = append(further.plans, plan)
			}
		}
	}
	return further, err
}

// hasCause reports whether the cause of plan is that of an episode, or of one of others.
func (p *projection) hasCause(plan *report.CausePlan, others []*report.CausePlan) bool {
	diagnosis := plan.GetDiagnosis()
	return p.isMember(diagnosis.GetSymptom().Service) ||
		slices.ContainsFunc(p.episodes, func(episode *analysis.Episode) bool { return episode.Diagnosis.Service == diagnosis.Service }) ||
		slices.ContainsFunc(others, func(other *report.CausePlan) bool { return other.GetDiagnosis().Service == diagnosis.Service })
}

// isExplained reports whether an episode accounts for candidate, or the analysis has judged it by the same threshold.
func (p *projection) isExplained(candidate suspect) bool {
	hasSigns, graph := len(p.record.Signs[candidate.Service]) > 0, &p.scope.Graph
	return p.scope.Services[candidate.Service] == nil || p.isMember(candidate.Service) ||
		hasSigns && (len(p.scope.Services) > smallScopeSize || slices.ContainsFunc(graph.ListCallees(candidate.Service), p.isMember)) ||
		candidate.IsAbsence && slices.ContainsFunc(graph.ListUpstream(candidate.Service), p.isMember)
}

func (p *projection) findSuspects(ctx context.Context) ([]suspect, error) {
	task := servicesTask{MinEvidence: detect.ComputeMinEvidence(len(p.scope.Services))}
	isLarge, windows := len(p.scope.Services) > smallScopeSize, p.windows
	switch {
	case windows.baseline.IsEmpty() && (isLarge || windows.current.Start >= p.record.ObservedFromNanos):
		return p.listRecordedSuspects(task.MinEvidence), nil
	case isLarge:
		totalsLayout := layOutTotals(windows, p.record.Current.End)
		task.Argument, windows = wire.Marshal(totalsLayout), totalsLayout.getWindows()
	default:
		windows.current.End = min(windows.current.End, p.record.Current.End)
	}
	if task.Layout = detailPrecision.layOutCells(windows); !isLarge || !p.isFleetWide {
		if task.Services = slices.DeleteFunc(p.scope.ListServices(), p.isMember); len(task.Services) == 0 {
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
			if isCurrent && !(sign.IsOngoing && p.isFleetWide) {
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

// examineSuspects runs the detectors on task.Layout. If task.Argument has a result of layOutTotals, they examine only the
// services whose totals differ there.
func (r reader) examineSuspects(ctx context.Context, task servicesTask) (suspects []suspect, err error) {
	if len(task.Argument) > 0 {
		totalsTask := servicesTask{Services: task.Services, Partitions: task.Partitions, MinEvidence: task.MinEvidence}
		if err := wire.Unmarshal(task.Argument, &totalsTask.Layout); err != nil {
			return nil, err
		}
		if task.Services, err = r.listRegressedServices(ctx, totalsTask); err != nil || len(task.Services) == 0 {
			return nil, err
		}
		task.Partitions = nil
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

// findSuspect omits the absences with an onset. Those can be late records, which the analysis has told by their coverage.
func findSuspect(findings *detect.Findings) suspect {
	found := suspect{Service: findings.Service}
	for _, symptom := range findings.Symptoms {
		isAbsence := symptom.Kind == detect.Throughput || symptom.Kind == detect.MissingLogs
		if isDefinite(&symptom) && symptom.Evidence > found.Evidence &&
			!(isAbsence && symptom.HasOnset && symptom.IsOngoing) && !symptom.NeedsOnset {
			found.Evidence, found.IsAbsence = symptom.Evidence, isAbsence
		}
	}
	return found
}

func isDefinite(symptom *detect.Symptom) bool { return !symptom.IsWarning && !symptom.IsProvisional }

// layOutTotals returns the whole minutes of the baseline, and three cells of the current window or else before the tick. A
// regression without an onset is in any of those, and so all requests of a minute with similar baselines share the result.
func layOutTotals(windows windowPair, tickNanos int64) (layout cellLayout) {
	const currentCellCount, longWindowNanos = 3, 20 * minute
	baseline := model.TimeRange{Start: ceilTime(windows.baseline.Start, minute), End: model.FloorTime(windows.baseline.End, minute)}
	if baseline.IsEmpty() {
		middle := windows.baseline.Start/2 + windows.baseline.End/2
		baseline = summary.AlignTimes(model.TimeRange{Start: middle, End: middle + 1}, minute)
	}
	step, end := minute, tickNanos-minute/2
	if windows.current.End-windows.current.Start >= longWindowNanos {
		step = 5 * minute
	}
	if windows.current.End < end-currentCellCount*step {
		end = windows.current.End
	}
	end = max(model.FloorTime(end, step), ceilTime(baseline.End, step)+step)
	current := model.TimeRange{Start: max(end-currentCellCount*step, ceilTime(baseline.End, step)), End: end}
	layout.Grids = divideRange(baseline, len(cellSteps)-1)
	layout.CurrentStart = layout.Grids.CountCells()
	layout.Grids = append(layout.Grids, summary.NewGrid(current, step))
	return layout
}
