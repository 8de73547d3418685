package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// windowMargin is the data beyond the window length, within which the requests shift their windows.
	windowMargin     = time.Minute
	progressInterval = 15 * time.Second
)

var incidentScenarios = []loadgen.Scenario{loadgen.ScenarioCanaryRelease, loadgen.ScenarioSlowDependency, loadgen.ScenarioBadHost}

// workload is the data of the main job: one baseline per tier, and a live range with incidents. Processes with equal
// flags derive the same workload.
type workload struct {
	config        loadgen.Config
	window        time.Duration
	baselineAges  []time.Duration // Ascending.
	incidentCount int
	startText     string
	clientOptions client.Options

	fleet          *loadgen.Fleet
	liveStart      time.Time
	baselineOrigin time.Time // The baselines start at this time minus their age.
	incidents      []*loadgen.Incident
}

func (w *workload) register(flags *pflag.FlagSet) {
	flags.Uint64Var(&w.config.Seed, "seed", 1, "selects the fleet, the incidents and the requests")
	flags.Float64Var(&w.config.Scale, "scale", loadgen.DefaultScale, "fraction of the full load")
	flags.DurationVar(&w.window, "window", 15*time.Minute, "length of each window")
	flags.DurationSliceVar(&w.baselineAges, "baseline-ages", []time.Duration{time.Hour, 7 * 24 * time.Hour, 21 * 24 * time.Hour},
		"ages of the baselines; the youngest must be hot and the oldest cold")
	flags.IntVar(&w.incidentCount, "incidents", 2, "number of simultaneous incidents")
	flags.StringVar(&w.startText, "start", "", "RFC 3339 start of the live range (default: one window and a minute ago)")
	flags.StringSliceVar(&w.clientOptions.URLs, "url", nil, "node URLs of an existing cluster; its key is $EPOCHSTORE_API_KEY")
}

func (w *workload) getRangeLength() time.Duration { return w.window + windowMargin }

// plan builds the fleet and the incidents. They start a third of a window before the first complete window ends.
func (w *workload) plan() (err error) {
	w.clientOptions.APIKey, w.clientOptions.RetryTimeout = os.Getenv("EPOCHSTORE_API_KEY"), retryTimeout
	if w.fleet, err = loadgen.NewFleet(w.config); err != nil {
		return err
	}
	slices.Sort(w.baselineAges)
	w.liveStart = time.Now().Add(-w.getRangeLength()).Truncate(time.Second)
	if w.startText != "" {
		if w.liveStart, err = time.Parse(time.RFC3339, w.startText); err != nil {
			return fmt.Errorf("--start: %w", err)
		}
	}
	w.baselineOrigin, w.incidents = w.liveStart, nil
	onset := model.Time(w.liveStart.Add(w.getRangeLength() - w.window/3).UnixNano())
	var changedServices []string
	for seed := uint64(0); len(w.incidents) < w.incidentCount; seed++ {
		if seed > uint64(100*w.incidentCount) {
			return fmt.Errorf("the fleet is too small for --incidents=%d", w.incidentCount)
		}
		scenario := incidentScenarios[len(w.incidents)%len(incidentScenarios)]
		incident, err := w.fleet.PlanIncident(loadgen.IncidentOptions{Scenario: scenario, Seed: seed, Onset: onset})
		if err != nil {
			return err
		}
		names := []string{incident.Causes[0].Service}
		for _, release := range incident.HarmlessReleases {
			names = append(names, release.Service)
		}
		if !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(changedServices, name) }) {
			w.incidents, changedServices = append(w.incidents, incident), append(changedServices, names...)
		}
	}
	return nil
}

func (w *workload) newRunOptions(start time.Time, endNanos int64, partition loadgen.Partition) loadgen.RunOptions {
	options := loadgen.RunOptions{Client: w.clientOptions}
	options.Client.RetryTimeout = 0
	options.GenerateOptions = loadgen.GenerateOptions{
		Times: model.TimeRange{Start: start.UnixNano(), End: endNanos}, Partition: partition, CloseStreams: true, ConstantRate: true,
	}
	return options
}

func (w *workload) newLiveOptions(partition loadgen.Partition) loadgen.RunOptions {
	options := w.newRunOptions(w.liveStart, math.MaxInt64, partition)
	options.Incidents = w.incidents
	return options
}

func (w *workload) sendBaselines(ctx context.Context, partition loadgen.Partition) error {
	for _, age := range slices.Backward(w.baselineAges) {
		start := w.baselineOrigin.Add(-age)
		log.Printf("sending the baseline of age %s", age)
		runner, err := loadgen.NewRunner(w.fleet, w.newRunOptions(start, start.Add(w.getRangeLength()).UnixNano(), partition))
		if err != nil {
			return err
		}
		if err := runWithLog(ctx, runner); err != nil {
			return err
		}
	}
	return nil
}

// runWithLog runs runner, and logs its progress at each progressInterval.
func runWithLog(ctx context.Context, runner *loadgen.Runner) error {
	logContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		var retryCount int64
		for sleep(logContext, progressInterval) == nil {
			report := runner.GetReport()
			log.Printf("  load: generated %s; backlog %d batches", time.Duration(report.End-report.Start).Round(time.Second), report.BacklogBatches)
			if report.Retries > retryCount {
				log.Printf("  load: %d retries; the last: %s", report.Retries-retryCount, report.LastRetryError)
			}
			retryCount = report.Retries
		}
	}()
	return runner.Run(ctx)
}

func newLoadCommand() *cobra.Command {
	var load workload
	var partitionText, outputFile string
	var sendsBaselines bool
	var duration time.Duration
	command := &cobra.Command{
		Use:   "load",
		Short: `Send one partition of the main job's data to an existing cluster, for "investigations --external-load"`,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			partition, err := loadgen.ParsePartition(partitionText)
			if err != nil {
				return err
			}
			if err := load.plan(); err != nil {
				return err
			}
			if sendsBaselines {
				return load.sendBaselines(ctx, partition)
			}
			options := load.newLiveOptions(partition)
			options.Times.End, options.FreshnessInterval = load.liveStart.Add(duration).UnixNano(), time.Second
			runner, err := loadgen.NewRunner(load.fleet, options)
			if err != nil {
				return err
			}
			if err := runWithLog(ctx, runner); err != nil {
				return err
			}
			if err := writeJSONFile(outputFile, runner.GetReport()); err != nil {
				return err
			}
			return verifyLoad(ctx, runner)
		},
	}
	load.register(command.Flags())
	command.Flags().StringVar(&partitionText, "partition", "0/1", "index/count of the hosts to send")
	command.Flags().BoolVar(&sendsBaselines, "baselines", false, "backfill the baselines instead of sending the live range")
	command.Flags().DurationVar(&duration, "duration", 25*time.Minute, "length of the live range")
	command.Flags().StringVar(&outputFile, "output", "", "write the report to this JSON file")
	command.MarkFlagsRequiredTogether("url", "start")
	return command
}

// verifyLoad prints the totals of a finished run and compares them with the store.
func verifyLoad(ctx context.Context, runner *loadgen.Runner) error {
	report := runner.GetReport()
	fmt.Printf("Acknowledged: %d points, %d spans, %d log lines; %d retries, %d recognized duplicates\n",
		report.Signals[model.Metrics].Records, report.Signals[model.Traces].Records, report.Signals[model.Logs].Records, report.Retries, report.Duplicates)
	if report.Freshness.Count > 0 {
		fmt.Printf("Acknowledgement: %s\nFreshness: %s\n", report.AcknowledgementLatency, report.Freshness)
	}
	if err := runner.VerifyCounts(ctx); err != nil {
		return err
	}
	fmt.Println("The store has exactly the acknowledged records.")
	return nil
}
