package consensus

import (
	"testing"
	"time"
)

func TestLossBesideAnOldDiskWithoutABucketIsKeptUntilItIsStated(t *testing.T) {
	c := startCluster(t, 3)
	for _, node := range c.nodes {
		node.lacksBucket = true
	}
	intact, rolledBack := rollBackWithoutWitness(c)
	c.mayDiverge.Store(true)
	waitTime := time.Now().UnixNano()
	intact.declareLost()
	c.commit(testGroup, "after")
	c.waitForEntry(testGroup, "after", rolledBack)
	times := rolledBack.host.Load().GetUnverifiedTimes()
	if times.IsEmpty() || times.End > waitTime {
		t.Fatalf("unverified_times=%v, expected a range that ends before time=%d", times, waitTime)
	}
	rolledBack.stop()
	rolledBack.start()
	host := rolledBack.host.Load()
	if actual := host.GetUnverifiedTimes(); actual.Union(times) != actual {
		t.Fatalf("unverified_times=%v after a restart, expected %v", actual, times)
	}
	c.commit(testGroup, "after the restart")
	if err := host.ClearUnverifiedTimes(t.Context(), host.GetUnverifiedTimes()); err != nil || !host.GetUnverifiedTimes().IsEmpty() {
		t.Errorf("unverified_times=%v error=%v, expected neither", host.GetUnverifiedTimes(), err)
	}
}

func TestLossIsUnverifiedOnlyIfItEndsTheWaitOfARebootWithoutABucket(t *testing.T) {
	for name, testCase := range map[string]struct {
		voterCount                int
		restart                   func(*testNode)
		lacksBucket, isUnverified bool
	}{
		"no restart":            {3, func(*testNode) {}, true, false},
		"restart of a process":  {3, func(node *testNode) { node.stop(); node.start() }, true, false},
		"reboot":                {3, (*testNode).reboot, true, true},
		"reboot with a bucket":  {3, (*testNode).reboot, false, false},
		"reboot of one of five": {5, (*testNode).reboot, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, testCase.voterCount)
			c.reconfigure(testGroup, c.nodes...)
			c.commit(testGroup, "before")
			c.waitForEntry(testGroup, "before", c.nodes...)
			lost, restarted := c.nodes[0], c.nodes[1]
			lost.stop()
			restarted.lacksBucket = testCase.lacksBucket
			testCase.restart(restarted)
			lost.declareLost()
			c.commit(testGroup, "after")
			c.waitForEntry(testGroup, "after", restarted)
			if times := restarted.host.Load().GetUnverifiedTimes(); times.IsEmpty() == testCase.isUnverified {
				t.Errorf("unverified_times=%v, expected some: %t", times, testCase.isUnverified)
			}
		})
	}
}
