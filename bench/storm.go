package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// overloadCorpusDuration is the simulated time whose requests the overload benchmarks send repeatedly.
	overloadCorpusDuration = 10 * time.Second
	stormRetryTimeout      = 5 * time.Minute
)

// stormBenchmark restarts a node while all sources send, and then makes every source resend everything at once.
type stormBenchmark struct {
	launcher
	sourceCount     int
	connectionCount int
	memoryMebibytes int

	requests    []*corpusRequest
	connection  *client.Client
	retryCount  atomic.Int64
	storedCount atomic.Int64 // Of the records in the batches that were sent for the first time.
	sentCount   atomic.Int64 // Of acknowledged requests.
	latencies   loadgen.LatencyRecorder
}

func newStormCommand() *cobra.Command {
	b := &stormBenchmark{}
	command := &cobra.Command{
		Use:   "storm",
		Short: "Restart a node and make all sources resend; check for duplicates and the memory budget",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return b.run(func() error { return b.prepare(command.Context()) })
		},
	}
	flags := command.Flags()
	b.register(flags)
	flags.IntVar(&b.sourceCount, "sources", 60_000, "sources, each with one request in flight")
	flags.IntVar(&b.connectionCount, "connections", 3000,
		"connections per node; all nodes together must stay below ulimit -n")
	flags.IntVar(&b.memoryMebibytes, "memory-mib", 1024, "node.memory_bytes in MiB, unless --config is given")
	return command
}

// writeConfiguration sets the configuration of the nodes, unless the user has given a file.
func (l *launcher) writeConfiguration(text string) error {
	if l.options.ConfigFile != "" && filepath.Dir(l.options.ConfigFile) != l.workDirectory {
		return nil
	}
	l.options.ConfigFile = filepath.Join(l.workDirectory, "config.yaml")
	return os.WriteFile(l.options.ConfigFile, []byte(text), 0o644)
}

func (b *stormBenchmark) prepare(ctx context.Context) error {
	input, err := generateCorpus(ctx, 1, overloadCorpusDuration, model.Traces)
	if err != nil {
		return err
	}
	b.requests = input.requests
	if err := b.writeConfiguration(fmt.Sprintf("node: {memory_bytes: %dMiB}", b.memoryMebibytes)); err != nil {
		return err
	}
	return b.withCluster(ctx, filepath.Join(b.workDirectory, "cluster"), func(cluster *localCluster) error {
		b.connection, err = client.New(client.Options{
			URLs: cluster.ListURLs(), MaxConnectionsPerNode: b.connectionCount, RetryTimeout: stormRetryTimeout,
			OnRetry: func(error) { b.retryCount.Add(1) },
		})
		if err != nil {
			return err
		}
		defer b.connection.Close()
		return b.measure(ctx, cluster)
	})
}

func (b *stormBenchmark) measure(ctx context.Context, cluster *localCluster) error {
	fmt.Println("| Phase | Batches | Seconds | Retried attempts | Until acknowledged | Peak RSS of a node, MiB |")
	fmt.Println("|---|---|---|---|---|---|")
	if err := b.runPhase(ctx, cluster, "First batch", 1, 1); err != nil {
		return err
	}
	phase, phaseContext := errgroup.WithContext(ctx)
	phase.Go(func() error {
		return b.runPhase(phaseContext, cluster, "Second batch, with a node killed and restarted", 2, 2)
	})
	for b.sentCount.Load() < int64(b.sourceCount*4/3) && admission.Sleep(phaseContext, 10*time.Millisecond) == nil {
	}
	peakBytes := cluster.getPeakMemoryBytes()
	cluster.Nodes[0].Kill()
	log.Printf("killed %s", cluster.Nodes[0].Name)
	phase.Go(func() error { return cluster.startStoppedNodes(phaseContext) })
	if err := phase.Wait(); err != nil {
		return err
	}
	if err := b.runPhase(ctx, cluster, "Both again, then a third", 1, 3); err != nil {
		return err
	}
	if err := verifyRecordCount(ctx, cluster.client, client.Signal(model.Traces.String()), b.storedCount.Load(),
		b.storedCount.Load()); err != nil {
		return err
	}
	fmt.Printf("\nAll %d records are stored once.\n", b.storedCount.Load())
	peakBytes = max(peakBytes, cluster.getPeakMemoryBytes())
	if peakBytes>>20 > uint64(b.memoryMebibytes) {
		return fmt.Errorf("a node had peak_rss_mib=%d, above memory_mib=%d", peakBytes>>20, b.memoryMebibytes)
	}
	return nil
}

// runPhase makes every source send its batches firstNumber to lastNumber. All but the last were acknowledged before.
func (b *stormBenchmark) runPhase(
	ctx context.Context, cluster *localCluster, name string, firstNumber, lastNumber int,
) error {
	b.latencies = loadgen.LatencyRecorder{}
	startTime, startRetryCount := time.Now(), b.retryCount.Load()
	sources, ctx := errgroup.WithContext(ctx)
	for source := range b.sourceCount {
		sources.Go(func() error {
			for number := firstNumber; number <= lastNumber; number++ {
				if err := b.sendBatch(ctx, source, number, number < lastNumber); err != nil {
					return fmt.Errorf("source=%d batch=%d: %w", source, number, err)
				}
			}
			return nil
		})
	}
	if err := sources.Wait(); err != nil {
		return err
	}
	fmt.Printf("| %s | %d | %.1f | %d | %s | %d |\n", name, b.sourceCount*(lastNumber-firstNumber+1),
		time.Since(startTime).Seconds(),
		b.retryCount.Load()-startRetryCount, b.latencies.Summarize(), cluster.getPeakMemoryBytes()>>20)
	return nil
}

// sendBatch uses a sequence number, an opaque ID or the payload hash, for a third of the sources each.
func (b *stormBenchmark) sendBatch(ctx context.Context, source, number int, isResend bool) error {
	request := b.requests[(source+number)%len(b.requests)]
	batch := client.Batch{
		StreamKey: client.StreamKey{Signal: client.Signal(model.Traces.String()), Source: fmt.Sprint("host-", source)},
		Payload:   client.Payload{Body: request.body, Encoding: "zstd"},
	}
	switch source % 3 {
	case 0:
		batch.Sequence = uint64(number)
	case 1:
		batch.ID = fmt.Sprint("batch-", number)
	}
	startTime := time.Now()
	acknowledgement, err := b.connection.SendBatch(ctx, batch)
	if err != nil {
		return err
	}
	if acknowledgement.Sequence != uint64(number) || (isResend && !acknowledgement.IsDuplicate) {
		return fmt.Errorf("got acknowledgement=%+v with is_resend=%t", acknowledgement, isResend)
	}
	b.latencies.Record(time.Since(startTime))
	b.sentCount.Add(1)
	if !isResend {
		b.storedCount.Add(int64(request.recordCount))
	}
	return nil
}

// verifyRecordCount flushes the cluster and checks the number of records of the client's tenant.
func verifyRecordCount(
	ctx context.Context, connection *client.Client, signal client.Signal, minCount, maxCount int64,
) error {
	if err := connection.Compact(ctx); err != nil {
		return err
	}
	count, err := connection.CountRecords(ctx, client.QueryRequest{Signal: signal})
	if err == nil && (count < minCount || count > maxCount) {
		err = fmt.Errorf("signal=%s has record_count=%d, expected %d to %d", signal, count, minCount, maxCount)
	}
	return err
}
