package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/textform"
)

// drainTimeout is how long an interrupted run waits for its backlog.
const drainTimeout = 20 * time.Second

type loadgenFlags struct {
	connection     connectionFlags
	fleet          loadgen.Config
	run            loadgen.RunOptions
	incident       loadgen.IncidentOptions
	start, end     time.Time
	onset          time.Time
	duration       time.Duration
	partition      string
	lagSignals     []string
	reportInterval time.Duration
	shouldVerify   bool
}

// loadgenResult is the output of the loadgen command.
type loadgenResult struct {
	loadgen.Report
	Incident *loadgen.Incident `json:"incident,omitempty"`
	Verified bool              `json:"verified"`
}

func newLoadgenCommand() *cobra.Command {
	f := &loadgenFlags{start: commandStartTime}
	command := &cobra.Command{
		Use:   "loadgen",
		Short: "Send the telemetry of a simulated payments fleet",
		Long: "Send the telemetry of a simulated payments fleet. The past part of the time range is backfilled at " +
			"full speed,\n" +
			"and the rest is sent live. Without --end or --duration it runs until SIGINT or SIGTERM.",
		Example: "  epochstore loadgen --duration 10m --verify\n" +
			"  epochstore loadgen --start -10m --incident canary_release --onset -4m",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.execute(command) },
	}
	f.connection.register(command)
	flags := command.Flags()
	flags.BoolVar(&f.connection.isJSON, "json", false, "print the final report as JSON")
	flags.IntVar(&f.connection.options.MaxConnectionsPerNode, "connections", 0,
		"maximum connections per node (default 256)")
	flags.Uint64Var(&f.fleet.Seed, "seed", 1, "selects the topology, the names and the records")
	flags.Float64Var(&f.fleet.Scale, "scale", loadgen.DefaultScale, "fraction of 4,000 services on 60,000 hosts")
	flags.IntVar(&f.fleet.ServiceCount, "services", 0, "number of services; replaces --scale")
	flags.IntVar(&f.fleet.HostCount, "hosts", 0, "number of hosts (default: 15 per service)")
	flags.Float64Var(&f.fleet.SpansPerSecond, "spans-per-second", 0, "span rate (default: 100 per service)")
	flags.Float64Var(&f.fleet.LogsPerSecond, "logs-per-second", 0, "log rate (default: 375 per service)")
	flags.IntVar(&f.fleet.SeriesPerHost, "series-per-host", 0, "metric series, each sent every 10 s (default 500)")
	flags.BoolVar(&f.fleet.HasDeepGraph, "deep-graph", false,
		"connect the domains, with retries and shared components, which wide incidents need")
	flags.Var(&timeFlag{target: &f.start}, "start", "time of the first record, such as -15m (default: now)")
	flags.Var(&timeFlag{target: &f.end}, "end", "end of the time range")
	flags.Var(durationFlag{&f.duration}, "duration", "length of the time range")
	flags.StringVar(&f.partition, "partition", "0/1", "index/count: send only this slice of the hosts")
	flags.BoolVar(&f.run.ConstantRate, "constant-rate", false, "disable the daily variation of 25%")
	flags.StringVar(&f.run.Session,
		"session", "", "source session (default: random); an equal run with the same session resends every batch")
	flags.BoolVar(&f.run.DisableCompression, "no-compression", false, "do not compress with zstd")
	flags.Int64Var(&f.run.MaxBacklogBytes, "max-backlog-bytes", 0, "limit of unacknowledged batches (default 256 MiB)")
	flags.StringVar((*string)(&f.incident.Scenario),
		"incident", "", fmt.Sprint("one of ", loadgen.FaultScenarios, " or ", loadgen.ControlScenarios,
			", or with --deep-graph ", loadgen.WideScenarios))
	flags.Uint64Var(&f.incident.Seed, "incident-seed", 1, "selects the faulty service and the magnitude")
	flags.Var(&timeFlag{target: &f.onset},
		"onset", "start of the incident (default: the middle of the range, or 2 minutes into an open range)")
	flags.Var(durationFlag{&f.incident.Duration}, "incident-duration", "length of the incident (default: to the end)")
	flags.StringSliceVar(&f.lagSignals, "lag-signals", nil, "signals to send late")
	flags.Var(newDurationFlag(&f.run.Lag.Delay, 40*time.Second), "lag",
		"delay of --lag-signals")
	flags.Float64Var(&f.run.Lag.SourceFraction, "lag-fraction", 1, "share of the sources that lag")
	flags.Var(newDurationFlag(&f.run.FreshnessInterval, time.Second), "freshness-interval",
		"time between freshness probes, which need the read scope; 0 disables them")
	flags.Var(newDurationFlag(&f.reportInterval, 5*time.Second), "report-interval",
		"time between progress lines; 0 disables them")
	flags.BoolVar(&f.shouldVerify, "verify", false,
		"at the end, check that the store has exactly the acknowledged records")
	command.MarkFlagsMutuallyExclusive("end", "duration")
	return command
}

// resolveRunOptions converts the flags, and plans the incident on fleet.
func (f *loadgenFlags) resolveRunOptions(fleet *loadgen.Fleet) (options loadgen.RunOptions, err error) {
	options, options.CloseStreams = f.run, true
	options.Times = model.TimeRange{Start: f.start.UnixNano(), End: math.MaxInt64}
	defaultOnset := f.start.Add(2 * time.Minute)
	if f.duration != 0 || !f.end.IsZero() {
		end := cmp.Or(f.end, f.start.Add(f.duration))
		options.Times.End, defaultOnset = end.UnixNano(), f.start.Add(end.Sub(f.start)/2)
	}
	var errs [4]error
	options.Client, errs[0] = f.connection.resolveOptions()
	options.Partition, errs[1] = loadgen.ParsePartition(f.partition)
	options.Lag.Signals, errs[2] = textform.ParseEach(f.lagSignals, model.ParseSignal)
	if f.incident.Scenario != "" {
		f.incident.Onset = model.Time(cmp.Or(f.onset, defaultOnset).UnixNano())
		options.Incidents = make([]*loadgen.Incident, 1)
		options.Incidents[0], errs[3] = fleet.PlanIncident(f.incident)
	}
	return options, errors.Join(errs[:]...)
}

func (f *loadgenFlags) execute(command *cobra.Command) error {
	fleet, err := loadgen.NewFleet(f.fleet)
	if err != nil {
		return err
	}
	options, err := f.resolveRunOptions(fleet)
	if err != nil {
		return err
	}
	var intervalLatency atomic.Pointer[loadgen.LatencyRecorder]
	intervalLatency.Store(&loadgen.LatencyRecorder{})
	options.OnAcknowledged = func(_ *loadgen.Batch, latency time.Duration) { intervalLatency.Load().Record(latency) }
	runner, err := loadgen.NewRunner(fleet, options)
	if err != nil {
		return err
	}
	progress := command.ErrOrStderr()
	printFleet(progress, fleet)
	var result loadgenResult
	for _, result.Incident = range options.Incidents {
		printIncident(progress, result.Incident)
	}
	// A signal ends the time range. The backlog and the verification then have drainTimeout.
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(command.Context()))
	defer cancel(nil)
	defer context.AfterFunc(command.Context(), func() {
		runner.Stop()
		time.AfterFunc(drainTimeout, func() { cancel(fmt.Errorf("not finished %s after the interrupt", drainTimeout)) })
	})()
	err = runWithProgress(func() error { return runner.Run(ctx) }, f.reportInterval,
		newProgressPrinter(progress, runner, &intervalLatency))
	if err == nil && f.shouldVerify {
		err = runner.VerifyCounts(ctx)
		result.Verified = err == nil
	}
	result.Report = runner.GetReport()
	return errors.Join(err,
		f.connection.printResult(command, result, nil, func() { printLoadgenResult(command.OutOrStdout(), result) }))
}

// runWithProgress calls printProgress every interval until run returns.
func runWithProgress(run func() error, interval time.Duration, printProgress func()) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	for ticks := time.Tick(interval); ; {
		select {
		case err := <-result:
			return err
		case <-ticks:
			printProgress()
		}
	}
}

// newProgressPrinter returns a function that prints the rates and the acknowledgement latency since its previous call.
func newProgressPrinter(
	output io.Writer, runner *loadgen.Runner, latency *atomic.Pointer[loadgen.LatencyRecorder],
) func() {
	previous, previousTime := runner.GetReport(), time.Now()
	return func() {
		report, now := runner.GetReport(), time.Now()
		getRate := func(signal model.Signal) float64 {
			return float64(report.Signals[signal].Records-previous.Signals[signal].Records) /
				now.Sub(previousTime).Seconds()
		}
		fmt.Fprintf(output, "%s  %.0f points/s, %.0f spans/s, %.0f logs/s; backlog %d batches, %s; ack %s; freshness "+
			"p99 so far %.0f ms",
			textform.FormatTime(time.Unix(0, int64(report.End))), getRate(model.Metrics),
			getRate(model.Traces), getRate(model.Logs),
			report.BacklogBatches, formatBytes(report.BacklogBytes),
			latency.Swap(&loadgen.LatencyRecorder{}).Summarize(), report.Freshness.P99Milliseconds)
		if delay := now.Sub(time.Unix(0, int64(report.End))); delay > time.Second {
			fmt.Fprintf(output, "; generation is %s behind the clock", delay.Round(time.Second))
		}
		if retryCount := report.Retries - previous.Retries; retryCount > 0 {
			fmt.Fprintf(output, "; %d retries, last: %s", retryCount, report.LastRetryError)
		}
		fmt.Fprintln(output)
		previous, previousTime = report, now
	}
}

func printFleet(output io.Writer, fleet *loadgen.Fleet) {
	config := fleet.GetConfig()
	fmt.Fprintf(output, "Fleet: %d services on %d hosts; %d series, %.0f spans/s and %.0f logs/s.\n",
		config.ServiceCount, config.HostCount, config.HostCount*config.SeriesPerHost, config.SpansPerSecond,
		config.LogsPerSecond)
}

func printIncident(output io.Writer, incident *loadgen.Incident) {
	fmt.Fprintf(output, "Incident: %s at %s, with the symptom at %s.\n",
		incident.Scenario, textform.FormatTime(time.Unix(0, int64(incident.Onset))), incident.SymptomService)
	for _, cause := range incident.Causes {
		fmt.Fprintf(output, "  Injected cause: %s in %s%s\n",
			cause.Kind, cause.Service, textform.FormatAttributes(cause.Attributes))
	}
	for _, release := range incident.HarmlessReleases {
		fmt.Fprintf(output, "  Harmless release: %s %s\n", release.Service, release.Version)
	}
}

func printLoadgenResult(output io.Writer, result loadgenResult) {
	rows := [][]string{{"ACKNOWLEDGED", "RECORDS", "BATCHES", "SENT"}}
	for _, signal := range model.Signals {
		totals := result.Signals[signal]
		rows = append(rows, []string{
			signal.String(), fmt.Sprint(totals.Records), fmt.Sprint(totals.Batches), formatBytes(totals.Bytes),
		})
	}
	textform.PrintTable(output, rows)
	fmt.Fprintf(output, "Time range:      %s to %s\nAcknowledgement: %s\nFreshness:       %s\n"+
		"Retries: %d. Recognized duplicates: %d. Unacknowledged batches: %d.\n",
		result.Start, result.End, result.AcknowledgementLatency, result.Freshness, result.Retries, result.Duplicates,
		result.BacklogBatches)
	if result.Verified {
		fmt.Fprintln(output, "Verified: the store has exactly the acknowledged records.")
	}
}
