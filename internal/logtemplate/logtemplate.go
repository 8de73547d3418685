// Package logtemplate computes the template of a log body: the start of its message, with variable words masked.
//
// The template is a function of the body alone, so it is equal on every node, in every tier and at any time. Templates
// are stored, so a change to the rules needs a new otlp.Version.
package logtemplate

import (
	"bytes"
	"encoding/binary"
)

// Placeholder stands for one or more adjacent variable words.
const Placeholder = "<*>"

const (
	// A template ends after this many words, which keeps trailing enumerated values from multiplying templates.
	messageWordLimit = 12
	errorWordLimit   = 8

	maxLineBytes       = 1024
	maxStructuredBytes = 8192
)

// Append appends the template of body. The template is valid UTF-8 and shorter than 1,024 bytes.
//
// For a JSON or logfmt body it is the template of the message field, followed by that of the error field. For other
// bodies it is the template of the first line.
func Append(buffer, body []byte) []byte {
	body = body[:min(len(body), maxStructuredBytes)]
	for len(body) > 0 && body[0] <= ' ' {
		body = body[1:]
	}
	var message, errorText []byte
	isEscaped := true
	if len(body) > 0 && body[0] == '{' {
		message, errorText = findJSONFields(body)
		if message == nil && errorText == nil {
			if extendedBuffer := appendJSONKeys(buffer, body); len(extendedBuffer) > len(buffer) {
				return extendedBuffer
			}
			message, isEscaped = cutLine(body), false
		}
	} else {
		line := cutLine(body)
		message, errorText = findLogfmtFields(line)
		if message == nil {
			message, isEscaped = line, false
		}
	}
	buffer = appendMasked(buffer, message, messageWordLimit, isEscaped)
	if len(errorText) > 0 {
		if len(message) > 0 {
			buffer = append(buffer, ": "...)
		}
		buffer = appendMasked(buffer, errorText, errorWordLimit, true)
	}
	return buffer
}

func cutLine(text []byte) []byte {
	line, _, _ := bytes.Cut(text, []byte("\n"))
	return line
}

// cutQuoted splits text, which follows an opening quote, at the closing quote. Escapes stay as they are.
func cutQuoted(text []byte) (contents, rest []byte) {
	for end := 0; ; end++ {
		offset := bytes.IndexByte(text[end:], '"')
		if offset < 0 {
			return text, nil
		}
		end += offset
		backslashCount := 0
		for backslashCount < end && text[end-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return text[:end], text[end+1:]
		}
	}
}

// The spellings of the message and error keys, in order of precedence.
var (
	jsonMessageKeys   = splitKeys(`msg" message" Message" event" body" log" @m"`)
	jsonErrorKeys     = splitKeys(`err" error"`)
	logfmtMessageKeys = splitKeys(`msg= message= event=`)
	logfmtErrorKeys   = splitKeys(`err= error=`)
)

func splitKeys(keys string) [][]byte { return bytes.Fields([]byte(keys)) }

func findJSONFields(body []byte) (message, errorText []byte) {
	message = findJSONString(body, jsonMessageKeys)
	if containsErr(body) {
		errorText = findJSONString(body, jsonErrorKeys)
	}
	return message, errorText
}

// containsErr reports whether text contains "err". It tests 8 positions at once, because bytes.Contains is slow for a
// pattern whose first byte is frequent.
func containsErr(text []byte) bool {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; len(text) >= 10; text = text[8:] {
		differences := (binary.LittleEndian.Uint64(text) ^ 'e'*lowBits) |
			(binary.LittleEndian.Uint64(text[1:]) ^ 'r'*lowBits) | (binary.LittleEndian.Uint64(text[2:]) ^ 'r'*lowBits)
		if (differences-lowBits)&^differences&highBits != 0 {
			return true
		}
	}
	return bytes.Contains(text, []byte("err"))
}

// findJSONString returns the string value of the first of keys, at any depth, or nil. Each key ends with its quote.
func findJSONString(body []byte, keys [][]byte) []byte {
	for _, key := range keys {
		for rest := body; ; {
			var isFound bool
			rest, isFound = cutAfterKey(rest, key, '"')
			if !isFound {
				break
			}
			if value, isKey := cutSeparator(rest); isKey && len(value) > 0 && value[0] == '"' {
				contents, _ := cutQuoted(value[1:])
				return contents
			}
		}
	}
	return nil
}

// cutAfterKey returns the text after the first occurrence of key that starts text or follows predecessor.
func cutAfterKey(text, key []byte, predecessor byte) (rest []byte, isFound bool) {
	for start := 0; ; start++ {
		offset := bytes.Index(text[start:], key)
		if offset < 0 {
			return nil, false
		}
		start += offset
		if start == 0 || text[start-1] == predecessor {
			return text[start+len(key):], true
		}
	}
}

// cutSeparator skips the colon after a JSON key and the spaces around it.
func cutSeparator(text []byte) (value []byte, isFound bool) {
	value, isFound = bytes.CutPrefix(trimLeadingSpaces(text), []byte(":"))
	return trimLeadingSpaces(value), isFound
}

func trimLeadingSpaces(text []byte) []byte {
	for len(text) > 0 && text[0] == ' ' {
		text = text[1:]
	}
	return text
}

// appendJSONKeys appends the first keys of a JSON body that has no message. It appends nothing if there is no key.
func appendJSONKeys(buffer, body []byte) []byte {
	start, separator := len(buffer), byte('{')
	for keyCount := 0; keyCount < messageWordLimit && len(buffer)-start < maxMaskedBytes; {
		_, text, isFound := bytes.Cut(body, []byte(`"`))
		if !isFound {
			break
		}
		text, body = cutQuoted(text)
		if _, isKey := cutSeparator(body); isKey {
			keyStart := len(buffer) + 1
			buffer = appendMasked(append(buffer, separator), text, 2, true)
			if bytes.Contains(buffer[keyStart:], []byte(Placeholder)) {
				break // The keys are data, so the number of them varies.
			}
			keyCount, separator = keyCount+1, ','
		}
	}
	if len(buffer) > start {
		buffer = append(buffer, '}')
	}
	return buffer
}

// findLogfmtFields returns a nil message if line has no logfmt message field.
func findLogfmtFields(line []byte) (message, errorText []byte) {
	firstKey, _, hasPair := bytes.Cut(line, []byte("="))
	if !hasPair {
		return nil, nil
	}
	// In free text, only a quoted value is taken to be the message: "Response(status=1, msg=OK)" is not logfmt.
	startsWithPair := bytes.IndexByte(firstKey, ' ') < 0
	message = findLogfmtValue(line, logfmtMessageKeys, startsWithPair)
	if message != nil && containsErr(line) {
		errorText = findLogfmtValue(line, logfmtErrorKeys, true)
	}
	return message, errorText
}

func findLogfmtValue(line []byte, keys [][]byte, canBeUnquoted bool) []byte {
	for _, key := range keys {
		value, _ := cutAfterKey(line, key, ' ')
		switch {
		case len(value) == 0:
		case value[0] == '"':
			value, _ = cutQuoted(value[1:])
			return value
		case canBeUnquoted:
			value, _, _ = bytes.Cut(value, []byte(" "))
			return value
		}
	}
	return nil
}
