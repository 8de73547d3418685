package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	bootstrapTerm = 1
	// minVoterCount keeps every committed entry on two nodes.
	minVoterCount     = 2
	commitSampleTicks = electionTicks / 2
)

type member struct {
	ReplicaID uint64
	Peer      model.Peer
	IsLearner bool
}

// membership is the complete configuration after one entry. Replica IDs ascend and are never reused.
type membership struct {
	Index           uint64
	Term            uint64
	LastReplicaID   uint64
	Members         []member
	FencedReplicaID uint64 `cbor:",omitempty"` // LastReplicaID at the last Recovery, or zero.
}

func (m membership) hasRemoved(replicaID uint64) bool {
	return replicaID <= m.LastReplicaID &&
		!slices.ContainsFunc(m.Members, func(other member) bool { return other.ReplicaID == replicaID })
}

func (m membership) listReplicaIDs(isLearner bool) (ids []uint64) {
	for _, member := range m.Members {
		if member.IsLearner == isLearner {
			ids = append(ids, member.ReplicaID)
		}
	}
	return ids
}

func (m membership) listPeers(isLearner bool) (peers []model.Peer) {
	for _, member := range m.Members {
		if member.IsLearner == isLearner {
			peers = append(peers, member.Peer)
		}
	}
	return peers
}

func (m membership) createConfState() *pb.ConfState {
	return pb.EnsureConfState(&pb.ConfState{Voters: m.listReplicaIDs(false), Learners: m.listReplicaIDs(true)})
}

// createChange returns the change that adds, promotes or removes target, and the resulting membership.
func (m membership) createChange(changeType pb.ConfChangeType, target member) (*pb.ConfChange, membership) {
	m.Members = slices.DeleteFunc(slices.Clone(m.Members), func(other member) bool {
		return other.ReplicaID == target.ReplicaID
	})
	if changeType != pb.ConfChangeRemoveNode {
		target.IsLearner = changeType == pb.ConfChangeAddLearnerNode
		m.Members = append(m.Members, target)
	}
	m.LastReplicaID = max(m.LastReplicaID, target.ReplicaID)
	return &pb.ConfChange{Type: &changeType, NodeId: &target.ReplicaID, Context: wire.Marshal(m)}, m
}

// createBootstrapEntries returns the first entries of a group, which every initial member writes identically.
func createBootstrapEntries(peers []model.Peer) []*pb.Entry {
	var current membership
	entries := make([]*pb.Entry, len(peers))
	for offset, peer := range peers {
		var change *pb.ConfChange
		index := uint64(offset + 1)
		change, current = current.createChange(pb.ConfChangeAddNode, member{ReplicaID: index, Peer: peer})
		entries[offset] = newMembershipEntry(entryID{Term: bootstrapTerm, Index: index}, change)
	}
	return entries
}

func newMembershipEntry(id entryID, change *pb.ConfChange) *pb.Entry {
	data, _ := proto.Marshal(change) // A ConfChange has no field that can be invalid.
	return newEntry(id, pb.EntryConfChange, data)
}

// mustDecodeMembershipEntry panics on malformed data, which has passed a checksum and so is a bug.
func mustDecodeMembershipEntry(entry *pb.Entry) (*pb.ConfChange, membership) {
	var change pb.ConfChange
	var newMembership membership
	err := proto.Unmarshal(entry.GetData(), &change)
	if err == nil {
		err = wire.Unmarshal(change.GetContext(), &newMembership)
	}
	if err != nil {
		panic(fmt.Errorf("decode the membership at index=%d: %w", entry.GetIndex(), err))
	}
	newMembership.Index, newMembership.Term = entry.GetIndex(), entry.GetTerm()
	return &change, newMembership
}

func containsNode(peers []model.Peer, id model.NodeID) bool {
	return slices.ContainsFunc(peers, func(peer model.Peer) bool { return peer.ID == id })
}

func (r *replica) setMembership(newMembership membership) {
	r.membership, r.payloadCheck = newMembership, nil
	r.resetPromptFollowers()
	r.clearHolders()
	for _, member := range newMembership.Members {
		if remote := r.getRemote(member.ReplicaID); remote.peer.ID == 0 {
			remote.peer = member.Peer
		}
	}
	r.getRemote(r.store.state.ReplicaID).peer = r.host.options.Transport.Self()
	for replicaID := range r.remotes {
		if newMembership.hasRemoved(replicaID) {
			delete(r.remotes, replicaID)
		}
	}
	r.group.updateStatus(func(status *Status) {
		status.Voters, status.Learners = newMembership.listPeers(false), newMembership.listPeers(true)
		r.group.lacksSecondVoter = newMembership.FencedReplicaID != 0 && len(status.Voters) < minVoterCount &&
			r.group.id != undeferredGroup // The catalog must register the nodes that can become its voters.
	})
}

// listCaughtUpNodes returns the leader and the members that respond and have the entries committed a second ago.
func (r *replica) listCaughtUpNodes() (nodes []model.NodeID) {
	requiredIndex := max(r.recentCommits[0], r.membership.Index)
	r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		remote := r.getRemote(replicaID)
		isResponding := remote.lastContactTick > 0 && r.host.tickCount-remote.lastContactTick < electionTicks/2
		if replicaID == r.store.state.ReplicaID ||
			(isResponding && progress.State == tracker.StateReplicate && progress.Match >= requiredIndex) {
			nodes = append(nodes, remote.peer.ID)
		}
	})
	return nodes
}

func (r *replica) tickLeader() {
	h, status := r.host, r.node.BasicStatus()
	if status.RaftState != raft.StateLeader {
		return
	}
	if h.tickCount%commitSampleTicks == 0 {
		r.recentCommits = [2]uint64{r.recentCommits[1], status.GetCommit()}
	}
	caughtUp := r.listCaughtUpNodes()
	if h.tickCount%holderChoiceTicks == 0 {
		r.chooseHolders()
	}
	holders := r.listPayloadHolders(caughtUp)
	r.group.updateStatus(func(groupStatus *Status) { groupStatus.CaughtUp, groupStatus.PayloadHolders = caughtUp, holders })
	if !h.hasDelayedProposals.Load() {
		r.stepProposals()
	}
	switch {
	case status.LeadTransferee != raft.None:
	case h.isShuttingDown || h.isDiskStalled.Load():
		r.yieldLeadership(nil)
	case len(r.desiredVoters) > 0 && r.store.getLatestMembership().Index <= status.Applied && r.group.Status().IsLeader:
		r.advanceMembership(caughtUp)
	}
}

func (r *replica) advanceMembership(caughtUp []model.NodeID) {
	changeType, target, exists := planMembershipChange(
		r.membership, r.desiredVoters, caughtUp, r.store.state.ReplicaID, r.host.isNodeLost)
	isRemoval := exists && changeType == pb.ConfChangeRemoveNode
	if !isRemoval {
		r.payloadCheck = nil
	}
	switch {
	case !exists:
	case target.ReplicaID == r.store.state.ReplicaID:
		r.yieldLeadership(r.desiredVoters)
	case isRemoval && !r.canRemoveMember(target):
	default:
		change, _ := r.membership.createChange(changeType, target)
		r.logger.Info("the leader proposes a membership change", "change", changeType, "node", target.Peer.ID,
			"replica", target.ReplicaID)
		_ = r.node.ProposeConfChange(change) // The next tick repeats a dropped proposal.
	}
}

// planMembershipChange returns the next step from current toward desiredVoters. A voter whose disk is lost leaves
// first, because it would raise the quorum of the enlarged group. Otherwise the number of voters never falls below that
// of desiredVoters, and a caught-up voter leaves only when all other voters are caught up.
func planMembershipChange(
	current membership, desiredVoters []model.Peer, caughtUp []model.NodeID, leaderID uint64,
	isNodeLost func(model.NodeID) bool,
) (_ pb.ConfChangeType, target member, exists bool) {
	voters := current.listPeers(false)
	hasSurplusVoter := len(voters) > max(len(desiredVoters), minVoterCount)
	areVotersCaughtUp := !slices.ContainsFunc(voters, func(voter model.Peer) bool {
		return !slices.Contains(caughtUp, voter.ID)
	})
	for _, member := range current.Members {
		isDesired, isCaughtUp := containsNode(desiredVoters, member.Peer.ID), slices.Contains(caughtUp, member.Peer.ID)
		if !isDesired && member.ReplicaID != leaderID && len(voters) > minVoterCount && !isCaughtUp &&
			isNodeLost(member.Peer.ID) {
			return pb.ConfChangeRemoveNode, member, true
		}
		if isDesired || (!member.IsLearner && (!hasSurplusVoter || (isCaughtUp && !areVotersCaughtUp))) {
			continue
		}
		target, exists = member, true
		if member.ReplicaID != leaderID {
			break
		}
	}
	if exists {
		return pb.ConfChangeRemoveNode, target, true
	}
	for _, member := range current.Members {
		if member.IsLearner && slices.Contains(caughtUp, member.Peer.ID) {
			return pb.ConfChangeAddNode, member, true
		}
	}
	for _, peer := range desiredVoters {
		if !containsNode(voters, peer.ID) && !containsNode(current.listPeers(true), peer.ID) {
			return pb.ConfChangeAddLearnerNode, member{ReplicaID: current.LastReplicaID + 1, Peer: peer}, true
		}
	}
	return 0, member{}, false
}
