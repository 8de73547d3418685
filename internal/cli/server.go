package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/objsim"
)

// logFlags selects the format and level of the log on standard error.
type logFlags struct {
	format string
	level  slog.Level
	output *logOutput
}

func (f *logFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.format, "log-format", "text", "text or json")
	command.Flags().TextVar(&f.level, "log-level", slog.LevelInfo, "minimum `level`: debug, info, warn or error")
}

// installLogger sets and returns the default logger. After a success, the caller must call f.output.close.
func (f *logFlags) installLogger(command *cobra.Command) (*slog.Logger, error) {
	if f.format != "text" && f.format != "json" {
		return nil, fmt.Errorf("--log-format=%q is not one of text, json", f.format)
	}
	f.output = newLogOutput(command.ErrOrStderr())
	if options := (&slog.HandlerOptions{Level: f.level}); f.format == "text" {
		slog.SetDefault(slog.New(slog.NewTextHandler(f.output, options)))
	} else {
		slog.SetDefault(slog.New(slog.NewJSONHandler(f.output, options)))
	}
	return slog.Default(), nil
}

func newServerCommand() *cobra.Command {
	var options node.Options
	var logging logFlags
	var configFile string
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one node",
		Long: `Run one node. It asks the --join addresses until it has joined; "epochstore admin init" creates a ` +
			`new cluster.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Logger, err = logging.installLogger(command)
			if err != nil {
				return err
			}
			defer logging.output.close()
			options.Config, err = config.Load(configFile)
			if err != nil {
				return err
			}
			options.Thresholds = getEnvironment(command.Context()).Thresholds
			return node.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "node name, unique in the cluster (default: the host name)")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "data directory (required)")
	flags.StringVar(&options.HTTPAddress, "http-address", "127.0.0.1:4318", "listen address of the HTTP API")
	flags.StringVar(&options.GRPCAddress,
		"grpc-address", "127.0.0.1:4317", "listen address of OTLP/gRPC; empty disables it")
	flags.StringVar(&options.RPCAddress, "rpc-address", "127.0.0.1:4319", "listen address for other nodes")
	flags.StringVar(&options.AdvertiseHost,
		"advertise-host", "", "host, or host:port, at which other nodes reach this one")
	flags.StringSliceVar(&options.JoinAddresses, "join", nil, "RPC addresses of other nodes")
	flags.StringSliceVar(&options.Roles, "roles", nil, "any of catalog, hot, warm (default: all)")
	flags.StringVar(&options.Zone, "zone", "", "failure domain; copies go to different zones if possible")
	flags.StringVar(&options.ObjectStoreURL,
		"object-store-url", "", "S3 endpoint of the cold tier; overrides object_store.url")
	flags.Int64Var(&options.MemoryBytes, "memory-bytes", 0,
		"memory budget unless node.memory_bytes is set (default: a share of the machine's)")
	flags.StringVar(&configFile, "config", "", "YAML configuration file")
	logging.register(command)
	requireFlags(command, "data-dir")
	return command
}

func newObjectStoreCommand() *cobra.Command {
	var options objsim.Options
	var configFile string
	command := &cobra.Command{
		Use:   "objstore-sim",
		Short: "Run an S3 server that imitates slow, eventually consistent object storage",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := config.Load(configFile)
			if err != nil {
				return err
			}
			options.Faults = configuration.ObjectStoreSim
			return objsim.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Address,
		"address", "127.0.0.1:4517", "listen address; the simulator does not authenticate requests")
	flags.StringVar(&options.Directory, "data-dir", "", "directory of the objects (required)")
	flags.StringVar(&configFile, "config", "", "YAML configuration file with the object_store_sim section")
	requireFlags(command, "data-dir")
	return command
}
