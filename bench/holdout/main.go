// Command holdout scores investigations on incidents that share no code or vocabulary with
// internal/loadgen. It uses only the HTTP API of a running cluster, with one tenant per case.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	clusterURL      = flag.String("url", "http://127.0.0.1:4318", "URL of a cluster node")
	firstSeed       = flag.Uint64("seed", 1, "first seed")
	caseCount       = flag.Int("cases", 10, "cases per scenario")
	scenarioPattern = flag.String("scenarios", "", "regular expression that selects scenarios")
	variationRate   = flag.Float64("variation-rate", 0, "probability of each variation in variations.go")
	concurrency     = flag.Int("concurrency", 8, "cases in flight")
	reusedRun       = flag.Int64("reuse-run", 0, "investigate the data of this earlier run instead of sending data")
	outputDirectory = flag.String("output-directory", "", "directory for the JSON result of each case")
)

func main() {
	flag.Parse()
	if err := runScenarios(); err != nil {
		log.Fatal(err)
	}
}

func runScenarios() error {
	pattern, err := regexp.Compile(*scenarioPattern)
	if err != nil {
		return fmt.Errorf("scenarios=%q: %w", *scenarioPattern, err)
	}
	run := *reusedRun
	if run == 0 {
		run = time.Now().Unix()
	}
	fmt.Printf("run=%d\n", run)
	var group errgroup.Group
	group.SetLimit(*concurrency)
	outcomes := make([][]outcome, len(scenarios))
	for scenarioIndex, s := range scenarios {
		if !pattern.MatchString(s.name) {
			continue
		}
		outcomes[scenarioIndex] = make([]outcome, *caseCount)
		for caseIndex := range *caseCount {
			group.Go(func() (err error) {
				seed := *firstSeed + uint64(caseIndex)
				c := buildIncident(s, seed, *variationRate, time.Unix(run, 0).UTC())
				c.tenant = fmt.Sprintf("%s-%d-%d", s.name, seed, run)
				outcomes[scenarioIndex][caseIndex], err = runCase(c)
				return err
			})
		}
	}
	err = group.Wait()
	printOutcomes(outcomes)
	return err
}

func runCase(c *incident) (outcome, error) {
	client := tenantClient{*clusterURL, c.tenant}
	var streams []*stream
	var delayViolations []string
	if *reusedRun == 0 {
		streams = buildStreams(c, simulateIncident(c))
	}
	if c.lateSignal != "" && *reusedRun == 0 {
		result, err := sendAndInvestigate(client, c, streams, true)
		if err != nil {
			return outcome{}, err
		}
		delayViolations = checkDelayedResult(client, c, streams, result)
	}
	result, err := sendAndInvestigate(client, c, streams, false)
	if err != nil {
		return outcome{}, err
	}
	o := scoreInvestigation(client, c, result)
	o.violations = append(o.violations, delayViolations...)
	if !o.isTop1 || len(o.violations) > 0 {
		printMiss(c, result, o)
	}
	return o, nil
}

func sendAndInvestigate(client tenantClient, c *incident, streams []*stream, isDelayed bool) (*investigation, error) {
	commitTokens, err := sendStreams(client, c, streams, isDelayed)
	if err != nil {
		return nil, err
	}
	result, err := runInvestigation(client, c, commitTokens)
	if err != nil || *outputDirectory == "" {
		return result, err
	}
	name := c.tenant
	if isDelayed {
		name += "-delayed"
	}
	return result, os.WriteFile(filepath.Join(*outputDirectory, name+".json"), result.body, 0o644)
}

func printMiss(c *incident, result *investigation, o outcome) {
	text := &strings.Builder{}
	fmt.Fprintf(text, "MISS %s rate=%.0f window=%s onset=%.0fs offset=%s headers=%s single_source=%t client_spans=%t "+
		"peers=%t metrics=%t logs=%t late=%s variations=%v\n  expected=%v",
		c.tenant, c.requestRate, c.current.End.Sub(c.current.Start), c.onset.Sub(c.current.Start).Seconds(),
		c.current.Start.Sub(c.baseline.Start),
		c.headerMode, c.isSingleSource, c.hasClientSpans, c.hasPeerAttributes, c.hasMetrics, c.hasLogs, c.lateSignal,
		c.variations, c.expected)
	for _, f := range c.faults {
		fmt.Fprintf(text, " (error_rate=%.2f latency=%s resource=%s)",
			f.errorRate, f.addedLatency.Round(time.Millisecond), f.resource)
	}
	text.WriteString("\n  verdict=" + result.Verdict)
	for _, actual := range result.Causes[:min(3, len(result.Causes))] {
		fmt.Fprintf(text, " | %s %s %v %.2f", actual.Service, actual.Kind, actual.Attributes, actual.Score)
	}
	for _, violation := range o.violations {
		text.WriteString("\n  VIOLATION " + violation)
	}
	fmt.Println(text)
}

func printOutcomes(outcomes [][]outcome) {
	fmt.Println("| Scenario | Cases | Top-1 (control: no_anomaly) | Top-3 (control: no cause) | Cases with " +
		"violations |\n|---|---|---|---|---|")
	var incidents, controls []outcome
	for index, s := range scenarios {
		printRow(s.name, outcomes[index])
		if len(buildIncident(s, 0, 0, time.Now()).expected) == 0 {
			controls = append(controls, outcomes[index]...)
		} else {
			incidents = append(incidents, outcomes[index]...)
		}
	}
	printRow("all incidents", incidents)
	printRow("all controls", controls)
}

func printRow(name string, outcomes []outcome) {
	var top1Count, top3Count, violationCount int
	for _, o := range outcomes {
		if o.isTop1 {
			top1Count++
		}
		if o.isTop3 {
			top3Count++
		}
		violationCount += min(1, len(o.violations))
	}
	if len(outcomes) > 0 {
		fmt.Printf("| %s | %d | %d | %d | %d |\n", name, len(outcomes), top1Count, top3Count, violationCount)
	}
}
