package callgraph

import (
	"slices"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// encodedSpan is a Span apart from its trace.
type encodedSpan struct {
	Operation       *Operation      `cbor:"1,keyasint"`
	ParentOperation *Operation      `cbor:"2,keyasint,omitempty"`
	EndNanos        int64           `cbor:"3,keyasint"`
	Duration        int64           `cbor:"4,keyasint"`
	OwnNanos        int64           `cbor:"5,keyasint"`
	Outcome         semconv.Outcome `cbor:"6,keyasint"`
	IsEntry         bool            `cbor:"7,keyasint"`
	ID              int64           `cbor:"8,keyasint"`
	ParentID        int64           `cbor:"9,keyasint"`
	Row             []byte          `cbor:"10,keyasint"` // An encoded block.
	InnerSpans      []*Span         `cbor:"11,keyasint,omitempty"`
}

// MarshalCBOR encodes s as an example for another node. The decoded span has no Children, only the Operation of its
// Parent, and only the first of its InnerSpans with an error message. Its Operation is not canonical.
func (s *Span) MarshalCBOR() ([]byte, error) {
	wireSpan := encodedSpan{
		Operation: s.Operation, EndNanos: s.EndNanos, Duration: s.Duration, OwnNanos: s.OwnNanos, Outcome: s.Outcome,
		IsEntry: s.IsEntry, ID: s.id, ParentID: s.parentID,
		Row: s.Block.Take([]uint32{uint32(s.Row)}).AppendEncoded(nil),
	}
	if s.Parent != nil {
		wireSpan.ParentOperation = s.Parent.Operation
	}
	index := slices.IndexFunc(s.InnerSpans, func(inner *Span) bool { return inner.getOwnMessage() != "" })
	if index >= 0 {
		wireSpan.InnerSpans = s.InnerSpans[index : index+1]
	}
	return wire.Marshal(&wireSpan), nil
}

// UnmarshalCBOR decodes the result of MarshalCBOR.
func (s *Span) UnmarshalCBOR(data []byte) error {
	var wireSpan encodedSpan
	if err := wire.Unmarshal(data, &wireSpan); err != nil {
		return err
	}
	row, err := block.Decode(wireSpan.Row)
	*s = Span{
		Operation: wireSpan.Operation, EndNanos: wireSpan.EndNanos, Duration: wireSpan.Duration,
		OwnNanos: wireSpan.OwnNanos, Outcome: wireSpan.Outcome, IsEntry: wireSpan.IsEntry,
		InnerSpans: wireSpan.InnerSpans, Block: row,
		id: wireSpan.ID, parentID: wireSpan.ParentID, origin: new(atomic.Pointer[block.Origin]),
	}
	if wireSpan.ParentOperation != nil {
		s.Parent = &Span{Operation: wireSpan.ParentOperation}
	}
	return err
}

// OmitAttributes returns a copy of s without attributes, events and resource, which is much smaller to encode.
func (s *Span) OmitAttributes() *Span {
	reducedSpan := *s
	reducedSpan.InnerSpans, reducedSpan.Parent = nil, nil
	reducedSpan.Block = s.Block.Project(func(name string) bool {
		return name == block.ColumnTraceID || name == block.ColumnStatusMessage
	})
	return &reducedSpan
}
