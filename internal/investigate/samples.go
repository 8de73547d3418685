package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

const (
	// traceSampleSize and contrastSampleSize limit the spans of each window that locate and attribute one fault.
	traceSampleSize    = 20_000
	contrastSampleSize = 6_000
	// maxTraceCount is the number of traces that are fetched by ID.
	maxTraceCount = 200
	// maxSampleCount limits the trace samples, and maxConsumerCount the queues, of one investigation.
	maxSampleCount   = 32
	maxConsumerCount = 4
	// readConcurrency limits the concurrent scans of one step.
	readConcurrency = 16
)

func filterIn(field string, values []string) query.Filter {
	return query.Filter{Field: field, Op: query.OpIn, Value: values}
}

func (r reader) scanSpans(
	ctx context.Context, times model.TimeRange, filters []query.Filter, extraColumns ...string,
) (blocks []*block.Block, err error) {
	if times.IsEmpty() {
		return nil, nil
	}
	request := query.ScanRequest{
		Signal: model.Traces, Times: times, Filter: filters, Columns: append(callgraph.ListColumns(), extraColumns...),
	}
	err = r.Queries.Scan(ctx, r.snapshot, request, func(scanned *block.Block) error {
		if scanned.RowCount > 0 {
			blocks = append(blocks, scanned)
		}
		return nil
	})
	return blocks, err
}

// sampleSpans reads, from each of windows, the share of the traces that corresponds to the given number of seconds.
func (r reader) sampleSpans(
	ctx context.Context, filters []query.Filter, windows callgraph.Windows, seconds [2]float64, extraColumns ...string,
) (blocks [2][]*block.Block, _ error) {
	err := admission.ForEach(ctx, len(blocks), len(blocks), func(ctx context.Context, index int) (err error) {
		times, filters := [...]model.TimeRange{windows.Baseline, windows.Current}[index], slices.Clip(filters)
		if share := seconds[index] / time.Duration(times.End-times.Start).Seconds(); share < 0.9 {
			filters = append(filters, query.Filter{Field: "trace_id", Op: query.OpSample, Value: share})
		}
		blocks[index], err = r.scanSpans(ctx, times, filters, extraColumns...)
		return err
	})
	return blocks, err
}

// readSample joins whole traces, with about spanCount spans of services in each of windows.
func (a *analysis) readSample(
	ctx context.Context, services []string, windows callgraph.Windows, spanCount float64,
) (sample *callgraph.Sample, _ error) {
	rate := a.scope.SumRates(model.Traces, services...)
	blocks, err := a.sampleSpans(ctx, []query.Filter{filterIn("service", services)}, windows,
		[2]float64{spanCount / rate, spanCount / a.scope.SumCurrentSpanRates(services)})
	if err != nil {
		return nil, err
	}
	err = admission.Run(ctx, func(context.Context) error {
		sample = callgraph.NewSample(windows, blocks[0], blocks[1])
		return nil
	})
	return sample, err
}

// measureQueueDelays joins sampled consumer spans with their producers, because no rollup has the time between them.
func (a *analysis) measureQueueDelays(ctx context.Context) error {
	names := slices.DeleteFunc(a.scope.ListServices(), func(name string) bool { return !a.scope.Services[name].IsConsumer })
	slices.SortStableFunc(names, func(left, right string) int {
		return cmp.Compare(a.scope.Services[right].Score, a.scope.Services[left].Score)
	})
	if index := slices.Index(names, a.scope.Root); index > 0 {
		names[0], names[index] = names[index], names[0]
	}
	if len(names) > maxConsumerCount {
		a.notes = append(a.notes, fmt.Sprintf("Queue delay was measured for %d of %d consumers.", maxConsumerCount, len(names)))
		names = names[:maxConsumerCount]
	}
	consumers, producers := make([][]*callgraph.Span, len(names)), make([][]*callgraph.Span, len(names))
	err := admission.ForEach(ctx, len(names), readConcurrency, func(ctx context.Context, index int) (err error) {
		consumers[index], producers[index], err = a.readDeliveries(ctx, names[index])
		return err
	})
	for index, name := range names {
		a.scope.AddQueueDelay(name, consumers[index], producers[index])
	}
	return err
}

func (a *analysis) readDeliveries(ctx context.Context, service string) (consumers, producers []*callgraph.Span, _ error) {
	const maxDelayNanos, windowNanos = 30 * minute, 5 * minute
	timeline := a.scope.Timeline
	windows := callgraph.Windows{
		Baseline: timeline.GetTimes(changepoint.Interval{End: timeline.CurrentStart}), Current: timeline.GetTimes(timeline.GetCurrent()),
	}
	for _, times := range [...]*model.TimeRange{&windows.Baseline, &windows.Current} {
		times.Start = max(times.Start, times.End-windowNanos)
	}
	sample, err := a.readSample(ctx, []string{service}, windows, 10*maxTraceCount)
	if err != nil {
		return nil, nil, err
	}
	for _, spans := range [...][]*callgraph.Span{sample.Baseline, sample.Current} {
		var traceIDs []string
		var times model.TimeRange
		for _, span := range spans {
			if span.Kind == semconv.KindConsumer && len(traceIDs) < maxTraceCount && span.GetProducer().SpanID != 0 {
				consumers, traceIDs = append(consumers, span), append(traceIDs, span.GetProducer().TraceID)
				times = times.Union(model.TimeRange{Start: span.EndNanos - maxDelayNanos, End: span.EndNanos + second})
			}
		}
		filters := []query.Filter{report.FilterEqual("kind", "producer"), filterIn("trace_id", traceIDs)}
		blocks, err := a.scanSpans(ctx, times, filters)
		if err != nil {
			return nil, nil, err
		}
		producers = append(producers, callgraph.NewSample(windows, nil, blocks).Current...)
	}
	return consumers, producers, nil
}

// traceSymptoms follows the symptoms of requests through one sample of traces for each group of related ones.
func (a *analysis) traceSymptoms(ctx context.Context) ([]*localize.Trail, error) {
	groups := a.scope.GroupSymptoms(traceSampleSize)
	groups = groups[:min(len(groups), maxSampleCount)]
	samples, trails := make([]*callgraph.Sample, len(groups)), make([][]*localize.Trail, len(groups))
	err := admission.ForEach(ctx, len(groups), readConcurrency, func(ctx context.Context, index int) (err error) {
		samples[index], err = a.readSample(ctx, groups[index].Services, groups[index].Windows, groups[index].SpanCount)
		if err != nil {
			return err
		}
		return admission.Run(ctx, func(context.Context) error {
			trails[index] = a.scope.TraceSymptoms(samples[index], groups[index].Symptoms)
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	for _, sample := range samples {
		a.scope.Graph.AddSample(sample)
	}
	return a.scope.RemoveUnreachedNamespaces(slices.Concat(trails...)), nil
}

// contrastRecords compares the attributes of the bad and the good records of candidate.
func (a *analysis) contrastRecords(ctx context.Context, candidate *localize.Candidate) (contrast attribution.Contrast, _ error) {
	symptom := candidate.GetSymptom()
	if symptom.Signal != model.Metrics && (symptom.Kind == detect.ErrorLogs || symptom.Kind == detect.Named) {
		return a.contrastGroups(ctx, symptom)
	}
	if len(candidate.Trails) == 0 {
		return contrast, nil
	}
	services := candidate.Trails[0].ListServices()
	rate, filters := a.scope.SumRates(model.Traces, services...), []query.Filter{filterIn("service", services)}
	const neededBadCount, minSpanCount = 80, 1000
	spanCount := min(max(minSpanCount, rate*neededBadCount/symptom.BadRate), contrastSampleSize)
	windows, seconds := a.scope.SelectWindows(symptom, rate, spanCount), spanCount/rate
	blocks, err := a.sampleSpans(ctx, filters, windows, [2]float64{seconds, seconds}, block.AttributePrefix+"*")
	if err != nil {
		return contrast, err
	}
	// One host among many has too few spans in a uniform sample.
	if host := candidate.FindHost(); host != "" && len(services) == 1 && seconds < 60 {
		const oversampling = 30
		hostBlocks, err := a.sampleSpans(ctx, append(filters, report.FilterEqual("host", host)), windows,
			[2]float64{oversampling * seconds, oversampling * seconds}, block.AttributePrefix+"*")
		if err != nil {
			return contrast, err
		}
		blocks[0], blocks[1] = append(blocks[0], hostBlocks[0]...), append(blocks[1], hostBlocks[1]...)
	}
	err = admission.Run(ctx, func(context.Context) error {
		sample := callgraph.NewSample(windows, blocks[0], blocks[1])
		contrast = attribution.ContrastSpans(a.scope.LabelSpans(sample, candidate.Trails))
		return nil
	})
	return contrast, err
}

// contrastGroups counts the records of symptom by attribute. The attributes of a log record follow from its template, so
// only those of its resource are compared.
func (a *analysis) contrastGroups(ctx context.Context, symptom *detect.Symptom) (attribution.Contrast, error) {
	request := query.Request{
		Signal: symptom.Signal, Filter: report.ListPopulationFilters(symptom.Service, nil), GroupBy: []string{"resource.*"},
		Aggregates: []query.Aggregate{{Op: query.OpCount, Filter: report.FilterRecords(symptom, a.getNamedFilter())}, {Op: query.OpCount}},
		Limit:      query.MaxLimit,
	}
	if symptom.Kind == detect.Named {
		request.Filter = report.ListPopulationFilters(symptom.Service, a.getNamedFilter())
		request.GroupBy = append(request.GroupBy, "attr.*")
	}
	windows := a.scope.SelectWindows(symptom, a.scope.SumRates(symptom.Signal, symptom.Service), contrastSampleSize)
	var rows [2][]query.Row
	err := admission.ForEach(ctx, len(rows), len(rows), func(ctx context.Context, index int) (err error) {
		rows[index], err = a.queryRows(ctx, request, [...]model.TimeRange{windows.Baseline, windows.Current}[index])
		return err
	})
	return attribution.ContrastGroups(symptom.Service, rows[0], rows[1], request.Aggregates[0].Filter), err
}

func (r reader) queryRows(ctx context.Context, request query.Request, times model.TimeRange) ([]query.Row, error) {
	if times.IsEmpty() {
		return nil, nil
	}
	request.Start, request.End = model.Time(times.Start), model.Time(times.End)
	result, err := r.Queries.Execute(ctx, r.snapshot, request)
	if err != nil {
		return nil, err
	}
	return result.Rows, nil
}
