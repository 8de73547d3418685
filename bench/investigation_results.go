package main

import (
	"fmt"
	"log"
	"sync"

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
	storedRound.requests, storedRound.results = nil, nil
	r.Rounds[name] = append(r.Rounds[name], storedRound)
	return current
}

// checkAnswers returns an error unless every request got the ground truth.
func (r *mainJobResults) checkAnswers() error {
	var totals round
	for _, rounds := range r.Rounds {
		for _, current := range rounds {
			totals.WrongCount += current.WrongCount
			totals.LaggingCount += current.LaggingCount
			totals.FailedCount += current.FailedCount
		}
	}
	if totals.WrongCount+totals.LaggingCount+totals.FailedCount == 0 {
		return nil
	}
	return fmt.Errorf("answers differ from the ground truth: wrong_count=%d, lagging_count=%d, failed_count=%d",
		totals.WrongCount, totals.LaggingCount, totals.FailedCount)
}

func (r *mainJobResults) printTable() {
	fmt.Println("\n| Case | p99, ms | Scoped p99 | Fleet-wide p99 | p50 | CPU-s | Elections | Correct, % |")
	fmt.Println("|---|---|---|---|---|---|---|---|")
	for _, name := range r.rowNames {
		rounds := r.Rounds[name]
		fmt.Printf("| %s | %s | %s | %s | %s | %s | %s | %s |\n", name,
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.All.P99Milliseconds }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.Scoped.P99Milliseconds }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.FleetWide.P99Milliseconds }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.All.P50Milliseconds }),
			formatRuns(rounds, "%.2f", func(r round) float64 { return r.Usage.CPUSeconds }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.Usage.ElectionCount }),
			formatRuns(rounds, "%.4g", func(r round) float64 {
				return 100 * float64(r.CorrectCount) / float64(max(1, r.All.Count))
			}))
	}
	fmt.Printf("\nAcknowledgement without kills: %s\nOnly batches in flight during a round: %s\n",
		r.Acknowledgement, r.RoundAcknowledgement)
	fmt.Printf("Replayed evidence queries: %d\n", r.ReplayedEvidenceCount)
}
