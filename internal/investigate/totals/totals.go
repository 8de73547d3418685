// Package totals compares the sums of the series of a service in two windows, at a fraction of the detectors' cost. It
// has no model of the noise between cells, so a difference only selects a service for the detectors. It does no I/O.
package totals

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/investigate/bounds"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// kind indexes tests. It is in the low kindBits of a series' key.
type kind uint32

const (
	failureShare kind = iota
	rejectionShare
	logLatency
	meanLatency // In milliseconds. It shows a slow tail, which hardly moves logLatency.
	errorRate
	lostRate
	backlog // In units of the least rise that matters.
	availability
	kindBits = 3
)

var tests = [1 << kindBits]changepoint.Test{
	failureShare:   detect.FailureTest,
	rejectionShare: detect.RejectionTest,
	logLatency:     {UnitVariance: 1, MinDifference: portable.Log(detect.GroupLatencyRatio) / 2},
	meanLatency:    {MinRatio: detect.GroupLatencyRatio, MinDifference: bounds.MinLatencyRiseMillis},
	errorRate:      detect.ErrorRateTest,
	lostRate:       {Distribution: changepoint.Poisson, IsDecrease: true, MinRatio: detect.RateRatio},
	backlog:        {MinRatio: detect.RateRatio, MinDifference: 1},
	availability:   {IsDecrease: true, MinRatio: detect.RateRatio},
}

// templateKinds omits the warnings, which are no degradation.
var templateKinds = map[summary.Severity]kind{summary.SeverityError: errorRate, summary.SeverityInfo: lostRate}

// series is a changepoint.Sample of 12 bytes. A rate has no weight, because a cell without it counts as zero.
type series struct {
	key         uint32
	sum, weight float32
}

func buildKey(hash uint64, seriesKind kind) uint32 {
	return uint32(hash)<<kindBits | uint32(seriesKind)
}

func (s series) getKind() kind { return kind(s.key & (1<<kindBits - 1)) }

// Vector is the series of one service in one time, sorted by key.
type Vector []series

// GetSizeBytes returns the memory of v.
func (v Vector) GetSizeBytes() int { return cap(v) * int(unsafe.Sizeof(series{})) }

func (v *Vector) addSeries(hash uint64, seriesKind kind, sample changepoint.Sample) {
	if sample != (changepoint.Sample{}) {
		*v = append(*v, series{buildKey(hash, seriesKind), float32(sample.Sum), float32(sample.Weight)})
	}
}

func (v *Vector) addRequests(hash uint64, count, failureCount, rejectionCount, levelSum int64) {
	v.addSeries(hash, failureShare, changepoint.Sample{Sum: float64(failureCount), Weight: float64(count)})
	v.addSeries(hash, rejectionShare, changepoint.Sample{Sum: float64(rejectionCount), Weight: float64(count)})
	v.addSeries(hash, logLatency, bounds.SumLogMillis(levelSum, count))
}

// The seeds of the hashes of each table.
const (
	requestSeed = iota
	instanceSeed
	templateSeed
	metricSeed
	firstOperationSeed // Plus the role.
)

// BuildVector returns the series of rollups, whose only cell is that of timeline.
func BuildVector(timeline *changepoint.Timeline, rollups *summary.Summary) (vector Vector) {
	const microsPerMilli = 1000
	requests := &rollups.Requests[0]
	vector.addRequests(requestSeed, requests.Count, requests.FailureCount, requests.RejectionCount, requests.LevelSum)
	vector.addSeries(requestSeed, lostRate, changepoint.Sample{Sum: requests.GetAdjustedCount()})
	vector.addSeries(requestSeed, meanLatency,
		changepoint.Sample{Sum: float64(requests.DurationMicros) / microsPerMilli, Weight: float64(requests.Count)})
	for _, operation := range rollups.Operations {
		peerHash := xxh3.HashStringSeed(operation.Peer.Name, firstOperationSeed+uint64(operation.Role))
		hash, cell := xxh3.HashStringSeed(operation.Name, peerHash), &operation.Cells[0]
		vector.addRequests(hash, cell.Count, cell.FailureCount, cell.RejectionCount, cell.LevelSum)
	}
	for _, instance := range rollups.Instances {
		hash, cell := xxh3.HashStringSeed(instance.Host, instanceSeed), &instance.Cells[0]
		vector.addRequests(hash, cell.RequestCount, cell.FailureCount, cell.RejectionCount, cell.LevelSum)
	}
	for _, template := range rollups.Templates {
		hash := xxh3.HashStringSeed(template.Text, templateSeed)
		count := changepoint.Sample{Sum: float64(template.Cells[0])}
		if templateKind, isCompared := templateKinds[template.Severity]; isCompared {
			vector.addSeries(hash, templateKind, count)
		}
	}
	for _, metric := range metrics.ListBoundedSeries(timeline, rollups) {
		vector.addMetric(&metric)
	}
	return slices.Clone(vector.mergeSeries())
}

func (v *Vector) addMetric(metric *bounds.Series) {
	hash, sample := xxh3.HashStringSeed(metric.Name, metricSeed), metric.Samples[0]
	for _, label := range metric.Labels {
		hash = xxh3.HashStringSeed(label.Value, xxh3.HashStringSeed(label.Key, hash))
	}
	switch metric.Kind {
	case detect.Failures:
		v.addSeries(hash, failureShare, sample)
	case detect.Rejections:
		v.addSeries(hash, rejectionShare, sample)
	case detect.Latency:
		v.addSeries(hash, logLatency, sample)
	case detect.Lag:
		sample.Sum /= cmp.Or(metric.MinRise, 1)
		v.addSeries(hash, backlog, sample)
	default:
		v.addSeries(xxh3.HashStringSeed(string(metric.Kind), hash), availability, sample)
	}
}

// mergeSeries sorts v, and adds the series with equal keys.
func (v Vector) mergeSeries() Vector {
	slices.SortStableFunc(v, func(left, right series) int { return cmp.Compare(left.key, right.key) })
	merged := v[:0]
	for _, next := range v {
		if last := len(merged) - 1; last >= 0 && merged[last].key == next.key {
			merged[last].sum, merged[last].weight = merged[last].sum+next.sum, merged[last].weight+next.weight
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// Cell is a Vector and the length of its time.
type Cell struct {
	Vector
	Seconds float64
}

// takeSample removes the series up to key from c, and returns that of key.
func (c *Cell) takeSample(key uint32) (sample changepoint.Sample) {
	for len(c.Vector) > 0 && c.Vector[0].key < key {
		c.Vector = c.Vector[1:]
	}
	if len(c.Vector) > 0 && c.Vector[0].key == key {
		sample = changepoint.Sample{Sum: float64(c.Vector[0].sum), Weight: float64(c.Vector[0].weight)}
		c.Vector = c.Vector[1:]
	}
	if tests[series{key: key}.getKind()].Distribution == changepoint.Poisson {
		sample.Weight = c.Seconds
	}
	return sample
}

// findLeastKey returns false if no cell has a series.
func findLeastKey(cells []Cell) (key uint32, exists bool) {
	for _, cell := range cells {
		if len(cell.Vector) > 0 && (!exists || cell.Vector[0].key < key) {
			key, exists = cell.Vector[0].key, true
		}
	}
	return key, exists
}

// LacksBaseline reports whether the cells from currentStart on have records or request spans, and the others have none.
func LacksBaseline(cells []Cell, currentStart int) bool {
	hasRecords := func(cell Cell) bool { return len(cell.Vector) > 0 }
	hasRequests := func(cell Cell) bool { return cell.takeSample(buildKey(requestSeed, failureShare)).Weight > 0 }
	baseline, current := cells[:currentStart], cells[currentStart:]
	return slices.ContainsFunc(current, hasRecords) && !slices.ContainsFunc(baseline, hasRecords) ||
		slices.ContainsFunc(current, hasRequests) && !slices.ContainsFunc(baseline, hasRequests)
}

// HasRegression reports whether a series is worse by its margin in every cell from currentStart on than in every
// earlier one, which no burst achieves, and whether its sums differ by minEvidence. It consumes cells.
func HasRegression(cells []Cell, currentStart int, minEvidence float64) bool {
	minEvidence += portable.Log(float64(len(cells[currentStart].Vector) + 1))
	samples := make(changepoint.Series, len(cells))
	for key, exists := findLeastKey(cells); exists; key, exists = findLeastKey(cells) {
		for index := range cells {
			samples[index] = cells[index].takeSample(key)
		}
		if isRegression(&tests[series{key: key}.getKind()], samples, currentStart, minEvidence) {
			return true
		}
	}
	return false
}

func isRegression(test *changepoint.Test, samples changepoint.Series, currentStart int, minEvidence float64) bool {
	for _, before := range samples[:currentStart] {
		for _, after := range samples[currentStart:] {
			if before.Weight > 0 && after.Weight > 0 && test.ComputeEffect(before.GetLevel(), after.GetLevel()) < 1 {
				return false
			}
		}
	}
	baseline := samples.Sum(changepoint.Interval{End: currentStart})
	current := samples.Sum(changepoint.Interval{First: currentStart, End: len(samples)})
	isGauge := test.Distribution == changepoint.Normal && test.UnitVariance == 0
	return baseline.Weight > 0 && current.Weight > 0 &&
		(isGauge || changepoint.CompareSamples(baseline, current, *test).Evidence >= minEvidence)
}
