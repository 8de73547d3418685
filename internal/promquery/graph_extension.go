package promquery

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// The refresh of a graph takes from its previous result the steps whose rows have not changed, and evaluates those
// before and after them. That gives the result of one evaluation only if no step depends on the range: see canExtend
// and streamSet.

const minExtendedStepCount = 8

// graph is the last result of an expression with one interval, phase and about one length. It is immutable.
type graph struct {
	steps   Steps
	matrix  promql.Matrix
	rows    *query.RowSet
	streams streamSet
}

// canExtend reports whether the value of expression at a step depends neither on the range of the request, nor on the
// order of the series, which follows from their number in that range. A compensated sum does not, but a mean does.
func canExtend(expression parser.Expr) bool {
	isExtensible := !callsFunction(expression, "start", "end", "range")
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.VectorSelector:
			isExtensible = isExtensible && node.Timestamp == nil && node.StartOrEnd == 0 && !node.Anchored &&
				!node.Smoothed && node.OriginalOffsetExpr == nil &&
				findRequiredValue(node.LabelMatchers, nameLabel) != ""
		case *parser.MatrixSelector:
			isExtensible = isExtensible && node.RangeExpr == nil
		case *parser.AggregateExpr:
			isExtensible = isExtensible && slices.Contains([]parser.ItemType{
				parser.SUM, parser.MIN, parser.MAX, parser.COUNT, parser.GROUP, parser.QUANTILE, parser.COUNT_VALUES,
			}, node.Op)
		case *parser.SubqueryExpr:
			isExtensible = false
		}
		return nil
	})
	return isExtensible
}

// streamSet has the origin of each label set that an evaluation has read.
type streamSet struct {
	origins []seriesOrigin // Sorted and distinct.
	// isAmbiguous means that a step can depend on samples outside its windows, as with replicas or with several streams
	// in one label set, or that the evaluation has annotations or conflicts, which belong to no step.
	isAmbiguous bool
}

type seriesOrigin struct{ labelsHash, originHash uint64 }

const seriesOriginBytes = 16

// addChunks adds the chunks of a scan, whose order is sorted and has one stream for each hash.
func (s *streamSet) addChunks(chunks []chunk, order []hashedChunk) {
	var added streamSet
	for position, current := range order {
		source := &chunks[current.index]
		series := source.output.family.series
		if series.Temporality == block.Delta || source.output.component == componentNativeHistogram {
			s.isAmbiguous = true
			return
		}
		if position > 0 && current.hash == order[position-1].hash {
			continue
		}
		origin := seriesOrigin{labelsHash: current.hash}
		if !series.RemoteWrite && source.output.family != targetInfoFamily { // Those have no optional labels.
			origin.originHash = xxh3.Hash(source.target.resource) + hashLabels(source.scope.labels...)
		}
		added.origins = append(added.origins, origin)
	}
	s.addStreams(added)
}

// addStreams does not modify the memory of s.
func (s *streamSet) addStreams(added streamSet) {
	merged := make([]seriesOrigin, 0, max(len(s.origins), len(added.origins)))
	left, right := s.origins, added.origins
	for len(left) > 0 && len(right) > 0 {
		switch cmp.Compare(left[0].labelsHash, right[0].labelsHash) {
		case -1:
			merged, left = append(merged, left[0]), left[1:]
		case 1:
			merged, right = append(merged, right[0]), right[1:]
		default:
			s.isAmbiguous, right = s.isAmbiguous || left[0] != right[0], right[1:]
		}
	}
	s.origins, s.isAmbiguous = append(append(merged, left...), right...), s.isAmbiguous || added.isAmbiguous
}

func (c *cachedRequest) getGraphKey() xxh3.Uint128 {
	phase := c.steps.Start - model.FloorTime(c.steps.Start, c.steps.Interval)
	return c.getKey("graph", phase, bits.Len64(uint64(c.steps.count())))
}

func (c *cachedRequest) storeGraph(result Result, streams streamSet, resultBytes int64) {
	sizeBytes := resultBytes + c.rows.GetMemoryBytes() + int64(cap(streams.origins))*seriesOriginBytes
	if streams.isAmbiguous || sizeBytes > 2*maxCachedResultBytes {
		c.engine.storage.GetEvaluationCache().Remove(c.getGraphKey()) // The next extension would fail too.
		return
	}
	stored := &graph{steps: c.steps, matrix: result.Value.(promql.Matrix), rows: c.rows, streams: streams}
	c.engine.storage.GetEvaluationCache().Put(c.getGraphKey(), stored, sizeBytes)
}

// findReusableSteps returns the longest range [first, end) of c.steps that previous has with the same rows.
func (c *cachedRequest) findReusableSteps(previous *graph) (first, end int) {
	stepCount := int(c.steps.count())
	// The samples between the windows count too, because they can be of another stream.
	getWindow := func(step int) model.TimeRange {
		timeMillis := c.steps.getTime(step)
		startMillis := timeMillis - (c.steps.Start - c.startMillis)
		return convertTimeRange(startMillis, min(timeMillis+c.steps.Interval, c.steps.End)+c.endMillis-c.steps.End)
	}
	depthChanges := make([]int, stepCount+1)
	for _, changed := range c.rows.ListChangedTimes(previous.rows) {
		if !changed.IsEmpty() {
			depthChanges[sort.Search(stepCount, func(step int) bool { return getWindow(step).End > changed.Start })]++
			depthChanges[sort.Search(stepCount, func(step int) bool { return getWindow(step).Start >= changed.End })]--
		}
	}
	for step, runStart, depth := 0, 0, 0; step < stepCount; step++ {
		timeMillis := c.steps.getTime(step)
		if depth += depthChanges[step]; depth > 0 || timeMillis < previous.steps.Start ||
			min(timeMillis+c.steps.Interval, c.steps.End) > previous.steps.End {
			runStart = step + 1
		} else if step+1-runStart > end-first {
			first, end = runStart, step+1
		}
	}
	return first, end
}

// extendGraph fails if that saves little, or if its result could differ from that of one evaluation. The caller's own
// evaluation then reports any error.
func (c *cachedRequest) extendGraph(ctx context.Context) (_ Result, streams streamSet, isExtended bool) {
	cached, _ := c.engine.storage.GetEvaluationCache().Get(c.getGraphKey())
	previous, exists := cached.(*graph)
	if !exists {
		return Result{}, streamSet{}, false
	}
	first, end := c.findReusableSteps(previous)
	stepCount := int(c.steps.count())
	if 2*(end-first) < stepCount {
		return Result{}, streamSet{}, false
	}
	// Each evaluation repeats a reused step, because one step alone is evaluated in another way.
	var head, tail Steps
	if first > 0 {
		head = Steps{Start: c.steps.Start, End: c.steps.getTime(first), Interval: c.steps.Interval}
	}
	if end < stepCount {
		tail = Steps{Start: c.steps.getTime(end - 1), End: c.steps.End, Interval: c.steps.Interval}
	}
	matrices, streams := []promql.Matrix{nil, previous.matrix, nil}, previous.streams
	chargedBytes, conflictCount := c.chargedBytes, c.GetConflictCount()
	defer func() {
		if !isExtended {
			c.conflictCount.Store(conflictCount)
			_ = c.reserveBytes(int(chargedBytes - c.chargedBytes)) // It only releases.
		}
	}()
	for index, steps := range []Steps{head, {}, tail} {
		if steps.Interval == 0 {
			continue
		}
		result, addedStreams, err := c.evaluateSteps(ctx, steps)
		if streams.addStreams(addedStreams); err != nil || streams.isAmbiguous {
			return Result{}, streamSet{}, false
		}
		matrices[index] = result.Value.(promql.Matrix)
	}
	if c.reserveBytes(bytesPerPoint*slices.Concat(matrices...).TotalSamples()) != nil {
		return Result{}, streamSet{}, false
	}
	bounds := []int64{c.steps.Start, c.steps.getTime(first), c.steps.getTime(end), c.steps.End + 1}
	return Result{Value: joinMatrices(matrices, bounds)}, streams, true
}

// joinMatrices returns a copy of the floats of each matrices[i] in [bounds[i], bounds[i+1]), sorted by labels.
func joinMatrices(matrices []promql.Matrix, bounds []int64) promql.Matrix {
	var pieces promql.Matrix
	for index, matrix := range matrices {
		for _, series := range matrix {
			findPoint := func(timeMillis int64) int {
				return sort.Search(len(series.Floats),
					func(position int) bool { return series.Floats[position].T >= timeMillis })
			}
			if first, end := findPoint(bounds[index]), findPoint(bounds[index+1]); first < end {
				pieces = append(pieces, promql.Series{Metric: series.Metric, Floats: series.Floats[first:end]})
			}
		}
	}
	slices.SortStableFunc(pieces, compareSeries)
	joined := promql.Matrix{}
	for len(pieces) > 0 {
		var points [][]promql.FPoint
		for len(points) < len(pieces) && compareSeries(pieces[len(points)], pieces[0]) == 0 {
			points = append(points, pieces[len(points)].Floats)
		}
		joined = append(joined, promql.Series{Metric: pieces[0].Metric, Floats: slices.Concat(points...)})
		pieces = pieces[len(points):]
	}
	return joined
}
