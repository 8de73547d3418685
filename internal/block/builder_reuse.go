package block

import (
	"slices"
	"sync"
	"weak"
)

// released holds builders whose memory can be reused. The next garbage collection frees them, so they need no limit.
// A sync.Pool would keep each on the processor that released it, and could not select by size.
var released struct {
	mutex    sync.Mutex
	builders []weak.Pointer[Builder]
}

// Release offers the memory of b to NewBuilderLike. Neither b nor its snapshots can be used afterwards.
func (b *Builder) Release() {
	b.peakBytes = max(b.peakBytes, b.SizeBytes())
	released.mutex.Lock()
	defer released.mutex.Unlock()
	isFreed := func(builder weak.Pointer[Builder]) bool { return builder.Value() == nil }
	released.builders = append(slices.DeleteFunc(released.builders, isFreed), weak.Make(b))
}

// NewBuilderLike returns an empty Builder for the tenant and signal of previous, which avoids the copies and garbage of
// growing: either a released one of similar size, or one whose columns start with scale times the size that they have
// in previous. It does not retain previous.
func NewBuilderLike(previous *Builder, scale float64) *Builder {
	if reused := takeReleased(previous); reused != nil {
		reused.Reset()
		return reused
	}
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	applyScale := func(length int) int { return int(float64(length) * scale) }
	result := NewBuilder(previous.tenant, previous.signal)
	result.capacities = make(map[columnKey]columnCapacity, len(previous.columns))
	for key, column := range previous.columnsByKey {
		result.capacities[key] = columnCapacity{
			rows: applyScale(len(column.Rows)), ints: applyScale(len(column.Ints)), codes: applyScale(len(column.Codes)),
			listEnds: applyScale(len(column.ListEnds)), entries: applyScale(column.Dictionary.Len()),
			dataBytes: applyScale(len(column.Dictionary.Data)),
		}
	}
	return result
}

// takeReleased returns a released builder of the tenant and signal of previous, within a factor of 2 of its size, or nil.
func takeReleased(previous *Builder) *Builder {
	expectedBytes := previous.SizeBytes()
	released.mutex.Lock()
	defer released.mutex.Unlock()
	for index, pointer := range released.builders {
		builder := pointer.Value()
		if builder == nil || builder.tenant != previous.tenant || builder.signal != previous.signal {
			continue
		}
		if builder.peakBytes <= 2*expectedBytes && expectedBytes <= 2*builder.peakBytes {
			released.builders = slices.Delete(released.builders, index, index+1)
			return builder
		}
	}
	return nil
}
