package textform

import (
	"fmt"
	"io"

	"github.com/epochstore/epochstore/client"
)

// PrintComparison prints the sides and the differences of result.
func PrintComparison(output io.Writer, result *client.Comparison) {
	printSide := func(name string, side client.ComparedSet) {
		fmt.Fprintf(output, "%-10s %d records from %s to %s\n", name, side.Count, FormatTime(side.Start), FormatTime(side.End))
	}
	printSide("Selection:", result.Selection)
	printSide("Baseline:", result.Baseline)
	fmt.Fprintln(output)
	switch {
	case result.Selection.Count == 0 || result.Baseline.Count == 0:
		fmt.Fprintln(output, "A side has no records, so nothing was compared.")
	case len(result.Differences) == 0:
		fmt.Fprintln(output, "No field differs by more than chance.")
	default:
		table := [][]string{{"selection", "baseline", "score", "condition"}}
		for _, difference := range result.Differences {
			table = append(table, []string{
				fmt.Sprintf("%.1f%%", 100*difference.SelectionShare), fmt.Sprintf("%.1f%%", 100*difference.BaselineShare),
				fmt.Sprintf("%.0f", difference.Score), difference.FormatConditions(),
			})
		}
		PrintTable(output, table)
	}
}
