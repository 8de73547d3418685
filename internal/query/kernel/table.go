package kernel

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// Table holds the groups of an Aggregation.
//
// The key of a group is the start of its step if there is one, and its values.
// The values of a wildcard group are the name and the value of a field.
type Table struct {
	aggregation  *Aggregation
	groups       keySet
	accumulators []accumulator

	// For wildcards: the key prefixes that end with a field name, and the number of values of each.
	wildcardFields keySet
	valueCounts    []int

	key, encoded []byte // Buffers.

	page     Page
	boundKey []byte // If not nil, Page.Limit groups precede this key, so no later group is on the page.
	// discardedGroup, unless zero, is 1 plus the group of the rows that cannot be on the page. Its key is empty.
	discardedGroup uint32
}

// tablePool saves the growth of a table, and the allocations of its sums and histograms.
var tablePool = sync.Pool{New: func() any { return new(Table) }}

// maxPooledTableBytes bounds the memory of a table that no request accounts for.
const maxPooledTableBytes = 8 << 20

// NewTable returns an empty Table. It can omit the groups that are not on page, nor the first after it.
// With a page, a wildcard omits no field, and a group for which SplitWildcardKey reports isOmitted is a result too.
func NewTable(aggregation *Aggregation, page Page) *Table {
	t := tablePool.Get().(*Table)
	t.aggregation, t.page = aggregation, page
	t.reset()
	return t
}

func (t *Table) reset() {
	t.groups.reset()
	t.wildcardFields.reset()
	t.accumulators = resetAccumulators(t.accumulators, t.aggregation)
	t.valueCounts, t.boundKey, t.discardedGroup = t.valueCounts[:0], nil, 0
}

// Release invalidates t, whose memory a later table can reuse. It is optional.
func (t *Table) Release() {
	if t.GetSizeBytes()+int64(cap(t.encoded)) <= maxPooledTableBytes {
		tablePool.Put(t)
	}
}

// GetSizeBytes returns the approximate memory of the groups, with the spare capacity of a slice that has grown.
func (t *Table) GetSizeBytes() int64 {
	sizeBytes := int64(len(t.groups.keys.Data) + 4*t.groups.keys.Len())
	for index := range t.accumulators {
		sizeBytes += t.accumulators[index].getSizeBytes()
	}
	return sizeBytes*3/2 + int64(8*len(t.groups.slots))
}

// findOrAddGroup returns the group of key. The values of a wildcard field beyond the limit share one group, whose
// value is tagOmitted.
func (t *Table) findOrAddGroup(key []byte) uint32 {
	group := t.internKey(key)
	if int(group) >= len(t.accumulators[0].counts) {
		for index := range t.accumulators {
			t.accumulators[index].addGroup()
		}
	}
	return group
}

func (t *Table) internKey(key []byte) uint32 {
	if (t.boundKey != nil && t.page.CompareKeys(key, t.boundKey) > 0) || !t.page.isAfterCursor(key) ||
		t.page.Limit > 0 && t.aggregation.IsWildcard() && hasNullValue(key) {
		if t.discardedGroup == 0 {
			t.discardedGroup = t.groups.findOrInsert(nil) + 1
		}
		return t.discardedGroup - 1
	}
	group, slot, exists := t.groups.find(key)
	if exists {
		return group
	}
	if t.countsValues() {
		fieldIndex, value := t.findWildcardField(key)
		switch {
		case bytes.Equal(value, []byte{tagNull}):
		case bytes.Equal(value, []byte{tagOmitted}) || t.valueCounts[fieldIndex] >= MaxWildcardValues:
			t.valueCounts[fieldIndex] = MaxWildcardValues + 1
			return t.groups.findOrInsert(append(slices.Clip(key[:len(key)-len(value)]), tagOmitted))
		default:
			t.valueCounts[fieldIndex]++
		}
	}
	return t.groups.insert(key, slot)
}

func (t *Table) countsValues() bool { return t.aggregation.IsWildcard() && t.page.Limit == 0 }

func hasNullValue(wildcardKey []byte) bool {
	_, value := splitKey(wildcardKey)
	return bytes.Equal(value, []byte{tagNull})
}

// SplitWildcardKey returns the prefix that the keys of one field share. No key equals it, or follows it with 0xff.
// isOmitted reports a group that stands for more than MaxWildcardValues values.
func SplitWildcardKey(key []byte) (prefix []byte, isOmitted bool) {
	prefix, value := splitKey(key)
	return prefix, bytes.Equal(value, []byte{tagOmitted})
}

func (t *Table) findWildcardField(key []byte) (fieldIndex uint32, value []byte) {
	_, value = splitKey(key)
	fieldIndex = t.wildcardFields.findOrInsert(key[:len(key)-len(value)])
	if int(fieldIndex) == len(t.valueCounts) {
		t.valueCounts = append(t.valueCounts, 0)
	}
	return fieldIndex, value
}

// classifyGroup reports whether a group belongs in a result, and whether it belongs in a partial result.
func (t *Table) classifyGroup(key []byte) (isResult, isPartial bool) {
	if !t.countsValues() {
		isResult = len(key) > 0 || t.discardedGroup == 0
		return isResult, isResult
	}
	fieldIndex, value := t.findWildcardField(key)
	isResult = t.valueCounts[fieldIndex] <= MaxWildcardValues && !bytes.Equal(value, []byte{tagNull})
	return isResult, isResult || bytes.Equal(value, []byte{tagOmitted})
}

// selectGroups returns the first limit groups of the result that follow page.AfterKey.
func (t *Table) selectGroups(page *Page, limit int) *Selection[uint32] {
	keys := &t.groups.keys
	first := NewSelection(limit, func(a, b uint32) int { return page.CompareKeys(keys.Get(a), keys.Get(b)) })
	for group := range uint32(keys.Len()) {
		if isResult, _ := t.classifyGroup(keys.Get(group)); isResult && page.isAfterCursor(keys.Get(group)) {
			first.Add(group)
		}
	}
	return first
}

// discardLaterGroups keeps the size of the table proportional to that of its page.
func (t *Table) discardLaterGroups() {
	const minDiscardedCount, minDiscardedBytes = 1024, 256 << 10
	excessCount := t.groups.keys.Len() - 3*(t.page.Limit+1)
	if t.page.Limit == 0 || excessCount < 0 || excessCount < minDiscardedCount && t.GetSizeBytes() < minDiscardedBytes {
		return
	}
	first := t.selectGroups(&t.page, t.page.Limit+1)
	t.encodeGroups(first.List())
	lastGroup, _ := first.GetBound()
	boundKey := bytes.Clone(t.groups.keys.Get(lastGroup))
	t.reset()
	t.boundKey = boundKey
	_ = t.MergePartial(t.encoded) // It is well-formed.
}

// EncodePartial returns the groups as a partial result, with spareBytes more capacity.
// A concatenation of partial results is a partial result.
func (t *Table) EncodePartial(spareBytes int) []byte {
	groups := block.GetRowSequence(t.groups.keys.Len())
	if t.page.Limit > 0 && len(groups) > t.page.Limit+1 {
		groups = t.selectGroups(&t.page, t.page.Limit+1).List()
	} else if t.aggregation.IsWildcard() || t.discardedGroup != 0 {
		groups = slices.DeleteFunc(slices.Clone(groups), func(group uint32) bool {
			_, isPartial := t.classifyGroup(t.groups.keys.Get(group))
			return !isPartial
		})
	}
	t.encodeGroups(groups)
	return append(make([]byte, 0, len(t.encoded)+spareBytes), t.encoded...)
}

// encodeGroups sets t.encoded to a partial result.
func (t *Table) encodeGroups(groups []uint32) {
	data := appendPartialKeys(t.encoded[:0], &t.groups.keys, groups, 0)
	for _, group := range groups {
		for index := range t.accumulators {
			data = t.accumulators[index].appendEncoded(data, group)
		}
	}
	t.encoded = data
}

// appendPartialKeys appends the start of a partial result: the size of its keys, and those without their last
// omittedBytes. The states of the groups follow.
func appendPartialKeys(buffer []byte, keys *block.Dictionary, groups []uint32, omittedBytes int) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(slices.Grow(buffer, len(keys.Data)+4*len(groups)), 0)
	for _, group := range groups {
		key := keys.Get(group)
		buffer = wire.AppendBytes(buffer, key[:len(key)-omittedBytes])
	}
	binary.LittleEndian.PutUint64(buffer[start:], uint64(len(buffer)-start-8))
	return buffer
}

// MergePartial adds the groups of a partial result.
func (t *Table) MergePartial(partial []byte) error {
	var batch [prefetchCount][]byte
	reader := wire.NewReader(partial)
	for len(reader.Remaining()) > 0 {
		keyReader := wire.NewReader(reader.ReadFixed(int(uint32(reader.ReadUint64()))))
		for len(keyReader.Remaining()) > 0 {
			keys := batch[:0]
			for len(keys) < len(batch) && len(keyReader.Remaining()) > 0 {
				keys = append(keys, keyReader.ReadBytes())
			}
			t.groups.prefetch(keys, t.accumulators[0].counts)
			for _, key := range keys {
				group := t.findOrAddGroup(key)
				for index := range t.accumulators {
					t.accumulators[index].mergeEncoded(&reader, group)
				}
			}
		}
		if keyReader.Err() != nil {
			reader.Fail()
		}
	}
	t.discardLaterGroups()
	return reader.Err()
}
