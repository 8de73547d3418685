package consensus

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/admission"
)

// A leader that was paused or cut off does not know that it has a successor. Each heartbeat therefore carries the time
// of its sending as its context, which Raft returns in the response. The responses of a majority prove that no
// successor had been elected at that time.

const heartbeatContextBytes = 8

// ConfirmLeadership returns nil once this replica has applied every entry whose proposal succeeded before the call, on
// any node. It adds nothing to the log. The error is CodeNotLeader if the replica does not lead.
func (g *Group) ConfirmLeadership(ctx context.Context) error {
	const pollInterval = 5 * time.Millisecond
	calledAt := time.Now()
	if g.isHeartbeatPosted.CompareAndSwap(false, true) { // The periodic one would delay each call by up to 100 ms.
		g.host.inbox.post(g.replica.sendExtraHeartbeat)
	}
	for {
		g.mutex.Lock()
		if !g.status.IsLeader {
			defer g.mutex.Unlock()
			return g.createNotLeaderErrorLocked()
		}
		isConfirmed := g.status.ConfirmedAt.After(calledAt)
		g.mutex.Unlock()
		if isConfirmed {
			return nil
		}
		if err := admission.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func (r *replica) sendExtraHeartbeat() {
	r.group.isHeartbeatPosted.Store(false)
	if r.leaderTerm != 0 {
		r.step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// encodeHeartbeatContext returns the monotonic time since the election.
func (r *replica) encodeHeartbeatContext() []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(time.Since(r.electedAt)))
}

// recordHeartbeatResponse advances Status.ConfirmedAt. It removes the context, which Raft would take for a read.
func (r *replica) recordHeartbeatResponse(message *pb.Message) {
	encodedTime := message.GetContext()
	message.Context = nil
	if len(encodedTime) != heartbeatContextBytes || message.GetTerm() != r.leaderTerm {
		return
	}
	r.getRemote(message.GetFrom()).confirmedAt = r.electedAt.Add(time.Duration(binary.LittleEndian.Uint64(encodedTime)))
	times := make([]time.Time, 0, 8)
	for _, member := range r.membership.Members {
		switch {
		case member.IsLearner:
		case member.ReplicaID == r.store.state.ReplicaID:
			times = append(times, time.Now())
		default:
			times = append(times, r.getRemote(member.ReplicaID).confirmedAt)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	r.group.updateStatus(func(status *Status) {
		if len(times) > 0 && times[(len(times)-1)/2].After(status.ConfirmedAt) {
			status.ConfirmedAt = times[(len(times)-1)/2]
		}
	})
}
