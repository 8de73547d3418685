// Package objectgraph encodes Go values in which pointers are shared or cyclic, which CBOR and gob cannot.
//
// Invariants:
//   - Pointers that are equal before Encode are equal after Decode. A pointer into a struct or a slice becomes a
//     pointer to a copy.
//   - Nil and empty slices and maps stay distinct, and an interface value keeps its concrete type.
//   - Data has the fingerprint of its types, so a build with other fields never misreads it.
package objectgraph

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/wire"
)

// ErrOtherSchema means that data was encoded with other types.
var ErrOtherSchema = errors.New("the data has the fingerprint of other types")

// selfEncoder is a type with unexported fields, which encodes itself.
type selfEncoder interface {
	cbor.Marshaler
	cbor.Unmarshaler
}

func isSelfEncoder(valueType reflect.Type) bool {
	return reflect.PointerTo(valueType).Implements(reflect.TypeFor[selfEncoder]())
}

// Codec encodes values of Root. It is safe for concurrent use.
type Codec[Root any] struct{ schema }

// schema is the types that are reachable from the root.
type schema struct {
	fingerprint    uint64
	interfaceTypes []reflect.Type
	// selfEncoders has an entry for each struct type.
	selfEncoders map[reflect.Type]bool
}

// NewCodec returns a Codec whose interface values can have interfaceTypes. It panics if Root can reach a function or a
// channel. Unexported fields are omitted, unless their struct has MarshalCBOR and UnmarshalCBOR.
func NewCodec[Root any](interfaceTypes ...reflect.Type) *Codec[Root] {
	codec := &Codec[Root]{schema{interfaceTypes: interfaceTypes, selfEncoders: map[reflect.Type]bool{}}}
	var description []byte
	for _, valueType := range append([]reflect.Type{reflect.TypeFor[Root]()}, interfaceTypes...) {
		description = codec.appendDescription(description, valueType)
	}
	codec.fingerprint = xxh3.Hash(description)
	return codec
}

// GetFingerprint returns a hash of the names, kinds and order of all reachable fields.
func (s *schema) GetFingerprint() uint64 { return s.fingerprint }

func (s *schema) appendDescription(description []byte, valueType reflect.Type) []byte {
	description = fmt.Appendf(description, "%s %s;", valueType.Kind(), valueType.Name())
	switch valueType.Kind() {
	case reflect.Map:
		return s.appendDescription(s.appendDescription(description, valueType.Key()), valueType.Elem())
	case reflect.Array:
		return s.appendDescription(fmt.Append(description, valueType.Len()), valueType.Elem())
	case reflect.Pointer, reflect.Slice:
		return s.appendDescription(description, valueType.Elem())
	case reflect.Struct:
		return s.appendFields(description, valueType)
	case reflect.Func, reflect.Chan, reflect.UnsafePointer, reflect.Complex64, reflect.Complex128:
		panic(fmt.Sprintf("objectgraph: type=%s has no encoding", valueType))
	default:
		return description
	}
}

func (s *schema) appendFields(description []byte, structType reflect.Type) []byte {
	if _, isDescribed := s.selfEncoders[structType]; isDescribed {
		return description
	}
	s.selfEncoders[structType] = isSelfEncoder(structType)
	for index := 0; index < structType.NumField() && !s.selfEncoders[structType]; index++ {
		if field := structType.Field(index); field.IsExported() {
			description = s.appendDescription(fmt.Append(description, index, field.Name), field.Type)
		}
	}
	return append(description, '}')
}

// Encode returns the encoding of root. It fails for an interface value of a type that NewCodec has not received.
func (c *Codec[Root]) Encode(root *Root) ([]byte, error) {
	e := encoder{
		schema: &c.schema, data: binary.LittleEndian.AppendUint64(nil, c.fingerprint),
		stringIndexes: map[string]int{}, pointerIndexes: map[any]int{},
	}
	e.encodeValue(reflect.ValueOf(root))
	return e.data, e.err
}

// Decode reverses Encode. The result does not refer to data.
func (c *Codec[Root]) Decode(data []byte) (root *Root, _ error) {
	d := decoder{schema: &c.schema, Reader: wire.NewReader(data)}
	if d.ReadUint64() != c.fingerprint && d.Err() == nil {
		return nil, ErrOtherSchema
	}
	if d.decodeValue(reflect.ValueOf(&root).Elem()); root == nil || len(d.Remaining()) > 0 {
		d.Fail()
	}
	return root, d.Err()
}
