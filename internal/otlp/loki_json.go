package otlp

import (
	"bytes"
	"fmt"
	"strconv"
)

// lokiJSONConverter reads {"streams": [{"stream": {LABELS}, "values": [["NANOSECONDS", "LINE", {METADATA}]]}]}. Where a
// string is expected, any other value stands for its JSON text.
type lokiJSONConverter struct {
	jsonScanner

	encoder *lokiEncoder
	entry   lokiEntry
	texts   []byte // The strings of entry that had escape sequences.
}

func convertLokiJSON(body []byte, encoder *lokiEncoder) ([]byte, error) {
	c := lokiJSONConverter{
		jsonScanner: jsonScanner{input: bytes.TrimPrefix(body, []byte("\ufeff")), formatName: "Loki"}, encoder: encoder,
	}
	encoder.grow(len(body))
	for c.peek(); c.offset < len(c.input) && encoder.err == nil; c.peek() {
		hasStreams, otherKey := false, ""
		c.readObject(func(key []byte) {
			if bytes.EqualFold(key, []byte("streams")) {
				hasStreams = true
				c.readArray(c.convertStream)
			} else {
				otherKey = string(key)
				c.skipValue()
			}
		})
		if !hasStreams && otherKey != "" {
			c.fail(`the request has key=%.80q, but not "streams"`, otherKey)
		}
	}
	if c.err != nil {
		return nil, c.err
	}
	return encoder.finishRequest()
}

// readObject calls readValue with each key, which is valid until the next string is read. It takes null for {}.
func (c *lokiJSONConverter) readObject(readValue func(key []byte)) {
	if c.consume('{') {
		for more := c.beginContainer('}'); more; more = c.continueContainer('}') {
			readValue(c.readKey())
		}
	} else if !c.consumeNull() {
		c.failExpecting("an object")
	}
}

// readArray takes null for [].
func (c *lokiJSONConverter) readArray(readElement func()) {
	if c.consume('[') {
		for more := c.beginContainer(']'); more; more = c.continueContainer(']') {
			readElement()
		}
	} else if !c.consumeNull() {
		c.failExpecting("an array")
	}
}

// readText returns a result that is valid until c.texts is reset.
func (c *lokiJSONConverter) readText() []byte {
	if c.consumeNull() {
		return nil
	}
	start := c.offset
	if c.peek() != '"' {
		c.skipValue()
		return c.input[start:c.offset]
	}
	text := c.readString("a string")
	if len(text) == c.offset-start-len(`""`) { // Every escape sequence is longer than its character.
		return text
	}
	return c.retainText(text)
}

func (c *lokiJSONConverter) retainText(text []byte) []byte {
	c.texts = append(c.texts, text...)
	return c.texts[len(c.texts)-len(text):]
}

func (c *lokiJSONConverter) convertStream() {
	labels, rejection := map[string]string{}, ""
	hasLabels, hasValues, otherKey := false, false, ""
	var deferredOffsets []int // Of values that precede the labels.
	c.readObject(func(key []byte) {
		switch {
		case bytes.EqualFold(key, []byte("stream")) && !hasLabels:
			c.readObject(func(name []byte) {
				if labelName, value := string(name), c.readText(); len(labels) < maxLokiPairCount {
					labels[labelName] = string(value)
				} else if rejection == "" {
					rejection = fmt.Sprintf("the labels exceed limit_count=%d", maxLokiPairCount)
				}
			})
			hasLabels = true
			c.encoder.beginStream(labels, rejection)
		case bytes.EqualFold(key, []byte("values")) && hasLabels:
			hasValues = true
			c.readArray(c.convertEntry)
		case bytes.EqualFold(key, []byte("values")):
			hasValues, deferredOffsets = true, append(deferredOffsets, c.offset)
			c.skipValue()
		default:
			otherKey = string(key)
			c.skipValue()
		}
	})
	if (!hasLabels || !hasValues) && otherKey != "" {
		c.fail(`a stream has key=%.80q, but not both "stream" and "values"`, otherKey)
	}
	if !hasLabels {
		c.encoder.beginStream(nil, "")
	}
	endOffset := c.offset
	for _, offset := range deferredOffsets {
		if c.err == nil {
			c.offset = offset
			c.readArray(c.convertEntry)
		}
	}
	c.offset = max(c.offset, endOffset)
}

func (c *lokiJSONConverter) convertEntry() {
	c.entry, c.texts = lokiEntry{metadata: c.entry.metadata[:0]}, c.texts[:0]
	entry, elementCount := &c.entry, 0
	c.readArray(func() {
		switch elementCount++; {
		case elementCount == 1:
			text := c.readText()
			timeNanos, err := strconv.ParseUint(string(bytes.TrimSpace(text)), 10, 63)
			if entry.timeNanos = int64(timeNanos); err != nil {
				entry.rejection = fmt.Sprintf("timestamp=%.80q is not an integer of Unix nanoseconds", text)
			}
		case elementCount == 2:
			entry.line = c.readText()
		case c.peek() == '{':
			c.readObject(func(name []byte) { entry.addMetadata(lokiPair{c.retainText(name), c.readText()}) })
		case !c.consumeNull():
			entry.rejection = fmt.Sprintf("structured metadata=%.80q is not an object", c.readText())
		}
	})
	if elementCount < 2 {
		entry.rejection = "a value is not of the form [timestamp, line]"
	}
	c.encoder.addEntry(entry)
}
