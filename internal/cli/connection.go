package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
)

const (
	apiKeyVariable      = "EPOCHSTORE_API_KEY"
	urlVariable         = "EPOCHSTORE_URL"
	defaultURL          = "http://127.0.0.1:4318"
	defaultRetryTimeout = 10 * time.Second
)

// connectionFlags are the flags of every command that uses the HTTP API.
type connectionFlags struct {
	options          client.Options
	clusterDirectory string
	apiKeyFile       string
	caFile           string
	isJSON           bool
}

// register adds the flags that locate and authenticate to a cluster, for command and its subcommands.
func (f *connectionFlags) register(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringSliceVar(&f.options.URLs, "url", nil, "node URLs (default: $"+urlVariable+", else "+defaultURL+")")
	flags.StringVar(&f.clusterDirectory, "cluster", "", `data directory of "epochstore dev", whose nodes replace --url`)
	flags.StringVar(&f.apiKeyFile,
		"api-key-file", "", "file with the API key or a token (default: the key in $"+apiKeyVariable+")")
	flags.StringVar(&f.options.Tenant, "tenant", "", "tenant, for a user with several or on a cluster without API keys")
	flags.StringVar(&f.caFile, "ca-file", "", "PEM certificates to trust instead of the system's")
}

// registerInteractive is register, plus the flags of a command that prints a result and exits.
func (f *connectionFlags) registerInteractive(command *cobra.Command) {
	f.register(command)
	command.PersistentFlags().Var(newDurationFlag(&f.options.RetryTimeout, defaultRetryTimeout), "retry-timeout",
		"how long to retry a failing request; 0 is unlimited")
	command.PersistentFlags().BoolVar(&f.isJSON, "json", false, "print JSON")
	command.PersistentPreRunE = rejectEmptyValues
}

// rejectEmptyValues fails for an empty argument or flag value, which is usually an unset shell variable. As a default,
// it would select another snapshot, tenant or cluster. An empty --cursor is the first page of a loop.
func rejectEmptyValues(command *cobra.Command, arguments []string) (err error) {
	if index := slices.Index(arguments, ""); index >= 0 {
		return fmt.Errorf("argument %d is empty", index+1)
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		isEmpty := flag.Value.Type() == "string" && strings.TrimSpace(flag.Value.String()) == ""
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			isEmpty = len(list.GetSlice()) == 0
		}
		if isEmpty && flag.Name != "cursor" {
			err = fmt.Errorf("--%s is empty; give it a value or omit it", flag.Name)
		}
	})
	return err
}

func (f *connectionFlags) resolveOptions() (options client.Options, err error) {
	options, options.APIKey = f.options, os.Getenv(apiKeyVariable)
	if options.Tenant != "" && strings.TrimSpace(options.Tenant) == "" { // HTTP would trim it to the default tenant.
		return options, errors.New("--tenant is empty apart from spaces; give it a value or omit it")
	}
	if f.clusterDirectory != "" {
		options.URLs, err = devcluster.ReadURLs(f.clusterDirectory)
		if err != nil {
			return options, err
		}
	}
	if len(options.URLs) == 0 {
		options.URLs = strings.Split(cmp.Or(os.Getenv(urlVariable), defaultURL), ",")
	}
	if f.apiKeyFile != "" {
		key, err := os.ReadFile(f.apiKeyFile)
		if err != nil {
			return options, err
		}
		options.APIKey = strings.TrimSpace(string(key))
	}
	if f.caFile != "" {
		options.TLSConfig, err = client.LoadTLSConfig(f.caFile)
	}
	return options, err
}

// withClient adapts a function that needs a client to cobra's RunE.
func (f *connectionFlags) withClient(
	run func(*cobra.Command, *client.Client, []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		options, err := f.resolveOptions()
		if err != nil {
			return err
		}
		if options.APIKey == "" {
			options.GetToken = func(ctx context.Context) (string, error) { return getLoginToken(ctx, options.URLs) }
		}
		options.Transport = getEnvironment(command.Context()).Transport
		connection, err := client.New(options)
		if err != nil {
			return err
		}
		defer connection.Close()
		return run(command, connection, arguments)
	}
}

// printResult prints value with --json, and otherwise calls printText. It returns err if that is not nil.
func (f *connectionFlags) printResult(command *cobra.Command, value any, err error, printText func()) error {
	if err != nil {
		return err
	}
	if f.isJSON {
		return printJSON(command.OutOrStdout(), value)
	}
	printText()
	return nil
}

// printConfirmation is printResult for a command whose result is only success.
func (f *connectionFlags) printConfirmation(command *cobra.Command, err error, message string) error {
	return f.printResult(command, struct{}{}, err, func() { command.Println(message) })
}
