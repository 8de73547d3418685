package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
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
	roundInProgress = math.MaxInt64
	// settleDelay follows a restart, so that the leaders are balanced and the backlog is visible before a round.
	settleDelay = 5 * time.Second
	// killDelay lets the requests reach the node before it is killed.
	killDelay = 20 * time.Millisecond
	// maxPreparedAge keeps the youngest baseline of a prepared directory in the hot tier.
	maxPreparedAge = 4 * time.Hour
)

// mainJob measures concurrent investigations under live ingest.
type mainJob struct {
	launcher
	peers             peerExecutables
	load              workload
	preparedDirectory string
	hasExternalLoad   bool
	requestCount      int
	warmRoundCount    int
	killCount         int
	repeatCount       int
	roundInterval     time.Duration
	warmup            time.Duration

	cluster  *localCluster // Nil with --url.
	client   *client.Client
	runner   *loadgen.Runner // Nil with --external-load.
	requests *requestGenerator
	results  mainJobResults

	isFaultFree           atomic.Bool
	roundEndNanos         atomic.Int64
	acknowledgements      loadgen.LatencyRecorder
	roundAcknowledgements loadgen.LatencyRecorder
}

type mainJobResults struct {
	First          []round `json:"first"`
	Warm           []round `json:"warm"`
	EmptyCaches    []round `json:"empty_caches_cold_baselines"`
	NodeKilled     []round `json:"node_killed"`
	Alone          []round `json:"alone_empty_caches_hot"`
	AloneFleetWide []round `json:"alone_fleet_wide_empty_caches_hot"`
	Peers          []round `json:"peers,omitempty"`
	PeersAlone     []round `json:"peers_alone,omitempty"`
	// Acknowledgement covers the measured period without kills, and RoundAcknowledgement only the batches
	// that were in flight during a round.
	Acknowledgement       loadgen.LatencySummary `json:"acknowledgement"`
	RoundAcknowledgement  loadgen.LatencySummary `json:"acknowledgement_during_rounds"`
	WrongCount            int                    `json:"wrong_answer_count"`
	ReplayedEvidenceCount int                    `json:"replayed_evidence_count"`
}

func newInvestigationsCommand() *cobra.Command {
	b := &mainJob{}
	command := &cobra.Command{
		Use:   "investigations",
		Short: "Measure 200 concurrent investigations under live ingest, with baselines in all tiers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := b.load.plan(); err != nil {
				return err
			}
			err := b.execute(command.Context())
			b.printResults()
			if err == nil && b.results.WrongCount > 0 {
				err = fmt.Errorf("%d answers differ from the ground truth", b.results.WrongCount)
			}
			return errors.Join(err, writeJSONFile(b.outputFile, b.results))
		},
	}
	flags := command.Flags()
	b.register(flags)
	b.load.register(flags)
	b.peers.register(flags)
	command.MarkFlagsRequiredTogether("victoria-metrics", "victoria-traces", "victoria-logs")
	command.MarkFlagsMutuallyExclusive("victoria-metrics", "url")
	command.MarkFlagsMutuallyExclusive("victoria-metrics", "scale")
	flags.StringVar(&b.preparedDirectory, "prepared-dir", "", "keep the compacted baselines here, and reuse them if they exist")
	flags.BoolVar(&b.hasExternalLoad, "external-load", false, `with --url and --start: "bench load" processes send the data`)
	flags.IntVar(&b.requestCount, "requests", 200, "investigations per round")
	flags.IntVar(&b.warmRoundCount, "rounds", 5, "rounds with warm caches")
	flags.IntVar(&b.repeatCount, "repeats", 3, "rounds of each case with empty caches")
	flags.IntVar(&b.killCount, "kills", 3, "rounds in which a node is killed")
	flags.DurationVar(&b.roundInterval, "round-interval", 5*time.Second, "pause between warm rounds")
	flags.DurationVar(&b.warmup, "warmup", 2*time.Minute, "live ingest between the compaction of the backfill and the first round")
	return command
}

func (b *mainJob) execute(ctx context.Context) error {
	if len(b.load.clientOptions.URLs) > 0 {
		return b.runOnExistingCluster(ctx)
	}
	return b.run(func() error {
		if err := b.runOnLocalCluster(ctx); err != nil || b.peers[model.Metrics] == "" {
			return err
		}
		return b.measurePeers(ctx)
	})
}

func (b *mainJob) runOnExistingCluster(ctx context.Context) error {
	if !b.hasExternalLoad {
		if err := b.load.sendBaselines(ctx, loadgen.Partition{}); err != nil {
			return err
		}
	}
	return b.measureUnderLoad(ctx)
}

// preparation describes the baselines in a data directory.
type preparation struct {
	Workload       string    `json:"workload"`
	BaselineOrigin time.Time `json:"baseline_origin"`
}

// prepareBaselines returns the origin of the baselines in directory, and creates them if the directory is new.
func (b *mainJob) prepareBaselines(ctx context.Context, directory string) (time.Time, error) {
	path := filepath.Join(directory, "baselines.json")
	expected := preparation{fmt.Sprint(b.load.fleet.GetConfig(), b.load.window, b.load.baselineAges), b.load.baselineOrigin}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		var actual preparation
		encoded, err := os.ReadFile(path)
		if err != nil || json.Unmarshal(encoded, &actual) != nil || actual.Workload != expected.Workload || time.Since(actual.BaselineOrigin) > maxPreparedAge {
			return time.Time{}, fmt.Errorf("%s is incomplete, older than %s or prepared with other flags; delete it", directory, maxPreparedAge)
		}
		return actual.BaselineOrigin, nil
	}
	err := b.withCluster(ctx, directory, func(cluster *localCluster) error {
		b.load.clientOptions.URLs = cluster.ListURLs()
		if err := b.load.sendBaselines(ctx, loadgen.Partition{}); err != nil {
			return err
		}
		log.Print("compacting the baselines")
		return cluster.client.Compact(ctx)
	})
	if err != nil {
		return time.Time{}, err
	}
	return expected.BaselineOrigin, writeJSONFile(path, expected)
}

func (b *mainJob) runOnLocalCluster(ctx context.Context) error {
	directory := filepath.Join(b.workDirectory, "cluster")
	origin, err := b.prepareBaselines(ctx, cmp.Or(b.preparedDirectory, directory))
	if err == nil && b.preparedDirectory != "" {
		err = cloneDirectory(b.preparedDirectory, directory)
	}
	if err == nil {
		err = b.load.plan() // The live range is relative to the end of the preparation.
	}
	if err != nil {
		return err
	}
	return b.withCluster(ctx, directory, func(cluster *localCluster) error {
		b.cluster, b.load.clientOptions.URLs, b.load.baselineOrigin = cluster, cluster.ListURLs(), origin
		return b.measureUnderLoad(ctx)
	})
}

func (b *mainJob) measureUnderLoad(ctx context.Context) (err error) {
	if b.client, err = client.New(b.load.clientOptions); err != nil {
		return err
	}
	b.requests = newRequestGenerator(&b.load)
	for _, incident := range b.load.incidents {
		log.Printf("injected at %s: %v", incident.Onset, incident.Causes[0])
	}
	group, groupContext := errgroup.WithContext(ctx)
	stopLoad := func() {}
	if !b.hasExternalLoad {
		options := b.load.newLiveOptions(loadgen.Partition{})
		options.OnAcknowledged = b.recordAcknowledgement
		if b.runner, err = loadgen.NewRunner(b.load.fleet, options); err != nil {
			return err
		}
		stopLoad = b.runner.Stop
		group.Go(func() error { return runWithLog(groupContext, b.runner) })
	}
	group.Go(func() error {
		if err := b.waitForFirstWindow(groupContext); err != nil {
			return err
		}
		defer stopLoad()
		return b.measure(groupContext)
	})
	err = group.Wait()
	b.results.Acknowledgement, b.results.RoundAcknowledgement = b.acknowledgements.Summarize(), b.roundAcknowledgements.Summarize()
	if err == nil && b.runner != nil {
		err = verifyLoad(ctx, b.runner)
	}
	return err
}

func (b *mainJob) recordAcknowledgement(_ *loadgen.Batch, latency time.Duration) {
	if b.isFaultFree.Load() {
		b.acknowledgements.Record(latency)
		if time.Now().Add(-latency).UnixNano() < b.roundEndNanos.Load() {
			b.roundAcknowledgements.Record(latency)
		}
	}
}

func (b *mainJob) waitForFirstWindow(ctx context.Context) error {
	if b.runner != nil {
		log.Print("backfilling the current window")
		if err := b.runner.WaitUntilLive(ctx); err != nil {
			return err
		}
		log.Print("compacting the backfill")
		if err := b.client.Compact(ctx); err != nil {
			return err
		}
		log.Printf("live ingest for %s", b.warmup)
		if err := sleep(ctx, b.warmup); err != nil {
			return err
		}
	}
	if err := sleep(ctx, time.Until(b.load.liveStart.Add(b.load.getRangeLength()))); err != nil {
		return err
	}
	status, err := b.client.GetStatus(ctx)
	if err == nil {
		fmt.Printf("Stored: %s\n", formatTiers(status))
	}
	return err
}

// measureRound runs one round without faults, and appends it to rounds.
func (b *mainJob) measureRound(ctx context.Context, name string, rounds *[]round, requests []client.InvestigationRequest) error {
	b.isFaultFree.Store(true)
	current, err := b.runRound(ctx, name, requests, func() {})
	if err == nil {
		*rounds = append(*rounds, current)
	}
	return err
}

// measure runs the cases.
func (b *mainJob) measure(ctx context.Context) error {
	defer b.isFaultFree.Store(false)
	ages := b.load.baselineAges
	waitForProfiles := b.startProfiles(ctx, b.load.clientOptions, "first", b.roundInterval)
	err := b.measureRound(ctx, "first", &b.results.First, b.requests.drawRequests(b.requestCount, ages))
	if waitForProfiles(); err != nil {
		return err
	}
	drawCold := func() []client.InvestigationRequest {
		return b.requests.drawRequests(b.requestCount, ages[len(ages)-1:])
	}
	if err := b.measureEmptyCaches(ctx, "empty", &b.results.EmptyCaches, drawCold); err != nil {
		return err
	}
	drawScoped := func() []client.InvestigationRequest { return b.requests.drawRequests(1, ages[:1]) }
	if err := b.measureEmptyCaches(ctx, "alone", &b.results.Alone, drawScoped); err != nil {
		return err
	}
	drawFleetWide := func() []client.InvestigationRequest {
		return b.requests.drawRequests(fleetWideInterval, ages[:1])[fleetWideInterval-1:]
	}
	if err := b.measureEmptyCaches(ctx, "alone-fleet-wide", &b.results.AloneFleetWide, drawFleetWide); err != nil {
		return err
	}
	err = b.measureWarmRounds(ctx)
	for index := 0; index < b.killCount && b.cluster != nil && err == nil; index++ {
		err = b.measureNodeKill(ctx, index)
	}
	return err
}

// measureEmptyCaches empties the caches of every node before each round. The kernel's page cache stays.
func (b *mainJob) measureEmptyCaches(ctx context.Context, name string, rounds *[]round, drawRequests func() []client.InvestigationRequest) error {
	for index := range b.repeatCount {
		if err := forEachNode(b.load.clientOptions, func(_ int, connection *client.Client) error {
			_, err := connection.Call(ctx, http.MethodDelete, "/api/v1/admin/caches", nil, nil)
			return err
		}); err != nil {
			return fmt.Errorf("empty the caches: %w", err)
		}
		waitForProfiles := b.startProfiles(ctx, b.load.clientOptions, fmt.Sprint(name, index+1), b.roundInterval)
		err := errors.Join(sleep(ctx, time.Second), b.measureRound(ctx, name, rounds, drawRequests()))
		if waitForProfiles(); err != nil {
			return err
		}
	}
	return nil
}

func (b *mainJob) measureWarmRounds(ctx context.Context) error {
	var fillRounds []round
	if err := b.measureRound(ctx, "filling the caches", &fillRounds, b.requests.drawRequests(b.requestCount, b.load.baselineAges)); err != nil {
		return err
	}
	defer b.startProfiles(ctx, b.load.clientOptions, "warm", time.Duration(b.warmRoundCount)*b.roundInterval+time.Second)()
	for range b.warmRoundCount {
		if err := sleep(ctx, b.roundInterval); err != nil {
			return err
		}
		if err := b.measureRound(ctx, "warm caches", &b.results.Warm, b.requests.drawRequests(b.requestCount, b.load.baselineAges)); err != nil {
			return err
		}
	}
	return b.verifyEvidence(ctx, fillRounds[0])
}

// measureNodeKill kills a node under a round that reads one snapshot, and compares the answers with those after recovery.
func (b *mainJob) measureNodeKill(ctx context.Context, index int) error {
	b.isFaultFree.Store(false)
	requests := b.requests.drawRequests(b.requestCount, b.load.baselineAges)
	snapshot, err := b.client.CreateSnapshot(ctx)
	if err != nil {
		return err
	}
	for index := range requests {
		requests[index].Snapshot = snapshot.ID
	}
	victim := b.cluster.Nodes[2*index%len(b.cluster.Nodes)]
	current, err := b.runRound(ctx, victim.Name+" killed", requests, func() {
		time.Sleep(killDelay)
		victim.Kill()
	})
	if err != nil {
		return err
	}
	b.results.NodeKilled = append(b.results.NodeKilled, current)
	if err := b.recoverFromKill(ctx); err != nil {
		return err
	}
	return b.compareAnswers(ctx, current)
}

// recoverFromKill restarts the killed node and waits until the load has caught up.
func (b *mainJob) recoverFromKill(ctx context.Context) error {
	if err := b.cluster.startStoppedNodes(ctx); err != nil {
		return err
	}
	if err := b.runner.WaitUntilLive(ctx); err != nil {
		return err
	}
	return sleep(ctx, settleDelay)
}

func (b *mainJob) printResults() {
	fmt.Println("\n| Case | p99, ms | Scoped p99 | Fleet-wide p99 | p50 | CPU-s | Correct |\n|---|---|---|---|---|---|---|")
	printRow := func(name string, rounds []round) {
		fmt.Printf("| %s | %s | %s | %s | %s | %s | %s |\n", name,
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.All.P99Milliseconds }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.Scoped.P99Milliseconds }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.FleetWide.P99Milliseconds }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return r.All.P50Milliseconds }),
			formatRuns(rounds, "%.1f", func(r round) float64 { return r.CPUSeconds }),
			formatRuns(rounds, "%.0f", func(r round) float64 { return float64(r.CorrectCount) }))
	}
	printRow(fmt.Sprintf("%d at once", b.requestCount), b.results.Warm)
	printRow("The same, as the cluster's first requests", b.results.First)
	printRow("The same, empty caches, cold baselines", b.results.EmptyCaches)
	printRow("The same, while a node is killed", b.results.NodeKilled)
	printRow("One alone, empty caches, hot data", b.results.Alone)
	printRow("The same, fleet-wide", b.results.AloneFleetWide)
	if len(b.results.Peers) > 0 {
		printRow("Peers, all at once, 5-minute windows, no ingest", b.results.Peers)
		printRow("Peers, one alone", b.results.PeersAlone)
	}
	fmt.Printf("\nAcknowledgement without kills: %s\nOnly batches in flight during a round: %s\nReplayed evidence queries: %d\n",
		b.results.Acknowledgement, b.results.RoundAcknowledgement, b.results.ReplayedEvidenceCount)
}
