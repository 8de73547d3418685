package shard

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard/batchindex"
)

var testStream = model.StreamKey{Tenant: testTenant, Source: "host-1", Signal: model.Logs}

func newTestCluster(t *testing.T) *fakeCluster {
	return newFakeCluster(t, rpctest.NewTransport(t, 1), 1)
}

func newTestBatch(metadata Metadata, body string, offsets ...time.Duration) testBatch {
	if metadata.Stream == (model.StreamKey{}) {
		metadata.Stream = testStream
	}
	batch := testBatch{Metadata: metadata, body: body, receiveTime: testStartTime + int64(time.Hour)}
	for _, offset := range offsets {
		batch.recordTimes = append(batch.recordTimes, testStartTime+int64(offset)+1)
	}
	return batch
}

func (c *fakeCluster) send(t *testing.T, batch testBatch) (Receipt, error) {
	return c.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) { return c.decodeBatch(batch), nil })
}

func (c *fakeCluster) mustSend(t *testing.T, batch testBatch) Receipt {
	t.Helper()
	receipt, err := c.send(t, batch)
	if err != nil {
		t.Fatalf("Append(%+v): %v", batch, err)
	}
	return receipt
}

func (c *fakeCluster) flushAndRelease(t *testing.T) {
	t.Helper()
	if err := c.leader.replica.flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := c.leader.replica.manager.batchIndex.MergeFiles(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	c.leader.releaseFlushed()
}

// replaceLeader elects a node that has only the leader's Raft snapshot and empty caches.
func (c *fakeCluster) replaceLeader() {
	c.nodes[1].restore(c.leader)
	c.elect(c.nodes[1], 0)
}

func TestRetriesAreRecognizedAfterMergesAndFailover(t *testing.T) {
	const flushCount = 70
	forms := map[string]func(number int) Metadata{
		"sequence":     func(number int) Metadata { return Metadata{Sequence: uint64(number + 1)} },
		"opaque ID":    func(number int) Metadata { return Metadata{BatchID: fmt.Sprint(number)} },
		"payload hash": func(int) Metadata { return Metadata{} },
	}
	for name, getMetadata := range forms {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			getBatch := func(number int) testBatch {
				return newTestBatch(getMetadata(number), "body", time.Duration(number)*time.Second)
			}
			for number := range flushCount {
				cluster.mustSend(t, getBatch(number))
				cluster.flushAndRelease(t)
			}
			if cluster.fileReadCount != 0 {
				t.Errorf("new batches caused %d file reads, expected 0", cluster.fileReadCount)
			}
			if files := cluster.catalog.ListBatchIndexes(0, model.AllTime); len(files) >= 2*mergeFanIn {
				t.Errorf("%d flushes left %d index files, expected fewer than %d", flushCount, len(files), 2*mergeFanIn)
			}
			cluster.replaceLeader()
			for number := range flushCount {
				retry := getBatch(number)
				retry.receiveTime += int64(300 * 24 * time.Hour)
				if receipt := cluster.mustSend(t, retry); !receipt.IsDuplicate || receipt.Sequence != uint64(number+1) {
					t.Fatalf("retry of batch %d got %+v, expected a duplicate of sequence=%d",
						number, receipt, number+1)
				}
			}
		})
	}
}

func TestUnreadableIndexRefusesOnlyPossibleRetries(t *testing.T) {
	cluster := newTestCluster(t)
	first := newTestBatch(Metadata{}, "body", 0)
	cluster.mustSend(t, first)
	cluster.flushAndRelease(t)
	cluster.replaceLeader()
	cluster.isStoreDown = true
	if _, err := cluster.send(t, first); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("retry got error=%v, expected code=%s", err, model.CodeUnavailable)
	}
	cluster.mustSend(t, newTestBatch(Metadata{}, "body", time.Second))
}

func TestHeartbeatRetryWithAnotherWatermarkIsDuplicate(t *testing.T) {
	cluster := newTestCluster(t)
	heartbeat := newTestBatch(Metadata{Sequence: 1, IsDeclared: true, Watermark: testStartTime + int64(time.Hour)}, "")
	cluster.mustSend(t, heartbeat)
	cluster.flushAndRelease(t)
	heartbeat.Watermark += int64(time.Minute)
	if receipt := cluster.mustSend(t, heartbeat); !receipt.IsDuplicate {
		t.Errorf("retry got %+v, expected a duplicate", receipt)
	}
}

func TestWatermarks(t *testing.T) {
	declare := func(offset time.Duration) Metadata {
		return Metadata{IsDeclared: true, Watermark: testStartTime + int64(offset) + 1}
	}
	testCases := []struct {
		name               string
		batches            []testBatch
		expectedWatermark  time.Duration
		expectedIsDeclared bool
		expectedLateCount  uint64
	}{
		{"estimate is the newest record", []testBatch{newTestBatch(Metadata{}, "a", 9, 3)}, 9, false, 0},
		{"estimate never moves back",
			[]testBatch{newTestBatch(Metadata{}, "a", 9), newTestBatch(Metadata{}, "b", 2, 9)}, 9, false, 1},
		{"estimate stops at the receive time", []testBatch{newTestBatch(Metadata{}, "a", 2*time.Hour)},
			time.Hour - 1, false, 0},
		{"declaration never moves back",
			[]testBatch{newTestBatch(declare(9), ""), newTestBatch(declare(4), "a", 5, 8, 9)}, 9, true, 2},
		{"declared stream is not estimated",
			[]testBatch{newTestBatch(declare(4), ""), newTestBatch(Metadata{}, "a", 9)}, 4, true, 0},
		{"own watermark makes no record late", []testBatch{newTestBatch(declare(9), "a", 1, 2)}, 9, true, 0},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			cluster := newTestCluster(t)
			for _, batch := range testCase.batches {
				cluster.mustSend(t, batch)
			}
			stream := cluster.leader.replica.table.Streams[testStream]
			watermark := time.Duration(stream.Watermark - testStartTime - 1)
			if watermark != testCase.expectedWatermark || stream.IsDeclared != testCase.expectedIsDeclared ||
				stream.LateCount != testCase.expectedLateCount {
				t.Errorf("stream has watermark=%s is_declared=%t late_count=%d, expected %+v",
					watermark, stream.IsDeclared, stream.LateCount, testCase)
			}
		})
	}
}

func TestStreamLimitIsPerTenant(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.leader.replica.manager.options.MaxStreamsPerTenant = 1
	cluster.mustSend(t, newTestBatch(Metadata{}, "a", 0))
	second := newTestBatch(Metadata{}, "b", 0)
	second.Stream.Session = "second"
	if _, err := cluster.send(t, second); !model.HasCode(err, model.CodeRateLimited) {
		t.Errorf("second stream got error=%v, expected code=%s", err, model.CodeRateLimited)
	}
	second.Stream.Tenant = "other"
	cluster.mustSend(t, second)
	cluster.mustSend(t, newTestBatch(Metadata{}, "c", 1))
}

func TestFlushSchedule(t *testing.T) {
	testCases := []struct {
		name        string
		configure   func(*Options)
		elapsed     time.Duration
		expectedDue int
	}{
		{"young and small", func(*Options) {}, 22 * time.Second, 0},
		{"old", func(*Options) {}, 38 * time.Second, 1},
		{"large", func(options *Options) { options.FlushBytes = 1 }, 0, 1},
		{"node memory", func(options *Options) { options.MemtableBytes = 3 }, 0, 1},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			cluster := newTestCluster(t)
			manager, now := cluster.leader.replica.manager, time.Now()
			testCase.configure(&manager.options)
			if due := manager.maintainReplicas(now.Add(-time.Hour)); len(due) != 0 {
				t.Fatal("a shard without batches is due to flush")
			}
			cluster.mustSend(t, newTestBatch(Metadata{}, "a", 0))
			manager.maintainReplicas(now)
			if due := manager.maintainReplicas(now.Add(testCase.elapsed)); len(due) != testCase.expectedDue {
				t.Errorf("%d shards are due, expected %d", len(due), testCase.expectedDue)
			}
			if manager.GetBacklog().BytesByTenant[testTenant] == 0 {
				t.Error("the backlog omits the unflushed rows")
			}
			cluster.flushAndRelease(t)
			if manager.maintainReplicas(now); manager.GetBacklog().TotalBytes != 0 ||
				manager.ReportShards()[0].OldestUnflushed != math.MaxInt64 {
				t.Errorf("after the flush, backlog=%+v and reports=%+v", manager.GetBacklog(), manager.ReportShards())
			}
		})
	}
}

func TestConcurrentFollowerReadsDecodeEachEntryOnce(t *testing.T) {
	const batchCount = 200
	cluster := newTestCluster(t)
	for number := range batchCount {
		cluster.mustSend(t, newTestBatch(Metadata{}, "a", time.Duration(number)))
	}
	follower := cluster.nodes[1]
	var readers sync.WaitGroup
	for through := uint64(1); through <= batchCount+1; through += 10 {
		readers.Go(func() {
			ranges, err := follower.replica.manager.ReadLog(t.Context(), model.LogRange{Through: through},
				testTenant, model.Logs)
			rowCount := 0
			for _, rows := range ranges {
				rowCount += rows.EndRow - rows.FirstRow
			}
			if err != nil || rowCount != int(through-1) {
				t.Errorf("ReadLog(through=%d) returned %d rows and error=%v, expected %d rows",
					through, rowCount, err, through-1)
			}
		})
	}
	follower.catchUp(uint64(len(cluster.log)))
	readers.Wait()
}

func newTestEntry() entry {
	header := &Header{
		Stream: model.StreamKey{Tenant: "t", Source: "s", Session: "x", Signal: model.Traces}, Sequence: 7,
		BaseSequence: 5, ReceiveTime: 900,
		Watermark: -3, IsDeclared: true, IsShared: true, Times: model.TimeRange{Start: 10, End: 20}, Delivery: 12,
		IndexTime: math.MaxInt64,
		LateCount: 2, Services: []string{"a", "b"}, Origins: []byte("\x01a\x00"),
	}
	return entry{term: 3, checkedIndex: 8, header: header, contentKey: batchindex.Key{
		1,
	}, idKey: batchindex.Key{2}, payload: Payload{
		Body: []byte("body"), Encoding: otlp.EncodingZstd,
		Options: otlp.Options{
			Format: otlp.FormatRemoteWrite2, Signal: model.Traces, Tenant: "t", Source: "s", ReceiveTime: 900,
			MinTime: 1, MaxTime: 1000,
			Limits: otlp.Limits{MaxAttributeCount: 4, MaxNestingDepth: 6}, Version: 1,
		},
	}}
}

func TestEntryRecordsEveryDecodeOption(t *testing.T) {
	expected := newTestEntry()
	data := expected.appendTrailer(expected.appendBody(nil))
	actual, err := decodeEntry(data)
	if difference := cmp.Diff(expected, actual, cmp.AllowUnexported(entry{})); err != nil || difference != "" {
		t.Fatalf("decodeEntry returned error=%v and difference:\n%s", err, difference)
	}
	for size := range data {
		if _, err := decodeEntry(data[:size]); !model.HasCode(err, model.CodeCorrupt) {
			t.Errorf("decodeEntry of the first %d bytes returned error=%v, expected code=%s",
				size, err, model.CodeCorrupt)
		}
	}
}

// FuzzDecodeHistory checks that any history that decodes can be applied, and survives a round trip.
func FuzzDecodeHistory(f *testing.F) {
	header := newTestEntry().header
	header.Index = 1
	f.Add(
		History{Base: NewTable().Advance([]*Header{header}, 1), Headers: []*Header{
			header, {Index: 2, Command: &Command{TransferredIndex: 1}},
		}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		history, err := DecodeHistory(data)
		if err != nil {
			return
		}
		NewTable().Advance(history.Headers, math.MaxUint64)
		decodedHistory, err := DecodeHistory(history.Encode())
		difference := cmp.Diff(history, decodedHistory, cmp.AllowUnexported(Table{}, Stream{}, RunList{}))
		if err != nil || difference != "" {
			t.Fatalf("a round trip returned error=%v and difference:\n%s", err, difference)
		}
	})
}

func TestDeposedLeaderDoesNotReportAGap(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.beforeCommit = func() { cluster.elect(cluster.nodes[1], 0) }
	_, err := cluster.send(t, newTestBatch(Metadata{Sequence: 2}, "a", 0))
	if !model.HasCode(err, model.CodeNotLeader) || model.AsError(err).ExpectedSequence != 0 {
		t.Errorf("Append returned error=%#v, expected code=%s without a sequence", err, model.CodeNotLeader)
	}
}
