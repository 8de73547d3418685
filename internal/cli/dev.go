package cli

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/textform"
)

const adminKeyRequirement = apiKeyVariable + " must hold an admin key or token"

func registerClusterFlags(command *cobra.Command, options *devcluster.Options) {
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 0,
		fmt.Sprintf("number of nodes, 3 to 100 (default %d)", devcluster.DefaultNodeCount))
	flags.IntVar(&options.ShardCount, "shards", 0, "number of shards of a new cluster (default: 2 per node)")
	flags.IntVar(&options.BasePort, "base-port", 0,
		fmt.Sprintf("HTTP port of the first node; ports from base-port-1 to base-port+199 are used (default %d)",
			devcluster.DefaultBasePort))
}

func newExitReporter(output io.Writer) func(*devcluster.Process, error) {
	return func(process *devcluster.Process, err error) {
		fmt.Fprintf(output, "%s exited (error: %v) and is not restarted; its log is %s\n",
			process.Name, err, process.LogFile)
	}
}

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster of node processes and the object store simulator",
		Long: "Run a local cluster until SIGINT or SIGTERM. It writes cluster.json in the data directory once " +
			"the cluster\n" +
			"accepts writes, and resumes when run again on the same directory.\n" +
			"If the configuration has a keys file or oidc, " + adminKeyRequirement + ".",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			options.APIKey, options.OnExit = os.Getenv(apiKeyVariable), newExitReporter(command.ErrOrStderr())
			if options.BasePort == 0 && !devcluster.Exists(options.Directory) {
				options.BasePort = devcluster.DefaultBasePort
			}
			options.OnRefusedWrites = func(node *devcluster.Process, problems []client.Problem) {
				command.Printf("The cluster runs at %s, but refuses writes. Waiting until it accepts them.\n", node.URL)
				for _, problem := range problems {
					command.Println(problem.Message, problem.Action)
				}
			}
			cluster, err := devcluster.Start(ctx, options)
			if client.HasStatus(err, http.StatusUnauthorized) || client.HasStatus(err, http.StatusForbidden) {
				return fmt.Errorf("%s: %w", adminKeyRequirement, err)
			}
			if err != nil {
				return ignoreAfterInterrupt(ctx, err)
			}
			defer cluster.Stop()
			rows := [][]string{{"NAME", "ROLES", "URL", "GRPC", "PID"}}
			for _, process := range cluster.ListProcesses() {
				rows = append(rows, []string{process.Name, strings.Join(process.Roles, ","), process.URL,
					process.GRPCAddress, fmt.Sprint(process.PID)})
			}
			textform.PrintTable(command.OutOrStdout(), rows)
			command.Printf("\nThe cluster accepts writes. Logs and cluster.json are in %s. Press Ctrl-C to stop.\n",
				options.Directory)
			<-ctx.Done()
			return nil
		},
	}
	command.Flags().StringVar(&options.Directory, "data-dir", "", "directory of all data and logs (required)")
	command.Flags().StringVar(&options.ConfigFile, "config", "", "YAML configuration file (default: that of the last run)")
	registerClusterFlags(command, &options)
	requireFlags(command, "data-dir")
	return command
}
