package export

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// batchEncoder converts consecutive rows, and holds the result until flush writes it.
type batchEncoder interface {
	convert(rows []query.Row) error
	flush() error
}

// batchEncoderCount batches are converted at once, because splitting rows into cells costs more than producing them.
const batchEncoderCount = 4

// encodeBatches writes rows in order. Each encoder converts its next batch while the others write theirs.
func encodeBatches(rows []query.Row, encoders []batchEncoder) error {
	const batchRowCount = 1024
	var group errgroup.Group
	isWritten := make(chan struct{})
	close(isWritten)
	group.SetLimit(len(encoders)) // Batches end in order, so the encoder of a new one is free.
	var writeErr error            // Guarded by the turn to write.
	for first := 0; first < len(rows); first += batchRowCount {
		current, batch := encoders[first/batchRowCount%len(encoders)], rows[first:min(first+batchRowCount, len(rows))]
		isPreviousWritten, isCurrentWritten := isWritten, make(chan struct{})
		isWritten = isCurrentWritten
		group.Go(func() (err error) {
			defer close(isCurrentWritten)
			err = convertBatch(current, batch)
			if <-isPreviousWritten; writeErr == nil && err == nil {
				err = current.flush()
			}
			writeErr = cmp.Or(writeErr, err)
			return err
		})
	}
	return group.Wait()
}

func convertBatch(encoder batchEncoder, rows []query.Row) (err error) {
	defer admission.RecoverPanic(&err)
	return encoder.convert(rows)
}

type csvEncoder struct {
	output  io.Writer
	header  []string // Nil once it is written.
	batches []batchEncoder
}

func newCSVEncoder(output io.Writer, columns []column) encoder {
	e := &csvEncoder{output: output}
	for _, c := range columns {
		e.header = append(e.header, c.name)
	}
	for range batchEncoderCount {
		e.batches = append(e.batches, &csvBatch{output: output, splitter: newRowSplitter(columns)})
	}
	return e
}

func (e *csvEncoder) writeRows(rows []query.Row) error {
	if e.header != nil {
		if err := csv.NewWriter(e.output).WriteAll([][]string{e.header}); err != nil {
			return err
		}
		e.header = nil
	}
	return encodeBatches(rows, e.batches)
}

func (*csvEncoder) finish() error { return nil }

type csvBatch struct {
	output   io.Writer
	splitter *rowSplitter
	encoded  bytes.Buffer
}

func (b *csvBatch) convert(rows []query.Row) error {
	writer, fields := csv.NewWriter(&b.encoded), make([]string, len(b.splitter.columns))
	for rowIndex := range rows {
		b.splitter.text = b.splitter.text[:0]
		for index, cell := range b.splitter.split(&rows[rowIndex]) {
			fields[index] = string(cell)
		}
		if err := writer.Write(fields); err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}

func (b *csvBatch) flush() error {
	_, err := b.encoded.WriteTo(b.output)
	return err
}

// orderedGroup is a parquet.Group whose fields are not sorted by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

type parquetEncoder struct {
	output  *parquet.GenericWriter[any]
	batches []batchEncoder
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
	e := &parquetEncoder{output: parquet.NewGenericWriter[any](output, parquet.NewSchema("row", root), parquet.Compression(&parquet.Zstd))}
	for range batchEncoderCount {
		e.batches = append(e.batches, &parquetBatch{output: e.output, splitter: newRowSplitter(columns)})
	}
	return e
}

// writeRows writes one row group.
func (e *parquetEncoder) writeRows(rows []query.Row) error {
	if err := encodeBatches(rows, e.batches); err != nil {
		return err
	}
	return e.output.Flush()
}

type parquetBatch struct {
	output   *parquet.GenericWriter[any]
	splitter *rowSplitter
	values   []parquet.Value // By row, then column.
}

func (b *parquetBatch) convert(rows []query.Row) error {
	b.values, b.splitter.text = b.values[:0], b.splitter.text[:0]
	for rowIndex := range rows {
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
	_, err := b.output.WriteRows(slices.Collect(slices.Chunk(parquet.Row(b.values), len(b.splitter.columns))))
	return err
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
