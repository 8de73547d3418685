package investigate

import "github.com/epochstore/epochstore/internal/investigate/callgraph"

// selectProbes returns the few consumers whose producers are searched in all services: the first ones, and the first of
// each further operation, which names a topic that can have a producer of its own.
func selectProbes(consumers []*callgraph.Span) (probes []*callgraph.Span) {
	const minCount = 16
	hasProbe := map[string]bool{}
	for _, span := range consumers {
		if len(probes) < minCount || len(probes) < 2*minCount && !hasProbe[span.Name] {
			probes, hasProbe[span.Name] = append(probes, span), true
		}
	}
	return probes
}
