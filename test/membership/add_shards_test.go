package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
)

func TestRecoveryWhileShardsAreAdded(t *testing.T) {
	const targetCount = 4 * shardCount
	for _, activeCount := range []int{shardCount, targetCount / 2, targetCount} {
		t.Run(fmt.Sprint("active_count=", activeCount), func(t *testing.T) {
			c, start := startCluster(t, noFlushConfiguration, allRoles, allRoles, allRoles), time.Now()
			survivor, lost := c.nodes[2], c.nodes[:2]
			c.sendNumberedBatch(survivor, 1, start)
			c.waitForRowCount(survivor, 1)
			_, err := survivor.connect().AddShards(t.Context(), targetCount)
			requireSuccess(t, err)
			c.waitForStatus(survivor, func(status client.Status) bool {
				return len(status.Shards) == targetCount && status.CountActiveShards() >= activeCount
			})
			killNodes(lost...)
			preview := c.recoverWithout(survivor, lost...)
			c.replaceNodes(lost...)
			c.waitForStatus(survivor, func(status client.Status) bool { return status.CountActiveShards() == targetCount })
			c.sendNumberedBatch(survivor, 2, start)
			if !c.sendNumberedBatch(survivor, 2, start) {
				t.Error("the retry of sequence=2 was stored again")
			}
			c.waitForRowCount(survivor, 2-int(preview.LostPartRows))
		})
	}
}
