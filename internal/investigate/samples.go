package investigate

import (
	"context"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

const (
	// traceSampleSize and contrastSampleSize limit the spans of each window that locate and attribute one fault.
	// A second attempt has up to four times as many.
	traceSampleSize    = 20_000
	contrastSampleSize = 6_000
	// maxSampleCount limits the groups of symptoms that one investigation traces.
	maxSampleCount = 32
	// readConcurrency limits the concurrent scans of one step.
	readConcurrency = 16
)

// contrastRecords compares the attributes of the bad and the good records of candidate.
func (a *contrastStage) contrastRecords(
	ctx context.Context, candidate *localize.Candidate,
) (contrast attribution.Contrast, _ error) {
	symptom := candidate.GetSymptom()
	if symptom.Signal != model.Metrics && (symptom.Kind == detect.ErrorLogs || symptom.Kind == detect.Named) {
		return a.contrastGroups(ctx, symptom)
	}
	if symptom.Signal == model.Traces && symptom.Kind == detect.Lag {
		return a.contrastDeliveries(ctx, symptom)
	}
	if len(candidate.CallPaths) == 0 {
		return contrast, nil
	}
	callPath := candidate.CallPaths[0]
	contrast, err := a.contrastSpans(ctx, candidate, callPath.ListServices(), 1)
	if service := a.scope.Services[callPath.Service]; err == nil && callPath.Type == localize.OriginRepeats &&
		service != nil && len(service.Rollouts) > 0 {
		contrast.VersionCounts, err = a.countRepeatingVersions(ctx, candidate.GetSymptom(), callPath)
	}
	if err != nil || len(contrast.Separators) > 0 || candidate.IsProvisional() {
		return contrast, err
	}
	// The other comparisons cost further reads, so they are only for a fault that has no mechanism yet.
	if !explain.IsPlain(a.scope, candidate, contrast) {
		return contrast, nil
	}
	var wider attribution.Contrast
	if callPath.Type == localize.OriginCall && callPath.Kind == detect.Failures {
		wider, err = a.contrastReceivers(ctx, candidate)
	} else if callPath.Type == localize.OriginOwn {
		services := slices.Concat(callPath.ListServices(), a.scope.SelectCallers(candidate),
			explain.ListReleasedNeighbours(a.scope, candidate))
		wider, err = a.contrastSpans(ctx, candidate, services, 4)
	}
	contrast.Separators, contrast.WeakSeparators = wider.Separators, append(wider.WeakSeparators, contrast.WeakSeparators...)
	if separator := attribution.FindConfinedGroup(candidate); separator != nil && len(wider.Separators) == 0 {
		contrast.Separators = []*attribution.Separator{separator}
	}
	return contrast, err
}

// contrastReceivers finds the instances of candidate that lack the requests of its failed calls.
func (a *contrastStage) contrastReceivers(ctx context.Context, candidate *localize.Candidate) (attribution.Contrast, error) {
	drop := a.scope.FindSymptom(candidate.Service, candidate.GetSymptom(), detect.Throughput)
	if drop != nil && !drop.IsPartialLoss() {
		return attribution.Contrast{}, nil // No control group remains.
	}
	request := query.Request{
		Signal: model.Traces, Filter: report.FilterRequests(a.scope, candidate.Service),
		GroupBy:    []string{"resource.*"},
		Aggregates: []query.Aggregate{{Op: query.OpCount}}, Limit: query.MaxLimit,
	}
	baselineRequest := request
	baselineRequest.Aggregates = []query.Aggregate{{Op: query.OpCount}, {Op: query.OpMax, Field: "time"}}
	rate := a.scope.SumRates(model.Traces, candidate.Service)
	windows := a.scope.SelectSampleWindows(candidate.GetSymptom(), rate, contrastSampleSize)
	rows, err := a.queryOwner(ctx, candidate.Service,
		setTimes(baselineRequest, windows.Baseline), setTimes(request, windows.Current))
	if err != nil {
		return attribution.Contrast{}, err
	}
	faultNanos := min(windows.Baseline.End, a.scope.GetOnsetBounds(candidate.GetSymptom()).Start-candidate.CallPaths[0].Example.Duration)
	listCalls := sync.OnceValues(func() (localize.AnsweredCalls, error) {
		services := candidate.CallPaths[0].ListServices()
		traceRequest, _ := a.scope.BuildTraceRequest(&localize.Group{Services: services})
		task := answeredCallsTask{a.selectTraces(services, windows, traceSampleSize), traceRequest, candidate.Service}
		return answeredCallsRead.runOnOwner(ctx, a.reader, services[0], task)
	})
	totalRates := map[any]float64{} // The requests per nanosecond that have each attribute.
	for _, row := range rows[0] {
		totalRates[row.Group[0]] += row.Values[0] / float64(windows.Baseline.End-windows.Baseline.Start)
	}
	var baseline []query.Row
	for _, row := range rows[0] {
		if active := (model.TimeRange{Start: windows.Baseline.Start, End: int64(row.Values[1])}); localize.IsDrained(row.Values[0], active, faultNanos) {
			calls, err := listCalls()
			if err != nil {
				return attribution.Contrast{}, err
			} else if !calls.HasLostSpans(row.Values[0], active, totalRates[row.Group[0]]) {
				continue
			}
		}
		baseline = append(baseline, query.Row{Group: row.Group, Values: row.Values[:1]})
	}
	return attribution.ContrastReceivers(candidate.Service, baseline, rows[1]), nil
}

// answeredCallsTask has other keys than sharedFaultTask, because its encoding is the key of its cached result.
type answeredCallsTask struct {
	Sample  sampleSelection       `cbor:"1,keyasint"`
	Request localize.TraceRequest `cbor:"22,keyasint"`
	Callee  string                `cbor:"23,keyasint"`
}

var answeredCallsRead = ownedRead[answeredCallsTask, localize.AnsweredCalls]{"investigate.answered_calls.1", reader.listAnsweredCalls}

func (r reader) listAnsweredCalls(ctx context.Context, task answeredCallsTask) (cbor.RawMessage, error) {
	return r.reduceSample(ctx, task.Sample, task, func(sample *callgraph.Sample) any {
		return task.Request.ListAnsweredCalls(sample)[task.Callee]
	})
}

// contrastSpans compares the spans of the origin of candidate, in a sample of the spans of services.
func (a *contrastStage) contrastSpans(
	ctx context.Context, candidate *localize.Candidate, services []string, sizeFactor float64,
) (attribution.Contrast, error) {
	symptom := candidate.GetSymptom()
	rate := a.scope.SumRates(model.Traces, slices.Compact(slices.Sorted(slices.Values(services)))...)
	const neededBadCount, minSpanCount = 80, 1000
	spanCount := sizeFactor * min(max(minSpanCount, rate*neededBadCount/symptom.BadRate), contrastSampleSize)
	seconds := spanCount / rate
	if len(services) == 1 && candidate.FindHost() != "" {
		const hostWindowFactor = 4 // A longer window has more of the host's spans, and no more of the others.
		spanCount *= hostWindowFactor
	}
	windows := a.scope.SelectSampleWindows(symptom, rate, spanCount, services...)
	// A few bad spans need all of their time, although other investigations then cannot share the sample.
	if times := a.scope.Timeline.GetTimes(symptom.Cells); sizeFactor > 1 &&
		symptom.BadRate*float64((windows.Current.End-windows.Current.Start)/second) < neededBadCount/4 {
		times.End = min(times.End, times.Start+int64(min(seconds, float64(hour/second)))*second)
		windows.Current = windows.Current.Union(times)
	}
	task := contrastTask{
		selectSample(services, windows, [2]float64{seconds, seconds}), localize.DescribeFault(candidate.CallPaths),
	}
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

// contrastGroups counts the records of symptom by attribute. The attributes of a log record follow from its template,
// so only those of its resource are compared.
func (a *contrastStage) contrastGroups(ctx context.Context, symptom *detect.Symptom) (attribution.Contrast, error) {
	request := query.Request{
		Signal: symptom.Signal, Filter: report.ListPopulationFilters(symptom.Service, nil),
		GroupBy: []string{"resource.*"},
		Aggregates: []query.Aggregate{
			{Op: query.OpCount, Filter: report.FilterRecords(symptom)}, {Op: query.OpCount},
		},
		Limit: query.MaxLimit,
	}
	if symptom.Kind == detect.Named {
		request.Filter = report.FilterPopulation(symptom)
		request.GroupBy = append(request.GroupBy, "attr.*")
	}
	rate := a.scope.SumRates(symptom.Signal, symptom.Service)
	windows := a.scope.SelectSampleWindows(symptom, rate, contrastSampleSize, symptom.Service)
	versionRequest := request
	versionRequest.GroupBy = []string{"version"}
	rows, err := a.queryOwner(ctx, symptom.Service,
		setTimes(request, windows.Baseline), setTimes(request, windows.Current),
		setTimes(versionRequest, windows.Baseline), setTimes(versionRequest, windows.Current))
	if err != nil {
		return attribution.Contrast{}, err
	}
	contrast := attribution.ContrastGroups(symptom.Service, rows[0], rows[1], request.Aggregates[0].Filter)
	contrast.Service, contrast.VersionCounts = symptom.Service, attribution.CountVersions(rows[2], rows[3])
	return contrast, nil
}

// countRepeatingVersions compares the calls per request of each version of the service of callPath.
func (a *contrastStage) countRepeatingVersions(
	ctx context.Context, symptom *detect.Symptom, callPath *localize.CallPath,
) (map[string]attribution.Counts, error) {
	request := report.BuildCallRatioRequest(a.scope, callPath.Service, callPath.Example)
	request.GroupBy = []string{"version"}
	rate := a.scope.SumRates(model.Traces, callPath.Service)
	windows := a.scope.SelectSampleWindows(symptom, rate, contrastSampleSize, callPath.Service)
	rows, err := a.queryOwner(ctx, callPath.Service, setTimes(request, windows.Baseline),
		setTimes(request, windows.Current))
	if err != nil {
		return nil, err
	}
	return attribution.CountRepeatingVersions(rows[0], rows[1]), nil
}
