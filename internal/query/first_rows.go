package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// A limited listing first finds the time of its last row from the filter and time columns alone. Only the blocks
// with a row up to that time are then read in full.
//
// A rank is a time that ascends in the order of the listing: the time itself, or its complement if descending.

// toRank converts a time to a rank, and a rank to a time.
func (p *page) toRank(timeNanos int64) int64 {
	if p.Descending {
		return ^timeNanos
	}
	return timeNanos
}

// getFirstRank returns the lowest rank in times, which is not empty.
func (p *page) getFirstRank(times model.TimeRange) int64 {
	return min(p.toRank(times.Start), p.toRank(times.End-1))
}

// restrictRanks returns the times whose rank is in [first, last].
func (p *page) restrictRanks(times model.TimeRange, first, last int64) model.TimeRange {
	if p.Descending {
		first, last = ^last, ^first
	}
	return times.Intersect(model.TimeRange{Start: first, End: min(last, math.MaxInt64-1) + 1})
}

// firstRanks retains the lowest ranks that it is given.
type firstRanks struct{ *kernel.Selection[int64] }

func newFirstRanks(limit int) firstRanks {
	return firstRanks{kernel.NewSelection(limit, cmp.Compare[int64])}
}

// getLast returns a rank that none of the first rows exceeds. It is exact after List.
func (f firstRanks) getLast() int64 {
	if last, found := f.GetBound(); found {
		return last
	}
	return math.MaxInt64
}

// blockMatch is a chunk that has a selected row.
type blockMatch struct {
	unitIndex  int
	blockIndex int
	firstRank  int64
}

// narrowToFirstRows returns the times and units that hold the first requested.Limit selected rows, and those that tie
// with the last in time. Rows at the time of requested.AfterKey are included without being counted.
func (c *coordinator) narrowToFirstRows(ctx context.Context, times model.TimeRange, units []unit, requested page) (model.TimeRange, []unit, error) {
	var narrowed struct {
		Times model.TimeRange
		Units []unit
	}
	key := resultKey{
		kind: taskFindFirstTimes, tenant: c.tenant, computation: requested.hashComputation(c.program), times: times,
		units: hashUnits(units, []model.TimeRange{times})[0],
	}
	encoded, err := c.engine.results.GetOrCompute(ctx, key, func(ctx context.Context) (encoded []byte, sizeBytes int64, err error) {
		narrowed.Times, narrowed.Units, err = c.findFirstRows(ctx, times, units, requested)
		encoded, narrowed.Units = wire.Marshal(&narrowed), nil
		return encoded, int64(cap(encoded)), err
	})
	if err == nil {
		err = wire.Unmarshal(encoded, &narrowed)
	}
	return narrowed.Times, narrowed.Units, err
}

// findFirstRows examines the units in time order, in batches of growing size, until the rest cannot contribute.
func (c *coordinator) findFirstRows(ctx context.Context, times model.TimeRange, units []unit, requested page) (model.TimeRange, []unit, error) {
	const initialBatchSize, batchGrowthFactor = 24, 8
	slices.SortStableFunc(units, func(a, b unit) int {
		return cmp.Compare(requested.getFirstRank(a.Times), requested.getFirstRank(b.Times))
	})
	ranks := newFirstRanks(requested.Limit)
	var matchedUnits []unit
	var matches []blockMatch
	for batchSize := max(initialBatchSize, len(c.epoch.Cuts)); len(units) > 0; batchSize *= batchGrowthFactor {
		batch := units[:min(batchSize, len(units))]
		responses, err := c.dispatch(ctx, task{Kind: taskFindFirstTimes, Units: batch, Ranges: []model.TimeRange{times}, Page: requested})
		if err != nil {
			return times, nil, err
		}
		for _, received := range responses {
			reader := wire.NewReader(received.payload)
			for range reader.ReadCount() {
				ranks.Add(int64(reader.ReadUint64()))
			}
			for len(reader.Remaining()) > 0 {
				matches = append(matches, blockMatch{len(matchedUnits) + int(reader.ReadUvarint()), int(reader.ReadUvarint()), reader.ReadVarint()})
			}
			if err := reader.Err(); err != nil {
				return times, nil, err
			}
			matchedUnits = append(matchedUnits, received.units...)
		}
		ranks.List()
		times = requested.restrictRanks(times, math.MinInt64, ranks.getLast())
		units = selectUnits(units[len(batch):], []model.TimeRange{times})
	}
	firstRank := ranks.getLast()
	for _, match := range matches {
		if match.firstRank <= ranks.getLast() {
			firstRank = min(firstRank, match.firstRank)
			matchedUnits[match.unitIndex].Blocks = append(matchedUnits[match.unitIndex].Blocks, match.blockIndex)
		}
	}
	matchedUnits = slices.DeleteFunc(matchedUnits, func(u unit) bool { return len(u.Blocks) == 0 })
	for index := range matchedUnits {
		if slices.Sort(matchedUnits[index].Blocks); matchedUnits[index].Part == 0 {
			matchedUnits[index].Blocks = nil // The chunks of a log range differ between replicas.
		}
	}
	return requested.restrictRanks(times, firstRank, ranks.getLast()), matchedUnits, nil
}

// findFirstTimes answers taskFindFirstTimes with the lowest Page.Limit ranks and the chunks that can hold those rows.
func (w *worker) findFirstTimes(ctx context.Context) ([]byte, error) {
	return w.getCachedPayload(ctx, w.computeFirstTimes)
}

func (w *worker) computeFirstTimes(ctx context.Context) ([]byte, error) {
	chunks, err := w.listAllChunks(ctx)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(chunks, func(a, b chunk) int { return cmp.Compare(w.Page.getFirstRank(a.times), w.Page.getFirstRank(b.times)) })
	var mutex sync.Mutex
	var matches []blockMatch
	ranks := newFirstRanks(w.Page.Limit)
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		mutex.Lock()
		times := w.Page.restrictRanks(w.Ranges[0], math.MinInt64, ranks.getLast())
		mutex.Unlock()
		if !times.Overlaps(c.times) {
			return nil
		}
		source, rows, err := w.selectRows(ctx, evaluator, c, w.program, []model.TimeRange{times})
		if err != nil || len(rows) == 0 {
			return err
		}
		firstRank, chunkRanks := w.Page.selectFirstRanks(source.GetTimes(), rows)
		mutex.Lock()
		defer mutex.Unlock()
		matches = append(matches, blockMatch{c.unitIndex, c.blockIndex, firstRank})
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
		if match.firstRank <= ranks.getLast() {
			payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(match.unitIndex)), uint64(match.blockIndex))
			payload = binary.AppendVarint(payload, match.firstRank)
		}
	}
	return payload, err
}

// selectFirstRanks returns the lowest rank of rows, and the lowest p.Limit ranks that count toward the limit.
func (p *page) selectFirstRanks(times []int64, rows []uint32) (firstRank int64, counted []int64) {
	selection := newFirstRanks(p.Limit)
	firstRank = math.MaxInt64
	for position := range rows {
		// Times mostly ascend with rows. In the order of the listing, most rows are rejected by one comparison.
		if p.Descending {
			position = len(rows) - 1 - position
		}
		timeNanos := times[rows[position]]
		firstRank = min(firstRank, p.toRank(timeNanos))
		if len(p.AfterKey) == 0 || timeNanos != kernel.GetKeyTime(p.AfterKey) {
			selection.Add(p.toRank(timeNanos))
		}
	}
	return firstRank, selection.List()
}
