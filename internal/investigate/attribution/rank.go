package attribution

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// minRelativeScore is the share of a stronger cause's score below which one with the same callers is a side effect.
const minRelativeScore = 0.55

// Rank merges the diagnoses that state one cause, removes side effects, and sorts the rest by descending score.
func Rank(scope *localize.Scope, diagnoses []*Diagnosis) (rankedDiagnoses []*Diagnosis) {
	slices.SortStableFunc(diagnoses, func(left, right *Diagnosis) int { return cmp.Compare(right.Score, left.Score) })
	for _, d := range diagnoses {
		index := slices.IndexFunc(rankedDiagnoses, func(other *Diagnosis) bool { return d.isSameCause(scope, other) })
		if index >= 0 {
			rankedDiagnoses[index] = mergeDiagnoses(scope, rankedDiagnoses[index], d)
		} else if !slices.ContainsFunc(rankedDiagnoses, func(other *Diagnosis) bool {
			return d.isSideEffect(scope, other)
		}) &&
			!slices.ContainsFunc(diagnoses, d.isDeadlineOf) && !slices.ContainsFunc(diagnoses, d.isMechanismOf) {
			rankedDiagnoses = append(rankedDiagnoses, d)
		}
	}
	if len(rankedDiagnoses) > 0 && rankedDiagnoses[0].Zone != nil {
		// The data cannot tell the host from its zone.
		zone := *rankedDiagnoses[0]
		zone.Kind, zone.Separator, zone.Zone, zone.Candidate = KindAttribute, zone.Zone, nil, new(*zone.Candidate)
		zone.Score = rankedDiagnoses[len(rankedDiagnoses)-1].Score
		rankedDiagnoses = append(rankedDiagnoses, &zone)
	}
	return rankedDiagnoses
}

// isMechanismOf reports whether d states only that the machine on which other runs is short of a resource.
func (d *Diagnosis) isMechanismOf(other *Diagnosis) bool {
	shortage := other.Mechanism
	return shortage != nil && shortage.Host != "" && shortage.Service == d.Service &&
		d.GetSymptom().Kind == detect.Saturation &&
		(d.Separator == nil || slices.Equal(d.Separator.Values, []any{shortage.Host}))
}

// isDeadlineOf reports whether the failures of d are requests that other has delayed.
func (d *Diagnosis) isDeadlineOf(other *Diagnosis) bool {
	return d != other && d.Separator == nil && len(d.CallPaths) > 0 && d.CallPaths[0].IsDeadline &&
		slices.ContainsFunc(other.Links, func(link localize.Link) bool {
			return link.Service == d.Service && link.Kind == detect.Latency && !link.IsProvisional
		})
}

// isSameCause reports whether both name one service and kind, or one attribute value in services with a common caller.
func (d *Diagnosis) isSameCause(scope *localize.Scope, other *Diagnosis) bool {
	if d.Service == other.Service && d.Kind == other.Kind || d.isExporterOf(scope, other) ||
		other.isExporterOf(scope, d) || d.relaysRejections(scope, other) || other.relaysRejections(scope, d) {
		return true
	}
	isEqual := func(first, second *Separator) bool {
		return first != nil && second != nil && first.Name == second.Name && first.Values[0] == second.Values[0]
	}
	return d.Kind != KindRelease && d.isRelated(scope, other) && (isEqual(d.Separator, other.Separator) ||
		isEqual(cmp.Or(d.Zone, d.Separator), cmp.Or(other.Zone, other.Separator)))
}

// relaysRejections reports whether d rejects requests only after its calls, while the metrics of other, which it
// calls, count rejections. A callee can state those in a response whose status is a success.
func (d *Diagnosis) relaysRejections(scope *localize.Scope, other *Diagnosis) bool {
	if len(d.CallPaths) == 0 || len(other.CallPaths) > 0 || d.Kind == KindRelease || d.Kind == KindHost {
		return false
	}
	callPath, symptom := d.CallPaths[0], other.GetSymptom()
	return callPath.Type == localize.OriginOwn && callPath.Kind == detect.Rejections && symptom.Kind == detect.Rejections &&
		2*callPath.Example.OwnNanos < callPath.Example.Duration && scope.HaveSameOnset(callPath.Symptom, symptom) &&
		len(scope.Graph.FindPath(d.Service, other.Service)) > 1
}

// isExporterOf reports whether d is the fault of the dependency other, as the metrics of its exporter show it.
func (d *Diagnosis) isExporterOf(scope *localize.Scope, other *Diagnosis) bool {
	return other.Kind == KindDependency && scope.SumRates(model.Traces, d.Service) == 0 &&
		semconv.IsSameProduct(d.Service, other.Service) && localize.Coincide(d.GetSymptom(), other.GetSymptom())
}

func (d *Diagnosis) isRelated(scope *localize.Scope, other *Diagnosis) bool {
	upstream := scope.Graph.ListUpstream(other.Service)
	return localize.Coincide(d.GetSymptom(), other.GetSymptom()) &&
		slices.ContainsFunc(scope.Graph.ListUpstream(d.Service), func(name string) bool {
			return slices.Contains(upstream, name)
		})
}

func (d *Diagnosis) isSideEffect(scope *localize.Scope, stronger *Diagnosis) bool {
	isWeak := d.Separator == nil && (!d.isClear || !d.Links[0].IsSignificant())
	return isWeak && d.Score < minRelativeScore*stronger.Score && d.isRelated(scope, stronger)
}

// mergeDiagnoses returns the deeper of two diagnoses of one cause, with the symptoms of both and the higher score.
func mergeDiagnoses(scope *localize.Scope, stronger, weaker *Diagnosis) *Diagnosis {
	mergedDiagnosis := *stronger
	if stronger.Service != weaker.Service && scope.Graph.FindPath(stronger.Service, weaker.Service) != nil {
		mergedDiagnosis = *weaker
	}
	if mergedDiagnosis.Zone != nil && stronger.Service != weaker.Service && stronger.Separator != nil &&
		weaker.Separator != nil && stronger.Separator.Values[0] != weaker.Separator.Values[0] {
		mergedDiagnosis.Kind, mergedDiagnosis.Separator, mergedDiagnosis.Zone = KindAttribute, mergedDiagnosis.Zone, nil
	}
	mergedDiagnosis.Candidate = &localize.Candidate{
		Service: mergedDiagnosis.Candidate.Service, CallPaths: mergedDiagnosis.CallPaths,
		Links: slices.Concat(stronger.Links, weaker.Links),
		Score: stronger.Score,
	}
	return &mergedDiagnosis
}
