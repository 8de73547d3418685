package otlp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/model"
)

// maxJSONDepth bounds the recursion of the converter. It admits values nested beyond DefaultMaxNestingDepth.
const maxJSONDepth = 400

// jsonScanner reads JSON tokens. Unlike encoding/json, it keeps invalid UTF-8. After an error it is at the end of
// input.
type jsonScanner struct {
	input     []byte
	offset    int
	depth     int
	unescaped []byte
	err       error

	formatName string // For errors. Empty means OTLP.
}

func (s *jsonScanner) fail(format string, arguments ...any) {
	if s.err == nil {
		s.err = model.Errorf(model.CodeInvalidArgument, "invalid %s JSON at offset=%d: %s",
			cmp.Or(s.formatName, "OTLP"), s.offset, fmt.Sprintf(format, arguments...))
	}
	s.offset = len(s.input)
}

func (s *jsonScanner) failExpecting(expected string) {
	if s.peek(); s.offset == len(s.input) {
		s.fail("expected %s, found the end of the body", expected)
	} else {
		s.fail("expected %s, found %.20q", expected, s.input[s.offset:min(s.offset+80, len(s.input))])
	}
}

// peek skips whitespace and returns the next byte, or 0 at the end of input.
func (s *jsonScanner) peek() byte {
	for ; s.offset < len(s.input); s.offset++ {
		if next := s.input[s.offset]; next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
			return next
		}
	}
	return 0
}

// consume skips the next byte if it equals expected.
func (s *jsonScanner) consume(expected byte) bool {
	if s.peek() != expected {
		return false
	}
	s.offset++
	return true
}

// beginContainer follows the opening bracket of an object or array, and reports whether it has a first element.
func (s *jsonScanner) beginContainer(closer byte) bool {
	if s.consume(closer) {
		return false
	}
	s.depth++
	return s.err == nil
}

// continueContainer follows an element, and reports whether there is another.
func (s *jsonScanner) continueContainer(closer byte) bool {
	if s.consume(',') {
		return true
	}
	s.depth--
	if !s.consume(closer) {
		s.failExpecting(`"," or "` + string(rune(closer)) + `"`)
	}
	return false
}

func (s *jsonScanner) readKey() []byte {
	key := s.readString("an object key")
	if !s.consume(':') {
		s.failExpecting(`":"`)
	}
	return key
}

// readString returns the next string, which is valid until the next call.
func (s *jsonScanner) readString(expected string) []byte {
	if !s.consume('"') {
		s.failExpecting(expected)
		return nil
	}
	rest := s.input[s.offset:]
	if end := findQuoteOrBackslash(rest); end < len(rest) && rest[end] == '"' {
		s.offset += end + 1
		return rest[:end]
	}
	return s.readEscapedString()
}

const ones, highBits = 0x0101010101010101, 0x8080808080808080

// findQuoteOrBackslash returns the offset of the first of these in text, or len(text). It tests 8 bytes at a time.
func findQuoteOrBackslash(text []byte) int {
	offset := 0
	for ; offset+8 <= len(text); offset += 8 {
		chunk := binary.LittleEndian.Uint64(text[offset : offset+8])
		quotes, backslashes := chunk^ones*'"', chunk^ones*'\\'
		if matches := ((quotes-ones)&^quotes | (backslashes-ones)&^backslashes) & highBits; matches != 0 {
			return offset + bits.TrailingZeros64(matches)/8
		}
	}
	for offset < len(text) && text[offset] != '"' && text[offset] != '\\' {
		offset++
	}
	return offset
}

func (s *jsonScanner) readEscapedString() []byte {
	s.unescaped = s.unescaped[:0]
	for s.offset < len(s.input) {
		end := s.offset + findQuoteOrBackslash(s.input[s.offset:])
		s.unescaped, s.offset = append(s.unescaped, s.input[s.offset:end]...), end
		if end < len(s.input) && s.input[end] == '"' {
			s.offset++
			return s.unescaped
		}
		s.readEscape()
	}
	s.fail("a string is not terminated")
	return nil
}

var unescapedBytes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

func (s *jsonScanner) readEscape() {
	rest := s.input[s.offset:]
	if len(rest) < 2 {
		s.offset = len(s.input)
		return
	}
	if unescapedByte := unescapedBytes[rest[1]]; unescapedByte != 0 {
		s.unescaped, s.offset = append(s.unescaped, unescapedByte), s.offset+2
		return
	}
	const escapeSize = len(`\u0000`)
	character := parseUnicodeEscape(rest)
	if character < 0 {
		s.failExpecting("an escape sequence")
		return
	}
	s.offset += escapeSize
	if pair := utf16.DecodeRune(character, parseUnicodeEscape(rest[escapeSize:])); pair != utf8.RuneError {
		character, s.offset = pair, s.offset+escapeSize
	}
	s.unescaped = utf8.AppendRune(s.unescaped, character) // An unpaired surrogate becomes U+FFFD.
}

// parseUnicodeEscape returns the value of the \uXXXX at the start of text, or -1.
func parseUnicodeEscape(text []byte) rune {
	if len(text) >= 6 && text[0] == '\\' && text[1] == 'u' {
		if value, err := strconv.ParseUint(string(text[2:6]), 16, 16); err == nil {
			return rune(value)
		}
	}
	return -1
}

// readLiteral returns the next number, true, false or null, without validating it.
func (s *jsonScanner) readLiteral(expected string) []byte {
	s.peek()
	start := s.offset
	for ; s.offset < len(s.input); s.offset++ {
		next := s.input[s.offset]
		if next-'0' > 9 && (next|0x20)-'a' > 'z'-'a' && next != '-' && next != '+' && next != '.' {
			break
		}
	}
	if s.offset == start {
		s.failExpecting(expected)
	}
	return s.input[start:s.offset]
}

func (s *jsonScanner) consumeNull() bool {
	if s.peek() != 'n' || !bytes.HasPrefix(s.input[s.offset:], []byte("null")) {
		return false
	}
	s.offset += len("null")
	return true
}

// skipDeepContainer skips an object or an array without recursion, by counting its brackets.
func (s *jsonScanner) skipDeepContainer() {
	s.offset++
	for openCount := 1; openCount > 0 && s.err == nil; {
		switch {
		case s.consume('{'), s.consume('['):
			openCount++
		case s.consume('}'), s.consume(']'):
			openCount--
		case s.peek() == '"':
			s.readString("a string")
		case s.offset == len(s.input):
			s.fail("a value whose nesting depth exceeds %d is not terminated", maxJSONDepth)
		default:
			s.offset++
		}
	}
}

func (s *jsonScanner) skipValue() {
	switch next := s.peek(); {
	case next-'0' <= 9 || next == '-':
		s.readLiteral("a number")
	case (next == '{' || next == '[') && s.depth >= maxJSONDepth:
		s.skipDeepContainer()
	case s.consume('{'):
		for more := s.beginContainer('}'); more; more = s.continueContainer('}') {
			s.readKey()
			s.skipValue()
		}
	case s.consume('['):
		for more := s.beginContainer(']'); more; more = s.continueContainer(']') {
			s.skipValue()
		}
	case next == '"':
		s.readString("a string")
	default:
		switch literal := s.readLiteral("a value"); string(literal) {
		case "true", "false", "null":
		default: // Python writes NaN and Infinity without quotes.
			if _, err := strconv.ParseFloat(string(literal), 64); err != nil {
				s.fail("expected a value, found %.20q", literal)
			}
		}
	}
}
