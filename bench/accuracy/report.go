package main

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/report"
)

// check is one named condition on a result.
type check struct {
	name     string
	isPassed bool
}

// outcome is the checks of one case.
type outcome struct {
	group, label string
	result       *report.Result
	checks       []check
}

func (o *outcome) listFailures() (names []string) {
	for _, caseCheck := range o.checks {
		if !caseCheck.isPassed {
			names = append(names, caseCheck.name)
		}
	}
	return names
}

// countPassed counts the outcomes of a group that pass a check, and those that have it. An empty group selects all.
func countPassed(outcomes []outcome, group, checkName string) (passedCount, totalCount int) {
	for _, scoredOutcome := range outcomes {
		for _, caseCheck := range scoredOutcome.checks {
			if caseCheck.name == checkName && (group == "" || scoredOutcome.group == group) {
				totalCount++
				if caseCheck.isPassed {
					passedCount++
				}
			}
		}
	}
	return passedCount, totalCount
}

// writeFailures lists the cases that fail a check. With isVerbose it adds the whole result of every case.
func writeFailures(writer io.Writer, outcomes []outcome, isVerbose bool) error {
	for _, scoredOutcome := range outcomes {
		failures := scoredOutcome.listFailures()
		if len(failures) == 0 && !isVerbose {
			continue
		}
		fmt.Fprintf(writer, "%s failed=%q verdict=%s\n", scoredOutcome.label, failures, scoredOutcome.result.Verdict)
		for _, cause := range scoredOutcome.result.Causes {
			fmt.Fprintf(writer, "    %d. score=%g %s %s: %s\n", cause.Rank, cause.Score, cause.Service, cause.Kind,
				cause.Summary)
		}
		if isVerbose {
			if err := json.NewEncoder(writer).Encode(scoredOutcome.result); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeTable writes a Markdown table with a row for each group and a column for each check.
func writeTable(writer io.Writer, outcomes []outcome) {
	var groups, checkNames []string
	for _, scoredOutcome := range outcomes {
		if !slices.Contains(groups, scoredOutcome.group) {
			groups = append(groups, scoredOutcome.group)
		}
		for _, caseCheck := range scoredOutcome.checks {
			if !slices.Contains(checkNames, caseCheck.name) {
				checkNames = append(checkNames, caseCheck.name)
			}
		}
	}
	fmt.Fprintf(writer, "\n| | %s |\n|---|%s\n", strings.Join(checkNames, " | "),
		strings.Repeat("---|", len(checkNames)))
	for _, group := range append(groups, "") {
		cells := []string{group}
		if group == "" {
			cells[0] = "**All**"
		}
		for _, name := range checkNames {
			cell := ""
			if passedCount, totalCount := countPassed(outcomes, group, name); totalCount > 0 {
				cell = fmt.Sprintf("%d/%d", passedCount, totalCount)
			}
			cells = append(cells, cell)
		}
		fmt.Fprintf(writer, "| %s |\n", strings.Join(cells, " | "))
	}
}
