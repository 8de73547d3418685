package changepoint

import (
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/portable"
)

// Shift is an interval in which a series is worse than its baseline. The zero value means that there is none.
type Shift struct {
	Cells Interval `cbor:"1,keyasint,omitzero"`
	// BaselineCells is the latest part of the baseline that has no earlier incident.
	BaselineCells Interval `cbor:"2,keyasint,omitzero"`
	// Baseline and Current are the levels.
	Baseline float64 `cbor:"3,keyasint,omitzero"`
	Current  float64 `cbor:"4,keyasint,omitzero"`
	// Effect is the change in units of the Test's margin, and Z in units of the measured noise.
	Effect float64 `cbor:"5,keyasint,omitzero"`
	Z      float64 `cbor:"6,keyasint,omitzero"`
	// CanBeChronic means that the series has had the level Current before, repeatedly or from its start.
	CanBeChronic bool `cbor:"7,keyasint,omitzero"`
	// IsOngoing is false if the series has returned to its baseline.
	IsOngoing bool `cbor:"9,keyasint,omitzero"`
	// HasOnset is false if no data just before Cells shows a better level, so that the shift was already present.
	HasOnset bool `cbor:"10,keyasint,omitzero"`
	// FirstAdjacentCell starts the data that precedes Cells without a gap.
	FirstAdjacentCell int `cbor:"11,keyasint,omitzero"`
	// Evidence is the natural logarithm of the Bayes factor of a fault over all harmless hypotheses.
	Evidence float64 `cbor:"12,keyasint,omitzero"`
	// MaxEvidence is the Evidence over only a burst and a recurrence, which more records of the same cells cannot raise.
	MaxEvidence float64 `cbor:"8,keyasint,omitzero"`
	// YoungEvidence, if positive, is the Evidence if the shift is no burst. Only a shift that is the first of its size,
	// and lasts until the end of the data, has one.
	YoungEvidence float64 `cbor:"19,keyasint,omitzero"`
	// OnsetCells has the onset with a probability of about 90%. For a ramp, they reach from its start to Cells.First.
	OnsetCells Interval `cbor:"13,keyasint,omitzero"`
	// IsGradual means that the level has changed over many minutes.
	IsGradual bool `cbor:"14,keyasint,omitzero"`
	// CanBeBurst means that the most likely harmless hypothesis is a burst, so that Evidence grows if the shift lasts.
	CanBeBurst bool `cbor:"15,keyasint,omitzero"`
	// LikelyStart, if not 0, is the start of a cell before Cells at which a step fits better.
	LikelyStart int64 `cbor:"17,keyasint,omitzero"`
	// IsAfterGap means that OnsetCells include a time without data, anywhere in which the shift can have begun.
	IsAfterGap bool `cbor:"18,keyasint,omitzero"`
	// LikelyEnd is the end of the last episode. The data after it can be too little to show a recovery.
	LikelyEnd int64 `cbor:"16,keyasint,omitzero"`
	// MaxIdleDuration is set if the data ends with an ongoing shift. After a longer time without data, the series has
	// stopped, unless its records are late.
	MaxIdleDuration time.Duration `cbor:"-"`
}

// IsSignificant reports whether the shift reaches the margin of its Test, and MinEvidence.
func (s *Shift) IsSignificant() bool { return s.Effect >= 1 && s.Evidence >= MinEvidence }

// GetStrength returns a number that reaches 1 where s becomes significant.
func (s *Shift) GetStrength() float64 {
	return min(s.Effect, math.Sqrt(max(s.Evidence+2*MinEvidence, 0)/(3*MinEvidence)))
}

// SetEvidence sets the evidence of a change that is stated instead of measured, and the matching Z.
func (s *Shift) SetEvidence(evidence float64) {
	s.Evidence, s.MaxEvidence, s.Z, s.CanBeBurst, s.CanBeChronic = evidence, evidence, math.Sqrt(2*evidence), false, false
	s.YoungEvidence = 0
}

// Discount keeps only the Effect and the evidence of the part of s beyond expectedLevel, which a harmless hypothesis
// predicts.
func (s *Shift) Discount(expectedLevel float64) {
	if share := max((s.Current-expectedLevel)/(s.Current-s.Baseline), 0); share < 1 {
		s.Effect, s.Z = s.Effect*share, s.Z*share
		s.YoungEvidence = max(min(s.YoungEvidence*share, computeNormalEvidence(s.Z)), 0)
		if s.Evidence = min(s.Evidence, s.Evidence*share, computeNormalEvidence(s.Z)); s.Effect < minEffect {
			s.Evidence, s.MaxEvidence = min(s.Evidence, 0), 0
		}
	}
}

// LimitEvidence weighs s against a further harmless hypothesis, over which its log Bayes factor is evidence.
func (s *Shift) LimitEvidence(evidence float64) {
	s.Evidence, s.MaxEvidence = -portable.AddLogs(-s.Evidence, -evidence), min(s.MaxEvidence, evidence)
	s.YoungEvidence = max(min(s.YoungEvidence, evidence), 0)
}

// PayForSearch lowers the evidence of s, which is the shift of one of seriesCount series that are equally likely to
// change.
func (s *Shift) PayForSearch(seriesCount int) {
	if seriesCount > 1 && !s.Cells.IsEmpty() {
		cost := portable.Log(float64(seriesCount))
		s.Evidence, s.MaxEvidence = s.Evidence-cost, s.MaxEvidence-cost
		s.YoungEvidence = max(s.YoungEvidence-cost, 0)
	}
}

// IsClearerThan prefers a significant shift, then among those one that is going on, and then more evidence.
func (s *Shift) IsClearerThan(other *Shift) bool {
	switch {
	case s.Cells.IsEmpty() || other.Cells.IsEmpty():
		return !s.Cells.IsEmpty()
	case s.IsSignificant() != other.IsSignificant():
		return s.IsSignificant()
	case !s.IsSignificant():
		return s.GetStrength() > other.GetStrength()
	case s.IsOngoing != other.IsOngoing:
		return s.IsOngoing
	}
	return s.Evidence > other.Evidence
}

// IsLasting reports whether shift is going on, or ended only after longer than a process takes to start.
func (t *Timeline) IsLasting(shift *Shift) bool {
	const minDuration = 3 * time.Minute
	return shift.IsOngoing || t.GetDuration(shift.Cells) >= minDuration
}

// WeighRecurrences limits the evidence of s, of size margins, to the prior odds of a fault that has occurred
// earlierCount times before.
func (s *Shift) WeighRecurrences(test *Test, size float64, earlierCount int) {
	s.CanBeChronic, s.CanBeBurst = s.Effect >= 1, false
	s.LimitEvidence(test.RecurrenceEvidence * portable.Log(1+size) / float64(max(earlierCount, 1)))
}
