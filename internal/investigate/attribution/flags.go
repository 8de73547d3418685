package attribution

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/semconv"
)

// listSwitchedFlags returns the variants of feature flags that nearly all current spans have, and that the baseline
// lacks. They separate no spans, because no control group remains.
func listSwitchedFlags(baseline, current []localize.LabeledSpan) (flags []*Separator) {
	index := slices.IndexFunc(current, func(span localize.LabeledSpan) bool { return span.IsBad })
	if index < 0 || len(baseline) < minMedianCount {
		return nil
	}
	visitAttributes(current[index].Span, func(key Key, value block.Value) {
		if semconv.ClassifyKey(key.Name) != semconv.KeyFlag || convertValue(value) == nil {
			return
		}
		flag := &Separator{Key: key, Class: semconv.KeyFlag, Values: []any{convertValue(value)}, IsNew: true}
		earlier, _ := flag.divideSpans(baseline)
		if _, others := flag.divideSpans(current); 10*len(earlier) < len(baseline) && 10*len(others) < len(current) {
			flags = append(flags, flag)
		}
	})
	return flags
}
