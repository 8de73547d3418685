package derived

import (
	"context"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
	"github.com/epochstore/epochstore/internal/ruler/templates"
	"github.com/epochstore/epochstore/internal/wire"
)

// ListRuleLabels returns how the rules of tenant set their labels. A file that does not parse is not evaluated, and so
// has none.
func ListRuleLabels(files []catalog.RuleFile, tenant string, promQL parser.Parser) (rules []redact.RuleLabels) {
	for _, file := range files {
		if file.Tenant != tenant {
			continue
		}
		content, _ := wire.Decompress(file.Content)
		groups, _ := rulefile.Parse(file.Name, content, file.Language, promQL)
		for _, group := range groups {
			for _, rule := range group.Rules {
				rules = append(rules, describeRule(rule, promQL))
			}
		}
	}
	return rules
}

func describeRule(rule *rulefile.Rule, promQL parser.Parser) redact.RuleLabels {
	result, text := redact.RuleLabels{Name: rule.GetName(), Text: rule.Expr}, rule.Expr
	if rule.LogQuery != nil {
		text = rule.LogQuery.PromQL
	}
	for _, selector := range rule.Selectors {
		if name := selector.GetRequiredValue("__name__"); selector.Log == nil {
			result.Inputs = append(result.Inputs, name)
			result.ReadsAnyRule = result.ReadsAnyRule || name == "" || name == "ALERTS" || name == "ALERTS_FOR_STATE"
		}
	}
	expression, _ := promQL.ParseExpr(text) // rulefile.Parse has accepted it.
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		if call, isCall := node.(*parser.Call); isCall {
			result.Derivations = appendCallDerivation(result.Derivations, call)
		}
		return nil
	})
	slices.Reverse(result.Derivations) // Inspect visits a call before its arguments.
	for _, name := range slices.Sorted(maps.Keys(rule.Labels)) {
		value := rule.Labels[name]
		if result.Text += "\n" + value; rule.Alert != "" && strings.Contains(value, "{{") {
			derivation := describeTemplate(name, value)
			derivation.IsAlertTemplate, derivation.Compute = true, compileAlertTemplate(rule.Alert, value)
			result.Derivations = append(result.Derivations, derivation)
		} else {
			result.FixedLabels = append(result.FixedLabels, name)
		}
	}
	if result.ResultLabels = listResultLabels(expression); rule.LogQuery != nil {
		addLogQueries(&result, rule.LogQuery)
	}
	return result
}

func addLogQueries(rule *redact.RuleLabels, query *syntax.Query) {
	rule.ReadsLogs = true
	for _, aggregation := range query.Ranges {
		for _, stage := range aggregation.Log.Stages {
			addStage(rule, stage)
		}
		rule.LogQueries = append(rule.LogQueries, func(ctx context.Context, rows *block.Block) (redact.LabelReader, error) {
			return logql.NewLabelReader(ctx, &aggregation.Log, rows)
		})
		rule.LogServices = append(rule.LogServices, rulefile.Selector{Matchers: aggregation.Log.Matchers}.GetRequiredValue("service_name"))
	}
	if slices.Contains(rule.LogServices, "") {
		rule.LogServices = nil
	}
}

// compileAlertTemplate returns redact.Derivation.Compute. Its queries have no result.
func compileAlertTemplate(alertName, text string) func(context.Context, map[string]string) string {
	template, _ := templates.Compile(alertName, text) // rulefile.Parse has accepted it.
	environment := &templates.Environment{
		ExternalURL: new(url.URL),
		RunQuery:    func(context.Context, string, time.Time) (promql.Vector, error) { return promql.Vector{}, nil },
	}
	return func(ctx context.Context, seriesLabels map[string]string) string {
		value, _ := template.Expand(ctx, environment, promql.Sample{Metric: labels.FromMap(seriesLabels)}) // An error yields no alert.
		return value
	}
}

// compileReplacement returns redact.Derivation.Compute for the arguments of label_replace.
func compileReplacement(destination, replacement, source, pattern string) func(context.Context, map[string]string) string {
	expression, err := regexp.Compile("^(?s:" + pattern + ")$")
	if err != nil { // Each evaluation fails.
		return nil
	}
	return func(_ context.Context, seriesLabels map[string]string) string {
		if match := expression.FindStringSubmatchIndex(seriesLabels[source]); match != nil {
			return string(expression.ExpandString(nil, replacement, seriesLabels[source], match))
		}
		return seriesLabels[destination]
	}
}

func appendCallDerivation(derivations []redact.Derivation, call *parser.Call) []redact.Derivation {
	var arguments []string
	for _, argument := range call.Args[min(len(call.Args), 1):] {
		parser.Inspect(argument, func(node parser.Node, _ []parser.Node) error { // It can be in parentheses.
			if literal, isString := node.(*parser.StringLiteral); isString {
				arguments = append(arguments, literal.Val)
			}
			return nil
		})
	}
	switch call.Func.Name {
	case "label_replace": // The destination, the replacement, the source and the regular expression.
		result := redact.Derivation{Label: arguments[0], Compute: compileReplacement(arguments[0], arguments[1], arguments[2], arguments[3])}
		if strings.Contains(arguments[1], "$") {
			result.Sources = arguments[2:3]
		}
		return append(derivations, result)
	case "label_join": // The destination, the separator and the sources.
		joinSources := func(_ context.Context, seriesLabels map[string]string) string {
			values := slices.Clone(arguments[2:])
			for index, source := range values {
				values[index] = seriesLabels[source]
			}
			return strings.Join(values, arguments[1])
		}
		return append(derivations, redact.Derivation{Label: arguments[0], Sources: arguments[2:], Compute: joinSources})
	default:
		return derivations
	}
}

// listResultLabels returns a superset of the labels of the result of expression, or nil if that can have any.
func listResultLabels(expression parser.Expr) []string {
	if expression.Type() != parser.ValueTypeVector && expression.Type() != parser.ValueTypeMatrix {
		return []string{}
	}
	switch typed := expression.(type) {
	case *parser.ParenExpr:
		return listResultLabels(typed.Expr)
	case *parser.BinaryExpr:
		if left, right := listResultLabels(typed.LHS), listResultLabels(typed.RHS); left != nil && right != nil {
			return append(left, right...)
		}
	case *parser.AggregateExpr:
		if typed.Without || typed.Param != nil { // topk keeps the labels of its input.
			return listResultLabels(typed.Expr)
		}
		return append([]string{}, typed.Grouping...)
	}
	return nil
}

const maxPathKeyCount = 8

var (
	keyExpression     = regexp.MustCompile(`[\w.-]+`)
	captureExpression = regexp.MustCompile(`<(\w+)>`)
	// unknownSourceExpression matches what lets a template read other text than the labels that it names.
	unknownSourceExpression = regexp.MustCompile(`(\$labels|\.Labels)\s*[^.\s"` + "`" + `]|\bquery\b|__line__|\s\.\s|\{\{\.\}\}`)
)

// listKeyPaths returns each run of keys in a JSON path, joined by '.'. The value of any of them contains that of the path.
func listKeyPaths(path string) (paths []string) {
	keys := strings.Split(strings.Join(keyExpression.FindAllString(path, -1), "."), ".")
	keys = slices.DeleteFunc(keys, func(key string) bool { return strings.Trim(key, "0123456789") == "" }) // Indexes.
	for start := range keys {
		for end := start + 1; end <= min(len(keys), start+maxPathKeyCount); end++ {
			paths = append(paths, strings.Join(keys[start:end], "."))
		}
	}
	return paths
}

func describeTemplate(label, template string) redact.Derivation {
	result := redact.Derivation{Label: label, HasUnknownSource: unknownSourceExpression.MatchString(template)}
	for _, word := range keyExpression.FindAllString(template, -1) {
		result.Sources = append(result.Sources, listKeyPaths(word)...)
	}
	return result
}

func addStage(rule *redact.RuleLabels, stage syntax.Stage) {
	addExtractions := func(assignments []syntax.Assignment) {
		rule.FlattensKeys = rule.FlattensKeys || len(assignments) == 0
		for _, assignment := range assignments {
			rule.Derivations = append(rule.Derivations, redact.Derivation{Label: assignment.Name, Sources: listKeyPaths(assignment.Value)})
		}
	}
	addCapture := func(name string) {
		rule.Derivations = append(rule.Derivations, redact.Derivation{Label: name, HasUnknownSource: true})
	}
	switch typed := stage.(type) {
	case *syntax.JSONParser:
		addExtractions(typed.Paths)
	case *syntax.LogfmtParser:
		addExtractions(typed.Keys)
	case *syntax.Unpack:
		rule.FlattensKeys = true
	case *syntax.RegexpParser:
		for _, name := range slices.DeleteFunc(slices.Clone(typed.Expression.SubexpNames()), func(name string) bool { return name == "" }) {
			addCapture(name)
		}
	case *syntax.PatternParser:
		for _, match := range captureExpression.FindAllStringSubmatch(typed.Pattern, -1) {
			addCapture(match[1])
		}
	case *syntax.LabelFormat:
		for _, assignment := range typed.Assignments {
			derivation := redact.Derivation{Label: assignment.Name, Sources: []string{assignment.Value}}
			if !assignment.IsName {
				derivation = describeTemplate(assignment.Name, assignment.Value)
			}
			rule.Derivations = append(rule.Derivations, derivation)
		}
	}
}
