package promquery

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// checkResults evaluates each expression at timeMillis on a memtable, on a part, and with compaction.
func checkResults(t *testing.T, rows []blocktest.Row, timeMillis int64, expectedResults map[string]string) {
	t.Helper()
	store := newTestStore()
	if err := store.AddPart(false, blocktest.Build(testTenant, model.Metrics, rows...)); err != nil {
		t.Fatal(err)
	}
	for layout, engine := range []*Engine{newRowEngine(rows), newTestEngine(store), newTestEngine(store)} {
		for text, expected := range expectedResults {
			reader := newTestReader(engine)
			reader.compactsChunks = layout == 2
			result, _, err := reader.Evaluate(t.Context(), text, Steps{Start: timeMillis, End: timeMillis}, 0)
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			actual := strings.NewReplacer(fmt.Sprintf(" @[%d]", timeMillis), "", "\n", "; ").Replace(result.String())
			if actual != expected {
				t.Errorf("layout=%d: %s = %s, expected %s", layout, text, actual, expected)
			}
		}
	}
}

// buildCounter returns a point of the metric m every 15 s in [startSeconds, endSeconds), which rises by rate a second.
func buildCounter(template blocktest.Row, rate, startSeconds, endSeconds int) (rows []blocktest.Row) {
	for seconds := startSeconds; seconds < endSeconds; seconds += 15 {
		row := blocktest.Row{"time": seconds * 1e9, "name": "m", "value": rate * seconds}
		maps.Copy(row, template)
		rows = append(rows, row)
	}
	return rows
}

func TestConcurrentStreamsStayDistinct(t *testing.T) {
	for key, label := range map[string]string{
		"scope": "otel_scope_name", "scope_version": "otel_scope_version", "resource.db.name": "db_name",
	} {
		for _, offsetSeconds := range []int{0, 7} {
			rows := slices.Concat(buildCounter(blocktest.Row{key: "a", "resource.team": "x"}, 30, 0, 600),
				buildCounter(blocktest.Row{key: "b", "resource.team": "x"}, 12, offsetSeconds, 600))
			checkResults(t, rows, 600_000, map[string]string{
				"round(sum(rate(m[5m])))": "{} => 42",
				"count(m)":                "{} => 2",
				"round(rate(m[5m]))":      "{" + label + `="a"} => 30; {` + label + `="b"} => 12`,
				"round(sum(rate(m{" + label + `!="a"}[5m])))`:  "{} => 12",
				"count(m{" + label + `="a"} / m)`:              "{} => 1",
				`round(sum by (team) (rate(m{team!=""}[5m])))`: `{team="x"} => 42`,
			})
			for _, selectors := range [][][]*labels.Matcher{nil, {{labels.MustNewMatcher(labels.MatchEqual, nameLabel, "m")}}} {
				selection := Selection{End: 600_000, Selectors: selectors}
				series, err := newTestReader(newRowEngine(rows)).ListSeries(t.Context(), selection)
				if err != nil || len(series) < 2 || series[0].Get(label) != "a" || series[1].Get(label) != "b" {
					t.Errorf("series=%v, error=%v; expected one for each %s", series, err, label)
				}
				values, err := newTestReader(newRowEngine(rows)).ListLabelValues(t.Context(),
					Selection{End: 600_000, Selectors: selectors}, label)
				if err != nil || !slices.Equal(values, []string{"a", "b"}) {
					t.Errorf("values of %s=%q, error=%v; expected a and b", label, values, err)
				}
			}
		}
	}
}

func TestConsecutiveStreamsAreOneSeries(t *testing.T) {
	var rows []blocktest.Row
	for index, version := range []string{"1", "2", "1"} { // An upgrade and its rollback.
		for _, library := range []string{"a", "b"} {
			rows = append(rows, buildCounter(blocktest.Row{
				"scope": library, "scope_version": library + version, "resource.telemetry.sdk.version": version,
			}, 1, 300+90*index, 390+90*index)...)
		}
	}
	checkResults(t, rows, 570_000, map[string]string{
		"count_over_time(m[5m])": `{otel_scope_name="a"} => 18; {otel_scope_name="b"} => 18`,
	})
}

func TestJoinWithTargetInfoAddsNoOptionalLabel(t *testing.T) {
	rows := buildCounter(blocktest.Row{"scope": "a", "resource.team": "x"}, 1, 0, 30)
	checkResults(t, rows, 30_000, map[string]string{`m * on (job) group_left target_info{team="x"}`: "{} => 15"})
}

func TestQueriesThatRequireNoResourceAttributeKeepTheirLabels(t *testing.T) {
	rows := slices.Concat(buildCounter(blocktest.Row{"resource.team": "x"}, 1, 0, 60),
		buildCounter(blocktest.Row{"resource.team": "y"}, 1, 60, 120))
	checkResults(t, rows, 120_000, map[string]string{
		"sum by (team) (m) / sum(m)": "{} => 1",
		`sum(m{team=~".*"})`:         "{} => 105",
		"m * on (job) group_left (team) topk(1, max by (job, team) (timestamp(target_info))) ^ 0": `{team="y"} => 105`,
	})
}

func TestProcessInACrashLoopIsOneSeries(t *testing.T) {
	rows := buildCounter(blocktest.Row{"resource.k8s.container.restart_count": 0}, 1, 0, 60)
	for count := 1; count < 4; count++ {
		rows = append(rows, buildCounter(blocktest.Row{"resource.k8s.container.restart_count": count}, 1, 60*count, 60*count+1)...)
	}
	checkResults(t, rows, 200_000, map[string]string{"m": `{__name__="m"} => 180`})
}

func TestListingHasEachSeriesOfAQuery(t *testing.T) {
	buildStream := func(scope, database string, startSeconds, endSeconds int) []blocktest.Row {
		return buildCounter(blocktest.Row{"scope": scope, "resource.db.name": database}, 1, startSeconds, endSeconds)
	}
	for name, testCase := range map[string]struct {
		streams       [][]blocktest.Row
		expectedCount int
	}{
		"concurrent": {[][]blocktest.Row{buildStream("a", "x", 0, 600), buildStream("b", "x", 7, 600)}, 2},
		"succession": {[][]blocktest.Row{buildStream("a", "x", 0, 600), buildStream("a", "y", 600, 1200)}, 1},
		"two collisions": {[][]blocktest.Row{
			buildStream("a", "x", 0, 3000), buildStream("a", "y", 0, 300), buildStream("b", "x", 2000, 2400),
		}, 3},
	} {
		for _, compactsChunks := range []bool{false, true} {
			engine := newRowEngine(slices.Concat(testCase.streams...))
			reader := newTestReader(engine)
			reader.compactsChunks = compactsChunks
			selection := Selection{ // The series end long before.
				End: 86_400_000, Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, nameLabel, "m")}},
			}
			listed, err := reader.ListSeries(t.Context(), selection)
			result, _, queryErr := newTestReader(engine).Evaluate(t.Context(), "m[1d]", Steps{Start: 80_000_000, End: 80_000_000}, 0)
			if err != nil || queryErr != nil {
				t.Fatal(err, queryErr)
			}
			if len(listed) != testCase.expectedCount || !slices.EqualFunc(listed, result.(promql.Matrix),
				func(a labels.Labels, b promql.Series) bool { return labels.Equal(a, b.Metric) }) {
				t.Errorf("%s: series=%v, expected the %d of a query", name, listed, testCase.expectedCount)
			}
		}
	}
}
