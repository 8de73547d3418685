package mover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/tier"
)

// decodePoints returns one point of the same series and time for each of values.
func decodePoints(t *testing.T, source string, pointTime time.Time, values ...int) *block.Block {
	builder := block.NewBuilder("a", model.Metrics)
	for _, value := range values {
		payload, err := otlp.ConvertJSON(model.Metrics, fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":`+
			`[{"name":"a","gauge":{"dataPoints":[{"timeUnixNano":"%d","asInt":%d}]}}]}]}]}`, pointTime.UnixNano(), value))
		requireSuccess(t, err)
		batch, err := otlp.Decode(payload, otlp.Options{Tenant: "a", Signal: model.Metrics, Source: source})
		requireSuccess(t, err)
		builder.AppendBlock(batch.Records.ToBlock())
	}
	return builder.Snapshot()
}

func countStoredRows(t *testing.T, store *tier.Store, rows *block.Block, lastEpoch model.EpochNumber) (int, error) {
	query := tier.RowQuery{LastEpoch: lastEpoch, AcceptsPartialGroups: rows.Signal != model.Logs}
	storedRows, err := store.FindStoredRows(t.Context(), rows, query)
	return len(storedRows), err
}

func TestStoredRowStandsForOneEqualRow(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, node := range c.nodes {
		node.stopMover()
	}
	store, pointTime := c.nodes[0].store, time.Unix(0, c.buildBlock("a", 0, 1).GetTimes()[0])
	c.flush(0, decodePoints(t, "@shared-1", pointTime, 10))
	for _, testCase := range []struct {
		source        string
		values        []int
		expectedCount int
	}{
		{"@shared-1", []int{10}, 1}, {"@shared-5", []int{10}, 1}, {"host", []int{10}, 0},
		{"@shared-1", []int{20}, 0}, {"@shared-1", []int{10, 10}, 1},
	} {
		count, err := countStoredRows(t, store, decodePoints(t, testCase.source, pointTime, testCase.values...), 0)
		if err != nil || count != testCase.expectedCount {
			t.Errorf("%+v: stored_count=%d error=%v", testCase, count, err)
		}
	}

	c.advanceTime(0)
	laterRows := decodePoints(t, "host", pointTime, 30)
	c.flush(0, laterRows)
	parts := c.listLiveParts()
	for position, expectedCount := range []int{0, 1} {
		count, err := countStoredRows(t, store, laterRows, parts[position].BeginEpoch)
		if err != nil || count != expectedCount {
			t.Errorf("the epoch of part=%d has stored_count=%d error=%v, expected %d", position, count, err, expectedCount)
		}
	}
}

func TestRowsKeepTheirCommitEpochAfterAnotherTenantExpires(t *testing.T) {
	c := newTestCluster(t, Options{},
		repeatNode(2, nodeConfig{roles: hotAndWarm, capacityBytes: 128 << 10, lacksObjectStore: true})...)
	c.setRetention(map[string]time.Duration{"b": time.Hour})
	rows := c.buildBlock("a", 0, 10)
	entry := c.flush(0, rows, c.buildBlock("b", 0, 9000))
	batchIndex := catalog.Part{Kind: catalog.BatchIndex, BeginEpoch: entry.BeginEpoch, Times: entry.Times}
	verifyStoredRows := func() {
		t.Helper()
		count, err := countStoredRows(t, c.nodes[0].store, rows, batchIndex.BeginEpoch)
		if err != nil || count != rows.RowCount {
			t.Errorf("stored_count=%d error=%v, expected %d", count, err, rows.RowCount)
		}
		if !slices.ContainsFunc(c.listLiveParts(), batchIndex.CanIndex) {
			t.Errorf("no part retains the batch index of epoch=%d", batchIndex.BeginEpoch)
		}
	}
	c.advanceTime(2 * time.Hour)
	c.waitUntil("the part is rewritten", func() bool { return !c.state.GetPart(entry.ID).IsLive() })
	verifyStoredRows()

	c.advanceTime(time.Hour)
	c.waitUntilOnlyLiveCopiesRemain()
	rewrittenID := c.listLiveParts()[0].ID
	c.flush(0, c.buildBlock("a", c.getTime().Sub(time.Unix(0, rows.GetTimes()[0])), 10))
	c.compact()
	if c.listLiveParts()[0].ID == rewrittenID {
		t.Fatalf("part=%d was not merged", rewrittenID)
	}
	verifyStoredRows()
}

// countResentRowsAsOld expires a row, stores it again and compacts. It returns how many such rows then count as those of
// an earlier epoch. The rows that have not expired are at retainedOffsets from it.
func countResentRowsAsOld(t *testing.T, retainedOffsets ...time.Duration) int {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	pointTime := time.Unix(0, c.buildBlock("a", 0, 1).GetTimes()[0]).Truncate(time.Second).Add(time.Second / 2)
	resentRows := decodePoints(t, "host", pointTime, 10)
	c.mustCommit(catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: []model.PartID{c.flush(0, resentRows).ID}}})
	var indexEpoch model.EpochNumber
	for _, offset := range retainedOffsets {
		indexEpoch = c.flush(0, decodePoints(t, "retained", pointTime.Add(offset), 10)).BeginEpoch
	}
	c.compact()
	c.advanceTime(0)
	c.flush(0, resentRows)
	c.compact()
	count, err := countStoredRows(t, c.nodes[0].store, resentRows, indexEpoch)
	requireSuccess(t, err)
	return count
}

func TestResentRowsAreNotMergedWithLaterRetainedRows(t *testing.T) {
	if count := countResentRowsAsOld(t, -time.Millisecond, time.Millisecond); count != 0 {
		t.Errorf("stored_count=%d, although the row was committed after the epoch of the search", count)
	}
}

func TestResentRowsAreNotMergedWithRetainedRowsOfTheirTime(t *testing.T) {
	if count := countResentRowsAsOld(t, 0); count != 0 {
		t.Errorf("stored_count=%d, although the row was committed after the epoch of the search", count)
	}
}
