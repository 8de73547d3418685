package scan

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

func appendRecord(buffer, key, data []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(buffer, key), data)
}

// EncodeRecords returns the payload of records.
func EncodeRecords(records []kernel.Record) []byte {
	sizeBytes := 0
	for _, r := range records {
		sizeBytes += len(r.Key) + len(r.Encoded) + 8
	}
	payload := make([]byte, 0, sizeBytes+dispatch.TrailerBytes)
	for _, r := range records {
		payload = appendRecord(payload, r.Key, r.Encoded)
	}
	return payload
}

// DecodeRecords calls visit with each record of payload, which the records refer to.
func DecodeRecords(payload []byte, visit func(kernel.Record)) error {
	reader := wire.NewReader(payload)
	for len(reader.Remaining()) > 0 {
		if key, data := reader.ReadBytes(), reader.ReadBytes(); len(key) >= kernel.MinRecordKeyBytes {
			visit(kernel.Record{TimeNanos: kernel.GetKeyTime(key), Key: key, Encoded: data})
		} else {
			reader.Fail()
		}
	}
	return reader.Err()
}

// MaxCachedRecords keeps the pages of an export from evicting all other results.
const MaxCachedRecords = 10_000

// listRecords answers KindListRecords with the first records at or after Page.AfterKey.
func (w *worker) listRecords(ctx context.Context) ([]byte, error) {
	return w.getCachedPayload(ctx, w.computeRecords)
}

// getCachedPayload shares the result of a task for a small page among its coordinators. A task names its exact rows.
func (w *worker) getCachedPayload(ctx context.Context, compute func(context.Context) ([]byte, error)) ([]byte, error) {
	if w.Page.Limit > MaxCachedRecords {
		return compute(ctx)
	}
	key := cacheKey{kind: entryPayload, tenant: w.Tenant, computation: xxh3.Hash128(wire.Marshal(w.Task))}
	payload, err := w.getOrComputeBytes(ctx, key, compute)
	return slices.Clip(payload), err // The caller appends to it.
}

func (w *worker) computeRecords(ctx context.Context) ([]byte, error) {
	chunks, err := w.listAllChunks(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	selection := w.Page.NewRecordSelection()
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		records, err := w.buildRecords(ctx, evaluator, c)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		var retainedBytes int64
		for _, r := range records {
			if w.isAtOrAfterCursor(r.Key, w.Page.AfterKey) && selection.Add(r) {
				retainedBytes += int64(cap(r.Key) + cap(r.Encoded))
			}
		}
		return w.memory.Reserve(retainedBytes)
	})
	return EncodeRecords(selection.List()), err
}

func (w *worker) isAtOrAfterCursor(key, cursorKey []byte) bool {
	return len(cursorKey) == 0 || w.Page.CompareKeys(key, cursorKey) >= 0
}

// buildRecords returns the records of a chunk that can be on the page.
func (w *worker) buildRecords(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) ([]kernel.Record, error) {
	_, rows, err := w.selectRows(ctx, evaluator, c, w.program, w.Ranges)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	if len(rows) > w.Page.Limit {
		rows, err = w.keepFirstKeys(ctx, evaluator, c, rows)
		if err != nil || len(rows) == 0 {
			return nil, err
		}
	}
	source, rows, err := w.loadRows(ctx, c, w.program.projection.ListColumns(), rows)
	if err != nil {
		return nil, err
	}
	records := make([]kernel.Record, 0, len(rows))
	evaluator.VisitRecords(w.program.projection, source, rows, func(key, data []byte) {
		buffer := append(append(make([]byte, 0, len(key)+len(data)), key...), data...)
		records = append(records, kernel.Record{
			TimeNanos: kernel.GetKeyTime(key), Key: buffer[:len(key):len(key)], Encoded: buffer[len(key):],
		})
	})
	return records, nil
}

// keepFirstKeys removes the rows whose key prefix places them before the cursor or after the page.
func (w *worker) keepFirstKeys(
	ctx context.Context, evaluator *kernel.Evaluator, c *chunk, rows []uint32,
) ([]uint32, error) {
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
		if prefix := prefixes.Get(position); w.isAtOrAfterCursor(prefix, cursorPrefix) &&
			!bytes.Equal(prefix, cursorPrefix) {
			selection.Add(prefix)
		}
	}
	first, keptRows := selection.ListSorted(), rows[:0]
	for position, row := range rows {
		prefix := prefixes.Get(uint32(position))
		if w.isAtOrAfterCursor(prefix, cursorPrefix) &&
			(len(first) < w.Page.Limit || w.Page.CompareKeys(prefix, first[len(first)-1]) <= 0) {
			keptRows = append(keptRows, row)
		}
	}
	return keptRows, nil
}
