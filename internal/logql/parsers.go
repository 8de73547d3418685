package logql

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	maxJSONDepth          = 32
	maxRecursiveJSONBytes = 64 << 10 // gjson.Valid has no depth limit.
	// maxParsedFields bounds the work for one line, which is quadratic in its labels.
	maxParsedFields = 1024
)

// parseObject returns the JSON object that text is, if it is one.
func parseObject(text string) (gjson.Result, bool) {
	object := gjson.Parse(text)
	if len(text) > maxRecursiveJSONBytes {
		return object, object.IsObject() && json.Valid([]byte(text))
	}
	return object, object.IsObject() && gjson.Valid(text)
}

func formatJSONValue(value gjson.Result) string {
	if value.Type == gjson.String || value.Type == gjson.Null {
		return value.Str
	}
	return value.Raw
}

// visitJSON calls visit with the flattened name and the value of each field that is neither an array nor null.
func visitJSON(object gjson.Result, visit func(name, value string)) {
	fieldCount := 0
	var visitObject func(object gjson.Result, prefix string, depth int)
	visitObject = func(object gjson.Result, prefix string, depth int) {
		for key, value := range object.ForEach {
			fieldCount++
			if fieldCount > maxParsedFields {
				return
			}
			if len(prefix)+len(key.Str) > maxNameBytes {
				continue
			}
			if name := normalizeName(prefix + key.Str); value.IsObject() && depth < maxJSONDepth {
				visitObject(value, name+"_", depth+1)
			} else if value.Type != gjson.JSON && value.Type != gjson.Null {
				visit(name, formatJSONValue(value))
			}
		}
	}
	visitObject(object, "", 1)
}

var pathElementPattern = regexp.MustCompile(`^(?:\.?([^.\[\]"]+)|\[([0-9]+)\]|\.?\["([^"]*)"\])`)

// convertJSONPath converts a path such as servers[0].host or ["a key"] to the syntax of gjson.
func convertJSONPath(path string) (string, error) {
	var elements []string
	for remaining := path; remaining != "" || len(elements) == 0; {
		match := pathElementPattern.FindStringSubmatch(remaining)
		if match == nil {
			return "", model.Errorf(model.CodeInvalidArgument,
				"json path=%q is not of a form such as a.b[0] or [\"a key\"]", path)
		}
		elements, remaining = append(elements, gjson.Escape(match[1]+match[2]+match[3])), remaining[len(match[0]):]
	}
	return strings.Join(elements, "."), nil
}

func compileJSONParser(parser *syntax.JSONParser) (stage, error) {
	paths := make([]string, len(parser.Paths))
	for index, extraction := range parser.Paths {
		var err error
		paths[index], err = convertJSONPath(extraction.Value)
		if err != nil {
			return nil, err
		}
	}
	extract := func(l *line, value gjson.Result) {
		if len(paths) == 0 {
			visitJSON(value, l.extractLabel)
		}
		for index, path := range paths {
			l.extractNamedLabel(parser.Paths[index].Name, formatJSONValue(value.Get(path)))
		}
	}
	readObject := withObject(extract, true)
	if len(paths) == 0 || parser.HasRulesOf060 {
		return readObject, nil
	}
	return func(l *line) bool { // As in Loki, a path can also start at an array.
		value := gjson.Parse(l.text)
		if !value.IsArray() {
			return readObject(l)
		}
		if extract(l, gjson.Parse(trimToWholeMembers(l.text))); !json.Valid([]byte(l.text)) {
			l.setError("JSONParserErr", "the line is not a JSON object")
		}
		return true
	}, nil
}

func withObject(extract func(*line, gjson.Result), parsesInvalid bool) stage {
	return func(l *line) bool {
		object, isValid := parseObject(l.text)
		if isValid {
			extract(l, object)
			return true
		}
		if parsesInvalid && object.IsObject() {
			extract(l, gjson.Parse(trimToWholeMembers(l.text)))
		}
		l.setError("JSONParserErr", "the line is not a JSON object")
		return true
	}
}

// trimToWholeMembers returns a text that starts with a JSON object or array up to the end of that, or of its last whole value
// before an invalid one. As in Loki, a string can contain any byte.
func trimToWholeMembers(text string) string {
	end, depth, isValue := 0, 0, false
	for offset := 0; offset < len(text); offset++ {
		switch text[offset] {
		case '"':
			stringEnd, isTerminated := skipQuoted(text, offset)
			if offset = stringEnd - 1; isTerminated && isValue {
				end = stringEnd
			}
		case ':':
			isValue = true
		case ',':
			end, isValue = offset, false
		case '{', '[':
			depth, isValue = depth+1, false
		case '}', ']':
			if end, depth = offset+1, depth-1; depth == 0 {
				return text[:end]
			}
		case ' ', '\t', '\r', '\n':
		default:
			length := strings.IndexAny(text[offset:], ",]} \t\r\n")
			if length < 0 || !gjson.Valid(text[offset:offset+length]) {
				return text[:end]
			}
			end, offset = offset+length, offset+length-1
		}
	}
	return text[:end]
}

func unpackLine(l *line, object gjson.Result) {
	const entryKey = "_entry"
	if entry := object.Get(entryKey); entry.Exists() {
		l.text = entry.Str
		visitJSON(object, func(name, value string) {
			if name != entryKey {
				l.extractLabel(name, value)
			}
		})
	}
}

// skipSpaces returns the first offset from offset on that has neither a space nor a control character.
func skipSpaces[Text string | []byte](text Text, offset int) int {
	for offset < len(text) && text[offset] <= ' ' {
		offset++
	}
	return offset
}

// skipQuoted returns the end of the double-quoted string at offset, or that of text if it is not terminated.
func skipQuoted[Text string | []byte](text Text, offset int) (end int, isTerminated bool) {
	for offset++; offset < len(text); offset++ {
		switch text[offset] {
		case '\\':
			offset++
		case '"':
			return offset + 1, true
		}
	}
	return len(text), false
}

// jsonEscaper turns a quoted logfmt value into a JSON string. logfmt permits \' and literal control characters.
var jsonEscaper = func() *strings.Replacer {
	replacements := []string{`\\`, `\\`, `\'`, `'`}
	for character := range ' ' {
		replacements = append(replacements, string(character), fmt.Sprintf(`\u%04x`, character))
	}
	return strings.NewReplacer(replacements...)
}()

// unquoteValue returns the value of a double-quoted string. Release 0.6.0 kept the escapes beside a control character.
func unquoteValue(quoted string, hasRulesOf060 bool) string {
	value, err := strconv.Unquote(quoted)
	// Go's syntax lacks JSON's \/ and surrogate pairs, and both lack \'.
	if err != nil && (hasRulesOf060 && strings.ContainsFunc(quoted, func(character rune) bool { return character < ' ' }) ||
		json.Unmarshal([]byte(jsonEscaper.Replace(quoted)), &value) != nil) {
		return quoted[1 : len(quoted)-1]
	}
	return value
}

// findLogfmtPair returns the ends of the key and of the value of the pair at start. They are equal if it has no "=".
func findLogfmtPair[Text string | []byte](text Text, start int) (keyEnd, end int, isValid bool) {
	isValid = text[start] != '='
	for keyEnd = start; keyEnd < len(text) && text[keyEnd] > ' ' && text[keyEnd] != '='; keyEnd++ {
		isValid = isValid && text[keyEnd] != '"'
	}
	if isValid && keyEnd+1 < len(text) && text[keyEnd] == '=' && text[keyEnd+1] == '"' {
		end, isValid = skipQuoted(text, keyEnd+1)
		return keyEnd, end, isValid
	}
	for end = keyEnd; end < len(text) && text[end] > ' '; {
		end++
	}
	return keyEnd, end, isValid
}

// visitLogfmt calls visit with each key and value. It skips a malformed pair, or stops at it if parser.IsStrict.
func visitLogfmt(text string, parser *syntax.LogfmtParser, visit func(key, value string)) (isValid bool) {
	isValid = true
	start := skipSpaces(text, 0)
	for fieldCount := 0; start < len(text) && fieldCount < maxParsedFields && (isValid || !parser.IsStrict); fieldCount++ {
		keyEnd, end, isPairValid := findLogfmtPair(text, start)
		if value := text[min(keyEnd+1, end):end]; isPairValid && strings.HasPrefix(value, `"`) {
			visit(text[start:keyEnd], unquoteValue(value, parser.HasRulesOf060))
		} else if isPairValid {
			visit(text[start:keyEnd], value)
		}
		start, isValid = skipSpaces(text, end), isValid && isPairValid
	}
	return isValid
}

func compileLogfmtParser(parser *syntax.LogfmtParser) stage {
	return func(l *line) bool {
		isValid := visitLogfmt(l.text, parser, func(key, value string) {
			if len(parser.Keys) == 0 && (value != "" || parser.KeepsEmpty) {
				l.extractLabel(normalizeName(key), value)
			}
			for _, extraction := range parser.Keys {
				if extraction.Value == key || extraction.Value == normalizeName(key) {
					l.extractNamedLabel(extraction.Name, value)
				}
			}
		})
		if !isValid && parser.IsStrict {
			l.setError("LogfmtParserErr", "the line has a malformed key or an unterminated value")
		}
		return true
	}
}

func compileRegexpParser(expression *regexp.Regexp) stage {
	limit, _ := computeTextLimit(expression.String()) // The parser has checked the size.
	return func(l *line) bool {
		for index, value := range expression.FindStringSubmatch(limit.checkText(l.text)) {
			if name := expression.SubexpNames()[index]; name != "" {
				l.extractLabel(name, value)
			}
		}
		return true
	}
}

// pattern is literals[0], captures[0], literals[1], ..., literals[len(captures)]. The capture "_" has no label.
type pattern struct{ literals, captures []string }

var capturePattern = regexp.MustCompile(`<[a-zA-Z_][a-zA-Z0-9_]*>`)

func parsePattern(text string) (pattern, error) {
	var parsedPattern pattern
	position := 0
	for _, bounds := range capturePattern.FindAllStringIndex(text, -1) {
		if position > 0 && position == bounds[0] {
			return parsedPattern, model.Errorf(model.CodeInvalidArgument,
				"pattern=%q has two captures without text between them", text)
		}
		parsedPattern.literals, parsedPattern.captures = append(parsedPattern.literals,
			text[position:bounds[0]]), append(parsedPattern.captures, text[bounds[0]+1:bounds[1]-1])
		position = bounds[1]
	}
	parsedPattern.literals = append(parsedPattern.literals, text[position:])
	return parsedPattern, nil
}

// extractCaptures gives a capture whose following literal is absent the rest of the line, and then stops.
func (p pattern) extractCaptures(l *line) bool {
	remaining, hasMore := strings.CutPrefix(l.text, p.literals[0])
	for index := 0; hasMore && index < len(p.captures); index++ {
		value := remaining
		if literal := p.literals[index+1]; literal != "" {
			value, remaining, hasMore = strings.Cut(remaining, literal)
		}
		if p.captures[index] != "_" {
			l.extractLabel(p.captures[index], value)
		}
	}
	return true
}

// formatRegexp returns the regular expression that matches the same whole lines, with captures that are not empty.
func (p pattern) formatRegexp() string {
	quotedLiterals := make([]string, len(p.literals))
	for index, literal := range p.literals {
		quotedLiterals[index] = regexp.QuoteMeta(literal)
	}
	return `(?s)^` + strings.Join(quotedLiterals, `.+`) + `$`
}
