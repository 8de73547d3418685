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
	refusals refusalSet
	batches  batchCounter
	links    linkMonitor

	acknowledgements acknowledgementTimes
}

// buildHeartbeat dates each report at the last confirmation of its leadership.
func (c *reporter) buildHeartbeat(host *consensus.Host, now time.Time, reportTime int64) heartbeat {
	// The times and CatalogIndex are read first, so that each report includes every batch acknowledged before them.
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
	if c.options.TakeShardBytes != nil {
		message.ShardBytes = c.options.TakeShardBytes()
	}
	if c.options.CheckFailure != nil {
		if err := c.options.CheckFailure(); err != nil {
			message.Failure = err.Error()
		}
	}
	c.fence.prepareHeartbeat(&message, func() (reports []ShardReport) {
		if c.options.ReportShards == nil || reportTime == 0 {
			return nil
		}
		statuses := map[consensus.GroupID]consensus.Status{}
		for _, group := range host.ListGroups() {
			statuses[group.ID()] = group.Status()
		}
		for _, report := range c.options.ReportShards() {
			if status := statuses[GetShardGroup(report.Shard)]; status.IsLeader {
				// The report can have entries of a later leader.
				if group := host.GetGroup(GetShardGroup(report.Shard)); group != nil {
					report.Term = group.Status().Term
				}
				report.ReportedAt = reportTime - int64(max(now.Sub(status.ConfirmedAt), 0))
				report.Leader, report.Voters = message.Node, listPeerIDs(status.Voters)
				reports = append(reports, report)
			}
		}
		return reports
	})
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
	for spacing := time.Duration(0); ctx.Err() == nil; {
		startedAt := time.Now()
		c.sendHeartbeat(ctx, host)
		select {
		case <-ticker.C:
			spacing = min(time.Duration(len(c.state.ListNodes()))*minHeartbeatSpacing, heartbeatInterval)
		case <-c.fence.requested:
			_ = admission.Sleep(ctx, spacing-time.Since(startedAt)) // The loop's condition sees the end of ctx.
		case <-ctx.Done():
		}
	}
}
