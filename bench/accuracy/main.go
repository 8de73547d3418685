// Command accuracy measures how often investigations name the right cause, and replays every evidence query.
// docs/accuracy.md describes its suites and measures.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/suite"
)

type options struct {
	suite.Options
	caseID, url                         string
	inputPath, outputPath, baselinePath string
	workerCount                         int
	tickDuration, tickInterval          time.Duration
	isByFamily, listsFailures           bool
}

func main() {
	var o options
	suites := flag.String("suite", "families,triggers,null", "comma-separated suites, of "+strings.Join(suite.Names, ", "))
	flag.StringVar(&o.Family, "family", "", "run only the families that match this regular expression")
	flag.Uint64Var(&o.FirstSeed, "seed", 1, "first seed")
	flag.Uint64Var(&o.SeedCount, "seeds", 3, "number of cases of each generated family")
	flag.IntVar(&o.AddedServiceCount, "added-services", 0, "add this many healthy services to each generated case")
	flag.DurationVar(&o.Age, "age", 15*time.Second, "time from the onset to the request in the suites of young faults")
	flag.DurationVar(&o.tickDuration, "ticks", 0, "count the episodes of all ticks in this last part of each case")
	flag.BoolVar(&o.OmitsAnalysis, "no-analysis", false, "search without a standing analysis, as in a small tenant")
	flag.DurationVar(&o.tickInterval, "tick-interval", 0, "least time between the ticks of -ticks; default: as in a cluster")
	flag.StringVar(&o.DataDirectory, "data", "", "directory of the recordings")
	flag.StringVar(&o.caseID, "case", "", "print the label and the report of the case with this ID")
	flag.StringVar(&o.url, "url", "", "URL of a cluster without API keys; default: run the engine in this process")
	flag.StringVar(&o.outputPath, "output", "", "write the labels, grades and reports to this result file")
	flag.StringVar(&o.inputPath, "input", "", "summarize this result file instead of running cases")
	flag.StringVar(&o.baselinePath, "baseline", "", "compare in pairs with this result file")
	flag.IntVar(&o.workerCount, "workers", min(runtime.GOMAXPROCS(0), 8), "cases that run at once")
	flag.BoolVar(&o.isByFamily, "by-family", false, "print a row for each family instead of each suite")
	flag.BoolVar(&o.listsFailures, "failures", false, "list the wrong answers")
	flag.Parse()
	o.Suites, o.IsLive = strings.Split(*suites, ","), o.url != ""
	debug.SetGCPercent(300) // Nearly all memory is garbage at the end of a case.
	if err := run(context.Background(), o); err != nil {
		fmt.Fprintln(os.Stderr, "accuracy:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) (err error) {
	if o.tickDuration > 0 {
		return countEpisodes(ctx, o, os.Stdout)
	}
	var baseline []score.Result
	if o.baselinePath != "" {
		if baseline, err = score.ReadResults(o.baselinePath); err != nil {
			return err
		}
	}
	results, err := collectResults(ctx, o)
	if err != nil {
		return err
	}
	if o.caseID != "" {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", " ")
		for _, result := range results {
			err = cmp.Or(err, encoder.Encode(result))
		}
		return err
	}
	var errs []error
	if o.outputPath != "" {
		errs = append(errs, score.WriteResults(o.outputPath, results))
	}
	if o.listsFailures {
		errs = append(errs, score.WriteFailures(os.Stdout, results))
	}
	errs = append(errs, score.WriteRates(os.Stdout, results, o.isByFamily), score.WriteReliability(os.Stdout, results))
	if baseline != nil {
		errs = append(errs, score.WriteComparison(os.Stdout, results, baseline, o.isByFamily))
	}
	for _, result := range results {
		if result.EvidenceError != "" {
			errs = append(errs, fmt.Errorf("evidence of case=%s: %s", result.ID, result.EvidenceError))
		}
	}
	return errors.Join(errs...)
}

func collectResults(ctx context.Context, o options) ([]score.Result, error) {
	if o.inputPath != "" && o.caseID == "" {
		return score.ReadResults(o.inputPath)
	}
	cases, err := selectCases(o)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	results, err := runCases(ctx, cases, o.url, o.workerCount)
	var usage syscall.Rusage
	if err := cmp.Or(err, syscall.Getrusage(syscall.RUSAGE_SELF, &usage)); err != nil {
		return nil, err
	}
	fmt.Fprintf(os.Stderr, "%d cases took %.0f s, and %.0f CPU-s in this process.\n", len(cases),
		time.Since(start).Seconds(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds())
	return results, nil
}

func selectCases(o options) ([]suite.Case, error) {
	if o.caseID != "" {
		o.Suites = strings.Split(o.caseID, "/")[:1]
		if seed, err := strconv.ParseUint(path.Base(o.caseID), 10, 64); err == nil {
			o.FirstSeed = seed
		}
	}
	cases, err := suite.List(o.Options)
	cases = slices.DeleteFunc(cases, func(c suite.Case) bool { return o.caseID != "" && c.ID != o.caseID })
	if err == nil && len(cases) == 0 {
		err = fmt.Errorf("no case of suites=%v matches -family=%q and -case=%q", o.Suites, o.Family, o.caseID)
	}
	return cases, err
}
