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
				if metricType.IsCumulative() && (followsMissedPoints(points, index) || !convertToIncrease(&point, points[:index], m.ranges[window].Start-counterLookbackNanos)) {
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

// followsMissedPoints reports whether the interval before points[index] is much longer than those next to it. A rate is
// divided by the number of points, so the increase of such an interval would look like a surge.
func followsMissedPoints(points []timedPoint, index int) bool {
	getInterval := func(end int) int64 {
		if end < 1 || end >= len(points) {
			return 0
		}
		return points[end].timeNanos - points[end-1].timeNanos
	}
	const maxFactor = 1.75 // One missed point doubles the interval.
	usual := max(getInterval(index-1), getInterval(index+1))
	return usual > 0 && float64(getInterval(index)) > maxFactor*float64(usual)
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
