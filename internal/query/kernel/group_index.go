package kernel

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
)

// GroupIndex is the inputs of an Aggregation in one block, sorted by group and then by time. The inputs of a group in
// any range of time are one slice, which two binary searches find. It does not depend on the step, and is immutable.
type GroupIndex []sortedGroups // One element, or one for each field of a wildcard.

type sortedGroups struct {
	keys      block.Dictionary // As grouping.keys.
	timeEnds  []uint32         // By group: the end of its elements of times.
	times     []int64          // Ascending in each group.
	firstRows []uint32         // The rows of times[i] are [firstRows[i], firstRows[i+1]).
	values    [][]int64        // By measure, then by row. Nil for a count.
	sizeBytes int
}

// CanIndex reports whether IndexRows accepts rowCount rows within times.
func CanIndex(rowCount int, times model.TimeRange) bool {
	return bits.Len(uint(rowCount))+bits.Len64(uint64(times.End-times.Start)) <= 64
}

// IndexRows returns the GroupIndex of rows, which is not empty.
func (e *Evaluator) IndexRows(a *Aggregation, source *block.Block, rows []uint32) (index GroupIndex) {
	g := &e.grouping
	e.resolveInputs(a, source, rows, nil)
	e.times = gather(block.Resize(e.times, len(rows)), source.GetTimes(), rows)
	e.timeOrder = g.sortByTime(block.Resize(e.timeOrder, len(rows)), e.times)
	e.groupRows(a, source, rows, false, func() {
		g.countRows()
		g.sortByGroup(e.timeOrder)
		sorted := sortedGroups{
			keys:   block.Dictionary{Data: slices.Clone(g.keys.Data), Ends: slices.Clone(g.keys.Ends)},
			values: make([][]int64, len(g.inputs)), timeEnds: slices.Clone(g.ends),
		}
		sorted.sizeBytes = int(unsafe.Sizeof(sorted)) + len(g.keys.Data) + 8*len(g.ends) + 24*len(g.inputs)
		for measure := range g.inputs {
			if values := g.inputs[measure].values; len(values) > 0 {
				sorted.values[measure] = gather(make([]int64, len(rows)), values, g.order)
				sorted.sizeBytes += 8 * len(rows)
			}
		}
		g.values = gather(block.Resize(g.values, len(rows)), e.times, g.order)
		sorted.setTimes(g.values)
		index = append(index, sorted)
	})
	return index
}

// sortByTime fills positions with the indexes of times in ascending order of time. It is a bucket sort.
func (g *grouping) sortByTime(positions []uint32, times []int64) []uint32 {
	minTime, positionBits := slices.Min(times), bits.Len(uint(len(times)))
	span := uint64(slices.Max(times) - minTime)
	shift := max(bits.Len64(span)-positionBits, 0) & 63
	g.ends, g.sortKeys = resizeAndClear(g.ends, int(span>>shift)+1), block.Resize(g.sortKeys, len(times))
	offsets, keys := g.ends, g.sortKeys
	for _, timeNanos := range times {
		offsets[uint64(timeNanos-minTime)>>shift]++
	}
	var total, maxCount uint32
	for bucket, count := range offsets {
		offsets[bucket], total, maxCount = total, total+count, max(maxCount, count)
	}
	for position, timeNanos := range times {
		offset := &offsets[uint64(timeNanos-minTime)>>shift]
		keys[*offset] = uint64(timeNanos-minTime)<<(positionBits&63) | uint64(position)
		*offset++
	}
	const maxInsertionCount = 16
	for bucket, first := 0, uint32(0); maxCount > maxInsertionCount && bucket < len(offsets); bucket++ {
		if members := keys[first:offsets[bucket]]; len(members) > maxInsertionCount && !slices.IsSorted(members) {
			slices.Sort(members)
		}
		first = offsets[bucket]
	}
	for index, key := range keys { // An insertion sort of the small buckets.
		for ; index > 0 && keys[index-1] > key; index-- {
			keys[index], keys[index-1] = keys[index-1], key
		}
	}
	for index, key := range keys {
		positions[index] = uint32(key & (1<<(positionBits&63) - 1))
	}
	return positions
}

// setTimes copies the time of each row. It stores equal ones once if that saves memory, as for the series of a host.
// On entry, s.timeEnds counts rows.
func (s *sortedGroups) setTimes(times []int64) {
	maxCount := len(s.timeEnds)
	for index := 1; index < len(times); index++ {
		if times[index] != times[index-1] {
			maxCount++
		}
	}
	if 12*maxCount >= 8*len(times) {
		s.times, s.firstRows = slices.Clone(times), block.GetRowSequence(len(times)+1)
		s.sizeBytes += 8 * len(times)
		return
	}
	distinct, firstRows, row := make([]int64, 0, maxCount), make([]uint32, 0, maxCount+1), uint32(0)
	for group, end := range s.timeEnds {
		for first := row; row < end; row++ {
			if row == first || times[row] != times[row-1] {
				distinct, firstRows = append(distinct, times[row]), append(firstRows, row)
			}
		}
		s.timeEnds[group] = uint32(len(distinct))
	}
	firstRows = append(firstRows, row)
	s.times, s.firstRows, s.sizeBytes = distinct, firstRows, s.sizeBytes+12*maxCount
}

// GetSizeBytes returns the approximate memory of the index.
func (x GroupIndex) GetSizeBytes() (sizeBytes int64) {
	for index := range x {
		sizeBytes += int64(x[index].sizeBytes)
	}
	return sizeBytes
}

// AddIndex aggregates the rows of index that are in times.
func (t *Table) AddIndex(index GroupIndex, times model.TimeRange) {
	for position := range index {
		sorted, first := &index[position], 0
		for group, end := range sorted.timeEnds {
			t.addSortedGroup(sorted, uint32(group), first, int(end), times)
			first = int(end)
		}
	}
	t.discardLaterGroups()
}

// findTime returns the first index in [first, end) of s.times with at least timeNanos, or else end.
func (s *sortedGroups) findTime(first, end int, timeNanos int64) int {
	if first == end || s.times[first] >= timeNanos {
		return first
	}
	if s.times[end-1] < timeNanos {
		return end
	}
	offset, _ := slices.BinarySearch(s.times[first:end], timeNanos)
	return first + offset
}

// addSortedGroup is AddIndex for a group with the elements [first, end) of sorted.times.
func (t *Table) addSortedGroup(sorted *sortedGroups, group uint32, first, end int, times model.TimeRange) {
	first = sorted.findTime(first, end, times.Start)
	end = sorted.findTime(first, end, times.End)
	groupKey, kinds := splitInputKinds(sorted.keys.Get(group), len(t.accumulators))
	for first < end {
		key, next := groupKey, end
		if stepNanos := t.aggregation.StepNanos; stepNanos > 0 {
			start := model.FloorTime(sorted.times[first], stepNanos)
			if uint64(sorted.times[end-1]-start) >= uint64(stepNanos) {
				next = sorted.findTime(first, end, start+stepNanos)
			}
			t.key = append(appendKeyStep(t.key[:0], start), groupKey...)
			key = t.key
		}
		destination, firstRow, endRow := t.findOrAddGroup(key), sorted.firstRows[first], sorted.firstRows[next]
		for measure, values := range sorted.values {
			if values != nil {
				values = values[firstRow:endRow]
			}
			t.accumulators[measure].add(destination, kinds[measure], endRow-firstRow, values)
		}
		first = next
	}
}
