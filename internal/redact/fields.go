package redact

import (
	"bytes"
	"encoding/json"
	"strings"
	"unicode/utf8"
)

// fieldScanner finds the values of keys in JSON, logfmt, URLs and any mixture of them, also in escaped, malformed or
// truncated text. It reads a key backward from its operator, so no stray quotation mark hides one.
type fieldScanner struct {
	keys    []string // Those of the attribute rules.
	isProse bool     // See scanCondition.
	// visitValue gets the decoded value of keys[keyIndex], and its bytes in the text. It is optional.
	visitValue func(keyIndex int, value []byte, location byteRange)
	// visitLiteral gets each JSON value whose mask needs quotation marks: a number, or a selected container. It is
	// optional.
	visitLiteral func(jsonLiteral)
	// visitEscape gets each escape of a JSON string. It is optional.
	visitEscape func(location byteRange)
	prefixRule  prefixRule // Of the keys of conditions.
	frames      []frame
}

type jsonLiteral struct {
	byteRange
	quote string
}

// frame is an enclosing object, array or string.
type frame struct {
	key         []byte // Empty for an element of an array.
	isJSONArray bool
	isRecord    bool // It starts like one of C#, whose unquoted values can have spaces.
	// In prose, an object such as {"field": "key", "value": 1} has the number of the key, from 1, and the value's
	// offset.
	keyNumber, valueStart int
}

// fieldKey is the key of the value at valueStart.
type fieldKey struct {
	text       []byte
	valueStart int
	isJSON     bool
}

var isSyntaxByte = newByteSet(`{}[]"':=\%,`)

func newByteSet(characters string) (set [256]bool) {
	for _, character := range []byte(characters) {
		set[character] = true
	}
	return set
}

var (
	isSpace       = newByteSet(" \t\r\n\f")
	endsWord      = newByteSet(" \t\r\n\f\"&")
	endsLiteral   = newByteSet(" \t\r\n\f\",\\{}[]")
	followsString = newByteSet(" \t\r\n\f,;:=&)]}>.!?|\\")
)

func isKeyByte(character byte) bool {
	return isAlphanumeric(character) || foldKeyByte(character) == '.'
}

func skipSpaces(text []byte, offset int) int {
	for offset < len(text) && isSpace[text[offset]] {
		offset++
	}
	return offset
}

func skipSpacesBackward(text []byte, offset int) int {
	for offset > 0 && isSpace[text[offset-1]] {
		offset--
	}
	return offset
}

func skipToSet(text []byte, offset int, set *[256]bool) int {
	for offset < len(text) && !set[text[offset]] {
		offset++
	}
	return offset
}

// layerScan is the state of a fieldScanner in one layer.
type layerScan struct {
	*fieldScanner
	*layer
	firstFrame int
	key        fieldKey // The last one.
	// The escapes outside strings before backslashEnd and percentEnd have been scanned.
	backslashEnd, percentEnd int
	quotations               quotationState
}

func (f *fieldScanner) scan(current *layer) {
	s := layerScan{fieldScanner: f, layer: current, firstFrame: len(f.frames), key: fieldKey{valueStart: -1}}
	for offset := 0; offset < len(s.text); {
		if s.isProse && offset > 0 && !isKeyByte(s.text[offset]) {
			if end := s.scanCondition(offset); end > offset {
				offset = end
				continue
			}
		}
		if isSyntaxByte[s.text[offset]] {
			offset = s.scanSyntax(offset)
		} else {
			offset++
		}
	}
	for len(s.frames) > s.firstFrame {
		s.closeFrame()
	}
}

// scanSyntax returns the next offset to read.
func (s *layerScan) scanSyntax(offset int) int {
	switch character, isInContainer := s.text[offset], len(s.frames) > s.firstFrame; character {
	case '{', '[':
		if end := skipColorCodes(s.text, max(offset-1, 0)); end > offset {
			return end
		}
		s.openFrame(offset)
		s.scanArrayElement(offset + 1)
	case '}', ']':
		if isInContainer {
			s.closeFrame()
		}
	case ',':
		s.scanArrayElement(offset + 1)
	case '"', '\'':
		if end := s.findDoubledQuoteEnd(offset); end > offset {
			s.scanLayer(s.getKey(offset), s.decodeDoubledQuotes, byteRange{offset + 1, end})
			return end + 1
		}
		if end := skipSpacesBackward(s.text, offset); offset == 0 || offset == s.key.valueStart ||
			isInContainer && strings.IndexByte("{[,", s.text[end-1]) >= 0 {
			return s.scanString(offset)
		}
	case ':', '=':
		return s.scanField(offset)
	case '\\':
		if offset >= s.backslashEnd {
			s.backslashEnd, _ = findClosingQuote(s.text, offset, '"')
			s.scanLayer(nil, s.decodeBackslashes, byteRange{s.findWordStart(offset), s.backslashEnd})
		}
		return offset + 2
	case '%':
		if _, isEscape := parseHex(s.text[offset:], "%", 2); isEscape && offset >= s.percentEnd {
			s.percentEnd = skipToSet(s.text, offset, &endsWord)
			s.scanLayer(nil, s.decodePercents, byteRange{s.findWordStart(offset), s.percentEnd})
		}
	}
	return offset + 1
}

func (s *layerScan) findWordStart(offset int) int {
	for offset > 0 && !endsWord[s.text[offset-1]] {
		offset--
	}
	return offset
}

func (s *layerScan) scanLayer(key []byte, decode func(byteRange) *layer, content byteRange) {
	if s.depth < maxLayerDepth {
		s.frames = append(s.frames, frame{key: key})
		s.scan(decode(content))
		s.frames = s.frames[:len(s.frames)-1]
	}
}

// getKey returns the key of the value at offset, or nil.
func (s *layerScan) getKey(offset int) []byte {
	if offset == s.key.valueStart {
		return s.key.text
	}
	return nil
}

func (s *layerScan) isInJSONArray() bool {
	return len(s.frames) > s.firstFrame && s.frames[len(s.frames)-1].isJSONArray
}

func (s *layerScan) openFrame(offset int) {
	const maxFrameCount = 256
	if len(s.frames) >= maxFrameCount && len(s.frames) > s.firstFrame { // Brackets that never close.
		s.frames = s.frames[:len(s.frames)-1]
	}
	s.frames = append(s.frames, frame{key: s.getKey(offset), isRecord: startsRecord(s.text[offset:]), isJSONArray: s.text[offset] == '[' &&
		s.visitLiteral != nil &&
		(offset == s.key.valueStart && s.key.isJSON || s.isInJSONArray() ||
			skipSpacesBackward(s.text, offset) == 0 && json.Valid(s.text))})
}

func (s *layerScan) closeFrame() {
	last := s.frames[len(s.frames)-1]
	if s.frames = s.frames[:len(s.frames)-1]; last.keyNumber > 0 && last.valueStart > 0 {
		s.scanOperand(last.keyNumber-1, last.valueStart, true)
	}
}

func (s *layerScan) scanArrayElement(offset int) {
	if s.isInJSONArray() {
		s.scanNumber(skipSpaces(s.text, offset))
	}
}

func (s *layerScan) scanNumber(start int) {
	if s.visitLiteral == nil || start == len(s.text) || !isDigit(s.text[start]) && s.text[start] != '-' {
		return
	}
	end := start
	for end < len(s.text) && (isDigit(s.text[end]) || strings.IndexByte("+-.eE", s.text[end]) >= 0) {
		end++
	}
	if (end == len(s.text) || endsLiteral[s.text[end]]) && json.Valid(s.text[start:end]) {
		s.visitLiteral(jsonLiteral{s.locate(byteRange{start, end}), s.quote})
	}
}

// findClosingQuote returns the offset of the next quote that is not escaped, or the length of text.
func findClosingQuote(text []byte, offset int, quote byte) (end int, isClosed bool) {
	for ; offset < len(text); offset++ {
		if text[offset] == quote {
			return offset, true
		}
		if text[offset] == '\\' {
			offset++
		}
	}
	return len(text), false
}

// scanString leaves a string that is not properly closed, as in msg="got cvv="737"", to the scan of its own layer.
func (s *layerScan) scanString(start int) int {
	end, isClosed := findClosingQuote(s.text, start+1, s.text[start])
	if !isClosed || end+1 < len(s.text) && !followsString[s.text[end+1]] {
		return start + 1
	}
	key, content := s.getKey(start), s.text[start+1:end]
	if s.isProse && key != nil && len(s.frames) > s.firstFrame && !isValueKey(key) {
		object := &s.frames[len(s.frames)-1]
		object.keyNumber = max(object.keyNumber, findField(s.keys, content, s.prefixRule, string(key) == "field")+1)
	}
	s.reportEscapes(byteRange{start, end + 1})
	if s.isProse || bytes.ContainsAny(content, `=:%\[`) {
		s.scanLayer(key, s.decodeBackslashes, byteRange{start + 1, end})
	}
	if s.isProse { // The string can be the key of a condition.
		return max(s.scanCondition(end), end+1)
	}
	return end + 1
}

func (s *layerScan) reportEscapes(quoted byteRange) {
	if s.visitEscape == nil || !json.Valid(s.text[quoted.start:quoted.end]) {
		return
	}
	var buffer [utf8.UTFMax]byte
	for offset := quoted.start; offset < quoted.end; {
		_, length := appendBackslashEscape(buffer[:0], s.text[offset:quoted.end])
		if length > 1 {
			s.visitEscape(s.locate(byteRange{offset, offset + length}))
		}
		offset += length
	}
}

// isHashEntry reports whether the arrow at operator follows a symbol of Ruby, or precedes a string.
func (s *layerScan) isHashEntry(keyEnd, operator int) bool {
	keyStart, valueStart := s.findKeyStart(keyEnd+1), skipSpaces(s.text, operator+len("=>"))
	return keyStart > 0 && s.text[keyStart-1] == ':' ||
		valueStart < len(s.text) && (s.text[valueStart] == '"' || s.text[valueStart] == '\'')
}

// scanField reads "key": value, "key"=>value, :key=>value, key=value or key = value.
func (s *layerScan) scanField(operator int) int {
	text, keyEnd := s.text, skipSpacesBackward(s.text, operator)
	var keyIndex int
	switch isArrow := bytes.HasPrefix(text[operator:], []byte("=>")); {
	case keyEnd > 1 && text[keyEnd-1] == '"' && text[keyEnd-2] == '\\': // It belongs to a decoded layer.
		return operator + 1
	case keyEnd > 1 && (text[keyEnd-1] == '"' || text[keyEnd-1] == '\'') && (text[operator] == ':' || isArrow):
		keyStart := bytes.LastIndexByte(text[:keyEnd-1], text[keyEnd-1]) + 1
		if isArrow {
			operator++
		}
		s.key = fieldKey{text[keyStart : keyEnd-1], skipSpaces(text, operator+1), true}
		keyIndex = s.findPath(s.key.text)
	case isArrow && s.isHashEntry(keyEnd, operator):
		s.key = fieldKey{readAssignedKey(text[:keyEnd]), skipSpaces(text, operator+len("=>")), true}
		keyIndex = s.findPath(s.key.text)
	case text[operator] == '=' && !s.isProse &&
		(keyEnd < operator || endsWithQuotedKey(text[:keyEnd]) || bytes.HasPrefix(text[operator:], []byte("= '"))):
		s.key = fieldKey{readAssignedKey(bytes.TrimRight(text[:keyEnd], "\"`")), skipSpaces(text, operator+1), false}
		if keyIndex = s.findEnclosingPath(s.key.text); keyIndex >= 0 && !s.isSpacedValue(keyEnd, s.key.valueStart) {
			keyIndex = -1
		}
	case text[operator] == '=':
		s.key = fieldKey{readAssignedKey(trimColorCodes(text[:operator])), operator + 1, false}
		keyIndex = max(s.findEnclosingPath(s.key.text), findKeySuffix(s.keys, text[:operator], noPrefix))
	default:
		return operator + 1
	}
	if keyIndex < 0 && !s.key.isJSON && !s.isProse {
		keyIndex = s.findQualifiedColumn(keyEnd)
	}
	start := s.key.valueStart
	switch {
	case keyIndex >= 0 && s.isProse:
		return s.scanOperand(keyIndex, start, s.key.isJSON)
	case keyIndex >= 0:
		value, end := s.findValue(start, s.key.isJSON)
		if value.start == start && !s.key.isJSON && s.isRecordMember(keyEnd, operator) {
			if match := recordValueExpression.FindSubmatch(text[start:min(start+maxContextBytes, len(text))]); match != nil {
				value.end = max(value.end, start+len(match[1]))
				end = max(end, value.end)
			}
		}
		s.reportValue(keyIndex, value, s.key.isJSON && value.start == start)
		return end
	case s.key.isJSON:
		if s.scanNumber(start); s.isProse && len(s.frames) > s.firstFrame && isValueKey(s.key.text) {
			s.frames[len(s.frames)-1].valueStart = start
		}
	}
	return operator + 1
}

// readAssignedKey returns the key at the end of text. That of a form, card[number], becomes card.number.
func readAssignedKey(text []byte) []byte {
	start, openCount := len(text), 0
	for ; start > 0; start-- {
		if character := text[start-1]; character == ']' {
			openCount++
		} else if character == '[' && openCount > 0 {
			openCount--
		} else if !isKeyByte(character) {
			break
		}
	}
	start = max(start, findColorCode(text, start).end)
	if key := text[start:]; !bytes.HasSuffix(key, []byte("]")) {
		return bytes.TrimLeft(key[bytes.LastIndexByte(key, ']')+1:], "-") // Those of a command's flag.
	}
	return bytes.Join(bytes.FieldsFunc(text[start:], func(character rune) bool {
		return character == '[' || character == ']'
	}), []byte{pathSeparator})
}

// findColorCode returns the last color code that starts shortly before offset, or an empty range.
func findColorCode(text []byte, offset int) byteRange {
	const maxCodeBytes = 23
	windowStart := max(offset-maxCodeBytes, 0)
	if index := bytes.LastIndexByte(text[windowStart:offset], colorCodeStart); index >= 0 {
		return byteRange{windowStart + index, skipColorCodes(text, windowStart+index)}
	}
	return byteRange{}
}

// trimColorCodes removes those at the end of text.
func trimColorCodes(text []byte) []byte {
	for len(text) > 0 && text[len(text)-1] == 'm' {
		code := findColorCode(text, len(text))
		if code.end != len(text) {
			break
		}
		text = text[:code.start]
	}
	return text
}

// findEnclosingPath is findPath for a result of readAssignedKey, or for a map or an array that encloses its value.
func (f *fieldScanner) findEnclosingPath(key []byte) int {
	for {
		index := f.findPath(key)
		separator := bytes.LastIndexByte(key, pathSeparator)
		if index >= 0 || separator < 0 {
			return index
		}
		key = key[:separator]
	}
}

// pathSeparator separates the keys of nested maps in the result of readAssignedKey.
const pathSeparator = 0

// findPath returns the index of the rule's key that is key, after any number of the enclosing keys, or -1.
func (f *fieldScanner) findPath(key []byte) int {
	for index, expectedKey := range f.keys {
		if len(key) > 0 && foldKeyByte(key[len(key)-1]) == foldKeyByte(expectedKey[len(expectedKey)-1]) &&
			f.hasPath(expectedKey, key) {
			return index
		}
	}
	return -1
}

func (f *fieldScanner) hasPath(path string, keys []byte) bool {
	for frameIndex := len(f.frames) - 1; ; {
		for ; len(keys) == 0; frameIndex-- {
			if frameIndex < 0 {
				return false
			}
			keys = f.frames[frameIndex].key
		}
		separator := bytes.LastIndexByte(keys, pathSeparator)
		key := keys[separator+1:]
		start := len(path) - len(key)
		if start < 0 || !isSameKey(key, path[start:]) || start > 0 && foldKeyByte(path[start-1]) != '.' {
			return false
		}
		if start == 0 {
			return true
		}
		path, keys = path[:start-1], keys[:max(separator, 0)]
	}
}

// findKeySuffix returns the index of the key with which text ends, after a prefix that rule permits, or -1.
func findKeySuffix(keys []string, text []byte, rule prefixRule) int {
	for index, key := range keys {
		start := len(text) - len(key)
		if start >= 0 && foldKeyByte(text[len(text)-1]) == foldKeyByte(key[len(key)-1]) &&
			isSameKey(text[start:], key) &&
			(start == 0 || !isKeyByte(text[start-1]) || rule.permits(text[:start], key)) {
			return index
		}
	}
	return -1
}

func (s *layerScan) reportValue(keyIndex int, value byteRange, isLiteral bool) {
	if value.start == value.end || isMask(s.text[value.start:value.end]) {
		return
	}
	if s.visitValue != nil {
		s.visitValue(keyIndex, s.decodeBackslashes(value).text, s.locate(value))
	}
	if s.visitLiteral != nil && isLiteral {
		s.visitLiteral(jsonLiteral{s.locate(value), s.quote})
	}
}
