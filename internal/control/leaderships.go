package control

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/placement"
)

const (
	// handoverDelay separates the attempts of a node that must not lead to hand over.
	handoverDelay = 500 * time.Millisecond
	// delayedHandoverDelay replaces it if the node is behind, and has only lost contact with the catalog. Its heartbeats
	// are then more likely late than lost, and each successor would have to decode a whole memtable.
	delayedHandoverDelay = 5 * time.Second
	// A node that is behind first defers its background work for minBehindTime. It then gives up one leadership in each
	// behindTransferSpacing, within which the previous one shows in its load.
	minBehindTime, behindTransferSpacing = 3 * time.Second, 3 * time.Second
	// minDelayedTime replaces minBehindTime while only the scheduler is delayed, and no sender lags. The average of that
	// delay needs about 5 s to fall after the pause of a merge or the end of a burst of reads.
	minDelayedTime = 12 * time.Second
	// transferSpacing is the time until the catalog has the new leader of a shard.
	transferSpacing = 1500 * time.Millisecond
	// maxCheapEntryCount is the unflushed log that a successor decodes in about half a second. A longer one is flushed
	// first, for at most transferFlushTimeout, or urgentFlushTimeout unless the transfer is for balance.
	maxCheapEntryCount                       = 2000
	transferFlushTimeout, urgentFlushTimeout = 20 * time.Second, 4 * time.Second
	// A node whose flush has timed out is too slow for the next ones. It hands over without them for flushTimeoutMemory.
	flushTimeoutMemory = 20 * time.Second
	// maxTransferDuration outlasts a transfer that succeeds.
	maxTransferDuration = 5 * time.Second
)

// The reasons beside those of package placement.
const (
	reasonCutOff   placement.TransferReason = "cut_off" // The catalog misses this node's heartbeats.
	reasonDiskFull placement.TransferReason = "disk_full"
	reasonDegraded placement.TransferReason = "degraded"
	// reasonElection is the loss of a leadership without a transfer by the leadershipBalancer: by a timeout, a change of
	// the voters or a shutdown.
	reasonElection placement.TransferReason = "election"
)

// leadershipBalancer hands the leaderships of this node's shards to other nodes.
type leadershipBalancer struct {
	client        *membership
	host          *consensus.Host
	links         *linkMonitor
	movedCounters *prometheus.CounterVec

	leaderCounts map[model.NodeID]int       // Of the candidates, at the last call of update.
	changeTimes  map[model.NodeID]time.Time // See placement.Candidate.SettledTime.
	ledShards    map[model.ShardID]consensus.Status
	// caughtUpAt is when this node was last not behind, and handoverAt when it last could lead or tried to hand over.
	caughtUpAt, handoverAt time.Time

	transfers      sync.WaitGroup
	nextTransferAt atomic.Pointer[time.Time] // Nil while a transfer is being prepared.
	flushFailedAt  time.Time                 // Only executeTransfer uses it.
	startedReasons sync.Map                  // By ShardID, the last startedTransfer.
}

type startedTransfer struct {
	reason    placement.TransferReason
	successor model.NodeID
	startedAt time.Time
}

func newLeadershipBalancer(client *membership, host *consensus.Host, links *linkMonitor) *leadershipBalancer {
	now := time.Now()
	b := &leadershipBalancer{
		client: client, host: host, links: links, caughtUpAt: now, handoverAt: now,
		movedCounters: promauto.With(client.options.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "epochstore_leaderships_moved_total", Help: "Leaderships of shards that this node has lost.",
		}, []string{"reason"}),
	}
	b.nextTransferAt.Store(&now)
	return b
}

func (b *leadershipBalancer) run(ctx context.Context) {
	defer b.transfers.Wait()
	runPeriodically(ctx, heartbeatInterval, func() { b.update(ctx) })
}

func (b *leadershipBalancer) update(ctx context.Context) {
	self, now, load := b.client.Self().ID, time.Now(), b.client.options.Admission.GetLoad()
	shards, connectedPeers := b.observeShards(), b.links.listConnectedPeers()
	candidates := b.listCandidates(shards, connectedPeers)
	if !load.IsBehind() {
		b.caughtUpAt = now
	}
	if reason := findHandoverReason(b.client.state.GetNode(self), len(connectedPeers) > 0); reason != "" {
		if now.Sub(b.handoverAt) > computeHandoverDelay(reason, load) {
			b.handoverAt = now
			b.handOverAll(shards, candidates, reason)
		}
		return
	}
	b.handoverAt = now
	if next := b.nextTransferAt.Load(); next == nil || now.Before(*next) || len(b.ledShards) == 0 {
		return
	}
	for _, transfer := range placement.PlanTransfers(shards, candidates, b.canTransfer) {
		if transfer.Source == self && now.Sub(b.caughtUpAt) >= getMinBehindTime(transfer.Reason, load) {
			shard := b.chooseShard(shards, transfer.Target)
			needsFlush := b.countUnflushedEntries(shard) > maxCheapEntryCount
			b.nextTransferAt.Store(nil)
			b.transfers.Go(func() { b.executeTransfer(ctx, shard.ID, transfer, needsFlush) })
		}
	}
}

// getMinBehindTime returns for how long a node with load must have been behind before a transfer for reason.
func getMinBehindTime(reason placement.TransferReason, load admission.Load) time.Duration {
	switch {
	case reason == placement.ReasonBehind && load.Cause == admission.SchedulerDelay:
		return minDelayedTime
	case reason == placement.ReasonBehind || reason == placement.ReasonLag:
		return minBehindTime
	}
	return 0
}

// findHandoverReason returns why this node must lead no shard, or "". A leader that is cut off from the catalog commits
// batches that no epoch includes.
func findHandoverReason(self *catalog.Node, isCutOff bool) placement.TransferReason {
	switch {
	case self != nil && self.Disk.IsFull():
		return reasonDiskFull
	case self != nil && self.IsDegraded():
		return reasonDegraded
	case isCutOff || !canLead(self):
		return reasonCutOff
	}
	return ""
}

func computeHandoverDelay(reason placement.TransferReason, load admission.Load) time.Duration {
	if reason == reasonCutOff && load.Cause == admission.SchedulerDelay {
		return delayedHandoverDelay
	}
	return handoverDelay
}

func canLead(node *catalog.Node) bool {
	return node != nil && node.Up && !node.Lost && !node.Disk.IsFull() && !node.IsDegraded()
}

// observeShards updates ledShards, and returns the shards with the leaders that the local replicas know.
func (b *leadershipBalancer) observeShards() []*catalog.Shard {
	shards, ledShards := slices.Clone(b.client.state.ListShards()), map[model.ShardID]consensus.Status{}
	for index, shard := range shards {
		var status consensus.Status
		if group := b.host.GetGroup(GetShardGroup(shard.ID)); group != nil {
			status = group.Status()
		}
		if status.IsLeader {
			ledShards[shard.ID] = status
		} else if _, wasLed := b.ledShards[shard.ID]; wasLed {
			b.recordLoss(shard.ID)
		}
		if self := b.client.Self().ID; status.IsLeader != (shard.Leader == self) {
			shards[index] = new(*shard)
			if shards[index].Leader = status.Leader.ID; !status.IsLeader && status.Leader.ID == self {
				shards[index].Leader = 0
			}
		}
	}
	b.ledShards = ledShards
	return shards
}

func (b *leadershipBalancer) recordLoss(shard model.ShardID) {
	value, _ := b.startedReasons.LoadAndDelete(shard)
	transfer, _ := value.(startedTransfer)
	if time.Since(transfer.startedAt) > maxTransferDuration {
		transfer = startedTransfer{reason: reasonElection}
	}
	load, successorName := b.client.options.Admission.GetLoad(), ""
	if successor := b.client.state.GetNode(transfer.successor); successor != nil {
		successorName = successor.Name
	}
	b.movedCounters.WithLabelValues(string(transfer.reason)).Inc()
	b.client.options.Logger.Info("a leadership has moved", "shard", shard, "reason", transfer.reason,
		"successor", successorName, "behind", load.Cause.String(), "busy_percent", int(100*load.Busy),
		"sender_lag", load.SenderLag.Round(time.Millisecond))
}

func (b *leadershipBalancer) listCandidates(
	shards []*catalog.Shard, connectedPeers []model.NodeID,
) (candidates []placement.Candidate) {
	state, counts := b.client.state, map[model.NodeID]int{}
	for _, shard := range shards {
		counts[shard.Leader]++
	}
	leaderCounts, changeTimes := map[model.NodeID]int{}, map[model.NodeID]time.Time{}
	weights, repairingNodes := state.GetWeights(), b.client.GetObservations().CatchingUp
	for _, node := range state.ListNodes() {
		if !canLead(node) || node.Roles&catalog.RoleHot == 0 ||
			len(connectedPeers) > 0 && !slices.Contains(connectedPeers, node.ID) {
			continue
		}
		leaderCounts[node.ID], changeTimes[node.ID] = counts[node.ID], b.changeTimes[node.ID]
		if previousCount, exists := b.leaderCounts[node.ID]; !exists || counts[node.ID] > previousCount {
			changeTimes[node.ID] = time.Now()
		}
		candidates = append(candidates, placement.Candidate{
			ID: node.ID, CoreCount: weights.GetCoreCount(node.ID), Load: b.client.options.Admission.GetPeerLoad(node.ID),
			IsRepairing: slices.Contains(repairingNodes, node.ID), SettledTime: time.Since(changeTimes[node.ID]),
		})
	}
	b.leaderCounts, b.changeTimes = leaderCounts, changeTimes
	return candidates
}

// canTransfer assumes that the followers of other leaders are caught up.
func (b *leadershipBalancer) canTransfer(shard *catalog.Shard, id model.NodeID) bool {
	// A node of 0.6.0 would pass the leadership on to the first of DesiredNodes.
	node, index := b.client.state.GetNode(id), slices.Index(shard.DesiredNodes, id)
	if node == nil || index < 0 || index > 0 && node.MaxVersion < model.Version070 {
		return false
	}
	status, isLed := b.ledShards[shard.ID]
	return !isLed || slices.Contains(status.CaughtUp, id) && slices.Contains(listPeerIDs(status.Voters), id)
}

func (b *leadershipBalancer) countUnflushedEntries(shard *catalog.Shard) uint64 {
	return max(b.ledShards[shard.ID].AppliedIndex, shard.FlushedIndex) - shard.FlushedIndex
}

// chooseShard returns a shard that target can take over, if possible without fetching payloads. Among those it returns the
// one with the shortest log, so that a shard that alone overloads any node stays.
func (b *leadershipBalancer) chooseShard(shards []*catalog.Shard, target model.NodeID) *catalog.Shard {
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard *catalog.Shard) bool {
		return shard.Leader != b.client.Self().ID || !b.canTransfer(shard, target)
	})
	if heldShards := slices.DeleteFunc(slices.Clone(shards), func(shard *catalog.Shard) bool {
		return !slices.Contains(b.ledShards[shard.ID].PayloadHolders, target)
	}); len(heldShards) > 0 {
		shards = heldShards
	}
	return slices.MinFunc(shards, func(left, right *catalog.Shard) int {
		return cmp.Compare(b.countUnflushedEntries(left), b.countUnflushedEntries(right))
	})
}

func (b *leadershipBalancer) executeTransfer(
	ctx context.Context, shard model.ShardID, transfer placement.Transfer, needsFlush bool,
) {
	spacing, flushTimeout := transferSpacing, urgentFlushTimeout
	switch transfer.Reason {
	case placement.ReasonLag, placement.ReasonBehind:
		spacing = behindTransferSpacing
	case placement.ReasonBalance:
		flushTimeout = transferFlushTimeout
	}
	defer func() { b.nextTransferAt.Store(new(time.Now().Add(spacing))) }()
	isUrgent := transfer.Reason != placement.ReasonBalance
	if isUrgent && time.Since(b.flushFailedAt) < flushTimeoutMemory {
		needsFlush = false
	}
	if flush := b.client.options.FlushShard; needsFlush && flush != nil {
		ctx, cancel := context.WithTimeout(ctx, flushTimeout)
		defer cancel()
		if err := flush(ctx, shard); err != nil && isUrgent {
			b.flushFailedAt = time.Now()
		} else if err != nil {
			spacing = transferFlushTimeout
			return
		}
	}
	b.startTransfer(shard, transfer.Target, transfer.Reason)
}

func (b *leadershipBalancer) startTransfer(shard model.ShardID, successor model.NodeID, reason placement.TransferReason) {
	if group := b.host.GetGroup(GetShardGroup(shard)); group != nil {
		b.startedReasons.Store(shard, startedTransfer{reason, successor, time.Now()})
		group.TransferLeadership(successor)
	}
}

// handOverAll prefers candidates. A slow leader is still better than one that does not reach the catalog, or some readers.
func (b *leadershipBalancer) handOverAll(
	shards []*catalog.Shard, candidates []placement.Candidate, reason placement.TransferReason,
) {
	isCaughtUp := func(shard *catalog.Shard, id model.NodeID) bool {
		return slices.Contains(shard.DesiredNodes, id) && slices.Contains(b.ledShards[shard.ID].CaughtUp, id)
	}
	successors := placement.ChooseSuccessors(b.client.Self().ID, shards, candidates, isCaughtUp)
	reachedPeers := slices.Concat(b.links.listConnectedPeers(), b.links.listRelayPeers())
	for _, shard := range shards {
		index := slices.IndexFunc(reachedPeers, func(id model.NodeID) bool {
			return id != b.client.Self().ID && isCaughtUp(shard, id)
		})
		if successor := successors[shard.ID]; successor != 0 {
			b.startTransfer(shard.ID, successor, reason)
		} else if index >= 0 {
			b.startTransfer(shard.ID, reachedPeers[index], reason)
		}
	}
}
