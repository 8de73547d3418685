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

// countSurvivingRows returns the number of rows that a part can have from lastEpoch or earlier.
func (c *testCluster) countSurvivingRows(rows *block.Block, lastEpoch model.EpochNumber) (count int) {
	selector := catalog.Selector{Tenant: rows.Tenant, Signals: []model.Signal{rows.Signal}, Times: model.AllTime}
	inventory := c.state.BuildRowInventory(selector, lastEpoch)
	for _, rowTime := range rows.GetTimes() {
		if inventory.CanSurvive(model.TimeRange{Start: rowTime, End: rowTime + 1}) {
			count++
		}
	}
	return count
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
		if count := c.countSurvivingRows(rows, batchIndex.BeginEpoch); count != rows.RowCount {
			t.Errorf("surviving_count=%d, expected %d", count, rows.RowCount)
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
	return c.countSurvivingRows(resentRows, indexEpoch)
}

func TestResentRowsAreNotMergedWithRetainedRows(t *testing.T) {
	if count := countResentRowsAsOld(t, -2*time.Millisecond, -time.Millisecond); count != 0 {
		t.Errorf("surviving_count=%d, although the row was committed after the epoch of its first attempt", count)
	}
}
