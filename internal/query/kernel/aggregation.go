package kernel

import (
	"reflect"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/dfa"
	"github.com/epochstore/epochstore/internal/model"
)

// The functions of a Measure.
const (
	OpCount         = "count"
	OpSum           = "sum"
	OpMin           = "min"
	OpMax           = "max"
	OpAvg           = "avg"
	OpQuantile      = "quantile"
	OpCountDistinct = "count_distinct"
	OpIncrease      = "increase"
)

// MaxWildcardValues is the number of distinct values above which a wildcard group-by omits a field.
const MaxWildcardValues = 1000

// Measure is one aggregate function.
type Measure struct {
	Op         string
	Field      string
	Quantile   float64
	Conditions []Condition
}

// Grouping describes an aggregate query apart from its rows.
type Grouping struct {
	// GroupBy is a list of fields, or of the wildcards "attr.*" and "resource.*". A wildcard yields one group
	// for each value of each field that it covers.
	GroupBy   []string
	StepNanos int64 // Zero if there is no step.
	Measures  []Measure
}

// Aggregation is a compiled Grouping. It is safe for concurrent use.
type Aggregation struct {
	Grouping
	signal           model.Signal
	dimensions       []*field
	wildcardPrefixes []string
	measures         []compiledMeasure // Without those that differ from an earlier one only in their quantile.
	stateIndexes     []int             // The index in measures of each of Measures.
	kindCount        int
}

type compiledMeasure struct {
	Measure
	field      *field // Nil for a count of rows.
	predicates []*Predicate
	kindIndex  int // The position of the kind of its input after a key, or -1 for a count of all rows.
}

// CompileAggregation validates grouping.
func CompileAggregation(signal model.Signal, grouping Grouping) (*Aggregation, error) {
	a := &Aggregation{Grouping: grouping, signal: signal}
	for index, name := range grouping.GroupBy {
		if slices.Contains(grouping.GroupBy[:index], name) {
			return nil, model.Errorf(model.CodeInvalidArgument, "group_by has field=%q twice", name)
		}
		if IsWildcardField(name) {
			a.wildcardPrefixes = append(a.wildcardPrefixes, strings.TrimSuffix(name, "*"))
			continue
		}
		dimension, err := parseField(signal, name)
		if err != nil {
			return nil, err
		}
		a.dimensions = append(a.dimensions, dimension)
	}
	if a.IsWildcard() && (len(a.dimensions) > 0 || grouping.StepNanos > 0) {
		return nil, model.Errorf(model.CodeInvalidArgument,
			"group_by=%q has a wildcard, which excludes other fields and step", grouping.GroupBy)
	}
	for _, measure := range grouping.Measures {
		result, err := compileMeasure(signal, measure)
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(a.measures, func(other compiledMeasure) bool {
			other.Quantile = measure.Quantile
			return reflect.DeepEqual(other.Measure, measure)
		})
		if index < 0 {
			result.kindIndex = -1
			if result.field != nil || len(result.predicates) > 0 {
				result.kindIndex = a.kindCount
				a.kindCount++
			}
			index, a.measures = len(a.measures), append(a.measures, result)
		}
		a.stateIndexes = append(a.stateIndexes, index)
	}
	return a, nil
}

func compileMeasure(signal model.Signal, measure Measure) (result compiledMeasure, err error) {
	result.Measure = measure
	switch {
	case !slices.Contains([]string{OpCount, OpCountDistinct, OpSum, OpMin, OpMax, OpAvg, OpQuantile, OpIncrease},
		measure.Op):
		return result, model.Errorf(model.CodeInvalidArgument,
			"aggregate op=%q is not supported: expected count, count_distinct, sum, min, max, avg, quantile or increase",
			measure.Op)
	case measure.Field == "" && measure.Op != OpCount:
		return result, model.Errorf(model.CodeInvalidArgument, "aggregate op=%q needs a field", measure.Op)
	case !(measure.Quantile >= 0 && measure.Quantile <= 1):
		return result, model.Errorf(model.CodeInvalidArgument, "aggregate q=%v is outside [0, 1]", measure.Quantile)
	case measure.Field != "":
		result.field, err = parseField(signal, measure.Field)
		if err != nil {
			return result, err
		}
	}
	result.predicates, err = CompilePredicates(signal, measure.Conditions)
	return result, err
}

// CheckConditions enforces the limits on all conditions of one request, whose compilation cannot be interrupted.
// It returns the approximate memory of their regular expressions.
func CheckConditions(conditions []Condition) (regexBytes int64, err error) {
	const maxConditionCount, maxRegexCount = 4096, 512
	var patterns dfa.Budget
	regexCount := 0
	for _, condition := range conditions {
		if condition.Op != OpRegex || len(condition.Literals) == 0 {
			continue
		}
		if err := patterns.Add(string(condition.Literals[0].Bytes)); err != nil {
			return 0, model.Errorf(model.CodeInvalidArgument, "filter on field=%.200q: %v", condition.Field, err)
		}
		regexCount++
	}
	if len(conditions) > maxConditionCount || regexCount > maxRegexCount {
		return 0, model.Errorf(model.CodeInvalidArgument,
			"the filters have condition_count=%d and regex_count=%d in all; the limits are %d and %d",
			len(conditions), regexCount, maxConditionCount, maxRegexCount)
	}
	return patterns.EstimateMemoryBytes(), nil
}

// CompilePredicates calls CompilePredicate for each of conditions, which CheckConditions has accepted.
func CompilePredicates(signal model.Signal, conditions []Condition) (predicates []*Predicate, err error) {
	predicates = make([]*Predicate, len(conditions))
	for index, condition := range conditions {
		predicates[index], err = CompilePredicate(signal, condition)
		if err != nil {
			return nil, err
		}
	}
	return predicates, nil
}

// IsWildcardField reports whether an element of GroupBy is a wildcard.
func IsWildcardField(name string) bool {
	return name == block.AttributePrefix+"*" || name == resourcePrefix+"*"
}

// IsWildcard reports whether GroupBy lists wildcards.
func (a *Aggregation) IsWildcard() bool { return len(a.wildcardPrefixes) > 0 }

// ListColumns returns the names of the columns that Evaluator.Aggregate reads. A name that ends in "*" is a prefix.
func (a *Aggregation) ListColumns() (columns []string) {
	if a.StepNanos > 0 {
		columns = append(columns, block.ColumnTime)
	}
	for _, dimension := range a.dimensions {
		columns = dimension.appendColumns(columns)
	}
	for _, prefix := range a.wildcardPrefixes {
		if list, isEmbedded := findAttributeList(a.signal, prefix); isEmbedded {
			columns = append(columns, list.column)
		} else {
			columns = append(columns, prefix+"*")
		}
	}
	for _, measure := range a.measures {
		if measure.Op == OpIncrease {
			columns = append(columns, block.ColumnTime)
		}
		if measure.field != nil {
			columns = measure.field.appendColumns(columns)
		}
		for _, predicate := range measure.predicates {
			columns = predicate.AppendColumns(columns)
		}
	}
	return columns
}
