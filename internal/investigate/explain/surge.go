package explain

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/parameters"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// CanBeLoad is false if no load could outweigh what the Contrast of i shows, or produce its symptom.
func (i *Incident) CanBeLoad() bool {
	return !isAbsence(i.GetSymptom()) && !slices.ContainsFunc(i.Contrast.Separators, func(s *attribution.Separator) bool {
		return s.Class == semconv.KeyFlag || s.Class == semconv.KeyVersion && s.IsNew
	})
}

// IsSlow reports whether the requests of i wait, or a resource has run out.
func (i *Incident) IsSlow(scope *localize.Scope) bool {
	return isSlow(i.Candidate) && i.GetSymptom().Kind != detect.Unavailable || i.IsExhausted(scope)
}

// IsExhausted reports whether a metric shows that a resource of the location of i has run out.
func (i *Incident) IsExhausted(scope *localize.Scope) bool {
	return findSaturation(scope, i.Service, i.GetSymptom()) != nil
}

// WaitsForPool reports whether the location of i has run out of its connections to a database.
func (i *Incident) WaitsForPool(scope *localize.Scope) bool {
	return newProposal(scope, i.Candidate, i.Contrast).waitsForPool()
}

func (p *proposal) waitsForPool() bool {
	return p.origin.Type == localize.OriginPool ||
		p.plain.Mechanism != nil && p.plain.Mechanism.Resource == semconv.ResourceConnections
}

// InheritLoads gives the load of an incident to the simultaneous ones of its callers, whose queues it fills.
func InheritLoads(scope *localize.Scope, incidents []*Incident) {
	for _, callee := range incidents {
		load := callee.Contrast.Load
		if load == nil || load.IsInherited || load.IsRetries() || callee.IsProvisional() || !callee.IsSlow(scope) ||
			listMechanisms(scope, callee.Candidate, callee.Contrast)[0].Load == nil {
			continue
		}
		for _, caller := range incidents {
			if own := caller.Contrast.Load; (own == nil || own.IsRetries()) && caller.CanBeLoad() &&
				localize.Coincide(caller.GetSymptom(), callee.GetSymptom()) &&
				scope.Graph.FindPath(caller.Service, callee.Service) != nil &&
				(caller.IsSlow(scope) || newProposal(scope, caller.Candidate, caller.Contrast).hasOverloadStatus()) {
				caller.Contrast.Load = new(*load)
				caller.Contrast.Load.IsInherited = true
			}
		}
	}
}

func isSlow(candidate *localize.Candidate) bool {
	return len(candidate.CallPaths) > 0 && candidate.CallPaths[0].Kind == detect.Latency ||
		slices.ContainsFunc(candidate.Links, func(link localize.Link) bool {
			return link.Kind == detect.Latency || link.Kind == detect.Lag || link.Kind == detect.Saturation ||
				link.Kind == detect.Restarts
		})
}

// proposeSurge returns the hypotheses of additional work, at the service where it enters or that multiplies it.
func (p *proposal) proposeSurge() []*Mechanism {
	isOwnCalls := p.origin.Type == localize.OriginRepeats || p.origin.Type == localize.OriginTimeout
	load := p.contrast.Load
	if isOwnCalls && (load == nil || load.Cache == nil && load.SizeField == "") {
		return p.proposeRepeatedCalls()
	} else if load == nil {
		return nil
	}
	m := &Mechanism{Diagnosis: p.plain, Features: p.measureLoad(load)}
	m.Service, m.Kind, m.Load, m.Retries = load.Service, attribution.KindTraffic, new(*load), nil
	m.Load.ComponentKind = p.plain.Kind
	for _, other := range p.proposeAttributeValues() {
		if other.Features.computeScore() > 0 && m.Features[parameters.Control] >= 0 && explainsSeparator(load, other.Separator) &&
			other.Features[parameters.Separation] > m.Features[parameters.Separation] {
			m.Features[parameters.Separation] = other.Features[parameters.Separation]
			m.Features[parameters.Leakage] = other.Features[parameters.Leakage]
		}
	}
	var releases []*Mechanism
	if load.Cache != nil && load.Cache.Failures == nil || len(load.Flows) > 0 && load.Flows[0].IsOutbound && load.Cache == nil {
		source := *p // A release starts the calls, and their effect can follow later.
		source.contrast = attribution.Contrast{Service: load.Service, VersionCounts: load.VersionCounts}
		if len(load.Flows) > 0 {
			source.symptom = &load.Flows[0].Symptom
		}
		releases = source.proposeReleasesOf(m)
	}
	if load.Cache != nil && load.Cache.Name != "" {
		m.Service, m.Kind = p.ResolvePeerName(load.Service, load.Cache.Name), attribution.KindDependency
	}
	return append(releases, m)
}

// explainsSeparator reports whether the bad records of separator are the cache misses or the requests of load.
// Near their capacity, the queues of like instances also differ for minutes.
func explainsSeparator(load *attribution.Load, separator *attribution.Separator) bool {
	condition := breakdown.Condition{Key: separator.Name, Value: separator.Values[0]}
	if separator.IsResource {
		return separator.Class != semconv.KeyVersion && len(load.Flows) > 0 && !load.IsRetries() &&
			3*separator.Affected.Current.Weight >= separator.Others.Current.Weight
	}
	return load.Cache != nil && semconv.IsCacheMiss(condition.Key, condition.Value) ||
		load.Sender != nil && slices.Contains(load.Sender.Segment, condition) &&
			(len(load.Flows) == 0 || !load.Flows[0].CanBeRetries)
}

// proposeRepeatedCalls returns the hypotheses for requests whose own additional calls slow them down.
func (p *proposal) proposeRepeatedCalls() []*Mechanism {
	m := &Mechanism{Diagnosis: p.plain, Features: Features{parameters.Change: 1, parameters.Control: 0.5}}
	m.Kind, m.Retries = attribution.KindTraffic, nil
	observations := cmp.Or(p.Services[m.Service], &detect.Findings{}).Observations
	index := slices.IndexFunc(observations, func(surge detect.Symptom) bool {
		return surge.IsOutbound && localize.Coincide(&surge, p.symptom) &&
			(surge.Peer == "" || p.ResolvePeerName(m.Service, surge.Peer) == p.origin.Peer)
	})
	if index >= 0 {
		m.Mechanism = &observations[index]
	} else if p.origin.Type != localize.OriginRepeats {
		return nil
	}
	return append(p.proposeReleasesOf(m), m)
}

// measureLoad returns the features of the hypothesis that load is the cause. Load harms requests only through a queue
// or a limit, and a small rise only if something has visibly run out.
func (p *proposal) measureLoad(load *attribution.Load) Features {
	const minGrowth, maxUsualRatio = 0.15, 3
	isExhausted := p.plain.Kind == attribution.KindResource || p.plain.Mechanism != nil || p.symptom.Kind == detect.Lag
	isQueued, isShedding := isSlow(p.plain.Candidate), p.hasOverloadStatus()
	if mechanism := p.plain.Mechanism; mechanism != nil && mechanism.Limit == 0 && !isQueued && !isShedding {
		isExhausted = false // More requests use more of any resource.
	}
	isAtLimit := isExhausted || isShedding
	control, features := convertBool(isAtLimit)/2-convertBool(!isAtLimit && !isQueued)/4, Features{parameters.Change: 1}
	if control < 0 && p.symptom.Kind == detect.Rejections {
		control = -0.75
	}
	hasSource := load.Cache != nil || load.Sender != nil && load.Sender.Segment != nil
	if len(load.Flows) > 0 {
		origin, last := load.Flows[0], load.Flows[len(load.Flows)-1]
		hasSource = hasSource || origin.IsNew()
		// Demand often doubles by chance. New calls, such as the queries of a report, can be few and expensive.
		canBeChance := !isAtLimit && !hasSource && !origin.IsOutbound && load.Service != p.plain.Service &&
			(!isQueued || origin.GetRatio() < maxUsualRatio && p.plain.Kind != attribution.KindDependency &&
				(!origin.IsGradual || !p.symptom.IsGradual))
		control -= convertBool(load.Growth < minGrowth && !origin.IsNew() || !last.IsLarge() || canBeChance) / 2
		if !hasSource && p.canBeRetries(origin, control) {
			control = measureRetryLoop(load, isExhausted && !p.waitsForPool())
		}
		features[parameters.Delay] = max(p.measureSurgeDelay(&origin.Symptom), p.measureSurgeDelay(&last.Symptom))
	}
	features[parameters.Control], features[parameters.LoadSource] = control, convertBool(hasSource && control >= 0)
	return features
}

// canBeRetries reports whether failures can have produced origin. The clients of an entry service can also retry, or
// wait less for a failure, so their added requests need a sign of overload, which gives them a control of at least 0.
func (p *proposal) canBeRetries(origin *detect.Flow, control float64) bool {
	const minRetriedShare = 0.2
	isEntry := !origin.IsOutbound && len(p.Graph.ListCallers(origin.Service)) == 0
	if isEntry && (control >= 0 || origin.Signal == model.Traces && !origin.CanBeRetries) {
		return false
	}
	return origin.CanBeRetries || !origin.IsOutbound && p.plain.Mechanism == nil &&
		slices.ContainsFunc(p.plain.Links, func(link localize.Link) bool {
			return link.Kind == detect.Failures && link.Unit == detect.UnitRatio && link.Current >= minRetriedShare
		})
}

// measureRetryLoop returns the parameters.Control of retries. They sustain an overload if the exhausted component
// completes more requests than before, for callers that no longer wait: it has then lost no capacity. More load than three attempts
// give leaves that open.
func measureRetryLoop(load *attribution.Load, isExhausted bool) float64 {
	const minSuccessRatio, minLoadRatio = 1.5, 3.3
	switch {
	case isExhausted && load.Flows[len(load.Flows)-1].SuccessRatio >= minSuccessRatio:
		return 0.5
	case isExhausted && load.Flows[0].GetRatio() >= minLoadRatio:
		return 0
	default:
		return -1
	}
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

// addLoadAndSegments adds what holds whichever mechanism is right: the retries that follow the fault, and the narrowest
// segments of a business failure.
func (p *proposal) addLoadAndSegments() {
	if load := p.contrast.Load; load.IsRetries() && load.Flows[0].IsLarge() {
		p.plain.Retries = load.Flows[0]
	}
	for _, link := range p.plain.Links {
		if known := p.plain.Outcome; link.Segments != nil && (known == nil || len(link.Segments[0]) > len(known.Segments[0])) {
			p.plain.Outcome = link.Symptom
		}
	}
}

// adoptLoad makes cause, such as a failing cache, the source of the load of the incident that it absorbs with m.
func adoptLoad(cause *attribution.Diagnosis, m *Mechanism) {
	if (cause.Load == nil || cause.Load.IsInherited) && m.Load != nil && !m.Load.IsInherited {
		candidate := *m.Candidate
		candidate.Links = slices.Concat(m.Links[:1], cause.Links)
		*cause = m.Diagnosis
		cause.Candidate = &candidate
	}
}
