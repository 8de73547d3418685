package logql

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/template"
	"text/template/parse"
	"time"

	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
)

// maxTemplateBytes bounds the output of a template and every intermediate value. Templates have no loops and no
// variables, so their time and memory are bounded too.
const maxTemplateBytes = 1 << 20

var (
	errTemplateTooLarge = fmt.Errorf("the result exceeds %d bytes", maxTemplateBytes)
	builtinFunctions    = strings.Fields("and or not eq ne lt le gt ge len")
	widthPattern        = regexp.MustCompile(`%[^a-zA-Z%]*([0-9]{4}|\*)`)
)

func toFloat(value any) float64 {
	number, _ := strconv.ParseFloat(fmt.Sprint(value), 64) // Text that is not a number counts as 0.
	return number
}

func toInt(value any) int64 {
	if integer, err := strconv.ParseInt(fmt.Sprint(value), 10, 64); err == nil {
		return integer
	}
	return int64(toFloat(value))
}

func newFold[Number int64 | float64](
	convert func(any) Number, combine func(a, b Number) Number,
) func(any, ...any) Number {
	return func(first any, others ...any) Number {
		result := convert(first)
		for _, other := range others {
			result = combine(result, convert(other))
		}
		return result
	}
}

func selectDefault(fallback, value any) any {
	if value == nil || reflect.ValueOf(value).IsZero() {
		return fallback
	}
	return value
}

// limitGrowth calls compute unless its result could exceed maxTemplateBytes.
func limitGrowth(maxResultBytes int, compute func() string) (string, error) {
	if maxResultBytes > maxTemplateBytes {
		return "", errTemplateTooLarge
	}
	return compute(), nil
}

func replaceText(text, old, replacement string, count int) (string, error) {
	return limitGrowth(len(text)+strings.Count(text, old)*len(replacement), func() string {
		return strings.Replace(text, old, replacement, count)
	})
}

func formatValues(format string, values ...any) (string, error) {
	const maxWidth = 1000
	if widthPattern.MatchString(format) {
		return "", errors.New("a width or precision exceeds 999")
	}
	return limitGrowth(len(format)+strings.Count(format, "%")*(len(fmt.Sprint(values...))+maxWidth), func() string {
		return fmt.Sprintf(format, values...)
	})
}

func sliceText(start, end int, text string) string {
	if end < 0 || end > len(text) {
		end = len(text)
	}
	return text[min(max(start, 0), end):end]
}

func alignText(width int, text string, isLeft bool) (string, error) {
	if width < 0 {
		return text, nil
	}
	return limitGrowth(width, func() string {
		characters := []rune(text)
		count := min(width, len(characters))
		padding := strings.Repeat(" ", width-count)
		if isLeft {
			return string(characters[:count]) + padding
		}
		return padding + string(characters[len(characters)-count:])
	})
}

// templateFunctions are all pure. A function's last argument is the one that a pipe supplies, except for those
// that are named like Go's.
var templateFunctions = template.FuncMap{
	"lower": strings.ToLower, "upper": strings.ToUpper, "trim": strings.TrimSpace,
	"ToLower": strings.ToLower, "ToUpper": strings.ToUpper, "TrimSpace": strings.TrimSpace, "Trim": strings.Trim,
	"TrimLeft": strings.TrimLeft, "TrimRight": strings.TrimRight, "TrimPrefix": strings.TrimPrefix,
	"TrimSuffix": strings.TrimSuffix,
	"Replace":    replaceText, "printf": formatValues, "substr": sliceText, "urldecode": url.QueryUnescape,
	"replace": func(old, replacement, text string) (string, error) {
		return replaceText(text, old, replacement, -1)
	},
	"trimAll":    func(characters, text string) string { return strings.Trim(text, characters) },
	"trimPrefix": func(prefix, text string) string { return strings.TrimPrefix(text, prefix) },
	"trimSuffix": func(suffix, text string) string { return strings.TrimSuffix(text, suffix) },
	"contains":   func(part, text string) bool { return strings.Contains(text, part) },
	"hasPrefix":  func(prefix, text string) bool { return strings.HasPrefix(text, prefix) },
	"hasSuffix":  func(suffix, text string) bool { return strings.HasSuffix(text, suffix) },
	"default":    selectDefault,
	"alignLeft":  func(width int, text string) (string, error) { return alignText(width, text, true) },
	"alignRight": func(width int, text string) (string, error) { return alignText(width, text, false) },
	"trunc": func(length int, text string) string {
		if length < 0 {
			return sliceText(len(text)+length, -1, text)
		}
		return sliceText(0, length, text)
	},
	"urlencode": func(text string) (string, error) {
		return limitGrowth(len(text), func() string { return url.QueryEscape(text) })
	},
	"b64enc": func(text string) (string, error) {
		return limitGrowth(len(text), func() string { return base64.StdEncoding.EncodeToString([]byte(text)) })
	},
	"b64dec": func(text string) (string, error) { // The padding is optional.
		decodedBytes, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "=\r\n"))
		return string(decodedBytes), err
	},

	"int": func(value any) int { return int(toInt(value)) }, "float64": toFloat,
	"duration": syntax.UnitSeconds.Parse, "duration_seconds": syntax.UnitSeconds.Parse, "bytes": syntax.UnitBytes.Parse,
	"add":  newFold(toInt, func(a, b int64) int64 { return a + b }),
	"addf": newFold(toFloat, func(a, b float64) float64 { return a + b }),
	"sub":  newFold(toInt, func(a, b int64) int64 { return a - b }),
	"subf": newFold(toFloat, func(a, b float64) float64 { return a - b }),
	"mul":  newFold(toInt, func(a, b int64) int64 { return a * b }),
	"mulf": newFold(toFloat, func(a, b float64) float64 { return a * b }),
	"div":  newFold(toInt, func(a, b int64) int64 { return a / b }),
	"divf": newFold(toFloat, func(a, b float64) float64 { return a / b }),
	// text/template turns a division by zero into an error.
	"mod": newFold(toInt, func(a, b int64) int64 { return a % b }),

	"unixEpoch":       func(value time.Time) string { return strconv.FormatInt(value.Unix(), 10) },
	"unixEpochMillis": func(value time.Time) string { return strconv.FormatInt(value.UnixMilli(), 10) },
	"unixEpochNanos":  func(value time.Time) string { return strconv.FormatInt(value.UnixNano(), 10) },
	"date": func(layout string, value time.Time) (string, error) {
		return limitGrowth(len(layout), func() string { return value.Format(layout) })
	},
}

type limitedRegexp struct {
	*regexp.Regexp
	textLimit
}

// lineTemplate is not safe for concurrent use.
type lineTemplate struct {
	template    *template.Template
	current     *line
	output      []byte
	expressions map[string]limitedRegexp
}

func compileTemplate(text string, fieldDemand *demand) (*lineTemplate, error) {
	t := &lineTemplate{expressions: map[string]limitedRegexp{}}
	functions := template.FuncMap{
		"__line__":      func() string { return t.current.text },
		"__timestamp__": func() time.Time { return time.Unix(0, t.current.timeNanos).UTC() },

		"regexReplaceAll":        t.newReplacer((*regexp.Regexp).ReplaceAllString),
		"regexReplaceAllLiteral": t.newReplacer((*regexp.Regexp).ReplaceAllLiteralString),
	}
	maps.Copy(functions, templateFunctions)
	var err error
	t.template, err = template.New("").Option("missingkey=zero").Funcs(functions).Parse(text)
	if err == nil {
		err = checkTemplateNode(t.template.Root, functions, fieldDemand)
	}
	if err != nil {
		return nil, model.Errorf(model.CodeInvalidArgument, "template=%.200q is invalid or not supported: %v",
			text, err)
	}
	return t, nil
}

// checkTemplateNode refuses what is unbounded, and adds what node reads to fieldDemand.
func checkTemplateNode(node parse.Node, functions template.FuncMap, fieldDemand *demand) error {
	var children []parse.Node
	switch typedNode := node.(type) {
	case *parse.ListNode:
		if typedNode != nil {
			children = typedNode.Nodes
		}
	case *parse.ActionNode:
		children = append(children, typedNode.Pipe)
	case *parse.IfNode:
		children = append(children, typedNode.Pipe, typedNode.List, typedNode.ElseList)
	case *parse.PipeNode:
		if len(typedNode.Decl) > 0 {
			return errors.New("variables are not supported")
		}
		for _, command := range typedNode.Cmds {
			children = append(children, command.Args...)
		}
	case *parse.FieldNode:
		fieldDemand.addNames(typedNode.Ident[0])
	case *parse.IdentifierNode:
		fieldDemand.needsText = fieldDemand.needsText || typedNode.Ident == "__line__"
		fieldDemand.needsTime = fieldDemand.needsTime || typedNode.Ident == "__timestamp__"
		if functions[typedNode.Ident] == nil && !slices.Contains(builtinFunctions, typedNode.Ident) {
			return fmt.Errorf("function=%s is not supported", typedNode.Ident)
		}
	case *parse.TextNode, *parse.StringNode, *parse.NumberNode, *parse.BoolNode, *parse.CommentNode:
	default:
		return fmt.Errorf("%.40q is not supported", node)
	}
	for _, child := range children {
		if err := checkTemplateNode(child, functions, fieldDemand); err != nil {
			return err
		}
	}
	return nil
}

func (t *lineTemplate) newReplacer(
	replace func(*regexp.Regexp, string, string) string,
) func(string, string, string) (string, error) {
	const maxCachedExpressions = 16
	return func(source, text, replacement string) (string, error) {
		expression := t.expressions[source]
		if expression.Regexp == nil {
			var err error
			expression.textLimit, err = computeTextLimit(source)
			if err == nil {
				expression.Regexp, err = regexp.Compile(source)
			}
			if err != nil {
				return "", err
			}
			if len(t.expressions) < maxCachedExpressions {
				t.expressions[source] = expression
			}
		}
		expression.checkText(text)
		maxResultBytes := len(text)*(1+strings.Count(replacement, "$")) +
			len(expression.FindAllStringIndex(text, maxTemplateBytes))*len(replacement)
		return limitGrowth(maxResultBytes, func() string { return replace(expression.Regexp, text, replacement) })
	}
}

// Write implements io.Writer.
func (t *lineTemplate) Write(data []byte) (int, error) {
	if len(t.output)+len(data) > maxTemplateBytes {
		return 0, errTemplateTooLarge
	}
	t.output = append(t.output, data...)
	return len(data), nil
}

// collectValues replaces the contents of values with the labels of l, and returns it.
func collectValues(values map[string]string, l *line) map[string]string {
	clear(values)
	for _, label := range l.labels {
		values[label.Name] = label.Value
	}
	return values
}

// render reads labels from values. It sets the error of l if it fails.
func (t *lineTemplate) render(l *line, values map[string]string) (result string, isValid bool) {
	t.current, t.output = l, t.output[:0]
	if err := t.template.Execute(t, values); err != nil {
		l.setError("TemplateFormatErr", err.Error())
		return "", false
	}
	return string(t.output), true
}
