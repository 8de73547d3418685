package kernel

import (
	"bytes"
	"slices"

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
	key            []byte

	page     Page
	boundKey []byte // If not nil, Page.Limit groups precede this key, so no later group is on the page.
	// discardedGroup, unless zero, is 1 plus the group of the rows that cannot be on the page. Its key is empty.
	discardedGroup uint32
}

// NewTable returns an empty Table. It can omit the groups that are not on page, nor the first after it.
// The page of a wildcard must be zero.
func NewTable(aggregation *Aggregation, page Page) *Table {
	return &Table{aggregation: aggregation, page: page, accumulators: newAccumulators(aggregation, 0)}
}

// GetSizeBytes returns the approximate memory of the table.
func (t *Table) GetSizeBytes() int64 {
	sizeBytes := int64(cap(t.groups.keys.Data) + 4*cap(t.groups.keys.Ends) + 8*len(t.groups.slots))
	for index := range t.accumulators {
		sizeBytes += t.accumulators[index].getSizeBytes()
	}
	return sizeBytes
}

// findOrAddGroup returns the group of key. The values of a wildcard field beyond the limit share one group, whose
// value is tagOmitted.
func (t *Table) findOrAddGroup(key []byte) uint32 {
	group := t.internKey(key)
	if int(group) >= len(t.accumulators[0].counts) {
		for index := range t.accumulators {
			t.accumulators[index].grow(2*int(group) + 1)
		}
	}
	return group
}

func (t *Table) internKey(key []byte) uint32 {
	if (t.boundKey != nil && t.page.CompareKeys(key, t.boundKey) > 0) || !t.page.isAfterCursor(key) {
		if t.discardedGroup == 0 {
			t.discardedGroup = t.groups.findOrInsert(nil) + 1
		}
		return t.discardedGroup - 1
	}
	group, slot, found := t.groups.find(key)
	if found {
		return group
	}
	if t.aggregation.IsWildcard() {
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

func (t *Table) findWildcardField(key []byte) (fieldIndex uint32, value []byte) {
	_, value = splitKey(key)
	if fieldIndex = t.wildcardFields.findOrInsert(key[:len(key)-len(value)]); int(fieldIndex) == len(t.valueCounts) {
		t.valueCounts = append(t.valueCounts, 0)
	}
	return fieldIndex, value
}

// classifyGroup reports whether a group belongs in a result, and whether it belongs in a partial result.
func (t *Table) classifyGroup(key []byte) (isResult, isPartial bool) {
	if !t.aggregation.IsWildcard() {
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
	const minDiscardedCount = 1024
	if t.page.Limit == 0 || t.groups.keys.Len() < 3*t.page.Limit+minDiscardedCount {
		return
	}
	first := t.selectGroups(&t.page, t.page.Limit+1)
	var partial []byte
	for _, group := range first.List() {
		partial = t.appendGroup(partial, group)
	}
	lastGroup, _ := first.GetBound()
	boundKey := bytes.Clone(t.groups.keys.Get(lastGroup))
	*t = *NewTable(t.aggregation, t.page)
	t.boundKey = boundKey
	_ = t.MergePartial(partial) // It is well-formed.
}

func (t *Table) appendGroup(partial []byte, group uint32) []byte {
	partial = wire.AppendBytes(partial, t.groups.keys.Get(group))
	for index := range t.accumulators {
		partial = t.accumulators[index].appendEncoded(partial, group)
	}
	return partial
}

// EncodePartial returns the groups as a partial result. A concatenation of partial results is a partial result.
func (t *Table) EncodePartial() []byte {
	groups := block.GetRowSequence(t.groups.keys.Len())
	if t.page.Limit > 0 && len(groups) > t.page.Limit+1 {
		groups = t.selectGroups(&t.page, t.page.Limit+1).List()
	}
	const expectedStateBytes = 8
	partial := make([]byte, 0, len(t.groups.keys.Data)+expectedStateBytes*len(t.accumulators)*len(groups))
	for _, group := range groups {
		if _, isPartial := t.classifyGroup(t.groups.keys.Get(group)); isPartial {
			partial = t.appendGroup(partial, group)
		}
	}
	return partial
}

// MergePartial adds the groups of a partial result.
func (t *Table) MergePartial(partial []byte) error {
	reader := wire.NewReader(partial)
	for len(reader.Remaining()) > 0 {
		group := t.findOrAddGroup(reader.ReadBytes())
		for index := range t.accumulators {
			t.accumulators[index].mergeEncoded(&reader, group)
		}
	}
	t.discardLaterGroups()
	return reader.Err()
}
