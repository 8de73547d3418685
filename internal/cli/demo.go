package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/textform"
)

const (
	demoWindow           = 5 * time.Minute
	demoIncidentAge      = 3 * time.Minute
	demoBaselineOffset   = 21 * 24 * time.Hour // Older than the default age of the cold tier.
	demoProgressInterval = 2 * time.Second
)

// demo is one run of the demo command.
type demo struct {
	clusterOptions devcluster.Options
	seed           uint64
	shouldExit     bool
	output         io.Writer
	progress       io.Writer
	startTime      time.Time
	cluster        *devcluster.Cluster
	client         *client.Client
	fleet          *loadgen.Fleet
}

func newDemoCommand() *cobra.Command {
	d := &demo{}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a local cluster, and follow a bad release from its alert to an exported incident",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			d.output, d.progress, d.startTime = command.OutOrStdout(), command.ErrOrStderr(), time.Now()
			return ignoreAfterInterrupt(command.Context(), d.execute(command.Context()))
		},
	}
	command.Flags().StringVar(&d.clusterOptions.Directory,
		"data-dir", "", "a new directory to keep the data in (default: a temporary one)")
	command.Flags().Uint64Var(&d.seed, "seed", 1, "selects the fleet and the faulty service")
	command.Flags().BoolVar(&d.shouldExit, "exit", false,
		"stop after the investigation instead of serving until Ctrl-C")
	registerClusterFlags(command, &d.clusterOptions)
	return command
}

func (d *demo) printProgress(format string, arguments ...any) {
	fmt.Fprintf(d.progress, "[%4.1fs] %s\n", time.Since(d.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// runStep announces a step and repeats a progress line until it ends.
func (d *demo) runStep(description string, step func() error) error {
	d.printProgress("%s", description)
	return runWithProgress(step, demoProgressInterval, func() { d.printProgress("  in progress") })
}

func (d *demo) execute(ctx context.Context) (err error) {
	if d.clusterOptions.Directory == "" {
		d.clusterOptions.Directory, err = os.MkdirTemp("", "epochstore-demo-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(d.clusterOptions.Directory)
	} else if devcluster.Exists(d.clusterOptions.Directory) {
		return fmt.Errorf(`--data-dir=%s already holds a cluster; resume it with "epochstore dev" or choose a `+
			`new directory`, d.clusterOptions.Directory)
	}
	d.fleet, err = loadgen.NewFleet(loadgen.Config{
		Seed: d.seed, ServiceCount: 12, HostCount: 96, SpansPerSecond: 800, LogsPerSecond: 1200, SeriesPerHost: 100,
	})
	if err != nil {
		return err
	}
	if err := d.runStep("Starting the nodes and the object store simulator",
		func() error { return d.startCluster(ctx) }); err != nil {
		return err
	}
	defer d.cluster.Stop()
	d.client, err = client.New(client.Options{URLs: d.cluster.ListURLs(), RetryTimeout: time.Minute})
	if err != nil {
		return err
	}
	end := time.Now().Truncate(10 * time.Second)
	current := client.Window{Start: end.Add(-demoWindow), End: end}
	baseline := client.Window{Start: current.Start.Add(-demoBaselineOffset), End: end.Add(-demoBaselineOffset)}
	if err := d.storeBaseline(ctx, baseline); err != nil {
		return err
	}
	return d.runIncident(ctx, current, baseline)
}

// startCluster uses the default ports if they are free, and any free ports otherwise.
func (d *demo) startCluster(ctx context.Context) (err error) {
	d.clusterOptions.OnExit = newExitReporter(d.progress)
	if options := d.clusterOptions; options.BasePort == 0 {
		options.BasePort = devcluster.DefaultBasePort
		d.cluster, err = devcluster.Start(ctx, options)
		if !errors.Is(err, devcluster.ErrPortInUse) {
			return err
		}
	}
	d.cluster, err = devcluster.Start(ctx, d.clusterOptions)
	return err
}

// getSenderOptions returns the client options of traffic that ends at endNanos.
func (d *demo) getSenderOptions(endNanos int64) client.Options {
	options := client.Options{URLs: d.cluster.ListURLs(), RetryTimeout: time.Minute}
	if endNanos == math.MaxInt64 && !d.shouldExit { // The live traffic outlasts any outage that the user causes.
		options.RetryTimeout = 0
	}
	return options
}

func (d *demo) newRunner(start time.Time, endNanos int64, incidents ...*loadgen.Incident) (*loadgen.Runner, error) {
	return loadgen.NewRunner(d.fleet, loadgen.RunOptions{
		GenerateOptions: loadgen.GenerateOptions{
			Times: model.TimeRange{Start: start.UnixNano(), End: endNanos}, Incidents: incidents, CloseStreams: true,
		},
		Client: d.getSenderOptions(endNanos),
	})
}

func (d *demo) storeBaseline(ctx context.Context, baseline client.Window) error {
	runner, err := d.newRunner(baseline.Start, baseline.End.UnixNano())
	if err != nil {
		return err
	}
	config := d.fleet.GetConfig()
	description := fmt.Sprintf("Sending 5 minutes of normal traffic from 3 weeks ago (%d services, %d hosts)",
		config.ServiceCount, config.HostCount)
	if err := d.runStep(description, func() error { return runner.Run(ctx) }); err != nil {
		return err
	}
	if err := d.runStep("Compacting it and moving it to object storage",
		func() error { return d.client.Compact(ctx) }); err != nil {
		return err
	}
	status, err := d.client.GetStatus(ctx)
	if err == nil {
		d.printProgress("Stored: hot %s, warm %s, object storage %s",
			formatBytes(status.Tiers["hot"].Bytes), formatBytes(status.Tiers["warm"].Bytes),
			formatBytes(status.Tiers["cold"].Bytes))
	}
	return err
}

// runIncident sends the current window and then live traffic, and investigates once the window is covered.
func (d *demo) runIncident(ctx context.Context, current, baseline client.Window) error {
	incident, err := d.fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: loadgen.ScenarioCanaryRelease, Onset: model.Time(current.End.Add(-demoIncidentAge).UnixNano()),
		AffectsAllSignals: true,
	})
	if err != nil {
		return err
	}
	runner, err := d.newRunner(current.Start, math.MaxInt64, incident)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	group.Go(func() error { return ignoreAfterInterrupt(loadContext, runner.Run(loadContext)) })
	group.Go(func() error {
		if err := d.runStep("Sending the last 5 minutes, with a bad release 3 minutes ago",
			func() error { return runner.WaitUntilLive(ctx) }); err != nil {
			return err
		}
		var opened client.Incident
		if err := d.runStep("Loading an alerting rule and waiting for its alert", func() (err error) {
			opened, err = d.waitForAlert(ctx)
			return err
		}); err != nil {
			return err
		}
		d.printProgress("%s has opened incident %d. %s", opened.Title, opened.ID, opened.Findings.Summary)
		var result client.Investigation
		request := client.InvestigationRequest{
			Service: incident.SymptomService, Current: current, Baseline: baseline, MaxWait: "30s",
		}
		if err := d.runStep("Investigating "+request.Service+" against the traffic of 3 weeks ago", func() (err error) {
			result, err = d.client.Investigate(ctx, request)
			return err
		}); err != nil {
			return err
		}
		page, err := d.exportIncident(ctx, opened.ID, &result)
		if err != nil {
			return err
		}
		d.printProgress("Done\n")
		d.printResult(result, incident, page)
		if d.shouldExit {
			stopLoad()
		}
		return nil
	})
	return group.Wait()
}

func (d *demo) printResult(result client.Investigation, incident *loadgen.Incident, page string) {
	textform.PrintInvestigation(d.output, result)
	fmt.Fprintln(d.output, "\nThe simulation's ground truth, which the store does not see:")
	printIncident(d.output, incident)
	fmt.Fprintf(d.output, "\nThe incident, as `epochstore incidents export` prints it:\n\n%s", page)
	url := d.cluster.Nodes[0].URL
	fmt.Fprintf(d.output, "\nReport: %s/#/investigations/%s\n", url, result.ID)
	if !d.shouldExit {
		fmt.Fprintf(d.output,
			"Try:    epochstore query logs --url %s --filter severity=error --group-by service,version\n", url)
		fmt.Fprintln(d.output, "Live traffic continues. Press Ctrl-C to stop.")
	}
}
