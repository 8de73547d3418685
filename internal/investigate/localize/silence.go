package localize

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// ConfirmSilences takes the end of the metrics of a service for an outage if failures began at that time in a caller
// or, without known callers, in any service. Several services that end together have more likely lost their collector.
// A backlog confirms the silence of a consumer, unless it is older.
func (s *Scope) ConfirmSilences(callPaths []*CallPath) {
	const maxOffset = 90 * time.Second
	symptoms := s.ListSymptoms()
	for _, silence := range symptoms {
		if silence.IsSilence() && s.Services[silence.Service].IsConsumer &&
			slices.ContainsFunc(symptoms, func(degradation *detect.Symptom) bool {
				lead := s.Timeline.Cells[silence.Cells.First].Start - s.Timeline.Cells[degradation.Cells.First].End
				return degradation.Kind == detect.Lag && Coincide(degradation, silence) && time.Duration(lead) <= maxOffset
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
		if slices.ContainsFunc(symptoms, func(degradation *detect.Symptom) bool {
			isFailure := (degradation.Kind == detect.Failures || degradation.Kind == detect.ErrorLogs) && !degradation.IsWarning
			return isFailure && !degradation.IsProvisional && !s.hasWorkingCalls(degradation, silence.Service, callPaths) &&
				time.Duration(s.Timeline.Cells[degradation.Cells.First].Start-onset).Abs() <= maxOffset &&
				(slices.Contains(callers, degradation.Service) ||
					len(callers) == 0 && len(silences) == 1 && s.SumRates(model.Traces, degradation.Service) == 0)
		}) {
			ConfirmOutage(silence)
		}
	}
}

// ConfirmLostRequests takes the end of the spans of a service for that of its requests if its callers have stopped calling
// it, and a service downstream, which still sends telemetry, has lost requests since that time. That loss alone can be
// the demand of another caller.
func (s *Scope) ConfirmLostRequests() {
	symptoms := s.ListSymptoms()
	silences := slices.DeleteFunc(slices.Clone(symptoms), func(silence *detect.Symptom) bool {
		return !silence.IsSilence() || silence.Signal != model.Traces || silence.CanBeLate ||
			!slices.ContainsFunc(symptoms, func(loss *detect.Symptom) bool {
				return loss.Kind == detect.Throughput && !loss.IsProvisional && loss.IsOngoing && s.HaveSameOnset(loss, silence) &&
					loss.Service != silence.Service && slices.Contains(s.Graph.ListDownstream(silence.Service), loss.Service)
			})
	})
	isConfirmed := map[string]bool{}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, silence := range silences {
			callers := s.Graph.ListCallers(silence.Service)
			canStillCall := func(caller string) bool { return !isConfirmed[caller] && !s.hasEndedCalls(caller, silence.Service) }
			if silence.IsProvisional && len(callers) > 0 && !slices.ContainsFunc(callers, canStillCall) {
				silence.IsProvisional, isConfirmed[silence.Service], hasChanged = false, true, true
			}
		}
	}
}

// hasEndedCalls reports whether the spans of caller show that it no longer calls any peer that resolves to callee.
func (s *Scope) hasEndedCalls(caller, callee string) (hasEnded bool) {
	findings := cmp.Or(s.Services[caller], &detect.Findings{})
	for _, peer := range findings.Peers {
		if s.ResolvePeer(peer) == callee {
			if hasEnded = slices.Contains(findings.EndedPeers, peer); !hasEnded {
				break
			}
		}
	}
	return hasEnded
}

// ConfirmOutage turns silence into degradation.
func ConfirmOutage(silence *detect.Symptom) {
	const outageSeverity = 0.7
	silence.Kind, silence.IsProvisional, silence.Severity = detect.Unavailable, false, outageSeverity
}

// hasWorkingCalls reports whether the service of degradation has spans of calls to callee, and those do not fail.
func (s *Scope) hasWorkingCalls(degradation *detect.Symptom, callee string, callPaths []*CallPath) bool {
	caller := s.Services[degradation.Service]
	isCalled := slices.ContainsFunc(caller.Peers, func(peer summary.Peer) bool { return s.ResolvePeer(peer) == callee })
	return caller.HasCalls && isCalled &&
		!slices.ContainsFunc(callPaths, func(callPath *CallPath) bool { return callPath.ListEnds()[0] == callee }) &&
		!slices.ContainsFunc(caller.Symptoms, func(calls detect.Symptom) bool {
			return calls.Kind == detect.Failures && calls.Peer != "" &&
				s.ResolvePeerName(degradation.Service, calls.Peer) == callee
		})
}
