package jaegerapi

import (
	"cmp"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"
	"unique"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/api/queryapi"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	defaultDependencyLookback = 24 * time.Hour
	// maxJoinedSpans is the number of spans above which the dependencies come from a sample of the traces.
	maxJoinedSpans = 500_000
	// maxLinkedTraces is the number of traces outside that sample that are read because a sampled span links to them.
	maxLinkedTraces = maxTraceCount
)

type edge struct {
	Parent string `json:"parent"`
	Child  string `json:"child"`
}

type dependency struct {
	edge
	CallCount int64 `json:"callCount"`
}

// spanKey identifies a span by the hash of its trace ID and its span ID.
type spanKey struct {
	traceHash uint64
	spanID    int64
}

// childSpan is a span and its parent, or a consumer span and one of the spans that it links to.
type childSpan struct {
	parent  spanKey
	span    spanKey
	service unique.Handle[string]
}

type parentSpan struct {
	service  unique.Handle[string]
	isServer bool
}

// callGraph joins spans with their parents.
type callGraph struct {
	parents      map[spanKey]parentSpan
	children     map[childSpan]struct{} // A set, because a span can have been sent twice.
	linkedTraces map[uint64]string      // The hexadecimal IDs of the targets of links between traces, by hash.
	// isSampledLink has the hashes of the linked traces that were read. Each stands for linkWeight of them.
	isSampledLink map[uint64]bool
	linkWeight    float64
}

var parentColumns = []string{block.ColumnTraceID, block.ColumnSpanID, block.ColumnKind}

// addSpans needs only parentColumns unless addsChildren.
func (g *callGraph) addSpans(source *block.Block, addsChildren bool) error {
	expand := func(name string) []int64 { return source.FindColumn(name, block.Int).ExpandInts(0, source.RowCount) }
	traceIDs := source.FindColumn(block.ColumnTraceID, block.Bytes)
	origins := source.FindColumn(block.ColumnOrigin, block.Bytes)
	parentIDs, kinds := expand(block.ColumnParentSpanID), expand(block.ColumnKind)
	extras := source.FindColumn(block.ColumnExtra, block.Bytes)
	for row, spanID := range expand(block.ColumnSpanID) {
		key := spanKey{xxh3.Hash(traceIDs.GetRowBytes(row)), spanID}
		service := unique.Make(string(block.GetOriginService(origins.GetBytes(row))))
		g.addParent(key, parentSpan{service, kinds[row] == semconv.KindServer})
		if !addsChildren {
			continue
		}
		parent := spanKey{key.traceHash, parentIDs[row]}
		if parent.spanID != 0 {
			g.children[childSpan{parent, key, service}] = struct{}{}
		}
		if kinds[row] == semconv.KindProducer { // It links to the messages of its batch, not to their origin.
			continue
		}
		block.VisitLinks(extras.GetRowBytes(row), func(traceID []byte, linkedID int64) {
			target := spanKey{xxh3.Hash(traceID), linkedID}
			if target != parent {
				g.children[childSpan{target, key, service}] = struct{}{}
			}
			if target.traceHash != key.traceHash {
				g.linkedTraces[target.traceHash] = hex.EncodeToString(traceID)
			}
		})
	}
	if spanCount := max(len(g.parents), len(g.children)); spanCount > 8*maxJoinedSpans {
		return model.Errorf(model.CodeInvalidArgument,
			"the sampled traces have more than span_count=%d spans: shorten lookback", spanCount)
	}
	return nil
}

// addParent keeps, of spans with one ID, the server span and then the least service, whatever the order of the blocks.
func (g *callGraph) addParent(key spanKey, span parentSpan) {
	other, isFound := g.parents[key]
	if !isFound || span.isServer && !other.isServer ||
		span.isServer == other.isServer && span.service.Value() < other.service.Value() {
		g.parents[key] = span
	}
}

// sampleLinkedTraces returns the IDs of at most maxLinkedTraces of the linked traces that have no span in g.
func (g *callGraph) sampleLinkedTraces() (ids []string) {
	for key := range g.parents {
		delete(g.linkedTraces, key.traceHash)
	}
	hashes := slices.Sorted(maps.Keys(g.linkedTraces))
	sample := hashes[:min(len(hashes), maxLinkedTraces)]
	for _, hash := range sample {
		ids, g.isSampledLink[hash] = append(ids, g.linkedTraces[hash]), true
		g.linkWeight = float64(len(hashes)) / float64(len(sample))
	}
	return ids
}

func (g *callGraph) listDependencies(sampledFraction float64) []dependency {
	// The counts are integers, because a sum of weights would depend on the order of the map.
	counts, linkCounts := map[edge]int{}, map[edge]int{}
	for child := range g.children {
		if parent, isFound := g.parents[child.parent]; isFound && parent.service != child.service {
			call := edge{parent.service.Value(), child.service.Value()}
			if counts[call]++; g.isSampledLink[child.parent.traceHash] {
				linkCounts[call]++
			}
		}
	}
	dependencies := []dependency{}
	for _, call := range slices.SortedFunc(maps.Keys(counts), func(a, b edge) int {
		return cmp.Or(cmp.Compare(a.Parent, b.Parent), cmp.Compare(a.Child, b.Child))
	}) {
		// The conversion prevents a fused multiplication, which only some processors have.
		count := float64(counts[call]-linkCounts[call]) + float64(float64(linkCounts[call])*g.linkWeight)
		dependencies = append(dependencies, dependency{call, int64(math.Round(count / sampledFraction))})
	}
	return dependencies
}

// serveDependencies counts the parents and linked spans that belong to another service.
func (h *handler) serveDependencies(read *queryapi.Read) (any, error) {
	end := read.ParseTime("endTs", read.NowNanos)
	lookbackMillis, err := strconv.ParseUint(
		cmp.Or(read.Form.Get("lookback"), strconv.Itoa(int(defaultDependencyLookback.Milliseconds()))), 10, 42)
	if err != nil {
		read.Fail("lookback", "it is not a number of milliseconds")
	}
	if read.Err != nil {
		return nil, read.Err
	}
	times := model.TimeRange{Start: end - int64(lookbackMillis)*int64(time.Millisecond), End: end}
	counts, err := h.engine.Execute(read.Context(), read.Snapshot, query.Request{
		Signal: model.Traces, Start: model.Time(times.Start), End: model.Time(times.End),
		Aggregates: []query.Aggregate{{Op: query.OpCount}},
	})
	if err != nil {
		return nil, err
	}
	fraction := min(1, maxJoinedSpans/counts.Rows[0].Values[0])
	graph := callGraph{
		parents: map[spanKey]parentSpan{}, children: map[childSpan]struct{}{},
		linkedTraces: map[uint64]string{}, isSampledLink: map[uint64]bool{},
	}
	err = h.engine.Scan(read.Context(), read.Snapshot, query.ScanRequest{
		Signal: model.Traces, Times: times,
		Filter:  []query.Filter{{Field: kernel.FieldTraceID, Op: query.OpSample, Value: fraction}},
		Columns: append([]string{block.ColumnParentSpanID, block.ColumnExtra}, parentColumns...),
	}, func(source *block.Block) error { return graph.addSpans(source, true) })
	if ids := graph.sampleLinkedTraces(); err == nil && fraction < 1 && len(ids) > 0 {
		err = h.engine.Scan(read.Context(), read.Snapshot, query.ScanRequest{
			Signal: model.Traces, Times: times, Columns: parentColumns,
			Filter: []query.Filter{{Field: kernel.FieldTraceID, Op: query.OpIn, Value: ids}},
		}, func(source *block.Block) error { return graph.addSpans(source, false) })
	}
	dependencies := graph.listDependencies(fraction)
	if service := read.Form.Get("service"); service != "" {
		dependencies = slices.DeleteFunc(dependencies, func(call dependency) bool {
			return call.Parent != service && call.Child != service
		})
	}
	return dependencies, err
}
