package export

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/parquet-go/parquet-go"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

type csvEncoder struct {
	output   *csv.Writer
	splitter *rowSplitter
	fields   []string
}

func newCSVEncoder(output io.Writer, columns []column) encoder {
	e := &csvEncoder{output: csv.NewWriter(output), splitter: newRowSplitter(columns)}
	for _, c := range columns {
		e.fields = append(e.fields, c.name)
	}
	_ = e.output.Write(e.fields) // finish returns the first error of a write.
	return e
}

func (e *csvEncoder) writeRows(rows []query.Row) error {
	for rowIndex := range rows {
		for index, cell := range e.splitter.split(&rows[rowIndex]) {
			e.fields[index] = string(cell)
		}
		if err := e.output.Write(e.fields); err != nil {
			return err
		}
	}
	return nil
}

func (e *csvEncoder) finish() error {
	e.output.Flush()
	return e.output.Error()
}

// orderedGroup is a parquet.Group whose fields are not sorted by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

type parquetEncoder struct {
	output   *parquet.GenericWriter[any]
	splitter *rowSplitter
}

func newParquetEncoder(output io.Writer, columns []column) encoder {
	nodes := [...]parquet.Node{
		typeText: parquet.String(), typeTime: parquet.Timestamp(parquet.Nanosecond),
		typeInteger: parquet.Int(64), typeDouble: parquet.Leaf(parquet.DoubleType),
	}
	root := orderedGroup{Group: parquet.Group{}}
	for _, c := range columns {
		root.Group[c.name] = parquet.Optional(nodes[c.valueType])
	}
	sortedFields := root.Group.Fields()
	for _, c := range columns {
		root.fields = append(root.fields, sortedFields[slices.IndexFunc(sortedFields, func(f parquet.Field) bool { return f.Name() == c.name })])
	}
	return &parquetEncoder{parquet.NewGenericWriter[any](output, parquet.NewSchema("row", root), parquet.Compression(&parquet.Zstd)), newRowSplitter(columns)}
}

func (e *parquetEncoder) writeRows(rows []query.Row) error {
	values := []parquet.Row{make(parquet.Row, len(e.splitter.columns))}
	for rowIndex := range rows {
		for index, cell := range e.splitter.split(&rows[rowIndex]) {
			value, err := convertToParquet(cell, e.splitter.columns[index].valueType)
			if err != nil {
				return fmt.Errorf("convert value=%q of column=%q: %w", cell, e.splitter.columns[index].name, err)
			}
			definitionLevel := 1
			if cell == nil {
				definitionLevel = 0
			}
			values[0][index] = value.Level(0, definitionLevel, index)
		}
		if _, err := e.output.WriteRows(values); err != nil {
			return err
		}
	}
	return e.output.Flush()
}

func convertToParquet(cell []byte, valueType columnType) (parquet.Value, error) {
	switch {
	case cell == nil:
		return parquet.NullValue(), nil
	case valueType == typeTime:
		parsed, err := model.ParseTime(string(cell))
		return parquet.Int64Value(int64(parsed)), err
	case valueType == typeInteger:
		parsed, err := strconv.ParseInt(string(cell), 10, 64)
		return parquet.Int64Value(parsed), err
	case valueType == typeDouble:
		parsed, err := strconv.ParseFloat(string(cell), 64)
		return parquet.DoubleValue(parsed), err
	default:
		return parquet.ByteArrayValue(cell), nil
	}
}

func (e *parquetEncoder) finish() error { return e.output.Close() }
