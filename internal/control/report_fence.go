package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// The report fence orders the batches of a tenant with a spread sender across shards, without synchronized clocks.
//
// Invariants:
//   - A report is dated at the last confirmation of its sender's leadership, so it precedes every successor's election.
//   - For fenceDuration after it sends a fenced heartbeat or starts to lead a shard, a node acknowledges a batch of a
//     tenant that it knows to spread only after the catalog's leader has received a report that includes it.
//   - A seal without catalog.SealCommand.LacksReports has a fenced report of every shard, at most maxFencedReportAge
//     old. Its ReportedIndex is the lowest catalog index that the leaders of the shards had applied.
//   - Its epoch therefore includes every batch that was acknowledged before the seal, of each tenant whose spread
//     sender was registered at or before ReportedIndex.
//   - The first seal that includes a spread batch registers its tenant.
//   - A spread batch is acknowledged only once an epoch includes it, or its tenant is known to stay registered until
//     after the last report of its shard. A seal that lacks a report holds the tenant, and so keeps it registered.

const (
	fenceDuration = 2 * time.Second
	// maxFencedReportAge leaves the rest of fenceDuration for the commit of the seal.
	maxFencedReportAge = 1500 * time.Millisecond
	// maxConfirmationAge is below the silence after which a follower votes for another leader.
	maxConfirmationAge = 800 * time.Millisecond
	// minHeartbeatSpacing, times the number of nodes, is the least interval between two heartbeats of one node.
	minHeartbeatSpacing = 400 * time.Microsecond
	// registrationMargin exceeds the time by which the lease clock of a current State is behind.
	registrationMargin = 10 * time.Second
	// registrationTimeout is long, because the batch is stored, and a retry without an ID would be stored again.
	registrationTimeout = 10 * time.Second
)

// reportFence is the state of the fence on one node.
type reportFence struct {
	requested chan struct{} // Has an element while a batch waits for a heartbeat that has not been started.
	confirmed broadcast

	mutex       sync.Mutex
	isReachable bool // The last heartbeat was answered.
	isConfirmed bool // By a leader that cannot be deposed.
	shards      map[model.ShardID]shardFence
	sentAt      time.Time // Of the last heartbeat.
	// The local State has all that the catalog had at currentAt. nextCurrentAt replaces it once State has nextIndex.
	currentAt, nextCurrentAt time.Time
	nextIndex                uint64
}

type shardFence struct {
	deadline       time.Time
	confirmedIndex uint64
}

// Leadership describes the start of the term in which this node leads a shard.
type Leadership struct {
	StartedAt  time.Time
	FirstIndex uint64
}

// WaitForReport returns nil once this node, which has applied position during leadership, can acknowledge a batch of
// tenant there.
func (c *reporter) WaitForReport(
	ctx context.Context, tenant string, isSpread bool, position model.LogPosition, leadership Leadership,
) error {
	f, deadline := &c.fence, leadership.StartedAt.Add(fenceDuration)
	bypassesGate := isSpread || c.state.HasSpreadSender(tenant) || c.state.FencesAllTenants()
	switch {
	case bypassesGate:
		// A later heartbeat includes position, so it does not extend the wait.
		deadline = f.getDeadline(position.Shard, leadership)
	case time.Now().Before(deadline):
		// The last report of the previous leader still counts, and can have a later catalog index than this node.
		position.Index = leadership.FirstIndex
	default:
		return nil
	}
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_ = f.confirmed.waitUntil(waitContext, func() bool { // The deadline also ends the fence.
		if f.getShard(position.Shard).confirmedIndex >= position.Index {
			return true
		}
		if bypassesGate {
			c.gate.requireReport(position)
		}
		sendRequest(f.requested)
		return false
	})
	if !isSpread || ctx.Err() != nil {
		return ctx.Err()
	}
	// A report alone is lost with the catalog's leader.
	isHeld := func() bool {
		epoch := c.state.GetNewestEpoch()
		return c.isRegisteredAt(tenant, deadline) || epoch != nil && epoch.Cuts.GetIndex(position.Shard) >= position.Index
	}
	if isHeld() {
		return nil
	}
	sealContext, cancelSeal := context.WithTimeout(ctx, registrationTimeout)
	defer cancelSeal()
	if c.changed.waitUntil(sealContext, isHeld) != nil {
		return cmp.Or(ctx.Err(), newUnregisteredError(tenant))
	}
	return nil
}

// CheckSpread refuses a spread batch that WaitForReport would refuse after it has been stored.
func (c *reporter) CheckSpread(tenant string, shard model.ShardID, leadership Leadership) error {
	c.fence.mutex.Lock()
	isConfirmed := c.fence.isConfirmed
	c.fence.mutex.Unlock()
	if isConfirmed || c.isRegisteredAt(tenant, c.fence.getDeadline(shard, leadership)) {
		return nil
	}
	return newUnregisteredError(tenant)
}

func newUnregisteredError(tenant string) error {
	return model.Errorf(model.CodeUnavailable, "tenant=%q has no recent spread batch, and the shard leader cannot tell "+
		"the catalog of this one; a batch with X-Source-Id does not need the catalog", tenant)
}

// isRegisteredAt reports whether no seal before deadline can end the registration of tenant. The lease clock is not
// faster than this node's.
func (c *reporter) isRegisteredAt(tenant string, deadline time.Time) bool {
	c.fence.mutex.Lock()
	currentAt := c.fence.currentAt
	c.fence.mutex.Unlock()
	lifetime := c.state.GetSpreadLifetime(tenant) - registrationMargin
	return lifetime > 0 && currentAt.Add(lifetime).After(deadline)
}

// getDeadline returns the time from which the seals lack a report of shard, unless another heartbeat is answered.
func (f *reportFence) getDeadline(shard model.ShardID, leadership Leadership) time.Time {
	deadline := leadership.StartedAt.Add(fenceDuration)
	if current := f.getShard(shard); current.deadline.After(deadline) {
		return current.deadline
	}
	return deadline
}

func (f *reportFence) getShard(id model.ShardID) shardFence {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.shards[id]
}

// prepareHeartbeat sets the fields of message that depend on the fence, and its reports to the result of listReports.
func (f *reportFence) prepareHeartbeat(message *heartbeat, listReports func() []ShardReport) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	message.Shards, message.IsFenced = listReports(), f.isReachable
	if f.sentAt = time.Now(); f.nextIndex != 0 && f.nextIndex <= message.CatalogIndex {
		f.currentAt, f.nextIndex = f.nextCurrentAt, 0
	}
	if f.shards == nil {
		f.shards = map[model.ShardID]shardFence{}
	}
	for _, report := range message.Shards {
		if message.IsFenced {
			f.shards[report.Shard] = shardFence{time.Now().Add(fenceDuration), f.shards[report.Shard].confirmedIndex}
		}
	}
}

// finishHeartbeat must be called before the next prepareHeartbeat.
func (f *reportFence) finishHeartbeat(message *heartbeat, grant leaseGrant, err error) {
	defer f.confirmed.notify()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isReachable, f.isConfirmed = err == nil, err == nil && !grant.CanBeDeposed; !f.isConfirmed {
		return
	}
	if f.nextIndex == 0 {
		f.nextCurrentAt, f.nextIndex = f.sentAt, grant.Index
	}
	for _, report := range message.Shards {
		f.shards[report.Shard] = shardFence{f.shards[report.Shard].deadline, report.AppliedIndex}
	}
}

// fencedReports is the state of the fence on the catalog's leader.
type fencedReports struct {
	shards        map[model.ShardID]fencedReport
	spreadTenants map[string]bool // Since the last seal.
}

type fencedReport struct {
	sentAt       time.Time // A lower bound.
	appliedIndex uint64
	catalogIndex uint64
}

// addHeartbeat adds a heartbeat that arrived at now, which is clusterTime in Unix nanoseconds, or zero if that is
// unknown.
func (r *fencedReports) addHeartbeat(message *heartbeat, now time.Time, clusterTime int64) {
	if r.shards == nil {
		r.shards, r.spreadTenants = map[model.ShardID]fencedReport{}, map[string]bool{}
	}
	for _, tenant := range message.SpreadTenants {
		r.spreadTenants[tenant] = true
	}
	for _, report := range message.Shards {
		current := r.shards[report.Shard]
		if report.AppliedIndex < current.appliedIndex { // It comes from a deposed leader.
			continue
		}
		current.appliedIndex, current.catalogIndex = report.AppliedIndex, message.getReportIndex()
		if message.IsFenced && clusterTime != 0 {
			current.sentAt = now.Add(-time.Duration(max(clusterTime-report.ReportedAt, 0)))
		}
		r.shards[report.Shard] = current
	}
}

func (r *fencedReports) completeSeal(seal *catalog.SealCommand, shards []*catalog.Shard, now time.Time) {
	seal.SpreadTenants = slices.Sorted(maps.Keys(r.spreadTenants))
	clear(r.spreadTenants)
	for _, shard := range shards {
		if shard.IsPending() {
			continue
		}
		report := r.shards[shard.ID]
		seal.LacksReports = seal.LacksReports || now.Sub(report.sentAt) > maxFencedReportAge
		if shard.ID == 0 || report.catalogIndex < seal.ReportedIndex {
			seal.ReportedIndex = report.catalogIndex
		}
	}
}
