package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	maxBurstInFlight = 4096
	pacingInterval   = time.Millisecond
)

// burstBenchmark runs two tenants at the 1/100 load, and multiplies the rate of one.
type burstBenchmark struct {
	launcher
	factor        float64
	limitFactors  []float64
	phaseDuration time.Duration
	repeatCount   int

	corpora        [model.SignalCount]*corpus
	bytesPerSecond float64 // Decompressed, of one tenant at the normal rate.
}

// tenantLoad sends a corpus at a fixed rate, whatever the responses. It never retries.
type tenantLoad struct {
	connection *client.Client
	sentCounts [model.SignalCount]int
	// A batch with an unknown outcome counts only toward maxRowCounts.
	minRowCounts, maxRowCounts [model.SignalCount]atomic.Int64
}

type loadOutcome struct {
	latencies                                        loadgen.LatencyRecorder // Of the acknowledged batches.
	storedBytes                                      atomic.Int64
	rateLimitedCount, unavailableCount, skippedCount atomic.Int64
}

func newBurstCommand() *cobra.Command {
	b := &burstBenchmark{}
	command := &cobra.Command{
		Use:   "burst",
		Short: "Multiply one tenant's rate, with and without a limit, and measure a quiet tenant",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return b.run(func() error { return b.measureRuns(command.Context()) })
		},
	}
	flags := command.Flags()
	b.register(flags)
	flags.Float64Var(&b.factor, "factor", 20, "rate of the bursting tenant, as a multiple of the 1/100 load")
	flags.Float64SliceVar(&b.limitFactors, "limits", []float64{0, 2}, "its configured limits to measure, as multiples of the 1/100 load; 0 is none")
	flags.DurationVar(&b.phaseDuration, "duration", 20*time.Second, "length of the normal phase and of the burst")
	flags.IntVar(&b.repeatCount, "repeats", 3, "runs per configuration")
	return command
}

func (b *burstBenchmark) measureRuns(ctx context.Context) (err error) {
	for _, signal := range model.Signals {
		if b.corpora[signal], err = generateCorpus(ctx, 1, overloadCorpusDuration, signal); err != nil {
			return err
		}
		for _, request := range b.corpora[signal].requests {
			b.bytesPerSecond += float64(request.payloadBytes) / overloadCorpusDuration.Seconds()
		}
	}
	fmt.Println("| Limit | Quiet p99 before, ms | Quiet p99 during, ms | Quiet refused | Burst stored, x normal | Burst 429 | Burst 503 | Not sent | Peak RSS, MiB |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|")
	for range b.repeatCount {
		for _, limitFactor := range b.limitFactors {
			directory := filepath.Join(b.workDirectory, "cluster")
			err = b.writeConfiguration(fmt.Sprintf("tenants: {bursting: {ingest_bytes_per_second: %.0f}}", limitFactor*b.bytesPerSecond))
			if err == nil {
				err = b.withCluster(ctx, directory, func(cluster *localCluster) error { return b.measureRun(ctx, cluster, limitFactor) })
			}
			if err == nil {
				err = os.RemoveAll(directory)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *burstBenchmark) measureRun(ctx context.Context, cluster *localCluster, limitFactor float64) error {
	var loads [2]tenantLoad
	for index, tenant := range []string{"quiet", "bursting"} {
		connection, err := client.New(client.Options{URLs: cluster.ListURLs(), Tenant: tenant, RetryTimeout: -1, MaxConnectionsPerNode: maxBurstInFlight})
		if err != nil {
			return err
		}
		defer connection.Close()
		loads[index].connection = connection
	}
	var quiet, bursting [2]loadOutcome // Before and during the burst.
	for phase, factor := range []float64{1, b.factor} {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return b.sendLoad(ctx, &loads[0], 1, &quiet[phase]) })
		group.Go(func() error { return b.sendLoad(ctx, &loads[1], factor, &bursting[phase]) })
		if err := group.Wait(); err != nil {
			return err
		}
	}
	limit, during := "none", &bursting[1]
	if limitFactor > 0 {
		limit = fmt.Sprint(limitFactor, "x")
	}
	refusedCount := quiet[1].rateLimitedCount.Load() + quiet[1].unavailableCount.Load()
	fmt.Printf("| %s | %.1f | %.1f | %d | %.1f | %d | %d | %d | %d |\n", limit,
		quiet[0].latencies.Summarize().P99Milliseconds, quiet[1].latencies.Summarize().P99Milliseconds, refusedCount,
		float64(during.storedBytes.Load())/b.phaseDuration.Seconds()/b.bytesPerSecond,
		during.rateLimitedCount.Load(), during.unavailableCount.Load(), during.skippedCount.Load(), cluster.getPeakMemoryBytes()>>20)
	for index := range loads {
		connection, err := client.New(client.Options{URLs: cluster.ListURLs(), Tenant: []string{"quiet", "bursting"}[index], RetryTimeout: retryTimeout})
		for _, signal := range model.Signals {
			if load := &loads[index]; err == nil {
				err = verifyRecordCount(ctx, connection, client.Signal(signal.String()), load.minRowCounts[signal].Load(), load.maxRowCounts[signal].Load())
			}
		}
		if err != nil {
			return err
		}
		connection.Close()
	}
	return nil
}

// sendLoad sends factor times the normal rate for one phase. It skips a batch while maxBurstInFlight are unanswered.
func (b *burstBenchmark) sendLoad(ctx context.Context, load *tenantLoad, factor float64, outcome *loadOutcome) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxBurstInFlight)
	startTime, startCounts := time.Now(), load.sentCounts
	for elapsed := time.Duration(0); elapsed < b.phaseDuration && sleep(ctx, pacingInterval) == nil; elapsed = time.Since(startTime) {
		for signal, input := range b.corpora {
			dueCount := startCounts[signal] + int(factor*float64(len(input.requests))*elapsed.Seconds()/overloadCorpusDuration.Seconds())
			for ; load.sentCounts[signal] < dueCount; load.sentCounts[signal]++ {
				number := load.sentCounts[signal]
				request := input.requests[number%len(input.requests)]
				if !requests.TryGo(func() error { return load.sendBatch(ctx, model.Signal(signal), number, request, outcome) }) {
					outcome.skippedCount.Add(1)
				}
			}
		}
	}
	return requests.Wait()
}

// sendBatch returns an error for any response other than an acknowledgement or a retryable refusal.
func (l *tenantLoad) sendBatch(ctx context.Context, signal model.Signal, number int, request *corpusRequest, outcome *loadOutcome) error {
	startTime := time.Now()
	_, err := l.connection.SendBatch(ctx, client.Batch{
		StreamKey: client.StreamKey{Signal: client.Signal(signal.String()), Source: request.source},
		Payload:   client.Payload{Body: request.body, Encoding: "zstd"}, ID: fmt.Sprint(number),
	})
	switch {
	case err == nil:
		outcome.latencies.Record(time.Since(startTime))
		outcome.storedBytes.Add(int64(request.payloadBytes))
		l.minRowCounts[signal].Add(int64(request.recordCount))
	case client.HasStatus(err, http.StatusTooManyRequests):
		outcome.rateLimitedCount.Add(1)
		return nil
	case client.HasStatus(err, http.StatusServiceUnavailable):
		outcome.unavailableCount.Add(1)
	default:
		return err
	}
	l.maxRowCounts[signal].Add(int64(request.recordCount))
	return nil
}
