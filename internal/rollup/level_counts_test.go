package rollup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func selectOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

// drawTime returns a time in the last 2 hours, which is mostly at or beside the start of a cell.
func (c *testCluster) drawTime(random *rand.Rand) int64 {
	unit := selectOne(random, time.Second, 10*time.Second, time.Minute, 5*time.Minute, time.Hour)
	return model.FloorTime(c.nowNanos-random.Int64N(2*summary.HourNanos), int64(unit)) + selectOne[int64](random, 0, 0, 0, 1, -1)
}

func (c *testCluster) ingestLevels(random *rand.Rand) catalog.Snapshot {
	rows := make([]blocktest.Row, 1000)
	for index := range rows {
		rows[index] = blocktest.Row{
			"time": c.drawTime(random), "service": selectOne(random, testServices...), "body": "text",
			"severity_number": selectOne(random, 0, 0, 1, 5, 9, 13, 17, 20, 21, 25),
			"severity_text":   selectOne(random, "", "ERROR", "crit", "panic", "Warning", "other"),
			selectOne(random, "attr.detected_level", "attr.service_name", "resource.detected_level"): "error",
		}
	}
	c.appendBatch(0, blocktest.Build(testTenants[0], model.Logs, rows...))
	c.flushAndMerge()
	c.completeAll()
	return catalog.Snapshot{Tenant: testTenants[0], Epoch: c.state.GetNewestEpoch()}
}

// compareWithScan returns the number of rows that evaluate scans if it can use the rollups.
func (c *testCluster) compareWithScan(description string, evaluate func(context.Context) string) int64 {
	c.t.Helper()
	store, statistics := c.stores[0], new(dispatch.Statistics)
	store.queries.SetCountIndex(store, 0)
	actual := evaluate(dispatch.WithStatistics(c.t.Context(), statistics))
	store.queries.SetCountIndex(nil, 0)
	if expected := evaluate(c.t.Context()); actual != expected {
		c.t.Fatalf("%s gives\n%s\nexpected\n%s", description, actual, expected)
	}
	return statistics.Get(dispatch.CounterScannedRows)
}

func (c *testCluster) verifyLevelCounts(random *rand.Rand, snapshot catalog.Snapshot, hasLevels bool) {
	queries := c.stores[0].queries
	engine := logql.NewEngine(queries, promquery.NewEngine(queries, promquery.Options{}))
	for range 150 {
		request := query.Request{
			Signal: model.Logs, Start: model.Time(c.drawTime(random)), Aggregates: []query.Aggregate{{Op: query.OpCount}},
			Step: selectOne(random, "", "20s", "1h"), GroupBy: selectOne(random, []string{"service"}, []string{"severity"}),
			Filter: []query.Filter{{
				Field: "severity", Op: selectOne(random, "=", "!=", ">="), Value: selectOne(random, "error", "fatal", "debug"),
			}},
		}
		request.End = request.Start + model.Time(selectOne(random, 15*time.Second, 15*time.Minute, 2*time.Hour))
		rowCount := c.compareWithScan(fmt.Sprintf("%+v", request), func(ctx context.Context) string {
			result, err := queries.Execute(ctx, snapshot, request)
			c.requireSuccess(err)
			return fmt.Sprint(result.Rows)
		})
		if hasLevels && int64(request.Start)%summary.BucketNanos == 0 && int64(request.End)%summary.BucketNanos == 0 && rowCount > 0 {
			c.t.Errorf("request=%+v scanned %d rows, expected none", request, rowCount)
		}

		text := fmt.Sprintf("sum by (%s) (%s(%s %s [%s]))",
			selectOne(random, "", "service_name", "detected_level", "service_name, detected_level"),
			selectOne(random, "count_over_time", "rate"),
			fmt.Sprintf(selectOne(random, `{service_name=%q}`, `{service_name!=%q}`), testServices[0]),
			selectOne(random, `|= "" | drop __error__`, `| detected_level="error"`, `| detected_level=~"critical|unknown" | drop service_name`),
			selectOne(random, "10s", "1m", "15m", "2h", "48h"))
		steps := logql.Steps{
			StartNanos: c.drawTime(random), Count: selectOne(random, 1, 2, 20),
			IntervalNanos: int64(selectOne(random, 30*time.Second, 5*time.Minute, time.Hour)),
		}
		rowCount = c.compareWithScan(fmt.Sprintf("%s at %+v", text, steps), func(ctx context.Context) (result string) {
			parsedQuery, err := syntax.Parse(text)
			c.requireSuccess(err)
			c.requireSuccess(engine.Evaluate(ctx, snapshot, parsedQuery, steps, false, func(value parser.Value) { result = value.String() }))
			return result
		})
		if hasLevels && steps.StartNanos%summary.BucketNanos == 0 && rowCount > 0 {
			c.t.Errorf("query=%s steps=%+v scanned %d rows, expected none", text, steps, rowCount)
		}
	}
}

func TestCountsByLevelEqualThoseOfTheRows(t *testing.T) {
	c, random := newTestCluster(t, 1), rand.New(rand.NewPCG(1, 2))
	c.verifyLevelCounts(random, c.ingestLevels(random), true)
}

func TestCountsByLevelIncludeCellsFromBeforeAnUpgrade(t *testing.T) {
	c, random := newTestClusterAtVersion(t, 1, model.Version040), rand.New(rand.NewPCG(3, 4))
	c.ingestLevels(random)
	c.applyCommand(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
	c.verifyLevelCounts(random, c.ingestLevels(random), false)
}
