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
	encoded := encodedSpan{
		Operation: s.Operation, EndNanos: s.EndNanos, Duration: s.Duration, OwnNanos: s.OwnNanos, Outcome: s.Outcome,
		IsEntry: s.IsEntry, ID: s.id, ParentID: s.parentID,
		Row: s.Block.Take([]uint32{uint32(s.Row)}).AppendEncoded(nil),
	}
	if s.Parent != nil {
		encoded.ParentOperation = s.Parent.Operation
	}
	index := slices.IndexFunc(s.InnerSpans, func(inner *Span) bool { return inner.getOwnMessage() != "" })
	if index >= 0 {
		encoded.InnerSpans = s.InnerSpans[index : index+1]
	}
	return wire.Marshal(&encoded), nil
}

// UnmarshalCBOR decodes the result of MarshalCBOR.
func (s *Span) UnmarshalCBOR(data []byte) error {
	var encoded encodedSpan
	if err := wire.Unmarshal(data, &encoded); err != nil {
		return err
	}
	row, err := block.Decode(encoded.Row)
	*s = Span{
		Operation: encoded.Operation, EndNanos: encoded.EndNanos, Duration: encoded.Duration,
		OwnNanos: encoded.OwnNanos, Outcome: encoded.Outcome, IsEntry: encoded.IsEntry,
		InnerSpans: encoded.InnerSpans, Block: row,
		id: encoded.ID, parentID: encoded.ParentID, origin: new(atomic.Pointer[block.Origin]),
	}
	if encoded.ParentOperation != nil {
		s.Parent = &Span{Operation: encoded.ParentOperation}
	}
	return err
}

// OmitAttributes returns a copy of s without attributes, events and resource, which is much smaller to encode.
func (s *Span) OmitAttributes() *Span {
	reduced := *s
	reduced.InnerSpans, reduced.Parent = nil, nil
	reduced.Block = s.Block.Project(func(name string) bool {
		return name == block.ColumnTraceID || name == block.ColumnStatusMessage
	})
	return &reduced
}
