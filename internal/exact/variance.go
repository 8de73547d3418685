package exact

import (
	"math"
	"math/big"
)

// AddSquare adds the square of value, without rounding unless it overflows or underflows.
func (s *Sum) AddSquare(value float64) {
	square := float64(value * value)
	s.AddFloat(square)
	if remainder := math.FMA(value, value, -square); !math.IsInf(square, 0) {
		s.AddFloat(remainder)
	}
}

// ComputeVariance returns the population variance of count values, given their sum and that of their squares. It
// rounds once, so a large mean does not cancel the result. It is NaN if a value or a square is not finite.
func ComputeVariance(sum, squares *Sum, count uint64) float64 {
	if (sum.flags|squares.flags)&^hasFloat != 0 {
		return math.NaN()
	}
	const exactBits = 2 * maxLimbCount * limbBits
	multiply := func(a, b *big.Float) *big.Float { return new(big.Float).SetPrec(exactBits).Mul(a, b) }
	total, size := sum.buildFiniteSum(), new(big.Float).SetUint64(count)
	numerator := multiply(squares.buildFiniteSum(), size)
	numerator.Sub(numerator, multiply(total, total))
	variance, _ := new(big.Float).SetPrec(53).Quo(numerator, multiply(size, size)).Float64()
	return max(0, variance)
}
