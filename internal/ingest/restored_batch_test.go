package ingest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestRestartedLeaderOfARestoredClusterNeedsTheCatalogForAnOldBatch(t *testing.T) {
	directory := t.TempDir()
	needsCatalog := func(state *catalog.State, age time.Duration) bool {
		service := NewService(Options{
			Transport: rpctest.NewTransport(t, 1), Catalog: state, Directory: directory,
		})
		service.waitForCatalog = func(context.Context) error { return errNoCatalog }
		body := wire.AppendFixed64Field(nil, 1, uint64(time.Now().Add(-age).UnixNano()))
		for _, fieldNumber := range []int{2, 2, 1} {
			body = wire.AppendDelimitedField(nil, fieldNumber, body)
		}
		metadata := &shard.Metadata{Stream: model.StreamKey{Tenant: "tenant", Source: "host", Signal: model.Logs}}
		batch, err := shard.DecodeBatch(metadata, shard.Payload{Body: body}, body)
		if err != nil {
			t.Fatal(err)
		}
		batch.BeforeWait = func() {}
		err = service.waitForImports(t.Context(), batch)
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
