//go:build linux

package fault

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/test/fault/workload"
)

func checkActiveShards(ctx context.Context, connection *client.Client, minCount int) error {
	status, err := connection.GetStatus(ctx)
	if count := status.CountActiveShards(); err == nil && count < minCount {
		return fmt.Errorf("active_shard_count=%d, expected at least %d", count, minCount)
	}
	return err
}

func (c *cluster) waitForActiveShards(minCount int) {
	c.waitUntil(fmt.Sprint(minCount, " shards take batches"), 1, func(ctx context.Context) error {
		return c.callNode(c.nodes[0], func(connection *client.Client) error {
			return checkActiveShards(ctx, connection, minCount)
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

func (c *restoredCluster) addShards(count int) {
	if _, err := c.connection.AddShards(c.t.Context(), count); err != nil {
		c.t.Fatal(err)
	}
	waittest.WaitForSuccess(c.t, recoveryTimeout, func() error { return checkActiveShards(c.t.Context(), c.connection, count) })
}

func TestRestoreAfterShardsWereAdded(t *testing.T) {
	c := startRestoredCluster(t, shortMergeDelays)
	for _, counts := range [][2]int{{3 * shardCount, 4}, {8, shardCount}} {
		time.Sleep(3 * time.Second)
		c.addShards(counts[0])
		c.backUpUnderLoad()
		c.replaceAllNodes(counts[1], 0)
	}
}
