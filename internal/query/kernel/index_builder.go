package kernel

import (
	"math"
	"math/bits"
	"slices"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/exact"
	"github.com/epochstore/epochstore/internal/model"
)

// IndexBuilder builds a GroupIndex from the rows of several blocks. It reuses its buffers.
type IndexBuilder struct {
	evaluator   *Evaluator
	aggregation *Aggregation
	groups      keySet
	ids         []uint32  // By row. A wildcard adds each row once for each field.
	times       []int64   // By row.
	values      [][]int64 // By measure, then by row.

	index      GroupIndex
	groupTimes []int64
	buckets    []uint32
	sortKeys   []uint64
}

// CanIndex reports whether an IndexBuilder accepts rowCount rows within times.
func CanIndex(rowCount int, times model.TimeRange) bool {
	return bits.Len(uint(rowCount))+bits.Len64(uint64(times.End-times.Start)) <= 64
}

// StartIndex returns an empty builder, which is valid until the next call.
func (e *Evaluator) StartIndex(a *Aggregation) *IndexBuilder {
	b := &e.indexBuilder
	b.evaluator, b.aggregation, b.ids, b.times = e, a, b.ids[:0], b.times[:0]
	b.groups.reset()
	b.values = slices.Grow(b.values[:0], len(a.measures))[:len(a.measures)]
	for index := range b.values {
		b.values[index] = b.values[index][:0]
	}
	return b
}

// extend returns buffer with addedCount more elements. It doubles, which copies less than append does.
func extend[Element any](buffer []Element, addedCount int) (extendedBuffer, addedElements []Element) {
	if cap(buffer)-len(buffer) < addedCount {
		buffer = slices.Grow(buffer, len(buffer)+2*addedCount)
	}
	extendedBuffer = buffer[:len(buffer)+addedCount]
	return extendedBuffer, extendedBuffer[len(buffer):]
}

// AddRows adds rows of source. It fails if the builder would exceed rowLimit rows, or its keys are too large.
func (b *IndexBuilder) AddRows(source *block.Block, rows []uint32, rowLimit int) (ok bool) {
	fieldCount := 0
	for _, prefix := range b.aggregation.wildcardPrefixes {
		fieldCount += len(b.evaluator.listAttributeFields(source, rows, prefix))
	}
	if len(b.ids)+max(fieldCount, 1)*len(rows) > rowLimit {
		return false
	}
	g := &b.evaluator.grouping
	b.evaluator.resolveInputs(b.aggregation, source, rows, nil)
	ok = b.evaluator.groupRows(b.aggregation, source, rows, false, func() {
		g.order = block.Resize(g.order, g.keys.Len())
		for group := range g.order {
			g.order[group] = b.groups.findOrInsert(g.keys.Get(uint32(group)))
		}
		var ids []uint32
		var numbers []int64
		b.ids, ids = extend(b.ids, len(rows))
		gather(ids, g.order, g.ids)
		b.times, numbers = extend(b.times, len(rows))
		gather(numbers, source.GetTimes(), rows)
		for index := range b.values {
			b.values[index], numbers = extend(b.values[index], len(g.inputs[index].values))
			copy(numbers, g.inputs[index].values)
		}
	})
	return ok && len(b.groups.keys.Data) <= 2*maxBatchBytes
}

// Finish returns the index of the added rows.
func (b *IndexBuilder) Finish() *GroupIndex {
	g, x := &b.evaluator.grouping, &b.index
	x.runEnds, x.times, x.firstRows = x.runEnds[:0], x.times[:0], x.firstRows[:0]
	x.bounds = x.bounds[:0]
	x.measures = slices.Grow(x.measures[:0], len(b.values))[:len(b.values)]
	for index, m := range x.measures {
		x.measures[index] = indexedMeasure{m.bins[:0], m.sums[:0], m.values[:0], m.groups[:0]}
	}
	g.countRows(b.ids, b.groups.keys.Len())
	g.sortByGroup(b.ids)
	firstRow := uint32(0)
	for group, endRow := range g.ends {
		rows, firstRun := g.order[firstRow:endRow], len(x.times)
		x.appendRuns(b.sortByTime(rows), firstRow)
		_, kinds := b.aggregation.splitInputKinds(b.groups.keys.Get(uint32(group)))
		for index := range b.values {
			if measure := &b.aggregation.measures[index]; measure.Op != OpCount {
				g.values = gather(block.Resize(g.values, len(rows)), b.values[index], rows)
				x.measures[index].appendGroup(measure.Op, measure.getInputKind(kinds), g.values, x.firstRows[firstRun:])
			}
		}
		firstRow = endRow
	}
	result := &GroupIndex{
		keys:    block.Dictionary{Data: slices.Clone(b.groups.keys.Data), Ends: slices.Clone(b.groups.keys.Ends)},
		runEnds: slices.Clone(x.runEnds), times: slices.Clone(x.times), firstRows: slices.Clone(x.firstRows),
		bounds: slices.Clone(x.bounds),
	}
	for _, m := range x.measures {
		result.measures = append(result.measures,
			indexedMeasure{slices.Clone(m.bins), slices.Clone(m.sums), slices.Clone(m.values), slices.Clone(m.groups)})
	}
	return result
}

// sortByTime is a bucket sort of the rows of one group. It returns their times.
func (b *IndexBuilder) sortByTime(rows []uint32) []int64 {
	b.groupTimes = gather(block.Resize(b.groupTimes, len(rows)), b.times, rows)
	times := b.groupTimes
	if slices.IsSorted(times) {
		return times
	}
	minTime, rowBits := slices.Min(times), bits.Len(uint(len(rows)))&63
	span := uint64(slices.Max(times) - minTime)
	shift := max(bits.Len64(span)-rowBits-1, 0) & 63
	b.buckets, b.sortKeys = resizeAndClear(b.buckets, int(span>>shift)+1), block.Resize(b.sortKeys, len(times))
	offsets, keys := b.buckets, b.sortKeys
	for _, timeNanos := range times {
		offsets[uint64(timeNanos-minTime)>>shift]++
	}
	var total, maxCount uint32
	for bucket, count := range offsets {
		offsets[bucket], total, maxCount = total, total+count, max(maxCount, count)
	}
	for position, timeNanos := range times {
		offset := &offsets[uint64(timeNanos-minTime)>>shift]
		keys[*offset] = uint64(timeNanos-minTime)<<rowBits | uint64(position)
		*offset++
	}
	const maxInsertionCount = 32
	for bucket, first := 0, uint32(0); maxCount > maxInsertionCount && bucket < len(offsets); bucket++ {
		if members := keys[first:offsets[bucket]]; len(members) > maxInsertionCount {
			slices.Sort(members)
		}
		first = offsets[bucket]
	}
	for index, key := range keys { // An insertion sort of the small buckets.
		for ; index > 0 && keys[index-1] > key; index-- {
			keys[index], keys[index-1] = keys[index-1], key
		}
	}
	b.buckets = append(b.buckets[:0], rows...)
	for index, key := range keys {
		times[index], rows[index] = minTime+int64(key>>rowBits), b.buckets[key&(1<<rowBits-1)]
	}
	return times
}

// appendRuns appends a group whose rows start at firstRow and have the ascending times.
func (x *GroupIndex) appendRuns(times []int64, firstRow uint32) {
	allTimes, runTimes := extend(x.times, len(times)+1)
	allRows, firstRows := extend(x.firstRows, len(times)+1)
	x.bounds = append(x.bounds, timeBounds{times[0], times[len(times)-1]})
	runCount := 0
	for index, timeNanos := range times {
		if index == 0 || timeNanos != times[index-1] {
			runTimes[runCount], firstRows[runCount] = timeNanos, firstRow+uint32(index)
			runCount++
		}
	}
	runTimes[runCount], firstRows[runCount] = math.MaxInt64, firstRow+uint32(len(times))
	end := len(x.times) + runCount + 1
	x.times, x.firstRows, x.runEnds = allTimes[:end], allRows[:end], append(x.runEnds, uint32(end))
}

// appendGroup appends the values of a group whose runs have firstRows.
func (m *indexedMeasure) appendGroup(op string, kind byte, values []int64, firstRows []uint32) {
	if op == OpQuantile {
		var bins []exact.Bin
		m.bins, bins = extend(m.bins, len(values))
		convertToBins(bins, kind, values)
		return
	}
	group := indexedGroup{firstValue: uint32(len(m.values)), scale: exact.IntegerScale}
	if op == OpSum || op == OpAvg {
		group.hasSums = kind == inputInt
		if kind == inputFloat {
			group.scale, group.hasSums = exact.FindScale(values)
		}
		var sums []exact.Fixed
		m.sums, sums = extend(m.sums, len(firstRows))
		sums[0] = exact.Fixed{}
		for run := 1; group.hasSums && run < len(sums); run++ {
			sums[run] = sums[run-1].Add(values[firstRows[run-1]-firstRows[0]:firstRows[run]-firstRows[0]], group.scale)
		}
	}
	if !group.hasSums && kind != inputAbsent {
		m.values = append(m.values, values...)
	}
	m.groups = append(m.groups, group)
}
