package kernel

import (
	"encoding/binary"
	"math"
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
}

func newAccumulators(aggregation *Aggregation, groupCount int) []accumulator {
	accumulators := make([]accumulator, len(aggregation.measures))
	for index := range accumulators {
		accumulators[index].compiledMeasure = &aggregation.measures[index]
		accumulators[index].grow(groupCount)
	}
	return accumulators
}

// grow makes room for groupCount groups.
func (a *accumulator) grow(groupCount int) {
	added := groupCount - len(a.counts)
	a.counts = append(a.counts, make([]uint64, added)...)
	switch a.Op {
	case OpSum, OpAvg:
		a.sums = append(a.sums, make([]exact.Sum, added)...)
	case OpMin, OpMax:
		a.extremes = append(a.extremes, make([]number, added)...)
	case OpQuantile:
		a.histograms = append(a.histograms, make([]exact.Histogram, added)...)
	}
}

// reset removes the input of group.
func (a *accumulator) reset(group uint32) {
	a.counts[group] = 0
	if a.sums != nil {
		a.sums[group].Reset()
	} else if a.histograms != nil {
		a.histograms[group].Reset()
	}
}

// add adds rowCount inputs of one kind. The values of a count, if it has any, are weights.
func (a *accumulator) add(group uint32, kind byte, rowCount uint32, values []int64) {
	switch {
	case kind == inputAbsent:
	case len(values) == 0:
		a.counts[group] += uint64(rowCount)
	case a.sums != nil && kind == inputInt:
		a.counts[group] += uint64(rowCount)
		a.sums[group].AddInts(values)
	case a.sums != nil:
		a.counts[group] += uint64(rowCount)
		a.sums[group].AddFloatBits(values)
	case a.histograms != nil && kind == inputInt:
		a.histograms[group].AddInts(values)
	case a.histograms != nil:
		for _, value := range values {
			a.histograms[group].Add(math.Float64frombits(uint64(value)))
		}
	case a.extremes != nil:
		for _, value := range values {
			a.addExtreme(group, number{value, kind == inputFloat})
		}
	default:
		for _, weight := range values {
			a.counts[group] += uint64(weight)
		}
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
	case a.sums != nil:
		return a.sums[group].AppendEncoded(buffer)
	case a.histograms != nil:
		return a.histograms[group].AppendEncoded(buffer)
	case a.extremes != nil && a.counts[group] > 0:
		return binary.AppendVarint(append(buffer, byte(a.extremes[group].toValue().Type)), a.extremes[group].bits)
	default:
		return buffer
	}
}

func (a *accumulator) mergeEncoded(reader *wire.Reader, group uint32) {
	count := reader.ReadUvarint()
	switch {
	case a.sums != nil:
		a.sums[group].MergeEncoded(reader)
	case a.histograms != nil:
		a.histograms[group].MergeEncoded(reader)
	case a.extremes != nil && count > 0:
		a.addExtreme(group, number{isFloat: block.Type(reader.ReadUvarint()) == block.Float, bits: reader.ReadVarint()})
	}
	a.counts[group] += count
}

func (a *accumulator) getSizeBytes() int64 {
	const limbBytes = 32
	sizeBytes := int64(8*cap(a.counts) + 16*cap(a.extremes) + (int(unsafe.Sizeof(exact.Sum{}))+limbBytes)*cap(a.sums) +
		int(unsafe.Sizeof(exact.Histogram{}))*cap(a.histograms))
	// A sample keeps the cost of an estimate independent of the number of groups.
	const maxSampleCount = 256
	stride := len(a.histograms)/maxSampleCount + 1
	for group := 0; group < len(a.histograms); group += stride {
		sizeBytes += int64(stride) * a.histograms[group].GetSizeBytes()
	}
	return sizeBytes
}

// appendResult appends the JSON value of group and returns it as a float. Without input, that is NaN and null,
// except for a count and a sum.
func (a *accumulator) appendResult(buffer []byte, group uint32, quantile float64) ([]byte, float64) {
	var result number
	switch count := a.counts[group]; {
	case a.Op == OpCount:
		result.bits = int64(count)
	case a.Op == OpSum:
		var isInt bool
		if result.bits, isInt = a.sums[group].GetInt(); isInt {
			break
		}
		sum := a.sums[group].GetQuotient(1)
		if integer := a.sums[group].GetBigInt(); integer != nil {
			return AppendJSONString(buffer, integer.String()), sum
		}
		result = newFloatNumber(sum)
	case a.Op == OpQuantile:
		if result = newFloatNumber(a.histograms[group].GetQuantile(quantile)); result.isNaN() {
			return append(buffer, "null"...), math.NaN()
		}
	case count == 0:
		return append(buffer, "null"...), math.NaN()
	case a.Op == OpAvg:
		result = newFloatNumber(a.sums[group].GetQuotient(count))
	default:
		result = a.extremes[group]
	}
	result = result.normalize()
	return appendJSON(buffer, result.toValue()), result.toFloat()
}

func newFloatNumber(value float64) number { return number{int64(math.Float64bits(value)), true} }
