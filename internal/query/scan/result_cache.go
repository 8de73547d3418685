package scan

import (
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
)

// ResultKey identifies a partial result: that of one computation over the rows of some units in a time range.
type ResultKey struct {
	Kind        dispatch.Kind
	Tenant      string
	Computation xxh3.Uint128
	Times       model.TimeRange
	Units       dispatch.UnitsHash
}

// AttachSizes returns values as entries of a cache.
func AttachSizes(values [][]byte) []cache.Sized[[]byte] {
	sized := make([]cache.Sized[[]byte], len(values))
	for index, value := range values {
		sized[index] = cache.Sized[[]byte]{Value: value, SizeBytes: int64(cap(value))}
	}
	return sized
}

// PickElements returns the elements with the given indexes.
func PickElements[Element any](elements []Element, indexes []int) []Element {
	picked := make([]Element, len(indexes))
	for position, index := range indexes {
		picked[position] = elements[index]
	}
	return picked
}

// AnyCache is a cache.Cache of any type.
type AnyCache interface {
	GetStatistics() cache.Statistics
	Clear()
}

// ListCaches returns the caches by name.
func (e *Executor) ListCaches() map[string]AnyCache {
	return map[string]AnyCache{
		"partials": e.results, "scans": e.scans, "run_selections": e.runSelections, "columns": e.columns,
	}
}
