package scan

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

func (c *chunk) getColumnKey(name string) cacheKey {
	return cacheKey{kind: entryColumns, part: c.id, blockIndex: c.blockIndex, variant: name}
}

// matchColumnName reports whether name is one of patterns, or has one that ends in "*" as its prefix.
func matchColumnName(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return name == pattern || (isPrefix && strings.HasPrefix(name, prefix))
	})
}

// listColumnNames returns the sorted names of the block's columns that match patterns. The result is not nil.
func listColumnNames(info *part.BlockInfo, patterns []string) []string {
	names := []string{}
	for index := range info.Columns {
		if name := info.Columns[index].Name; matchColumnName(patterns, name) {
			names = append(names, name)
		}
	}
	return slices.Compact(names)
}

func (w *worker) areColumnsCached(c *chunk, names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		return !w.executor.cache.Contains(c.getColumnKey(name))
	})
}

// transientColumns holds the columns of a chunk of an aggregate. Reusing their memory saves page faults,
// which cost as much as the decoding.
type transientColumns struct {
	memory part.BlockMemory
	loaded block.Block
}

var transientColumnPool = sync.Pool{New: func() any { return new(transientColumns) }}

// withTransientColumns returns a copy of c whose columns are valid until release.
func (c *chunk) withTransientColumns() (_ *chunk, release func()) {
	clone, t := *c, transientColumnPool.Get().(*transientColumns)
	clone.transient = t
	return &clone, func() {
		t.memory.Reset()
		t.loaded = block.Block{}
		transientColumnPool.Put(t)
	}
}

func (t *transientColumns) load(ctx context.Context, c *chunk, names []string) (*block.Block, error) {
	names = slices.DeleteFunc(names, func(name string) bool { return len(t.loaded.FindColumns(name)) > 0 })
	result, err := c.reader.ReadBlockInto(ctx, &t.memory, c.blockIndex, names)
	if err != nil {
		return nil, err
	}
	result.Columns = append(result.Columns, t.loaded.Columns...)
	result.SortColumns()
	t.loaded = *result
	return result, nil
}

// loadColumns returns all rows of the chunk's block, with at least the columns that match patterns.
func (w *worker) loadColumns(ctx context.Context, c *chunk, patterns []string) (*block.Block, error) {
	if c.memtable != nil {
		return c.memtable, nil
	}
	info := c.getInfo()
	names := listColumnNames(info, patterns)
	if c.transient != nil && !w.areColumnsCached(c, names) {
		return c.transient.load(ctx, c, names)
	}
	keys := make([]cacheKey, len(names))
	for index, name := range names {
		keys[index] = c.getColumnKey(name)
	}
	entries, err := w.executor.cache.GetOrComputeBatch(ctx, keys,
		func(ctx context.Context, indexes []int) ([]cache.Sized[any], error) {
			missing := make([]string, len(indexes))
			for position, index := range indexes {
				missing[position] = names[index]
			}
			result, err := c.reader.ReadBlock(ctx, c.blockIndex, missing)
			if err != nil {
				return nil, err
			}
			results := make([]cache.Sized[any], len(indexes))
			for position, index := range indexes {
				// The clone keeps the entry from retaining the block's other columns.
				namedColumns := block.Block{Columns: slices.Clone(result.FindColumns(names[index]))}
				results[position] = cache.Sized[any]{Value: namedColumns.Columns,
					SizeBytes: int64(namedColumns.SizeBytes()) + cacheKeyBytes}
			}
			return results, nil
		})
	source := &block.Block{Tenant: info.Tenant, Signal: info.Signal, RowCount: info.RowCount}
	for _, columns := range entries {
		source.Columns = append(source.Columns, columns.([]block.Column)...)
	}
	return source, err
}

// loadRows returns a block with at least the columns that match patterns, and the rows of it that correspond to the
// given rows of the chunk. It decodes only those rows if they include bodies, are few, or share the block with
// mostly other services, whose rows would only displace other entries of the cache.
func (w *worker) loadRows(
	ctx context.Context, c *chunk, patterns []string, rows []uint32,
) (*block.Block, []uint32, error) {
	const sparseRowDivisor, sharedBlockDivisor = 64, 2
	if c.memtable == nil {
		info := c.getInfo()
		names := listColumnNames(info, patterns)
		isSparse := len(rows) < info.RowCount/sparseRowDivisor || c.countRows() < info.RowCount/sharedBlockDivisor
		// A scan of spans has many columns, and its result is cached instead.
		isSparse = isSparse || w.Kind == dispatch.KindScan && info.Signal == model.Traces
		if slices.Contains(names, block.ColumnBody) || (isSparse && !w.areColumnsCached(c, names)) {
			selectedRows, err := c.reader.ReadRows(ctx, c.blockIndex, names, rows)
			return selectedRows, block.GetRowSequence(len(rows)), err
		}
	}
	source, err := w.loadColumns(ctx, c, patterns)
	return source, rows, err
}
