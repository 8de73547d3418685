package investigate

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/changepoint"
	"github.com/epochstore/epochstore/internal/investigate/component"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// signReader reads what has changed in the telemetry of components at one onset.
type signReader struct {
	reader
	senderList
	onset model.TimeRange
	// messageWindows starts before the onset, which follows its trigger. metricWindows omits that time.
	messageWindows, metricWindows callgraph.Windows
}

// newSignReader returns nil if no time before the onset of symptom is known.
func (r reader) newSignReader(ctx context.Context, scope *localize.Scope, symptom *detect.Symptom) (*signReader, error) {
	s := newSignWindows(r, scope, symptom)
	if s == nil {
		return nil, nil
	}
	return s, s.loadSenders(ctx)
}

func (s *signReader) loadSenders(ctx context.Context) (err error) {
	s.senderList, err = s.listSenders(ctx, s.metricWindows.Current.Start)
	return err
}

// newSignWindows is newSignReader without the senders.
func newSignWindows(r reader, scope *localize.Scope, symptom *detect.Symptom) *signReader {
	const historyNanos, leadNanos, durationNanos = 30 * minute, 3 * minute, 5 * minute
	s, baseline := &signReader{reader: r, onset: scope.GetOnset(symptom)}, scope.GetBaselineTimes(symptom)
	onset := model.FloorTime(s.onset.Start, summary.BucketNanos)
	start := model.FloorTime(max(scope.Services[symptom.Service].Extent.Start, onset-historyNanos), minute)
	lead := model.FloorTime(min(leadNanos, (onset-start)/3), summary.BucketNanos)
	// The records of an earlier wide fault are no signs of this one.
	if earlier := scope.Timeline.SkipMaskedCells(changepoint.Interval{End: symptom.Cells.First}); earlier.First > 0 {
		lead = min(lead, max(onset-scope.Timeline.Cells[earlier.First].Start, summary.BucketNanos))
	}
	end := localize.RoundEnd(model.TimeRange{
		Start: onset, End: min(onset+durationNanos, scope.Timeline.GetTimes(scope.Timeline.GetCurrent()).End),
	}).End
	if baseline.IsEmpty() || lead <= 0 || end <= onset {
		return nil
	}
	s.onset = s.onset.Union(scope.Timeline.GetTimes(symptom.OnsetCells))
	history := localize.RoundEnd(model.TimeRange{Start: start, End: onset - lead})
	s.messageWindows = callgraph.Windows{Baseline: history, Current: model.TimeRange{Start: history.End, End: end}}
	// Against expired records, every message would be rare.
	s.messageWindows.Baseline.Start = min(max(history.Start, ceilTime(r.snapshot.RetainedFrom[model.Logs], minute)), history.End)
	history.Start = max(start, history.End-historyNanos/2)
	s.metricWindows = callgraph.Windows{Baseline: history, Current: model.TimeRange{Start: onset, End: end}}
	return s
}

// recordSource is the records of some services that one filter selects.
type recordSource struct {
	services []string
	filter   query.Filter
}

func (s recordSource) listFilters() []query.Filter {
	return []query.Filter{report.FilterIn("service", s.services), s.filter}
}

// findSources returns the records of signal that describe c. In services with too many records to search all
// attributes, it searches only for the service's name, or for the host of a machine's metrics.
func (s *signReader) findSources(ctx context.Context, c component.Component, signal model.Signal) (sources []recordSource, _ error) {
	small, large := divideSenders(slices.DeleteFunc(slices.Clone(s.Senders), func(other sender) bool {
		return other.isTraced() && (!c.IsMachine || c.IsGroup || signal != model.Metrics)
	}), signal)
	name := regexp.QuoteMeta(strings.ToValidUTF8(c.Name, ""))
	large = slices.DeleteFunc(large, func(service string) bool { return !slices.Contains(semconv.HostServices, service) })
	if len(large) > 0 && c.IsMachine && !c.IsGroup && signal == model.Metrics {
		// The instance of a Prometheus target has a port, and can have a domain.
		sources = append(sources, recordSource{large, query.Filter{
			Field: "host", Op: query.OpRegex, Value: "^" + name + `(\.[a-zA-Z][^:]*)?(:\d+)?$`,
		}})
	}
	if !slices.Contains(small, c.Name) && signal == model.Logs && s.isService(c.Name) {
		sources = append(sources, selectService(c.Name)) // The rollups count its templates.
	}
	if len(small) == 0 {
		return sources, nil
	}
	rows, err := s.queryOwner(ctx, s.snapshot.Tenant, setTimes(query.Request{
		Signal: signal, Filter: []query.Filter{report.FilterIn("service", small)}, GroupBy: []string{"resource.*", "attr.*"},
		Aggregates: []query.Aggregate{{Op: query.OpCount}}, Limit: query.MaxLimit,
	}, s.messageWindows.Current))
	if err != nil {
		return nil, err
	}
	for _, filter := range c.ListFilters(rows[0]) {
		sources = append(sources, recordSource{small, filter})
	}
	if c.IsMachine && signal == model.Logs {
		sources = append(sources, recordSource{small, query.Filter{
			Field: "body", Op: query.OpRegex, Value: `(^|[^\w-])` + name + `($|[^\w-])`,
		}})
	}
	return sources, nil
}

func selectService(service string) recordSource {
	return recordSource{[]string{service}, report.FilterIn("service", []string{service})}
}

// readSigns finds the records of c, and returns what has changed in them.
func (s *signReader) readSigns(ctx context.Context, c component.Component) (*component.Signs, error) {
	signs := &component.Signs{Component: c, MessageWindows: s.messageWindows}
	return signs, admission.CallAll(ctx,
		func(ctx context.Context) error { return s.readMessages(ctx, signs) },
		func(ctx context.Context) error { return s.readMetrics(ctx, signs) })
}

// readMessages sets signs.Messages.
func (s *signReader) readMessages(ctx context.Context, signs *component.Signs) error {
	const maxServiceCount = 6
	sources, err := s.findSources(ctx, signs.Component, model.Logs)
	if err != nil {
		return err
	}
	messages := make([][]component.Message, len(sources))
	err = admission.ForEach(ctx, len(sources), readConcurrency, func(ctx context.Context, index int) error {
		rows, err := s.queryOwner(ctx, signs.Name, setTimes(query.Request{
			Signal: model.Logs, Filter: sources[index].listFilters(), GroupBy: []string{"service"},
			Aggregates: []query.Aggregate{{Op: query.OpCount}}, Limit: maxServiceCount,
		}, s.messageWindows.Current))
		if err != nil {
			return err
		}
		var services []string
		for _, row := range rows[0] {
			services = append(services, fmt.Sprint(row.Group[0]))
		}
		messages[index], err = s.readServiceMessages(ctx, services, sources[index].filter)
		return err
	})
	signs.Messages = component.SelectMessages(slices.Concat(messages...), s.onset)
	return err
}

// readServiceMessages returns the rare messages of services among the records that filters select.
func (s *signReader) readServiceMessages(ctx context.Context, services []string, filters ...query.Filter) ([]component.Message, error) {
	if s.messageWindows.Baseline.IsEmpty() {
		return nil, nil
	}
	messages := make([][]component.Message, len(services))
	err := admission.ForEach(ctx, len(services), readConcurrency, func(ctx context.Context, index int) error {
		rareMessages, err := s.findRareMessages(ctx, services[index], filters, s.messageWindows.Baseline, s.messageWindows.Current)
		for _, message := range rareMessages {
			messages[index] = append(messages[index], component.Message{RareMessage: message, Filters: filters})
		}
		return err
	})
	return slices.Concat(messages...), err
}

// readMetrics sets signs.Metrics and signs.BusyPod.
func (s *signReader) readMetrics(ctx context.Context, signs *component.Signs) error {
	sources, err := s.findSources(ctx, signs.Component, model.Metrics)
	if err != nil || len(sources) == 0 {
		return err
	}
	var requests []query.Request
	for _, source := range sources {
		requests = append(requests, component.BuildSeriesRequest(s.metricWindows, source.listFilters()...))
	}
	rows, err := s.queryOwner(ctx, signs.Name, requests...)
	isListed := map[string]bool{}
	series := component.ParseSeries(slices.DeleteFunc(slices.Concat(rows...), func(row query.Row) bool {
		isRepeated := isListed[string(row.JSON)]
		isListed[string(row.JSON)] = true
		return isRepeated
	}), s.metricWindows)
	if signs.IsMachine && !signs.IsGroup {
		signs.BusyPod = component.FindBusyPod(series)
	}
	isTraced := map[string]bool{}
	for _, other := range s.Senders {
		isTraced[other.Service] = other.isTraced()
	}
	signs.Metrics = signs.SelectChangedSeries(series, isTraced)
	return err
}
