package attribution

import (
	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// Load is additional work that reaches the component of a candidate, and what is known of its source.
type Load struct {
	// Service is where the work enters, or the caller that multiplies it.
	Service string
	// Flows lead from Service to the component. They are empty if each request needs more work instead.
	Flows []*detect.Flow
	// Growth is the added work of Flows, relative to all the usual work of the component.
	Growth float64
	// Sender has the added requests, or the larger ones.
	Sender *RecordGroup
	// SizeField is the attribute of Sender that has grown, or its duration.
	SizeField string
	// VersionCounts compares the calls per request of the versions of Service, if that multiplies them in a rollout.
	VersionCounts map[string]Counts
	Cache         *CacheLoss
	// IsInherited means that the candidate only waits for the component, which is another incident.
	IsInherited bool
	// ComponentKind is the Kind that the component would have without a source.
	ComponentKind Kind
}

// RecordGroup is a segment of the records that Filters select.
type RecordGroup struct {
	Service string
	Signal  model.Signal
	Filters []query.Filter
	Windows callgraph.Windows // In which it was found.
	Segment breakdown.Segment // Nil selects all.
}

// CacheLoss is the signs that a service has lost the hits of its cache. One of the last three fields is set.
type CacheLoss struct {
	Name string // Of the cache server, or empty.
	// Failures are those of the calls to it, Metric counts misses or has the hit ratio, and Spans state a miss.
	Failures, Metric *detect.Symptom
	Spans            *RecordGroup
}

// IsRetries reports whether l is calls that can all be retries.
func (l *Load) IsRetries() bool {
	return l != nil && l.Cache == nil && len(l.Flows) > 0 && l.Flows[0].IsOutbound && l.Flows[0].CanBeRetries
}

// listSegmentAttributes returns the values of the sender of d.Load, or of the first segment of d.Outcome.
func (d *Diagnosis) listSegmentAttributes() map[string]any {
	var segment breakdown.Segment
	if d.Load != nil && d.Load.Sender != nil {
		segment = d.Load.Sender.Segment
	} else if d.Outcome != nil {
		segment = d.Outcome.Segments[0]
	}
	attributes := map[string]any{}
	for _, condition := range segment {
		attributes[condition.Key] = condition.Value
	}
	return attributes
}

// IsExternal reports whether l is more or larger requests from outside graph, which no change of a service produces.
func (l *Load) IsExternal(graph *callgraph.Graph) bool {
	return l != nil && l.Cache == nil && len(graph.ListCallers(l.Service)) == 0 &&
		(l.Sender != nil || len(l.Flows) > 0 && !l.Flows[0].IsOutbound && !l.Flows[0].IsInternal && !l.Flows[0].IsNew())
}
