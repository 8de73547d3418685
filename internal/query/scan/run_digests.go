package scan

import (
	"context"
	"slices"
	"time"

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

// scanDigests passes to addResult what the stored digests of chunks decide, and returns selection without those runs.
// Which runs those are depends only on their block and its selected times, so the results of the others can be cached.
func (s *runScan) scanDigests(
	ctx context.Context, chunks []chunk, selection *runSelection, addResult func([]byte, error) error,
) (*runSelection, error) {
	remaining := *selection
	remaining.blocks = slices.Clone(selection.blocks)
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
		if err != nil {
			return nil, err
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
		if err := addResult(s.ReduceDigests(selection.withRuns(nil), runs), admission.Yield(ctx)); err != nil {
			return nil, err
		}
		for _, blockIndex := range batch { // runs has the order of batch and of the runs of each block.
			group := &remaining.blocks[blockIndex]
			group.runs = slices.DeleteFunc(slices.Clone(group.runs), func(run block.SeriesRun) (isReduced bool) {
				if len(runs) > 0 && runs[0].SeriesRun == run {
					isReduced, runs = runs[0].IsReduced, runs[1:]
				}
				return isReduced
			})
		}
	}
	for index := range chunks {
		blockIndex := chunks[index].blockIndex
		chunks[index].isStarted = len(remaining.blocks[blockIndex].runs) < len(selection.blocks[blockIndex].runs)
	}
	return &remaining, nil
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
