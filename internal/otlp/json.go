package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/big"
	"strconv"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// ConvertJSON returns the protobuf encoding of an OTLP JSON request. It accepts lowerCamelCase and snake_case keys,
// integers as numbers or strings, and enums as numbers or names, and it ignores unknown fields. Several concatenated
// requests, as in JSON Lines, become one. An error is CodeInvalidArgument.
func ConvertJSON(signal model.Signal, json []byte) ([]byte, error) {
	buffer := jsonOutputs.Get().(*[]byte)
	defer jsonOutputs.Put(buffer)
	converter := jsonConverter{
		jsonScanner: jsonScanner{input: bytes.TrimPrefix(json, []byte("\ufeff"))},
		output:      (*buffer)[:0],
		signal:      signal,
	}
	for converter.peek(); converter.offset < len(converter.input); converter.peek() {
		converter.convertMessage(requestSchemas[signal])
	}
	if converter.err != nil {
		return nil, converter.err
	}
	if len(converter.output) == 0 && converter.unknownRootKey != "" {
		// Most likely another signal's request, or another format. Acknowledging it would discard its records.
		return nil, model.Errorf(model.CodeInvalidArgument, "OTLP JSON for signal=%s has key=%.80q, expected %q",
			signal, converter.unknownRootKey, requestSchemas[signal].fields[0].jsonName)
	}
	if cap(converter.output) > maxPooledPayloadBytes {
		return converter.output, nil
	}
	*buffer = converter.output
	return bytes.Clone(converter.output), nil
}

// jsonOutputs holds buffers, because the size of a result is between a fifth and all of its input.
var jsonOutputs = sync.Pool{New: func() any { return new([]byte) }}

type jsonConverter struct {
	jsonScanner

	signal         model.Signal
	output         []byte
	unknownRootKey string // A key of the request that is not in its schema and has a nonempty array value.
}

func (c *jsonConverter) convertMessage(schema *messageSchema) {
	if !c.consume('{') {
		c.failExpecting("an object of type " + schema.name)
		return
	}
	for more := c.beginContainer('}'); more; more = c.continueContainer('}') {
		field := c.consumeUsualKey(schema)
		if field == nil {
			key := c.readKey()
			if field = schema.findField(key); field == nil {
				c.skipUnknownField(schema, key)
				continue
			}
		}
		switch {
		case c.peek() == 'n' && c.consumeNull():
		case !field.isRepeated:
			c.convertField(field)
		case !c.consume('['):
			c.failExpecting("an array for " + field.jsonName)
		case field.message != nil || field.kind == protoreflect.StringKind:
			for more := c.beginContainer(']'); more; more = c.continueContainer(']') {
				c.convertField(field)
			}
		default:
			var start int
			c.output, start = wire.BeginDelimitedField(c.output, field.number)
			for more := c.beginContainer(']'); more; more = c.continueContainer(']') {
				c.appendNumber(c.readNumber(field))
			}
			c.output = wire.EndDelimitedField(c.output, start)
		}
	}
}

// consumeUsualKey skips the keyText of a field of schema and returns that field, or returns nil.
func (c *jsonConverter) consumeUsualKey(schema *messageSchema) *fieldSchema {
	rest := c.input[c.offset:]
	if len(rest) < 8 {
		return nil
	}
	word := binary.LittleEndian.Uint64(rest)
	for _, field := range schema.fields {
		if length := len(field.keyText); word&field.keyMask == field.keyWord && (length <= 8 || len(rest) >= length && string(rest[:length]) == field.keyText) {
			c.offset += length
			return field
		}
	}
	return nil
}

// convertStringPair converts a KeyValue with a short string value, if it is written without spaces and escapes.
// Such attributes are more than half of a request.
func (c *jsonConverter) convertStringPair(fieldNumber int) (isConverted bool) {
	const beforeKey, beforeValue, afterValue = `{"key":"`, `","value":{"stringValue":"`, `"}}`
	rest := c.input[c.offset:]
	if len(rest) < len(beforeKey) || string(rest[:len(beforeKey)]) != beforeKey || c.depth+2 > maxJSONDepth {
		return false
	}
	rest = rest[len(beforeKey):]
	key := rest[:findQuoteOrBackslash(rest)]
	if rest = rest[len(key):]; len(key) == 0 || len(rest) < len(beforeValue) || string(rest[:len(beforeValue)]) != beforeValue {
		return false
	}
	rest = rest[len(beforeValue):]
	text := rest[:findQuoteOrBackslash(rest)]
	if rest = rest[len(text):]; len(rest) < len(afterValue) || string(rest[:len(afterValue)]) != afterValue || len(key)+len(text) > maxShortPairTextBytes {
		return false
	}
	c.offset = len(c.input) - len(rest) + len(afterValue)
	c.output = appendShortPair(binary.AppendUvarint(c.output, uint64(fieldNumber<<3|wire.Delimited)), key, text)
	return true
}

func (c *jsonConverter) skipUnknownField(schema *messageSchema, key []byte) {
	// OTLP renamed instrumentationLibrarySpans and its equivalents to scopeSpans in version 0.15.
	if bytes.HasPrefix(key, []byte("instrumentationLibrary")) && c.peek() == '[' {
		c.fail("key=%.80q is from OTLP before version 0.15; expected scopeSpans, scopeLogs or scopeMetrics", key)
	}
	if schema == requestSchemas[c.signal] && c.peek() == '[' && !bytes.HasPrefix(c.input[c.offset:], []byte("[]")) {
		c.unknownRootKey = string(key)
	}
	c.skipValue()
}

func (s *messageSchema) findField(key []byte) *fieldSchema {
	for _, field := range s.fields {
		if field.jsonName == string(key) || field.name == string(key) {
			return field
		}
	}
	return nil
}

func (c *jsonConverter) convertField(field *fieldSchema) {
	var start int
	switch field.kind {
	case protoreflect.MessageKind:
		if field.message == keyValueSchema && c.convertStringPair(field.number) {
			return
		}
		c.output, start = wire.BeginDelimitedField(c.output, field.number)
		c.convertMessage(field.message)
		c.output = wire.EndDelimitedField(c.output, start)
	case protoreflect.StringKind:
		if text := c.readStringField(field); len(text) > 0 || field.keepsZero || field.isRepeated {
			c.output = wire.AppendDelimitedField(c.output, field.number, text)
		}
	case protoreflect.BytesKind:
		c.output, start = wire.BeginDelimitedField(c.output, field.number)
		c.appendDecodedBytes(field, c.readStringField(field))
		c.output = wire.EndDelimitedField(c.output, start)
	default:
		if bits, wireType := c.readNumber(field); bits != 0 || field.keepsZero {
			c.output = binary.AppendUvarint(c.output, uint64(field.number<<3|wireType))
			c.appendNumber(bits, wireType)
		}
	}
}

func (c *jsonConverter) readStringField(field *fieldSchema) []byte {
	if c.peek() != '"' {
		c.failExpecting("a string for " + field.jsonName)
	}
	return c.readString("a string")
}

// appendDecodedBytes decodes a trace or span ID from hexadecimal, and other bytes from base64.
func (c *jsonConverter) appendDecodedBytes(field *fieldSchema, text []byte) {
	var err error
	if field.name != "bytes_value" {
		if c.output, err = hex.AppendDecode(c.output, text); err != nil {
			c.fail("%s=%.80q is not hexadecimal; OTLP JSON does not encode IDs as base64", field.jsonName, text)
		}
		return
	}
	encoding := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	if c.output, err = encoding.AppendDecode(c.output, bytes.TrimRight(text, "=")); err != nil {
		c.fail("%s=%.80q is not base64", field.jsonName, text)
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

// readNumber reads a quoted or unquoted number, boolean or enum, and returns its protobuf representation.
func (c *jsonConverter) readNumber(field *fieldSchema) (bits uint64, wireType int) {
	var text []byte
	if next := c.peek(); next == '"' {
		text = c.readString("a string")
	} else if next == '{' || next == '[' {
		c.failExpecting("a " + field.kind.String() + " for " + field.jsonName)
	} else {
		text = c.readLiteral("a number")
	}
	var isValid bool
	switch field.kind {
	case protoreflect.BoolKind:
		if isValid = string(text) == "false"; string(text) == "true" {
			bits, isValid = 1, true
		}
	case protoreflect.DoubleKind:
		value, err := strconv.ParseFloat(string(text), 64)
		bits, isValid = math.Float64bits(value), err == nil
	case protoreflect.EnumKind:
		if bits, isValid = parseInteger(text, math.MinInt32, math.MaxInt32); !isValid {
			if value := field.enum.ByName(protoreflect.Name(text)); value != nil {
				bits, isValid = uint64(value.Number()), true
			}
		}
	case protoreflect.Sint32Kind:
		bits, isValid = parseInteger(text, math.MinInt32, math.MaxInt32)
		bits = encodeZigzag(int64(bits))
	case protoreflect.Int32Kind:
		bits, isValid = parseInteger(text, math.MinInt32, math.MaxInt32)
	case protoreflect.Int64Kind, protoreflect.Sfixed64Kind:
		bits, isValid = parseInteger(text, math.MinInt64, math.MaxInt64)
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		bits, isValid = parseInteger(text, 0, math.MaxUint32)
	default:
		bits, isValid = parseInteger(text, 0, math.MaxUint64)
	}
	switch field.kind {
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		wireType = wire.Fixed64
	case protoreflect.Fixed32Kind:
		wireType = wire.Fixed32
	default:
		wireType = wire.Varint
	}
	if !isValid {
		c.fail("%s=%.80q is not a valid %s", field.jsonName, text, field.kind)
	}
	return bits, wireType
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }

// parseInteger parses an integer in [minimum, maximum] exactly, also from forms such as 1.0 and 1.7e18.
func parseInteger(text []byte, minimum int64, maximum uint64) (bits uint64, isValid bool) {
	digits, isNegative := bytes.CutPrefix(text, []byte("-"))
	magnitude, isPlain := uint64(0), len(digits) > 0 && len(digits) < 20
	rest := digits
	for ; isPlain && len(rest) >= 8; rest = rest[8:] { // Pairs of digits, then of pairs, then of quadruples are combined in parallel.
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
		if err != nil || len(digits) > 64 || digits[0]-'0' > 9 || approximate > 1e20 || bytes.ContainsAny(digits, "xX_") {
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
