package summary

import (
	"math"
	"math/bits"
)

// A level is the logarithm of a duration: LevelsPerOctave × log2(duration / 1 µs), rounded down, and at least 0.
const LevelsPerOctave = 16

// SpanCell.SlowCounts has SlowOctaveCount octaves from 2^firstSlowOctave µs, about 8 ms. The last is unbounded.
const (
	SlowOctaveCount = 15
	firstSlowOctave = 13
	// MinSlowNanos and MaxSlowNanos are the starts of the first and the last of those octaves.
	MinSlowNanos, MaxSlowNanos = 1000 << firstSlowOctave, 1000 << (firstSlowOctave + SlowOctaveCount - 1)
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
