// Package exact has accumulators whose results do not depend on the order of additions and merges.
package exact

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"slices"

	"github.com/epochstore/epochstore/internal/wire"
)

const (
	limbBits = 32
	limbMask = 1<<limbBits - 1
	// minExponent is the exponent of the smallest subnormal float64, and the weight of bit 0 of limb 0.
	minExponent = -1074
	// maxLimbCount covers the 2,098 bit positions of float64 and the carries of 2^64 additions.
	maxLimbCount = 72
	// maxPendingAdditions keeps every limb below 2^63 between carry propagations, also across a merge.
	maxPendingAdditions = 1 << 29
)

// The bits of Sum.flags.
const (
	hasFloat = 1 << iota
	hasNaN
	hasPositiveInfinity
	hasNegativeInfinity
)

// Sum is the exact sum of integers and floats. The zero value is an empty sum. It must not be copied.
type Sum struct {
	integerHigh int64 // With integerLow, the 128-bit sum of the integers.
	integerLow  uint64
	// The sum of the finite floats is the sum of limbs[i] * 2^(limbBits*(firstLimb+i) + minExponent).
	limbs            []int64
	pendingAdditions int32
	firstLimb        int16
	flags            uint8
}

// AddInt adds value.
func (s *Sum) AddInt(value int64) { s.addInteger(value>>63, uint64(value)) }

// AddInts adds values, of which there are fewer than 2^31.
func (s *Sum) AddInts(values []int64) {
	var upper, lower int64
	for _, value := range values {
		upper, lower = upper+value>>limbBits, lower+value&limbMask
	}
	s.addInteger(upper>>limbBits, uint64(upper)<<limbBits)
	s.AddInt(lower)
}

// AddFloatBits adds floats that are given as IEEE 754 bits.
func (s *Sum) AddFloatBits(values []int64) {
	for _, value := range values {
		s.AddFloat(math.Float64frombits(uint64(value)))
	}
}

// Reset empties the sum and keeps its memory.
func (s *Sum) Reset() { *s = Sum{limbs: s.limbs[:0]} }

func (s *Sum) addInteger(high int64, low uint64) {
	var carry uint64
	s.integerLow, carry = bits.Add64(s.integerLow, low, 0)
	s.integerHigh += high + int64(carry)
}

// AddFloat adds value.
func (s *Sum) AddFloat(value float64) {
	s.flags |= hasFloat
	valueBits := math.Float64bits(value)
	position, mantissa := int(valueBits>>52&0x7ff), valueBits&(1<<52-1)
	switch {
	case position == 0x7ff:
		s.addNonFinite(value)
		return
	case position > 0:
		position, mantissa = position-1, mantissa|1<<52
	case mantissa == 0:
		return
	}
	limb, shift := position/limbBits, uint(position%limbBits)
	if limb < int(s.firstLimb) || limb+3 > int(s.firstLimb)+len(s.limbs) {
		s.extendLimbs(limb, limb+3)
	}
	sign := int64(valueBits)>>63 | 1
	limbs := s.limbs[limb-int(s.firstLimb):][:3]
	limbs[0] += sign * int64(mantissa<<shift&limbMask)
	limbs[1] += sign * int64(mantissa>>(limbBits-shift)&limbMask)
	limbs[2] += sign * int64(mantissa>>limbBits>>(limbBits-shift))
	s.countAdditions(1)
}

func (s *Sum) addNonFinite(value float64) {
	switch {
	case math.IsNaN(value):
		s.flags |= hasNaN
	case value > 0:
		s.flags |= hasPositiveInfinity
	default:
		s.flags |= hasNegativeInfinity
	}
}

// extendLimbs makes limbs cover the limb numbers [start, end).
func (s *Sum) extendLimbs(start, end int) {
	if len(s.limbs) == 0 {
		s.firstLimb = int16(start)
	}
	if missing := int(s.firstLimb) - start; missing > 0 {
		s.limbs, s.firstLimb = slices.Insert(s.limbs, 0, make([]int64, missing)...), int16(start)
	}
	if missing := end - int(s.firstLimb) - len(s.limbs); missing > 0 {
		s.limbs = append(s.limbs, make([]int64, missing)...)
	}
}

func (s *Sum) countAdditions(count int32) {
	s.pendingAdditions += count
	if s.pendingAdditions >= maxPendingAdditions {
		s.propagateCarries()
	}
}

// propagateCarries reduces every limb to a signed 32-bit value.
func (s *Sum) propagateCarries() {
	var carry int64
	for index, limb := range s.limbs {
		s.limbs[index] = int64(int32(limb + carry))
		carry = (limb + carry - s.limbs[index]) >> limbBits
	}
	if carry != 0 {
		s.limbs = append(s.limbs, carry)
	}
	s.pendingAdditions = 1
}

// Merge adds other, which it does not modify or retain.
func (s *Sum) Merge(other *Sum) {
	s.addInteger(other.integerHigh, other.integerLow)
	s.flags |= other.flags
	if len(other.limbs) == 0 {
		return
	}
	s.extendLimbs(int(other.firstLimb), int(other.firstLimb)+len(other.limbs))
	for index, limb := range other.limbs {
		s.limbs[int(other.firstLimb-s.firstLimb)+index] += limb
	}
	s.countAdditions(other.pendingAdditions)
}

// GetInt returns the sum if only integers were added and it fits in an int64.
func (s *Sum) GetInt() (value int64, ok bool) {
	return int64(s.integerLow), s.flags == 0 && s.integerHigh == int64(s.integerLow)>>63
}

// GetBigInt returns the sum if only integers were added, and otherwise nil.
func (s *Sum) GetBigInt() *big.Int {
	if s.flags != 0 {
		return nil
	}
	return s.buildIntegerSum()
}

func (s *Sum) buildIntegerSum() *big.Int {
	total := big.NewInt(s.integerHigh)
	return total.Lsh(total, 64).Add(total, new(big.Int).SetUint64(s.integerLow))
}

// GetQuotient returns the float64 nearest to the sum divided by divisor, which must be positive.
func (s *Sum) GetQuotient(divisor uint64) float64 {
	const bothInfinities = hasPositiveInfinity | hasNegativeInfinity
	switch {
	case s.flags&hasNaN != 0 || s.flags&bothInfinities == bothInfinities:
		return math.NaN()
	case s.flags&hasPositiveInfinity != 0:
		return math.Inf(1)
	case s.flags&hasNegativeInfinity != 0:
		return math.Inf(-1)
	}
	if value, ok := s.GetInt(); ok && max(value, -value) <= 1<<53 && value != math.MinInt64 && divisor <= 1<<53 {
		return float64(value) / float64(divisor)
	}
	if divisor == 1 {
		if roundedValue, ok := s.roundFloats(); ok {
			return roundedValue
		}
	}
	result, _ := new(big.Float).SetPrec(53).Quo(s.buildFiniteSum(), new(big.Float).SetUint64(divisor)).Float64()
	return result
}

// buildFiniteSum returns the exact sum of the finite values.
func (s *Sum) buildFiniteSum() *big.Float {
	var total, limb big.Int
	for _, value := range slices.Backward(s.limbs) {
		total.Lsh(&total, limbBits).Add(&total, limb.SetInt64(value))
	}
	exponent := int(s.firstLimb)*limbBits + minExponent
	if s.integerHigh != 0 || s.integerLow != 0 {
		if exponent > 0 {
			total.Lsh(&total, uint(exponent))
			exponent = 0
		}
		integerSum := s.buildIntegerSum()
		total.Add(&total, integerSum.Lsh(integerSum, uint(-exponent)))
	}
	sum := new(big.Float).SetInt(&total)
	return sum.SetMantExp(sum, exponent)
}

// roundFloats is GetQuotient(1) without an allocation, for a positive sum of floats whose result is not subnormal.
func (s *Sum) roundFloats() (roundedValue float64, ok bool) {
	var buffer [2 + maxLimbCount + 1]uint32
	digits, carry := buffer[:2], int64(0) // Two zeros, so that there are three digits from any other down.
	for _, limb := range s.limbs {
		digits, carry = append(digits, uint32(limb+carry)), (limb+carry)>>limbBits
	}
	digits = append(digits, uint32(carry))
	top := len(digits) - 1
	for top >= 2 && digits[top] == 0 {
		top--
	}
	if s.integerHigh != 0 || s.integerLow != 0 || carry < 0 || top < 2 || int(s.firstLimb)+top < 4 {
		return 0, false
	}
	shift := bits.LeadingZeros32(digits[top])
	mantissa := (uint64(digits[top])<<limbBits|uint64(digits[top-1]))<<shift | uint64(digits[top-2])>>(limbBits-shift)
	if digits[top-2]<<shift != 0 || slices.ContainsFunc(digits[:top-2], func(digit uint32) bool { return digit != 0 }) {
		mantissa |= 1 // The sticky bit.
	}
	return math.Ldexp(float64(mantissa), (int(s.firstLimb)+top-3)*limbBits+minExponent-shift), true
}

// AppendEncoded appends the form that MergeEncoded reads.
func (s *Sum) AppendEncoded(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(s.flags))
	buffer = binary.AppendVarint(buffer, s.integerHigh)
	buffer = binary.AppendVarint(buffer, int64(s.integerLow))
	buffer = binary.AppendUvarint(buffer, uint64(len(s.limbs)))
	if len(s.limbs) == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(buffer, uint64(s.firstLimb))
	buffer = binary.AppendUvarint(buffer, uint64(s.pendingAdditions))
	for _, limb := range s.limbs {
		buffer = binary.AppendVarint(buffer, limb)
	}
	return buffer
}

// MergeEncoded adds the encoded sum that reader is positioned at.
func (s *Sum) MergeEncoded(reader *wire.Reader) {
	var limbs [maxLimbCount]int64
	other := Sum{
		flags: uint8(reader.ReadUvarint()), integerHigh: reader.ReadVarint(), integerLow: uint64(reader.ReadVarint()),
	}
	if limbCount := reader.ReadCount(); limbCount > 0 {
		firstLimb, pendingAdditions := reader.ReadUvarint(), reader.ReadUvarint()
		if firstLimb > maxLimbCount || int(firstLimb)+limbCount > maxLimbCount ||
			pendingAdditions > maxPendingAdditions {
			reader.Fail()
			return
		}
		other.limbs, other.firstLimb, other.pendingAdditions = limbs[:limbCount], int16(firstLimb),
			int32(pendingAdditions)
		for index := range other.limbs {
			other.limbs[index] = reader.ReadVarint()
		}
	}
	s.Merge(&other)
}
