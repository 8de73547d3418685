package shard

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// splitSimulation runs all shards on one node. Each has the simulated log of a fakeCluster.
type splitSimulation struct {
	*fakeNode // The catalog and the file store.
	t         *testing.T
	random    *rand.Rand
	manager   *Manager
	logs      []*fakeCluster

	sent          []*sentBatch
	attempts      map[*Batch]*sentBatch
	isInterleaved bool
}

type sentBatch struct {
	testBatch
	hash    uint64
	receipt *Receipt // Set once it is stored.
}

// TestSplitsMatchModel splits one shard into eight. Before each commit to a log or the catalog, it runs random batches,
// retries on outdated routes, spills, seals, lost proposals and restarts.
func TestSplitsMatchModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newSplitSimulation(t, seed)
			for len(s.logs) < 8 && !t.Failed() {
				s.runSteps(20)
				s.doubleShards()
			}
			for _, batch := range s.sent {
				if err := s.sendBatch(batch, s.state.LocateHash(batch.hash)); err != nil {
					t.Errorf("the last attempt of batch=%+v got error=%v", batch, err)
				}
			}
			s.sealAndCheck(1)
		})
	}
}

func newSplitSimulation(t *testing.T, seed uint64) *splitSimulation {
	s := &splitSimulation{
		fakeNode: newTestCluster(t).leader, t: t, random: rand.New(rand.NewPCG(seed, 0)), attempts: map[*Batch]*sentBatch{},
	}
	s.mustCommit(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
	s.manager = NewManager(Options{Transport: s.transport, Catalog: s, Store: s, Logger: slog.New(slog.DiscardHandler)})
	s.manager.gapTimeout = 0
	s.addLog()
	return s
}

func (s *splitSimulation) mustCommit(command catalog.Command) {
	if err := s.commitCommand(command); err != nil {
		s.t.Error(err)
	}
}

func (s *splitSimulation) addLog() {
	log := &fakeCluster{reporter: s.t, catalog: s.catalog, onCommit: s.recordCommit}
	log.nodes, log.beforeCommit = []*fakeNode{{fakeCluster: log}}, s.interleaveSteps
	s.logs = append(s.logs, log)
	s.restartShard(model.ShardID(len(s.logs) - 1))
}

// restartShard replaces the replica of a shard by one from its snapshot and log. Some of its proposals still commit.
func (s *splitSimulation) restartShard(id model.ShardID) {
	log := s.logs[id]
	node := &fakeNode{fakeCluster: log}
	if node.replica = s.manager.addReplica(id, node); log.leader != nil && log.leader.snapshot != nil {
		node.restore(log.leader)
	}
	log.elect(node, s.random.IntN(len(log.proposed)+1))
}

func (s *splitSimulation) doubleShards() {
	parentCount, placement := len(s.logs), map[model.ShardID][]model.NodeID{}
	s.mustCommit(catalog.Command{AddShards: &catalog.AddShardsCommand{ShardCount: 2 * parentCount}})
	for range parentCount {
		placement[model.ShardID(len(s.logs))] = []model.NodeID{1, 2, 3}
		s.addLog()
	}
	s.mustCommit(catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: placement}})
	s.sealAndCheck(1)
	for round, isDone := 0, false; !isDone && !s.t.Failed(); round++ {
		isDone = true
		for _, log := range s.logs {
			if r := log.leader.replica; r.needsSplit() {
				isDone = false
				if err := r.splitShard(s.t.Context()); round > 100 {
					s.t.Errorf("the split of shard=%d does not finish: %v", r.shard, err)
				}
			}
		}
	}
}

func (s *splitSimulation) CommitFlush(ctx context.Context, command catalog.FlushCommand) error {
	if s.interleaveSteps(); s.random.IntN(8) == 0 {
		return model.Errorf(model.CodeUnavailable, "injected catalog failure")
	}
	return s.fakeNode.CommitFlush(ctx, command)
}

func (s *splitSimulation) FinishSplit(ctx context.Context, command catalog.FinishSplitCommand) error {
	s.interleaveSteps()
	defer s.interleaveSteps()
	return s.fakeNode.FinishSplit(ctx, command)
}

func (s *splitSimulation) interleaveSteps() {
	if !s.isInterleaved {
		s.runSteps(s.random.IntN(5))
	}
}

func (s *splitSimulation) runSteps(count int) {
	s.isInterleaved = true
	defer func() { s.isInterleaved = false }()
	for range count {
		id := model.ShardID(s.random.IntN(len(s.logs)))
		switch r, action := s.logs[id].leader.replica, s.random.IntN(20); {
		case action < 12:
			batch := s.drawBatch()
			owners := s.state.ListOwners(batch.hash)
			if id = owners[s.random.IntN(len(owners))]; action < 8 || s.state.GetShard(id).IsPending() {
				id = s.state.LocateHash(batch.hash)
			}
			_ = s.sendBatch(batch, id) // sendBatch checks the error.
		case action < 16:
			s.sealAndCheck(0.5)
		case action < 17:
			s.restartShard(id)
		case action < 19:
			r.release(getFlushedIndex(s, id))
			_ = s.manager.batchIndex.MergeFiles(s.t.Context(), id)
		default:
			_, _ = r.commitCommand(s.t.Context(), &Command{Spills: []Spill{
				{Tenant: spilledTenant, BeforeTime: math.MaxInt64, BeforeTick: math.MaxInt32, IncludesDeclared: true},
			}})
		}
	}
}

const spilledTenant = "spilled"

// drawBatch returns an earlier batch, or a new one that is numbered, has an ID, has neither, or is spread.
func (s *splitSimulation) drawBatch() *sentBatch {
	if len(s.sent) > 0 && s.random.IntN(2) == 0 {
		return s.sent[s.random.IntN(len(s.sent))]
	}
	form, metadata := s.random.IntN(4), Metadata{Stream: testStream}
	if metadata.Stream.Source = fmt.Sprint("host-", form, "-", s.random.IntN(4)); s.random.IntN(3) == 0 {
		metadata.Stream.Tenant = spilledTenant
	}
	hash := HashSource(metadata.Stream.Tenant, metadata.Stream.Source, 1)
	switch form {
	case 0:
		metadata.Stream.Session = fmt.Sprint(len(s.sent) / 30)
		metadata.Sequence, metadata.IsDeclared, metadata.Watermark = 1, true, testStartTime
		for _, other := range s.sent {
			if other.hash == hash && other.receipt == nil {
				return other
			} else if other.Stream == metadata.Stream {
				metadata.Sequence++
			}
		}
	case 1:
		metadata.BatchID = fmt.Sprint(len(s.sent))
	case 2:
		metadata.Stream.Source, metadata.IsShared, hash = SelectSharedSource(0, 1), true, s.random.Uint64()
	}
	offset := time.Duration(len(s.sent)) * time.Second
	s.sent = append(s.sent, &sentBatch{testBatch: newTestBatch(metadata, "body", offset), hash: hash})
	return s.sent[len(s.sent)-1]
}

func (s *splitSimulation) sendBatch(source *sentBatch, id model.ShardID) error {
	batch, wasStored := s.decodeBatch(source.testBatch), source.receipt != nil
	s.attempts[batch] = source
	wasInterleaved := s.isInterleaved
	s.isInterleaved = true
	receipt, err := s.manager.Append(s.t.Context(), Route{Shard: id, Hash: source.hash}, func() (*Batch, error) { return batch, nil })
	if s.isInterleaved = wasInterleaved; source.IsShared {
		s.sealAndCheck(1) // A flush waits for the cut of a spread batch.
	}
	switch {
	case model.HasCode(err, codeFenced) || model.HasCode(err, model.CodeNotLeader):
	case err != nil || source.receipt == nil || receipt.IsDuplicate != wasStored || receipt.Sequence != source.receipt.Sequence:
		s.t.Errorf("batch=%+v got receipt=%+v error=%v in shard=%d, expected is_duplicate=%t", source, receipt, err, id, wasStored)
	}
	return err
}

func (s *splitSimulation) recordCommit(committedEntry *fakeEntry, receipt Receipt) {
	source := s.attempts[committedEntry.batch]
	if source.receipt != nil {
		s.t.Errorf("batch=%+v was stored at %v and again at %v", source, source.receipt.Position, receipt.Position)
	}
	source.receipt = &receipt
}

// sealAndCheck seals an epoch for which each shard has reported with reportProbability, and compares its streams with
// the batches within its cuts.
func (s *splitSimulation) sealAndCheck(reportProbability float64) {
	seal := &catalog.SealCommand{WallTime: testStartTime}
	for _, report := range s.manager.ReportShards() {
		if report.Leader = 1; s.random.Float64() < reportProbability {
			seal.Shards = append(seal.Shards, report)
		}
	}
	s.mustCommit(catalog.Command{Seal: seal})
	cuts, batchCounts := s.state.GetNewestEpoch().Cuts, map[model.StreamKey]uint64{}
	streams := s.readStreams(cuts)
	for _, batch := range s.sent {
		if receipt := batch.receipt; receipt != nil && !batch.IsShared && receipt.Position.Index <= cuts[receipt.Position.Shard] {
			batchCounts[batch.Stream]++
		}
	}
	for key, count := range batchCounts {
		stream := streams[key]
		if stream == nil && key.Tenant == spilledTenant {
			continue
		}
		if stream == nil || stream.Sequence != count || len(stream.Services) != 1 || !stream.IsDeclared && stream.Origins == nil {
			s.t.Errorf("cuts=%v have stream=%+v for key=%v, expected sequence=%d and its progress", cuts, stream, key, count)
			return
		}
		for _, other := range streams {
			if getSourceKey(other.Key) == getSourceKey(key) && other.Key.Session < key.Session && !stream.Supersedes(other) {
				s.t.Errorf("stream=%+v does not supersede %+v", stream, other)
			}
		}
	}
}

func (s *splitSimulation) readStreams(cuts model.Cuts) map[model.StreamKey]*Stream {
	streams := map[model.StreamKey]*Stream{}
	for id, cut := range cuts {
		node := &fakeNode{fakeCluster: s.logs[id]}
		node.replica = newReplica(s.manager, model.ShardID(id), node)
		node.catchUp(cut)
		for key, stream := range NewTable().Advance(node.replica.headers, cut).Streams {
			if other := streams[key]; other != nil && !stream.IsShared &&
				(other.Sequence != stream.Sequence || other.FirstIndex != stream.FirstIndex) {
				s.t.Errorf("cuts=%v have different copies of a stream: %+v and %+v", cuts, other, stream)
			}
			streams[key] = stream
		}
	}
	return streams
}

func TestFencedStreamsChangeOnlyInTheChild(t *testing.T) {
	childFence := Fence{model.FindHashRange(HashSource(testTenant, testStream.Source, 1), 2), 1}
	parentFence := Fence{model.HashRange{Index: 1 - childFence.Range.Index, Count: 2}, 1}
	parent := NewTable().Advance([]*Header{{Index: 1, Stream: testStream}, {Index: 2, Command: &Command{Fence: &parentFence}}}, 2)
	spill := &Command{Spills: []Spill{{BeforeTime: math.MaxInt64, BeforeTick: math.MaxInt32}}}
	for name, header := range map[string]*Header{
		"batch": {Stream: testStream}, "spill": {Command: spill},
		"retirement": {Command: &Command{Tenant: testTenant, RetiredSource: testStream.Source}},
	} {
		if logEntry := (entry{header: header, checkedIndex: 1}); logEntry.isEffective(0, parent) {
			t.Errorf("a %s that was proposed before the fence has an effect after it", name)
		}
	}
	handover := &Command{Handover: parent.buildHandovers(childFence, 0, 0)[0]}
	headers := []*Header{{Index: 1, Command: handover}, {Index: 2, Command: spill}, {Index: 3, Command: handover}}
	for index, expected := range []int{0, 1, 0, 0} {
		if count := len(NewTable().Advance(headers, uint64(index)).Streams); count != expected {
			t.Errorf("the child has stream_count=%d at index=%d, expected %d", count, index, expected)
		}
	}
}

func TestNoEpochHasAChildStreamWithoutItsBatches(t *testing.T) {
	s := newSplitSimulation(t, 0)
	s.runSteps(50)
	s.isInterleaved, s.logs[0].beforeCommit = true, func() { // It runs between the first flush and the fence.
		fence := s.logs[0].proposed
		s.logs[0].proposed, s.logs[0].beforeCommit = nil, nil
		for range 50 {
			if batch := s.drawBatch(); !batch.IsShared {
				_ = s.sendBatch(batch, 0) // sendBatch checks the error.
			}
		}
		s.logs[0].proposed, s.logs[0].beforeCommit = fence, func() { s.sealAndCheck(0) }
	}
	s.doubleShards()
}

func TestRecoveryWithoutAReplicaRestoresTheFence(t *testing.T) {
	s := newSplitSimulation(t, 0)
	s.doubleShards()
	s.manager.removeReplica(s.logs[0].leader.replica)
	table, err := decodeTable(s.manager.EncodeRecoverySnapshot(0, 1000))
	if expected := (model.HashRange{Count: 2}); err != nil || table.Fence.Range != expected {
		t.Errorf("table=%+v error=%v, expected range=%v", table, err, expected)
	}
}
