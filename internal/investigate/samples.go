package investigate

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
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
	rate := a.scope.SumRates(model.Traces, services...)
	const neededBadCount, minSpanCount = 80, 1000
	spanCount := min(max(minSpanCount, rate*neededBadCount/symptom.BadRate), contrastSampleSize)
	windows, seconds := a.scope.SelectSampleWindows(symptom, rate, spanCount), spanCount/rate
	task := contrastTask{selectSample(services, windows, [2]float64{seconds, seconds}), localize.DescribeFault(candidate.Trails)}
	for index := range task.Sample {
		task.Sample[index].HasAttributes = true
		if len(services) == 1 && task.Sample[index].Share < 1 {
			task.Sample[index].Host = candidate.FindHost()
		}
	}
	return contrastRead.runOnOwner(ctx, a.reader, services[0], task)
}

type contrastTask struct {
	Sample sampleSelection `cbor:"1,keyasint"`
	Fault  localize.Fault  `cbor:"3,keyasint"`
}

func (r reader) contrastSample(ctx context.Context, task contrastTask) (cbor.RawMessage, error) {
	return r.reduceSample(ctx, task.Sample, task, func(sample *callgraph.Sample) any {
		return attribution.ContrastSpans(task.Fault.LabelSpans(sample))
	})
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
	windows := a.scope.SelectSampleWindows(symptom, a.scope.SumRates(symptom.Signal, symptom.Service), contrastSampleSize)
	rows, err := a.queryOwner(ctx, symptom.Service, setTimes(request, windows.Baseline), setTimes(request, windows.Current))
	if err != nil {
		return attribution.Contrast{}, err
	}
	return attribution.ContrastGroups(symptom.Service, rows[0], rows[1], request.Aggregates[0].Filter), nil
}
