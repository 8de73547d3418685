// Package scantest provides the storage of a one-node cluster in memory, for tests of queries.
package scantest

import (
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
)

const nodeID = 1

// Epoch includes the rows of a Store at all times.
var Epoch = &catalog.Epoch{
	Cuts: []uint64{1}, OldestUnflushed: []int64{math.MinInt64}, ClusterVersion: model.MaxClusterVersion,
}

// Store is the transport, the catalog, the logs and the parts of one node. Every plan has all of its parts, and its
// memtables as the entries of one log range of shard 0.
type Store struct {
	state     *catalog.State
	memtables []shard.Rows
	parts     []catalog.PlannedPart
	readers   []*part.Reader // By part ID minus one.
}

// NewStore returns a Store without parts.
func NewStore(memtables []*block.Block) *Store {
	s := &Store{state: catalog.NewState()}
	for _, command := range []catalog.Command{
		{Initialize: &catalog.InitializeCommand{
			Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, ClusterVersion: model.MaxClusterVersion,
		}},
		{RegisterNode: &catalog.Node{
			Peer: s.Self(), Name: "memory", Roles: catalog.RoleHot, MaxVersion: model.MaxClusterVersion,
		}},
		{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: {nodeID}}}},
	} {
		if result := s.state.Apply(s.state.GetIndex()+1, catalog.EncodeCommand(command)); result.Error != nil {
			panic(result.Error)
		}
	}
	for _, memtable := range memtables {
		s.AddMemtable(memtable)
	}
	return s
}

// AddMemtable adds rows to the log range.
func (s *Store) AddMemtable(rows *block.Block) {
	s.memtables = append(s.memtables, shard.Rows{
		Block: rows, EndRow: rows.RowCount, Services: new(block.ServiceIndex), Schemas: new(block.SchemaIndex),
	})
}

// AddPart stores blocks as a flushed part. If isPartial, a plan excludes its rows with a log index above the cut.
func (s *Store) AddPart(isPartial bool, blocks ...*block.Block) error {
	file, err := part.Encode(blocks, part.Options{})
	if err != nil {
		return err
	}
	return s.addFile(isPartial, file)
}

// AddMergedParts stores the outputs of a merge of blocks into layout.
func (s *Store) AddMergedParts(layout part.Layout, blocks ...*block.Block) error {
	input := NewStore(nil)
	if err := input.AddPart(false, blocks...); err != nil {
		return err
	}
	return part.Merge(context.Background(), []part.MergeInput{{Reader: input.readers[0]}},
		part.MergeOptions{Layout: layout},
		func(file part.File) error {
			file.Data = slices.Clone(file.Data)
			return s.addFile(false, file)
		})
}

func (s *Store) addFile(isPartial bool, file part.File) error {
	reader, err := part.Open(context.Background(), part.MemorySource(file.Data), int64(len(file.Data)), file.TailBytes)
	s.readers = append(s.readers, reader)
	s.parts = append(s.parts, catalog.PlannedPart{IsPartial: isPartial, Part: &catalog.Part{
		ID: model.PartID(len(s.readers)), Segments: file.Segments, Locations: []catalog.Location{{Node: nodeID}},
	}})
	return err
}

// RemovePart removes the part at index from the plans.
func (s *Store) RemovePart(index int) { s.parts = slices.Delete(s.parts, index, index+1) }

// Self implements dispatch.Transport.
func (s *Store) Self() model.Peer { return model.Peer{ID: nodeID, Address: "memory"} }

// GetAvoidanceList returns an empty list.
func (s *Store) GetAvoidanceList() *avoidance.List { return &avoidance.List{} }

// Call implements dispatch.Transport.
func (s *Store) Call(_ context.Context, to model.Peer, _ rpc.Lane, _ string, _ []byte) ([]byte, error) {
	return nil, model.Errorf(model.CodeUnavailable, "node=%s does not exist", to.ID)
}

// Handle implements dispatch.Transport. No other node exists to call the handler.
func (s *Store) Handle(string, rpc.Handler) {}

// BuildPlan implements dispatch.Catalog.
func (s *Store) BuildPlan(context.Context, *catalog.Epoch, catalog.Selector) (catalog.Plan, error) {
	return catalog.Plan{Parts: s.parts, LogRanges: []model.LogRange{{Through: uint64(max(len(s.memtables), 1))}}}, nil
}

// State implements dispatch.Catalog.
func (s *Store) State() *catalog.State { return s.state }

// Sync implements dispatch.Catalog.
func (s *Store) Sync(context.Context) error { return nil }

// ReadLog implements scan.LogReader.
func (s *Store) ReadLog(
	_ context.Context, logRange model.LogRange, tenant string, signal model.Signal,
) (selectedRows []shard.Rows, err error) {
	for _, rows := range s.memtables[logRange.After:min(int(logRange.Through), len(s.memtables))] {
		if rows.Block.Tenant == tenant && rows.Block.Signal == signal {
			selectedRows = append(selectedRows, rows)
		}
	}
	return selectedRows, nil
}

// OpenPart implements scan.PartOpener.
func (s *Store) OpenPart(_ context.Context, entry *catalog.Part) (*part.Reader, error) {
	return s.readers[entry.ID-1], nil
}
