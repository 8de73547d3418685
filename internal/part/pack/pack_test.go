package pack

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/wire"
)

// drawRuns returns values with repetitions on both sides of the run thresholds.
func drawRuns[Value any](t *rapid.T, generator *rapid.Generator[Value]) []Value {
	var values []Value
	for range rapid.IntRange(0, 60).Draw(t, "run_count") {
		length := rapid.SampledFrom([]int{1, 1, 1, 2, 7, 23, 24, 25, 47, 48, 130}).Draw(t, "length")
		values = append(values, slices.Repeat([]Value{generator.Draw(t, "value")}, length)...)
	}
	return values
}

func checkDecoded[Value comparable](t *rapid.T, decoder string, expected, actual []Value, err error) {
	if err != nil || !slices.Equal(expected, actual) {
		t.Fatalf("decoder=%s returned %v and error=%v, expected %v", decoder, actual, err, expected)
	}
}

func TestDeltasAgreeWithParquetGo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := drawRuns(t, rapid.Int64())
		data := AppendDeltas(nil, values)
		reader, actual := wire.NewReader(data), make([]int64, len(values))
		ReadDeltas(&reader, actual)
		checkDecoded(t, "ReadDeltas", values, actual, reader.Err())
		actual, err := new(delta.BinaryPackedEncoding).DecodeInt64(nil, data)
		checkDecoded(t, "parquet-go", values, actual, err)
	})
}

func TestHybridAgreesWithParquetGo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		codeCount := rapid.IntRange(1, 1<<17).Draw(t, "code_count")
		values, width := drawRuns(t, rapid.Uint32Max(uint32(codeCount-1))), GetCodeWidth(codeCount)
		data := AppendHybrid(nil, values, width)
		reader, actual := wire.NewReader(data), make([]uint32, len(values))
		ReadHybrid(&reader, actual, width, codeCount)
		checkDecoded(t, "ReadHybrid", values, actual, reader.Err())
		signedValues, err := (&rle.Encoding{BitWidth: width}).DecodeInt32(nil, data)
		for index, value := range signedValues[:len(values)] {
			actual[index] = uint32(value)
		}
		checkDecoded(t, "parquet-go", values, actual, err)
	})
}

func TestPresenceAgreesWithParquetGo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		levels, rows := append(drawRuns(t, rapid.ByteMax(1)), 0), []uint32{}
		levels = append(bytes.Repeat([]byte{0, 1}, rapid.SampledFrom([]int{0, 300}).Draw(t, "alternations")), levels...)
		for row, level := range levels {
			if level == 1 {
				rows = append(rows, uint32(row))
			}
		}
		data := AppendPresence(nil, rows, len(levels))
		reader := wire.NewReader(data)
		actualRows := ReadPresence(&reader, len(rows), len(levels), func(length int) []uint32 {
			return make([]uint32, length)
		})
		checkDecoded(t, "ReadPresence", rows, actualRows, reader.Err())
		actualLevels, err := (&rle.Encoding{BitWidth: 1}).DecodeLevels(nil, data[4:])
		checkDecoded(t, "parquet-go", levels, actualLevels[:len(levels)], err)
	})
}

func TestFramesRoundTrip(t *testing.T) {
	getBits := func(value float64) int64 { return int64(math.Float64bits(value)) }
	generators := []*rapid.Generator[int64]{
		rapid.Int64(),
		rapid.Map(rapid.Int64Range(-9, 9), func(value int64) int64 { return value << 60 }),
		rapid.Map(rapid.Float64(), getBits),
		rapid.Map(rapid.Int64Range(-1e12, 1e12), func(value int64) int64 { return getBits(float64(value) / 1000) }),
		rapid.Map(rapid.SampledFrom([]float64{0, math.Copysign(0, -1), 1.5, math.NaN(), math.Inf(-1), 1 << 53}),
			getBits),
	}
	rapid.Check(t, func(t *rapid.T) {
		values := drawRuns(t, rapid.SampledFrom(generators).Draw(t, "generator"))
		if rapid.Bool().Draw(t, "is_cumulative") {
			for index := 1; index < len(values); index++ {
				values[index] += values[index-1]
			}
		}
		var writer FrameWriter
		writer.AppendInts(values)
		writer.AppendFloats(values)
		reader := FrameReader{wire.NewReader(writer.Control), wire.NewReader(writer.Bits)}
		actual := make([]int64, 2*len(values))
		reader.Read(actual)
		checkDecoded(t, "FrameReader", slices.Repeat(values, 2), actual, reader.Err())
	})
}

func TestFramesRemoveScaleAndTrend(t *testing.T) {
	const sampleCount = 1024
	testCases := []struct {
		name                  string
		getSample             func(index int) float64
		expectedBitsPerSample int
	}{
		{"constant", func(int) float64 { return math.Pi }, 0},
		{"decimal counter", func(index int) float64 { return float64(1e9+250*index+index%2) / 100 }, 2},
		{"multiples of a page size", func(index int) float64 { return float64(4096 * (1e6 + index*index%8)) }, 3},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			samples := make([]int64, sampleCount)
			for index := range samples {
				samples[index] = int64(math.Float64bits(testCase.getSample(index)))
			}
			var writer FrameWriter
			writer.AppendFloats(samples)
			actual := 8 * (len(writer.Control) + len(writer.Bits)) / sampleCount
			if actual != testCase.expectedBitsPerSample {
				t.Errorf("bits_per_sample=%d, expected %d", actual, testCase.expectedBitsPerSample)
			}
		})
	}
}

func TestInternerNumbersValuesByFirstAppearance(t *testing.T) {
	var interner Interner
	for _, valueCount := range []int{10, 5000, 100} {
		interner.Reset()
		for index := range 2 * valueCount {
			if code := interner.Intern(fmt.Append(nil, index%valueCount)); int(code) != index%valueCount {
				t.Fatalf("value=%d has code=%d", index%valueCount, code)
			}
		}
	}
}
