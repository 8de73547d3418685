package otlp

import (
	"bytes"
	"encoding/hex"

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
		switch string(pair.name) {
		case "trace_id", "traceID", "traceId", "traceid", "TraceId":
			if _, isValid := decodeHexID(pair.value, traceIDSize); isValid {
				setField(&fields.traceID, pair, "trace_id")
			}
		case "span_id", "spanID", "spanId", "spanid", "SpanId":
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
	case isSource(fields.level):
		output = wire.AppendDelimitedField(output, logSeverityText, pair.value)
		isShown = string(pair.name) == "detected_level" || string(pair.name) == "severity_text"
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
