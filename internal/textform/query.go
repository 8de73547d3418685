package textform

import (
	"encoding/json"
	"fmt"
	"maps"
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
	switch {
	case len(request.GroupBy) > 0 && kernel.IsWildcardField(request.GroupBy[0]):
		columns = slices.Concat([]string{wildcardNameColumn, wildcardValueColumn}, aggregateNames)
	case request.Step != "":
		columns = slices.Concat([]string{"time"}, request.GroupBy, aggregateNames)
	case len(aggregateNames) > 0:
		columns = slices.Concat(request.GroupBy, aggregateNames)
	case len(request.Fields) > 0:
		columns = request.Fields
	}
	table := [][]string{columns}
	for _, rowJSON := range encodedRows {
		fields := flattenRow(rowJSON, aggregateNames)
		cells := make([]string, len(columns))
		for index, column := range columns {
			// A string is printed without its quotes, and any other value as JSON.
			if json.Unmarshal(fields[column], &cells[index]) != nil {
				cells[index] = string(fields[column])
			}
		}
		table = append(table, cells)
	}
	return table
}

// flattenRow returns the fields of a record, or the time, group and named values of an aggregate row.
func flattenRow(rowJSON json.RawMessage, aggregateNames []string) map[string]json.RawMessage {
	var fields map[string]json.RawMessage
	var aggregateRow struct {
		Group  map[string]json.RawMessage
		Values []json.RawMessage
	}
	if json.Unmarshal(rowJSON, &fields) == nil && json.Unmarshal(rowJSON, &aggregateRow) == nil &&
		len(aggregateRow.Values) == len(aggregateNames) {
		for name, value := range aggregateRow.Group { // A wildcard's group has one field.
			fields[wildcardNameColumn], fields[wildcardValueColumn] = kernel.AppendJSONString(nil, name), value
		}
		maps.Copy(fields, aggregateRow.Group)
		for index, name := range aggregateNames {
			fields[name] = aggregateRow.Values[index]
		}
	}
	return fields
}
