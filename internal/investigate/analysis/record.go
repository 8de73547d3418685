// Package analysis has the record of a standing analysis, and selects the part of it that answers a request. It does
// no I/O.
//
// Invariants:
//   - A decoded Record is immutable, and all requests of its tick share it.
//   - The cells of a symptom index the Timeline of its own Findings, which for an Episode need not be the fleet's.
package analysis

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/investigate/analysis/objectgraph"
	"github.com/epochstore/epochstore/internal/investigate/bounds"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// Content is what a tick stores: the outcome of a fleet-wide search without windows, and the episodes of earlier ticks.
type Content struct {
	TickNanos int64
	// Current is the window that was searched. It ends at the tick, unless IsDelayed because most senders are late.
	Current   model.TimeRange
	IsDelayed bool
	// ObservedFromNanos is the start of the time that this tick and its predecessors have searched without a gap.
	ObservedFromNanos int64
	// IsContinuation means that the findings and the diagnoses are those of an earlier search. See Content.Continue.
	IsContinuation bool
	// SearchedNanos is the end of the window of the last search.
	// AgreedNanos is that of the first of the consecutive searches that have found the same causes.
	SearchedNanos, AgreedNanos int64
	// IsSearchSlow means that the last search took most of the time between two ticks, or longer.
	IsSearchSlow bool
	Fleet        *Findings
	// Callees has the call graph.
	Callees map[string][]string
	// Changes are those before the ongoing episodes. See localize.Scope.
	Changes []changes.Change
	// Episodes has the ongoing ones by rank, and then the ended ones, the latest first.
	Episodes []*Episode
	// Bursts are the recent young episodes that have not lasted.
	Bursts []Burst
	// Signs has the definite symptoms of each service, also those below the threshold of the fleet.
	Signs map[string][]Sign

	// The remaining fields are those of a report.Analysis. Bounds is set only without an ongoing episode.

	Unexplained, Ended []*detect.Symptom
	Notes, Omissions   []string
	Coverage           []coverage.Coverage
	Bounds             []*bounds.Result
	// SharedNotes are the gaps that hold for the causes of any scope.
	SharedNotes []string
	// DeliveryGaps are the elements of Notes, Omissions and SharedNotes that describe the delivery of Current.
	DeliveryGaps []string
}

// Sign is what a smaller scope needs to tell whether a detect.Symptom is beyond chance there.
type Sign struct {
	Times     model.TimeRange
	Evidence  float64
	IsOngoing bool
}

// Findings is the stored part of a localize.Scope.
type Findings struct {
	Timeline    *changepoint.Timeline
	Services    []*detect.Findings
	Deliveries  map[string][2]localize.Delivery
	MinEvidence float64
}

// Record is a Content with its indexes.
type Record struct {
	*Content
	callers map[string][]string
	scopes  map[*Findings]*localize.Scope
}

// The interface values are those of filters, separators and segments.
var codec = objectgraph.NewCodec[Content](
	reflect.TypeFor[string](), reflect.TypeFor[bool](), reflect.TypeFor[int](), reflect.TypeFor[int64](),
	reflect.TypeFor[float64](), reflect.TypeFor[json.Number](), reflect.TypeFor[model.Time](),
	reflect.TypeFor[[]string](), reflect.TypeFor[[]any](), reflect.TypeFor[[]byte](),
	reflect.TypeFor[json.RawMessage](),
)

// GetVersion returns the version of the encoding, which changes with any field that a Content can reach.
func GetVersion() uint32 { return uint32(codec.GetFingerprint()) }

// Encode returns the bytes that docs/formats/analysis-record.md describes.
func (c *Content) Encode() ([]byte, error) { return codec.Encode(c) }

// Decode returns the Record of the result of Content.Encode, and an estimate of its memory.
func Decode(data []byte) (_ *Record, sizeBytes int64, _ error) {
	const bytesPerEncodedByte = 16
	content, err := codec.Decode(data)
	if err != nil {
		return nil, 0, err
	}
	return NewRecord(content), bytesPerEncodedByte * int64(len(data)), nil
}

// NewRecord indexes content, which must not change afterwards.
func NewRecord(content *Content) *Record {
	record := &Record{Content: content, callers: map[string][]string{}, scopes: map[*Findings]*localize.Scope{}}
	for _, caller := range slices.Sorted(maps.Keys(content.Callees)) {
		for _, callee := range content.Callees[caller] {
			record.callers[callee] = append(record.callers[callee], caller)
		}
	}
	record.indexFindings(content.Fleet)
	for _, episode := range content.Episodes {
		record.indexFindings(episode.Findings)
	}
	return record
}

func (r *Record) indexFindings(findings *Findings) {
	if r.scopes[findings] == nil {
		r.scopes[findings] = &localize.Scope{
			Timeline: findings.Timeline, Deliveries: findings.Deliveries, MinEvidence: findings.MinEvidence,
			Changes: r.Changes,
		}
		r.scopes[findings].SetExamined(findings.Services)
	}
}

// GetService returns the findings of a service at the tick, or nil.
func (r *Record) GetService(name string) *detect.Findings { return r.scopes[r.Fleet].Services[name] }

// ListEdges returns what service calls and what calls it. Both are sorted.
func (r *Record) ListEdges(service string) (callees, callers []string) {
	return r.Callees[service], r.callers[service]
}

// GetScope returns all services of findings, which r has, for a request about root. Only its Graph may be changed.
func (r *Record) GetScope(findings *Findings, root string) *localize.Scope {
	scope := r.scopes[findings].ShareFindings()
	scope.Root, scope.Graph = root, callgraph.Graph{ListImpliedEdges: r.ListEdges}
	return scope
}

// SelectScope returns root and all that it calls, or the fleet if root is empty. isKnown is false unless root has
// spans, and the graph has all callees.
func (r *Record) SelectScope(root string) (_ *localize.Scope, isKnown bool) {
	scope := r.GetScope(r.Fleet, root)
	if root == "" {
		return scope, true
	}
	scope.KeepServices(scope.Graph.ListDownstream(root))
	for service := range scope.IterateFindings() {
		if service.HasUnnamedCalls || service.HasCalls && len(service.Peers) == 0 {
			return scope, false
		}
	}
	return scope, scope.SumRates(model.Traces, root) > 0
}

// SetScope stores the findings, the call graph and the changes of the scope of a fleet-wide search.
func (c *Content) SetScope(scope *localize.Scope) {
	c.Fleet = &Findings{Timeline: scope.Timeline, Deliveries: scope.Deliveries, MinEvidence: scope.MinEvidence}
	c.Callees, c.Changes = make(map[string][]string, len(scope.Services)), scope.Changes
	for _, name := range scope.ListServices() {
		c.Fleet.Services = append(c.Fleet.Services, scope.Services[name])
		if callees := scope.Graph.ListCallees(name); len(callees) > 0 {
			c.Callees[name] = callees
		}
	}
}

// ClipCoverage returns the coverage of window, as far as that is a part of r.Current.
func (r *Record) ClipCoverage(window model.TimeRange) []coverage.Coverage {
	entries := slices.Clone(r.Coverage)
	for index := range entries {
		entry := &entries[index]
		if entry.CoveredThrough >= window.End && entry.Status != coverage.StatusLost {
			entry.Complete, entry.Status = true, coverage.StatusCovered
			entry.CoveredThrough, entry.OmittedCount = window.End, 0
		}
	}
	return entries
}

// HasNewEpisode reports whether r has an episode that previous, which can be nil, lacks.
func (r *Record) HasNewEpisode(previous *Record) bool {
	return slices.ContainsFunc(r.Episodes, func(episode *Episode) bool {
		hasID := func(other *Episode) bool { return other.ID == episode.ID }
		return previous == nil || !slices.ContainsFunc(previous.Episodes, hasID)
	})
}

// ListRoots returns up to maxCount values of a request's service whose scope can have an ongoing episode: "", the
// members and the causes, and then their callers.
func (r *Record) ListRoots(maxCount int) []string {
	var members []string
	for _, episode := range r.Episodes {
		if episode.HasEnded {
			continue
		}
		members = append(members, episode.Diagnosis.Service)
		for _, link := range episode.Diagnosis.Links {
			members = append(members, link.Service)
		}
	}
	roots := append([]string{""}, r.GetScope(r.Fleet, "").Graph.ListUpstream(members...)...)
	return roots[:min(len(roots), maxCount)]
}
