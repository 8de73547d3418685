package report

import (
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
