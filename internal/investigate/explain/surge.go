package explain

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// proposeSurge returns the hypothesis of additional requests, at the service where they enter or that multiplies them.
func (p *proposal) proposeSurge() []*Mechanism {
	m := &Mechanism{Diagnosis: p.plain, Features: Features{parameters.Change: 1}}
	m.Kind = attribution.KindTraffic
	var surge *detect.Symptom
	if p.origin.Type == localize.OriginRepeats || p.origin.Type == localize.OriginTimeout {
		surge, m.Features[parameters.Control] = p.findSurge(m.Service, p.origin.Peer), 0.5
	} else if surge = p.traceSurge(m.Service); surge != nil {
		m.Features[parameters.Control] = convertBool(
			p.plain.Kind == attribution.KindResource || p.hasOverloadStatus(),
		) / 2
		if p.canBeRetries(surge) {
			m.Features[parameters.Control] = -1
		}
		m.Features[parameters.Delay] = p.measureSurgeDelay(surge)
	}
	if surge == nil && p.origin.Type != localize.OriginRepeats {
		return nil
	}
	if surge != nil {
		m.Service, m.Mechanism = surge.Service, surge
	}
	if surge == nil || surge.IsOutbound {
		return append(p.proposeReleasesOf(m), m)
	}
	return []*Mechanism{m}
}

// measureSurgeDelay returns the parameters.Delay of surge. Gradual growth has no time that could link it to a sudden
// fault, unless something has run out. Nor has a modest difference to a distant baseline.
func (p *proposal) measureSurgeDelay(surge *detect.Symptom) float64 {
	const minUndatedRatio = 2.5
	gap := measureLag(p.Scope, p.symptom, surge)
	isSudden := p.symptom.HasOnset && !p.symptom.IsGradual && p.plain.Mechanism == nil && !p.hasOverloadStatus()
	if isSudden {
		gap += measureLag(p.Scope, surge, p.symptom) // The service has handled that load meanwhile.
	}
	gap = max(gap-int64(time.Minute)+summary.BucketNanos, 0)
	if surge.IsGradual && isSudden || !surge.HasOnset &&
		(surge.Current < minUndatedRatio*surge.Baseline || measureLag(p.Scope, surge, p.symptom) > 0) {
		gap += int64(5 * time.Minute)
	}
	return measureDelay(gap)
}

// hasOverloadStatus reports whether a bad span has a status with which servers shed load.
func (p *proposal) hasOverloadStatus() bool {
	const grpcResourceExhausted, grpcUnavailable = 8, 14
	return slices.ContainsFunc(p.plain.CallPaths, func(callPath *localize.CallPath) bool {
		httpStatus, grpcCode := callPath.Example.GetStatusCodes()
		return grpcCode == grpcResourceExhausted || grpcCode == grpcUnavailable ||
			httpStatus == http.StatusTooManyRequests || httpStatus == http.StatusServiceUnavailable
	})
}

// canBeRetries reports whether failures can have produced surge, through retries or through clients that wait less.
func (p *proposal) canBeRetries(surge *detect.Symptom) bool {
	const minRetriedShare = 0.2
	if !surge.IsOutbound && len(p.Graph.ListCallers(surge.Service)) == 0 {
		isSlow := slices.ContainsFunc(
			p.plain.Links,
			func(link localize.Link) bool { return link.Kind == detect.Latency },
		)
		return len(p.plain.CallPaths) > 0 && p.plain.CallPaths[0].Kind != detect.Latency && !isSlow &&
			p.symptom.Current >= minRetriedShare && p.plain.Mechanism == nil && !p.hasOverloadStatus()
	}
	symptoms := slices.Concat(p.Services[p.symptom.Service].Symptoms, p.Services[surge.Service].Symptoms)
	return slices.ContainsFunc(symptoms, func(failures detect.Symptom) bool {
		return (failures.Kind == detect.Failures || failures.Kind == detect.Rejections && !p.hasOverloadStatus()) &&
			failures.Unit == detect.UnitRatio && failures.Current >= minRetriedShare && localize.Coincide(&failures, p.symptom)
	})
}

// traceSurge returns the outermost increase of traffic that reaches service, or nil. If a caller has more requests
// itself, those can be of a route that makes more calls, so they take precedence over its calls per request.
func (p *proposal) traceSurge(service string) *detect.Symptom {
	const maxDepth = 16
	surge := p.findSurge(service, "")
	for depth := 0; depth < maxDepth && (surge == nil || !surge.IsOutbound); depth++ {
		var outer *detect.Symptom
		for _, caller := range p.Graph.ListCallers(service) {
			if surge != nil || p.SumRates(model.Traces, service) == 0 {
				outer = cmp.Or(outer, p.findSurge(caller, ""))
			}
			outer = cmp.Or(outer, p.findSurge(caller, service))
		}
		if outer == nil {
			break
		}
		surge, service = outer, outer.Service
	}
	return surge
}

// findSurge returns the increase of the requests of service during the fault or, with a callee, of its calls per
// request.
func (p *proposal) findSurge(service, callee string) *detect.Symptom {
	observations := cmp.Or(p.Services[service], &detect.Findings{}).Observations
	index := slices.IndexFunc(observations, func(surge detect.Symptom) bool {
		return surge.Kind == detect.Traffic && surge.IsOutbound == (callee != "") &&
			localize.Coincide(&surge, p.symptom) &&
			(surge.Peer == "" || p.ResolvePeerName(service, surge.Peer) == callee)
	})
	if index < 0 {
		return nil
	}
	return &observations[index]
}
