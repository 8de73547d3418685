package textform

import (
	"cmp"
	"strings"

	"github.com/epochstore/epochstore/client"
)

// TabulateChanges returns a table with the first record of each change.
func TabulateChanges(changes []client.Change) [][]string {
	rows := [][]string{{"TIME", "KIND", "TARGET", "ID", "RECORD"}}
	for _, change := range changes {
		text := "The version appears."
		if len(change.Records) > 0 {
			text = change.Records[0].Service + ": " + change.Records[0].Text
		}
		target := cmp.Or(strings.Join(change.Services, ","), strings.Join(change.Hosts, ","), "-")
		rows = append(rows, []string{FormatTime(change.Time), change.Kind, target, cmp.Or(change.ID, "-"), text})
	}
	return rows
}
