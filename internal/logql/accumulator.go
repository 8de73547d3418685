package logql

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/epochstore/epochstore/internal/exact"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/wire"
)

// sample is the time, block.ColumnOrdinal and value of a line.
type sample struct {
	timeNanos, ordinal int64
	value              float64
}

// reduction is what an accumulator keeps besides the count.
type reduction struct {
	hasSum, hasSquares, hasHistogram, hasOrdinal bool
	// compare, if set, orders samples so that the least one is the result.
	compare func(a, b sample) int
}

func compareValues(a, b sample) int {
	return cmp.Or(cmp.Compare(a.value, b.value),
		cmp.Compare(int64(math.Float64bits(a.value)), int64(math.Float64bits(b.value))))
}

// compareValuesWithNaNLast makes NaN the minimum only if there is no other value, as in PromQL's min.
func compareValuesWithNaNLast(a, b sample) int {
	if math.IsNaN(a.value) != math.IsNaN(b.value) {
		return compareValues(b, a)
	}
	return compareValues(a, b)
}

func compareTimes(a, b sample) int {
	return cmp.Or(cmp.Compare(a.timeNanos, b.timeNanos), cmp.Compare(a.ordinal, b.ordinal), compareValues(a, b))
}

func getReduction(aggregation *syntax.RangeAggregation) reduction {
	switch aggregation.Function {
	case "count_over_time", "absent_over_time":
		return reduction{}
	case "min_over_time":
		return reduction{compare: compareValuesWithNaNLast}
	case "max_over_time":
		return reduction{compare: func(a, b sample) int { return compareValues(b, a) }}
	case "first_over_time":
		return reduction{compare: compareTimes, hasOrdinal: true}
	case "last_over_time":
		return reduction{compare: func(a, b sample) int { return compareTimes(b, a) }, hasOrdinal: true}
	case "quantile_over_time":
		return reduction{hasHistogram: true}
	case "stddev_over_time", "stdvar_over_time":
		return reduction{hasSum: true, hasSquares: true}
	default:
		return reduction{hasSum: aggregation.Function != "rate" || aggregation.HasUnwrap()}
	}
}

// accumulator aggregates samples. Its result does not depend on the order of additions and merges.
type accumulator struct {
	count        uint64
	sum, squares exact.Sum
	histogram    exact.Histogram
	selected     sample
}

func (a *accumulator) selectSample(r *reduction, candidate sample) {
	if r.compare != nil && (a.count == 0 || r.compare(candidate, a.selected) < 0) {
		a.selected = candidate
	}
}

func (a *accumulator) add(r *reduction, newSample sample) {
	a.selectSample(r, newSample)
	a.count++
	if r.hasSum {
		a.sum.AddFloat(newSample.value)
	}
	if r.hasSquares {
		a.squares.AddSquare(newSample.value)
	}
	if r.hasHistogram {
		a.histogram.Add(newSample.value)
	}
}

func (a *accumulator) merge(r *reduction, other *accumulator) {
	a.selectSample(r, other.selected)
	a.count += other.count
	if r.hasSum {
		a.sum.Merge(&other.sum)
		a.squares.Merge(&other.squares)
	}
	if r.hasHistogram {
		a.histogram.Merge(&other.histogram)
	}
}

func (a *accumulator) appendEncoded(r *reduction, buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, a.count)
	switch {
	case r.compare != nil:
		if r.hasOrdinal {
			buffer = binary.AppendVarint(buffer, a.selected.ordinal)
		}
		return binary.LittleEndian.AppendUint64(binary.AppendVarint(buffer, a.selected.timeNanos),
			math.Float64bits(a.selected.value))
	case r.hasSum:
		return a.squares.AppendEncoded(a.sum.AppendEncoded(buffer))
	case r.hasHistogram:
		return a.histogram.AppendEncoded(buffer)
	default:
		return buffer
	}
}

func (a *accumulator) mergeEncoded(r *reduction, reader *wire.Reader) {
	count := reader.ReadUvarint()
	switch {
	case r.compare != nil:
		var ordinal int64
		if r.hasOrdinal {
			ordinal = reader.ReadVarint()
		}
		a.selectSample(r, sample{reader.ReadVarint(), ordinal, math.Float64frombits(reader.ReadUint64())})
	case r.hasSum:
		a.sum.MergeEncoded(reader)
		a.squares.MergeEncoded(reader)
	case r.hasHistogram:
		a.histogram.MergeEncoded(reader)
	}
	a.count += count
}

// getResult returns the value of the function for a window with at least one sample.
func (a *accumulator) getResult(r *reduction, aggregation *syntax.RangeAggregation) float64 {
	total := float64(a.count)
	if r.hasSum {
		total = a.sum.GetQuotient(1)
	}
	switch function := aggregation.Function; {
	case r.compare != nil:
		return a.selected.value
	case r.hasHistogram:
		return a.histogram.GetQuantile(aggregation.Quantile)
	case r.hasSquares:
		variance := exact.ComputeVariance(&a.sum, &a.squares, a.count)
		if function == "stddev_over_time" {
			return math.Sqrt(variance)
		}
		return variance
	case function == "avg_over_time":
		return a.sum.GetQuotient(a.count)
	case function == "rate" || function == "bytes_rate":
		return total / aggregation.Range.Seconds()
	default:
		return total
	}
}
