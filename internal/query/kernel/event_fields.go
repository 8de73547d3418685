package kernel

import (
	"bytes"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// The fields that are read from events. A whole record lists the events instead.
const (
	FieldEventName = "event_name"
	// EventPrefix precedes the key of an attribute of a span's events.
	EventPrefix = "event."
	// FeatureFlagPrefix precedes the key of a feature flag. The value is the variant that a span's events record.
	FeatureFlagPrefix = "feature_flag."
)

// eventFieldNames describes the event fields of each signal in an error message.
var eventFieldNames = [model.SignalCount][]string{
	model.Logs:   {FieldEventName},
	model.Traces: {FieldEventName, EventPrefix + "<key>", FeatureFlagPrefix + "<key>"},
}

// findEventField returns nil unless name is one of the eventFieldNames of signal.
func findEventField(signal model.Signal, name string) *field {
	key, isAttribute := strings.CutPrefix(name, EventPrefix)
	flag, isFlag := strings.CutPrefix(name, FeatureFlagPrefix)
	switch {
	case signal == model.Logs && name == FieldEventName:
		return newTextField(name, block.ColumnExtra, block.GetEventName)
	case signal != model.Traces:
		return nil
	case name == FieldEventName:
		return newSpanEventField(name, func(extra []byte, visit func(block.Value)) {
			block.VisitEventNames(extra, func(eventName []byte) { visit(newString(eventName)) })
		})
	case isAttribute:
		return newSpanEventField(name, func(extra []byte, visit func(block.Value)) {
			block.VisitEvents(extra, func(attributes []block.Attribute) {
				if value, exists := block.FindAttribute(attributes, key); exists && !isNull(&value) {
					visit(value)
				}
			})
		})
	case isFlag:
		return newSpanEventField(name, func(extra []byte, visit func(block.Value)) {
			block.VisitFeatureFlags(extra, func(evaluatedFlag, variant string) {
				if evaluatedFlag == flag {
					visit(block.NewString(variant))
				}
			})
		})
	default:
		return nil
	}
}

// newSpanEventField returns a field whose value is the one that visitValues finds in the ColumnExtra of a span, or an
// array if it finds several distinct ones.
func newSpanEventField(name string, visitValues func(extra []byte, visit func(block.Value))) *field {
	return newField(name, formatAny, layer{block.ColumnExtra, func(extra block.Value, _ *[]byte) block.Value {
		var encodedValues [][]byte
		visitValues(extra.Bytes, func(value block.Value) { encodedValues = append(encodedValues, value.AppendAnyValue(nil)) })
		slices.SortFunc(encodedValues, bytes.Compare)
		switch encodedValues = slices.CompactFunc(encodedValues, bytes.Equal); len(encodedValues) {
		case 0:
			return null
		case 1:
			return block.ParseAnyValue(encodedValues[0])
		}
		const arrayElementField = 1
		array, start := wire.BeginDelimitedField(nil, block.TagArrayValue>>3)
		for _, encodedValue := range encodedValues {
			array = wire.AppendDelimitedField(array, arrayElementField, encodedValue)
		}
		return block.ParseAnyValue(wire.EndDelimitedField(array, start))
	}})
}
