package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/agent"
)

func newAgentCommand() *cobra.Command {
	var options agent.Options
	var connection connectionFlags
	var logging logFlags
	command := &cobra.Command{
		Use:   "agent",
		Short: "Receive OTLP on a host, spool it to disk and deliver it with watermarks",
		Example: "  epochstore agent --data-dir /var/lib/epochstore-agent --url " +
			"https://node-1:4318,https://node-2:4318 --api-key-file key",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Logger, err = logging.installLogger(command)
			if err != nil {
				return err
			}
			options.Client, err = connection.resolveOptions()
			if err != nil {
				return err
			}
			// Both have the same default, and an agent that sends to itself would fill its spool.
			if slices.Contains(options.Client.URLs, "http://"+options.HTTPAddress) {
				return fmt.Errorf("--url must name the cluster's nodes, not the agent's own --http-address=%s",
					options.HTTPAddress)
			}
			return agent.Run(command.Context(), options)
		},
	}
	connection.register(command)
	logging.register(command)
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", "", "spool directory (required)")
	flags.StringVar(&options.HTTPAddress,
		"http-address", "127.0.0.1:4318", "listen address of OTLP/HTTP, /ready and /metrics")
	flags.StringVar(&options.GRPCAddress,
		"grpc-address", "127.0.0.1:4317", "listen address of OTLP/gRPC; empty disables it")
	flags.BoolVar(&options.AllowRemote, "allow-remote", false,
		"permit listen addresses outside loopback; senders are not authenticated")
	flags.StringVar(&options.Source, "source", "", "source ID, unique in the tenant (default: the host name)")
	flags.Int64Var(&options.SpoolBytes, "spool-bytes", agent.DefaultSpoolBytes, "disk limit; each signal gets a third")
	flags.Var(newDurationFlag(&options.WatermarkDelay, agent.DefaultWatermarkDelay), "watermark-delay",
		"how late a record can be, and how much older than its process's newest record")
	flags.Var(newDurationFlag(&options.HeartbeatInterval, agent.DefaultHeartbeatInterval), "heartbeat-interval",
		"idle time after which the watermark is sent alone")
	flags.BoolVar(&options.CloseOnExit, "close-on-exit", false,
		"at shutdown, tell the store that this source has ended")
	requireFlags(command, "data-dir")
	return command
}
