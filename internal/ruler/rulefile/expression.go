package rulefile

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
)

// The languages of an expression.
const (
	PromQL = "promql"
	LogQL  = "logql"
)

// LookbackDelta is the age up to which an instant selector reads a sample.
const LookbackDelta = 5 * time.Minute

// Expression is what a rule reads.
type Expression struct {
	LogQuery      *syntax.Query // Nil for PromQL.
	Selectors     []Selector
	CreatesLabels bool // A label of the result can have a value that no input has.
}

// Selector selects series or log streams.
type Selector struct {
	Signal   model.Signal
	Matchers []*labels.Matcher
	Window   time.Duration    // How far before the evaluation time it can read.
	Log      *syntax.LogQuery // Nil for metrics.
	Range    time.Duration    // The sum of the ranges and offsets around it.
	// KeptLabels are those for whose value in an element of the result only the selected series with that value matter.
	KeptLabels OriginLabels
	Slope      Direction // In which the result changes when the selected values rise.

	valueSets []valueSet // Of Matchers.
}

// GetRequiredValue returns the value of an equality matcher of the label name, or "".
func (s Selector) GetRequiredValue(name string) string {
	index := slices.IndexFunc(s.Matchers, func(matcher *labels.Matcher) bool {
		return matcher.Name == name && matcher.Type == labels.MatchEqual
	})
	if index < 0 {
		return ""
	}
	return s.Matchers[index].Value
}

// IsExcludedBy reports whether selector, apart from the name, accepts no series that the recording rule r can produce.
func (r *Rule) IsExcludedBy(selector *Selector) bool {
	for index := range selector.valueSets {
		values := &selector.valueSets[index]
		if name := values.matcher.Name; name == "__name__" {
			continue
		} else if value, isFixed := r.Labels[name]; isFixed {
			if !values.matcher.Matches(value) {
				return true
			}
		} else if !r.CreatesLabels && !values.acceptsEmpty && !r.canSelectValue(values) {
			return true
		}
	}
	return false
}

// canSelectValue reports whether an input of r can have one of values. A log pipeline can add a label that a stream lacks.
func (r *Rule) canSelectValue(values *valueSet) bool {
	for index := range r.Selectors {
		if !slices.ContainsFunc(r.Selectors[index].valueSets, func(own valueSet) bool {
			return own.matcher.Name == values.matcher.Name && !own.acceptsEmpty && !own.canOverlap(values)
		}) {
			return true
		}
	}
	return false
}

// labelCreationPattern matches the operations that give a label another value than the selected series or streams have.
var labelCreationPattern = regexp.MustCompile(`(?i)label_(replace|join|format)|count_values|histogram_quantiles`)

func parsePromQL(text string, promQL parser.Parser) (result Expression, _ error) {
	parsed, err := promQL.ParseExpr(text)
	if err != nil {
		return result, err
	}
	if kind := parsed.Type(); kind != parser.ValueTypeVector && kind != parser.ValueTypeScalar {
		return result, fmt.Errorf("the result is a %s, but a rule needs an instant vector or a scalar", parser.DocumentedType(kind))
	}
	result.CreatesLabels = labelCreationPattern.MatchString(text)
	now := time.Now()
	startMillis, _ := promql.FindMinMaxTime(&parser.EvalStmt{Expr: parsed, Start: now, End: now, LookbackDelta: LookbackDelta})
	parser.Inspect(parsed, func(node parser.Node, ancestors []parser.Node) error {
		if selector, isSelector := node.(*parser.VectorSelector); isSelector {
			result.Selectors = append(result.Selectors, Selector{
				Signal: model.Metrics, Matchers: selector.LabelMatchers, Window: max(now.Sub(time.UnixMilli(startMillis)), 0),
				Range: max(selector.OriginalOffset+sumRanges(ancestors), 0), KeptLabels: findKeptLabels(node, ancestors),
				Slope: findSlope(node, ancestors), valueSets: buildValueSets(selector.LabelMatchers),
			})
		}
		return nil
	})
	return result, nil
}

func sumRanges(nodes []parser.Node) (total time.Duration) {
	for _, node := range nodes {
		switch typed := node.(type) {
		case *parser.MatrixSelector:
			total += typed.Range
		case *parser.SubqueryExpr:
			total += typed.Range + typed.OriginalOffset
		}
	}
	return total
}

// ParseLogQL parses text as a metric query of LogQL.
func ParseLogQL(text string, promQL parser.Parser) (Expression, error) {
	query, err := syntax.Parse(text)
	if err != nil {
		return Expression{}, err
	}
	if query.Log != nil {
		return Expression{}, errors.New("the result is log lines, but a rule needs a metric query such as count_over_time")
	}
	return describeLogQuery(query, labelCreationPattern.MatchString(text), promQL)
}

func describeLogQuery(query *syntax.Query, createsLabels bool, promQL parser.Parser) (Expression, error) {
	result := Expression{LogQuery: query, CreatesLabels: createsLabels}
	outer, err := parsePromQL(result.LogQuery.PromQL, promQL)
	for _, selector := range outer.Selectors {
		name := selector.GetRequiredValue("__name__")
		aggregation := result.LogQuery.Ranges[name]
		if aggregation == nil {
			return result, fmt.Errorf("%q is not a LogQL expression", name)
		}
		if result.CreatesLabels || aggregation.Function == "absent_over_time" {
			selector.KeptLabels = 0
		}
		result.Selectors = append(result.Selectors, Selector{
			KeptLabels: selector.KeptLabels, Signal: model.Logs, Matchers: aggregation.Log.Matchers, Window: aggregation.Range + aggregation.Offset, Log: &aggregation.Log,
			Range: aggregation.Range + aggregation.Offset, valueSets: buildValueSets(aggregation.Log.Matchers),
		})
	}
	return result, err
}

// ParseExpression parses text as PromQL, or else as LogQL.
func ParseExpression(text string, promQL parser.Parser) (Expression, error) {
	if result, err := parsePromQL(text, promQL); err == nil {
		return result, nil
	}
	return ParseLogQL(text, promQL)
}

var parsersByLanguage = map[string]func(string, parser.Parser) (Expression, error){PromQL: parsePromQL, LogQL: ParseLogQL}

// parseExpressions gives an expression that is valid in both languages, or in neither, that of the file's other rules.
func (p *fileParser) parseExpressions(language string, promQL parser.Parser) {
	undecided := p.rules
	if language == "" {
		undecided, language = p.detectLanguages(promQL)
	}
	for _, rule := range undecided {
		var err error
		if language != "" {
			rule.Expression, err = parsersByLanguage[language](rule.Expr, promQL)
		} else if _, promQLErr := parsePromQL(rule.Expr, promQL); promQLErr == nil {
			err = fmt.Errorf("the expression is valid PromQL and valid LogQL; set the language to %s or %s", PromQL, LogQL)
		} else {
			_, logQLErr := ParseLogQL(rule.Expr, promQL)
			err = fmt.Errorf("as PromQL: %w; as LogQL: %w", promQLErr, logQLErr)
		}
		if err != nil {
			p.addProblem(rule.line, "rule %q: %v", rule.GetName(), err)
		}
	}
}

// detectLanguages sets each Expression that has one meaning. fileLanguage is empty unless those have one language.
func (p *fileParser) detectLanguages(promQL parser.Parser) (undecided []*Rule, fileLanguage string) {
	isUsed := map[string]bool{}
	for _, rule := range p.rules {
		asPromQL, promQLErr := parsePromQL(rule.Expr, promQL)
		asLogQL, logQLErr := ParseLogQL(rule.Expr, promQL)
		switch {
		case promQLErr == nil && len(asPromQL.Selectors) == 0:
			rule.Expression = asPromQL
		case promQLErr == nil && logQLErr != nil:
			rule.Expression, isUsed[PromQL] = asPromQL, true
		case promQLErr != nil && logQLErr == nil:
			rule.Expression, isUsed[LogQL] = asLogQL, true
		default:
			undecided = append(undecided, rule)
		}
	}
	if len(isUsed) == 1 {
		fileLanguage = slices.Collect(maps.Keys(isUsed))[0]
	}
	return undecided, fileLanguage
}
