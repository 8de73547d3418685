// Command writepath compares the cost of ingest of several builds. It runs one local cluster for each, and sends all of
// them the same batches at the same time, so that a noisy machine affects them alike.
//
//	writepath [flags] BASELINE_EXECUTABLE OTHER_EXECUTABLE...
//
// A warm-up and its compaction precede the measured load and its compaction. docs/benchmarks.md describes the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/loadgen"
)

var (
	directory      = flag.String("directory", "", "parent of the data directories, on a disk; default: the temporary one")
	configFile     = flag.String("config", "", "YAML configuration of the nodes")
	environment    = flag.String("environment", "GOMAXPROCS=4", "space-separated variables of the nodes")
	nodeCount      = flag.Int("nodes", 5, "number of nodes of each cluster, in three zones")
	shardCount     = flag.Int("shards", 10, "number of shards")
	memoryBytes    = flag.Int64("memory-bytes", 3<<30, "memory budget of each node")
	scale          = flag.Float64("scale", 1.0/32, "fraction of the full fleet")
	warmupDuration = flag.Duration("warmup", 15*time.Second, "unmeasured load")
	loadDuration   = flag.Duration("duration", 60*time.Second, "measured load")
	pauseDuration  = flag.Duration("pause", 0, "time for which the last node is stopped in each second of the load")
)

// minPrintedValue omits the RPC methods with few bytes.
const minPrintedValue = 5

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runBenchmark(ctx, flag.Args())
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context, executables []string) error {
	if len(executables) == 0 {
		return errors.New("name at least one epochstore executable")
	}
	warmupBatches, loadBatches, err := generateBatches(ctx)
	if err != nil {
		return err
	}
	parent, err := os.MkdirTemp(*directory, "writepath")
	if err != nil {
		return err
	}
	defer os.RemoveAll(parent)
	clusters := make([]*cluster, len(executables))
	for index, executable := range executables {
		if clusters[index], err = startCluster(ctx, executable, filepath.Join(parent, fmt.Sprint(index))); err != nil {
			return fmt.Errorf("start executable=%s: %w", executable, err)
		}
		defer clusters[index].Stop()
	}
	if _, err := measureClusters(ctx, clusters, warmupBatches); err != nil {
		return err
	}
	results, err := measureClusters(ctx, clusters, loadBatches)
	if err != nil {
		return err
	}
	for index, c := range clusters {
		if err := c.checkRecordCount(ctx); err != nil {
			return fmt.Errorf("executable=%s: %w", executables[index], err)
		}
	}
	return printResults(executables, results)
}

func measureClusters(ctx context.Context, clusters []*cluster, batches []loadgen.Batch) ([]counters, error) {
	results := make([]counters, len(clusters))
	group, ctx := errgroup.WithContext(ctx)
	for index, c := range clusters {
		group.Go(func() (err error) {
			results[index], err = c.measureLoad(ctx, batches)
			return err
		})
	}
	return results, group.Wait()
}

// printResults prints each value, and its ratio to that of the first executable.
func printResults(executables []string, results []counters) error {
	names := counters{}
	for _, result := range results {
		maps.Copy(names, result)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, executable := range executables {
		fmt.Fprintf(table, "\t%s\t", filepath.Base(executable))
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if !slices.ContainsFunc(results, func(result counters) bool { return result[name] >= minPrintedValue }) {
			continue
		}
		fmt.Fprintf(table, "\n%s", name)
		for _, result := range results {
			fmt.Fprintf(table, "\t%.1f\t", result[name])
			if baseline := results[0][name]; baseline > 0 {
				fmt.Fprintf(table, "%.3f", result[name]/baseline)
			}
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}
