package simulation

import (
	"math"
	"math/rand/v2"
	"sort"
)

// Durations in seconds.
const (
	Minute  = 60.0
	Hour    = 60 * Minute
	Day     = 24 * Hour
	Forever = 1000 * Day
)

// Random is a deterministic source of random values.
type Random struct{ *rand.Rand }

// NewRandom returns the source that seed and stream identify.
func NewRandom(seed, stream uint64) *Random { return &Random{rand.New(rand.NewPCG(seed, stream))} }

// Fork returns an independent source.
func (r *Random) Fork() *Random { return NewRandom(r.Uint64(), r.Uint64()) }

// DrawBool returns true with the given probability.
func (r *Random) DrawBool(probability float64) bool { return r.Float64() < probability }

// DrawUniform returns a value in [low, high).
func (r *Random) DrawUniform(low, high float64) float64 { return low + (high-low)*r.Float64() }

// DrawLogUniform returns a value in [low, high) whose logarithm is uniform.
func (r *Random) DrawLogUniform(low, high float64) float64 {
	return low * math.Pow(high/low, r.Float64())
}

// DrawLogNormal returns a value with the median 1.
func (r *Random) DrawLogNormal(sigma float64) float64 { return math.Exp(sigma * r.NormFloat64()) }

// DrawElement returns one of elements.
func DrawElement[Element any](r *Random, elements ...Element) Element {
	return elements[r.IntN(len(elements))]
}

// Curve is a function of time.
type Curve func(at float64) float64

// DrawNoise returns a factor over [0, duration] whose logarithm is a stationary autoregressive process.
func (r *Random) DrawNoise(duration, sigma, correlationTime float64) Curve {
	const stepsPerCorrelationTime = 4
	step, decay := correlationTime/stepsPerCorrelationTime, math.Exp(-1.0/stepsPerCorrelationTime)
	factors, level := make([]float64, int(duration/step)+1), r.NormFloat64()
	for index := range factors {
		level = decay*level + math.Sqrt(1-decay*decay)*r.NormFloat64()
		factors[index] = math.Exp(sigma * level)
	}
	return func(at float64) float64 { return factors[min(int(at/step), len(factors)-1)] }
}

// DrawEpisodes returns intervals of about length, with exponential gaps, that start before duration.
// At least three end in the first two thirds, so that the history shows them to be usual.
func (r *Random) DrawEpisodes(duration, meanGap, length float64) (episodes Intervals) {
	for episodes.CountEnded(duration*2/3) < 3 {
		episodes = nil
		for at := meanGap * r.ExpFloat64(); at < duration; at += meanGap * r.ExpFloat64() {
			start := at
			at += length * r.DrawUniform(0.7, 1.3)
			episodes = append(episodes, Interval{start, at})
		}
	}
	return episodes
}

// Interval is the time range [Start, End).
type Interval struct{ Start, End float64 }

// Contains reports whether at is in i.
func (i Interval) Contains(at float64) bool { return at >= i.Start && at < i.End }

// GetProgress rises linearly from 0 at i.Start to 1 at i.End.
func (i Interval) GetProgress(at float64) float64 {
	if at >= i.End {
		return 1
	}
	return max(0, (at-i.Start)/(i.End-i.Start))
}

// Intervals are ascending and disjoint.
type Intervals []Interval

// Contains reports whether at is in any interval.
func (i Intervals) Contains(at float64) bool {
	index := i.CountEnded(at)
	return index < len(i) && i[index].Contains(at)
}

// CountEnded returns the number of intervals that have ended by a time.
func (i Intervals) CountEnded(at float64) int {
	return sort.Search(len(i), func(index int) bool { return i[index].End > at })
}

// GetIndicator is 1 in the intervals, and 0 outside.
func (i Intervals) GetIndicator(at float64) float64 {
	if i.Contains(at) {
		return 1
	}
	return 0
}
