package control

import (
	"context"
	"runtime"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// reporter sends this node's heartbeats, which carry the progress of its shards and its refusals.
type reporter struct {
	*catalogAccess
	fence    reportFence
	gate     cutGate
	refusals refusalSet
	batches  batchCounter
	links    linkMonitor

	acknowledgements acknowledgementTimes
}

// buildHeartbeat returns the heartbeat for now, which is reportTime on the cluster clock.
func (c *reporter) buildHeartbeat(host *consensus.Host, now time.Time, reportTime int64) heartbeat {
	message := heartbeat{Node: c.Self().ID, WallTime: c.readWallClock(now), CatalogIndex: c.state.GetIndex()}
	message.CoreCount = runtime.GOMAXPROCS(0)
	message.Refusals = c.refusals.listKeys()
	if c.HasOtherRetention() {
		message.Retention = new(c.getConfiguredRetention())
	}
	if c.options.ReportDisk != nil {
		message.Disk = c.options.ReportDisk()
	}
	if c.options.ReportLatencies != nil && c.state.GetClusterVersion() >= model.Version050 {
		message.Latencies, message.Unreachable = c.options.ReportLatencies(), c.links.listUnreachableNodes()
	}
	message.Load = c.options.Admission.GetLoad()
	if c.options.IsCatchingUp != nil && c.state.GetClusterVersion() >= model.Version050 {
		message.IsCatchingUp = c.options.IsCatchingUp()
	}
	if c.options.CheckFailure != nil {
		if err := c.options.CheckFailure(); err != nil {
			message.Failure = err.Error()
		}
	}
	c.fence.prepareHeartbeat(&message, func() []ShardReport { return c.listReports(host, &message, now, reportTime) })
	if c.options.ListSpreadTenants != nil {
		message.SpreadTenants = c.options.ListSpreadTenants()
	}
	return message
}

func (c *reporter) sendHeartbeat(ctx context.Context, host *consensus.Host) {
	if host.IsDiskHung() {
		return // The node becomes down, so that no read or copy waits for its disk.
	}
	now, reportTime := time.Now(), c.clock.GetLowerBound()
	message := c.buildHeartbeat(host, now, reportTime)
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	// The next heartbeat supersedes a lost one.
	grant, err := invokeLeader[heartbeat, leaseGrant](ctx, c.catalogAccess, rpc.Control, methodHeartbeat, message)
	c.fence.finishHeartbeat(&message, grant, err)
	if err != nil || time.Since(now) > livenessTimeout { // A pause of this process has outdated the response.
		return
	}
	c.refusals.removeKeysBefore(now.Add(-livenessTimeout)) // A leader can fail before it seals them.
	c.observations.Store(&grant.Observations)
	c.options.Admission.SetPeerLoads(grant.Loads)
	c.options.Transport.GetAvoidanceList().SetLoads(c.options.Admission.ListReadLoads())
	c.renewLease(grant, now)
	if grant.ClusterTime != 0 {
		c.clock.SetTime(grant.ClusterTime)
		if reportTime == 0 {
			c.changed.notify()
		}
	}
}

// sendHeartbeats sends one every heartbeatInterval, and earlier for WaitForReport, until ctx ends.
func (c *reporter) sendHeartbeats(ctx context.Context, host *consensus.Host) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	// A waiter requests a heartbeat after each one that lacks its report, so spacing must never be zero.
	for spacing := minHeartbeatSpacing; ctx.Err() == nil; {
		startedAt := time.Now()
		c.sendHeartbeat(ctx, host)
		select {
		case <-ticker.C:
			spacing = min(time.Duration(max(len(c.state.ListNodes()), 1))*minHeartbeatSpacing, heartbeatInterval)
		case <-c.fence.requested:
			_ = admission.Sleep(ctx, spacing-time.Since(startedAt)) // The loop's condition sees the end of ctx.
		case <-ctx.Done():
		}
	}
}
