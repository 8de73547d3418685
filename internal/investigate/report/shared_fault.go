package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/investigate/attribution"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/investigate/infrastructure"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
)

var extentPhrases = map[infrastructure.Extent]string{
	infrastructure.ServerEnd: "to ", infrastructure.ClientEnd: "from ", infrastructure.EitherEnd: "from and to ",
	infrastructure.OneEnd: "into and out of ", infrastructure.Between: "between ",
}

// describeSharedFault is describeFault for a diagnosis with Shared.
func describeSharedFault(d *attribution.Diagnosis) string {
	fault, kind := d.Shared, d.GetSymptom().Kind
	if len(d.CallPaths) > 0 {
		kind = d.CallPaths[0].Kind
	}
	verb, isKnown := map[detect.Kind]string{
		detect.Failures: "fail", detect.Rejections: "are rejected", detect.Latency: "are slow",
	}[kind]
	if !isKnown {
		verb = "are degraded"
	}
	services := fmt.Sprintf("%d services (%s)", len(fault.Services), formatList(fault.Services))
	if len(fault.Services) == 1 {
		services = fault.Services[0]
	} else if fault.IsWide {
		services = fmt.Sprintf("many services (such as %s)",
			strings.Join(fault.Services[:min(len(fault.Services), 3)], ", "))
	}
	if fault.Key == "" {
		text := fmt.Sprintf("The calls of %s %s outside their callees", services, verb)
		if fault.CallExtent == infrastructure.NoEnd && len(fault.Services) > 1 {
			text = services + " are degraded together"
		}
		if d.Signs != nil && d.Signs.Name == d.Service {
			return text + ", and " + d.Signs.Name + " has had problems"
		}
		return text + " (as with a fault of the network, of DNS or of a proxy)"
	}
	location := fault.Key + "=" + strings.Join(fault.Values, " and ")
	isOfCalls := fault.RequestExtent == infrastructure.NoEnd ||
		fault.CallExtent != infrastructure.NoEnd && len(d.CallPaths) > 0 && !d.CallPaths[0].Example.IsEntry
	switch {
	case isOfCalls:
		return fmt.Sprintf("Calls of %s %s on the way %s%s%s", services, verb, extentPhrases[fault.CallExtent], location,
			describeShortage(d.Signs))
	case fault.RequestExtent == infrastructure.ClientEnd:
		return fmt.Sprintf("Requests from %s %s if they come from %s%s", services, verb, location, describeShortage(d.Signs))
	default:
		return fmt.Sprintf("Requests of %s %s on %s%s", services, verb, location, describeShortage(d.Signs))
	}
}

// describeExtent returns a space and a sentence if d is wide, and otherwise "".
func describeExtent(d *attribution.Diagnosis) string {
	if !d.IsWide() {
		return ""
	}
	return fmt.Sprintf(" It degrades at least %d services.", d.DegradedCount)
}

// getMeasurableSeparator returns the Separator of d, unless the other end of a span decides whether it is bad.
func getMeasurableSeparator(d *attribution.Diagnosis) *attribution.Separator {
	if isRequest := d.CallPaths[0].Example.IsEntry; d.Shared != nil &&
		(isRequest && d.Shared.RequestExtent != infrastructure.ServerEnd ||
			!isRequest && d.Shared.CallExtent != infrastructure.ClientEnd && d.Shared.CallExtent != infrastructure.EitherEnd) {
		return nil
	}
	return d.Separator
}

// planSharedFaultLink shows the spans of the services that share the fault, by its key.
func (p *CausePlan) planSharedFaultLink() {
	const maxServiceCount = 8
	fault := p.diagnosis.Shared
	if fault == nil || p.example == nil {
		return
	}
	var services []string
	for _, edge := range fault.Explained {
		if edge.IsCall != p.example.IsEntry && len(services) < maxServiceCount && !slices.Contains(services, edge.Service) {
			services = append(services, edge.Service)
		}
	}
	if len(services) == 0 {
		return
	}
	request := query.Request{
		Signal: model.Traces, Filter: spanSelection{isOutbound: !p.example.IsEntry}.listFilters(),
		GroupBy: []string{"service", "status"},
	}
	request.Filter[0] = query.Filter{Field: "service", Op: query.OpIn, Value: services}
	groups := listGroups(getMeasurableSeparator(p.diagnosis))
	for _, group := range groups {
		request.Aggregates = append(request.Aggregates, query.Aggregate{Op: query.OpCount, Filter: group.filters},
			query.Aggregate{Op: query.OpAvg, Field: "duration_ns", Filter: group.filters})
	}
	symptom := p.diagnosis.GetSymptom()
	windows := p.scope.SelectWindows(symptom, p.scope.SumRates(model.Traces, services...), anomalyRecordCount)
	counts := p.addComparison("Count and mean duration of the spans of the affected services"+describeGroups(groups),
		p.fitWindows(symptom, windows), request)
	p.addLink(linkPlan{role: roleMechanism, service: p.diagnosis.Service, queries: listQueries(counts), describe: func() string {
		return "One fault explains the spans of " + formatList(services) + " better than a fault of each."
	}})
}
