package investigate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/explain"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// maxLoadIncidents limits the incidents whose load is followed to its source.
const maxLoadIncidents = 8

// loadStage follows the load of one incident to its source. It reads rows of at most three services.
type loadStage struct {
	flowTracer
	incident *explain.Incident
}

// findLoads sets the Contrast.Load of the first incidents.
func (a *screenStage) findLoads(ctx context.Context, incidents []*explain.Incident) error {
	count := min(len(incidents), maxLoadIncidents)
	return admission.ForEach(ctx, count, readConcurrency, func(ctx context.Context, index int) (err error) {
		incidents[index].Contrast.Load, err = a.findLoad(ctx, incidents[index])
		return err
	})
}

// findLoad returns the additional work that reaches a component of incident, or nil. Retries are the last choice.
func (a *screenStage) findLoad(ctx context.Context, incident *explain.Incident) (best *attribution.Load, err error) {
	symptom := incident.GetSymptom()
	if symptom.Cells.First == 0 || !incident.CanBeLoad() {
		return nil, nil
	}
	s := &loadStage{flowTracer{a, symptom, map[string][]*detect.Flow{}}, incident}
	for _, component := range s.listComponents() {
		load, err := s.findAddedRequests(ctx, component)
		if err != nil || load != nil && !load.IsRetries() {
			return load, err
		}
		best = cmp.Or(best, load)
	}
	// More work for each request reaches all instances, and shows only in rows.
	if !incident.IsSlow(a.scope) || incident.IsProvisional() || !incident.IsExhausted(a.scope) &&
		slices.ContainsFunc(incident.Contrast.Separators, func(s *attribution.Separator) bool { return s.IsResource }) {
		return best, nil
	}
	// Both searches usually find nothing, so neither waits for the other.
	cacheLoad, senderLoad := &attribution.Load{Service: incident.Service}, &attribution.Load{Service: incident.Service}
	err = admission.CallAll(ctx, func(ctx context.Context) (err error) {
		cacheLoad.Cache, err = s.findCacheLoss(ctx, cacheLoad)
		return err
	}, func(ctx context.Context) error { return s.findLargerRequests(ctx, senderLoad) })
	switch {
	case cacheLoad.Cache != nil:
		return cacheLoad, err
	case senderLoad.Sender != nil:
		return senderLoad, err
	}
	return best, err
}

// findAddedRequests returns the load of the flows to component, or nil if none has risen.
func (s *loadStage) findAddedRequests(ctx context.Context, component string) (*attribution.Load, error) {
	var degradedNames []string
	for _, link := range s.incident.Links {
		if link.Service == component && link.IsTraceable() && link.Name != "" && !slices.Contains(degradedNames, link.Name) {
			degradedNames = append(degradedNames, link.Name)
		}
	}
	if degradedNames == nil && len(s.incident.CallPaths) > 0 {
		degradedNames = []string{s.incident.CallPaths[0].Example.Name}
	}
	flows, growth, err := s.traceFlows(ctx, component, degradedNames)
	if err != nil || len(flows) == 0 {
		return nil, err
	}
	load := &attribution.Load{Service: flows[0].Service, Flows: flows, Growth: growth}
	if flows[0].IsOutbound {
		load.Cache, err = s.findCacheLoss(ctx, load)
		err = cmp.Or(err, s.compareCallRatios(ctx, load))
	} else {
		load.Sender, err = s.findSender(ctx, flows)
	}
	return load, err
}

// compareCallRatios sets load.VersionCounts.
func (s *loadStage) compareCallRatios(ctx context.Context, load *attribution.Load) error {
	service := s.scope.Services[load.Service]
	if service == nil || len(service.Rollouts) == 0 {
		return nil
	}
	request := report.BuildFlowRatioRequest(s.scope, load.Flows[0])
	request.GroupBy = []string{"version"}
	windows := s.scope.SelectSampleWindows(&load.Flows[0].Symptom, service.Rates[model.Traces], contrastSampleSize, load.Service)
	rows, err := s.queryOwner(ctx, load.Service, setTimes(request, windows.Baseline), setTimes(request, windows.Current))
	if err == nil {
		load.VersionCounts = attribution.CountRepeatingVersions(rows[0], rows[1])
	}
	return err
}

// listComponents returns what can be saturated: the callee whose calls the location repeats, or else the datastores for
// whose connections it waits, and the location.
func (s *loadStage) listComponents() []string {
	if paths := s.incident.CallPaths; len(paths) > 0 && paths[0].Type == localize.OriginRepeats && paths[0].Peer != "" {
		return []string{paths[0].Peer}
	} else if s.incident.WaitsForPool(s.scope) {
		return append(s.listDatastores(s.incident.Service), s.incident.Service)
	}
	return []string{s.incident.Service}
}

// listDatastores returns the first few databases and caches that service calls.
func (s *loadStage) listDatastores(service string) (names []string) {
	const maxCount = 8
	for _, peer := range cmp.Or(s.scope.Services[service], &detect.Findings{}).Peers {
		if peer.Kind == semconv.PeerDatabase && peer.Name != "" && !slices.Contains(names, peer.Name) &&
			len(names) < maxCount {
			names = append(names, peer.Name)
		}
	}
	return names
}

// findSender breaks down the added requests where they enter, and else further down: by spans, and then by logs.
// A value that has always been frequent, such as a platform, counts only if no rarer one is found.
func (s *loadStage) findSender(ctx context.Context, flows []*detect.Flow) (best *attribution.RecordGroup, _ error) {
	flows = slices.DeleteFunc(slices.Clone(flows), func(flow *detect.Flow) bool { return flow.IsOutbound })
	if flows[0].UsualRate == 0 || flows[0].CanBeRetries && len(s.scope.Graph.ListCallers(flows[0].Service)) > 0 {
		return nil, nil // A new service is itself the sender, and retries have the values of the requests that fail.
	} else if len(flows) > 3 {
		flows = append(flows[:2], flows[len(flows)-1])
	}
	for _, signal := range [...]model.Signal{model.Traces, model.Logs} {
		for _, flow := range flows {
			rate := s.scope.SumRates(signal, flow.Service)
			group := &attribution.RecordGroup{
				Service: flow.Service, Signal: signal, Filters: []query.Filter{report.FilterEqual("service", flow.Service)},
			}
			if signal == model.Traces && flow.Signal == model.Traces {
				group.Filters, rate = report.FilterFlow(flow), min(flow.Current, cmp.Or(rate, flow.Current))
			}
			if rate == 0 {
				continue
			}
			group.Windows = report.SelectLoadWindows(s.scope, s.symptom, &flow.Symptom, rate, breakdownSampleSize)
			result, err := s.breakDown(ctx, group, rate, breakdownTask{Question: questionSender})
			if err != nil || result.IsRare {
				return group, err
			} else if group.Segment != nil {
				best = cmp.Or(best, group)
			}
		}
	}
	return best, nil
}

// breakDownSpans runs task on the spans of service that filters select. Most tasks find nothing, so it first reads the
// windows that all requests share, and only for a segment or a size those that the result can cite.
func (s *loadStage) breakDownSpans(
	ctx context.Context, service string, filters []query.Filter, task breakdownTask,
) (*attribution.RecordGroup, breakdownResult, error) {
	rate := s.scope.SumRates(model.Traces, service)
	group := &attribution.RecordGroup{Service: service, Signal: model.Traces, Filters: filters}
	if rate == 0 {
		return group, breakdownResult{}, nil
	}
	first := s.symptom // Failures can follow long after a queue has begun to grow.
	for _, link := range s.incident.Links {
		if link.IsTraceable() && link.HasOnset && !link.IsProvisional && link.Cells.First < first.Cells.First {
			first = link.Symptom
		}
	}
	citedWindows := report.SelectLoadWindows(s.scope, s.symptom, first, rate, breakdownSampleSize)
	group.Windows = citedWindows
	if baseline := s.scope.SelectSampleWindows(s.symptom, rate, breakdownSampleSize).Baseline; baseline.End <= s.scope.GetOnset(first).Start &&
		!s.scope.Timeline.IsOpen {
		group.Windows.Baseline = baseline
	}
	result, err := s.breakDown(ctx, group, rate, task)
	if hasAnswer := result.Segment != nil || result.Name != "" && task.Question != questionCache; hasAnswer && group.Windows != citedWindows {
		group.Windows = citedWindows
		result, err = s.breakDown(ctx, group, rate, task)
	}
	return group, result, err
}

// findLargerRequests searches the requests of the service that shows the fault, and then those of the entry.
func (s *loadStage) findLargerRequests(ctx context.Context, load *attribution.Load) error {
	observer := s.symptom.Service
	if len(s.incident.CallPaths) > 0 {
		observer = s.incident.CallPaths[0].Service
	}
	services := []string{observer}
	for _, caller := range s.scope.Graph.ListUpstream(observer)[1:] {
		if len(services) == 1 && len(s.scope.Graph.ListCallers(caller)) == 0 {
			services = append(services, caller)
		}
	}
	question := questionSize
	if s.incident.IsExhausted(s.scope) {
		question = questionWork
	}
	groups, results := make([]*attribution.RecordGroup, len(services)), make([]breakdownResult, len(services))
	err := admission.ForEach(ctx, len(services), len(services), func(ctx context.Context, index int) (err error) {
		filters := report.FilterRequests(s.scope, services[index])
		groups[index], results[index], err = s.breakDownSpans(ctx, services[index], filters, breakdownTask{Question: question})
		return err
	})
	for index, result := range results {
		if result.Name != "" && (load.Sender == nil || load.Sender.Segment == nil && groups[index].Segment != nil) {
			load.Service, load.Sender, load.SizeField = services[index], groups[index], result.Name
		}
	}
	return err
}

// findCacheLoss returns the first sign that load.Service misses its cache, or nil.
func (s *loadStage) findCacheLoss(ctx context.Context, load *attribution.Load) (_ *attribution.CacheLoss, err error) {
	service := s.scope.Services[load.Service]
	if service == nil || len(load.Flows) == 0 && !s.incident.IsExhausted(s.scope) {
		return nil, nil
	}
	peers, failures := s.listDatastores(load.Service), map[string]*detect.Symptom{}
	for index, calls := range service.Symptoms {
		if len(load.Flows) > 0 && calls.Peer != load.Flows[0].Peer && slices.Contains(peers, calls.Peer) &&
			calls.Kind == detect.Failures && localize.Coincide(&calls, s.symptom) {
			failures[calls.Peer] = cmp.Or(failures[calls.Peer], &service.Symptoms[index])
		}
	}
	if len(failures) > 0 {
		peers = slices.Sorted(maps.Keys(failures))
	}
	group, result, err := s.breakDownSpans(ctx, load.Service, []query.Filter{report.FilterEqual("service", load.Service)},
		breakdownTask{Question: questionCache, Peers: peers})
	if err != nil || result.Name == s.incident.Service {
		return nil, err
	}
	loss := &attribution.CacheLoss{Name: result.Name, Failures: failures[result.Name]}
	if loss.Failures != nil {
		return loss, nil
	}
	if group.Segment != nil {
		loss.Spans = group
		return loss, nil
	}
	if loss.Metric, err = s.findMissMetric(ctx, load, loss.Name); loss.Metric == nil {
		return nil, err
	}
	return loss, err
}

// findMissMetric returns a metric of the source of load, or of its cache, by which the misses have at least doubled.
func (s *loadStage) findMissMetric(ctx context.Context, load *attribution.Load, cache string) (*detect.Symptom, error) {
	const minShare = 0.25 // Of the added calls, or else of the requests, that added misses must account for.
	services, addedRate := []string{load.Service}, s.getRequests(load.Service).UsualRate
	if len(load.Flows) > 0 {
		addedRate = load.Flows[0].GetAddedRate()
		for _, name := range append([]string{cmp.Or(strings.Split(cache, ".")[0], "cache")}, semconv.CacheProducts...) {
			services = append(services, name, name+"-exporter")
		}
	}
	times := s.scope.SelectWindows(s.symptom, 1, 120).Current
	symptoms, err := s.discoverMetrics(ctx, services, missPattern, times, selectMisses)
	err = cmp.Or(err, admission.ForEach(ctx, len(symptoms), len(symptoms), func(ctx context.Context, index int) error {
		return s.measureMetric(ctx, symptoms[index])
	}))
	if err != nil {
		return nil, err
	}
	for _, metric := range symptoms {
		if metric.Measure == detect.MeasureRate && metric.Current > 2*metric.Baseline &&
			metric.Current-metric.Baseline >= minShare*cmp.Or(addedRate, 1) ||
			hitRatioPattern.MatchString(metric.Name) && metric.Current < (1-minShare)*metric.Baseline {
			return metric, nil
		}
	}
	return nil, nil
}

var metricLevelRead = newQueryReduction("investigate.metric_level.1", func(metric report.MetricQuery, _ model.TimeRange, rows []query.Row) float64 {
	level, _ := metric.ComputeLevel(rows)
	return level
})

// measureMetric gives a result of discoverMetrics the cells of s.symptom, and its levels in those.
func (s *loadStage) measureMetric(ctx context.Context, metric *detect.Symptom) error {
	metric.Kind = detect.Usage
	series := *metric // Unlike a Shift, it is the same in all requests.
	metric.Shift, metric.Onset = s.symptom.Shift, s.symptom.Onset
	queries, levels := report.PlanMetricQueries(s.scope, metric), [...]*float64{&metric.Baseline, &metric.Current}
	return admission.ForEach(ctx, len(queries), len(queries), func(ctx context.Context, window int) (err error) {
		metricQuery := report.MetricQuery{Symptom: &series, Times: queries[window].Times}
		*levels[window], err = metricLevelRead.reduceOnOwner(ctx, s.reader, series.Service, metricQuery.BuildRequest(), metricQuery)
		return err
	})
}
