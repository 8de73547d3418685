package promquery

import (
	"context"
	"math"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/shard"
)

const testTenant = "tenant"

// testStore is the catalog, the logs and the parts of one node. Every plan has all of its memtables and parts.
type testStore struct {
	query.Catalog // Nil: a scan calls only the methods below.

	memtables []*block.Block
	services  []block.ServiceIndex // By memtable.
	schemas   []block.SchemaIndex  // By memtable.
	parts     []catalog.PlannedPart
	files     []part.File // By part ID minus one.
}

// addPart stores rows, of which a plan excludes those with a log index above maxLogIndex, if that is the cut 1.
func (s *testStore) addPart(rows *block.Block, maxLogIndex uint64) error {
	file, err := part.Encode([]*block.Block{rows}, part.Options{})
	s.files = append(s.files, file)
	s.parts = append(s.parts, catalog.PlannedPart{Part: &catalog.Part{ID: model.PartID(len(s.files)), Segments: file.Segments}, IsPartial: maxLogIndex > 0})
	return err
}

func (s *testStore) newEngine() *Engine {
	s.services, s.schemas = make([]block.ServiceIndex, len(s.memtables)), make([]block.SchemaIndex, len(s.memtables))
	engine := NewEngine(query.NewEngine(query.Options{Catalog: s, Logs: s, Parts: s}), Options{})
	engine.minPartitionSize = 1
	return engine
}

func newTestReader(engine *Engine) *Reader {
	return &Reader{memory: admission.NewAccount(context.Background()), engine: engine, snapshot: catalog.Snapshot{Tenant: testTenant, Epoch: &catalog.Epoch{Cuts: []uint64{1}, OldestUnflushed: []int64{math.MinInt64}}}}
}

func (s *testStore) BuildPlan(context.Context, *catalog.Epoch, catalog.Selector) (catalog.Plan, error) {
	return catalog.Plan{Parts: s.parts, LogRanges: []model.LogRange{{Through: 1}}}, nil
}

var emptyState = catalog.NewState()

func (s *testStore) State() *catalog.State { return emptyState }

func (s *testStore) Sync(context.Context) error { return nil }

func (s *testStore) ReadLog(context.Context, model.LogRange, string, model.Signal) (rows []shard.Rows, err error) {
	for index, memtable := range s.memtables {
		rows = append(rows, shard.Rows{Block: memtable, EndRow: memtable.RowCount, Services: &s.services[index], Schemas: &s.schemas[index]})
	}
	return rows, nil
}

func (s *testStore) OpenPart(ctx context.Context, entry *catalog.Part) (*part.Reader, error) {
	file := s.files[entry.ID-1]
	return part.Open(ctx, part.MemorySource(file.Data), int64(len(file.Data)), file.TailBytes)
}
