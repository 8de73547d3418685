package summary

import "github.com/epochstore/epochstore/internal/block"

// SpanReader classifies the spans of a block. Rows must be read in ascending order.
type SpanReader struct {
	firstRow                              int
	kinds, statuses, durations, parentIDs []int64
	names                                 codeCursor
	peers                                 [len(PeerKeys)]codeCursor
}

// OperationCode identifies an Operation within one block. Different codes can stand for the same Operation.
type OperationCode struct {
	name, peer uint32 // See codeCursor.readCode.
	tag        uint32 // The first byte of the key.
}

// GetRole returns the Role of the Operation.
func (c OperationCode) GetRole() Role { return Role(c.tag & 3) }

// NewSpanReader returns a reader of rows [firstRow, endRow) of source.
func NewSpanReader(source *block.Block, firstRow, endRow int) *SpanReader {
	expand := func(name string) []int64 { return source.FindColumn(name, block.Int).ExpandInts(firstRow, endRow) }
	reader := &SpanReader{
		firstRow: firstRow,
		kinds:    expand(block.ColumnKind), statuses: expand(block.ColumnStatus),
		durations: expand(block.ColumnDuration), parentIDs: expand(block.ColumnParentSpanID),
		names: newCodeCursor(source, block.ColumnName, firstRow),
	}
	for index, key := range PeerKeys {
		reader.peers[index] = newCodeCursor(source, block.AttributePrefix+key, firstRow)
	}
	return reader
}

// IsError reports whether the status of row is error.
func (r *SpanReader) IsError(row int) bool { return r.statuses[row-r.firstRow] == statusCodeError }

// GetDuration returns the duration of row in nanoseconds, at least 0.
func (r *SpanReader) GetDuration(row int) int64 { return max(r.durations[row-r.firstRow], 0) }

// GetParentID returns the parent span ID of row, or 0.
func (r *SpanReader) GetParentID(row int) int64 { return r.parentIDs[row-r.firstRow] }

// ReadOperation returns the Operation of row. A span of unspecified or internal kind is outbound if it names a
// peer. Otherwise it is an entry, except for an internal span with a parent.
func (r *SpanReader) ReadOperation(row int) OperationCode {
	code := OperationCode{name: r.names.readCode(row), tag: uint32(RoleEntry)}
	kind := r.kinds[row-r.firstRow]
	if kind == spanKindServer || kind == spanKindConsumer {
		return code
	}
	isCall := kind == spanKindClient || kind == spanKindProducer
	// The root span of a request can carry the address of its own server.
	if isCall || r.GetParentID(row) != 0 {
		for index := range r.peers {
			if peer := r.peers[index].readCode(row); len(r.peers[index].getBytes(peer)) > 0 {
				code.peer, code.tag = peer, uint32(RoleOutbound)|uint32(index+1)<<2
				return code
			}
		}
	}
	if isCall {
		code.tag = uint32(RoleOutbound)
	} else if kind == spanKindInternal && r.GetParentID(row) != 0 {
		code.tag = uint32(RoleInternal)
	}
	return code
}

// AppendKey appends the key of the Operation in Summary.Operations.
func (r *SpanReader) AppendKey(key []byte, code OperationCode) []byte {
	var peer []byte
	if peerNumber := code.tag >> 2; peerNumber > 0 {
		peer = r.peers[peerNumber-1].getBytes(code.peer)
	}
	return appendMaskedName(appendField(append(key, byte(code.tag)), peer), r.names.getBytes(code.name))
}

// codeCursor reads a String column, which can be sparse or absent, in ascending row order.
type codeCursor struct {
	column     *block.Column
	valueIndex int
}

func newCodeCursor(source *block.Block, name string, firstRow int) codeCursor {
	column := source.FindColumn(name, block.String)
	valueIndex, _ := column.FindValueIndex(firstRow)
	return codeCursor{column, valueIndex}
}

// readCode returns the dictionary code of row plus 1, or 0 if row has no value.
func (c *codeCursor) readCode(row int) uint32 {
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
func (c *codeCursor) getBytes(code uint32) []byte {
	if code == 0 {
		return nil
	}
	return c.column.Dictionary.Get(code - 1)
}
