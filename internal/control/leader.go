package control

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/outlier"
)

const (
	// diskReportDivisor suppresses changes of disk usage below 1/200 of the capacity.
	diskReportDivisor = 200
)

// leader seals epochs and places replicas during one leadership term. Its state is rebuilt from heartbeats.
type leader struct {
	replica    *replica
	stop       context.CancelFunc
	term       uint64
	electedAt  time.Time
	sealedAt   time.Time
	caughtUpAt time.Time // When this node was last not behind. Only yieldIfSlow uses it.
	// catalogMembers is the membership toward which the catalog's own group is being reconfigured.
	catalogMembers    []model.NodeID
	catalogVoterCount atomic.Int64 // The length that catalogMembers should have.
	shardVoterCount   atomic.Int64 // The number of voters that each shard should have.

	// barrierSlot is held while a barrier commits. It guards confirmedBarrier, the number of the last that did.
	barrierSlot      *semaphore.Weighted
	barrierCount     atomic.Uint64
	confirmedBarrier uint64

	// retirementSlot is held from the check of a command that retires a node until its commit.
	retirementSlot *semaphore.Weighted

	mutex          sync.Mutex
	heartbeats     map[model.NodeID]receivedHeartbeat
	reports        map[model.ShardID]ShardReport // Received since the last seal.
	encodedLoads   []byte                        // See encodeLoadsLocked.
	loadsEncodedAt time.Time
	fenced         fencedReports
	refusals       refusalSet // Received since the last seal.
	// isSealedAsDown has the nodes that are down in the newest seal, which may not be applied yet.
	isSealedAsDown map[model.NodeID]bool
	// committedSealTime is when the newest committed seal of this leader was built, at committedClusterTime.
	committedSealTime    time.Time
	committedClusterTime int64
}

type receivedHeartbeat struct {
	receivedAt time.Time
	wallTime   int64 // Zero before the first heartbeat.
	// resumedAt is the arrival of the first heartbeat, or of the last one that followed a gap of maxLinkReportAge.
	resumedAt time.Time
	// behindSince is the arrival of the first of the consecutive heartbeats whose wall time was ignored, or zero.
	behindSince  time.Time
	disk         catalog.DiskUsage
	catalogIndex uint64
	failure      string
	latencies    outlier.Report
	load         admission.Load
	isCatchingUp bool
	coreCount    int
	unreachable  []model.NodeID
	retention    *catalog.RetentionPolicy
	soundAt      time.Time // When the node last had no failure, or this leader first heard of one.
}

func newLeader(replica *replica, stop context.CancelFunc) *leader {
	now := time.Now()
	return &leader{
		replica: replica, stop: stop, electedAt: now, sealedAt: now, caughtUpAt: now,
		barrierSlot: semaphore.NewWeighted(1),
		heartbeats:  map[model.NodeID]receivedHeartbeat{}, reports: map[model.ShardID]ShardReport{},
		isSealedAsDown: map[model.NodeID]bool{}, retirementSlot: semaphore.NewWeighted(1),
	}
}

func (l *leader) run(ctx context.Context) {
	var comparisons sync.WaitGroup
	defer comparisons.Wait()
	comparisons.Go(func() { // They must not wait for the seals of a leader that is slow itself.
		runPeriodically(ctx, sealInterval, func() {
			l.updateDegradations(ctx)
			l.yieldIfSlow()
		})
	})
	runPeriodically(ctx, sealInterval, func() {
		if l.replica.state.GetCluster().ID == 0 {
			return
		}
		l.sealEpoch(ctx)
		l.updateRetention(ctx)
		l.placeGroups(ctx)
	})
}

// sealEpoch waits until the cluster time is decided, and then proposes a seal.
func (l *leader) sealEpoch(ctx context.Context) {
	seal := l.buildSeal()
	for ; seal == nil; seal = l.buildSeal() {
		if admission.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
	if l.propose(ctx, catalog.Command{Seal: seal}) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.committedSealTime, l.committedClusterTime = l.sealedAt, seal.WallTime
	}
}

func (l *leader) propose(ctx context.Context, command catalog.Command) (isCommitted bool) {
	_, err := l.replica.propose(ctx, catalog.EncodeCommand(command))
	if err != nil && ctx.Err() == nil {
		l.replica.client.options.Logger.Warn("a catalog proposal failed", "error", err)
	}
	return err == nil
}

// confirmIndex returns the applied index once a barrier, a command without effect, that was proposed after the call has
// committed. A deposed leader that has not noticed its successor cannot commit one. Concurrent calls share a barrier.
func (l *leader) confirmIndex(ctx context.Context) (uint64, error) {
	precedingCount := l.barrierCount.Load()
	if err := l.barrierSlot.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer l.barrierSlot.Release(1)
	if l.confirmedBarrier <= precedingCount {
		number := l.barrierCount.Add(1)
		if _, err := l.replica.propose(ctx, catalog.EncodeCommand(catalog.Command{Barrier: &struct{}{}})); err != nil {
			return 0, err
		}
		l.confirmedBarrier = number
	}
	return l.replica.state.GetIndex(), nil
}

func (l *leader) receiveHeartbeat(message heartbeat) leaseGrant {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.heartbeats[message.Node]
	received := previous.advance(&message, time.Now())
	received.catalogIndex, received.failure = message.CatalogIndex, message.Failure
	received.soundAt, received.retention, received.isCatchingUp = received.receivedAt, message.Retention, message.IsCatchingUp
	received.latencies, received.unreachable, received.load = message.Latencies, message.Unreachable, message.Load
	received.coreCount, received.resumedAt = message.CoreCount, previous.resumedAt
	if previous.resumedAt.IsZero() || received.receivedAt.Sub(previous.receivedAt) > maxLinkReportAge {
		received.resumedAt = received.receivedAt
	}
	if message.Failure != "" && previous.failure != "" {
		received.soundAt = previous.soundAt
	}
	l.heartbeats[message.Node] = received
	l.refusals.addKeys(time.Now(), message.Refusals...)
	for _, report := range message.Shards {
		if previous := l.reports[report.Shard]; report.AppliedIndex >= previous.AppliedIndex {
			l.reports[report.Shard] = report
		}
	}
	grant := l.grantLeaseLocked(message.Node)
	grant.Observations, grant.Loads = l.observeLocked(), l.encodeLoadsLocked()
	grant.CanBeDeposed = time.Since(l.replica.group.Status().ConfirmedAt) > maxConfirmationAge
	if l.committedClusterTime != 0 {
		grant.ClusterTime = l.committedClusterTime + int64(time.Since(l.committedSealTime))
	}
	l.fenced.addHeartbeat(&message, time.Now(), grant.ClusterTime)
	return grant
}

func (l *leader) observeLocked() catalog.Observations {
	status := l.replica.group.Status()
	observations := catalog.Observations{
		CatalogVoters: listPeerIDs(status.Voters), CatalogLearners: listPeerIDs(status.Learners),
		Failures: map[model.NodeID]string{}, CatalogVoterCount: int(l.catalogVoterCount.Load()),
		ShardVoterCount: int(l.shardVoterCount.Load()),
	}
	for id, last := range l.heartbeats {
		if last.failure != "" && time.Since(last.receivedAt) < 2*livenessTimeout { // Later the node is down.
			observations.Failures[id] = last.failure
		}
		if last.isCatchingUp {
			observations.CatchingUp = append(observations.CatchingUp, id)
		}
	}
	return observations
}

// encodeLoadsLocked returns the loads of the nodes that send heartbeats. The responses of half an interval share them.
func (l *leader) encodeLoadsLocked() []byte {
	if time.Since(l.loadsEncodedAt) >= heartbeatInterval/2 {
		loads := map[model.NodeID]admission.Load{}
		for id, last := range l.heartbeats {
			if time.Since(last.receivedAt) < livenessTimeout {
				loads[id] = last.load
			}
		}
		l.encodedLoads, l.loadsEncodedAt = admission.EncodeLoads(loads), time.Now()
	}
	return l.encodedLoads
}

func (l *leader) getHeartbeat(id model.NodeID) receivedHeartbeat {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.heartbeats[id]
}

// buildSeal returns nil while the cluster time is not decided.
func (l *leader) buildSeal() *catalog.SealCommand {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	clusterTime, isDecided := l.computeClusterTimeLocked(now)
	if !isDecided {
		return nil
	}
	seal := &catalog.SealCommand{WallTime: clusterTime, Elapsed: now.Sub(l.sealedAt), Refusals: l.refusals.listKeys()}
	if len(seal.Refusals) > 0 {
		seal.MaxRefusalKeys = catalog.MaxRefusalKeys
	}
	l.refusals.removeKeysBefore(now)
	for _, report := range l.reports {
		// The sender's estimate is ahead if the cluster time has just stepped back.
		receiveTime := clusterTime - int64(now.Sub(l.heartbeats[report.Leader].receivedAt))
		report.ReportedAt = min(report.ReportedAt, receiveTime)
		seal.Shards = append(seal.Shards, report)
	}
	l.fenced.completeSeal(seal, l.replica.state.ListShards(), now)
	seal.RemoveReportFieldsAfter(l.replica.state.GetClusterVersion())
	l.sealedAt = now
	clear(l.reports)
	clear(l.isSealedAsDown)
	for _, node := range l.replica.state.ListNodes() {
		status := l.computeStatus(node, now)
		l.isSealedAsDown[node.ID] = !status.Up
		usageChange := max(status.Disk.UsedBytes-node.Disk.UsedBytes, node.Disk.UsedBytes-status.Disk.UsedBytes)
		if status.Up != node.Up || status.Lost != node.Lost || status.Disk.Pressure != node.Disk.Pressure ||
			status.Disk.IsFull() != node.Disk.IsFull() ||
			status.Disk.CapacityBytes != node.Disk.CapacityBytes ||
			usageChange > status.Disk.CapacityBytes/diskReportDivisor {
			seal.Nodes = append(seal.Nodes, status)
		}
	}
	return seal
}

func (l *leader) computeStatus(node *catalog.Node, now time.Time) catalog.NodeStatus {
	replacementDelay := l.replica.client.options.ReplacementDelay
	if last, exists := l.heartbeats[node.ID]; exists {
		silence := now.Sub(last.receivedAt)
		isLost := now.Sub(last.soundAt) > max(replacementDelay, livenessTimeout) ||
			(node.Lost && (last.failure != "" || last.wallTime == 0))
		return catalog.NodeStatus{ID: node.ID, Up: silence < livenessTimeout, Lost: isLost, Disk: last.disk}
	}
	if node.Up {
		// With receivedAt=now, the node has the full timeout to find this leader, or to send its first heartbeat.
		l.heartbeats[node.ID] = receivedHeartbeat{receivedAt: now, soundAt: now, disk: node.Disk}
	}
	return catalog.NodeStatus{
		ID: node.ID, Up: node.Up, Lost: node.Lost || (!node.Up && now.Sub(l.electedAt) > replacementDelay),
		Disk: node.Disk,
	}
}

func haveSameNodes(a, b []model.NodeID) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func listPeerIDs(peers []model.Peer) []model.NodeID {
	ids := make([]model.NodeID, len(peers))
	for index, peer := range peers {
		ids[index] = peer.ID
	}
	return ids
}

// listPeers omits the IDs that are no longer members.
func listPeers(state *catalog.State, ids []model.NodeID) []model.Peer {
	var peers []model.Peer
	for _, id := range ids {
		if node := state.GetNode(id); node != nil {
			peers = append(peers, node.Peer)
		}
	}
	return peers
}
