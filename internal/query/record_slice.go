package query

import (
	"context"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/wire"
)

// A slice is all records of a range of time. They travel in compressed groups, which both sides process in parallel:
// the copies of uncompressed JSON through one connection would take longer than producing it.
const (
	maxSliceBytes = 2 * targetSliceBytes // Uncompressed. A larger slice is read in pages instead.
	groupBytes    = 256 << 10
)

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
	return r.uncompressedBytes > maxSliceBytes
}

// addGroup compresses and empties buffers.records. It returns the retained size.
func (r *sliceResponse) addGroup(buffers *groupBuffers) int64 {
	buffers.compressed = s2.Encode(buffers.compressed[:cap(buffers.compressed)], buffers.records)
	group := wire.AppendBytes(nil, buffers.compressed)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.groups, r.uncompressedBytes, buffers.records = append(r.groups, group), r.uncompressedBytes+len(buffers.records), buffers.records[:0]
	return int64(cap(group))
}

// readSlice answers taskReadSlice with groups of all selected records. It stops once they exceed maxSliceBytes.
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
		source, rows, err := w.selectRowsWithColumns(ctx, evaluator, c, w.program, w.Ranges, w.program.projection.ListColumns())
		if err != nil || len(rows) == 0 {
			return err
		}
		buffers := groupBufferPool.Get().(*groupBuffers)
		defer groupBufferPool.Put(buffers)
		buffers.records = buffers.records[:0]
		var retainedBytes int64
		evaluator.VisitRecords(w.program.projection, source, rows, func(key, encoded []byte) {
			if len(buffers.records) >= groupBytes {
				retainedBytes += response.addGroup(buffers)
			}
			buffers.records = appendRecord(buffers.records, key, encoded)
		})
		return w.memory.Reserve(2 * (retainedBytes + response.addGroup(buffers)))
	})
	payload := slices.Concat(append(response.groups, make([]byte, trailerBytes))...)
	return payload[:len(payload)-trailerBytes], err
}

// readSlice returns the sorted records of times, whose bytes are in the result of allocate.
// isComplete is false, without records, if they exceed maxSliceBytes.
func (c *coordinator) readSlice(
	ctx context.Context, times model.TimeRange, units []unit, order *page, allocate func(sizeBytes int) []byte,
) (records []record, isComplete bool, err error) {
	responses, err := c.dispatch(ctx, task{Kind: taskReadSlice, Units: units, Ranges: []model.TimeRange{times}})
	if err != nil {
		return nil, false, err
	}
	groups, offsets, err := listGroupsOfRecords(responses)
	if err != nil || offsets[len(groups)] > maxSliceBytes {
		return nil, false, err
	}
	if err := c.memory.Reserve(int64(offsets[len(groups)])); err != nil {
		return nil, false, err
	}
	buffer, recordsByGroup := allocate(offsets[len(groups)]), make([][]record, len(groups))
	err = admission.RunEach(ctx, len(groups), func(_ context.Context, index int) error {
		decoded, err := s2.Decode(buffer[offsets[index]:offsets[index+1]:offsets[index+1]], groups[index])
		if err != nil {
			return err
		}
		return decodeRecords(decoded, func(r record) { recordsByGroup[index] = append(recordsByGroup[index], r) })
	})
	records = slices.Concat(recordsByGroup...)
	slices.SortFunc(records, order.compareRecords)
	return records, err == nil, err
}

// listGroupsOfRecords returns the compressed groups, and the uncompressed size of those before each and then of all.
func listGroupsOfRecords(responses []response) (groups [][]byte, offsets []int, err error) {
	offsets = []int{0}
	for _, received := range responses {
		for reader := wire.NewReader(received.payload); len(reader.Remaining()) > 0; {
			group := reader.ReadBytes()
			sizeBytes, err := s2.DecodedLen(group)
			if err != nil {
				return nil, nil, model.Errorf(model.CodeCorrupt, "decode a group of records with size_bytes=%d: %v", len(group), err)
			}
			groups, offsets = append(groups, group), append(offsets, offsets[len(groups)]+sizeBytes)
		}
	}
	return groups, offsets, nil
}
