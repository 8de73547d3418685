package lokiapi

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/querytest"
)

// epochLines has the lines that each epoch adds, by number.
type epochLines struct {
	blocks   []*block.Block
	isMerged bool // A request with AfterEpoch fails.
}

func (e *epochLines) ListEntries(
	ctx context.Context, snapshot catalog.Snapshot, request logql.EntryRequest,
) ([]logql.Entry, error) {
	blocks := e.blocks[:snapshot.Epoch.Number+1]
	if request.AfterEpoch != nil && e.isMerged {
		return nil, model.Errorf(model.CodeGone, "the entries are merged")
	} else if request.AfterEpoch != nil {
		blocks, request.AfterEpoch = blocks[request.AfterEpoch.Number+1:], nil
	}
	queries := querytest.NewEngine(blocks)
	return logql.NewEngine(queries, promquery.NewEngine(queries, promquery.Options{})).ListEntries(ctx, snapshot, request)
}

func TestTailSendsOrReportsEveryLine(t *testing.T) {
	type batch struct{ second, lineCount int }
	for name, test := range map[string]struct {
		batches                    [2]batch
		sentCount, stallSeconds    int
		isMerged, expectReport     bool
		isClientSlow, isMemoryFull bool
	}{
		"newer lines":          {batches: [2]batch{{10, 2500}, {20, 50}}, sentCount: 50},
		"equal lines":          {batches: [2]batch{{10, 50}, {10, 50}}, sentCount: 50},
		"late lines":           {batches: [2]batch{{10, 2000}, {5, 50}}, sentCount: 50},
		"very late lines":      {batches: [2]batch{{10, 1}, {-20_000, 50}}, sentCount: 50},
		"full message":         {batches: [2]batch{{10, 1}, {20, 2000}}, sentCount: 2000},
		"burst after a future": {batches: [2]batch{{40, 1}, {10, 3000}}, sentCount: 2000, expectReport: true},
		"newer merged lines":   {batches: [2]batch{{10, 9}, {20, 50}}, isMerged: true, sentCount: 50, expectReport: true},
		"late merged lines":    {batches: [2]batch{{10, 9}, {5, 50}}, isMerged: true, expectReport: true},
		"merged lines after a future": {
			batches: [2]batch{{300, 2}, {20, 50}}, isMerged: true, sentCount: 50, expectReport: true,
		},
		"equal merged future lines": {
			batches: [2]batch{{300, 2}, {300, 3}}, isMerged: true, sentCount: 3, expectReport: true,
		},
		"backlog of a stall": {batches: [2]batch{{10, 1}, {20, 3300}}, stallSeconds: 160, sentCount: 3300},
		"backlog of a slow client": {
			batches: [2]batch{{10, 1}, {20, 3300}}, stallSeconds: 160, isClientSlow: true, sentCount: 2000, expectReport: true,
		},
		"backlog without memory": {
			batches: [2]batch{{10, 1}, {20, 3300}}, stallSeconds: 160, isMemoryFull: true, sentCount: 2000, expectReport: true,
		},
		"excessive backlog": {
			batches: [2]batch{{10, 1}, {20, 20_001}}, stallSeconds: 160, sentCount: 20_000, expectReport: true,
		},
	} {
		getSnapshot := func(number model.EpochNumber) catalog.Snapshot {
			sealedAt := blocktest.Build("default", model.Logs, newRow(10+int(number)*test.stallSeconds, "", "")).GetTimes()[0]
			return catalog.Snapshot{
				Tenant: "default", Epoch: &catalog.Epoch{Number: number, SealedAt: sealedAt, OldestUnflushed: []int64{0}},
			}
		}
		lines := &epochLines{isMerged: test.isMerged}
		for _, current := range test.batches {
			lines.blocks = append(lines.blocks, blocktest.Build("default", model.Logs,
				slices.Repeat([]blocktest.Row{newRow(current.second, "api", "line")}, current.lineCount)...))
		}
		subject := &tail{engine: lines, query: `{} | json`, backlogMemory: admission.NewAccount(t.Context())}
		if test.isClientSlow {
			subject.writeDuration = time.Duration(test.stallSeconds) * time.Second
		}
		if test.isMemoryFull {
			ctx, _ := admission.NewController(admission.Options{MemoryBytes: 1000}).Start(t.Context(), admission.Read, "")
			subject.backlogMemory = admission.NewAccount(ctx)
		}
		entries, err := subject.listNewest(t.Context(), getSnapshot(0), logql.EntryRequest{Times: model.AllTime, Limit: 5})
		if err != nil {
			t.Fatal(err)
		}
		subject.recordSent(getSnapshot(0).Epoch, entries)
		entries, droppedNanos, err := subject.listNewEntries(t.Context(), getSnapshot(1))
		if err != nil || len(entries) != test.sentCount || (droppedNanos != 0) != test.expectReport {
			t.Errorf("%s: sent_count=%d dropped_nanos=%d err=%v, expected %d and report=%t",
				name, len(entries), droppedNanos, err, test.sentCount, test.expectReport)
		}
		entries, droppedNanos, err = subject.listNewEntries(t.Context(), getSnapshot(1))
		if err != nil || len(entries) != 0 || droppedNanos != 0 {
			t.Errorf("%s: the same epoch gave sent_count=%d dropped_nanos=%d err=%v", name, len(entries), droppedNanos, err)
		}
	}
}
