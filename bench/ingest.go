package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	ingestProfileDuration  = 5 * time.Second
	defaultConnectionCount = 32
)

// ingestBenchmark replays one signal at a time into an empty store at full speed.
type ingestBenchmark struct {
	launcher
	peers           peerExecutables
	corpusDirectory string
	signalNames     []string
	protocolNames   []string
	seed            uint64
	duration        time.Duration
	connectionCount int
	repeatCount     int

	rows []*ingestRow
}

// ingestRow is the runs of one store, signal and protocol.
type ingestRow struct {
	Name string      `json:"name"`
	Runs []ingestRun `json:"runs"`
}

type ingestRun struct {
	RecordCount int64 `json:"record_count"`
	// CPUSecondsPerMillion is that of all nodes until the end of compaction, or of a peer until its merges have
	// settled.
	CPUSecondsPerMillion float64 `json:"cpu_seconds_per_million"`
	// Until the last acknowledgement.
	ReplayCPUSecondsPerMillion float64                `json:"replay_cpu_seconds_per_million"`
	BytesPerRecord             float64                `json:"bytes_per_record"` // One copy, with the indexes.
	RecordsPerSecond           float64                `json:"records_per_second"`
	Acknowledgement            loadgen.LatencySummary `json:"acknowledgement"`
	PeakMemoryBytes            uint64                 `json:"peak_memory_bytes"` // Of the largest process.
}

func newIngestCommand() *cobra.Command {
	b := &ingestBenchmark{}
	command := &cobra.Command{
		Use:   "ingest",
		Short: "Measure the CPU time and stored bytes per record, beside the peers if they are given",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer b.printResults()
			return b.run(func() error {
				for _, name := range b.signalNames {
					if err := b.measureSignal(command.Context(), name); err != nil {
						return fmt.Errorf("%s: %w", name, err)
					}
				}
				return writeJSONFile(b.outputFile, b.rows)
			})
		},
	}
	flags := command.Flags()
	b.register(flags)
	b.peers.register(flags)
	flags.StringVar(&b.corpusDirectory,
		"corpus", "", "directory with metrics.otlp, traces.otlp and logs.otlp (default: the simulated fleet)")
	flags.StringSliceVar(&b.signalNames, "signals", []string{"metrics", "traces", "logs"}, "signals to measure")
	flags.StringSliceVar(&b.protocolNames, "protocols", []string{string(protocolProtobuf)},
		"any of protobuf, json, grpc, remote-write")
	flags.Uint64Var(&b.seed, "seed", 1, "seed of the simulated fleet")
	flags.DurationVar(&b.duration, "duration", 10*time.Minute, "length of the simulated data")
	flags.IntVar(&b.connectionCount, "connections", defaultConnectionCount, "requests in flight")
	flags.IntVar(&b.repeatCount, "repeats", 3, "runs per row")
	return command
}

func (b *ingestBenchmark) printResults() {
	fmt.Println("| Run | CPU-s per million | Until the last ack | Bytes per record | Thousand records/s | Ack p99, " +
		"ms | Peak RSS, MiB |")
	fmt.Println("|---|---|---|---|---|---|---|")
	for _, row := range b.rows {
		fmt.Printf("| %s | %s | %s | %s | %s | %s | %s |\n", row.Name,
			formatRuns(row.Runs, "%.2f", func(r ingestRun) float64 { return r.CPUSecondsPerMillion }),
			formatRuns(row.Runs, "%.2f", func(r ingestRun) float64 { return r.ReplayCPUSecondsPerMillion }),
			formatRuns(row.Runs, "%.2f", func(r ingestRun) float64 { return r.BytesPerRecord }),
			formatRuns(row.Runs, "%.0f", func(r ingestRun) float64 { return r.RecordsPerSecond / 1000 }),
			formatRuns(row.Runs, "%.0f", func(r ingestRun) float64 { return r.Acknowledgement.P99Milliseconds }),
			formatRuns(row.Runs, "%.0f", func(r ingestRun) float64 { return float64(r.PeakMemoryBytes >> 20) }))
	}
}

func (b *ingestBenchmark) measureSignal(ctx context.Context, signalName string) error {
	signal, err := model.ParseSignal(signalName)
	if err != nil {
		return err
	}
	var input *corpus
	if b.corpusDirectory != "" {
		input, err = readCorpus(b.corpusDirectory, signal)
	} else {
		input, err = generateCorpus(ctx, b.seed, b.duration, signal)
	}
	for index := 0; index < len(b.protocolNames) && err == nil; index++ {
		format := protocol(b.protocolNames[index])
		if protocolHeaders[format] == nil {
			return fmt.Errorf("protocol=%q is not one of protobuf, json, grpc, remote-write", format)
		}
		if format != protocolRemoteWrite || signal == model.Metrics {
			err = b.measureProtocol(ctx, signal, format, input)
		}
	}
	return err
}

// measureProtocol alternates between epochstore and the peer.
func (b *ingestBenchmark) measureProtocol(
	ctx context.Context, signal model.Signal, format protocol, input *corpus,
) error {
	input, err := convertCorpus(input, format, signal)
	ownRow := &ingestRow{Name: fmt.Sprint(signal, ", ", format)}
	peerRow := &ingestRow{Name: fmt.Sprint(signal, ", ", format, ", peer")}
	hasPeer := b.peers[signal] != "" && (format == protocolProtobuf || format == protocolRemoteWrite)
	b.rows = append(b.rows, ownRow)
	if hasPeer {
		b.rows = append(b.rows, peerRow)
	}
	for index := 0; index < b.repeatCount && err == nil; index++ {
		directory := filepath.Join(b.workDirectory, fmt.Sprint(signal, "-", format, "-", index))
		err = b.withCluster(ctx, directory, func(cluster *localCluster) error {
			return ownRow.addRun(b.measureCluster(ctx, cluster, signal, format, input))
		})
		if err == nil && !b.shouldKeep {
			err = os.RemoveAll(directory)
		}
		if err == nil && hasPeer {
			err = b.withPeer(ctx, b.peers[signal], signal, func(server *peer) error {
				return peerRow.addRun(b.measurePeer(ctx, server, format, input))
			})
		}
	}
	return err
}

func (r *ingestRow) addRun(run ingestRun, err error) error {
	if err == nil {
		log.Printf("%s: %.2f CPU-s per million, %.2f bytes per record",
			r.Name, run.CPUSecondsPerMillion, run.BytesPerRecord)
		r.Runs = append(r.Runs, run)
	}
	return err
}

// measureReplay sends input to urls, calls settle, and returns every figure but the stored bytes.
func (b *ingestBenchmark) measureReplay(ctx context.Context, input *corpus, format protocol, urls []string, settle func(
	context.Context,
) error,
	processes ...*devcluster.Process,
) (run ingestRun, err error) {
	run.RecordCount = input.recordCount
	startCPUSeconds, startTime := getCPUSeconds(processes...), time.Now()
	getCPUSecondsPerMillion := func() float64 {
		return (getCPUSeconds(processes...) - startCPUSeconds) * 1e6 / float64(run.RecordCount)
	}
	run.Acknowledgement, err = replayCorpus(ctx, input, format, urls, b.connectionCount)
	if err != nil {
		return run, err
	}
	run.RecordsPerSecond, run.ReplayCPUSecondsPerMillion = float64(run.RecordCount)/time.Since(startTime).Seconds(),
		getCPUSecondsPerMillion()
	err = settle(ctx)
	run.CPUSecondsPerMillion, run.PeakMemoryBytes = getCPUSecondsPerMillion(), getPeakMemoryBytes(processes...)
	return run, err
}

func (b *ingestBenchmark) measureCluster(
	ctx context.Context, cluster *localCluster, signal model.Signal, format protocol, input *corpus,
) (ingestRun, error) {
	defer b.startProfiles(ctx, client.Options{URLs: cluster.ListURLs()}, fmt.Sprint("ingest-", signal, "-", format),
		ingestProfileDuration)()
	run, err := b.measureReplay(ctx, input, format, cluster.listIngestURLs(format, signal),
		cluster.client.Compact, cluster.Nodes...)
	if err != nil {
		return run, err
	}
	storedBytes, err := cluster.getStoredBytes(ctx)
	if err != nil {
		return run, err
	}
	run.BytesPerRecord = float64(storedBytes) / float64(run.RecordCount)
	storedCount, err := cluster.client.CountRecords(ctx, client.QueryRequest{Signal: client.Signal(signal.String())})
	if err == nil && storedCount != input.rowCount.Load() {
		err = fmt.Errorf("stored_count=%d differs from sent_count=%d", storedCount, input.rowCount.Load())
	}
	return run, err
}

// measurePeer does not count the CPU time of the final merge.
func (b *ingestBenchmark) measurePeer(
	ctx context.Context, server *peer, format protocol, input *corpus,
) (ingestRun, error) {
	run, err := b.measureReplay(ctx, input, format, []string{server.getIngestURL(format)}, server.flush, server.Process)
	if err == nil {
		err = server.compact(ctx)
	}
	if err != nil {
		return run, err
	}
	storedBytes, err := server.getStoredBytes()
	run.BytesPerRecord = float64(storedBytes) / float64(run.RecordCount)
	return run, err
}

// getStoredBytes returns the size of one copy of the parts and batch indexes.
func (c *localCluster) getStoredBytes(ctx context.Context) (int64, error) {
	status, err := c.client.GetStatus(ctx)
	storedBytes := status.BatchIndexes.Bytes
	for _, usage := range status.Tiers {
		storedBytes += usage.Bytes
	}
	return storedBytes, err
}
