package segment

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// MergeOptions configures List.Merge.
type MergeOptions struct {
	Merger *summary.Merger
	// IsForFile requires a result that Directory.WriteFiles accepts.
	IsForFile bool
	// Older is the segments before the merged ones. An erasure that overlaps none of them is dropped.
	Older List
	// GetFloor returns the time before which no read uses a layer. The cells that start before it are dropped.
	GetFloor func(tenant string, layer Layer) int64
}

// FindMergeInputs returns the indexes [first, end) of at least minCount consecutive segments that isEligible accepts,
// that have at most maxBytes, and of which none has more than half of their size. A byte is thus rewritten a
// logarithmic number of times. The range is empty if there are no such segments.
func (l List) FindMergeInputs(minCount int, maxBytes int64, isEligible func(*Segment) bool) (first, end int) {
	for first = range l {
		var totalBytes, largestBytes int64
		for last := first; last < len(l) && isEligible(l[last]) && totalBytes+l[last].SizeBytes <= maxBytes; last++ {
			totalBytes, largestBytes = totalBytes+l[last].SizeBytes, max(largestBytes, l[last].SizeBytes)
			if last-first+1 >= minCount && 2*largestBytes <= totalBytes {
				end = last + 1
			}
		}
		if end > 0 {
			return first, end
		}
	}
	return 0, 0
}

// Replace returns l with outputs at the index of the first of inputs, and without those. If l lacks one of them, it
// returns l and false. No segment between the inputs may share a layer with them.
func (l List) Replace(inputs, outputs List) (List, bool) {
	keptSegments := slices.DeleteFunc(slices.Clone(l), func(s *Segment) bool { return slices.Contains(inputs, s) })
	if len(keptSegments)+len(inputs) != len(l) {
		return l, false
	}
	return slices.Insert(keptSegments, slices.Index(l, inputs[0]), outputs...), true
}

// Merge returns one segment in memory that is equivalent to l.
func (l List) Merge(ctx context.Context, options MergeOptions) (*Segment, error) {
	isLayered := func(s *Segment) bool { return !s.isDelta }
	if !options.IsForFile && !slices.ContainsFunc(l, isLayered) {
		return l.mergeAlike(ctx, options)
	}
	var layeredSegments List
	for len(l) > 0 {
		next, count := l[0], 1
		if next.isDelta {
			for count < len(l) && l[count].isDelta {
				count++
			}
			delta, err := l[:count].mergeAlike(ctx, options)
			if err == nil {
				next, err = delta.buildLayers(ctx, options.Merger)
			}
			if err != nil {
				return nil, err
			}
		}
		layeredSegments, l = append(layeredSegments, next), l[count:]
	}
	return layeredSegments.mergeAlike(ctx, options)
}

// buildLayers converts a merged delta to a segment with all layers, each from the next finer one.
func (s *Segment) buildLayers(ctx context.Context, merger *summary.Merger) (*Segment, error) {
	var builder Builder
	for index := range s.entries {
		source := &s.entries[index]
		pieces := []summary.Piece{source.getPiece(source.times)}
		for layer := range (GetLayers(source.layer.GetTable()) & StoredLayers).All() {
			firstIndex := len(builder.entries)
			if err := builder.AddLayer(merger, source.tenant, source.service, layer, pieces); err != nil {
				return nil, err
			}
			pieces = pieces[:0]
			for _, addedEntry := range builder.entries[firstIndex:] {
				pieces = append(pieces, addedEntry.getPiece(addedEntry.times))
			}
		}
		if err := admission.Yield(ctx); err != nil {
			return nil, err
		}
	}
	return builder.Build(nil), nil
}

// mergeInput is an entry, and the erasures of the newer segments.
type mergeInput struct {
	*entry
	erasures *Regions
}

// mergeAlike is Merge for segments that are all deltas, or all not.
func (l List) mergeAlike(ctx context.Context, options MergeOptions) (*Segment, error) {
	var inputs []mergeInput
	erasures := new(Regions)
	for _, s := range slices.Backward(l) {
		entries, err := s.readAllEntries(ctx)
		if err != nil {
			return nil, err
		}
		for index := range entries {
			inputs = append(inputs, mergeInput{&entries[index], erasures})
		}
		erasures = new(erasures.Add(s.Erasures...))
	}
	slices.SortFunc(inputs, func(left, right mergeInput) int { return compareKeys(&left.entryKey, &right.entryKey) })
	merger := entryMerger{MergeOptions: options, isDelta: l[0].isDelta}
	for len(inputs) > 0 {
		count := 1
		for count < len(inputs) && inputs[count].entryKey == inputs[0].entryKey {
			count++
		}
		if err := merger.mergeEntries(inputs[:count]); err != nil {
			return nil, err
		}
		if err := admission.Yield(ctx); err != nil {
			return nil, err
		}
		inputs = inputs[count:]
	}
	mergedSegment := merger.builder.Build(slices.DeleteFunc(*erasures, func(erasure *Region) bool {
		return !options.Older.Overlaps(erasure.Tenant, erasure.Times.GetBounds())
	}))
	mergedSegment.isDelta = merger.isDelta
	return mergedSegment, nil
}

type entryMerger struct {
	MergeOptions
	isDelta  bool
	builder  Builder
	pieces   []summary.Piece
	erasures []*Region
}

// mergeEntries adds the sum of inputs, which have one key, to m.builder.
func (m *entryMerger) mergeEntries(inputs []mergeInput) error {
	key, times := inputs[0].entryKey, model.AllTime
	if !m.isDelta {
		droppedRange := model.TimeRange{Start: math.MinInt64, End: m.GetFloor(key.tenant, key.layer)}
		if alignedRange := summary.AlignTimes(droppedRange, key.layer.GetStepNanos()); !alignedRange.IsEmpty() {
			times.Start = alignedRange.End
		}
	}
	m.pieces = m.pieces[:0]
	for _, input := range inputs {
		m.erasures = m.erasures[:0]
		if erasedTimes := input.erasures.GetTimes(key.tenant, key.service, key.layer); len(erasedTimes) > 0 {
			m.erasures = append(m.erasures, &Region{Times: erasedTimes})
		}
		input.visitPieces(times, m.erasures, func(piece summary.Piece) { m.pieces = append(m.pieces, piece) })
	}
	switch {
	case len(inputs) == 1 && len(m.pieces) == 1 && m.pieces[0].Times == inputs[0].times:
		// The copy releases the buffer that the data shares with other entries.
		copiedEntry := entry{entryKey: key, times: inputs[0].times, data: bytes.Clone(inputs[0].data)}
		m.builder.entries = append(m.builder.entries, copiedEntry)
		return nil
	case m.isDelta:
		var storage [1]summary.Piece
		mergedPieces, err := m.Merger.AppendMerged(storage[:0], m.pieces, key.layer.GetStepNanos(), 0)
		m.builder.AddDelta(key.tenant, key.service, mergedPieces)
		return err
	default:
		return m.builder.AddLayer(m.Merger, key.tenant, key.service, key.layer, m.pieces)
	}
}
