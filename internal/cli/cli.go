// Package cli defines the commands of the epochstore binary. Results go to standard output; progress and errors go to
// standard error.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// sourceVersion is the release that this source belongs to.
const sourceVersion = "0.6.0"

// releaseVersion is set by the linker in deploy/build-release.
var releaseVersion string

// Run executes a command line and returns the exit code. SIGINT or SIGTERM cancels the command's context.
func Run(arguments []string, output, errorOutput io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return Execute(ctx, arguments, Environment{Output: output, ErrorOutput: errorOutput})
}

// Execute is Run in another environment, until ctx ends.
func Execute(ctx context.Context, arguments []string, environment Environment) int {
	root := &cobra.Command{
		Use:           "epochstore",
		Short:         "A store for metrics, traces and logs that traces anomalies to evidence-backed causes",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.Version = cmp.Or(releaseVersion, sourceVersion)
	if info, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" && strings.HasPrefix(info.Main.Version, "v") {
		root.Version += " (built from " + info.Main.Version + ")"
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %q", err, command.CommandPath()+" --help")
	})
	root.AddCommand(
		newDevCommand(), newDemoCommand(), newServerCommand(), newAgentCommand(), newObjectStoreCommand(),
		newLoadgenCommand(), newLoginCommand(), newLogoutCommand(),
		newInvestigateCommand(), newQueryCommand(), newCompareCommand(), newMCPCommand(), newSnapshotCommand(),
		newChangesCommand(), newRulesCommand(), newIncidentsCommand(), newOriginsCommand(), newUsageCommand(), newAdminCommand(),
	)
	root.SetArgs(arguments)
	root.SetIn(environment.Input)
	root.SetOut(environment.Output)
	root.SetErr(environment.ErrorOutput)
	if err := root.ExecuteContext(context.WithValue(ctx, environmentKey{}, environment)); err != nil {
		fmt.Fprintln(environment.ErrorOutput, "epochstore:", err)
		return 1
	}
	return 0
}

// requireFlags marks flags of command as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// ignoreAfterInterrupt returns nil if ctx is canceled, which is the normal way to end a long-running command.
func ignoreAfterInterrupt(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// newGroupCommand returns a command that has only subcommands. An unknown subcommand is an error.
func newGroupCommand(name, description string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}
