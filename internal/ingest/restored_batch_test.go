package ingest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

type noRestoredRows struct{}

func (noRestoredRows) CanInclude(model.TimeRange) bool                      { return false }
func (noRestoredRows) Find(context.Context, *block.Block) ([]uint32, error) { return nil, nil }

// decodeLogsAt returns a batch with one record for each of times. Zero is a record without a time.
func decodeLogsAt(t *testing.T, times ...int64) *shard.Batch {
	var records []byte
	for _, recordTime := range times {
		records = wire.AppendDelimitedField(records, 2, wire.AppendFixed64Field(nil, 1, uint64(recordTime)))
	}
	payload := shard.Payload{Body: wire.AppendDelimitedField(nil, 1, wire.AppendDelimitedField(nil, 2, records))}
	payload.Options.ReceiveTime = time.Now().UnixNano()
	metadata := &shard.Metadata{Stream: model.StreamKey{Tenant: "tenant", Source: "host", Signal: model.Logs}}
	batch, err := shard.DecodeBatch(metadata, payload, payload.Body)
	if err != nil {
		t.Fatal(err)
	}
	batch.BeforeWait = func() {}
	return batch
}

// restoredFirstRow has the first row of each batch that ends before importTime.
type restoredFirstRow struct{ importTime int64 }

func (r restoredFirstRow) CanInclude(times model.TimeRange) bool { return times.End <= r.importTime }

func (restoredFirstRow) Find(context.Context, *block.Block) ([]uint32, error) {
	return []uint32{0}, nil
}

func TestRecordWithoutATimeHidesNoRestoredRowsOfItsBatch(t *testing.T) {
	importTime := time.Now().Add(-time.Hour).Truncate(time.Second).UnixNano()
	service := NewService(Options{
		Transport: rpctest.NewTransport(t, 1), Catalog: catalog.NewState(), RestoredRows: restoredFirstRow{importTime},
	})
	batch := decodeLogsAt(t, importTime-int64(model.Day)+1, 0)
	if _, err := service.removeRestoredRows(t.Context(), batch); err != nil || batch.Counts.RecordCount != 1 {
		t.Errorf("record_count=%d error=%v, expected only the record without a time", batch.Counts.RecordCount, err)
	}
}

func TestRestartedLeaderOfARestoredClusterNeedsTheCatalogForAnOldBatch(t *testing.T) {
	directory := t.TempDir()
	needsCatalog := func(state *catalog.State, age time.Duration) bool {
		service := NewService(Options{
			Transport: rpctest.NewTransport(t, 1), Catalog: state, Directory: directory, RestoredRows: noRestoredRows{},
		})
		service.waitForCatalog = func(context.Context) error { return errNoCatalog }
		_, err := service.removeRestoredRows(t.Context(), decodeLogsAt(t, time.Now().Add(-age).UnixNano()))
		return errors.Is(err, errNoCatalog)
	}
	restoredState := catalog.NewState()
	for index, command := range []catalog.Command{
		{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1}, ClusterVersion: model.Version040}},
		{Import: &catalog.ImportCommand{SourceCluster: 2}},
	} {
		if result := restoredState.Apply(uint64(index+1), catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	for index, step := range []struct {
		state    *catalog.State
		age      time.Duration
		expected bool
	}{
		{catalog.NewState(), model.Day, false}, {restoredState, model.Day, false},
		{catalog.NewState(), model.Day, true}, {catalog.NewState(), 0, false},
	} {
		if actual := needsCatalog(step.state, step.age); actual != step.expected {
			t.Errorf("step=%d: needs_catalog=%t, expected %t", index, actual, step.expected)
		}
	}
}
