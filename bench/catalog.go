package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/objstore"
)

const catalogBurstSize = 200

// catalogBenchmark measures a cluster whose catalog has the entries of 13 months at full load and 2 hours of pinned
// epochs.
type catalogBenchmark struct {
	launcher
	duration time.Duration

	content  catalogContent
	proposer *catalogProposer
	cluster  *localCluster
	lineTime time.Time // Of the newest line of sendLines.
}

// catalogProbe is an operation that is repeated throughout the measurement.
type catalogProbe struct {
	name     string
	interval time.Duration
	run      func(ctx context.Context, latencies *loadgen.LatencyRecorder) error
}

type catalogResult struct {
	Latencies       map[string]loadgen.LatencySummary `json:"latencies"`
	CoresPerNode    float64                           `json:"cores_per_node"`
	PeakMemoryBytes uint64                            `json:"peak_memory_bytes"`
	RestartSeconds  map[string]float64                `json:"restart_seconds"`
}

func newCatalogCommand() *cobra.Command {
	b := &catalogBenchmark{content: catalogContent{today: time.Now().Truncate(catalogDay)}}
	command := &cobra.Command{
		Use: "catalog",
		Short: "Time seals, pins, plans and restarts with the catalog of 13 months at full load and 2 hours of " +
			"pinned epochs",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return b.run(func() error { return b.startCluster(command.Context()) })
		},
	}
	b.register(command.Flags())
	command.Flags().DurationVar(&b.duration, "duration", 2*time.Minute, "time for which the operations are repeated")
	command.Flags().IntVar(&b.content.loadFactor, "load-factor", 1, "multiple of the full load; each needs 5 GiB per node")
	return command
}

func (b *catalogBenchmark) startCluster(ctx context.Context) error {
	if b.content.loadFactor < 1 {
		return fmt.Errorf("--load-factor=%d must be at least 1", b.content.loadFactor)
	}
	if b.options.ShardCount == 0 {
		b.options.ShardCount = 96
	}
	if err := b.writeConfiguration(fmt.Sprintf("node: {memory_bytes: %dGiB}", 5*b.content.loadFactor)); err != nil {
		return err
	}
	return b.withCluster(ctx, filepath.Join(b.workDirectory, "cluster"), func(cluster *localCluster) (err error) {
		b.proposer, err = newCatalogProposer(cluster.Nodes[0].RPCAddress)
		if err != nil {
			return err
		}
		defer b.proposer.transport.Close()
		b.cluster = cluster
		return b.measure(ctx)
	})
}

func (b *catalogBenchmark) measure(ctx context.Context) error {
	objects, err := objstore.New(objstore.Options{URL: b.cluster.ObjectStore.URL})
	if err != nil {
		return err
	}
	// The pins come first, because their commands cause about 90 checkpoints.
	log.Printf("pinning %d epochs", catalogPinnedEpochCount)
	if err := b.content.pinEpochs(ctx, b.proposer); err != nil {
		return err
	}
	log.Printf("importing %d days", catalogRetentionDays)
	fileCount, err := b.content.importRetention(ctx, b.proposer, objects)
	if err != nil {
		return err
	}
	if err := b.checkContent(ctx, fileCount); err != nil {
		return err
	}
	if err := b.sendLines(ctx); err != nil {
		return err
	}
	log.Printf("measuring for %s", b.duration)
	result := catalogResult{RestartSeconds: map[string]float64{}}
	probes, startCPUSeconds := b.listProbes(), b.cluster.getCPUSeconds()
	waitForProfiles := b.startProfiles(ctx, client.Options{URLs: b.cluster.ListURLs()}, "catalog", b.duration)
	result.Latencies, err = b.runProbes(ctx, probes)
	if waitForProfiles(); err != nil {
		return err
	}
	result.CoresPerNode = (b.cluster.getCPUSeconds() - startCPUSeconds) / b.duration.Seconds() /
		float64(len(b.cluster.Nodes))
	result.PeakMemoryBytes = b.cluster.getPeakMemoryBytes()
	fmt.Printf("%d files, %d pinned epochs; %.2f cores per node, peak memory %.1f GB\n\n"+
		"| Operation | Count | p50, ms | p99, ms | Worst, ms |\n|---|---|---|---|---|\n",
		fileCount, catalogPinnedEpochCount, result.CoresPerNode, float64(result.PeakMemoryBytes)/1e9)
	for _, probe := range probes {
		summary := result.Latencies[probe.name]
		fmt.Printf("| %s | %d | %.1f | %.1f | %.1f |\n", probe.name, summary.Count, summary.P50Milliseconds,
			summary.P99Milliseconds, summary.MaxMilliseconds)
	}
	fmt.Print("\n| Restart after SIGKILL | Seconds |\n|---|---|\n")
	for _, nodeCount := range []int{1, len(b.cluster.Nodes)} {
		name := fmt.Sprintf("%d of %d nodes", nodeCount, len(b.cluster.Nodes))
		result.RestartSeconds[name], err = b.measureRestart(ctx, nodeCount)
		if err != nil {
			return err
		}
		fmt.Printf("| %s | %.1f |\n", name, result.RestartSeconds[name])
		if err := b.checkContent(ctx, fileCount); err != nil {
			return err
		}
	}
	return writeJSONFile(b.outputFile, result)
}

// checkContent verifies that every node has all entries and pins.
func (b *catalogBenchmark) checkContent(ctx context.Context, fileCount int) error {
	return forEachNode(client.Options{URLs: b.cluster.ListURLs()},
		func(nodeIndex int, connection *client.Client) error {
			status, err := connection.GetStatus(ctx)
			if err == nil && (status.Tiers["cold"].Files != fileCount || status.Snapshots < catalogPinCount ||
				status.PinnedOnlyBytes != catalogSupersededCount<<27) {
				return fmt.Errorf("node=%d has %d cold files, %d snapshots and pinned_only_bytes=%d, expected %d files",
					nodeIndex+1, status.Tiers["cold"].Files, status.Snapshots, status.PinnedOnlyBytes, fileCount)
			}
			return err
		})
}

// measureRestart kills the first nodeCount nodes, and returns the seconds from their start until all nodes are ready
// and a snapshot is created. The first node has a replica of the catalog.
func (b *catalogBenchmark) measureRestart(ctx context.Context, nodeCount int) (float64, error) {
	for _, node := range b.cluster.Nodes[:nodeCount] {
		node.Kill()
	}
	startTime := time.Now()
	if err := b.cluster.startStoppedNodes(ctx); err != nil {
		return 0, err
	}
	_, err := b.cluster.client.CreateSnapshot(ctx)
	return time.Since(startTime).Seconds(), err
}

func (b *catalogBenchmark) runProbes(
	ctx context.Context, probes []catalogProbe,
) (map[string]loadgen.LatencySummary, error) {
	group, ctx := errgroup.WithContext(ctx)
	recorders, deadline := make([]loadgen.LatencyRecorder, len(probes)), time.Now().Add(b.duration)
	for index, probe := range probes {
		group.Go(func() (err error) {
			for err == nil && time.Now().Before(deadline) {
				err = probe.run(ctx, &recorders[index])
				if err != nil {
					return fmt.Errorf("%s: %w", probe.name, err)
				}
				err = admission.Sleep(ctx, probe.interval)
			}
			return err
		})
	}
	err := group.Wait()
	summaries := map[string]loadgen.LatencySummary{}
	for index, probe := range probes {
		summaries[probe.name] = recorders[index].Summarize()
	}
	return summaries, err
}

func (b *catalogBenchmark) listProbes() []catalogProbe {
	timeOperation := func(operation func(context.Context) error) func(context.Context, *loadgen.LatencyRecorder) error {
		return func(ctx context.Context, latencies *loadgen.LatencyRecorder) error {
			defer func(startTime time.Time) { latencies.Record(time.Since(startTime)) }(time.Now())
			return operation(ctx)
		}
	}
	return []catalogProbe{
		{"Seal, until a node has the epoch", 50 * time.Millisecond, timeOperation(b.sealEpoch)},
		{"Pin", 20 * time.Millisecond, func(ctx context.Context, latencies *loadgen.LatencyRecorder) error {
			return b.pinSnapshots(ctx, 1, latencies)
		}},
		{fmt.Sprintf("Pin, %d at once", catalogBurstSize), 5 * time.Second,
			func(ctx context.Context, latencies *loadgen.LatencyRecorder) error {
				return b.pinSnapshots(ctx, catalogBurstSize, latencies)
			}},
		{"Plan, 15 minutes of the last 15 days", 50 * time.Millisecond, timeOperation(func(ctx context.Context) error {
			return b.planQuery(ctx, 1+rand.IntN(catalogUnarchivedDays))
		})},
		{"Plan, 15 minutes of an archived day", 200 * time.Millisecond, timeOperation(func(ctx context.Context) error {
			return b.planQuery(ctx, catalogFirstArchivedDay+
				catalogStoredDayPeriod*rand.IntN((catalogRetentionDays-catalogUnarchivedDays)/catalogStoredDayPeriod))
		})},
		{"The newest 100 lines of 15 minutes", 200 * time.Millisecond, timeOperation(func(ctx context.Context) error {
			return b.listNewestLines(ctx, b.lineTime.Add(-15*time.Minute))
		})},
		{"The newest 100 lines of 13 months", 200 * time.Millisecond, timeOperation(func(ctx context.Context) error {
			return b.listNewestLines(ctx, time.Time{})
		})},
		{"GET /metrics", 3 * time.Second, timeOperation(func(ctx context.Context) error {
			_, err := b.cluster.client.Call(ctx, http.MethodGet, "/metrics", nil, nil)
			return err
		})},
	}
}

func (b *catalogBenchmark) sealEpoch(ctx context.Context) error {
	index, err := b.proposer.sealEpoch(ctx)
	if err != nil {
		return err
	}
	return b.proposer.waitForIndex(ctx, b.cluster.Nodes[rand.IntN(len(b.cluster.Nodes))].RPCAddress, index)
}

// pinSnapshots times the concurrent creation of count snapshots, and then releases them.
func (b *catalogBenchmark) pinSnapshots(ctx context.Context, count int, latencies *loadgen.LatencyRecorder) error {
	snapshots, startTime := make([]client.Snapshot, count), time.Now()
	var group errgroup.Group
	for index := range snapshots {
		group.Go(func() (err error) {
			snapshots[index], err = b.cluster.client.CreateSnapshot(ctx)
			latencies.Record(time.Since(startTime))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		if err := b.cluster.client.ReleaseSnapshot(ctx, snapshot.ID); err != nil {
			return err
		}
	}
	return nil
}

// planQuery runs a query whose plan examines every entry of 15 minutes and selects none.
func (b *catalogBenchmark) planQuery(ctx context.Context, ageDays int) error {
	const window = 15 * time.Minute
	start := b.content.getDayStart(ageDays).Add(rand.N(catalogDay - window))
	count, err := b.cluster.client.CountRecords(ctx, client.QueryRequest{
		Signal: client.Logs, Start: start, End: start.Add(window),
		Filter: []client.Filter{{Field: "service", Op: "=", Value: catalogGapService}},
	})
	if err == nil && count != 0 {
		return fmt.Errorf("the query at start=%s counts %d records, expected 0", start, count)
	}
	return err
}

const (
	// catalogLineService is within the service range of some parts of each day.
	catalogLineService = "service-0002"
	catalogLineCount   = 100
)

// sendLines stores the only records that exist, twice as many as listNewestLines reads.
func (b *catalogBenchmark) sendLines(ctx context.Context) error {
	b.lineTime = time.Now()
	logs := plog.NewLogs()
	resource := logs.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", catalogLineService)
	records := resource.ScopeLogs().AppendEmpty().LogRecords()
	for index := range 2 * catalogLineCount {
		record := records.AppendEmpty()
		record.SetTimestamp(pcommon.NewTimestampFromTime(b.lineTime.Add(-time.Duration(index) * time.Millisecond)))
		record.Body().SetStr(fmt.Sprint("line ", index))
	}
	body, _ := new(plog.ProtoMarshaler).MarshalLogs(logs) // It never fails.
	acknowledgement, err := b.cluster.client.SendBatch(ctx,
		client.Batch{StreamKey: client.StreamKey{Signal: client.Logs}, Payload: client.Payload{Body: body}})
	if err == nil {
		_, err = b.cluster.client.CreateSnapshot(ctx, acknowledgement.CommitToken)
	}
	return err
}

// listNewestLines reads the newest lines of one service from start on, which can be zero.
func (b *catalogBenchmark) listNewestLines(ctx context.Context, start time.Time) error {
	result, err := b.cluster.client.Query(ctx, client.QueryRequest{
		Signal: client.Logs, Start: start, Order: "desc", Limit: catalogLineCount,
		Filter: []client.Filter{{Field: "service", Op: "=", Value: catalogLineService}},
	})
	if err == nil && len(result.Rows) != catalogLineCount {
		return fmt.Errorf("the query has row_count=%d, expected %d", len(result.Rows), catalogLineCount)
	}
	return err
}
