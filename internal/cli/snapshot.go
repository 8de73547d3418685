package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
)

func newSnapshotCommand() *cobra.Command {
	flags := &connectionFlags{}
	group := newGroupCommand("snapshot", "Create, inspect and release snapshots")
	flags.registerInteractive(group)
	var commitTokens []string
	create := &cobra.Command{
		Use: "create", Short: "Pin the newest epoch and print the snapshot ID", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			snapshot, err := connection.CreateSnapshot(command.Context(), commitTokens...)
			return flags.printResult(command, snapshot, err, func() {
				command.Println(snapshot.ID)
				command.PrintErrln(describeSnapshot(snapshot))
			})
		}),
	}
	create.Flags().StringSliceVar(&commitTokens, "commit-token", nil, "wait until the snapshot includes these batches")
	group.AddCommand(create, newCoverageCommand(flags), &cobra.Command{
		Use: "show ID", Short: "Show the epoch and lease of a snapshot", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			snapshot, err := connection.GetSnapshot(command.Context(), arguments[0])
			return flags.printResult(command, snapshot, err, func() { command.Println(describeSnapshot(snapshot)) })
		}),
	}, &cobra.Command{
		Use: "release ID", Short: "End the lease of a snapshot", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			return flags.printConfirmation(command, connection.ReleaseSnapshot(command.Context(), arguments[0]), "Released the snapshot.")
		}),
	})
	return group
}

func describeSnapshot(snapshot client.Snapshot) string {
	return fmt.Sprintf("Epoch %d, sealed at %s. The lease ends at %s.", snapshot.Epoch, formatTime(snapshot.SealedAt), formatTime(snapshot.ExpiresAt))
}

func newCoverageCommand(flags *connectionFlags) *cobra.Command {
	var filter client.CoverageFilter
	command := &cobra.Command{
		Use: "coverage ID", Short: "List how far each stream has progressed in a snapshot", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			streams, err := connection.ListCoverage(command.Context(), arguments[0], filter)
			return flags.printResult(command, map[string]any{"streams": streams}, err, func() {
				rows := [][]string{{"SOURCE", "SESSION", "SIGNAL", "STATE", "SEQUENCE", "WATERMARK", "KIND", "LATE", "SERVICES"}}
				for _, stream := range streams {
					rows = append(rows, []string{
						stream.Source, stream.Session, string(stream.Signal), stream.State, fmt.Sprint(stream.Sequence),
						formatTime(stream.Watermark), stream.WatermarkKind, fmt.Sprint(stream.LateRecords), strings.Join(stream.Services, ","),
					})
				}
				printTable(command.OutOrStdout(), rows)
			})
		}),
	}
	command.Flags().StringVar(&filter.Service, "service", "", "only the streams of this service")
	command.Flags().StringVar((*string)(&filter.Signal), "signal", "", "only metrics, traces or logs")
	command.Flags().StringVar(&filter.Source, "source", "", "only this source")
	return command
}
