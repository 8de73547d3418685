package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/breakdown"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

// ListRecords returns the events of each row of BuildCountRequest.
func (m MetricQuery) ListRecords(rows []query.Row) []breakdown.Record {
	records := make([]breakdown.Record, len(rows))
	for index, increase := range m.listIncreases(rows) {
		record := &records[index]
		record.Conditions, record.Count = breakdown.ParseLabels(fmt.Sprint(rows[index].Group[groupLabels])), math.Round(increase)
		record.Conditions = slices.DeleteFunc(record.Conditions, func(label breakdown.Condition) bool {
			return slices.Contains(m.Symptom.OutcomeKeys, label.Key)
		})
		if m.Symptom.Measure != detect.MeasureShare || m.hasOutcome(&rows[index]) {
			record.BadCount = record.Count
		}
	}
	return records
}

func formatSegments(segments []breakdown.Segment) string {
	texts := make([]string, len(segments))
	for index, segment := range segments {
		texts[index] = formatSegment(segment)
	}
	return strings.Join(texts, ", or with ")
}

// planSegments measures symptom in each of its segments.
func (p *CausePlan) planSegments(symptom *detect.Symptom) (measurements []measurement) {
	for _, segment := range symptom.Segments {
		part := *symptom
		if symptom.Signal == model.Metrics {
			for _, label := range segment {
				part.Labels = append(slices.Clip(part.Labels), detect.Label{Key: label.Key, Value: fmt.Sprint(label.Value)})
			}
			measurements = append(measurements, p.planMetric(&part))
			continue
		}
		name := fmt.Sprintf("%s in %s records with %s", symptom.Name, symptom.Service, formatSegment(segment))
		share := p.addComparison("Count of "+name+", and of all of those", p.selectWindows(symptom, symptom.Service),
			query.Request{
				Signal: symptom.Signal, Filter: append(FilterPopulation(symptom), breakdown.ListFilters(segment)...),
				Aggregates: []query.Aggregate{{Op: query.OpCount, Filter: symptom.Filter}, countRows},
			})
		share.figure.Name, share.figure.Unit = "share of "+name, detect.UnitRatio
		share.computeLevel = func(q *Query) float64 { return sumColumn(q, 0) / sumColumn(q, 1) }
		measurements = append(measurements, share)
	}
	return measurements
}

// describeOutcome is describeFault for a cause with an Outcome.
func describeOutcome(d *attribution.Diagnosis) string {
	whole := *d
	if whole.Outcome = nil; d.Separator != nil && strings.Contains(formatSegments(d.Outcome.Segments), d.Separator.Name+"=") {
		whole.Separator, whole.Kind = nil, attribution.KindService
	}
	text := describeFault(&whole)
	if !d.GetSymptom().IsOutcome() {
		text += ", and " + describeSymptom(d.Outcome)
	}
	return text + " with " + formatSegments(d.Outcome.Segments)
}

// getReportedKind returns the kind of symptom in a result, in which only the request's own symptom is named.
func getReportedKind(symptom *detect.Symptom) detect.Kind {
	if symptom.BadValues != nil {
		return detect.Rejections
	}
	return symptom.Kind
}

// formatKind returns the kind of the cause d. A segment is an attribute, although no Separator has found it.
func formatKind(d *attribution.Diagnosis) string {
	if d.Outcome != nil && d.Kind == attribution.KindService {
		return string(attribution.KindAttribute)
	}
	return string(d.Kind)
}
