package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
)

// markdownEscaper neutralizes the telemetry text that a report quotes.
var markdownEscaper = strings.NewReplacer(
	`\`, `\\`, "`", "\\`", "*", `\*`, "_", `\_`, "[", `\[`, "]", `\]`,
	"<", "&lt;", ">", "&gt;", "&", "&amp;", "|", `\|`, "\n", " ", "\r", " ",
)

// FormatMarkdown returns the report for a postmortem.
func (r *Result) FormatMarkdown() []byte {
	var report bytes.Buffer
	// writeLine escapes the string arguments.
	writeLine := func(format string, arguments ...any) {
		for index, argument := range arguments {
			if text, isText := argument.(string); isText {
				arguments[index] = markdownEscaper.Replace(text)
			}
		}
		fmt.Fprintf(&report, format+"\n", arguments...)
	}
	scopeName := r.Service
	if scopeName == "" {
		scopeName = "all services"
	}
	writeLine("# Investigation of %s\n\n%s\n", scopeName, r.Summary)
	writeLine("| | |\n|---|---|\n| Verdict | `%s` |", r.Verdict)
	writeLine("| Current window | %s to %s |\n| Baseline | %s to %s |", r.Current.Start, r.Current.End,
		r.Baseline.Start, r.Baseline.End)
	writeLine("| Services examined | %d |\n| Snapshot | %s |\n| ID | %s |", r.ScopeServiceCount, r.Snapshot, r.ID)
	for _, cause := range r.Causes {
		writeLine("\n## Cause %d: %s (%s)\n\n%s\n", cause.Rank, cause.Service, cause.Kind, cause.Summary)
		if cause.Detail != "" {
			writeLine("> %s\n", cause.Detail)
		}
		if cause.ExampleTraceID != "" {
			writeLine("- Example trace: %s", cause.ExampleTraceID)
		}
		for _, event := range cause.Events {
			writeLine("- %s: %s", event.Time, event.Summary)
		}
		writeLine("- Score: %g\n- Path: %s\n", cause.Score, strings.Join(cause.Path, " → "))
		writeLine("| Signal | Measurement | Baseline | Current |\n|---|---|---|---|")
		for _, figure := range cause.Figures {
			writeLine("| %s | %s | %s | %s |", figure.Signal, figure.Name,
				formatQuantity(figure.Baseline, figure.Unit), formatQuantity(figure.Current, figure.Unit))
		}
		for _, evidence := range cause.Evidence {
			writeLine("\n**%s.** %s\n\n```json", evidence.Signal, evidence.Summary)
			// Compact JSON has no line break, so it cannot close the code block.
			var rows []json.RawMessage
			if err := json.Unmarshal(evidence.Rows, &rows); err != nil {
				rows = nil
			}
			for _, line := range append([]json.RawMessage{evidence.Query}, rows...) {
				report.Write(line)
				report.WriteByte('\n')
			}
			writeLine("```")
		}
	}
	if len(r.Observations) > 0 {
		writeLine("\n## Observations\n")
	}
	for _, event := range r.Observations {
		writeLine("- %s: %s", event.Time, event.Summary)
	}
	if len(r.RuledOut) > 0 {
		writeLine("\n## Ruled out\n")
	}
	for _, candidate := range r.RuledOut {
		writeLine("- %s (%s): %s", candidate.Service, candidate.Kind, candidate.Reason)
	}
	if len(r.Gaps) > 0 {
		writeLine("\n## What could not be seen\n")
	}
	for _, gap := range r.Gaps {
		writeLine("- %s", gap)
	}
	return report.Bytes()
}
