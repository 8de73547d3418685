package attribution

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// ContrastGroups is ContrastSpans for the rows of a query that groups the records of service by wildcard, and counts
// those that match filter and then all.
func ContrastGroups(service string, baseline, current []query.Row, filter []query.Filter) Contrast {
	var contrast Contrast
	table := buildTable(service, baseline, current)
	// The rows have no total, so the key that most records have provides it.
	for _, values := range table.Values {
		var total Counts
		for _, counts := range values {
			total = total.add(counts, 1)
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

// CountVersions returns the Contrast.VersionCounts of rows that are grouped by version, and count the bad records and
// then all.
func CountVersions(baseline, current []query.Row) map[string]Counts {
	counts := map[string]Counts{}
	for window, rows := range [...][]query.Row{baseline, current} {
		for _, row := range rows {
			var samples [2]changepoint.Sample
			samples[window] = changepoint.Sample{Sum: row.Values[0], Weight: row.Values[1]}
			version, _ := row.Group[0].(string)
			counts[version] = counts[version].add(Counts{samples[0], samples[1]}, 1)
		}
	}
	return counts
}

// CountRepeatingVersions is CountVersions for rows that count calls and then requests. All requests of a version are
// bad if its calls per request have risen by a quarter as much as those of any version.
func CountRepeatingVersions(baseline, current []query.Row) map[string]Counts {
	const maxWeight = 50
	counts, total, maxRatio := CountVersions(baseline, current), Counts{}, 0.0
	for _, ratios := range counts {
		total, maxRatio = total.add(ratios, 1), max(maxRatio, ratios.Current.GetLevel())
	}
	for version, ratios := range counts {
		requests := changepoint.Sample{Weight: min(ratios.Current.Weight, maxWeight)}
		if usualRatio := total.Baseline.GetLevel(); ratios.Current.GetLevel()-usualRatio >= (maxRatio-usualRatio)/4 {
			requests.Sum = requests.Weight
		}
		counts[version] = Counts{changepoint.Sample{Weight: min(ratios.Baseline.Weight, maxWeight)}, requests}
	}
	return counts
}

func getMaximum(first, second changepoint.Sample) changepoint.Sample {
	return changepoint.Sample{Sum: max(first.Sum, second.Sum), Weight: max(first.Weight, second.Weight)}
}

// buildTable reads rows whose last value counts all records. An earlier one counts the bad records.
func buildTable(service string, baseline, current []query.Row) (table Table) {
	for window, rows := range [...][]query.Row{baseline, current} {
		for _, row := range rows {
			field, _ := row.Group[0].(string)
			if _, isNested := row.Group[1].([]byte); isNested || row.Group[1] == nil {
				continue
			}
			var samples [2]changepoint.Sample
			samples[window] = changepoint.Sample{Sum: row.Values[0], Weight: row.Values[len(row.Values)-1]}
			prefix, name, _ := strings.Cut(field, ".")
			table.AddCounts(Key{Service: service, Name: name, IsResource: prefix == "resource"}, row.Group[1],
				Counts{samples[0], samples[1]})
		}
	}
	return table
}

// ContrastReceivers finds the hosts or the zone that have lost their share of the requests of service. The rows count
// those requests by resource attribute. A call that reaches no handler does not record for which instance it was.
func ContrastReceivers(service string, baseline, current []query.Row) (contrast Contrast) {
	table := buildTable(service, baseline, current)
	for _, name := range semconv.PlacementKeys {
		key := Key{Service: service, Name: name, IsResource: true}
		if separator := findMissingValues(key, table.Values[key]); separator != nil &&
			!slices.ContainsFunc(contrast.Separators, separator.isAliasOf) {
			contrast.Separators = append(contrast.Separators, separator)
		}
	}
	slices.SortStableFunc(contrast.Separators, func(left, right *Separator) int {
		return len(left.Values) - len(right.Values)
	})
	return contrast
}

// findMissingValues returns nil unless a few values have lost requests and another known one has not.
func findMissingValues(key Key, countsByValue map[any]Counts) *Separator {
	test := changepoint.Test{Distribution: changepoint.Binomial, IsDecrease: true, MinRatio: 1.3}
	key.IsIndirect = true
	separator := &Separator{Key: key, Class: semconv.ClassifyKey(key.Name), IsMissing: true}
	var knownCounts Counts
	for _, counts := range countsByValue {
		if counts.Baseline.Weight > 0 {
			knownCounts = knownCounts.add(counts, 1)
		}
	}
	for value, counts := range countsByValue {
		shift := changepoint.CompareSamples(
			changepoint.Sample{Sum: counts.Baseline.Weight, Weight: knownCounts.Baseline.Weight},
			changepoint.Sample{Sum: counts.Current.Weight, Weight: knownCounts.Current.Weight}, test)
		if shift.Effect >= 1 && shift.Z >= 3.5 {
			separator.Values, separator.Affected = append(separator.Values, value), separator.Affected.add(counts, 1)
		}
	}
	if len(separator.Values) == 0 || len(separator.Values) > maxSeparatorValues ||
		separator.Class == semconv.KeyVersion {
		return nil
	}
	separator.Deviance = minSeparatorDeviance + float64(extraValuePenalty*(maxSeparatorValues-len(separator.Values)))
	slices.SortFunc(separator.Values, compareValues)
	return separator
}

// FindConfinedGroup returns the host or version to which the rollups confine the own degradation of candidate, or nil.
// A sample can have too few of its requests to separate them from the usual bad ones.
func FindConfinedGroup(candidate *localize.Candidate) *Separator {
	callPath := candidate.CallPaths[0]
	index := slices.IndexFunc(candidate.Links, func(link localize.Link) bool {
		return link.IsConfined && !link.IsProvisional && link.Service == callPath.Service && link.Kind == callPath.Kind
	})
	if index < 0 {
		return nil
	}
	symptom, origin := candidate.Links[index], callPath.Example.GetOrigin()
	class, value, exampleValue := semconv.KeyInstance, symptom.Host, origin.Host
	if symptom.Version != "" {
		class, value, exampleValue = semconv.KeyVersion, symptom.Version, origin.Version
	}
	for _, name := range semconv.PlacementKeys {
		if semconv.ClassifyKey(name) == class && findResourceValue(origin, name) == exampleValue {
			key := Key{Service: symptom.Service, Name: name, IsResource: true}
			return &Separator{Key: key, Class: class, Values: []any{value}, Deviance: minSeparatorDeviance}
		}
	}
	return nil
}
