// Package block is the in-memory column representation of records. Decoders produce blocks, memtables and
// parts store them, and queries read them.
//
// Invariants:
//   - A Block that has been shared is immutable.
//   - A row has at most one value per column name, although one name can have a column of each Type.
//   - No result may depend on dictionary order or on how rows are divided into blocks.
package block

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/model"
)

// Type is the type of the values of a Column. The values are stored on disk.
type Type uint8

// The column types, with the fields of Column that each uses.
const (
	Int     Type = iota // Ints.
	Float               // Ints, as IEEE 754 bits.
	Bool                // Ints, 0 or 1.
	String              // Codes and Dictionary. Not necessarily valid UTF-8.
	Bytes               // Codes and Dictionary.
	Nested              // Codes and Dictionary: an OTLP AnyValue message that is an array, a map or empty.
	IntList             // Ints and ListEnds.
)

// Column names of every signal. A ColumnExtra value is a valid encoding of the record's OTLP message, such as Span or
// ExponentialHistogramDataPoint, so proto.Unmarshal reads it.
//
// Time and origin are dense; other columns can be sparse or absent.
// An absent intrinsic value is the OTLP default, zero or empty.
const (
	ColumnTime     = "time"      // Int, Unix nanoseconds. The end time of a span.
	ColumnOrigin   = "origin"    // Bytes, an encoded Origin: source, resource and scope.
	ColumnLogIndex = "log_index" // Int, dense in memtables and flushed parts, absent in rewritten parts.
	// ColumnCommitEpoch is an Int in rewritten parts: the first pinned epoch that includes the row. All pinned epochs
	// include a row without it.
	ColumnCommitEpoch = "commit_epoch"
	// Int, logs only: it ascends over the records of a batch that have the same time, and over the batches of an ordered stream.
	ColumnOrdinal = "ordinal"
	ColumnFlags   = "flags" // Int.
	ColumnExtra   = "extra" // Bytes, the record's protobuf fields that have no column: events, links, exemplars, etc.

	// AttributePrefix precedes the key of a span or log attribute. Point attributes are part of ColumnSeries.
	AttributePrefix = "attr."
)

// Column names of logs and traces.
const (
	ColumnTraceID        = "trace_id"        // Bytes, length 16.
	ColumnSpanID         = "span_id"         // Int, the big-endian value of the 8 bytes.
	ColumnParentSpanID   = "parent_span_id"  // Int, as ColumnSpanID.
	ColumnName           = "name"            // String, the span name.
	ColumnKind           = "kind"            // Int, OTLP SpanKind.
	ColumnStatus         = "status"          // Int, OTLP StatusCode.
	ColumnStatusMessage  = "status_message"  // String.
	ColumnDuration       = "duration_ns"     // Int, end time minus start time.
	ColumnBody           = "body"            // Any type except IntList.
	ColumnTemplate       = "template"        // String, the stateless template of the body.
	ColumnSeverityNumber = "severity_number" // Int.
	ColumnSeverityText   = "severity_text"   // String, as sent.
	ColumnObservedDelay  = "observed_delay"  // Int, observed time minus time. Absent if no observed time was sent.
)

// Column names of metrics.
const (
	// Bytes, dense, an encoded Series: metric descriptor, point attributes and explicit bounds.
	ColumnSeries    = "series"
	ColumnStartTime = "start_time" // Int.
	ColumnValue     = "value"      // Int or Float.
	ColumnCount     = "count"      // Int, the bits of a uint64.
	ColumnSum       = "sum"        // Float.
	ColumnMin       = "min"        // Float.
	ColumnMax       = "max"        // Float.
	ColumnBuckets   = "buckets"    // IntList, the bits of the uint64 explicit bucket counts.
)

// Block holds rows of one tenant and signal.
//
// A memtable block is in log order. A block of a part is sorted by service, origin, series (metrics) and time.
type Block struct {
	Tenant   string
	Signal   model.Signal
	RowCount int
	Columns  []Column // Sorted by Name, then Type.
}

// FindColumns returns the columns with the given name, one per type present.
func (b *Block) FindColumns(name string) []Column {
	start, _ := slices.BinarySearchFunc(b.Columns, name, func(column Column, name string) int {
		return strings.Compare(column.Name, name)
	})
	end := start
	for end < len(b.Columns) && b.Columns[end].Name == name {
		end++
	}
	return b.Columns[start:end]
}

// FindColumn returns the column with the given name and type, or nil.
func (b *Block) FindColumn(name string, columnType Type) *Column {
	columns := b.FindColumns(name)
	for index := range columns {
		if columns[index].Type == columnType {
			return &columns[index]
		}
	}
	return nil
}

// Column holds the values of one name and type. Value i belongs to row Rows[i], or to row i if Rows is nil.
type Column struct {
	Name       string
	Type       Type
	Rows       []uint32 // Ascending. Nil if every row of the block has a value.
	Ints       []int64
	Codes      []uint32   // Indexes into Dictionary.
	Dictionary Dictionary // Can contain repeated and unreferenced entries.
	ListEnds   []uint32   // Value i is Ints[ListEnds[i-1]:ListEnds[i]].
}

// Dictionary is a list of byte strings without per-entry pointers.
type Dictionary struct {
	Data []byte
	Ends []uint32 // Entry i is Data[Ends[i-1]:Ends[i]].
}

// Len returns the number of entries.
func (d *Dictionary) Len() int { return len(d.Ends) }

// Get returns entry code, which the caller must not modify.
func (d *Dictionary) Get(code uint32) []byte {
	var start uint32
	if code > 0 {
		start = d.Ends[code-1]
	}
	return d.Data[start:d.Ends[code]:d.Ends[code]]
}

// Append adds an entry and returns its code.
func (d *Dictionary) Append(entry []byte) uint32 {
	d.Data = append(d.Data, entry...)
	d.Ends = append(d.Ends, uint32(len(d.Data)))
	return uint32(len(d.Ends) - 1)
}
