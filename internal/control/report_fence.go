package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
)

// The report fence orders the batches of a sender across shards, without synchronized clocks.
//
// Invariants:
//   - For fenceDuration after it sends a fenced heartbeat or starts to lead a shard, a node acknowledges a spread batch
//     only after the catalog's leader has received a report that includes it.
//   - A seal without catalog.SealCommand.LacksReports has a fenced report of every shard, at most maxFencedReportAge
//     old.
//   - Its epoch therefore includes every spread batch that was acknowledged before the seal.

const (
	fenceDuration = 2 * time.Second
	// maxFencedReportAge leaves the rest of fenceDuration for the commit of the seal.
	maxFencedReportAge = 1500 * time.Millisecond
	// minHeartbeatSpacing, times the number of nodes, is the least interval between two heartbeats of one node.
	minHeartbeatSpacing = 400 * time.Microsecond
)

// reportFence is the state of the fence on one node.
type reportFence struct {
	requested chan struct{} // Has an element while a batch waits for a heartbeat that has not been started.
	confirmed broadcast

	mutex        sync.Mutex
	isReachable  bool // The last heartbeat was answered.
	shards       map[model.ShardID]shardFence
	spreadCounts map[string]int // By tenant, the spread batches in flight. An entry stays until it has been reported.
}

type shardFence struct {
	deadline       time.Time
	confirmedIndex uint64
}

// StartSpreadBatch must precede the commit of a spread batch of tenant. finish must follow WaitForReport.
func (c *Client) StartSpreadBatch(tenant string) (finish func()) {
	addCount := func(count int) {
		c.fence.mutex.Lock()
		defer c.fence.mutex.Unlock()
		c.fence.spreadCounts[tenant] += count
	}
	addCount(1)
	return func() { addCount(-1) }
}

// WaitForReport returns once this node, which has applied position as the leader, can acknowledge a spread batch there.
func (c *Client) WaitForReport(ctx context.Context, position model.LogPosition) error {
	f := &c.fence
	// A later heartbeat includes position, so it does not extend the wait.
	current, exists := f.getShard(position.Shard)
	if !exists {
		current.deadline = time.Now().Add(fenceDuration)
	}
	waitContext, cancel := context.WithDeadline(ctx, current.deadline)
	defer cancel()
	_ = f.confirmed.waitUntil(waitContext, func() bool { // The deadline also ends the fence.
		if current, _ := f.getShard(position.Shard); current.confirmedIndex >= position.Index {
			return true
		}
		select {
		case f.requested <- struct{}{}:
		default:
		}
		return false
	})
	return ctx.Err()
}

func (f *reportFence) getShard(id model.ShardID) (shardFence, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current, exists := f.shards[id]
	return current, exists
}

// prepareHeartbeat sets the fields of message that depend on the fence, and its reports to the result of listReports.
func (f *reportFence) prepareHeartbeat(message *heartbeat, listReports func() []ShardReport) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	message.Shards, message.IsFenced = listReports(), f.isReachable
	message.SpreadTenants = slices.Collect(maps.Keys(f.spreadCounts))
	shards := make(map[model.ShardID]shardFence, len(message.Shards))
	for _, report := range message.Shards {
		current, exists := f.shards[report.Shard]
		if !exists || message.IsFenced {
			current.deadline = time.Now().Add(fenceDuration)
		}
		shards[report.Shard] = current
	}
	f.shards = shards
}

// finishHeartbeat must be called before the next prepareHeartbeat.
func (f *reportFence) finishHeartbeat(message *heartbeat, hasResponse bool) {
	defer f.confirmed.notify()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isReachable = hasResponse
	if !hasResponse {
		return
	}
	for _, report := range message.Shards {
		f.shards[report.Shard] = shardFence{f.shards[report.Shard].deadline, report.AppliedIndex}
	}
	for _, tenant := range message.SpreadTenants {
		if f.spreadCounts[tenant] == 0 {
			delete(f.spreadCounts, tenant)
		}
	}
}

// sendHeartbeats sends one every heartbeatInterval, and earlier for WaitForReport, until ctx ends.
func (c *Client) sendHeartbeats(ctx context.Context, host *consensus.Host) {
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

// fencedReports is the state of the fence on the catalog's leader.
type fencedReports struct {
	shards        map[model.ShardID]fencedReport
	spreadTenants map[string]bool // Since the last seal.
}

type fencedReport struct {
	sentAt       time.Time // A lower bound.
	appliedIndex uint64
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
		// A lower AppliedIndex comes from a deposed leader.
		if message.IsFenced && clusterTime != 0 && report.AppliedIndex >= r.shards[report.Shard].appliedIndex {
			age := time.Duration(max(clusterTime-report.ReportedAt, 0))
			r.shards[report.Shard] = fencedReport{now.Add(-age), report.AppliedIndex}
		}
	}
}

func (r *fencedReports) completeSeal(seal *catalog.SealCommand, shardCount int, now time.Time) {
	seal.SpreadTenants = slices.Sorted(maps.Keys(r.spreadTenants))
	clear(r.spreadTenants)
	for id := range model.ShardID(shardCount) {
		seal.LacksReports = seal.LacksReports || now.Sub(r.shards[id].sentAt) > maxFencedReportAge
	}
}
