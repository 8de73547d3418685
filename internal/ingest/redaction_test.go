package ingest

import (
	"context"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

// A restarted node can lead a shard before it has the catalog.
func TestLeaderTakesNoBatchWithoutTheRulesOfItsReceiver(t *testing.T) {
	state := catalog.NewState()
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: state})
	service.waitForCatalog = func(context.Context) error { return nil }
	batch, err := decodeRoutedBatch(appendRoutedBatch(nil, &routedBatch{
		Metadata: shard.Metadata{Stream: model.StreamKey{Tenant: "tenant"}}, RedactionRevision: 2,
	}))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := service.acquireMaskers(t.Context(), batch); !model.HasCode(err, model.CodeUnavailable) {
		t.Errorf("error=%v without the catalog, expected code=%s", err, model.CodeUnavailable)
	}
	service.waitForCatalog = func(context.Context) error {
		for index, command := range []catalog.Command{
			{Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1}, ClusterVersion: model.MaxClusterVersion}},
			{SetRedaction: &catalog.SetRedactionCommand{Tenant: "tenant", Rules: []redact.Rule{{Luhn: true}}}},
		} {
			state.Apply(uint64(index+1), catalog.EncodeCommand(command))
		}
		return nil
	}
	if _, err := service.acquireMaskers(t.Context(), batch); err != nil || batch.rules.Current == nil {
		t.Errorf("error=%v and rules=%+v once the catalog has arrived, expected the card rule", err, batch.rules)
	}
}
