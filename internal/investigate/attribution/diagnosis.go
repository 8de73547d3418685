package attribution

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Kind classifies a cause. The values appear in results.
type Kind string

// The kinds of causes.
const (
	KindRelease    Kind = "release"
	KindHost       Kind = "host"
	KindAttribute  Kind = "attribute"
	KindDependency Kind = "dependency"
	KindResource   Kind = "resource"
	KindTraffic    Kind = "traffic"
	KindService    Kind = "service"
)

// Diagnosis is a candidate with its mechanism.
type Diagnosis struct {
	*localize.Candidate
	// Service is the cause. It differs from that of the Candidate if the other end of a call is responsible.
	Service   string
	Kind      Kind
	Separator *Separator
	Rollout   *detect.Rollout
	// ClearedVersions are the releases of Service that are measured not to have the fault alone, or from their start.
	ClearedVersions []string
	// Mechanism is the saturated resource or the additional traffic.
	Mechanism *detect.Symptom
	// Zone is set for a host that is the only one of its service in that zone.
	Zone *Separator
	// IsOnlyCoincident means that nothing but its time links the fault to Rollout.
	IsOnlyCoincident bool
	// RejectingService, if set, has answered that what Service asks for does not exist. It can have lost that data.
	RejectingService string
	// isClear means that the spans of the cause have changed so much that it stands beside any stronger one.
	isClear bool
}

// Diagnose returns the mechanism of candidate, or nil if its symptoms are provisional and contrast does not confirm
// them.
func Diagnose(scope *localize.Scope, candidate *localize.Candidate, contrast Contrast) *Diagnosis {
	d := &Diagnosis{Candidate: candidate, Service: candidate.Service, Kind: KindService, isClear: contrast.IsHarmful}
	symptom, origin := candidate.GetSymptom(), localize.Origin{Service: candidate.Service}
	if len(candidate.CallPaths) > 0 {
		origin = candidate.CallPaths[0].Origin
	}
	service := scope.Services[d.Service]
	isDependency := service == nil && origin.Service != d.Service && origin.Type != localize.OriginCall ||
		service == nil && len(candidate.CallPaths) == 0 || origin.Type == localize.OriginDependency && origin.Peer != ""
	d.Mechanism = findSaturation(scope, d.Service, symptom)
	switch {
	case len(contrast.Separators) > 0 &&
		(origin.Type != localize.OriginPool || contrast.Separators[0].Class != semconv.KeyInstance):
		d.applySeparators(scope, contrast.Separators, isDependency)
	case d.applyTraffic(scope, origin, contrast):
	case isDependency:
		d.Kind = KindDependency
	case d.applyRollout(scope, contrast):
	case d.Mechanism != nil || origin.Type == localize.OriginPool:
		d.Kind = KindResource
	case symptom.Kind == detect.Throughput && len(scope.Graph.ListCallers(d.Service)) == 0:
		d.Kind = KindTraffic
	default:
		d.applyBadRequests(scope, contrast)
	}
	// Warnings alone are an observation, unless a release or a host has them and the others do not.
	if d.Kind == KindService && !slices.ContainsFunc(d.Links, func(link localize.Link) bool {
		return !link.IsWarning && (!link.IsProvisional || contrast.IsHarmful)
	}) {
		return nil
	}
	if !scope.IsBeyondChance(candidate, d.Separator.getEvidence(), contrast.Deviance) {
		return nil
	}
	if candidate.IsProvisional() && !contrast.IsHarmful && d.Kind != KindTraffic &&
		(d.Mechanism == nil || d.Mechanism.Limit == 0) {
		return nil
	}
	// Own harm can be the reaction to the inherited one: a wait for workers, or a circuit breaker.
	if (candidate.IsSecondFault || symptom.IsOwn) && d.Kind != KindRelease {
		return nil
	}
	d.ClearedVersions = d.listClearedVersions(scope, contrast)
	return d
}

func (d *Diagnosis) applySeparators(scope *localize.Scope, separators []*Separator, isDependency bool) {
	d.Separator = separators[0]
	if isDependency && !d.Separator.IsResource && d.Separator.Class != semconv.KeyFlag {
		d.Kind = KindDependency
		return
	}
	// The attribute of a caller only selects the requests that a service handles badly, unless they are invalid.
	d.Kind = KindAttribute
	if d.Separator.IsResource || len(d.CallPaths) == 0 || d.CallPaths[0].Kind == detect.Rejections ||
		d.Separator.Service == d.CallPaths[0].Service {
		d.Service = d.Separator.Service
	}
	switch {
	case d.Separator.Class == semconv.KeyVersion && d.Separator.IsResource:
		d.Kind = KindRelease
		for _, rollout := range listRollouts(scope, d.Service) {
			if rollout.Version == d.Separator.Values[0] {
				d.Rollout = &rollout
			}
		}
	case d.Separator.Class == semconv.KeyInstance:
		d.Kind = KindHost
		for _, other := range separators {
			if other.Class == semconv.KeyZone && other.Affected.Current == d.Separator.Affected.Current {
				d.Zone = cmp.Or(d.Zone, other)
			}
		}
	}
}

func listRollouts(scope *localize.Scope, service string) []detect.Rollout {
	if findings := scope.Services[service]; findings != nil {
		return findings.Rollouts
	}
	return nil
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

// applyTraffic follows additional requests upstream, to the service at which they enter or that multiplies them.
func (d *Diagnosis) applyTraffic(scope *localize.Scope, origin localize.Origin, contrast Contrast) bool {
	symptom, service := d.GetSymptom(), d.Service
	var surge *detect.Symptom
	if origin.Type == localize.OriginRepeats || origin.Type == localize.OriginTimeout {
		surge = findSurge(scope, service, origin.Peer, symptom)
	} else if d.showsOverload() {
		surge = traceSurge(scope, service, symptom)
	}
	// The time of a sudden slowdown links it to no gradual growth, unless a resource has run out.
	if surge != nil && surge.IsGradual && symptom.IsTraceable() && symptom.Kind == detect.Latency &&
		symptom.HasOnset && !symptom.IsGradual &&
		d.Mechanism == nil {
		surge = nil
	}
	if surge == nil && origin.Type != localize.OriginRepeats {
		return false
	}
	if surge != nil {
		d.Service, d.Mechanism = surge.Service, surge
	}
	d.Kind = KindTraffic
	if surge == nil || surge.IsOutbound {
		d.applyRollout(scope, contrast)
	}
	return true
}

// minRetriedShare is the share of failed requests from which they can account for additional traffic.
const minRetriedShare = 0.2

// showsOverload reports whether load can produce the harm of d. Other quick failures raise the request rate themselves,
// through retries and through clients that wait less.
func (d *Diagnosis) showsOverload() bool {
	const grpcResourceExhausted, grpcUnavailable = 8, 14
	isSlow := slices.ContainsFunc(d.Links, func(link localize.Link) bool { return link.Kind == detect.Latency })
	isRare := d.GetSymptom().Unit == detect.UnitRatio && d.GetSymptom().Current < minRetriedShare
	if isSlow || isRare || len(d.CallPaths) == 0 || d.Mechanism != nil {
		return true
	}
	return slices.ContainsFunc(d.CallPaths, func(callPath *localize.CallPath) bool {
		httpStatus, grpcCode := callPath.Example.GetStatusCodes()
		return callPath.Kind == detect.Latency || grpcCode == grpcResourceExhausted || grpcCode == grpcUnavailable ||
			httpStatus == http.StatusTooManyRequests || httpStatus == http.StatusServiceUnavailable
	})
}

// traceSurge returns the outermost increase of traffic that reaches service, or nil. Retries of failures are none.
func traceSurge(scope *localize.Scope, service string, symptom *detect.Symptom) *detect.Symptom {
	const maxDepth = 16
	surge := findSurge(scope, service, "", symptom)
	for range maxDepth {
		var outer *detect.Symptom
		for _, caller := range scope.Graph.ListCallers(service) {
			outer = cmp.Or(outer, findSurge(scope, caller, service, symptom))
			if surge != nil || scope.SumRates(model.Traces, service) == 0 {
				outer = cmp.Or(outer, findSurge(scope, caller, "", symptom))
			}
		}
		if outer == nil {
			break
		}
		surge, service = outer, outer.Service
		if surge.IsOutbound {
			break
		}
	}
	if surge == nil || !surge.IsOutbound && len(scope.Graph.ListCallers(surge.Service)) == 0 {
		return surge
	}
	// After a timeout only the caller's spans have failed.
	for _, failures := range slices.Concat(scope.Services[symptom.Service].Symptoms, scope.Services[service].Symptoms) {
		if failures.Kind == detect.Failures && failures.Unit == detect.UnitRatio &&
			failures.Current >= minRetriedShare && localize.Coincide(&failures, symptom) {
			return nil
		}
	}
	return surge
}

// findSurge returns the increase of the requests of service during symptom or, with a callee, of its calls per request.
func findSurge(scope *localize.Scope, service, callee string, symptom *detect.Symptom) *detect.Symptom {
	// Without a visible step, less than minUndatedRatio to a distant baseline can be the time of day.
	const minUndatedRatio, maxOnsetDifference = 2.5, time.Minute
	// So can a rate that the service has handled without harm for maxUndatedLead.
	const maxUndatedLead = 30 * time.Second
	findings := scope.Services[service]
	if findings == nil {
		return nil
	}
	for index, surge := range findings.Observations {
		isMatch := surge.IsOutbound == (callee != "") &&
			(surge.Peer == "" || scope.ResolvePeerName(service, surge.Peer) == callee)
		delay := time.Duration(
			scope.Timeline.Cells[surge.Cells.First].Start - scope.Timeline.Cells[symptom.Cells.First].End)
		if isMatch && localize.Coincide(&surge, symptom) && delay < maxOnsetDifference &&
			(surge.HasOnset || delay > -maxUndatedLead && surge.Current >= minUndatedRatio*surge.Baseline) {
			return &findings.Observations[index]
		}
	}
	return nil
}

// applyBadRequests attributes rejections to the caller if it was just released, or if it asks for what does not exist
// and is not known to have existed.
func (d *Diagnosis) applyBadRequests(scope *localize.Scope, contrast Contrast) {
	const grpcNotFound = 5
	if len(d.CallPaths) == 0 || d.CallPaths[0].Kind != detect.Rejections {
		return
	}
	request, server := d.CallPaths[0].Example, d.Service
	httpStatus, grpcCode := request.GetStatusCodes()
	isAbsent := grpcCode == grpcNotFound ||
		slices.Contains([]int64{http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusGone}, httpStatus)
	if request.Parent != nil {
		d.Service = request.Parent.Service
	} else if callers := scope.Graph.ListCallers(server); len(callers) == 1 {
		d.Service = callers[0]
	}
	switch {
	case isAbsent && contrast.HasLostTargets:
		d.Service = server
	case d.applyRollout(scope, contrast):
	case !isAbsent:
		d.Service = server
	case d.Service != server:
		d.RejectingService = server
	}
}
