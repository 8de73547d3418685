package redact

import (
	"bytes"
	"regexp"
	"strings"
	"unicode/utf8"
)

// This file finds the end of the value of a selected key.

const (
	colorCodeStart = 0x1b // It starts a color code of a terminal.
	// maxContextBytes bounds the text that is read around a value, which keeps a scan linear.
	maxContextBytes = 1024
)

var (
	endsAssignment    = newByteSet(" \t\r\n\f\"\x1b")
	isFieldSeparator  = newByteSet("&,;|")
	precedesQuotation = newByteSet(" \t\r\n\f=:([{,;'\"`|~<>+")

	colorCodeExpression = regexp.MustCompile(`^\x1b\[[0-9;]{0,20}m`)
	// stringPrefixExpression matches that of Python or SQL, as in b'a' and N'a'.
	stringPrefixExpression = regexp.MustCompile(`^[bruNE]['"]`)
	// tupleExpression matches a tuple or a constructor whose first element is a string, as in Decimal('1.5').
	tupleExpression = regexp.MustCompile(
		`^[\w.]*\([bru]?(?:'(?:[^'\\\n]|\\.)*'|"(?:[^"\\\n]|\\.)*")` +
			`(?:[^()'"\n]|'(?:[^'\\\n]|\\.)*'|"(?:[^"\\\n]|\\.)*"|\([^()\n]*\))*\)`)
	nextFieldExpression = regexp.MustCompile(`^[\w.%\[\]-]+(?:[=:]|!=)`)
)

// skipColorCodes returns the offset after the color codes at offset.
func skipColorCodes(text []byte, offset int) int {
	for offset < len(text) && text[offset] == colorCodeStart {
		code := colorCodeExpression.Find(text[offset:])
		if code == nil {
			break
		}
		offset += len(code)
	}
	return offset
}

// quotationState says which quotations are open at an offset of a line.
type quotationState struct {
	offset                           int
	isInDoubleQuote, isInSingleQuote bool
}

// isInQuotation reports whether quote has opened a quotation before offset, on the same line. Offsets must ascend. A
// quote after a word, as in 5" or it's, opens none.
func (s *layerScan) isInQuotation(quote byte, offset int) bool {
	state := &s.quotations
	for text := s.text; state.offset < offset; state.offset++ {
		index := state.offset
		canOpen := index == 0 || precedesQuotation[text[index-1]]
		switch text[index] {
		case '\\':
			state.offset++
		case '\n':
			state.isInDoubleQuote, state.isInSingleQuote = false, false
		case '"':
			state.isInDoubleQuote = !state.isInDoubleQuote && canOpen
		case '\'':
			if canOpen || index+1 == len(text) || !isAlphanumeric(text[index+1]) {
				state.isInSingleQuote = !state.isInSingleQuote && canOpen
			}
		}
	}
	return quote == '"' && state.isInDoubleQuote || quote == '\'' && state.isInSingleQuote
}

// findKeyStart returns the start of the key of the value at start, in key=value text.
func (s *layerScan) findKeyStart(start int) int {
	keyStart := max(start-1, 0)
	for keyStart > max(start-maxContextBytes, 0) && isKeyByte(s.text[keyStart-1]) {
		keyStart--
	}
	return keyStart
}

// closesQuotation reports whether the quote at offset, in the value at start, ends the text around the field, as in
// "/pay?cvv=". It can also open a value whose quotes the writer has not escaped, as in msg="got cvv="737"".
func (s *layerScan) closesQuotation(start, offset int) bool {
	text, keyStart := s.text, s.findKeyStart(start)
	isParameter := keyStart > 0 && text[start-1] == '=' && strings.IndexByte("?&", text[keyStart-1]) >= 0
	if !isParameter && !s.isInQuotation(text[offset], start) {
		return false
	}
	switch next := offset + 1; {
	case next == len(text) || followsString[text[next]]:
		return true
	case isAlphanumeric(text[next]) || text[next] >= utf8.RuneSelf || bytes.HasPrefix(text[next:], []byte(maskPrefix)):
		return false
	default:
		end, isClosed := findClosingQuote(text, next, text[offset])
		return !isClosed || end+1 < len(text) && !followsString[text[end+1]] && text[end+1] != text[offset]
	}
}

// findValue returns the value at start, without its quotation marks, and the offset after it.
func (s *layerScan) findValue(start int, isJSON bool) (value byteRange, end int) {
	text, operatorEnd := s.text, start
	if start = skipColorCodes(text, start); start >= len(text) {
		return byteRange{start, start}, start
	}
	quoteOffset := start
	if hasStringPrefix(text[start:]) {
		quoteOffset++
	}
	switch end = start; text[quoteOffset] {
	case '"', '\'':
		if s.closesQuotation(operatorEnd, quoteOffset) {
			return byteRange{start, quoteOffset}, quoteOffset
		}
		end, isClosed := findClosingQuote(text, quoteOffset+1, text[quoteOffset])
		if isClosed {
			end = skipApostrophes(text, end)
			return byteRange{quoteOffset + 1, end}, end + 1
		}
		end = findLineEnd(text, start)
		return byteRange{quoteOffset + 1, end}, end
	case '{', '[':
		if end = skipContainer(text, start, isJSON); isJSON {
			return byteRange{start, end}, end
		}
	case '=', '~': // The operators == and =~. Outside a query, a value can start with a tilde.
		if s.isProse || text[start] == '=' || start+1 == len(text) ||
			strings.IndexByte(" \"'`\\", text[start+1]) >= 0 {
			return byteRange{start, start}, start
		}
	default:
		if !s.isProse {
			end += len(tupleExpression.Find(text[start:min(start+maxContextBytes, len(text))]))
		}
		if isJSON && end > start {
			return byteRange{start, end}, end
		}
	}
	if isJSON {
		end = skipToSet(text, start, &endsLiteral)
		return byteRange{start, end}, end
	}
	wordEnd := s.findWordEnd(operatorEnd, end)
	return byteRange{start, end + len(trimClosingBrackets(text[end:wordEnd]))}, wordEnd
}

// hasStringPrefix reports whether text starts with the prefix of a string. A capital and an apostrophe also start a
// name such as N'Diaye, so the next quote must then close the string.
func hasStringPrefix(text []byte) bool {
	if !stringPrefixExpression.Match(text[:min(2, len(text))]) {
		return false
	}
	if text[0] >= 'a' || text[1] != '\'' {
		return true
	}
	text = text[:min(MaxQuotedValueBytes, len(text))]
	end, isClosed := findClosingQuote(text, 2, '\'')
	return isClosed && (end+1 == len(text) || followsString[text[end+1]] || text[end+1] == '"' ||
		text[end+1] == '\'' && !precedesQuotation[text[end-1]])
}

// skipApostrophes returns the quote that closes a value whose first one is at end. An apostrophe is doubled, as in SQL, or
// precedes a letter. If the next quote opens another value, the one at end has closed this one.
func skipApostrophes(text []byte, end int) int {
	for candidate := end; text[end] == '\''; {
		rest := text[candidate+1 : min(candidate+1+maxContextBytes, len(text))]
		next, length := utf8.DecodeRune(rest)
		if next != '\'' && !hasCase(next) {
			return candidate
		}
		distance := bytes.IndexAny(rest[length:], "'\n")
		if distance < 0 {
			break
		}
		candidate += 1 + length + distance
		if text[candidate] != '\'' || distance > 0 && precedesQuotation[text[candidate-1]] {
			break
		}
	}
	return end
}

// findWordEnd returns the end, at or after offset, of the value without quotation marks at start.
func (s *layerScan) findWordEnd(start, offset int) int {
	for text := s.text; offset < len(text) && !endsAssignment[text[offset]]; offset++ {
		switch character := text[offset]; {
		case character == '\\' && (offset+1 == len(text) || strings.IndexByte(`"'nrtu\`, text[offset+1]) >= 0),
			character == '\'' && s.isInQuotation(character, start) &&
				(offset+1 == len(text) || !isAlphanumeric(text[offset+1])),
			isFieldSeparator[character] && s.separatesFields(start, offset):
			return offset
		}
	}
	return offset
}

// separatesFields reports whether the separator at offset ends the value at start. logfmt and URLs do not escape every
// separator in a value, so it does only if a field follows, or if the text before the key uses it too.
func (s *layerScan) separatesFields(start, offset int) bool {
	text, separator := s.text, s.text[offset]
	if offset+1 == len(text) || endsAssignment[text[offset+1]] ||
		nextFieldExpression.Match(text[offset+1:min(offset+1+MaxRuleBytes, len(text))]) {
		return true
	}
	if s.isProse {
		return separator != '|'
	}
	keyStart := s.findKeyStart(start)
	line := text[max(keyStart-maxContextBytes, 0):keyStart]
	line = line[bytes.LastIndexByte(line, '\n')+1:]
	wordStart := bytes.LastIndexAny(line, " \t") + 1
	previousWord := line[bytes.LastIndexAny(line[:max(wordStart-1, 0)], " \t")+1 : wordStart]
	switch {
	case strings.IndexByte(")]}", text[offset-1]) >= 0, strings.IndexByte(`'\{[(`, text[offset+1]) >= 0:
		return true
	case wordStart == len(line) && bytes.IndexByte(previousWord, '=') > 0: // It is logfmt.
		return bytes.HasSuffix(previousWord, []byte{separator, ' '})
	default:
		return separator == '&' || bytes.IndexByte(line, separator) >= 0 || bytes.ContainsAny(line[wordStart:], "([{")
	}
}

func findLineEnd(text []byte, offset int) int {
	if distance := bytes.IndexAny(text[offset:], "\r\n"); distance >= 0 {
		return offset + distance
	}
	return len(text)
}

// skipContainer returns the offset after the object or array at offset, or where its text or line is truncated.
func skipContainer(text []byte, offset int, spansLines bool) int {
	for depth := 0; offset < len(text) && (spansLines || text[offset] != '\n'); offset++ {
		switch text[offset] {
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth == 0 {
				return offset + 1
			}
		case '\\':
			offset++
		case '"':
			offset, _ = findClosingQuote(text, offset+1, '"')
		}
	}
	return min(offset, len(text))
}

// trimClosingBrackets removes those of the enclosing text, as in Card(cvv=737).
func trimClosingBrackets(value []byte) []byte {
	excessCount := 0
	for _, character := range value {
		switch character {
		case ')', ']', '}':
			excessCount++
		case '(', '[', '{':
			excessCount--
		}
	}
	for ; excessCount > 0 && strings.IndexByte(")]}", value[len(value)-1]) >= 0; excessCount-- {
		value = value[:len(value)-1]
	}
	return value
}
