package scan

import (
	"context"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

// maxCachedPointRows keeps a selector of most series from displacing other entries of the cache.
const maxCachedPointRows = 1 << 14

// runPoints is the decoded rows of some runs of a block, under a mask and at all times.
type runPoints struct {
	points  *block.Block
	runEnds []uint32 // By run: the end of its rows in points.
}

func (s *runScan) getPointsKey(c *chunk, columns []string, runs []block.SeriesRun) cacheKey {
	identity := make([]byte, 0, 8*len(runs))
	for _, run := range runs {
		identity = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(identity, run.FirstRow),
			run.RowCount)
	}
	return cacheKey{
		kind: entryRunPoints, part: c.id, blockIndex: c.blockIndex, mask: c.mask, computation: xxh3.Hash128(identity),
		variant: strings.Join(columns, ",") + strconv.FormatBool(s.AddColumns != nil),
	}
}

// getRunPoints returns the columns of runs, which are in ascending order. It caches those of a block that an end of the
// range divides, because the result for that block serves no other range. Selectors of the same runs share the entry.
func (s *runScan) getRunPoints(
	ctx context.Context, key cacheKey, c *chunk, columns []string, runs []block.SeriesRun,
) (*runPoints, error) {
	return getOrCompute(ctx, s.worker, key, func(ctx context.Context) (*runPoints, int64, error) {
		result := &runPoints{points: new(block.Block), runEnds: make([]uint32, len(runs))}
		err := c.reader.VisitRuns(ctx, c.blockIndex, columns, runs, func(points *block.Block) {
			s.statistics.Add(dispatch.CounterScannedRows, int64(points.RowCount))
			rows, endRow := block.GetRowSequence(points.RowCount), uint32(0)
			if !c.mask.selectsAll() {
				rows = c.mask.filterRows(points, slices.Clone(rows))
				points = points.Take(rows)
			}
			for index, run := range runs {
				endRow += run.RowCount
				end, _ := slices.BinarySearch(rows, endRow)
				result.runEnds[index] = uint32(end)
			}
			if s.AddColumns != nil {
				points = s.AddColumns(points)
			}
			result.points = cloneBlock(points)
		})
		const columnBytes = int(unsafe.Sizeof(block.Column{}))
		return result, int64(result.points.SizeBytes() + len(columns)*columnBytes + 4*len(runs)), err
	})
}

func cloneBlock(source *block.Block) *block.Block {
	clone := *source
	clone.Columns = slices.Clone(source.Columns)
	for index := range clone.Columns {
		c := &clone.Columns[index]
		c.Rows, c.Ints = slices.Clone(c.Rows), slices.Clone(c.Ints)
		c.Codes, c.ListEnds = slices.Clone(c.Codes), slices.Clone(c.ListEnds)
		c.Dictionary = block.Dictionary{Data: slices.Clone(c.Dictionary.Data), Ends: slices.Clone(c.Dictionary.Ends)}
	}
	return &clone
}

// clipRuns makes the runs of p refer to their rows in times, and removes those without any.
func (p *runPoints) clipRuns(runs []block.SeriesRun, times model.TimeRange) []block.SeriesRun {
	keptRuns, allTimes, firstRow := runs[:0], p.points.GetTimes(), uint32(0)
	for index, run := range runs {
		first, _ := slices.BinarySearch(allTimes[firstRow:p.runEnds[index]], times.Start)
		end, _ := slices.BinarySearch(allTimes[firstRow:p.runEnds[index]], times.End)
		if first < end {
			run.FirstRow, run.RowCount = firstRow+uint32(first), uint32(end-first)
			keptRuns = append(keptRuns, run)
		}
		firstRow = p.runEnds[index]
	}
	return keptRuns
}
