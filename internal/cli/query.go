package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/kernel"
)

const defaultWindow = 15 * time.Minute

const wildcardNameColumn, wildcardValueColumn = "field", "field_value"

var (
	aggregatePattern = regexp.MustCompile(`^(?:(count|count_distinct|sum|min|max|avg)|p(\d{1,2}(?:\.\d+)?))(?:\((.*)\))?$`)

	defaultColumns = map[client.Signal][]string{
		client.Logs:    {"time", "service", "host", "severity", "body"},
		client.Traces:  {"time", "service", "host", "kind", "name", "status", "duration_ns", "trace_id"},
		client.Metrics: {"time", "service", "host", "name", "value", "count", "sum"},
	}
)

func newQueryCommand() *cobra.Command {
	flags := &connectionFlags{}
	var request client.QueryRequest
	var filters, aggregates []string
	var step time.Duration
	var orderBy string
	command := &cobra.Command{
		Use:   "query logs|traces|metrics",
		Short: "List or aggregate records",
		Example: `  epochstore query logs --start -5m --filter severity=error --filter 'body contains timeout'
  epochstore query traces --filter service=checkout --group-by name \
    --aggregate count --aggregate 'p99(duration_ns)' --step 1m
  epochstore query traces --filter status=error --group-by attr.merchant.id --order-by count --limit 10`,
		Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) (err error) {
			if _, err := model.ParseSignal(arguments[0]); err != nil {
				return err
			}
			request.Signal, request.Step = client.Signal(arguments[0]), formatOptionalDuration(step)
			now, err := resolveTimeFlags(command, connection, request.Snapshot)
			if err != nil {
				return err
			}
			request.End = cmp.Or(request.End, now)
			request.Start = cmp.Or(request.Start, request.End.Add(-defaultWindow))
			if orderBy != "" {
				if !slices.Contains(aggregates, orderBy) {
					aggregates = append(aggregates, orderBy)
				}
				request.OrderBy = new(slices.Index(aggregates, orderBy))
			}
			if len(aggregates) == 0 && (len(request.GroupBy) > 0 || step != 0) {
				aggregates = []string{"count"}
			}
			request.Filter, err = parseEach(filters, parseFilter)
			if err != nil {
				return err
			}
			request.Aggregates, err = parseEach(aggregates, parseAggregate)
			if err != nil {
				return err
			}
			result, err := connection.Query(command.Context(), request)
			return flags.printResult(command, json.RawMessage(result.Body), err, func() {
				printRows(command.OutOrStdout(), request, aggregates, result.Rows)
				printCoverageWarning(command, &result)
				if result.NextCursor != "" {
					command.PrintErrf(
						"More rows match. Raise --limit, or continue with: --start %s --end %s --cursor %s\n",
						request.Start.Format(time.RFC3339Nano), request.End.Format(time.RFC3339Nano), result.NextCursor)
				}
			})
		}),
	}
	flags.registerInteractive(command)
	command.Flags().Var(&timeFlag{target: &request.Start},
		"start", "such as -15m, -7d or 2027-01-07T10:00:00Z (default: 15 minutes before --end)")
	command.Flags().Var(&timeFlag{target: &request.End}, "end",
		"exclusive (default: now, which under --snapshot is its seal)")
	command.Flags().StringArrayVarP(&filters, "filter", "f", nil,
		"FIELD OP VALUE, where OP is =, !=, <, <=, >, >=, =~, [not] in, contains or [not] exists; repeatable")
	command.Flags().StringSliceVarP(&request.GroupBy, "group-by", "g", nil, "fields to group by")
	command.Flags().StringArrayVarP(&aggregates, "aggregate", "a", nil,
		"count, count_distinct(F), sum(F), min(F), max(F), avg(F) or a percentile such as p99(F); repeatable")
	command.Flags().Var(durationFlag{&step}, "step", "also group by time intervals of this length")
	command.Flags().StringSliceVar(&request.Fields, "fields", nil, "record fields to print")
	command.Flags().StringVar(&orderBy, "order-by", "", "an aggregate that orders the groups, such as count")
	command.Flags().StringVar(&request.Order, "order", "", "asc or desc (default: asc, but desc with --order-by)")
	command.Flags().IntVar(&request.Limit, "limit", 100, "maximum number of rows")
	command.Flags().StringVar(&request.Cursor, "cursor", "", "continue after an earlier page")
	command.Flags().StringVar(&request.Snapshot, "snapshot", "", "snapshot ID (default: the newest epoch)")
	return command
}

func parseEach[T any](texts []string, parse func(string) (T, error)) (results []T, err error) {
	results = make([]T, len(texts))
	for index := 0; index < len(texts) && err == nil; index++ {
		results[index], err = parse(texts[index])
	}
	return results, err
}

func parseAggregate(text string) (client.Aggregate, error) {
	groups := aggregatePattern.FindStringSubmatch(text)
	if groups == nil {
		return client.Aggregate{}, fmt.Errorf("--aggregate=%q is not of the form count, count_distinct(FIELD), "+
			"sum(FIELD), min(FIELD), max(FIELD), avg(FIELD) or p99(FIELD)", text)
	}
	if groups[1] != "" {
		return client.Aggregate{Op: groups[1], Field: groups[3]}, nil
	}
	quantile, err := strconv.ParseFloat(groups[2]+"e-2", 64)
	return client.Aggregate{Op: "quantile", Field: groups[3], Q: &quantile}, err
}

// printRows prints the rows of request as a table. aggregateNames has one heading per aggregate.
func printRows(output io.Writer, request client.QueryRequest, aggregateNames []string, encodedRows []json.RawMessage) {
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
	printTable(output, table)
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

func printCoverageWarning(command *cobra.Command, result interface{ GetCoverage() (string, time.Time) }) {
	if status, coveredThrough := result.GetCoverage(); status == "lagging" || status == "unaccounted" {
		command.PrintErrf("Records after %s can be missing. See: epochstore origins list --state %s\n",
			formatTime(coveredThrough), status)
	}
}
