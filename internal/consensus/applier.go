package consensus

import (
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"
)

// StateMachine is the replicated state of one replica. One goroutine calls its methods, in order. They may call
// any method of the Group. A slow method delays only the applies of its own group.
type StateMachine interface {
	// Apply is called for every committed index, in order; after a restart, again from the last Compact.
	// data is nil for Raft's own entries, is immutable, and may be retained. local is the value given to Propose
	// if this replica proposed the entry in its current leadership, else nil. Proposal.Wait returns the result.
	// data can be header-only. See PayloadCodec.
	Apply(index, term uint64, data []byte, local any) any
	// Restore replaces the state with a snapshot that some replica gave to Compact. A new group starts empty,
	// without Restore.
	Restore(index uint64, snapshot []byte)
	// OnLeadershipChange reports true once all entries of earlier terms are applied, and false when that
	// leadership ends.
	OnLeadershipChange(isLeader bool, term uint64)
	// Close is the last call. The host is closing or the replica was removed.
	Close()
}

// eagerApplyResponseBytes is the size of applied entries above which Raft may be waiting for the response.
const eagerApplyResponseBytes = 256 << 10

// applier runs a StateMachine. Raft limits the entries in its queue to maxApplyingBytes.
type applier struct {
	group   *Group
	queue   inbox
	started chan struct{} // Closed once the state machine exists.
	stopped chan struct{} // Closed after Close.

	queuedBytes int // Of the entries queued since the last wakeup. Only the loop uses it.

	// Only the goroutine of the applier uses these.
	machine    StateMachine
	isLeader   bool
	isStopping bool
}

// startApplier creates the state machine after that of the previous replica of the group, if any, has closed.
func startApplier(group *Group, previous *applier, goroutines *sync.WaitGroup) {
	a := &applier{
		group: group, queue: inbox{wakeup: make(chan struct{}, 1)}, started: make(chan struct{}),
		stopped: make(chan struct{}),
	}
	group.applier = a
	goroutines.Go(func() {
		defer close(a.stopped)
		if previous != nil {
			<-previous.stopped
		}
		a.machine = group.host.options.NewStateMachine(group)
		close(a.started)
		for !a.isStopping {
			<-a.queue.wakeup
			a.queue.runTasks()
		}
		a.machine.Close()
	})
}

// queueEntries applies the entries of a MsgStorageApply. proposals belong to its last entries that have user data.
func (a *applier) queueEntries(message *pb.Message, proposals []*Proposal, leaderTerm uint64) {
	a.queue.postLazily(func() {
		group, appliedBytes := a.group, 0
		for _, entry := range message.GetEntries() {
			var proposal *Proposal
			var local any
			data, isOwnTerm := getUserData(entry), entry.GetTerm() == leaderTerm
			if isOwnTerm && data != nil {
				proposal, proposals = proposals[0], proposals[1:]
				local = proposal.local
			}
			result := a.machine.Apply(entry.GetIndex(), entry.GetTerm(), data, local)
			group.appliedIndex.Store(entry.GetIndex())
			if proposal != nil {
				group.completeProposal(proposal, result, nil)
			}
			if isOwnTerm && !a.isLeader {
				a.beginLeadership(leaderTerm)
			}
			appliedBytes += len(data)
		}
		responses := message.GetResponses()
		group.host.inbox.postLazily(func() { group.replica.deliverResponses(responses) })
		if appliedBytes >= eagerApplyResponseBytes {
			group.host.inbox.wake()
		}
	})
	for _, entry := range message.GetEntries() {
		a.queuedBytes += len(entry.GetData()) + 1
	}
	// No acknowledgement waits for the applies of a follower (leaderTerm=0), so they run once per tick.
	if leaderTerm != 0 || a.group.id == undeferredGroup || a.queuedBytes >= eagerApplyResponseBytes {
		a.wakeIfQueued()
	}
}

func (a *applier) wakeIfQueued() {
	if a.queuedBytes > 0 {
		a.queuedBytes = 0
		a.queue.wake()
	}
}

func (a *applier) beginLeadership(term uint64) {
	a.group.updateStatus(func(status *Status) {
		a.isLeader = a.group.leaderTerm == term
		status.IsLeader = a.isLeader
	})
	if a.isLeader {
		a.machine.OnLeadershipChange(true, term)
	}
}

// queueLeadershipEnd fails proposals after the entries that are already queued.
func (a *applier) queueLeadershipEnd(term uint64, proposals []*Proposal, err error) {
	a.queue.post(func() {
		if a.isLeader {
			a.isLeader = false
			a.machine.OnLeadershipChange(false, term)
		}
		for _, proposal := range proposals {
			a.group.completeProposal(proposal, nil, err)
		}
	})
}

func (a *applier) queueRestore(index uint64, snapshot []byte) {
	a.queue.post(func() {
		a.machine.Restore(index, snapshot)
		a.group.appliedIndex.Store(index)
	})
}

func (a *applier) queueStop() { a.queue.post(func() { a.isStopping = true }) }
