package query

import (
	"cmp"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

var operatorAliases = map[string]string{"==": OpEqual, "<>": OpNotEqual, "=~": OpRegex, "not_in": OpNotIn}

// TextFormPattern is a Filter's Value that sets kernel.Condition's MatchesTextForm.
type TextFormPattern string

func convertFilters(filters []Filter) ([]kernel.Condition, error) {
	if len(filters) > maxListLength {
		return nil, model.Errorf(model.CodeInvalidArgument,
			"filter has %d entries; the limit is %d", len(filters), maxListLength)
	}
	var conditions []kernel.Condition
	for _, filter := range filters {
		filter.Op = strings.ToLower(filter.Op)
		filter.Op = cmp.Or(operatorAliases[filter.Op], filter.Op)
		values, isList := filter.Value.([]any)
		if texts, isTextList := filter.Value.([]string); isTextList {
			isList = true
			for _, text := range texts {
				values = append(values, text)
			}
		}
		if isList != (filter.Op == OpIn || filter.Op == OpNotIn) {
			return nil, model.Errorf(model.CodeInvalidArgument,
				"filter on field=%q has op=%q and value=%v: \"in\" or \"not in\", and no other op, takes an array",
				filter.Field, filter.Op, filter.Value)
		}
		if !isList {
			values = []any{filter.Value}
		}
		if filter.Op == OpExists && filter.Value == nil {
			values[0] = true
		}
		condition := kernel.Condition{Field: filter.Field, Op: filter.Op}
		if pattern, isPattern := filter.Value.(TextFormPattern); isPattern {
			values[0], condition.MatchesTextForm = string(pattern), true
		}
		for _, value := range values {
			literal, ok := convertLiteral(value)
			if !ok {
				return nil, model.Errorf(model.CodeInvalidArgument,
					"filter on field=%q has value=%v, which is not a string, number, boolean or null", filter.Field,
					value)
			}
			condition.Literals = append(condition.Literals, literal)
		}
		conditions = appendCondition(conditions, condition)
		if len(conditions) > maxListLength {
			return nil, model.Errorf(model.CodeInvalidArgument,
				"filter has more than %d entries, counting each value of \"not in\"", maxListLength)
		}
	}
	return conditions, nil
}

// appendCondition expands OpNotIn to one OpNotEqual for each literal.
func appendCondition(conditions []kernel.Condition, condition kernel.Condition) []kernel.Condition {
	if condition.Op != OpNotIn {
		return append(conditions, condition)
	}
	for _, literal := range condition.Literals {
		conditions = append(conditions,
			kernel.Condition{Field: condition.Field, Op: OpNotEqual, Literals: []block.Value{literal}})
	}
	return conditions
}

func convertLiteral(value any) (literal block.Value, ok bool) {
	switch typedValue := value.(type) {
	case nil:
		return block.Value{Type: block.Nested}, true
	case string:
		return block.NewString(typedValue), true
	case bool:
		return block.NewBool(typedValue), true
	case int:
		return block.NewInt(int64(typedValue)), true
	case int64:
		return block.NewInt(typedValue), true
	case model.Time:
		return block.NewInt(int64(typedValue)), true
	case float64:
		return block.NewFloat(typedValue), true
	case json.Number:
		if integer, err := strconv.ParseInt(string(typedValue), 10, 64); err == nil {
			return block.NewInt(integer), true
		}
		float, err := typedValue.Float64()
		return block.NewFloat(float), err == nil
	default:
		return literal, false
	}
}

// resolveFilterTimes replaces the values of filters on time fields with their times. Offsets count from now.
func resolveFilterTimes(filters []Filter, now model.Time) error {
	for index, filter := range filters {
		if filter.Field != kernel.FieldTime && filter.Field != block.ColumnStartTime {
			continue
		}
		if err := resolveTimeValue(&filters[index].Value, now); err != nil {
			return model.Errorf(model.CodeInvalidArgument, "filter on field=%q has an invalid value: %v", filter.Field,
				err)
		}
	}
	return nil
}

func resolveTimeValue(value *any, now model.Time) (err error) {
	switch typedValue := (*value).(type) {
	case string:
		*value, err = model.ParseTimeAt(typedValue, now.UTC())
	case json.Number:
		*value, err = model.ParseTime(string(typedValue))
	case []any:
		for index := 0; index < len(typedValue) && err == nil; index++ {
			err = resolveTimeValue(&typedValue[index], now)
		}
	}
	return err
}
