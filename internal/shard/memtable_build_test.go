package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/part"
)

// sendLogs appends a batch of rowCount log records of one resource, which fill completes.
func (c *fakeCluster) sendLogs(t *testing.T, rowCount int, fill func(pcommon.Resource, plog.LogRecord, int)) uint64 {
	t.Helper()
	logs := plog.NewLogs()
	resource := logs.ResourceLogs().AppendEmpty()
	records := resource.ScopeLogs().AppendEmpty().LogRecords()
	for row := range rowCount {
		record := records.AppendEmpty()
		record.SetTimestamp(pcommon.Timestamp(testStartTime + int64(len(c.log))))
		fill(resource.Resource(), record, row)
	}
	payload, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	if err != nil {
		t.Fatal(err)
	}
	receipt, err := c.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) {
		options := otlp.Options{ReceiveTime: testStartTime + int64(time.Hour)}
		return DecodeBatch(&Metadata{Stream: testStream}, Payload{Body: payload, Options: options}, payload)
	})
	if err != nil {
		t.Fatal(err)
	}
	return receipt.Position.Index
}

// sendDistinctKeys appends batchCount batches in which each of keyCount rows has an attribute key of its own.
func (c *fakeCluster) sendDistinctKeys(t *testing.T, batchCount, keyCount int) (lastIndex uint64) {
	for batch := range batchCount {
		lastIndex = c.sendLogs(t, keyCount, func(_ pcommon.Resource, record plog.LogRecord, row int) {
			record.Attributes().PutStr(fmt.Sprintf("order.%d.%d", batch, row), "free")
		})
	}
	return lastIndex
}

func (n *fakeNode) measureBacklog() int64 {
	n.replica.manager.maintainReplicas(time.Now())
	return n.replica.manager.GetBacklog().TotalBytes
}

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestBacklogCountsTheMemoryOfColumns(t *testing.T) {
	cluster := newTestCluster(t)
	lastIndex := cluster.sendDistinctKeys(t, 10, 5000)
	queuedBytes, heapBytes := cluster.leader.measureBacklog(), measureHeap()
	rows, err := cluster.leader.replica.manager.ReadLog(t.Context(), model.LogRange{Through: lastIndex},
		testTenant, model.Logs)
	if err != nil {
		t.Fatal(err)
	}
	heapBytes = measureHeap() - heapBytes
	if builtBytes := cluster.leader.measureBacklog(); min(queuedBytes, builtBytes) < heapBytes*3/4 {
		t.Errorf("the backlog has queued_bytes=%d and built_bytes=%d, expected about heap_bytes=%d",
			queuedBytes, builtBytes, heapBytes)
	}
	runtime.KeepAlive(rows)
}

func TestBacklogCountsRepeatedKeysOnce(t *testing.T) {
	const batchCount, keyCount = 20, 2000
	cluster := newTestCluster(t)
	for batch := range batchCount {
		if index := cluster.sendDistinctKeys(t, 1, keyCount); batch < 2 {
			if err := cluster.leader.replica.memtable.build(t.Context(), 0, index); err != nil {
				t.Fatal(err)
			}
		}
	}
	if sizeBytes, maxBytes := cluster.leader.measureBacklog(), int64(batchCount*keyCount*300); sizeBytes > maxBytes {
		t.Errorf("backlog_bytes=%d, expected at most %d", sizeBytes, maxBytes)
	}
}

// observedStore calls observe with each part that it stores.
type observedStore struct {
	FileStore
	observe func(part.File)
}

func (s observedStore) PutPart(ctx context.Context, file part.File, tier model.Tier) (catalog.Part, error) {
	s.observe(file)
	return s.FileStore.PutPart(ctx, file, tier)
}

func TestNewLeaderFlushesALogThatExceedsItsMemtables(t *testing.T) {
	const batchCount, keyCount, limitBytes = 40, 2000, 8 << 20 // The columns take ten times the limit.
	cluster := newTestCluster(t)
	logRange := model.LogRange{Through: cluster.sendDistinctKeys(t, batchCount, keyCount)}
	cluster.elect(cluster.nodes[1], 0)
	leader, rowCount := cluster.leader, int64(0)
	manager := leader.replica.manager
	checkBacklog := func(step string) {
		if sizeBytes := leader.measureBacklog(); sizeBytes > 2*limitBytes {
			t.Errorf("%s: backlog_bytes=%d, expected at most %d", step, sizeBytes, 2*limitBytes)
		}
	}
	manager.options.MemtableBytes = limitBytes
	checkBacklog("election")
	if err := leader.replica.memtable.build(t.Context(), 0, logRange.Through); err != nil {
		t.Fatal(err)
	}
	checkBacklog("periodic build")
	manager.options.Store = observedStore{leader, func(file part.File) {
		rowCount += file.Segments[0].RowCount
		checkBacklog("flush")
	}}
	for through, isComplete := uint64(0), false; !isComplete; leader.releaseFlushed() {
		var err error
		if isComplete, err = leader.replica.flushPrefix(t.Context(), &through); err != nil {
			t.Fatal(err)
		}
	}
	if rowCount != batchCount*keyCount {
		t.Errorf("row_count=%d, expected %d", rowCount, batchCount*keyCount)
	}

	follower := cluster.nodes[2]
	follower.catchUp(logRange.Through)
	follower.replica.manager.options.MemtableBytes = limitBytes
	_, err := follower.replica.manager.ReadLog(t.Context(), logRange, testTenant, model.Logs)
	if !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("a read of the whole log has error=%v, expected %s", err, model.CodeUnavailable)
	}
}

func TestFlushStartsBeforeTheSegmentsThatAReadHasBuilt(t *testing.T) {
	cluster := newTestCluster(t)
	follower := cluster.nodes[1]
	firstIndex := cluster.sendDistinctKeys(t, 1, 1)
	follower.catchUp(firstIndex)
	follower.replica.memtable.seal()
	logRange := model.LogRange{After: firstIndex, Through: cluster.sendDistinctKeys(t, 1, 1)}
	cluster.elect(follower, 0)
	follower.replica.manager.options.FlushBytes = 1
	if _, err := follower.replica.manager.ReadLog(t.Context(), logRange, testTenant, model.Logs); err != nil {
		t.Fatal(err)
	}
	if _, err := follower.replica.flushPrefix(t.Context(), new(uint64)); err != nil {
		t.Fatal(err)
	}
	if flushedIndex := getFlushedIndex(follower, 0); flushedIndex < firstIndex {
		t.Errorf("flushed_index=%d, expected at least %d", flushedIndex, firstIndex)
	}
}

func TestFlushIsDividedWhenItsBlocksRepeatALargeOrigin(t *testing.T) {
	// The memtable has the origin once, and each block of 65,536 rows has it again.
	const batchCount, rowCount, originBytes, maxFileBytes = 6, 1 << 16, 8 << 20, 42 << 20
	value := make([]byte, originBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	cluster := newTestCluster(t)
	for range batchCount {
		cluster.sendLogs(t, rowCount, func(resource pcommon.Resource, _ plog.LogRecord, row int) {
			if row == 0 {
				resource.Attributes().PutEmptyBytes("dump").FromRaw(value)
			}
		})
	}
	manager, storedRowCount := cluster.leader.replica.manager, int64(0)
	manager.options.MemtableBytes = 40 << 20
	manager.options.Store = observedStore{cluster.leader, func(file part.File) {
		storedRowCount += file.Segments[0].RowCount
		if len(file.Data) > maxFileBytes {
			t.Errorf("file_bytes=%d, expected at most %d", len(file.Data), maxFileBytes)
		}
	}}
	if cluster.flushAndRelease(t); storedRowCount != batchCount*rowCount {
		t.Errorf("row_count=%d, expected %d", storedRowCount, batchCount*rowCount)
	}
}

func TestBacklogOfALeaderCountsItsLog(t *testing.T) {
	const bodyBytes, rejectedCount = 1 << 10, 1000
	cluster := newTestCluster(t)
	batch := newTestBatch(Metadata{}, strings.Repeat("x", bodyBytes), append(make([]time.Duration, rejectedCount), 10)...)
	batch.minTime = testStartTime + 5
	index := cluster.mustSend(t, batch).Position.Index
	checkBacklog := func(step string, node *fakeNode, isCounted bool) {
		if sizeBytes := node.measureBacklog(); (sizeBytes >= bodyBytes*rejectedCount) != isCounted {
			t.Errorf("%s: backlog_bytes=%d, expected is_log_counted=%t", step, sizeBytes, isCounted)
		}
	}
	checkBacklog("rejected records", cluster.leader, true)
	cluster.nodes[1].catchUp(index)
	checkBacklog("follower", cluster.nodes[1], false)
	cluster.elect(cluster.nodes[1], 0)
	checkBacklog("inherited entry", cluster.leader, true)
	cluster.flushAndRelease(t)
	checkBacklog("flushed entry", cluster.leader, false)
}
