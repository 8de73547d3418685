package main

import (
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/loadgen"
)

type mainJobResults struct {
	mutex    sync.Mutex
	rowNames []string           // In the order of their first rounds.
	Rounds   map[string][]round `json:"rounds"`
	// Acknowledgement covers the measured period without kills, and RoundAcknowledgement only the batches
	// that were in flight during a round.
	Acknowledgement       loadgen.LatencySummary `json:"acknowledgement"`
	RoundAcknowledgement  loadgen.LatencySummary `json:"acknowledgement_during_rounds"`
	ReplayedEvidenceCount int                    `json:"replayed_evidence_count"`
	Intervals             []monitoredInterval    `json:"intervals"`
	FirstAnswers          []firstAnswer          `json:"first_answers,omitempty"`
}

// addRound logs current, appends it to the named row and returns it. It is safe for concurrent use.
func (r *mainJobResults) addRound(name string, current round) round {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	log.Printf("%s: %s", name, current)
	if r.Rounds[name] == nil {
		r.rowNames = append(r.rowNames, name)
	}
	storedRound := current
	storedRound.measurements = nil
	r.Rounds[name] = append(r.Rounds[name], storedRound)
	if current.All.Count > 0 {
		title := fmt.Sprintf("%s, round %d, at %s", name, len(r.Rounds[name]), time.Now().Format(time.TimeOnly))
		fmt.Println(current.formatBreakdown(title))
	}
	return current
}

func (r *mainJobResults) addFirstAnswer(first firstAnswer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	log.Print(first)
	r.FirstAnswers = append(r.FirstAnswers, first)
}

// checkAnswers returns an error unless every request got the ground truth.
func (r *mainJobResults) checkAnswers() error {
	var totals round
	for _, rounds := range r.Rounds {
		for _, current := range rounds {
			totals.WrongCount += current.WrongCount
			totals.LaggingCount += current.LaggingCount
			totals.FailedCount += current.FailedCount + current.RefusedCount
		}
	}
	if totals.WrongCount+totals.LaggingCount+totals.FailedCount == 0 {
		return nil
	}
	return fmt.Errorf("answers differ from the ground truth: wrong_count=%d, lagging_count=%d, failed_count=%d",
		totals.WrongCount, totals.LaggingCount, totals.FailedCount)
}

func (r *mainJobResults) printTable() {
	fmt.Println("\n| Case | p99, ms | To a correct answer | Scoped p99 | Fleet-wide p99 | p50 | CPU-s " +
		"| Beyond ingest | Elections | Correct, % | Projections, % | Strictly correct, % | Its p99, ms |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|---|---|---|")
	for _, name := range r.rowNames {
		rounds := r.Rounds[name]
		fmt.Printf("| %s | %s | %s | %s | %s | %s | %s | %s | %s | %s | %s | %s | %s |\n", name,
			formatRuns(rounds, "%.0f", func(r round) float64 { return float64(r.All.P99) }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return float64(r.Correct.P99) }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return float64(r.Scoped.P99) }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return float64(r.FleetWide.P99) }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return float64(r.All.P50) }),
			formatRuns(rounds, "%.2f", func(r round) float64 { return r.Usage.CPUSeconds }),
			formatRuns(rounds, "%.2f", func(r round) float64 { return r.AddedCPUSeconds }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.Usage.ElectionCount }),
			formatRuns(rounds, "%.4g", func(r round) float64 {
				return 100 * float64(r.CorrectCount) / float64(max(1, r.All.Count))
			}),
			formatRuns(rounds, "%.0f", func(r round) float64 {
				return 100 * r.MethodCounts["projection"] / float64(max(1, r.All.Count))
			}),
			formatRuns(rounds, "%.4g", func(r round) float64 {
				return 100 * float64(r.CorrectCount-r.SparseMissCount) / float64(max(1, r.All.Count))
			}),
			formatRuns(rounds, "%.0f", func(r round) float64 { return float64(r.StrictlyCorrect.P99) }))
	}
	fmt.Println()
	for _, first := range r.FirstAnswers {
		fmt.Println(first)
	}
	fmt.Printf("Acknowledgement without kills: %s\nOnly batches in flight during a round: %s\n",
		r.Acknowledgement, r.RoundAcknowledgement)
	fmt.Printf("Replayed evidence queries: %d\n", r.ReplayedEvidenceCount)
}
