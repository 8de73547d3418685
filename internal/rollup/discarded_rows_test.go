package rollup

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
)

func TestRollupsOmitTheRowsThatARecoveryDiscards(t *testing.T) {
	t.Run("from the replicas", func(t *testing.T) { verifyRecovery(t, func(*testCluster) {}) })
	t.Run("from the bucket", func(t *testing.T) { verifyRecovery(t, (*testCluster).deleteAllRollups) })
}

func verifyRecovery(t *testing.T, afterRecovery func(*testCluster)) {
	c := newTestCluster(t, 2)
	c.applyCommand(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
	c.sealEpoch()
	c.ingestInOrder(30)
	c.flushShard(0) // Its rows survive, in the same cells as the discarded ones.
	c.completeAll()
	command := catalog.RecoverCommand{WallTime: c.nowNanos}
	for _, shard := range c.state.ListShards() {
		command.Shards = append(command.Shards, catalog.ShardRecovery{Shard: shard.ID})
		c.logs[shard.ID] = append(slices.Clip(c.logs[shard.ID]), nil) // The index of the recovery.
	}
	c.applyCommand(catalog.Command{Recover: &command})
	afterRecovery(c)
	c.sealEpoch()
	c.completeAll()
	c.ingestInOrder(10)
	c.completeAll()
	c.verifyStoredReads()
}
