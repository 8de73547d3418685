package investigate

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/summary"
)

// metricSeries is one metric with one set of point attributes, on all hosts or on one.
type metricSeries struct {
	key string // Of summary.Metrics.
	// values has, for each cell, the mean of a gauge, the rate of a counter or the mean observation of a distribution.
	values []cell
	// peaks has the maximum of a gauge over all hosts, and counts has the rate of observations of a distribution.
	peaks, counts []cell
	isOneHost     bool
	metricType    summary.MetricType
}

// metricSet is the metrics of one service.
type metricSet struct {
	timeline
	series      []metricSeries
	pointCounts [2]int64  // By window.
	exposure    []float64 // See scaleExposure.
	appearances appearances
	isTruncated bool // Series beyond maxGroups were dropped.
}

func (m *metricSet) hasStopped() bool {
	recent := m.exposure[m.cellCount-(m.cellCount-m.baselineCount+2)/3:]
	return m.pointCounts[baseline] > 0 && sumFloats(recent) == 0
}

func (t *timeline) newMetricSeries(key string) metricSeries {
	series, cellCount := metricSeries{key: key, metricType: summary.MetricType(key[0])}, t.cellCount
	metricType := series.metricType
	if metricType != summary.Gauge && !metricType.IsDistribution() {
		series.values = t.workspace.cells.allocate(cellCount)
		return series
	}
	cells := t.workspace.cells.allocate(2 * cellCount)
	if series.values = cells[:cellCount]; metricType == summary.Gauge {
		series.peaks = cells[cellCount:]
	} else {
		series.counts = cells[cellCount:]
	}
	return series
}

// getRates returns the cells whose weight is time, or nil.
func (s *metricSeries) getRates() []cell {
	if s.peaks == nil && s.counts == nil {
		return s.values
	}
	return s.counts
}

// addIncrease adds the growth of a counter or a distribution.
func (s *metricSeries) addIncrease(cellIndex int, value, observations float64) {
	if s.counts == nil {
		s.values[cellIndex].sum += value
		return
	}
	s.values[cellIndex].add(cell{observations, value})
	s.counts[cellIndex].sum += observations
}

func (s *metricSeries) addGauge(cellIndex int, total cell, peak float64) {
	s.values[cellIndex].add(total)
	if s.peaks[cellIndex].weight == 0 || peak > s.peaks[cellIndex].sum {
		s.peaks[cellIndex] = cell{1, peak}
	}
}

// hasKnownIncreases reports whether the summaries give the increases of the cumulative metrics for at least half of each
// window.
func (m *metricSet) hasKnownIncreases() bool {
	var known [2]cell
	for index := range m.series {
		if m.series[index].metricType.IsCumulative() {
			for cellIndex, rate := range m.series[index].getRates() {
				known[m.getWindow(cellIndex)].add(cell{m.exposure[cellIndex], rate.weight})
			}
		}
	}
	return 2*known[baseline].sum >= known[baseline].weight && 2*known[current].sum >= known[current].weight
}

// collectMetrics returns the series of the summaries. whole must consist of whole minutes.
func collectMetrics(whole windows, summaries [2][]*summary.Summary, buffers *workspace) *metricSet {
	set := &metricSet{timeline: newTimeline(whole, minute), appearances: appearances{}}
	set.workspace = buffers
	var groups groupIndex
	var rowCount int
	for _, stored := range slices.Concat(summaries[:]...) {
		rowCount = max(rowCount, len(stored.Metrics))
	}
	set.series, groups.ids = buffers.metricSeries.allocate(rowCount)[:0], make([]uint64, 0, rowCount)
	previous := make([]*summary.Row[summary.MetricCounts], 0, rowCount)
	cellShare := float64(minute) / float64(set.stepNanos)
	exposure := make([]float64, set.cellCount)
	for window, minutes := range summaries {
		clear(previous)
		isSeen := map[uint64]bool{}
		for _, stored := range minutes {
			if len(stored.Metrics) == 0 {
				continue
			}
			cellIndex := set.findCell(window, int64(stored.Metrics[0].Minute)*minute, minute)
			var hostCount float64
			for index := range stored.Instances {
				if pointCount := stored.Instances[index].Counts.PointCount; pointCount > 0 && cellIndex >= 0 {
					set.pointCounts[window] += int64(pointCount)
					exposure[cellIndex] += float64(pointCount)
					hostCount++
					if id := stored.Instances[index].ID; !isSeen[id] {
						isSeen[id] = true
						set.appearances.addCell(&set.timeline, summary.ParseInstance(stored.Instances[index].Key), cellIndex)
					}
				}
			}
			for index := range stored.Metrics {
				row := &stored.Metrics[index]
				if !groups.hasRoomFor(row.ID) {
					set.isTruncated = true
					continue
				}
				number, isNew := groups.findGroup(row.ID)
				if isNew {
					set.series, previous = append(set.series, set.newMetricSeries(row.Key)), append(previous, nil)
				}
				if cellIndex >= 0 {
					set.series[number].addMinute(cellIndex, row, previous[number], hostCount, cellShare)
				}
				previous[number] = row
			}
		}
	}
	set.exposure = set.scaleExposure(exposure)
	for index := range set.series {
		set.series[index].applyExposure(set.exposure)
	}
	return set
}

// addMinute adds one row of a summary, which is cellShare of its cell. For a minute whose increase is unknown, it
// subtracts cellShare from the weight of the rate; see applyExposure.
func (s *metricSeries) addMinute(cellIndex int, row, previous *summary.Row[summary.MetricCounts], hostCount, cellShare float64) {
	counts := &row.Counts
	switch metricType := s.metricType; {
	case metricType == summary.Gauge:
		s.addGauge(cellIndex, cell{float64(counts.Count), counts.GetSum()}, float64(counts.Max))
	case !metricType.IsCumulative():
		s.addIncrease(cellIndex, counts.GetSum(), float64(counts.Observations))
	case previous == nil || previous.Minute+1 != row.Minute || previous.Counts.Count != counts.Count ||
		previous.Counts.Identity != counts.Identity || counts.GetSum() < previous.Counts.GetSum():
		s.getRates()[cellIndex].weight -= cellShare
	default:
		// The difference counts each event once for each point that its series has in a minute.
		pointCount := float64(counts.Count)
		elapsedPointMinutes := pointCount + float64(counts.OffsetMillis-previous.Counts.OffsetMillis)*(1.0/60_000)
		scale := pointCount * hostCount / (max(hostCount, pointCount) * max(elapsedPointMinutes, 0.1*pointCount))
		s.addIncrease(cellIndex, scale*(counts.GetSum()-previous.Counts.GetSum()), scale*float64(counts.Observations-previous.Counts.Observations))
	}
}

// applyExposure sets the weights of the rate, which until then are the negated share of each cell that is unknown.
func (s *metricSeries) applyExposure(exposure []float64) {
	rates := s.getRates()
	for index := range rates {
		const minKnownShare = 0.01
		if knownShare := 1 + rates[index].weight; knownShare >= minKnownShare {
			rates[index].weight = knownShare * exposure[index]
		} else {
			rates[index] = cell{}
		}
	}
}

// scaleExposure converts the number of points that arrived in each cell to seconds. Rates are divided by that instead of
// by elapsed time, so that a source that lags or reports once a minute does not lower them.
func (t *timeline) scaleExposure(pointCounts []float64) []float64 {
	activeSeconds := sumFloats(t.computeExposure(func(index int) bool { return pointCounts[index] > 0 })[:t.baselineCount])
	scale := activeSeconds / max(sumFloats(pointCounts[:t.baselineCount]), 1)
	for index := range pointCounts {
		pointCounts[index] *= scale
	}
	return pointCounts
}

// timedPoint is a metric point and its time.
type timedPoint struct {
	summary.Point
	timeNanos int64
}

// rawSeries is the points of one time series, for each window in time order.
type rawSeries struct {
	key           string // Of summary.Metrics.
	encodedOrigin []byte
	origin        *block.Origin
	series        *block.Series
	points        [2][]timedPoint
}

// rawMetrics is time series sorted by key and origin.
type rawMetrics struct {
	timeline
	series []*rawSeries
}

// counterLookbackNanos is how long before a window a cumulative point can be and still precede the window's first.
const counterLookbackNanos = 65 * second

// removeSharedSource returns an encoded origin without its source if that is a shared one. The batches of one series are
// spread over all shared sources, and differences within only one of them would count each increase several times.
func removeSharedSource(encoded []byte) []byte {
	origin := block.ParseOrigin(encoded)
	if !shard.IsSharedSource(origin.Source) {
		return encoded
	}
	resource := block.AppendOriginResource(nil, "", origin.Resource, []byte(origin.ResourceSchemaURL))
	return block.AppendOriginScope(resource, origin.Scope, []byte(origin.ScopeSchemaURL))
}

func (r reader) scanPoints(ctx context.Context, compared windows, filters ...query.Filter) (*rawMetrics, error) {
	raw := &rawMetrics{timeline: newTimeline(compared, summary.BucketNanos)}
	byIdentity := map[[2]string]*rawSeries{}
	for window, times := range compared.list() {
		times.Start -= counterLookbackNanos
		blocks, err := r.scanBlocks(ctx, query.ScanRequest{
			Signal: model.Metrics, Times: times, Filter: filters, Columns: summary.ListColumns(model.Metrics),
		})
		if err != nil {
			return nil, err
		}
		for _, scanned := range blocks {
			origins, series := scanned.FindColumn(block.ColumnOrigin, block.Bytes), scanned.FindColumn(block.ColumnSeries, block.Bytes)
			points := summary.NewPointReader(scanned, 0, scanned.RowCount)
			byCodes := map[[2]uint32]*rawSeries{}
			for row, timeNanos := range scanned.GetTimes() {
				codes := [2]uint32{origins.Codes[row], series.Codes[row]}
				target := byCodes[codes]
				if target == nil {
					encodedOrigin, encodedSeries := removeSharedSource(origins.GetBytes(row)), series.GetBytes(row)
					if target = byIdentity[[2]string{string(encodedOrigin), string(encodedSeries)}]; target == nil {
						target = &rawSeries{encodedOrigin: encodedOrigin, origin: block.ParseOrigin(encodedOrigin), series: block.ParseSeries(encodedSeries)}
						target.key = summary.GetMetricKey(encodedSeries)
						byIdentity[[2]string{string(encodedOrigin), string(encodedSeries)}] = target
						raw.series = append(raw.series, target)
					}
					byCodes[codes] = target
				}
				if point, isValid := points.ReadPoint(row); isValid {
					target.points[window] = append(target.points[window], timedPoint{point, timeNanos})
				}
			}
		}
	}
	slices.SortFunc(raw.series, func(left, right *rawSeries) int {
		if order := cmp.Or(strings.Compare(left.key, right.key), strings.Compare(left.origin.Host, right.origin.Host)); order != 0 {
			return order
		}
		if order := bytes.Compare(left.encodedOrigin, right.encodedOrigin); order != 0 {
			return order
		}
		return bytes.Compare(left.series.Encode(), right.series.Encode())
	})
	for _, series := range raw.series {
		for _, points := range series.points {
			slices.SortFunc(points, func(left, right timedPoint) int {
				return cmp.Or(cmp.Compare(left.timeNanos, right.timeNanos), cmp.Compare(left.Value, right.Value),
					cmp.Compare(left.Observations, right.Observations), cmp.Compare(left.StartTime, right.StartTime))
			})
		}
	}
	return raw, nil
}

// combine returns one series for members, which have the same key. exposure is in seconds.
func (m *rawMetrics) combine(members []*rawSeries, exposure []float64) metricSeries {
	combined := m.newMetricSeries(members[0].key)
	metricType := summary.MetricType(combined.key[0])
	known := make([]cell, m.cellCount) // The share of the points whose increase is known.
	for _, member := range members {
		for window, points := range member.points {
			for index, point := range points {
				cellIndex := m.findCell(window, point.timeNanos, 1)
				if cellIndex < 0 {
					continue
				}
				if metricType == summary.Gauge {
					combined.addGauge(cellIndex, cell{1, point.Value}, point.Value)
					continue
				}
				known[cellIndex].weight++
				if metricType.IsCumulative() && !convertToIncrease(&point, points[:index], m.ranges[window].Start-counterLookbackNanos) {
					continue
				}
				known[cellIndex].sum++
				combined.addIncrease(cellIndex, point.Value, float64(point.Observations))
			}
		}
	}
	for index, rates := 0, combined.getRates(); index < len(rates); index++ {
		if known[index].weight > 0 {
			rates[index].weight = known[index].getMean() - 1
		}
	}
	combined.applyExposure(exposure)
	return combined
}

// convertToIncrease subtracts the last of earlier from a cumulative point, unless the series was reset between them.
// It reports false if the increase is unknown: point is the first, and its series started before scanStart.
func convertToIncrease(point *timedPoint, earlier []timedPoint, scanStart int64) bool {
	if len(earlier) == 0 {
		return point.StartTime >= scanStart && point.StartTime < point.timeNanos
	}
	previous := earlier[len(earlier)-1]
	// Some senders move the start time on every point without resetting the value, so only a decrease is a reset.
	if point.Value >= previous.Value && point.Observations >= previous.Observations {
		point.Value -= previous.Value
		point.Observations -= previous.Observations
	}
	return true
}

// computeHostExposures returns the exposure of each host, and under "" that of all hosts together.
func (m *rawMetrics) computeHostExposures() (exposures map[string][]float64, pointCounts [2]int64) {
	total := make([]float64, m.cellCount)
	exposures = map[string][]float64{}
	for _, series := range m.series {
		if exposures[series.origin.Host] == nil {
			exposures[series.origin.Host] = make([]float64, m.cellCount)
		}
		host := exposures[series.origin.Host]
		for window, points := range series.points {
			for _, point := range points {
				if cellIndex := m.findCell(window, point.timeNanos, 1); cellIndex >= 0 {
					host[cellIndex]++
					total[cellIndex]++
					pointCounts[window]++
				}
			}
		}
	}
	exposures[""] = total
	for _, exposure := range exposures {
		m.scaleExposure(exposure)
	}
	return exposures, pointCounts
}

// aggregate returns a series for each key, and for each key and host.
func (m *rawMetrics) aggregate() *metricSet {
	exposures, pointCounts := m.computeHostExposures()
	set := &metricSet{timeline: m.timeline, pointCounts: pointCounts, exposure: exposures[""], appearances: appearances{}}
	for _, series := range m.series {
		for window, points := range series.points {
			if index := slices.IndexFunc(points, func(point timedPoint) bool { return point.timeNanos >= m.ranges[window].Start }); index >= 0 {
				set.appearances.addCell(&m.timeline, summary.Instance{Version: series.origin.Version, Host: series.origin.Host}, m.findCell(window, points[index].timeNanos, 1))
			}
		}
	}
	for members := range splitRuns(m.series, func(series *rawSeries) string { return series.key }) {
		if set.isTruncated = len(set.series) == maxGroups && len(m.series) > maxGroups; set.isTruncated {
			break
		}
		set.series = append(set.series, m.combine(members, exposures[""]))
		for onHost := range splitRuns(members, func(series *rawSeries) string { return series.origin.Host }) {
			if host := onHost[0].origin.Host; len(onHost) < len(members) && host != "" && len(m.series) <= maxGroups {
				combined := m.combine(onHost, exposures[host])
				combined.isOneHost, combined.peaks = true, nil
				set.series = append(set.series, combined)
			}
		}
	}
	return set
}
