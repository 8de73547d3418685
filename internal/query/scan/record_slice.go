package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// A slice is all records of a range of time. They travel in compressed groups, which both sides process in parallel:
// the copies of uncompressed JSON through one connection would take longer than producing it.
const (
	MaxSliceBytes = 128 << 20 // Uncompressed. A larger slice is read in pages instead.
	groupBytes    = 256 << 10
)

var errSliceTooLarge = errors.New("the records of a slice exceed MaxSliceBytes")

// groupBuffers holds the memory of one goroutine that builds groups.
type groupBuffers struct{ records, compressed []byte }

var groupBufferPool = sync.Pool{New: func() any { return new(groupBuffers) }}

// sliceResponse collects the groups of a task.
type sliceResponse struct {
	mutex             sync.Mutex
	groups            [][]byte // Each with its length prefix.
	uncompressedBytes int
}

func (r *sliceResponse) isTooLarge() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.uncompressedBytes > MaxSliceBytes
}

// addGroup compresses and empties buffers.records. It returns the retained size.
func (r *sliceResponse) addGroup(buffers *groupBuffers) int64 {
	buffers.compressed = s2.Encode(buffers.compressed[:cap(buffers.compressed)], buffers.records)
	group := wire.AppendBytes(nil, buffers.compressed)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.groups, r.uncompressedBytes, buffers.records = append(r.groups, group), r.uncompressedBytes+len(buffers.records),
		buffers.records[:0]
	return int64(cap(group))
}

// readSlice answers KindReadSlice with groups of all selected records. It stops once they exceed MaxSliceBytes.
func (w *worker) readSlice(ctx context.Context) ([]byte, error) {
	chunks, err := w.listAllChunks(ctx)
	if err != nil {
		return nil, err
	}
	var response sliceResponse
	err = w.forEachChunk(ctx, chunks, func(ctx context.Context, evaluator *kernel.Evaluator, c *chunk) error {
		if response.isTooLarge() {
			return nil
		}
		source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, w.Ranges,
			w.program.projection.ListColumns())
		if err != nil || len(rows) == 0 {
			return err
		}
		buffers := groupBufferPool.Get().(*groupBuffers)
		defer groupBufferPool.Put(buffers)
		buffers.records = buffers.records[:0]
		err = evaluator.VisitRecords(w.program.projection, source, rows, func(key, data []byte) (err error) {
			if len(buffers.records) >= groupBytes {
				err = cmp.Or(w.memory.Reserve(2*response.addGroup(buffers)), admission.Yield(ctx))
				if err == nil && response.isTooLarge() {
					return errSliceTooLarge
				}
			}
			buffers.records = appendRecord(buffers.records, key, data)
			return err
		})
		if errors.Is(err, errSliceTooLarge) {
			return nil
		} else if err != nil {
			return err
		}
		return w.memory.Reserve(2 * response.addGroup(buffers))
	})
	payload := slices.Concat(append(response.groups, make([]byte, dispatch.TrailerBytes))...)
	return payload[:len(payload)-dispatch.TrailerBytes], err
}
