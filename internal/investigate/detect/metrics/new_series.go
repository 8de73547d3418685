package metrics

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// NewSeries is a cell in which a stream of failures or rejections has its first point. An SDK creates a stream at its
// first event, so that value is an increase, although the rollups have no earlier point to subtract.
type NewSeries struct {
	*summary.Metric
	Cell int
}

// ListNewSeries returns the last few NewSeries of the current window. It omits the cells in which other streams start
// too, because the first export or scrape of a process can have the events of any earlier time.
func ListNewSeries(timeline *changepoint.Timeline, series []summary.Metric) (newSeries []NewSeries) {
	const maxCount = 8
	var key []byte
	var startCells []int
	for index := range series {
		metric := &series[index]
		for cell := timeline.CurrentStart; cell < len(metric.Cells) && metric.Instrument != semconv.Gauge; cell++ {
			if metric.Cells[cell].Count == metric.Cells[cell].IntervalCount || metric.IsOverflow {
				continue
			}
			if meaning := describeSeries(metric, &key); meaning.Outcome != semconv.OutcomeOK || meaning.Class == semconv.ClassFailures {
				newSeries = append(newSeries, NewSeries{metric, cell})
			} else {
				startCells = append(startCells, cell)
			}
		}
	}
	newSeries = slices.DeleteFunc(newSeries, func(candidate NewSeries) bool {
		hasEarlierPoints := slices.ContainsFunc(series, func(other summary.Metric) bool {
			return slices.ContainsFunc(other.Cells[:candidate.Cell], func(cell summary.MetricCell) bool { return cell.Count > 0 })
		})
		return !hasEarlierPoints || slices.Contains(startCells, candidate.Cell)
	})
	slices.SortStableFunc(newSeries, func(left, right NewSeries) int { return right.Cell - left.Cell })
	return newSeries[:min(len(newSeries), maxCount)]
}

// AddFirstPoint makes the increase of point known. It is taken to cover as long as the other points of s do.
func (s NewSeries) AddFirstPoint(point detect.FirstPoint) {
	intervalNanos := cmp.Or((&family{cells: s.Cells}).measureInterval(changepoint.Interval{End: len(s.Cells)}), int64(time.Minute))
	cell := &s.Cells[s.Cell]
	cell.Count--
	if s.Instrument == semconv.Distribution {
		cell.AddIncrease(s.Instrument, point.Sum, int64(point.Count), intervalNanos/1e6)
	} else {
		cell.AddIncrease(s.Instrument, point.Count, 0, intervalNanos/1e6)
	}
}
