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
		symptom := symptoms[index]
		times := a.scope.Timeline.GetTimes(symptom.Cells)
		levels, err := a.readLevels(ctx, symptom, times)
		episodes := listRecurrences(symptom, times, levels)
		isUsual := len(episodes) > 0
		if isUsual && err == nil {
			isUsual, err = a.hadEpisodesFromTheStart(ctx, symptom, times.End, episodes)
		}
		if isUsual && err == nil && symptom.Signal == model.Metrics {
			isUsual, err = a.hasOnlyUsualSeries(ctx, symptom, times.End, episodes[len(episodes)-1].End+minute)
		}
		if isUsual {
			counts[index] = len(episodes)
		}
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

// readLevels returns the levels of symptom in the recurrenceLookbackNanos up to the end of times, by ascending time.
func (a *analysis) readLevels(
	ctx context.Context, symptom *detect.Symptom, times model.TimeRange,
) ([]timedLevel, error) {
	read := a.readGaugeLevels
	if symptom.Signal == model.Traces {
		read = a.readQueueDelays
	}
	levels, err := read(ctx, symptom, times)
	slices.SortStableFunc(levels, func(left, right timedLevel) int { return cmp.Compare(left.timeNanos, right.timeNanos) })
	return levels, err
}

// hadEpisodesFromTheStart reports whether two like episodes also occurred in the first periods of the service's records,
// from a day before the lookback that ends at end. Otherwise they began at some time, as a fault does.
func (a *analysis) hadEpisodesFromTheStart(
	ctx context.Context, symptom *detect.Symptom, end int64, episodes []episode,
) (bool, error) {
	filters := []query.Filter{report.FilterEqual("service", symptom.Service)}
	if symptom.Signal == model.Metrics { // The metric can be younger than the service.
		filters = append(filters, report.FilterEqual("name", symptom.Name))
	}
	rows, err := a.queryRows(ctx, query.Request{
		Signal: symptom.Signal, Fields: []string{"service"}, Order: query.OrderAscending, Limit: 1, Filter: filters,
	}, model.TimeRange{Start: end - day - recurrenceLookbackNanos, End: end - recurrenceLookbackNanos})
	if err != nil || len(rows) == 0 {
		return err == nil, err
	}
	last, start := episodes[len(episodes)-1], int64(rows[0].Time)
	periodNanos := (last.End - episodes[0].End) / int64(len(episodes)-1)
	times := model.TimeRange{Start: start, End: start + periodNanos*9/4}
	levels, err := a.readLevels(ctx, symptom, times)
	levels = slices.DeleteFunc(levels, func(point timedLevel) bool { return point.timeNanos < start-minute })
	return len(listEpisodes(levels, (symptom.Baseline+last.peak)/2)) >= 2, err
}

// readGaugeLevels returns a level for each minute up to the end of times. Memory is that of the fullest host.
func (a *analysis) readGaugeLevels(
	ctx context.Context, symptom *detect.Symptom, times model.TimeRange,
) (levels []timedLevel, _ error) {
	series := *symptom
	series.IsOfBusiestInstance = false
	if symptom.Kind == detect.Saturation {
		series.Measure = detect.MeasureMax
		lastTimes := getLastTimes(symptom, times.End)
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

// hasOnlyUsualSeries reports whether each host's memory, or each partition's backlog, was as high before earlierEnd as
// it is at end. One that is stuck can be smaller than the periodic one.
func (a *analysis) hasOnlyUsualSeries(
	ctx context.Context, symptom *detect.Symptom, end, earlierEnd int64,
) (bool, error) {
	const minRiseShare = 0.05
	series, peaks := *symptom, [2]map[any]float64{{}, {}}
	series.IsOfBusiestInstance, series.Measure = false, detect.MeasureMax
	for index, times := range [...]model.TimeRange{
		{Start: end - recurrenceLookbackNanos, End: earlierEnd}, getLastTimes(symptom, end),
	} {
		request := report.MetricQuery{Symptom: &series, Times: times}.BuildRequest()
		if request.Limit = query.MaxLimit; symptom.Kind == detect.Lag {
			request.GroupBy = []string{"labels"}
		}
		rows, err := a.queryOwner(ctx, symptom.Service, request)
		if err != nil || len(rows[0]) == query.MaxLimit {
			return false, err
		}
		for _, row := range rows[0] {
			peaks[index][row.Group[0]] = row.Values[0]
		}
	}
	for key, peak := range peaks[1] {
		if usualPeak := peaks[0][key]; !isAsHigh(symptom, usualPeak, peak) && peak > symptom.Baseline &&
			peak-usualPeak > minRiseShare*(symptom.Current-symptom.Baseline) {
			return false, nil
		}
	}
	return true, nil
}

// getLastTimes returns the time before end in which each series of symptom has a point.
func getLastTimes(symptom *detect.Symptom, end int64) model.TimeRange {
	return model.TimeRange{Start: end - max(minute, 2*symptom.IntervalNanos), End: end}
}

// isAsHigh reports whether earlierPeak makes peak usual. A little more memory can be too much.
func isAsHigh(symptom *detect.Symptom, earlierPeak, peak float64) bool {
	const minBacklogShare, minMemoryShare = 0.75, 0.98
	if symptom.Kind == detect.Saturation {
		return earlierPeak >= minMemoryShare*peak
	}
	return earlierPeak >= minBacklogShare*peak
}

// listRecurrences returns the earlier episodes in levels that are like the one of symptom during times. It returns nil
// unless they are periodic, from the first level up to that one, and over about 2 hours or more.
func listRecurrences(symptom *detect.Symptom, times model.TimeRange, levels []timedLevel) []episode {
	const maxLimitShare, minHistoryNanos = 0.98, 110 * minute
	peak := symptom.Baseline
	for _, point := range levels {
		if point.timeNanos > times.Start-minute {
			peak = max(peak, point.level)
		}
	}
	threshold := (symptom.Baseline + peak) / 2
	episodes := listEpisodes(levels, threshold)
	if len(episodes) < 3 || times.End-levels[0].timeNanos < minHistoryNanos {
		return nil
	}
	current := episodes[len(episodes)-1]
	episodes = slices.DeleteFunc(episodes[:len(episodes)-1], func(earlier episode) bool {
		// A process that can have reached its limit in the next minute has been killed, and not collected.
		lengthNanos := earlier.End - earlier.Start + minute
		nextLevel := earlier.peak + (earlier.peak-threshold)*float64(minute)/float64(lengthNanos)
		return !isAsHigh(symptom, earlier.peak, peak) || symptom.Limit > 0 && nextLevel >= maxLimitShare*symptom.Limit ||
			3*lengthNanos < 2*(current.End-current.Start)
	})
	if len(episodes) < 2 {
		return nil
	}
	// The current episode has no end yet, and the first one can lack its start.
	periods := []int64{current.Start - episodes[len(episodes)-1].Start}
	for index := 1; index < len(episodes); index++ {
		periods = append(periods, episodes[index].End-episodes[index-1].End)
	}
	slices.Sort(periods)
	maxPeriod := periods[(len(periods)-1)/2] * 5 / 4
	if episodes[0].Start-levels[0].timeNanos > maxPeriod {
		return nil
	} else if len(episodes) > 3 {
		maxPeriod *= 2 // A sample can miss an episode.
	}
	if slices.Max(periods) > maxPeriod {
		return nil
	}
	return episodes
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
