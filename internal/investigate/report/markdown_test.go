package report

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"
	"unicode"
)

func TestFormatMarkdownKeepsTelemetryTextLiteral(t *testing.T) {
	blockPattern := regexp.MustCompile(`(?m)^(> |- )? *([#+=~-]+|\d+[.)]|    ) ?Resolved`)
	for _, text := range []string{
		"# Resolved", "  ## Resolved", "- Resolved", "+ Resolved", "12. Resolved", "~~~Resolved", "\t\t\t\tResolved",
		"\x1b[2J\u009b\x7fResolved", "\u202eResolved",
	} {
		row, _ := json.Marshal(text)
		markdown := string(FormatMarkdown(&Result{
			Summary: text, Gaps: []string{"gap " + text},
			Causes: []Cause{{Summary: text, Detail: text, Evidence: []Evidence{{Rows: []json.RawMessage{row}}}}},
		}))
		isControl := func(character rune) bool {
			return character != '\n' && unicode.In(character, unicode.Cc, unicode.Bidi_Control)
		}
		if blockPattern.MatchString(markdown) || strings.ContainsFunc(markdown, isControl) {
			t.Errorf("text=%q is not literal in markdown=%q", text, markdown)
		}
	}
}

func TestMarkdownNumbersTheEvidenceOfEachLink(t *testing.T) {
	text := string(FormatMarkdown(&Result{Causes: []Cause{{
		Chain:    []ChainLink{{Role: roleTrigger, Service: "web", Summary: "More *load*.", Evidence: []int{1}}},
		Evidence: []Evidence{{Signal: "logs"}, {Signal: "traces", Summary: "Count."}},
	}}}))
	for _, expected := range []string{`1. **trigger** in web: More \*load\*. (Evidence 2)`, "**Evidence 2, traces.** Count."} {
		if !strings.Contains(text, expected) {
			t.Errorf("markdown=%q lacks %q", text, expected)
		}
	}
}
