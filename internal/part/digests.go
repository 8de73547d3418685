package part

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part/pack"
	"github.com/epochstore/epochstore/internal/wire"
)

// A merge stores the digests of the counters in each block of long runs, from which a rate follows without the samples.
// docs/formats/part.md describes the section.

const (
	// minRowsPerDigest omits the runs whose digests would save little, such as those of gauges.
	minRowsPerDigest = 24
	// digestSizeDivisor gives the largest share of its block that a section can take.
	digestSizeDivisor = 12
	// GapFactor is the ratio to its neighbor above which an interval is a gap, in which another part can have samples.
	GapFactor = 4

	nanosPerMilli = int64(time.Millisecond)
)

// Digest describes consecutive rows of one run with values and without flags. Their milliseconds ascend without a gap,
// and their values do not decrease. A stored one starts after a full hour and ends by the next.
type Digest struct {
	FirstRow, RowCount      uint32
	FirstMillis, LastMillis int64
	FirstValue, LastValue   float64
}

// GetTimes returns the whole milliseconds of d in nanoseconds.
func (d *Digest) GetTimes() model.TimeRange {
	return model.TimeRange{Start: d.FirstMillis * nanosPerMilli, End: (d.LastMillis + 1) * nanosPerMilli}
}

func getDigestSectionName(blockIndex int) string { return fmt.Sprintf("digests/%d", blockIndex) }

// findRunValues returns the values of the rows [first, end) if column has one in each, and how many it has.
func findRunValues(column *block.Column, first, end int) (values []int64, count int) {
	if column == nil {
		return nil, 0
	}
	firstIndex, endIndex := first, end
	if column.Rows != nil {
		firstIndex, _ = slices.BinarySearch(column.Rows, uint32(first))
		endIndex, _ = slices.BinarySearch(column.Rows, uint32(end))
	}
	if count = endIndex - firstIndex; count == end-first {
		values = column.Ints[firstIndex:endIndex]
	}
	return values, count
}

// appendRunDigests appends the digests of the run at firstRow, or nothing if they are too many or a value is NaN,
// which can be a staleness marker.
func appendRunDigests(digests []Digest, firstRow int, times, values []int64, isFloat bool) []Digest {
	getValue := func(index int) float64 {
		if isFloat {
			return math.Float64frombits(uint64(values[index]))
		}
		return float64(values[index])
	}
	getMillis := func(index int) int64 { return model.FloorTime(times[index], nanosPerMilli) / nanosPerMilli }
	length := len(digests)
	for first, end := 0, 1; first < len(times); first, end = end, end+1 {
		if (len(digests)-length+1)*minRowsPerDigest > len(times) || math.IsNaN(getValue(first)) {
			return digests[:length]
		}
		endNanos := model.FloorTime(times[first]-nanosPerMilli, int64(time.Hour)) + int64(time.Hour) + nanosPerMilli
		neighbor := times[min(first+2, len(times)-1)] - times[min(first+1, len(times)-1)]
		for ; end < len(times) && times[end] < endNanos && getValue(end) >= getValue(end-1); end++ {
			interval := times[end] - times[end-1]
			if interval < nanosPerMilli || interval/GapFactor > neighbor {
				break
			}
			neighbor = interval
		}
		digests = append(digests, Digest{
			uint32(firstRow + first), uint32(end - first), getMillis(first), getMillis(end - 1), getValue(first),
			getValue(end - 1),
		})
	}
	return digests
}

// encodeDigests returns the section of a block of metrics that takes blockBytes, or nil.
func encodeDigests(source *block.Block, seriesEnds []uint32, blockBytes int) []byte {
	if source.RowCount < minRowsPerDigest*len(seriesEnds) {
		return nil
	}
	floats, integers := source.FindColumn(block.ColumnValue, block.Float),
		source.FindColumn(block.ColumnValue, block.Int)
	flags := source.FindColumn(block.ColumnFlags, block.Int)
	var digests []Digest
	first := 0
	for _, endRow := range seriesEnds {
		values, floatCount := findRunValues(floats, first, int(endRow))
		if floatCount == 0 {
			values, _ = findRunValues(integers, first, int(endRow))
		}
		if _, flagCount := findRunValues(flags, first, int(endRow)); values != nil && flagCount == 0 {
			digests = appendRunDigests(digests, first, source.GetTimes()[first:endRow], values, floatCount > 0)
		}
		first = int(endRow)
	}
	if len(digests) == 0 {
		return nil
	}
	var fields [digestFieldCount][]int64
	var endRow uint32
	for _, d := range digests {
		for field, value := range [...]int64{
			int64(d.FirstRow - endRow), int64(d.RowCount), d.FirstMillis, d.LastMillis - d.FirstMillis,
			int64(math.Float64bits(d.FirstValue)), int64(math.Float64bits(d.LastValue)),
		} {
			fields[field] = append(fields[field], value)
		}
		endRow = d.FirstRow + d.RowCount
	}
	var frames pack.FrameWriter
	for _, values := range fields[:digestIntegerCount] {
		frames.AppendInts(values)
	}
	for _, values := range fields[digestIntegerCount:] {
		frames.AppendFloats(values)
	}
	section := append(wire.AppendBytes(binary.AppendUvarint(nil, uint64(len(digests))), frames.Control), frames.Bits...)
	if len(pack.AppendCompressed(nil, section))*digestSizeDivisor > blockBytes {
		return nil
	}
	return section
}

// The stored fields of a Digest are integers and then floats.
const digestIntegerCount, digestFieldCount = 4, 6

func decodeDigests(data []byte, rowCount int) ([]Digest, error) {
	outer := wire.NewReader(data)
	reader := wire.NewReader(pack.ReadCompressed(&outer))
	digests := make([]Digest, min(reader.ReadUvarint(), uint64(rowCount)))
	frames := pack.FrameReader{Control: wire.NewReader(reader.ReadBytes()), Bits: reader}
	var fields [digestFieldCount][]int64
	for field := range fields {
		fields[field] = make([]int64, len(digests))
		frames.Read(fields[field])
	}
	var endRow uint32
	for index := range digests {
		digests[index] = Digest{
			endRow + uint32(fields[0][index]), uint32(fields[1][index]), fields[2][index],
			fields[2][index] + fields[3][index],
			math.Float64frombits(uint64(fields[4][index])), math.Float64frombits(uint64(fields[5][index])),
		}
		endRow = digests[index].FirstRow + digests[index].RowCount
	}
	return digests, frames.Err()
}

// BlockDigests is the digests of one block, in the order of their rows.
type BlockDigests []Digest

// FindRun returns the digests of all rows of run, or none.
func (b BlockDigests) FindRun(run block.SeriesRun) []Digest {
	findRow := func(row uint32) int {
		return sort.Search(len(b), func(index int) bool { return b[index].FirstRow >= row })
	}
	return b[findRow(run.FirstRow):findRow(run.FirstRow+run.RowCount)]
}

// ReadDigests returns the digests of each of the given blocks, which can have none.
func (r *Reader) ReadDigests(ctx context.Context, blockIndexes []int) ([]BlockDigests, error) {
	var positions []int
	var extents []extent
	for position, blockIndex := range blockIndexes {
		index, exists := slices.BinarySearchFunc(r.sections, getDigestSectionName(blockIndex),
			func(info sectionInfo, name string) int { return strings.Compare(info.name, name) })
		if exists {
			positions, extents = append(positions, position), append(extents, r.sections[index].extent)
		}
	}
	sections, err := r.readExtents(ctx, extents)
	digests := make([]BlockDigests, len(blockIndexes))
	for index := 0; err == nil && index < len(sections); index++ {
		digests[positions[index]], err = decodeDigests(sections[index],
			r.blocks[blockIndexes[positions[index]]].RowCount)
	}
	return digests, err
}
