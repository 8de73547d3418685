package query

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// record is a row and its position in the total order.
type record struct {
	timeNanos int64 // That of key, where comparisons find it without a cache miss.
	key       []byte
	encoded   []byte
}

// newRecordSelection has room for the page and for the records of previous pages that are identical to its first.
func (p *page) newRecordSelection() *kernel.Selection[record] {
	return kernel.NewSelection(p.Limit+p.SkipCount, p.compareRecords)
}

func (p *page) compareRecords(a, b record) int {
	if a.timeNanos != b.timeNanos {
		return cmp.Compare(p.toRank(a.timeNanos), p.toRank(b.timeNanos))
	}
	return p.CompareKeys(a.key, b.key)
}

func appendRecord(buffer, key, encoded []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(buffer, key), encoded)
}

func encodeRecords(records []record) []byte {
	sizeBytes := 0
	for _, r := range records {
		sizeBytes += len(r.key) + len(r.encoded) + 8
	}
	payload := make([]byte, 0, sizeBytes+trailerBytes)
	for _, r := range records {
		payload = appendRecord(payload, r.key, r.encoded)
	}
	return payload
}

func decodeRecords(payload []byte, visit func(record)) error {
	reader := wire.NewReader(payload)
	for len(reader.Remaining()) > 0 {
		if key, encoded := reader.ReadBytes(), reader.ReadBytes(); len(key) >= kernel.MinRecordKeyBytes {
			visit(record{kernel.GetKeyTime(key), key, encoded})
		} else {
			reader.Fail()
		}
	}
	return reader.Err()
}

// listRecords returns a page of records. If more follow, nextKey and nextSkipCount locate the next page.
func (c *coordinator) listRecords(
	ctx context.Context, times model.TimeRange, requested page,
) (rows []Row, nextKey []byte, nextSkipCount int, err error) {
	if len(requested.AfterKey) > 0 {
		times = requested.restrictRanks(times, requested.toRank(kernel.GetKeyTime(requested.AfterKey)), math.MaxInt64)
	}
	extended := requested
	extended.Limit++ // One more row shows whether another page follows.
	records, err := c.fetchRecords(ctx, times, extended)
	rows, nextKey, nextSkipCount = requested.selectRows(records)
	return rows, nextKey, nextSkipCount, err
}

// selectRows returns the results of listRecords, given the sorted records from the start of p on.
func (p *page) selectRows(records []record) (rows []Row, nextKey []byte, nextSkipCount int) {
	rows, nextKey = make([]Row, 0, len(records)), p.AfterKey
	for _, r := range records {
		if len(rows) == p.Limit {
			return rows, nextKey, nextSkipCount
		}
		if !bytes.Equal(r.key, nextKey) {
			nextKey, nextSkipCount = r.key, 0
		}
		if nextSkipCount++; nextSkipCount > p.SkipCount || !bytes.Equal(r.key, p.AfterKey) {
			rows = append(rows, Row{JSON: r.encoded, Time: model.Time(r.timeNanos)})
		}
	}
	return rows, nil, 0
}

// trailerBytes is the spare capacity in which a payload takes its statistics without a copy.
const trailerBytes = 8 * int(counterCount)

// maxCachedRecords keeps the pages of an export from evicting all other results.
const maxCachedRecords = 10_000

// fetchRecords returns the first records at or after requested.AfterKey, in order. They are cached by the times that
// they span, so that windows which start with the same records share them.
func (c *coordinator) fetchRecords(ctx context.Context, times model.TimeRange, requested page) (records []record, err error) {
	units, release, err := c.planHeldUnits(ctx, c.program.buildSelector(c.tenant, times))
	defer release()
	if err != nil {
		return nil, err
	}
	if times, units, err = c.narrowToFirstRows(ctx, times, units, requested); err != nil || len(units) == 0 {
		return nil, err
	}
	work := task{Kind: taskListRecords, Units: units, Ranges: []model.TimeRange{times}, Page: requested}
	if requested.Limit > maxCachedRecords {
		return c.mergeRecords(ctx, work)
	}
	key := resultKey{
		kind: taskListRecords, tenant: c.tenant, computation: requested.hashComputation(c.program), times: times, units: hashUnits(units, work.Ranges)[0],
	}
	payload, err := c.engine.results.GetOrCompute(ctx, key, func(ctx context.Context) ([]byte, int64, error) {
		merged, err := c.mergeRecords(ctx, work)
		payload := encodeRecords(merged)
		return payload, int64(cap(payload)), err
	})
	if err == nil {
		err = decodeRecords(payload, func(r record) { records = append(records, r) })
	}
	return records, err
}

func (c *coordinator) mergeRecords(ctx context.Context, work task) ([]record, error) {
	responses, err := c.dispatch(ctx, work)
	selection := work.Page.newRecordSelection()
	for _, received := range responses {
		if err == nil {
			err = decodeRecords(received.payload, func(r record) { selection.Add(r) })
		}
	}
	return selection.ListSorted(), err
}

// listRecords answers taskListRecords with the first records at or after Page.AfterKey.
func (w *worker) listRecords(ctx context.Context) ([]byte, error) {
	return w.getCachedPayload(ctx, w.computeRecords)
}

// getCachedPayload shares the result of a task for a small page among its coordinators. A task names its exact rows.
func (w *worker) getCachedPayload(ctx context.Context, compute func(context.Context) ([]byte, error)) ([]byte, error) {
	if w.Page.Limit > maxCachedRecords {
		return compute(ctx)
	}
	key := resultKey{kind: w.Kind, tenant: w.Tenant, computation: xxh3.Hash128(wire.Marshal(w.task)), isWorker: true}
	payload, err := w.engine.results.GetOrCompute(ctx, key, func(ctx context.Context) ([]byte, int64, error) {
		payload, err := compute(ctx)
		return payload, int64(cap(payload)), err
	})
	return slices.Clip(payload), err // The caller appends to it.
}

func (w *worker) computeRecords(ctx context.Context) ([]byte, error) {
	chunks, err := w.listAllChunks(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	selection := w.Page.newRecordSelection()
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		records, err := w.buildRecords(ctx, evaluator, c)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		var retainedBytes int64
		for _, r := range records {
			if w.isAtOrAfterCursor(r.key, w.Page.AfterKey) && selection.Add(r) {
				retainedBytes += int64(cap(r.key) + cap(r.encoded))
			}
		}
		return w.memory.Reserve(retainedBytes)
	})
	return encodeRecords(selection.List()), err
}

func (w *worker) isAtOrAfterCursor(key, cursorKey []byte) bool {
	return len(cursorKey) == 0 || w.Page.CompareKeys(key, cursorKey) >= 0
}

// buildRecords returns the records of a chunk that can be on the page.
func (w *worker) buildRecords(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) ([]record, error) {
	_, rows, err := w.selectRows(ctx, evaluator, c, w.program, w.Ranges)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	if len(rows) > w.Page.Limit {
		if rows, err = w.keepFirstKeys(ctx, evaluator, c, rows); err != nil || len(rows) == 0 {
			return nil, err
		}
	}
	source, rows, err := w.loadRows(ctx, c, w.program.projection.ListColumns(), rows)
	if err != nil {
		return nil, err
	}
	records := make([]record, 0, len(rows))
	evaluator.VisitRecords(w.program.projection, source, rows, func(key, encoded []byte) {
		joined := append(append(make([]byte, 0, len(key)+len(encoded)), key...), encoded...)
		records = append(records, record{kernel.GetKeyTime(key), joined[:len(key):len(key)], joined[len(key):]})
	})
	return records, nil
}

// keepFirstKeys removes the rows whose key prefix places them before the cursor or after the page.
func (w *worker) keepFirstKeys(ctx context.Context, evaluator *kernel.Evaluator, c *chunk, rows []uint32) ([]uint32, error) {
	source, err := w.loadColumns(ctx, c, kernel.KeyColumns)
	if err != nil {
		return nil, err
	}
	var cursorPrefix []byte
	if len(w.Page.AfterKey) > 0 {
		cursorPrefix = kernel.GetKeyPrefix(w.Page.AfterKey)
	}
	prefixes := evaluator.BuildKeyPrefixes(source, rows)
	selection := kernel.NewSelection(w.Page.Limit, w.Page.CompareKeys)
	for position := range uint32(len(rows)) {
		if prefix := prefixes.Get(position); w.isAtOrAfterCursor(prefix, cursorPrefix) && !bytes.Equal(prefix, cursorPrefix) {
			selection.Add(prefix)
		}
	}
	first, kept := selection.ListSorted(), rows[:0]
	for position, row := range rows {
		prefix := prefixes.Get(uint32(position))
		if w.isAtOrAfterCursor(prefix, cursorPrefix) && (len(first) < w.Page.Limit || w.Page.CompareKeys(prefix, first[len(first)-1]) <= 0) {
			kept = append(kept, row)
		}
	}
	return kept, nil
}
