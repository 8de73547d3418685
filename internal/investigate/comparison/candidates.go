package comparison

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	maxValuesPerField = 5
	// minOddsRatio excludes the small differences that bursts make significant among many records.
	minOddsRatio = 1.5
)

// candidate is conditions that can distinguish the sides.
type candidate struct {
	filters     []query.Filter
	valueCounts []int // By filter: the number of values from which it was chosen.
	counts
	score   float64 // Positive for a difference.
	aliases []query.Filter
}

func newCandidate(field, op string, value any, valueCount int) *candidate {
	return &candidate{filters: []query.Filter{{Field: field, Op: op, Value: value}}, valueCounts: []int{valueCount}}
}

func (c *candidate) hasFieldOf(other *candidate) bool {
	return c.filters[0].Field == other.filters[0].Field
}

func newConjunction(first, second *candidate) *candidate {
	return &candidate{
		filters: slices.Concat(first.filters, second.filters), valueCounts: slices.Concat(first.valueCounts, second.valueCounts),
	}
}

// computeOdds returns two numbers whose ratio is the odds ratio of matching, for the selection against the baseline.
func computeOdds(matching, total counts) (selection, baseline float64) {
	others := total.add(matching, -1)
	return matching.selection * others.baseline, matching.baseline * others.selection
}

// isEnriched reports whether matching is a larger share of the selection than of the baseline.
func isEnriched(matching, total counts) bool {
	selection, baseline := computeOdds(matching, total)
	return selection > baseline
}

// computeScore is positive if the share of matching in total differs between the sides.
func computeScore(matching, total counts, valueCounts ...int) float64 {
	// Before they are counted exactly, the elements of arrays can exceed the total.
	matching = counts{min(matching.selection, total.selection), min(max(matching.baseline, 0), total.baseline)}
	if selection, baseline := computeOdds(matching, total); max(selection, baseline) <= minOddsRatio*min(selection, baseline) {
		return 0
	}
	return attribution.MeasureAssociation(matching.toSample(), total.toSample(), valueCounts...)
}

func compareCandidates(left, right *candidate) int {
	if left.score != right.score {
		return cmp.Compare(right.score, left.score)
	}
	// Among aliases, a value precedes a presence, and a short field a long one.
	first, second := left.filters[0], right.filters[0]
	return cmp.Or(cmp.Compare(first.Op, second.Op), len(first.Field)-len(second.Field),
		cmp.Compare(fmt.Sprintf("%#v", left.filters), fmt.Sprintf("%#v", right.filters)))
}

// rankCandidates returns the first limit of the candidates that are differences.
func rankCandidates(candidates []*candidate, limit int) []*candidate {
	candidates = slices.DeleteFunc(candidates, func(c *candidate) bool { return !(c.score > 0) })
	slices.SortFunc(candidates, compareCandidates)
	return candidates[:min(len(candidates), limit)]
}

// listValueCandidates returns the values of field that differ. Each is tested without the records of the stronger ones,
// since a value that is frequent in one side makes all others rare there.
func listValueCandidates(field string, countsByValue map[any]counts, total counts) (chosen []*candidate) {
	var remaining []*candidate
	for value, valueCounts := range countsByValue {
		if computeScore(valueCounts, total, len(countsByValue)) > 0 {
			c := newCandidate(field, query.OpEqual, value, len(countsByValue))
			c.counts, remaining = valueCounts, append(remaining, c)
		}
	}
	for len(remaining) > 0 && len(chosen) < maxValuesPerField && total.selection > 0 && total.baseline > 0 {
		for _, c := range remaining {
			// Of two values that are complements, the one that the selection has comes first.
			if c.score = computeScore(c.counts, total, c.valueCounts...); !isEnriched(c.counts, total) {
				c.score /= 2
			}
		}
		best := remaining[0]
		for _, c := range remaining[1:] {
			if c.score > 0 && compareCandidates(c, best) < 0 {
				best = c
			}
		}
		if best.score <= 0 {
			break
		}
		if text, isText := best.filters[0].Value.(string); isText {
			best.filters[0] = buildTextFilter(field, text, countsByValue)
		}
		chosen, total = append(chosen, best), total.add(best.counts, -1)
		remaining = slices.DeleteFunc(remaining, func(c *candidate) bool { return c == best })
	}
	return chosen
}

// listFieldCandidates is listValueCandidates among the records that have field, and the presence of field if that
// differs by more than any value.
func listFieldCandidates(field string, entry fieldCounts, total counts) []*candidate {
	present, countsByValue := entry.present, entry.byValue
	present = counts{min(present.selection, total.selection), min(present.baseline, total.baseline)}
	if present.baseline < 0 { // The baseline has too many values for a wildcard, and none repeats in the sample.
		return nil
	}
	presence := newCandidate(field, query.OpExists, isEnriched(present, total), 1)
	if presence.counts, presence.score = present, computeScore(present, total, 1); !isEnriched(present, total) {
		presence.counts = total.add(present, -1)
	}
	values := listValueCandidates(field, countsByValue, total)
	if len(values) > 0 && 2*values[0].score > presence.score {
		return values
	}
	return append(listValueCandidates(field, countsByValue, present), presence)
}

// findThreshold returns the bound on a numeric field that best separates the samples, or nil.
func findThreshold(field string, selection, baseline []gjson.Result) (best *candidate) {
	const minValueCount = 10 // Fewer numbers are codes.
	countsByValue := map[any]counts{}
	var values []float64
	for weight, results := range map[counts][]gjson.Result{{selection: 1}: selection, {baseline: 1}: baseline} {
		for _, result := range results {
			if result.Type == gjson.Number {
				countsByValue[result.Num], values = countsByValue[result.Num].add(weight, 1), append(values, result.Num+0)
			}
		}
	}
	if len(countsByValue) < minValueCount {
		return nil
	}
	total, below := sumCounts(countsByValue), counts{}
	slices.Sort(values)
	for _, value := range slices.Compact(values) {
		if score := computeScore(below, total, len(countsByValue)); score > 0 && (best == nil || score > best.score) {
			best = newCandidate(field, query.OpGreaterOrEqual, value, len(countsByValue))
			if best.score = score; isEnriched(below, total) {
				best.filters[0].Op = query.OpLess
			}
		}
		below = below.add(countsByValue[value], 1)
	}
	return best
}
