package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"
)

// markdownEscaper neutralizes the telemetry text that a report quotes.
var markdownEscaper = strings.NewReplacer(
	`\`, `\\`, "`", "\\`", "*", `\*`, "_", `\_`, "[", `\[`, "]", `\]`,
	"<", "&lt;", ">", "&gt;", "&", "&amp;", "|", `\|`,
)

// blockMarkerPattern matches the start of a text up to a character that makes it a heading, a list, a rule or a fence.
var blockMarkerPattern = regexp.MustCompile(`^(\d*)([#+=~.)-])(\D|$)`)

// escapeText returns text as Markdown that is literal at any position in a line.
func escapeText(text string) string {
	text = markdownEscaper.Replace(escapeControlCharacters(lineBreakReplacer.Replace(text)))
	return blockMarkerPattern.ReplaceAllString(strings.TrimLeft(text, " "), `$1\$2$3`)
}

var lineBreakReplacer = strings.NewReplacer("\n", " ", "\r", " ", "\t", " ")

// escapeControlCharacters replaces the characters that a terminal interprets by their JSON escape sequences.
func escapeControlCharacters(text string) string {
	var escapedText strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) {
			fmt.Fprintf(&escapedText, `\u%04x`, character)
		} else {
			escapedText.WriteRune(character)
		}
	}
	return escapedText.String()
}

// FormatMarkdown returns the report for a postmortem.
func FormatMarkdown(result *Result) []byte {
	var report bytes.Buffer
	// writeLine escapes string arguments and writes times in RFC 3339.
	writeLine := func(format string, arguments ...any) {
		for index, argument := range arguments {
			switch value := argument.(type) {
			case string:
				arguments[index] = escapeText(value)
			case time.Time:
				arguments[index] = value.Format(time.RFC3339Nano)
			}
		}
		fmt.Fprintf(&report, format+"\n", arguments...)
	}
	scopeName := result.Service
	if scopeName == "" {
		scopeName = "all services"
	}
	writeLine("# Investigation of %s\n\n%s\n", scopeName, result.Summary)
	fmt.Fprintf(&report, "| | |\n|---|---|\n| Verdict | `%s` |\n", result.Verdict)
	writeLine("| Current window | %s to %s |\n| Baseline | %s to %s |", result.Current.Start, result.Current.End,
		result.Baseline.Start, result.Baseline.End)
	writeLine("| Services examined | %d |\n| Snapshot | %s |\n| ID | %s |",
		result.ScopeServiceCount, result.Snapshot, result.ID)
	for _, cause := range result.Causes {
		writeLine("\n## Cause %d: %s (%s)\n\n%s\n", cause.Rank, cause.Service, cause.Kind, cause.Summary)
		if cause.Detail != "" {
			writeLine("> %s\n", cause.Detail)
		}
		for index, link := range cause.Chain {
			writeLine("%d. **%s** in %s: %s (Evidence %s)", index+1, link.Role, link.Service, link.Summary,
				link.FormatEvidenceNumbers())
		}
		if len(cause.Chain) > 0 {
			writeLine("")
		}
		if cause.ExampleTraceID != "" {
			writeLine("- Example trace: %s", cause.ExampleTraceID)
		}
		for _, event := range cause.Events {
			writeLine("- %s: %s", event.Time, event.Summary)
		}
		if cause.Probability > 0 { // A result that 0.4.0 stored has none.
			writeLine("- Probability: %s", formatProbability(cause.Probability))
		}
		for _, alternative := range cause.Alternatives {
			writeLine("- Alternative (%s): %s %s", formatProbability(alternative.Probability), alternative.Summary,
				alternative.Distinction)
		}
		writeLine("- Path: %s\n", strings.Join(cause.Path, " → "))
		writeLine("| Signal | Measurement | Baseline | Current |\n|---|---|---|---|")
		for _, figure := range cause.Figures {
			baseline := formatQuantity(figure.Baseline, figure.Unit)
			if figure.IsBaselineUnknown {
				baseline = "unknown"
			}
			writeLine("| %s | %s | %s | %s |", figure.Signal, figure.Name, baseline,
				formatQuantity(figure.Current, figure.Unit))
		}
		for index, evidence := range cause.Evidence {
			writeLine("\n**Evidence %d, %s.** %s\n\n```json", index+1, evidence.Signal, evidence.Summary)
			// Compact JSON has no line break, so it cannot close the code block.
			for _, line := range append([]json.RawMessage{evidence.Query}, evidence.Rows...) {
				report.WriteString(escapeControlCharacters(string(line)) + "\n")
			}
			writeLine("```")
		}
	}
	if len(result.Observations) > 0 {
		writeLine("\n## Observations\n")
	}
	for _, event := range result.Observations {
		writeLine("- %s: %s", event.Time, event.Summary)
	}
	if len(result.RuledOut) > 0 {
		writeLine("\n## Ruled out\n")
	}
	for _, candidate := range result.RuledOut {
		writeLine("- %s (%s): %s", candidate.Service, candidate.Kind, candidate.Reason)
	}
	if len(result.Gaps) > 0 {
		writeLine("\n## What could not be seen\n")
	}
	for _, gap := range result.Gaps {
		writeLine("- %s", gap)
	}
	return report.Bytes()
}
