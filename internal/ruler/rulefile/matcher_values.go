package rulefile

import (
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// maxPatternCount bounds the valuePatterns of a regular expression.
const maxPatternCount = 64

// valuePattern is the value prefix or, with hasWildcard, all values that start with prefix and end in suffix.
type valuePattern struct {
	prefix, suffix string
	hasWildcard    bool
}

var anyValue = []valuePattern{{hasWildcard: true}}

func (p valuePattern) appendPattern(next valuePattern) valuePattern {
	switch {
	case !p.hasWildcard:
		next.prefix = p.prefix + next.prefix
		return next
	case next.hasWildcard:
		p.suffix = next.suffix
	default:
		p.suffix += next.prefix
	}
	return p
}

// valueSet is the values that a matcher accepts.
type valueSet struct {
	matcher      *labels.Matcher
	patterns     []valuePattern // A superset. Matcher.SetMatches lacks optional parts, as in "api(-canary)?".
	acceptsEmpty bool
}

func buildValueSets(matchers []*labels.Matcher) (sets []valueSet) {
	for _, matcher := range matchers {
		set := valueSet{matcher, anyValue, matcher.Matches("")}
		if matcher.Type == labels.MatchEqual {
			set.patterns = []valuePattern{{prefix: matcher.Value}}
		} else if parsed, err := syntax.Parse(matcher.Value, syntax.Perl); matcher.Type == labels.MatchRegexp && err == nil {
			set.patterns = expandPattern(parsed)
		}
		sets = append(sets, set)
	}
	return sets
}

// canOverlap returns false only if s and other have no common value.
func (s *valueSet) canOverlap(other *valueSet) bool {
	for _, left := range s.patterns {
		if !left.hasWildcard {
			if other.matcher.Matches(left.prefix) {
				return true
			}
			continue
		}
		for _, right := range other.patterns {
			if !right.hasWildcard && s.matcher.Matches(right.prefix) || right.hasWildcard &&
				(strings.HasPrefix(left.prefix, right.prefix) || strings.HasPrefix(right.prefix, left.prefix)) &&
				(strings.HasSuffix(left.suffix, right.suffix) || strings.HasSuffix(right.suffix, left.suffix)) {
				return true
			}
		}
	}
	return false
}

// expandPattern returns up to maxPatternCount patterns, of which one matches each string that expression matches.
func expandPattern(expression *syntax.Regexp) (patterns []valuePattern) {
	switch expression.Op {
	case syntax.OpEmptyMatch, syntax.OpBeginText, syntax.OpEndText:
		return []valuePattern{{}}
	case syntax.OpLiteral:
		if expression.Flags&syntax.FoldCase == 0 {
			return []valuePattern{{prefix: string(expression.Rune)}}
		}
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(expression.Rune, 2) {
			for character := bounds[0]; character <= bounds[1] && len(patterns) <= maxPatternCount; character++ {
				patterns = append(patterns, valuePattern{prefix: string(character)})
			}
		}
	case syntax.OpQuest, syntax.OpCapture, syntax.OpAlternate:
		if expression.Op == syntax.OpQuest {
			patterns = []valuePattern{{}}
		}
		for _, part := range expression.Sub {
			patterns = append(patterns, expandPattern(part)...)
		}
	case syntax.OpConcat:
		patterns = []valuePattern{{}}
		for _, part := range expression.Sub {
			heads, tails := patterns, expandPattern(part)
			if patterns = nil; len(heads)*len(tails) > maxPatternCount {
				tails = anyValue
			}
			for _, head := range heads {
				for _, tail := range tails {
					patterns = append(patterns, head.appendPattern(tail))
				}
			}
		}
	default:
	}
	if len(patterns) == 0 || len(patterns) > maxPatternCount {
		return anyValue
	}
	return patterns
}
