package kernel

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// listRequiredStrings returns literals that every match of expression contains, longest first.
func listRequiredStrings(expression *regexp.Regexp) [][]byte {
	parsed, err := syntax.Parse(expression.String(), syntax.Perl)
	if err != nil {
		return nil
	}
	required := appendRequiredStrings(nil, parsed)
	slices.SortStableFunc(required, func(a, b []byte) int { return len(b) - len(a) })
	return required
}

func appendRequiredStrings(required [][]byte, node *syntax.Regexp) [][]byte {
	switch {
	case node.Op == syntax.OpLiteral:
		// U+FFFD also matches a byte that is not valid UTF-8.
		if node.Flags&syntax.FoldCase == 0 && !slices.Contains(node.Rune, utf8.RuneError) {
			required = append(required, []byte(string(node.Rune)))
		}
	case node.Op == syntax.OpConcat, node.Op == syntax.OpCapture, node.Op == syntax.OpPlus, node.Op == syntax.OpRepeat && node.Min > 0:
		for _, child := range node.Sub {
			required = appendRequiredStrings(required, child)
		}
	}
	return required
}
