package summary

import (
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
)

// ListSpanColumns returns the names of the columns that a SpanReader reads.
func ListSpanColumns() []string {
	names := []string{
		block.ColumnName, block.ColumnKind, block.ColumnStatus, block.ColumnDuration, block.ColumnParentSpanID,
		block.ColumnExtra,
	}
	for _, field := range append(semconv.ClassifyingFields[:], semconv.FieldHTTPStatus, semconv.FieldRPCStatus) {
		for _, key := range semconv.SpanKeys[field] {
			names = append(names, block.AttributePrefix+key)
		}
	}
	return names
}

// SpanClass is what determines the Operation of a span. Its slices alias the block.
type SpanClass struct {
	Index int // Counts the classes of a SpanReader from 0. Different classes can have the same Operation.
	Role  semconv.Role
	Kind  int64
	Peer  semconv.Peer
	Name  []byte // Before AppendMaskedName.
}

// spanCodes identifies a SpanClass within one block.
type spanCodes struct {
	kind      int32
	hasParent uint32
	name      uint32
	fields    [len(semconv.ClassifyingFields)]uint32 // The code times maxKeysPerField, plus the index of the column.
}

const maxKeysPerField = 8

// SpanReader classifies the spans of a block. Each of ReadClass and GetWeight requires ascending rows.
type SpanReader struct {
	firstRow                              int
	kinds, statuses, durations, parentIDs []int64
	httpStatuses, grpcCodes               []int64 // Nil if no row has one.
	names, extras                         codeColumn
	fields                                [len(semconv.ClassifyingFields)][]codeColumn
	classes                               map[spanCodes]*SpanClass
}

// NewSpanReader returns a reader of rows [firstRow, endRow) of source.
func NewSpanReader(source *block.Block, firstRow, endRow int) *SpanReader {
	expand := func(name string) []int64 { return source.FindColumn(name, block.Int).ExpandInts(firstRow, endRow) }
	reader := &SpanReader{
		firstRow: firstRow,
		kinds:    expand(block.ColumnKind), statuses: expand(block.ColumnStatus),
		durations: expand(block.ColumnDuration), parentIDs: expand(block.ColumnParentSpanID),
		httpStatuses: expandStatuses(source, firstRow, endRow, semconv.FieldHTTPStatus, semconv.ParseHTTPStatus),
		grpcCodes:    expandStatuses(source, firstRow, endRow, semconv.FieldRPCStatus, semconv.ParseGRPCCode),
		names:        newCodeColumn(source.FindColumn(block.ColumnName, block.String), firstRow),
		extras:       newCodeColumn(source.FindColumn(block.ColumnExtra, block.Bytes), firstRow),
		classes:      map[spanCodes]*SpanClass{},
	}
	for index, field := range semconv.ClassifyingFields {
		for _, key := range semconv.SpanKeys[field] {
			if column := source.FindColumn(block.AttributePrefix+key, block.String); column != nil {
				reader.fields[index] = append(reader.fields[index], newCodeColumn(column, firstRow))
			}
		}
	}
	return reader
}

// expandStatuses returns, for each row, the first nonzero value under a key of field.
func expandStatuses(
	source *block.Block, firstRow, endRow int, field semconv.SpanField, parse func([]byte) int64,
) (statuses []int64) {
	for _, key := range semconv.SpanKeys[field] {
		for _, column := range source.FindColumns(block.AttributePrefix + key) {
			if statuses == nil {
				statuses = make([]int64, endRow-firstRow)
			}
			valueIndex, _ := column.FindValueIndex(firstRow)
			for ; valueIndex < column.Len() && column.GetRow(valueIndex) < endRow; valueIndex++ {
				switch status := &statuses[column.GetRow(valueIndex)-firstRow]; {
				case *status != 0:
				case column.Type == block.Int:
					*status = column.Ints[valueIndex]
				case column.Type == block.String || column.Type == block.Float:
					*status = column.GetValue(valueIndex).ParseStatusCode(parse)
				}
			}
		}
	}
	return statuses
}

// IsError reports whether the status of row is error.
func (r *SpanReader) IsError(row int) bool { return r.statuses[row-r.firstRow] == semconv.StatusError }

// GetOutcome returns the outcome of row.
func (r *SpanReader) GetOutcome(row int) semconv.Outcome {
	var httpStatus, grpcCode int64
	if r.httpStatuses != nil {
		httpStatus = r.httpStatuses[row-r.firstRow]
	}
	if r.grpcCodes != nil {
		grpcCode = r.grpcCodes[row-r.firstRow]
	}
	return semconv.GetOutcome(r.statuses[row-r.firstRow], httpStatus, grpcCode)
}

// GetDuration returns the duration of row in nanoseconds, at least 0.
func (r *SpanReader) GetDuration(row int) int64 { return max(r.durations[row-r.firstRow], 0) }

// GetParentID returns the parent span ID of row, or 0.
func (r *SpanReader) GetParentID(row int) int64 { return r.parentIDs[row-r.firstRow] }

// GetWeight returns the number of spans that row represents after sampling.
func (r *SpanReader) GetWeight(row int) float64 {
	if code := r.extras.readCode(row); code != 0 {
		return semconv.GetSamplingWeight(block.GetTraceState(r.extras.getBytes(code)))
	}
	return 1
}

// ReadClass returns the class of row.
func (r *SpanReader) ReadClass(row int) *SpanClass {
	kind, hasParent := int32(r.kinds[row-r.firstRow]), r.GetParentID(row) != 0
	codes := spanCodes{kind: kind, hasParent: uint32(countIf(hasParent)), name: r.names.readCode(row)}
	for fieldIndex, columns := range r.fields {
		for index := range columns {
			if code := columns[index].readCode(row); len(columns[index].getBytes(code)) > 0 {
				codes.fields[fieldIndex] = code*maxKeysPerField + uint32(index)
				break
			}
		}
	}
	class := r.classes[codes]
	if class != nil {
		return class
	}
	span := semconv.Span{Kind: int64(kind), HasParent: hasParent, Name: r.names.getBytes(codes.name)}
	for index, code := range codes.fields {
		if code != 0 {
			column := &r.fields[index][code%maxKeysPerField]
			span.Fields[semconv.ClassifyingFields[index]] = column.getBytes(code / maxKeysPerField)
		}
	}
	class = &SpanClass{Index: len(r.classes), Kind: span.Kind, Name: span.Name}
	class.Role, class.Peer = span.Classify()
	r.classes[codes] = class
	return class
}

// codeColumn reads a dictionary column, which can be sparse or absent, in ascending row order.
type codeColumn struct {
	column     *block.Column
	valueIndex int
}

func newCodeColumn(column *block.Column, firstRow int) codeColumn {
	valueIndex, _ := column.FindValueIndex(firstRow)
	return codeColumn{column, valueIndex}
}

// readCode returns the dictionary code of row plus 1, or 0 if row has no value.
func (c *codeColumn) readCode(row int) uint32 {
	if c.column == nil {
		return 0
	}
	rows := c.column.Rows
	if rows == nil {
		return c.column.Codes[row] + 1
	}
	for c.valueIndex < len(rows) && int(rows[c.valueIndex]) < row {
		c.valueIndex++
	}
	if c.valueIndex < len(rows) && int(rows[c.valueIndex]) == row {
		return c.column.Codes[c.valueIndex] + 1
	}
	return 0
}

// getBytes returns the value for a result of readCode.
func (c *codeColumn) getBytes(code uint32) []byte {
	if code == 0 {
		return nil
	}
	return c.column.Dictionary.Get(code - 1)
}
