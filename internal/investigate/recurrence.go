package investigate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// recurrenceLookbackNanos has at least two earlier runs of an hourly job.
const recurrenceLookbackNanos = 3 * hour

// timedLevel is the backlog or the memory use at one time.
type timedLevel struct {
	timeNanos int64
	level     float64
}

// episode is a time during which the level is high.
type episode struct {
	model.TimeRange
	peak float64
}

// removeRecurringLoads turns a backlog or a use of memory into a note if it has come and gone like that for hours, as
// with a batch job or a garbage collector. The timeline's older cells are too long to show that.
func (a *analysis) removeRecurringLoads(ctx context.Context) error {
	symptoms := slices.DeleteFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
		isGauge := symptom.Measure == detect.MeasureMean || symptom.Measure == detect.MeasureMax
		isMemory := symptom.Kind == detect.Saturation && symptom.Resource == semconv.ResourceMemory
		return !a.scope.Timeline.IsOpen || !isGauge || symptom.Kind != detect.Lag && !isMemory ||
			symptom.Current <= symptom.Baseline
	})
	symptoms = symptoms[:min(len(symptoms), maxCandidates)]
	counts := make([]int, len(symptoms))
	err := admission.ForEach(ctx, len(symptoms), readConcurrency, func(ctx context.Context, index int) error {
		symptom, readLevels := symptoms[index], a.readGaugeLevels
		if symptom.Signal == model.Traces {
			readLevels = a.readQueueDelays
		}
		times := a.scope.Timeline.GetTimes(symptom.Cells)
		levels, err := readLevels(ctx, symptom, times)
		slices.SortStableFunc(levels, func(left, right timedLevel) int { return cmp.Compare(left.timeNanos, right.timeNanos) })
		counts[index] = countRecurrences(symptom, times, levels)
		return err
	})
	var recurringSymptoms []detect.Symptom
	for index, symptom := range symptoms {
		if counts[index] > 0 {
			recurringSymptoms = append(recurringSymptoms, *symptom)
			a.notes = append(a.notes, fmt.Sprintf("%s of %s is high, but it has been as high and recovered %d times in "+
				"the last 3 hours.", cmp.Or(symptom.Name, "The queue delay"), symptom.Service, counts[index]))
		}
	}
	for _, symptom := range recurringSymptoms {
		service := a.scope.Services[symptom.Service]
		service.Symptoms = slices.DeleteFunc(service.Symptoms, func(other detect.Symptom) bool {
			return other.HasSameSeries(&symptom) && other.Measure == symptom.Measure
		})
	}
	return err
}

// readGaugeLevels returns a level for each minute up to the end of times. Memory is that of the fullest host.
func (a *analysis) readGaugeLevels(
	ctx context.Context, symptom *detect.Symptom, times model.TimeRange,
) (levels []timedLevel, _ error) {
	series := *symptom
	series.IsOfBusiestInstance = false
	if symptom.Kind == detect.Saturation {
		series.Measure = detect.MeasureMax
		lastTimes := model.TimeRange{Start: times.End - max(minute, 2*symptom.IntervalNanos), End: times.End}
		rows, err := a.queryOwner(ctx, symptom.Service, report.MetricQuery{Symptom: &series, Times: lastTimes}.BuildRequest())
		if err != nil || len(rows[0]) == 0 {
			return nil, err
		}
		series.Host, _ = slices.MaxFunc(rows[0], func(left, right query.Row) int {
			return cmp.Compare(left.Values[0], right.Values[0])
		}).Group[0].(string)
	}
	times.Start = model.FloorTime(times.End-recurrenceLookbackNanos, minute)
	request := report.MetricQuery{Symptom: &series, Times: times}.BuildRequest()
	request.GroupBy, request.Step = nil, time.Minute.String()
	rows, err := a.queryRows(ctx, request, times)
	for _, row := range rows {
		if !math.IsNaN(row.Values[0]) {
			levels = append(levels, timedLevel{int64(row.Time), row.Values[0]})
		}
	}
	return levels, err
}

// readQueueDelays returns the delays, in milliseconds, of some messages during times and in each hour before.
func (a *analysis) readQueueDelays(
	ctx context.Context, symptom *detect.Symptom, times model.TimeRange,
) (levels []timedLevel, _ error) {
	isSmall, err := a.isSmallTenant(ctx)
	edges := [...]int64{
		times.End - recurrenceLookbackNanos, times.End - 2*hour, times.End - hour, max(times.Start, times.End-hour), times.End,
	}
	for index := 0; index+2 < len(edges) && err == nil; index += 2 {
		var result queueResult
		result, err = a.readDeliveries(ctx, symptom.Service, callgraph.Windows{
			Baseline: model.TimeRange{Start: edges[index], End: edges[index+1]},
			Current:  model.TimeRange{Start: edges[index+1], End: edges[index+2]},
		}, isSmall)
		for _, delivery := range slices.Concat(result.Deliveries[:]...) {
			levels = append(levels, timedLevel{delivery.Consumer.EndNanos, float64(delivery.GetDelay()) / 1e6})
		}
	}
	return levels, err
}

// countRecurrences returns the number of earlier episodes in levels that are like the one of symptom during times. It
// returns 0 unless those reach back to the first level, and are either regular or more than two.
func countRecurrences(symptom *detect.Symptom, times model.TimeRange, levels []timedLevel) int {
	const minPeakShare, maxLimitShare, maxIrregularity = 0.75, 0.98, 0.2
	peak := symptom.Baseline
	for _, point := range levels {
		if point.timeNanos > times.Start-minute {
			peak = max(peak, point.level)
		}
	}
	episodes := listEpisodes(levels, (symptom.Baseline+peak)/2)
	if len(episodes) < 3 {
		return 0
	}
	current := episodes[len(episodes)-1]
	minPeak := symptom.Baseline + minPeakShare*(peak-symptom.Baseline)
	// A process that reaches its limit has been killed, and not collected.
	episodes = slices.DeleteFunc(episodes[:len(episodes)-1], func(earlier episode) bool {
		return earlier.peak < minPeak || symptom.Limit > 0 && earlier.peak >= maxLimitShare*symptom.Limit ||
			3*(earlier.End-earlier.Start+minute) < 2*(current.End-current.Start)
	})
	var minPeriod, maxPeriod int64 = math.MaxInt64, 0
	for index, next := range append(episodes, current)[1:] {
		period := next.End - episodes[index].End
		if index == len(episodes)-1 { // The current episode has no end yet, and the first one can lack its start.
			period = next.Start - episodes[index].Start
		}
		minPeriod, maxPeriod = min(minPeriod, period), max(maxPeriod, period)
	}
	isRegular := float64(maxPeriod-minPeriod) <= maxIrregularity*float64(maxPeriod)
	if len(episodes) < 2 || len(episodes) == 2 && !isRegular || episodes[0].Start-levels[0].timeNanos > maxPeriod*5/4 {
		return 0
	}
	return len(episodes)
}

// listEpisodes returns the runs of levels above threshold. A pause of under a minute ends none.
func listEpisodes(levels []timedLevel, threshold float64) (episodes []episode) {
	hasPaused := true
	for _, point := range levels {
		last := len(episodes) - 1
		switch {
		case point.level <= threshold:
			hasPaused = true
		case last >= 0 && (!hasPaused || point.timeNanos-episodes[last].End < minute):
			episodes[last].End, episodes[last].peak = point.timeNanos, max(episodes[last].peak, point.level)
			hasPaused = false
		default:
			episodes = append(episodes, episode{model.TimeRange{Start: point.timeNanos, End: point.timeNanos}, point.level})
			hasPaused = false
		}
	}
	return episodes
}
