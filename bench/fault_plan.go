package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// preferredIncidentRequestRate, per second, makes a fault on one host of the service observable. If too few
	// services have it, it is lowered in steps of 1 to minIncidentRequestRate.
	preferredIncidentRequestRate = 5
	minIncidentRequestRate       = 1
	earlierIncidentCount         = 3
	// wideFaultGap separates two wide faults, so that the round before the second must be decided.
	wideFaultGap = recoveryDelay + healthyRoundLead + 5*time.Second
	// secondIncidentDelay is from the onset of a wide fault to that of the release of --second-incident.
	secondIncidentDelay = 30 * time.Second
	// rolloutOverlap is the time after which every host of a release has restarted.
	rolloutOverlap = time.Minute
	// secondIncidentDrawCount is the candidates among which the release of --second-incident is chosen.
	secondIncidentDrawCount = 200
)

var incidentScenarios = []loadgen.Scenario{
	loadgen.ScenarioCanaryRelease, loadgen.ScenarioSlowDependency, loadgen.ScenarioBadHost,
	loadgen.ScenarioCPUExhaustion, loadgen.ScenarioAttributeValue, loadgen.ScenarioFailingDependency,
}

// planFault returns the fault of options, from start. A zero duration lets it persist.
func (w *workload) planFault(
	options loadgen.IncidentOptions, start time.Time, duration time.Duration,
) (*injectedFault, error) {
	options.Onset, options.Duration = model.Time(start.UnixNano()), duration
	incident, err := w.fleet.PlanIncident(options)
	fault := &injectedFault{Incident: incident, start: start}
	if duration > 0 {
		fault.end, fault.minOverlap = start.Add(duration), rolloutOverlap
	}
	return fault, err
}

// planIncidents adds count incidents of which none is in a service that another's faulty services call, directly or
// not. The ground truth of each is then independent of the others. They can share callers.
func (w *workload) planIncidents(count int, firstSeed uint64, onset time.Time, duration time.Duration) error {
	services := w.fleet.ListServices()
	var changedServices, calledServices []string
	intersects := func(first, second []string) bool {
		return slices.ContainsFunc(first, func(name string) bool { return slices.Contains(second, name) })
	}
	drawsPerRate := uint64(500_000*count/len(services) + 1) // Each draw sorts all services.
	for draw, plannedCount := uint64(0), 0; plannedCount < count; draw++ {
		minRequestRate := preferredIncidentRequestRate - float64(draw/drawsPerRate)
		if minRequestRate < minIncidentRequestRate {
			return fmt.Errorf("the fleet is too small for incident_count=%d", count)
		}
		fault, err := w.planFault(loadgen.IncidentOptions{
			Scenario: incidentScenarios[plannedCount%len(incidentScenarios)], Seed: firstSeed + draw,
		}, onset, duration)
		if err != nil {
			return err
		}
		if loadgen.IsSharedComponent(fault.Causes[0].Service) {
			continue
		}
		var names, scope []string
		var requestRate float64
		for _, service := range services {
			if _, isAffected := fault.getMinOverlap(service); isAffected {
				names, scope = append(names, service.Name), append(scope, w.fleet.ListScope(service.Name)...)
				requestRate = max(requestRate, service.RequestRate)
			}
		}
		for _, release := range fault.HarmlessReleases {
			names = append(names, release.Service)
		}
		if requestRate >= minRequestRate && !intersects(names, calledServices) && !intersects(scope, changedServices) {
			w.faults, plannedCount = append(w.faults, fault), plannedCount+1
			changedServices = append(changedServices, names...)
			calledServices = slices.Concat(calledServices, scope, names)
		}
	}
	return nil
}

// planWideFaults adds the earlier incidents after the first baseline range, and then each of --wide-faults in turn.
func (w *workload) planWideFaults() error {
	const seedStride = 1 << 32
	err := w.planIncidents(earlierIncidentCount, seedStride, w.liveStart.Add(w.getRangeLength()),
		w.getEarlierIncidentLength())
	onset := w.liveStart.Add(w.getHistoryLength() + w.onsetDelay)
	for index := 0; index < len(w.wideScenarios) && err == nil; index++ {
		options := loadgen.IncidentOptions{Scenario: loadgen.Scenario(w.wideScenarios[index]), Seed: uint64(index)}
		if !slices.Contains(loadgen.WideScenarios, options.Scenario) {
			return fmt.Errorf("--wide-faults: scenario=%q is not one of %v", options.Scenario, loadgen.WideScenarios)
		}
		var fault *injectedFault
		if fault, err = w.planFault(options, onset, w.wideDuration); err != nil {
			return err
		}
		if w.faults = append(w.faults, fault); w.hasSecondIncident {
			err = w.planSecondIncident(fault, uint64(index+2)*seedStride)
		}
		onset = fault.end.Add(wideFaultGap)
	}
	return err
}

// planSecondIncident adds a bad release during wideFault, in a service without another fault. It prefers one with
// preferredIncidentRequestRate, then one whose scope wideFault does not reach, and then the busiest.
func (w *workload) planSecondIncident(wideFault *injectedFault, firstSeed uint64) error {
	requestRates := map[string]float64{}
	for _, service := range w.fleet.ListServices() {
		requestRates[service.Name] = service.RequestRate
	}
	for _, fault := range w.faults {
		delete(requestRates, fault.Causes[0].Service)
	}
	var best *injectedFault
	var bestRank []float64
	for draw := range uint64(secondIncidentDrawCount) {
		fault, err := w.planFault(loadgen.IncidentOptions{
			Scenario: loadgen.ScenarioCanaryRelease, Seed: firstSeed + draw, AffectsAllSignals: true,
		}, wideFault.start.Add(secondIncidentDelay), w.wideDuration-secondIncidentDelay)
		if err != nil {
			return err
		}
		name := fault.Causes[0].Service
		rank := []float64{min(requestRates[name], preferredIncidentRequestRate), 1, requestRates[name]}
		isFailing := func(member string) bool { return wideFault.FailureRates[member] > 0 }
		if slices.ContainsFunc(w.fleet.ListScope(name), isFailing) {
			rank[1] = 0
		}
		if !loadgen.IsSharedComponent(name) && slices.Compare(rank, bestRank) > 0 {
			best, bestRank = fault, rank
		}
	}
	if best == nil || bestRank[0] < minIncidentRequestRate {
		return fmt.Errorf("no service has request_rate=%d for --second-incident", minIncidentRequestRate)
	}
	w.faults = append(w.faults, best)
	return nil
}
