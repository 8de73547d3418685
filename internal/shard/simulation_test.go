package shard

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
)

// storedBatch is an element of the model: a batch that took effect.
type storedBatch struct {
	testBatch
	sequence uint64
	index    uint64
}

type simulation struct {
	*fakeCluster
	t          *rapid.T
	now        int64
	sent       []testBatch
	attempts   map[*Batch]testBatch
	stored     []storedBatch
	faultCount int // Of the steps and faults during proposals.
	depth      int // Of the proposals that wait.
}

// TestShardMatchesModel runs random batches, retries, elections, lost proposals, restarts, flushes and spills, and
// checks every answer, and the rows and streams at every index, against a list of batches.
// Reproduce a failure with the printed -rapid.seed.
func TestShardMatchesModel(t *testing.T) {
	transport := rpctest.NewTransport(t, 1)
	rapid.Check(t, func(t *rapid.T) {
		s := &simulation{
			fakeCluster: newFakeCluster(t, transport, 1), t: t, now: testStartTime, attempts: map[*Batch]testBatch{},
		}
		s.onCommit, s.beforeCommit = s.recordCommit, s.interleave
		for range rapid.IntRange(20, 150).Draw(t, "stepCount") {
			s.step()
			for len(s.proposed) > 0 {
				s.commitNext()
			}
		}
		s.isStoreDown = false
		s.checkReplicas()
		s.leader.followCatalog()
		if err := s.leader.replica.flush(t.Context()); err != nil {
			t.Fatalf("final flush: %v", err)
		}
		s.checkParts()
	})
}

func (s *simulation) draw(limit int, label string) int {
	return rapid.IntRange(0, limit-1).Draw(s.t, label)
}

func (s *simulation) step() {
	s.now += int64(time.Second) + 1
	node := s.nodes[s.draw(3, "node")]
	switch action := rapid.SampledFrom([]string{
		"send", "retry", "flush", "send", "release", "retry", "send", "elect", "restart", "catch up", "restore",
		"spill", "store fault", "read", "pause",
	}).Draw(s.t, "action"); action {
	case "send":
		s.send(s.drawBatch())
	case "retry":
		if len(s.sent) > 0 {
			s.send(s.sent[s.draw(len(s.sent), "retried")])
		}
	case "flush": // Any replica can be a deposed leader that still flushes.
		if node.replica.flush(s.t.Context()) == nil {
			_ = node.replica.manager.batchIndex.MergeFiles(s.t.Context(), 0)
		}
	case "release":
		for _, node := range s.nodes[s.draw(3, "firstNode"):] {
			node.followCatalog()
			node.releaseFlushed()
		}
	case "elect":
		s.elect(node, s.draw(len(s.proposed)+1, "survivorCount"))
	case "restart":
		if node != s.leader {
			node.restart()
		}
	case "catch up":
		node.catchUp(uint64(s.draw(len(s.log)+1, "index")))
	case "restore":
		if node.appliedIndex < s.leader.snapshotIndex {
			node.restore(s.leader)
		}
	case "spill":
		beforeTime := s.now - int64(s.draw(10, "idleSeconds"))*int64(time.Second)
		spill := Spill{BeforeTime: beforeTime, BeforeTick: math.MaxInt32, IncludesDeclared: true}
		_, _ = s.leader.replica.proposeCommand(&Command{Spills: []Spill{spill}})
	case "store fault":
		s.isStoreDown = s.draw(4, "isStoreDown") == 3
	case "read":
		s.checkReplica(node)
	case "pause": // The index files become idle, so that they merge.
		s.applyCommand(catalog.Command{Seal: &catalog.SealCommand{Elapsed: partitionIdleTime}})
	}
}

// interleave runs other steps and Raft faults while a proposal is in flight.
func (s *simulation) interleave() {
	s.depth++
	defer func() { s.depth-- }()
	for s.depth < 4 && len(s.proposed) > 0 && s.draw(5, "interleave") >= 3 {
		s.faultCount++
		switch last := s.proposed[len(s.proposed)-1]; s.draw(8, "fault") {
		case 6: // Raft drops one proposal and keeps the later ones.
			first := s.proposed[0]
			first.isDone, first.err, s.proposed = true, model.Errorf(model.CodeUnavailable, "dropped"), s.proposed[1:]
		case 7: // The proposal reaches Raft only after its node has lost and regained the leadership.
			proposer := s.leader
			s.proposed = s.proposed[:len(s.proposed)-1]
			s.elect(s.nodes[s.draw(3, "interimLeader")], 0)
			if last.batch != nil {
				s.send(s.attempts[last.batch])
			}
			s.elect(proposer, 0)
			last.term = s.term
			s.proposed = append(s.proposed, last)
		default:
			s.step()
		}
	}
}

func (s *simulation) drawBatch() testBatch {
	batch := testBatch{body: fmt.Sprint("body-", s.draw(3, "body"))}
	batch.Stream = model.StreamKey{
		Tenant: testTenant, Source: fmt.Sprint("host-", s.draw(2, "source")), Session: fmt.Sprint(s.draw(2, "session")),
		Signal: model.Logs,
	}
	batch.DeliveryID, batch.IsClosed = uint64(len(s.sent)), s.draw(5, "isClosed") == 4
	switch s.draw(3, "idForm") {
	case 0:
		next := int(s.getStreams(uint64(len(s.log)), false)[batch.Stream].sequence) + 1
		batch.Sequence = uint64(max(1, next+rapid.SampledFrom([]int{0, 0, 1, 0, -1, -3}).Draw(s.t, "sequenceOffset")))
	case 1:
		batch.BatchID = fmt.Sprint("id-", s.draw(12, "batchID"))
	}
	for range s.draw(4, "recordCount") {
		batch.recordTimes = append(batch.recordTimes, rapid.SampledFrom([]int64{
			s.now, testStartTime + 1, testStartTime - int64(50*time.Hour) + 1, testStartTime - int64(3*time.Hour) + 1,
			testStartTime, 0,
		}).Draw(s.t, "recordTime"))
	}
	batch.IsDeclared = batch.Stream.Session == "1"
	if batch.IsDeclared {
		batch.Watermark = s.now - int64(s.draw(10, "watermarkLag"))*int64(time.Second)
	}
	s.sent = append(s.sent, batch)
	return batch
}

// findStored returns the stored batch that has the ID of batch, as the API defines it.
func (s *simulation) findStored(batch testBatch) (conflicting *storedBatch) {
	isDistinguishable := slices.ContainsFunc(batch.recordTimes, func(recordTime int64) bool {
		return recordTime%int64(time.Second) != 0
	})
	for index, other := range s.stored {
		var isMatch bool
		switch {
		case batch.Sequence != 0:
			isMatch = other.Stream == batch.Stream && other.sequence == batch.Sequence
		case other.Stream.Source != batch.Stream.Source || other.Sequence != 0 || other.BatchID != batch.BatchID:
		case batch.BatchID != "":
			isMatch = hasEqualPayload(batch, other.testBatch)
			if other.Stream == batch.Stream {
				conflicting = &s.stored[index]
			}
		case isDistinguishable:
			isMatch = hasEqualPayload(batch, other.testBatch)
		default:
			isMatch = len(batch.recordTimes) > 0 && other.DeliveryID == batch.DeliveryID
		}
		if isMatch {
			return &s.stored[index]
		}
	}
	return conflicting
}

func hasEqualPayload(a, b testBatch) bool {
	return slices.Equal(a.recordTimes, b.recordTimes) && (len(a.recordTimes) == 0 || a.body == b.body)
}

func (s *simulation) recordCommit(committedEntry *fakeEntry, receipt Receipt) {
	batch := s.attempts[committedEntry.batch]
	if previous := s.findStored(batch); previous != nil {
		s.t.Fatalf("batch %+v was stored at index=%d and again at index=%d",
			batch, previous.index, receipt.Position.Index)
	}
	expectedSequence := s.getStreams(receipt.Position.Index, false)[batch.Stream].sequence + 1
	if receipt.Sequence != expectedSequence || (batch.Sequence != 0 && batch.Sequence != expectedSequence) {
		s.t.Fatalf("batch %+v was stored as sequence=%d, expected %d", batch, receipt.Sequence, expectedSequence)
	}
	s.stored = append(s.stored, storedBatch{batch, receipt.Sequence, receipt.Position.Index})
}

func (s *simulation) send(source testBatch) {
	source.receiveTime = s.now
	batch := s.decodeBatch(source)
	s.attempts[batch] = source
	ctx := s.t.Context()
	if s.depth > 0 { // The batch can wait for an outer proposal, which commits only after this call.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*time.Millisecond)
		defer cancel()
	}
	logLength, hasFault := len(s.log), s.depth > 0 || s.isStoreDown
	faultCount := s.faultCount
	receipt, err := s.leader.replica.append(ctx, batch)
	wasProposed := batch.entry.term != 0
	storedBatch := s.findStored(source)
	isSameBatch := storedBatch != nil && hasEqualPayload(source, storedBatch.testBatch) &&
		storedBatch.Sequence == source.Sequence
	switch {
	case err == nil && storedBatch == nil:
		if !wasProposed || len(source.recordTimes) > 0 || len(s.log) == logLength {
			s.t.Fatalf("batch %+v was acknowledged but not stored", source)
		}
	case err == nil:
		if !isSameBatch || receipt.Sequence != storedBatch.sequence || receipt.Position.Index < storedBatch.index ||
			(receipt.IsDuplicate && wasProposed) {
			s.t.Fatalf("batch %+v got receipt=%+v, but the model has %+v", source, receipt, storedBatch)
		}
	case model.HasCode(err, model.CodeConflict):
		if storedBatch == nil || isSameBatch {
			s.t.Fatalf("batch %+v got error=%v, but the model has %+v", source, err, storedBatch)
		}
	case !model.AsError(err).IsRetryable():
		s.t.Fatalf("batch %+v got the permanent error=%v", source, err)
	case !hasFault && !wasProposed && model.AsError(err).ExpectedSequence != 0 && s.faultCount == faultCount:
		expectedSequence := s.getStreams(uint64(len(s.log)), false)[source.Stream].sequence + 1
		if source.Sequence <= expectedSequence || model.AsError(err).ExpectedSequence != expectedSequence {
			s.t.Fatalf("batch %+v got error=%v without a fault, expected sequence=%d", source, err, expectedSequence)
		}
	case !hasFault && !wasProposed && s.faultCount == faultCount:
		s.t.Fatalf("batch %+v got error=%v without a fault", source, err)
	}
}

type streamState struct {
	sequence   uint64
	watermark  int64
	newestTime int64
	isClosed   bool
}

// getStreams returns the model's streams at index. A spill keeps only the sequence number, which omitsSpilled drops
// too.
func (s *simulation) getStreams(index uint64, omitsSpilled bool) map[model.StreamKey]streamState {
	streams, receiveTimes := map[model.StreamKey]streamState{}, map[model.StreamKey]int64{}
	storedBatches := s.stored
	for position, committedEntry := range s.log[:index] {
		if len(storedBatches) > 0 && storedBatches[0].index == uint64(position+1) {
			batch, stream := storedBatches[0], streams[storedBatches[0].Stream]
			for _, recordTime := range batch.getStoredTimes() {
				stream.newestTime = max(stream.newestTime, recordTime)
			}
			stream.sequence, stream.isClosed, stream.watermark = batch.sequence, batch.IsClosed, max(stream.watermark,
				batch.Watermark)
			if !batch.IsDeclared {
				stream.watermark = stream.newestTime
			}
			streams[batch.Stream], receiveTimes[batch.Stream], storedBatches = stream,
				batch.receiveTime, storedBatches[1:]
		} else if decodedEntry, err := decodeEntry(committedEntry.data); err == nil &&
			decodedEntry.term == committedEntry.term {
			for key, receiveTime := range receiveTimes {
				command := decodedEntry.header.Command
				if command != nil && receiveTime < command.Spills[0].BeforeTime {
					streams[key] = streamState{sequence: streams[key].sequence}
					delete(receiveTimes, key)
				}
			}
		}
	}
	maps.DeleteFunc(streams, func(key model.StreamKey, _ streamState) bool {
		return omitsSpilled && receiveTimes[key] == 0
	})
	return streams
}

func (b *testBatch) getStoredTimes() []int64 {
	times := slices.Clone(b.recordTimes)
	for index := range times {
		if times[index] == 0 {
			times[index] = b.receiveTime
		}
	}
	return times
}

func (s *simulation) checkTable(history History, index uint64) {
	decodedHistory, err := DecodeHistory(history.Encode())
	if err != nil {
		s.t.Fatalf("DecodeHistory: %v", err)
	}
	actual := map[model.StreamKey]streamState{}
	for key, stream := range decodedHistory.Base.Advance(decodedHistory.Headers, index).Streams {
		actual[key] = streamState{stream.Sequence, stream.Watermark, stream.NewestRecordTime, stream.IsClosed}
	}
	if expected := s.getStreams(index, true); !maps.Equal(actual, expected) {
		s.t.Fatalf("streams at index=%d are %+v, expected %+v", index, actual, expected)
	}
}

func (s *simulation) checkRows(blocks []*block.Block, after, through uint64) {
	var actual, expected []string
	for _, rows := range blocks {
		for row, recordTime := range rows.GetTimes() {
			actual = append(actual,
				fmt.Sprintln(rows.FindColumn(block.ColumnLogIndex, block.Int).GetRowInt(row), recordTime,
					string(rows.FindColumn(block.ColumnBody, block.String).GetRowBytes(row))))
		}
	}
	for _, batch := range s.stored {
		for _, recordTime := range batch.getStoredTimes() {
			if after < batch.index && batch.index <= through {
				expected = append(expected, fmt.Sprintln(batch.index, recordTime, batch.body))
			}
		}
	}
	slices.Sort(actual)
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		s.t.Fatalf("rows of (%d, %d] are %q, expected %q", after, through, actual, expected)
	}
}

func (s *simulation) checkReplicas() {
	for _, node := range s.nodes {
		node.catchUp(uint64(len(s.log)))
		s.checkReplica(node)
	}
}

func (s *simulation) checkReplica(node *fakeNode) {
	through := node.appliedIndex - uint64(s.draw(int(node.appliedIndex-node.snapshotIndex)+1, "throughOffset"))
	after := max(node.snapshotIndex, 1) - 1 + uint64(s.draw(int(through-node.snapshotIndex)+1, "afterOffset"))
	manager := node.replica.manager
	history, err := manager.ReadHistory(s.t.Context(), model.LogPosition{Index: through})
	if err != nil {
		s.t.Fatalf("ReadHistory(index=%d): %v", through, err)
	}
	s.checkTable(history, through)
	ranges, err := manager.ReadLog(s.t.Context(), model.LogRange{After: after, Through: through},
		testTenant, model.Logs)
	isReleased := after < node.snapshotIndex
	if isReleased != model.HasCode(err, model.CodeMoved) || (!isReleased && err != nil) {
		s.t.Fatalf("ReadLog(after=%d) returned error=%v, with the log released through index=%d",
			after, err, node.snapshotIndex)
	} else if isReleased {
		return
	}
	var blocks []*block.Block
	for _, rows := range ranges {
		blocks = append(blocks, rows.Block.Slice(rows.FirstRow, rows.EndRow))
		if oldest := slices.Min(blocks[len(blocks)-1].GetTimes()); oldest < node.replica.oldestRecordTime {
			s.t.Fatalf("a row has time=%d, below the reported bound %d", oldest, node.replica.oldestRecordTime)
		}
	}
	s.checkRows(blocks, after, through)
}

func (s *simulation) checkParts() {
	var blocks []*block.Block
	for _, entry := range s.catalog.ListParts(func(entry *catalog.Part) bool { return entry.Kind == catalog.Flushed }) {
		reader, err := part.Open(s.t.Context(), part.MemorySource(s.files[entry.Locations[0].Copy]), entry.SizeBytes, 0)
		if err != nil {
			s.t.Fatalf("Open: %v", err)
		}
		for index := range reader.ListBlocks() {
			rows, err := reader.ReadBlock(s.t.Context(), index, nil)
			if err != nil {
				s.t.Fatalf("ReadBlock: %v", err)
			}
			blocks = append(blocks, rows)
		}
		section, err := reader.ReadSection(s.t.Context(), CoverageSection)
		if err != nil {
			s.t.Fatalf("ReadSection: %v", err)
		}
		history, err := DecodeHistory(section)
		if err != nil {
			s.t.Fatalf("DecodeHistory: %v", err)
		}
		s.checkTable(history, entry.Log.After+uint64(s.draw(int(entry.Log.Through-entry.Log.After)+1, "cutOffset")))
	}
	s.checkRows(blocks, 0, uint64(len(s.log)))
}
