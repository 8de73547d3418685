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
)

func TestReplicasRemoveOnlyTheUniqueRestoredRows(t *testing.T) {
	for name, testCase := range map[string]struct {
		refusedRows, restoredRows []uint32
		expectedRows              []int
	}{
		"precise time":       {nil, []uint32{0, 1}, []int{2, 3, 4}},
		"whole second":       {nil, []uint32{0}, []int{0, 1, 2, 3, 4}},
		"after refused rows": {[]uint32{0, 2}, []uint32{0, 1}, []int{4}},
	} {
		source := newTestBatch(Metadata{BatchID: "a"}, "body", -1, time.Second, time.Minute, 2*time.Minute, 3*time.Minute)
		payload := newTestCluster(t).decodeBatch(source).entry.payload
		payload.Options.RefusedRows = testCase.refusedRows
		batch, err := DecodeBatch(&source.Metadata, payload, payload.Body)
		if err != nil {
			t.Fatal(err)
		}
		isEmptied, err := batch.RemoveRestoredRows(t.Context(), func(context.Context, *block.Block) ([]uint32, error) {
			return testCase.restoredRows, nil
		})
		if err != nil || isEmptied || batch.Counts.RejectedCount != int64(len(testCase.refusedRows)) {
			t.Fatalf("%s: is_emptied=%t counts=%+v error=%v", name, isEmptied, batch.Counts, err)
		}
		var expectedTimes []int64
		for _, row := range testCase.expectedRows {
			expectedTimes = append(expectedTimes, source.recordTimes[row])
		}
		logEntry, err := decodeEntry(batch.entry.appendTrailer(batch.entry.appendBody(nil)))
		if err != nil {
			t.Fatal(err)
		}
		replayed, err := logEntry.payload.decode()
		if err != nil || !slices.Equal(replayed.Records.Times, expectedTimes) ||
			!slices.Equal(batch.GetBlock().GetTimes(), expectedTimes) || logEntry.header.Times != replayed.Times {
			t.Errorf("%s: times=%v error=%v, expected %v on every replica", name, batch.GetBlock().GetTimes(), err,
				expectedTimes)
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

func (s storeWithBlock) CountStoredRows(_ context.Context, rows *block.Block, _ model.EpochNumber) (int, error) {
	if reflect.DeepEqual(rows, s.rows) {
		return rows.RowCount, nil
	}
	return 0, nil
}

func TestRestoredRowsOfAnOlderDecoderVersionAreFound(t *testing.T) {
	store := storeWithBlock{rows: decodeLateExemplar(t, 2).GetBlock()}
	isEmptied, err := decodeLateExemplar(t, 3).RemoveRestoredRows(t.Context(),
		func(ctx context.Context, rows *block.Block) ([]uint32, error) {
			count, err := store.CountStoredRows(ctx, rows, 0)
			return []uint32{0, 1}[:count], err
		})
	if err != nil || !isEmptied {
		t.Errorf("is_emptied=%t error=%v, expected a batch without rows", isEmptied, err)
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
