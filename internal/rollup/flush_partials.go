package rollup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// listFlushPartials returns the partials of the entries that flush has. A flush is sorted by service, so it costs as
// much to read for one epoch as for all. It is therefore summarized for all of them at once; otherwise a replica that
// has fallen behind the memtables would advance more slowly than the epochs.
func (s *summarizer) listFlushPartials(
	ctx context.Context, flush *catalog.Part, entries model.LogRange, rules summary.Tables,
) ([]*logPartials, error) {
	defer func() { s.flushReadAt.Store(new(time.Now())) }()
	bounds := []uint64{max(entries.After, flush.Log.After), min(entries.Through, flush.Log.Through)}
	getPartials := func(entries model.LogRange) (*dividedPartials, error) {
		return s.flushPartials.GetOrCompute(ctx, partialsKey{entries, rules},
			func(ctx context.Context) (*dividedPartials, int64, error) {
				return s.buildFlushPartials(ctx, flush, s.listCuts(entries, bounds), rules)
			})
	}
	epochPartials, err := getPartials(flush.Log)
	if err == nil &&
		(!slices.Contains(epochPartials.cuts, bounds[0]) || !slices.Contains(epochPartials.cuts, bounds[1])) {
		// A delivery can end between two cuts.
		epochPartials, err = getPartials(model.LogRange{Shard: entries.Shard, After: bounds[0], Through: bounds[1]})
	}
	if err != nil {
		return nil, err
	}
	return epochPartials.partials[slices.Index(epochPartials.cuts, bounds[0]):slices.Index(epochPartials.cuts,
		bounds[1])], nil
}

// expireFlushPartials frees the partials of flushes once no replica catches up.
func (s *summarizer) expireFlushPartials(context.Context) error {
	if readAt := s.flushReadAt.Load(); readAt != nil && time.Since(*readAt) > fetchTimeout &&
		s.flushReadAt.CompareAndSwap(readAt, nil) {
		s.flushPartials.Clear()
	}
	return nil
}

// listCuts returns bounds, the bounds of entries, and the cuts of readable epochs between those, in ascending order.
func (s *summarizer) listCuts(entries model.LogRange, bounds []uint64) []uint64 {
	cuts, state := append([]uint64{entries.After, entries.Through}, bounds...), s.catalog.State()
	for epoch := state.GetNewestEpoch(); epoch != nil && epoch.Cuts.GetIndex(entries.Shard) > entries.After; {
		cuts, epoch = append(cuts, min(epoch.Cuts.GetIndex(entries.Shard), entries.Through)), state.GetEpoch(epoch.Number-1)
	}
	slices.Sort(cuts)
	return slices.Compact(cuts)
}

// buildFlushPartials summarizes the rows between the first and the last of cuts.
func (s *summarizer) buildFlushPartials(
	ctx context.Context, flush *catalog.Part, cuts []uint64, rules summary.Tables,
) (_ *dividedPartials, sizeBytes int64, _ error) {
	reader, err := s.parts.OpenPart(ctx, flush)
	if err != nil {
		return nil, 0, err
	}
	var mutex sync.Mutex
	partials := make([][]tenantPartial, len(cuts)-1)
	err = admission.RunEach(ctx, len(reader.ListBlocks()), func(ctx context.Context, blockIndex int) error {
		columns := summary.ListColumns(reader.ListBlocks()[blockIndex].Signal, storedTables)
		source, err := reader.ReadBlock(ctx, blockIndex, append(columns, block.ColumnLogIndex))
		if err != nil {
			return err
		}
		rowsByRange := make([][]uint32, len(partials))
		for row, logIndex := range source.FindColumn(block.ColumnLogIndex, block.Int).Ints {
			if index, _ := slices.BinarySearch(cuts, uint64(logIndex)); 0 < index && index < len(cuts) {
				rowsByRange[index-1] = append(rowsByRange[index-1], uint32(row))
			}
		}
		for index := 0; index < len(partials) && err == nil; index++ {
			if rows := rowsByRange[index]; len(rows) > 0 {
				var builtPartials []tenantPartial
				builtPartials, err = s.appendPartials(ctx, nil, source.Take(rows), 0, len(rows), rules)
				mutex.Lock()
				partials[index] = append(partials[index], builtPartials...)
				mutex.Unlock()
			}
		}
		return err
	})
	epochPartials := &dividedPartials{cuts: cuts}
	for index := range partials {
		epochPartials.partials = append(epochPartials.partials, encodePartials(partials[index]))
		sizeBytes += epochPartials.partials[index].getSizeBytes()
	}
	return epochPartials, sizeBytes, err
}

// visitFlushedTimes calls visit with the times of the rows that flush has of entries.
func (s *summarizer) visitFlushedTimes(
	ctx context.Context, flush *catalog.Part, entries model.LogRange, visit rowVisitor,
) error {
	reader, err := s.parts.OpenPart(ctx, flush)
	if err != nil {
		return err
	}
	for blockIndex := range reader.ListBlocks() {
		err := admission.Run(ctx, func(ctx context.Context) error {
			source, err := reader.ReadBlock(ctx, blockIndex, []string{block.ColumnLogIndex})
			if err != nil {
				return err
			}
			var rows []uint32
			for row, index := range source.FindColumn(block.ColumnLogIndex, block.Int).Ints {
				if entries.After < uint64(index) && uint64(index) <= entries.Through {
					rows = append(rows, uint32(row))
				}
			}
			if len(rows) == 0 {
				return nil
			}
			source, err = reader.ReadRows(ctx, blockIndex, []string{block.ColumnTime}, rows)
			if err != nil {
				return err
			}
			return visit(source, 0, source.RowCount)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
