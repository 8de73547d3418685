package explain

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Mechanism is a hypothesis about what is wrong at a Location.
type Mechanism struct {
	attribution.Diagnosis
	Features Features

	probability float64 // Among the mechanisms of its location.
}

// proposal is the input of a proposer.
type proposal struct {
	*localize.Scope
	// plain blames the service, its resource or the dependency as a whole.
	plain    attribution.Diagnosis
	symptom  *detect.Symptom
	origin   localize.Origin
	contrast attribution.Contrast
}

// proposers each return the hypotheses of one kind, with their features. They decide nothing.
var proposers = [...]func(*proposal) []*Mechanism{
	(*proposal).proposeAttributeValues, (*proposal).proposeReleases, (*proposal).proposeSurge,
	(*proposal).proposeBadRequests, (*proposal).proposeChanges,
}

func newProposal(scope *localize.Scope, candidate *localize.Candidate, contrast attribution.Contrast) *proposal {
	p := &proposal{
		Scope:    scope,
		symptom:  candidate.GetSymptom(),
		origin:   localize.Origin{Service: candidate.Service},
		contrast: contrast,
		plain: attribution.Diagnosis{
			Candidate: candidate,
			Service:   candidate.Service,
			Kind:      attribution.KindService,
		},
	}
	if len(candidate.CallPaths) > 0 {
		p.origin = candidate.CallPaths[0].Origin
	}
	p.plain.Mechanism = findSaturation(scope, candidate.Service, p.symptom)
	switch {
	case scope.Services[candidate.Service] == nil && p.origin.Type != localize.OriginCall,
		p.origin.Type == localize.OriginDependency && p.origin.Peer != "":
		p.plain.Kind = attribution.KindDependency
	case p.plain.Mechanism != nil || p.origin.Type == localize.OriginPool:
		p.plain.Kind = attribution.KindResource
	case p.symptom.Kind == detect.Throughput && len(scope.Graph.ListCallers(candidate.Service)) == 0:
		p.plain.Kind = attribution.KindTraffic
	}
	return p
}

// listMechanisms returns the hypotheses for candidate, the most likely first.
func listMechanisms(scope *localize.Scope, candidate *localize.Candidate, contrast attribution.Contrast) []*Mechanism {
	p := newProposal(scope, candidate, contrast)
	p.addLoadAndSegments()
	mechanisms := []*Mechanism{{Diagnosis: p.plain, Features: Features{}}}
	for _, propose := range proposers {
		mechanisms = append(mechanisms, propose(p)...)
	}
	return rankMechanisms(mechanisms)
}

// rankMechanisms keeps the best of the mechanisms that name the same cause, and sorts them by descending probability.
func rankMechanisms(mechanisms []*Mechanism) (ranked []*Mechanism) {
	slices.SortStableFunc(mechanisms, func(left, right *Mechanism) int {
		return cmp.Compare(right.Features.computeScore(), left.Features.computeScore())
	})
	var scores []float64
	for _, mechanism := range mechanisms {
		if !slices.ContainsFunc(ranked, mechanism.isSameCause) {
			ranked, scores = append(ranked, mechanism), append(scores, mechanism.Features.computeScore())
		}
	}
	for index, probability := range computeProbabilities(scores...) {
		ranked[index].probability = probability
	}
	return ranked
}

// isSameCause reports whether both name one attribute value, in any service, or else one service, kind and version.
func (m *Mechanism) isSameCause(other *Mechanism) bool {
	if m.blamesValue() && other.blamesValue() {
		return m.Separator.Name == other.Separator.Name && m.Separator.Values[0] == other.Separator.Values[0]
	}
	return m.Service == other.Service && m.Kind == other.Kind && m.GetVersion() == other.GetVersion()
}

// blamesValue reports whether m blames the value of its Separator.
func (m *Mechanism) blamesValue() bool {
	return m.Kind == attribution.KindHost || m.Kind == attribution.KindAttribute
}

// canAffect reports whether the fault of m, which blames a value, can show in service. A node, a zone or a flag is
// itself at fault, in any service that uses it. Any other attribute of a request only selects the requests that
// m.Service handles badly, so that fault spreads only along calls.
func (m *Mechanism) canAffect(scope *localize.Scope, service string) bool {
	return m.Separator.IsResource || m.Separator.Class != semconv.KeyOther || hasCallPath(scope, service, m.Service)
}

// isSeparateFault reports whether m blames an attribute of requests, and traces show that both its service and that of
// other handle those badly themselves, from different times on.
func (m *Mechanism) isSeparateFault(scope *localize.Scope, other *localize.Candidate) bool {
	return !m.Separator.IsResource && m.Separator.Class == semconv.KeyOther && m.Candidate.Service != other.Service &&
		min(len(m.CallPaths), len(other.CallPaths)) > 0 && isOwnFault(m.CallPaths[0]) && isOwnFault(other.CallPaths[0]) &&
		m.GetSymptom().HasOnset && other.GetSymptom().HasOnset && !startTogether(scope, m.GetSymptom(), other.GetSymptom())
}

// IsPlain reports whether the most likely mechanism of candidate, given contrast, is the service as a whole.
func IsPlain(scope *localize.Scope, candidate *localize.Candidate, contrast attribution.Contrast) bool {
	best := listMechanisms(scope, candidate, contrast)[0]
	return best.Kind == attribution.KindService || best.IsOnlyCoincident && best.Service != candidate.Service
}

// ChooseMechanisms sets the Mechanisms of incidents. A value that several of them share gains with their number.
func ChooseMechanisms(scope *localize.Scope, incidents []*Incident) {
	for _, incident := range incidents {
		incident.Mechanisms = listMechanisms(scope, incident.Candidate, incident.Contrast)
	}
	for _, incident := range incidents {
		for _, mechanism := range incident.Mechanisms {
			mechanism.Features[parameters.SharedServices] = portable.Log(incident.countSharingLocations(scope, mechanism, incidents))
		}
		incident.Mechanisms = rankMechanisms(incident.Mechanisms)
		incident.chooseTriggers(scope)
	}
}

// countSharingLocations returns the number of incidents, including i, that the value of mechanism can explain. Most
// services have instances in each zone, so the healthy ones are evidence against a zone: the incidents without a call
// path to or from i count only by their share of the scope.
func (i *Incident) countSharingLocations(scope *localize.Scope, mechanism *Mechanism, incidents []*Incident) float64 {
	count, unrelatedCount := 1.0, 0.0
	for _, other := range incidents {
		switch {
		case other == i || !i.permitsSharing(mechanism) || !other.permitsSharing(other.findSharedMechanism(scope, mechanism)):
		case mechanism.Separator.Class == semconv.KeyZone && !hasCallPath(scope, i.Service, other.Service):
			unrelatedCount++
		default:
			count++
		}
	}
	return count + float64(unrelatedCount*min((count+unrelatedCount)/float64(min(len(scope.Services), maxContendingCount)), 1))
}

// hasCallPath reports whether one of two services calls the other, directly or not.
func hasCallPath(scope *localize.Scope, first, second string) bool {
	return scope.Graph.FindPath(first, second) != nil || scope.Graph.FindPath(second, first) != nil
}

// maxSharedDeficit is the deviance by which a value can separate worse than the best one, and still count as shared.
// There are few zones, so unrelated bad hosts and canaries are often in the same one.
const maxSharedDeficit = 8

// permitsSharing reports whether m, which is nil or a mechanism of i, fits about as well as any other, and no release
// or flag does.
func (i *Incident) permitsSharing(m *Mechanism) bool {
	return m != nil && m.Features[parameters.SeparationDeficit] <= compressValue(maxSharedDeficit/2) &&
		(i.Mechanisms[0] == m || i.Mechanisms[0].Features[parameters.ChangedKey] == 0)
}

// findSharedMechanism returns the hypothesis that i is the fault of the value that mechanism blames, or nil.
func (i *Incident) findSharedMechanism(scope *localize.Scope, mechanism *Mechanism) *Mechanism {
	index := slices.IndexFunc(i.Mechanisms, mechanism.isSameCause)
	if index < 0 || !mechanism.blamesValue() || !localize.Coincide(i.GetSymptom(), mechanism.GetSymptom()) ||
		!mechanism.canAffect(scope, i.Mechanisms[index].Service) || mechanism.isSeparateFault(scope, i.Candidate) {
		return nil
	}
	return i.Mechanisms[index]
}

// findSaturation returns the resource of service that is exhausted during symptom, or nil.
func findSaturation(scope *localize.Scope, service string, symptom *detect.Symptom) *detect.Symptom {
	if findings := scope.Services[service]; findings != nil {
		for index, mechanism := range findings.Mechanisms {
			if mechanism.Kind == detect.Saturation && localize.Coincide(&mechanism, symptom) {
				return &findings.Mechanisms[index]
			}
		}
	}
	return scope.FindSymptom(service, symptom, detect.Saturation)
}

// proposeAttributeValues returns a hypothesis for each version, host or other value that the bad records have.
func (p *proposal) proposeAttributeValues() (mechanisms []*Mechanism) {
	var maxDeviance float64
	for _, separator := range p.contrast.Separators {
		maxDeviance = max(maxDeviance, separator.Deviance)
	}
	for _, separator := range slices.Concat(p.contrast.Separators, p.contrast.WeakSeparators) {
		if p.origin.Type == localize.OriginPool && separator.IsResource && separator.Class != semconv.KeyVersion {
			continue // Each process has its own pool, so one is the first to exhaust it.
		}
		mechanisms = append(mechanisms, &Mechanism{Diagnosis: p.describeSeparator(separator), Features: Features{
			parameters.Separation:        separator.GetSeparation(),
			parameters.Leakage:           separator.Leakage,
			parameters.SeparationDeficit: compressValue(max(maxDeviance-separator.Deviance, 0) / 2),
			parameters.ChangedKey: convertBool(separator.Class == semconv.KeyFlag ||
				separator.Class == semconv.KeyVersion && separator.IsNew) + convertBool(separator.Class == semconv.KeyEnvironment)/2,
			parameters.InstanceKey: convertBool(separator.Class == semconv.KeyInstance && !separator.IsNode()),
		}})
	}
	return mechanisms
}

func (p *proposal) describeSeparator(separator *attribution.Separator) attribution.Diagnosis {
	d := p.plain
	d.Separator = separator
	if d.Kind == attribution.KindDependency && !separator.IsResource && separator.Class != semconv.KeyFlag {
		return d
	}
	// The attribute of a caller only selects the requests that a service handles badly, unless they are invalid.
	d.Kind = attribution.KindAttribute
	if separator.IsResource || len(d.CallPaths) == 0 || d.CallPaths[0].Kind == detect.Rejections ||
		separator.Service == d.CallPaths[0].Service {
		d.Service = separator.Service
	}
	switch {
	case separator.Class == semconv.KeyVersion && separator.IsResource:
		d.Kind = attribution.KindRelease
		for _, rollout := range listRollouts(p.Scope, d.Service) {
			if rollout.Version == separator.Values[0] {
				d.Rollout = &rollout
			}
		}
	case separator.Class == semconv.KeyInstance:
		d.Kind = attribution.KindHost
	}
	return d
}

// proposeBadRequests returns the hypotheses that the caller is responsible for the requests that a service rejects.
func (p *proposal) proposeBadRequests() []*Mechanism {
	const grpcNotFound = 5
	if len(p.plain.CallPaths) == 0 || p.plain.CallPaths[0].Kind != detect.Rejections ||
		p.plain.Kind != attribution.KindService {
		return nil
	}
	caller, request := &Mechanism{Diagnosis: p.plain, Features: Features{}}, p.plain.CallPaths[0].Example
	if request.Parent != nil {
		caller.Service = request.Parent.Service
	} else if callers := p.Graph.ListCallers(p.plain.Service); len(callers) == 1 {
		caller.Service = callers[0]
	}
	httpStatus, grpcCode := request.GetStatusCodes()
	if caller.Service == p.plain.Service || grpcCode != grpcNotFound &&
		!slices.Contains([]int64{http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusGone}, httpStatus) {
		return p.proposeReleasesOf(caller)
	}
	if caller.Features[parameters.Control] = 0.25; p.contrast.HasLostTargets {
		caller.Features[parameters.Control] = -1 // The same requests succeeded before.
	}
	releases := p.proposeReleasesOf(caller)
	caller.RejectingService = p.plain.Service
	return append(releases, caller)
}
