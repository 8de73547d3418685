package scan

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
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
	collector := recordCollector{selection: w.Page.NewRecordSelection(), memory: w.memory}
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		return w.collectRecords(ctx, evaluator, c, &collector)
	})
	if err != nil {
		return nil, err
	}
	collector.releaseEvicted()
	if err := w.memory.Reserve(collector.reservedBytes); err != nil { // The payload is a copy.
		return nil, err
	}
	return EncodeRecords(collector.selection.List()), nil
}

// collectedBatchBytes is the size of the records that a goroutine builds before it adds them to a recordCollector.
const collectedBatchBytes = 256 << 10

// recordCollector is a selection whose records are reserved. addRecords is safe for concurrent use.
type recordCollector struct {
	mutex         sync.Mutex
	selection     *kernel.Selection[kernel.Record]
	memory        *admission.Account
	reservedBytes int64
	selectedBytes int64 // At the last releaseEvicted.
}

func (c *recordCollector) measureRecord(r kernel.Record) int64 {
	return int64(unsafe.Sizeof(kernel.Record{})) + int64(len(r.Key)+len(r.Encoded))
}

func (c *recordCollector) addRecords(records []kernel.Record) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reservedBytes > c.selectedBytes+c.selectedBytes/2+collectedBatchBytes {
		c.releaseEvicted()
	}
	var addedBytes int64
	for _, r := range records {
		if c.selection.Add(r) {
			addedBytes += c.measureRecord(r)
		}
	}
	c.reservedBytes += addedBytes
	return c.memory.Reserve(addedBytes)
}

func (c *recordCollector) releaseEvicted() {
	c.selectedBytes = 0
	for _, r := range c.selection.List() {
		c.selectedBytes += c.measureRecord(r)
	}
	c.memory.Release(c.reservedBytes - c.selectedBytes)
	c.reservedBytes = c.selectedBytes
}

func (w *worker) isAtOrAfterCursor(key, cursorKey []byte) bool {
	return len(cursorKey) == 0 || w.Page.CompareKeys(key, cursorKey) >= 0
}

// collectRecords offers collector the records of a chunk that can be on the page.
func (w *worker) collectRecords(
	ctx context.Context, evaluator *kernel.Evaluator, c *chunk, collector *recordCollector,
) error {
	_, rows, err := w.selectRows(ctx, evaluator, c, w.program, w.Ranges)
	if err == nil && len(rows) > w.Page.Limit {
		rows, err = w.keepFirstKeys(ctx, evaluator, c, rows)
	}
	if err != nil || len(rows) == 0 {
		return err
	}
	source, rows, err := w.loadRows(ctx, c, w.program.projection.ListColumns(), rows)
	if err != nil {
		return err
	}
	var batch []kernel.Record
	var batchBytes int
	err = evaluator.VisitRecords(w.program.projection, source, rows, func(key, data []byte) error {
		if !w.isAtOrAfterCursor(key, w.Page.AfterKey) {
			return nil
		}
		buffer := append(append(make([]byte, 0, len(key)+len(data)), key...), data...)
		batch = append(batch, kernel.Record{
			TimeNanos: kernel.GetKeyTime(key), Key: buffer[:len(key):len(key)], Encoded: buffer[len(key):],
		})
		if batchBytes += len(buffer); batchBytes < collectedBatchBytes {
			return nil
		}
		err := collector.addRecords(batch)
		batch, batchBytes = batch[:0], 0
		return cmp.Or(err, admission.Yield(ctx))
	})
	if err != nil {
		return err
	}
	return collector.addRecords(batch)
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
