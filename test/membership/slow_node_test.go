package membership

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
)

// throttleProcess lets the node run for a tenth of the time, until stop. The pauses exceed those of a loaded machine.
func (n *node) throttleProcess() (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var throttling sync.WaitGroup
	throttling.Go(func() {
		for ctx.Err() == nil {
			n.SendSignal(syscall.SIGSTOP)
			time.Sleep(450 * time.Millisecond)
			n.SendSignal(syscall.SIGCONT)
			time.Sleep(50 * time.Millisecond)
		}
	})
	return func() {
		cancel()
		throttling.Wait()
	}
}

func TestSlowNodeLosesItsWorkUntilItRecovers(t *testing.T) {
	c := startClusterWithShards(t, "", 3, allRoles, allRoles, allRoles)
	c.writeLogs(c.nodes[0], recordCount, 0)
	slowNode, observer := c.nodes[0], c.nodes[2]
	isLeader := func(status client.Status) bool { return findNode(status, slowNode.Name).Leaders > 0 }
	c.waitForStatus(observer, isLeader)
	stop := slowNode.throttleProcess()
	defer stop()
	c.waitForStatus(observer, func(status client.Status) bool {
		return hasProblem(status, "node_degraded") && !isLeader(status) &&
			strings.Contains(findNode(status, slowNode.Name).Degraded, "on its peers")
	})
	connection := slowNode.connect()
	c.waitForRefusal("the node is degraded", connection.CheckReady)
	c.waitForRecords(observer)
	end := time.Now().UTC().Add(-time.Second)
	request := client.InvestigationRequest{Current: client.Window{Start: end.Add(-time.Minute), End: end}}
	var results [2]client.Investigation
	for index, receiver := range []*client.Client{connection, observer.connect()} {
		c.waitForSuccess(func() (err error) {
			results[index], err = receiver.Investigate(t.Context(), request)
			return err
		})
		request.Snapshot = results[index].Snapshot
	}
	if forwarded, direct := results[0], results[1]; forwarded.Summary != direct.Summary {
		t.Errorf("the forwarded investigation has summary=%q, expected %q", forwarded.Summary, direct.Summary)
	}
	stop()
	c.waitUntilReady(slowNode)
	c.waitForStatus(observer, isLeader)
}
