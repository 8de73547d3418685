package otlp

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// lokiFields is the record fields that the structured metadata of an entry implies.
type lokiFields struct{ traceID, spanID, level lokiPair }

// findLokiFields prefers the name under which LogQL shows a field, and otherwise the last of its spellings.
func findLokiFields(metadata []lokiPair) (fields lokiFields) {
	var severityText lokiPair
	setField := func(field *lokiPair, pair lokiPair, shownName string) {
		if string(field.name) != shownName {
			*field = pair
		}
	}
	for _, pair := range metadata {
		switch {
		case isTraceIDName(pair.name):
			if _, isValid := decodeHexID(pair.value, traceIDSize); isValid {
				setField(&fields.traceID, pair, "trace_id")
			}
		case isSpanIDName(pair.name):
			if _, isValid := decodeHexID(pair.value, spanIDSize); isValid {
				setField(&fields.spanID, pair, "span_id")
			}
		default:
			if !isLevel(pair.name, pair.value) {
				continue
			}
			if setField(&fields.level, pair, "detected_level"); string(pair.name) == "severity_text" {
				severityText = pair
			}
		}
	}
	// The severity text also gives detected_level, if that is absent or the name of its level.
	if severityText.name != nil && (string(fields.level.name) != "detected_level" ||
		semconv.ParseLevel(severityText.value).String() == string(fields.level.value)) {
		fields.level = severityText
	}
	return fields
}

// appendMetadata appends the structured metadata of an entry in the form of e.
func (e *lokiEncoder) appendMetadata(output []byte, metadata []lokiPair) []byte {
	fields := findLokiFields(metadata)
	appendExactForm := func(buffer []byte) []byte {
		for _, pair := range metadata {
			buffer = appendLokiMetadata(buffer, pair, &fields)
		}
		return buffer
	}
	if e.isExact || fields.traceID.name == nil && fields.spanID.name == nil && fields.level.name == nil { // Both forms are equal.
		return appendExactForm(output)
	}
	start := len(output)
	for _, pair := range metadata {
		output = appendIdentifyingMetadata(output, pair)
	}
	if !e.needsAmendment {
		e.exactMetadata = appendExactForm(e.exactMetadata[:0])
		e.needsAmendment = !bytes.Equal(e.exactMetadata, output[start:])
	}
	return output
}

// appendIdentifyingMetadata is appendLokiMetadata as in release 0.5.0, where the last spelling of a field replaces the
// others. Its bytes are part of the digest of a batch, and must never change.
func appendIdentifyingMetadata(output []byte, pair lokiPair) []byte {
	isShown := false
	appendID := func(number, sizeBytes int, shownName string) {
		if id, isValid := decodeHexID(pair.value, sizeBytes); isValid && len(pair.value) == 2*sizeBytes {
			output, isShown = wire.AppendDelimitedField(output, number, id[:sizeBytes]), string(pair.name) == shownName
		}
	}
	switch {
	case isTraceIDName(pair.name):
		appendID(logTraceID, traceIDSize, "trace_id")
	case isSpanIDName(pair.name):
		appendID(logSpanID, spanIDSize, "span_id")
	case isLevel(pair.name, pair.value):
		output, isShown = wire.AppendDelimitedField(output, logSeverityText, pair.value), isShownLevelName(pair.name)
	}
	if isShown {
		return output
	}
	return appendTextAttribute(output, logAttributes, pair.name, pair.value)
}

func isTraceIDName(name []byte) bool {
	return slices.Contains([]string{"trace_id", "traceID", "traceId", "traceid", "TraceId"}, string(name))
}

func isSpanIDName(name []byte) bool {
	return slices.Contains([]string{"span_id", "spanID", "spanId", "spanid", "SpanId"}, string(name))
}

func isShownLevelName(name []byte) bool {
	return string(name) == "detected_level" || string(name) == "severity_text"
}

// appendLokiMetadata appends an attribute, after the record field that it gives. It omits an attribute that LogQL shows
// as such a field.
func appendLokiMetadata(output []byte, pair lokiPair, fields *lokiFields) []byte {
	isSource := func(field lokiPair) bool {
		return field.name != nil && bytes.Equal(field.name, pair.name) && bytes.Equal(field.value, pair.value)
	}
	isShown := false
	switch {
	case isSource(fields.traceID):
		id, _ := decodeHexID(pair.value, traceIDSize)
		output = wire.AppendDelimitedField(output, logTraceID, id[:])
		isShown = string(pair.name) == "trace_id" && len(pair.value) == 2*traceIDSize && !bytes.ContainsAny(pair.value, "ABCDEF")
	case isSource(fields.spanID):
		id, _ := decodeHexID(pair.value, spanIDSize)
		output = wire.AppendDelimitedField(output, logSpanID, id[:spanIDSize])
		isShown = string(pair.name) == "span_id" && !bytes.ContainsAny(pair.value, "ABCDEF")
	case bytes.Equal(fields.level.value, pair.value) && isLevel(pair.name, pair.value): // Equal spellings need no amendment.
		output = wire.AppendDelimitedField(output, logSeverityText, pair.value)
		isShown = isShownLevelName(pair.name)
	case string(pair.name) == "detected_level" && fields.level.name != nil:
		isShown = semconv.ParseLevel(fields.level.value).String() == string(pair.value)
	}
	if isShown {
		return output
	}
	return appendTextAttribute(output, logAttributes, pair.name, pair.value)
}

// decodeHexID also takes a trace ID of 64 bits, which OTLP pads with leading zeros.
func decodeHexID(text []byte, sizeBytes int) (id [traceIDSize]byte, isValid bool) {
	if len(text) != 2*sizeBytes && len(text) != 2*spanIDSize {
		return id, false
	}
	_, err := hex.Decode(id[sizeBytes-len(text)/2:], text)
	return id, err == nil && id != [traceIDSize]byte{}
}
