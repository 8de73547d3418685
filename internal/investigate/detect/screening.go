package detect

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
)

// ReduceToScreening returns the part of f that selects the services for a closer look, or describes a healthy one.
func (f *Findings) ReduceToScreening() *Findings {
	screening := &Findings{
		Service: f.Service, Score: f.Score, Symptoms: f.Symptoms, Peers: f.Peers, BaselineRecords: f.BaselineRecords,
		CurrentRecords: f.CurrentRecords, Rates: f.Rates, CurrentSpanRate: f.CurrentSpanRate, Extent: f.Extent,
		HasCalls: f.HasCalls, OverflowMetrics: f.OverflowMetrics, IsConsumer: f.IsConsumer,
		SuspectPeers: f.SuspectPeers, UnusableCounter: f.UnusableCounter,
	}
	if len(f.Symptoms) > 0 {
		for _, rollout := range f.Rollouts {
			screening.LastRolloutNanos = max(screening.LastRolloutNanos, rollout.Times.End)
		}
		screening.HasOwnEscalation = slices.ContainsFunc(f.Escalations, func(step Symptom) bool { return step.IsOwn })
	}
	if f.HasNewSeries || f.HasSuspectLimits {
		screening.MinScore = MinSuspectScore
	}
	for _, folded := range f.Folded {
		screening.MinScore = max(screening.MinScore, MinSuspectScore, min(folded.Shift.GetStrength(), 1))
	}
	if !f.MissingSpans.IsEmpty() {
		screening.MinScore = 1
	}
	for index := range f.Escalations {
		if escalation := &f.Escalations[index]; escalation.IsOngoing {
			screening.LastEscalationCell = max(screening.LastEscalationCell, escalation.Cells.First)
		}
	}
	return screening
}

// HasScreeningSigns reports whether a result of ReduceToScreening has any field that a healthy service lacks.
func (f *Findings) HasScreeningSigns() bool {
	return f.Score != 0 || f.MinScore != 0 || f.UnusableCounter != "" || f.LastEscalationCell != 0 ||
		len(f.Symptoms)+len(f.OverflowMetrics)+len(f.SuspectPeers) > 0
}

// ComputeScore returns the greatest score of a result of ReduceToScreening, in a scope that needs minEvidence.
func (f *Findings) ComputeScore(timeline *changepoint.Timeline, minEvidence float64) float64 {
	score := f.MinScore
	for index := range f.Symptoms {
		if symptom := &f.Symptoms[index]; !symptom.CanBeTimeOfDay(timeline) {
			score = max(score, symptom.ComputeScore(minEvidence))
		} else if !timeline.IsOpen {
			// Only the details search for its onset. The greatest losses precede the others, but displace no clear
			// symptom.
			sizeScore := 1 - float64((1-MinSuspectScore)*symptom.Current/symptom.Baseline)
			score = max(score, min(symptom.ComputeScore(minEvidence), sizeScore, math.Nextafter(1, 0)))
		}
	}
	return score
}

// CanBeTimeOfDay reports whether s is lost throughput for which timeline shows no recent onset.
func (s *Symptom) CanBeTimeOfDay(timeline *changepoint.Timeline) bool {
	return s.NeedsOnset && (!timeline.IsOpen || timeline.GetDuration(s.Cells) > 4*time.Hour)
}
