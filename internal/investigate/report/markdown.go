package report

import (
	"bytes"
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
		if unicode.In(character, unicode.Cc, unicode.Bidi_Control) {
			fmt.Fprintf(&escapedText, `\u%04x`, character)
		} else {
			escapedText.WriteRune(character)
		}
	}
	return escapedText.String()
}

// MarkdownWriter builds a document in which quoted text stays literal.
type MarkdownWriter struct{ bytes.Buffer }

// URL is the target of a link, for MarkdownWriter.WriteLine.
type URL string

var urlEscaper = strings.NewReplacer("(", "%28", ")", "%29", " ", "%20")

// WriteLine escapes the arguments of the types string and URL, and writes times in UTC.
func (w *MarkdownWriter) WriteLine(format string, arguments ...any) {
	for index, argument := range arguments {
		switch value := argument.(type) {
		case string:
			arguments[index] = escapeText(value)
		case URL:
			arguments[index] = urlEscaper.Replace(escapeControlCharacters(string(value)))
		case time.Time:
			arguments[index] = value.UTC().Format(time.RFC3339)
		}
	}
	fmt.Fprintf(w, format+"\n", arguments...)
}

// WriteList writes a section, unless items is empty.
func (w *MarkdownWriter) WriteList(heading string, items []string) {
	if len(items) > 0 {
		w.WriteLine("\n## %s\n", heading)
	}
	for _, item := range items {
		w.WriteLine("- %s", item)
	}
}

// FormatMarkdown returns the report for a postmortem. The queries and rows of its evidence stay in the JSON.
func FormatMarkdown(result *Result) []byte {
	var report MarkdownWriter
	writeLine := report.WriteLine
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
			writeLine("\n**Evidence %d, %s.** %s", index+1, evidence.Signal, evidence.Summary)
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
	report.WriteList("What could not be seen", result.Gaps)
	if len(result.Causes) > 0 {
		writeLine("\n`epochstore investigate --json --id %s` prints the query and the rows of all evidence.", URL(result.ID))
	}
	return report.Bytes()
}
