package logql

import (
	"encoding/json"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	maxJSONDepth = 32
	// maxParsedFields bounds the work for one line, which is quadratic in its labels.
	maxParsedFields = 1024
)

// parseObject returns the JSON object that text is, if it is one.
func parseObject(text string) (gjson.Result, bool) {
	const maxRecursiveBytes = 64 << 10 // gjson.Valid has no depth limit.
	object := gjson.Parse(text)
	if len(text) > maxRecursiveBytes {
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
	return withObject(func(l *line, object gjson.Result) {
		if len(paths) == 0 {
			visitJSON(object, l.extractLabel)
		}
		for index, path := range paths {
			l.extractNamedLabel(parser.Paths[index].Name, formatJSONValue(object.Get(path)))
		}
	}), nil
}

func withObject(extract func(*line, gjson.Result)) stage {
	return func(l *line) bool {
		if object, isValid := parseObject(l.text); isValid {
			extract(l, object)
		} else {
			l.setError("JSONParserErr", "the line is not a JSON object")
		}
		return true
	}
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

func isSpace(character rune) bool { return character <= ' ' }

func cutAtSpace(text string) (token, remaining string) {
	if end := strings.IndexFunc(text, isSpace); end >= 0 {
		return text[:end], text[end:]
	}
	return text, ""
}

var apostropheUnescaper = strings.NewReplacer(`\\`, `\\`, `\'`, `'`)

// cutQuoted returns the value of the double-quoted string that text starts with.
func cutQuoted(text string) (value, remaining string, isValid bool) {
	for index := 1; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '"':
			value, err := strconv.Unquote(text[:index+1])
			// Go's syntax lacks JSON's \/ and surrogate pairs, and both lack \'.
			if err != nil && json.Unmarshal([]byte(apostropheUnescaper.Replace(text[:index+1])), &value) != nil {
				value = text[1:index]
			}
			return value, text[index+1:], true
		}
	}
	return "", "", false
}

// visitLogfmt calls visit with each key and value. It skips a malformed pair, or stops at it if isStrict.
func visitLogfmt(text string, isStrict bool, visit func(key, value string)) (isValid bool) {
	isValid = true
	for fieldCount := 0; fieldCount < maxParsedFields && (isValid || !isStrict); fieldCount++ {
		text = strings.TrimLeftFunc(text, isSpace)
		if text == "" {
			break
		}
		token, remaining := cutAtSpace(text)
		key, value, _ := strings.Cut(token, "=")
		isPairValid := key != "" && !strings.Contains(key, `"`)
		if isPairValid && strings.HasPrefix(value, `"`) {
			value, remaining, isPairValid = cutQuoted(text[len(key)+1:])
		}
		text, isValid = remaining, isValid && isPairValid
		if isPairValid {
			visit(key, value)
		}
	}
	return isValid
}

func compileLogfmtParser(parser *syntax.LogfmtParser) stage {
	return func(l *line) bool {
		isValid := visitLogfmt(l.text, parser.IsStrict, func(key, value string) {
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
