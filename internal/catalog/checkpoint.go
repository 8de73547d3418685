package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const checkpointVersion = 3

// Checkpoint is an immutable copy of a State, without derived indexes.
type Checkpoint struct {
	Version      uint32
	Scalars      scalars
	Nodes        map[model.NodeID]*Node
	RetiredNodes map[model.NodeID]RetirementReason
	Shards       []*Shard
	Epochs       []*Epoch
	Parts        []*Part                `cbor:",omitempty"` // Version 1.
	PackedParts  []byte                 `cbor:",omitempty"` // Since version 2. Encode sets it.
	Pins         map[uint64]version2Pin `cbor:",omitempty"` // Until version 2, by the index of the command.
	TenantPins   map[string]tenantPins
	Reservations map[model.CopyID]reservation
	Garbage      map[model.CopyID]Garbage
	Results      map[uint64]Result
	ResultOrder  []uint64

	parts *partTree
}

type version2Pin struct {
	Tenant          string
	Epoch           model.EpochNumber
	ExpiresAt       int64
	Lease, Deadline time.Duration
}

// CreateCheckpoint copies the state. It copies only pointers, so that the slow Encode needs no lock.
func (s *State) CreateCheckpoint() *Checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &Checkpoint{
		Version: checkpointVersion, Scalars: s.scalars, Nodes: maps.Clone(s.nodes),
		RetiredNodes: maps.Clone(s.retiredNodes),
		Shards:       slices.Clone(s.shards), Epochs: slices.Clone(s.epochs), parts: s.parts.byID.Copy(),
		TenantPins: clonePins(s.pins), Reservations: maps.Clone(s.reservations), Garbage: maps.Clone(s.garbage),
		Results: maps.Clone(s.results), ResultOrder: slices.Clone(s.resultOrder),
	}
}

// GetIndex returns the index of the last entry that the checkpoint includes.
func (c *Checkpoint) GetIndex() uint64 { return c.Scalars.Index }

// Encode returns the input of State.Restore. Equal states have equal encodings.
func (c *Checkpoint) Encode() []byte {
	c.PackedParts = packParts(c.parts)
	return wire.Marshal(c)
}

// Restore replaces the state by an encoded Checkpoint.
func (s *State) Restore(data []byte) error {
	restoredContents := newContents(&s.twin)
	checkpoint := Checkpoint{
		Nodes: restoredContents.nodes, RetiredNodes: restoredContents.retiredNodes,
		Reservations: restoredContents.reservations,
		Garbage:      restoredContents.garbage, Results: restoredContents.results, TenantPins: restoredContents.pins,
	}
	if err := wire.Unmarshal(data, &checkpoint); err != nil {
		return err
	}
	if checkpoint.Version < 1 || checkpoint.Version > checkpointVersion {
		return model.Errorf(model.CodeCorrupt, "catalog checkpoint has version=%d, expected 1 to %d",
			checkpoint.Version, checkpointVersion)
	}
	restoredContents.scalars, restoredContents.shards = checkpoint.Scalars, checkpoint.Shards
	restoredContents.epochs, restoredContents.resultOrder = checkpoint.Epochs, checkpoint.ResultOrder
	for _, part := range checkpoint.Parts {
		restoredContents.parts.replace(part)
	}
	if err := unpackParts(checkpoint.PackedParts, checkpoint.Version, restoredContents.parts.replace); err != nil {
		return err
	}
	for _, pins := range restoredContents.pins {
		for _, group := range pins.Groups {
			restoredContents.pinGroupCounts[group.Epoch]++
		}
	}
	for _, index := range slices.Sorted(maps.Keys(checkpoint.Pins)) {
		pin := checkpoint.Pins[index]
		restoredContents.addPins(pin.Tenant, pinGroup{Epoch: pin.Epoch, Lease: pin.Lease, Deadline: pin.Deadline},
			pinBatch{Index: index, ExpiresAt: pin.ExpiresAt, Live: 1})
	}
	for _, epoch := range checkpoint.Epochs {
		if restoredContents.pinGroupCounts[epoch.Number] == 0 {
			restoredContents.unpinnedEpochs[epoch.Number] = epoch
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.contents = restoredContents
	return nil
}
