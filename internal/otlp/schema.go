package otlp

import (
	"cmp"
	"strings"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// rejectionField is the number of a private string field of a message that isRejectable. ConvertJSON stores in it why a
// value has no protobuf form. It is the highest field number, which OTLP will not reach.
const rejectionField = 1<<29 - 1

// messageSchema is a protobuf message descriptor in a form that is cheap to consult per field.
type messageSchema struct {
	name           string
	fields         []*fieldSchema
	fieldsByNumber []*fieldSchema
	isRecord       bool // A span, a log record or a data point.
	isRejectable   bool // A record, or a resource, scope or metric, whose rejection applies to all of its records.
}

type fieldSchema struct {
	name             string // As in the .proto file.
	jsonName         string
	keyText          string // The JSON key as encoders write it: quoted, and followed by the colon.
	keyWord, keyMask uint64 // The first 8 bytes of keyText, and the bits that they occupy.
	number           int
	kind             protoreflect.Kind
	isRepeated       bool
	holdsRecords     bool // Directly or not.
	keepsZero        bool // The field is optional or in a oneof, so a zero value differs from an absent one.
	wireType         int  // Of one number.
	parent           *messageSchema
	message          *messageSchema
	enum             protoreflect.EnumValueDescriptors
}

var (
	schemasByName = map[protoreflect.FullName]*messageSchema{} // Written only during package initialization.

	requestSchemas = [model.SignalCount]*messageSchema{
		model.Metrics: getSchema(&metricspb.MetricsData{}),
		model.Traces:  getSchema(&tracepb.TracesData{}),
		model.Logs:    getSchema(&logspb.LogsData{}),
	}
	anyValueSchema = getSchema(&commonpb.AnyValue{})
	keyValueSchema = getSchema(&commonpb.KeyValue{})
	mapSchema      = getSchema(&commonpb.KeyValueList{})
	arraySchema    = getSchema(&commonpb.ArrayValue{})
	scopeSchema    = getSchema(&commonpb.InstrumentationScope{})
	resourceSchema = getSchema(&resourcepb.Resource{})
	spanSchema     = getSchema(&tracepb.Span{})
	logSchema      = getSchema(&logspb.LogRecord{})
	metricSchema   = getSchema(&metricspb.Metric{})

	numberPointSchema      = getSchema(&metricspb.NumberDataPoint{})
	histogramPointSchema   = getSchema(&metricspb.HistogramDataPoint{})
	exponentialPointSchema = getSchema(&metricspb.ExponentialHistogramDataPoint{})
	summaryPointSchema     = getSchema(&metricspb.SummaryDataPoint{})
)

func getSchema(message proto.Message) *messageSchema {
	return buildSchema(message.ProtoReflect().Descriptor())
}

func buildSchema(descriptor protoreflect.MessageDescriptor) *messageSchema {
	if schema := schemasByName[descriptor.FullName()]; schema != nil {
		return schema
	}
	schema := &messageSchema{name: string(descriptor.Name())}
	schema.isRecord = schema.name == "Span" || schema.name == "LogRecord" || strings.HasSuffix(schema.name, "DataPoint")
	schema.isRejectable = schema.isRecord ||
		schema.name == "Resource" || schema.name == "InstrumentationScope" || schema.name == "Metric"
	schemasByName[descriptor.FullName()] = schema
	for index := range descriptor.Fields().Len() {
		source := descriptor.Fields().Get(index)
		field := &fieldSchema{
			name: string(source.Name()), jsonName: source.JSONName(), number: int(source.Number()), kind: source.Kind(),
			isRepeated: source.IsList(), keepsZero: source.HasPresence(),
			wireType: getWireType(source.Kind()), parent: schema,
		}
		field.keyText = `"` + field.jsonName + `":`
		for position, character := range []byte(field.keyText[:min(len(field.keyText), 8)]) {
			field.keyWord, field.keyMask = field.keyWord|uint64(character)<<(8*position),
				field.keyMask|0xff<<(8*position)
		}
		if source.Message() != nil {
			field.message = buildSchema(source.Message())
			field.holdsRecords = field.message.isRecord || field.message.findRecordField() != nil
		}
		if source.Enum() != nil {
			field.enum = source.Enum().Values()
		}
		for len(schema.fieldsByNumber) <= field.number {
			schema.fieldsByNumber = append(schema.fieldsByNumber, nil)
		}
		schema.fields, schema.fieldsByNumber[field.number] = append(schema.fields, field), field
	}
	return schema
}

func getWireType(numberKind protoreflect.Kind) int {
	switch numberKind {
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		return wire.Fixed64
	case protoreflect.Fixed32Kind:
		return wire.Fixed32
	default:
		return wire.Varint
	}
}

// findRecordField returns the first field that contains records, directly or not, or nil.
func (s *messageSchema) findRecordField() *fieldSchema {
	for _, field := range s.fields {
		if field.holdsRecords {
			return field
		}
	}
	return nil
}

// validateMessage checks the syntax of data and all messages in it, and applies the limits.
// depth is the number of arrays and maps that contain it.
func (d *decoder) validateMessage(schema *messageSchema, data []byte, depth int) {
	if schema == mapSchema || schema == arraySchema {
		depth++
		if depth > d.options.Limits.MaxNestingDepth {
			d.reject("a value's nesting depth exceeds max_nesting_depth=%d", d.options.Limits.MaxNestingDepth)
			return
		}
	}
	attributeCount := 0
	message := wire.NewMessage(data)
	for message.Next() {
		if d.validateField(schema, &message, depth) == keyValueSchema && depth == 0 {
			attributeCount++
		}
	}
	d.checkAttributeCount(schema.name, attributeCount)
	d.checkSyntax(&message, schema.name)
}

// validateField validates the current field of message, and returns its schema if it is a known message.
func (d *decoder) validateField(schema *messageSchema, message *wire.Message, depth int) *messageSchema {
	if message.Tag == rejectionField<<3|wire.Delimited {
		d.reject("%.400s", cmp.Or(string(message.Bytes()), "a JSON value is invalid"))
	}
	number := message.Tag >> 3
	if message.Tag&7 != wire.Delimited || number >= uint64(len(schema.fieldsByNumber)) ||
		schema.fieldsByNumber[number] == nil {
		return nil
	}
	field := schema.fieldsByNumber[number]
	switch {
	case field.message == keyValueSchema && isStringPair(message.Bytes()):
	case field.message != nil:
		d.validateMessage(field.message, message.Bytes(), depth)
	case field.isRepeated && field.kind == protoreflect.Uint64Kind:
		reader := wire.NewReader(message.Bytes())
		for len(reader.Remaining()) > 0 {
			reader.ReadUvarint()
		}
		if reader.Err() != nil {
			d.rejectMalformed(schema.name)
		}
	}
	return field.message
}

// isStringPair reports whether pair is the canonical encoding of a KeyValue with a string value and one-byte lengths.
func isStringPair(pair []byte) bool {
	if len(pair) < 6 || len(pair) >= 0x80 || pair[0] != 1<<3|wire.Delimited || int(pair[1])+6 > len(pair) {
		return false
	}
	value := pair[2+int(pair[1]):]
	return value[0] == 2<<3|wire.Delimited && int(value[1]) == len(value)-2 &&
		value[2] == 1<<3|wire.Delimited && int(value[3]) == len(value)-4
}

// The size of the tags and lengths in a KeyValue for which isStringPair is true, and the limit on its key and text.
const (
	shortPairOverheadBytes = 6
	maxShortPairTextBytes  = 0x7f - shortPairOverheadBytes
)

// appendShortPair appends the length and the encoding of a KeyValue with a string value, within maxShortPairTextBytes.
func appendShortPair(buffer, key, text []byte) []byte {
	buffer = append(
		append(buffer, byte(len(key)+len(text)+shortPairOverheadBytes), 1<<3|wire.Delimited, byte(len(key))), key...)
	return append(append(buffer, 2<<3|wire.Delimited, byte(len(text)+2), 1<<3|wire.Delimited, byte(len(text))), text...)
}
