// Package named screens services for the symptom that a request names, so that only suspects need the rows of their
// history. It does no I/O.
//
// The rollups decide the filters that they count. Otherwise a scan of the recent rows shows a recent onset, and a proxy
// in the rollups, which is a series that includes the selected records, shows an older one.
package named

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Outcome is what a screen knows about the symptom in one service.
type Outcome uint8

// The outcomes.
const (
	NoRecords Outcome = iota // No current record can have the symptom.
	Absent
	Undecided // Only rows can tell.
	Suspect   // The Symptom of the Screen has changed.
)

// minSuspectEffect is below the margin of a symptom, because a proxy or a short baseline can understate the change.
const minSuspectEffect = 0.75

// Screen is the Outcome of one service.
type Screen struct {
	Service string  `cbor:"1,keyasint"`
	Outcome Outcome `cbor:"2,keyasint,omitempty"`
	// HasRecords means that current records are known to have the fields of the filter, or the metric.
	HasRecords bool `cbor:"3,keyasint,omitempty"`
	// HasSteadyProxy means that an Undecided symptom is Absent unless the recent rows show its onset.
	HasSteadyProxy bool `cbor:"4,keyasint,omitempty"`
	// Populations has the records with the fields of an Undecided filter in each of the last cells, if that is known.
	Populations []int64 `cbor:"5,keyasint,omitempty"`
	// Symptom is the change of a Suspect, or of its proxy. It starts within Onset and lasts for Times. Its cells are
	// those of the screen.
	Symptom *detect.Symptom `cbor:"6,keyasint,omitempty"`
	Onset   model.TimeRange `cbor:"7,keyasint,omitzero"`
	Times   model.TimeRange `cbor:"8,keyasint,omitzero"`
	// MatchCount is the number of current records that match a filter, if the rollups count those.
	MatchCount int64 `cbor:"9,keyasint,omitempty"`
	// ScopeEvidence is what the scope needs of one symptom. A Suspect needs half of that.
	ScopeEvidence float64 `cbor:"10,keyasint,omitempty"`
}

// NewShares returns the series of matchCounts among populations, which have the same length.
func NewShares(matchCounts, populations []int64) changepoint.Series {
	shares := make(changepoint.Series, len(populations))
	for cell, population := range populations {
		shares[cell] = changepoint.Sample{Sum: float64(matchCounts[cell]), Weight: float64(population)}
	}
	return shares
}

// IsShareNegligible reports whether no baseline can make a rise of the shares of the current cells.
func IsShareNegligible(shares changepoint.Series) bool {
	// Fewer records can lack a symptom that has started before them and is still going on.
	const minRecordCount = 100
	return shares.Sum(changepoint.Interval{End: len(shares)}).Weight >= minRecordCount &&
		!slices.ContainsFunc(shares, func(share changepoint.Sample) bool {
			return share.Sum > 0 && share.Sum >= detect.NamedShareTest.MinDifference*share.Weight
		})
}

// addSymptom makes s a Suspect if symptom, which is on timeline, is clear enough.
func (s *Screen) addSymptom(timeline *changepoint.Timeline, symptom detect.Symptom) {
	isClear := symptom.Effect >= minSuspectEffect && symptom.Evidence >= changepoint.MinEvidence &&
		(symptom.Evidence >= s.ScopeEvidence/2 || symptom.Z*symptom.Z >= 2*detect.ClearEvidence)
	if isClear && (s.Symptom == nil || symptom.IsClearerThan(&s.Symptom.Shift)) {
		symptom.Service = s.Service
		s.setSymptom(timeline, &symptom)
	}
}

func (s *Screen) setSymptom(timeline *changepoint.Timeline, symptom *detect.Symptom) {
	s.Outcome, s.Symptom = Suspect, symptom
	s.Onset, s.Times = timeline.GetOnsetBounds(&symptom.Shift), timeline.GetTimes(symptom.Cells)
}

// NewSuspect returns the Screen of symptom, which is on timeline.
func NewSuspect(timeline *changepoint.Timeline, symptom *detect.Symptom) Screen {
	screen := Screen{Service: symptom.Service, HasRecords: true}
	screen.setSymptom(timeline, symptom)
	return screen
}

// TestCounts decides a filter whose shares the rollups have in all cells. Only a search states a missing baseline, so
// that is Undecided.
func (s *Screen) TestCounts(
	timeline *changepoint.Timeline, shares changepoint.Series, recordCounts []int64, firstRecentCell int,
) {
	if s.MatchCount = int64(shares.Sum(timeline.GetCurrent()).Sum); LacksBaseline(timeline, shares) {
		return
	} else if s.Outcome = Absent; !IsShareNegligible(shares[timeline.CurrentStart:]) {
		s.testShares(timeline, shares, recordCounts, firstRecentCell)
	}
}

// TestRecentShares decides a filter by the shares that a scan has counted in the cells of timeline, unless it can have
// risen before those.
func (s *Screen) TestRecentShares(timeline *changepoint.Timeline, shares changepoint.Series) {
	if IsShareNegligible(shares[timeline.CurrentStart:]) {
		s.Outcome = Absent
	} else if !LacksBaseline(timeline, shares) {
		const minUnmatchedCount = 20
		total := shares.Sum(changepoint.Interval{End: len(shares)})
		if s.HasSteadyProxy || total.Sum == 0 && total.Weight >= minUnmatchedCount {
			s.Outcome = Absent
		}
		s.testShares(timeline, shares, nil, 0)
	}
}

// testShares makes s a Suspect if shares has risen, among the records with the fields of the filter or among
// recordCounts. On an open timeline it tests the cells from firstRecentCell by themselves too, as a search does first.
func (s *Screen) testShares(
	timeline *changepoint.Timeline, shares changepoint.Series, recordCounts []int64, firstRecentCell int,
) {
	shares, allShares := slices.Clone(shares), slices.Clone(shares)
	for cell, recordCount := range recordCounts {
		allShares[cell].Weight = float64(recordCount)
	}
	s.addSymptom(timeline, detect.FindNamedShare(timeline, shares, allShares))
	if older := (changepoint.Interval{End: firstRecentCell}); allShares.Sum(older).Weight > 0 {
		clear(shares[:firstRecentCell])
		clear(allShares[:firstRecentCell])
		s.addSymptom(timeline, detect.FindNamedShare(timeline, shares, allShares))
	}
}

// LacksBaseline reports whether shares has current matches, and no earlier record to compare them with.
func LacksBaseline(timeline *changepoint.Timeline, shares changepoint.Series) bool {
	return shares.Sum(changepoint.Interval{End: timeline.CurrentStart}).Weight == 0 &&
		shares.Sum(timeline.GetCurrent()).Sum > 0
}

// TestDurations decides a filter that selects only spans of at least minNanos, as far as the octaves of operations
// can. If selectsAllSlower, the octaves on both sides of minNanos are its proxies.
func (s *Screen) TestDurations(
	timeline *changepoint.Timeline, operations []summary.Operation, minNanos int64, selectsAllSlower bool,
	firstRecentCell int,
) {
	countSlower := func(durationNanos int64) changepoint.Series {
		shares := make(changepoint.Series, len(timeline.Cells))
		for _, operation := range operations {
			for cell := range operation.Cells {
				shares[cell].Sum += float64(operation.Cells[cell].CountPossiblySlower(durationNanos))
				shares[cell].Weight += float64(operation.Cells[cell].Count)
			}
		}
		return shares
	}
	upperBounds := countSlower(minNanos)
	if IsShareNegligible(upperBounds[timeline.CurrentStart:]) {
		s.Outcome = Absent
	} else if selectsAllSlower {
		s.testShares(timeline, upperBounds, nil, firstRecentCell)
		s.testShares(timeline, countSlower(2*minNanos), nil, firstRecentCell)
		s.HasSteadyProxy = summary.MinSlowNanos <= minNanos && minNanos < summary.MaxSlowNanos
	}
}

// TestMetric makes s a Suspect if one of series, which are those of the named metric, has changed.
func (s *Screen) TestMetric(timeline *changepoint.Timeline, series []summary.Metric, change metrics.NamedChange) {
	for _, symptom := range metrics.FindNamedSymptoms(timeline, s.Service, series, change) {
		s.addSymptom(timeline, symptom)
	}
}

// TestHealthMetric tests the series that the rollups store of the metric name. They are sums over most labels, and so a
// proxy that needs only half of the change.
func (s *Screen) TestHealthMetric(
	timeline *changepoint.Timeline, healthMetrics []summary.Metric, name string, change metrics.NamedChange,
) {
	series := slices.DeleteFunc(slices.Clone(healthMetrics), func(metric summary.Metric) bool { return metric.Name != name })
	if s.HasRecords = HasCurrentPoints(timeline, series); s.HasRecords && change.Ratio > 1 && isIdleCounter(timeline, series) {
		s.Outcome = Absent
	} else if s.HasRecords {
		change.Ratio = math.Sqrt(change.Ratio)
		s.TestMetric(timeline, series, change)
		s.HasSteadyProxy = change.Labels == "" // Matchers can select a part of any size.
	}
}

// isIdleCounter reports whether series are counters without any increase in the current window, so that no part of them
// has risen.
func isIdleCounter(timeline *changepoint.Timeline, series []summary.Metric) bool {
	return !slices.ContainsFunc(series, func(metric summary.Metric) bool {
		return metric.Instrument != semconv.Counter ||
			slices.ContainsFunc(metric.Cells[timeline.CurrentStart:], func(cell summary.MetricCell) bool {
				return cell.GetSum() != 0 || cell.Count != cell.IntervalCount // A first point can have any value.
			})
	})
}

// HasCurrentPoints reports whether any of series has a point in the current window.
func HasCurrentPoints(timeline *changepoint.Timeline, series []summary.Metric) bool {
	return slices.ContainsFunc(series, func(metric summary.Metric) bool {
		return slices.ContainsFunc(metric.Cells[timeline.CurrentStart:], func(cell summary.MetricCell) bool {
			return cell.Count > 0
		})
	})
}
