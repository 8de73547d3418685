package report

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/callgraph"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// spanSelection is the requests or calls of a service.
type spanSelection struct {
	service, name string
	isOutbound    bool
	peer          summary.Peer
	example       *callgraph.Span // Optional. It tells the span kind and the attribute key of the peer.
	isInternal    bool            // As in detect.Symptom.
	field         string          // If set, it instead selects the spans of any kind that have this field.
}

func (s spanSelection) String() string {
	text := s.service + " requests"
	if s.isOutbound {
		text = s.service + " calls"
	} else if s.field != "" {
		text = s.service + " spans"
	}
	if s.peer.Name != "" {
		text += " to " + s.peer.Name
	} else if s.example != nil && s.example.Host != "" {
		text += " to " + s.example.Host
	}
	if s.name != "" {
		text += " (" + s.name + ")"
	}
	return text
}

// FilterRequests selects the spans of the requests that service handles.
func FilterRequests(scope *localize.Scope, service string) []query.Filter {
	return selectRequests(scope, service).listFilters()
}

func selectRequests(scope *localize.Scope, service string) spanSelection {
	findings := scope.Services[service]
	return spanSelection{service: service, isInternal: findings != nil && findings.HasInternalRequests}
}

// filterKinds selects the spans of the service of s that have its kinds.
func (s spanSelection) filterKinds() []query.Filter {
	kinds := []string{"server", "consumer", "unspecified"}
	if s.isOutbound {
		kinds = []string{"client", "producer", "unspecified"}
	} else if s.isInternal {
		kinds = []string{"internal"}
	}
	if s.example != nil && uint64(s.example.Kind) < uint64(len(semconv.SpanKindNames)) {
		kinds = []string{semconv.SpanKindNames[s.example.Kind]}
	}
	return []query.Filter{FilterEqual("service", s.service), {Field: "kind", Op: query.OpIn, Value: kinds}}
}

func (s spanSelection) listFilters() []query.Filter {
	if s.field != "" {
		return []query.Filter{FilterEqual("service", s.service), {Field: s.field, Op: query.OpExists}}
	}
	filters := s.filterKinds()
	if s.isInternal && !s.isOutbound && s.example == nil {
		filters = append(filters, query.Filter{Field: "parent_span_id", Op: query.OpExists, Value: false})
	}
	if mask := regexp.QuoteMeta(summary.NameMask); strings.Contains(s.name, summary.NameMask) {
		pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(strings.ToValidUTF8(s.name, "")), mask, ".+") + "$"
		filters = append(filters, query.Filter{Field: "name", Op: query.OpRegex, Value: pattern})
	} else if s.name != "" {
		filters = append(filters, FilterEqual("name", s.name))
	}
	if s.example != nil && s.peer.Name != "" {
		if key, _ := s.example.FindField(s.peer.Field); key != "" {
			filters = append(filters, FilterEqual("attr."+key, s.peer.Name))
		}
	} else if s.example != nil && s.example.Host != "" {
		if key, host := s.example.FindHost(); key != "" {
			pattern := "^([^/]*//)?([^/]*@)?" + regexp.QuoteMeta(strings.ToValidUTF8(host, "")) + "([:/?#]|$)"
			filters = append(filters, query.Filter{Field: "attr." + key, Op: query.OpRegex, Value: pattern})
		}
	}
	return filters
}

// listPeerFields returns the fields that can hold the peer of s, if no example tells listFilters which one does.
func (s spanSelection) listPeerFields() (fields []string) {
	if s.example == nil && s.peer.Name != "" {
		for _, key := range semconv.SpanKeys[s.peer.Field] {
			fields = append(fields, "attr."+key)
		}
	}
	return fields
}

// selectPeerRows returns q without the rows of other peers. The last group fields of q are listPeerFields.
func (s spanSelection) selectPeerRows(q *Query) *Query {
	selected, fieldCount := *q, len(s.listPeerFields())
	selected.Rows = slices.DeleteFunc(slices.Clone(q.Rows), func(row query.Row) bool {
		return fieldCount > 0 && !slices.Contains(row.Group[len(row.Group)-fieldCount:], any(s.peer.Name))
	})
	return &selected
}

// listStatusFields returns the fields that decide the outcome: the status, the HTTP status and the gRPC code.
func listStatusFields() []string {
	fields := []string{"status"}
	for _, field := range [...]semconv.SpanField{semconv.FieldHTTPStatus, semconv.FieldRPCStatus} {
		for _, key := range semconv.SpanKeys[field] {
			fields = append(fields, "attr."+key)
		}
	}
	return fields
}

func getRowOutcome(fields []string, row query.Row) semconv.Outcome {
	if fields[0] == kernel.FieldOutcome {
		return semconv.Outcome(slices.Index(semconv.OutcomeNames, fmt.Sprint(row.Group[0])))
	}
	var status, httpStatus, grpcCode int64
	for index, value := range row.Group[:len(fields)] {
		switch text, key := fmt.Sprint(value), strings.TrimPrefix(fields[index], "attr."); {
		case index == 0:
			status, _ = semconv.ParseStatusCode(text)
		case slices.Contains(semconv.SpanKeys[semconv.FieldHTTPStatus], key):
			httpStatus = cmp.Or(httpStatus, semconv.ParseHTTPStatus([]byte(text)))
		default:
			grpcCode = cmp.Or(grpcCode, semconv.ParseGRPCCode([]byte(text)))
		}
	}
	return semconv.GetOutcome(status, httpStatus, grpcCode)
}

// recordGroup is the records on one side of a separator.
type recordGroup struct {
	suffix  string
	filters []query.Filter
}

// listGroups returns the affected records and the others or, if a query cannot select those, all records.
func listGroups(separator *attribution.Separator) []recordGroup {
	if separator == nil || separator.IsIndirect {
		return []recordGroup{{}}
	}
	field, others := separator.GetField(), recordGroup{suffix: " with any other " + separator.Name}
	for _, value := range separator.Values {
		others.filters = append(others.filters, query.Filter{Field: field, Op: query.OpNotEqual, Value: value})
	}
	affectedFilters := []query.Filter{{Field: field, Op: query.OpIn, Value: separator.Values}}
	return []recordGroup{{" with " + formatSeparator(separator), affectedFilters}, others}
}

func describeGroups(groups []recordGroup) string {
	if len(groups) == 1 {
		return ""
	}
	return groups[0].suffix + ", and then" + groups[1].suffix
}

func sumColumn(q *Query, column int) (total float64) {
	for _, row := range q.Rows {
		total += row.Values[column]
	}
	return total
}

// computeMean returns the mean of all records of q, whose rows each have a count and a mean. It is NaN without records.
func computeMean(q *Query, countColumn, meanColumn int) float64 {
	var total float64
	for _, row := range q.Rows {
		if row.Values[countColumn] > 0 {
			total += row.Values[countColumn] * row.Values[meanColumn]
		}
	}
	return total / sumColumn(q, countColumn)
}

// describeSpanFigure returns the start of the name of the figure of a symptom of spans, its unit, and the outcome whose
// share it is, or else semconv.OutcomeOK.
func describeSpanFigure(kind detect.Kind) (name, unit string, outcome semconv.Outcome) {
	switch kind {
	case detect.Failures:
		return "share of failed ", detect.UnitRatio, semconv.OutcomeFailed
	case detect.Rejections:
		return "share of rejected ", detect.UnitRatio, semconv.OutcomeRejected
	case detect.Latency:
		return "mean duration of ", detect.UnitMillis, semconv.OutcomeOK
	default:
		return "rate of ", detect.UnitPerSecond, semconv.OutcomeOK
	}
}

// planSpans returns one measurement for each of listGroups(separator).
func (p *CausePlan) planSpans(
	spans spanSelection, kind detect.Kind, windows callgraph.Windows, separator *attribution.Separator,
) (measurements []measurement) {
	request, groups := query.Request{Signal: model.Traces, Filter: spans.listFilters()}, listGroups(separator)
	isWeighted, subject := (kind == detect.Failures || kind == detect.Rejections) && p.hasSamplingWeights(), "Count"
	if p.Projection != nil && len(groups) == 1 && !isWeighted && spans.isInRollups() {
		return []measurement{p.planRolledUpSpans(spans, kind, windows)}
	}
	for _, group := range groups {
		count := query.Aggregate{Op: query.OpCount, Filter: group.filters}
		if isWeighted { // A sampler can prefer failures.
			count, subject = sumWeights(group.filters), "Sampling weight"
		}
		request.Aggregates = append(request.Aggregates, count,
			query.Aggregate{Op: query.OpAvg, Field: "duration_ns", Filter: group.filters})
	}
	name, unit, outcome := describeSpanFigure(kind)
	var statusFields []string
	if outcome != semconv.OutcomeOK {
		statusFields = listStatusFields()
	}
	request.GroupBy = slices.Concat(statusFields, spans.listPeerFields())
	comparedMeasurement := p.addComparison(subject+" and mean duration of "+spans.String()+describeGroups(groups),
		windows, request)
	for index, group := range groups {
		comparedMeasurement.figure.Name, comparedMeasurement.figure.Unit = name+spans.String()+group.suffix, unit
		comparedMeasurement.computeLevel = func(q *Query) float64 {
			switch q = spans.selectPeerRows(q); unit {
			case detect.UnitMillis:
				return computeMean(q, 2*index, 2*index+1) / float64(time.Millisecond)
			case detect.UnitPerSecond:
				return sumColumn(q, 2*index) / q.getSeconds()
			}
			var badCount float64
			for _, row := range q.Rows {
				if getRowOutcome(statusFields, row) == outcome {
					badCount += row.Values[2*index]
				}
			}
			return badCount / sumColumn(q, 2*index)
		}
		measurements = append(measurements, comparedMeasurement)
	}
	return measurements
}

// BuildCallRatioRequest counts the calls of service that are like example, or all if that is nil, and its requests.
func BuildCallRatioRequest(scope *localize.Scope, service string, example *callgraph.Span) query.Request {
	requests, calls := FilterRequests(scope, service), spanSelection{service: service, isOutbound: true}
	if example != nil {
		calls.name, calls.peer, calls.example = example.Name, example.Peer, example
	}
	return query.Request{
		Signal: model.Traces, Filter: requests[:1],
		Aggregates: []query.Aggregate{
			{Op: query.OpCount, Filter: calls.listFilters()[1:]}, {Op: query.OpCount, Filter: requests[1:]},
		},
	}
}

// planCallRatio measures the number of calls for each request of their service.
func (p *CausePlan) planCallRatio(calls spanSelection, windows callgraph.Windows) measurement {
	request := BuildCallRatioRequest(p.scope, calls.service, nil)
	request.GroupBy, calls.name = calls.listPeerFields(), ""
	comparedMeasurement := p.addComparison("Count of the calls and of the requests of "+calls.service, windows, request)
	comparedMeasurement.figure.Name, comparedMeasurement.figure.Unit = "number of "+calls.String(), detect.UnitPerRequest
	comparedMeasurement.computeLevel = func(q *Query) float64 {
		return sumColumn(calls.selectPeerRows(q), 0) / sumColumn(q, 1)
	}
	return comparedMeasurement
}

// addSpanQuery adds a query for spans, which are sorted by end time.
func (p *CausePlan) addSpanQuery(text string, spans ...*callgraph.Span) *Query {
	var services, traceIDs, spanIDs []string
	var times model.TimeRange
	for _, span := range spans {
		services, traceIDs = append(services, span.Service), append(traceIDs, span.GetTraceID())
		spanIDs = append(spanIDs, fmt.Sprintf("%016x", uint64(span.GetReference().SpanID)))
		times = times.Union(model.TimeRange{Start: span.EndNanos, End: span.EndNanos + 1})
	}
	request := query.Request{Signal: model.Traces, Limit: exampleCount}
	request.Filter = []query.Filter{{Field: "service", Op: query.OpIn, Value: services}}
	if !slices.Contains(traceIDs, "") {
		request.Filter = append(request.Filter, query.Filter{Field: "trace_id", Op: query.OpIn, Value: traceIDs},
			query.Filter{Field: "span_id", Op: query.OpIn, Value: spanIDs})
	}
	return p.addQuery(text, times, request)
}

func (p *CausePlan) planQueueDelay(service string) measurement {
	const subject = "The producer and the consumer of a message with the median delay"
	deliveries, queries := p.scope.Deliveries[service], map[*Query]localize.Delivery{}
	addDelivery := func(text string, delivery localize.Delivery) *Query {
		addedQuery := p.addSpanQuery(subject+text, delivery.Producer, delivery.Consumer)
		queries[addedQuery] = delivery
		return addedQuery
	}
	p.example = cmp.Or(p.example, deliveries[1].Consumer)
	return measurement{
		figure: Figure{
			Signal: convertSignal(model.Traces), Name: "queue delay of messages to " + service, Unit: detect.UnitMillis,
		},
		current:      addDelivery(", during the anomaly.", deliveries[1]),
		baseline:     addDelivery(", in the baseline.", deliveries[0]),
		computeLevel: func(q *Query) float64 { return float64(queries[q].GetDelay()) / float64(time.Millisecond) },
	}
}
