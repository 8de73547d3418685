package promquery

import (
	"context"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

const testTenant = "tenant"

func newTestEngine(store *scantest.Store) *Engine {
	engine := NewEngine(querytest.NewStoreEngine(store), Options{})
	engine.minPartitionSize, engine.minCutIntervalMillis = 1, 45_000
	return engine
}

func newTestStore(memtables ...*block.Block) *scantest.Store { return scantest.NewStore(memtables) }

func newTestReader(engine *Engine) *Reader {
	snapshot := catalog.Snapshot{Tenant: testTenant, Epoch: scantest.Epoch}
	return &Reader{memory: admission.NewAccount(context.Background()), engine: engine, snapshot: snapshot}
}
