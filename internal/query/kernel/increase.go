package kernel

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/wire"
)

// counterPoint is one input of OpIncrease.
type counterPoint struct {
	timeNanos int64
	value     float64
}

// counterPoints is the state of OpIncrease. It has every point, since partial results can interleave in time.
type counterPoints []counterPoint

// NeedsEachPoint reports whether a measure depends on the time of each input, which a GroupIndex does not supply.
func (a *Aggregation) NeedsEachPoint() bool {
	return slices.ContainsFunc(a.measures, func(measure compiledMeasure) bool { return measure.Op == OpIncrease })
}

// addPoints adds values, other than NaN. The time of values[index] is times[rows[positions[index]]].
func (c *counterPoints) addPoints(kind byte, values, times []int64, rows, positions []uint32) {
	for index, position := range positions {
		if value := (number{values[index], kind == inputFloat}).toFloat(); !math.IsNaN(value) {
			*c = append(*c, counterPoint{times[rows[position]], value})
		}
	}
}

func (c *counterPoints) appendEncoded(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(*c)))
	for _, point := range *c {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(point.timeNanos))
		buffer = binary.LittleEndian.AppendUint64(buffer, math.Float64bits(point.value))
	}
	return buffer
}

func (c *counterPoints) mergeEncoded(reader *wire.Reader) {
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		*c = append(*c, counterPoint{int64(reader.ReadUint64()), math.Float64frombits(reader.ReadUint64())})
	}
}

// computeIncrease returns the sum of the differences of consecutive points. A decrease is a reset to 0. Of several
// points with one time, the greatest counts.
func (c *counterPoints) computeIncrease() (increase float64) {
	slices.SortFunc(*c, func(left, right counterPoint) int {
		return cmp.Or(cmp.Compare(left.timeNanos, right.timeNanos), cmp.Compare(right.value, left.value))
	})
	*c = slices.CompactFunc(*c, func(left, right counterPoint) bool { return left.timeNanos == right.timeNanos })
	points := *c
	for index := 1; index < len(points); index++ {
		if previous, value := points[index-1].value, points[index].value; value < previous {
			increase += value
		} else {
			increase += value - previous
		}
	}
	return increase
}
