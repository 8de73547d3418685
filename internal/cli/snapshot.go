package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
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
	group.AddCommand(newSnapshotListCommand(flags, "list", "the tenant", (*client.Client).ListSnapshots))
	group.AddCommand(create, newCoverageCommand(flags), &cobra.Command{
		Use: "show ID", Short: "Show the epoch and lease of a snapshot", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			snapshot, err := connection.GetSnapshot(command.Context(), arguments[0])
			return flags.printResult(command, snapshot, err, func() { command.Println(describeSnapshot(snapshot)) })
		}),
	}, &cobra.Command{
		Use: "release ID", Short: "End the lease of a snapshot", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			return flags.printConfirmation(command, connection.ReleaseSnapshot(command.Context(), arguments[0]),
				"Released the snapshot.")
		}),
	})
	return group
}

type snapshotLister func(*client.Client, context.Context, string, int) (client.SnapshotPage, error)

func newSnapshotListCommand(flags *connectionFlags, name, owners string, listSnapshots snapshotLister) *cobra.Command {
	var cursor string
	var limit int
	command := &cobra.Command{
		Use: name, Short: "List the pinned snapshots of " + owners + ", oldest first", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			page, err := listSnapshots(connection, command.Context(), cursor, limit)
			return flags.printResult(command, page, err, func() {
				rows := [][]string{{"TENANT", "ID", "EPOCH", "SEALED", "EXPIRES"}}
				for _, snapshot := range page.Snapshots {
					rows = append(rows, []string{
						snapshot.Tenant, snapshot.ID, fmt.Sprint(snapshot.Epoch),
						textform.FormatTime(snapshot.SealedAt), textform.FormatTime(snapshot.ExpiresAt),
					})
				}
				textform.PrintTable(command.OutOrStdout(), rows)
				if page.NextCursor != "" {
					command.PrintErrln("More snapshots follow. Continue with --cursor " + page.NextCursor)
				}
			})
		}),
	}
	command.Flags().StringVar(&cursor, "cursor", "", "continue an earlier listing")
	command.Flags().IntVar(&limit, "limit", 100, "maximum number of snapshots, up to 10000")
	return command
}

func newAdminReleaseCommand(flags *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "release-snapshot TENANT ID", Short: "End the lease of any tenant's snapshot", Args: cobra.ExactArgs(2),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			err := connection.ReleaseTenantSnapshot(command.Context(), arguments[0], arguments[1])
			return flags.printConfirmation(command, err, "Released the snapshot.")
		}),
	}
}

func describeSnapshot(snapshot client.Snapshot) string {
	return fmt.Sprintf("Epoch %d, sealed at %s. The lease ends at %s.", snapshot.Epoch, textform.FormatTime(snapshot.SealedAt),
		textform.FormatTime(snapshot.ExpiresAt))
}

func newCoverageCommand(flags *connectionFlags) *cobra.Command {
	var filter client.CoverageFilter
	command := &cobra.Command{
		Use: "coverage ID", Short: "List how far each stream has progressed in a snapshot", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			streams, err := connection.ListCoverage(command.Context(), arguments[0], filter)
			return flags.printResult(command, map[string]any{"streams": streams}, err, func() {
				rows := [][]string{
					{"SOURCE", "SESSION", "SIGNAL", "STATE", "SEQUENCE", "WATERMARK", "KIND", "LATE", "SERVICES"},
				}
				for _, stream := range streams {
					rows = append(rows, []string{
						stream.Source, stream.Session, string(stream.Signal), stream.State, fmt.Sprint(stream.Sequence),
						textform.FormatTime(stream.Watermark), stream.WatermarkKind, fmt.Sprint(stream.LateRecords),
						strings.Join(stream.Services, ","),
					})
				}
				textform.PrintTable(command.OutOrStdout(), rows)
			})
		}),
	}
	command.Flags().StringVar(&filter.Service, "service", "", "only the streams of this service")
	command.Flags().StringVar((*string)(&filter.Signal), "signal", "", "only metrics, traces or logs")
	command.Flags().StringVar(&filter.Source, "source", "", "only this source")
	return command
}
