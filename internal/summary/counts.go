package summary

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/epochstore/epochstore/internal/wire"
)

// A level is the logarithm of a duration: LevelsPerOctave × log2(duration / 1 µs), rounded down, and at least 0.
// A histogram bin is LevelsPerBin levels wide. The first and last bins are unbounded.
const (
	LevelsPerOctave = 16
	LevelsPerBin    = 8
	BinCount        = 48
	firstBinLevel   = 4 * LevelsPerOctave
)

// mantissaLevels maps the 8 bits after the leading 1 of a number to the fractional part of its logarithm.
var mantissaLevels = func() (levels [256]uint8) {
	for mantissa := range levels {
		levels[mantissa] = uint8(LevelsPerOctave * math.Log2(1+float64(mantissa)/256))
	}
	return levels
}()

// GetLevel returns the level of a duration.
func GetLevel(durationNanos int64) int {
	micros := uint64(max(durationNanos/1000, 1))
	leadingZeros := bits.LeadingZeros64(micros)
	return (63-leadingZeros)*LevelsPerOctave + int(mantissaLevels[uint8(micros<<leadingZeros>>55)])
}

// GetLevelNanos returns the duration at a fractional level.
func GetLevelNanos(level float64) float64 { return 1000 * math.Exp2(level/LevelsPerOctave) }

// GetBin returns the histogram bin of a level.
func GetBin(level int) int { return min(max(level-firstBinLevel, 0)/LevelsPerBin, BinCount-1) }

// GetBinLevel returns the lowest level of a histogram bin.
func GetBinLevel(bin int) int { return firstBinLevel + bin*LevelsPerBin }

// SpanCounts aggregates spans.
type SpanCounts struct {
	Count          uint32
	ErrorCount     uint32
	LevelSum       uint64
	DurationMicros uint64
}

// NewSpanCounts returns the counts of one span.
func NewSpanCounts(durationNanos int64, isError bool) SpanCounts {
	span := SpanCounts{Count: 1, LevelSum: uint64(GetLevel(durationNanos)), DurationMicros: uint64(durationNanos / 1000)}
	if isError {
		span.ErrorCount = 1
	}
	return span
}

// Add adds other to c.
func (c *SpanCounts) Add(other *SpanCounts) {
	c.Count += other.Count
	c.ErrorCount += other.ErrorCount
	c.LevelSum += other.LevelSum
	c.DurationMicros += other.DurationMicros
}

// OperationCounts aggregates the spans of one Operation in one minute.
type OperationCounts struct {
	Buckets   [BucketsPerMinute]SpanCounts
	Histogram [BinCount]uint32
}

func (c *OperationCounts) add(other *OperationCounts) {
	for index := range c.Buckets {
		c.Buckets[index].Add(&other.Buckets[index])
	}
	addCounters(c.Histogram[:], other.Histogram[:])
}

func (c *OperationCounts) appendEncoded(buffer []byte, _ *OperationCounts) []byte {
	for index := range c.Buckets {
		bucket := &c.Buckets[index]
		if buffer = appendCountPair(buffer, bucket.Count, bucket.ErrorCount); bucket.Count > 0 {
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, bucket.LevelSum), bucket.DurationMicros)
		}
	}
	return appendCounters(buffer, c.Histogram[:])
}

func (c *OperationCounts) decode(reader *wire.Reader, _ *OperationCounts) {
	for index := range c.Buckets {
		bucket := &c.Buckets[index]
		if bucket.Count, bucket.ErrorCount = readCountPair(reader); bucket.Count > 0 {
			bucket.LevelSum, bucket.DurationMicros = reader.ReadUvarint(), reader.ReadUvarint()
		}
	}
	readCounters(reader, c.Histogram[:])
}

// TemplateCounts is the number of log records of one Template in each bucket of one minute.
type TemplateCounts [BucketsPerMinute]uint32

func (c *TemplateCounts) add(other *TemplateCounts) { addCounters(c[:], other[:]) }

func (c *TemplateCounts) appendEncoded(buffer []byte, _ *TemplateCounts) []byte {
	return appendCounters(buffer, c[:])
}

func (c *TemplateCounts) decode(reader *wire.Reader, _ *TemplateCounts) { readCounters(reader, c[:]) }

// InstanceBucket aggregates the records of one Instance in one bucket. A request is a span whose Role is RoleEntry.
type InstanceBucket struct {
	RequestCount      uint32
	RequestErrorCount uint32
	RequestLevelSum   uint64
	LogCount          uint32
	ErrorLogCount     uint32
}

// Add adds other to b.
func (b *InstanceBucket) Add(other *InstanceBucket) {
	b.RequestCount += other.RequestCount
	b.RequestErrorCount += other.RequestErrorCount
	b.RequestLevelSum += other.RequestLevelSum
	b.LogCount += other.LogCount
	b.ErrorLogCount += other.ErrorLogCount
}

// InstanceCounts aggregates the records of one Instance in one minute. Every record has such a row.
type InstanceCounts struct {
	Buckets    [BucketsPerMinute]InstanceBucket
	PointCount uint32 // Metric points.
}

func (c *InstanceCounts) add(other *InstanceCounts) {
	for index := range c.Buckets {
		c.Buckets[index].Add(&other.Buckets[index])
	}
	c.PointCount += other.PointCount
}

func (c *InstanceCounts) appendEncoded(buffer []byte, _ *InstanceCounts) []byte {
	for index := range c.Buckets {
		bucket := &c.Buckets[index]
		if buffer = appendCountPair(buffer, bucket.RequestCount, bucket.RequestErrorCount); bucket.RequestCount > 0 {
			buffer = binary.AppendUvarint(buffer, bucket.RequestLevelSum)
		}
		buffer = appendCountPair(buffer, bucket.LogCount, bucket.ErrorLogCount)
	}
	return binary.AppendUvarint(buffer, uint64(c.PointCount))
}

func (c *InstanceCounts) decode(reader *wire.Reader, _ *InstanceCounts) {
	for index := range c.Buckets {
		bucket := &c.Buckets[index]
		if bucket.RequestCount, bucket.RequestErrorCount = readCountPair(reader); bucket.RequestCount > 0 {
			bucket.RequestLevelSum = reader.ReadUvarint()
		}
		bucket.LogCount, bucket.ErrorLogCount = readCountPair(reader)
	}
	c.PointCount = uint32(reader.ReadUvarint())
}

// fractionScale is the resolution of the sum of metric values.
const fractionScale = 1 << 20

// MetricCounts aggregates the finite points of one Metric in one minute, over all hosts.
// The value of a histogram or summary point is its sum.
//
// A cumulative metric has no mergeable increase. But if two minutes have equal Count and Identity, they hold
// points of the same series, and the difference of their sums is the increase of those series.
type MetricCounts struct {
	Count        uint32
	Identity     uint32  // Cumulative metrics: the sum of a hash of each point's origin and start time.
	OffsetMillis int64   // Cumulative metrics: the sum of each point's offset in the minute.
	Observations int64   // The sum of the counts of histogram and summary points.
	Min, Max     float32 // Gauges: the extreme values, truncated to 9 significant bits.
	wholeSum     int64
	fractionSum  int64 // In units of 1/fractionScale.
}

// GetSum returns the sum of the values.
func (c *MetricCounts) GetSum() float64 {
	return float64(c.wholeSum) + float64(c.fractionSum)/fractionScale
}

func (c *MetricCounts) add(other *MetricCounts) {
	c.Count += other.Count
	c.Identity += other.Identity
	c.OffsetMillis += other.OffsetMillis
	c.Observations += other.Observations
	c.Min, c.Max = min(c.Min, other.Min), max(c.Max, other.Max)
	c.wholeSum += other.wholeSum
	c.fractionSum += other.fractionSum
}

// truncatedBits is the number of low bits of Min and Max that are zero.
const truncatedBits = 15

const metricFieldCount = 8

func (c *MetricCounts) getFields() [metricFieldCount]int64 {
	return [...]int64{
		int64(c.Count), int64(c.Identity), c.OffsetMillis, c.Observations,
		int64(math.Float32bits(c.Min) >> truncatedBits), int64(math.Float32bits(c.Max) >> truncatedBits), c.wholeSum, c.fractionSum,
	}
}

func (c *MetricCounts) appendEncoded(buffer []byte, previous *MetricCounts) []byte {
	maskIndex, previousFields := len(buffer), previous.getFields()
	buffer = append(buffer, 0)
	for index, field := range c.getFields() {
		if field != previousFields[index] {
			buffer = binary.AppendVarint(buffer, field-previousFields[index])
			buffer[maskIndex] |= 1 << index
		}
	}
	return buffer
}

func (c *MetricCounts) decode(reader *wire.Reader, previous *MetricCounts) {
	fields := previous.getFields()
	// This is most of the time of decoding, so it advances the reader only once.
	encoded, offset := reader.Remaining(), 1
	if len(encoded) > 0 {
		for mask := encoded[0]; mask != 0; mask &= mask - 1 {
			difference, size := binary.Varint(encoded[offset:])
			if size <= 0 {
				reader.Fail()
				return
			}
			fields[bits.TrailingZeros8(mask)%metricFieldCount] += difference
			offset += size
		}
	}
	reader.ReadFixed(offset)
	*c = MetricCounts{
		Count: uint32(fields[0]), Identity: uint32(fields[1]), OffsetMillis: fields[2], Observations: fields[3],
		Min: math.Float32frombits(uint32(fields[4]) << truncatedBits), Max: math.Float32frombits(uint32(fields[5]) << truncatedBits),
		wholeSum: fields[6], fractionSum: fields[7],
	}
}

func addCounters(sums, addends []uint32) {
	for index, addend := range addends {
		sums[index] += addend
	}
}

// appendCounters writes the range from the first to the last nonzero counter.
func appendCounters(buffer []byte, counters []uint32) []byte {
	first, end := 0, len(counters)
	for end > 0 && counters[end-1] == 0 {
		end--
	}
	for first < end && counters[first] == 0 {
		first++
	}
	buffer = append(buffer, byte(first), byte(end))
	for _, counter := range counters[first:end] {
		buffer = binary.AppendUvarint(buffer, uint64(counter))
	}
	return buffer
}

func readCounters(reader *wire.Reader, counters []uint32) {
	first, end := reader.ReadUvarint(), reader.ReadUvarint()
	if end > uint64(len(counters)) {
		reader.Fail()
		return
	}
	for index := first; index < end; index++ {
		counters[index] = uint32(reader.ReadUvarint())
	}
}

// appendCountPair writes a count and an error count, which is usually zero.
func appendCountPair(buffer []byte, count, errorCount uint32) []byte {
	if errorCount == 0 {
		return binary.AppendUvarint(buffer, uint64(count)<<1)
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(count)<<1|1), uint64(errorCount))
}

func readCountPair(reader *wire.Reader) (count, errorCount uint32) {
	tagged := reader.ReadUvarint()
	if tagged&1 == 1 {
		errorCount = uint32(reader.ReadUvarint())
	}
	return uint32(tagged >> 1), errorCount
}
