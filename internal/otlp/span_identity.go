package otlp

import (
	"bytes"
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// SpanIdentity is equal for the copies of a span that was sent in several batches, whose gateways can add different
// attributes. The span ID alone is not enough, because Zipkin's clients and servers share one.
type SpanIdentity struct {
	StartNanos int64
	Hash       uint64 // Of the IDs, kind, end and service. Without a span ID, of the whole span.
}

// SpanIdentityColumns are the columns, besides time and origin, that identify a span that has an ID.
var SpanIdentityColumns = []string{block.ColumnTraceID, block.ColumnSpanID, block.ColumnKind, block.ColumnDuration}

// Compare orders identities by their start.
func (i SpanIdentity) Compare(other SpanIdentity) int {
	return cmp.Or(cmp.Compare(i.StartNanos, other.StartNanos), cmp.Compare(i.Hash, other.Hash))
}

// IdentifySpans returns the identity of each row.
func IdentifySpans(spans *block.Block) []SpanIdentity {
	expandInts := func(name string) []int64 { return spans.FindColumn(name, block.Int).ExpandInts(0, spans.RowCount) }
	traceIDs := spans.FindColumn(block.ColumnTraceID, block.Bytes)
	origins := spans.FindColumn(block.ColumnOrigin, block.Bytes)
	spanIDs, kinds := expandInts(block.ColumnSpanID), expandInts(block.ColumnKind)
	durations, identities := expandInts(block.ColumnDuration), make([]SpanIdentity, spans.RowCount)
	var fields []byte
	for row, endNanos := range spans.GetTimes() {
		fields = wire.AppendUvarints(fields[:0], uint64(spanIDs[row]), uint64(kinds[row]), uint64(endNanos))
		fields = wire.AppendBytes(fields, traceIDs.GetRowBytes(row))
		fields = append(fields, block.GetOriginService(origins.GetBytes(row))...)
		if spanIDs[row] == 0 {
			fields = AppendRows(fields, spans, row, row+1)
		}
		identities[row] = SpanIdentity{endNanos - durations[row], xxh3.Hash(fields)}
	}
	return identities
}

// SpanCopy is one row of a span.
type SpanCopy struct {
	OriginHash uint64 // A hash of the encoded origin.
	Encoded    []byte // An OTLP request with one span.
}

// NewSpanCopy encodes a row into buffer.
func NewSpanCopy(buffer []byte, spans *block.Block, row int) SpanCopy {
	origin := spans.FindColumn(block.ColumnOrigin, block.Bytes).GetBytes(row)
	return SpanCopy{xxh3.Hash(origin), AppendRows(buffer, spans, row, row+1)}
}

// Compare puts first the copy that reads return, which is the largest.
func (c SpanCopy) Compare(other SpanCopy) int {
	return cmp.Or(len(other.Encoded)-len(c.Encoded), bytes.Compare(c.Encoded, other.Encoded),
		cmp.Compare(c.OriginHash, other.OriginHash))
}
