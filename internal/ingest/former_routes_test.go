package ingest

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestRetryIsLookedUpWhereAFormerRuleSpreadItBeforeARestore(t *testing.T) {
	const formerShardCount = 5
	state, payload := newCatalog(t, model.Version050, true), encodeLargeLogs("a")
	for _, command := range []catalog.Command{
		{Import: &catalog.ImportCommand{SourceCluster: 2, Metadata: &catalog.BackupMetadata{
			Sharding: catalog.Sharding{ShardCount: formerShardCount, EndTime: 1},
		}}},
		{SetRedaction: &catalog.SetRedactionCommand{Tenant: "tenant", Rules: []redact.Rule{{Attribute: "host.name"}}}},
		{SetRedaction: &catalog.SetRedactionCommand{Tenant: "tenant"}},
	} {
		if result := state.Apply(state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	service := NewService(Options{Transport: rpctest.NewTransport(t, 1), Catalog: state})
	retry := findFinalRoute(t, service, Request{BatchID: "id", Body: payload}, payload)
	hash := retry.hashID(nil)
	routes := service.listFormerRoutes(retry, payload, 1)
	expected := shard.NewRoute(state, shard.SelectSharedSource(hash, formerShardCount), hash)
	if len(routes) != 2 || !slices.Contains(routes, expected) {
		t.Errorf("former_routes=%v, expected two with %v", routes, expected)
	}
}
