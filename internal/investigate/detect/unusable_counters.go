package detect

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// findUnusableCounter returns the name of a metric with repeated current points but no known increase, or "". Each of
// its points begins a stream, as it does if the start time changes with each export. One point suffices if the metric has
// had increases, as after an outage of its scraper. Spans of requests replace it.
func findUnusableCounter(timeline *changepoint.Timeline, rollups *summary.Summary) string {
	const minCellCount = 3 // New processes and new label sets also have a first point.
	if HasRequests(timeline, rollups) {
		return ""
	}
	hasIncrease := map[string]bool{}
	var candidates []string
	for index := range rollups.HealthMetrics {
		metric, cellCount := &rollups.HealthMetrics[index], 0
		if metric.Instrument == semconv.Gauge || metric.IsOverflow {
			continue
		}
		for cell := timeline.CurrentStart; cell < len(metric.Cells); cell++ {
			if metric.Cells[cell].IntervalCount > 0 {
				hasIncrease[metric.Name] = true
				break
			}
			if metric.Cells[cell].Count > 0 {
				cellCount++
			}
		}
		hadIncrease := slices.ContainsFunc(metric.Cells[:timeline.CurrentStart], func(cell summary.MetricCell) bool { return cell.IntervalCount > 0 })
		if cellCount >= minCellCount || cellCount > 0 && hadIncrease {
			candidates = append(candidates, metric.Name)
		}
	}
	for _, candidate := range candidates {
		if !hasIncrease[candidate] {
			return candidate
		}
	}
	return ""
}
