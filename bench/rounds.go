package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/client"
)

// roundOptions describes one round. Only name and requests are required.
type roundOptions struct {
	name       string
	requests   []plannedRequest
	quietStart clusterSample  // The start of a pause that the round ends.
	connection *client.Client // Default: mainJob.investigator.
	afterStart func()
}

// warmConnections leaves connection with about requestCount idle connections, so that a round opens none.
func warmConnections(ctx context.Context, connection *client.Client, requestCount int) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var group sync.WaitGroup
	for range 2 * requestCount { // Some of them share a connection.
		group.Go(func() { _, _ = connection.Call(ctx, http.MethodGet, "/ready", nil, nil) })
	}
	group.Wait()
}

// runRound starts all requests at once. It decodes and checks the answers after the last has arrived.
func (b *mainJob) runRound(ctx context.Context, options roundOptions) round {
	connection := cmp.Or(options.connection, b.investigator)
	sampleMachines := func() clusterSample { return b.monitor.scrapeNodes(ctx, machineMetricsPath, roundScrapeTimeout) }
	getUsage := b.monitor.startUsageMeasurement(ctx, roundScrapeTimeout)
	warmConnections(ctx, connection, len(options.requests))
	runtime.GC() // The responses are then unlikely to start a collection.

	measurements := make([]measurement, len(options.requests))
	var group sync.WaitGroup
	var responseCount atomic.Int64
	var mostlyFinished clusterSample
	start, startTime := sampleMachines(), time.Now()
	b.roundEndNanos.Store(roundInProgress)
	for index, request := range options.requests {
		group.Go(func() {
			measurements[index] = b.sendRequest(ctx, connection, request, startTime)
			if int(responseCount.Add(1)) == getRank(len(measurements), 90) {
				mostlyFinished = sampleMachines()
			}
		})
	}
	if options.afterStart != nil {
		options.afterStart()
	}
	group.Wait()
	b.roundEndNanos.Store(time.Now().UnixNano())
	end, usage := sampleMachines(), getUsage()

	for index := range measurements {
		b.checkMeasurement(&measurements[index])
	}
	current := summarizeMeasurements(measurements, usage)
	current.isSimultaneous, current.Analyzer = true, b.monitor.getRecentUsage().formatAnalyzer()
	current.Cores = computeCoreUsage(listNodePeriods(start, mostlyFinished))
	current.QuietCores = computeCoreUsage(listNodePeriods(options.quietStart, start))
	current.AddedCPUSeconds = computeAddedCPUSeconds(options.quietStart, start, end)
	return b.results.addRound(options.name, current)
}

// compareAnswers requires byte-identical bodies, apart from the ID, in two rounds of the same requests.
func compareAnswers(earlier, repeatedRound round) error {
	for index, repeated := range repeatedRound.measurements {
		if err := compareBodies(earlier.measurements[index].result, repeated.result); err != nil {
			return fmt.Errorf("request=%+v: %w", repeated.request.InvestigationRequest, err)
		}
	}
	return nil
}

func compareBodies(earlier, repeated client.Investigation) error {
	removeID := func(result client.Investigation) []byte {
		return bytes.ReplaceAll(result.Body, []byte(result.ID), nil)
	}
	if bytes.Equal(removeID(earlier), removeID(repeated)) {
		return nil
	}
	return fmt.Errorf("two answers differ under one snapshot:\n%.2000s\n%.2000s", earlier.Body, repeated.Body)
}

// verifyEvidence replays the evidence queries of the first results of a round.
func (b *mainJob) verifyEvidence(ctx context.Context, current round) error {
	for _, m := range current.measurements[:min(len(current.measurements), 2*fleetWideInterval)] {
		for _, cause := range m.result.Causes {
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
