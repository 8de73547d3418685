package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	// Each queue costs a search of the spans of the scope. Their number is maxSearchedSpanRate divided by the rate of
	// those spans, but from minConsumerCount to maxDetailedServices.
	minConsumerCount, maxSearchedSpanRate = 4, 100_000
	// maxMessageCount limits the messages of each window, and maxQueueWindowNanos its length.
	maxMessageCount, maxQueueWindowNanos = 200, hour
	// Producers are searched within usualQueueDelayNanos and, if most are not found, within maxQueueDelayNanos.
	usualQueueDelayNanos, maxQueueDelayNanos = 30 * minute, 26 * hour
)

// measureQueueDelays joins sampled consumer spans with their producers, because no rollup has the time between them.
func (a *queueStage) measureQueueDelays(ctx context.Context) error {
	names := a.scope.SelectServices(func(service *detect.Findings) bool { return service.IsConsumer })
	if len(names) == 0 {
		return nil
	}
	slices.SortStableFunc(names, func(left, right string) int {
		return cmp.Compare(a.scope.Services[right].Score, a.scope.Services[left].Score)
	})
	if index := slices.Index(names, a.scope.Root); index > 0 {
		names[0], names[index] = names[index], names[0]
	}
	spanRate := max(a.scope.SumRates(model.Traces, a.scope.ListServices()...), 1)
	maxConsumerCount := min(max(int(maxSearchedSpanRate/spanRate), minConsumerCount), maxDetailedServices)
	if len(names) > maxConsumerCount {
		a.notes = append(a.notes,
			fmt.Sprintf("Queue delay was measured for %d of %d consumers.", maxConsumerCount, len(names)))
		names = names[:maxConsumerCount]
	}
	isSmall := a.isSmallTenant()
	windows, deliveries := a.selectQueueWindows(isSmall), make([]queueResult, len(names))
	earlierParts := a.divideEarlierTime(windows.Current, len(names))
	earliestDeliveries := make([]queueResult, len(names)) // For a backlog that fills windows.Baseline too.
	err := admission.ForEach(ctx, len(names), readConcurrency, func(ctx context.Context, index int) (err error) {
		deliveries[index], err = a.readWindowDeliveries(ctx, names[index], windows, earlierParts, isSmall)
		if err != nil || !a.scope.Timeline.IsOpen || !localize.CanHaveBacklog(deliveries[index].Deliveries[0]) {
			return err
		}
		baseline, err := a.findEarliestQueueWindow(ctx, names[index], windows.Baseline, deliveries[index].Deliveries[0])
		if err == nil && !baseline.IsEmpty() {
			earliestDeliveries[index], err = a.readDeliveries(ctx, names[index],
				callgraph.Windows{Baseline: baseline, Current: windows.Current}, isSmall)
		}
		return err
	})
	for index, name := range names {
		if !a.scope.AddQueueDelay(name, slices.Concat(deliveries[index].Deliveries[:]...)) && err == nil {
			err = a.addStandingQueueDelay(ctx, name, earliestDeliveries[index].Deliveries, windows.Current, isSmall)
		}
		if deliveries[index].HasLostProducers || earliestDeliveries[index].HasLostProducers {
			a.omissions = append(a.omissions,
				fmt.Sprintf("The queue delay of %s is unknown: most of its messages have no producer span.", name))
		}
	}
	return err
}

// divideEarlierTime returns the ascending parts of the current window before end in which the messages of each of
// consumerCount consumers are sampled too. Without followUp.readsHistory, it returns none.
func (a *queueStage) divideEarlierTime(end model.TimeRange, consumerCount int) (parts []model.TimeRange) {
	times := model.TimeRange{Start: a.windows.current.Start, End: end.Start}
	if times.End-times.Start < minute {
		return nil
	} else if a.hasUnreadHistory = true; !a.followUp.readsHistory {
		return nil
	}
	partCount := min(ceilTime(times.End-times.Start, maxQueueWindowNanos)/maxQueueWindowNanos,
		int64(max(maxDetailedServices/consumerCount, 1)))
	step := ceilTime((times.End-times.Start)/partCount, summary.BucketNanos)
	for start := times.Start; start < times.End; start += step {
		parts = append(parts, model.TimeRange{Start: start, End: min(start+min(step, maxQueueWindowNanos), times.End)})
	}
	if step > maxQueueWindowNanos {
		a.omissions = append(a.omissions, fmt.Sprintf(
			"Queue delay was measured in only %d hours of the current window. A shorter window would have all.",
			len(parts)+1))
	}
	return parts
}

// readWindowDeliveries is readDeliveries, with the deliveries of earlierParts before those of the current window.
func (a *queueStage) readWindowDeliveries(
	ctx context.Context, consumer string, windows callgraph.Windows, earlierParts []model.TimeRange, isSmallTenant bool,
) (queueResult, error) {
	result, err := a.readDeliveries(ctx, consumer, windows, isSmallTenant)
	for index := len(earlierParts) - 1; index >= 0 && err == nil; index-- {
		var earlier queueResult
		earlier, err = a.readDeliveries(ctx, consumer, callgraph.Windows{Baseline: windows.Baseline,
			Current: earlierParts[index]}, isSmallTenant)
		result.Deliveries[1] = slices.Concat(earlier.Deliveries[1], result.Deliveries[1])
		result.HasLostProducers = result.HasLostProducers || earlier.HasLostProducers
	}
	return result, err
}

// addStandingQueueDelay compares the current deliveries with the earliest ones. If the rise is too small for an onset
// of that age, it searches for a later time without the delay, which has a lower threshold.
func (a *queueStage) addStandingQueueDelay(
	ctx context.Context, consumer string, earliest [2][]localize.Delivery, current model.TimeRange, isSmallTenant bool,
) error {
	const minAgeNanos, lengthNanos = 90 * minute, 5 * minute
	if len(earliest[0]) == 0 {
		return nil
	}
	maxAgeNanos := current.End - earliest[0][0].Consumer.EndNanos
	if a.scope.AddStandingQueueDelay(consumer, earliest, time.Duration(maxAgeNanos)) ||
		!localize.HasLongerDelay(earliest) {
		return nil
	}
	for ageNanos := minAgeNanos; ageNanos < maxAgeNanos; ageNanos *= 2 {
		end := model.FloorTime(current.End-ageNanos, minute)
		result, err := a.readDeliveries(ctx, consumer,
			callgraph.Windows{Baseline: model.TimeRange{Start: end - lengthNanos, End: end}, Current: current}, isSmallTenant)
		// The delay was present at half of that age.
		if err != nil || a.scope.AddStandingQueueDelay(consumer, result.Deliveries, time.Duration(ageNanos/2)) {
			return err
		}
	}
	return nil
}

func (a *scopeReader) readDeliveries(
	ctx context.Context, consumer string, windows callgraph.Windows, isSmallTenant bool,
) (queueResult, error) {
	task := queueTask{a.selectTraces([]string{consumer}, windows, 10*maxMessageCount), isSmallTenant}
	return queueRead.runOnOwner(ctx, a.reader, consumer, task)
}

// contrastDeliveries compares the delays of the versions of a consumer during its last rollout, from the first delayed
// message on. That message is the onset of symptom, unless the delay precedes the rollout.
func (a *contrastStage) contrastDeliveries(ctx context.Context, symptom *detect.Symptom) (attribution.Contrast, error) {
	contrast := attribution.Contrast{Service: symptom.Service, VersionCounts: map[string]attribution.Counts{}}
	rollouts := a.scope.Services[symptom.Service].Rollouts
	if len(rollouts) == 0 {
		return contrast, nil
	}
	isSmall := a.isSmallTenant()
	rollout := slices.MaxFunc(rollouts, func(left, right detect.Rollout) int {
		return cmp.Compare(left.Times.Start, right.Times.Start)
	})
	start := rollout.Times.Start
	end := min(max(rollout.OthersEnd, rollout.Times.End+minute), start+maxQueueWindowNanos)
	result, err := a.readDeliveries(ctx, symptom.Service, callgraph.Windows{
		Baseline: model.TimeRange{Start: start - 2*minute, End: start}, Current: model.TimeRange{Start: start, End: end},
	}, isSmall)
	deliveries, usual := slices.Concat(result.Deliveries[:]...), a.scope.Deliveries[symptom.Service][0]
	onset := findDelayOnset(deliveries, usual)
	if onset < len(result.Deliveries[0]) || onset == len(deliveries) {
		return contrast, err
	}
	for index, delivery := range deliveries {
		counts := contrast.VersionCounts[delivery.Version]
		sample := &counts.Current
		if index < onset {
			sample = &counts.Baseline
		}
		if sample.Weight++; delivery.IsDelayedBeyond(usual) {
			sample.Sum++
		}
		contrast.VersionCounts[delivery.Version] = counts
	}
	if !symptom.HasOnset && len(result.Deliveries[0]) > 0 {
		onsetTime := model.FloorTime(deliveries[onset].Consumer.EndNanos, summary.BucketNanos)
		symptom.Onset = model.TimeRange{Start: onsetTime, End: onsetTime + summary.BucketNanos}
	}
	return contrast, nil
}

// findDelayOnset returns the index from which the share of delayed ones among deliveries is greatest in excess of
// minShare, or len(deliveries).
func findDelayOnset(deliveries []localize.Delivery, usual localize.Delivery) int {
	const minShare = 0.15
	onset, excess, maxExcess := len(deliveries), 0.0, 0.0
	for index, delivery := range slices.Backward(deliveries) {
		if excess -= minShare; delivery.IsDelayedBeyond(usual) {
			excess++
		}
		if excess > maxExcess {
			onset, maxExcess = index, excess
		}
	}
	return onset
}

// findEarliestQueueWindow returns the first minutes with messages of consumer from the same time a day earlier, when a
// daily backlog is the same as now. The result is empty unless it precedes baseline, which has deliveries.
func (a *queueStage) findEarliestQueueWindow(
	ctx context.Context, consumer string, baseline model.TimeRange, deliveries []localize.Delivery,
) (model.TimeRange, error) {
	const lengthNanos = 5 * minute
	times := model.TimeRange{
		Start: model.FloorTime(a.windows.current.End-day-lengthNanos, minute), End: baseline.Start - lengthNanos,
	}
	if times.IsEmpty() {
		return model.TimeRange{}, nil
	}
	rows, err := a.queryRows(ctx, query.Request{
		Signal: model.Traces, Fields: []string{"service"}, Order: query.OrderAscending, Limit: 1,
		Filter: []query.Filter{report.FilterEqual("service", consumer), report.FilterEqual("kind", "consumer")},
	}, times)
	if len(rows) == 0 {
		return model.TimeRange{}, err
	}
	start := model.FloorTime(int64(rows[0].Time), minute)
	if start > times.Start+lengthNanos { // The first messages of a new queue can only have short delays.
		start += model.FloorTime(2*localize.ComputeMedianDelay(deliveries), minute)
	}
	if start >= times.End {
		return model.TimeRange{}, nil
	}
	return model.TimeRange{Start: start, End: start + lengthNanos}, nil
}

// selectQueueWindows returns the end of both windows. In a large tenant they are rounded, so that requests
// share their searches.
func (a *queueStage) selectQueueWindows(isSmallTenant bool) callgraph.Windows {
	const maxLengthNanos = 5 * minute
	timeline := a.scope.Timeline
	selectEnd := func(cells changepoint.Interval, stepNanos, lengthNanos int64) model.TimeRange {
		times := timeline.GetTimes(cells)
		if !isSmallTenant && times.End-times.Start >= 4*stepNanos {
			times.Start, times.End = -model.FloorTime(-times.Start, stepNanos), model.FloorTime(times.End, stepNanos)
		}
		return model.TimeRange{Start: max(times.Start, times.End-lengthNanos), End: times.End}
	}
	baseline := changepoint.Interval{End: timeline.CurrentStart}
	if timeline.IsOpen {
		// A backlog grows slowly, so the minutes just before the current window can have nearly the same delay.
		const baselineAge = 45 * minute
		end := max(a.getExtent().Start+2*maxLengthNanos, a.windows.current.Start-baselineAge)
		baseline.End = timeline.FindCell(baseline, end)
	}
	return callgraph.Windows{
		Baseline: selectEnd(baseline, minute, maxLengthNanos),
		Current:  selectEnd(timeline.GetCurrent(), 30*second, maxQueueWindowNanos),
	}
}

type queueTask struct {
	Sample sampleSelection `cbor:"1,keyasint"`
	// IsExhaustive searches all services for each producer, instead of only those that sent a few of the messages.
	IsExhaustive bool `cbor:"2,keyasint"`
}

type queueResult struct {
	Deliveries [2][]localize.Delivery `cbor:"1,keyasint"` // Of the baseline and of the current window.
	// HasLostProducers means that most messages of the baseline have a producer, but few of the current window.
	HasLostProducers bool `cbor:"2,keyasint,omitempty"`
}

// joinDeliveries returns the deliveries of each window of task.
func (r reader) joinDeliveries(ctx context.Context, task queueTask) (cbor.RawMessage, error) {
	sample, err := r.loadSample(ctx, task.Sample)
	if err != nil {
		return nil, err
	}
	consumers := [...][]*callgraph.Span{selectConsumers(sample.Baseline), selectConsumers(sample.Current)}
	var services []string
	for index := 0; index < len(consumers) && !task.IsExhaustive; index++ {
		producerServices, err := r.findProducerServices(ctx, consumers[index])
		if err != nil {
			return nil, err
		}
		services = slices.Compact(slices.Sorted(slices.Values(append(services, producerServices...))))
	}
	var result queueResult
	if len(services) == 0 && !task.IsExhaustive {
		return wire.Marshal(result), nil
	}
	err = admission.ForEach(ctx, len(consumers), len(consumers), func(ctx context.Context, index int) (err error) {
		result.Deliveries[index], err = r.joinProducers(ctx, &task.Sample[index], consumers[index], services,
			usualQueueDelayNanos)
		return err
	})
	hasLostProducers := func() bool {
		const minMessageCount = 10
		return min(len(consumers[0]), len(consumers[1])) >= minMessageCount &&
			2*len(result.Deliveries[0]) > len(consumers[0]) && 4*len(result.Deliveries[1]) < len(consumers[1])
	}
	if err == nil && hasLostProducers() {
		result.Deliveries[1], err = r.joinProducers(ctx, &task.Sample[1], consumers[1], services, maxQueueDelayNanos)
	}
	result.HasLostProducers = hasLostProducers()
	return wire.Marshal(result), err
}

// selectConsumers returns a random subset of the consumer spans of a sample, by ascending end time.
func selectConsumers(spans []*callgraph.Span) (consumers []*callgraph.Span) {
	for _, span := range spans {
		if span.Kind == semconv.KindConsumer && len(consumers) < maxMessageCount && span.GetProducer().SpanID != 0 {
			consumers = append(consumers, span)
		}
	}
	slices.SortStableFunc(consumers, func(left, right *callgraph.Span) int {
		return cmp.Compare(left.EndNanos, right.EndNanos)
	})
	return consumers
}

// selectProducers selects the producers of a result of selectConsumers, if they precede it by at most delayNanos.
func selectProducers(consumers []*callgraph.Span, delayNanos int64) (filters []query.Filter, times model.TimeRange) {
	var traceIDs []string
	for _, span := range consumers {
		traceIDs = append(traceIDs, span.GetProducer().TraceID)
		times = times.Union(model.TimeRange{Start: span.EndNanos - delayNanos, End: span.EndNanos + second})
	}
	return []query.Filter{report.FilterEqual("kind", "producer"), report.FilterIn("trace_id", traceIDs)}, times
}

// findProducerServices searches all services for the producers of the first of consumers.
func (r reader) findProducerServices(ctx context.Context, consumers []*callgraph.Span) (services []string, _ error) {
	for _, delayNanos := range [...]int64{10 * second, 5 * minute} {
		if len(services) > 0 || len(consumers) == 0 {
			break
		}
		filters, times := selectProducers(selectProbes(consumers), delayNanos)
		rows, err := r.queryOwner(ctx, consumers[0].Service, setTimes(query.Request{
			Signal: model.Traces, Filter: filters, GroupBy: []string{"service"},
			Aggregates: []query.Aggregate{{Op: query.OpCount}},
		}, times))
		if err != nil {
			return nil, err
		}
		for _, row := range rows[0] {
			services = append(services, fmt.Sprint(row.Group[0]))
		}
	}
	return services, nil
}

// joinProducers returns the deliveries to consumers, which selection determines, within delayNanos from services, or
// from any service if that is empty.
func (r reader) joinProducers(
	ctx context.Context, selection *spanSelection, consumers []*callgraph.Span, services []string, delayNanos int64,
) (deliveries []localize.Delivery, _ error) {
	filters, times := selectProducers(consumers, delayNanos)
	if len(services) > 0 {
		filters = append(filters, report.FilterIn("service", services))
	}
	consumerRows, consumerErr := r.identifyRows(ctx, model.Traces,
		selection.Services, selection.Times)
	producerRows, producerErr := r.identifyRows(ctx, model.Traces, services, times)
	if err := cmp.Or(consumerErr, producerErr); err != nil {
		return nil, err
	}
	key := readKey{xxh3.Hash128(wire.Marshal([]any{selection, services, times})), [2]rowsID{consumerRows, producerRows}}
	encodedDeliveries, err := r.getEncodedResult(ctx, key, func(ctx context.Context) (any, error) {
		blocks, err := r.scanSpans(ctx, times, filters)
		return localize.JoinDeliveries(consumers, callgraph.JoinSpans(blocks, times)), err
	})
	if err == nil {
		err = wire.Unmarshal(encodedDeliveries, &deliveries)
	}
	return deliveries, err
}
