package outage

import (
	"slices"

	"github.com/epochstore/epochstore/internal/investigate/infrastructure"
	"github.com/epochstore/epochstore/internal/investigate/localize"
	"github.com/epochstore/epochstore/internal/model"
)

// WeighBreadth tests faults against the whole scope, and sets their IsWide. They were found among the degraded services
// and their neighbours, where independent faults with one onset look like a fault of all calls. That is removed if each
// of its services has only one degraded callee, and most other callees of that class are healthy. d can be nil.
func (d *Division) WeighBreadth(scope *localize.Scope, faults []*infrastructure.Fault) []*infrastructure.Fault {
	const minWideShare, minWideCount = 0.25, 12
	return slices.DeleteFunc(faults, func(fault *infrastructure.Fault) bool {
		exposed, isDegraded := measureExposure(scope, fault), map[string]bool{}
		for _, edge := range fault.Explained {
			if edge.IsCall {
				isDegraded[edge.Callee] = true
			}
		}
		partCount := len(fault.Services)
		if fault.Key == "" {
			partCount = min(partCount, len(isDegraded))
		}
		fault.IsWide = d != nil && d.hasManyCallOrigins && fault.CallExtent != infrastructure.NoEnd ||
			partCount >= minWideCount && float64(exposed.degradedCount) >= minWideShare*float64(exposed.serviceCount)
		return fault.Key == "" && !fault.IsWide && !fault.HasSeveralCallees && 2*len(isDegraded) < len(exposed.callees)
	})
}

// exposure is the services that make the calls which a fault degrades, and have enough spans to show that.
type exposure struct {
	// degradedCount is the part of serviceCount whose health has moved.
	serviceCount, degradedCount int
	callees                     map[string]bool
}

// measureExposure counts the services with as many spans as three quarters of those of fault.
func measureExposure(scope *localize.Scope, fault *infrastructure.Fault) exposure {
	rates := make([]float64, len(fault.Services))
	for index, service := range fault.Services {
		rates[index] = scope.SumRates(model.Traces, service)
	}
	slices.Sort(rates)
	exposed := exposure{callees: map[string]bool{}}
	for service := range scope.IterateFindings() {
		if service.Rates[model.Traces] < rates[len(rates)/4] {
			continue
		}
		isExposed := false
		for _, peer := range service.Peers {
			callee := scope.ResolvePeer(peer)
			class := infrastructure.ClassifyCallee(callee, peer.Kind, scope.SumRates(model.Traces, callee) > 0)
			if fault.CalleeClass == 0 || fault.CalleeClass&class != 0 {
				isExposed, exposed.callees[callee] = true, true
			}
		}
		if !isExposed {
			continue
		}
		if exposed.serviceCount++; len(service.Symptoms) > 0 || scope.IsUnexamined(service.Service) {
			exposed.degradedCount++
		}
	}
	return exposed
}
