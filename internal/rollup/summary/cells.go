package summary

import (
	"math"
	"unsafe"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// A cell type has only int64 fields, at most 64, whose order is stored on disk. The zero value has no records.

// getFields returns the fields of cell, which it aliases.
func getFields[Cell any](cell *Cell) []int64 {
	return unsafe.Slice((*int64)(unsafe.Pointer(cell)), unsafe.Sizeof(*cell)/8)
}

// getCells returns the consecutive cells in fields, which it aliases.
func getCells[Cell any](fields []int64) []Cell {
	var cell Cell
	return unsafe.Slice((*Cell)(unsafe.Pointer(unsafe.SliceData(fields))), 8*len(fields)/int(unsafe.Sizeof(cell)))
}

func (s *schema) addFields(sums, addends []int64) {
	if s.isMetric {
		getCells[MetricCell](sums)[0].Add(&getCells[MetricCell](addends)[0])
		return
	}
	for index, addend := range addends[:s.fieldCount] {
		sums[index] += addend
	}
}

// ActivityCell counts all records.
type ActivityCell struct {
	SpanCount        int64
	ErrorStatusCount int64 // The spans whose status is error, whatever their semconv.Outcome.
	LogCount         int64
	WarningLogCount  int64
	ErrorLogCount    int64
	PointCount       int64
}

// Add adds other to c.
func (c *ActivityCell) Add(other *ActivityCell) {
	Activity.getSchema().addFields(getFields(c), getFields(other))
}

// CountRecords returns the number of records of signal.
func (c *ActivityCell) CountRecords(signal model.Signal) int64 {
	return [...]int64{model.Traces: c.SpanCount, model.Logs: c.LogCount, model.Metrics: c.PointCount}[signal]
}

// WeightScale is the unit of SpanCell.ExtraWeight.
const WeightScale = 1 << 10

// SpanCell aggregates spans, by their end time.
type SpanCell struct {
	Count           int64
	FailureCount    int64 // With semconv.OutcomeFailed.
	RejectionCount  int64 // With semconv.OutcomeRejected.
	LevelSum        int64 // Of GetLevel.
	DurationMicros  int64
	ExtraWeight     int64 // The number of spans that sampling has dropped, times WeightScale.
	SquaredLevelSum int64
	SlowCounts      [SlowOctaveCount]int64
}

// Add adds other to c.
func (c *SpanCell) Add(other *SpanCell) { Spans.getSchema().addFields(getFields(c), getFields(other)) }

// Subtract removes other, which is a part of c.
func (c *SpanCell) Subtract(other *SpanCell) {
	fields := getFields(c)
	for index, value := range getFields(other) {
		fields[index] -= value
	}
}

// AddSpan adds one span that represents only itself.
func (c *SpanCell) AddSpan(durationNanos int64, outcome semconv.Outcome) {
	level := GetLevel(durationNanos)
	c.Count++
	c.LevelSum += int64(level)
	c.DurationMicros += durationNanos / 1000
	c.SquaredLevelSum += int64(level * level)
	if octave := level/LevelsPerOctave - firstSlowOctave; octave >= 0 {
		c.SlowCounts[min(octave, SlowOctaveCount-1)]++
	}
	switch outcome {
	case semconv.OutcomeFailed:
		c.FailureCount++
	case semconv.OutcomeRejected:
		c.RejectionCount++
	}
}

// CountPossiblySlower returns an upper bound of the number of spans that last for at least durationNanos.
func (c *SpanCell) CountPossiblySlower(durationNanos int64) (count int64) {
	octave := GetLevel(durationNanos)/LevelsPerOctave - firstSlowOctave
	if octave < 0 {
		return c.Count
	}
	for _, slowCount := range c.SlowCounts[min(octave, SlowOctaveCount-1):] {
		count += slowCount
	}
	return count
}

// SumSpanCells returns the sum of cells.
func SumSpanCells(cells []SpanCell) (total SpanCell) {
	for cell := range cells {
		total.Add(&cells[cell])
	}
	return total
}

// GetAdjustedCount returns the number of spans before sampling.
func (c *SpanCell) GetAdjustedCount() float64 {
	return float64(c.Count) + float64(c.ExtraWeight)/WeightScale
}

// InstanceCell aggregates the records of an Instance. A request is a span with semconv.RoleEntry.
type InstanceCell struct {
	RequestCount    int64
	LevelSum        int64 // Of the requests.
	LogCount        int64
	PointCount      int64
	FailureCount    int64
	RejectionCount  int64
	WarningLogCount int64
	ErrorLogCount   int64
}

// Add adds other to c.
func (c *InstanceCell) Add(other *InstanceCell) {
	Instances.getSchema().addFields(getFields(c), getFields(other))
}

// MetricCell aggregates the points that have a finite, recorded value.
//
// A point of a counter or distribution contributes its increase. For a cumulative stream, that is known if the
// preceding point is at most LookbackNanos older. A decrease is a reset, after which the increase is the value itself.
type MetricCell struct {
	Count         int64
	wholeSum      int64
	fractionSum   int64 // In units of 1/fractionScale.
	IntervalCount int64 // The points whose increase is known.
	ElapsedMillis int64 // The sum of the times over which those increases accumulated.
	Observations  int64 // The increase of the count of a distribution.
	maximum       int64 // See encodeExtreme.
	minimum       int64 // extremeMask minus the result of encodeExtreme.
}

const (
	metricSumCount = 6 // The fields before maximum.
	fractionScale  = 1 << 28
	maxMagnitude   = 1 << 50
	extremeShift   = 11
	extremeMask    = 1<<(32-extremeShift) - 1
	floatSignBit   = 1 << 31
)

// Add adds other to c.
func (c *MetricCell) Add(other *MetricCell) {
	c.Count += other.Count
	c.wholeSum += other.wholeSum
	c.fractionSum += other.fractionSum
	c.IntervalCount += other.IntervalCount
	c.ElapsedMillis += other.ElapsedMillis
	c.Observations += other.Observations
	c.maximum, c.minimum = max(c.maximum, other.maximum), max(c.minimum, other.minimum)
}

// AddValue adds a point of a gauge.
func (c *MetricCell) AddValue(value float64) {
	c.addSum(value)
	c.addExtreme(value)
}

// AddIncrease adds a point of a counter, or of a distribution, whose increase is known.
func (c *MetricCell) AddIncrease(instrument semconv.Instrument, increase float64, observations, elapsedMillis int64) {
	c.addSum(increase)
	c.IntervalCount++
	c.ElapsedMillis += elapsedMillis
	c.Observations += observations
	if instrument == semconv.Counter && elapsedMillis > 0 {
		c.addExtreme(1000 * increase / float64(elapsedMillis))
	} else if observations > 0 {
		c.addExtreme(increase / float64(observations))
	}
}

// Scale multiplies the values or increases in c by a positive factor.
func (c *MetricCell) Scale(factor float64) {
	scaled := MetricCell{IntervalCount: c.IntervalCount, ElapsedMillis: c.ElapsedMillis, Observations: c.Observations}
	scaled.addSum(factor * c.GetSum())
	if scaled.Count = c.Count; c.maximum != 0 {
		scaled.addExtreme(factor * c.GetMin())
		scaled.addExtreme(factor * c.GetMax())
	}
	*c = scaled
}

func (c *MetricCell) addSum(value float64) {
	if math.Abs(value) > maxMagnitude {
		value = math.Copysign(maxMagnitude, value)
	}
	whole := math.Floor(value)
	c.Count++
	c.wholeSum += int64(whole)
	c.fractionSum += int64(float64((value-whole)*fractionScale) + 0.5)
}

func (c *MetricCell) addExtreme(value float64) {
	if math.Abs(value) > math.MaxFloat32 {
		value = math.Copysign(math.MaxFloat32, value)
	}
	code := encodeExtreme(value)
	c.maximum, c.minimum = max(c.maximum, code), max(c.minimum, extremeMask-code)
}

// GetSum returns the sum of the values of a gauge, or of the increases of a counter or of a distribution's sum. Each
// addend is limited to ±2^50.
func (c *MetricCell) GetSum() float64 {
	return float64(c.wholeSum) + float64(c.fractionSum)/fractionScale
}

// GetMax returns, truncated to 13 significant bits, the greatest value of a gauge, the greatest increase per second of
// one stream of a counter, or the greatest mean of the new observations of one point of a distribution. It returns 0
// if there is none.
func (c *MetricCell) GetMax() float64 { return decodeExtreme(c.maximum) }

// FindMax returns the GetMax of the sum of cells.
func FindMax(cells []MetricCell) float64 {
	var maximum int64
	for index := range cells {
		maximum = max(maximum, cells[index].maximum)
	}
	return decodeExtreme(maximum)
}

// GetMin is GetMax for the least value.
func (c *MetricCell) GetMin() float64 { return decodeExtreme((extremeMask - c.minimum) % extremeMask) }

// encodeExtreme maps a finite float32 to (0, extremeMask), preserving the order.
func encodeExtreme(value float64) int64 {
	code := math.Float32bits(float32(value))
	if code&floatSignBit != 0 {
		return int64(^code >> extremeShift)
	}
	return int64((code | floatSignBit) >> extremeShift)
}

func decodeExtreme(code int64) float64 {
	switch shiftedCode := uint32(code) << extremeShift; {
	case code == 0:
		return 0
	case shiftedCode&floatSignBit != 0:
		return float64(math.Float32frombits(shiftedCode &^ floatSignBit))
	default:
		return float64(math.Float32frombits(^uint32(code) << extremeShift))
	}
}
