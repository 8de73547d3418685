package report

import (
	"cmp"
	"regexp"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

func formatMetric(symptom *detect.Symptom) string {
	if len(symptom.Labels) == 0 {
		return symptom.Name
	}
	labels := make([]string, len(symptom.Labels))
	for index, label := range symptom.Labels {
		labels[index] = label.Key + "=" + label.Value
	}
	return symptom.Name + "{" + strings.Join(labels, ", ") + "}"
}

// planMetric measures a gauge. For other metrics it lists the extreme values of each host, and keeps the levels of the
// rollups, which are computed from the same points.
func (p *CausePlan) planMetric(symptom *detect.Symptom) measurement {
	names := []string{symptom.Name, symptom.Name + "_sum", symptom.Name + "_count"}
	request := query.Request{Signal: model.Metrics, Filter: []query.Filter{
		FilterEqual("service", symptom.Service), {Field: "name", Op: query.OpIn, Value: names},
	}}
	for _, label := range symptom.Labels {
		// A rollup has the text of a label but not its type, and a regular expression matches the text of any type.
		pattern := "^" + regexp.QuoteMeta(strings.ToValidUTF8(label.Value, "")) + "$"
		request.Filter = append(request.Filter, query.Filter{Field: "attr." + label.Key, Op: query.OpRegex, Value: pattern})
	}
	windows := p.scope.SelectWindows(symptom, p.scope.SumRates(model.Metrics, symptom.Service), 100*evidenceRecordCount)
	operations := map[detect.Measure]string{
		detect.MeasureMean: query.OpAvg, detect.MeasureMax: query.OpMax, detect.MeasureMin: query.OpMin,
	}
	if operation, isGauge := operations[symptom.Measure]; isGauge {
		request.Filter[1] = FilterEqual("name", symptom.Name)
		request.Aggregates = []query.Aggregate{{Op: operation, Field: "value"}}
		compared := p.addComparison("The "+operation+" of "+formatMetric(symptom), windows, request)
		compared.figure.Name = operation + " of " + symptom.Service + " " + formatMetric(symptom)
		compared.figure.Unit, compared.computeLevel = symptom.Unit, func(q *Query) float64 { return sumColumn(q, 0) }
		return compared
	}
	request.GroupBy = []string{"name", "host"}
	for _, field := range [...]string{"value", "count", "sum"} {
		request.Aggregates = append(request.Aggregates,
			query.Aggregate{Op: query.OpMin, Field: field}, query.Aggregate{Op: query.OpMax, Field: field})
	}
	compared := p.addComparison("Extreme value, count and sum of "+formatMetric(symptom), windows, request)
	compared.figure.Name, compared.figure.Unit = symptom.Service+" "+formatMetric(symptom), cmp.Or(symptom.Unit, "1")
	compared.computeLevel = func(q *Query) float64 {
		if q == compared.baseline {
			return symptom.Baseline
		}
		return symptom.Current
	}
	return compared
}
