package consensus

import (
	"context"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wal"
)

const (
	// maxUnsyncedBytes is the write backlog above which followers drop appends, which leaders then send again.
	maxUnsyncedBytes = 128 << 20
	// diskStallTicks is how long a write may take before this node gives up its leaderships.
	diskStallTicks = 5 * electionTicks
)

// callOnLoop returns the result of running task on the loop.
func callOnLoop[Result any](ctx context.Context, h *Host, task func() Result) (result Result, err error) {
	results := make(chan Result, 1)
	h.inbox.post(func() { results <- task() })
	select {
	case result = <-results:
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-h.ctx.Done():
		err = context.Cause(h.ctx)
	}
	return result, err
}

// callDurably runs task on the loop, and returns once the records so far are durable, or the disk counts as stalled.
func (h *Host) callDurably(ctx context.Context, task func()) error {
	ctx, cancel := context.WithTimeout(ctx, diskStallTicks*h.getTickInterval())
	defer cancel()
	durable := make(chan struct{})
	h.inbox.post(func() {
		task()
		h.runWhenDurable(func() { close(durable) })
	})
	select {
	case <-durable:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-h.ctx.Done():
		return context.Cause(h.ctx)
	}
}

// pendingWrite is what must wait until the log is durable through position.
type pendingWrite struct {
	position  wal.Position
	replica   *replica
	responses []*pb.Message
	onDurable func() // Optional. It runs before the responses are delivered.
}

// loopState is the fields of a Host that only the loop uses.
type loopState struct {
	stores           map[GroupID]*logStore // Includes removed replicas.
	replicas         map[GroupID]*replica
	lastAppliers     map[GroupID]*applier
	peerTimings      map[model.NodeID]*peerTiming
	dirtyReplicas    []*replica
	pendingWrites    []pendingWrite // In ascending order of position.
	outboxes         map[outboxKey]*outbox
	filledOutboxes   []*outbox
	logStatus        wal.Status // As of the start of the iteration.
	appendedPosition wal.Position
	flushedPosition  wal.Position // The appendedPosition of the last Flush.
	tickCount        int
	leaderTickCount  int // Unlike tickCount, it includes the ticks of a delayed scheduler.
	pauses           pauseTracker
	stalledTickCount int
	schedulerProbe   *schedulerProbe
	isCopyingForward bool
	isShuttingDown   bool

	firstWitnessedBoot   uint64                        // The minimum of pollResponse.FirstWitnessedBoot over all peers.
	witnessedSuspensions map[replicaKey]suspendRequest // The newest of each replica of a peer.

	stallTimer     *time.Timer
	stallCheckTime time.Time // Zero unless stallTimer is set.
	// holderStallTimeout is the stall timeout of the groups with holders. See stalledFraction.
	holderStallTimeout time.Duration
}

func newLoopState() loopState {
	return loopState{
		stores: map[GroupID]*logStore{}, replicas: map[GroupID]*replica{}, lastAppliers: map[GroupID]*applier{},
		outboxes: map[outboxKey]*outbox{}, peerTimings: map[model.NodeID]*peerTiming{},
		stallTimer: time.NewTimer(defaultStallTimeout), holderStallTimeout: minStallTimeout,
		schedulerProbe: &schedulerProbe{}, firstWitnessedBoot: math.MaxUint64,
		witnessedSuspensions: map[replicaKey]suspendRequest{},
	}
}

func (h *Host) runLoop() {
	defer func() {
		// Raft panics when its storage returns an error, which has then already canceled h.ctx.
		if cause := recover(); cause != nil && h.ctx.Err() == nil {
			panic(cause)
		}
		for _, replica := range h.replicas {
			replica.stop()
		}
	}()
	ticker := time.NewTicker(h.getTickInterval()) // It drops ticks, so a pause of this process starts no election.
	defer ticker.Stop()
	for timerTask := (func())(nil); h.ctx.Err() == nil; {
		h.runIteration(timerTask)
		select {
		case <-h.inbox.wakeup:
			timerTask = nil
		case <-ticker.C:
			timerTask = h.tick
		case <-h.stallTimer.C:
			timerTask = h.checkStalledFollowers
		case <-h.ctx.Done():
		}
	}
}

// runIteration runs timerTask, if it is not nil, after the messages that have arrived.
func (h *Host) runIteration(timerTask func()) {
	h.completeWrites()
	h.inbox.runTasks()
	if timerTask != nil {
		timerTask()
	}
	h.processDirtyReplicas()
	if h.appendedPosition > h.flushedPosition {
		h.flushedPosition = h.appendedPosition
		h.log.Flush()
	}
	h.flushOutboxes()
}

func (h *Host) tick() {
	h.leaderTickCount++
	for _, replica := range h.replicas {
		if replica.leaderTerm != 0 {
			replica.tickDeferrals()
			replica.node.Tick() // It sends the heartbeats.
			replica.markDirty()
		}
	}
	if h.schedulerProbe.isDelayed() {
		return
	}
	h.tickCount++
	h.pauses.recordTick(time.Now())
	if h.logStatus.Durable < h.logStatus.End {
		h.stalledTickCount++
	}
	h.isDiskStalled.Store(h.logStatus.WriteError != nil || h.stalledTickCount > diskStallTicks)
	h.isDiskHung.Store(h.logStatus.WriteError == nil && h.stalledTickCount > diskStallTicks)
	for _, replica := range h.replicas {
		replica.group.applier.wakeIfQueued()
		replica.tick()
	}
	h.clearRollbackIfRejoined()
	if h.isDiskStalled.Load() {
		return
	}
	if h.tickCount%electionTicks == 0 && h.witness.hasUnsavedChanges() {
		h.saveHostRecord()
	}
	if h.tickCount%electionTicks == 0 || h.isCopyingForward {
		h.reclaimSegments()
	}
}

// isBacklogged reports whether the log must get no further entries from peers.
func (h *Host) isBacklogged() bool {
	return h.isDiskStalled.Load() || h.appendedPosition > h.logStatus.Durable+maxUnsyncedBytes
}

func (h *Host) appendRecord(segments ...[]byte) wal.Location {
	location := h.log.Append(segments...)
	h.appendedPosition = location.End()
	return location
}

func (h *Host) completeWrites() {
	status := h.log.GetStatus()
	if status.Durable != h.logStatus.Durable {
		h.stalledTickCount = 0
	}
	h.logStatus = status
	for len(h.pendingWrites) > 0 && h.pendingWrites[0].position <= status.Durable {
		write := h.pendingWrites[0]
		h.pendingWrites[0], h.pendingWrites = pendingWrite{}, h.pendingWrites[1:]
		if err := h.volatileStamp.setPosition(write.position); err != nil {
			h.options.Logger.Warn(
				"the stamp file could not be created, so the next start will wait for a missing voter",
				"error", err)
		}
		h.witness.durablePosition.Store(uint64(write.position))
		if write.onDurable != nil {
			write.onDurable()
		}
		if write.replica != nil {
			write.replica.deliverResponses(write.responses)
		}
	}
}

// runWhenDurable runs task on the loop once all records appended so far are durable.
func (h *Host) runWhenDurable(task func()) {
	h.pendingWrites = append(h.pendingWrites, pendingWrite{position: h.appendedPosition, onDurable: task})
}

func (h *Host) processDirtyReplicas() {
	for _, replica := range h.dirtyReplicas {
		replica.processReady()
		replica.isDirty = false
	}
	clear(h.dirtyReplicas)
	h.dirtyReplicas = h.dirtyReplicas[:0]
}

// routeMessage passes a message to its replica. A leader's first message creates a replica.
func (h *Host) routeMessage(from model.Peer, groupID GroupID, message *pb.Message) {
	store := h.stores[groupID]
	if store == nil || store.state.ReplicaID < message.GetTo() {
		if !isFromLeader(message) {
			return
		}
		if match := getHeartbeatMatch(message); match > 0 {
			h.fail(fmt.Errorf("%w: group=%d has no replica=%d, which acknowledged index=%d",
				ErrStaleDisk, groupID, message.GetTo(), match))
			return
		}
		if previous := h.replicas[groupID]; previous != nil {
			previous.remove(membership{})
		}
		h.startReplica(h.createStore(replicaState{Group: groupID, ReplicaID: message.GetTo(), Contact: from}))
	}
	if replica := h.replicas[groupID]; replica != nil && replica.store.state.ReplicaID == message.GetTo() {
		replica.receiveMessage(from, message)
	}
}
