package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/big"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// readText returns the content of a string, or the JSON text of any other value.
func (c *jsonConverter) readText() []byte {
	if c.peek() == '"' {
		return c.readString("a string")
	}
	start := c.offset
	c.skipValue()
	return c.input[start:c.offset]
}

func (c *jsonConverter) convertScalar(field *fieldSchema) {
	text := c.readText()
	switch {
	case field.kind == protoreflect.StringKind:
		if len(text) > 0 || field.keepsZero || field.isRepeated {
			c.output = wire.AppendDelimitedField(c.output, field.number, text)
		}
	case field.kind == protoreflect.BytesKind && field.parent == anyValueSchema:
		c.convertBase64(field, text)
	case field.kind == protoreflect.BytesKind:
		c.convertID(field, text)
	default:
		if bits, isValid := parseNumber(field, text); !isValid {
			c.convertMistypedValue(field, text)
		} else if bits != 0 || field.keepsZero {
			c.output = binary.AppendUvarint(c.output, uint64(field.number<<3|field.wireType))
			c.appendNumber(bits, field.wireType)
		}
	}
}

// convertMistypedValue stores text in another alternative of the oneof of field, or else rejects the record.
// JavaScript, for one, takes 1e21 for an integer.
func (c *jsonConverter) convertMistypedValue(field *fieldSchema, text []byte) {
	const anyValueString, anyValueDouble = 1, 4
	number, err := strconv.ParseFloat(string(text), 64)
	switch {
	case err == nil && field.name == "int_value":
		c.output = wire.AppendFixed64Field(c.output, anyValueDouble, math.Float64bits(number))
	case err == nil && field.name == "as_int":
		double := field.parent.findField([]byte("as_double"))
		c.output = wire.AppendFixed64Field(c.output, double.number, math.Float64bits(number))
	case field.parent == anyValueSchema:
		c.output = wire.AppendDelimitedField(c.output, anyValueString, text)
	default:
		c.reject("%s=%.80q is not a valid %s", field.jsonName, text, field.kind)
	}
}

func appendBase64Decoded(buffer, text []byte) ([]byte, error) {
	encoding := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	return encoding.AppendDecode(buffer, bytes.TrimRight(text, "="))
}

func (c *jsonConverter) convertBase64(field *fieldSchema, text []byte) {
	output, start := wire.BeginDelimitedField(c.output, field.number)
	if output, err := appendBase64Decoded(output, text); err == nil {
		c.output = wire.EndDelimitedField(output, start)
	} else {
		c.convertMistypedValue(field, text)
	}
}

// convertID decodes a trace or span ID. The decoder judges its size.
func (c *jsonConverter) convertID(field *fieldSchema, text []byte) {
	output, start := wire.BeginDelimitedField(c.output, field.number)
	if output, err := hex.AppendDecode(output, text); err == nil {
		c.output = wire.EndDelimitedField(output, start)
		return
	}
	sizeBytes := spanIDSize
	if field.name == "trace_id" {
		sizeBytes = traceIDSize
	}
	// Only a whole ID counts, because words such as "abc" are hexadecimal too.
	id, err := hex.DecodeString(model.NormalizeID(string(text)))
	if err != nil || len(id) != sizeBytes {
		id, err = appendBase64Decoded(nil, text) // The form of protobuf's generic JSON encoders.
	}
	switch {
	case err == nil && len(id) == sizeBytes:
		c.output = wire.AppendDelimitedField(c.output, field.number, id)
	case field.parent == spanSchema:
		c.reject("%s=%.80q is not %d hexadecimal digits", field.jsonName, text, 2*sizeBytes)
	case len(text) == sizeBytes: // The quotes keep the text from passing for a binary ID.
		c.output = wire.AppendDelimitedField(c.output, field.number, `"`+string(text)+`"`)
	default: // OTLP defines a reference with an invalid ID as one to no trace.
		c.output = wire.AppendDelimitedField(c.output, field.number, text)
	}
}

func (c *jsonConverter) appendNumber(bits uint64, wireType int) {
	switch wireType {
	case wire.Fixed64:
		c.output = binary.LittleEndian.AppendUint64(c.output, bits)
	case wire.Fixed32:
		c.output = binary.LittleEndian.AppendUint32(c.output, uint32(bits))
	default:
		c.output = binary.AppendUvarint(c.output, bits)
	}
}

// parseNumber returns the protobuf representation of a number, a boolean or an enum.
func parseNumber(field *fieldSchema, text []byte) (bits uint64, isValid bool) {
	switch field.kind {
	case protoreflect.BoolKind:
		if string(text) == "true" {
			return 1, true
		}
		return 0, string(text) == "false"
	case protoreflect.DoubleKind:
		value, err := strconv.ParseFloat(string(text), 64)
		return math.Float64bits(value), err == nil
	case protoreflect.EnumKind:
		return parseEnum(field.enum, text)
	case protoreflect.Sint32Kind:
		bits, isValid = parseInteger(text, math.MinInt32, math.MaxInt32)
		return encodeZigzag(int64(bits)), isValid
	case protoreflect.Int32Kind:
		return parseInteger(text, math.MinInt32, math.MaxInt32)
	case protoreflect.Int64Kind, protoreflect.Sfixed64Kind:
		return parseInteger(text, math.MinInt64, math.MaxInt64)
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return parseInteger(text, 0, math.MaxUint32)
	default:
		return parseInteger(text, 0, math.MaxUint64)
	}
}

// parseEnum accepts a number, or a name in either case with or without its prefix: 2, SPAN_KIND_SERVER or server.
func parseEnum(values protoreflect.EnumValueDescriptors, text []byte) (bits uint64, isValid bool) {
	if bits, isValid := parseInteger(text, math.MinInt32, math.MaxInt32); isValid {
		return bits, true
	}
	for index := range values.Len() {
		name := string(values.Get(index).Name())
		shortName := name[strings.LastIndexByte(name, '_')+1:]
		if bytes.EqualFold(text, []byte(name)) || bytes.EqualFold(text, []byte(shortName)) {
			return uint64(values.Get(index).Number()), true
		}
	}
	return 0, false
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }

// parseInteger parses an integer in [minimum, maximum] exactly, also from forms such as 1.0 and 1.7e18.
func parseInteger(text []byte, minimum int64, maximum uint64) (bits uint64, isValid bool) {
	digits, isNegative := bytes.CutPrefix(text, []byte("-"))
	magnitude, isPlain := uint64(0), len(digits) > 0 && len(digits) < 20
	rest := digits
	// Pairs of digits, then of pairs, then of quadruples are combined in parallel.
	for ; isPlain && len(rest) >= 8; rest = rest[8:] {
		chunk := binary.LittleEndian.Uint64(rest) ^ ones*'0'
		isPlain = (chunk|(chunk+ones*(0x7f-9)))&highBits == 0
		chunk = chunk * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
		chunk = chunk * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
		magnitude = magnitude*1e8 + chunk*(10000<<32+1)>>32
	}
	for index := 0; isPlain && index < len(rest); index++ {
		magnitude, isPlain = magnitude*10+uint64(rest[index]-'0'), rest[index]-'0' <= 9
	}
	if !isPlain {
		// The checks of length and magnitude keep big.Rat from computing a huge power of ten.
		approximate, err := strconv.ParseFloat(string(digits), 64)
		if err != nil || len(digits) > 64 || digits[0]-'0' > 9 || approximate > 1e20 ||
			bytes.ContainsAny(digits, "xX_") {
			return 0, false
		}
		if approximate < 1 {
			mantissa, _, _ := bytes.Cut(bytes.ToLower(digits), []byte("e"))
			return 0, len(bytes.Trim(mantissa, "0.")) == 0
		}
		exact, isNumber := new(big.Rat).SetString(string(digits))
		if !isNumber || !exact.IsInt() || !exact.Num().IsUint64() {
			return 0, false
		}
		magnitude = exact.Num().Uint64()
	}
	if isNegative {
		return -magnitude, magnitude <= -uint64(minimum)
	}
	return magnitude, magnitude <= maximum
}
