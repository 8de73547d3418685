package kernel

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/exact"
	"github.com/epochstore/epochstore/internal/wire"
)

// accumulator is the state of one measure for all groups of a table. Each slice that the function needs is indexed
// by group, and the others are empty.
type accumulator struct {
	*compiledMeasure
	counts     []uint64
	sums       []exact.Sum
	extremes   []number // Valid where the count is positive.
	histograms []exact.Histogram
	distincts  []exact.Distinct
	points     []counterPoints
	bins       []exact.Bin // A buffer of add.
}

// resetAccumulators returns accumulators of aggregation without groups, in the memory of buffer.
func resetAccumulators(buffer []accumulator, aggregation *Aggregation) []accumulator {
	accumulators := slices.Grow(buffer[:0], len(aggregation.measures))[:len(aggregation.measures)]
	for index := range accumulators {
		accumulators[index].compiledMeasure = &aggregation.measures[index]
		accumulators[index].removeGroups()
	}
	return accumulators
}

func (a *accumulator) removeGroups() {
	a.counts, a.sums, a.extremes, a.histograms = a.counts[:0], a.sums[:0], a.extremes[:0], a.histograms[:0]
	clear(a.distincts)
	clear(a.points)
	a.distincts, a.points = a.distincts[:0], a.points[:0]
}

// addGroup appends a group without input.
func (a *accumulator) addGroup() {
	group := len(a.counts)
	a.counts, _ = extend(a.counts, 1)
	a.counts[group] = 0
	switch a.Op {
	case OpSum, OpAvg:
		a.sums, _ = extend(a.sums, 1)
		a.sums[group].Reset()
	case OpMin, OpMax:
		a.extremes, _ = extend(a.extremes, 1)
	case OpQuantile:
		a.histograms, _ = extend(a.histograms, 1)
		a.histograms[group].Reset()
	case OpCountDistinct:
		a.distincts, _ = extend(a.distincts, 1)
	case OpIncrease:
		a.points = append(a.points, nil)
	}
}

// add adds rowCount inputs of one kind. The values of a count, if it has any, are weights, and those of a distinct
// count are hashes.
func (a *accumulator) add(group uint32, kind byte, rowCount uint32, values []int64) {
	switch {
	case kind == inputAbsent:
	case len(values) == 0:
		a.counts[group] += uint64(rowCount)
	case len(a.sums) > 0 && kind == inputInt:
		a.counts[group] += uint64(rowCount)
		a.sums[group].AddInts(values)
	case len(a.sums) > 0:
		a.counts[group] += uint64(rowCount)
		a.sums[group].AddFloatBits(values)
	case len(a.histograms) > 0:
		a.bins = block.Resize(a.bins, len(values))
		convertToBins(a.bins, kind, values)
		a.histograms[group].AddBins(a.bins)
	case len(a.distincts) > 0:
		for _, hash := range values {
			a.distincts[group].AddHash(uint64(hash))
		}
	case len(a.extremes) > 0:
		for _, value := range values {
			a.addExtreme(group, number{value, kind == inputFloat})
		}
	default:
		for _, weight := range values {
			a.counts[group] += uint64(weight)
		}
	}
}

func convertToBins(bins []exact.Bin, kind byte, values []int64) {
	for index, value := range values {
		bins[index] = exact.GetBin(number{value, kind == inputFloat}.toFloat())
	}
}

// addExtreme prefers any number to NaN, and an integer to an equal float.
func (a *accumulator) addExtreme(group uint32, value number) {
	current := &a.extremes[group]
	order := compareNumbers(value, *current)
	if a.Op == OpMin {
		order = -order
	}
	if a.counts[group] == 0 || current.isNaN() || (!value.isNaN() && (order > 0 || (order == 0 && !value.isFloat))) {
		*current, a.counts[group] = value, 1
	}
}

func (a *accumulator) appendEncoded(buffer []byte, group uint32) []byte {
	buffer = binary.AppendUvarint(buffer, a.counts[group])
	switch {
	case len(a.sums) > 0:
		return a.sums[group].AppendEncoded(buffer)
	case len(a.histograms) > 0:
		return a.histograms[group].AppendEncoded(buffer)
	case len(a.distincts) > 0:
		return a.distincts[group].AppendEncoded(buffer)
	case len(a.points) > 0:
		return a.points[group].appendEncoded(buffer)
	case len(a.extremes) > 0 && a.counts[group] > 0:
		return binary.AppendVarint(append(buffer, byte(a.extremes[group].toValue().Type)), a.extremes[group].bits)
	default:
		return buffer
	}
}

func (a *accumulator) mergeEncoded(reader *wire.Reader, group uint32) {
	count := reader.ReadUvarint()
	switch {
	case len(a.sums) > 0:
		a.sums[group].MergeEncoded(reader)
	case len(a.histograms) > 0:
		a.histograms[group].MergeEncoded(reader)
	case len(a.distincts) > 0:
		a.distincts[group].MergeEncoded(reader)
	case len(a.points) > 0:
		a.points[group].mergeEncoded(reader)
	case len(a.extremes) > 0 && count > 0:
		a.addExtreme(group, number{isFloat: block.Type(reader.ReadUvarint()) == block.Float, bits: reader.ReadVarint()})
	}
	a.counts[group] += count
}

func (a *accumulator) getSizeBytes() int64 {
	const limbBytes = 32
	sizeBytes := int64(8*len(a.counts) + 16*len(a.extremes) + (int(unsafe.Sizeof(exact.Sum{}))+limbBytes)*len(a.sums) +
		int(unsafe.Sizeof(exact.Histogram{}))*len(a.histograms) + int(unsafe.Sizeof(exact.Distinct{}))*len(a.distincts))
	// maxSampleCount keeps the cost of an estimate independent of the number of groups.
	const maxSampleCount = 256
	stride := len(a.counts)/maxSampleCount + 1
	for group := 0; group < len(a.histograms); group += stride {
		sizeBytes += int64(stride) * a.histograms[group].GetSizeBytes()
	}
	for group := 0; group < len(a.distincts); group += stride {
		sizeBytes += int64(stride) * a.distincts[group].GetSizeBytes()
	}
	for group := 0; group < len(a.points); group += stride {
		sizeBytes += int64(stride * (int(unsafe.Sizeof(a.points)) + int(unsafe.Sizeof(counterPoint{}))*len(a.points[group])))
	}
	return sizeBytes
}

// getResult returns the value of group. Without input, that is NaN, except for a count, a sum and an increase.
func (a *accumulator) getResult(group uint32, quantile float64) (result number) {
	switch count := a.counts[group]; {
	case a.Op == OpCount:
		result.bits = int64(count)
	case a.Op == OpCountDistinct:
		result.bits = a.distincts[group].GetCount()
	case a.Op == OpSum:
		var isInt bool
		if result.bits, isInt = a.sums[group].GetInt(); !isInt {
			result = newFloatNumber(a.sums[group].GetQuotient(1))
		}
	case a.Op == OpIncrease:
		result = newFloatNumber(a.points[group].computeIncrease())
	case a.Op == OpQuantile:
		result = newFloatNumber(a.histograms[group].GetQuantile(quantile))
	case count == 0:
		result = newFloatNumber(math.NaN())
	case a.Op == OpAvg:
		result = newFloatNumber(a.sums[group].GetQuotient(count))
	default:
		result = a.extremes[group]
	}
	return result.normalize()
}

// appendResult appends the JSON value of group, which is null without input, and returns getResult as a float.
func (a *accumulator) appendResult(buffer []byte, group uint32, quantile float64) ([]byte, float64) {
	result := a.getResult(group, quantile)
	if a.Op == OpSum && math.Abs(result.toFloat()) >= 1<<63 {
		if integer := a.sums[group].GetBigInt(); integer != nil {
			return AppendJSONString(buffer, integer.String()), result.toFloat()
		}
	}
	if result.isNaN() && (a.Op == OpQuantile || a.counts[group] == 0) {
		return append(buffer, "null"...), math.NaN()
	}
	return appendJSON(buffer, result.toValue()), result.toFloat()
}

func newFloatNumber(value float64) number { return number{int64(math.Float64bits(value)), true} }
