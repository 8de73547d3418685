package textform

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/client"
)

const maxListedItems = 5

// PrintInvestigation prints result without the rows of its evidence.
func PrintInvestigation(output io.Writer, result client.Investigation) {
	printLine := func(format string, arguments ...any) {
		fmt.Fprintln(output, EscapeControlCharacters(fmt.Sprintf(format, arguments...)))
	}
	printLine("Verdict:  %s", result.Verdict)
	printLine("Summary:  %s", result.Summary)
	printLine("Current:  %s to %s", FormatTime(result.Current.Start), FormatTime(result.Current.End))
	printLine("Baseline: %s to %s", FormatTime(result.Baseline.Start), FormatTime(result.Baseline.End))
	printLine("Snapshot: %s", result.Snapshot)
	printLine("ID:       %s", result.ID)
	for _, cause := range result.Causes {
		printLine("")
		printLine("%d. %s in %s%s%s", cause.Rank, cause.Kind, cause.Service, FormatAttributes(cause.Attributes),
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
			printLine("   %s  %s", FormatTime(event.Time), event.Summary)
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
		if len(cause.Evidence) > 0 {
			printLine("   Evidence:")
		}
		for index, evidence := range cause.Evidence {
			printLine("     [%d] %-7s  %s (rows: %d)", index+1, evidence.Signal, evidence.Summary, len(evidence.Rows))
		}
	}
	printSection := func(title string, items []string) {
		if len(items) > 0 {
			fmt.Fprintf(output, "\n%s:\n", title)
		}
		for _, item := range AbbreviateList(items) {
			printLine("  %s", item)
		}
	}
	var observations, ruledOut, incomplete []string
	for _, event := range result.Observations {
		observations = append(observations, FormatTime(event.Time)+"  "+event.Summary)
	}
	for _, candidate := range result.RuledOut {
		ruledOut = append(ruledOut, fmt.Sprintf("%s (%s): %s", candidate.Service, candidate.Kind, candidate.Reason))
	}
	for _, coverage := range result.Coverage {
		if !coverage.Complete {
			status := cmp.Or(coverage.Status, "lagging") // Stored results of early releases have no status.
			if len(coverage.LaggingSources) > 0 {
				status += ": " + strings.Join(AbbreviateList(coverage.LaggingSources), ", ")
			}
			incomplete = append(incomplete, fmt.Sprintf("%s of %s: covered through %s; %s",
				coverage.Signal, coverage.Service, FormatTime(coverage.CoveredThrough), status))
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

// AbbreviateList replaces the end of a long list by its length.
func AbbreviateList(items []string) []string {
	if len(items) <= maxListedItems {
		return items
	}
	return append(items[:maxListedItems:maxListedItems], fmt.Sprintf("and %d more", len(items)-maxListedItems))
}

// FormatAttributes returns " key=value" for each attribute, in key order.
func FormatAttributes[Value any](attributes map[string]Value) string {
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(attributes)) {
		fmt.Fprintf(&text, " %s=%v", key, attributes[key])
	}
	return text.String()
}
