package unfold

import (
	"context"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/detect/metrics"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// AddFirstPoints adds to rollups the first values of its metrics.ListNewSeries, which only the rows have, and returns
// them.
func (r Reader) AddFirstPoints(
	ctx context.Context, timeline *changepoint.Timeline, rollups *summary.Summary,
) (points []detect.FirstPoint, _ error) {
	for _, series := range metrics.ListNewSeries(timeline, rollups.HealthMetrics) {
		symptom := &detect.Symptom{
			Service: rollups.Service, Name: series.Name, Measure: detect.MeasureRate, IntervalNanos: summary.LookbackNanos,
		}
		for _, label := range series.Labels {
			symptom.Labels = append(symptom.Labels, detect.Label{Key: label.Key, Value: label.Value})
		}
		window := report.MetricQuery{Symptom: symptom, Times: timeline.Cells[series.Cell]}
		rows, err := r.QueryOwner(ctx, rollups.Service, window.BuildInstanceRequest())
		if err != nil {
			return nil, err
		}
		for _, point := range window.ListFirstPoints(rows[0]) {
			series.AddFirstPoint(point)
			points = append(points, point)
		}
	}
	return points, nil
}
