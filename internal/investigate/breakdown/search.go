package breakdown

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Segment is the records that have all of its conditions.
type Segment []Condition

// Counts has the bad records as each Sum and all records as each Weight, in the order of Windows.
type Counts [2]changepoint.Sample

func (c *Counts) addRecord(window int, record *Record) {
	c[window].Sum += record.BadCount
	c[window].Weight += record.Count
}

// CountRecords returns the Counts of segment.
func (w Windows) CountRecords(segment Segment) (counts Counts) {
	for window, records := range w {
		for index := range records {
			if records[index].hasAll(segment) {
				counts.addRecord(window, &records[index])
			}
		}
	}
	return counts
}

// countConditions returns the Counts of each condition among the records of segment.
func (w Windows) countConditions(segment Segment) map[Condition]*Counts {
	table := map[Condition]*Counts{}
	for window, records := range w {
		for index := range records {
			if !records[index].hasAll(segment) {
				continue
			}
			for _, c := range records[index].Conditions {
				counts := table[c]
				if counts == nil {
					counts = new(Counts)
					table[c] = counts
				}
				counts.addRecord(window, &records[index])
			}
		}
	}
	return table
}

func (w Windows) removeSegment(segment Segment) (rest Windows) {
	for window, records := range w {
		rest[window] = slices.DeleteFunc(slices.Clone(records), func(record Record) bool { return record.hasAll(segment) })
	}
	return rest
}

// search compares hypotheses of the form "the level of this segment has risen, and that of the other records has not".
// The deviance of a segment's own rise is twice the log likelihood ratio of its hypothesis. It is less for a wider
// segment, which dilutes the rise, and for a narrower one, which omits a part of it.
type search struct {
	// exposures, if not zero, divide the numbers of bad records, which are then rates instead of shares.
	exposures [2]float64
	total     Counts
	isInput   map[string]bool // By key.
}

// minDeviance is that of four standard deviations.
const minDeviance = 16

func newSearch(w Windows, exposures [2]float64) *search {
	s := &search{exposures: exposures, total: w.CountRecords(nil), isInput: map[string]bool{}}
	for c, counts := range w.countConditions(nil) {
		// A key that only bad records have describes their outcome. So does one that has appeared with a rise.
		isUsual := counts[0].Weight+counts[1].Weight > counts[0].Sum+counts[1].Sum
		if s.isRate() {
			_, isBool := c.Value.(bool)
			isUsual = !isBool && (counts[0].Weight > 0 || s.total[0].Weight == 0)
		}
		if c.Value == int64(http.StatusOK) && 2*counts[0].Weight > s.total[0].Weight {
			s.isInput[c.Key] = false // A status under an unknown key.
		}
		if _, isKnown := s.isInput[c.Key]; isUsual && !isKnown {
			s.isInput[c.Key] = semconv.DescribesInput(c.Key) || !s.isRate() && semconv.SelectsHandler(c.Key)
		}
	}
	return s
}

func (s *search) isRate() bool { return s.exposures[0] > 0 }

// measureRise returns the deviance of the rise in counts, or 0 for a fall, and the number of added bad records.
func (s *search) measureRise(counts Counts) (deviance, excess float64) {
	const minBaselineCount = 10
	test := changepoint.Test{Distribution: changepoint.Binomial}
	if s.isRate() {
		test.Distribution, counts[0].Weight, counts[1].Weight = changepoint.Poisson, s.exposures[0], s.exposures[1]
	} else if counts[0].Weight < minBaselineCount { // A new value is compared with the usual level of all.
		level := max(s.total[0].GetLevel(), counts[0].GetLevel())
		counts[0] = changepoint.Sample{Sum: float64(level * counts[1].Weight), Weight: counts[1].Weight}
	}
	if excess = counts[1].Sum - float64(counts[0].GetLevel()*counts[1].Weight); excess <= 0 {
		return 0, excess
	}
	z := changepoint.CompareSamples(counts[0], counts[1], test).Z
	return float64(z * z), excess
}

type candidate struct {
	segment       Segment
	score, excess float64
	cost          float64 // The deviance that selecting segment among many gives by chance.
}

// listExtensions returns the segments that add one condition to base and have at least minExcess, the best first.
func (s *search) listExtensions(w Windows, base candidate, minExcess float64) (candidates []candidate) {
	table := w.countConditions(base.segment)
	valueCounts := map[string]float64{}
	for c := range table {
		valueCounts[c.Key]++
	}
	for c, counts := range table {
		if !s.isInput[c.Key] || counts[1].Sum < minExcess || slices.Contains(base.segment, c) || s.isReplacement(*counts) {
			continue
		}
		if deviance, excess := s.measureRise(*counts); excess >= minExcess {
			cost := base.cost + float64(2*portable.Log(2*valueCounts[c.Key]*float64(len(valueCounts))))
			candidates = append(candidates, candidate{append(slices.Clip(base.segment), c), deviance - cost, excess, cost})
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(right.score, left.score), slices.CompareFunc(left.segment, right.segment, compareConditions))
	})
	return candidates
}

// isReplacement reports whether the records of counts have displaced the others, like those of a new revision.
func (s *search) isReplacement(counts Counts) bool {
	const minRemainingShare = 0.25
	return s.isRate() && (s.total[1].Sum-counts[1].Sum)/s.exposures[1] <
		minRemainingShare*(s.total[0].Sum-counts[0].Sum)/s.exposures[0]
}

// FindSegments returns up to three segments, each of one or two conditions, that account for most of the added bad
// records, or nil if those are spread over all. If exposures is zero, it compares their share, and otherwise their rate.
func (w Windows) FindSegments(exposures [2]float64) (segments []Segment) {
	const maxSegmentCount, maxExtendedCount, minShare, minTotalShare = 3, 4, 0.15, 0.6
	s := newSearch(w, exposures)
	totalDeviance, totalExcess := s.measureRise(s.total)
	var score, excess float64
	for len(segments) < maxSegmentCount && totalExcess > 0 {
		candidates := s.listExtensions(w, candidate{}, minShare*totalExcess)
		for _, single := range candidates[:min(len(candidates), maxExtendedCount)] {
			candidates = append(candidates, s.listExtensions(w, single, minShare*totalExcess)...)
		}
		best := slices.MaxFunc(append(candidates, candidate{}), func(left, right candidate) int {
			return cmp.Compare(left.score, right.score)
		})
		if best.score < minDeviance {
			break
		}
		segments, w = append(segments, best.segment), w.removeSegment(best.segment)
		score, excess = score+best.score, excess+best.excess
	}
	if score <= totalDeviance || excess < minTotalShare*totalExcess {
		return nil
	}
	return segments
}

// FindSender returns the value that accounts for most of the added records, and up to two other rare values that those
// records have too, such as the address of a customer. seconds has the length of each window.
func (w Windows) FindSender(seconds [2]float64) (sender Segment) {
	const maxConditionCount, minShare, minCommonShare = 3, 0.5, 0.8
	w = w.markRecords(func(*Record) bool { return true })
	s := newSearch(w, seconds)
	totalDeviance, totalExcess := s.measureRise(s.total)
	candidates := s.listExtensions(w, candidate{}, max(minShare*totalExcess, 1))
	// Without a baseline, as for a new route, the only value of all records fits no better than all records.
	if len(candidates) == 0 || candidates[0].score < minDeviance ||
		s.total[0].Weight > 0 && candidates[0].score < totalDeviance+minDeviance {
		return nil
	}
	sender = candidates[0].segment
	for _, other := range candidates[1:] {
		if both := slices.Concat(sender, other.segment); len(both) <= maxConditionCount &&
			w.IsRare(other.segment) && w.CountRecords(both)[1].Weight >= minCommonShare*candidates[0].excess {
			sender = both
		}
	}
	return sender
}

// IsRare reports whether segment has at most a sixth of the baseline.
func (w Windows) IsRare(segment Segment) bool {
	return 6*w.CountRecords(segment)[0].Weight <= w.CountRecords(nil)[0].Weight
}

// markRecords returns a copy of w in which the records that isBad accepts are bad.
func (w Windows) markRecords(isBad func(*Record) bool) Windows {
	for window := range w {
		w[window] = slices.Clone(w[window])
		for index := range w[window] {
			record := &w[window][index]
			if record.BadCount = 0; isBad(record) {
				record.BadCount = record.Count
			}
		}
	}
	return w
}

// ComputeMixShare returns the share of the rise of bad records that is due to more records with values that have
// always been bad more often.
func (w Windows) ComputeMixShare() (share float64) {
	s, table := newSearch(w, [2]float64{}), w.countConditions(nil)
	_, totalExcess := s.measureRise(s.total)
	for c, counts := range table {
		others := Counts{
			{Sum: s.total[0].Sum - counts[0].Sum, Weight: s.total[0].Weight - counts[0].Weight},
			{Sum: s.total[1].Sum - counts[1].Sum, Weight: s.total[1].Weight - counts[1].Weight},
		}
		const minAliasLevel = 0.9 // A value that is nearly always bad only restates the outcome.
		isAlias := max(counts[0].GetLevel(), others[0].GetLevel()) >= minAliasLevel || counts[0].Sum+counts[1].Sum == 0
		if s.isInput[c.Key] && !isAlias && totalExcess > 0 &&
			changepoint.ComputeBinomialDeviance(counts[0], others[0]) >= minDeviance {
			_, excess := s.measureRise(*counts)
			_, otherExcess := s.measureRise(others)
			share = max(share, 1-(excess+otherExcess)/totalExcess)
		}
	}
	return share
}
