package attribution

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/query"
)

// ContrastGroups is ContrastSpans for the rows of a query that groups the records of service by wildcard, and counts
// those that match filter and then all.
func ContrastGroups(service string, baseline, current []query.Row, filter []query.Filter) Contrast {
	contrast := Contrast{VersionCounts: map[string]Counts{}}
	var table Table
	for window, rows := range [...][]query.Row{baseline, current} {
		for _, row := range rows {
			field, _ := row.Group[0].(string)
			if _, isNested := row.Group[1].([]byte); isNested || row.Group[1] == nil {
				continue
			}
			var samples [2]changepoint.Sample
			samples[window] = changepoint.Sample{Sum: row.Values[0], Weight: row.Values[1]}
			prefix, name, _ := strings.Cut(field, ".")
			table.AddCounts(Key{Service: service, Name: name, IsResource: prefix == "resource"}, row.Group[1],
				Counts{samples[0], samples[1]})
		}
	}
	// The rows have no total, so the key that most records have provides it.
	for key, values := range table.Values {
		var total Counts
		for value, counts := range values {
			total = total.add(counts, 1)
			if version, isText := value.(string); isText && key.Name == "service.version" {
				contrast.VersionCounts[version] = contrast.VersionCounts[version].add(counts, 1)
			}
		}
		table.Total = Counts{
			getMaximum(table.Total.Baseline, total.Baseline), getMaximum(table.Total.Current, total.Current),
		}
	}
	contrast.Separators = slices.DeleteFunc(table.ListSeparators(), func(separator *Separator) bool {
		return slices.ContainsFunc(filter, func(condition query.Filter) bool {
			return condition.Field == separator.GetField()
		})
	})
	return contrast
}

func getMaximum(first, second changepoint.Sample) changepoint.Sample {
	return changepoint.Sample{Sum: max(first.Sum, second.Sum), Weight: max(first.Weight, second.Weight)}
}
