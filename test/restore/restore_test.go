// Package restore_test loses whole clusters under load, in virtual time, and restores them from their bucket.
package restore_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/test/fault/replay"
	"github.com/epochstore/epochstore/test/fault/workload"
)

const (
	shortMergeDelays  = "tiers: {hot: 10s, warm: 25s, merge_delay: 2s}\ncluster: {flush_interval: 1s}"
	initialShardCount = 6
	recoveryTimeout   = 3 * time.Minute
)

// restoredCluster is the latest of a series of clusters on one eventually consistent bucket.
type restoredCluster struct {
	*simtest.Cluster
	t             *testing.T
	configuration string
	bucket        *simtest.Bucket
	load          *replay.Load
	stopLoad      func()
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getRestoreFaults() objsim.Faults {
	faults := objsim.DefaultFaults
	faults.VisibilityDelay = 2 * time.Second
	return faults
}

func startRestoredCluster(t *testing.T, configuration string) *restoredCluster {
	c := &restoredCluster{
		t: t, configuration: configuration, bucket: simtest.StartBucket(t, getRestoreFaults()), load: replay.NewLoad(t),
	}
	c.startNodes(initialShardCount)
	c.stopLoad = c.load.Start(c.ListURLs())
	return c
}

func (c *restoredCluster) startNodes(shardCount int) {
	c.Cluster = simtest.Start(c.t, simtest.Options{
		NodeCount: 3, ShardCount: shardCount, Config: c.configuration, Bucket: c.bucket,
		ConfigureNode: func(_ int, options *node.Options) { options.Thresholds.SpreadsAtAnyRate = true },
	})
	c.load.Transport = c.Transport
}

// replaceAllNodes kills the cluster under load, and restores it. Its backups have failed for outageDuration.
func (c *restoredCluster) replaceAllNodes(shardCount int, outageDuration time.Duration) {
	lossTime := time.Now()
	for _, member := range c.Nodes {
		member.Kill()
	}
	c.stopLoad()
	c.bucket.SetFaults(getRestoreFaults())
	c.startNodes(shardCount)
	c.load.Restore(c.ListURLs(), lossTime.Add(-outageDuration))
	c.stopLoad = c.load.Start(c.ListURLs())
}

// backUpUnderLoad leaves flushed, merged and uploaded batches on both sides of a restore point.
func (c *restoredCluster) backUpUnderLoad() {
	time.Sleep(10 * time.Second)
	requireSuccess(c.t, c.Client.BackUpCatalog(c.t.Context()))
	time.Sleep(10 * time.Second)
}

// restartNodes kills one node after another, at random intervals of about meanInterval, for duration.
func (c *restoredCluster) restartNodes(duration, meanInterval time.Duration) {
	for index, end := 0, time.Now().Add(duration); time.Now().Before(end); index++ {
		time.Sleep(min(meanInterval/2+rand.N(meanInterval), time.Until(end)))
		member := c.Nodes[index%len(c.Nodes)]
		member.Kill()
		time.Sleep(rand.N(4 * time.Second))
		member.Start()
		c.WaitUntilReady()
	}
}

func TestRestoreWithDefaultSettingsLosesAtMostFiveMinutes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startRestoredCluster(t, "")
		c.restartNodes(replay.MaxLostTime+40*time.Second, time.Minute) // The first restore point is then too old.
		c.replaceAllNodes(initialShardCount, 0)
	})
}

func TestRestoresWithOtherShardCountsAfterNodeFaults(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startRestoredCluster(t, shortMergeDelays)
		for _, count := range []int{initialShardCount - 2, initialShardCount + 1, initialShardCount} {
			c.restartNodes(10*time.Second, 4*time.Second)
			c.backUpUnderLoad()
			c.replaceAllNodes(count, 0)
		}
	})
}

func TestRestoreOfFlushesThatAwaitTheirMerge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startRestoredCluster(t, "tiers: {merge_delay: 1h}\ncluster: {flush_interval: 2s}")
		c.backUpUnderLoad()
		c.configuration = strings.Replace(c.configuration, "1h", "2s", 1)
		c.replaceAllNodes(initialShardCount-1, 0)
		c.backUpUnderLoad()
		c.replaceAllNodes(initialShardCount, 0)
		c.backUpUnderLoad()
		connection := c.NewClient(client.Options{Tenant: workload.SpreadSource, RetryTimeout: recoveryTimeout})
		requireSuccess(t, workload.CheckSpreadSource(t.Context(), connection))
	})
}

func TestRestoreAfterALossDuringAnOutageOfTheBucket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const outageDuration = 35 * time.Second // It includes an attempt to back up.
		c := startRestoredCluster(t, shortMergeDelays)
		c.backUpUnderLoad()
		c.bucket.SetFaults(objsim.Faults{ErrorRate: 0.8, VisibilityDelay: 2 * time.Second})
		time.Sleep(outageDuration)
		c.replaceAllNodes(initialShardCount, outageDuration)
	})
}

func (c *restoredCluster) addShards(count int) {
	if _, err := c.Client.AddShards(c.t.Context(), count); err != nil {
		c.t.Fatal(err)
	}
	waittest.WaitForSuccess(c.t, recoveryTimeout, func() error {
		return workload.CheckActiveShards(c.t.Context(), c.Client, count)
	})
}

func TestRestoreAfterShardsWereAdded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startRestoredCluster(t, shortMergeDelays)
		for _, counts := range [][2]int{{3 * initialShardCount, 4}, {8, initialShardCount}} {
			time.Sleep(3 * time.Second)
			c.addShards(counts[0])
			c.backUpUnderLoad()
			c.replaceAllNodes(counts[1], 0)
		}
	})
}
