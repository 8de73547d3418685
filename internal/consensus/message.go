package consensus

import (
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wal"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	methodMessages = "consensus.messages"
	// maxEnvelopeBytes ends an envelope, which bounds the memory that one retained entry keeps reachable.
	maxEnvelopeBytes = 2 << 20
)

func isFromLeader(message *pb.Message) bool {
	return message.GetType() == pb.MsgApp || message.GetType() == pb.MsgHeartbeat || message.GetType() == pb.MsgSnap
}

// getHeartbeatMatch returns the index that the recipient has acknowledged to the leader. Raft does not use the Index
// of a heartbeat, so sendMessage stores it there.
func getHeartbeatMatch(message *pb.Message) uint64 {
	if message.GetType() != pb.MsgHeartbeat {
		return 0
	}
	return max(message.GetIndex(), message.GetCommit())
}

type outboxKey struct {
	peer model.Peer
	lane rpc.Lane
}

type appendTarget struct {
	replica   *replica
	replicaID uint64
}

// outbox accumulates one envelope: the messages of all groups for one peer and lane.
type outbox struct {
	key       outboxKey
	headers   []byte   // The encoding of the messages without the data of their entries.
	segments  [][]byte // The stamp with the size of headers, then headers, then the data of each entry.
	dataBytes int
	appends   []appendTarget
}

// envelopePrefixSegments is the number of elements of outbox.segments that precede the data of the entries.
const envelopePrefixSegments = 2

// getAppendLane keeps the commits of the catalog, which every pin and seal awaits, from queueing behind batches.
func (r *replica) getAppendLane() rpc.Lane {
	if r.group.id == undeferredGroup {
		return rpc.Control
	}
	return rpc.Log
}

func (r *replica) sendMessage(message *pb.Message) {
	remote, h := r.remotes[message.GetTo()], r.host
	if remote == nil {
		return
	}
	key := outboxKey{peer: remote.peer, lane: rpc.Control}
	switch message.GetType() {
	case pb.MsgApp, pb.MsgAppResp:
		key.lane = r.getAppendLane()
	case pb.MsgHeartbeat:
		if message.GetTerm() == r.leaderTerm {
			message.Context = r.encodeHeartbeatContext()
		}
		r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if replicaID == message.GetTo() && message.GetTerm() == r.leaderTerm {
				message.Index = new(progress.Match)
			}
		})
	default:
	}
	box := h.outboxes[key]
	if box == nil {
		box = &outbox{key: key, segments: make([][]byte, envelopePrefixSegments)}
		h.outboxes[key] = box
	}
	if len(box.headers) == 0 {
		h.filledOutboxes = append(h.filledOutboxes, box)
	}
	box.addMessage(r.group.id, message)
	if message.GetType() == pb.MsgApp {
		box.appends = append(box.appends, appendTarget{replica: r, replicaID: message.GetTo()})
	}
	if box.dataBytes >= maxEnvelopeBytes {
		h.flushOutbox(box)
	}
}

func (o *outbox) addMessage(group GroupID, m *pb.Message) {
	var reject uint64
	if m.GetReject() {
		reject = 1
	}
	o.headers = wire.AppendUvarints(o.headers, uint64(group), uint64(m.GetType()), m.GetFrom(), m.GetTo(), m.GetTerm(),
		m.GetLogTerm(), m.GetIndex(), m.GetCommit(), reject, m.GetRejectHint())
	o.headers = binary.AppendUvarint(wire.AppendBytes(o.headers, m.GetContext()), uint64(len(m.GetEntries())))
	for _, entry := range m.GetEntries() {
		o.headers = wire.AppendUvarints(o.headers, entry.GetTerm(), uint64(entry.GetType()),
			uint64(len(entry.GetData())))
		o.segments = append(o.segments, entry.GetData())
		o.dataBytes += len(entry.GetData())
	}
}

// getSegments returns the encoded envelope.
func (o *outbox) getSegments(sender stamp) [][]byte {
	o.segments[0] = wire.AppendUvarints(o.segments[0][:0], sender.BootNumber, sender.BootID, uint64(sender.Position),
		uint64(len(o.headers)))
	o.segments[1] = o.headers
	return o.segments
}

// flushOutboxes keeps the messages until the first fsync of this boot, before which the stamp has Position=0 and cannot
// be sent. A dropped vote would cost an election timeout. isDiskStalled bounds the wait, and thereby the memory.
func (h *Host) flushOutboxes() {
	if h.witness.getStamp().Position == 0 && !h.isDiskStalled.Load() {
		return
	}
	for _, box := range h.filledOutboxes {
		h.flushOutbox(box)
	}
	h.filledOutboxes = h.filledOutboxes[:0]
}

func (h *Host) flushOutbox(box *outbox) {
	sender := h.witness.getStamp()
	if len(box.headers) > 0 && sender.Position != 0 && h.ctx.Err() == nil &&
		h.options.Transport.Send(h.resolvePeer(box.key.peer), box.key.lane, methodMessages,
			box.getSegments(sender)...) != nil {
		for _, target := range box.appends {
			target.replica.node.ReportUnreachable(target.replicaID)
		}
	}
	box.headers, box.dataBytes = box.headers[:0], 0
	box.segments = slices.Delete(box.segments, envelopePrefixSegments, len(box.segments))
	box.appends = slices.Delete(box.appends, 0, len(box.appends))
}

// groupMessage holds a message and the values that its optional fields point to, in one allocation.
type groupMessage struct {
	group                                              GroupID
	message                                            pb.Message
	messageType                                        pb.MessageType
	from, to, term, logTerm, index, commit, rejectHint uint64
	reject                                             bool
}

// decodeEnvelope returns messages whose entries alias envelope.
func decodeEnvelope(envelope []byte) (stamp, []*groupMessage, error) {
	data := wire.NewReader(envelope)
	sender := stamp{
		BootNumber: data.ReadUvarint(), BootID: data.ReadUvarint(), Position: wal.Position(data.ReadUvarint()),
	}
	headers := wire.NewReader(data.ReadBytes())
	var messages []*groupMessage
	for len(headers.Remaining()) > 0 {
		f := &groupMessage{
			group: GroupID(headers.ReadUvarint()), messageType: pb.MessageType(headers.ReadUvarint()),
			from: headers.ReadUvarint(), to: headers.ReadUvarint(), term: headers.ReadUvarint(),
			logTerm: headers.ReadUvarint(), index: headers.ReadUvarint(), commit: headers.ReadUvarint(),
			reject: headers.ReadUvarint() != 0, rejectHint: headers.ReadUvarint(),
		}
		m := &f.message
		m.Type, m.From, m.To, m.Term, m.LogTerm, m.Index = &f.messageType, &f.from, &f.to, &f.term, &f.logTerm, &f.index
		m.Commit, m.Reject, m.RejectHint, m.Context = &f.commit, &f.reject, &f.rejectHint, headers.ReadBytes()
		m.Entries = make([]*pb.Entry, headers.ReadCount())
		for offset := range m.Entries {
			id := entryID{Term: headers.ReadUvarint(), Index: f.index + 1 + uint64(offset)}
			m.Entries[offset] = newEntry(id, pb.EntryType(headers.ReadUvarint()),
				data.ReadFixed(int(headers.ReadUvarint())))
		}
		messages = append(messages, f)
	}
	return sender, messages, errors.Join(headers.Err(), data.Err())
}

func (h *Host) handleEnvelope(from model.Peer, envelope []byte) {
	sender, messages, err := decodeEnvelope(envelope)
	if err != nil {
		h.options.Logger.Error("a peer sent malformed Raft messages", "node", from.ID, "error", err)
		return
	}
	isNewPeer := h.witness.getPeerStamp(from.ID) == stamp{}
	if !h.witness.recordStamp(from.ID, sender) {
		h.startVerification(from)
		if !isNewPeer { // A new peer has no earlier boot to contradict.
			return
		}
	}
	h.inbox.postMessages(func() {
		h.recordEnvelope(from.ID, sender.BootID)
		for _, inboundMessage := range messages {
			h.routeMessage(from, inboundMessage.group, &inboundMessage.message)
		}
	}, len(envelope))
	h.inbox.wake()
}
