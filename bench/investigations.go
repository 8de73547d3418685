package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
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
	roundInProgress = math.MaxInt64
	// maxPreparedAge keeps the youngest baseline of a prepared directory in the hot tier.
	maxPreparedAge = 4 * time.Hour
	// maxConnectionsPerNode keeps requests from waiting in the benchmark.
	maxConnectionsPerNode = 4096
)

// mainJob measures concurrent investigations under live ingest.
type mainJob struct {
	launcher
	peers             peerExecutables
	load              workload
	preparedDirectory string
	hasExternalLoad   bool
	requestCount      int
	userCount         int
	sessionDuration   time.Duration
	cases             []string
	burstOffsets      []time.Duration
	usersDuration     time.Duration
	reportPeriod      time.Duration
	repeatCount       int
	roundInterval     time.Duration
	warmup            time.Duration

	cluster *localCluster // Nil with --url.
	client  *client.Client
	// investigator is client without retries, so that each refusal counts.
	investigator *client.Client
	monitor      *monitor
	runner       *loadgen.Runner // Nil with --external-load.
	requests     *requestGenerator
	results      mainJobResults
	lastRound    round              // Of measureRounds.
	overload     *overloadBenchmark // Nil outside that command.
	zone         *zoneBenchmark     // Nil outside that command.

	isFaultFree           atomic.Bool
	roundEndNanos         atomic.Int64
	acknowledgements      loadgen.LatencyRecorder
	roundAcknowledgements loadgen.LatencyRecorder
}

func newInvestigationsCommand() *cobra.Command {
	b := &mainJob{results: mainJobResults{Rounds: map[string][]round{}}}
	command := &cobra.Command{
		Use:   "investigations",
		Short: "Measure 200 concurrent investigations under live ingest, with baselines in all tiers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if b.peers[model.Metrics] != "" {
				b.load.config.ServiceCount, b.load.incidentCount = peerServiceCount, peerIncidentCount
			}
			if len(b.load.wideScenarios) > 0 && !command.Flags().Changed("cases") {
				b.cases = []string{wideCase}
			}
			if err := errors.Join(b.validateCases(), b.load.plan()); err != nil {
				return err
			}
			err := b.execute(command.Context())
			b.results.printTable()
			return errors.Join(err, b.results.checkAnswers(), writeJSONFile(b.outputFile, &b.results))
		},
	}
	flags := command.Flags()
	b.register(flags)
	b.load.register(flags)
	b.peers.register(flags)
	command.MarkFlagsRequiredTogether("victoria-metrics", "victoria-traces", "victoria-logs")
	command.MarkFlagsMutuallyExclusive("victoria-metrics", "url")
	command.MarkFlagsMutuallyExclusive("victoria-metrics", "scale")
	flags.StringVar(&b.preparedDirectory,
		"prepared-dir", "", "keep the compacted baselines here, and reuse them if they exist")
	flags.BoolVar(&b.hasExternalLoad, "external-load", false,
		`with --url and --start: "bench load" processes send the data`)
	flags.IntVar(&b.requestCount, "requests", 200, "investigations per round")
	flags.StringSliceVar(&b.cases, "cases", investigationCases,
		"the cases to run, in this order; wide by default with --wide-faults")
	flags.DurationSliceVar(&b.burstOffsets, "burst-offsets",
		[]time.Duration{15 * time.Second, 30 * time.Second, time.Minute, 90 * time.Second, 2 * time.Minute},
		"times of the rounds of the case wide, after each onset")
	flags.IntVar(&b.repeatCount, "repeats", 3, "rounds of each case")
	flags.DurationVar(&b.roundInterval, "round-interval", 3*time.Second, "pause before each round")
	flags.DurationVar(&b.usersDuration, "users-duration", time.Minute, "length of the cases users and sustained")
	flags.IntVar(&b.userCount, "users", 0, "users of the cases users and sustained (default: --requests and 1,000)")
	flags.DurationVar(&b.sessionDuration, "session-duration", 10*time.Minute, "length of the case session")
	flags.DurationVar(&b.reportPeriod, "users-period", time.Minute,
		"time that each figure of the cases users and sustained covers")
	flags.DurationVar(&b.warmup, "warmup", 2*time.Minute,
		"live ingest between the compaction of the backfill and the first round")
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
	expected := preparation{
		fmt.Sprint(b.load.fleet.GetConfig(), b.load.window, b.load.baselineAges, b.load.gatewayCount),
		b.load.baselineOrigin,
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		var actual preparation
		data, err := os.ReadFile(path)
		if err != nil || json.Unmarshal(data, &actual) != nil || actual.Workload != expected.Workload ||
			time.Since(actual.BaselineOrigin) > maxPreparedAge {
			return time.Time{}, fmt.Errorf("%s is incomplete, older than %s or prepared with other flags; delete it",
				directory, maxPreparedAge)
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
		if b.zone != nil {
			_, b.load.clientOptions.URLs = b.zone.divideNodes()
		}
		return b.measureUnderLoad(ctx)
	})
}

func (b *mainJob) createClients() error {
	options := b.load.clientOptions
	options.RetryTimeout, options.MaxConnectionsPerNode = -1, maxConnectionsPerNode
	var errs [3]error
	b.monitor = &monitor{}
	b.client, errs[0] = client.New(b.load.clientOptions)
	b.investigator, errs[1] = client.New(options)
	b.monitor.scraper, errs[2] = newScraper(options)
	return cmp.Or(errs[:]...)
}

func (b *mainJob) measureUnderLoad(ctx context.Context) (err error) {
	if err := b.createClients(); err != nil {
		return err
	}
	b.requests = newRequestGenerator(&b.load)
	for _, fault := range b.load.faults {
		log.Printf("injected at %s: %s %v", fault.Onset, fault.Scenario, fault.Causes[0])
	}
	group, groupContext := errgroup.WithContext(ctx)
	stopLoad := func() {}
	if !b.hasExternalLoad {
		options := b.load.newLiveOptions(loadgen.Partition{})
		options.OnAcknowledged = b.recordAcknowledgement
		b.runner, err = loadgen.NewRunner(b.load.fleet, options)
		if err != nil {
			return err
		}
		stopLoad = b.runner.Stop
		group.Go(func() error { return runWithLog(groupContext, b.runner) })
	}
	monitorContext, stopMonitor := context.WithCancel(groupContext)
	group.Go(func() error {
		b.results.Intervals = b.monitor.logIntervals(monitorContext)
		return nil
	})
	group.Go(func() error {
		defer stopMonitor()
		if err := b.waitForFirstWindow(groupContext); err != nil {
			return err
		}
		defer stopLoad()
		for _, name := range b.cases {
			if err := b.measureCase(groupContext, name); err != nil {
				return fmt.Errorf("case=%s: %w", name, err)
			}
		}
		return nil
	})
	err = group.Wait()
	b.results.Acknowledgement, b.results.RoundAcknowledgement = b.acknowledgements.Summarize(),
		b.roundAcknowledgements.Summarize()
	if err == nil && b.runner != nil {
		err = verifyLoad(ctx, b.runner)
	}
	return err
}

func (b *mainJob) recordAcknowledgement(_ *loadgen.Batch, latency time.Duration) {
	if b.overload != nil {
		b.overload.current.Load().acknowledgements.Record(latency)
	}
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
		if err := b.warmUp(ctx); err != nil {
			return err
		}
	}
	if err := admission.Sleep(ctx, time.Until(b.load.liveStart.Add(b.load.getHistoryLength()))); err != nil {
		return err
	}
	status, err := b.client.GetStatus(ctx)
	if err == nil {
		fmt.Printf("Stored: %s\n", formatTiers(status))
	}
	return err
}

// warmUp compacts the backfill and waits for --warmup. With wide faults, it ends in time for the first one.
func (b *mainJob) warmUp(ctx context.Context) error {
	warmupContext := ctx
	if index := slices.IndexFunc(b.load.faults, (*injectedFault).isWide); index >= 0 {
		var cancel context.CancelFunc
		deadline := b.load.faults[index].start.Add(-healthyRoundLead - b.roundInterval)
		warmupContext, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	log.Print("compacting the backfill")
	if err := b.client.Compact(warmupContext); err != nil && warmupContext.Err() == nil {
		return err
	}
	log.Printf("live ingest for up to %s", b.warmup)
	_ = admission.Sleep(warmupContext, b.warmup) // Only the end of ctx is an error.
	return ctx.Err()
}
