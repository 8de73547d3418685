package textform

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/epochstore/epochstore/client"
)

const quotedPattern = `"(?:[^"\\]|\\.)*"|'[^']*'|` + "`[^`]*`" + `|“[^”]*”|‘[^’]*’`

var (
	// The groups are the field, a symbolic operator, a verbal operator and the value.
	filterPattern = regexp.MustCompile(
		`(?is)^([^\s=!<>~]+)(?:\s*([=!<>~]=|=~|!~|<>|=>|[=<>])|\s+((?:not\s+)?(?:in|exists)|contains|regex)\b)\s*(.*)$`)
	quotedValuePattern = regexp.MustCompile(`(?s)^(?:` + quotedPattern + `)$`)
	listElementPattern = regexp.MustCompile(`(?s)^\s*(` + quotedPattern + `|[^,]*?)\s*(?:,|$)`)
	conjunctionPattern = regexp.MustCompile(`(?i)(\s(and|or)\s|&&|\|\|)\s*[\w.]+(\s*[=!<>]|\s+(in|contains|exists)\b)`)
	// syntaxPattern finds what was probably not meant literally: a quote, an operator, a list or a wildcard.
	syntaxPattern = regexp.MustCompile("^[\"'`“‘=~(\\[]|\\s[\\w.]+[!<>]?=|^\\S*[,|]\\S*$|^\\*|^\\S*\\*$")
)

// ParseFilter parses one condition. The server interprets the values of intrinsic fields.
func ParseFilter(text string) (client.Filter, error) {
	groups := filterPattern.FindStringSubmatch(strings.TrimSpace(text))
	if groups == nil {
		return client.Filter{}, fmt.Errorf(
			"filter=%q is not of the form service=checkout, 'body contains text' or 'attr.key exists'", text)
	}
	operator := strings.ToLower(strings.Join(strings.Fields(cmp.Or(groups[2], groups[3])), " "))
	filter, err := buildFilter(groups[1], operator, groups[4])
	if err != nil {
		return filter, fmt.Errorf("filter=%q: %w", text, err)
	}
	return filter, nil
}

var errMissingValue = errors.New(`a value is missing; write "" for the empty string`)

func buildFilter(field, operator, operand string) (client.Filter, error) {
	filter := client.Filter{Field: field, Op: operator}
	text, isQuoted := removeQuotes(operand)
	if !isQuoted && conjunctionPattern.MatchString(operand) {
		return filter, errors.New("a filter has one condition; repeat --filter, use 'in', or quote the value")
	}
	if operand == "" && !strings.HasSuffix(operator, "exists") {
		return filter, errMissingValue
	}
	switch operator {
	case "exists", "not exists":
		if operand != "" {
			return filter, fmt.Errorf("%s takes no value", operator)
		}
		filter.Op, filter.Value = "exists", operator == "exists"
	case "contains":
		filter.Value = text
	case "=~", "regex":
		filter.Op, filter.Value = "regex", operand
		if isQuoted {
			filter.Value = trimOuterCharacters(operand) // The backslashes belong to the expression.
		}
	case "in", "not in":
		values, err := parseFilterList(field, operand)
		filter.Value = values
		return filter, err
	default:
		values, err := parseFilterValue(field, operand)
		if err != nil {
			return filter, err
		}
		filter.Value = values[0]
		listOperator := map[string]string{"=": "in", "==": "in", "!=": "not in", "<>": "not in"}[operator]
		if len(values) > 1 && listOperator != "" {
			filter.Op, filter.Value = listOperator, values
		}
	}
	return filter, nil
}

func trimOuterCharacters(text string) string {
	characters := []rune(text)
	return string(characters[1 : len(characters)-1])
}

// removeQuotes decodes JSON escapes only within double quotes.
func removeQuotes(text string) (content string, isQuoted bool) {
	if !quotedValuePattern.MatchString(text) {
		return text, false
	}
	if json.Unmarshal([]byte(text), &content) != nil {
		content = trimOuterCharacters(text)
	}
	return content, true
}

func parseFilterList(field, text string) (values []any, err error) {
	for _, brackets := range []string{"()", "[]", "{}"} {
		if strings.HasPrefix(text, brackets[:1]) && strings.HasSuffix(text, brackets[1:]) {
			text = strings.TrimSpace(trimOuterCharacters(text))
		}
	}
	for len(values) == 0 || text != "" {
		groups := listElementPattern.FindStringSubmatch(text)
		alternatives, err := parseFilterValue(field, groups[1])
		if err != nil {
			return nil, err
		}
		values, text = append(values, alternatives...), text[len(groups[0]):]
	}
	return values, nil
}

// parseFilterValue returns the values that text can stand for. Senders differ in whether an attribute such as a status
// code is a number or a string, so without quotes it is both.
func parseFilterValue(field, text string) ([]any, error) {
	if content, isQuoted := removeQuotes(text); isQuoted {
		return []any{content}, nil
	}
	switch {
	case text == "":
		return nil, errMissingValue
	case syntaxPattern.MatchString(text):
		return nil, fmt.Errorf("value=%q is ambiguous; quote it if it is literal, use 'in' for a list "+
			"and =~ for a pattern, or repeat --filter for another condition", text)
	case strings.Contains(field, ".") && text[0] != '{' && json.Unmarshal([]byte(text), new(any)) == nil:
		return []any{json.RawMessage(text), text}, nil
	case text == "null":
		return []any{nil}, nil
	default:
		return []any{text}, nil
	}
}
