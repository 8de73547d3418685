package shard

import (
	"context"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/tier"
)

// storeWithBackup takes the rows of its FileStore for restored ones.
type storeWithBackup struct{ FileStore }

func (storeWithBackup) CanHaveRestoredRows(string, model.Signal, model.TimeRange) bool { return true }

// newRestoredCluster returns a cluster that has imported a backup with the rows of store and without indexes.
func newRestoredCluster(t *testing.T, getStore func(FileStore) FileStore) *fakeCluster {
	cluster := newTestCluster(t)
	if err := cluster.leader.commitCommand(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2}}); err != nil {
		t.Fatal(err)
	}
	options := &cluster.leader.replica.manager.options
	options.Store = storeWithBackup{getStore(options.Store)}
	return cluster
}

func TestReplicasRemoveOnlyTheIdentifiedRestoredRows(t *testing.T) {
	for name, testCase := range map[string]struct {
		metadata                   Metadata
		refusedRows                []uint32
		restoredRows, expectedRows []int
	}{
		"precise time":           {Metadata{BatchID: "a"}, nil, []int{0, 1}, []int{2, 3, 4}},
		"whole second":           {Metadata{BatchID: "a"}, nil, []int{0}, []int{0, 1, 2, 3, 4}},
		"two whole seconds":      {Metadata{BatchID: "a"}, nil, []int{0, 4}, []int{1, 2, 3}},
		"those without an ID":    {Metadata{}, nil, []int{0, 4}, []int{0, 1, 2, 3, 4}},
		"those without a source": {Metadata{BatchID: "a", IsAnonymous: true}, nil, []int{0, 4}, []int{0, 1, 2, 3, 4}},
		"after refused rows":     {Metadata{BatchID: "a"}, []uint32{0, 2}, []int{1, 3}, []int{4}},
	} {
		source := newTestBatch(testCase.metadata, "body", -1, time.Second, time.Minute, 2*time.Minute, 3*time.Minute-1)
		listTimes := func(rows []int) (times []int64) {
			for _, row := range rows {
				times = append(times, source.recordTimes[row])
			}
			return times
		}
		cluster := newRestoredCluster(t, func(store FileStore) FileStore {
			return storeWithTimes{store, listTimes(testCase.restoredRows)}
		})
		payload := cluster.decodeBatch(source).entry.payload
		payload.Options.RefusedRows = testCase.refusedRows
		batch, err := DecodeBatch(&source.Metadata, payload, payload.Body)
		if err != nil {
			t.Fatal(err)
		}
		receipt, err := cluster.leader.replica.manager.Append(t.Context(), Route{}, func() (*Batch, error) { return batch, nil })
		if err != nil || receipt.IsDuplicate || batch.Counts.RejectedCount != int64(len(testCase.refusedRows)) {
			t.Fatalf("%s: receipt=%+v counts=%+v error=%v", name, receipt, batch.Counts, err)
		}
		if actual, expected := cluster.listLastEntryTimes(t), listTimes(testCase.expectedRows); !slices.Equal(actual, expected) {
			t.Errorf("%s: times=%v, expected %v on every replica", name, actual, expected)
		}
		if actual, expected := batch.GetBlock().GetTimes(), listTimes(testCase.expectedRows); !slices.Equal(actual, expected) {
			t.Errorf("%s: the leader's block has times=%v, expected %v", name, actual, expected)
		}
	}
}

func TestRestoredStreamTellsANewBatchFromAResend(t *testing.T) {
	for _, recordOffset := range []time.Duration{-time.Minute, time.Minute} { // Before and after RestorePoint.Time.
		original, batch := newTestCluster(t), newTestBatch(Metadata{Sequence: 1}, "body", recordOffset)
		original.raiseVersion()
		original.mustSend(t, batch)
		table := original.leader.replica.table.EncodeForBackup()
		original.beginRestorePoint()
		original.leader.followCatalog()
		original.flushAndRelease(t)
		original.catalog.GetRestorePoint().Time = testStartTime
		restored := original.restoreIndexes(t)
		restored.restoreStreams(t, table)
		restored.leader.followCatalog()
		options := &restored.leader.replica.manager.options
		options.Store = storeWithBackup{options.Store}
		resend, current := batch, newTestBatch(Metadata{BatchID: "a"}, "body", 2*time.Minute)
		resend.Stream.Session, batch.Sequence = "second", 2
		if !restored.mustSend(t, resend).IsDuplicate {
			t.Errorf("record_offset=%s: the resend in a new session is stored again", recordOffset)
		}
		if restored.mustSend(t, batch).IsDuplicate {
			t.Errorf("record_offset=%s: the next batch of the restored session is taken for a resend", recordOffset)
		}
		if restored.mustSend(t, current).IsDuplicate {
			t.Errorf("record_offset=%s: the newest batch of the source is compared with the restored rows", recordOffset)
		}
	}
}

// decodeLateExemplar returns remote write whose exemplar belongs to another row in decoder version 2 than in 3.
func decodeLateExemplar(t *testing.T, version int) *Batch {
	startMillis := testStartTime / int64(time.Millisecond)
	request := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:    []prompb.Label{{Name: "__name__", Value: "requests_total"}},
		Samples:   []prompb.Sample{{Timestamp: startMillis}, {Timestamp: startMillis + 1000}},
		Exemplars: []prompb.Exemplar{{Timestamp: startMillis + 500}},
	}}}
	body, err := request.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	metadata := Metadata{Stream: testStream}
	metadata.Stream.Signal = model.Metrics
	options := otlp.Options{Format: otlp.FormatRemoteWrite1, Version: version, ReceiveTime: testStartTime + int64(time.Hour)}
	batch, err := DecodeBatch(&metadata, Payload{Body: body, Options: options}, body)
	if err != nil {
		t.Fatal(err)
	}
	return batch
}

// storeWithBlock has only the rows of one block, and finds them only all together.
type storeWithBlock struct {
	FileStore
	rows *block.Block
}

func (s storeWithBlock) FindStoredRows(_ context.Context, rows *block.Block, _ tier.RowQuery) ([]uint32, error) {
	if reflect.DeepEqual(rows, s.rows) {
		return listRowIndexes(rows.RowCount), nil
	}
	return nil, nil
}

func TestRestoredRowsOfAnOlderDecoderVersionAreFound(t *testing.T) {
	cluster := newRestoredCluster(t, func(store FileStore) FileStore {
		return storeWithBlock{store, decodeLateExemplar(t, 2).GetBlock()}
	})
	receipt, err := cluster.leader.replica.manager.Append(t.Context(), Route{},
		func() (*Batch, error) { return decodeLateExemplar(t, 3), nil })
	if err != nil || !receipt.IsDuplicate || len(cluster.listLastEntryTimes(t)) > 0 {
		t.Errorf("receipt=%+v error=%v, expected a duplicate without rows", receipt, err)
	}
}

func TestRetainedRowsOfAnOlderDecoderVersionAreFound(t *testing.T) {
	cluster := newTestCluster(t)
	manager := cluster.leader.replica.manager
	sendBatch := func(version int) (*Batch, Receipt) {
		batch := decodeLateExemplar(t, version)
		receipt, err := manager.Append(t.Context(), Route{}, func() (*Batch, error) { return batch, nil })
		if err != nil {
			t.Fatal(err)
		}
		return batch, receipt
	}
	sendBatch(2)
	cluster.flushAndRelease(t)
	cluster.expireFlushedPart(t)
	manager.options.Store = storeWithBlock{manager.options.Store, decodeLateExemplar(t, 2).GetBlock()}
	if batch, receipt := sendBatch(3); !receipt.IsDuplicate || batch.Counts.RejectedCount != 0 {
		t.Errorf("receipt=%+v counts=%+v, expected a duplicate without rejections", receipt, batch.Counts)
	}
}

// catalogWithoutLeader cannot be synchronized.
type catalogWithoutLeader struct{ Catalog }

func (catalogWithoutLeader) Sync(context.Context) error {
	return model.Errorf(model.CodeUnavailable, "the catalog has no reachable leader")
}

func TestLeaderWithoutTheCatalogConfirmsNoImport(t *testing.T) {
	cluster := newTestCluster(t)
	manager := cluster.leader.replica.manager
	cluster.applyCommand(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2}})
	if _, err := manager.handleSyncCatalog(t.Context(), 0); err != nil || cluster.leader.state.CountImports() != 1 {
		t.Fatalf("import_count=%d error=%v, expected 1", cluster.leader.state.CountImports(), err)
	}
	manager.options.Catalog = catalogWithoutLeader{manager.options.Catalog}
	if _, err := manager.handleSyncCatalog(t.Context(), 0); err == nil {
		t.Error("a leader that cannot reach the catalog confirms its entries")
	}
}
