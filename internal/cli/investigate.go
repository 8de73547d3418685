package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/client"
)

const maxListedItems = 5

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
				filter, err := parseFilter(text)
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
				printInvestigation(command.OutOrStdout(), result)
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

func printInvestigation(output io.Writer, result client.Investigation) {
	printLine := func(format string, arguments ...any) {
		fmt.Fprintln(output, escapeControlCharacters(fmt.Sprintf(format, arguments...)))
	}
	printLine("Verdict:  %s", result.Verdict)
	printLine("Summary:  %s", result.Summary)
	printLine("Current:  %s to %s", formatTime(result.Current.Start), formatTime(result.Current.End))
	printLine("Baseline: %s to %s", formatTime(result.Baseline.Start), formatTime(result.Baseline.End))
	printLine("Snapshot: %s", result.Snapshot)
	printLine("ID:       %s", result.ID)
	for _, cause := range result.Causes {
		printLine("")
		printLine("%d. %s in %s%s%s", cause.Rank, cause.Kind, cause.Service, formatAttributes(cause.Attributes),
			formatProbability(cause.Probability))
		printLine("   %s", cause.Summary)
		for _, link := range cause.Chain {
			printLine("   -> %-9s  %s [%s]", link.Role, link.Summary, link.FormatEvidenceNumbers())
		}
		for _, alternative := range cause.Alternatives {
			printLine("   Alternative%s: %s %s", formatProbability(alternative.Probability), alternative.Summary,
				alternative.Distinction)
		}
		if cause.Detail != "" {
			printLine("   Detail: %s", cause.Detail)
		}
		if cause.ExampleTraceID != "" {
			printLine("   Example trace: %s", cause.ExampleTraceID)
		}
		for _, event := range cause.Events {
			printLine("   %s  %s", formatTime(event.Time), event.Summary)
		}
		if len(cause.Path) > 1 {
			printLine("   Path: %s", strings.Join(cause.Path, " -> "))
		}
		for _, figure := range cause.Figures {
			baseline := fmt.Sprintf("%.4g", figure.Baseline)
			if figure.IsBaselineUnknown {
				baseline = "unknown"
			}
			printLine("   %s: %s -> %.4g %s", figure.Name, baseline, figure.Current, figure.Unit)
		}
		printLine("   Evidence:")
		for index, evidence := range cause.Evidence {
			printLine("     [%d] %-7s  %s (rows: %d)", index+1, evidence.Signal, evidence.Summary, len(evidence.Rows))
		}
	}
	printSection := func(title string, items []string) {
		if len(items) > 0 {
			fmt.Fprintf(output, "\n%s:\n", title)
		}
		for _, item := range abbreviateList(items) {
			printLine("  %s", item)
		}
	}
	var observations, ruledOut, incomplete []string
	for _, event := range result.Observations {
		observations = append(observations, formatTime(event.Time)+"  "+event.Summary)
	}
	for _, candidate := range result.RuledOut {
		ruledOut = append(ruledOut, fmt.Sprintf("%s (%s): %s", candidate.Service, candidate.Kind, candidate.Reason))
	}
	for _, coverage := range result.Coverage {
		if !coverage.Complete {
			incomplete = append(incomplete, fmt.Sprintf("%s of %s: covered through %s; lagging: %s",
				coverage.Signal, coverage.Service, formatTime(coverage.CoveredThrough),
				strings.Join(abbreviateList(coverage.LaggingSources), ", ")))
		}
	}
	printSection("Observations", observations)
	printSection("Ruled out", ruledOut)
	printSection("Incomplete coverage", incomplete)
	printSection("Not seen", result.Gaps)
}

// formatProbability returns "" for a result that 0.4.0 stored, which has none.
func formatProbability(probability float64) string {
	if probability == 0 {
		return ""
	}
	return fmt.Sprintf(" (probability %.0f%%)", 100*probability)
}

func abbreviateList(items []string) []string {
	if len(items) <= maxListedItems {
		return items
	}
	return append(items[:maxListedItems:maxListedItems], fmt.Sprintf("and %d more", len(items)-maxListedItems))
}

// formatAttributes returns " key=value" for each attribute, in key order.
func formatAttributes[Value any](attributes map[string]Value) string {
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(attributes)) {
		fmt.Fprintf(&text, " %s=%v", key, attributes[key])
	}
	return text.String()
}
