package catalog

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// Checkpoint is an immutable copy of a State, without derived indexes.
type Checkpoint struct {
	Version      uint32
	Scalars      scalars
	Nodes        map[model.NodeID]*Node
	RetiredNodes map[model.NodeID]RetirementReason
	Shards       []*Shard
	Epochs       []*Epoch
	Parts        []*Part
	Pins         map[uint64]pin
	Reservations map[model.CopyID]reservation
	Garbage      map[model.CopyID]Garbage
	Results      map[uint64]Result
	ResultOrder  []uint64
}

// CreateCheckpoint copies the state. It copies only pointers, so that the slow Encode needs no lock.
func (s *State) CreateCheckpoint() *Checkpoint {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &Checkpoint{
		Version: FormatVersion, Scalars: s.scalars, Nodes: maps.Clone(s.nodes), RetiredNodes: maps.Clone(s.retiredNodes),
		Shards: slices.Clone(s.shards), Epochs: slices.Clone(s.epochs), Parts: slices.Collect(maps.Values(s.parts.byID)),
		Pins: maps.Clone(s.pins), Reservations: maps.Clone(s.reservations), Garbage: maps.Clone(s.garbage),
		Results: maps.Clone(s.results), ResultOrder: slices.Clone(s.resultOrder),
	}
}

// GetIndex returns the index of the last entry that the checkpoint includes.
func (c *Checkpoint) GetIndex() uint64 { return c.Scalars.Index }

// Encode returns the input of State.Restore. Equal states have equal encodings.
func (c *Checkpoint) Encode() []byte {
	sortByID(c.Parts)
	return wire.Marshal(c)
}

// Restore replaces the state by an encoded Checkpoint.
func (s *State) Restore(encoded []byte) error {
	restored := newContents()
	checkpoint := Checkpoint{
		Nodes: restored.nodes, RetiredNodes: restored.retiredNodes, Reservations: restored.reservations,
		Garbage: restored.garbage, Results: restored.results,
	}
	if err := wire.Unmarshal(encoded, &checkpoint); err != nil {
		return err
	}
	if checkpoint.Version != FormatVersion {
		return model.Errorf(model.CodeCorrupt, "catalog checkpoint has version=%d, expected %d", checkpoint.Version, FormatVersion)
	}
	restored.scalars, restored.shards, restored.epochs, restored.resultOrder = checkpoint.Scalars, checkpoint.Shards, checkpoint.Epochs, checkpoint.ResultOrder
	for _, part := range checkpoint.Parts {
		restored.parts.replace(part)
	}
	for id, entry := range checkpoint.Pins {
		restored.addPin(id, entry)
	}
	restored.removals.firstEpoch = restored.getNextEpochNumber()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.contents = restored
	return nil
}
