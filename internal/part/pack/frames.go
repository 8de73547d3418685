package pack

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/epochstore/epochstore/internal/wire"
)

// A frame is up to frameSize values, stored as bit-packed offsets from their minimum or from their least delta.
// Its header is 4 bytes: the value count, the bit width with deltaFlag, the number of trailing zero bits that were
// removed from each offset, and the scale.
const (
	frameSize = 128
	deltaFlag = 0x80
	// unscaled is the scale of integers, and of floats that are stored as IEEE 754 bits. Any other scale s means
	// that a value is the float integer/10^(s-1).
	unscaled = 0
)

var powersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// FrameWriter encodes sequences of numbers that are similar or change steadily, such as the samples of a series.
type FrameWriter struct {
	Control []byte // Frame headers, which compress well.
	Bits    []byte // Packed offsets, which do not.

	scaled, offsets [frameSize]int64
}

// Reset empties the buffers and keeps their capacity.
func (w *FrameWriter) Reset() { w.Control, w.Bits = w.Control[:0], w.Bits[:0] }

// AppendInts appends one sequence.
func (w *FrameWriter) AppendInts(values []int64) {
	for frame := range slices.Chunk(values, frameSize) {
		w.appendFrame(frame, unscaled)
	}
}

// AppendFloats appends one sequence of IEEE 754 bits, as scaled decimals where that is exact.
func (w *FrameWriter) AppendFloats(values []int64) {
	for frame := range slices.Chunk(values, frameSize) {
		if digitCount, isExact := scaleFloats(w.scaled[:len(frame)], frame); isExact {
			w.appendFrame(w.scaled[:len(frame)], byte(digitCount+1))
		} else {
			w.appendFrame(frame, unscaled)
		}
	}
}

func unscaleFloat(scaledValue int64, power float64) int64 {
	return int64(math.Float64bits(float64(scaledValue) / power))
}

// scaleFloats fills scaledValues with the floats times the least power of ten from which unscaleFloat restores all
// bits.
func scaleFloats(scaledValues, floats []int64) (digitCount int, isExact bool) {
	for index := 0; index < len(floats); {
		power := powersOfTen[digitCount]
		roundedValue := math.RoundToEven(math.Float64frombits(uint64(floats[index])) * power)
		if !(math.Abs(roundedValue) < 1<<53) {
			return 0, false
		}
		scaledValues[index] = int64(roundedValue)
		if unscaleFloat(scaledValues[index], power) == floats[index] {
			index++
		} else {
			digitCount, index = digitCount+1, 0
			if digitCount == len(powersOfTen) {
				return 0, false
			}
		}
	}
	return digitCount, true
}

func (w *FrameWriter) appendFrame(values []int64, scale byte) {
	storage := &w.offsets
	minValue, maxValue := values[0], values[0]
	minDelta, maxDelta := int64(math.MaxInt64), int64(math.MinInt64)
	var changedBits int64
	deltas := storage[:len(values)-1]
	for index, value := range values[1:] {
		delta := value - values[index]
		deltas[index] = delta
		minValue, maxValue = min(minValue, value), max(maxValue, value)
		minDelta, maxDelta = min(minDelta, delta), max(maxDelta, delta)
		changedBits |= delta
	}
	if changedBits == 0 {
		w.Control = binary.AppendVarint(append(w.Control, byte(len(values)), 0, 0, scale), values[0])
		return
	}
	shift := bits.TrailingZeros64(uint64(changedBits)) & 63
	valueWidth := bits.Len64(uint64(maxValue-minValue) >> shift)
	deltaWidth := bits.Len64(uint64(maxDelta-minDelta) >> shift)
	const minDeltaBits = 8 // Approximate size of the extra field of a delta frame.
	if deltaWidth*len(deltas)+minDeltaBits < valueWidth*len(values) {
		w.Control = append(w.Control, byte(len(values)), byte(deltaWidth)|deltaFlag, byte(shift), scale)
		w.Bits = binary.AppendVarint(binary.AppendVarint(w.Bits, values[0]), minDelta>>shift)
		for index, delta := range deltas {
			deltas[index] = int64(uint64(delta-minDelta) >> shift)
		}
		w.Bits = appendBits(w.Bits, deltas, deltaWidth)
		return
	}
	w.Control = append(w.Control, byte(len(values)), byte(valueWidth), byte(shift), scale)
	w.Bits = binary.AppendVarint(w.Bits, minValue)
	for index, value := range values {
		storage[index] = int64(uint64(value-minValue) >> shift)
	}
	w.Bits = appendBits(w.Bits, storage[:len(values)], valueWidth)
}

// FrameReader decodes the buffers of a FrameWriter.
type FrameReader struct {
	Control wire.Reader
	Bits    wire.Reader
}

// Err returns CodeCorrupt if any read failed.
func (r *FrameReader) Err() error {
	if err := r.Control.Err(); err != nil {
		return err
	}
	return r.Bits.Err()
}

// Read fills values with one or more whole sequences. Floats are returned as IEEE 754 bits.
func (r *FrameReader) Read(values []int64) {
	for len(values) > 0 {
		header := r.Control.ReadFixed(4)
		if header == nil || header[0] == 0 || int(header[0]) > len(values) || header[1]&^deltaFlag > 64 ||
			int(header[3]) > len(powersOfTen) {
			r.Control.Fail()
			clear(values)
			return
		}
		frame := values[:header[0]]
		width, shift := int(header[1]&^deltaFlag), header[2]&63
		switch {
		case header[1] == 0:
			fill(frame, r.Control.ReadVarint())
		case header[1]&deltaFlag == 0:
			minValue := r.Bits.ReadVarint()
			r.readOffsets(frame, width)
			for index, offset := range frame {
				frame[index] = minValue + offset<<shift
			}
		default:
			value, minDelta := r.Bits.ReadVarint(), r.Bits.ReadVarint()
			frame[0] = value
			offsets := frame[1:]
			r.readOffsets(offsets, width)
			for index, offset := range offsets {
				value += (minDelta + offset) << shift
				offsets[index] = value
			}
		}
		switch scale := header[3]; scale {
		case unscaled:
		case 1: // Whole numbers, such as most counters, need no division.
			for index, scaledValue := range frame {
				frame[index] = int64(math.Float64bits(float64(scaledValue)))
			}
		default:
			power := powersOfTen[scale-1]
			for index, scaledValue := range frame {
				frame[index] = unscaleFloat(scaledValue, power)
			}
		}
		values = values[len(frame):]
	}
}

func (r *FrameReader) readOffsets(offsets []int64, width int) {
	if packedData := r.Bits.Remaining(); r.Bits.ReadFixed(getPackedBytes(len(offsets), width)) != nil {
		unpackBits(offsets, packedData, width)
	}
}
