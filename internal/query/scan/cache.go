package scan

import (
	"context"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
)

// entryKind is the type of a value that is derived from a part. All kinds share one LRU cache, so that its memory
// follows the mix of requests.
type entryKind uint8

const (
	entryColumns      entryKind = iota // []block.Column: the decoded columns with one name, one per type.
	entryScanResult                    // []byte: the encoded or reduced rows that a program selects.
	entryRunSelection                  // *runSelection.
	entryRunPoints                     // *runPoints.
	entryPartial                       // []byte: the aggregate of a chunk in a request's range, or nil if too large.
	entryGroupIndex                    // *kernel.GroupIndex: of a batch of chunks, or nil if it would be too large.
	entryRequest                       // bool: see recordRequest.
	entryHasReplicas                   // bool: whether any series of the tenant in the part has a replica label.
	entryValueBlocks                   // []bool: the result of part.Reader.MayContainValue.
	entryDigests                       // digestResult.
	entryPayload                       // []byte: the response to a task.
)

// cacheKey has the fields that its kind needs.
type cacheKey struct {
	kind        entryKind
	part        model.PartID
	blockIndex  int // Or wholePartIndex.
	mask        rowMask
	computation xxh3.Uint128
	times       model.TimeRange
	tenant      string
	variant     string // The name of a column, or the row ranges of a chunk.
}

// cacheKeyBytes is the memory of the two copies of a key in an entry.
const cacheKeyBytes = 2 * int64(unsafe.Sizeof(cacheKey{}))

// Cache is the part of cache.Cache that does not depend on its types.
type Cache interface {
	GetStatistics() cache.Statistics
	Clear()
}

// GetCache returns the cache of e.
func (e *Executor) GetCache() Cache { return e.cache }

// getOrCompute is GetOrCompute of the cache of w, for the type of key.kind.
func getOrCompute[Value any](
	ctx context.Context, w *worker, key cacheKey, compute func(context.Context) (Value, int64, error),
) (Value, error) {
	cachedValue, err := w.executor.cache.GetOrCompute(ctx, key, func(ctx context.Context) (any, int64, error) {
		value, sizeBytes, err := compute(ctx)
		return value, sizeBytes + cacheKeyBytes, err
	})
	value, _ := cachedValue.(Value)
	return value, err
}

// getOrComputeBytes is getOrCompute for a byte slice.
func (w *worker) getOrComputeBytes(
	ctx context.Context, key cacheKey, compute func(context.Context) ([]byte, error),
) ([]byte, error) {
	return getOrCompute(ctx, w, key, func(ctx context.Context) ([]byte, int64, error) {
		value, err := compute(ctx)
		return value, int64(cap(value)), err
	})
}

// findCached returns the value of key or nil, without counting a miss: getOrCompute counts that.
func (w *worker) findCached(key cacheKey) any {
	if !w.executor.cache.Contains(key) {
		return nil
	}
	value, _ := w.executor.cache.Get(key)
	return value
}

// recordRequest reports whether an earlier request could have used the value of key. The first reads only its own range
// instead, because a value for all ranges costs half as much again, and many requests never recur.
func (w *worker) recordRequest(key cacheKey) (isRepeated bool) {
	key.kind = entryRequest
	if w.findCached(key) != nil {
		return true
	}
	w.executor.cache.Put(key, true, cacheKeyBytes)
	return false
}
