package investigate

import (
	"github.com/epochstore/epochstore/internal/investigate/analysis"
	"github.com/epochstore/epochstore/internal/investigate/report"
)

// The search of a scope has a lower threshold than that of the fleet, and samples spans that a tick cannot afford for
// every service. A cause that only it has found would be missing from each fleet-wide answer, and be searched again by
// each request about that scope. A hint only selects a service: the tick searches that itself, and has its own
// threshold.

// Hints is analyzer.Hints.
type Hints interface {
	Send(tenant, service string)
	Take(tenant string) (services []string)
}

// sendHints names the services with those of plans, the causes of a request, that the record lacks and can adopt.
func (a *scopeReader) sendHints(plans []*report.CausePlan) {
	if a.Hints == nil || a.record == nil || a.windows.current.End < a.record.Current.End-defaultCurrentNanos {
		return
	}
	for _, plan := range plans {
		diagnosis := plan.GetDiagnosis()
		if plan.IsCause() && analysis.CanAdopt(diagnosis, a.tenantSize) && !a.record.HasCause(diagnosis.Service) {
			a.Hints.Send(a.snapshot.Tenant, diagnosis.GetSymptom().Service)
		}
	}
}

func (r reader) takeHints() []string {
	if r.Hints == nil {
		return nil
	}
	return r.Hints.Take(r.snapshot.Tenant)
}
