package investigate

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/summary"
)

// Joining spans gives each request's own time exactly, which subtracting the totals of summaries cannot when there are
// few requests. These limits select the investigations that can afford it.
const (
	maxJoinedSpansPerLong   = 20_000
	maxScannedSpansPerShort = 1_000_000
	maxJoinedSpans          = 250_000
)

// joinedProfile is what joined traces show about one service.
type joinedProfile struct {
	// own has the changes of the time and the errors that the service adds itself, and its calls by callee.
	own spanProfile
	// network has, for each call, the changes of the time and the errors that its handler did not record.
	network []call
}

// seriesKey identifies an operationSeries of a joinedProfile.
type seriesKey struct {
	operation *serviceOperation
	callee    string
	measure   measure
}

// measure is the part of a span that a series counts.
type measure uint8

const (
	measureOwn measure = iota
	measureCall
	measureNetwork
)

// joiner builds the series of joined spans.
type joiner struct {
	timeline
	scope  *scope
	series map[seriesKey]*operationSeries
	// floors has, for each operation, a duration that is added before the logarithm, so that a large factor on a negligible
	// part of a request is no change.
	floors map[*serviceOperation]int64
}

// getJoinLimit returns the most spans of a scope whose traces are joined. Even a few spans of a large tenant are spread over
// all of its parts, so there only missing peer names justify the scan.
func (s *scope) getJoinLimit() int64 {
	limit := s.size.divide(maxJoinedSpansPerLong)
	switch {
	case s.lacksPeerNames():
		limit = maxJoinedSpansPerLong
	case s.size.isLarge():
		return 0
	}
	if s.windows.getShorterLength() < shortWindowNanos {
		limit = max(limit, s.size.divide(maxScannedSpansPerShort))
	}
	return limit
}

// joinTraces sets the joinedProfile of each service, if the scope is small enough.
func (r reader) joinTraces(ctx context.Context, s *scope) error {
	var spanCount int64
	for _, service := range s.services {
		spanCount += service.Records[baseline][model.Traces] + service.Records[current][model.Traces]
	}
	if spanCount == 0 || spanCount > s.getJoinLimit() {
		return nil
	}
	release, err := r.acquireRawRead(ctx)
	if err != nil {
		return err
	}
	defer release()
	filters := append(sampleTraces(maxJoinedSpans/float64(spanCount)), filterIn("service", s.listNames()))
	var sets [2]*spanSet
	err = runConcurrently(ctx, len(sets), func(ctx context.Context, window int) (err error) {
		sets[window], err = r.scanSpans(ctx, s.windows.list()[window], filters)
		return err
	})
	if err != nil {
		return err
	}
	graph := newCallGraph()
	graph.addGraph(s.graph)
	graph.addSpans(sets[baseline])
	graph.addSpans(sets[current])
	s.graph = graph

	j := joiner{timeline: newTimeline(s.windows, summary.BucketNanos), scope: s, series: map[seriesKey]*operationSeries{}}
	if unifyOperations(sets) > maxGroups {
		return nil
	}
	j.computeFloors(sets[baseline])
	s.computeCallOffsets(sets[baseline])
	for window, set := range sets {
		for index := range set.spans {
			j.addSpan(window, &set.spans[index])
		}
	}
	j.assignProfiles(float64(spanCount) / float64(max(len(sets[baseline].spans)+len(sets[current].spans), 1)))
	return nil
}

// unifyOperations makes equal operations of both sets share one pointer, and returns their number.
func unifyOperations(sets [2]*spanSet) int {
	byValue, byPointer := map[serviceOperation]*serviceOperation{}, map[*serviceOperation]*serviceOperation{}
	for _, set := range sets {
		for index := range set.spans {
			operation := set.spans[index].operation
			if byPointer[operation] == nil {
				byValue[*operation] = cmp.Or(byValue[*operation], operation)
				byPointer[operation] = byValue[*operation]
			}
			set.spans[index].operation = byPointer[operation]
		}
	}
	return len(byValue)
}

func (j *joiner) computeFloors(set *spanSet) {
	const floorShare = 0.05
	levels := map[*serviceOperation]cell{}
	for index := range set.spans {
		total := levels[set.spans[index].operation]
		total.add(cell{1, float64(summary.GetLevel(set.spans[index].duration))})
		levels[set.spans[index].operation] = total
	}
	j.floors = map[*serviceOperation]int64{}
	for operation, total := range levels {
		j.floors[operation] = int64(floorShare * summary.GetLevelNanos(total.getMean()))
	}
}

func (j *joiner) addSpan(window int, added *span) {
	cellIndex := j.findCell(window, added.endNanos, 1)
	// The calls of a span that started before the window, or whose callee lags, are missing from the join.
	isWhole := added.endNanos-added.duration >= j.ranges[window].Start
	if added.isEntry && isWhole && (window == baseline || added.endNanos < j.scope.getDirectCalleeCoverage(added.operation.service)) {
		j.addMeasurement(seriesKey{added.operation, "", measureOwn}, cellIndex, added.ownNanos, added.isError && !added.hasFailedCall)
	}
	if !added.isCall || added.isEntry {
		return
	}
	key := seriesKey{operation: added.operation, measure: measureCall}
	if added.handler != nil {
		key.callee = added.handler.operation.service
	} else if callees := j.scope.graph.listCallees(j.scope.names, getCallTarget(added.operation)); len(callees) == 1 {
		key.callee = callees[0]
	} else if added.isError && window == current {
		key.callee = j.scope.findUnansweringCallee(added, callees)
	}
	j.addMeasurement(key, cellIndex, added.duration, added.isError)
	if handler := added.handler; handler != nil {
		key.measure = measureNetwork
		j.addMeasurement(key, cellIndex, max(0, added.duration-handler.duration), added.isError && !handler.isError)
	}
}

func (j *joiner) addMeasurement(key seriesKey, cellIndex int, durationNanos int64, isError bool) {
	series := j.series[key]
	if series == nil {
		series = &operationSeries{
			Operation: key.operation.Operation, callee: key.callee,
			cells: make([]summary.SpanCounts, j.cellCount), histograms: make([]histogramCell, j.cellCount),
		}
		if key.measure == measureOwn {
			series.Role = summary.RoleEntry
		}
		j.series[key] = series
	}
	counts := summary.NewSpanCounts(durationNanos, isError)
	if key.measure != measureCall {
		counts.LevelSum = uint64(summary.GetLevel(durationNanos + max(minLatencyNanos, j.floors[key.operation])))
	}
	series.cells[cellIndex].Add(&counts)
	if series.histograms[cellIndex].bins == nil {
		series.histograms[cellIndex] = histogramCell{cellIndex, cellIndex + 1, new(histogram)}
	}
	series.histograms[cellIndex].bins[summary.GetBin(int(counts.LevelSum))]++
}

// assignProfiles tests the series. scale is the inverse of the sampled share.
func (j *joiner) assignProfiles(scale float64) {
	keys := slices.SortedFunc(maps.Keys(j.series), func(left, right seriesKey) int {
		return cmp.Or(compareOperations(left.operation, right.operation), cmp.Compare(left.callee, right.callee), cmp.Compare(left.measure, right.measure))
	})
	for serviceKeys := range splitRuns(keys, func(key seriesKey) string { return key.operation.service }) {
		var own, network []*operationSeries
		for _, key := range serviceKeys {
			series := j.series[key]
			series.histograms = slices.DeleteFunc(series.histograms, func(element histogramCell) bool { return element.bins == nil })
			series.describeBaseline(&j.timeline)
			if key.measure == measureNetwork {
				network = append(network, series)
			} else {
				own = append(own, series)
			}
		}
		joined := &joinedProfile{j.profileSpans(own, nil), j.profileSpans(network, nil).Calls}
		joined.own.Entry.Latency.IsExclusive = true
		for index := range joined.network {
			joined.network[index].Changes.Latency.IsExclusive = true
		}
		for index := range joined.own.Calls {
			made := &joined.own.Calls[index]
			made.Changes.Errors.Excess *= scale
			made.Changes.Latency.Excess *= scale
		}
		j.scope.byName[serviceKeys[0].operation.service].joined = joined
	}
}
