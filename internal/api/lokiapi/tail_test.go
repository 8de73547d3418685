package lokiapi

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/querytest"
)

// epochLines has one engine for each epoch, by number.
type epochLines []*logql.Engine

func (e epochLines) ListEntries(
	ctx context.Context, snapshot catalog.Snapshot, request logql.EntryRequest,
) ([]logql.Entry, error) {
	return e[snapshot.Epoch.Number].ListEntries(ctx, snapshot, request)
}

func (e epochLines) CountEntries(
	ctx context.Context, snapshot catalog.Snapshot, logQuery string, times model.TimeRange,
) (int, error) {
	return e[snapshot.Epoch.Number].CountEntries(ctx, snapshot, logQuery, times)
}

func TestTailSendsOrReportsEveryLine(t *testing.T) {
	type batch struct{ second, lineCount int }
	for name, test := range map[string]struct {
		batches      [2]batch
		sealLag      time.Duration
		firstVersion model.ClusterVersion
		sentCount    int
		expectReport bool
		bugName      string
	}{
		"newer lines":          {batches: [2]batch{{10, 2500}, {20, 50}}, sentCount: 50},
		"finalized upgrade":    {batches: [2]batch{{10, 50}, {20, 50}}, firstVersion: model.Version030, sentCount: 50},
		"late lines that fit":  {batches: [2]batch{{10, 1950}, {5, 50}}, sentCount: 50},
		"late lines":           {batches: [2]batch{{10, 2000}, {5, 50}}, expectReport: true},
		"burst after a future": {batches: [2]batch{{40, 1}, {10, 3000}}, sentCount: 1999, expectReport: true},
		"very late lines": {
			batches: [2]batch{{10, 1}, {-200, 50}}, sentCount: 50, bugName: "loki_tail_omits_very_late_lines",
		},
		"after a stalled epoch": {batches: [2]batch{{10, 1}, {20, 50}}, sealLag: time.Hour, sentCount: 50},
	} {
		var blocks []*block.Block
		lines := make(epochLines, len(test.batches))
		subject := &tail{engine: lines, request: logql.EntryRequest{
			Query: `{} | json # A comment.`, Limit: tailWindowLines, IsBackward: true,
			Times: model.TimeRange{Start: testStart.Add(-time.Hour).UnixNano(), End: math.MaxInt64},
		}}
		for number, current := range test.batches {
			rows := slices.Repeat([]blocktest.Row{newRow(current.second, "api", "line", "attr.trace_id", "a")},
				current.lineCount)
			blocks = append(blocks, blocktest.Build("default", model.Logs, rows...))
			queries := querytest.NewEngine(slices.Clone(blocks))
			lines[number] = logql.NewEngine(queries, promquery.NewEngine(queries, promquery.Options{}))
			sealedAt := testStart.Add(time.Minute)
			entries, droppedNanos, err := subject.listNewEntries(t.Context(), &queryapi.Read{
				NowNanos: sealedAt.Add(test.sealLag).UnixNano(),
				Snapshot: catalog.Snapshot{Tenant: "default", Epoch: &catalog.Epoch{
					Number: model.EpochNumber(number), SealedAt: sealedAt.UnixNano(), OldestUnflushed: []int64{0},
					ClusterVersion: [...]model.ClusterVersion{test.firstVersion, model.Version040}[number],
				}},
			})
			var violation error
			if len(entries) != test.sentCount || (droppedNanos != 0) != test.expectReport {
				violation = fmt.Errorf("%s: sent_count=%d dropped_nanos=%d, expected %d and report=%t",
					name, len(entries), droppedNanos, test.sentCount, test.expectReport)
			}
			switch {
			case err != nil:
				t.Fatal(err)
			case number == 0:
			case test.bugName != "":
				knownbugtest.ExpectFailure(t, test.bugName, violation)
			case violation != nil:
				t.Error(violation)
			}
		}
	}
}
