//go:build linux

package fault

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/test/fault/workload"
)

func (c *cluster) waitForActiveShards(minCount int) {
	c.waitUntil(fmt.Sprint(minCount, " shards take batches"), 1, func(ctx context.Context) error {
		return c.callNode(c.nodes[0], func(connection *client.Client) error {
			return workload.CheckActiveShards(ctx, connection, minCount)
		})
	})
}

// startSplits returns when the first of the new shards has a leader, so that its parent is about to hand over.
func (c *cluster) startSplits(count int) {
	c.waitUntil("a new shard has a leader", 1, func(ctx context.Context) error {
		return c.callNode(c.nodes[0], func(connection *client.Client) error {
			if _, err := connection.AddShards(ctx, count); err != nil {
				return err
			}
			status, err := connection.GetStatus(ctx)
			hasLeader := func(shard client.ShardStatus) bool { return shard.Leader != "" }
			if err == nil && (len(status.Shards) < count || !slices.ContainsFunc(status.Shards[count/2:], hasLeader)) {
				return fmt.Errorf("shards=%+v", status.Shards)
			}
			return err
		})
	})
}

func TestShardsAreAddedDuringFaults(t *testing.T) {
	t.Parallel()
	schedules := [][]string{{"kill", "split", "kill_all"}, {"pause", "random_links_and_kill", "wipe_disk"}}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/2, 1); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, workload.Options{Seed: seed}, []layout{defaultLayout, threeVoterLayout}[(seed+seed/2)%2])
			time.Sleep(8 * time.Second) // The first split finds flushed and merged parts.
			for index, name := range schedules[seed%2] {
				count, nodes := shardCount<<(index+1), slices.Clone(c.nodes)
				c.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
				c.startSplits(count)
				c.runFault(faults[slices.IndexFunc(faults, func(candidate fault) bool { return candidate.name == name })], nodes)
				c.waitForActiveShards(count)
			}
			c.checkHistory()
		})
	}
}
