// Command accuracy measures how often investigations name the right cause, and replays every evidence query.
// docs/investigations.md has its results.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
)

type options struct {
	suite, size, scenario        string
	recordings, url              string
	labelsPath                   string
	isScoped                     bool
	caseCount                    int
	firstSeed                    uint64
	workerCount                  int
	day                          time.Time
	window, history, baselineGap time.Duration
}

// fixedDay makes in-process runs reproducible. A cluster needs recent data, which is within its retention.
var fixedDay = time.Date(2027, time.January, 7, 0, 0, 0, 0, time.UTC)

// caseRunner runs one case on an empty tenant.
type caseRunner func(ctx context.Context, target store) (outcome, error)

func main() {
	var o options
	flag.StringVar(&o.suite, "suite", "incidents",
		"incidents, controls, skew, onset (no windows given), recorded or replay")
	flag.StringVar(&o.size, "size", "standard", "size of the generated fleets: small, standard or large")
	flag.StringVar(&o.scenario, "scenario", "", "run only this scenario, or the recordings that match this pattern")
	flag.StringVar(&o.recordings, "recordings", "", "pattern of the data directories of -suite recorded or replay")
	flag.StringVar(&o.labelsPath, "labels", "", "JSON file with the expected answers of -suite replay")
	flag.BoolVar(&o.isScoped, "scoped", false, "investigate the entry service of a recording, not the whole tenant")
	flag.StringVar(&o.url, "url", "", "URL of a cluster without API keys; default: run the engine in this process")
	flag.IntVar(&o.caseCount, "cases", 209, "number of generated cases")
	flag.Uint64Var(&o.firstSeed, "seed", 1, "seed of the first case; each case has its own seed and topology")
	flag.IntVar(&o.workerCount, "workers", min(runtime.GOMAXPROCS(0), 8), "cases that run at once")
	flag.DurationVar(&o.window, "window", 0, "length of the windows; default: drawn by -size")
	flag.DurationVar(&o.history, "history", 0, "time with data before the baseline")
	flag.DurationVar(&o.baselineGap, "baseline-gap", 0, "time without data between the windows")
	isVerbose := flag.Bool("verbose", false, "print every result")
	flag.Parse()
	o.day = fixedDay
	if o.url != "" {
		o.day = time.Now().Truncate(24 * time.Hour)
	}
	outcomes, err := runSuite(context.Background(), o)
	if err == nil {
		err = writeFailures(os.Stdout, outcomes, *isVerbose)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "accuracy:", err)
		os.Exit(1)
	}
	writeTable(os.Stdout, outcomes)
	fmt.Println("\nEvery evidence query replayed exactly.")
}

func runSuite(ctx context.Context, o options) ([]outcome, error) {
	listCases := listGeneratedCases
	switch o.suite {
	case "recorded":
		listCases = listRecordedCases
	case "replay":
		listCases = listReplayCases
	}
	runners, err := listCases(o)
	if err != nil {
		return nil, err
	}
	outcomes := make([]outcome, len(runners))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(o.workerCount, 1))
	for index, run := range runners {
		group.Go(func() (err error) {
			var target store = newMemoryStore()
			if o.url != "" {
				cluster, err := client.New(client.Options{
					URLs: []string{o.url}, Tenant: "accuracy-" + client.NewSession(),
				})
				if err != nil {
					return err
				}
				defer cluster.Close()
				target = &clusterStore{cluster, map[streamKey][]client.Batch{}}
			}
			outcomes[index], err = run(ctx, target)
			if err != nil {
				return fmt.Errorf("case index=%d: %w", index, err)
			}
			return nil
		})
	}
	return outcomes, group.Wait()
}

func listGeneratedCases(o options) (runners []caseRunner, err error) {
	size, isKnown := fleetSizes[o.size]
	if !isKnown {
		return nil, fmt.Errorf("-size=%q is not small, standard or large", o.size)
	}
	size.history, size.baselineGap = o.history, o.baselineGap
	if o.window > 0 {
		size.windows = []time.Duration{o.window}
	}
	scenarios, run := loadgen.FaultScenarios, (*generatedCase).runComplete
	switch o.suite {
	case "incidents":
	case "controls":
		scenarios = loadgen.ControlScenarios
	case "skew":
		run, size.hasLateOnset = (*generatedCase).runSkewed, true
	case "onset":
		run = (*generatedCase).runWithoutWindows
	default:
		return nil, fmt.Errorf("-suite=%q is not incidents, controls, skew, onset, recorded or replay", o.suite)
	}
	if o.scenario != "" {
		if !slices.Contains(scenarios, loadgen.Scenario(o.scenario)) {
			return nil, fmt.Errorf("-scenario=%q is not one of %v", o.scenario, scenarios)
		}
		scenarios = []loadgen.Scenario{loadgen.Scenario(o.scenario)}
	}
	for index := range o.caseCount {
		runners = append(runners, func(ctx context.Context, target store) (outcome, error) {
			plannedCase, err := planCase(scenarios[index%len(scenarios)], o.firstSeed+uint64(index), size, o.day)
			if err != nil {
				return outcome{}, err
			}
			return run(plannedCase, ctx, target)
		})
	}
	return runners, nil
}
