package cli

import (
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/mcpserver"
)

func newMCPCommand() *cobra.Command {
	flags := &connectionFlags{options: client.Options{RetryTimeout: defaultRetryTimeout}}
	command := &cobra.Command{
		Use:   "mcp",
		Short: "Serve a cluster's read-only tools to a language model, over standard input and output",
		Args:  cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, _ []string) error {
			ctx := command.Context()
			return ignoreAfterInterrupt(ctx, mcpserver.NewServer(connection).Run(ctx, &mcp.StdioTransport{}))
		}),
	}
	flags.register(command)
	return command
}
