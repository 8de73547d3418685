package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/textform"
)

func newOriginsCommand() *cobra.Command {
	flags := &connectionFlags{}
	group := newGroupCommand("origins", "List which instances lag, and retire those that are gone")
	flags.registerInteractive(group)
	group.AddCommand(newListOriginsCommand(flags), newRetireCommand(flags))
	return group
}

func newListOriginsCommand(flags *connectionFlags) *cobra.Command {
	var filter client.OriginFilter
	command := &cobra.Command{
		Use: "list [TEXT]", Short: "List the origins whose service or instance contains TEXT, the most delayed first",
		Args: cobra.MaximumNArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			filter.Search = strings.Join(arguments, "")
			page, err := connection.ListOrigins(command.Context(), filter)
			return flags.printResult(command, page, err, func() { printOrigins(command, page) })
		}),
	}
	command.Flags().StringVar(&filter.Snapshot, "snapshot", "", "snapshot ID (default: the newest epoch)")
	command.Flags().StringVar(&filter.Service, "service", "", "only this service")
	command.Flags().StringVar((*string)(&filter.Signal), "signal", "", "only metrics, traces or logs")
	command.Flags().StringSliceVar(&filter.States, "state", nil, "only "+strings.Join(coverage.OriginStates, ", "))
	command.Flags().IntVar(&filter.Limit, "limit", 100, "number of origins to list")
	return command
}

func printOrigins(command *cobra.Command, page client.OriginPage) {
	rows := [][]string{{"STATE", "DELAY", "SERVICE", "INSTANCE", "SIGNAL", "COVERED THROUGH", "KIND"}}
	for _, origin := range page.Origins {
		coveredThrough := "-"
		if origin.CoveredThrough != nil {
			coveredThrough = textform.FormatTime(*origin.CoveredThrough)
		}
		rows = append(rows, []string{
			origin.State, (time.Duration(origin.DelaySeconds) * time.Second).String(), origin.Service, origin.Instance,
			string(origin.Signal), coveredThrough, origin.WatermarkKind,
		})
	}
	textform.PrintTable(command.OutOrStdout(), rows)
	var counts []string
	for _, state := range coverage.OriginStates {
		counts = append(counts, fmt.Sprint(page.Counts[state], " ", state))
	}
	command.PrintErrln(strings.Join(counts, ", "))
}

func newRetireCommand(flags *connectionFlags) *cobra.Command {
	var tenant string
	command := &cobra.Command{
		Use: "retire NAME", Short: "Stop waiting for a source, host or instance that is gone", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			retirement, err := connection.Retire(command.Context(), tenant, arguments[0])
			return flags.printResult(command, retirement, err, func() {
				command.Printf("Retired %d streams and %d origins.\n", retirement.StreamCount, retirement.OriginCount)
			})
		}),
	}
	command.Flags().StringVar(&tenant, "of-tenant", "", "tenant of NAME, if it is not that of the admin key")
	return command
}
