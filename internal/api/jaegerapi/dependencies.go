package jaegerapi

import (
	"cmp"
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
)

const (
	defaultDependencyLookback = 24 * time.Hour
	// maxJoinedSpans is the number of spans above which the dependencies come from a sample of the traces.
	maxJoinedSpans = 500_000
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

type childSpan struct {
	parent  spanKey
	service unique.Handle[string]
}

// callGraph joins spans with their parents.
type callGraph struct {
	services map[spanKey]unique.Handle[string]
	children []childSpan
}

func (g *callGraph) addSpans(source *block.Block) error {
	traceIDs, origins := source.FindColumn(block.ColumnTraceID, block.Bytes), source.FindColumn(block.ColumnOrigin, block.Bytes)
	parentIDs := source.FindColumn(block.ColumnParentSpanID, block.Int).ExpandInts(0, source.RowCount)
	for row, spanID := range source.FindColumn(block.ColumnSpanID, block.Int).ExpandInts(0, source.RowCount) {
		key, service := spanKey{xxh3.Hash(traceIDs.GetRowBytes(row)), spanID}, unique.Make(string(block.GetOriginService(origins.GetBytes(row))))
		// If two services use one span ID, the order of the blocks must not decide.
		if other, found := g.services[key]; !found || service.Value() < other.Value() {
			g.services[key] = service
		}
		if parentIDs[row] != 0 {
			g.children = append(g.children, childSpan{spanKey{key.traceHash, parentIDs[row]}, service})
		}
	}
	if spanCount := max(len(g.services), len(g.children)); spanCount > 8*maxJoinedSpans {
		return model.Errorf(model.CodeInvalidArgument, "the sampled traces have more than span_count=%d spans: shorten lookback", spanCount)
	}
	return nil
}

func (g *callGraph) listDependencies(sampledFraction float64) []dependency {
	counts := map[edge]int{}
	for _, child := range g.children {
		if parent, found := g.services[child.parent]; found && parent != child.service {
			counts[edge{parent.Value(), child.service.Value()}]++
		}
	}
	dependencies := []dependency{}
	for _, call := range slices.SortedFunc(maps.Keys(counts), func(a, b edge) int { return cmp.Or(cmp.Compare(a.Parent, b.Parent), cmp.Compare(a.Child, b.Child)) }) {
		dependencies = append(dependencies, dependency{call, int64(math.Round(float64(counts[call]) / sampledFraction))})
	}
	return dependencies
}

// serveDependencies counts the spans whose parent belongs to another service.
func (h *handler) serveDependencies(read *queryapi.Read) (any, error) {
	end := read.ParseTime("endTs", read.NowNanos)
	lookbackMillis, err := strconv.ParseUint(cmp.Or(read.Form.Get("lookback"), strconv.Itoa(int(defaultDependencyLookback.Milliseconds()))), 10, 42)
	if err != nil {
		read.Fail("lookback", "it is not a number of milliseconds")
	}
	if read.Err != nil {
		return nil, read.Err
	}
	times := model.TimeRange{Start: end - int64(lookbackMillis)*int64(time.Millisecond), End: end}
	counted, err := h.engine.Execute(read.Context(), read.Snapshot, query.Request{
		Signal: model.Traces, Start: model.Time(times.Start), End: model.Time(times.End), Aggregates: []query.Aggregate{{Op: query.OpCount}},
	})
	if err != nil {
		return nil, err
	}
	fraction := min(1, maxJoinedSpans/counted.Rows[0].Values[0])
	graph := callGraph{services: map[spanKey]unique.Handle[string]{}}
	err = h.engine.Scan(read.Context(), read.Snapshot, query.ScanRequest{
		Signal: model.Traces, Times: times, Filter: []query.Filter{{Field: kernel.FieldTraceID, Op: query.OpSample, Value: fraction}},
		Columns: []string{block.ColumnTraceID, block.ColumnSpanID, block.ColumnParentSpanID},
	}, graph.addSpans)
	dependencies := graph.listDependencies(fraction)
	if service := read.Form.Get("service"); service != "" {
		dependencies = slices.DeleteFunc(dependencies, func(call dependency) bool { return call.Parent != service && call.Child != service })
	}
	return dependencies, err
}
