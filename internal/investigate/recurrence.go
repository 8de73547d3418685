package investigate

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// recurrenceLookbackNanos has at least two earlier runs of an hourly job.
const recurrenceLookbackNanos = 3 * hour

// comparedDays are the ages of the days on which a scheduled job can have had the same effect.
var comparedDays = [...]int64{1, 2, 7}

// weighDailyRecurrences repeats the detection for the same time of earlier days. The hypothesis that a symptom is the
// effect of a schedule competes with that of a fault if the day before has the symptom too, and most other days.
func (a *onsetStage) weighDailyRecurrences(ctx context.Context) error {
	if !a.scope.Timeline.IsOpen {
		return nil
	}
	symptoms := slices.DeleteFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
		return !symptom.IsSignificant() || symptom.IsSilence() || symptom.Kind == detect.Named ||
			a.scope.Timeline.GetDuration(symptom.Cells) > time.Duration(recurrenceLookbackNanos) ||
			a.historyStart > a.windows.current.Start-day
	})
	matchCounts, dayCounts, candidates := map[*detect.Symptom]int{}, map[*detect.Symptom]int{}, slices.Clone(symptoms)
	for _, age := range comparedDays {
		// A job can start late. Requests of the same minutes share the cells.
		end := model.FloorTime(a.windows.current.End-age*day, 5*minute) + 10*minute
		if len(candidates) == 0 || a.windows.retainedFrom > getHistoryLimit(end-30*minute) {
			break
		}
		task := servicesTask{Omitted: map[string]summary.Tables{}}
		task.Layout = earlierDayPrecision.layOutCells(windowPair{
			current: model.TimeRange{Start: end - 20*minute, End: end}, retainedFrom: a.windows.retainedFrom,
		})
		for _, symptom := range candidates {
			task.Omitted[symptom.Service] |= selectTables(symptom)
		}
		for service, tables := range task.Omitted {
			task.Services, task.Omitted[service] = append(task.Services, service), optionalTables&^tables
		}
		services, err := detailStep.runOnOwners(ctx, a.reader, task)
		if err != nil {
			return err
		}
		timeline := task.Layout.buildTimeline()
		for _, service := range services {
			for _, symptom := range candidates {
				if symptom.Service != service.Service || service.CurrentRecords[symptom.Signal] == 0 {
					continue
				}
				dayCounts[symptom]++
				if slices.ContainsFunc(service.Symptoms, func(earlier detect.Symptom) bool {
					return symptom.IsLike(&earlier) &&
						2*timeline.GetDuration(earlier.Cells) >= a.scope.Timeline.GetDuration(symptom.Cells)
				}) {
					matchCounts[symptom]++
				}
			}
		}
		candidates = slices.DeleteFunc(candidates, func(symptom *detect.Symptom) bool { return matchCounts[symptom] == 0 })
	}
	for _, symptom := range candidates {
		if 2*matchCounts[symptom] > dayCounts[symptom] {
			symptom.WeighRecurrences(matchCounts[symptom])
			if symptom.Kind != detect.Failures && symptom.Kind != detect.Unavailable {
				a.refuted = append(a.refuted, *symptom)
			}
		}
	}
	return nil
}

// weighEarlierEpisodes examines the last hours of the few services whose symptoms are not beyond doubt, because a given
// baseline can fall between two usual bursts.
func (a *onsetStage) weighEarlierEpisodes(ctx context.Context) error {
	if a.scope.Timeline.IsOpen {
		return nil
	}
	a.scope.SelectSymptoms()
	return a.readLookback(ctx, detailPrecision, func(service *detect.Findings) (tables summary.Tables) {
		if len(service.Symptoms) == 0 || service.ComputeEvidence() >= max(detect.ClearEvidence, a.scope.MinEvidence+2*changepoint.MinEvidence) ||
			a.scope.InheritsAllDegradation(service) {
			return 0
		}
		for index := range service.Symptoms {
			tables |= selectTables(&service.Symptoms[index])
		}
		return tables
	}, (*detect.Findings).AdoptRecurrences)
}

// weighQueueRecurrences reads what the rollups lack to tell a usual backlog: the delays of the last hours, or the
// backlog of each partition.
func (a *queueStage) weighQueueRecurrences(ctx context.Context) error {
	symptoms := slices.DeleteFunc(a.scope.ListSymptoms(), func(symptom *detect.Symptom) bool {
		return !a.scope.Timeline.IsOpen || symptom.Kind != detect.Lag ||
			symptom.Signal == model.Metrics && (!symptom.CanBeChronic || symptom.Measure != detect.MeasureMean)
	})
	isRecurring := map[string]bool{} // The sampled deliveries can miss the earlier slowdowns of a consumer.
	for _, symptom := range a.scope.ListSymptoms() {
		isRecurring[symptom.Service] = isRecurring[symptom.Service] ||
			symptom.Kind == detect.Latency && symptom.CanBeChronic && symptom.Effect >= 2
	}
	return admission.ForEach(ctx, min(len(symptoms), maxCandidates), readConcurrency, func(ctx context.Context, index int) error {
		symptom := symptoms[index]
		times := a.scope.Timeline.GetTimes(symptom.Cells)
		if symptom.Signal == model.Metrics {
			isNew, err := a.hasNewBacklog(ctx, symptom, times)
			if isNew {
				symptom.SetEvidence(detect.ClearEvidence)
			}
			return err
		}
		deliveries, err := a.readEarlierDeliveries(ctx, symptom.Service, times)
		isEarlierBacklog := func(earlier localize.Delivery) bool {
			return earlier.Consumer.EndNanos < times.Start-minute && float64(2*earlier.GetDelay()) > symptom.Current*1e6
		}
		shift, _ := localize.ScanDelays(a.scope.Timeline, deliveries, 1)
		if isRecurring[symptom.Service] || shift.CanBeChronic && slices.ContainsFunc(deliveries, isEarlierBacklog) {
			symptom.WeighRecurrences(1)
		}
		return err
	})
}

// hasNewBacklog reports whether a partition has twice its earlier peak during times. One that is stuck can be smaller
// than the periodic one.
func (r reader) hasNewBacklog(ctx context.Context, symptom *detect.Symptom, times model.TimeRange) (bool, error) {
	const minRiseShare = 0.05
	series, peaks := *symptom, [2]map[any]float64{{}, {}}
	series.Measure = detect.MeasureMax
	for index, window := range [...]model.TimeRange{
		{Start: times.Start - recurrenceLookbackNanos, End: times.Start - defaultBaselineNanos}, times,
	} {
		request := report.MetricQuery{Symptom: &series, Times: window}.BuildRequest()
		request.GroupBy, request.Limit = []string{"labels"}, query.MaxLimit
		rows, err := r.queryOwner(ctx, symptom.Service, request)
		if err != nil || len(rows[0]) == 0 {
			return false, err
		}
		for _, row := range rows[0] {
			peaks[index][row.Group[0]] = row.Values[0]
		}
	}
	for key, peak := range peaks[1] {
		if peak-2*peaks[0][key] > minRiseShare*(symptom.Current-symptom.Baseline) {
			return true, nil
		}
	}
	return false, nil
}

// readEarlierDeliveries returns some messages of consumer during times, and in each hour before.
func (a *queueStage) readEarlierDeliveries(
	ctx context.Context, consumer string, times model.TimeRange,
) (deliveries []localize.Delivery, err error) {
	isSmall := a.isSmallTenant()
	edges := [...]int64{
		times.End - recurrenceLookbackNanos, times.End - 2*hour, times.End - hour, max(times.Start, times.End-hour), times.End,
	}
	for index := 0; index+2 < len(edges) && err == nil; index += 2 {
		var result queueResult
		result, err = a.readDeliveries(ctx, consumer, callgraph.Windows{
			Baseline: model.TimeRange{Start: edges[index], End: edges[index+1]},
			Current:  model.TimeRange{Start: edges[index+1], End: edges[index+2]},
		}, isSmall)
		deliveries = append(deliveries, slices.Concat(result.Deliveries[:]...)...)
	}
	return deliveries, err
}
