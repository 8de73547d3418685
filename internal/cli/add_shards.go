package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
)

func newAddShardsCommand(flags *connectionFlags) *cobra.Command {
	var shardCount int
	command := &cobra.Command{
		Use: "add-shards", Short: "Raise the number of shards of a running cluster; it cannot be lowered", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			count, err := connection.AddShards(command.Context(), shardCount)
			return flags.printConfirmation(command, err,
				fmt.Sprintf(`The target is %d shards. "admin status" shows any that are still being added.`, count))
		}),
	}
	command.Flags().IntVar(&shardCount, "total", 0,
		"new number of shards, a multiple of the current one (default: about one per core of the hot nodes)")
	return command
}

func printShardProgress(output io.Writer, status client.Status) {
	if activeCount := status.CountActiveShards(); activeCount < status.TargetShardCount {
		fmt.Fprintf(output, "Adding shards: %d of %d take batches.\n\n", activeCount, status.TargetShardCount)
	} else if status.RecommendedShardCount != 0 {
		fmt.Fprintf(output, "The shards are too few to load the nodes evenly. Run \"epochstore admin add-shards\" to get %d.\n\n",
			status.RecommendedShardCount)
	}
}
