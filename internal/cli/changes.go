package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/textform"
)

func newChangesCommand() *cobra.Command {
	flags := &connectionFlags{}
	group := newGroupCommand("changes", "Record and list releases, configuration pushes and other changes")
	flags.registerInteractive(group)
	group.AddCommand(newRecordChangeCommand(flags), newListChangesCommand(flags))
	return group
}

func newRecordChangeCommand(flags *connectionFlags) *cobra.Command {
	request := client.ChangeRequest{Attributes: map[string]string{}}
	var attributes []string
	command := &cobra.Command{
		Use: "record KIND [SUMMARY]", Short: "Record a change, so that investigations can name it",
		Long:    fmt.Sprintf("Record a change, so that investigations can name it. KIND is one of %v.", semconv.ChangeKinds),
		Example: `  epochstore changes record configuration --service ledger --id 3fa9c1 "pool_size 50 -> 5"`,
		Args:    cobra.RangeArgs(1, 2),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			request.Kind, request.Summary = arguments[0], strings.Join(arguments[1:], "")
			for _, attribute := range attributes {
				key, value, isPair := strings.Cut(attribute, "=")
				if request.Attributes[key] = value; !isPair {
					return fmt.Errorf("--attribute=%q is not of the form KEY=VALUE", attribute)
				}
			}
			receipt, err := connection.RecordChange(command.Context(), request)
			return flags.printResult(command, receipt, err, func() {
				command.Printf("Recorded the change at %s.\n", textform.FormatTime(receipt.Time))
			})
		}),
	}
	command.Flags().StringSliceVar(&request.Services, "service", nil, "changed services (default: any)")
	command.Flags().StringSliceVar(&request.Hosts, "host", nil, "hosts, pods or nodes, if the change reaches only some")
	command.Flags().StringVar(&request.ID, "id", "", "what to revert: the version, revision, flag or migration")
	command.Flags().StringArrayVar(&attributes, "attribute", nil, "further `KEY=VALUE`, such as author=priya")
	command.Flags().Var(&timeFlag{target: &request.Time}, "time", "start of the change (default: now)")
	return command
}

func newListChangesCommand(flags *connectionFlags) *cobra.Command {
	var filter client.ChangeFilter
	command := &cobra.Command{
		Use: "list [SERVICE...]", Short: "List the recorded changes and those that logs show, the newest first",
		Args: cobra.ArbitraryArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			if _, err := resolveTimeFlags(command, connection, filter.Snapshot); err != nil {
				return err
			}
			filter.Services = arguments
			list, err := connection.ListChanges(command.Context(), filter)
			return flags.printResult(command, list, err, func() { printChanges(command, &list) })
		}),
	}
	command.Flags().StringVar(&filter.Snapshot, "snapshot", "", "snapshot ID (default: the newest epoch)")
	command.Flags().Var(&timeFlag{target: &filter.Start}, "start", "such as -15m (default: an hour before --end)")
	command.Flags().Var(&timeFlag{target: &filter.End}, "end", "end of the range (default: now)")
	command.Flags().StringSliceVar(&filter.Kinds, "kind", nil, "only these kinds; message selects rare log messages")
	command.Flags().IntVar(&filter.Limit, "limit", 200, "number of changes to list")
	return command
}

func printChanges(command *cobra.Command, list *client.ChangeList) {
	textform.PrintTable(command.OutOrStdout(), textform.TabulateChanges(list.Changes))
	if list.IsTruncated {
		command.PrintErrln("There can be more changes. Name a service, shorten the range or raise --limit.")
	}
	printCoverageWarning(command, list)
}
