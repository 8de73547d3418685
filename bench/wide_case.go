package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// healthyRoundLead is how long before the onset the round without the fault starts.
	healthyRoundLead = 25 * time.Second
	// maxBurstDelay is how late a burst may start after a slow predecessor. A later one is skipped.
	maxBurstDelay = 10 * time.Second
	probeInterval = time.Second
	// maxRunningProbes, of each scope, bounds the load that the probes add to the rounds of a slow cluster.
	maxRunningProbes = 2
)

// firstAnswer is the result of asking every probeInterval from the onset of a wide fault.
type firstAnswer struct {
	Name string `json:"name"`
	// Delay is from the onset to the arrival of the first answer with the fault's cause and no false one.
	Delay           milliseconds `json:"delay_ms"`
	FalseCauseCount int          `json:"false_cause_count"` // Earlier answers with a false cause.
}

func (a firstAnswer) String() string {
	return fmt.Sprintf("%s: the first right answer came %.1f s after the onset, and after %d with a false cause",
		a.Name, a.Delay/1000, a.FalseCauseCount)
}

// measureWideFaults runs, for each wide fault, a round before its onset and one at each of --burst-offsets.
func (b *mainJob) measureWideFaults(ctx context.Context) error {
	for _, fault := range b.load.faults {
		if !fault.isWide() {
			continue
		}
		if delay := time.Since(fault.start); delay > 0 {
			return fmt.Errorf("the onset of scenario=%s was %s ago; raise --onset-delay",
				fault.Scenario, delay.Round(time.Second))
		}
		var probes sync.WaitGroup
		for _, service := range []string{fault.SymptomService, ""} {
			probes.Go(func() { b.results.addFirstAnswer(b.probeFault(ctx, fault, service)) })
		}
		err := b.measureBursts(ctx, fault)
		probes.Wait()
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *mainJob) measureBursts(ctx context.Context, fault *injectedFault) error {
	var last round
	for _, offset := range slices.Concat([]time.Duration{-healthyRoundLead}, b.burstOffsets) {
		name, startTime := fmt.Sprintf("%s, %+.0f s", fault.Scenario, offset.Seconds()), fault.start.Add(offset)
		if delay := time.Since(startTime); delay > maxBurstDelay {
			log.Printf("%s: skipped, because it would start %s late", name, delay.Round(time.Second))
			continue
		}
		if err := admission.Sleep(ctx, time.Until(startTime)-b.roundInterval); err != nil {
			return err
		}
		var err error
		last, err = b.measureRound(ctx, roundSeries{name: name, drawRequests: func() []plannedRequest {
			return b.requests.drawMixedRequests(b.requestCount, last)
		}}, name, time.Until(startTime))
		if err != nil {
			return err
		}
	}
	return b.verifyEvidence(ctx, last)
}

// probeFault asks about service until one is right or the fault ends.
func (b *mainJob) probeFault(ctx context.Context, fault *injectedFault, service string) firstAnswer {
	first := firstAnswer{Name: fmt.Sprint(fault.Scenario, ", scoped"), Delay: milliseconds(math.Inf(1))}
	if service == "" {
		first.Name = fmt.Sprint(fault.Scenario, ", fleet-wide")
	}
	ctx, cancel := context.WithDeadline(ctx, fault.end)
	defer cancel()
	var mutex sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(maxRunningProbes)
	for dueTime := fault.start; admission.Sleep(ctx, time.Until(dueTime)) == nil; {
		// With the onset as drawnAt, checkMeasurement requires none of the causes that have begun since.
		request := plannedRequest{kind: "probe", drawnAt: fault.start}
		request.Service = service
		probes.Go(func() error {
			m := b.sendRequest(ctx, b.investigator, request, fault.start)
			b.checkMeasurement(&m)
			mutex.Lock()
			defer mutex.Unlock()
			isNamed := slices.ContainsFunc(m.result.Causes, fault.Causes[0].MatchesReported)
			if isNamed && m.outcome == outcomeCorrect {
				first.Delay = min(first.Delay, convertToMilliseconds(m.latency))
				cancel()
			} else if m.outcome == outcomeWrong && len(m.result.Causes) > 0 {
				first.FalseCauseCount++
			}
			return nil
		})
		dueTime = time.Now().Add(probeInterval)
	}
	_ = probes.Wait() // No probe returns an error.
	return first
}
