package kernel

import (
	"bytes"
	"encoding/binary"
	"encoding/json"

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
func (r *Row) UnmarshalJSON(encoded []byte) error {
	*r = Row{JSON: bytes.Clone(encoded)}
	return nil
}

// ListRows returns the groups on page. If more groups follow, nextKey is the key of the last one returned.
func (t *Table) ListRows(page Page) (rows []Row, nextKey []byte) {
	if len(t.aggregation.GroupBy) == 0 && t.aggregation.StepNanos == 0 {
		// As in SQL, an aggregate without groups has one row even if there are no records.
		t.findOrAddGroup(nil)
	}
	groups := t.selectGroups(&page, page.Limit+1).ListSorted()
	if len(groups) > page.Limit {
		groups, nextKey = groups[:page.Limit], t.groups.keys.Get(groups[page.Limit-1])
	}
	valueCount := len(t.aggregation.Measures)
	rows = make([]Row, len(groups))
	values := make([]float64, len(groups)*valueCount)
	var buffer []byte
	for index, group := range groups {
		rows[index].Values, values = values[:valueCount:valueCount], values[valueCount:]
		buffer = t.appendGroupJSON(buffer[:0], group, &rows[index])
		rows[index].JSON = bytes.Clone(buffer)
	}
	return rows, nextKey
}

// appendGroupJSON also sets the typed fields of row.
func (t *Table) appendGroupJSON(buffer []byte, group uint32, row *Row) []byte {
	key := t.groups.keys.Get(group)
	buffer = append(buffer, '{')
	if t.aggregation.StepNanos > 0 && len(key) >= 8 {
		row.Time, key = model.Time(binary.BigEndian.Uint64(key)^signBit), key[8:]
		buffer = append(appendTimeJSON(append(buffer, `"time":`...), int64(row.Time)), ',')
	}
	dimensions := t.aggregation.dimensions
	row.Group = make([]any, 0, max(len(dimensions), 2*min(len(t.aggregation.wildcardPrefixes), 1)))
	var encoded []byte
	if t.aggregation.IsWildcard() {
		encoded, key = splitKey(key)
		dimensions = []*field{{name: decodeKeyValue(encoded).String()}}
		row.Group = append(row.Group, dimensions[0].name)
	}
	buffer = append(buffer, `"group":{`...)
	for _, dimension := range dimensions {
		encoded, key = splitKey(key)
		value := decodeKeyValue(encoded)
		buffer, row.Group = dimension.appendMember(buffer, value), append(row.Group, convertToGo(value))
	}
	buffer = append(block.CloseJSONContainer(buffer, '}'), `,"values":[`...)
	for index, measure := range t.aggregation.Measures {
		state := &t.accumulators[t.aggregation.stateIndexes[index]]
		buffer, row.Values[index] = state.appendResult(buffer, group, measure.Quantile)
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
