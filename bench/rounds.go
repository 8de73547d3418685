package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/loadgen"
)

const (
	maxLoggedProblems = 3
	answerTimeout     = 2 * time.Minute
	meanUserInterval  = 10 * time.Second
)

// round is the measurements of requests that started at once, or of one period of sustained requests.
type round struct {
	All          loadgen.LatencySummary `json:"all"`
	Scoped       loadgen.LatencySummary `json:"scoped"`
	FleetWide    loadgen.LatencySummary `json:"fleet_wide"`
	Usage        clusterUsage           `json:"usage"` // With the live ingest.
	CorrectCount int                    `json:"correct_count"`
	// LaggingCount is the answers that differ from the ground truth, name no cause and report lagging sources.
	LaggingCount int `json:"lagging_count"`
	WrongCount   int `json:"wrong_count"`
	FailedCount  int `json:"failed_count"` // Errors and timeouts. Their latency is included.

	requests []client.InvestigationRequest
	results  []client.Investigation
}

func (r round) String() string {
	return fmt.Sprintf("%s; p99 scoped %.0f ms, fleet-wide %.0f ms; %d correct, %d lagging, %d wrong, %d failed; %s",
		r.All, r.Scoped.P99Milliseconds, r.FleetWide.P99Milliseconds,
		r.CorrectCount, r.LaggingCount, r.WrongCount, r.FailedCount, r.Usage)
}

// roundRecorder accumulates a round. It is safe for concurrent use.
type roundRecorder struct {
	all, scoped, fleetWide loadgen.LatencyRecorder

	mutex  sync.Mutex
	totals round
}

func (r *roundRecorder) recordLatency(request client.InvestigationRequest, latency time.Duration) {
	r.all.Record(latency)
	if request.Service == "" {
		r.fleetWide.Record(latency)
	} else {
		r.scoped.Record(latency)
	}
}

// recordOutcome increments counter, which is a field of totals, and logs its first errors.
func (r *roundRecorder) recordOutcome(counter *int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*counter++
	if err != nil && *counter <= maxLoggedProblems {
		log.Printf("  %.1500v", err)
	}
}

func (r *roundRecorder) summarize(usage clusterUsage) round {
	r.totals.All, r.totals.Scoped, r.totals.FleetWide = r.all.Summarize(), r.scoped.Summarize(), r.fleetWide.Summarize()
	r.totals.Usage = usage
	return r.totals
}

// sendRequest records the latency of request since startTime, and the check of its answer.
func (b *mainJob) sendRequest(
	ctx context.Context, recorder *roundRecorder, request client.InvestigationRequest, startTime time.Time,
) client.Investigation {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	result, err := b.client.Investigate(ctx, request)
	recorder.recordLatency(request, time.Since(startTime))
	counter := &recorder.totals.FailedCount
	if err == nil {
		err = b.requests.checkAnswer(request, result)
		switch {
		case err == nil:
			counter = &recorder.totals.CorrectCount
		case result.Verdict == client.VerdictInconclusive && len(result.Coverage) > 0:
			counter = &recorder.totals.LaggingCount
		default:
			counter = &recorder.totals.WrongCount
		}
	}
	recorder.recordOutcome(counter, err)
	return result
}

// runRound starts all requests at once, calls afterStart, and checks the answers.
func (b *mainJob) runRound(
	ctx context.Context, name string, requests []client.InvestigationRequest, afterStart func(),
) round {
	recorder := roundRecorder{totals: round{requests: requests, results: make([]client.Investigation, len(requests))}}
	getUsage := startUsageMeasurement(ctx, b.load.clientOptions, roundScrapeTimeout)
	var group sync.WaitGroup
	startTime := time.Now()
	b.roundEndNanos.Store(roundInProgress)
	for index, request := range requests {
		group.Go(func() { recorder.totals.results[index] = b.sendRequest(ctx, &recorder, request, startTime) })
	}
	afterStart()
	group.Wait()
	b.roundEndNanos.Store(time.Now().UnixNano())
	return b.results.addRound(name, recorder.summarize(getUsage()))
}

// userMix describes users who each ask every meanUserInterval. Half of their scoped requests have no windows.
type userMix struct {
	userCount             int
	omitsFleetWideWindows bool // In half of the fleet-wide requests.
}

// runUsers sends the requests of mix for duration. Arrivals are a Poisson process, and do not wait for earlier answers.
func (b *mainJob) runUsers(ctx context.Context, name string, duration time.Duration, mix userMix) error {
	b.roundEndNanos.Store(roundInProgress)
	defer func() { b.roundEndNanos.Store(time.Now().UnixNano()) }()
	lastPeriod := new(sync.WaitGroup)
	defer func() { lastPeriod.Wait() }()
	meanIntervalNanos, arrival := float64(meanUserInterval)/float64(mix.userCount), time.Now()
	for ; duration > 0 && ctx.Err() == nil; duration -= b.reportPeriod {
		recorder, getUsage := &roundRecorder{}, startUsageMeasurement(ctx, b.load.clientOptions, periodScrapeTimeout)
		var requests sync.WaitGroup
		periodEnd := arrival.Add(min(duration, b.reportPeriod))
		for arrival.Before(periodEnd) && admission.Sleep(ctx, time.Until(arrival)) == nil {
			kind, isFleetWide, startTime := requestOwnWindows, rand.IntN(fleetWideInterval) == 0, time.Now()
			if (!isFleetWide || mix.omitsFleetWideWindows) && rand.IntN(2) == 0 {
				kind = requestServiceOnly
			}
			request := b.requests.drawRequest(kind, isFleetWide, b.load.baselineAges)
			requests.Go(func() { b.sendRequest(ctx, recorder, request, startTime) })
			arrival = arrival.Add(time.Duration(rand.ExpFloat64() * meanIntervalNanos))
		}
		previousPeriod := lastPeriod
		lastPeriod = new(sync.WaitGroup)
		lastPeriod.Go(func() {
			usage := getUsage()
			requests.Wait()
			previousPeriod.Wait() // The figures are in the order of the arrivals.
			b.results.addRound(name, recorder.summarize(usage))
		})
	}
	return ctx.Err()
}

// compareAnswers requires byte-identical bodies, apart from the ID, in two rounds of the same requests.
func compareAnswers(earlier, repeatedRound round) error {
	removeID := func(result client.Investigation) []byte {
		return bytes.ReplaceAll(result.Body, []byte(result.ID), nil)
	}
	for index, result := range repeatedRound.results {
		if !bytes.Equal(removeID(result), removeID(earlier.results[index])) {
			return fmt.Errorf("request=%+v has two different answers under one snapshot:\n%.2000s\n%.2000s",
				earlier.requests[index], earlier.results[index].Body, result.Body)
		}
	}
	return nil
}

// verifyEvidence replays the evidence queries of the first results of a round.
func (b *mainJob) verifyEvidence(ctx context.Context, current round) error {
	for _, result := range current.results[:min(len(current.results), 2*fleetWideInterval)] {
		for _, cause := range result.Causes {
			for _, evidence := range cause.Evidence {
				if err := b.client.VerifyEvidence(ctx, evidence); err != nil {
					return err
				}
				b.results.ReplayedEvidenceCount++
			}
		}
	}
	return nil
}
