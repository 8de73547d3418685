//go:build linux

package fault

import (
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/test/fault/replay"
)

const shortMergeDelays = "tiers: {hot: 10s, warm: 25s, merge_delay: 2s}\ncluster: {flush_interval: 1s}"

// restoredCluster is the latest of a series of clusters on one eventually consistent bucket.
type restoredCluster struct {
	*devcluster.Cluster
	t             *testing.T
	connection    *client.Client
	configuration string
	simulator     *objsim.Server
	load          *replay.Load
	stopLoad      func()
}

func getRestoreFaults() objsim.Faults {
	faults := objsim.DefaultFaults
	faults.VisibilityDelay = 2 * time.Second
	return faults
}

func startRestoredCluster(t *testing.T, configuration string) *restoredCluster {
	t.Parallel()
	simulator, err := objsim.NewServer(t.TempDir(), getRestoreFaults())
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(simulator)
	t.Cleanup(server.Close)
	c := &restoredCluster{t: t, simulator: simulator, load: replay.NewLoad(t)}
	c.configuration = fmt.Sprintf("%s\nobject_store: {url: %q}\n", configuration, server.URL)
	c.startNodes(shardCount)
	c.stopLoad = c.load.Start(c.ListURLs())
	return c
}

func (c *restoredCluster) startNodes(shardCount int) {
	c.Cluster, c.connection = devclustertest.Start(c.t, devcluster.Options{
		Executable: executable, NodeCount: 3, ShardCount: shardCount, Environment: []string{"GOMAXPROCS=4"},
	}, c.configuration)
}

// replaceAllNodes kills the cluster under load, and restores it. Its backups have failed for outageDuration.
func (c *restoredCluster) replaceAllNodes(shardCount int, outageDuration time.Duration) {
	lossTime := time.Now()
	for _, process := range c.Nodes {
		process.Kill()
	}
	c.stopLoad()
	c.simulator.SetFaults(getRestoreFaults())
	c.startNodes(shardCount)
	c.load.Restore(c.ListURLs(), lossTime.Add(-outageDuration))
	c.stopLoad = c.load.Start(c.ListURLs())
}

// backUpUnderLoad leaves flushed, merged and uploaded batches on both sides of a restore point.
func (c *restoredCluster) backUpUnderLoad() {
	time.Sleep(10 * time.Second)
	if err := c.connection.BackUpCatalog(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
	time.Sleep(10 * time.Second)
}

// restartNodes kills one node after another, at random intervals of about meanInterval, for duration.
func (c *restoredCluster) restartNodes(duration, meanInterval time.Duration) {
	for index, end := 0, time.Now().Add(duration); time.Now().Before(end); index++ {
		time.Sleep(min(meanInterval/2+rand.N(meanInterval), time.Until(end)))
		process := c.Nodes[index%len(c.Nodes)]
		process.Kill()
		time.Sleep(rand.N(4 * time.Second))
		if err := process.Start(); err != nil {
			c.t.Fatal(err)
		}
		if err := c.WaitUntilReady(c.t.Context()); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestRestoreWithDefaultSettingsLosesAtMostFiveMinutes(t *testing.T) {
	c := startRestoredCluster(t, "")
	c.restartNodes(replay.MaxLostTime+40*time.Second, time.Minute) // The first restore point is then too old.
	c.replaceAllNodes(shardCount, 0)
}

func TestRestoresWithOtherShardCountsAfterNodeFaults(t *testing.T) {
	c := startRestoredCluster(t, shortMergeDelays)
	for _, count := range []int{shardCount - 2, shardCount + 1, shardCount} {
		c.restartNodes(10*time.Second, 4*time.Second)
		c.backUpUnderLoad()
		c.replaceAllNodes(count, 0)
	}
}

func TestRestoreOfFlushesThatAwaitTheirMerge(t *testing.T) {
	c := startRestoredCluster(t, "tiers: {merge_delay: 1h}\ncluster: {flush_interval: 2s}")
	c.backUpUnderLoad()
	c.configuration = strings.Replace(c.configuration, "1h", "2s", 1)
	c.replaceAllNodes(shardCount-1, 0)
	c.backUpUnderLoad()
	c.replaceAllNodes(shardCount, 0)
	c.backUpUnderLoad()
	requireSpreadSource(t, c.ListURLs(), spreadSource)
}

func TestRestoreAfterALossDuringAnOutageOfTheBucket(t *testing.T) {
	const outageDuration = 35 * time.Second // It includes an attempt to back up.
	c := startRestoredCluster(t, shortMergeDelays)
	c.backUpUnderLoad()
	c.simulator.SetFaults(objsim.Faults{ErrorRate: 0.8, VisibilityDelay: 2 * time.Second})
	time.Sleep(outageDuration)
	c.replaceAllNodes(shardCount, outageDuration)
}
