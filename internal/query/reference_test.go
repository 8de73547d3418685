package query

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// This file generates rows and requests, and evaluates requests one row at a time without the engine's code.

const testSpanNanos = int64(8 * time.Minute)

func pickOne[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func generateTraceID(random *rand.Rand) []byte { return fmt.Appendf(nil, "%016d", random.IntN(40)) }

// generateRows returns rows near startNanos, with many equal times and some identical rows.
func generateRows(random *rand.Rand, signal model.Signal, startNanos int64) []blocktest.Row {
	var rows []blocktest.Row
	for range 1 + random.IntN(pickOne(random, 10, 200)) {
		if len(rows) > 0 && random.IntN(8) == 0 {
			rows = append(rows, rows[len(rows)-1])
			continue
		}
		row := blocktest.Row{
			"time": startNanos + int64(random.IntN(90))*second, "service": pickOne(random, "a", "b", "c"),
			"host": pickOne(random, "h1", "h2"), "source": pickOne(random, "s1", "s2"),
		}
		value := pickOne[any](random, nil, random.IntN(5), float64(random.IntN(10))/2, "3", random.NormFloat64()*1e6,
			[]any{3, random.IntN(5)})
		if value != nil {
			row["attr.n"] = value
		}
		switch signal {
		case model.Logs:
			row["body"] = fmt.Sprintf("%s order %d", pickOne(random, "paid", "refused"), 1_000_000_000+random.IntN(50))
			row["trace_id"], row["ordinal"] = generateTraceID(random), random.IntN(2)
		case model.Traces:
			row["status"] = random.IntN(3)
			row["name"], row["duration_ns"], row["trace_id"] = pickOne(random,
				"GET", "PUT"), random.IntN(1000), generateTraceID(random)
		default:
			row["name"], row["value"] = pickOne(random, "cpu", "memory"), random.Float64()
			switch random.IntN(12) {
			case 0:
				row["flags"], row["value"] = block.FlagNoRecordedValue, pickOne(random, 0, math.Inf(1))
			case 1: // It only carries an exemplar.
				delete(row, "value")
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func generateRequest(random *rand.Rand) Request {
	request := Request{
		Signal: pickOne(random, model.Signals[:]...), Order: pickOne(random, OrderAscending, OrderDescending),
		Start: model.Time(
			pickOne(random, math.MinInt64, random.Int64N(testSpanNanos/2/second)*second, 2*int64(time.Minute))),
		End: model.Time(
			pickOne(random, math.MaxInt64, testSpanNanos/2+random.Int64N(testSpanNanos/2), 6*int64(time.Minute))),
	}
	filters := []Filter{
		{Field: "service", Op: OpEqual, Value: pickOne(random, "a", "b")},
		{Field: "service", Op: OpIn, Value: []any{"a", "c"}},
		{Field: "host", Op: OpNotEqual, Value: "h1"},
		{Field: "attr.n", Op: pickOne(random, OpEqual, OpNotEqual, OpLess, OpGreaterOrEqual), Value: 3},
		{Field: "attr.n", Op: OpNotIn, Value: []any{3, 4, "3", "4"}},
	}
	if request.Signal != model.Metrics {
		filters = append(filters, Filter{
			Field: "trace_id", Op: OpEqual, Value: fmt.Sprintf("%x", generateTraceID(random)),
		},
			Filter{Field: "trace_id", Op: OpIn, Value: []any{
				fmt.Sprintf("%x", generateTraceID(random)), fmt.Sprintf("%x", generateTraceID(random)),
			}})
	}
	switch request.Signal {
	case model.Logs:
		filters = append(filters,
			Filter{Field: "body", Op: OpContains, Value: pickOne(random, "paid", " 1000000007", "d order 100000001")},
			Filter{
				Field: "body", Op: OpRegex, Value: `^refused order \d+7$`,
			})
	case model.Traces:
		filters = append(filters, Filter{Field: "duration_ns", Op: OpGreaterOrEqual, Value: pickOne(random, 500, 995)})
	default:
		filters = append(filters, Filter{Field: "value", Op: pickOne(random, OpLess, OpNotEqual), Value: 0.5},
			Filter{Field: "value", Op: OpGreaterOrEqual, Value: 0})
	}
	for range random.IntN(3) {
		request.Filter = append(request.Filter, pickOne(random, filters...))
	}
	if random.IntN(2) == 0 {
		request.GroupBy = pickOne(random, nil, []string{"service"}, []string{"host", "service"})
		request.Step = pickOne(random, "", "45s", "2m")
		request.Aggregates = []Aggregate{
			{Op: OpCount}, {Op: OpSum, Field: "attr.n"}, {Op: OpMax, Field: "attr.n"},
			{Op: OpCount, Filter: []Filter{pickOne(random, filters...)}},
			{Op: OpCountDistinct, Field: "host"}, {Op: OpQuantile, Field: "attr.n", Q: new(0.9)},
		}
		request.OrderBy = pickOne(random, nil, nil, new(random.IntN(5)))
	}
	return request
}

func getReferenceNumber(value any) (float64, bool) {
	if integer, isInteger := value.(int); isInteger {
		return float64(integer), true
	}
	float, isFloat := value.(float64)
	return float, isFloat
}

func matchReference(row blocktest.Row, filters []Filter) bool {
	return !slices.ContainsFunc(filters, func(filter Filter) bool {
		if filter.Field == "value" && row["flags"] != nil {
			return !matchReferenceValue(nil, filter)
		}
		return !matchReferenceValue(row[filter.Field], filter)
	})
}

func matchReferenceValue(value any, filter Filter) bool {
	switch typedValue := value.(type) {
	case []any:
		return slices.ContainsFunc(typedValue, func(element any) bool { return matchReferenceValue(element, filter) })
	case []byte:
		value = fmt.Sprintf("%x", typedValue)
	}
	number, isNumber := getReferenceNumber(value)
	literal, _ := getReferenceNumber(filter.Value)
	isEqual := func(other any) bool {
		otherNumber, isOtherNumber := getReferenceNumber(other)
		return value == other || isNumber && isOtherNumber && number == otherNumber
	}
	switch filter.Op {
	case OpEqual, OpNotEqual:
		return isEqual(filter.Value) == (filter.Op == OpEqual)
	case OpIn, OpNotIn:
		return slices.ContainsFunc(filter.Value.([]any), isEqual) == (filter.Op == OpIn)
	case OpLess:
		return isNumber && number < literal
	case OpGreaterOrEqual:
		return isNumber && number >= literal
	case OpContains:
		return strings.Contains(value.(string), filter.Value.(string))
	default:
		return regexp.MustCompile(filter.Value.(string)).MatchString(value.(string))
	}
}

func selectReference(rows []blocktest.Row, request Request) []blocktest.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row blocktest.Row) bool {
		timeNanos := model.Time(row["time"].(int64))
		return timeNanos < request.Start || timeNanos >= request.End || !matchReference(row, request.Filter)
	})
}

func removeReferenceCopies(rows []blocktest.Row, request Request) []blocktest.Row {
	hasTraceID := slices.ContainsFunc(request.Filter, func(filter Filter) bool { return filter.Field == "trace_id" })
	if request.Signal != model.Traces || !hasTraceID {
		return rows
	}
	var distinct []blocktest.Row
	for _, row := range rows {
		if !slices.ContainsFunc(distinct, func(other blocktest.Row) bool { return reflect.DeepEqual(row, other) }) {
			distinct = append(distinct, row)
		}
	}
	return distinct
}

// describeReference returns what describeRow returns for each row of the result.
func describeReference(rows []blocktest.Row, request Request) []string {
	rows = removeReferenceCopies(selectReference(rows, request), request)
	var lines []string
	var valuesByLine map[string][]float64
	if len(request.Aggregates) == 0 {
		for _, row := range rows {
			lines = append(lines, fmt.Sprintf("%020d [] []", row["time"]))
		}
	} else {
		valuesByLine = describeReferenceGroups(rows, request)
		lines = slices.Collect(maps.Keys(valuesByLine))
	}
	if slices.Sort(lines); request.OrderBy != nil {
		sign := 1.0
		if request.Order == OrderAscending {
			sign = -1
		}
		slices.SortStableFunc(lines, func(left, right string) int { // NaN is the least value of cmp.Compare.
			return cmp.Compare(sign*valuesByLine[right][*request.OrderBy], sign*valuesByLine[left][*request.OrderBy])
		})
	} else if request.Order == OrderDescending {
		slices.Reverse(lines)
	}
	return lines
}

func describeReferenceGroups(rows []blocktest.Row, request Request) (valuesByLine map[string][]float64) {
	groups := map[string][]blocktest.Row{}
	step, _ := time.ParseDuration(cmp.Or(request.Step, "1000h"))
	if request.Step == "" && len(request.GroupBy) == 0 {
		groups[fmt.Sprintf("%020d []", 0)] = nil
	}
	for _, row := range rows {
		if request.Signal == model.Metrics && row["value"] == nil {
			continue
		}
		var values []any
		for _, field := range request.GroupBy {
			values = append(values, row[field])
		}
		key := fmt.Sprintf("%020d %v", row["time"].(int64)/int64(step)*int64(step), values)
		groups[key] = append(groups[key], row)
	}
	valuesByLine = map[string][]float64{}
	for key, members := range groups {
		var sum big.Rat
		hosts := map[any]bool{nil: true}
		maximum, filteredCount := math.NaN(), 0.0
		for _, row := range members {
			if number, isNumber := getReferenceNumber(row["attr.n"]); isNumber {
				sum.Add(&sum, new(big.Rat).SetFloat64(number))
				maximum = slices.MaxFunc([]float64{maximum, number}, cmp.Compare)
			}
			hosts[row["host"]] = true
			if matchReference(row, request.Aggregates[3].Filter) {
				filteredCount++
			}
		}
		roundedSum, _ := sum.Float64()
		values := []float64{float64(len(members)), roundedSum, maximum, filteredCount, float64(len(hosts) - 1)}
		valuesByLine[fmt.Sprintf("%s %v", key, values)] = values
	}
	return valuesByLine
}

// describeRow omits the quantile, which is approximate, and the fields of a record.
func describeRow(row Row) string {
	return fmt.Sprintf("%020d %v %v", int64(row.Time), row.Group, row.Values[:max(len(row.Values)-1, 0)])
}
