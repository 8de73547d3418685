package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const ingestProfileDuration = 5 * time.Second

// ingestBenchmark replays one signal at a time into an empty cluster at full speed.
type ingestBenchmark struct {
	launcher
	corpusDirectory string
	signalNames     []string
	seed            uint64
	duration        time.Duration
	connectionCount int
	repeatCount     int
}

type ingestRun struct {
	RecordCount int64 `json:"record_count"`
	// CPUSecondsPerMillion is that of all nodes, from the first request to the end of compaction.
	CPUSecondsPerMillion       float64                `json:"cpu_seconds_per_million"`
	ReplayCPUSecondsPerMillion float64                `json:"replay_cpu_seconds_per_million"` // Until the last acknowledgement.
	BytesPerRecord             float64                `json:"bytes_per_record"`               // One copy, with the batch indexes.
	RecordsPerSecond           float64                `json:"records_per_second"`
	Acknowledgement            loadgen.LatencySummary `json:"acknowledgement"`
	PeakMemoryBytes            uint64                 `json:"peak_memory_bytes"` // Of the largest node.
}

func newIngestCommand() *cobra.Command {
	b := &ingestBenchmark{}
	command := &cobra.Command{
		Use:   "ingest",
		Short: "Measure the CPU time and stored bytes per record",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return b.run(func() error { return b.measureSignals(command.Context()) })
		},
	}
	flags := command.Flags()
	b.register(flags)
	flags.StringVar(&b.corpusDirectory, "corpus", "", "directory with metrics.otlp, traces.otlp and logs.otlp (default: the simulated fleet)")
	flags.StringSliceVar(&b.signalNames, "signals", []string{"metrics", "traces", "logs"}, "signals to measure")
	flags.Uint64Var(&b.seed, "seed", 1, "seed of the simulated fleet")
	flags.DurationVar(&b.duration, "duration", 10*time.Minute, "length of the simulated data")
	flags.IntVar(&b.connectionCount, "connections", 32, "requests in flight")
	flags.IntVar(&b.repeatCount, "repeats", 3, "runs per signal")
	return command
}

func (b *ingestBenchmark) measureSignals(ctx context.Context) error {
	results := map[string][]ingestRun{}
	for _, name := range b.signalNames {
		signal, err := model.ParseSignal(name)
		if err != nil {
			return err
		}
		if results[name], err = b.measureSignal(ctx, signal); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	fmt.Println("| Signal | CPU-s per million | Of that, until the last acknowledgement | Bytes per record | Thousand records/s | Ack p99, ms | Peak RSS of a node, MiB |")
	fmt.Println("|---|---|---|---|---|---|---|")
	for _, name := range b.signalNames {
		runs := results[name]
		fmt.Printf("| %s | %s | %s | %s | %s | %s | %s |\n", name,
			formatRuns(runs, "%.2f", func(r ingestRun) float64 { return r.CPUSecondsPerMillion }),
			formatRuns(runs, "%.2f", func(r ingestRun) float64 { return r.ReplayCPUSecondsPerMillion }),
			formatRuns(runs, "%.2f", func(r ingestRun) float64 { return r.BytesPerRecord }),
			formatRuns(runs, "%.0f", func(r ingestRun) float64 { return r.RecordsPerSecond / 1000 }),
			formatRuns(runs, "%.0f", func(r ingestRun) float64 { return r.Acknowledgement.P99Milliseconds }),
			formatRuns(runs, "%.0f", func(r ingestRun) float64 { return float64(r.PeakMemoryBytes >> 20) }))
	}
	return writeJSONFile(b.outputFile, results)
}

func (b *ingestBenchmark) measureSignal(ctx context.Context, signal model.Signal) (runs []ingestRun, err error) {
	var input *corpus
	if b.corpusDirectory != "" {
		input, err = readCorpus(b.corpusDirectory, signal)
	} else {
		input, err = generateCorpus(ctx, b.seed, b.duration, signal)
	}
	for index := 0; index < b.repeatCount && err == nil; index++ {
		directory := filepath.Join(b.workDirectory, fmt.Sprint(signal, "-", index))
		err = b.withCluster(ctx, directory, func(cluster *localCluster) error {
			run, err := b.measureRun(ctx, cluster, client.Signal(signal.String()), input)
			runs = append(runs, run)
			log.Printf("%s: %+v", signal, run)
			return err
		})
		if err == nil && !b.shouldKeep {
			err = os.RemoveAll(directory)
		}
	}
	return runs, err
}

func (b *ingestBenchmark) measureRun(ctx context.Context, cluster *localCluster, signal client.Signal, input *corpus) (run ingestRun, err error) {
	run.RecordCount = input.recordCount
	waitForProfiles := b.startProfiles(ctx, client.Options{URLs: cluster.ListURLs()}, "ingest-"+string(signal), ingestProfileDuration)
	defer waitForProfiles()
	startCPUSeconds, startTime := cluster.getCPUSeconds(), time.Now()
	getCPUSecondsPerMillion := func() float64 { return (cluster.getCPUSeconds() - startCPUSeconds) * 1e6 / float64(run.RecordCount) }
	if run.Acknowledgement, err = b.replay(ctx, cluster.client, signal, input); err != nil {
		return run, err
	}
	run.RecordsPerSecond, run.ReplayCPUSecondsPerMillion = float64(run.RecordCount)/time.Since(startTime).Seconds(), getCPUSecondsPerMillion()
	if err := cluster.client.Compact(ctx); err != nil {
		return run, err
	}
	run.CPUSecondsPerMillion, run.PeakMemoryBytes = getCPUSecondsPerMillion(), cluster.getPeakMemoryBytes()
	status, err := cluster.client.GetStatus(ctx)
	if err != nil {
		return run, err
	}
	storedBytes := status.BatchIndexes.Bytes
	for _, usage := range status.Tiers {
		storedBytes += usage.Bytes
	}
	run.BytesPerRecord = float64(storedBytes) / float64(run.RecordCount)
	storedCount, err := cluster.client.CountRecords(ctx, client.QueryRequest{Signal: signal})
	if err == nil && storedCount != input.rowCount.Load() {
		err = fmt.Errorf("stored_count=%d differs from sent_count=%d", storedCount, input.rowCount.Load())
	}
	return run, err
}

// replay sends each source's requests in order, with no header but X-Source-Id, to nodes in rotation.
func (b *ingestBenchmark) replay(ctx context.Context, connection *client.Client, signal client.Signal, input *corpus) (loadgen.LatencySummary, error) {
	queues := make([][]*corpusRequest, b.connectionCount)
	for _, request := range input.requests {
		index := xxh3.HashString(request.source) % uint64(len(queues))
		queues[index] = append(queues[index], request)
	}
	var latencies loadgen.LatencyRecorder
	group, ctx := errgroup.WithContext(ctx)
	for _, queue := range queues {
		group.Go(func() error {
			for _, request := range queue {
				startTime := time.Now()
				if _, err := connection.SendBatch(ctx, client.Batch{
					StreamKey: client.StreamKey{Signal: signal, Source: request.source},
					Payload:   client.Payload{Body: request.body, Encoding: "zstd"},
				}); err != nil {
					return err
				}
				latencies.Record(time.Since(startTime))
			}
			return nil
		})
	}
	err := group.Wait()
	return latencies.Summarize(), err
}
