package block

import (
	"encoding/base64"
	"encoding/json"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/wire"
)

// Value is one typed value. Its slices alias the column or message that it was read from.
type Value struct {
	Type  Type
	Int   int64   // Int, Bool, and the bits of a Float.
	Bytes []byte  // String, Bytes and Nested.
	List  []int64 // IntList.
}

// Attribute is a key and its value.
type Attribute struct {
	Key   string
	Value Value
}

// NewInt returns an Int value.
func NewInt(value int64) Value { return Value{Type: Int, Int: value} }

// NewFloat returns a Float value.
func NewFloat(value float64) Value { return Value{Type: Float, Int: int64(math.Float64bits(value))} }

// NewString returns a String value.
func NewString(value string) Value { return Value{Type: String, Bytes: []byte(value)} }

// NewBool returns a Bool value.
func NewBool(value bool) Value {
	if value {
		return Value{Type: Bool, Int: 1}
	}
	return Value{Type: Bool}
}

// Float returns a Float value, or an Int or Bool value converted to float64.
func (v Value) Float() float64 {
	if v.Type == Float {
		return math.Float64frombits(uint64(v.Int))
	}
	return float64(v.Int)
}

// The tags of OTLP's AnyValue message.
const (
	TagStringValue = 1<<3 | wire.Delimited
	TagBoolValue   = 2<<3 | wire.Varint
	TagIntValue    = 3<<3 | wire.Varint
	TagDoubleValue = 4<<3 | wire.Fixed64
	TagArrayValue  = 5<<3 | wire.Delimited
	TagMapValue    = 6<<3 | wire.Delimited
	TagBytesValue  = 7<<3 | wire.Delimited
)

// ParseAnyValue returns the value of an OTLP AnyValue message. It ignores malformed fields.
func ParseAnyValue(data []byte) Value {
	value := Value{Type: Nested}
	for message := wire.NewMessage(data); message.Next(); {
		switch message.Tag {
		case TagStringValue:
			value = Value{Type: String, Bytes: message.Bytes()}
		case TagBoolValue:
			value = NewBool(message.Scalar != 0)
		case TagIntValue:
			value = Value{Type: Int, Int: int64(message.Scalar)}
		case TagDoubleValue:
			value = Value{Type: Float, Int: int64(message.Scalar)}
		case TagArrayValue, TagMapValue:
			value = Value{Type: Nested, Bytes: message.Raw()}
		case TagBytesValue:
			value = Value{Type: Bytes, Bytes: message.Bytes()}
		}
	}
	return value
}

// ParseKeyValue returns the key and value of an OTLP KeyValue message. It ignores malformed fields.
func ParseKeyValue(data []byte) (key []byte, value Value) {
	if keyEnd := findShortKeyEnd(data); keyEnd > 0 {
		return data[2:keyEnd:keyEnd], Value{Type: String, Bytes: slices.Clip(data[keyEnd+4:])}
	}
	value.Type = Nested
	for message := wire.NewMessage(data); message.Next(); {
		switch message.Tag {
		case 1<<3 | wire.Delimited:
			key = message.Bytes()
		case 2<<3 | wire.Delimited:
			value = ParseAnyValue(message.Bytes())
		}
	}
	return key, value
}

// ParseAttributes returns the KeyValue fields of data that have the given field number, in their encoded order.
func ParseAttributes(data []byte, fieldNumber int) []Attribute {
	var attributes []Attribute
	for message := wire.NewMessage(data); message.Next(); {
		if message.Tag == uint64(fieldNumber)<<3|wire.Delimited {
			key, value := ParseKeyValue(message.Bytes())
			attributes = append(attributes, Attribute{Key: string(key), Value: value})
		}
	}
	return attributes
}

// AppendAnyValue appends the fields of the OTLP AnyValue message of v, which must not be an IntList.
func (v Value) AppendAnyValue(buffer []byte) []byte {
	switch v.Type {
	case String:
		return wire.AppendDelimitedField(buffer, TagStringValue>>3, v.Bytes)
	case Bool:
		return wire.AppendVarintField(buffer, TagBoolValue>>3, uint64(v.Int))
	case Int:
		return wire.AppendVarintField(buffer, TagIntValue>>3, uint64(v.Int))
	case Float:
		return wire.AppendFixed64Field(buffer, TagDoubleValue>>3, uint64(v.Int))
	case Bytes:
		return wire.AppendDelimitedField(buffer, TagBytesValue>>3, v.Bytes)
	default:
		return append(buffer, v.Bytes...)
	}
}

// AppendKeyValue appends a protobuf field that holds an OTLP KeyValue message.
func AppendKeyValue[Key ~string | ~[]byte](buffer []byte, fieldNumber int, key Key, value Value) []byte {
	buffer, pairStart := wire.BeginDelimitedField(buffer, fieldNumber)
	buffer, valueStart := wire.BeginDelimitedField(wire.AppendDelimitedField(buffer, 1, key), 2)
	return wire.EndDelimitedField(wire.EndDelimitedField(value.AppendAnyValue(buffer), valueStart), pairStart)
}

// IsArray reports whether v is a Nested array.
func (v Value) IsArray() bool { return v.getContainerTag() == TagArrayValue }

// IsMap reports whether v is a Nested map.
func (v Value) IsMap() bool { return v.getContainerTag() == TagMapValue }

func (v Value) getContainerTag() uint64 {
	if message := wire.NewMessage(v.Bytes); v.Type == Nested && message.Next() {
		return message.Tag
	}
	return 0
}

// visitChildren calls visit with each child message of v, if v is a container with the given tag.
func (v Value) visitChildren(containerTag uint64, visit func([]byte) bool) {
	container := wire.NewMessage(v.Bytes)
	if v.Type != Nested || !container.Next() || container.Tag != containerTag {
		return
	}
	for message := wire.NewMessage(container.Bytes()); message.Next(); {
		if message.Tag == 1<<3|wire.Delimited && !visit(message.Bytes()) {
			return
		}
	}
}

// Elements iterates over the elements of a Nested array. Other values have none.
func (v Value) Elements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		v.visitChildren(TagArrayValue, func(child []byte) bool { return yield(ParseAnyValue(child)) })
	}
}

// Fields iterates over the keys and values of a Nested map. Other values have none.
func (v Value) Fields() iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		v.visitChildren(TagMapValue, func(child []byte) bool { return yield(ParseKeyValue(child)) })
	}
}

// FindPath returns the value at a dot-separated path of keys in a Nested map. Keys can contain dots; an exact key
// takes precedence over a nested one.
func (v Value) FindPath(path string) (Value, bool) {
	return findPath(v.Fields(), path)
}

// FindAttribute returns the first attribute whose key is path, or else the value at path inside a Nested map.
func FindAttribute(attributes []Attribute, path string) (Value, bool) {
	return findPath(func(yield func(string, Value) bool) {
		for index := range attributes {
			if !yield(attributes[index].Key, attributes[index].Value) {
				return
			}
		}
	}, path)
}

func findPath[Key string | []byte](fields iter.Seq2[Key, Value], path string) (result Value, exists bool) {
	for key, value := range fields {
		if len(key) > len(path) || path[:len(key)] != string(key) {
			continue
		}
		if len(key) == len(path) {
			return value, true
		}
		if !exists && path[len(key)] == '.' {
			result, exists = value.FindPath(path[len(key)+1:])
		}
	}
	return result, exists
}

// sortAttributes sorts by key. Attributes with equal keys keep their order.
func sortAttributes(attributes []Attribute) {
	slices.SortStableFunc(attributes, func(a, b Attribute) int { return strings.Compare(a.Key, b.Key) })
}

// String returns the text of AppendText.
func (v Value) String() string {
	if v.Type == String {
		return string(v.Bytes)
	}
	return string(v.AppendText(nil))
}

// AppendText appends the text form of v: a String unchanged, Bytes as base64, a number in decimal, an array, map or
// list as JSON, and nothing for an empty Nested value.
func (v Value) AppendText(buffer []byte) []byte {
	switch v.Type {
	case String:
		return append(buffer, v.Bytes...)
	case Bytes:
		return base64.StdEncoding.AppendEncode(buffer, v.Bytes)
	case Int:
		return strconv.AppendInt(buffer, v.Int, 10)
	case Bool:
		return strconv.AppendBool(buffer, v.Int != 0)
	case Float:
		return appendFloatText(buffer, v.Float())
	case IntList:
		buffer = append(buffer, '[')
		for _, element := range v.List {
			buffer = append(strconv.AppendUint(buffer, uint64(element), 10), ',')
		}
		return CloseJSONContainer(buffer, ']')
	}
	switch {
	case v.IsArray():
		buffer = append(buffer, '[')
		for element := range v.Elements() {
			buffer = append(element.appendJSON(buffer), ',')
		}
		return CloseJSONContainer(buffer, ']')
	case v.IsMap():
		buffer = append(buffer, '{')
		for key, value := range v.Fields() {
			buffer = append(Value{Type: String, Bytes: key}.appendJSON(buffer), ':')
			buffer = append(value.appendJSON(buffer), ',')
		}
		return CloseJSONContainer(buffer, '}')
	}
	return buffer
}

func appendFloatText(buffer []byte, value float64) []byte {
	switch magnitude := math.Abs(value); {
	case math.IsInf(value, 1):
		return append(buffer, "Infinity"...)
	case math.IsInf(value, -1):
		return append(buffer, "-Infinity"...)
	case magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21):
		return strconv.AppendFloat(buffer, value, 'e', -1, 64)
	default:
		return strconv.AppendFloat(buffer, value, 'f', -1, 64)
	}
}

// CloseJSONContainer replaces the trailing comma, if any, with closer.
func CloseJSONContainer(buffer []byte, closer byte) []byte {
	if buffer[len(buffer)-1] == ',' {
		buffer = buffer[:len(buffer)-1]
	}
	return append(buffer, closer)
}

func (v Value) appendJSON(buffer []byte) []byte {
	switch {
	case v.Type == String, v.Type == Bytes, v.Type == Float && (math.IsNaN(v.Float()) || math.IsInf(v.Float(), 0)):
		quotedText, _ := json.Marshal(v.String()) //nolint:errchkjson // A string always encodes.
		return append(buffer, quotedText...)
	case v.Type == Nested && !v.IsArray() && !v.IsMap():
		return append(buffer, "null"...)
	default:
		return v.AppendText(buffer)
	}
}

// findShortKeyEnd returns the end of the key of a KeyValue message that has a non-empty string and lengths of one byte,
// as most have. It returns 0 for any other.
func findShortKeyEnd(data []byte) int {
	if len(data) < 2 || len(data) >= 0x80 || data[0] != 1<<3|wire.Delimited {
		return 0
	}
	keyEnd := 2 + int(data[1])
	textBytes := len(data) - keyEnd - 4
	if textBytes <= 0 ||
		[4]byte(data[keyEnd:]) != [4]byte{2<<3 | wire.Delimited, byte(textBytes + 2), TagStringValue, byte(textBytes)} {
		return 0
	}
	return keyEnd
}

// ParseStatusCode returns an integer as it is, the result of parse for a string or a float, and otherwise 0.
func (v Value) ParseStatusCode(parse func(text []byte) int64) int64 {
	switch v.Type {
	case Int:
		return v.Int
	case String:
		return parse(v.Bytes)
	case Float:
		return parse(v.AppendText(nil))
	default:
		return 0
	}
}
