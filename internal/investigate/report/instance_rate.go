package report

import (
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// BuildInstanceRequest is BuildRequest with the aggregates that GetPointTimes needs, if the symptom is a total rate.
func (m MetricQuery) BuildInstanceRequest(extraFields ...string) query.Request {
	request := m.BuildRequest(extraFields...)
	if m.Symptom.Measure == detect.MeasureRate {
		request.Aggregates = append(request.Aggregates,
			query.Aggregate{Op: query.OpMin, Field: "time"}, query.Aggregate{Op: query.OpMax, Field: "time"})
	}
	return request
}

// GetPointTimes returns the time from the first to the last point in the results of BuildInstanceRequest.
func GetPointTimes(results ...[]query.Row) (times model.TimeRange) {
	for _, rows := range results {
		for _, row := range rows {
			values := row.Values[len(row.Values)-2:]
			times = times.Union(model.TimeRange{Start: int64(values[0]), End: int64(values[1]) + 1})
		}
	}
	return times
}

// HasEnded reports whether rows have no point in the second half of m.Times, nor in its last two intervals.
func (m MetricQuery) HasEnded(rows []query.Row) bool {
	return GetPointTimes(rows).End < m.Times.End-max((m.Times.End-m.Times.Start)/2, 2*m.Symptom.IntervalNanos)
}

// ComputeInstanceRate returns the rate in the rows of one instance, and the seconds that their increases cover. Both
// are 0 if the rate is unknown.
func (m MetricQuery) ComputeInstanceRate(rows []query.Row) (rate, seconds float64) {
	const minDenseIncrease = 10
	rate, seconds = m.computeTotalLevel(rows)
	times := GetPointTimes(rows)
	if times.End > m.Times.Start && rows[0].Group[groupTemporality] == "delta" {
		if rate*seconds < minDenseIncrease || m.Symptom.IntervalNanos == 0 {
			return rate, seconds // A sender can omit the deltas that are 0.
		} else if times.Start >= m.Times.Start {
			times.Start -= m.Symptom.IntervalNanos
		}
	}
	coveredSeconds := float64(times.End-1-times.Start) / 1e9
	if coveredSeconds <= 0 {
		return 0, 0
	}
	return rate * seconds / coveredSeconds, coveredSeconds
}

// ListFirstPoints returns the streams in a result of BuildInstanceRequest that have no point before m.Times.
func (m MetricQuery) ListFirstPoints(rows []query.Row) (points []detect.FirstPoint) {
	for index := range rows {
		if row := &rows[index]; row.Group[groupName] == m.Symptom.Name && row.Group[groupTemporality] != "delta" &&
			GetPointTimes(rows[index:index+1]).Start > m.Times.Start-int64(time.Millisecond) { // A float64 rounds it.
			points = append(points, detect.FirstPoint{
				Name: m.Symptom.Name, Times: m.Times, Count: getMinimum(row, 0) + getMinimum(row, 1), Sum: getMinimum(row, 2),
			})
		}
	}
	return points
}

// getMinimum returns the least value of one field of a stream, or 0 if it has none.
func getMinimum(row *query.Row, fieldIndex int) float64 {
	if minimum := row.Values[fieldIndex*aggregatesPerField+offsetMin]; !math.IsNaN(minimum) {
		return minimum
	}
	return 0
}

// takeFirstPoint removes from points the one in m.Times with which the stream of row starts, and returns its count.
func (m MetricQuery) takeFirstPoint(points *[]detect.FirstPoint, row *query.Row) float64 {
	count := getMinimum(row, 0) + getMinimum(row, 1)
	index := slices.IndexFunc(*points, func(point detect.FirstPoint) bool {
		return point.Name == row.Group[groupName] && point.Count == count && point.Times.Overlaps(m.Times)
	})
	if index < 0 {
		return 0
	}
	*points = slices.Delete(*points, index, index+1)
	return count
}
