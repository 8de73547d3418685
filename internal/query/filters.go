package query

import (
	"cmp"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/semconv"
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
	entryCount := 0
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
			condition.Literals = append(condition.Literals, resolveEnumNumber(filter, literal))
		}
		if entryCount++; filter.Op == OpNotIn {
			condition.Op, entryCount = OpNotEqual, entryCount-1+len(values)
		}
		if entryCount > maxListLength {
			return nil, model.Errorf(model.CodeInvalidArgument,
				"filter has more than %d entries, counting each value of \"not in\"", maxListLength)
		}
		if filter.Op != OpNotIn || len(values) > 0 {
			conditions = append(conditions, condition)
		}
	}
	return conditions, nil
}

// resolveEnumNumber replaces OTLP's number or constant of a severity or temporality by the name that the field shows.
// It runs on the coordinator, so that nodes of every version accept the result.
func resolveEnumNumber(filter Filter, literal block.Value) block.Value {
	field := filter.Field
	const levelField, temporalityField = "severity", "temporality"
	if field != levelField && field != temporalityField || literal.Type == block.Nested {
		return literal
	}
	text := strings.ToLower(strings.TrimSpace(literal.String()))
	number, err := strconv.ParseInt(text, 10, 64)
	constant, isConstant := strings.CutPrefix(text, "severity_number_")
	level := semconv.GetLevel(number, nil)
	switch {
	case filter.Op == OpGreater && err == nil, filter.Op == OpLessOrEqual && err == nil,
		(filter.Op == OpGreaterOrEqual || filter.Op == OpLess) && number != level.GetNumber():
		return literal // The bound can divide a level, so the error names severity_number.
	case err == nil && number == 0, strings.HasSuffix(text, "_unspecified"):
		return block.Value{Type: block.Nested}
	case field == temporalityField && (number == 1 || number == 2):
		return block.NewString([]string{"delta", "cumulative"}[number-1])
	case field == levelField && isConstant:
		return block.NewString(strings.TrimRight(constant, "234"))
	case field == levelField && level != semconv.LevelUnknown:
		return block.NewString(level.String())
	default:
		return literal
	}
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
