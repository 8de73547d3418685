package component

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/portable"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// The baseline and the anomaly are divided into these numbers of steps, whose differences measure the noise.
const baselineStepCount, currentStepCount = 8, 4

// The indexes in the Row.Group of BuildSeriesRequest. The names of the pod follow.
const (
	groupService = iota
	groupName
	groupHost
	groupLabels
	groupUnit
	groupType
	groupTemporality
	groupPod
)

var seriesFields = []string{
	"service", "name", "host", "labels", "unit", "type", "temporality",
	"resource.k8s.pod.name", "attr.k8s.pod.name", "attr.pod",
}

// BuildSeriesRequest returns the query whose rows ParseSeries reads: the mean, the maximum and the point count of each
// gauge and counter that filters select, in each step of windows.
func BuildSeriesRequest(windows callgraph.Windows, filters ...query.Filter) query.Request {
	const maxSeriesCount = 10_000
	request := query.Request{
		Signal: model.Metrics, Start: model.Time(windows.Baseline.Start), End: model.Time(windows.Current.End),
		Filter:  append(slices.Clip(filters), query.Filter{Field: "value", Op: query.OpGreater, Value: -1e300}),
		GroupBy: seriesFields, Limit: maxSeriesCount,
	}
	for step := range int64(baselineStepCount + currentStepCount) {
		times, stepCount := windows.Baseline, int64(baselineStepCount)
		if step >= baselineStepCount {
			times, stepCount, step = windows.Current, currentStepCount, step-baselineStepCount
		}
		length := (times.End - times.Start) / stepCount
		inStep := []query.Filter{
			{Field: "time", Op: query.OpGreaterOrEqual, Value: model.Time(times.Start + step*length)},
			{Field: "time", Op: query.OpLess, Value: model.Time(times.Start + (step+1)*length)},
		}
		for _, operation := range [...]string{query.OpAvg, query.OpMax, query.OpCount} {
			request.Aggregates = append(request.Aggregates, query.Aggregate{Op: operation, Field: "value", Filter: inStep})
		}
	}
	return request
}

// Series is one gauge or counter. The level of a counter is its increase per second.
type Series struct {
	Service, Name, Host, Unit, Pod string
	// Filters select it among the series of its Service, Name and Host.
	Filters           []query.Filter
	Labels            string
	IsCounter         bool
	IntervalNanos     int64
	Baseline, Current float64
	// IsNew means that the baseline has too few points, and then Baseline is 0.
	IsNew bool

	spread float64 // The range of the levels of the baseline's steps.
}

// ParseSeries returns the series in the rows of BuildSeriesRequest that have a current level.
func ParseSeries(rows []query.Row, windows callgraph.Windows) (series []Series) {
	for _, row := range rows {
		texts := make([]string, len(row.Group))
		var s Series
		for index, value := range row.Group {
			texts[index], _ = value.(string)
			if texts[index] != "" && (index == groupLabels || index >= groupPod) {
				s.Filters = append(s.Filters, query.Filter{Field: seriesFields[index], Op: query.OpEqual, Value: value})
			}
		}
		s.Service, s.Name, s.Unit, s.Labels = texts[groupService], texts[groupName], texts[groupUnit], texts[groupLabels]
		s.Host, s.Pod = texts[groupHost], cmp.Or(texts[groupPod+2], texts[groupPod+1], texts[groupPod])
		isDelta := texts[groupTemporality] == "delta"
		s.IsCounter = isDelta || strings.HasSuffix(s.Name, "_total") ||
			(texts[groupType] == "sum" || semconv.HasCounterSuffix([]byte(s.Name))) && isGrowing(row.Values)
		if s.measureLevels(row.Values, windows, isDelta) {
			series = append(series, s)
		}
	}
	return series
}

// isGrowing reports whether the steps of values never fall, and rise several times.
func isGrowing(values []float64) bool {
	const minRiseCount = 3
	previousMax, riseCount := math.NaN(), 0
	for step := range slices.Chunk(values, 3) {
		if step[1] < previousMax {
			return false
		} else if step[1] > previousMax {
			riseCount++
		}
		if step[2] > 0 {
			previousMax = step[1]
		}
	}
	return riseCount >= minRiseCount
}

// measureLevels sets the levels of s from the aggregates of its steps, and returns false if it has no current one.
func (s *Series) measureLevels(values []float64, windows callgraph.Windows, isDelta bool) bool {
	const minBaselineStepCount = 2
	var levels [2][]float64
	var pointCounts [2]float64
	previousMax := math.NaN()
	for step := range baselineStepCount + currentStepCount {
		level, maximum, count, window := values[3*step], values[3*step+1], values[3*step+2], step/baselineStepCount
		if step == baselineStepCount {
			previousMax = math.NaN() // The points between the windows are not counted.
		}
		if count == 0 {
			continue
		}
		if s.IsCounter && !isDelta {
			level, previousMax = (maximum-previousMax)/count, maximum
		}
		if pointCounts[window] += count; math.Abs(level) <= math.MaxFloat32 && (level >= 0 || !s.IsCounter) {
			levels[window] = append(levels[window], level)
		}
	}
	if len(levels[1]) == 0 {
		return false
	}
	s.IntervalNanos = int64(min(float64(windows.Current.End-windows.Current.Start)/pointCounts[1],
		float64(windows.Baseline.End-windows.Baseline.Start)/pointCounts[0]))
	scale := 1.0
	if s.IsCounter {
		scale /= time.Duration(max(s.IntervalNanos, 1)).Seconds()
	}
	slices.Sort(levels[0])
	slices.Sort(levels[1])
	s.Current, s.IsNew = scale*levels[1][len(levels[1])/2], len(levels[0]) < minBaselineStepCount
	if !s.IsNew {
		s.Baseline, s.spread = scale*levels[0][len(levels[0])/2], scale*(slices.Max(levels[0])-levels[0][0])
	}
	return true
}

// measureChange returns 0 unless s has moved by half and far beyond its noise, and otherwise about the logarithm of
// the factor.
func (s *Series) measureChange() float64 {
	const minRatio, maxRatio, minSpreadCount = 1.5, 100, 2
	low, high := min(math.Abs(s.Baseline), math.Abs(s.Current)), max(math.Abs(s.Baseline), math.Abs(s.Current))
	instrument := semconv.Gauge
	if s.IsCounter {
		instrument = semconv.Counter
	}
	// Noise is mostly proportional, so a fall is tested like the rise by the same factor.
	if s.IsNew || high <= minRatio*low || low > 0 && math.Abs(s.Baseline)*(high/low-1) <= minSpreadCount*s.spread ||
		high-low <= s.spread/2 {
		return 0
	}
	change := portable.Log(min(high/low, maxRatio))
	switch meaning := semconv.DescribeMetric(s.Name, s.Unit, instrument); {
	case meaning.IsIgnored():
		return 0
	case s.FindShortage() != semconv.ResourceNone || s.isLockIncrease():
		return change + maxRatio
	case s.IsCounter && s.Current < s.Baseline: // Any fault lowers the throughput.
		return change / 4
	default:
		return change
	}
}

func (s *Series) isLockIncrease() bool {
	return s.Current > s.Baseline && semconv.DescribeMetric(s.Name, s.Unit, semconv.Gauge).Resource == semconv.ResourceLocks
}

// FindShortage returns the resource of which the change of s shows a machine to be short, if any.
func (s *Series) FindShortage() semconv.ResourceKind {
	const maxRemainingShare, minWaitRatio, minWaitShare = 0.2, 3, 0.25
	for _, known := range semconv.HostMetrics {
		isShortage := s.Current > float64(minWaitRatio*s.Baseline)+minWaitShare
		if known.Measure == semconv.MeasureFree {
			isShortage = s.Current < maxRemainingShare*s.Baseline
		}
		if isShortage && known.Name == s.Name &&
			(known.LabelKey == "" || slices.Contains(strings.Split(s.Labels, ","), known.LabelKey+"="+known.LabelValue)) {
			return known.Resource
		}
	}
	return semconv.ResourceNone
}

// SelectChangedSeries returns one series for each of the few metrics that have changed most. Those of a machine exclude
// the metrics of its pods, and of the services for which isTraced is true.
func (c Component) SelectChangedSeries(series []Series, isTraced map[string]bool) (selected []Series) {
	const maxCount = 3
	changes, indexes := make([]float64, len(series)), []int(nil)
	for index := range series {
		s := &series[index]
		changes[index] = s.measureChange()
		isOfWorkload := s.Service == c.Workload || c.IsMachine && (s.Pod != "" || isTraced[s.Service])
		if changes[index] > 0 && (!isOfWorkload || semconv.DescribeMetric(s.Name, "", semconv.Gauge).IsHost) {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(changes[right], changes[left]) })
	for _, index := range indexes {
		if len(selected) < maxCount && !slices.ContainsFunc(selected, func(s Series) bool { return s.Name == series[index].Name }) {
			selected = append(selected, series[index])
		}
	}
	return selected
}

// FindBusyPod returns the usage of the one pod that has added at least half as much as all pods among series had used,
// and more than all others have added. It returns nil if there is none.
func FindBusyPod(series []Series) (busiest *Series) {
	bestShare := 0.5
	for index := range series {
		s := &series[index]
		if s.Pod == "" || s.Current <= 2*s.Baseline || !semconv.IsPodUsage(s.Name) || !s.IsNew && s.measureChange() == 0 {
			continue
		}
		usual, otherIncrease := s.Baseline, 0.0
		for _, other := range series {
			if other.Name == s.Name && other.Pod != s.Pod && other.Pod != "" {
				usual, otherIncrease = usual+other.Baseline, otherIncrease+other.Current-other.Baseline
			}
		}
		if increase := s.Current - s.Baseline; usual > 0 && increase > otherIncrease && increase/usual > bestShare {
			busiest, bestShare = s, increase/usual
		}
	}
	return busiest
}
