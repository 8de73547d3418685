package dispatch

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const coldPartCount = 16

// coldCluster is the catalog and the transport of nodes that fail their tasks with the codes in failures.
type coldCluster struct {
	Catalog
	Transport
	state     *catalog.State
	failures  []model.Code // By node ID minus 1. Empty for a node that succeeds.
	callCount atomic.Int64
	callDelay time.Duration
	message   string // Of the failures.
	// If recoveryTime is not zero, calls end at reportTime or later, and fail only before recoveryTime.
	reportTime, recoveryTime time.Time
	failsProbes              bool
}

func (c *coldCluster) GetAvoidanceList() *avoidance.List { return &avoidance.List{} }

func (c *coldCluster) State() *catalog.State { return c.state }
func (c *coldCluster) Self() model.Peer      { return model.Peer{} }

func (c *coldCluster) Call(_ context.Context, to model.Peer, _ rpc.Lane, method string, _ []byte) ([]byte, error) {
	if method == ProbeMethod {
		if c.failures[to.ID-1] != "" || c.failsProbes {
			return nil, model.Errorf(model.CodeUnavailable, "injected failure of a probe")
		}
		return nil, nil
	}
	c.callCount.Add(1)
	time.Sleep(c.callDelay)
	time.Sleep(time.Until(c.reportTime))
	if code := c.failures[to.ID-1]; code != "" && (c.recoveryTime.IsZero() || time.Now().Before(c.recoveryTime)) {
		return nil, model.Errorf(code, "injected failure: %s", c.message)
	}
	return make([]byte, TrailerBytes), nil
}

// newColdCluster returns a cluster, its dispatcher and a task for its cold parts.
func newColdCluster(t *testing.T, retryTimeout time.Duration, failures ...model.Code) (*coldCluster, *Dispatcher, Task) {
	c := &coldCluster{state: catalog.NewState(), failures: failures}
	commands := []catalog.Command{{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1}}}}
	for index := range failures {
		id := model.NodeID(index + 1)
		commands = append(commands, catalog.Command{RegisterNode: &catalog.Node{
			Peer: model.Peer{ID: id}, Name: id.String(), Roles: catalog.RoleHot, MaxVersion: model.MaxClusterVersion,
		}})
	}
	var work Task
	importCommand := catalog.ImportCommand{SourceCluster: 2}
	for id := model.PartID(1); id <= coldPartCount; id++ {
		work.Units = append(work.Units, Unit{Part: id})
		importCommand.Parts = append(importCommand.Parts, catalog.Part{
			ID: id, Kind: catalog.Rewritten, Locations: []catalog.Location{{Copy: model.CopyID(id), Tier: model.Cold}},
		})
	}
	for index, command := range append(commands, catalog.Command{Import: &importCommand}) {
		if err := c.state.Apply(uint64(index+1), catalog.EncodeCommand(command)).Error; err != nil {
			t.Fatal(err)
		}
	}
	return c, NewDispatcher(Options{
		Transport: c, Catalog: c, HedgeDelay: time.Minute, RetryTimeout: retryTimeout,
		Retries: prometheus.NewCounter(prometheus.CounterOpts{Name: "retries"}),
	}), work
}

func countUnits(responses []Response) (unitCount int) {
	for _, response := range responses {
		unitCount += len(response.Units)
	}
	return unitCount
}

func TestColdReadAvoidsANodeThatTheBucketRefuses(t *testing.T) {
	_, dispatcher, work := newColdCluster(t, time.Minute, "", "", model.CodeMisconfigured)
	responses, err := dispatcher.Dispatch(t.Context(), work, nil)
	if unitCount := countUnits(responses); err != nil || unitCount != coldPartCount {
		t.Errorf("unit_count=%d, error=%v, expected %d", unitCount, err, coldPartCount)
	}
}

func TestColdReadIsNotRetriedIfTheBucketRefusesEveryNode(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 5} {
		c, dispatcher, work := newColdCluster(t, time.Minute,
			slices.Repeat([]model.Code{model.CodeMisconfigured}, nodeCount)...)
		work.Units = work.Units[:1]
		_, err := dispatcher.Dispatch(t.Context(), work, nil)
		if !model.HasCode(err, model.CodeMisconfigured) || c.callCount.Load() != int64(min(nodeCount, 3)) {
			t.Errorf("node_count=%d: error=%v after call_count=%d, expected code=%s after one call to up to 3 nodes",
				nodeCount, err, c.callCount.Load(), model.CodeMisconfigured)
		}
	}
}

func TestBucketOutageMarksNoNodeAsFailed(t *testing.T) {
	_, dispatcher, work := newColdCluster(t, 0, slices.Repeat([]model.Code{model.CodeUnavailable}, 3)...)
	if _, err := dispatcher.Dispatch(t.Context(), work, nil); err == nil {
		t.Fatal("the read succeeded during the outage")
	}
	for _, node := range dispatcher.placement.listCandidates(nil) {
		if node.penalty != avoidance.None {
			t.Errorf("node=%s is avoided", node.ID)
		}
	}
}

func TestColdReadEndsAfterTwoNodesHaveWaitedInVain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dispatcher, work := newColdCluster(t, 5*time.Second, slices.Repeat([]model.Code{model.CodeUnavailable}, 5)...)
		work.Units, c.callDelay, dispatcher.options.HedgeDelay = work.Units[:1], 4500*time.Millisecond, time.Second
		startTime := time.Now()
		_, err := dispatcher.Dispatch(t.Context(), work, nil)
		if elapsedTime := time.Since(startTime); !IsUnreadable(err) || elapsedTime > 9*time.Second {
			t.Errorf("error=%v after %s and call_count=%d, expected 2 calls", err, elapsedTime, c.callCount.Load())
		}
	})
}

func TestColdReadEndsAfterThreeSecondsOfAnOutage(t *testing.T) {
	// A node waits for the first of these at the start of an outage, and for the second once it knows of it.
	for _, callDelay := range []time.Duration{1600 * time.Millisecond, time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c, dispatcher, work := newColdCluster(t, 5*time.Second, slices.Repeat([]model.Code{model.CodeUnavailable}, 5)...)
			work.Units, c.callDelay, dispatcher.options.HedgeDelay = work.Units[:1], callDelay, time.Second
			c.message = "all recent requests to the object store have failed"
			startTime := time.Now()
			_, err := dispatcher.Dispatch(t.Context(), work, nil)
			if elapsedTime := time.Since(startTime); !IsUnreadable(err) || elapsedTime.Truncate(time.Second) != 3*time.Second {
				t.Errorf("call_delay=%s: error=%v after %s, expected it after 3 s", callDelay, err, elapsedTime)
			}
		})
	}
}

// All nodes report an outage 1.5 s after its start, which can be at any age of the task.
func TestRunningColdReadOutlastsAShortOutage(t *testing.T) {
	for _, age := range []time.Duration{2500 * time.Millisecond, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c, dispatcher, work := newColdCluster(t, 5*time.Second, slices.Repeat([]model.Code{model.CodeUnavailable}, 3)...)
			c.message = "all recent requests to the object store have failed"
			c.reportTime = time.Now().Add(age + 1500*time.Millisecond)
			c.recoveryTime = time.Now().Add(age + 2900*time.Millisecond)
			if _, err := dispatcher.Dispatch(t.Context(), work, nil); err != nil {
				t.Errorf("age=%s: error=%v, expected none for an outage of 2.9 s", age, err)
			}
		})
	}
}

// A node that knows of its outage waits for one attempt of a second.
func TestColdReadReachesAThirdNodeAfterTwoKnownOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dispatcher, work := newColdCluster(t, 5*time.Second, model.CodeUnavailable, model.CodeUnavailable, "")
		c.callDelay, dispatcher.options.HedgeDelay = 1050*time.Millisecond, time.Second
		c.message = "all recent requests to the object store have failed"
		if _, err := dispatcher.Dispatch(t.Context(), work, nil); err != nil {
			t.Errorf("error=%v, expected the answer of the third node", err)
		}
	})
}

// One read has time for only three nodes that wait for the bucket.
func TestRetryOfAColdReadAvoidsNodesWithoutTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		retryCount := 0
		for index := range coldPartCount {
			c, dispatcher, work := newColdCluster(t, 5*time.Second,
				model.CodeUnavailable, model.CodeUnavailable, model.CodeUnavailable, "")
			work.Units, c.callDelay, dispatcher.options.HedgeDelay = work.Units[index:][:1], 1050*time.Millisecond, time.Second
			c.message = "all recent requests to the object store have failed"
			c.failsProbes = true
			if _, err := dispatcher.Dispatch(t.Context(), work, nil); err == nil {
				continue
			}
			time.Sleep(2 * time.Second)
			retryCount++
			if _, err := dispatcher.Dispatch(t.Context(), work, nil); err != nil {
				t.Errorf("%s: error=%v, expected the answer of the fourth node", &work.Units[0], err)
			}
		}
		if retryCount == 0 {
			t.Error("no unit has the only node with the bucket as its last choice")
		}
	})
}

// A node that does not know of its outage yet waits 4 s for the bucket.
func TestColdReadReachesAThirdNodeAfterTwoTimeouts(t *testing.T) {
	for _, failingCount := range []int{2, 8} {
		synctest.Test(t, func(t *testing.T) {
			c, dispatcher, work := newColdCluster(t, 5*time.Second,
				append(slices.Repeat([]model.Code{model.CodeUnavailable}, failingCount), "")...)
			c.callDelay, dispatcher.options.HedgeDelay = 3900*time.Millisecond, time.Second
			c.message = "all recent requests to the object store have failed"
			responses, err := dispatcher.Dispatch(t.Context(), work, nil)
			if unitCount := countUnits(responses); err != nil || unitCount != coldPartCount {
				t.Errorf("failing_count=%d: unit_count=%d error=%v, expected %d", failingCount, unitCount, err, coldPartCount)
			}
			time.Sleep(c.callDelay) // The transport ignores cancellations.
		})
	}
}

func TestProbeFromBeforeAnOutageProlongsNoColdRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dispatcher, work := newColdCluster(t, 5*time.Second, slices.Repeat([]model.Code{model.CodeUnavailable}, 5)...)
		work.Units, c.callDelay, dispatcher.options.HedgeDelay = work.Units[:1], 3900*time.Millisecond, time.Second
		c.message = "all recent requests to the object store have failed"
		for _, node := range c.state.ListNodes() {
			dispatcher.placement.reportAccess(node.ID)
		}
		if _, err := dispatcher.Dispatch(t.Context(), work, nil); !IsUnreadable(err) || c.callCount.Load() != 2 {
			t.Errorf("error=%v after call_count=%d, expected 2 calls", err, c.callCount.Load())
		}
	})
}
