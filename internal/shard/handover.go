package shard

import (
	"fmt"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// Routing is the part of a Table that tells which batches belong to its shard. It is zero before cluster version 5.
type Routing struct {
	SpreadLeases SpreadLeases `cbor:"1,keyasint,omitempty"`
	Fence        Fence        `cbor:"2,keyasint,omitzero"`
	FenceIndex   uint64       `cbor:"3,keyasint,omitempty"` // Of the entry that has set Fence.
	// IsHandingOver is set while the table has streams outside Fence. Nothing changes those.
	IsHandingOver bool `cbor:"4,keyasint,omitempty"`
	// ParentFenceIndex is that of the last complete Handover.
	ParentFenceIndex uint64 `cbor:"5,keyasint,omitempty"`
	// IndexOffset is added to the log index for Stream.FirstIndex, so that new sessions follow those of the parent.
	IndexOffset uint64 `cbor:"6,keyasint,omitempty"`
}

func (t *Table) hasRouting() bool { return len(t.SpreadLeases) > 0 || t.FenceIndex != 0 }

// Fence selects the batches that a shard takes. The zero value selects all that reach it.
type Fence struct {
	Range             model.HashRange `cbor:"1,keyasint"`
	InitialShardCount int             `cbor:"2,keyasint"` // For HashSource.
}

func (f Fence) containsSource(tenant, source string) bool {
	return f.Range.Contains(HashSource(tenant, source, f.InitialShardCount))
}

// Handover gives a child some of the streams that its parent had at a fence.
type Handover struct {
	// Table is an encoded History without headers. Its Routing is that of the child, and has a ParentFenceIndex.
	Table []byte `cbor:"1,keyasint"`
	// CatalogIndex is one at which the parent is flushed through its fence.
	CatalogIndex uint64 `cbor:"2,keyasint"`
	IsLast       bool   `cbor:"3,keyasint,omitempty"`
}

func (t *Table) setFence(fence Fence, index uint64) {
	t.Fence, t.FenceIndex, t.IsHandingOver = fence, index, true
}

// removeFencedStreams counts as a spill, after which readers load the table again. Each shard has its own shared streams.
func (t *Table) removeFencedStreams(index uint64) {
	maps.DeleteFunc(t.Streams, func(key model.StreamKey, stream *Stream) bool {
		return !stream.IsShared && !t.Fence.containsSource(key.Tenant, key.Source)
	})
	t.IsHandingOver, t.SpillIndex = false, index
}

// buildHandovers returns the commands that give the streams within fence to a child. The streams of a source are in one,
// so no epoch has a session without its successor. recoveryIndex is that of the shard's catalog.RecoveryPoint.
func (t *Table) buildHandovers(fence Fence, catalogIndex, recoveryIndex uint64) (handovers []*Handover) {
	child := NewTable()
	child.spilledIndexTime, child.Routing = t.spilledIndexTime, Routing{
		SpreadLeases: t.SpreadLeases, Fence: fence, FenceIndex: t.FenceIndex,
		ParentFenceIndex: t.FenceIndex, IndexOffset: t.IndexOffset + t.FenceIndex,
	}
	sizeBytes := 0
	addHandover := func(isLast bool) {
		handovers, sizeBytes = append(handovers, &Handover{History{Base: child}.Encode(), catalogIndex, isLast}), 0
		clear(child.Streams)
	}
	var previousSource string
	for _, stream := range slices.SortedFunc(maps.Values(t.Streams), CompareStreams) {
		if stream.IsShared { // The retry of any of its batches can reach the child.
			child.spilledIndexTime = max(child.spilledIndexTime, stream.maxIndexTime)
		}
		if stream.IsShared || !fence.containsSource(stream.Key.Tenant, stream.Key.Source) {
			continue
		}
		if sizeBytes >= maxRestoredStreamBytes && stream.Key.Source != previousSource {
			addHandover(false)
		}
		movedStream := *stream
		if movedStream.Origins = stream.Origins.merge(); stream.LastIndex < recoveryIndex {
			movedStream.LastIndex = 0 // See canHaveLostBatchesLocked.
		}
		child.Streams[stream.Key], previousSource = &movedStream, stream.Key.Source
		sizeBytes += len(appendStream(nil, &movedStream))
	}
	addHandover(true)
	return handovers
}

// addHandedOverStreams counts as a spill, because the parent's files have streams and batches that t lacks. It ignores
// the repetitions of a complete handover, which a deposed leader can send at any later time.
func (t *Table) addHandedOverStreams(header *Header) {
	received, err := decodeTable(header.Command.Handover.Table)
	if err != nil {
		panic(fmt.Errorf("handover at index=%d: %w", header.Index, err)) // See replica.Restore.
	}
	if received.ParentFenceIndex <= t.ParentFenceIndex {
		return
	}
	if header.Command.Handover.IsLast {
		t.ParentFenceIndex = received.ParentFenceIndex
	}
	t.Fence, t.FenceIndex, t.IndexOffset = received.Fence, header.Index, max(t.IndexOffset, received.IndexOffset)
	t.SpillIndex, t.spilledIndexTime = header.Index, max(t.spilledIndexTime, received.spilledIndexTime)
	t.SpreadLeases = mergeSpreadLeases(t.SpreadLeases, received.SpreadLeases)
	for key, stream := range received.Streams {
		if existing := t.Streams[key]; existing != nil && existing.Sequence > stream.Sequence {
			continue // A recovery has left the parent with an older table than it had handed over.
		}
		if stream.LastIndex != 0 {
			stream.LastIndex = header.Index
		}
		if stream.Origins != nil {
			stream.Origins.index = header.Index
		}
		t.Streams[key] = stream
	}
}
