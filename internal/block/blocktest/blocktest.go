// Package blocktest converts between blocks and plain rows, for tests.
package blocktest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/logtemplate"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// Row maps column names to values. The value types are int, int64, uint64, time.Duration, time.Time, float64, bool,
// string, []byte, []int64 (IntList), []any, map[string]any, nil (an empty Nested value) and block.Value.
//
// These keys form the origin instead of a column: "service", "version", "host", "source", "scope",
// "scope_version", "scope.<key>" and "resource.<key>".
// For metrics, these form the series: "name", "unit", "kind" (block.MetricKind), "temporality" (block.Temporality),
// "monotonic", "remote_write", "bounds" ([]float64) and "attr.<key>".
// A log's template defaults to that of its string body.
type Row map[string]any

var resourceKeys = map[string]string{"service": "service.name", "version": "service.version", "host": "host.name"}

// Build returns a block with the given rows, in their order.
func Build(tenant string, signal model.Signal, rows ...Row) *block.Block {
	builder := block.NewBuilder(tenant, signal)
	for _, row := range rows {
		source := block.Block{RowCount: 1}
		for name, value := range convertRow(signal, row) {
			column := block.Column{Name: name, Type: value.Type}
			switch {
			case value.Type.HasDictionary():
				column.Codes = []uint32{column.Dictionary.Append(value.Bytes)}
			case value.Type == block.IntList:
				column.Ints, column.ListEnds = value.List, []uint32{uint32(len(value.List))}
			default:
				column.Ints = []int64{value.Int}
			}
			source.Columns = append(source.Columns, column)
		}
		source.SortColumns()
		builder.AppendBlock(&source)
	}
	return builder.Snapshot()
}

func convertRow(signal model.Signal, row Row) map[string]block.Value {
	values := map[string]block.Value{block.ColumnTime: block.NewInt(0)}
	var resource, scope []byte
	var series block.Series
	for _, key := range slices.Sorted(maps.Keys(row)) {
		switch value := row[key]; {
		case key == "source":
		case key == "scope":
			scope = wire.AppendDelimitedField(scope, 1, value.(string))
		case key == "scope_version":
			scope = wire.AppendDelimitedField(scope, 2, value.(string))
		case strings.HasPrefix(key, "scope."):
			scope = block.AppendKeyValue(scope, 3, strings.TrimPrefix(key, "scope."), NewValue(value))
		case resourceKeys[key] != "":
			resource = block.AppendKeyValue(resource, 1, resourceKeys[key], NewValue(value))
		case strings.HasPrefix(key, "resource."):
			resource = block.AppendKeyValue(resource, 1, strings.TrimPrefix(key, "resource."), NewValue(value))
		case signal == model.Metrics && setSeriesField(&series, key, value):
		default:
			values[key] = NewValue(value)
		}
	}
	if _, exists := values[block.ColumnOrigin]; !exists {
		source, _ := row["source"].(string)
		origin := block.AppendOriginScope(block.AppendOriginResource(nil, source, resource, nil), scope, nil)
		values[block.ColumnOrigin] = NewValue(origin)
	}
	if _, exists := values[block.ColumnSeries]; !exists && signal == model.Metrics {
		values[block.ColumnSeries] = NewValue(series.Encode())
	}
	if body, isString := row[block.ColumnBody].(string); isString && row[block.ColumnTemplate] == nil {
		values[block.ColumnTemplate] = block.Value{Type: block.String, Bytes: logtemplate.Append(nil, []byte(body))}
	}
	return values
}

// setSeriesField reports whether key is a field of a series.
func setSeriesField(series *block.Series, key string, value any) bool {
	switch key {
	case "name":
		series.Name = value.(string)
	case "unit":
		series.Unit = value.(string)
	case "kind":
		series.Kind = value.(block.MetricKind)
	case "temporality":
		series.Temporality = value.(block.Temporality)
	case "monotonic":
		series.Monotonic = value.(bool)
	case "remote_write":
		series.RemoteWrite = value.(bool)
	case "bounds":
		series.Bounds = value.([]float64)
	default:
		attributeKey, isAttribute := strings.CutPrefix(key, block.AttributePrefix)
		if isAttribute {
			series.Attributes = append(series.Attributes, block.Attribute{Key: attributeKey, Value: NewValue(value)})
		}
		return isAttribute
	}
	return true
}

// NewValue converts a value of a Row. It panics on other types.
func NewValue(value any) block.Value {
	switch typedValue := value.(type) {
	case block.Value:
		return typedValue
	case nil:
		return block.Value{Type: block.Nested}
	case int:
		return block.NewInt(int64(typedValue))
	case int64:
		return block.NewInt(typedValue)
	case uint64:
		return block.NewInt(int64(typedValue))
	case time.Duration:
		return block.NewInt(int64(typedValue))
	case time.Time:
		return block.NewInt(typedValue.UnixNano())
	case float64:
		return block.NewFloat(typedValue)
	case bool:
		return block.NewBool(typedValue)
	case string:
		return block.NewString(typedValue)
	case []byte:
		return block.Value{Type: block.Bytes, Bytes: typedValue}
	case []int64:
		return block.Value{Type: block.IntList, List: typedValue}
	case []any:
		var elements []byte
		for _, element := range typedValue {
			elements = wire.AppendDelimitedField(elements, 1, NewValue(element).AppendAnyValue(nil))
		}
		return block.Value{Type: block.Nested, Bytes: wire.AppendDelimitedField(nil, block.TagArrayValue>>3, elements)}
	case map[string]any:
		var fields []byte
		for _, key := range slices.Sorted(maps.Keys(typedValue)) {
			fields = block.AppendKeyValue(fields, 1, key, NewValue(typedValue[key]))
		}
		return block.Value{Type: block.Nested, Bytes: wire.AppendDelimitedField(nil, block.TagMapValue>>3, fields)}
	default:
		panic(fmt.Sprintf("unsupported row value %v of type %T", value, value))
	}
}

// FormatRows returns one line per row that has every value with its exact type and bits. Two blocks hold the same rows
// if and only if their lines are equal.
func FormatRows(blocks ...*block.Block) []string {
	var lines []string
	for _, source := range blocks {
		rows := make([][]byte, source.RowCount)
		for index := range source.Columns {
			column := &source.Columns[index]
			for valueIndex := range column.Len() {
				value, row := column.GetValue(valueIndex), column.GetRow(valueIndex)
				switch rows[row] = fmt.Appendf(rows[row], "%q:%d=", column.Name, column.Type); {
				case column.Type.HasDictionary():
					rows[row] = fmt.Appendf(rows[row], "%q ", value.Bytes)
				case column.Type == block.IntList:
					rows[row] = fmt.Appendf(rows[row], "%v ", value.List)
				default:
					rows[row] = fmt.Appendf(rows[row], "%d ", value.Int)
				}
			}
		}
		for _, row := range rows {
			lines = append(lines, string(row))
		}
	}
	return lines
}

// AddLogIndex returns the rows of source, which has no block.ColumnLogIndex, with that column set to logIndex.
func AddLogIndex(source *block.Block, logIndex uint64) *block.Block {
	result := *source
	indexes := block.Column{
		Name: block.ColumnLogIndex, Type: block.Int, Ints: slices.Repeat([]int64{int64(logIndex)}, source.RowCount),
	}
	result.Columns = append(slices.Clone(source.Columns), indexes)
	result.SortColumns()
	return &result
}
