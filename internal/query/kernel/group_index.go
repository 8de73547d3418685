package kernel

import (
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/exact"
	"github.com/epochstore/epochstore/internal/model"
)

// GroupIndex is the inputs of an Aggregation in some rows, sorted by group and then by time. Two binary searches find
// those of a group in any range of time. It does not depend on the step, and is immutable. The zero value is empty.
//
// A run is rows of one group with the same time. After its runs, each group has one more without rows.
type GroupIndex struct {
	keys      block.Dictionary // As grouping.keys.
	runEnds   []uint32         // By group.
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
	sizeBytes := headerBytes + len(x.keys.Data) + 8*len(x.runEnds) + 12*len(x.times)
	for _, m := range x.measures {
		sizeBytes += headerBytes + 4*len(m.bins) + 16*len(m.sums) + 8*len(m.values) + 8*len(m.groups)
	}
	return int64(sizeBytes)
}

// AddIndex aggregates the rows of x that are in times.
func (t *Table) AddIndex(x *GroupIndex, times model.TimeRange) {
	firstRun := 0
	for group, end := range x.runEnds {
		t.addIndexedGroup(x, uint32(group), firstRun, int(end)-1, times)
		firstRun = int(end)
	}
	t.discardLaterGroups()
}

// findRun returns the first run in [first, end) with at least timeNanos, or else end. It starts where evenly spread
// times would have it, because each step of a binary search is a cache miss.
func (x *GroupIndex) findRun(first, end int, timeNanos int64) int {
	times := x.times[first:end]
	if len(times) == 0 || times[0] >= timeNanos {
		return first
	}
	last := len(times) - 1
	if times[last] < timeNanos {
		return end
	}
	low := int(float64(timeNanos-times[0]) / float64(times[last]-times[0]) * float64(last))
	high := low
	for distance := 8; times[low] >= timeNanos; distance *= 2 {
		low, high = max(low-distance, 0), low
	}
	for distance := 8; times[high] < timeNanos; distance *= 2 {
		low, high = high, min(high+distance, last)
	}
	offset, _ := slices.BinarySearch(times[low:high], timeNanos)
	return first + low + offset
}

// addIndexedGroup is AddIndex for a group with rows in the runs [firstRun, endRun).
func (t *Table) addIndexedGroup(x *GroupIndex, group uint32, firstRun, endRun int, times model.TimeRange) {
	first, end := x.findRun(firstRun, endRun, times.Start), x.findRun(firstRun, endRun, times.End)
	groupKey, kinds := t.aggregation.splitInputKinds(x.keys.Get(group))
	for first < end {
		key, next := groupKey, end
		if stepNanos := t.aggregation.StepNanos; stepNanos > 0 {
			start := model.FloorTime(x.times[first], stepNanos)
			if uint64(x.times[end-1]-start) >= uint64(stepNanos) {
				next = x.findRun(first, end, start+stepNanos)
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
				values := m.values[m.groups[group].firstValue+firstRow-x.firstRows[firstRun]:]
				a.add(destination, kind, endRow-firstRow, values[:endRow-firstRow])
			}
		}
		first = next
	}
}
