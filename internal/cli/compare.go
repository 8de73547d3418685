package cli

import (
	"cmp"
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
)

func newCompareCommand() *cobra.Command {
	flags := &connectionFlags{}
	var request client.ComparisonRequest
	var filters, selectionFilters, baselineFilters []string
	command := &cobra.Command{
		Use:   "compare logs|traces|metrics",
		Short: "Rank the attributes and log templates that distinguish some records from the others",
		Example: `  epochstore compare traces --filter service=checkout --selection status=error
  epochstore compare logs --filter service=ledger --selection-start -5m`,
		Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			request.Signal = client.Signal(arguments[0])
			_, timeErr := resolveTimeFlags(command, connection, request.Snapshot)
			var filterErr, selectionErr, baselineErr error
			request.Filter, filterErr = textform.ParseEach(filters, textform.ParseFilter)
			request.Selection.Filter, selectionErr = textform.ParseEach(selectionFilters, textform.ParseFilter)
			request.Baseline.Filter, baselineErr = textform.ParseEach(baselineFilters, textform.ParseFilter)
			if err := cmp.Or(timeErr, filterErr, selectionErr, baselineErr); err != nil {
				return err
			}
			result, err := connection.Compare(command.Context(), request)
			return flags.printResult(command, json.RawMessage(result.Body), err, func() {
				textform.PrintComparison(command.OutOrStdout(), &result)
				printCoverageWarning(command, &result)
			})
		}),
	}
	flags.registerInteractive(command)
	set := command.Flags()
	set.StringArrayVarP(&filters, "filter", "f", nil, "a condition of both sides, as in query; repeatable")
	set.Var(&timeFlag{target: &request.Start}, "start",
		"of both sides (default: 15 minutes before --end, or one length of the selection before --selection-start)")
	set.Var(&timeFlag{target: &request.End}, "end", "of both sides (default: --selection-end, or now)")
	set.StringArrayVarP(&selectionFilters, "selection", "s", nil, "a condition of the selection; repeatable")
	set.Var(&timeFlag{target: &request.Selection.Start}, "selection-start", "default: --start")
	set.Var(&timeFlag{target: &request.Selection.End}, "selection-end", "default: --end")
	set.StringArrayVar(&baselineFilters, "baseline", nil, "a condition of the baseline, which has no selected record; repeatable")
	set.Var(&timeFlag{target: &request.Baseline.Start}, "baseline-start", "default: --start")
	set.Var(&timeFlag{target: &request.Baseline.End}, "baseline-end", "default: --end")
	set.IntVar(&request.Limit, "limit", 10, "maximum number of differences")
	set.StringVar(&request.Snapshot, "snapshot", "", "snapshot ID (default: the newest epoch)")
	return command
}
