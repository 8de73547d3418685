package ingest

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

func TestSidesOfAPartitionShareTheRate(t *testing.T) {
	const seconds, batchBytes = 600, testRate / 10
	var shards []*catalog.Shard
	for _, voters := range [][]model.NodeID{{1, 2, 3}, {2, 3, 4}, {3, 4, 5}, {4, 5, 1}, {5, 1, 2}} {
		shards = append(shards, &catalog.Shard{Voters: voters})
	}
	for _, testCase := range []struct {
		unreachableNodes []model.NodeID
		expectedShare    float64
	}{
		{nil, 1}, {[]model.NodeID{5}, 1}, {[]model.NodeID{4, 5}, 0.6}, {[]model.NodeID{1, 2, 3}, 0.4},
		{[]model.NodeID{1, 2, 3, 4}, 1}, // That side commits nothing.
	} {
		synctest.Test(t, func(t *testing.T) {
			share := &partitionShare{
				listShards:      func() []*catalog.Shard { return shards },
				listUnreachable: func() []model.NodeID { return testCase.unreachableNodes },
			}
			limiter, acceptedBytes := newLimiters(1)[0], 0.0
			limiter.getShare = share.getShare
			for range seconds * 20 {
				if limiter.consume("tenant", model.Logs, batchBytes) == nil {
					acceptedBytes += batchBytes
				}
				time.Sleep(time.Second / 20)
			}
			time.Sleep(2 * pingInterval)
			if actual := acceptedBytes / seconds / testRate; math.Abs(actual-testCase.expectedShare) > 0.02 {
				t.Errorf("%+v: share=%.3f", testCase, actual)
			}
		})
	}
}
