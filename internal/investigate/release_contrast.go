package investigate

import (
	"cmp"
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// maxOnsetErrorNanos is by how much the onset of a fault that grows with a rollout can be estimated too late.
const maxOnsetErrorNanos = 5 * minute

var releaseRead = ownedRead[releaseTask, []attribution.ReleaseContrast]{"investigate.releases.1", reader.measureReleases}

type releaseTask struct {
	Contrast contrastTask                  `cbor:"1,keyasint"`
	Releases []attribution.ReleaseContrast `cbor:"2,keyasint"` // With only the service and the version.
}

func (r reader) measureReleases(ctx context.Context, task releaseTask) (cbor.RawMessage, error) {
	return r.reduceSample(ctx, task.Contrast.Sample, task, func(sample *callgraph.Sample) any {
		_, spans := task.Contrast.Fault.LabelSpans(sample)
		for index := range task.Releases {
			task.Releases[index].Measure(sample, spans)
		}
		return task.Releases
	})
}

// contrastReleases sets the Contrast.Releases of the first few traced incidents that no version separates yet.
func (a *detectionStage) contrastReleases(ctx context.Context, incidents []*explain.Incident) error {
	const maxIncidentCount = 4
	return admission.ForEach(ctx, min(len(incidents), maxIncidentCount), readConcurrency,
		func(ctx context.Context, index int) error {
			incident := incidents[index]
			if len(incident.CallPaths) == 0 || incident.IsProvisional() || incident.HasVersionSeparator() {
				return nil
			}
			services, err := a.listTraceServices(ctx, incident)
			if err != nil {
				return err
			}
			if incident.Contrast.Releases, err = a.findNearReleases(ctx, incident.GetSymptom(), services); err != nil {
				return err
			}
			return a.compareReleaseTraces(ctx, incident)
		})
}

// listTraceServices returns services through which the bad traces of incident can pass.
func (a *screenStage) listTraceServices(ctx context.Context, incident *explain.Incident) ([]string, error) {
	const maxServiceCount, maxDistance = 32, 3
	example, callers := incident.CallPaths[0].Example, a.scope.Graph.ListCallers(incident.CallPaths[0].Service)
	services := slices.Concat(a.scope.Graph.ListNeighbours(incident.Service, maxDistance)...)
	for _, caller := range callers {
		services = append(services, a.scope.Graph.ListCallees(caller)...)
	}
	services = services[:min(len(services), maxServiceCount)]
	// The scope lacks the callers of its root, and the graph the calls without a peer. One trace shows both, but its
	// search reads the spans of all services.
	var err error
	isSmall := a.isSmallTenant()
	if example.GetTraceID() != "" && (isSmall || len(callers) == 0 && example.GetProducer().SpanID != 0) {
		marginNanos := 2 * second
		if isSmall {
			marginNanos = minute
		}
		var rows [][]query.Row
		rows, err = a.queryOwner(ctx, incident.Service, setTimes(query.Request{
			Signal: model.Traces, GroupBy: []string{"service"}, Aggregates: []query.Aggregate{{Op: query.OpCount}},
			Filter: []query.Filter{report.FilterIn("trace_id", []string{example.GetTraceID(), example.GetProducer().TraceID})},
			Limit:  maxServiceCount,
		}, model.TimeRange{Start: example.EndNanos - marginNanos, End: example.EndNanos + marginNanos}))
		for _, row := range slices.Concat(rows...) {
			service, _ := row.Group[0].(string)
			services = append(services, service)
		}
	}
	slices.Sort(services)
	return slices.Compact(services), err
}

// findNearReleases returns the few rollouts of services that were in progress nearest to the onset of symptom.
func (a *detectionStage) findNearReleases(
	ctx context.Context, symptom *detect.Symptom, services []string,
) (releases []attribution.ReleaseContrast, err error) {
	const maxReleaseCount = 4
	var findings []*detect.Findings
	task := servicesTask{Layout: a.layout, Omitted: map[string]summary.Tables{}}
	for _, name := range services {
		if service := a.scope.Services[name]; service != nil && service.HasDetails {
			findings = append(findings, service)
		} else {
			task.Services, task.Omitted[name] = append(task.Services, name), optionalTables&^summary.Instances
		}
	}
	if len(task.Services) > 0 {
		others, err := a.readDetails(ctx, task)
		if findings = append(findings, others...); err != nil {
			return nil, err
		}
	}
	times := a.getReleaseWindow(symptom)
	for _, service := range findings {
		for _, rollout := range service.Rollouts {
			if rollout.HasOnset && rollout.Times.Start < times.End && max(rollout.Times.End, rollout.OthersEnd) > times.Start-maxOnsetErrorNanos {
				releases = append(releases, attribution.ReleaseContrast{Service: service.Service, Rollout: rollout})
			}
		}
	}
	getGap := func(release attribution.ReleaseContrast) int64 {
		gap := release.Rollout.Times.Start - a.scope.GetOnset(symptom).Start
		return max(gap, -gap)
	}
	slices.SortStableFunc(releases, func(left, right attribution.ReleaseContrast) int {
		return cmp.Or(cmp.Compare(getGap(left), getGap(right)), cmp.Compare(left.Service, right.Service))
	})
	return releases[:min(len(releases), maxReleaseCount)], nil
}

// getReleaseWindow returns the time around the onset of symptom, on whose later side enough requests are bad.
func (a *screenStage) getReleaseWindow(symptom *detect.Symptom) model.TimeRange {
	const neededBadCount, minSeconds, maxSeconds = 30, 60, 1200
	onset, margin := a.scope.GetOnset(symptom), int64(min(max(neededBadCount/symptom.BadRate, minSeconds), maxSeconds))*second
	times := summary.AlignTimes(model.TimeRange{Start: onset.Start - margin, End: onset.End + margin}, minute)
	times.End = min(times.End, localize.RoundEnd(model.TimeRange{Start: onset.Start, End: a.windows.current.End}).End)
	return times
}

// compareReleaseTraces measures the Contrast.Releases of incident.
func (a *screenStage) compareReleaseTraces(ctx context.Context, incident *explain.Incident) error {
	symptom, releases := incident.GetSymptom(), incident.Contrast.Releases
	if len(releases) == 0 {
		return nil
	}
	task, services := releaseTask{}, incident.CallPaths[0].ListServices()
	for _, release := range releases {
		services = append(services, release.Service)
		task.Releases = append(task.Releases, attribution.ReleaseContrast{
			Service: release.Service, Rollout: detect.Rollout{Version: release.Rollout.Version},
		})
	}
	var rate float64
	for _, service := range slices.Compact(slices.Sorted(slices.Values(services))) {
		rate += cmp.Or(a.scope.SumRates(model.Traces, service), a.scope.SumRates(model.Traces, services[0]))
	}
	windows := a.scope.SelectSampleWindows(symptom, rate, contrastSampleSize/4)
	windows.Current = a.getReleaseWindow(symptom)
	earliest := windows.Current.Start - maxOnsetErrorNanos
	for _, release := range releases {
		windows.Current.Start = min(windows.Current.Start,
			max(model.FloorTime(release.Rollout.Times.Start-minute/2, minute), earliest))
	}
	task.Contrast = contrastTask{
		Sample: selectSample(services, windows, [2]float64{contrastSampleSize / 4 / rate, traceSampleSize / rate}),
		Fault:  localize.DescribeFault(incident.CallPaths),
	}
	// The links of a message are stored with the attributes.
	task.Contrast.Sample[1].HasAttributes = cmp.Or(a.scope.Services[services[0]], &detect.Findings{}).IsConsumer
	results, err := releaseRead.runOnOwner(ctx, a.reader, services[0], task)
	for index, result := range results {
		result.Rollout = releases[index].Rollout
		releases[index] = result
	}
	return err
}
