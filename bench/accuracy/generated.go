package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	skewDelay = 40 * time.Second
	// snapshotDelay is the time from the end of the current window to the snapshot, by which every source has flushed.
	snapshotDelay = 10 * time.Second
)

// generatedCase is one fleet, one incident and one request, all determined by the scenario and the seed.
type generatedCase struct {
	fleet    *loadgen.Fleet
	incident *loadgen.Incident
	request  investigate.Request
	random   *rand.Rand
	label    string
	history  time.Duration
}

// fleetSize is the ranges from which a case is drawn.
type fleetSize struct {
	serviceCounts, hostsPerService, spansPerService []int
	windows                                         []time.Duration
	// hasLateOnset starts half of the faults 30 to 40 s before the end, so that a lagging signal shows almost none of
	// them.
	hasLateOnset bool
	// history is the time with data before the baseline, and baselineGap the time without data between the windows.
	history, baselineGap time.Duration
}

var fleetSizes = map[string]fleetSize{
	"standard": {
		serviceCounts: []int{8, 12, 16, 24}, hostsPerService: []int{6, 8, 10}, spansPerService: []int{30, 60, 100},
		windows: listMinutes(3, 5, 10),
	},
	"large": {
		serviceCounts: []int{150, 300}, hostsPerService: []int{6}, spansPerService: []int{30},
		windows: listMinutes(3, 5),
	},
	"small": {
		serviceCounts: []int{4, 5, 6}, hostsPerService: []int{3, 4, 6}, spansPerService: []int{10, 20},
		windows: listMinutes(1, 2, 4),
	},
}

func listMinutes(counts ...time.Duration) []time.Duration {
	for index := range counts {
		counts[index] *= time.Minute
	}
	return counts
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// planCase draws a case. Its data is from the day before day, so that a cluster retains it.
func planCase(scenario loadgen.Scenario, seed uint64, size fleetSize, day time.Time) (*generatedCase, error) {
	random := rand.New(rand.NewPCG(seed, 1))
	serviceCount := drawElement(random, size.serviceCounts)
	config := loadgen.Config{
		Seed: seed, ServiceCount: serviceCount, HostCount: serviceCount * drawElement(random, size.hostsPerService),
		SpansPerSecond: float64(serviceCount * drawElement(random, size.spansPerService)), SeriesPerHost: 80,
	}
	config.LogsPerSecond = config.SpansPerSecond
	fleet, err := loadgen.NewFleet(config)
	if err != nil {
		return nil, err
	}
	length := int64(drawElement(random, size.windows))
	start := day.Add(-24*time.Hour).UnixNano() + random.Int64N(int64(20*time.Hour/time.Second))*int64(time.Second)
	onset := start + random.Int64N(length/3)
	// ScenarioMemoryLeak takes minutes to have an effect.
	if size.hasLateOnset && random.IntN(2) == 0 && scenario != loadgen.ScenarioMemoryLeak {
		onset = start + length - int64(skewDelay) + random.Int64N(int64(snapshotDelay))
	}
	incident, err := fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: scenario, Seed: seed, Onset: model.Time(onset),
	})
	if err != nil {
		return nil, err
	}
	baselineEnd := start - int64(size.baselineGap)
	request := investigate.Request{
		Baseline: report.NewWindow(model.TimeRange{Start: baselineEnd - length, End: baselineEnd}),
		Current:  report.NewWindow(model.TimeRange{Start: start, End: start + length}),
	}
	const scopedShare = 0.8
	if random.Float64() < scopedShare {
		request.Service = incident.SymptomService
	}
	label := fmt.Sprintf("%s seed=%d services=%d spans_per_second=%g window=%s service=%q",
		scenario, seed, serviceCount, config.SpansPerSecond, time.Duration(length), request.Service)
	return &generatedCase{fleet, incident, request, random, label, size.history}, nil
}

// load sends the batches that a snapshot just after the current window has, and returns those that lag holds back.
func (c *generatedCase) load(
	ctx context.Context, target store, lag loadgen.Lag,
) (heldBatchs []loadgen.Batch, err error) {
	end := c.request.Current.End.UnixNano() + int64(snapshotDelay)
	ranges := []model.TimeRange{
		{
			Start: c.request.Baseline.Start.UnixNano() - int64(snapshotDelay+c.history),
			End:   c.request.Baseline.End.UnixNano() + int64(snapshotDelay),
		},
		{Start: c.request.Current.Start.UnixNano() - int64(snapshotDelay), End: end},
	}
	if ranges[0].Overlaps(ranges[1]) {
		ranges = []model.TimeRange{ranges[0].Union(ranges[1])}
	}
	for _, times := range ranges {
		options := loadgen.GenerateOptions{
			Times: times, Incidents: []*loadgen.Incident{c.incident}, Lag: lag, WorkerCount: 1,
		}
		_, err = c.fleet.Generate(ctx, options, func(batch *loadgen.Batch) error {
			if times.End < end {
				// Each range numbers its batches from the start, so the earlier one is sent without headers.
				batch.Sequence = 0
			}
			if batch.SendTime <= end {
				return target.send(ctx, batch)
			}
			heldBatchs = append(heldBatchs, *batch)
			heldBatchs[len(heldBatchs)-1].Payload = bytes.Clone(batch.Payload)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return heldBatchs, nil
}

// findRank returns the rank of the reported cause that has the service, kind and attributes of expected, or 0.
func findRank(result *report.Result, expected loadgen.Cause) int {
	return 1 + slices.IndexFunc(result.Causes, func(cause report.Cause) bool {
		attributes := map[string]string{}
		for key, value := range cause.Attributes {
			attributes[key] = fmt.Sprint(value)
		}
		return expected.Matches(cause.Service, cause.Kind, attributes)
	})
}

func (c *generatedCase) reportsHarmlessRelease(result *report.Result) bool {
	return slices.ContainsFunc(c.incident.HarmlessReleases, func(release loadgen.Release) bool {
		return findRank(result, loadgen.Cause{Service: release.Service, Kind: "release"}) > 0
	})
}

// scoreResult checks result. With two faults, top-1 needs either one first, and top-3 needs both.
func (c *generatedCase) scoreResult(result *report.Result) []check {
	if len(c.incident.Causes) == 0 {
		return []check{{"no cause", len(result.Causes) == 0}, {"no_anomaly", result.Verdict == report.VerdictNoAnomaly}}
	}
	isFirst, areAllListed := false, true
	for _, expected := range c.incident.Causes {
		rank := findRank(result, expected)
		isFirst, areAllListed = isFirst || rank == 1, areAllListed && rank > 0 && rank <= 3
	}
	return []check{
		{"top-1", isFirst}, {"top-3", areAllListed}, {"no extra cause", len(result.Causes) <= len(c.incident.Causes)},
		{"harmless release passed over", !c.reportsHarmlessRelease(result)},
	}
}

func (c *generatedCase) newOutcome(result *report.Result, checks []check) outcome {
	return outcome{
		group: string(c.incident.Scenario), label: fmt.Sprintf("%s expected=%v", c.label, c.incident.Causes),
		result: result, checks: checks,
	}
}

// runComplete investigates once all sources have covered the window.
func (c *generatedCase) runComplete(ctx context.Context, target store) (outcome, error) {
	if _, err := c.load(ctx, target, loadgen.Lag{}); err != nil {
		return outcome{}, err
	}
	result, err := target.investigate(ctx, c.request)
	if err != nil {
		return outcome{}, err
	}
	return c.newOutcome(result, c.scoreResult(result)), nil
}

// runWithoutWindows lets the engine choose both windows.
func (c *generatedCase) runWithoutWindows(ctx context.Context, target store) (outcome, error) {
	if _, err := c.load(ctx, target, loadgen.Lag{}); err != nil {
		return outcome{}, err
	}
	result, err := target.investigate(ctx, investigate.Request{Service: c.incident.SymptomService})
	if err != nil {
		return outcome{}, err
	}
	checks := c.scoreResult(result)
	checks = append(checks, check{
		"onset within 60 s", len(result.Causes) > 0 &&
			result.Causes[0].Onset.Sub(c.incident.Onset.UTC()).Abs() <= time.Minute,
	})
	return c.newOutcome(result, checks), nil
}

// runSkewed investigates while one signal of some or all sources is 40 s behind, and again after it has caught up.
func (c *generatedCase) runSkewed(ctx context.Context, target store) (outcome, error) {
	lag := loadgen.Lag{
		Signals: []model.Signal{drawElement(c.random, model.Signals[:])}, Delay: skewDelay,
		SourceFraction: drawElement(c.random, []float64{0.5, 1}),
	}
	heldBatchs, err := c.load(ctx, target, lag)
	if err != nil {
		return outcome{}, err
	}
	early, err := target.investigate(ctx, c.request)
	if err != nil {
		return outcome{}, err
	}
	for index := range heldBatchs {
		if err := target.send(ctx, &heldBatchs[index]); err != nil {
			return outcome{}, err
		}
	}
	late, err := target.investigate(ctx, c.request)
	if err != nil {
		return outcome{}, err
	}
	skewedOutcome := c.newOutcome(late, []check{
		{"skewed: not no_anomaly", early.Verdict != report.VerdictNoAnomaly},
		{"skewed: gap stated", len(early.Coverage) > 0},
		{"skewed: harmless release passed over", !c.reportsHarmlessRelease(early)},
		{"caught up: top-1", c.scoreResult(late)[0].isPassed},
	})
	skewedOutcome.group = fmt.Sprintf("%s of %.0f%% of sources", lag.Signals[0], 100*lag.SourceFraction)
	return skewedOutcome, nil
}
