package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/textform"
)

func newAdminCommand() *cobra.Command {
	flags := &connectionFlags{}
	admin := newGroupCommand("admin", "Create, inspect and change a cluster")
	flags.registerInteractive(admin)
	admin.AddCommand(newInitCommand(flags), newAddShardsCommand(flags), newDrainCommand(flags), newCreateKeyCommand(flags))
	admin.AddCommand(newRestoreCommand(flags), &cobra.Command{
		Use: "status", Short: "Show nodes, tiers, pins and replication", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			status, err := connection.GetStatus(command.Context())
			return flags.printResult(command, json.RawMessage(status.Body), err, func() {
				printStatus(command.OutOrStdout(), status)
			})
		}),
	}, &cobra.Command{
		Use: "compact", Short: "Flush, merge and move all acknowledged data to the tier for its age",
		Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			return flags.printConfirmation(command, connection.Compact(command.Context()), "Compaction is complete.")
		}),
	}, &cobra.Command{
		Use: "backup", Short: "Back up every acknowledged batch to the object store now", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			return flags.printConfirmation(command, connection.BackUpCatalog(command.Context()),
				"The backup is written.")
		}),
	}, &cobra.Command{
		Use: "start-empty", Short: "Let a new cluster take writes without restoring the backup in its bucket",
		Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			return flags.printConfirmation(command, connection.StartEmpty(command.Context()),
				"The cluster awaits no restore. The backups of other clusters stay in the bucket.")
		}),
	}, &cobra.Command{
		Use: "remove NODE", Short: "Remove a drained or lost node", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			return flags.printConfirmation(command, connection.RemoveNode(command.Context(), arguments[0]),
				"Removed "+arguments[0]+".")
		}),
	}, newDeclareLostCommand(flags), newRecoverCommand(flags), &cobra.Command{
		Use: "finalize-upgrade", Args: cobra.NoArgs,
		Short: "Start to use the commands, formats and query rules of the release on all nodes; ends rollback",
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			return flags.printConfirmation(command, connection.FinalizeUpgrade(command.Context()),
				"The upgrade is final.")
		}),
	})
	admin.AddCommand(newRedactionCommand(flags), newEraseCommand(flags), newErasureCommand(flags))
	admin.AddCommand(newAdminReleaseCommand(flags), newAuditCommand(flags),
		newSnapshotListCommand(flags, "snapshots", "all tenants", (*client.Client).ListAllSnapshots))
	return admin
}

func newInitCommand(flags *connectionFlags) *cobra.Command {
	var shardCount, nodeCount int
	command := &cobra.Command{
		Use: "init", Short: "Create a cluster through one of its catalog nodes, unless it exists", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			err := connection.InitializeCluster(command.Context(), shardCount, nodeCount)
			if responseError, _ := errors.AsType[*client.Error](err); responseError != nil &&
				responseError.StatusCode == http.StatusConflict {
				status, statusErr := connection.GetStatus(command.Context())
				if statusErr == nil {
					return flags.printConfirmation(command, nil, fmt.Sprintf(
						"The cluster exists, with %d nodes and %d shards. Nothing was changed.", len(status.Nodes), len(status.Shards)))
				}
			}
			return flags.printConfirmation(command, err,
				"Created the cluster. It accepts writes once its nodes have joined.")
		}),
	}
	command.Flags().IntVar(&shardCount, "shards", 0,
		"number of shards, about one per core of the hot nodes; add-shards can multiply it (default: 2 per node)")
	command.Flags().IntVar(&nodeCount, "nodes", 0,
		"number of nodes to wait for before the shards are placed (default 3)")
	return command
}

func newDrainCommand(flags *connectionFlags) *cobra.Command {
	var isCanceled bool
	command := &cobra.Command{
		Use: "drain NODE", Short: "Start moving all replicas and parts off a node", Args: cobra.ExactArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			message := "Draining " + arguments[0] +
				`. Remove it once "admin status" shows no replicas and no parts on it.`
			if isCanceled {
				message = "Stopped draining " + arguments[0] + "."
			}
			err := connection.SetDraining(command.Context(), arguments[0], !isCanceled)
			if err := flags.printConfirmation(command, err, message); err != nil {
				return err
			}
			status, err := connection.GetStatus(command.Context())
			printDrainBlockers(command.ErrOrStderr(), status)
			return err
		}),
	}
	command.Flags().BoolVar(&isCanceled, "cancel", false, "stop draining")
	return command
}

func newDeclareLostCommand(flags *connectionFlags) *cobra.Command {
	var abandonsData bool
	command := &cobra.Command{
		Use: "declare-lost NODE", Args: cobra.ExactArgs(1),
		Short: "Declare the disk of a node that is down lost, so that the groups that wait for it continue",
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			declareLost := connection.DeclareLost
			if abandonsData {
				declareLost = connection.DeclareLostAndAbandonData
			}
			err := declareLost(command.Context(), arguments[0])
			return flags.printConfirmation(command, err, "Declared "+arguments[0]+" lost, and removed it.")
		}),
	}
	command.Flags().BoolVar(&abandonsData, "abandon-data", false,
		"give up the parts of which the node has the last copy; without it, the command describes them and fails")
	return command
}

func newRestoreCommand(flags *connectionFlags) *cobra.Command {
	var clusterID string
	command := &cobra.Command{
		Use: "restore", Short: "Recover a lost cluster from its newest backup", Args: cobra.NoArgs,
		Long: "Recover a lost cluster from its newest backup. This cluster takes over the objects " +
			"in place, and later merges and deletes them, so run a trial restore only on a copy of the bucket.",
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			result, err := connection.RestoreCatalog(command.Context(), clusterID)
			return flags.printResult(command, result, err, func() {
				command.Printf("Restored %d files (%s) of cluster %s.\n"+
					"This cluster now owns those objects. If the old cluster still runs, stop one of the two.\n",
					result.Files, formatBytes(result.Bytes), result.ClusterID)
				if result.RestorePoint.IsZero() {
					command.Println("The backup has no restore point: it lacks batch identities, and all data without an object.")
				} else {
					command.Printf("Resend the batches that were acknowledged from %s on.\n",
						result.RestorePoint.Format(time.RFC3339))
				}
				for _, gap := range result.EarlierGaps {
					command.Printf("An earlier restore or recovery lost batches of %q from %s to %s. Resend those too, "+
						"unless the old cluster got them before the restore point.\n",
						cmp.Or(gap.Tenant, "all tenants"), gap.Start.Format(time.RFC3339), gap.End.Format(time.RFC3339))
				}
				printInterruptedErasures(command, connection)
			})
		}),
	}
	command.Flags().StringVar(&clusterID,
		"cluster-id", "", "hexadecimal ID of the lost cluster, if the bucket has backups of several")
	return command
}

func newCreateKeyCommand(flags *connectionFlags) *cobra.Command {
	var keysFile, name string
	var scopeNames []string
	command := &cobra.Command{
		Use: "create-key", Short: "Add an API key of --tenant to a local keys file and print its secret",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var scopes []auth.Scope
			for _, scopeName := range scopeNames {
				scopes = append(scopes, auth.Scope(scopeName))
			}
			secret, err := auth.CreateKey(keysFile, name, cmp.Or(flags.options.Tenant, auth.DefaultTenant), scopes)
			return flags.printResult(command, map[string]string{"key": secret}, err, func() { command.Println(secret) })
		},
	}
	command.Flags().StringVar(&keysFile, "keys-file", "", "the file that security.keys_file names (required)")
	command.Flags().StringVar(&name, "name", "", "a label for the key")
	command.Flags().StringSliceVar(&scopeNames, "scopes", nil, "any of ingest, read, admin (required)")
	requireFlags(command, "keys-file", "scopes")
	return command
}

func printHealth(output io.Writer, health client.Health) {
	words := map[bool]string{true: "yes", false: "NO"}
	fmt.Fprintf(output, "Safe from one more failure: %s. Readable: %s. Writable: %s.\n",
		words[health.Safe], words[health.Readable], words[health.Writable])
	for _, problem := range health.Problems {
		fmt.Fprintf(output, "%s: %s\n  %s\n", strings.ToUpper(problem.Severity), problem.Message, problem.Action)
	}
	fmt.Fprintln(output)
}

func printStatus(output io.Writer, status client.Status) {
	printHealth(output, status.Health)
	fmt.Fprintf(output,
		"Epoch %d, sealed at %s. Shards: %d. Under-replicated: %d. Snapshots: %d, which alone keep %s.\n\n",
		status.Epoch, textform.FormatTime(status.SealedAt), len(status.Shards), status.UnderReplicated, status.Snapshots,
		formatBytes(status.PinnedOnlyBytes))
	printPendingActions(output, status)
	printShardProgress(output, status)
	rows := [][]string{{"NODE", "STATE", "VERSION", "ROLES", "ZONE", "REPLICAS", "LEADERS", "PARTS", "DISK", "URL"}}
	for _, node := range status.Nodes {
		state := "down"
		if node.Up {
			state = "up"
		}
		if node.Degraded != "" {
			state += ",degraded"
		}
		if node.Draining {
			state += ",draining"
		}
		rows = append(rows, []string{
			node.Name, state, fmt.Sprint(node.MaxVersion),
			strings.Join(node.Roles, ","), node.Zone, fmt.Sprint(node.Replicas), fmt.Sprint(node.Leaders),
			fmt.Sprint(node.PartCopies), formatBytes(node.DiskUsedBytes), node.URL,
		})
	}
	textform.PrintTable(output, rows)
	rows = [][]string{{"TIER", "FILES", "BYTES"}}
	for _, tier := range []string{"hot", "warm", "cold"} {
		rows = append(rows, []string{tier, fmt.Sprint(status.Tiers[tier].Files), formatBytes(status.Tiers[tier].Bytes)})
	}
	fmt.Fprintln(output)
	textform.PrintTable(output, rows)
	if status.ObjectStore != nil {
		printObjectStore(output, *status.ObjectStore)
	}
}

func printObjectStore(output io.Writer, status client.ObjectStoreStatus) {
	fmt.Fprintf(output, "\nBucket: %s in %d objects; %s in %d files to upload; versioning %s.\n",
		formatBytes(status.Objects.Bytes), status.Objects.Files, formatBytes(status.AwaitingUpload.Bytes),
		status.AwaitingUpload.Files, status.Versioning)
	if status.Versioning == client.VersioningDisabled {
		fmt.Fprintln(output, "Enable versioning, or a cold object that is deleted or overwritten cannot be restored.")
	}
}

// printPendingActions prints the steps that wait for an operator.
func printPendingActions(output io.Writer, status client.Status) {
	for _, node := range status.AwaitedNodes {
		fmt.Fprintf(output,
			"Restarted replicas wait for %[1]s (catalog: %[2]t, shards: %[3]v). Start it or, if its disk is "+
				"permanently lost, run \"admin declare-lost %[1]s\".\n\n", node.Name,
			node.BlocksCatalog, node.BlockedShards)
	}
	printDrainBlockers(output, status)
	isUpgraded := func(node client.NodeStatus) bool { return node.MaxVersion > status.ClusterVersion }
	if slices.ContainsFunc(status.Nodes, isUpgraded) {
		fmt.Fprintf(output, "The cluster uses version %d until \"admin finalize-upgrade\".\n\n", status.ClusterVersion)
	}
}

func printDrainBlockers(output io.Writer, status client.Status) {
	for _, node := range status.Nodes {
		for _, blocker := range node.DrainBlockers {
			fmt.Fprintf(output, "The drain of %s cannot finish: %s.\n\n", node.Name, blocker)
		}
	}
}
