package kernel

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/exact"
	"github.com/epochstore/epochstore/internal/model"
)

// GroupIndex is the inputs of an Aggregation in some rows, sorted by group and then by time. Two searches find
// those of a group in any range of time. It does not depend on the step, and is immutable. The zero value is empty.
//
// A run is rows of one group with the same time. After its runs, each group has one more without rows.
type GroupIndex struct {
	keys      block.Dictionary // As grouping.keys.
	runEnds   []uint32         // By group.
	bounds    []timeBounds     // By group.
	times     []int64          // By run.
	firstRows []uint32         // By run.
	measures  []indexedMeasure
}

// indexedMeasure has the fields that its function needs. A count needs none.
type indexedMeasure struct {
	bins   []exact.Bin   // By row, for a quantile.
	sums   []exact.Fixed // By run: the sum of the earlier runs of its group.
	values []int64       // For a minimum or maximum, and for the groups whose sums have no exact.Scale.
	groups []indexedGroup
}

type indexedGroup struct {
	firstValue uint32 // Unless hasSums.
	scale      exact.Scale
	hasSums    bool
}

// GetSizeBytes returns the approximate memory of the index.
func (x *GroupIndex) GetSizeBytes() int64 {
	const headerBytes = 144
	sizeBytes := headerBytes + len(x.keys.Data) + 24*len(x.runEnds) + 12*len(x.times)
	for _, m := range x.measures {
		sizeBytes += headerBytes + 4*len(m.bins) + 16*len(m.sums) + 8*len(m.values) + 8*len(m.groups)
	}
	return int64(sizeBytes)
}

// timeBounds is the least and the greatest time of a group.
type timeBounds struct{ first, last int64 }

// getRuns returns the runs of group that have rows.
func (x *GroupIndex) getRuns(group int) (first, end int) {
	if group > 0 {
		first = int(x.runEnds[group-1])
	}
	return first, int(x.runEnds[group]) - 1
}

// AddIndex aggregates the rows of x that are in times.
func (t *Table) AddIndex(x *GroupIndex, times model.TimeRange) {
	for first := 0; first < len(x.runEnds); first += prefetchCount {
		end := min(first+prefetchCount, len(x.runEnds))
		t.groups.prefetchSum += x.prefetch(first, end, times)
		for group := first; group < end; group++ {
			t.addIndexedGroup(x, group, times)
		}
	}
	t.discardLaterGroups()
}

// prefetch is keySet.prefetch for the ends of times in the groups [first, end).
func (x *GroupIndex) prefetch(first, end int, times model.TimeRange) (sum uint64) {
	var buffer [2 * prefetchCount]int
	runs := buffer[:0]
	for group := first; group < end; group++ {
		runs = append(runs, x.estimateRun(group, times.Start), x.estimateRun(group, times.End))
	}
	for _, run := range runs {
		sum += uint64(x.times[run]) + uint64(x.firstRows[run])
	}
	return sum
}

// estimateRun returns the run of group that would have timeNanos if its times were evenly spread.
func (x *GroupIndex) estimateRun(group int, timeNanos int64) int {
	first, end := x.getRuns(group)
	bounds := x.bounds[group]
	offsetNanos := min(max(timeNanos, bounds.first), bounds.last) - bounds.first
	return first + int(float64(offsetNanos)/float64(max(bounds.last-bounds.first, 1))*float64(end-1-first))
}

// findRun returns the first run of group with at least timeNanos. It searches outward from an estimate, because each
// step of a binary search is a cache miss.
func (x *GroupIndex) findRun(group int, timeNanos int64) int {
	first, end := x.getRuns(group)
	if x.bounds[group].first >= timeNanos {
		return first
	}
	if x.bounds[group].last < timeNanos {
		return end
	}
	low := x.estimateRun(group, timeNanos)
	high := low
	for distance := 8; x.times[low] >= timeNanos; distance *= 2 {
		low, high = max(low-distance, first), low
	}
	for distance := 8; x.times[high] < timeNanos; distance *= 2 {
		low, high = high, min(high+distance, end-1)
	}
	offset, _ := slices.BinarySearch(x.times[low:high], timeNanos)
	return low + offset
}

func (t *Table) addIndexedGroup(x *GroupIndex, group int, times model.TimeRange) {
	first, end := x.findRun(group, times.Start), x.findRun(group, times.End)
	groupKey, kinds := t.aggregation.splitInputKinds(x.keys.Get(uint32(group)))
	for first < end {
		key, next := groupKey, end
		if stepNanos := t.aggregation.StepNanos; stepNanos > 0 {
			start := model.FloorTime(x.times[first], stepNanos)
			if uint64(x.times[end-1]-start) >= uint64(stepNanos) {
				next = x.findRun(group, start+stepNanos)
			}
			t.key = append(appendKeyStep(t.key[:0], start), groupKey...)
			key = t.key
		}
		destination, firstRow, endRow := t.findOrAddGroup(key), x.firstRows[first], x.firstRows[next]
		for index := range x.measures {
			a, m := &t.accumulators[index], &x.measures[index]
			switch kind := a.getInputKind(kinds); {
			case kind == inputAbsent:
			case a.Op == OpCount:
				a.counts[destination] += uint64(endRow - firstRow)
			case a.Op == OpQuantile:
				a.histograms[destination].AddBins(m.bins[firstRow:endRow])
			case m.groups[group].hasSums:
				a.counts[destination] += uint64(endRow - firstRow)
				a.sums[destination].AddDifference(m.sums[first], m.sums[next], m.groups[group].scale)
			default:
				firstRun, _ := x.getRuns(group)
				values := m.values[m.groups[group].firstValue+firstRow-x.firstRows[firstRun]:]
				a.add(destination, kind, endRow-firstRow, values[:endRow-firstRow])
			}
		}
		first = next
	}
}
