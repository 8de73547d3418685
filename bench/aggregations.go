package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// maxQueriesInFlight is ClickHouse's default limit of concurrent queries.
const maxQueriesInFlight = 100

// aggregationsBenchmark measures the queries that a client would send to investigate without the engine.
type aggregationsBenchmark struct {
	launcher
	corpusDirectory    string
	clickHouseURL      string
	queryText          string
	seed               uint64
	repeatCount        int
	investigationCount int

	queryPattern *regexp.Regexp
	manifest     corpusManifest
	reference    reference
	rows         []*aggregationRow
}

// corpusManifest is the manifest.json of a corpus directory.
type corpusManifest struct {
	Start, End   time.Time
	Dependencies map[string][]string
}

type aggregationRow struct {
	Name       string    `json:"name"`
	Store      string    `json:"store"`
	CPUSeconds []float64 `json:"cpu_seconds"`
	Seconds    []float64 `json:"seconds"`
}

func newAggregationsCommand() *cobra.Command {
	b := &aggregationsBenchmark{}
	command := &cobra.Command{
		Use:   "aggregations",
		Short: "Measure the aggregate queries of investigations with empty caches, beside ClickHouse if it is given",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			b.queryPattern, err = regexp.Compile(b.queryText)
			if err != nil {
				return err
			}
			defer b.printResults()
			return b.run(func() error {
				ctx := command.Context()
				return b.withCluster(ctx, filepath.Join(b.workDirectory, "cluster"), func(cluster *localCluster) error {
					if err := b.load(ctx, cluster); err != nil {
						return err
					}
					return errors.Join(b.measureCases(ctx, cluster), writeJSONFile(b.outputFile, b.rows))
				})
			})
		},
	}
	flags := command.Flags()
	b.register(flags)
	flags.StringVar(&b.corpusDirectory, "corpus", "", "corpus directory with a manifest (default: the simulated fleet)")
	flags.StringVar(&b.clickHouseURL, "clickhouse-url", "", "HTTP interface; its database epochstore_bench is replaced")
	flags.StringVar(&b.queryText, "queries", "", "regular expression that selects queries by name")
	flags.Uint64Var(&b.seed, "seed", 1, "seed of the simulated fleet and of the requests")
	flags.IntVar(&b.repeatCount, "repeats", 3, "runs per case")
	flags.IntVar(&b.investigationCount, "investigations", 200, "investigations at once")
	return command
}

func (b *aggregationsBenchmark) readManifest() error {
	if b.corpusDirectory != "" {
		data, err := os.ReadFile(filepath.Join(b.corpusDirectory, "manifest.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &b.manifest)
	}
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: b.seed})
	if err != nil {
		return err
	}
	end := time.Now().Truncate(time.Minute).Add(-time.Minute)
	b.manifest = corpusManifest{Start: end.Add(-2 * peerWindow), End: end, Dependencies: map[string][]string{}}
	for _, service := range fleet.ListServices() {
		b.manifest.Dependencies[service.Name] = service.Dependencies
	}
	return nil
}

// load stores the corpus in the cluster, in ClickHouse and in the reference.
func (b *aggregationsBenchmark) load(ctx context.Context, cluster *localCluster) error {
	b.reference = reference{tables: map[string]map[referenceGroup][]referencePoint{}, spanCounts: map[string]int{}}
	err := b.readManifest()
	if err == nil && b.clickHouseURL != "" {
		err = clickHouse{url: b.clickHouseURL}.createTables(ctx)
	}
	for index := 0; index < len(model.Signals) && err == nil; index++ {
		err = b.loadSignal(ctx, cluster, model.Signals[index])
	}
	if err != nil {
		return err
	}
	return cluster.client.Compact(ctx)
}

func (b *aggregationsBenchmark) loadSignal(
	ctx context.Context, cluster *localCluster, signal model.Signal,
) (err error) {
	log.Printf("loading %s", signal)
	var input *corpus
	if b.corpusDirectory != "" {
		input, err = readCorpus(b.corpusDirectory, signal)
	} else {
		input, err = generateCorpusRange(ctx, b.seed, b.manifest.Start, b.manifest.End, signal)
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		urls := cluster.listIngestURLs(protocolProtobuf, signal)
		_, err := replayCorpus(ctx, input, protocolProtobuf, urls, defaultConnectionCount)
		return err
	})
	group.Go(func() error {
		return visitRecords(ctx, input, signal, func(record *flatRecord) { b.reference.addRecord(signal, record) })
	})
	if b.clickHouseURL != "" {
		group.Go(func() error { return clickHouse{url: b.clickHouseURL}.loadSignal(ctx, signal, input) })
	}
	return group.Wait()
}

// drawPlans returns investigations whose windows are each shifted into the corpus by their own number of milliseconds.
func (b *aggregationsBenchmark) drawPlans(random *rand.Rand, count int) []investigationPlan {
	services := slices.Sorted(maps.Keys(b.manifest.Dependencies))
	traceIDs := slices.Sorted(maps.Keys(b.reference.spanCounts))
	drawWindow := func(start time.Time, direction time.Duration) model.TimeRange {
		start = start.Add(direction * time.Duration(random.IntN(1000*peerShiftSeconds)) * time.Millisecond)
		return model.TimeRange{Start: start.UnixNano(), End: start.Add(peerWindow).UnixNano()}
	}
	plans := make([]investigationPlan, count)
	for index := range plans {
		plan := &plans[index]
		plan.service, plan.traceID = services[random.IntN(len(services))], traceIDs[random.IntN(len(traceIDs))]
		plan.windows[0], plan.windows[1] = drawWindow(b.manifest.Start,
			1), drawWindow(b.manifest.End.Add(-peerWindow), -1)
		if index%fleetWideInterval != fleetWideInterval-1 {
			plan.scope = b.listScope(plan.service)
		}
	}
	return plans
}

// listScope returns service and all that it calls, directly or not.
func (b *aggregationsBenchmark) listScope(service string) []string {
	scope := []string{service}
	for index := 0; index < len(scope); index++ {
		for _, dependency := range b.manifest.Dependencies[scope[index]] {
			if !slices.Contains(scope, dependency) {
				scope = append(scope, dependency)
			}
		}
	}
	return scope
}

// measureCases alternates between the stores.
func (b *aggregationsBenchmark) measureCases(ctx context.Context, cluster *localCluster) error {
	stores := map[string]aggregationStore{"epochstore": ownAggregations{cluster, &b.reference}}
	if b.clickHouseURL != "" {
		stores["ClickHouse"] = clickHouse{&b.reference, b.clickHouseURL}
	}
	random := rand.New(rand.NewPCG(b.seed, 0))
	var plans []investigationPlan
	listQueries := func(store aggregationStore, plans ...investigationPlan) (queries []checkedQuery) {
		for _, plan := range plans {
			queries = append(queries, store.listQueries(plan)...)
		}
		return queries
	}
	cases := map[string]func(aggregationStore) []checkedQuery{
		fmt.Sprint(b.investigationCount, " investigations"): func(store aggregationStore) []checkedQuery {
			return listQueries(store, plans...)
		},
		"One fleet-wide investigation": func(store aggregationStore) []checkedQuery {
			plan := plans[0]
			plan.scope = nil
			return listQueries(store, plan)
		},
		"Log count by merchant": func(store aggregationStore) []checkedQuery {
			times := model.TimeRange{Start: b.manifest.Start.UnixNano(), End: b.manifest.End.UnixNano()}
			return []checkedQuery{store.newMerchantQuery(times)}
		},
	}
	for range b.repeatCount {
		plans = b.drawPlans(random, max(b.investigationCount, 1))
		for _, caseName := range slices.Sorted(maps.Keys(cases)) {
			for _, storeName := range slices.Sorted(maps.Keys(stores)) {
				store := stores[storeName]
				err := b.measureRound(ctx, store, cases[caseName](store), b.getRow(caseName, storeName))
				if err != nil {
					return fmt.Errorf("%s on %s: %w", caseName, storeName, err)
				}
			}
		}
	}
	return nil
}

func (b *aggregationsBenchmark) getRow(name, store string) *aggregationRow {
	for _, row := range b.rows {
		if row.Name == name && row.Store == store {
			return row
		}
	}
	b.rows = append(b.rows, &aggregationRow{Name: name, Store: store})
	return b.rows[len(b.rows)-1]
}

// measureRound empties the caches of store, sends queries concurrently, and then checks their answers.
func (b *aggregationsBenchmark) measureRound(
	ctx context.Context, store aggregationStore, queries []checkedQuery, row *aggregationRow,
) error {
	queries = slices.DeleteFunc(queries, func(q checkedQuery) bool { return !b.queryPattern.MatchString(q.name) })
	if err := store.emptyCaches(ctx); err != nil {
		return err
	}
	forEachQuery := func(concurrency int, visit func(index int, current checkedQuery) error) error {
		var group errgroup.Group
		group.SetLimit(concurrency)
		for index, current := range queries {
			group.Go(func() error {
				if err := visit(index, current); err != nil {
					return fmt.Errorf("query=%q: %w", current.name, err)
				}
				return nil
			})
		}
		return group.Wait()
	}
	bodies := make([][]byte, len(queries))
	startCPUSeconds, startErr := store.readCPUSeconds(ctx)
	startTime := time.Now()
	sendErr := forEachQuery(maxQueriesInFlight, func(index int, current checkedQuery) (err error) {
		bodies[index], err = current.send(ctx)
		return err
	})
	elapsedTime := time.Since(startTime)
	endCPUSeconds, endErr := store.readCPUSeconds(ctx)
	if err := cmp.Or(startErr, sendErr, endErr); err != nil {
		return err
	}
	row.CPUSeconds = append(row.CPUSeconds, endCPUSeconds-startCPUSeconds)
	row.Seconds = append(row.Seconds, elapsedTime.Seconds())
	return forEachQuery(runtime.GOMAXPROCS(0), func(index int, current checkedQuery) error {
		actual, err := current.parse(bodies[index])
		return cmp.Or(err, checkGroups(actual, current.computeAnswer(), current.tolerances))
	})
}

func (b *aggregationsBenchmark) printResults() {
	fmt.Println("| Case | Store | CPU-s | Seconds |\n|---|---|---|---|")
	getFigure := func(figure float64) float64 { return figure }
	for _, row := range b.rows {
		fmt.Printf("| %s | %s | %s | %s |\n", row.Name, row.Store,
			formatRuns(row.CPUSeconds, "%.2f", getFigure), formatRuns(row.Seconds, "%.2f", getFigure))
	}
}
