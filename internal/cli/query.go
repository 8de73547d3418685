package cli

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/textform"
)

const defaultWindow = 15 * time.Minute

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
			aggregates, err = textform.CompleteQuery(&request, filters, aggregates, orderBy)
			if err != nil {
				return err
			}
			result, err := connection.Query(command.Context(), request)
			return flags.printResult(command, json.RawMessage(result.Body), err, func() {
				textform.PrintTable(command.OutOrStdout(), textform.TabulateRows(request, aggregates, result.Rows))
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

func printCoverageWarning(command *cobra.Command, result interface{ GetCoverage() (string, time.Time) }) {
	status, coveredThrough := result.GetCoverage()
	if warning := textform.DescribeMissingRecords(status, coveredThrough); status == "lost" {
		command.PrintErrln(warning, "See: epochstore admin status")
	} else if status == "expired" {
		command.PrintErrln(warning, "See: epochstore usage")
	} else if warning != "" {
		command.PrintErrln(warning, "See: epochstore origins list --state", status)
	}
}
