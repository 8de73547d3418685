// Package portable has the elementary functions whose results are the same on every processor. Those of package math
// use fused multiply-add where it exists. An explicit float64 conversion of each product prevents that.
package portable

import "math"

// Log returns the natural logarithm of value.
func Log(value float64) float64 {
	if !(value > 0) || math.IsInf(value, 1) {
		return math.Log(value)
	}
	fraction, exponent := math.Frexp(value)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = 2*fraction, exponent-1
	}
	// The series of 2 × atanh(ratio).
	ratio, sum := (fraction-1)/(fraction+1), 0.0
	square := float64(ratio * ratio)
	for _, coefficient := range [...]float64{2.0 / 15, 2.0 / 13, 2.0 / 11, 2.0 / 9, 2.0 / 7, 2.0 / 5, 2.0 / 3, 2} {
		sum = float64(sum*square) + coefficient
	}
	return float64(sum*ratio) + float64(float64(exponent)*math.Ln2)
}

// Exp returns e to the power of value.
func Exp(value float64) float64 {
	const maxMagnitude, termCount = 750, 13 // Beyond maxMagnitude, the result is 0 or infinite.
	if !(math.Abs(value) < maxMagnitude) {
		return math.Exp(value)
	}
	exponent := math.Round(value / math.Ln2)
	remainder, sum := value-float64(exponent*math.Ln2), 1.0
	for term := termCount; term > 0; term-- {
		sum = 1 + sum*remainder/float64(term)
	}
	return math.Ldexp(sum, int(exponent))
}

// AddLogs returns Log(Exp(first) + Exp(second)), without overflow.
func AddLogs(first, second float64) float64 {
	if first == second {
		return first + math.Ln2
	}
	return max(first, second) + Log(1+Exp(-math.Abs(first-second)))
}
