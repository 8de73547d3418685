package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// FilterBadSpans selects about the spans at which the fault of callPath shows. It returns nil if no filter can.
func FilterBadSpans(callPath *localize.CallPath) []query.Filter {
	example := callPath.Example
	spans := spanSelection{service: callPath.Service, peer: example.Peer, example: example}
	if callPath.Kind == detect.Latency {
		spans.name = example.Name
		return append(spans.listFilters(),
			query.Filter{Field: "duration_ns", Op: query.OpGreaterOrEqual, Value: example.Duration / 3 * 2})
	}
	if example.Outcome == semconv.OutcomeOK {
		return nil
	}
	for _, field := range [...]semconv.SpanField{semconv.FieldHTTPStatus, semconv.FieldRPCStatus} {
		if key, value := example.FindField(field); key != "" && example.Outcome == semconv.OutcomeRejected {
			pattern := "^" + regexp.QuoteMeta(value) + "$"
			return append(spans.listFilters(), query.Filter{Field: "attr." + key, Op: query.OpRegex, Value: pattern})
		}
	}
	return append(spans.listFilters(), FilterEqual("status", "error"))
}

var changeNouns = map[semconv.ChangeKind]string{
	semconv.ChangeRelease: "release", semconv.ChangeFlag: "flag change",
	semconv.ChangeConfiguration: "configuration change", semconv.ChangeMigration: "migration",
	semconv.ChangeCredential: "credential change", semconv.ChangeScaling: "scaling",
	semconv.ChangeInfrastructure: "infrastructure change", semconv.ChangeJob: "job", semconv.ChangeRestart: "restart",
	semconv.ChangeKubernetes: "Kubernetes event", semconv.ChangeOther: "change", semconv.ChangeMessage: "rare log message",
}

// describeChange returns a noun phrase without an article, such as "configuration change 3fa9c1 of ledger".
func describeChange(change *changes.Change) string {
	text := strings.TrimSpace(changeNouns[change.Kind] + " " + change.ID)
	switch {
	case change.IsUntargeted && len(change.Services) > 0:
		return text + " in " + change.Records[0].Service
	case len(change.Services) > 0:
		return text + " of " + formatList(change.Services)
	case len(change.Hosts) > 0:
		return text + " of " + formatList(change.Hosts)
	default:
		return text
	}
}

func quoteRecords(records []changes.Record) string {
	var sentences []string
	for _, record := range records {
		source := record.Service + " logged"
		if record.Service == semconv.UnknownService || record.Service == semconv.ChangeService {
			source = "The record says"
		}
		sentences = append(sentences, source+` "`+record.Text+`".`)
	}
	return joinSentences(sentences...)
}

// ConvertChange returns change as a message of the HTTP API.
func ConvertChange(change *changes.Change, snapshotID string) (client.Change, error) {
	const maxHostCount = 8
	converted := client.Change{
		Time: model.Time(change.Times.Start).UTC(), End: model.Time(change.Times.End - 1).UTC(),
		Kind: string(change.Kind), ID: change.ID, Services: append([]string{}, change.Services...),
		Hosts: append([]string{}, change.Hosts[:min(len(change.Hosts), maxHostCount)]...), HostCount: len(change.Hosts),
		Summary: toSentence(describeChange(change)), Records: []client.ChangeRecord{}, RecordCount: change.RecordCount,
	}
	for _, record := range change.Records {
		request := record.BuildQuery()
		request.Snapshot = snapshotID
		encodedRequest, err := json.Marshal(request)
		if err != nil {
			return converted, fmt.Errorf("encode the query of a change: %w", err)
		}
		converted.Records = append(converted.Records, client.ChangeRecord{
			Time: model.Time(record.TimeNanos).UTC(), Service: record.Service, Text: record.Text, Query: encodedRequest,
		})
	}
	return converted, nil
}

func newChangeEvent(service string, change *changes.Change) Event {
	return Event{
		Time: model.Time(change.Times.Start).UTC(), Service: service,
		Summary: joinSentences(toSentence(describeChange(change)), quoteRecords(change.Records[:min(len(change.Records), 1)])),
	}
}

// planTriggerLinks adds the queries that show the triggers of the cause, and the link of the likely one.
func (p *CausePlan) planTriggerLinks() {
	d := p.diagnosis
	if d.IsTraced {
		p.planReleaseTraces(d)
	}
	for _, trigger := range d.Triggers {
		link := linkPlan{role: roleTrigger, service: trigger.Service, timeNanos: trigger.Times.Start}
		for _, record := range trigger.Records {
			link.queries = append(link.queries,
				&Query{Request: record.BuildQuery(), summary: "A record of the " + describeChange(trigger.Change) + "."})
		}
		if trigger.Restart != nil {
			link.queries = append(link.queries,
				&Query{Request: trigger.Restart.Records[0].BuildQuery(), summary: "A record of the restart that followed."})
		}
		if len(trigger.Records) == 0 {
			link.queries = append(link.queries, p.buildVersionQuery(trigger.Service, trigger.Times))
		}
		if faultQuery := p.fault[0].current; trigger.IsConfined && len(d.CallPaths) > 0 && faultQuery != nil {
			request := faultQuery.Request
			request.GroupBy = append([]string{"host"}, request.GroupBy...)
			link.queries = append(link.queries, &Query{Request: request, summary: "By host: " + faultQuery.summary})
		}
		link.describe = func() string { return joinSentences(describeTrigger(d, trigger), quoteRecords(trigger.Records)) }
		if p.Queries = append(p.Queries, link.queries...); trigger == d.GetTrigger() {
			p.addLink(link)
		}
	}
}

// buildVersionQuery counts the records of service in times, and for at least a minute.
func (p *CausePlan) buildVersionQuery(service string, times model.TimeRange) *Query {
	signal := slices.MaxFunc(model.Signals[:], func(left, right model.Signal) int {
		return cmp.Compare(p.scope.SumRates(left, service), p.scope.SumRates(right, service))
	})
	times = p.endAtTick(model.TimeRange{Start: times.Start, End: max(times.End, times.Start+minuteNanos)})
	return &Query{summary: "Count of the records of " + service + " by version, at the start of the rollout.",
		Request: query.Request{
			Signal: signal, Filter: []query.Filter{FilterEqual("service", service)}, Limit: maxEvidenceRows,
			Start: model.Time(times.Start), End: model.Time(times.End),
			GroupBy: []string{"version"}, Aggregates: []query.Aggregate{countRows},
		}}
}

// planReleaseTraces shows the spread of the blamed version, and that the example trace has passed through it.
func (p *CausePlan) planReleaseTraces(d *attribution.Diagnosis) {
	const marginNanos = int64(time.Minute)
	request := query.Request{
		Signal: model.Traces, Filter: []query.Filter{FilterEqual("service", d.Service)}, GroupBy: []string{"version"},
		Aggregates: []query.Aggregate{countRows}, Step: "30s",
	}
	onset := model.FloorTime(p.scope.GetOnset(d.GetSymptom()).Start, marginNanos)
	p.addQuery("Count of the spans of each version of "+d.Service+", around the onset.",
		p.endAtTick(model.TimeRange{Start: onset - marginNanos, End: onset + 2*marginNanos}), request)
	if traceID := p.example.GetTraceID(); traceID != "" {
		request.Step, request.Filter = "", append(request.Filter,
			query.Filter{Field: "trace_id", Op: query.OpIn, Value: []string{traceID, p.example.GetProducer().TraceID}})
		p.addQuery("The versions of "+d.Service+" in the example trace.",
			p.endAtTick(model.TimeRange{Start: p.example.GetStart() - marginNanos, End: p.example.EndNanos + marginNanos}), request)
	}
}

// listTriggers returns Cause.Triggers.
func (p *CausePlan) listTriggers(snapshotID string) ([]client.Trigger, error) {
	triggers := []client.Trigger{}
	for _, trigger := range p.diagnosis.Triggers {
		change, err := ConvertChange(trigger.Change, snapshotID)
		if err != nil {
			return nil, err
		}
		converted := client.Trigger{Change: change, Probability: roundProbability(trigger.Probability), Link: client.LinkTime}
		if trigger.IsConfined {
			converted.Link = client.LinkHosts
		} else if trigger.SharedTerm != "" {
			converted.Link = client.LinkTerm
		}
		triggers = append(triggers, converted)
	}
	return triggers, nil
}

// describeLikelyTrigger returns a space and the sentences that name the likely trigger of d, or "".
func describeLikelyTrigger(d *attribution.Diagnosis) string {
	if d.GetTrigger() == nil || d.Kind == attribution.KindRelease {
		return ""
	}
	records := d.GetTrigger().Records
	return " " + joinSentences(describeTrigger(d, d.GetTrigger()), quoteRecords(records[:min(len(records), 1)]))
}

// describeTriggerDetails returns the sentences that a summary needs after those of describeLikelyTrigger.
func describeTriggerDetails(d *attribution.Diagnosis) (sentences []string) {
	for _, trigger := range d.Triggers {
		records := trigger.Records
		if trigger != d.GetTrigger() {
			sentences = append(sentences, describeTrigger(d, trigger))
		} else if d.Kind != attribution.KindRelease {
			records = records[min(len(records), 1):]
		}
		if len(records) > 0 {
			sentences = append(sentences, quoteRecords(records))
		}
		if trigger == d.Triggers[0] && len(d.TriggeredServices) > 0 {
			sentences = append(sentences, "Faults of "+formatList(d.TriggeredServices)+" follow the same change.")
		}
	}
	return sentences
}

func describeTrigger(d *attribution.Diagnosis, trigger *attribution.Trigger) string {
	if d.Kind == attribution.KindRelease {
		return ""
	}
	subject, delay, link := "A possible trigger", "around the onset", "Only the time links it to the fault."
	if trigger == d.GetTrigger() {
		subject = "The likely trigger"
	}
	if duration := time.Duration(trigger.OnsetNanos - trigger.Times.Start).Round(time.Second); duration > 0 {
		delay = "about " + duration.String() + " before the onset"
	}
	switch {
	case trigger.IsConfined:
		link = "Only the hosts that it reached have the fault: " + formatList(trigger.Hosts) + "."
	case trigger.SharedTerm != "":
		link = `Both it and the fault concern "` + trigger.SharedTerm + `".`
	case trigger.Service == d.Candidate.Service:
		link = "Apart from its target, only the time links it to the fault."
	}
	if trigger.Restart != nil {
		delay += ", after which instances were replaced"
	}
	return fmt.Sprintf("%s (%s) is the %s, %s. %s",
		subject, formatProbability(trigger.Probability), describeChange(trigger.Change), delay, link)
}

// listChangeEvents returns the newest deliberate changes of the scope, from shortly before the current window, that are
// no trigger of diagnoses. A version that has appeared is ruled out or an observation by itself.
func (a *Analysis) listChangeEvents(diagnoses []*attribution.Diagnosis) (events []Event) {
	const maxCount, leadNanos = maxListLength / 3, int64(5 * time.Minute)
	type changeKey struct {
		startNanos int64
		kind       semconv.ChangeKind
		id         string
		services   string
	}
	getKey := func(change *changes.Change) changeKey {
		return changeKey{change.Times.Start, change.Kind, change.ID, strings.Join(change.Services, " ")}
	}
	isTrigger := map[changeKey]bool{}
	for _, d := range diagnoses {
		for _, trigger := range d.Triggers {
			isTrigger[getKey(trigger.Change)] = true
		}
	}
	times := model.TimeRange{Start: a.Current.Start - leadNanos, End: a.Current.End}
	for index := range slices.Backward(a.Scope.Changes) {
		change := &a.Scope.Changes[index]
		serviceIndex := slices.IndexFunc(change.Services, func(name string) bool {
			service := a.Scope.Services[name]
			return service != nil && (len(service.Rollouts) == 0 || !change.Kind.IsLifecycle())
		})
		if serviceIndex >= 0 && change.Kind.IsDeliberate() && change.Times.Overlaps(times) && !isTrigger[getKey(change)] &&
			!change.IsPeriodic && len(events) < maxCount {
			events = append(events, newChangeEvent(change.Services[serviceIndex], change))
		}
	}
	return events
}

// DescribeLateTool returns the gap of a service that logs changes, and has delivered its logs only until a time.
func DescribeLateTool(service string, deliveredNanos int64) string {
	return fmt.Sprintf("The logs of %s, which record changes, have arrived only up to %s, so a trigger can be missing.",
		service, FormatClock(deliveredNanos))
}
