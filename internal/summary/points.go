package summary

import (
	"math"

	"github.com/epochstore/epochstore/internal/block"
)

// noRecordedValueFlag is the OTLP data point flag of a staleness marker.
const noRecordedValueFlag = 1

// PointReader reads the numbers of the metric points of a block.
type PointReader struct {
	firstRow                                      int
	ints, floats, sums, counts, flags, startTimes []int64
}

// Point is the numbers of one metric point.
type Point struct {
	Value        float64 // The sum, for a distribution.
	Observations int64   // The count of a distribution.
	StartTime    int64
}

// NewPointReader returns a reader of rows [firstRow, endRow) of source.
func NewPointReader(source *block.Block, firstRow, endRow int) *PointReader {
	var zeros []int64
	expand := func(name string, columnType block.Type) []int64 {
		column := source.FindColumn(name, columnType)
		if column == nil && zeros != nil {
			return zeros
		}
		values := column.ExpandInts(firstRow, endRow)
		if column == nil {
			zeros = values
		}
		return values
	}
	return &PointReader{
		firstRow: firstRow,
		ints:     expand(block.ColumnValue, block.Int), floats: expand(block.ColumnValue, block.Float),
		sums: expand(block.ColumnSum, block.Float), counts: expand(block.ColumnCount, block.Int),
		flags: expand(block.ColumnFlags, block.Int), startTimes: expand(block.ColumnStartTime, block.Int),
	}
}

// ReadPoint returns the point of row, and whether it has a finite, recorded value.
func (r *PointReader) ReadPoint(row int) (Point, bool) {
	index := row - r.firstRow
	// A row has at most one of the three values, and the others read as zero.
	value := float64(r.ints[index]) + math.Float64frombits(uint64(r.floats[index]|r.sums[index]))
	isValid := math.Abs(value) <= math.MaxFloat64 && r.flags[index]&noRecordedValueFlag == 0
	return Point{value, r.counts[index], r.startTimes[index]}, isValid
}

// addPoint adds a point at offsetNanos in the minute. originHash identifies the process that sent it.
func (c *MetricCounts) addPoint(metricType MetricType, point Point, offsetNanos int64, originHash uint64) {
	const maxMagnitude = 1 << 50
	value := min(max(point.Value, -maxMagnitude), maxMagnitude)
	whole := int64(value)
	c.wholeSum += whole
	c.fractionSum += int64((value - float64(whole)) * fractionScale)
	c.Observations += point.Observations
	switch {
	case metricType == Gauge:
		truncated := math.Float32frombits(math.Float32bits(float32(value)) >> truncatedBits << truncatedBits)
		if c.Count == 0 {
			c.Min, c.Max = truncated, truncated
		}
		c.Min, c.Max = min(c.Min, truncated), max(c.Max, truncated)
	case metricType.IsCumulative():
		const multiplier = 0x9e3779b97f4a7c15
		c.Identity += uint32((originHash ^ uint64(point.StartTime)) * multiplier >> 32)
		c.OffsetMillis += offsetNanos / 1e6
	}
	c.Count++
}
