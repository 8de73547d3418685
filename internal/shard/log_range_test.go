package shard

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestFollowerDecodesOnlyTheVisitedRange(t *testing.T) {
	const batchCount, expectedRowCount = 50, 5
	cluster := newTestCluster(t)
	for number := range batchCount {
		cluster.mustSend(t, newTestBatch(Metadata{}, "a", time.Duration(number)))
	}
	follower, lastIndex := cluster.nodes[1], uint64(len(cluster.log))
	follower.catchUp(lastIndex)
	entries, rowCount := model.LogRange{After: lastIndex - 1 - expectedRowCount, Through: lastIndex - 1}, 0
	err := follower.replica.manager.VisitAllRows(t.Context(), entries, func(ranges []Rows) error {
		for _, rows := range ranges {
			rowCount += rows.EndRow - rows.FirstRow
		}
		return nil
	})
	if err != nil || rowCount != expectedRowCount {
		t.Errorf("VisitAllRows returned row_count=%d and error=%v, expected %d rows", rowCount, err, expectedRowCount)
	}
	if queuedCount := len(follower.replica.memtable.segments[0].queued); queuedCount != batchCount {
		t.Errorf("the memtable has queued_count=%d, expected %d", queuedCount, batchCount)
	}
}
