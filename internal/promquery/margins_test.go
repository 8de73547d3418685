package promquery

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
)

// evaluateTotals returns, by time, the values of an expression with one series.
func evaluateTotals(t *testing.T, engine *Engine, text string, steps Steps) map[int64]float64 {
	t.Helper()
	values := evaluateTotalsInMode(t, engine, text, steps, false)
	if compacted := evaluateTotalsInMode(t, engine, text, steps, true); !maps.Equal(compacted, values) {
		t.Fatalf("%s in steps=%+v has values=%v, but %v with compaction", text, steps, values, compacted)
	}
	return values
}

func evaluateTotalsInMode(t *testing.T, engine *Engine, text string, steps Steps, compactsChunks bool) map[int64]float64 {
	t.Helper()
	reader, values := newTestReader(engine), map[int64]float64{}
	reader.compactsChunks = compactsChunks
	defer reader.closeQueries()
	result, _, err := reader.Evaluate(t.Context(), text, steps, 0)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	if vector, isVector := result.(promql.Vector); isVector {
		for _, current := range vector {
			values[current.T] = current.F
		}
		return values
	}
	for _, series := range result.(promql.Matrix) {
		for _, point := range series.Floats {
			values[point.T] = point.F
		}
	}
	return values
}

const historySeconds, maxRate = 2400, 41

// buildJitteredCounter returns points that rise by 10 a second from initialValue.
func buildJitteredCounter(
	random *rand.Rand, template blocktest.Row, initialValue, startSeconds, endSeconds, intervalSeconds int,
) (rows []blocktest.Row) {
	for millis := 1000*startSeconds + random.IntN(1000*intervalSeconds); millis < 1000*endSeconds; {
		row := buildCounter(template, 0, 0, 1)[0]
		row["time"], row["value"] = millis*1e6, float64(initialValue)+float64(millis)/100
		rows, millis = append(rows, row), millis+1000*intervalSeconds+random.IntN(41)-20
	}
	return rows
}

func TestInstantQueryEqualsTheStepOfAnyRangeQuery(t *testing.T) {
	for name, buildRows := range map[string]func(*rand.Rand) []blocktest.Row{
		"streams start and end beside another": func(random *rand.Rand) (rows []blocktest.Row) {
			for worker := range 2 + random.IntN(3) {
				start, end := random.IntN(historySeconds-200), historySeconds
				if worker == 0 {
					start = 0
				} else {
					end = min(start+120+random.IntN(900), end)
				}
				rows = append(rows, buildJitteredCounter(random, blocktest.Row{"resource.worker.id": worker},
					random.IntN(1e6), start, end, []int{15, 30, 60}[random.IntN(3)])...)
			}
			return rows
		},
		"streams follow each other": func(random *rand.Rand) []blocktest.Row {
			rows, version := buildJitteredCounter(random, nil, 0, 0, historySeconds, 15), 0
			for index, row := range rows {
				if index%4 == 0 && random.IntN(8) == 0 {
					version++
				}
				row["scope_version"] = fmt.Sprint(version)
			}
			return rows
		},
		"servers in a crash loop send one sample": func(random *rand.Rand) (rows []blocktest.Row) {
			interval := []int{15, 30, 60}[random.IntN(3)]
			newTemplate := func(name string) blocktest.Row {
				return blocktest.Row{"remote_write": true, "attr.prometheus_replica": name}
			}
			for start := 0; start < historySeconds; {
				end := start + 3*interval + random.IntN(900)
				rows = append(rows, buildJitteredCounter(random, newTemplate("b"), 1e6, start, end, interval)...)
				rows[len(rows)-1]["flags"] = block.FlagNoRecordedValue
				rows = append(rows, buildJitteredCounter(random, newTemplate("a"), 1e6, end-2*interval, end, interval)[0])
				start = end + interval + random.IntN(600)
			}
			return rows
		},
		"servers fail over": func(random *rand.Rand) (rows []blocktest.Row) {
			interval := []int{15, 30, 60}[random.IntN(3)]
			for replica := range 2 + random.IntN(2) {
				template := blocktest.Row{"remote_write": true, "attr.prometheus_replica": fmt.Sprint(replica)}
				for start := random.IntN(100); start < historySeconds; {
					end := start + 2*interval + random.IntN(900)
					rows = append(rows, buildJitteredCounter(random, template, 1e6, start, end, interval)...)
					if random.IntN(4) == 0 {
						rows[len(rows)-1]["flags"] = block.FlagNoRecordedValue
					}
					start = end + interval + random.IntN(600)
				}
			}
			return rows
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(40) {
				random := rand.New(rand.NewPCG(seed, 0))
				engine := newRowEngine(buildRows(random))
				for _, function := range []string{"rate", "count_over_time", ""} {
					text := fmt.Sprintf("sum(%s(m[%ds]))", function, 10+random.IntN(300))
					if function == "" {
						text = "sum(m)"
					}
					expected := evaluateTotals(t, engine, text, Steps{End: 1000 * historySeconds, Interval: 1000})
					for range 25 {
						steps := Steps{Start: 1000 * random.Int64N(historySeconds-100)}
						steps.Interval = 7000 * random.Int64N(2)
						steps.End = steps.Start + steps.Interval*random.Int64N(12)
						actual := evaluateTotals(t, engine, text, steps)
						for step := range int(steps.count()) {
							millis := steps.getTime(step)
							if math.Abs(actual[millis]-expected[millis]) > 1e-6 ||
								function == "rate" && actual[millis] > maxRate {
								t.Fatalf("seed=%d: %s at %d ms = %v in steps=%+v, and %v in the whole history",
									seed, text, millis, actual[millis], steps, expected[millis])
							}
						}
					}
				}
			}
		})
	}
}

func TestNewStreamIsDistinctBeforeTheOtherIsDue(t *testing.T) {
	for key, expected := range map[string]string{"resource.worker.id": "{} => 2", "scope_version": "{} => 1"} {
		rows := slices.Concat(buildCounter(blocktest.Row{key: "1", "kind": block.Sum, "monotonic": true}, 1, 0, 600),
			buildCounter(blocktest.Row{key: "2", "kind": block.Sum, "monotonic": true}, 1000, 592, 600))
		checkResults(t, rows, 595_000, map[string]string{`count({__name__=~"m.*"})`: expected})
	}
}

func TestRateContinuesInTheFirstIntervalAfterAServerStops(t *testing.T) {
	rows := slices.Concat(buildReplica("a", 0, 590), buildReplica("b", 1, 602))
	checkResults(t, rows, 612_000, map[string]string{"round(sum(rate(m[1m])))": "{} => 10"})
}

func TestRateHasNoDipAtAFailover(t *testing.T) {
	for phaseSeconds := range 15 {
		engine := newRowEngine(slices.Concat(
			buildReplica("a", 0, 300), buildReplica("a", 450, 900), buildReplica("b", phaseSeconds, 900)))
		for _, text := range []string{"rate(m[30s])", "rate(m[1m])", "irate(m[30s])"} {
			values := evaluateTotals(t, engine, text, Steps{Start: 200_000, End: 600_000, Interval: 500})
			for millis := int64(200_000); millis <= 600_000; millis += 500 {
				if math.Abs(values[millis]-10) > 1e-6 {
					t.Fatalf("phase=%d s: %s at %d ms = %v, expected 10", phaseSeconds, text, millis, values[millis])
				}
			}
		}
	}
}

func TestRateTakesClockSkewForNoResetWithoutMetadata(t *testing.T) {
	skewedRows := buildReplica("b", 8, 600)
	for _, row := range skewedRows {
		row["time"] = row["time"].(int) + 30e9
	}
	rows := slices.Concat(buildReplica("a", 1, 400), skewedRows)
	for _, row := range rows {
		row["kind"], row["monotonic"] = block.Gauge, false
	}
	checkResults(t, rows, 600_000, map[string]string{"resets(m[5m])": "{} => 0", "count_over_time(m[5m])": "{} => 20"})
}

// The newest sample is the first of another stream, and precedes the time at which the next one of the old stream is due.
func TestUndecidedStreamIsSeparateOnlyForACounter(t *testing.T) {
	for isMonotonic, expectedCount := range map[bool]float64{false: 1, true: 2} {
		newTemplate := func(id string) blocktest.Row {
			return blocktest.Row{"resource.process.start.id": id, "kind": block.Sum, "monotonic": isMonotonic}
		}
		engine := newRowEngine(slices.Concat(buildCounter(newTemplate("a"), 1, 0, 601), buildCounter(newTemplate("b"), 1, 604, 605)))
		if count := evaluateTotals(t, engine, `count({__name__=~"m.*"})`, Steps{Start: 605_000, End: 605_000})[605_000]; count != expectedCount {
			t.Errorf("is_monotonic=%t has count=%g, expected %g", isMonotonic, count, expectedCount)
		}
	}
}

func TestRegularReplicasFitTheMemoryOfTheirRange(t *testing.T) {
	const seriesCount, limitBytes = 800, 1 << 20
	var rows []blocktest.Row
	for index := range 2 * seriesCount {
		for _, row := range buildReplica(fmt.Sprint(index%2), 7*(index%2), 1200) {
			row["attr.code"], rows = index/2, append(rows, row)
		}
	}
	engine := newRowEngine(rows)
	for _, text := range []string{"count(m)", "count(max_over_time(m[5m]))"} {
		controller := admission.NewController(admission.Options{MemoryBytes: 4 * limitBytes})
		ctx, request := controller.Start(t.Context(), admission.Read, testTenant)
		reader := newTestReader(engine)
		reader.memory, reader.compactsChunks = admission.NewAccount(ctx), true
		result, _, err := reader.Evaluate(ctx, text, Steps{Start: 700_000, End: 700_000}, 0)
		if request.Finish(); err != nil || result.(promql.Vector)[0].F != seriesCount {
			t.Errorf("%s = %v with error=%v, expected %d", text, result, err, seriesCount)
		}
	}
}

// Within the margins, these samples equal the lone ones of two servers with a short interval.
func TestSparseScrapesOfAPairCountOnce(t *testing.T) {
	var rows []blocktest.Row
	for second := 1; second < 5400; second += 900 {
		rows = slices.Concat(rows, buildReplica("a", second, second+1), buildReplica("b", second+73, second+74))
	}
	checkResults(t, rows, 1_900_000, map[string]string{"count_over_time(m[5m])": "{} => 1"})
}

func TestKnownBugInstantQueryOmitsALoneSampleOfReplicas(t *testing.T) {
	const queryMillis, expected = 840_000, 6020
	engine := newRowEngine(slices.Concat(
		buildReplica("a", 0, 151), buildReplica("a", 529, 530), buildReplica("b", 7, 98), buildReplica("b", 602, 603)))
	if actual := evaluateTotals(t, engine, "sum(m)", Steps{End: 2_000_000, Interval: 20_000})[queryMillis]; actual != expected {
		t.Fatalf("the range query has value=%g, expected %d", actual, expected)
	}
	var violation error
	if actual := evaluateTotals(t, engine, "sum(m)", Steps{Start: queryMillis, End: queryMillis}); actual[queryMillis] != expected {
		violation = fmt.Errorf("the instant query has values=%v, expected %d", actual, expected)
	}
	knownbugtest.ExpectFailure(t, "instant_query_omits_lone_sample", violation)
}
