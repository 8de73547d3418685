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

// A leader that resumes after a pause has rules from before it.
func TestLeaderMasksByTheRulesThatItHasConfirmed(t *testing.T) {
	state := catalog.NewState()
	state.Apply(1, catalog.EncodeCommand(catalog.Command{
		Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1}, ClusterVersion: model.MaxClusterVersion},
	}))
	service := NewService(Options{
		Transport: rpctest.NewTransport(t, 1), Catalog: state,
		ConfirmRedaction: func(_ context.Context, _ model.ShardID, tenant string) error {
			if tenant != "tenant" {
				return errNoCatalog
			}
			state.Apply(2, catalog.EncodeCommand(catalog.Command{
				SetRedaction: &catalog.SetRedactionCommand{Tenant: tenant, Rules: []redact.Rule{{Luhn: true}}},
			}))
			return nil
		},
	})
	for tenant, isAccepted := range map[string]bool{"tenant": true, "other": false, InternalTenantPrefix + "audit": true} {
		batch := &routedBatch{Metadata: shard.Metadata{Stream: model.StreamKey{Tenant: tenant}}}
		err := service.confirmRules(t.Context(), batch)
		if (err == nil) != isAccepted || (batch.rules.Current != nil) != (tenant == "tenant") {
			t.Errorf("tenant=%q has error=%v and rules=%+v, expected is_accepted=%v", tenant, err, batch.rules, isAccepted)
		}
	}
}
