package rulefile

import (
	"regexp/syntax"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// maxListedValueCount bounds the values of a regular expression that count as a finite set.
const maxListedValueCount = 64

// listAcceptedValues returns, by label name, all values that matchers accept, unless those are too many or include the
// empty one. Matcher.SetMatches lacks optional parts, as in "api(-canary)?".
func listAcceptedValues(matchers []*labels.Matcher) map[string][]string {
	valuesByName := map[string][]string{}
	for _, matcher := range matchers {
		var values []string
		if matcher.Type == labels.MatchEqual {
			values = []string{matcher.Value}
		} else if parsed, err := syntax.Parse(matcher.Value, syntax.Perl); matcher.Type == labels.MatchRegexp && err == nil {
			values = expandPattern(parsed)
		}
		if earlier := valuesByName[matcher.Name]; len(values) > 0 && !slices.Contains(values, "") &&
			(earlier == nil || len(values) < len(earlier)) {
			valuesByName[matcher.Name] = values
		}
	}
	return valuesByName
}

// expandPattern returns a superset of the strings that pattern matches, or nil if it finds none of maxListedValueCount.
func expandPattern(pattern *syntax.Regexp) (values []string) {
	switch pattern.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		return []string{""}
	case syntax.OpLiteral:
		if pattern.Flags&syntax.FoldCase == 0 {
			return []string{string(pattern.Rune)}
		}
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(pattern.Rune, 2) {
			for character := bounds[0]; character <= bounds[1] && len(values) <= maxListedValueCount; character++ {
				values = append(values, string(character))
			}
		}
	case syntax.OpQuest, syntax.OpCapture, syntax.OpAlternate:
		if pattern.Op == syntax.OpQuest {
			values = []string{""}
		}
		for _, part := range pattern.Sub {
			alternatives := expandPattern(part)
			if values = append(values, alternatives...); alternatives == nil {
				return nil
			}
		}
	case syntax.OpConcat:
		values = []string{""}
		for _, part := range pattern.Sub {
			prefixes, suffixes := values, expandPattern(part)
			if values = nil; len(prefixes)*len(suffixes) > maxListedValueCount {
				return nil
			}
			for _, prefix := range prefixes {
				for _, suffix := range suffixes {
					values = append(values, prefix+suffix)
				}
			}
		}
	default:
	}
	if len(values) > maxListedValueCount {
		return nil
	}
	return values
}
