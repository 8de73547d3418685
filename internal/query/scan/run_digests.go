package scan

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/part"
)

// DigestedRun is a run and the stored digests of exactly its selected rows, of which there can be none.
type DigestedRun struct {
	block.SeriesRun
	Digests          []part.Digest
	MayHaveStartTime bool
	IsReduced        bool // RunSelector.ReduceDigests sets it.
}

// maxDigestedBlockCount bounds the memory of the decoded digests, which take at most 2 bytes for each row.
const maxDigestedBlockCount = 64

// digestResult is what the stored digests of the chunks of a part decide. It is immutable.
type digestResult struct {
	partials [][]byte
	// remainingRuns has the other runs of each block of which partials have some. They depend only on the block and its
	// selected times, so their results can be cached too.
	remainingRuns map[int][]block.SeriesRun
}

// scanDigests passes the digestResult of the chunks of whole to addResult, and returns selection without its runs.
func (s *runScan) scanDigests(
	ctx context.Context, whole *chunk, selection *runSelection, addResult func([]byte, error) error,
) (*runSelection, error) {
	chunks, key := s.parts[whole.openedPart].chunks, s.getScanKey(whole)
	key.kind, key.variant = entryDigests, fmt.Sprint(s.Units[whole.unitIndex].Blocks)
	result, err := getOrCompute(ctx, s.worker, key, func(ctx context.Context) (digestResult, int64, error) {
		return s.reduceDigests(ctx, chunks, selection)
	})
	if err != nil || len(result.remainingRuns) == 0 {
		return selection, err
	}
	for _, partial := range result.partials {
		if err := addResult(partial, nil); err != nil {
			return nil, err
		}
	}
	remaining := *selection
	remaining.blocks = slices.Clone(selection.blocks)
	for index := range chunks {
		if runs, isStarted := result.remainingRuns[chunks[index].blockIndex]; isStarted {
			chunks[index].isStarted, remaining.blocks[chunks[index].blockIndex].runs = true, runs
		}
	}
	return &remaining, nil
}

func (s *runScan) reduceDigests(
	ctx context.Context, chunks []chunk, selection *runSelection,
) (result digestResult, sizeBytes int64, _ error) {
	const mapEntryBytes = 64
	result.remainingRuns = map[int][]block.SeriesRun{}
	var blockIndexes []int
	for index := range chunks {
		c, times := &chunks[index], s.Ranges[0].Intersect(chunks[index].times)
		if len(selection.blocks[c.blockIndex].runs) > 0 && c.mask.selectsAll() &&
			(times == c.times || times.End-times.Start >= int64(time.Hour)) {
			blockIndexes = append(blockIndexes, c.blockIndex)
		}
	}
	for batch := range slices.Chunk(blockIndexes, maxDigestedBlockCount) {
		reader := chunks[0].reader
		digests, err := reader.ReadDigests(ctx, batch)
		if err = cmp.Or(err, admission.Yield(ctx)); err != nil {
			return digestResult{}, 0, err
		}
		var runs []DigestedRun
		for position, blockIndex := range batch {
			mayHaveStartTime := len(reader.ListBlocks()[blockIndex].FindColumns(block.ColumnStartTime)) > 0
			for _, run := range selection.blocks[blockIndex].runs {
				if selected, isExact := s.selectDigests(digests[position].FindRun(run)); isExact {
					runs = append(runs, DigestedRun{SeriesRun: run, Digests: selected,
						MayHaveStartTime: mayHaveStartTime})
				}
			}
		}
		if len(runs) == 0 {
			continue
		}
		partial := s.ReduceDigests(selection.withRuns(nil), runs)
		result.partials, sizeBytes = append(result.partials, partial), sizeBytes+int64(cap(partial))
		for _, blockIndex := range batch { // runs has the order of batch and of the runs of each block.
			var remaining []block.SeriesRun
			for _, run := range selection.blocks[blockIndex].runs {
				isReduced := false
				if len(runs) > 0 && runs[0].SeriesRun == run {
					isReduced, runs = runs[0].IsReduced, runs[1:]
				}
				if !isReduced {
					remaining = append(remaining, run)
				}
			}
			if len(remaining) < len(selection.blocks[blockIndex].runs) {
				result.remainingRuns[blockIndex] = remaining
				sizeBytes += mapEntryBytes + int64(cap(remaining))*int64(unsafe.Sizeof(block.SeriesRun{}))
			}
		}
	}
	return result, sizeBytes, nil
}

// selectDigests returns those of the digests of a run that are in the time range. It fails if one is so in part.
func (s *runScan) selectDigests(digests []part.Digest) (selected []part.Digest, isExact bool) {
	first, end := len(digests), len(digests)
	for index := range digests {
		times := digests[index].GetTimes()
		if !times.Overlaps(s.Ranges[0]) {
			continue
		}
		if times.Intersect(s.Ranges[0]) != times {
			return nil, false
		}
		first, end = min(first, index), index+1
	}
	return digests[first:end], len(digests) > 0
}
