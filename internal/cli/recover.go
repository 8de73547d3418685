package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/textform"
)

func newRecoverCommand(flags *connectionFlags) *cobra.Command {
	var request client.RecoveryRequest
	command := &cobra.Command{
		Use: "recover [NODE]...", Short: "Restart the shards and the catalog that lost nodes have left without a majority",
		Long: "Restart the shards and the catalog that lost nodes have left without a majority. Name every node that is " +
			"permanently lost. One that still runs exits once it reaches the bucket or a member. Without --accept-loss, the " +
			"command only says what would be lost. Without names, it finishes an interrupted recovery.",
		Args: cobra.ArbitraryArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			request.Nodes = arguments
			recovery, err := connection.Recover(command.Context(), request)
			return flags.printResult(command, recovery, err, func() { printRecovery(command.OutOrStdout(), recovery) })
		}),
	}
	command.Flags().BoolVar(&request.AcceptLoss, "accept-loss", false, "run the recovery, and give up what it describes")
	return command
}

func printRecovery(output io.Writer, recovery client.Recovery) {
	if recovery.EndsSnapshots {
		printRecoveryEffects(output, recovery)
	} else if len(recovery.SilentHolders) == 0 {
		fmt.Fprintln(output, "Every group has a majority and every part a copy, so no data is lost.")
	}
	if len(recovery.SilentHolders) > 0 {
		fmt.Fprintf(output, "Some parts are only on nodes that do not answer: %s. Start them or, if they are lost, name them too.\n",
			strings.Join(recovery.SilentHolders, ", "))
	}
	if !recovery.LaterRestorePoint.IsZero() {
		fmt.Fprintf(output, "The lost nodes have run on, and have backed up what they had acknowledged until %s.\n",
			textform.FormatTime(recovery.LaterRestorePoint))
		if !recovery.Applied {
			fmt.Fprintln(output, `To keep that, reconnect them, or run "admin restore" in a new cluster instead.`)
		}
	}
	if recovery.BucketError != "" {
		fmt.Fprintf(output, "Power the lost nodes off, because the bucket cannot fence them until it answers: %s\n",
			recovery.BucketError)
	}
	if recovery.Applied {
		fmt.Fprintln(output, `The lost nodes are removed. Add replacements, and follow the repair with "admin status".`)
	} else {
		fmt.Fprintln(output, "Nothing has changed. To remove the nodes, repeat the command with --accept-loss.")
	}
}

func printRecoveryEffects(output io.Writer, recovery client.Recovery) {
	if recovery.CatalogSource != "" {
		fmt.Fprintf(output, "The catalog restarts from %s.\n", recovery.CatalogSource)
		fmt.Fprintln(output, "Redaction rules, rule files and erasures that were changed since its last contact with "+
			"the lost nodes can be lost. Check them before you resume ingest.")
	}
	for _, shard := range recovery.Shards {
		if shard.HasLog {
			fmt.Fprintf(output, "Shard %d restarts from the log on %s.\n", shard.ID, shard.Source)
		} else {
			fmt.Fprintf(output, "Shard %d has no usable log, and restarts from its last flush.\n", shard.ID)
		}
	}
	if parts := recovery.LostParts; parts.Files > 0 {
		fmt.Fprintf(output, "Parts without another copy: %d, with %d rows (%s).\n",
			parts.Files, recovery.LostPartRows, formatBytes(parts.Bytes))
	}
	if recovery.LosesBatchIndex {
		fmt.Fprintln(output, "They include batch indexes, so a resend can report surviving records as rejected.")
	}
	if len(recovery.Gaps) > 0 {
		fmt.Fprintln(output, "Records of these periods, and older ones that were acknowledged in them, can be lost.\n"+
			"Coverage states the periods as gaps:")
		rows := [][]string{{"TENANT", "START", "END"}}
		for _, gap := range recovery.Gaps {
			rows = append(rows, []string{
				describeGapTenant(gap.Tenant), textform.FormatTime(gap.Start), textform.FormatTime(gap.End.Add(time.Second - 1)),
			})
		}
		textform.PrintTable(output, rows)
	}
	fmt.Fprintln(output, "All snapshots end.")
}

// describeGapTenant names the owner of an internal tenant, which has the form "\x00<kind>/<tenant>".
func describeGapTenant(tenant string) string {
	if name, isInternal := strings.CutPrefix(tenant, ingest.InternalTenantPrefix); isInternal {
		return "(" + strings.Replace(name, "/", " of ", 1) + ")"
	}
	return cmp.Or(tenant, "(all)")
}
