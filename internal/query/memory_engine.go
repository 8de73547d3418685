package query

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/shard"
)

// NewMemoryEngine returns an Engine over blocks, without a cluster. Its snapshots need only ID and Tenant.
func NewMemoryEngine(blocks []*block.Block) *Engine {
	store := newMemoryStore(blocks)
	return NewEngine(Options{Catalog: store, Logs: store})
}

// memoryEpoch replaces the Epoch of a memory engine's snapshot.
var memoryEpoch = &catalog.Epoch{Cuts: []uint64{1}, OldestUnflushed: []int64{math.MinInt64}}

// memoryStore presents blocks as the one log range of every plan.
type memoryStore struct {
	state *catalog.State
	rows  []shard.Rows
}

func newMemoryStore(blocks []*block.Block) *memoryStore {
	s := &memoryStore{state: catalog.NewState()}
	for _, stored := range blocks {
		s.rows = append(s.rows, shard.Rows{Block: stored, EndRow: stored.RowCount, Services: new(block.ServiceIndex)})
	}
	return s
}

func (s *memoryStore) BuildPlan(context.Context, *catalog.Epoch, catalog.Selector) (catalog.Plan, error) {
	return catalog.Plan{LogRanges: []model.LogRange{{Through: 1}}}, nil
}

func (s *memoryStore) State() *catalog.State { return s.state }

func (s *memoryStore) Sync(context.Context) error { return nil }

func (s *memoryStore) ReadLog(_ context.Context, _ model.LogRange, tenant string, signal model.Signal) ([]shard.Rows, error) {
	return slices.DeleteFunc(slices.Clone(s.rows), func(rows shard.Rows) bool { return rows.Block.Tenant != tenant || rows.Block.Signal != signal }), nil
}
