package textform

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

const wildcardNameColumn, wildcardValueColumn = "field", "field_value"

var (
	aggregatePattern = regexp.MustCompile(`^(?:(count|count_distinct|sum|min|max|avg)|p(\d{1,2}(?:\.\d+)?))(?:\((.*)\))?$`)

	defaultColumns = map[client.Signal][]string{
		client.Logs:    {"time", "service", "host", "severity", "body"},
		client.Traces:  {"time", "service", "host", "kind", "name", "status", "duration_ns", "trace_id"},
		client.Metrics: {"time", "service", "host", "name", "value", "count", "sum"},
	}
)

// CompleteQuery sets the filters, aggregates and order of request. It returns a name for each aggregate: those given,
// orderBy if it is another, and count for groups without any.
func CompleteQuery(
	request *client.QueryRequest, filters, aggregates []string, orderBy string,
) (aggregateNames []string, err error) {
	if orderBy != "" {
		if !slices.Contains(aggregates, orderBy) {
			aggregates = append(slices.Clip(aggregates), orderBy)
		}
		request.OrderBy = new(slices.Index(aggregates, orderBy))
	}
	if len(aggregates) == 0 && (len(request.GroupBy) > 0 || request.Step != "") {
		aggregates = []string{"count"}
	}
	if request.Filter, err = ParseEach(filters, ParseFilter); err == nil {
		request.Aggregates, err = ParseEach(aggregates, parseAggregate)
	}
	return aggregates, err
}

// parseAggregate parses an aggregate such as count, sum(attr.amount) or p99(duration_ns).
func parseAggregate(text string) (client.Aggregate, error) {
	groups := aggregatePattern.FindStringSubmatch(text)
	if groups == nil {
		return client.Aggregate{}, fmt.Errorf("aggregate=%q is not of the form count, count_distinct(FIELD), "+
			"sum(FIELD), min(FIELD), max(FIELD), avg(FIELD) or p99(FIELD)", text)
	}
	if groups[1] != "" {
		return client.Aggregate{Op: groups[1], Field: groups[3]}, nil
	}
	quantile, err := strconv.ParseFloat(groups[2]+"e-2", 64)
	return client.Aggregate{Op: "quantile", Field: groups[3], Q: &quantile}, err
}

// TabulateRows returns the headings and the cells of the rows of request. aggregateNames has one heading per aggregate.
func TabulateRows(request client.QueryRequest, aggregateNames []string, encodedRows []json.RawMessage) [][]string {
	columns := defaultColumns[request.Signal]
	isWildcard := len(request.GroupBy) > 0 && kernel.IsWildcardField(request.GroupBy[0])
	switch {
	case isWildcard:
		columns = []string{wildcardNameColumn, wildcardValueColumn}
	case request.Step != "":
		columns = slices.Concat([]string{"time"}, request.GroupBy)
	case len(aggregateNames) > 0:
		columns = request.GroupBy
	case len(request.Fields) > 0:
		columns = request.Fields
	}
	table := [][]string{slices.Concat(columns, aggregateNames)}
	for _, rowJSON := range encodedRows {
		var values []json.RawMessage
		if len(aggregateNames) > 0 {
			values = listAggregateValues(rowJSON, request, isWildcard)
		} else if fields := map[string]json.RawMessage{}; json.Unmarshal(rowJSON, &fields) == nil {
			for _, column := range columns {
				values = append(values, fields[column])
			}
		}
		cells := make([]string, len(table[0]))
		for index, value := range values[:min(len(values), len(cells))] {
			// A string is printed without its quotes, and any other value as JSON.
			if json.Unmarshal(value, &cells[index]) != nil {
				cells[index] = string(value)
			}
		}
		table = append(table, cells)
	}
	return table
}

// listAggregateValues returns the time, group and values of an aggregate row by position, since their names can be equal.
func listAggregateValues(rowJSON json.RawMessage, request client.QueryRequest, isWildcard bool) (values []json.RawMessage) {
	var row struct {
		Time   json.RawMessage
		Group  map[string]json.RawMessage
		Values []json.RawMessage
	}
	if json.Unmarshal(rowJSON, &row) != nil {
		return nil
	}
	if isWildcard {
		values = make([]json.RawMessage, 2)
		for name, value := range row.Group { // It has one field.
			values[0], values[1] = kernel.AppendJSONString(nil, name), value
		}
		return append(values, row.Values...)
	}
	if request.Step != "" {
		values = append(values, row.Time)
	}
	for _, name := range request.GroupBy {
		values = append(values, row.Group[name])
	}
	return append(values, row.Values...)
}
