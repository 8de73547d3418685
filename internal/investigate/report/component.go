package report

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/changes"
	"github.com/epochstore/epochstore/internal/investigate/component"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/semconv"
)

// planComponentLinks shows what has changed in the telemetry of the blamed component.
func (p *CausePlan) planComponentLinks() {
	if mention := p.diagnosis.Mention; mention != nil {
		p.addLink(linkPlan{
			role: roleMechanism, service: mention.Callee, isInSummary: true,
			queries:  []*Query{p.addRecordQuery(&mention.Example)},
			describe: func() string { return quoteRecord(&mention.Example) + ". No span shows those calls." },
		})
	}
	signs := p.diagnosis.Signs
	if signs == nil {
		return
	}
	if len(signs.Members) > 0 {
		p.addLink(linkPlan{
			role: roleMechanism, service: signs.Name, isInSummary: true, queries: listQueries(p.fault...),
			describe: func() string { return "The calls to " + formatList(signs.Members) + " are degraded too." },
		})
	}
	if pod := signs.BusyPod; pod != nil {
		p.planSeriesLink(roleTrigger, pod, fmt.Sprintf("The pod %s loads %s.", pod.Pod, signs.Name))
	}
	for _, message := range signs.Messages {
		p.planMessageLink(signs, message)
	}
	for _, series := range signs.Metrics {
		p.planSeriesLink(roleMechanism, &series, "")
	}
}

func (p *CausePlan) addRecordQuery(record *changes.Record) *Query {
	request := record.BuildQuery()
	return p.addQuery("A log record of "+record.Service+".",
		model.TimeRange{Start: int64(request.Start), End: int64(request.End)}, request)
}

func quoteRecord(record *changes.Record) string {
	const maxQuoteRunes = 240
	sender := record.Service
	if record.Host != "" && record.Host != sender {
		sender += " on " + record.Host
	}
	return fmt.Sprintf(`At %s, %s logged "%s"`, FormatClock(record.TimeNanos), sender, shortenText(record.Text, maxQuoteRunes))
}

func (p *CausePlan) planMessageLink(signs *component.Signs, message component.Message) {
	isQuoted := slices.ContainsFunc(p.diagnosis.Triggers, func(trigger *attribution.Trigger) bool {
		return slices.ContainsFunc(trigger.Records, func(r changes.Record) bool { return r.Template == message.Template })
	})
	if isQuoted {
		return
	}
	request := message.BuildQuery()
	request.Filter, request.Aggregates = slices.Concat(request.Filter[:2], message.Filters), []query.Aggregate{countRows}
	windows := signs.MessageWindows
	windows.Current = p.endAtTick(windows.Current)
	counts := p.addComparison("Count of the log records with its template", windows, request)
	role := roleMechanism
	if message.Kind.IsDeliberate() && message.TimeNanos < p.scope.GetOnset(p.diagnosis.FindDatingSymptom()).End {
		role = roleTrigger
	}
	p.addLink(linkPlan{
		role: role, service: message.Service, timeNanos: message.TimeNanos, isInSummary: true,
		queries: append(listQueries(counts), p.addRecordQuery(&message.Record)),
		describe: func() string {
			history := signs.MessageWindows.Baseline
			text := fmt.Sprintf("%s (%.0f like it around the onset, and %.0f in the %d minutes before).",
				quoteRecord(&message.Record), sumColumn(counts.current, 0), sumColumn(counts.baseline, 0),
				max((history.End-history.Start)/minuteNanos, 1))
			if signs.IsOnlyCoincident {
				text += " Only the time links that to the fault."
			}
			return text
		},
	})
}

// planSeriesLink adds a link with the sentence introduction and the levels of series.
func (p *CausePlan) planSeriesLink(role string, series *component.Series, introduction string) {
	fault := p.diagnosis.FindDatingSymptom()
	symptom := &detect.Symptom{
		Shift: fault.Shift, Onset: fault.Onset, BeforeOnset: fault.BeforeOnset, Service: series.Service, Kind: detect.Usage,
		Signal: model.Metrics, Name: series.Name, Host: series.Host, Unit: series.Unit,
	}
	if series.IsCounter {
		symptom.Measure, symptom.IntervalNanos = detect.MeasureStreamRate, series.IntervalNanos
	}
	levels := p.planMetric(symptom)
	for _, q := range listQueries(levels) {
		if q != nil {
			q.Request.Filter = slices.Concat(q.Request.Filter, series.Filters)
		}
	}
	if series.Labels != "" {
		levels.figure.Name += "{" + shortenText(series.Labels, 80) + "}"
	}
	if series.Host != "" && series.Host != series.Service {
		levels.figure.Name += " on " + series.Host
	}
	p.support = append(p.support, levels)
	p.addLink(linkPlan{
		role: role, service: series.Service, isInSummary: true, queries: listQueries(levels),
		describe: func() string { return joinSentences(introduction, describeMeasurements(levels)) },
	})
}

// describeShortage returns a clause that starts with a comma if signs show a machine to be short of a resource, or "".
func describeShortage(signs *component.Signs) string {
	for _, known := range semconv.HostMetrics {
		for index := 0; signs != nil && index < len(signs.Metrics); index++ {
			if series := &signs.Metrics[index]; series.Name == known.Name && series.FindShortage() != semconv.ResourceNone {
				return fmt.Sprintf(", which is short of %s (%s)", series.FindShortage(), series.Name)
			}
		}
	}
	return ""
}
