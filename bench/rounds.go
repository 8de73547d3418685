package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
)

const (
	// coverageDelay is the age from which all sources have covered a time: metrics are sent every 10 s.
	coverageDelay     = 13 * time.Second
	maxShiftSeconds   = 40
	fleetWideInterval = 5 // Every fifth request has no service.
	maxLoggedProblems = 3
)

// requestGenerator draws investigation requests, no two of them equal.
type requestGenerator struct {
	*workload
	random   *rand.Rand
	services []loadgen.ServiceInfo
	issued   map[client.InvestigationRequest]bool
}

func newRequestGenerator(load *workload) *requestGenerator {
	return &requestGenerator{load, rand.New(rand.NewPCG(load.config.Seed, 0)), load.fleet.ListServices(), map[client.InvestigationRequest]bool{}}
}

// drawRequests returns count requests whose current windows end shortly before now, with baselines of the given ages.
func (g *requestGenerator) drawRequests(count int, baselineAges []time.Duration) []client.InvestigationRequest {
	drawShift := func() time.Duration { return time.Duration(g.random.IntN(maxShiftSeconds)) * time.Second }
	newest, order := time.Now().Add(-coverageDelay).Truncate(time.Second), g.random.Perm(len(g.services))
	var requests []client.InvestigationRequest
	for len(requests) < count {
		index := len(requests)
		end, baselineStart := newest.Add(-drawShift()), g.baselineOrigin.Add(drawShift()-baselineAges[index%len(baselineAges)])
		request := client.InvestigationRequest{
			Current:  client.Window{Start: end.Add(-g.window), End: end},
			Baseline: client.Window{Start: baselineStart, End: baselineStart.Add(g.window)},
		}
		if index%fleetWideInterval != fleetWideInterval-1 {
			request.Service = g.services[order[(index-index/fleetWideInterval)%len(order)]].Name
		}
		if !g.issued[request] {
			g.issued[request], requests = true, append(requests, request)
		}
	}
	return requests
}

// checkAnswer requires that the first causes are the injected ones in the request's scope, or no_anomaly if there is none.
func (g *requestGenerator) checkAnswer(request client.InvestigationRequest, result client.Investigation) error {
	scope := g.fleet.ListScope(request.Service)
	for _, service := range g.services {
		if slices.Contains(scope, service.Name) {
			scope = append(scope, service.Dependencies...)
		}
	}
	var expected []loadgen.Cause
	for _, incident := range g.incidents {
		if cause := incident.Causes[0]; request.Service == "" || slices.Contains(scope, cause.Service) {
			expected = append(expected, cause)
		}
	}
	if len(expected) == 0 && result.Verdict == client.VerdictNoAnomaly {
		return nil
	}
	leading := result.Causes[:min(len(result.Causes), len(expected))]
	isMissing := func(cause loadgen.Cause) bool { return !slices.ContainsFunc(leading, cause.MatchesReported) }
	if len(expected) > 0 && !slices.ContainsFunc(expected, isMissing) {
		return nil
	}
	var reported []string
	for _, cause := range result.Causes {
		reported = append(reported, cause.Summary)
	}
	return fmt.Errorf("service=%q: verdict=%s (%s), causes=%q, expected %v", request.Service, result.Verdict, result.Summary, reported, expected)
}

// round is the measurements of requests that started at once.
type round struct {
	All          loadgen.LatencySummary `json:"all"`
	Scoped       loadgen.LatencySummary `json:"scoped"`
	FleetWide    loadgen.LatencySummary `json:"fleet_wide"`
	CPUSeconds   float64                `json:"cpu_seconds"` // Of all nodes, with the live ingest.
	CorrectCount int                    `json:"correct_count"`

	requests []client.InvestigationRequest
	results  []client.Investigation
}

type roundLatencies struct{ all, scoped, fleetWide loadgen.LatencyRecorder }

func (l *roundLatencies) record(request client.InvestigationRequest, latency time.Duration) {
	l.all.Record(latency)
	if request.Service == "" {
		l.fleetWide.Record(latency)
	} else {
		l.scoped.Record(latency)
	}
}

func (l *roundLatencies) summarize(target *round) {
	target.All, target.Scoped, target.FleetWide = l.all.Summarize(), l.scoped.Summarize(), l.fleetWide.Summarize()
}

// runRound starts all requests at once, calls afterStart, and checks the answers. Failed requests are an error.
func (b *mainJob) runRound(ctx context.Context, name string, requests []client.InvestigationRequest, afterStart func()) (round, error) {
	current := round{requests: requests, results: make([]client.Investigation, len(requests))}
	var latencies roundLatencies
	var group sync.WaitGroup
	errs, startCPUSeconds, startTime := make([]error, len(requests)), b.cluster.getCPUSeconds(), time.Now()
	b.roundEndNanos.Store(roundInProgress)
	for index, request := range requests {
		group.Go(func() {
			current.results[index], errs[index] = b.client.Investigate(ctx, request)
			latencies.record(request, time.Since(startTime))
		})
	}
	afterStart()
	group.Wait()
	b.roundEndNanos.Store(time.Now().UnixNano())
	latencies.summarize(&current)
	current.CPUSeconds = max(0, b.cluster.getCPUSeconds()-startCPUSeconds)
	if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) > 0 {
		return current, fmt.Errorf("%s: %d requests failed: %w", name, len(errs), errors.Join(errs[:min(len(errs), maxLoggedProblems)]...))
	}
	for index, request := range requests {
		if err := b.requests.checkAnswer(request, current.results[index]); err == nil {
			current.CorrectCount++
		} else if index-current.CorrectCount < maxLoggedProblems {
			log.Printf("  wrong answer: %v", err)
		}
	}
	b.results.WrongCount += len(requests) - current.CorrectCount
	log.Printf("%s: %s; p99 scoped %.0f ms, fleet-wide %.0f ms; %.2f CPU-s; %d correct",
		name, current.All, current.Scoped.P99Milliseconds, current.FleetWide.P99Milliseconds, current.CPUSeconds, current.CorrectCount)
	return current, nil
}

// compareAnswers runs the requests of earlier again, and requires byte-identical bodies apart from the ID.
func (b *mainJob) compareAnswers(ctx context.Context, earlier round) error {
	repeated, err := b.runRound(ctx, "the same requests again", earlier.requests, func() {})
	if err != nil {
		return err
	}
	removeID := func(result client.Investigation) []byte { return bytes.ReplaceAll(result.Body, []byte(result.ID), nil) }
	for index, result := range repeated.results {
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
