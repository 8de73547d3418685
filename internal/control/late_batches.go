package control

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// Nodes that a recovery has given up can run on behind a partition, and acknowledge batches. No survivor can know of
// those, so each such node says on its exit until when it has done so.

const (
	methodReportLateBatches = "catalog.report_late_batches"
	lateBatchesRetryDelay   = 500 * time.Millisecond
	// maxAcknowledgedTenants is the number of tenants above which further ones share an entry.
	maxAcknowledgedTenants = 1000
)

// acknowledgementTimes has the time of each tenant's last acknowledged batch. The zero value is ready for concurrent
// use.
type acknowledgementTimes struct {
	mutex sync.Mutex
	times map[string]time.Time
}

func (a *acknowledgementTimes) recordBatch(tenant string, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.times == nil {
		a.times = map[string]time.Time{}
	}
	if _, exists := a.times[tenant]; !exists && len(a.times) >= maxAcknowledgedTenants {
		tenant = ""
	}
	a.times[tenant] = now
}

// DescribeLateBatches returns the command for the batches that this process has acknowledged, or an earlier one while
// it can have been fenced.
func (c *reporter) DescribeLateBatches() catalog.LateBatchesCommand {
	command, now := catalog.LateBatchesCommand{Node: c.Self().ID, LastTimes: map[string]int64{}}, c.clock.GetTime()
	maps.Copy(command.LastTimes, c.loadedFencing.LastTimes)
	c.acknowledgements.mutex.Lock()
	defer c.acknowledgements.mutex.Unlock()
	for tenant, lastTime := range c.acknowledgements.times {
		command.LastTimes[tenant] = max(command.LastTimes[tenant], now.Add(-time.Since(lastTime)).UnixNano())
	}
	return command
}

// SendLateBatches asks all members and seeds to call CommitLateBatches until one has succeeded, which it reports, or ctx ends.
func (c *catalogAccess) SendLateBatches(ctx context.Context, command catalog.LateBatchesCommand) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isCommitted atomic.Bool
	var calls sync.WaitGroup
	peers := c.ListPeers()
	for _, address := range c.listSeedAddresses() { // A node can be fenced before it has the catalog.
		peers = append(peers, model.Peer{Address: address})
	}
	for _, peer := range peers {
		calls.Go(func() {
			for delay := time.Duration(0); admission.Sleep(ctx, delay) == nil; delay = lateBatchesRetryDelay {
				if _, err := rpc.Invoke[catalog.LateBatchesCommand, struct{}](
					ctx, c.options.Transport, peer, rpc.Control, methodReportLateBatches, command); err == nil {
					isCommitted.Store(true)
					cancel()
				}
			}
		})
	}
	calls.Wait()
	return isCommitted.Load()
}

// CommitLateBatches returns CodeConflict unless this node's catalog has fenced command.Node.
func (c *catalogAccess) CommitLateBatches(ctx context.Context, command catalog.LateBatchesCommand) error {
	if c.getNewestState().GetRetirementReason(command.Node) != catalog.Fenced {
		return model.Errorf(model.CodeConflict, "this node knows no recovery without node id=%s", command.Node)
	}
	return c.commit(ctx, catalog.Command{LateBatches: &command})
}
