package unfold

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// hasResourceAtLimit reports whether findings has a symptom or a mechanism that a limit decides.
func hasResourceAtLimit(findings *detect.Findings) bool {
	return slices.ContainsFunc(slices.Concat(findings.Symptoms, findings.Mechanisms), func(symptom detect.Symptom) bool {
		return symptom.Limit > 0
	})
}

// PairLimits replaces the use and the limits in rollups by those of each container, which only the rows have. The current
// window decides whether the earlier rows are needed.
func (r Reader) PairLimits(
	ctx context.Context, timeline *changepoint.Timeline, rollups *summary.Summary, findings *detect.Findings,
) (metrics.LimitOwners, error) {
	indexes, cells := metrics.ListLimitedMetrics(timeline, rollups.HealthMetrics), metrics.InstanceCells{}
	if len(indexes) == 0 || !findings.HasMixedLimits && !hasResourceAtLimit(findings) {
		return nil, nil
	}
	if err := r.readInstanceCells(ctx, timeline, timeline.GetCurrent(), rollups, indexes, cells); err != nil {
		return nil, err
	}
	paired, _ := metrics.PairLimits(timeline, rollups.HealthMetrics, cells)
	if paired == nil && findings.HasSuspectLimits {
		paired = rollups.HealthMetrics // Only the earlier rows can differ.
	}
	if paired == nil || !hasResourceAtLimit(findings) && !metrics.IsNearLimit(timeline, paired) {
		return nil, nil
	}
	err := r.readInstanceCells(ctx, timeline, changepoint.Interval{End: timeline.CurrentStart}, rollups, indexes, cells)
	paired, owners := metrics.PairLimits(timeline, rollups.HealthMetrics, cells)
	if paired != nil {
		rollups.HealthMetrics = paired
	}
	return owners, err
}

// counterStream identifies the cumulative points between which there are increases.
type counterStream struct {
	metrics.Instance
	origin, series string // Encoded.
	startNanos     int64
}

type counterPoint struct {
	timeNanos int64
	value     float64
}

// readInstanceCells adds to cells the points in interval of the health metrics of rollups at indexes.
func (r Reader) readInstanceCells(
	ctx context.Context, timeline *changepoint.Timeline, interval changepoint.Interval, rollups *summary.Summary,
	indexes []int, cells metrics.InstanceCells,
) error {
	times := timeline.GetTimes(interval)
	if times.IsEmpty() {
		return nil
	}
	var names []string
	for _, index := range indexes {
		names = append(names, rollups.HealthMetrics[index].Name)
	}
	getCell := func(instance metrics.Instance, timeNanos int64) *summary.MetricCell {
		if !times.Contains(timeNanos) {
			return &summary.MetricCell{}
		} else if cells[instance] == nil {
			cells[instance] = make([]summary.MetricCell, len(timeline.Cells))
		}
		return &cells[instance][timeline.FindCell(interval, timeNanos)]
	}
	pointsByStream := map[counterStream][]counterPoint{}
	err := r.Queries.Scan(ctx, r.Snapshot, query.ScanRequest{
		Signal: model.Metrics, Times: model.TimeRange{Start: times.Start - summary.LookbackNanos, End: times.End},
		Filter:  []query.Filter{report.FilterEqual("service", rollups.Service), report.FilterIn("name", names)},
		Columns: []string{block.ColumnValue, block.ColumnStartTime, block.ColumnFlags},
	}, func(rows *block.Block) error {
		origins, series := rows.FindColumn(block.ColumnOrigin, block.Bytes), rows.FindColumn(block.ColumnSeries, block.Bytes)
		for row, timeNanos := range rows.GetTimes() {
			value, hasValue := rows.FindValue(block.ColumnValue, row)
			flags, _ := rows.FindValue(block.ColumnFlags, row)
			instance, isSelected := identifyInstance(rows.GetOrigin(row), rows.GetSeries(row), rollups.HealthMetrics, indexes)
			start, _ := rows.FindValue(block.ColumnStartTime, row)
			if start.Int >= timeNanos || start.Int < 0 {
				start.Int = 0
			}
			switch {
			case !isSelected || !hasValue || flags.Int&block.FlagNoRecordedValue != 0 || !(math.Abs(value.Float()) <= math.MaxFloat64):
			case rollups.HealthMetrics[instance.MetricIndex].Instrument == semconv.Gauge:
				getCell(instance, timeNanos).AddValue(value.Float())
			case rows.GetSeries(row).Temporality == block.Delta:
				getCell(instance, timeNanos).AddIncrease(semconv.Counter, value.Float(), 0, (timeNanos-cmp.Or(start.Int, timeNanos))/1e6)
			default:
				stream := counterStream{instance, string(origins.GetBytes(row)), string(series.GetBytes(row)), start.Int}
				pointsByStream[stream] = append(pointsByStream[stream], counterPoint{timeNanos, value.Float()})
			}
		}
		return nil
	})
	for stream, points := range pointsByStream {
		slices.SortFunc(points, func(left, right counterPoint) int {
			return cmp.Or(cmp.Compare(left.timeNanos, right.timeNanos), cmp.Compare(left.value, right.value))
		})
		for index, point := range points[1:] {
			previous := points[index]
			if point.value < previous.value {
				previous.value = 0
			}
			if elapsedNanos := point.timeNanos - previous.timeNanos; elapsedNanos <= summary.LookbackNanos {
				getCell(stream.Instance, point.timeNanos).AddIncrease(semconv.Counter, point.value-previous.value, 0, elapsedNanos/1e6)
			}
		}
	}
	return err
}

// identifyInstance returns the source of a point, if it belongs to one of the healthMetrics at indexes.
func identifyInstance(
	origin *block.Origin, series *block.Series, healthMetrics []summary.Metric, indexes []int,
) (instance metrics.Instance, isSelected bool) {
	findText := func(attributes []block.Attribute, key string) string {
		if value, exists := block.FindAttribute(attributes, key); exists {
			return string(value.AppendText(nil))
		}
		return ""
	}
	var labelCount int
	for _, index := range indexes {
		metric := &healthMetrics[index]
		if metric.Name == series.Name && metric.Unit == series.Unit && (!isSelected || len(metric.Labels) > labelCount) &&
			!slices.ContainsFunc(metric.Labels, func(label summary.Label) bool { return findText(series.Attributes, label.Key) != label.Value }) {
			instance, isSelected, labelCount = metrics.Instance{MetricIndex: index, Host: origin.Host}, true, len(metric.Labels)
		}
	}
	findLabel := func(fields []string) summary.Label {
		for _, field := range fields {
			source, key, _ := strings.Cut(field, ".")
			attributes := series.Attributes
			if source == "resource" {
				attributes = origin.Attributes
			}
			if name := findText(attributes, key); name != "" {
				return summary.Label{Key: field, Value: name}
			}
		}
		return summary.Label{}
	}
	instance.Pod, instance.Container = findLabel(metrics.PodFields), findLabel(metrics.ContainerFields)
	return instance, isSelected
}
