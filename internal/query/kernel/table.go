package kernel

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// MaxRangeCount is the largest number of time ranges of a Table.
const MaxRangeCount = 256

// Table holds the groups of an Aggregation, separately for each of a list of time ranges.
//
// The key of a group is one byte for the index of its range, the start of its step if there is one, and its
// values. The values of a wildcard group are the name and the value of a field.
type Table struct {
	aggregation  *Aggregation
	ranges       []model.TimeRange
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

// grouping holds the buffers of Table.Add.
type grouping struct {
	prefixes   [2]keySet // The key prefixes of the current dimension and of the one before it.
	ids        [2][]uint32
	recent     []recentPair
	idsByValue []uint32 // Plus 1.
	key        []byte
	inputs     []numbers
	isKept     []bool
}

// recentPair memoizes the extension of a key prefix by a value.
type recentPair struct {
	pair uint64
	id   uint32
}

// NewTable returns an empty Table for at most MaxRangeCount sorted, disjoint ranges. The table can omit the groups that
// are not on page, nor the first after it. Unless page is zero, there must be one range and no wildcard.
func NewTable(aggregation *Aggregation, ranges []model.TimeRange, page Page) *Table {
	t := &Table{aggregation: aggregation, ranges: ranges, page: page}
	for index := range aggregation.measures {
		t.accumulators = append(t.accumulators, accumulator{compiledMeasure: &aggregation.measures[index]})
	}
	return t
}

// GetSizeBytes returns the approximate memory of the table.
func (t *Table) GetSizeBytes() int64 {
	sizeBytes := int64(cap(t.groups.keys.Data) + 4*cap(t.groups.keys.Ends) + 8*len(t.groups.slots))
	for index := range t.accumulators {
		sizeBytes += t.accumulators[index].getSizeBytes()
	}
	return sizeBytes
}

// Add aggregates rows of source. The time of each must be in one of the table's ranges.
// weights, which needs every measure to be a count, is the number of records that each row of source stands for.
func (t *Table) Add(e *Evaluator, source *block.Block, rows, weights []uint32) {
	defer t.discardLaterGroups()
	g := &e.grouping
	for len(g.inputs) < len(t.accumulators) {
		g.inputs = append(g.inputs, numbers{})
	}
	for index := range t.accumulators {
		e.resolveInput(t.accumulators[index].compiledMeasure, source, rows, &g.inputs[index])
		for position := 0; weights != nil && position < len(g.inputs[index].positions); position++ {
			g.inputs[index].values = append(g.inputs[index].values, number{bits: int64(weights[rows[g.inputs[index].positions[position]]])})
		}
	}
	g.ids[0], g.ids[1] = block.Resize(g.ids[0], len(rows)), block.Resize(g.ids[1], len(rows))
	g.prefixes[0].reset()
	if len(t.aggregation.GroupBy) == 0 {
		t.assignTimes(g, source.GetTimes(), rows, t.findOrAddGroup)
		t.accumulate(g.inputs, g.ids[0])
		return
	}
	t.assignTimes(g, source.GetTimes(), rows, g.prefixes[0].findOrInsert)
	for _, prefix := range t.aggregation.wildcardPrefixes {
		for _, dimension := range e.listAttributeFields(source, rows, prefix) {
			name := block.NewString(dimension.name)
			g.extendKeys(appendKeyValue(nil, &name), e.resolve(dimension, source, rows), t.findOrAddGroup)
			t.accumulate(g.inputs, g.ids[1])
		}
	}
	for index, dimension := range t.aggregation.dimensions {
		if index == len(t.aggregation.dimensions)-1 {
			g.extendKeys(nil, e.resolve(dimension, source, rows), t.findOrAddGroup)
			t.accumulate(g.inputs, g.ids[1])
			return
		}
		g.prefixes[1].reset()
		g.extendKeys(nil, e.resolve(dimension, source, rows), g.prefixes[1].findOrInsert)
		g.prefixes[0], g.prefixes[1], g.ids[0], g.ids[1] = g.prefixes[1], g.prefixes[0], g.ids[1], g.ids[0]
	}
}

// resolveInput overwrites input with the rows that count for measure, and their values unless it is a count.
func (e *Evaluator) resolveInput(measure *compiledMeasure, source *block.Block, rows []uint32, input *numbers) {
	input.positions, input.values = input.positions[:0], input.values[:0]
	switch {
	case measure.field == nil:
		input.positions = append(input.positions, block.GetRowSequence(len(rows))...)
	case measure.Op == OpCount:
		resolved := e.resolve(measure.field, source, rows)
		for position, id := range resolved.ids {
			if !isNull(&resolved.values[id]) {
				input.positions = append(input.positions, uint32(position))
			}
		}
	default:
		e.resolveNumbers(measure.field, source, rows, input)
	}
	for _, predicate := range measure.predicates {
		matches, isKept := e.match(predicate, source, rows), block.Resize(e.grouping.isKept, len(input.positions))
		for index, position := range input.positions {
			isKept[index] = matches[position]
		}
		input.positions, input.values = compact(input.positions, isKept), compact(input.values, isKept)
		e.grouping.isKept = isKept
	}
}

// assignTimes sets g.ids[0] to the result of intern for the range and step of each row.
func (t *Table) assignTimes(g *grouping, times []int64, rows []uint32, intern func(key []byte) uint32) {
	type interval struct {
		model.TimeRange
		id uint32
	}
	if len(t.ranges) == 1 && t.aggregation.StepNanos == 0 && len(rows) > 0 {
		id := intern(append(g.key[:0], 0))
		for position := range g.ids[0] {
			g.ids[0][position] = id
		}
		return
	}
	var recent [64]interval
	current, ids, step := &recent[0], g.ids[0], t.aggregation.StepNanos
	for position, row := range rows {
		if timeNanos := times[row]; !current.Contains(timeNanos) {
			rangeIndex := sort.Search(len(t.ranges)-1, func(index int) bool { return timeNanos < t.ranges[index].End })
			slot, stepStart := uint64(rangeIndex), int64(0)
			if step > 0 {
				stepStart = model.FloorTime(timeNanos, step)
				slot += uint64(stepStart) * hashMultiplier >> 58
			}
			if current = &recent[slot%uint64(len(recent))]; !current.Contains(timeNanos) {
				current.TimeRange, g.key = t.ranges[rangeIndex], append(g.key[:0], byte(rangeIndex))
				if step > 0 {
					current.TimeRange = current.Intersect(model.TimeRange{Start: stepStart, End: stepStart + step})
					g.key = binary.BigEndian.AppendUint64(g.key, uint64(stepStart)^signBit)
				}
				current.id = intern(g.key)
			}
		}
		ids[position] = current.id
	}
}

// extendKeys sets g.ids[1] to the result of intern for each row's prefix in g.ids[0], then infix, then its value.
func (g *grouping) extendKeys(infix []byte, resolved vector, intern func(key []byte) uint32) {
	const maxRecentBits = 14
	prefixes := &g.prefixes[0].keys
	if prefixes.Len() == 1 {
		g.extendOnlyPrefix(infix, resolved, intern)
		return
	}
	recentBits := min(bits.Len(uint(min(prefixes.Len()*len(resolved.values), len(resolved.ids))))+2, maxRecentBits)
	g.recent = resizeAndClear(g.recent, 1<<recentBits)
	recent, prefixIDs, ids := g.recent, g.ids[0], g.ids[1]
	for position, valueID := range resolved.ids {
		pair := uint64(prefixIDs[position]+1)<<32 | uint64(valueID)
		entry := &recent[pair*hashMultiplier>>(64-recentBits)]
		if entry.pair != pair {
			g.key = append(append(g.key[:0], prefixes.Get(prefixIDs[position])...), infix...)
			g.key = appendKeyValue(g.key, &resolved.values[valueID])
			entry.pair, entry.id = pair, intern(g.key)
		}
		ids[position] = entry.id
	}
}

// extendOnlyPrefix is extendKeys where all rows have the same prefix, so that the value alone selects the group.
func (g *grouping) extendOnlyPrefix(infix []byte, resolved vector, intern func(key []byte) uint32) {
	g.key = append(append(g.key[:0], g.prefixes[0].keys.Get(0)...), infix...)
	g.idsByValue = resizeAndClear(g.idsByValue, len(resolved.values))
	idsByValue, ids, prefixLength := g.idsByValue, g.ids[1], len(g.key)
	for position, valueID := range resolved.ids {
		if idsByValue[valueID] == 0 {
			g.key = appendKeyValue(g.key[:prefixLength], &resolved.values[valueID])
			idsByValue[valueID] = intern(g.key) + 1
		}
		ids[position] = idsByValue[valueID] - 1
	}
}

func (t *Table) accumulate(inputs []numbers, groups []uint32) {
	for index := range t.accumulators {
		t.accumulators[index].grow(t.groups.keys.Len())
		t.accumulators[index].add(&inputs[index], groups)
	}
}

// findOrAddGroup returns the group of key. The values of a wildcard field beyond the limit share one group, whose
// value is tagOmitted.
func (t *Table) findOrAddGroup(key []byte) uint32 {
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
			return t.groups.findOrInsert(append(key[:len(key)-len(value)], tagOmitted))
		default:
			t.valueCounts[fieldIndex]++
		}
	}
	return t.groups.insert(key, slot)
}

func (t *Table) findWildcardField(key []byte) (fieldIndex uint32, value []byte) {
	_, value = splitKey(key[1:])
	if fieldIndex = t.wildcardFields.findOrInsert(key[:len(key)-len(value)]); int(fieldIndex) == len(t.valueCounts) {
		t.valueCounts = append(t.valueCounts, 0)
	}
	return fieldIndex, value
}

// classifyGroup reports whether a group belongs in a result, and whether it belongs in a partial result.
func (t *Table) classifyGroup(key []byte) (isResult, isPartial bool) {
	if !t.aggregation.IsWildcard() {
		return len(key) > 0, len(key) > 0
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
	*t = *NewTable(t.aggregation, t.ranges, t.page)
	t.boundKey = boundKey
	_ = t.MergePartial(0, partial) // It is well-formed.
}

// AppendPartials appends the groups of each range to the element of partials with its index.
// A concatenation of partial results is a partial result.
func (t *Table) AppendPartials(partials [][]byte) {
	groups := block.GetRowSequence(t.groups.keys.Len())
	if t.page.Limit > 0 && len(groups) > t.page.Limit+1 {
		groups = t.selectGroups(&t.page, t.page.Limit+1).List()
	}
	for _, group := range groups {
		key := t.groups.keys.Get(group)
		if _, isPartial := t.classifyGroup(key); isPartial {
			partials[key[0]] = t.appendGroup(partials[key[0]], group)
		}
	}
}

func (t *Table) appendGroup(partial []byte, group uint32) []byte {
	partial = wire.AppendBytes(partial, t.groups.keys.Get(group)[1:])
	for index := range t.accumulators {
		partial = t.accumulators[index].appendEncoded(partial, group)
	}
	return partial
}

// MergePartial adds the groups of a partial result to the range with the given index.
func (t *Table) MergePartial(rangeIndex int, partial []byte) error {
	reader := wire.NewReader(partial)
	for len(reader.Remaining()) > 0 {
		t.key = append(append(t.key[:0], byte(rangeIndex)), reader.ReadBytes()...)
		group := t.findOrAddGroup(t.key)
		for index := range t.accumulators {
			if int(group) >= len(t.accumulators[index].counts) {
				t.accumulators[index].grow(int(group) + 1)
			}
			t.accumulators[index].mergeEncoded(&reader, group)
		}
	}
	t.discardLaterGroups()
	return reader.Err()
}
