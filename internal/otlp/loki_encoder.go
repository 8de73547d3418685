package otlp

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// lokiPair is an element of structured metadata.
type lokiPair struct{ name, value []byte }

// lokiEntry is one line of a Loki stream.
type lokiEntry struct {
	timeNanos int64
	line      []byte
	metadata  []lokiPair
	rejection string // Why the entry is invalid, or "".
}

// lokiEncoder writes Loki streams as an OTLP request. A stream is a resource, or one per run of entries whose structured
// metadata names the same pod.
type lokiEncoder struct {
	reserve func(sizeBytes int64) error // Optional.
	output  []byte
	err     error

	// Without isExact, the output is the identifying form, and needsAmendment tells whether the exact one differs.
	isExact, needsAmendment bool
	exactMetadata           []byte // Of the current entry.

	labels          map[string]string // Of the current stream, without empty values.
	streamRejection string
	level           string

	isGroupOpen            bool
	pod                    string // From the structured metadata of the open group's entries.
	groupStart, scopeStart int
}

// convertLokiPush returns the identifying form of body, with the exact one as its amendment if that differs.
func convertLokiPush(
	convert func([]byte, *lokiEncoder) ([]byte, error), body []byte, reserve func(sizeBytes int64) error,
) ([]byte, error) {
	encoder := lokiEncoder{reserve: reserve}
	payload, err := convert(body, &encoder)
	if err != nil || !encoder.needsAmendment {
		return payload, err
	}
	content, err := convert(body, &lokiEncoder{reserve: reserve, isExact: true})
	fieldNumber := amendmentField
	if err == nil && len(payload)+len(content)+lokiFieldBytes > MaxPayloadBytes {
		fieldNumber, content = editsField, encodeEdits(payload, content)
	}
	sizeBytes := len(payload) + len(content) + lokiFieldBytes
	if errors.Is(err, errConversionTooLarge) || sizeBytes > MaxPayloadBytes {
		return payload, nil // Release 0.5.0 accepts this request.
	}
	if err == nil && reserve != nil {
		err = reserve(int64(sizeBytes))
	}
	if err != nil {
		return nil, err
	}
	return appendAmendment(payload, fieldNumber, content), nil
}

// beginStream ends the current stream. If rejection is not empty, the entries of the new one are rejected.
func (e *lokiEncoder) beginStream(labels map[string]string, rejection string) {
	e.endGroup()
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	e.labels, e.streamRejection, e.level = labels, rejection, ""
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		if isLevel([]byte(name), []byte(labels[name])) {
			e.level = cmp.Or(e.level, labels[name])
		}
	}
}

func isLevel(name, value []byte) bool {
	return (semconv.IsLevelKey(name) || string(name) == "detected_level") && semconv.ParseLevel(value) != semconv.LevelUnknown
}

// grow makes room for sizeBytes more of output.
func (e *lokiEncoder) grow(sizeBytes int) bool {
	requiredBytes := len(e.output) + sizeBytes
	if e.err != nil || requiredBytes <= cap(e.output) {
		return e.err == nil
	}
	if len(e.output) > MaxPayloadBytes {
		e.err = errConversionTooLarge
		return false
	}
	capacity := max(requiredBytes, min(2*cap(e.output), MaxPayloadBytes))
	if e.reserve != nil {
		e.err = e.reserve(int64(capacity - cap(e.output)))
	}
	if e.err == nil {
		e.output = append(make([]byte, 0, capacity), e.output...)
	}
	return e.err == nil
}

// lokiFieldBytes bounds the tags and lengths around one attribute or record.
const lokiFieldBytes = 64

func (e *lokiEncoder) beginGroup() {
	const groupResource, groupScopes, resourceAttributes = 1, 2, 1
	var resourceStart int
	e.output, e.groupStart = wire.BeginDelimitedField(e.output, tagGroup>>3)
	e.output, resourceStart = wire.BeginDelimitedField(e.output, groupResource)
	addAttribute := func(key, value string) {
		if e.grow(len(key) + len(value) + lokiFieldBytes) {
			e.output = appendTextAttribute(e.output, resourceAttributes, key, value)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(e.labels)) {
		addAttribute(name, e.labels[name])
	}
	var derivedKeys []string
	semconv.DeriveStreamAttributes(func(name string) string {
		if name == semconv.StreamPodLabels[0] {
			return cmp.Or(e.labels[name], e.pod)
		}
		return e.labels[name]
	}, func(key, value string) {
		derivedKeys = append(derivedKeys, key)
		addAttribute(key, value)
	})
	if len(derivedKeys) > 0 {
		addAttribute(semconv.DerivedKeysKey, strings.Join(derivedKeys, ","))
	}
	if e.streamRejection != "" {
		e.output = wire.AppendDelimitedField(e.output, rejectionField, e.streamRejection)
	}
	e.output = wire.EndDelimitedField(e.output, resourceStart)
	e.output, e.scopeStart = wire.BeginDelimitedField(e.output, groupScopes)
	e.isGroupOpen = true
}

func (e *lokiEncoder) endGroup() {
	if e.isGroupOpen {
		e.output = wire.EndDelimitedField(wire.EndDelimitedField(e.output, e.scopeStart), e.groupStart)
	}
	e.isGroupOpen = false
}

func (e *lokiEncoder) addEntry(entry *lokiEntry) {
	const scopeRecords = 2
	sizeBytes := len(entry.line) + len(entry.rejection) + len(e.level) + lokiFieldBytes
	var pod []byte
	for _, pair := range entry.metadata {
		sizeBytes += len(pair.name) + 2*len(pair.value) + lokiFieldBytes
		if string(pair.name) == semconv.PodName || slices.Contains(semconv.StreamPodLabels, string(pair.name)) {
			pod = pair.value
		}
	}
	if !e.isGroupOpen || string(pod) != e.pod {
		e.endGroup()
		e.pod = string(pod)
		e.beginGroup()
	}
	if !e.grow(sizeBytes) {
		return
	}
	output, recordStart := wire.BeginDelimitedField(e.output, scopeRecords)
	output = wire.AppendFixed64Field(output, logTime, uint64(entry.timeNanos))
	if e.level != "" { // A later field, from the structured metadata, replaces it.
		output = wire.AppendDelimitedField(output, logSeverityText, e.level)
	}
	output = appendTextValue(output, logBody, entry.line)
	output = e.appendMetadata(output, entry.metadata)
	if entry.rejection != "" {
		output = wire.AppendDelimitedField(output, rejectionField, entry.rejection)
	}
	e.output = wire.EndDelimitedField(output, recordStart)
}

func appendTextAttribute[Text ~string | ~[]byte](output []byte, number int, key, value Text) []byte {
	const attributeKey, attributeValue = 1, 2
	output, start := wire.BeginDelimitedField(output, number)
	output = appendTextValue(wire.AppendDelimitedField(output, attributeKey, key), attributeValue, value)
	return wire.EndDelimitedField(output, start)
}

func appendTextValue[Text ~string | ~[]byte](output []byte, number int, value Text) []byte {
	const stringValue = 1
	output, start := wire.BeginDelimitedField(output, number)
	return wire.EndDelimitedField(wire.AppendDelimitedField(output, stringValue, value), start)
}

func (e *lokiEncoder) finishRequest() ([]byte, error) {
	if e.endGroup(); e.err == nil && len(e.output) > MaxPayloadBytes {
		return nil, errConversionTooLarge
	}
	return e.output, e.err
}
