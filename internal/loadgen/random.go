package loadgen

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Each use of the seed has its own purpose, so that the generators are independent.
const (
	purposeFleet uint64 = iota + 1
	purposeIncident
	purposeTraces
	purposeFlush
	purposeLogCatalog
	purposeMetricLayout
	purposeInstance
	purposeLag
	purposeChurn
)

// random is a generator that can be reseeded without allocation.
type random struct {
	*rand.Rand
	source rand.PCG
}

func newRandom(keys ...uint64) *random {
	r := &random{}
	r.Rand = rand.New(&r.source)
	r.reseed(keys...)
	return r
}

func (r *random) reseed(keys ...uint64) {
	state := hashKeys(keys...)
	r.source.Seed(state, hashKeys(state))
}

// hashKeys chains the SplitMix64 finalizer over keys.
func hashKeys(keys ...uint64) uint64 {
	var state uint64
	for _, key := range keys {
		state += key + 0x9e3779b97f4a7c15
		state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
		state = (state ^ state>>27) * 0x94d049bb133111eb
		state ^= state >> 31
	}
	return state
}

// hashToFraction maps keys to [0, 1).
func hashToFraction(keys ...uint64) float64 { return float64(hashKeys(keys...)>>11) / (1 << 53) }

func (r *random) drawBool(probability float64) bool { return r.Float64() < probability }

func (r *random) drawUniform(low, high float64) float64 { return low + (high-low)*r.Float64() }

func (r *random) drawLognormal(median, sigma float64) float64 {
	return median * math.Exp(sigma*r.NormFloat64())
}

// drawRounded rounds value up or down so that the expectation is value.
func (r *random) drawRounded(value float64) int { return int(value + r.Float64()) }

func (r *random) drawPoisson(mean float64) int {
	if mean > 30 {
		return max(0, int(mean+math.Sqrt(mean)*r.NormFloat64()+0.5))
	}
	count := 0
	for sum := r.ExpFloat64(); sum < mean; sum += r.ExpFloat64() {
		count++
	}
	return count
}

// drawSkewedIndex returns an index in [0, count) whose probability falls with the index.
func (r *random) drawSkewedIndex(count int) int {
	fraction := r.Float64()
	return int(fraction * fraction * float64(count))
}

func drawElement[T any](r *random, elements []T) T { return elements[r.IntN(len(elements))] }

func drawPermutation[T any](r *random, elements []T) []T {
	result := slices.Clone(elements)
	r.Shuffle(len(result), func(i, j int) { result[i], result[j] = result[j], result[i] })
	return result
}

// distribution is the cumulative probabilities of the indexes of a slice.
type distribution []float64

func newDistribution(weights []float64) distribution {
	cumulative, sum := make(distribution, len(weights)), 0.0
	for index, weight := range weights {
		sum += weight
		cumulative[index] = sum
	}
	for index := range cumulative {
		cumulative[index] /= sum
	}
	return cumulative
}

func computeZipfWeight(index int, exponent float64) float64 {
	return math.Pow(float64(index+1), -exponent)
}

func newZipfDistribution(count int, exponent float64) distribution {
	weights := make([]float64, count)
	for index := range weights {
		weights[index] = computeZipfWeight(index, exponent)
	}
	return newDistribution(weights)
}

func (d distribution) drawIndex(r *random) int {
	index, _ := slices.BinarySearch(d, r.Float64())
	return index
}

func (d distribution) getProbability(index int) float64 {
	if index == 0 {
		return d[0]
	}
	return d[index] - d[index-1]
}
