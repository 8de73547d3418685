package jaegerapi

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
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
	// maxCompletedTraces is the number of traces that are read again because a parent or a linked span is missing.
	maxCompletedTraces = 50_000
	// maxMarginSpans bounds the spans outside the range whose trace IDs are read for that.
	maxMarginSpans = 100_000_000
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
	parents  map[spanKey]parentSpan
	children map[childSpan]struct{} // A set, because a span can have been sent twice.
	traceIDs map[uint64]string      // Of the traces that children refer to, by hash.
	// isSampledParent has the parents that were looked up by trace ID. Each stands for parentWeight of them.
	isSampledParent map[spanKey]bool
	parentWeight    float64
	parentTimes     model.TimeRange // In which those were looked up.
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
		if addsChildren || g.isSampledParent[key] {
			g.addParent(key, parentSpan{service, kinds[row] == semconv.KindServer})
		}
		if !addsChildren {
			continue
		}
		parent := spanKey{key.traceHash, parentIDs[row]}
		if parent.spanID != 0 {
			g.addChild(childSpan{parent, key, service}, traceIDs.GetRowBytes(row))
		}
		if kinds[row] == semconv.KindProducer { // It links to the messages of its batch, not to their origin.
			continue
		}
		block.VisitLinks(extras.GetRowBytes(row), func(traceID []byte, linkedID int64) {
			if target := (spanKey{xxh3.Hash(traceID), linkedID}); target != parent {
				g.addChild(childSpan{target, key, service}, traceID)
			}
		})
	}
	if spanCount := max(len(g.parents), len(g.children)); spanCount > 8*maxJoinedSpans {
		return model.Errorf(model.CodeInvalidArgument,
			"the sampled traces have more than span_count=%d spans: shorten lookback", spanCount)
	}
	return nil
}

func (g *callGraph) addChild(child childSpan, parentTraceID []byte) {
	const traceIDBytes = 16
	g.children[child] = struct{}{}
	if g.traceIDs[child.parent.traceHash] == "" && len(parentTraceID) == traceIDBytes {
		g.traceIDs[child.parent.traceHash] = string(parentTraceID)
	}
}

// addParent keeps, of spans with one ID, the server span and then the least service, whatever the order of the blocks.
func (g *callGraph) addParent(key spanKey, span parentSpan) {
	other, isFound := g.parents[key]
	if !isFound || span.isServer && !other.isServer ||
		span.isServer == other.isServer && span.service.Value() < other.service.Value() {
		g.parents[key] = span
	}
}

// sampleMissingParents sets g.isSampledParent for at most maxCompletedTraces traces, and returns their IDs.
func (g *callGraph) sampleMissingParents() (ids []string) {
	parentsByTrace := map[uint64][]spanKey{}
	for child := range g.children {
		if _, isFound := g.parents[child.parent]; !isFound && g.traceIDs[child.parent.traceHash] != "" {
			parentsByTrace[child.parent.traceHash] = append(parentsByTrace[child.parent.traceHash], child.parent)
		}
	}
	hashes := slices.Sorted(maps.Keys(parentsByTrace))
	sample := hashes[:min(len(hashes), maxCompletedTraces)]
	for _, hash := range sample {
		ids = append(ids, hex.EncodeToString([]byte(g.traceIDs[hash])))
		for _, parent := range parentsByTrace[hash] {
			g.isSampledParent[parent] = true
		}
		g.parentWeight = float64(len(hashes)) / float64(len(sample))
	}
	return ids
}

func (g *callGraph) listDependencies(sampledFraction float64) []dependency {
	// The counts are integers, because a sum of weights would depend on the order of the map.
	counts, weightedCounts := map[edge]int{}, map[edge]int{}
	for child := range g.children {
		if parent, isFound := g.parents[child.parent]; isFound && parent.service != child.service {
			call := edge{parent.service.Value(), child.service.Value()}
			if counts[call]++; g.isSampledParent[child.parent] {
				weightedCounts[call]++
			}
		}
	}
	dependencies := []dependency{}
	for _, call := range slices.SortedFunc(maps.Keys(counts), func(a, b edge) int {
		return cmp.Or(cmp.Compare(a.Parent, b.Parent), cmp.Compare(a.Child, b.Child))
	}) {
		// The conversion prevents a fused multiplication, which only some processors have.
		count := float64(counts[call]-weightedCounts[call]) + float64(float64(weightedCounts[call])*g.parentWeight)
		dependencies = append(dependencies, dependency{call, int64(math.Round(count / sampledFraction))})
	}
	return dependencies
}

// listWarnings states that a parent which was looked up has not been found.
func (g *callGraph) listWarnings() []string {
	for key := range g.isSampledParent {
		if _, isFound := g.parents[key]; !isFound {
			return []string{fmt.Sprintf("Some calls are not counted, because no parent or linked span of theirs ends from %s to %s.",
				model.Time(g.parentTimes.Start), model.Time(g.parentTimes.End))}
		}
	}
	return nil
}

func (h *handler) countSpans(read *queryapi.Read, times model.TimeRange) (float64, error) {
	counts, err := h.engine.Execute(read.Context(), read.Snapshot, query.Request{
		Signal: model.Traces, Start: model.Time(times.Start), End: model.Time(times.End),
		Aggregates: []query.Aggregate{{Op: query.OpCount}},
	})
	if err != nil {
		return 0, err
	}
	return counts.Rows[0].Values[0], nil
}

// addMissingParents finds the parents that are outside the sample, or end outside times, which has spanCount spans.
func (h *handler) addMissingParents(
	read *queryapi.Read, graph *callGraph, times model.TimeRange, spanCount float64,
) error {
	const marginDivisor = 8
	ids := graph.sampleMissingParents()
	if len(ids) == 0 {
		return nil
	}
	margin := traceMargin
	for ; margin > time.Minute; margin /= marginDivisor {
		widenedCount, err := h.countSpans(read, widenRange(times, margin))
		if err != nil {
			return err
		} else if widenedCount-spanCount <= max(spanCount, maxMarginSpans) {
			break
		}
	}
	graph.parentTimes = widenRange(times, margin)
	return h.engine.Scan(read.Context(), read.Snapshot, query.ScanRequest{
		Signal: model.Traces, Times: graph.parentTimes, Columns: parentColumns,
		Filter: []query.Filter{{Field: kernel.FieldTraceID, Op: query.OpIn, Value: ids}},
	}, func(source *block.Block) error { return graph.addSpans(source, false) })
}

// serveDependencies counts, for the spans that end in the range, the parents and linked spans of another service.
func (h *handler) serveDependencies(read *queryapi.Read) ([]byte, error) {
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
	spanCount, err := h.countSpans(read, times)
	if err != nil {
		return nil, err
	}
	fraction := min(1, maxJoinedSpans/spanCount)
	graph := callGraph{
		parents: map[spanKey]parentSpan{}, children: map[childSpan]struct{}{},
		traceIDs: map[uint64]string{}, isSampledParent: map[spanKey]bool{},
	}
	err = h.engine.Scan(read.Context(), read.Snapshot, query.ScanRequest{
		Signal: model.Traces, Times: times,
		Filter:  []query.Filter{{Field: kernel.FieldTraceID, Op: query.OpSample, Value: fraction}},
		Columns: append([]string{block.ColumnParentSpanID, block.ColumnExtra}, parentColumns...),
	}, func(source *block.Block) error { return graph.addSpans(source, true) })
	if err == nil {
		err = h.addMissingParents(read, &graph, times, spanCount)
	}
	if err != nil {
		return nil, err
	}
	dependencies := graph.listDependencies(fraction)
	if service := read.Form.Get("service"); service != "" {
		dependencies = slices.DeleteFunc(dependencies, func(call dependency) bool {
			return call.Parent != service && call.Child != service
		})
	}
	response := responseV1{Data: dependencies}
	response.Warnings = graph.listWarnings()
	return json.Marshal(response)
}
