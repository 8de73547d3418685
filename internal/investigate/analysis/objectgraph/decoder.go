package objectgraph

import (
	"bytes"
	"math"
	"math/bits"
	"reflect"

	"github.com/epochstore/epochstore/internal/wire"
)

// decoder reverses an encoder. After malformed input, every read returns zero, which ends the recursion.
type decoder struct {
	*schema
	wire.Reader
	strings  []string
	pointers []reflect.Value
}

// readTag returns a tag that is at most maxTag, or else fails and returns zeroTag.
func (d *decoder) readTag(maxTag int) int {
	tag := d.ReadUvarint()
	if tag > uint64(maxTag) {
		d.Fail()
		return zeroTag
	}
	return int(tag)
}

// decodeValue sets value, which is zero.
func (d *decoder) decodeValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		d.decodeStruct(value)
	case kind == reflect.Array:
		d.decodeElements(value)
	case kind == reflect.Bool:
		value.SetBool(d.readTag(1) == 1)
	case value.CanInt():
		value.SetInt(d.ReadVarint())
	case value.CanUint():
		value.SetUint(d.ReadUvarint())
	case value.CanFloat():
		value.SetFloat(math.Float64frombits(bits.ReverseBytes64(d.ReadUvarint())))
	case kind == reflect.String:
		value.SetString(d.readSharedString())
	case kind == reflect.Pointer:
		d.decodePointer(value)
	case kind == reflect.Slice:
		if length := d.readTag(len(d.Remaining())) - 1; length >= 0 {
			value.Set(reflect.MakeSlice(value.Type(), length, length))
			d.decodeElements(value)
		}
	case kind == reflect.Map:
		d.decodeMap(value)
	default:
		if index := d.readTag(len(d.interfaceTypes)) - 1; index >= 0 {
			value.Set(d.readValue(d.interfaceTypes[index]))
		}
	}
}

func (d *decoder) readValue(valueType reflect.Type) reflect.Value {
	value := reflect.New(valueType).Elem()
	d.decodeValue(value)
	return value
}

func (d *decoder) readSharedString() string {
	switch tag := d.readTag(newTag + len(d.strings)); tag {
	case zeroTag:
		return ""
	case newTag:
		d.strings = append(d.strings, d.ReadString())
		return d.strings[len(d.strings)-1]
	default:
		return d.strings[tag-firstIndexTag]
	}
}

func (d *decoder) decodePointer(value reflect.Value) {
	switch tag := d.readTag(newTag + len(d.pointers)); {
	case tag == zeroTag:
	case tag == newTag:
		pointer := reflect.New(value.Type().Elem())
		d.pointers = append(d.pointers, pointer)
		value.Set(pointer)
		d.decodeValue(pointer.Elem())
	case d.pointers[tag-firstIndexTag].Type() == value.Type():
		value.Set(d.pointers[tag-firstIndexTag])
	default:
		d.Fail()
	}
}

func (d *decoder) decodeElements(list reflect.Value) {
	for index := range list.Len() {
		d.decodeValue(list.Index(index))
	}
}

func (d *decoder) decodeMap(value reflect.Value) {
	length := d.readTag(len(d.Remaining())) - 1
	if length >= 0 {
		value.Set(reflect.MakeMapWithSize(value.Type(), length))
	}
	for range length {
		value.SetMapIndex(d.readValue(value.Type().Key()), d.readValue(value.Type().Elem()))
	}
}

func (d *decoder) decodeStruct(value reflect.Value) {
	if d.selfEncoders[value.Type()] {
		if value.Addr().Interface().(selfEncoder).UnmarshalCBOR(bytes.Clone(d.ReadBytes())) != nil {
			d.Fail()
		}
		return
	}
	for tag := d.readTag(value.NumField()); tag != zeroTag; tag = d.readTag(value.NumField()) {
		if field := value.Field(tag - 1); field.CanSet() {
			d.decodeValue(field)
		} else {
			d.Fail()
		}
	}
}
