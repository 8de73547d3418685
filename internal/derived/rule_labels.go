package derived

import (
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/ruler/rulefile"
)

// ListRuleLabels returns how the rules of tenant set their labels. A file that does not parse is not evaluated, and so
// has none.
func ListRuleLabels(files []catalog.RuleFile, tenant string, promQL parser.Parser) (rules []redact.RuleLabels) {
	for _, file := range files {
		if file.Tenant != tenant {
			continue
		}
		content, _ := zstd.DecodeTo(nil, file.Content)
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
	result, text := redact.RuleLabels{Name: rule.GetName()}, rule.Expr
	for name, value := range rule.Labels {
		if rule.Alert != "" && strings.Contains(value, "{{") {
			derivation := describeTemplate(name, value)
			derivation.IsAlertTemplate = true
			result.Derivations = append(result.Derivations, derivation)
		} else {
			result.FixedLabels = append(result.FixedLabels, name)
		}
	}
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
	if rule.LogQuery != nil {
		result.ReadsLogs, result.LogLabels = true, listResultLabels(expression)
		for _, aggregation := range rule.LogQuery.Ranges {
			for _, stage := range aggregation.Log.Stages {
				addStage(&result, stage)
			}
		}
	}
	return result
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
		if !strings.Contains(arguments[1], "$") {
			return append(derivations, redact.Derivation{Label: arguments[0]})
		}
		return append(derivations, redact.Derivation{Label: arguments[0], Sources: arguments[2:3]})
	case "label_join": // The destination, the separator and the sources.
		return append(derivations, redact.Derivation{Label: arguments[0], Sources: arguments[2:]})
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
