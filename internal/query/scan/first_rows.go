package scan

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

// FirstRanks retains the lowest ranks that it is given.
type FirstRanks struct{ *kernel.Selection[int64] }

// NewFirstRanks returns a FirstRanks that retains limit ranks.
func NewFirstRanks(limit int) FirstRanks {
	return FirstRanks{kernel.NewSelection(limit, cmp.Compare[int64])}
}

// GetLast returns a rank that none of the first rows exceeds. It is exact after List.
func (f FirstRanks) GetLast() int64 {
	if last, exists := f.GetBound(); exists {
		return last
	}
	return math.MaxInt64
}

// BlockMatch is a chunk that has a selected row.
type BlockMatch struct {
	UnitIndex  int
	BlockIndex int
	FirstRank  int64
}

// findFirstTimes answers KindFindFirstTimes with the lowest Page.Limit ranks and the chunks that can hold those rows.
func (w *worker) findFirstTimes(ctx context.Context) ([]byte, error) {
	return w.getCachedPayload(ctx, w.computeFirstTimes)
}

func (w *worker) computeFirstTimes(ctx context.Context) ([]byte, error) {
	chunks, err := w.listAllChunks(ctx)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(chunks, func(a, b chunk) int {
		return cmp.Compare(w.Page.GetFirstRank(a.times), w.Page.GetFirstRank(b.times))
	})
	var mutex sync.Mutex
	var matches []BlockMatch
	ranks := NewFirstRanks(w.Page.Limit)
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		mutex.Lock()
		times := w.Page.RestrictRanks(w.Ranges[0], math.MinInt64, ranks.GetLast())
		mutex.Unlock()
		if !times.Overlaps(c.times) {
			return nil
		}
		source, rows, err := w.selectRows(ctx, evaluator, c, w.program, []model.TimeRange{times})
		if err != nil || len(rows) == 0 {
			return err
		}
		firstRank, chunkRanks := selectFirstRanks(&w.Page, source.GetTimes(), rows)
		mutex.Lock()
		defer mutex.Unlock()
		matches = append(matches, BlockMatch{c.unitIndex, c.blockIndex, firstRank})
		for _, rank := range chunkRanks {
			ranks.Add(rank)
		}
		return nil
	})
	payload := binary.AppendUvarint(nil, uint64(len(ranks.List())))
	for _, rank := range ranks.List() {
		payload = binary.LittleEndian.AppendUint64(payload, uint64(rank))
	}
	for _, match := range matches {
		if match.FirstRank <= ranks.GetLast() {
			payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(match.UnitIndex)),
				uint64(match.BlockIndex))
			payload = binary.AppendVarint(payload, match.FirstRank)
		}
	}
	return payload, err
}

// selectFirstRanks returns the lowest rank of rows, and the lowest p.Limit ranks that count toward the limit.
func selectFirstRanks(p *kernel.Page, times []int64, rows []uint32) (firstRank int64, ranks []int64) {
	selection := NewFirstRanks(p.Limit)
	firstRank = math.MaxInt64
	for position := range rows {
		// Times mostly ascend with rows. In the order of the listing, most rows are rejected by one comparison.
		if p.Descending {
			position = len(rows) - 1 - position
		}
		timeNanos := times[rows[position]]
		firstRank = min(firstRank, p.ToRank(timeNanos))
		if len(p.AfterKey) == 0 || timeNanos != kernel.GetKeyTime(p.AfterKey) {
			selection.Add(p.ToRank(timeNanos))
		}
	}
	return firstRank, selection.List()
}
