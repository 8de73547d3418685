package localize

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// assignUntraced assigns the symptoms that no trace has explained, which are sorted by descending severity. Lost
// throughput comes last, because almost any other fault on its path accounts for it.
func (l *localizer) assignUntraced(symptoms []*detect.Symptom) {
	const maxIsolatedSymptoms = 256
	for _, symptom := range symptoms {
		if len(l.isolatedSymptoms) < maxIsolatedSymptoms && !symptom.IsProvisional && l.isIsolated(symptom.Service) {
			l.isolatedSymptoms = append(l.isolatedSymptoms, symptom)
		}
	}
	isVisited := map[*detect.Symptom]bool{}
	for _, symptom := range symptoms {
		if !isAbsence(symptom) && !symptom.IsProvisional {
			l.assignHarm(symptom, isVisited)
		}
	}
	for _, symptom := range symptoms {
		if isAbsence(symptom) {
			l.assignAbsence(symptom)
		}
	}
}

// confirmSilence takes the end of the metrics of a service for an outage if failures began at that time in a caller or,
// without known callers, in any service. Several services that end together have more likely lost their collector.
// A backlog confirms the silence of a consumer, unless it is older.
func (l *localizer) confirmSilence() {
	s := l.Scope
	const maxOffset = 90 * time.Second
	symptoms := s.ListSymptoms()
	for _, silence := range symptoms {
		if silence.IsSilence() && s.Services[silence.Service].IsConsumer &&
			slices.ContainsFunc(symptoms, func(harm *detect.Symptom) bool {
				lead := s.Timeline.Cells[silence.Cells.First].Start - s.Timeline.Cells[harm.Cells.First].End
				return harm.Kind == detect.Lag && Coincide(harm, silence) && time.Duration(lead) <= maxOffset
			}) {
			ConfirmOutage(silence)
			silence.IsConfirmedByBacklog = true
		}
	}
	silences := slices.DeleteFunc(slices.Clone(symptoms), func(symptom *detect.Symptom) bool {
		return !symptom.IsSilence() || symptom.Signal != model.Metrics
	})
	for _, silence := range silences {
		callers, onset := s.Graph.ListCallers(silence.Service), s.Timeline.Cells[silence.Cells.First].Start
		if slices.ContainsFunc(symptoms, func(harm *detect.Symptom) bool {
			isFailure := (harm.Kind == detect.Failures || harm.Kind == detect.ErrorLogs) && !harm.IsWarning
			return isFailure && !harm.IsProvisional && !l.hasWorkingCalls(harm, silence.Service) &&
				time.Duration(s.Timeline.Cells[harm.Cells.First].Start-onset).Abs() <= maxOffset &&
				(slices.Contains(callers, harm.Service) ||
					len(callers) == 0 && len(silences) == 1 && s.SumRates(model.Traces, harm.Service) == 0)
		}) {
			ConfirmOutage(silence)
		}
	}
}

// ConfirmOutage turns silence into harm.
func ConfirmOutage(silence *detect.Symptom) {
	const outageSeverity = 0.7
	silence.Kind, silence.IsProvisional, silence.Severity = detect.Unavailable, false, outageSeverity
}

// hasWorkingCalls reports whether the service of harm has spans of calls to callee, and those do not fail.
func (l *localizer) hasWorkingCalls(harm *detect.Symptom, callee string) bool {
	caller := l.Services[harm.Service]
	isCalled := slices.ContainsFunc(caller.Peers, func(peer summary.Peer) bool { return l.ResolvePeer(peer) == callee })
	return caller.HasCalls && isCalled && l.findCandidate(callee) == nil &&
		!slices.ContainsFunc(caller.Symptoms, func(calls detect.Symptom) bool {
			return calls.Kind == detect.Failures && calls.Peer != "" &&
				l.ResolvePeerName(harm.Service, calls.Peer) == callee
		})
}

func isAbsence(symptom *detect.Symptom) bool {
	return symptom.Kind == detect.Throughput || symptom.Kind == detect.MissingLogs
}

// assignHarm assigns symptom to the candidate of the symptom that explains it, or else to its own service or peer.
func (l *localizer) assignHarm(symptom *detect.Symptom, isVisited map[*detect.Symptom]bool) *Candidate {
	if l.assignments[symptom] != nil || isVisited[symptom] {
		return l.assignments[symptom]
	}
	isVisited[symptom] = true
	responsibleService, callees := symptom.Service, l.Graph.ListCallees(symptom.Service)
	if symptom.Peer != "" {
		responsibleService = l.ResolvePeerName(symptom.Service, symptom.Peer)
		callees = []string{responsibleService}
	}
	if explanation := l.findExplanation(symptom, callees); explanation != nil {
		if candidate := l.assignHarm(explanation, isVisited); candidate != nil {
			responsibleService = candidate.Service
		}
	}
	if responsibleService == symptom.Service && l.findCandidate(symptom.Service) == nil {
		if callee := l.findHarmfulCallee(symptom); callee != "" && l.Services[callee] == nil {
			responsibleService = callee
		} else if callee != "" || symptom.HasFailedCalls {
			return nil // Neither a trace nor a symptom shows where the harm of those calls comes from.
		}
	}
	return l.assignSymptom(symptom, responsibleService, l.estimateOwnShare(symptom))
}

// findHarmfulCallee returns the callee or dependency whose calls have most of the harm of symptom, or "".
func (s *Scope) findHarmfulCallee(symptom *detect.Symptom) string {
	harm := s.findHarm(symptom.Service, symptom)
	if harm == nil || !symptom.IsTraceable() || symptom.IsOutbound {
		return ""
	}
	for _, peer := range slices.Sorted(maps.Keys(harm.Calls)) {
		if excess := harm.Calls[peer]; peer != "" && excess >= minInheritedShare*harm.Requests &&
			excess <= maxInheritedShare*harm.Requests {
			return s.ResolvePeerName(symptom.Service, peer)
		}
	}
	return ""
}

// isIsolated reports whether no span or label names a caller or a callee of service.
func (s *Scope) isIsolated(service string) bool {
	return len(s.Graph.ListCallers(service))+len(s.Graph.ListCallees(service)) == 0
}

// estimateOwnShare returns less than 1 if the calls of the service of symptom are unknown, and another such service has
// a symptom that could be its origin by kind, size or onset. Both stay candidates.
func (l *localizer) estimateOwnShare(symptom *detect.Symptom) float64 {
	const possiblyInheritedShare, minExcessRatio, minLead = 0.75, 3, int64(time.Minute)
	if l.isUnconfirmed(symptom) {
		return unconfirmedShare
	} else if isLocal(symptom) || !l.isIsolated(symptom.Service) {
		return 1
	}
	sizedSymptom := symptom // A quantile has no Excess, but the mean of the same requests does.
	for index, own := range l.Services[symptom.Service].Symptoms {
		if own.Kind == symptom.Kind && own.Excess > sizedSymptom.Excess {
			sizedSymptom = &l.Services[symptom.Service].Symptoms[index]
		}
	}
	share := 1.0
	for _, other := range l.isolatedSymptoms {
		lead := l.Timeline.Cells[symptom.Cells.First].Start - l.Timeline.Cells[other.Cells.First].End
		isEarlier := other.HasOnset && lead > max(minLead, 2*symptom.IntervalNanos) &&
			other.Severity >= possiblyInheritedShare*symptom.Severity
		isLarger := sizedSymptom.Excess > 0 && other.Excess >= minExcessRatio*sizedSymptom.Excess &&
			other.Kind == sizedSymptom.Kind &&
			(other.Kind != detect.Latency || other.Name == sizedSymptom.Name)
		switch {
		case other.Service == symptom.Service || !Coincide(symptom, other) || !canExplain(other, symptom):
		case isLocal(other) &&
			l.FindSymptom(other.Service, other, detect.Latency, detect.Failures, detect.Unavailable) != nil:
			return unconfirmedShare // A resource or a restart is known to harm the requests of the other service.
		case isLocal(other) || isEarlier || isLarger:
			share = possiblyInheritedShare
		}
	}
	return share
}

const unconfirmedShare = 0.5

// isUnconfirmed reports whether symptom is the latency in a metric of a service whose spans show none.
func (l *localizer) isUnconfirmed(symptom *detect.Symptom) bool {
	service := l.Services[symptom.Service]
	return symptom.Signal == model.Metrics && symptom.Kind == detect.Latency &&
		service.CurrentRecords[model.Traces] > 0 &&
		!slices.ContainsFunc(service.Symptoms, func(other detect.Symptom) bool {
			return other.Signal == model.Traces && other.Kind == detect.Latency && Coincide(symptom, &other)
		})
}

// isLocal reports whether symptom cannot be inherited. Slow calls fill pools and queues, but use no CPU, memory or
// disk.
func isLocal(symptom *detect.Symptom) bool {
	ownResources := []semconv.ResourceKind{semconv.ResourceCPU, semconv.ResourceMemory, semconv.ResourceDisk}
	return symptom.Kind == detect.Unavailable || symptom.Kind == detect.Restarts ||
		symptom.Kind == detect.Saturation && slices.Contains(ownResources, symptom.Resource)
}

// findExplanation returns a traced symptom of the same service, or else the most severe symptom of its calls or of
// callees that can produce symptom, or nil.
func (l *localizer) findExplanation(symptom *detect.Symptom, callees []string) (best *detect.Symptom) {
	var bestRank float64
	for _, name := range append([]string{symptom.Service}, callees...) {
		if l.Services[name] == nil {
			continue
		}
		for index := range l.Services[name].Symptoms {
			other := &l.Services[name].Symptoms[index]
			rank := other.Severity
			switch {
			case other.IsProvisional || !Coincide(symptom, other) || !canExplain(other, symptom):
				continue
			case name != symptom.Service:
			case symptom.Peer != "" && symptom.Peer != other.Peer:
				continue
			case other.Signal == model.Traces && (symptom.Signal != model.Traces || symptom.Kind == detect.Lag):
				rank++
			case !other.IsOutbound || symptom.IsOutbound:
				continue
			}
			if rank > bestRank {
				best, bestRank = other, rank
			}
		}
	}
	return best
}

// canExplain reports whether cause, in a callee or in the requests of the same service, can produce effect.
func canExplain(cause, effect *detect.Symptom) bool {
	if isLocal(effect) || cause.IsWarning && !effect.IsWarning {
		return false
	}
	switch effect.Kind {
	case detect.Saturation:
		return cause.Kind == detect.Latency
	case detect.Latency:
		return slices.Contains([]detect.Kind{detect.Latency, detect.Saturation, detect.Unavailable}, cause.Kind)
	default:
		return !isAbsence(cause) && cause.Kind != detect.Lag &&
			(cause.Kind != detect.ErrorLogs || effect.Signal != model.Traces)
	}
}

// assignAbsence assigns lost requests or log statements to a fault that the same callers run into. Without one,
// requests are lost where they enter.
func (l *localizer) assignAbsence(symptom *detect.Symptom) {
	// inheritedShare is low because an absence is weak evidence for a fault elsewhere.
	const inheritedShare = 0.25
	upstream := l.Graph.ListUpstream(symptom.Service)
	var best *Candidate
	var bestWeight float64
	for _, candidate := range l.candidates {
		for _, link := range candidate.Links {
			canStop := !isAbsence(link.Symptom) && (symptom.Kind == detect.Throughput ||
				link.Kind == detect.Failures || link.Kind == detect.Rejections)
			if canStop && !link.IsProvisional && link.getWeight() > bestWeight && Coincide(link.Symptom, symptom) &&
				(slices.Contains(upstream, link.Service) ||
					symptom.Signal == model.Metrics && l.isIsolated(symptom.Service)) {
				best, bestWeight = candidate, link.getWeight()
			}
		}
	}
	switch own := l.findCandidate(symptom.Service); {
	case own != nil && !own.IsProvisional() && (best == nil || !own.hasOnly(detect.ErrorLogs)):
		l.assignSymptom(symptom, symptom.Service, 1)
	case best != nil:
		l.assignSymptom(symptom, best.Service, inheritedShare)
	case symptom.Kind == detect.MissingLogs:
		l.assignSymptom(symptom, symptom.Service, 1)
	case !symptom.IsProvisional:
		entry := symptom.Service
		for _, caller := range upstream {
			if l.FindSymptom(caller, symptom, detect.Throughput, detect.MissingLogs) != nil {
				entry = caller
			}
		}
		l.assignSymptom(symptom, entry, 1)
	}
}
