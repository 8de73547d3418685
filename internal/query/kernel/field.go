package kernel

import (
	"encoding/binary"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// StreamFields are the fields of metrics that only group_by accepts.
var StreamFields = []string{resourceHashField.name, resetTimeField.name}

// The field names that other packages treat specially.
const (
	FieldTime    = "time"
	FieldService = "service"
	FieldBody    = "body"
	FieldTraceID = "trace_id"

	fieldSeverity  = "severity"
	resourcePrefix = "resource."
)

// format determines how the literals of a field are parsed and how its values are shown.
type format uint8

const (
	formatAny    format = iota
	formatNumber        // A string literal is parsed as a number.
	formatTime          // Unix nanoseconds, shown and parsed as RFC 3339.
	formatText          // Always a string.
	formatName          // One of a few lowercase names.
	formatID            // Lowercase hexadecimal.
)

// field computes one value per row from the columns of a block.
type field struct {
	name      string
	format    format
	fallback  block.Value   // The value of a row for which no layer has one.
	layers    []layer       // A later layer overrides an earlier one where its value is not null.
	normalize normalizeFunc // Optional.
	// isSpanStart selects time minus duration instead of the layers, which then only name the columns.
	isSpanStart bool
	isOutcome   bool // It selects semconv.GetOutcome in the same way.
	isPeer      bool // It selects semconv.Span.Classify in the same way.
	// isMeasurement states that a staleness marker has no such value. See Evaluator.MasksStaleValues.
	isMeasurement bool
}

// layer is a column and a pure function of its values. A nil derive is the identity.
type layer struct {
	column string
	derive deriveFunc
}

// deriveFunc can append to arena and return a slice of it.
type deriveFunc func(storedValue block.Value, arena *[]byte) block.Value

func newField(name string, valueFormat format, layers ...layer) *field {
	return &field{name: name, format: valueFormat, fallback: null, layers: layers}
}

func newColumnField(name string, valueFormat format) *field {
	return newField(name, valueFormat, layer{column: name})
}

func newMeasurementField(name string) *field {
	result := newColumnField(name, formatNumber)
	result.isMeasurement = true
	return result
}

func (f *field) withFallback(fallback block.Value) *field {
	f.fallback = fallback
	return f
}

func (f *field) appendColumns(columns []string) []string {
	for _, source := range f.layers {
		columns = append(columns, source.column)
	}
	if f.isMeasurement {
		columns = append(columns, block.ColumnFlags)
	}
	return columns
}

// newEnumField returns a field that shows an integer column as names[value], with names[0] where it is absent.
func newEnumField(name, prefix string, names ...string) *field {
	values := make([]block.Value, len(names))
	for index := range names {
		values[index] = block.NewString(names[index])
	}
	return newField(name, formatName, layer{name, func(storedValue block.Value, _ *[]byte) block.Value {
		if uint64(storedValue.Int) < uint64(len(values)) {
			return values[storedValue.Int]
		}
		return newString(storedValue.AppendText(nil))
	}}).withFallback(values[0]).withNormalizer(newEnumNormalizer(prefix, names...))
}

// newTextField returns a field whose value is text derived from the entries of a dictionary column. Empty text is null.
func newTextField(name, column string, getText func(data []byte) []byte) *field {
	return newField(name, formatText, layer{column, func(storedValue block.Value, _ *[]byte) block.Value {
		if text := getText(storedValue.Bytes); len(text) > 0 {
			return newString(text)
		}
		return null
	}})
}

// newSeriesNameField returns a field that shows names[getIndex(series)], or null for an index outside names.
func newSeriesNameField(name, prefix string, getIndex func(*block.Series) int, names ...string) *field {
	return newField(name, formatName, layer{block.ColumnSeries, func(storedValue block.Value, _ *[]byte) block.Value {
		if index := getIndex(block.ParseSeries(storedValue.Bytes)); index >= 0 && index < len(names) {
			return block.NewString(names[index])
		}
		return null
	}}).withNormalizer(newNameNormalizer(prefix, names...))
}

func newIDField(name string, sizeBytes int) *field {
	return newField(name, formatID, layer{name, deriveHexadecimal}).withNormalizer(newIDNormalizer(sizeBytes))
}

func deriveHexadecimal(storedValue block.Value, arena *[]byte) block.Value {
	var integerBytes [8]byte
	identifier := storedValue.Bytes
	if storedValue.Type == block.Int && storedValue.Int != 0 {
		identifier = binary.BigEndian.AppendUint64(integerBytes[:0], uint64(storedValue.Int))
	}
	if len(identifier) == 0 {
		return null
	}
	start := len(*arena)
	*arena = hex.AppendEncode(*arena, identifier)
	return newString((*arena)[start:])
}

var sourceField = newTextField("source", block.ColumnOrigin, func(origin []byte) []byte {
	return []byte(block.ParseOrigin(origin).Source)
})

// intrinsicFields lists the fields of each signal other than attributes, in the order of a record.
var intrinsicFields = func() [model.SignalCount][]*field {
	common := []*field{
		newColumnField(FieldTime, formatTime),
		newTextField(FieldService, block.ColumnOrigin, block.GetOriginService),
		newTextField("version", block.ColumnOrigin, func(origin []byte) []byte {
			return block.GetOriginIdentity(origin).Version
		}),
		newTextField("host", block.ColumnOrigin, func(origin []byte) []byte {
			return block.GetOriginIdentity(origin).Host
		}),
		sourceField,
		newTextField("scope", block.ColumnOrigin, func(origin []byte) []byte {
			return []byte(block.ParseOrigin(origin).ScopeName)
		}),
	}
	traceID, spanID := newIDField(block.ColumnTraceID, 16), newIDField(block.ColumnSpanID, 8)
	spanStart := newField("start_time", formatTime, layer{column: block.ColumnTime},
		layer{column: block.ColumnDuration})
	spanStart.isSpanStart = true
	return [model.SignalCount][]*field{
		model.Logs: slices.Concat(common, []*field{
			newField(fieldSeverity, formatName,
				layer{block.ColumnSeverityText, deriveLevel}, layer{block.ColumnSeverityNumber, deriveLevel},
			).withNormalizer(normalizeLevel),
			newColumnField(block.ColumnSeverityNumber, formatNumber).withFallback(block.NewInt(0)),
			newColumnField(block.ColumnBody, formatAny),
			newTextField(block.ColumnTemplate, block.ColumnTemplate, func(template []byte) []byte { return template }),
			traceID, spanID, newColumnField(block.ColumnSeverityText, formatText),
		}),
		model.Traces: slices.Concat(common, []*field{
			newColumnField(block.ColumnName, formatText).withFallback(newString(nil)),
			newEnumField(block.ColumnKind, "span_kind", semconv.SpanKindNames...),
			newEnumField(block.ColumnStatus, "status_code", semconv.StatusNames...),
			newColumnField(block.ColumnStatusMessage, formatText),
			newColumnField(block.ColumnDuration, formatNumber).withFallback(block.NewInt(0)),
			spanStart,
			traceID, spanID, newIDField(block.ColumnParentSpanID, 8),
		}),
		model.Metrics: slices.Concat(common, []*field{
			newTextField("name", block.ColumnSeries, block.GetSeriesName),
			newSeriesNameField("type", "", func(series *block.Series) int { return int(series.Kind) },
				"gauge", "sum", "histogram", "exponential_histogram", "summary"),
			newSeriesNameField("temporality", "aggregation_temporality",
				func(series *block.Series) int { return int(series.Temporality) - 1 }, "delta", "cumulative"),
			newTextField("unit", block.ColumnSeries, func(series []byte) []byte {
				return []byte(block.ParseSeries(series).Unit)
			}),
			newColumnField(block.ColumnStartTime, formatTime),
			newMeasurementField(block.ColumnValue), newMeasurementField(block.ColumnCount),
			newMeasurementField(block.ColumnSum), newMeasurementField(block.ColumnMin),
			newMeasurementField(block.ColumnMax),
		}),
	}
}()

// attributeList is a column whose values embed attributes.
type attributeList struct {
	column string
	parse  func(data []byte) []block.Attribute
}

// findAttributeList returns the column that embeds the attribute fields with the given prefix. Span and log attributes
// have none, because each is a column.
func findAttributeList(signal model.Signal, prefix string) (attributeList, bool) {
	if prefix == resourcePrefix {
		return attributeList{block.ColumnOrigin, func(origin []byte) []block.Attribute {
			return block.ParseOrigin(origin).Attributes
		}}, true
	}
	return attributeList{block.ColumnSeries, func(series []byte) []block.Attribute {
			return block.ParseSeries(series).Attributes
		}},
		signal == model.Metrics
}

// newAttributeField returns the field prefix+key. If isPath, key can also be a path into a map.
func newAttributeField(signal model.Signal, prefix, key string, isPath bool) *field {
	result := newField(prefix+key, formatAny)
	if list, isEmbedded := findAttributeList(signal, prefix); isEmbedded {
		result.layers = []layer{{list.column, func(storedValue block.Value, _ *[]byte) block.Value {
			attributes := list.parse(storedValue.Bytes)
			if value, exists := block.FindAttribute(attributes, key); exists &&
				(isPath || slices.ContainsFunc(attributes, func(attribute block.Attribute) bool {
					return attribute.Key == key
				})) {
				return value
			}
			return null
		}}}
		return result
	}
	for index := len(key) - 1; isPath && index >= 0; index-- {
		if key[index] == '.' {
			result.layers = append(result.layers, newPathLayer(prefix+key[:index], key[index+1:]))
		}
	}
	result.layers = append(result.layers, layer{column: prefix + key})
	return result
}

func newPathLayer(column, path string) layer {
	return layer{column, func(storedValue block.Value, _ *[]byte) block.Value {
		if value, exists := storedValue.FindPath(path); exists {
			return value
		}
		return null
	}}
}

// The fields that tell the streams of a metric apart. They repeat attributes, so a record does not list them.
var (
	processField = newTextField("process", block.ColumnOrigin, func(origin []byte) []byte {
		return new(block.ParseIdentity(block.ParseOrigin(origin).Resource)).AppendProcess(nil)
	})
	labelsField = newTextField("labels", block.ColumnSeries, func(series []byte) (text []byte) {
		for _, attribute := range block.ParseSeries(series).Attributes {
			text = append(attribute.Value.AppendText(append(append(text, attribute.Key...), '=')), ',')
		}
		return text[:max(len(text)-1, 0)]
	})
	resourceHashField = newTextField("resource_hash", block.ColumnOrigin, func(data []byte) []byte {
		origin := block.ParseOrigin(data)
		key := wire.AppendBytes(wire.AppendBytes(nil, []byte(origin.ScopeName)), []byte(origin.ScopeVersion))
		for _, attributes := range [...][]block.Attribute{origin.Attributes, origin.ScopeAttributes} {
			key = binary.AppendUvarint(key, uint64(len(attributes)))
			for _, attribute := range attributes {
				key = wire.AppendBytes(wire.AppendBytes(key, []byte(attribute.Key)), attribute.Value.AppendText(nil))
			}
		}
		return hex.AppendEncode(nil, binary.BigEndian.AppendUint64(nil, xxh3.Hash(key)))
	})
	// resetTimeField is the start time of a cumulative point, and 0 for a delta, which has its own.
	resetTimeField = newField("reset_time", formatTime, layer{column: block.ColumnStartTime},
		layer{block.ColumnSeries, func(series block.Value, _ *[]byte) block.Value {
			if block.ParseSeries(series.Bytes).Temporality == block.Delta {
				return block.NewInt(0)
			}
			return null
		}})
)

func parseField(signal model.Signal, name string) (*field, error) {
	switch {
	case name == processField.name:
		return processField, nil
	case name == labelsField.name && signal == model.Metrics:
		return labelsField, nil
	case name == resetTimeField.name && signal == model.Metrics:
		return resetTimeField, nil
	case name == resourceHashField.name && signal == model.Metrics:
		return resourceHashField, nil
	case name == FieldOutcome && signal == model.Traces:
		return outcomeField, nil
	case name == FieldSamplingWeight && signal == model.Traces:
		return samplingWeightField, nil
	case name == FieldOperation && signal == model.Traces:
		return operationField, nil
	case name == FieldPeer && signal == model.Traces:
		return peerField, nil
	case name == FieldDurationMicros && signal == model.Traces:
		return durationMicrosField, nil
	}
	for _, intrinsic := range intrinsicFields[signal] {
		if intrinsic.name == name {
			return intrinsic, nil
		}
	}
	for _, prefix := range []string{block.AttributePrefix, resourcePrefix} {
		if key, exists := strings.CutPrefix(name, prefix); exists {
			return newAttributeField(signal, prefix, key, true), nil
		}
	}
	if path, exists := strings.CutPrefix(name, FieldBody+"."); exists && signal == model.Logs {
		return newField(name, formatAny, newPathLayer(block.ColumnBody, path)), nil
	}
	if eventField := findEventField(signal, name); eventField != nil {
		return eventField, nil
	}
	return nil, model.Errorf(model.CodeInvalidArgument,
		"field=%q is not a field of signal=%s: expected %s, resource.<key> or attr.<key>",
		name, signal, strings.Join(append(ListIntrinsicFields(signal), eventFieldNames[signal]...), ", "))
}

// listAttributeFields returns a field for each attribute key with the given prefix that rows can have.
func (e *Evaluator) listAttributeFields(source *block.Block, rows []uint32, prefix string) []*field {
	keys := map[string]struct{}{}
	if list, isEmbedded := findAttributeList(source.Signal, prefix); isEmbedded {
		for _, encodedValue := range e.resolve(newRawField(list.column), source, rows).values[1:] {
			for _, attribute := range list.parse(encodedValue.Bytes) {
				keys[attribute.Key] = struct{}{}
			}
		}
	} else {
		for _, column := range source.GetAttributeColumns() {
			keys[column.Name[len(prefix):]] = struct{}{}
		}
	}
	var fields []*field
	for key := range maps.Keys(keys) {
		fields = append(fields, newAttributeField(source.Signal, prefix, key, false))
	}
	return fields
}

// newRawField returns the field of a Bytes column without the conversion to base64.
func newRawField(column string) *field {
	return newField(column, formatAny, layer{column, func(storedValue block.Value, _ *[]byte) block.Value {
		return newString(storedValue.Bytes)
	}})
}

// ListIntrinsicFields returns the names of the fields of signal other than attributes, in the order of a record.
func ListIntrinsicFields(signal model.Signal) []string {
	var names []string
	for _, intrinsic := range intrinsicFields[signal] {
		names = append(names, intrinsic.name)
	}
	return names
}
