package comparison

import (
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/query"
)

const (
	// A filter has an excerpt of about excerptBytes in place of a text of over maxValueBytes, if that is unambiguous.
	maxValueBytes = 1024
	excerptBytes  = 256
)

// collectLiterals returns the values of the equality filters that match the value of a group. A map has none.
func collectLiterals(groupValue any) map[any]struct{} {
	literals := map[any]struct{}{}
	switch typed := groupValue.(type) {
	case nil:
	case json.RawMessage:
		addElements(literals, gjson.ParseBytes(typed))
	case float64:
		literals[convertFloat(typed)] = struct{}{}
	default:
		literals[groupValue] = struct{}{}
	}
	return literals
}

// addElements adds value to literals if it is a scalar, and its scalars at any depth if it is an array.
func addElements(literals map[any]struct{}, value gjson.Result) {
	if value.IsArray() {
		for _, element := range value.Array() {
			addElements(literals, element)
		}
	} else if integer, err := strconv.ParseInt(value.Raw, 10, 64); err == nil {
		literals[integer] = struct{}{}
	} else if value.Type != gjson.Null && !value.IsObject() {
		literals[value.Value()] = struct{}{}
	}
}

// convertFloat returns number or, unless it is finite, the string that stands for it in a filter.
func convertFloat(number float64) any {
	switch {
	case math.IsNaN(number):
		return "NaN"
	case math.IsInf(number, 1):
		return "Infinity"
	case math.IsInf(number, -1):
		return "-Infinity"
	default:
		return number
	}
}

// buildTextFilter returns a filter that JSON can express, and that matches text among the keys of countsByValue.
func buildTextFilter(field, text string, countsByValue map[any]counts) query.Filter {
	filter, pattern := query.Filter{Field: field, Op: query.OpEqual}, "^%s$"
	if excerpt := findExcerpt(text, countsByValue); excerpt != "" {
		text, filter.Op, pattern = excerpt, query.OpContains, "%s"
	}
	if filter.Value = text; !utf8.ValidString(text) {
		// The conversion to runes replaces each invalid byte by U+FFFD, as a regular expression does in its input.
		filter.Op, filter.Value = query.OpRegex, fmt.Sprintf(pattern, regexp.QuoteMeta(string([]rune(text))))
	}
	return filter
}

// findExcerpt returns a part of a long text that no other key of countsByValue contains, or "". It tries the part
// around the end of the longest prefix that text shares with another key.
func findExcerpt(text string, countsByValue map[any]counts) string {
	if len(text) <= maxValueBytes {
		return ""
	}
	var others []string
	prefixLength := 0
	for value := range countsByValue {
		if other, isText := value.(string); isText && other != text {
			length := 0
			for length < min(len(text), len(other)) && text[length] == other[length] {
				length++
			}
			others, prefixLength = append(others, other), max(prefixLength, length)
		}
	}
	alignOffset := func(offset int) int {
		for offset < len(text) && !utf8.RuneStart(text[offset]) {
			offset++
		}
		return min(offset, len(text))
	}
	start := alignOffset(max(prefixLength-excerptBytes/2, 0))
	excerpt := text[start:alignOffset(start+excerptBytes)]
	if slices.ContainsFunc(others, func(other string) bool { return strings.Contains(other, excerpt) }) {
		return ""
	}
	return excerpt
}
