package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestReusedIDIsRefusedUnderAnyClock(t *testing.T) {
	offsets := []time.Duration{0, -3 * time.Hour, 3 * time.Hour, -500 * model.Day, 500 * model.Day}
	for _, firstOffset := range offsets {
		for _, secondOffset := range offsets {
			t.Run(fmt.Sprint("offsets=", firstOffset, ",", secondOffset), func(t *testing.T) {
				cluster := newTestCluster(t)
				cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{WallTime: testStartTime}})
				newBatch := func(body string, clockOffset time.Duration) testBatch {
					batch := newTestBatch(Metadata{BatchID: "id"}, body, -model.Day)
					batch.receiveTime = testStartTime + int64(clockOffset)
					return batch
				}
				cluster.mustSend(t, newBatch("first", firstOffset))
				cluster.flushAndRelease(t)
				const elapsed = 10 * time.Minute
				cluster.applyCommand(catalog.Command{Seal: &catalog.SealCommand{
					WallTime: testStartTime + int64(elapsed+secondOffset), Elapsed: elapsed,
				}})
				cluster.replaceLeader()
				_, err := cluster.send(t, newBatch("second", elapsed+secondOffset))
				if !model.HasCode(err, model.CodeConflict) {
					t.Errorf("another payload got error=%v, expected code=%s", err, model.CodeConflict)
				}
				if receipt := cluster.mustSend(t, newBatch("first", elapsed+secondOffset)); !receipt.IsDuplicate {
					t.Errorf("the retry got %+v, expected a duplicate", receipt)
				}
			})
		}
	}
}

// A log without a timestamp gets the receive time, which can be long after the times that its sender states.
func TestBatchIndexDoesNotExpireBeforeTheRows(t *testing.T) {
	senderTime := testStartTime - int64(300*model.Day) + 1
	for name, batch := range map[string]testBatch{
		"old watermark": {Metadata: Metadata{IsDeclared: true, Watermark: senderTime}, recordTimes: []int64{0}},
		"old record":    {recordTimes: []int64{senderTime, 0}},
	} {
		batch.Stream, batch.BatchID, batch.receiveTime = testStream, "id", testStartTime
		cluster := newTestCluster(t)
		cluster.mustSend(t, batch)
		cluster.flushAndRelease(t)
		for _, file := range cluster.catalog.ListBatchIndexes(0, model.AllTime) {
			if file.Times.End <= batch.receiveTime {
				t.Errorf("%s: an index file ends at time=%s, before the row", name, model.Time(file.Times.End))
			}
		}
		if receipt := cluster.mustSend(t, batch); !receipt.IsDuplicate {
			t.Errorf("%s: the retry got %+v, expected a duplicate", name, receipt)
		}
	}
}
