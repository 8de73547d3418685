package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/textform"
)

func newInvestigateCommand() *cobra.Command {
	flags := &connectionFlags{}
	var request client.InvestigationRequest
	var baselineOffset, maxWait time.Duration
	var storedID string
	var symptomFilters []string
	command := &cobra.Command{
		Use:   "investigate [SERVICE]",
		Short: "Find the causes of an anomaly",
		Long: "Find the harm in a current window, such as failed or slow requests, and rank its causes.\n" +
			"SERVICE is where the symptom was seen; without it the whole tenant is searched.\n" +
			"Without --start, the store examines the harm that is going on now, however long ago it began.",
		Example: "  epochstore investigate checkout\n" +
			"  epochstore investigate checkout --start -15m --baseline-offset 7d",
		Args: cobra.MaximumNArgs(1),
		RunE: flags.withClient(func(command *cobra.Command, connection *client.Client, arguments []string) (err error) {
			request.Service = cmp.Or(append(arguments, request.Service)...)
			request.BaselineOffset, request.MaxWait = formatOptionalDuration(baselineOffset),
				formatOptionalDuration(maxWait)
			for _, text := range symptomFilters {
				filter, err := textform.ParseFilter(text)
				if err != nil {
					return fmt.Errorf("--symptom: %w", err)
				}
				request.Symptom.Filter = append(request.Symptom.Filter, filter)
			}
			var result client.Investigation
			if storedID != "" {
				result, err = connection.GetInvestigation(command.Context(), storedID)
			} else {
				err = completeWindows(command, connection, &request)
				if err == nil {
					result, err = connection.Investigate(command.Context(), request)
				}
			}
			return flags.printResult(command, json.RawMessage(result.Body), err, func() {
				textform.PrintInvestigation(command.OutOrStdout(), result)
			})
		}),
	}
	flags.registerInteractive(command)
	command.Flags().StringVar(&request.Service, "service", "", "the same as the SERVICE argument")
	command.Flags().Var(&timeFlag{target: &request.Current.Start}, "start",
		"start of the current window, such as -15m or 2027-01-07T10:00:00Z")
	command.Flags().Var(&timeFlag{target: &request.Current.End}, "end", "end of the current window (default: now)")
	command.Flags().Var(&timeFlag{target: &request.Baseline.Start}, "baseline-start",
		"start of the baseline (default: directly before the current window)")
	command.Flags().Var(&timeFlag{target: &request.Baseline.End}, "baseline-end",
		"end of the baseline (default: the length of the current window later)")
	command.Flags().Var(durationFlag{&baselineOffset}, "baseline-offset",
		"use the current window moved back by this, such as 7d")
	command.Flags().Var(durationFlag{&maxWait}, "max-wait",
		"wait up to this long for all sources to cover the current window")
	command.Flags().StringVar(&request.Snapshot, "snapshot", "", "snapshot ID (default: a new snapshot)")
	command.Flags().StringVar(&storedID, "id", "", "print this stored investigation instead of running one")
	command.Flags().StringArrayVar(&symptomFilters, "symptom", nil,
		"explain a rise in the records that match this filter, such as attr.payment.outcome=declined; repeatable")
	command.Flags().StringVar((*string)(&request.Symptom.Signal), "symptom-signal", "",
		"the records of --symptom: traces (default) or logs")
	command.Flags().StringVar(&request.Symptom.Metric, "symptom-metric", "", "explain a change of this metric")
	command.MarkFlagsMutuallyExclusive("baseline-start", "baseline-offset")
	return command
}

// completeWindows supplies the end of each window that has only a start.
func completeWindows(command *cobra.Command, connection *client.Client, request *client.InvestigationRequest) error {
	now, err := resolveTimeFlags(command, connection, request.Snapshot)
	if err != nil {
		return err
	}
	current, baseline := &request.Current, &request.Baseline
	if (current.Start.IsZero() && !current.End.IsZero()) || (baseline.Start.IsZero() && !baseline.End.IsZero()) {
		return errors.New("--end needs --start, and --baseline-end needs --baseline-start")
	}
	length := defaultWindow
	if !current.Start.IsZero() {
		request.IsOpenEnded, current.End = current.End.IsZero(), cmp.Or(current.End, now)
		length = current.End.Sub(current.Start)
	}
	if !baseline.Start.IsZero() {
		baseline.End = cmp.Or(baseline.End, baseline.Start.Add(length))
	}
	return nil
}
