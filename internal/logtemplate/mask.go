package logtemplate

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
)

// The classes of bytes. A word is a run of bytes that have classWord, or a run of non-ASCII bytes.
const (
	classWord     = 1 << iota
	classVariable // A digit, or a byte of a path or address.
	classLowercase
	classUppercase
	classNotHexadecimal
	classNonASCII
)

var byteClasses = func() (classes [256]uint8) {
	for character := range classes {
		switch {
		case character >= '0' && character <= '9', character == '/', character == '@':
			classes[character] = classWord | classVariable
		case character >= 'a' && character <= 'f':
			classes[character] = classWord | classLowercase
		case character >= 'g' && character <= 'z':
			classes[character] = classWord | classLowercase | classNotHexadecimal
		case character >= 'A' && character <= 'Z':
			classes[character] = classWord | classUppercase | classNotHexadecimal
		case character == '_', character == '-', character == '.', character == '+', character == '%':
			classes[character] = classWord
		case character >= utf8.RuneSelf:
			classes[character] = classNonASCII
		}
	}
	return classes
}()

const (
	// maxMaskedBytes bounds the result of appendMasked, apart from one placeholder.
	maxMaskedBytes = 320
	maxWordBytes   = 100
	// Before this many words, variables and their keys are a header, such as a timestamp and a trace ID, and do not
	// count toward the word limit.
	headerWordCount = 5
)

// appendMasked appends the first wordLimit words of text, with a Placeholder for each run of variable words.
// If isEscaped, text is the contents of a quoted string and ends at an escaped newline.
func appendMasked(buffer, text []byte, wordLimit int, isEscaped bool) []byte {
	if isEscaped && bytes.IndexByte(text, '\\') >= 0 {
		text, _, _ = bytes.Cut(text, []byte(`\n`))
	}
	text = text[:min(len(text), maxLineBytes)]
	limit := len(buffer) + maxMaskedBytes
	// The text in [copyStart, copyEnd) is constant and has not been appended yet.
	var copyStart, copyEnd, wordCount, offset int
	var previousWord []byte // Nil after a variable.
	followsVariable := false
	if count, lastStart, end := skipPlainWords(text, wordLimit); count > 0 {
		wordCount, previousWord, copyEnd, offset = count, text[lastStart:end], end, end
	}
	for wordCount < wordLimit {
		for offset < len(text) && byteClasses[text[offset]] == 0 {
			offset++
		}
		if offset == len(text) {
			copyEnd = len(bytes.TrimRight(text, " \t\r"))
			break
		}
		start := offset
		var classes uint8
		for ; offset < len(text) && byteClasses[text[offset]]&classWord != 0; offset++ {
			classes |= byteClasses[text[offset]]
		}
		isVariable := classes&classVariable != 0
		switch gap := text[copyEnd:start]; {
		case len(gap) > 0 && previousWord != nil && (gap[0] == '=' || gap[0] == ':') &&
			isFieldValue(previousWord, gap, text[offset:]):
			offset, isVariable = findValueEnd(text, gap, max(offset, start+1)), true
		case offset == start:
			for offset < len(text) && byteClasses[text[offset]] == classNonASCII {
				offset++
			}
			isVariable = !utf8.Valid(text[start:offset])
		case classes == classWord: // Only punctuation, such as "-".
			continue
		case followsVariable && !isVariable && isListElement(gap, text[offset:]):
			isVariable = true
		case !isVariable &&
			(classes&classUppercase != 0 || offset-start >= 8 || (len(gap) > 0 && gap[len(gap)-1] != ' ')):
			isVariable = isVariableWord(text, start, offset, classes)
		}
		if !isVariable {
			copyEnd, previousWord, followsVariable = offset, text[start:offset], false
			wordCount++
			continue
		}
		if !followsVariable {
			if len(buffer)+start-copyStart > limit {
				break
			}
			if wordCount >= headerWordCount {
				wordCount++
			} else if previousWord != nil && copyEnd < start && (text[copyEnd] == '=' || text[copyEnd] == ':') {
				wordCount--
			}
			buffer = append(appendConstant(buffer, text[copyStart:start]), Placeholder...)
		}
		copyStart, copyEnd, previousWord, followsVariable = offset, offset, nil, true
	}
	copyEnd = max(copyStart, min(copyEnd, copyStart+limit-len(buffer)))
	for copyEnd > copyStart && copyEnd < len(text) && !utf8.RuneStart(text[copyEnd]) &&
		byteClasses[text[copyEnd-1]] == classNonASCII {
		copyEnd--
	}
	return appendConstant(buffer, text[copyStart:copyEnd])
}

// skipPlainWords returns the number of leading words of text, at most wordLimit, that are certainly constant, and the
// bounds of the last one. These are words of lowercase letters that are followed by a space, of which most messages
// consist. It classifies 8 bytes at a time, and has no branch per word.
func skipPlainWords(text []byte, wordLimit int) (count, lastStart, end int) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	getBits := func(matches uint64) uint64 { return matches & highBits * 0x0002040810204081 >> 56 }
	var letters, hexLetters, spaces uint64 // A bit for each of the first 64 bytes.
	for offset := 0; offset < 64 && offset+8 <= len(text); offset += 8 {
		chunk := binary.LittleEndian.Uint64(text[offset:])
		ascii := chunk &^ highBits
		// Adding 0x80-n sets the high bit of each byte that is at least n.
		fromA := (ascii + ones*(0x80-'a')) &^ chunk
		letters |= getBits(fromA&^(ascii+ones*(0x7f-'z'))) << offset
		hexLetters |= getBits(fromA&^(ascii+ones*(0x7f-'f'))) << offset
		spaces |= getBits(^((ascii ^ ones*' ') + ones*0x7f | chunk)) << offset
		if (letters|spaces)>>offset != 0xff {
			break
		}
	}
	hexLetters &= hexLetters >> 1
	hexLetters &= hexLetters >> 2
	hexLetters &= hexLetters >> 4 // The starts of 8 hex letters, which can be a variable.
	irregular := ^(letters | spaces) | hexLetters
	ends := spaces & (letters << 1) & (irregular&-irregular - 1)
	for count = bits.OnesCount64(ends); count > wordLimit; count-- {
		ends &^= 1 << (bits.Len64(ends) - 1)
	}
	if count == 0 {
		return 0, 0, 0
	}
	end = bits.Len64(ends) - 1
	return count, bits.Len64(spaces & (1<<end - 1)), end
}

// appendConstant appends text with at most one space at each end, because variables are often padded to a width.
func appendConstant(buffer, text []byte) []byte {
	for len(text) > 1 && text[0] == ' ' && text[1] == ' ' {
		text = text[1:]
	}
	for len(text) > 1 && text[len(text)-1] == ' ' && text[len(text)-2] == ' ' {
		text = text[:len(text)-1]
	}
	return append(buffer, text...)
}

// isFieldValue reports whether the word between gap and rest is the value of key, as in key=value or "key: value,".
// The value of an error key is constant.
func isFieldValue(key, gap, rest []byte) bool {
	if len(gap) > 4 || isErrorKey(key) {
		return false
	}
	if gap[0] == '=' {
		return len(gap) == 1 || gap[1] != ' '
	}
	return len(rest) == 0 || rest[0] == ',' || rest[0] == ']' || rest[0] == ')' || rest[0] == '}' || rest[0] == ';'
}

// isListElement reports whether the word between gap and rest continues a list or a map that holds variables.
func isListElement(gap, rest []byte) bool {
	return (string(gap) == ", " || string(gap) == "," || string(gap) == ":") &&
		len(rest) > 0 && (rest[0] == ',' || rest[0] == ']' || rest[0] == '}')
}

func isErrorKey(key []byte) bool {
	switch string(key) {
	case "err", "error", "failed", "failure", "reason", "cause", "exception", "panic", "fatal", "ERROR", "FATAL":
		return true
	default:
		return bytes.HasSuffix(key, []byte("Error")) || bytes.HasSuffix(key, []byte("Exception"))
	}
}

// findValueEnd returns the end of a field value that follows gap and extends at least to offset.
func findValueEnd(text, gap []byte, offset int) int {
	if quote := gap[len(gap)-1]; quote == '"' || quote == '\'' {
		if length := bytes.IndexByte(text[offset:], quote); length >= 0 {
			return offset + length
		}
	}
	for offset < len(text) && byteClasses[text[offset]] != 0 {
		offset++
	}
	return offset
}

// isVariableWord classifies text[start:end], an ASCII word without digits.
func isVariableWord(text []byte, start, end int, classes uint8) bool {
	word, rest := text[start:end], text[end:]
	switch {
	case len(word) > maxWordBytes, len(word) >= 8 && classes&classNotHexadecimal == 0:
		return true
	case start > 0 && len(rest) > 0 && (text[start-1] == '\'' || text[start-1] == '"') &&
		(rest[0] == text[start-1] || rest[0] == '\\'):
		// One quoted word is a value, unless it is a key.
		return !bytes.HasPrefix(bytes.TrimLeft(rest, `\"'`), []byte(":"))
	case classes&classUppercase == 0:
		return false
	case classes&classLowercase == 0:
		// A word in capitals is a code or an ID, unless it is short and a sentence continues after it.
		continues := len(rest) > 1 &&
			(rest[0] == ':' || rest[0] == '=' || (rest[0] == ' ' && rest[1]|0x20 >= 'a' && rest[1]|0x20 <= 'z'))
		return len(word) > 2 && !isSeverity(word) && (!continues || len(word) > 8)
	case len(word) == 3:
		return isCalendarName(word)
	default:
		return len(word) >= 10 && isRandomCase(word)
	}
}

func isSeverity(word []byte) bool {
	switch string(word) {
	case "TRACE", "DEBUG", "INFO", "NOTICE", "WARN", "WARNING", "ERROR", "SEVERE", "CRITICAL", "FATAL", "PANIC":
		return true
	default:
		return false
	}
}

// isCalendarName reports whether word names a month or weekday. Otherwise each midnight would create new templates.
func isCalendarName(word []byte) bool {
	return bytes.Index([]byte("JanFebMarAprMayJunJulAugSepOctNovDecMonTueWedThuFriSatSun"), word)%3 == 0
}

// isRandomCase reports whether word has more capitals than a name in camel case, as a base62 ID has.
func isRandomCase(word []byte) bool {
	uppercaseCount := 0
	for _, character := range word {
		if byteClasses[character]&classUppercase != 0 {
			uppercaseCount++
		}
	}
	return 8*uppercaseCount > 3*len(word)
}
