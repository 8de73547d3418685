package otlp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// ConvertJSON returns the protobuf encoding of an OTLP JSON request. It accepts lowerCamelCase and snake_case keys,
// integers as numbers or strings, and enums as numbers or names, and it ignores unknown fields unless they seem to
// hold records. Several concatenated requests, as in JSON Lines, become one. A record with an invalid value gets a
// rejectionField, so that Decode rejects it alone. Invalid JSON syntax is a CodeInvalidArgument error.
func ConvertJSON(signal model.Signal, json []byte) ([]byte, error) {
	return ConvertJSONWithin(signal, json, nil, nil)
}

// UnreadRecords describes the containers of a JSON request whose records are under an unknown key.
type UnreadRecords struct {
	Count   int64  // One per container.
	Message string // About the first.
}

// ConvertJSONWithin is ConvertJSON. It calls reserve, if that is set, before the result outgrows json. If unread is
// set, it receives the records under unknown keys, and the result has no rejection for them. The result then equals
// that of release 0.3.0, which matters because its digest identifies the batch.
func ConvertJSONWithin(
	signal model.Signal, json []byte, reserve func(sizeBytes int64) error, unread *UnreadRecords,
) ([]byte, error) {
	converter := jsonConverter{
		jsonScanner:   jsonScanner{input: bytes.TrimPrefix(json, []byte("\ufeff"))},
		signal:        signal,
		reserve:       reserve,
		unread:        unread,
		reservedBytes: len(json),
	}
	exactConverter := converter
	payload, err := converter.convertRequests()
	if err != nil || !converter.hasEmptyElement {
		return payload, err
	}
	if exactConverter.keepsEmptyElements = true; unread != nil {
		exactConverter.unread = new(UnreadRecords)
	}
	exactConverter.reservedBytes = 0
	exactPayload, err := exactConverter.convertRequests()
	if err == nil && reserve != nil {
		err = reserve(int64(len(payload) + 2*len(exactPayload)))
	}
	if payload = appendAmendment(payload, amendmentField, exactPayload); len(payload) > MaxPayloadBytes {
		return nil, errConversionTooLarge
	}
	return payload, err
}

var errConversionTooLarge = model.Errorf(model.CodeTooLarge, "the protobuf form of the body exceeds limit_bytes=%d",
	MaxPayloadBytes)

func (c *jsonConverter) convertRequests() ([]byte, error) {
	buffer := jsonOutputs.Get().(*[]byte)
	defer jsonOutputs.Put(buffer)
	c.output = (*buffer)[:0]
	for c.peek(); c.offset < len(c.input); c.peek() {
		c.convertMessage(requestSchemas[c.signal])
	}
	if c.err != nil {
		return nil, c.err
	}
	if cap(c.output) > maxPooledPayloadBytes {
		return c.output, nil
	}
	*buffer = c.output
	return bytes.Clone(c.output), nil
}

// jsonOutputs holds buffers, because the size of a result is between a fifth and all of its input.
var jsonOutputs = sync.Pool{New: func() any { return new([]byte) }}

type jsonConverter struct {
	jsonScanner

	signal        model.Signal
	output        []byte
	reserve       func(sizeBytes int64) error // Optional.
	unread        *UnreadRecords              // Optional.
	reservedBytes int                         // For output.
	rejection     string                      // Why the innermost open message that isRejectable is invalid.
	reasonBytes   int                         // Of all rejections in output.
	misplacedKey  string                      // An unknown key with records in the last resource or scope.
	// hasEmptyElement is set once an ArrayValue has had the element null or []. See amendmentField.
	hasEmptyElement, keepsEmptyElements bool
}

func (c *jsonConverter) reject(format string, arguments ...any) {
	if c.rejection == "" {
		c.rejection = fmt.Sprintf(format, arguments...)
	}
}

func (c *jsonConverter) convertMessage(schema *messageSchema) {
	if !c.consume('{') {
		c.failExpecting("an object of type " + schema.name)
		return
	}
	if !schema.isRejectable {
		c.convertFields(schema)
		return
	}
	outerRejection := c.rejection
	c.rejection = ""
	c.convertFields(schema)
	if c.rejection != "" {
		c.appendRejection(c.rejection)
	}
	c.rejection = outerRejection
}

func (c *jsonConverter) appendRejection(reason string) {
	const maxReasonBytes = 16 << 10
	if c.reasonBytes > maxReasonBytes {
		reason = "" // Decode reports only the first, and the others could make the output far larger than the input.
	}
	c.reasonBytes += len(reason)
	c.output = wire.AppendDelimitedField(c.output, rejectionField, reason)
	if len(c.output) > 2*len(c.input)+4*maxReasonBytes {
		c.fail("most of the body is not OTLP")
	}
}

func (c *jsonConverter) convertFields(schema *messageSchema) {
	unknownKey, deprecatedKey, hasRecordField, hasChild := "", "", false, false
	var metricType *fieldSchema
	var metricData []byte // The JSON of metricType.
	for more := c.beginContainer('}'); more; more = c.continueContainer('}') {
		field := c.consumeUsualKey(schema)
		if field == nil {
			key := c.readKey()
			field = schema.findField(key)
			if field == nil {
				unknownKey = cmp.Or(c.skipUnknownField(schema, key), unknownKey)
				if isDeprecatedScopeKey(unknownKey) {
					deprecatedKey = unknownKey
				}
				continue
			}
		}
		hasRecordField = hasRecordField || field.holdsRecords
		switch {
		case c.peek() == 'n' && c.consumeNull():
		case schema == metricSchema && field.holdsRecords:
			if metricType != field && hasRecordKey(metricData) { // Of a oneof, Decode reads only the last.
				c.reportUnread(field, fmt.Sprintf("a Metric has both %q and %q", metricType.jsonName, field.jsonName))
			}
			start := c.offset
			c.convertField(field)
			metricType, metricData = field, c.input[start:c.offset]
		case !field.isRepeated:
			c.convertField(field)
			if c.misplacedKey != "" && (field.message == resourceSchema || field.message == scopeSchema) {
				unknownKey, c.misplacedKey = field.jsonName+"."+c.misplacedKey, ""
			}
		case !c.consume('['):
			c.skipMistypedContainer(field, "an array")
		case field.message != nil || field.kind == protoreflect.StringKind:
			for more := c.beginContainer(']'); more; more = c.continueContainer(']') {
				c.convertField(field)
				hasChild = hasChild || field.holdsRecords
			}
		default:
			c.convertPackedNumbers(field)
		}
	}
	if deprecatedKey != "" && !hasChild {
		c.fail("key=%.80q is from OTLP before version 0.15; expected scopeSpans, scopeLogs or scopeMetrics", deprecatedKey)
	} else if unknownKey != "" && !hasRecordField {
		c.rejectUnknownRecords(schema, unknownKey)
	}
}

// isDeprecatedScopeKey recognizes the former names of scopeSpans and its equivalents. OTLP 0.15 to 0.18 let a sender
// repeat its scopes under them.
func isDeprecatedScopeKey(key string) bool {
	return strings.HasPrefix(key, "instrumentationLibrary") || strings.HasPrefix(key, "instrumentation_library")
}

// rejectUnknownRecords reports a message that has key where its records are expected.
func (c *jsonConverter) rejectUnknownRecords(schema *messageSchema, key string) {
	field := schema.findRecordField()
	if schema != requestSchemas[c.signal] {
		c.reportUnread(field, fmt.Sprintf("a %s has key=%.80q, expected a key such as %q", schema.name, key, field.jsonName))
	} else if c.err == nil { // Most likely another signal's request, or another format.
		c.err, c.offset = model.Errorf(model.CodeInvalidArgument, "OTLP JSON for signal=%s has key=%.80q, expected %q",
			c.signal, key, field.jsonName), len(c.input)
	}
}

// reportUnread counts one rejected record for a container whose records would belong in field.
func (c *jsonConverter) reportUnread(field *fieldSchema, reason string) {
	if c.unread == nil {
		c.appendRejectedMessage(field, reason)
	} else {
		c.unread.Count, c.unread.Message = c.unread.Count+1, cmp.Or(c.unread.Message, reason)
	}
}

func (c *jsonConverter) convertPackedNumbers(field *fieldSchema) {
	var start int
	c.output, start = wire.BeginDelimitedField(c.output, field.number)
	for more := c.beginContainer(']'); more; more = c.continueContainer(']') {
		text := c.readText()
		bits, isValid := parseNumber(field, text)
		if !isValid {
			c.convertMistypedValue(field, text)
		}
		c.appendNumber(bits, field.wireType)
		if len(c.output) > c.reservedBytes { // A digit and a comma can become 8 bytes.
			c.extendReservation()
		}
	}
	c.output = wire.EndDelimitedField(c.output, start)
}

func (c *jsonConverter) extendReservation() {
	const copyCount = 2 // The output grows by copying.
	c.reservedBytes += reservationStepBytes
	var err error
	if len(c.output) > MaxPayloadBytes {
		err = errConversionTooLarge
	} else if c.reserve != nil {
		err = c.reserve(copyCount * reservationStepBytes)
	}
	if err != nil && c.err == nil {
		c.err, c.offset = err, len(c.input)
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
		if length := len(field.keyText); word&field.keyMask == field.keyWord &&
			(length <= 8 || len(rest) >= length && string(rest[:length]) == field.keyText) {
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
	rest = rest[len(key):]
	if len(key) == 0 || len(rest) < len(beforeValue) || string(rest[:len(beforeValue)]) != beforeValue {
		return false
	}
	rest = rest[len(beforeValue):]
	text := rest[:findQuoteOrBackslash(rest)]
	rest = rest[len(text):]
	if len(rest) < len(afterValue) || string(rest[:len(afterValue)]) != afterValue ||
		len(key)+len(text) > maxShortPairTextBytes {
		return false
	}
	c.offset = len(c.input) - len(rest) + len(afterValue)
	c.output = appendShortPair(binary.AppendUvarint(c.output, uint64(fieldNumber<<3|wire.Delimited)), key, text)
	return true
}

// recordKeyPattern matches a JSON key that only a record or a list of records has.
var recordKeyPattern = regexp.MustCompile(
	`(?i)"(log_?records|spans|\w*time_?unix_?nano|body|span_?id|as_?(double|int))"\s*:`)

// hasRecordKey reports whether the start of json matches recordKeyPattern.
func hasRecordKey(json []byte) bool {
	const maxScannedBytes = 16 << 10
	return len(json) > 0 && recordKeyPattern.Match(json[:min(len(json), maxScannedBytes)])
}

// skipUnknownField returns key if schema is a container of records, and the value can have been meant to hold them.
func (c *jsonConverter) skipUnknownField(schema *messageSchema, key []byte) (recordKey string) {
	isHeader := schema == resourceSchema || schema == scopeSchema
	if schema.findRecordField() == nil && !isHeader {
		c.skipValue()
		return ""
	}
	recordKey = string(key)
	first, start := c.peek(), c.offset
	if isHeader {
		if c.skipValue(); first == '[' && hasRecordKey(c.input[start:c.offset]) {
			c.misplacedKey = recordKey
		}
		return ""
	}
	c.skipValue()
	isRoot := schema == requestSchemas[c.signal]
	canHoldRecords := isRoot || first == '[' || first == '{' && schema == metricSchema ||
		hasRecordKey([]byte(`"`+recordKey+`":`)) || hasRecordKey(c.input[start:c.offset])
	if c.err != nil || !canHoldRecords || first == 'n' ||
		(first == '[' || first == '{') && len(bytes.TrimSpace(c.input[start+1:c.offset])) == 1 {
		return ""
	}
	if isRoot && slices.ContainsFunc(requestSchemas[:], func(other *messageSchema) bool {
		return other.findField([]byte(recordKey)) != nil
	}) {
		c.rejectUnknownRecords(schema, recordKey)
	}
	return recordKey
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
	switch {
	case field.message == nil:
		c.convertScalar(field)
	case field.message == keyValueSchema && c.convertStringPair(field.number):
	case c.peek() != '{':
		c.skipMistypedContainer(field, expectedObject)
	case c.depth >= maxJSONDepth:
		c.reject("the JSON nesting depth exceeds %d", maxJSONDepth)
		c.skipValue()
	default:
		var start int
		c.output, start = wire.BeginDelimitedField(c.output, field.number)
		c.convertMessage(field.message)
		c.output = wire.EndDelimitedField(c.output, start)
	}
}

const expectedObject = "an object"

// skipMistypedContainer skips a value that is not of the expected JSON type, and rejects what depends on it.
func (c *jsonConverter) skipMistypedContainer(field *fieldSchema, expected string) {
	text := c.readText()
	if string(text) == "null" || string(text) == "{}" || string(text) == "[]" {
		if field.parent == arraySchema && expected == expectedObject {
			if c.hasEmptyElement = true; c.keepsEmptyElements {
				c.output = wire.AppendDelimitedField(c.output, field.number, "")
			}
		}
		return // Lua and PHP cannot tell an empty array from an empty object.
	}
	reason := fmt.Sprintf("%s=%.80q is not %s", field.jsonName, text, expected)
	if field.message != nil && (field.message.isRejectable || field.holdsRecords) {
		c.appendRejectedMessage(field, reason)
	} else {
		c.reject("%s", reason)
	}
}

// appendRejectedMessage appends a rejected value of field. A container gets one record, so that it is counted.
func (c *jsonConverter) appendRejectedMessage(field *fieldSchema, reason string) {
	var start int
	c.output, start = wire.BeginDelimitedField(c.output, field.number)
	if field.message.isRejectable {
		c.appendRejection(reason)
	}
	if child := field.message.findRecordField(); child != nil {
		c.appendRejectedMessage(child, reason)
	}
	c.output = wire.EndDelimitedField(c.output, start)
}
