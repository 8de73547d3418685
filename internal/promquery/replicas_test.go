package promquery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
)

func buildReplica(name string, startSeconds, endSeconds int) []blocktest.Row {
	return buildCounter(blocktest.Row{
		"remote_write": true, "kind": block.Sum, "monotonic": true, "attr.prometheus_replica": name,
	}, 10, startSeconds, endSeconds)
}

func buildMarker(name string, seconds int) []blocktest.Row {
	rows := buildReplica(name, seconds, seconds+1)
	rows[0]["flags"] = block.FlagNoRecordedValue
	return rows
}

func TestReplicasCountOnce(t *testing.T) {
	for name, rows := range map[string][][]blocktest.Row{
		"steady":        {buildReplica("a", 1, 600), buildReplica("b", 8, 600)},
		"equal times":   {buildReplica("a", 1, 600), buildReplica("b", 1, 600)},
		"first stops":   {buildReplica("a", 1, 400), buildReplica("b", 8, 600)},
		"second stops":  {buildReplica("a", 1, 600), buildReplica("b", 8, 400)},
		"first starts":  {buildReplica("a", 451, 600), buildReplica("b", 8, 600)},
		"missed scrape": {buildReplica("a", 1, 450), buildReplica("a", 466, 600), buildReplica("b", 8, 600)},
		"failed scrape": {buildReplica("a", 8, 590), buildMarker("a", 593), buildReplica("b", 14, 600)},
	} {
		t.Run(name, func(t *testing.T) {
			checkResults(t, slices.Concat(rows...), 600_000, map[string]string{
				"round(sum(rate(m[5m])), 0.01)": "{} => 10", "count_over_time(m[5m])": "{} => 20", "count(m)": "{} => 1",
			})
		})
	}
}

func TestNamedReplicaLabelKeepsAllSamples(t *testing.T) {
	checkResults(t, slices.Concat(buildReplica("a", 1, 600), buildReplica("b", 8, 600)), 600_000, map[string]string{
		`count_over_time(m{prometheus_replica="b"}[5m])`: `{prometheus_replica="b"} => 20`,
		"count(count by (prometheus_replica) (m))":       "{} => 2",
	})
}

func TestMarkersOfAllReplicasEndASeries(t *testing.T) {
	rows := slices.Concat(buildReplica("a", 1, 450), buildMarker("a", 451), buildReplica("b", 8, 450), buildMarker("b", 458))
	checkResults(t, rows, 460_000, map[string]string{"count(m offset 5s)": "{} => 1", "count(m)": ""})
}

func TestClockSkewOfAReplicaIsNoReset(t *testing.T) {
	skewedRows := buildReplica("b", 8, 600)
	for _, row := range skewedRows {
		row["time"] = row["time"].(int) + 30e9
	}
	checkResults(t, slices.Concat(buildReplica("a", 1, 400), skewedRows), 600_000,
		map[string]string{"resets(m[5m])": "{} => 0"})
}

func TestReplicasForwardedByOTLPCountOnce(t *testing.T) {
	rows := slices.Concat(buildReplica("a", 1, 400), buildReplica("b", 8, 600))
	for _, row := range rows { // The two Collectors differ in their version.
		row["remote_write"], row["scope_version"] = false, row["attr.prometheus_replica"]
	}
	checkResults(t, rows, 600_000, map[string]string{
		"round(sum(rate(m_total[5m])), 0.01)": "{} => 10", "count_over_time(m_total[5m])": "{} => 20",
	})
}

func TestShortcutsForReplicasGiveTheResultsOfTheMerge(t *testing.T) {
	digestCount := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var rows []blocktest.Row
		resetNanos := random.IntN(1200e9)
		for _, name := range []string{"a", "b", "c"}[:2+seed%2] {
			jitterNanos := []int{1, 2e6, 200e6, 9e9}[random.IntN(4)]
			for _, row := range buildReplica(name, random.IntN(60), 400+random.IntN(400)) {
				if row["time"].(int) > resetNanos {
					row["value"] = (row["time"].(int) - resetNanos) / 1e8
				}
				if row["time"] = row["time"].(int) + random.IntN(jitterNanos); random.IntN(60) == 0 {
					row["flags"] = block.FlagNoRecordedValue
				}
				if random.IntN(40) > 0 {
					rows = append(rows, row)
				}
			}
		}
		engine := newRowEngine(rows)
		for range 20 {
			text, timeMillis := fmt.Sprintf("max(rate(m[%ds]))", 1+random.IntN(400)), random.Int64N(800_000)
			steps := Steps{Start: timeMillis, End: timeMillis}
			expected, _ := evaluateInstant(t, engine, text, steps, true)
			actual, hasLoaded := evaluateInstant(t, engine, text, steps, false)
			if actual != expected {
				t.Fatalf("seed=%d: %s at %d ms = %s, expected %s", seed, text, timeMillis, actual, expected)
			} else if !hasLoaded {
				digestCount++
			}
			checkFloatSamples(t, engine, timeMillis-random.Int64N(400_000), timeMillis)
		}
	}
	if digestCount < 540 {
		t.Errorf("digests answered %d queries, expected at least 540", digestCount)
	}
}

// checkFloatSamples compares decodeSeries with the iterator, which always calls mergeReplicas.
func checkFloatSamples(t *testing.T, engine *Engine, startMillis, endMillis int64) {
	t.Helper()
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, nameLabel, "m")}
	seriesList, err := newTestReader(engine).loadSeries(t.Context(), matchers, startMillis, endMillis, false)
	if err != nil {
		t.Fatal(err)
	}
	for _, series := range seriesList {
		var expectedMillis []int64
		for _, current := range series.Iterator(nil).(*sampleIterator).samples {
			expectedMillis = append(expectedMillis, current.time)
		}
		actual := floatSamples{keepsStaleMarkers: true}
		if !actual.decodeSeries(series.(*storedSeries), false) || !slices.Equal(actual.millis, expectedMillis) {
			t.Fatalf("millis=%v, expected %v", actual.millis, expectedMillis)
		}
	}
}

func TestResetDuringAFailoverKeepsItsSamples(t *testing.T) {
	for name, testCase := range map[string]struct{ secondStartSeconds, decrease int }{
		"the second server sees the reset": {8, 1000},
		"the second server starts later":   {413, 4000},
	} {
		rows := slices.Concat(buildReplica("a", 1, 400), buildReplica("b", testCase.secondStartSeconds, 600))
		for _, row := range rows {
			if row["time"].(int) > 400e9 {
				row["value"] = row["value"].(int) - testCase.decrease
			}
		}
		t.Run(name, func(t *testing.T) {
			checkResults(t, rows, 445_000, map[string]string{"resets(m[5m])": "{} => 1", "irate(m[5m])": "{} => 10"})
		})
	}
}

func TestMarkerEndsASeriesWhenTheOtherReplicaIsOverdue(t *testing.T) {
	ended := slices.Concat(buildReplica("b", 8, 440), buildMarker("b", 443))
	for name, testCase := range map[string]struct {
		rows     []blocktest.Row
		expected string
	}{
		"it fails with the target":               {buildReplica("a", 1, 440), ""},
		"it has sent one sample":                 {buildReplica("a", 436, 440), ""},
		"it has sent one sample after an outage": {slices.Concat(buildReplica("a", 1, 60), buildReplica("a", 436, 440)), ""},
		"it starts":                              {buildReplica("a", 436, 470), "{} => 1"},
		"it starts with a longer interval":       {slices.Concat(buildReplica("a", 436, 440), buildReplica("a", 496, 500)), "{} => 1"},
		"it continues":                           {buildReplica("a", 1, 470), "{} => 1"},
		"it misses a scrape":                     {slices.Concat(buildReplica("a", 1, 440), buildReplica("a", 466, 470)), "{} => 1"},
	} {
		t.Run(name, func(t *testing.T) {
			checkResults(t, slices.Concat(testCase.rows, ended), 480_000,
				map[string]string{"count(m offset 30s)": "{} => 1", "count(m)": testCase.expected})
		})
	}
}
