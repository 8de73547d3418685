package export

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/epochstore/epochstore/internal/query"
)

// rowGroupBytes is the size of the rows of a row group, as JSON.
const rowGroupBytes = 64 << 20

// orderedGroup is a parquet.Group whose fields are not sorted by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

// parquetEncoder ends its batches, and with them pages and row groups, at positions that follow from the rows alone.
// The division of the rows among calls of writeRows depends on timing, and must not change the file.
type parquetEncoder struct {
	output     *parquet.GenericWriter[any]
	batches    []batchEncoder
	remainder  []query.Row // The copied start of the next batch.
	groupBytes int         // Of the rows in the open row group.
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
		index := slices.IndexFunc(sortedFields, func(f parquet.Field) bool { return f.Name() == c.name })
		root.fields = append(root.fields, sortedFields[index])
	}
	schema := parquet.NewSchema("row", root)
	e := &parquetEncoder{output: parquet.NewGenericWriter[any](output, schema, parquet.Compression(&parquet.Zstd))}
	for range batchEncoderCount {
		e.batches = append(e.batches, &parquetBatch{encoder: e, splitter: newRowSplitter(columns)})
	}
	return e
}

func (e *parquetEncoder) writeRows(ctx context.Context, rows []query.Row) error {
	batches, remainder := divideRows(append(e.remainder, rows...))
	e.remainder = slices.Clone(remainder)
	for index := range e.remainder {
		e.remainder[index].JSON = bytes.Clone(remainder[index].JSON)
	}
	return encodeBatches(ctx, batches, e.batches)
}

type parquetBatch struct {
	encoder   *parquetEncoder
	sizeBytes int
	splitter  *rowSplitter
	values    []parquet.Value // By row, then column.
}

func (b *parquetBatch) convert(rows []query.Row) error {
	b.values, b.splitter.text, b.sizeBytes = b.values[:0], b.splitter.text[:0], 0
	for rowIndex := range rows {
		b.sizeBytes += len(rows[rowIndex].JSON)
		for index, cell := range b.splitter.split(&rows[rowIndex]) {
			value, err := convertToParquet(cell, b.splitter.columns[index].valueType)
			if err != nil {
				return fmt.Errorf("convert value=%q of column=%q: %w", cell, b.splitter.columns[index].name, err)
			}
			definitionLevel := 1
			if cell == nil {
				definitionLevel = 0
			}
			b.values = append(b.values, value.Level(0, definitionLevel, index))
		}
	}
	return nil
}

func (b *parquetBatch) flush() error {
	rows := slices.Collect(slices.Chunk(parquet.Row(b.values), len(b.splitter.columns)))
	_, err := b.encoder.output.WriteRows(rows)
	b.encoder.groupBytes += b.sizeBytes
	if err != nil || b.encoder.groupBytes < rowGroupBytes {
		return err
	}
	b.encoder.groupBytes = 0
	return b.encoder.output.Flush()
}

func convertToParquet(cell []byte, valueType columnType) (parquet.Value, error) {
	switch {
	case cell == nil:
		return parquet.NullValue(), nil
	case valueType == typeTime:
		parsedValue, err := time.Parse(time.RFC3339Nano, string(cell))
		return parquet.Int64Value(parsedValue.UnixNano()), err
	case valueType == typeInteger:
		parsedValue, err := strconv.ParseInt(string(cell), 10, 64)
		return parquet.Int64Value(parsedValue), err
	case valueType == typeDouble:
		parsedValue, err := strconv.ParseFloat(string(cell), 64)
		return parquet.DoubleValue(parsedValue), err
	default:
		return parquet.ByteArrayValue(cell), nil
	}
}

func (e *parquetEncoder) finish(ctx context.Context) error {
	if err := encodeBatches(ctx, [][]query.Row{e.remainder}, e.batches); err != nil {
		return err
	}
	return e.output.Close()
}
