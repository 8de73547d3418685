package query

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestScanAfterAnEpochReturnsExactlyTheAddedRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := newTestCluster(t, random, Options{})
	listAddedTimes := func(earlier, snapshot catalog.Snapshot, limit int) (times []int64, err error) {
		request := ScanRequest{Signal: model.Logs, Times: model.AllTime, AfterEpoch: earlier.Epoch, Limit: limit}
		err = pickOne(random, c.nodes...).engine.Scan(t.Context(), snapshot, request, func(rows *block.Block) error {
			times = append(times, rows.GetTimes()...)
			return nil
		})
		slices.Sort(times)
		return times, err
	}
	first := c.seal()
	previous := first
	for range 60 {
		var expected []int64
		for range random.IntN(5) {
			expected = append(expected, 1+random.Int64N(1e12))
			c.appendBatch(model.ShardID(random.IntN(testShardCount)),
				blocktest.Build("tenant", model.Logs, blocktest.Row{"time": expected[len(expected)-1]}))
		}
		if random.IntN(3) == 0 {
			c.flushAll()
		}
		snapshot := c.seal()
		c.flush(model.ShardID(random.IntN(testShardCount)))
		c.rewrite()
		slices.Sort(expected)
		if actual, err := listAddedTimes(previous, snapshot, pickOne(random, 0, 10)); !slices.Equal(actual, expected) ||
			err != nil {
			t.Fatalf("snapshot=%s added times=%v err=%v, expected %v", snapshot.ID, actual, err, expected)
		}
		previous = snapshot
	}
	if count := c.plannedPartCount.Load(); count > 0 { // A plan of old parts needs the manifest files in the bucket.
		t.Errorf("planned_part_count=%d, expected none", count)
	}
	c.deleteMergedParts(func() {})
	if _, err := listAddedTimes(first, c.seal(), 0); !model.HasCode(err, model.CodeGone) {
		t.Errorf("err=%v after the deletion of flushed parts, expected code=%s", err, model.CodeGone)
	}
}
