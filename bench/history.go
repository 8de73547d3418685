package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"net/url"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/objstore"
)

// historyHotAge is the default, which selects the default merge windows. All parts are older, and cold.
const historyHotAge = 6 * time.Hour

// historyBenchmark times PromQL over a long range, before and after the merges by hour and by day.
type historyBenchmark struct {
	launcher
	content                historyContent
	readsMinutes, isMerged bool
	runCount               int

	cluster *localCluster
	scraper *scraper
	results []historyResult
}

// historyResult is a query with empty caches, or all merges.
type historyResult struct {
	Layout          string  `json:"layout"`
	Name            string  `json:"name"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	WallSeconds     float64 `json:"wall_seconds"`
	ObjectReads     float64 `json:"object_reads"` // Zero before release 0.7.0, which has the metric.
	PeakMemoryBytes uint64  `json:"peak_memory_bytes"`
	Outcome         string  `json:"outcome"` // The hash of a query's result, which equal flags repeat, or its error.
}

func newHistoryCommand() *cobra.Command {
	b := &historyBenchmark{content: historyContent{end: time.Now().Add(-historyHotAge).Truncate(time.Hour)}}
	command := &cobra.Command{
		Use: "history", Short: "Time a service's SLO over metrics in parts of a minute, and after their merges",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return b.run(func() error { return b.startCluster(command.Context()) })
		},
	}
	flags := command.Flags()
	b.register(flags)
	flags.DurationVar(&b.content.duration, "duration", 30*24*time.Hour, "time that the metrics cover")
	flags.TimeVar(&b.content.end, "end", b.content.end, []string{time.RFC3339}, "their end, at least 6 hours ago")
	flags.IntVar(&b.content.serviceCount, "services", 1, "number of services; the queries read the first and largest")
	flags.IntVar(&b.content.hostCount, "hosts", 15, "number of hosts of the first service")
	flags.IntVar(&b.content.nameCount, "names", 1, "number of counters, each with 20 series per host")
	flags.IntVar(&b.runCount, "runs", 3, "runs of each query after the merges")
	flags.BoolVar(&b.readsMinutes, "read-minutes", true, "run the queries once before the merges")
	flags.BoolVar(&b.isMerged, "merge", true, "wait for the merges, which need release 0.7.0, and run the queries")
	return command
}

func (b *historyBenchmark) setMergeDelay(delay time.Duration) error {
	return b.writeConfiguration(fmt.Sprintf(
		"node: {memory_bytes: 12GiB}\ntiers: {hot: %s, warm: %[1]s, merge_delay: %s}", historyHotAge, delay))
}

func (b *historyBenchmark) startCluster(ctx context.Context) error {
	if c := b.content; c.duration < time.Hour || min(c.serviceCount, c.hostCount, c.nameCount) < 1 {
		return fmt.Errorf("--duration=%s must be at least 1h, and --services, --hosts and --names at least 1",
			c.duration)
	}
	if err := b.setMergeDelay(time.Hour); err != nil {
		return err
	}
	return b.withCluster(ctx, filepath.Join(b.workDirectory, "cluster"), func(cluster *localCluster) (err error) {
		b.cluster = cluster
		if b.scraper, err = newScraper(client.Options{URLs: cluster.ListURLs()}); err != nil {
			return err
		}
		if err := b.importParts(ctx); err != nil {
			return err
		}
		if err := b.waitUntilIdle(ctx); err != nil {
			return err
		}
		return b.measureLayouts(ctx)
	})
}

func (b *historyBenchmark) importParts(ctx context.Context) error {
	objects, err := objstore.New(objstore.Options{URL: b.cluster.ObjectStore.URL})
	if err != nil {
		return err
	}
	parts, err := b.content.storeParts(ctx, objects)
	if err != nil {
		return err
	}
	proposer, err := newCatalogProposer(b.cluster.Nodes[0].RPCAddress)
	if err != nil {
		return err
	}
	defer proposer.transport.Close()
	for _, command := range catalog.SplitImport(catalog.ImportCommand{SourceCluster: 1, Parts: parts}) {
		if _, err := proposer.commit(ctx, catalog.Command{Import: &command}); err != nil {
			return err
		}
	}
	log.Printf("imported %d parts of %d points and %d bytes each", len(parts), parts[0].Segments[0].RowCount,
		parts[len(parts)/2].SizeBytes)
	return nil
}

// waitUntilIdle waits for the rollups of the last 8 days, which the nodes build after an import.
func (b *historyBenchmark) waitUntilIdle(ctx context.Context) error {
	const interval, maxIdleCoresPerNode = 10 * time.Second, 0.1
	for {
		startCPUSeconds := b.cluster.getCPUSeconds()
		if err := admission.Sleep(ctx, interval); err != nil {
			return err
		}
		cores := (b.cluster.getCPUSeconds() - startCPUSeconds) / interval.Seconds()
		if cores < maxIdleCoresPerNode*float64(len(b.cluster.Nodes)) {
			return nil
		}
	}
}

func (b *historyBenchmark) measureLayouts(ctx context.Context) error {
	fmt.Print("| Layout | Operation | CPU, s | Wall, s | Object reads | Peak, GB | Outcome |\n" +
		"|---|---|---|---|---|---|---|\n")
	if b.readsMinutes {
		if err := b.measureQueries(ctx, "minutes"); err != nil {
			return err
		}
	}
	if b.isMerged {
		if err := b.setMergeDelay(time.Second); err != nil {
			return err
		}
		if err := b.measureOperation(ctx, "minutes", "merges", b.waitForMerges); err != nil {
			return err
		}
		for range b.runCount {
			if err := b.measureQueries(ctx, "merged"); err != nil {
				return err
			}
		}
	}
	return writeJSONFile(b.outputFile, b.results)
}

func (b *historyBenchmark) measureQueries(ctx context.Context, layout string) error {
	c := &b.content
	selectCounter := func(matcher string, window time.Duration) string {
		return fmt.Sprintf(`sum(rate(%s{job="service-0000"%s}[%.0fs]))`, formatHistoryName(0), matcher,
			window.Seconds())
	}
	for _, query := range []struct {
		name, expression string
		time             time.Time
	}{
		{"SLO ratio", selectCounter(`,code="500"`, c.duration) + " / " + selectCounter("", c.duration), c.end},
		{"15 minutes", selectCounter("", 15*time.Minute), c.end.Add(-c.duration / 2)},
	} {
		parameters := url.Values{"query": {query.expression}, "time": {fmt.Sprint(query.time.Unix())}}
		if err := b.measureOperation(ctx, layout, query.name, func(ctx context.Context) (string, error) {
			var response struct{ Data json.RawMessage }
			path := "/prometheus/api/v1/query?" + parameters.Encode()
			_, err := b.scraper.clients[0].Call(ctx, http.MethodGet, path, nil, &response)
			if err != nil {
				return err.Error(), ctx.Err() // Parts of a minute can exceed the timeout of a query.
			}
			return fmt.Sprintf("%016x", xxh3.Hash(response.Data)), nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// measureOperation restarts the nodes, which empties their caches.
func (b *historyBenchmark) measureOperation(
	ctx context.Context, layout, name string, run func(context.Context) (outcome string, _ error),
) (err error) {
	if err := b.cluster.restart(ctx); err != nil {
		return err
	}
	result, before := historyResult{Layout: layout, Name: name}, b.scrapeNodes(ctx)
	startTime, startCPUSeconds := time.Now(), b.cluster.getCPUSeconds()
	if result.Outcome, err = run(ctx); err != nil {
		return err
	}
	result.CPUSeconds, result.WallSeconds = b.cluster.getCPUSeconds()-startCPUSeconds, time.Since(startTime).Seconds()
	for _, period := range listNodePeriods(before, b.scrapeNodes(ctx)) {
		result.ObjectReads += period.getIncrease("epochstore_object_store_requests_total", "get")
	}
	result.PeakMemoryBytes = b.cluster.getPeakMemoryBytes()
	b.results = append(b.results, result)
	fmt.Printf("| %s | %s | %.2f | %.2f | %.0f | %.1f | %s |\n", layout, name, result.CPUSeconds, result.WallSeconds,
		result.ObjectReads, float64(result.PeakMemoryBytes)/1e9, result.Outcome)
	return nil
}

func (b *historyBenchmark) scrapeNodes(ctx context.Context) clusterSample {
	return b.scraper.scrapeNodes(ctx, allMetricsPath, roundScrapeTimeout)
}

// waitForMerges returns the size of the outputs of both stages.
func (b *historyBenchmark) waitForMerges(ctx context.Context) (string, error) {
	for {
		sample := b.scrapeNodes(ctx)
		sumStages := func(name string) (hourBytes, dayBytes float64) {
			for _, node := range sample {
				hourBytes += node.values[metricKey{name, "metric_hour"}]
				dayBytes += node.values[metricKey{name, "metric_day"}]
			}
			return hourBytes, dayBytes
		}
		hourBytes, dayBytes := sumStages("epochstore_tier_rewritten_bytes_total")
		hourBacklog, dayBacklog := sumStages("epochstore_tier_backlog_bytes")
		if hourBytes > 0 && hourBacklog+dayBacklog == 0 {
			return fmt.Sprintf("%.1f MB by hour, %.1f MB by day", hourBytes/1e6, dayBytes/1e6), nil
		}
		if err := admission.Sleep(ctx, 2*time.Second); err != nil {
			return "", err
		}
	}
}
