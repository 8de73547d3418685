package cli

import (
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/agent"
	"github.com/epochstore/epochstore/internal/api"
)

// isOwnURL reports whether text leads to listenAddress, under any name of the loopback interface.
func isOwnURL(text, listenAddress string) bool {
	target, err := url.Parse(text)
	host, port, _ := net.SplitHostPort(listenAddress)
	if err != nil || target.Port() != port {
		return false
	}
	listensOnAll := host == "" || net.ParseIP(host).IsUnspecified()
	isLocalhost := func(name string) bool { return strings.EqualFold(name, "localhost") || name == "127.0.0.1" }
	return target.Hostname() == host || (listensOnAll && api.IsLoopback(target.Host)) ||
		(isLocalhost(host) && isLocalhost(target.Hostname()))
}

func newAgentCommand() *cobra.Command {
	var options agent.Options
	var connection connectionFlags
	var logging logFlags
	command := &cobra.Command{
		Use:   "agent",
		Short: "Receive OTLP and Loki pushes on a host, spool them and deliver them with watermarks",
		Example: "  epochstore agent --data-dir /var/lib/epochstore-agent --url " +
			"https://node-1:4318,https://node-2:4318 --api-key-file key",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Logger, err = logging.installLogger(command)
			if err != nil {
				return err
			}
			defer logging.output.close()
			options.Client, err = connection.resolveOptions()
			if err != nil {
				return err
			}
			// Both have the same default, and an agent that sends to itself would fill its spool.
			isOwn := func(text string) bool { return isOwnURL(text, options.HTTPAddress) }
			if slices.ContainsFunc(options.Client.URLs, isOwn) {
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
	flags.BoolVar(&options.RequireRedactionRules, "require-redaction-rules", false,
		"refuse all requests, not only card numbers, while the tenant's redaction rules are unknown")
	requireFlags(command, "data-dir")
	return command
}
