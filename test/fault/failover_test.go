//go:build linux

package fault

import (
	"cmp"
	"flag"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/test/fault/history"
	"github.com/epochstore/epochstore/test/fault/workload"
)

var failover = flag.Bool("failover", false, "run TestFailoverTime, which needs an otherwise idle machine")

// TestFailoverTime ends each node in turn and checks the recovery times of docs/guarantees.md.
func TestFailoverTime(t *testing.T) {
	if !*failover {
		t.Skip("it measures time, so it runs only with -failover")
	}
	t.Run("killed_process", func(t *testing.T) { checkFailoverTime(t, syscall.SIGKILL) })
	t.Run("silent_machine", func(t *testing.T) { checkFailoverTime(t, syscall.SIGSTOP) }) // It closes no connection.
}

func checkFailoverTime(t *testing.T, signal syscall.Signal) {
	t.Parallel()
	c := startCluster(t, workload.Options{SourceCount: 30}, defaultLayout)
	c.startFleet(cmp.Or(*fleetScale, 0.01))
	time.Sleep(20 * time.Second)
	var deathTimes []time.Duration
	for _, member := range c.nodes {
		// The clients avoid the node, so that their own timeout is not measured.
		c.require(
			c.workload.SetURLs(slices.DeleteFunc(c.listURLs(), func(url string) bool { return url == member.URL })))
		time.Sleep(2 * time.Second)
		c.runFault(fault{signal.String(), func(c *cluster, _ []*node) {
			member.mayExit.Store(true)
			member.SendSignal(signal)
			deathTimes = append(deathTimes, c.recorder.GetElapsed())
			time.Sleep(maxStaleness + 2*time.Second)
			c.restart(func() { member.mayExit.Store(false) }, member)
		}}, []*node{member})
		c.require(c.workload.SetURLs(c.listURLs()))
		time.Sleep(maxStaleness + 5*time.Second) // Leaderships return to the node.
	}
	events, report := c.checkHistory()
	var writeOutages history.Durations
	for _, deathTime := range deathTimes {
		writeOutages = append(writeOutages, measureWriteOutage(events, deathTime))
	}
	t.Logf("write outage after each death: %v", []time.Duration(writeOutages))
	for _, target := range []struct {
		name            string
		actual, maximum time.Duration
	}{
		{"longest write outage", writeOutages.GetQuantile(1), 3 * time.Second},
		{"slowest acknowledgement", report.Acknowledgements.GetQuantile(1), 3 * time.Second},
		{"slowest pinned read", report.Reads.GetQuantile(1), 5 * time.Second},
		{"highest staleness", report.Staleness.GetQuantile(1), maxStaleness},
		{"staleness p99 without faults", report.NormalStaleness.GetQuantile(0.99), 2 * time.Second},
	} {
		if target.actual > target.maximum {
			t.Errorf("%s=%s, expected at most %s", target.name, target.actual, target.maximum)
		}
	}
}

// measureWriteOutage returns the time until every stream has an acknowledgement of a batch sent after deathTime.
func measureWriteOutage(events []history.Event, deathTime time.Duration) time.Duration {
	outages := map[history.Stream]time.Duration{}
	for _, event := range events {
		if send := event.Send; send != nil && !send.IsRepeat && event.Start > deathTime && outages[send.Stream] == 0 {
			outages[send.Stream] = event.End - deathTime
		}
	}
	return slices.Max(slices.Collect(maps.Values(outages)))
}
