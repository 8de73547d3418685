package objectgraph

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"reflect"
	"slices"

	"github.com/epochstore/epochstore/internal/wire"
)

// A string or a pointer starts with one of these tags, or with firstIndexTag plus the index of an earlier one.
const (
	zeroTag = iota
	newTag
	firstIndexTag
)

type encoder struct {
	*schema
	data           []byte
	stringIndexes  map[string]int
	pointerIndexes map[any]int
	err            error
}

func (e *encoder) appendCount(count int) { e.data = binary.AppendUvarint(e.data, uint64(count)) }

// appendTag appends the tag of key, and reports whether its value must follow.
func appendTag[Key comparable](e *encoder, indexes map[Key]int, key Key) (isNew bool) {
	if index, exists := indexes[key]; exists {
		e.appendCount(firstIndexTag + index)
		return false
	}
	indexes[key] = len(indexes)
	e.appendCount(newTag)
	return true
}

func (e *encoder) encodeValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		e.encodeStruct(value)
	case kind == reflect.Array:
		e.encodeElements(value)
	case value.IsZero():
		e.appendCount(zeroTag)
	case kind == reflect.Bool:
		e.appendCount(1)
	case value.CanInt():
		e.data = binary.AppendVarint(e.data, value.Int())
	case value.CanUint():
		e.data = binary.AppendUvarint(e.data, value.Uint())
	case value.CanFloat(): // The low bytes of a round number are zero.
		e.data = binary.AppendUvarint(e.data, bits.ReverseBytes64(math.Float64bits(value.Float())))
	case kind == reflect.String:
		if appendTag(e, e.stringIndexes, value.String()) {
			e.data = wire.AppendBytes(e.data, value.String())
		}
	case kind == reflect.Pointer:
		if appendTag(e, e.pointerIndexes, value.Interface()) {
			e.encodeValue(value.Elem())
		}
	case kind == reflect.Slice:
		e.appendCount(1 + value.Len())
		e.encodeElements(value)
	case kind == reflect.Map:
		e.appendCount(1 + value.Len())
		for key, element := range value.Seq2() {
			e.encodeValue(key)
			e.encodeValue(element)
		}
	default:
		e.encodeInterface(value.Elem())
	}
}

func (e *encoder) encodeElements(list reflect.Value) {
	for index := range list.Len() {
		e.encodeValue(list.Index(index))
	}
}

func (e *encoder) encodeInterface(concrete reflect.Value) {
	index := slices.Index(e.interfaceTypes, concrete.Type())
	if index < 0 {
		e.err = fmt.Errorf("an interface value has the unregistered type=%s", concrete.Type())
		return
	}
	e.appendCount(1 + index)
	e.encodeValue(concrete)
}

// encodeStruct appends 1 plus the index of each field that is not zero, followed by its value, and then zeroTag.
func (e *encoder) encodeStruct(value reflect.Value) {
	if e.selfEncoders[value.Type()] {
		pointer := reflect.New(value.Type())
		pointer.Elem().Set(value)
		data, err := pointer.Interface().(selfEncoder).MarshalCBOR()
		e.data, e.err = wire.AppendBytes(e.data, data), errors.Join(e.err, err)
		return
	}
	for index := range value.NumField() {
		if field := value.Field(index); field.CanInterface() && !field.IsZero() {
			e.appendCount(1 + index)
			e.encodeValue(field)
		}
	}
	e.appendCount(zeroTag)
}
