package detect

import (
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
)

// ReduceToScreening returns the part of f that selects the services for a closer look, or describes a healthy one.
func (f *Findings) ReduceToScreening() *Findings {
	screening := &Findings{
		Service: f.Service, Score: f.Score, Symptoms: f.Symptoms, Peers: f.Peers, BaselineRecords: f.BaselineRecords,
		CurrentRecords: f.CurrentRecords, Rates: f.Rates, CurrentSpanRate: f.CurrentSpanRate, Extent: f.Extent,
		HasCalls: f.HasCalls, MinDetectable: f.MinDetectable, OverflowMetrics: f.OverflowMetrics, IsConsumer: f.IsConsumer,
		SuspectPeers: f.SuspectPeers,
	}
	if len(f.SuspectPeers) > 0 || f.HasNewSeries {
		screening.MinScore = min(f.Score, MinSuspectScore)
	}
	for _, folded := range f.Folded {
		screening.MinScore = max(screening.MinScore, MinSuspectScore, min(folded.Shift.GetStrength(), 1))
	}
	if !f.MissingSpans.IsEmpty() {
		screening.MinScore = 1
	}
	return screening
}

// ComputeScore returns the greatest score of a result of ReduceToScreening, in a scope that needs minEvidence.
func (f *Findings) ComputeScore(timeline *changepoint.Timeline, minEvidence float64) float64 {
	score := f.MinScore
	for index := range f.Symptoms {
		if symptom := &f.Symptoms[index]; !symptom.CanBeTimeOfDay(timeline) {
			score = max(score, symptom.ComputeScore(minEvidence))
		}
	}
	return score
}

// CanBeSuspect reports whether a result of ReduceToScreening has a change that is significant in one series alone, or
// that another baseline or the calls of other services can make so.
func (f *Findings) CanBeSuspect(timeline *changepoint.Timeline) bool {
	for index := range f.Symptoms {
		if !f.Symptoms[index].CanBeTimeOfDay(timeline) {
			return true
		}
	}
	return f.MinScore >= MinSuspectScore || len(f.SuspectPeers) > 0
}

// CanBeTimeOfDay reports whether s is lost throughput for which timeline shows no recent onset.
func (s *Symptom) CanBeTimeOfDay(timeline *changepoint.Timeline) bool {
	return s.NeedsOnset && (!timeline.IsOpen || timeline.GetDuration(s.Cells) > 4*time.Hour)
}
