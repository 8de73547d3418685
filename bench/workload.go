package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// windowMargin is the data beyond the window length, within which the requests shift their windows.
	windowMargin = time.Minute
	// minDefaultServiceCount leaves room for a dozen independent incidents.
	minDefaultServiceCount = 480
	// maxDelayedBacklogBytes has room for the logs that --log-delay holds, which would otherwise delay all signals.
	maxDelayedBacklogBytes = 1 << 30
)

// workload is the data of the main job: one baseline per tier, and a live range with incidents. Processes with equal
// flags derive the same workload.
type workload struct {
	config            loadgen.Config
	window            time.Duration
	baselineAges      []time.Duration // Ascending.
	incidentCount     int
	longWindows       []time.Duration
	gatewayCount      int
	instanceLifetime  time.Duration
	logDelay          time.Duration
	wideScenarios     []string
	wideDuration      time.Duration
	onsetDelay        time.Duration
	hasSecondIncident bool
	flags             *pflag.FlagSet
	startText         string
	originText        string
	clientOptions     client.Options

	fleet          *loadgen.Fleet
	liveStart      time.Time
	baselineOrigin time.Time // The baselines start at this time minus their age.
	faults         []*injectedFault
}

func (w *workload) register(flags *pflag.FlagSet) {
	w.flags = flags
	flags.Uint64Var(&w.config.Seed, "seed", 1, "selects the fleet, the incidents and the requests")
	flags.Float64Var(&w.config.Scale, "scale", loadgen.DefaultScale, "fraction of the full load")
	flags.DurationVar(&w.window, "window", 15*time.Minute, "length of each window")
	flags.DurationSliceVar(&w.baselineAges, "baseline-ages", []time.Duration{
		time.Hour, 7 * 24 * time.Hour, 21 * 24 * time.Hour,
	},
		"ages of the baselines; the youngest must be hot and the oldest cold")
	flags.IntVar(&w.incidentCount, "incidents", 12, "number of simultaneous incidents; 0 by default with --wide-faults")
	flags.StringSliceVar(&w.wideScenarios, "wide-faults", nil,
		fmt.Sprint("use a deep call graph, with these faults one after another: ", loadgen.WideScenarios))
	flags.DurationVar(&w.wideDuration, "wide-duration", 150*time.Second, "length of each wide fault")
	flags.DurationVar(&w.onsetDelay, "onset-delay", 2*time.Minute,
		"time from the earliest possible request to the first wide fault")
	flags.BoolVar(&w.hasSecondIncident, "second-incident", false, "add an unrelated bad release to each wide fault")
	flags.IntVar(&w.config.ServiceCount, "services", 0,
		"number of services that share the load (default: 4,000 times --scale, at least 480)")
	flags.IntVar(&w.gatewayCount, "gateways", 0, "send through this many simulated gateway Collectors per process")
	flags.DurationVar(&w.instanceLifetime, "instance-lifetime", 0,
		"replace each live instance after this mean time, such as 90m, without a lifecycle fact")
	flags.DurationVar(&w.logDelay, "log-delay", 0, "send all logs this much later, such as 40s")
	flags.DurationSliceVar(&w.longWindows, "long-windows", nil,
		"lengths for the case long, such as 1h,6h; the live range starts twice the longest earlier")
	flags.StringVar(&w.originText,
		"baseline-origin", "", "RFC 3339 time from which --baseline-ages count (default: --start)")
	flags.StringVar(&w.startText,
		"start", "", "RFC 3339 start of the live range (default: as long ago as the windows need)")
	flags.StringSliceVar(&w.clientOptions.URLs, "url", nil,
		"node URLs of an existing cluster; its key is $EPOCHSTORE_API_KEY")
}

func (w *workload) getRangeLength() time.Duration { return w.window + windowMargin }

func (w *workload) getEarlierIncidentLength() time.Duration { return 2 * w.window / 3 }

// getHistoryLength returns the length of the live range before the first request.
func (w *workload) getHistoryLength() time.Duration {
	length := w.getRangeLength()
	if len(w.wideScenarios) > 0 {
		length += w.getEarlierIncidentLength()
	}
	for _, window := range w.longWindows {
		length = max(length, 2*window+windowMargin)
	}
	return length + w.getGatewayDelay()
}

// getGatewayDelay returns how much earlier the current windows end because of gateways.
func (w *workload) getGatewayDelay() time.Duration {
	if w.gatewayCount > 0 {
		return gatewayCoverageDelay - hostCoverageDelay
	}
	return 0
}

// newFleet spreads the load of --scale over the services. A host has at least 30 to 60 series.
func (w *workload) newFleet() (*loadgen.Fleet, error) {
	reference, err := loadgen.NewFleet(loadgen.Config{Seed: w.config.Seed, Scale: w.config.Scale})
	if err != nil {
		return nil, err
	}
	config := reference.GetConfig()
	seriesCount := config.HostCount * config.SeriesPerHost
	config.ServiceCount = cmp.Or(w.config.ServiceCount, max(minDefaultServiceCount, config.ServiceCount))
	config.HasDeepGraph = w.config.HasDeepGraph
	config.HostCount = max(config.HostCount, 3*config.ServiceCount)
	config.SeriesPerHost = max(1, seriesCount/config.HostCount)
	return loadgen.NewFleet(config)
}

// parseTimeFlag returns defaultTime for an empty text.
func parseTimeFlag(name, text string, defaultTime time.Time) (time.Time, error) {
	if text == "" {
		return defaultTime, nil
	}
	parsedTime, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return parsedTime, fmt.Errorf("--%s: %w", name, err)
	}
	return parsedTime, nil
}

// plan builds the fleet and the incidents. They start a third of a window before the first complete window ends.
func (w *workload) plan() error {
	w.clientOptions.APIKey, w.clientOptions.RetryTimeout = os.Getenv("EPOCHSTORE_API_KEY"), retryTimeout
	slices.Sort(w.baselineAges)
	if w.config.HasDeepGraph = len(w.wideScenarios) > 0; w.hasSecondIncident && !w.config.HasDeepGraph {
		return errors.New("--second-incident needs --wide-faults")
	}
	if w.wideDuration <= secondIncidentDelay || w.onsetDelay < 0 {
		return fmt.Errorf("--wide-duration=%s must exceed %s, and --onset-delay=%s must not be negative",
			w.wideDuration, secondIncidentDelay, w.onsetDelay)
	}
	var errs [3]error
	w.fleet, errs[0] = w.newFleet()
	w.liveStart, errs[1] = parseTimeFlag("start", w.startText,
		time.Now().Add(-w.getHistoryLength()).Truncate(time.Second))
	w.baselineOrigin, errs[2] = parseTimeFlag("baseline-origin", w.originText, w.liveStart)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	incidentCount := w.incidentCount
	if w.config.HasDeepGraph && !w.flags.Changed("incidents") {
		incidentCount = 0
	}
	w.faults = nil
	onset := w.liveStart.Add(w.getHistoryLength() - w.getGatewayDelay() - w.window/3)
	err := w.planIncidents(incidentCount, 0, onset, 0)
	if err == nil && w.config.HasDeepGraph {
		err = w.planWideFaults()
	}
	return cmp.Or(err, w.checkBaselines())
}

// findFaultBefore returns a fault that starts before end, or nil.
func (w *workload) findFaultBefore(end time.Time) *injectedFault {
	for _, fault := range w.faults {
		if fault.start.Before(end) {
			return fault
		}
	}
	return nil
}

// checkBaselines refuses a baseline that ends after the onset, against which the ground truth would not hold.
func (w *workload) checkBaselines() error {
	if len(w.baselineAges) == 0 {
		return errors.New("--baseline-ages is empty")
	}
	end := w.baselineOrigin.Add(w.getRangeLength() - w.baselineAges[0])
	if fault := w.findFaultBefore(end); fault != nil {
		return fmt.Errorf("the baseline of age=%s ends at %s, which is %s after the incidents' onset; "+
			"move --baseline-origin back, or delay the onset with --long-windows=%s",
			w.baselineAges[0], end.Format(time.RFC3339), end.Sub(fault.start), w.window)
	}
	return nil
}

func (w *workload) newRunOptions(start time.Time, endNanos int64, partition loadgen.Partition) loadgen.RunOptions {
	options := loadgen.RunOptions{Client: w.clientOptions, GatewayCount: w.gatewayCount}
	options.Client.RetryTimeout = 0
	options.GenerateOptions = loadgen.GenerateOptions{
		Times: model.TimeRange{Start: start.UnixNano(), End: endNanos}, Partition: partition,
		CloseStreams: true, ConstantRate: true,
	}
	return options
}

func (w *workload) newLiveOptions(partition loadgen.Partition) loadgen.RunOptions {
	options := w.newRunOptions(w.liveStart, math.MaxInt64, partition)
	options.InstanceLifetime = w.instanceLifetime
	for _, fault := range w.faults {
		options.Incidents = append(options.Incidents, fault.Incident)
	}
	if w.logDelay > 0 {
		options.Lag = loadgen.Lag{Signals: []model.Signal{model.Logs}, Delay: w.logDelay}
		options.MaxBacklogBytes = maxDelayedBacklogBytes
	}
	return options
}

func (w *workload) sendBaselines(ctx context.Context, partition loadgen.Partition) error {
	for _, age := range slices.Backward(w.baselineAges) {
		start := w.baselineOrigin.Add(-age)
		log.Printf("sending the baseline of age %s", age)
		runner, err := loadgen.NewRunner(w.fleet,
			w.newRunOptions(start, start.Add(w.getRangeLength()).UnixNano(), partition))
		if err != nil {
			return err
		}
		if err := runWithLog(ctx, runner); err != nil {
			return err
		}
	}
	return nil
}
