// Package syntax parses LogQL, as its public documentation describes it.
//
// Everything around the range aggregations of a metric query is also PromQL, so Prometheus's parser reads that part.
package syntax

import (
	"regexp"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// Query is a log query or a metric query.
type Query struct {
	Log *LogQuery // Nil for a metric query.

	// PromQL is the metric query with the selector of a metric name in place of each of Ranges.
	PromQL string
	Ranges map[string]*RangeAggregation // By that name.
}

// LogQuery is a stream selector and a pipeline.
type LogQuery struct {
	Matchers []*labels.Matcher
	Stages   []Stage
	// RegexBytes is the memory of the regular expressions of the parsed text, up to the end of this query.
	RegexBytes int64
}

// Grouping selects the labels of result series.
type Grouping struct {
	Names     []string
	IsWithout bool
}

// RangeAggregation computes a value from the lines in the Range before each step.
type RangeAggregation struct {
	Text     string // The source, for ParseRangeAggregation.
	Function string
	Quantile float64
	Log      LogQuery // The last stages can be an Unwrap and LabelFilters.
	Range    time.Duration
	Offset   time.Duration
	Grouping *Grouping // Optional.
}

// Stage is a pointer to one of the following types.
type Stage any

// LineFilterKind is how a LineFilter interprets its values.
type LineFilterKind uint8

// The kinds of line filter.
const (
	LineContains LineFilterKind = iota // |= and !=
	LineRegexp                         // |~ and !~
	LinePattern                        // |> and !>
)

// LineFilter keeps the lines that match any of Values, or if IsNegated those that match none.
type LineFilter struct {
	Kind      LineFilterKind
	IsNegated bool
	Values    []string
}

// Assignment is name="value", or name=value if IsName.
type Assignment struct {
	Name   string
	Value  string
	IsName bool
}

// JSONParser extracts the given paths, or all fields that are not in an array.
type JSONParser struct {
	Paths         []Assignment
	HasRulesOf060 bool // A path finds nothing in a line that is an array.
}

// LogfmtParser extracts the given keys, or all.
type LogfmtParser struct {
	Keys                 []Assignment
	IsStrict, KeepsEmpty bool
	HasRulesOf060        bool // A value with a control character keeps its escapes.
}

// RegexpParser extracts named groups.
type RegexpParser struct{ Expression *regexp.Regexp }

// PatternParser extracts the captures of a pattern such as "<method> <_>".
type PatternParser struct{ Pattern string }

// Unpack extracts the labels and the line that a sender packed into one JSON object.
type Unpack struct{}

// Decolorize removes ANSI color sequences.
type Decolorize struct{}

// LineFormat replaces the line with the result of a template.
type LineFormat struct{ Template string }

// LabelFormat renames labels, or sets them to the results of templates.
type LabelFormat struct{ Assignments []Assignment }

// LabelSelection is drop or keep. A name without a condition has a matcher that accepts every value.
type LabelSelection struct {
	IsKeep   bool
	Matchers []*labels.Matcher
}

// Unit is the text form of a number.
type Unit uint8

// The units.
const (
	UnitNone Unit = iota
	UnitSeconds
	UnitBytes
)

// Unwrap makes a label the value of the line.
type Unwrap struct {
	Name string
	Unit Unit
}

// LabelFilter is a string Matcher, a numeric comparison, or the "and" or "or" of Operands.
type LabelFilter struct {
	Matcher *labels.Matcher

	Operator string // A comparison, "and" or "or".
	Operands []*LabelFilter
	Name     string
	Number   float64
	Unit     Unit
}
