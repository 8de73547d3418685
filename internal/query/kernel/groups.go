package kernel

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// Row is one record or group of a result. Its JSON form is the JSON field. The other fields serve callers in this
// process, and UnmarshalJSON does not set them.
type Row struct {
	JSON json.RawMessage
	Time model.Time // The time of the record, or the start of the step.
	// Group is indexed like the group-by fields, or is the field and the value of a wildcard group.
	// An element is nil, a string, int64, float64 or bool, or a json.RawMessage for an array or map.
	Group  []any
	Values []float64 // Indexed like the aggregates. NaN stands for null.
}

// MarshalJSON implements json.Marshaler.
func (r Row) MarshalJSON() ([]byte, error) { return r.JSON, nil }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Row) UnmarshalJSON(data []byte) error {
	*r = Row{JSON: bytes.Clone(data)}
	return nil
}

// ListRows returns the groups on page. If more groups follow, nextKey is the key of the last one returned.
func (t *Table) ListRows(page Page) (rows []Row, nextKey []byte) {
	groups, nextKey := t.listPageGroups(page)
	return t.buildRows(groups), nextKey
}

// ListKeys returns the keys of the rows of ListRows.
func (t *Table) ListKeys(page Page) (keys [][]byte) {
	groups, _ := t.listPageGroups(page)
	for _, group := range groups {
		keys = append(keys, bytes.Clone(t.groups.keys.Get(group)))
	}
	return keys
}

func (t *Table) listPageGroups(page Page) (groups []uint32, nextKey []byte) {
	if len(t.aggregation.GroupBy) == 0 && t.aggregation.StepNanos == 0 {
		// As in SQL, an aggregate without groups has one row even if there are no records.
		t.findOrAddGroup(nil)
	}
	if page.RankMeasure > 0 {
		return t.listRankedGroups(page)
	}
	groups = t.selectGroups(&page, page.Limit+1).List()
	sortKeys(&t.groups.keys, groups, make([]uint64, len(groups)), 0)
	if page.Descending {
		slices.Reverse(groups)
	}
	if len(groups) > page.Limit {
		groups, nextKey = groups[:page.Limit], bytes.Clone(t.groups.keys.Get(groups[page.Limit-1]))
	}
	return groups, nextKey
}

// sortKeys sorts numbers by their keys, which are equal before offset. It sorts integers that hold a few bytes of a key
// and its number, and then each set with equal bytes by the next ones. buffer is as long as numbers.
func sortKeys(keys *block.Dictionary, numbers []uint32, buffer []uint64, offset int) {
	const maxComparedCount, maxOffset = 8, 256
	if len(numbers) <= maxComparedCount || offset > maxOffset {
		slices.SortFunc(numbers, func(a, b uint32) int { return bytes.Compare(keys.Get(a), keys.Get(b)) })
		return
	}
	for index, number := range numbers {
		var digits [4]byte
		if key := keys.Get(number); len(key) >= offset+len(digits) {
			digits = [4]byte(key[offset:])
		} else if len(key) > offset {
			copy(digits[:], key[offset:])
		}
		buffer[index] = uint64(binary.BigEndian.Uint32(digits[:]))<<32 | uint64(number)
	}
	slices.Sort(buffer)
	for first, end := 0, 0; first < len(numbers); first = end {
		for digits := buffer[first] >> 32; end < len(numbers) && buffer[end]>>32 == digits; end++ {
			numbers[end] = uint32(buffer[end])
		}
		if end-first > 1 {
			sortKeys(keys, numbers[first:end], buffer[first:end], offset+4)
		}
	}
}

// rowMember is one value of a key in its forms. Consecutive rows share those of their first fields.
type rowMember struct {
	encoded, json []byte
	value         any
}

func (t *Table) buildRows(groups []uint32) []Row {
	valueCount, memberCount := len(t.aggregation.Measures), len(t.aggregation.dimensions)
	if t.aggregation.IsWildcard() {
		memberCount = 2
	}
	rows, previous := make([]Row, len(groups)), make([]rowMember, 1+memberCount)
	values, members := make([]float64, len(groups)*valueCount), make([]any, len(groups)*memberCount)
	data, ends := t.encoded[:0], make([]int, len(groups))
	for index, group := range groups {
		row := &rows[index]
		row.Values, values = values[:valueCount:valueCount], values[valueCount:]
		row.Group, members = members[:0:memberCount], members[memberCount:]
		if cap(data)-len(data) < len(data)/(index+1) { // Doubling copies less than append.
			data = slices.Grow(data, len(data))
		}
		data = t.appendGroupJSON(data, group, row, previous)
		ends[index] = len(data)
	}
	t.encoded, data = data, bytes.Clone(data)
	for index, start := 0, 0; index < len(rows); index++ {
		rows[index].JSON, start = data[start:ends[index]:ends[index]], ends[index]
	}
	return rows
}

// appendGroupJSON also sets the typed fields of row. previous has the step and then the fields of the row before.
func (t *Table) appendGroupJSON(buffer []byte, group uint32, row *Row, previous []rowMember) []byte {
	key := t.groups.keys.Get(group)
	buffer = append(buffer, '{')
	if step := &previous[0]; t.aggregation.StepNanos > 0 && len(key) >= 8 {
		row.Time = model.Time(binary.BigEndian.Uint64(key) ^ signBit)
		if !bytes.Equal(step.encoded, key[:8]) {
			step.encoded, step.json = key[:8], appendTimeJSON(append(step.json[:0], `"time":`...), int64(row.Time))
		}
		buffer, key = append(append(buffer, step.json...), ','), key[8:]
	}
	dimensions := t.aggregation.dimensions
	var data []byte
	if t.aggregation.IsWildcard() {
		data, key = splitKey(key)
		dimensions, previous[1].encoded = []*field{{name: decodeKeyValue(data).String()}}, nil
		row.Group = append(row.Group, dimensions[0].name)
	}
	buffer = append(buffer, `"group":{`...)
	for index, dimension := range dimensions {
		member := &previous[1+index]
		data, key = splitKey(key)
		if !bytes.Equal(member.encoded, data) {
			value := decodeKeyValue(data)
			*member = rowMember{data, dimension.appendMember(member.json[:0], value), convertToGo(value)}
		}
		buffer, row.Group = append(buffer, member.json...), append(row.Group, member.value)
	}
	buffer = append(block.CloseJSONContainer(buffer, '}'), `,"values":[`...)
	for index := range t.aggregation.Measures {
		state := &t.accumulators[t.aggregation.stateIndexes[index]]
		buffer, row.Values[index] = state.appendResult(buffer, group, t.aggregation.Measures[index].Quantile)
		buffer = append(buffer, ',')
	}
	return append(block.CloseJSONContainer(buffer, ']'), '}')
}

// appendMember appends the name of f and value as a member of a JSON object, with a trailing comma.
func (f *field) appendMember(buffer []byte, value block.Value) []byte {
	buffer = append(AppendJSONString(buffer, f.name), ':')
	if f.format == formatTime && value.Type == block.Int {
		return append(appendTimeJSON(buffer, value.Int), ',')
	}
	return append(appendJSON(buffer, value), ',')
}

func convertToGo(value block.Value) any {
	switch {
	case isNull(&value):
		return nil
	case value.Type == block.Int:
		return value.Int
	case value.Type == block.Float:
		return value.Float()
	case value.Type == block.Bool:
		return value.Int != 0
	case value.Type == block.String:
		return string(value.Bytes)
	default:
		return json.RawMessage(appendJSON(nil, value))
	}
}
