package exact

import (
	"math"
	"math/bits"
)

// Fixed is a signed 128-bit number of the units of a Scale.
type Fixed struct {
	high int64
	low  uint64
}

// Scale is the position of the unit of a Fixed among the bits of a Sum of floats, or IntegerScale.
type Scale int16

// IntegerScale is the Scale of integers.
const IntegerScale Scale = -1

// splitFloat returns the magnitude of a finite float as mantissa * 2^(position+minExponent).
func splitFloat(valueBits int64) (position int, mantissa uint64) {
	position, mantissa = int(valueBits>>52&0x7ff), uint64(valueBits)&(1<<52-1)
	if position > 0 {
		return position - 1, mantissa | 1<<52
	}
	return position, mantissa
}

// FindScale returns a Scale in which every sum of floats, which are IEEE 754 bits, is a Fixed. There is none if a value
// is not finite, or if their magnitudes differ too much.
func FindScale(floats []int64) (scale Scale, exists bool) {
	var greatest uint64
	leastMinusOne := uint64(math.MaxUint64) // Zero wraps around, and so does not count.
	for _, valueBits := range floats {
		magnitude := uint64(valueBits) & math.MaxInt64
		greatest, leastMinusOne = max(greatest, magnitude), min(leastMinusOne, magnitude-1)
	}
	first, _ := splitFloat(int64(leastMinusOne + 1))
	last, _ := splitFloat(int64(greatest))
	return Scale(first), greatest>>52 < 0x7ff && last-first+53+bits.Len(uint(len(floats))) < 128
}

// Add returns f plus values, which are integers for IntegerScale and otherwise floats that scale was found for.
func (f Fixed) Add(values []int64, scale Scale) Fixed {
	var carry uint64
	if scale == IntegerScale {
		for _, value := range values {
			f.low, carry = bits.Add64(f.low, uint64(value), 0)
			f.high += value>>63 + int64(carry)
		}
		return f
	}
	for _, valueBits := range values {
		position, mantissa := splitFloat(valueBits)
		// A shift by 64 or more yields 0, also where a subtraction wraps around.
		shift, sign := uint(position-int(scale)), uint64(valueBits>>63)
		f.low, carry = bits.Add64(f.low, mantissa<<shift^sign, sign&1)
		f.high += int64((mantissa>>(64-shift)|mantissa<<(shift-64))^sign) + int64(carry)
	}
	return f
}

// AddDifference adds the values that Fixed.Add has added to start in order to get end.
func (s *Sum) AddDifference(start, end Fixed, scale Scale) {
	low, borrow := bits.Sub64(end.low, start.low, 0)
	high := end.high - start.high - int64(borrow)
	if scale == IntegerScale {
		s.addInteger(high, low)
		return
	}
	s.flags |= hasFloat
	if high == 0 && low == 0 {
		return
	}
	digits := [...]int64{int64(low & limbMask), int64(low >> limbBits), high & limbMask, high >> limbBits}
	limb, shift := int(scale)/limbBits, uint(scale)%limbBits
	s.extendLimbs(limb, limb+len(digits)+1)
	limbs := s.limbs[limb-int(s.firstLimb):]
	for index, digit := range digits {
		limbs[index] += digit << shift & limbMask
		limbs[index+1] += digit << shift >> limbBits
	}
	s.countAdditions(2)
}
