package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// steadyBenchmark sends the same real-time load to one or two clusters at once.
type steadyBenchmark struct {
	launcher
	load               steadyLoad
	baselineExecutable string
	usesTLS            bool
}

type steadyResult struct {
	Name            string                 `json:"name"`
	CPUSeconds      float64                `json:"cpu_seconds"` // Of all nodes, until the end of a compaction.
	StoredBytes     int64                  `json:"stored_bytes"`
	WrittenBytes    uint64                 `json:"written_bytes"` // To the disks of the nodes.
	Acknowledgement loadgen.LatencySummary `json:"acknowledgement"`
	PeakMemoryBytes uint64                 `json:"peak_memory_bytes"`
}

func newSteadyCommand() *cobra.Command {
	b := &steadyBenchmark{}
	command := &cobra.Command{
		Use:   "steady",
		Short: "Measure the cost of a real-time load, optionally beside another binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := b.load.validate(); err != nil {
				return err
			}
			return b.run(func() error { return b.startClusters(command.Context()) })
		},
	}
	flags := command.Flags()
	b.register(flags)
	b.load.register(flags)
	flags.StringVar(&b.baselineExecutable, "baseline-executable", "", "epochstore binary that gets the same load")
	flags.BoolVar(&b.usesTLS, "tls", false, "use TLS for senders and between nodes")
	command.MarkFlagsMutuallyExclusive("tls", "config")
	return command
}

func (b *steadyBenchmark) configureTLS() error {
	pair, err := devcluster.WriteKeyPair(b.workDirectory, time.Now().Add(b.load.duration+time.Hour))
	if err != nil {
		return err
	}
	b.options.ConfigFile = filepath.Join(b.workDirectory, "tls.yaml")
	return os.WriteFile(b.options.ConfigFile, fmt.Appendf(nil, "security:\n"+
		"  tls: {certificate_file: %[1]q, key_file: %[2]q}\n"+
		"  node_tls: {certificate_file: %[1]q, key_file: %[2]q, ca_file: %[1]q}\n",
		pair.CertificateFile, pair.KeyFile), 0o600)
}

func (b *steadyBenchmark) startClusters(ctx context.Context) error {
	if b.usesTLS {
		if err := b.configureTLS(); err != nil {
			return err
		}
	}
	return b.withCluster(ctx, filepath.Join(b.workDirectory, "candidate"), func(cluster *localCluster) error {
		candidate := b.load.newTarget("candidate", cluster)
		if b.baselineExecutable == "" {
			return b.measureTargets(ctx, candidate)
		}
		baseline := b.launcher
		baseline.options.Executable = b.baselineExecutable
		return baseline.withCluster(ctx, filepath.Join(b.workDirectory, "baseline"), func(cluster *localCluster) error {
			return b.measureTargets(ctx, candidate, b.load.newTarget("baseline", cluster))
		})
	})
}

func (b *steadyBenchmark) measureTargets(ctx context.Context, targets ...*steadyTarget) error {
	for _, target := range targets {
		options := client.Options{URLs: target.cluster.ListURLs(), TLSConfig: target.cluster.GetClientTLS()}
		defer b.startProfiles(ctx, options, "steady-"+target.name, b.load.duration)()
	}
	recordCount, err := b.load.send(ctx, targets)
	if err != nil {
		return err
	}
	log.Printf("sent %d records; compacting", recordCount)
	results := make([]steadyResult, len(targets))
	var group errgroup.Group
	for index, target := range targets {
		group.Go(func() (err error) {
			results[index], err = compactAndMeasure(ctx, target, recordCount)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	printSteadyResults(results, float64(recordCount))
	return writeJSONFile(b.outputFile, results)
}

func compactAndMeasure(ctx context.Context, target *steadyTarget, sentCount int64) (result steadyResult, err error) {
	cluster := target.cluster
	if err := cluster.client.Compact(ctx); err != nil {
		return result, err
	}
	result = steadyResult{
		Name: target.name, CPUSeconds: cluster.getCPUSeconds(), Acknowledgement: target.latencies.Summarize(),
		PeakMemoryBytes: cluster.getPeakMemoryBytes(),
	}
	for _, node := range cluster.Nodes {
		if process, err := procfs.NewProc(node.PID); err == nil {
			counters, _ := process.IO() // Zero on a system without these counters.
			result.WrittenBytes += counters.WriteBytes
		}
	}
	var storedCount int64
	for _, signal := range model.Signals {
		count, err := cluster.client.CountRecords(ctx, client.QueryRequest{Signal: client.Signal(signal.String())})
		if err != nil {
			return result, err
		}
		storedCount += count
	}
	if storedCount != sentCount {
		return result, fmt.Errorf("%s: stored_count=%d differs from sent_count=%d", target.name, storedCount, sentCount)
	}
	result.StoredBytes, err = cluster.getStoredBytes(ctx)
	return result, err
}

func printSteadyResults(results []steadyResult, recordCount float64) {
	fmt.Println("| Run | CPU-s per million | Stored bytes per record | Written bytes per record | Ack p99, ms | " +
		"Peak RSS, MiB |\n|---|---|---|---|---|---|")
	printRow := func(name string, figures [5]float64) {
		fmt.Printf("| %s | %.3f | %.3f | %.2f | %.2f | %.2f |\n",
			name, figures[0], figures[1], figures[2], figures[3], figures[4])
	}
	rows := make([][5]float64, len(results))
	for index, result := range results {
		rows[index] = [...]float64{
			result.CPUSeconds * 1e6 / recordCount, float64(result.StoredBytes) / recordCount,
			float64(result.WrittenBytes) / recordCount, result.Acknowledgement.P99Milliseconds,
			float64(result.PeakMemoryBytes >> 20),
		}
		printRow(result.Name, rows[index])
	}
	if len(rows) == 2 {
		for column := range rows[0] {
			rows[0][column] /= rows[1][column]
		}
		printRow("ratio", rows[0])
	}
}
