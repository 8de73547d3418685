package attribution

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/semconv"
)

// networkKeys name the parts of a network, whose faults affect the calls from them and those to them.
var networkKeys = [...]string{"cloud.availability_zone", "cloud.region", "k8s.node.name", semconv.HostName}

// selectEndKeys returns, for each of networkKeys, the value that most bad spans have at one of their ends. common has
// those that nearly all have.
func selectEndKeys(spans []localize.LabeledSpan) (keys, common []Key) {
	const minBadCount = 4
	for _, name := range networkKeys {
		key, counts, badCount := Key{Name: name, IsResource: true, IsIndirect: true}, map[string]int{}, 0
		values := resourceValues{}
		for _, span := range spans {
			if !span.IsBad {
				continue
			}
			caller, _ := values.findValue(span.GetOrigin(), name).(string)
			callee, _ := values.findValue(cmp.Or(span.GetHandler(), span.Span).GetOrigin(), name).(string)
			for _, value := range slices.Compact([]string{caller, callee}) {
				if counts[value]++; value != "" && (key.EndValue == "" || counts[value] > counts[key.EndValue]) {
					key.Service, key.EndValue = span.Service, value
				}
			}
			badCount++
		}
		if key.EndValue != "" &&
			slices.ContainsFunc(spans, func(span localize.LabeledSpan) bool { return span.GetHandler() != nil }) {
			keys = append(keys, key)
		}
		if key.EndValue != "" && badCount >= minBadCount && 5*counts[key.EndValue] >= 4*badCount {
			common = append(common, key)
		}
	}
	return keys, common
}

// newEndValueFinder is newValueFinder for a key with an EndValue.
func newEndValueFinder(key Key) func(*callgraph.Span) any {
	value, values := any(key.EndValue), resourceValues{}
	return func(span *callgraph.Span) any {
		for _, end := range [...]*callgraph.Span{span, span.GetHandler()} {
			if end != nil && values.findValue(end.GetOrigin(), key.Name) == value {
				return value
			}
		}
		return nil
	}
}

// resourceValues caches findResourceValue for one name, because thousands of spans have a few origins.
type resourceValues map[*block.Origin]any

func (v resourceValues) findValue(origin *block.Origin, name string) any {
	value, isKnown := v[origin]
	if !isKnown {
		value = findResourceValue(origin, name)
		v[origin] = value
	}
	return value
}
