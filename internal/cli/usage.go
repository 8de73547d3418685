package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/textform"
)

func newUsageCommand() *cobra.Command {
	flags, limit := &connectionFlags{}, 0
	command := &cobra.Command{
		Use: "usage [SERVICE...]", Short: "Show the retention of each signal, and the stored bytes of the largest services",
		Args: cobra.ArbitraryArgs,
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) error {
			usage, err := connection.GetUsage(command.Context(), arguments, limit)
			return flags.printResult(command, usage, err, func() { printUsage(command, &usage) })
		}),
	}
	flags.registerInteractive(command)
	command.Flags().IntVar(&limit, "limit", 20, "number of services to list")
	return command
}

func printUsage(command *cobra.Command, usage *client.Usage) {
	rows := [][]string{{"SIGNAL", "STORED", "RETENTION", "EXPIRED BEFORE"}}
	for _, signal := range usage.Signals {
		period, expiredBefore := time.Duration(signal.RetentionSeconds)*time.Second, "-"
		retention := period.String()
		if period%model.Day == 0 {
			retention = fmt.Sprintf("%dd", period/model.Day)
		}
		if !signal.ExpiredBefore.IsZero() {
			expiredBefore = textform.FormatTime(signal.ExpiredBefore)
		}
		rows = append(rows, []string{string(signal.Signal), formatBytes(signal.Bytes), retention, expiredBefore})
	}
	textform.PrintTable(command.OutOrStdout(), rows)
	command.Println()
	rows = [][]string{{"SERVICE", "STORED", "SHARE", "METRICS", "TRACES", "LOGS"}}
	for _, service := range usage.Services {
		rows = append(rows, []string{
			service.Service, formatBytes(service.Bytes), fmt.Sprintf("%.1f%%", 100*float64(service.Bytes)/float64(max(usage.Bytes, 1))),
			formatBytes(service.MetricsBytes), formatBytes(service.TracesBytes), formatBytes(service.LogsBytes),
		})
	}
	textform.PrintTable(command.OutOrStdout(), rows)
	if len(usage.Services) < usage.ServiceCount {
		command.PrintErrf("%d of %d services are listed.\n", len(usage.Services), usage.ServiceCount)
	}
	if usage.IsSampled {
		command.PrintErrln("The sizes of services are estimated from a sample of the parts.")
	}
	if usage.UnattributedBytes > 0 {
		command.PrintErrf("Parts of %s are unreadable, and count for no service. See: epochstore admin status\n",
			formatBytes(usage.UnattributedBytes))
	}
}
