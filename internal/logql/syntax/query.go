package syntax

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	maxQueryBytes   = 16 << 10
	maxNestingDepth = 64
	// MaxRange keeps every sum of a time, a range and an offset within int64.
	MaxRange = 10 * 365 * 24 * time.Hour
)

// signature is what a range function accepts.
type signature struct{ acceptsLines, acceptsUnwrap, acceptsGrouping bool }

var (
	lineFunction   = signature{acceptsLines: true}
	sampleFunction = signature{acceptsUnwrap: true, acceptsGrouping: true}
	rangeFunctions = map[string]signature{
		"count_over_time": lineFunction, "bytes_over_time": lineFunction, "bytes_rate": lineFunction,
		"rate": {true, true, false}, "absent_over_time": {true, true, false}, "sum_over_time": {acceptsUnwrap: true},
		"avg_over_time": sampleFunction, "min_over_time": sampleFunction, "max_over_time": sampleFunction,
		"first_over_time": sampleFunction, "last_over_time": sampleFunction, "quantile_over_time": sampleFunction,
		"stddev_over_time": sampleFunction, "stdvar_over_time": sampleFunction,
	}
	// vectorKeywords are the other words that can precede a parenthesis.
	vectorKeywords = strings.Fields(
		`sum avg min max count stddev stdvar topk bottomk sort sort_desc vector label_replace
		by without on ignoring group_left group_right bool and or unless`)
)

// parseAll calls read, which must consume all of text.
func parseAll[Result any](text string, read func(*scanner) Result) (Result, error) {
	s := &scanner{text: text}
	if len(text) > maxQueryBytes {
		s.fail("the query has %d bytes; the limit is %d", len(text), maxQueryBytes)
	}
	result := read(s)
	if s.peek() != "" {
		s.failExpecting("the end")
	}
	return result, s.err
}

// ParseSelector parses a stream selector without a pipeline.
func ParseSelector(text string) ([]*labels.Matcher, error) {
	return parseAll(text, (*scanner).readSelector)
}

// ParseRangeAggregation parses RangeAggregation.Text.
func ParseRangeAggregation(text string) (*RangeAggregation, error) {
	return parseAll(text, (*scanner).readRangeAggregation)
}

// Parse parses a log query or a metric query. Errors are CodeInvalidArgument.
func Parse(text string) (*Query, error) {
	return parseAll(text, func(s *scanner) *Query {
		if !s.isLogQueryNext() {
			return s.readMetricQuery()
		}
		query := s.readLogQuery(0)
		if findUnwrap(query.Stages) >= 0 {
			s.fail("unwrap is valid only in a range aggregation such as sum_over_time")
		}
		return &Query{Log: &query}
	})
}

func (s *scanner) isLogQueryNext() bool {
	lookahead := *s
	for symbol := "("; symbol == "("; {
		symbol = lookahead.accept("(", "{")
		if symbol == "{" {
			return true
		}
	}
	return false
}

func (s *scanner) readLogQuery(depth int) (query LogQuery) {
	if depth < maxNestingDepth && s.accept("(") != "" {
		query = s.readLogQuery(depth + 1)
		s.expect(")")
	} else {
		query.Matchers = s.readSelector()
	}
	query.Stages = append(query.Stages, s.readStages()...)
	query.RegexBytes = s.patterns.EstimateMemoryBytes()
	return query
}

// readMetricQuery copies the text except its range aggregations, whose replacements have the same length, so that the
// positions in the errors of the PromQL parser stay right.
func (s *scanner) readMetricQuery() *Query {
	query := &Query{Ranges: map[string]*RangeAggregation{}}
	var promQL strings.Builder
	if s.peek() == "" {
		s.failExpecting("a query")
	}
	labelListEnd := 0
	for s.peek() != "" {
		start, word := s.position, s.peekIdentifier()
		promQL.WriteString(strings.Repeat(" ", start-promQL.Len()))
		_, isRangeFunction := rangeFunctions[word]
		switch {
		case start < labelListEnd && word != "":
			s.readName()
		case isRangeFunction:
			name := fmt.Sprintf("range%d", len(query.Ranges))
			query.Ranges[name] = s.readRangeAggregation()
			promQL.WriteString(name)
			continue
		case word != "":
			if !slices.Contains(vectorKeywords, strings.ToLower(word)) {
				s.fail("function or keyword=%s is not supported", word)
			} else if s.readName(); isLabelListKeyword(word) && strings.HasPrefix(s.peek(), "(") {
				labelListEnd = s.position + strings.IndexByte(s.peek(), ')')
			}
		case s.isStringNext():
			s.readString()
		case quantityPattern.MatchString(s.peek()):
			s.readQuantity()
		case strings.ContainsRune("{[@", rune(s.text[start])):
			s.fail("%q is valid only in a range aggregation such as count_over_time({...}[5m])", s.text[start])
		default:
			s.position++
		}
		promQL.WriteString(s.text[start:s.position])
	}
	query.PromQL = promQL.String()
	return query
}

func isLabelListKeyword(word string) bool {
	return slices.Contains([]string{"by", "without", "on", "ignoring", "group_left", "group_right"},
		strings.ToLower(word))
}

func findUnwrap(stages []Stage) int {
	return slices.IndexFunc(stages, func(stage Stage) bool { _, isUnwrap := stage.(*Unwrap); return isUnwrap })
}

// HasUnwrap reports whether the values of the lines come from a label.
func (r *RangeAggregation) HasUnwrap() bool { return findUnwrap(r.Log.Stages) >= 0 }

func (s *scanner) readRangeAggregation() *RangeAggregation {
	start := s.position
	result := &RangeAggregation{Function: s.readName()}
	if s.expect("("); result.Function == "quantile_over_time" {
		var unit Unit
		result.Quantile, unit = s.readQuantity()
		if unit != UnitNone || !(result.Quantile >= 0 && result.Quantile <= 1) {
			s.fail("quantile=%v is outside [0, 1]", result.Quantile)
		}
		s.expect(",")
	}
	result.Log = s.readLogQuery(0)
	s.expect("[")
	result.Range = s.readDuration()
	if s.expect("]"); s.acceptKeyword("offset") {
		result.Offset = s.readDuration()
	}
	result.Log.Stages = append(result.Log.Stages, s.readStages()...)
	result.Log.RegexBytes = s.patterns.EstimateMemoryBytes()
	s.expect(")")
	if isWithout := s.acceptKeyword("without"); isWithout || s.acceptKeyword("by") {
		result.Grouping = &Grouping{IsWithout: isWithout}
		for s.expect("("); s.err == nil && s.accept(")") == ""; s.accept(",") {
			result.Grouping.Names = append(result.Grouping.Names, s.readName())
		}
	}
	result.Text = s.text[start:s.position]
	s.validateRangeAggregation(result)
	return result
}

func (s *scanner) validateRangeAggregation(r *RangeAggregation) {
	functionSignature, unwrapIndex := rangeFunctions[r.Function], findUnwrap(r.Log.Stages)
	switch {
	case r.Range <= 0 || r.Range > MaxRange || r.Offset.Abs() > MaxRange:
		s.fail("range=%s must be positive, and it and offset=%s at most 10 years", r.Range, r.Offset)
	case unwrapIndex < 0 && !functionSignature.acceptsLines:
		s.fail("function=%s needs an unwrap stage", r.Function)
	case unwrapIndex >= 0 && !functionSignature.acceptsUnwrap:
		s.fail("function=%s does not take an unwrap stage", r.Function)
	case r.Grouping != nil && !functionSignature.acceptsGrouping:
		s.fail("function=%s does not take by or without; use sum by (...) (%[1]s(...))", r.Function)
	case unwrapIndex >= 0:
		for _, stage := range r.Log.Stages[unwrapIndex+1:] {
			if _, isFilter := stage.(*LabelFilter); !isFilter {
				s.fail("only label filters can follow unwrap")
			}
		}
	}
}
