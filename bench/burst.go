package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
)

// The indexes of burstTenants.
const (
	quietIndex = iota
	burstingIndex
)

var burstTenants = [...]string{quietIndex: "quiet", burstingIndex: "bursting"}

// phaseResults has the result of each of burstTenants.
type phaseResults [len(burstTenants)]senderResult

// burstBenchmark runs two tenants at the 1/100 load, and multiplies the rate of one.
type burstBenchmark struct {
	launcher
	factor        float64
	limitFactors  []float64
	phaseDuration time.Duration
	repeatCount   int
	senderCPUList string

	senders [len(burstTenants)]*senderProcess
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
	if b.cpuList != "" {
		b.senderCPUList = fmt.Sprintf("%d-%d", pinnedCoreCount, runtime.NumCPU()-1)
	}
	flags.StringVar(&b.senderCPUList, "sender-cpus", b.senderCPUList,
		"CPU list for taskset, shared by both senders; empty disables pinning")
	flags.Float64Var(&b.factor, "factor", 20, "rate of the bursting tenant, as a multiple of the 1/100 load")
	flags.Float64SliceVar(&b.limitFactors, "limits", []float64{0, 2},
		"its configured limits to measure, as multiples of the 1/100 load; 0 is none")
	flags.DurationVar(&b.phaseDuration, "duration", 20*time.Second, "length of the normal phase and of the burst")
	flags.IntVar(&b.repeatCount, "repeats", 3, "runs per configuration")
	return command
}

func (b *burstBenchmark) measureRuns(ctx context.Context) (err error) {
	for index := range b.senders {
		b.senders[index], err = startSender(ctx, b.senderCPUList)
		if err != nil {
			return err
		}
		defer b.senders[index].stop()
	}
	empty, err := b.runPhase(senderJob{}) // It waits for the corpora, and returns their rate.
	if err != nil {
		return err
	}
	fmt.Println("| Limit | Quiet p50 / p99 before, ms | During, ms | Quiet refused | Burst stored, x normal | Burst " +
		"429 | Burst 503 | Not sent | Cores | Peak RSS, MiB |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|")
	for range b.repeatCount {
		for _, limitFactor := range b.limitFactors {
			directory := filepath.Join(b.workDirectory, "cluster")
			err = b.writeConfiguration(fmt.Sprintf("tenants: {bursting: {ingest_bytes_per_second: %.0f}}",
				limitFactor*empty[burstingIndex].BytesPerSecond))
			if err == nil {
				err = b.withCluster(ctx, directory, func(cluster *localCluster) error {
					return b.measureRun(ctx, cluster, limitFactor)
				})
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

// runPhase runs job for the bursting tenant, and at factor 1 for the quiet one.
func (b *burstBenchmark) runPhase(job senderJob) (results phaseResults, err error) {
	var group errgroup.Group
	for index, tenant := range burstTenants {
		tenantJob := job
		tenantJob.Tenant = tenant
		if index == quietIndex {
			tenantJob.Factor = 1
		}
		group.Go(func() (err error) {
			results[index], err = b.senders[index].runJob(tenantJob)
			return err
		})
	}
	err = group.Wait()
	return results, err
}

func (b *burstBenchmark) measureRun(ctx context.Context, cluster *localCluster, limitFactor float64) error {
	before, err := b.runPhase(senderJob{URLs: cluster.ListURLs(), Factor: 1, Duration: b.phaseDuration})
	if err != nil {
		return err
	}
	defer b.startProfiles(ctx, client.Options{URLs: cluster.ListURLs()}, "burst", b.phaseDuration)()
	startCPUSeconds := cluster.getCPUSeconds()
	during, err := b.runPhase(senderJob{Factor: b.factor, Duration: b.phaseDuration})
	if err != nil {
		return err
	}
	limit, quiet, bursting := "none", &during[quietIndex], &during[burstingIndex]
	if limitFactor > 0 {
		limit = fmt.Sprint(limitFactor, "x")
	}
	log.Printf("the quiet tenant's highest latency in each second of the burst, ms: %.0f", quiet.SecondMaxMilliseconds)
	fmt.Printf("| %s | %.1f / %.1f | %.1f / %.1f | %d | %.1f | %d | %d | %d | %.1f | %d |\n", limit,
		before[quietIndex].Latency.P50Milliseconds, before[quietIndex].Latency.P99Milliseconds,
		quiet.Latency.P50Milliseconds, quiet.Latency.P99Milliseconds, quiet.RateLimitedCount+quiet.UnavailableCount,
		float64(bursting.StoredBytes)/b.phaseDuration.Seconds()/bursting.BytesPerSecond,
		bursting.RateLimitedCount, bursting.UnavailableCount, bursting.SkippedCount,
		(cluster.getCPUSeconds()-startCPUSeconds)/b.phaseDuration.Seconds(), cluster.getPeakMemoryBytes()>>20)
	for index, tenant := range burstTenants {
		if err := verifyTenantCounts(ctx, cluster, tenant, &before[index], &during[index]); err != nil {
			return fmt.Errorf("tenant=%q: %w", tenant, err)
		}
	}
	return nil
}

func verifyTenantCounts(ctx context.Context, cluster *localCluster, tenant string, before, during *senderResult) error {
	connection, err := client.New(client.Options{URLs: cluster.ListURLs(), Tenant: tenant, RetryTimeout: retryTimeout})
	if err != nil {
		return err
	}
	defer connection.Close()
	for _, signal := range model.Signals {
		minCount := before.MinRowCounts[signal] + during.MinRowCounts[signal]
		maxCount := before.MaxRowCounts[signal] + during.MaxRowCounts[signal]
		if err := verifyRecordCount(ctx, connection, client.Signal(signal.String()), minCount, maxCount); err != nil {
			return err
		}
	}
	return nil
}
