package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// The targets.
const (
	minCorrectPercent      = 80
	maxFalseCausePercent   = 2
	maxInconclusivePercent = 10
)

// writeReport writes the grades of each fault and the totals. It returns an error for each missed target.
func writeReport(output io.Writer, checks []check) error {
	if len(checks) == 0 {
		return errors.New("no check was run")
	}
	slices.SortFunc(checks, func(left, right check) int {
		return cmp.Or(cmp.Compare(left.delay, right.delay), cmp.Compare(right.scope, left.scope))
	})
	rows, groups := map[string]string{}, map[string][]grade{}
	var healthyGrades []grade
	for _, completedCheck := range checks {
		if completedCheck.scenario.expected == nil {
			healthyGrades = append(healthyGrades, completedCheck.grade)
			continue
		}
		rows[completedCheck.scenario.name] += fmt.Sprintf("\t+%s %s: %s", completedCheck.delay, completedCheck.scope,
			completedCheck.grade)
		group := fmt.Sprintf("%s faults at +%s", completedCheck.scenario.getSetName(), completedCheck.delay)
		groups[group] = append(groups[group], completedCheck.grade)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		fmt.Fprintln(table, name+rows[name])
	}
	failures := []error{table.Flush()}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if percent := writeShare(output, name, groups[name], gradeCorrect); percent < minCorrectPercent {
			failures = append(failures,
				fmt.Errorf("%s: correct=%.1f%% is below %d%%", name, percent, minCorrectPercent))
		}
	}
	if len(healthyGrades) > 0 {
		falseCausePercent := writeShare(output, "healthy", healthyGrades, gradeWrongCause)
		inconclusivePercent := writeShare(output, "healthy", healthyGrades, gradeInconclusive, gradeError)
		if falseCausePercent > maxFalseCausePercent || inconclusivePercent > maxInconclusivePercent {
			failures = append(failures, fmt.Errorf(
				"healthy: wrong_cause=%.1f%% and inconclusive=%.1f%%, limits %d%% and %d%%",
				falseCausePercent, inconclusivePercent, maxFalseCausePercent, maxInconclusivePercent))
		}
	}
	return errors.Join(failures...)
}

// writeShare writes and returns the percentage of grades that are among selectedGrades.
func writeShare(output io.Writer, title string, grades []grade, selectedGrades ...grade) float64 {
	selectedCount := 0
	for _, actual := range grades {
		if slices.Contains(selectedGrades, actual) {
			selectedCount++
		}
	}
	percent := 100 * float64(selectedCount) / float64(len(grades))
	fmt.Fprintf(output, "%s: %v in %d of %d checks (%.1f%%)\n",
		title, selectedGrades, selectedCount, len(grades), percent)
	return percent
}
