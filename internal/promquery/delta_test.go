package promquery

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// buildDeltas returns a point of a counter and of a native histogram every intervalSeconds in the inclusive range.
// They have no start time if durationSeconds is 0.
func buildDeltas(firstSeconds, lastSeconds, intervalSeconds, durationSeconds, value int) (rows []blocktest.Row) {
	for seconds := firstSeconds; seconds <= lastSeconds; seconds += intervalSeconds {
		for _, row := range []blocktest.Row{
			{"name": "errors", "kind": block.Sum, "monotonic": true, "value": value},
			{"name": "size", "kind": block.ExponentialHistogram, "count": value},
		} {
			row["time"], row["temporality"] = seconds*1e9, block.Delta
			if durationSeconds > 0 {
				row[block.ColumnStartTime] = (seconds - durationSeconds) * 1e9
			}
			rows = append(rows, row)
		}
	}
	return rows
}

func newRowEngine(rows []blocktest.Row) *Engine {
	return newTestEngine(newTestStore(blocktest.Build(testTenant, model.Metrics, rows...)))
}

func TestDeltasAddUp(t *testing.T) {
	constantStart := buildDeltas(630, 990, 60, 60, 120)
	for _, row := range constantStart {
		row[block.ColumnStartTime] = int(1e9)
	}
	restarted := buildDeltas(810, 990, 60, 60, 120)
	for _, row := range restarted {
		row[block.ColumnStartTime] = int(750e9)
	}
	testCases := []struct {
		name     string
		rows     []blocktest.Row
		expected map[string]float64 // At 1,000 s, by an expression whose %s is the metric.
	}{
		{"one sender", buildDeltas(630, 990, 60, 60, 120), map[string]float64{
			"increase(%s[1m])": 120, "increase(%s[5m])": 600, "rate(%s[150s])": 2, "rate(%s[170s] offset 25s)": 2,
			"irate(%s[5m])": 2, "increase(%s[1h])": 840, "increase(%s[150s] anchored)": 360,
			"increase(%s[90s] smoothed offset 1m)": 180, "sum_over_time(%s[5m])": 600,
		}},
		{"sparse", append(buildDeltas(800, 800, 1, 10, 5), buildDeltas(950, 950, 1, 10, 7)...),
			map[string]float64{"increase(%s[2m])": 7, "increase(%s[5m])": 12, "increase(%s[205s])": 12}},
		{"sparse without start times", append(buildDeltas(700, 700, 1, 0, 5), buildDeltas(950, 950, 1, 0, 7)...),
			map[string]float64{"increase(%s[2m])": 7, "increase(%s[10m])": 12, "increase(%s[2m] smoothed)": 7}},
		{"without start times", buildDeltas(630, 990, 60, 0, 120),
			map[string]float64{"increase(%s[1m])": 120, "rate(%s[5m])": 2, "irate(%s[5m])": 2}},
		{"constant start time", constantStart,
			map[string]float64{"increase(%s[5m])": 600, "irate(%s[5m])": 2, "rate(%s[2m] smoothed offset 1m)": 2}},
		{"constant start time after a quick restart", append(buildDeltas(630, 750, 60, 60, 120), restarted...),
			map[string]float64{"irate(%s[10m])": 2, "irate(%s[10m] offset 1m)": 2, "irate(%s[10m] offset 2m)": 2}},
		{"large sender first", append(buildDeltas(630, 990, 60, 60, 114), buildDeltas(631, 991, 60, 60, 6)...),
			map[string]float64{"increase(%s[1m])": 120, "increase(%s[2m])": 240, "irate(%s[5m])": 2}},
		{"start before the previous end", buildDeltas(630, 990, 10, 11, 20), map[string]float64{"irate(%s[5m])": 2}},
		{"long interval last", append(buildDeltas(630, 990, 10, 10, 10), buildDeltas(631, 991, 60, 60, 60)...),
			map[string]float64{"irate(%s[5m])": 2}},
		{"two intervals end together", append(buildDeltas(630, 990, 10, 10, 60), buildDeltas(630, 990, 60, 60, 30)...),
			map[string]float64{"irate(%s[5m])": 6.5}},
		{"two intervals start together", append(buildDeltas(630, 990, 10, 10, 10), buildDeltas(630, 990, 15, 15, 15)...),
			map[string]float64{"irate(%s[5m])": 2, "irate(%s[5m] offset 15s)": 2, "irate(%s[5m] offset 25s)": 2,
				"irate(%s[5m] offset 30s)": 2, "increase(%s[1m] smoothed offset 27s)": 120}},
		{"short interval last", append(buildDeltas(630, 990, 10, 10, 60), buildDeltas(610, 970, 60, 60, 30)...),
			map[string]float64{"irate(%s[5m])": 6.5, "irate(%s[5m] offset 20s)": 6.5, "irate(%s[5m] offset 40s)": 6.5}},
		{"a long interval has stopped", append(buildDeltas(630, 990, 10, 10, 60), buildDeltas(610, 910, 60, 60, 30)...),
			map[string]float64{"irate(%s[5m])": 6}},
		{"a restart shortens the interval", append(buildDeltas(650, 950, 60, 60, 30), buildDeltas(980, 990, 10, 10, 60)...),
			map[string]float64{"irate(%s[5m])": 6}},
		{"small sender first", append(buildDeltas(630, 990, 60, 60, 6), buildDeltas(631, 991, 60, 60, 114)...),
			map[string]float64{"increase(%s[1m])": 120, "rate(%s[2m] smoothed offset 1m)": 2, "irate(%s[5m])": 2}},
	}
	for _, testCase := range testCases {
		engine := newRowEngine(testCase.rows)
		for format, expected := range testCase.expected {
			for _, text := range []string{
				"sum(" + fmt.Sprintf(format, "errors_total") + ")",
				"histogram_count(" + fmt.Sprintf(format, "size") + ")",
			} {
				actual, notes, err := newTestReader(engine).Evaluate(t.Context(), text, Steps{Start: 1e6, End: 1e6}, 0)
				if err != nil || len(notes) > 0 ||
					!areSimilar(actual.String(), fmt.Sprint("{} => ", expected, " @[1000000]")) {
					t.Errorf("%s: %s = %v, annotations=%v, error=%v; expected %v", testCase.name, text, actual, notes,
						err, expected)
				}
			}
		}
	}
}

// A step must not depend on the samples that other steps load, also where a series changes its temporality.
func TestEachStepOverDeltasEqualsItsInstantQuery(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	var rows []blocktest.Row
	for seconds := 600; seconds < 3000; seconds += 1 + random.IntN(200) {
		rows = append(rows, buildDeltas(seconds, seconds+random.IntN(100), 20, 20*random.IntN(3), random.IntN(9))...)
	}
	for _, row := range rows[len(rows)*3/4:] {
		row["temporality"] = block.Cumulative
	}
	engine, steps := newRowEngine(rows), Steps{Start: 600_000, End: 3_300_000, Interval: 50_000}
	for _, text := range []string{
		"sum(increase(errors_total[2m]))", "irate(errors_total[2m])", "resets(errors_total[1m])",
		"rate(errors_total[1m] anchored)", "rate(errors_total[1m] smoothed)", "start_timestamp(errors_total)",
		"histogram_count(increase(size[2m]))", "errors_total",
	} {
		value, _, err := newTestReader(engine).Evaluate(t.Context(), text, steps, 0)
		if err != nil {
			t.Fatal(err)
		}
		var expected []promql.FPoint
		for step := range int(steps.count()) {
			instant := Steps{Start: steps.getTime(step), End: steps.getTime(step)}
			vector, _, err := newTestReader(engine).Evaluate(t.Context(), text, instant, 0)
			if err != nil {
				t.Fatal(err)
			}
			for _, element := range vector.(promql.Vector) {
				expected = append(expected, promql.FPoint{T: element.T, F: element.F})
			}
		}
		if actual := value.(promql.Matrix)[0].Floats; fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("%s:\n%v\nexpected:\n%v", text, actual, expected)
		}
	}
}

func TestInstantRateOfSendersWithEqualSchedules(t *testing.T) {
	for _, delayMillis := range []int{2, 3000} {
		rows := append(buildDeltas(630, 990, 60, 60, 60), buildDeltas(630, 990, 60, 60, 60)...)
		for _, row := range rows[len(rows)-2:] {
			row["time"] = row["time"].(int) + delayMillis*1e6
		}
		const text, expected = "round(sum(irate(errors_total[5m])))", "{} => 2 @[1000000]"
		actual, _, err := newTestReader(newRowEngine(rows)).Evaluate(t.Context(), text, Steps{Start: 1e6, End: 1e6}, 0)
		if err != nil || actual.String() != expected {
			t.Errorf("delay_ms=%d: result=%v, error=%v; expected %s", delayMillis, actual, err, expected)
		}
	}
}

// Two deltas end in one millisecond, so each is the nearest predecessor of both that follow.
func TestInstantRateCountsNoSenderTwice(t *testing.T) {
	var rows []blocktest.Row
	for _, timesMillis := range [][]int{{969_982, 979_975, 989_980, 999_981}, {969_978, 979_981, 989_980, 999_976}} {
		for index, endMillis := range timesMillis[1:] {
			row := buildDeltas(0, 0, 1, 0, endMillis-timesMillis[index])[0]
			row["time"], row[block.ColumnStartTime] = endMillis*1e6, timesMillis[index]*1e6
			rows = append(rows, row)
		}
	}
	const text, expected = "round(sum(irate(errors_total[5m])) / 1000)", "{} => 2 @[1000000]"
	actual, _, err := newTestReader(newRowEngine(rows)).Evaluate(t.Context(), text, Steps{Start: 1e6, End: 1e6}, 0)
	if err != nil || actual.String() != expected {
		t.Errorf("result=%v, error=%v; expected %s", actual, err, expected)
	}
}

func TestInstantRateCountsEachJitteredSenderOnce(t *testing.T) {
	const senderCount, intervalMillis, roundCount = 4, 10_000, 6
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var intervals [][2]int64
		for range senderCount {
			for round, start := int64(2), intervalMillis+random.Int64N(50); round <= roundCount; round++ {
				intervals = append(intervals, [2]int64{start, round*intervalMillis + random.Int64N(50)})
				start = intervals[len(intervals)-1][1]
			}
		}
		slices.SortFunc(intervals, func(left, right [2]int64) int { return int(left[1] - right[1]) })
		window := deltaWindow{Series: &promql.Series{}}
		for _, interval := range intervals {
			window.startTimes = append(window.startTimes, interval[0])
			window.Floats = append(window.Floats, promql.FPoint{T: interval[1]})
		}
		weights, _ := window.listInstantWeights()
		weights = slices.DeleteFunc(weights, func(weight float64) bool { return weight == 0 })
		if len(weights) != senderCount {
			t.Fatalf("intervals=%v give sender_count=%d, expected %d", intervals, len(weights), senderCount)
		}
	}
}

func TestInstantRateCountsSendersThatEndInOneMillisecond(t *testing.T) {
	const senderCount, jitterNanos = 4, 2e6
	random := rand.New(rand.NewPCG(1, 2))
	var rows []blocktest.Row
	for range senderCount {
		startNanos := int(590e9)
		for _, row := range buildDeltas(600, 990, 10, 10, 10) {
			if row["name"] == "errors" {
				row["time"], row[block.ColumnStartTime] = row["time"].(int)+random.IntN(jitterNanos), startNanos
				rows, startNanos = append(rows, row), row["time"].(int)
			}
		}
	}
	actual, _, err := newTestReader(newRowEngine(rows)).Evaluate(t.Context(),
		"abs(sum(irate(errors_total[5m])) - 4) > 0.5", Steps{Start: 705_000, End: 995_000, Interval: 10_000}, 0)
	if err != nil {
		t.Fatal(err)
	}
	if actual.String() != "" {
		t.Errorf("the rate differs from 4 by %s", actual)
	}
}
