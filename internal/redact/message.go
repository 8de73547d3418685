package redact

import (
	"math"
	"strconv"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/wire"
)

// maxMessageDepth is above the depth of any value that a decoder accepts. A deeper message is made malformed.
const maxMessageDepth = 4096

// malformedTail replaces the bytes after a malformed field, which no decoder reads. The message stays malformed.
const malformedTail = "\x00"

type fieldKind uint8

const (
	unknownField fieldKind = iota
	numberField            // Also packed numbers.
	textField
	idField
	messageField
	keyValueField
	anyValueField
	labelField // Of remote write 1.0.
)

// schema says how to mask the length-delimited fields of a protobuf message.
type schema struct {
	fields []field // By number.
	// isIdentifier holds for the content of an origin or a series. inheritsRole takes it from the enclosing message.
	isIdentifier, inheritsRole bool
}

func (s *schema) getField(number uint64) field {
	if number < uint64(len(s.fields)) {
		return s.fields[number]
	}
	return field{}
}

type field struct {
	kind    fieldKind
	message *schema
}

var (
	schemasByName = map[protoreflect.FullName]*schema{} // Written only during package initialization.

	anyValueSchema = getSchema(&commonpb.AnyValue{})
	resourceSchema = getSchema(&resourcepb.Resource{})
	scopeSchema    = getSchema(&commonpb.InstrumentationScope{})
	spanSchema     = getSchema(&tracepb.Span{})
	logSchema      = getSchema(&logspb.LogRecord{})
	metricSchema   = getSchema(&metricspb.Metric{})
)

func getSchema(message proto.Message) *schema {
	return buildSchema(message.ProtoReflect().Descriptor())
}

func buildSchema(descriptor protoreflect.MessageDescriptor) *schema {
	if result := schemasByName[descriptor.FullName()]; result != nil {
		return result
	}
	result := &schema{}
	schemasByName[descriptor.FullName()] = result
	switch descriptor.Name() {
	case "AnyValue", "KeyValue", "ArrayValue", "KeyValueList":
		result.inheritsRole = true
	case "Span", "Event", "Link", "Status", "LogRecord", "Exemplar":
	default:
		result.isIdentifier = true
	}
	for index := range descriptor.Fields().Len() {
		source := descriptor.Fields().Get(index)
		for len(result.fields) <= int(source.Number()) {
			result.fields = append(result.fields, field{})
		}
		result.fields[source.Number()] = buildField(source)
	}
	return result
}

func buildField(source protoreflect.FieldDescriptor) field {
	switch {
	case source.Kind() == protoreflect.StringKind, source.Name() == "bytes_value":
		return field{kind: textField}
	case source.Kind() == protoreflect.BytesKind:
		return field{kind: idField}
	case source.Message() == nil && source.IsList():
		return field{kind: numberField}
	case source.Message() == nil:
		return field{kind: unknownField} // If it is length-delimited, a decoder keeps it as an unknown field.
	case source.Message().Name() == "KeyValue":
		return field{keyValueField, buildSchema(source.Message())}
	case source.Message().Name() == "AnyValue":
		return field{anyValueField, buildSchema(source.Message())}
	default:
		return field{messageField, buildSchema(source.Message())}
	}
}

// position is the context of a value.
type position struct {
	isIdentifier bool
	depth        int32
	// keyPaths has the keys of the enclosing maps, joined from each of them inward. Only attribute rules need it.
	keyPaths   *[]string
	candidates *candidateIndex // Optional.
}

// maskMessage returns data itself if nothing changes.
func (m *Masker) maskMessage(messageSchema *schema, data []byte, context position) (result []byte, isChanged bool) {
	if context.depth++; context.depth > maxMessageDepth {
		return []byte(malformedTail), string(data) != malformedTail
	}
	context.isIdentifier = messageSchema.isIdentifier || messageSchema.inheritsRole && context.isIdentifier
	if messageSchema == resourceSchema {
		if resourceMasker := m.withCopiedKeys(data); resourceMasker != m {
			m, context.candidates = resourceMasker, nil
		}
	}
	return rewriteFields(data, func(number uint64, content []byte) ([]byte, bool) {
		return m.maskField(messageSchema.getField(number), content, context)
	})
}

// rewriteFields replaces the content of each length-delimited field of data that mask changes.
func rewriteFields(data []byte, mask func(number uint64, content []byte) ([]byte, bool)) ([]byte, bool) {
	return editFields(data, mask, wire.AppendDelimitedField[[]byte])
}

// replaceFields is rewriteFields for a mask that returns any number of whole fields.
func replaceFields(data []byte, mask func(number uint64, content []byte) (fields []byte, _ bool)) ([]byte, bool) {
	return editFields(data, mask, func(buffer []byte, _ int, fields []byte) []byte { return append(buffer, fields...) })
}

func editFields(
	data []byte, mask func(number uint64, content []byte) ([]byte, bool), appendResult func([]byte, int, []byte) []byte,
) (result []byte, isChanged bool) {
	copiedBytes, offset := 0, 0
	message := wire.NewMessage(data)
	for ; message.Next(); offset += len(message.Raw()) {
		if message.Tag&7 != wire.Delimited {
			continue
		}
		if content, isFieldChanged := mask(message.Tag>>3, message.Bytes()); isFieldChanged {
			if result == nil {
				result = make([]byte, 0, len(data)+len(data)/8+len(Mask))
			}
			result = appendResult(append(result, data[copiedBytes:offset]...), int(message.Tag>>3), content)
			copiedBytes = offset + len(message.Raw())
		}
	}
	switch {
	case message.IsMalformed() && string(data[offset:]) != malformedTail:
		return append(append(result, data[copiedBytes:offset]...), malformedTail...), true
	case result == nil:
		return data, false
	default:
		return append(result, data[copiedBytes:]...), true
	}
}

func (m *Masker) maskField(current field, content []byte, context position) ([]byte, bool) {
	const traceIDBytes, spanIDBytes = 16, 8
	if context.candidates != nil && context.candidates.excludes(content) {
		return content, false
	}
	if m.tenantRules != nil && (current.kind == labelField ||
		context.isIdentifier && (current.kind == textField || current.kind == keyValueField)) {
		context.candidates = nil
		return m.maskLikeTenantRules(content, func(masker *Masker, data []byte) ([]byte, bool) {
			return masker.maskField(current, data, context)
		})
	}
	switch current.kind {
	case textField:
		return m.maskText(content, context.isIdentifier)
	case messageField:
		return m.maskMessage(current.message, content, context)
	case keyValueField:
		return m.maskKeyValue(content, context)
	case anyValueField:
		return m.maskAnyValue(content, context)
	case labelField:
		return m.maskLabel(content)
	case idField:
		if len(content) == traceIDBytes || len(content) == spanIDBytes {
			return content, false
		}
	case numberField:
		return content, false
	case unknownField:
	}
	return m.overwriteText(content)
}

func (m *Masker) maskKeyValue(pair []byte, context position) ([]byte, bool) {
	const keyNumber, valueNumber = 1, 2
	if key, text, isShort := splitShortPair(pair); isShort && context.keyPaths == nil && !matchesKey(m.attributeKeys, key) &&
		m.findRanges(key) == nil && m.findRanges(text) == nil {
		return pair, false
	}
	isSelected := false
	key, value := block.ParseKeyValue(pair)
	if m = m.forAttribute(key, value); len(m.attributeKeys) > 0 {
		isSelected, context = m.enterKey(key, value, context)
	}
	return rewriteFields(pair, func(number uint64, content []byte) ([]byte, bool) {
		switch {
		case number == keyNumber:
			return m.maskText(content, true)
		case number != valueNumber:
			return m.overwriteText(content)
		case !isSelected:
			return m.maskAnyValue(content, context)
		}
		value, isChanged := m.maskWholeValue(block.ParseAnyValue(content), context.isIdentifier)
		if !isChanged {
			return m.maskAnyValue(content, context)
		}
		return value.AppendAnyValue(nil), true
	})
}

// splitShortPair parses a KeyValue message that has a string value and lengths of one byte, as most have.
func splitShortPair(pair []byte) (key, text []byte, isShort bool) {
	if len(pair) < 6 || len(pair) >= 0x80 || pair[0] != 1<<3|wire.Delimited || int(pair[1])+6 > len(pair) {
		return nil, nil, false
	}
	key, value := pair[2:2+int(pair[1])], pair[2+int(pair[1]):]
	expectedHeader := [4]byte{2<<3 | wire.Delimited, byte(len(value) - 2), block.TagStringValue, byte(len(value) - 4)}
	return key, value[4:], [4]byte(value) == expectedHeader
}

// enterKey reports whether an attribute rule selects key, and returns the context of its value.
func (m *Masker) enterKey(key []byte, value block.Value, context position) (isSelected bool, valueContext position) {
	ruleIndex := findKey(m.attributeKeys, key)
	if context.keyPaths != nil || value.Type == block.Nested {
		paths := []string{string(key)}
		for index := 0; context.keyPaths != nil && index < len(*context.keyPaths); index++ {
			if path := (*context.keyPaths)[index]; len(path)+len(key) < MaxRuleBytes {
				paths = append(paths, path+"."+string(key))
				ruleIndex = max(ruleIndex, findKey(m.attributeKeys, paths[len(paths)-1]))
			}
		}
		context.keyPaths = &paths
	}
	if ruleIndex >= 0 && m.scope.isResult && m.isOutsideResultScope(value.AppendText(nil)) {
		return false, context
	}
	if ruleIndex >= 0 && m.collector != nil {
		m.collector.addValue(ruleIndex, value.AppendText(nil))
	}
	return ruleIndex >= 0, context
}

func (m *Masker) maskAnyValue(data []byte, context position) ([]byte, bool) {
	if len(data) > 0 && data[0] != block.TagStringValue {
		if value, isChanged := m.maskNumber(block.ParseAnyValue(data), context.isIdentifier); isChanged {
			return value.AppendAnyValue(nil), true
		}
	}
	return m.maskMessage(anyValueSchema, data, context)
}

// maskNumber masks the decimal form of an integer, or of a float without a fraction. The result is a string.
func (m *Masker) maskNumber(value block.Value, isIdentifier bool) (block.Value, bool) {
	const minCardNumber = 1e12
	number := value.Int
	switch {
	case value.Type == block.Float && value.Float() == math.Trunc(value.Float()) && math.Abs(value.Float()) < 1<<63:
		number = int64(value.Float())
	case value.Type != block.Int:
		return value, false
	}
	if len(m.patterns) == 0 && (!m.findsCards || -minCardNumber < number && number < minCardNumber) {
		return value, false
	}
	text, isChanged := m.maskText(strconv.AppendInt(nil, number, 10), isIdentifier)
	if !isChanged {
		return value, false
	}
	return block.Value{Type: block.String, Bytes: text}, true
}

func (m *Masker) maskWholeValue(value block.Value, isIdentifier bool) (block.Value, bool) {
	if value.Type.HasDictionary() && (len(value.Bytes) == 0 || isMask(value.Bytes)) {
		return value, false
	}
	return block.Value{Type: block.String, Bytes: m.appendMask(nil, value.AppendText(nil), isIdentifier)}, true
}

// maskValue masks a value whose key no attribute rule selects.
func (m *Masker) maskValue(value block.Value, context position) (_ block.Value, isChanged bool) {
	switch value.Type {
	case block.String, block.Bytes:
		value.Bytes, isChanged = m.maskText(value.Bytes, context.isIdentifier)
	case block.Nested:
		value.Bytes, isChanged = m.maskMessage(anyValueSchema, value.Bytes, context)
	default:
		return m.maskNumber(value, context.isIdentifier)
	}
	return value, isChanged
}

// maskAttributeValue masks the value of the top-level attribute with key.
func (m *Masker) maskAttributeValue(key string, value block.Value, isIdentifier bool) (block.Value, bool) {
	context := position{isIdentifier: isIdentifier}
	if len(m.attributeKeys) > 0 {
		var isSelected bool
		if isSelected, context = m.enterKey([]byte(key), value, context); isSelected {
			return m.maskWholeValue(value, isIdentifier)
		}
	}
	return m.forAttribute([]byte(key), value).maskValue(value, context)
}
