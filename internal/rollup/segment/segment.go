// Package segment stores the summaries of one partition as a log-structured List of immutable segments, in memory and
// in files.
//
// Invariants:
//   - A cell of a List is the sum of that cell in its segments, from the newest one that erases the cell on.
//   - Merge of consecutive segments changes no cell, except below its floors.
//   - A file that is missing, truncated or corrupt yields a DamageError, never other cells.
//   - A read of a file ends within IOTimeout, if necessary with ErrStalled.
package segment

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Segment is pieces of any tenants and services. The zero value is empty.
type Segment struct {
	Description

	entries []entry // Sorted. Nil for a file.
	// isDelta is true if the entries have only FinestLayers, are not divided into chunks, and stand for all layers.
	isDelta   bool
	directory *Directory // Nil in memory.
}

// Description is all of a Segment but its entries.
type Description struct {
	FileID     uint64 `cbor:"1,keyasint"` // Zero in memory.
	SizeBytes  int64  `cbor:"2,keyasint"`
	IndexBytes int64  `cbor:"3,keyasint"`
	Checksum   uint32 `cbor:"4,keyasint"` // Of the index.
	// Extents has, by tenant, the times of all entries and erasures.
	Extents map[string]TimeSet `cbor:"5,keyasint"`
	// Erasures is the cells for which the segment replaces the older ones.
	Erasures Regions `cbor:"6,keyasint"`
	// OldestByLayer and OldestByTenant have the start of the oldest cell of a file.
	OldestByLayer  map[Layer]int64  `cbor:"7,keyasint"`
	OldestByTenant map[string]int64 `cbor:"8,keyasint"`
	// Layers contains those of all entries and erasures. The order of segments with disjoint Layers does not matter.
	Layers Layers `cbor:"9,keyasint"`
	// OldestBySignal is OldestByTenant for the tables that expire with each signal. The files of release 0.4.0 lack it.
	OldestBySignal map[string]map[model.Signal]int64 `cbor:"10,keyasint,omitempty"`
}

type entryKey struct {
	tenant     string
	layer      Layer
	chunkStart int64
	service    string
}

type entry struct {
	entryKey
	times model.TimeRange
	data  []byte // Nil in the index of a file, which has the following fields instead.

	offset              int64
	sizeBytes, checksum uint32
}

const entryOverheadBytes = 104

func compareKeys(left, right *entryKey) int {
	switch {
	case left.tenant != right.tenant:
		return cmp.Compare(left.tenant, right.tenant)
	case left.layer != right.layer:
		return cmp.Compare(left.layer, right.layer)
	case left.chunkStart != right.chunkStart:
		return cmp.Compare(left.chunkStart, right.chunkStart)
	default:
		return cmp.Compare(left.service, right.service)
	}
}

func sortEntries(entries []entry) {
	sort.Slice(entries, func(left, right int) bool {
		return compareKeys(&entries[left].entryKey, &entries[right].entryKey) < 0
	})
}

// IsFile reports whether s is stored in a file.
func (s *Segment) IsFile() bool { return s.FileID != 0 }

// Builder collects the pieces of a segment in memory. The zero value is empty.
type Builder struct{ entries []entry }

// AddDelta adds pieces of FinestLayers for BuildDelta. It retains their data.
func (b *Builder) AddDelta(tenant, service string, pieces []summary.Piece) {
	for _, piece := range pieces {
		key := entryKey{tenant: tenant, layer: GetFinestLayer(piece.Table), service: service}
		b.entries = append(b.entries, entry{entryKey: key, times: piece.Times, data: piece.Data})
	}
}

// BuildDelta returns a segment that adds the pieces to all layers.
func (b *Builder) BuildDelta() *Segment {
	builtSegment := b.Build(nil)
	builtSegment.isDelta = true
	return builtSegment
}

// AddLayer adds the sum of pieces to one layer, for Build. Their steps must divide that of the layer.
func (b *Builder) AddLayer(merger *summary.Merger, tenant, service string, layer Layer, pieces []summary.Piece) error {
	chunks, err := merger.AppendMerged(nil, pieces, layer.GetStepNanos(), layer.getChunkNanos())
	for _, chunk := range chunks {
		key := entryKey{tenant, layer, model.FloorTime(chunk.Times.Start, layer.getChunkNanos()), service}
		b.entries = append(b.entries, entry{entryKey: key, times: chunk.Times, data: chunk.Data})
	}
	return err
}

// AddBuilder adds the pieces of other.
func (b *Builder) AddBuilder(other *Builder) { b.entries = append(b.entries, other.entries...) }

// GetSizeBytes returns the memory of the pieces.
func (b *Builder) GetSizeBytes() (sizeBytes int64) {
	for index := range b.entries {
		sizeBytes += entryOverheadBytes + int64(len(b.entries[index].data))
	}
	return sizeBytes
}

// Build returns a segment that erases the given cells and then adds the pieces. It empties b.
func (b *Builder) Build(erasures Regions) *Segment {
	sortEntries(b.entries)
	builtSegment := &Segment{
		Description: Description{Extents: map[string]TimeSet{}, Erasures: erasures, Layers: StoredLayers},
	}
	builtSegment.SizeBytes = b.GetSizeBytes()
	var ranges []model.TimeRange
	for index := range b.entries {
		addedEntry := &b.entries[index]
		if last := len(ranges) - 1; last >= 0 && ranges[last].Overlaps(addedEntry.times) {
			ranges[last] = ranges[last].Union(addedEntry.times)
		} else {
			ranges = append(ranges, addedEntry.times)
		}
		if index+1 == len(b.entries) || b.entries[index+1].tenant != addedEntry.tenant {
			builtSegment.Extents[addedEntry.tenant], ranges = slices.Clone(NewTimeSet(ranges...).Simplify()), ranges[:0]
		}
	}
	builtSegment.entries = slices.Clone(b.entries)
	clear(b.entries)
	b.entries = b.entries[:0]
	for _, erasure := range erasures {
		builtSegment.Extents[erasure.Tenant] = builtSegment.Extents[erasure.Tenant].Union(erasure.Times).Simplify()
	}
	return builtSegment
}

// List is segments from the oldest to the newest. It is immutable.
type List []*Segment

// Overlaps reports whether l can have a cell of tenant in times.
func (l List) Overlaps(tenant string, times model.TimeRange) bool {
	return slices.ContainsFunc(l, func(s *Segment) bool { return s.Extents[tenant].Overlaps(times) })
}

// GetExtent returns a range that contains every cell of tenant.
func (l List) GetExtent(tenant string) (times model.TimeRange) {
	for _, s := range l {
		times = times.Union(s.Extents[tenant].GetBounds())
	}
	return times
}

// Selector selects cells of one stored layer.
type Selector struct {
	Tenant  string
	Service string // Or AllServices.
	Layer   Layer
	Times   model.TimeRange // Whole cells.
}

func (s *Selector) matchEntry(candidate *entry) bool {
	return (s.Service == AllServices || candidate.service == s.Service) && candidate.times.Overlaps(s.Times)
}

// Read calls visit with pieces whose sum is the selected cells. Those from files are stored in buffer.
func (l List) Read(ctx context.Context, selector Selector, buffer *Buffer, visit func(string, summary.Piece)) error {
	var erasures []*Region
	for _, s := range slices.Backward(l) {
		if !s.Layers.Has(selector.Layer) || !s.Extents[selector.Tenant].Overlaps(selector.Times) {
			continue
		}
		entries, err := s.readEntries(ctx, selector, buffer)
		if err != nil {
			return err
		}
		for index := range entries {
			foundEntry := &entries[index]
			foundEntry.visitPieces(selector.Times, erasures, func(piece summary.Piece) {
				visit(foundEntry.service, piece)
			})
		}
		for _, erasure := range s.Erasures.SelectTenant(selector.Tenant) {
			if erasure.Layers.Has(selector.Layer) && erasure.Times.Overlaps(selector.Times) {
				erasures = append(erasures, erasure)
			}
		}
	}
	return nil
}

func (e *entry) getPiece(times model.TimeRange) summary.Piece {
	return summary.Piece{Table: e.layer.GetTable(), StepNanos: e.layer.GetStepNanos(), Times: times, Data: e.data}
}

// visitPieces calls visit with the cells of e in times, without those in the times of an erasure of its service.
func (e *entry) visitPieces(times model.TimeRange, erasures []*Region, visit func(summary.Piece)) {
	remaining := TimeSet{e.times.Intersect(times)}
	for _, erasure := range erasures {
		if erasure.Service == AllServices || erasure.Service == e.service {
			remaining = remaining.Subtract(erasure.Times)
		}
	}
	for _, times := range remaining {
		if !times.IsEmpty() {
			visit(e.getPiece(times))
		}
	}
}

// readEntries returns the entries that overlap selector, with their data. The slice is valid until the next call.
func (s *Segment) readEntries(ctx context.Context, selector Selector, buffer *Buffer) ([]entry, error) {
	if !s.IsFile() {
		buffer.entries = s.appendSelectedEntries(buffer.entries[:0], selector)
		return buffer.entries, nil
	}
	openedFile, err := s.openFile(ctx)
	if err != nil {
		return nil, err
	}
	buffer.entries = openedFile.appendSelectedEntries(buffer.entries[:0], selector)
	return buffer.entries, s.loadEntries(openedFile.file, buffer.entries, buffer)
}

func (s *Segment) appendSelectedEntries(selectedEntries []entry, selector Selector) []entry {
	entries := s.entries
	first, lastChunkStart := entryKey{tenant: selector.Tenant, layer: selector.Layer}, int64(0)
	if s.isDelta {
		first.layer = GetFinestLayer(selector.Layer.GetTable())
	} else {
		first.chunkStart = model.FloorTime(selector.Times.Start, selector.Layer.getChunkNanos())
		lastChunkStart = selector.Times.End - 1
	}
	index := sort.Search(len(entries), func(index int) bool {
		return compareKeys(&entries[index].entryKey, &first) >= 0
	})
	for ; index < len(entries); index++ {
		candidate := &entries[index]
		if candidate.layer != first.layer || candidate.chunkStart > lastChunkStart || candidate.tenant != first.tenant {
			break
		}
		if selector.matchEntry(candidate) {
			selectedEntries = append(selectedEntries, *candidate)
		}
	}
	return selectedEntries
}
