package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wal"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	methodSnapshot             = "consensus.snapshot"
	snapshotSuffix             = ".snapshot"
	maxConcurrentSnapshotSends = 4
	snapshotRetryInterval      = time.Second
	// snapshotSyncBytes bounds the bytes of a snapshot that an fsync of the log can find ahead of it in the disk's
	// queue.
	snapshotSyncBytes = 4 << 20
)

// snapshotMetadata describes a snapshot. Its data is a file of its own, so that a large one delays no group commit.
type snapshotMetadata struct {
	Index      uint64
	Term       uint64
	Membership membership
	FileID     uint64 // Random. Zero if there is no snapshot.
	Checksum   uint64
	// TermStarts is listTermStarts(Index). Releases before 0.4.0 drop it.
	TermStarts []entryID `cbor:",omitempty"`
}

func (m snapshotMetadata) createRaftSnapshot() *pb.Snapshot {
	return &pb.Snapshot{
		Metadata: &pb.SnapshotMetadata{Index: &m.Index, Term: &m.Term, ConfState: m.Membership.createConfState()},
	}
}

// snapshotHeader precedes the data in a methodSnapshot request.
type snapshotHeader struct {
	Stamp          stamp
	Group          GroupID
	From, To, Term uint64
	Metadata       snapshotMetadata
}

type incomingSnapshot struct {
	metadata snapshotMetadata
	data     []byte
}

type compaction struct {
	index uint64
	data  []byte
}

func formatSnapshotName(fileID uint64) string { return fmt.Sprintf("%016x%s", fileID, snapshotSuffix) }

func (h *Host) writeSnapshotFile(data []byte) (fileID uint64, err error) {
	fileID = rand.Uint64() | 1
	file, err := h.options.FileSystem.OpenFile(formatSnapshotName(fileID))
	if err != nil {
		return 0, err
	}
	for offset := 0; offset < len(data) && err == nil; offset += snapshotSyncBytes {
		_, err = file.WriteAt(data[offset:min(offset+snapshotSyncBytes, len(data))], int64(offset))
		if err == nil {
			err = file.Sync()
		}
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = h.options.FileSystem.SyncDirectory()
	}
	if err != nil {
		h.removeSnapshotFile(fileID)
	}
	return fileID, err
}

// readSnapshotFile reads, verifies and closes file.
func readSnapshotFile(file wal.File, metadata snapshotMetadata) ([]byte, error) {
	data, err := wal.ReadFile(file)
	err = errors.Join(err, file.Close())
	if err == nil && xxh3.Hash(data) != metadata.Checksum {
		err = fmt.Errorf("%w: invalid checksum of file=%s", wal.ErrCorrupt, formatSnapshotName(metadata.FileID))
	}
	return data, err
}

// removeSnapshotFile removes a file in the background. After a failure, the next Open removes it.
func (h *Host) removeSnapshotFile(fileID uint64) {
	if fileID != 0 {
		h.startTask(func() { _ = h.options.FileSystem.Remove(formatSnapshotName(fileID)) })
	}
}

// recoverSnapshotFiles reads the snapshot of each store and removes the other snapshot files.
func (h *Host) recoverSnapshotFiles() error {
	fileSystem, isReferenced := h.options.FileSystem, map[string]bool{}
	for _, store := range h.stores {
		if snapshot := store.state.Snapshot; snapshot.FileID != 0 {
			isReferenced[formatSnapshotName(snapshot.FileID)] = true
			file, err := fileSystem.OpenFile(formatSnapshotName(snapshot.FileID))
			if err != nil {
				return err
			}
			store.recoveredSnapshot, err = readSnapshotFile(file, snapshot)
			if err != nil {
				return err
			}
		}
	}
	names, err := fileSystem.ListFiles()
	for _, name := range names {
		if strings.HasSuffix(name, snapshotSuffix) && !isReferenced[name] {
			err = errors.Join(err, fileSystem.Remove(name))
		}
	}
	return err
}

// Compact records the state as of an applied index and permits truncation of the log through it. It does not block,
// and snapshot must not be modified afterwards.
func (g *Group) Compact(index uint64, snapshot []byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous := g.pendingCompaction
	if index <= g.status.SnapshotIndex || (previous != nil && index <= previous.index) {
		return
	}
	g.pendingCompaction = (&compaction{index: index, data: snapshot})
	if previous == nil {
		g.host.startTask(g.runCompactions)
	}
}

func (g *Group) runCompactions() {
	h := g.host
	for isDone := false; !isDone; {
		g.mutex.Lock()
		request := g.pendingCompaction
		g.mutex.Unlock()
		fileID, err := h.writeSnapshotFile(request.data)
		if err != nil {
			h.options.Logger.Warn("the snapshot could not be written",
				"group", g.id, "index", request.index, "error", err)
			isDone = admission.Sleep(h.ctx, snapshotRetryInterval) != nil
			continue
		}
		metadata := snapshotMetadata{Index: request.index, FileID: fileID, Checksum: xxh3.Hash(request.data)}
		h.inbox.post(func() { g.replica.compactLog(metadata) })
		g.mutex.Lock()
		isDone = g.pendingCompaction == request
		if isDone {
			g.pendingCompaction = nil
		}
		g.mutex.Unlock()
	}
}

// compactLog completes metadata from the log and truncates the log through it.
func (r *replica) compactLog(metadata snapshotMetadata) {
	r.processReady()
	if r.isStopped || metadata.Index < r.store.firstIndex || metadata.Index > r.store.evictedIndex {
		r.host.removeSnapshotFile(metadata.FileID)
		return
	}
	metadata.Term, _ = r.store.Term(metadata.Index) // The index is in range.
	metadata.Membership = r.store.getMembership(metadata.Index)
	metadata.TermStarts = r.store.listTermStarts(metadata.Index)
	r.store.replaceSnapshot(metadata, true)
	r.group.updateStatus(func(status *Status) { status.SnapshotIndex = metadata.Index })
}

func (r *replica) sendSnapshot(message *pb.Message) {
	h, to := r.host, r.host.resolvePeer(r.getRemote(message.GetTo()).peer)
	header := snapshotHeader{
		Stamp: h.witness.getStamp(), Group: r.group.id,
		From: message.GetFrom(), To: message.GetTo(), Term: message.GetTerm(), Metadata: r.store.state.Snapshot,
	}
	// The loop opens the file, because a later compaction can remove it.
	file, err := h.options.FileSystem.OpenFile(formatSnapshotName(header.Metadata.FileID))
	h.goroutines.Go(func() {
		if err == nil {
			err = h.transferSnapshot(to, header, file)
		}
		status := raft.SnapshotFinish
		if err != nil {
			status = raft.SnapshotFailure
			r.logger.Warn("the snapshot could not be sent", "node", to.ID, "error", err)
		}
		h.inbox.post(func() {
			r.node.ReportSnapshot(header.To, status)
			r.markDirty()
		})
	})
}

func (h *Host) transferSnapshot(to model.Peer, header snapshotHeader, file wal.File) error {
	h.snapshotSlots <- struct{}{}
	defer func() { <-h.snapshotSlots }()
	data, err := readSnapshotFile(file, header.Metadata)
	if isCorruption(err) { // VerifyFiles reports it, and another voter has a snapshot of its own.
		h.inbox.post(func() {
			if r := h.replicas[header.Group]; r != nil && r.leaderTerm != 0 {
				r.yieldLeadership(nil)
			}
		})
		return err
	}
	if err != nil {
		h.fail(err)
		return err
	}
	h.metrics.sentSnapshots.Inc()
	_, err = h.options.Transport.Call(h.ctx, to, rpc.Bulk, methodSnapshot,
		append(wire.AppendBytes(nil, wire.Marshal(header)), data...))
	return err
}

func (h *Host) handleSnapshot(ctx context.Context, from model.Peer, request []byte) ([]byte, error) {
	var header snapshotHeader
	reader := wire.NewReader(request)
	err := wire.Unmarshal(reader.ReadBytes(), &header)
	if err == nil {
		err = h.verifyPeer(ctx, from, header.Stamp)
	}
	if err != nil {
		return nil, err
	}
	snapshot := &incomingSnapshot{metadata: header.Metadata, data: reader.Remaining()}
	snapshot.metadata.FileID, err = h.writeSnapshotFile(snapshot.data)
	if err != nil {
		return nil, err
	}
	raftSnapshot := snapshot.metadata.createRaftSnapshot()
	if header.To > snapshot.metadata.Membership.LastReplicaID {
		// Raft refuses a snapshot that predates the replica. The entry that adds this learner follows and changes
		// nothing.
		raftSnapshot.Metadata.ConfState.Learners = append(raftSnapshot.Metadata.ConfState.Learners, header.To)
	}
	_, err = callOnLoop(ctx, h, func() struct{} {
		if replica := h.replicas[header.Group]; replica != nil {
			replica.incomingSnapshot = snapshot
			h.routeMessage(from, header.Group, &pb.Message{
				Type: pb.MsgSnap.Enum(), From: &header.From, To: &header.To, Term: &header.Term, Snapshot: raftSnapshot,
			})
			replica.processReady()
			replica.incomingSnapshot = nil
		}
		if store := h.stores[header.Group]; store == nil || store.state.Snapshot.FileID != snapshot.metadata.FileID {
			h.removeSnapshotFile(snapshot.metadata.FileID)
		}
		return struct{}{}
	})
	return nil, err
}

// installIncomingSnapshot replaces the log with the snapshot that Raft accepted. The result restores the state
// machine, and must run once that is durable.
func (r *replica) installIncomingSnapshot() func() {
	snapshot := r.incomingSnapshot
	index := snapshot.metadata.Index
	r.store.replaceSnapshot(snapshot.metadata, false)
	r.setMembership(snapshot.metadata.Membership)
	r.group.commitIndex.Store(index)
	r.group.updateStatus(func(status *Status) { status.SnapshotIndex = index })
	r.logger.Info("the replica received a snapshot", "index", index, "size_bytes", len(snapshot.data))
	return func() {
		if !r.isStopped {
			r.group.applier.queueRestore(index, snapshot.data)
		}
	}
}
