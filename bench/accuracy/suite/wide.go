package suite

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/simulation"
	"github.com/epochstore/epochstore/bench/accuracy/store"
	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// scenarioSimultaneous is several independent faults with one onset, the opposite of a wide fault.
const scenarioSimultaneous loadgen.Scenario = "simultaneous"

// scenarioSequence is a wide fault after two others, which the standing analysis has seen end.
const scenarioSequence loadgen.Scenario = "sequence"

const (
	outageHistory = 3 * time.Minute
	// analysisDelay is the time before the request that a record which is one tick old can lack.
	analysisDelay = 25 * time.Second
	// A cause is required from plainFailureCount expected failures in one service of the scope.
	plainFailureCount = 30
	// minFaultyRequestRate, per second, makes a fault of a quarter of a service's hosts observable.
	minFaultyRequestRate = 5
)

// outage is a fleet of the load generator with a wide fault, or with many independent ones.
type outage struct {
	*simulation.Random
	fleet      *loadgen.Fleet
	services   []loadgen.ServiceInfo
	incidents  []*loadgen.Incident
	onset, now time.Time
	// earlierIncidents have ended, and start is before the first of them. tickTimes are the ticks that observe them.
	earlierIncidents []*loadgen.Incident
	start            time.Time
	tickTimes        []time.Time
}

// listOutages has a case for each wide scenario and seed, with many requests about the same records. A zero age
// is drawn.
func (o Options) listOutages(age time.Duration) (cases []Case) {
	for _, scenario := range append(slices.Clone(loadgen.WideScenarios), scenarioSimultaneous, scenarioSequence) {
		for seed := o.FirstSeed; seed < o.FirstSeed+o.SeedCount; seed++ {
			load := func() (*store.Input, []Question, error) {
				random := simulation.NewRandom(seed, xxh3.HashString(string(scenario)))
				generator := &outage{Random: random, now: o.getEndTime(seed)}
				input, questions, err := generator.generateCase(scenario, age, o.AddedServiceCount)
				if err == nil {
					input.OmitsAnalysis = o.OmitsAnalysis
				}
				return input, questions, err
			}
			cases = append(cases, Case{Family: string(scenario), ID: fmt.Sprint(seed), LoadQuestions: load})
		}
	}
	return cases
}

func (o *outage) generateCase(
	scenario loadgen.Scenario, age time.Duration, addedServiceCount int,
) (_ *store.Input, _ []Question, err error) {
	spansPerSecond, serviceCount := 3000.0, int(o.DrawLogUniform(60, 700))+addedServiceCount
	if scenario == scenarioSequence { // It lasts three times as long.
		spansPerSecond, serviceCount = spansPerSecond/2, 50+serviceCount/3
	}
	if o.fleet, err = loadgen.NewFleet(loadgen.Config{
		Seed: o.Uint64(), ServiceCount: serviceCount, HostCount: simulation.DrawElement(o.Random, 3, 6) * serviceCount,
		SeriesPerHost: 1, HasDeepGraph: scenario != scenarioSimultaneous || o.DrawBool(0.5),
		SpansPerSecond: spansPerSecond + 4*float64(addedServiceCount), LogsPerSecond: spansPerSecond / 6,
	}); err != nil {
		return nil, nil, err
	}
	o.services = o.fleet.ListServices()
	o.onset = o.now.Add(-cmp.Or(age, time.Duration(o.DrawUniform(50, 150))*time.Second)).Truncate(time.Second)
	o.start = o.onset.Add(-outageHistory)
	if err := o.planIncidents(scenario); err != nil {
		return nil, nil, err
	}
	input := &store.Input{Now: o.now, Watermarks: map[store.Stream]time.Time{}, TickTimes: o.tickTimes}
	times := model.TimeRange{Start: o.start.UnixNano(), End: o.now.UnixNano()}
	options := loadgen.GenerateOptions{Times: times, Incidents: slices.Concat(o.earlierIncidents, o.incidents)}
	err = generateBatches(o.fleet, options, input, func(*loadgen.Batch) bool { return true })
	return input, o.drawQuestions(), err
}

// planIncidents plans scenario and, in two thirds of the wide faults that are old enough, a later bad release.
func (o *outage) planIncidents(scenario loadgen.Scenario) error {
	const secondIncidentDelay, minReleaseAge = 30 * time.Second, 60 * time.Second
	if scenario == scenarioSimultaneous {
		for range 4 + o.IntN(6) {
			local := simulation.DrawElement(o.Random, loadgen.ScenarioSlowDependency, loadgen.ScenarioSlowDependency,
				loadgen.ScenarioFailingDependency, loadgen.ScenarioCPUExhaustion)
			options := loadgen.IncidentOptions{Scenario: local, AffectsAllSignals: true}
			if err := o.planLocalIncident(options, o.onset, o.isInBusyService); err != nil {
				return err
			}
		}
		return nil
	}
	if scenario == scenarioSequence {
		order := o.Perm(len(loadgen.WideScenarios))
		if err := o.planEarlierIncidents(loadgen.WideScenarios[order[1]], loadgen.WideScenarios[order[2]]); err != nil {
			return err
		}
		scenario = loadgen.WideScenarios[order[0]]
	}
	incident, err := o.fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: scenario, Seed: o.Uint64(), Onset: model.Time(o.onset.UnixNano()),
	})
	o.incidents = append(o.incidents, incident)
	if onset := o.onset.Add(secondIncidentDelay); err == nil && o.now.Sub(onset) >= minReleaseAge && o.DrawBool(0.8) {
		options := loadgen.IncidentOptions{Scenario: loadgen.ScenarioCanaryRelease, AffectsAllSignals: true}
		return o.planLocalIncident(options, onset, o.isInBusyService)
	}
	return err
}

// planEarlierIncidents plans scenarios one after another before o.onset, each with a bad release that ends with it,
// and with ticks during each and after its end.
func (o *outage) planEarlierIncidents(scenarios ...loadgen.Scenario) error {
	const duration, pause = 90 * time.Second, 130 * time.Second
	onset := o.onset.Add(-time.Duration(len(scenarios)) * (duration + pause))
	o.start = onset.Add(-outageHistory)
	for _, scenario := range scenarios {
		incident, err := o.fleet.PlanIncident(loadgen.IncidentOptions{
			Scenario: scenario, Seed: o.Uint64(), Onset: model.Time(onset.UnixNano()), Duration: duration,
		})
		if err != nil {
			return err
		}
		release, err := o.fleet.PlanIncident(loadgen.IncidentOptions{
			Scenario: loadgen.ScenarioCanaryRelease, Seed: o.Uint64(), AffectsAllSignals: true,
			Onset: model.Time(onset.Add(duration / 3).UnixNano()), Duration: 2 * duration / 3,
		})
		if err != nil {
			return err
		}
		o.earlierIncidents, onset = append(o.earlierIncidents, incident, release), onset.Add(duration+pause)
		for _, sinceEnd := range [...]time.Duration{0, 50 * time.Second, 70 * time.Second, 110 * time.Second} {
			o.tickTimes = append(o.tickTimes, onset.Add(sinceEnd-pause))
		}
	}
	return nil
}

// planLocalIncident adds a fault that isSuitable, of a service that neither calls the service of another one nor is
// called by it. It adds none if no draw gives such a fault.
func (o *outage) planLocalIncident(
	options loadgen.IncidentOptions, onset time.Time, isSuitable func(*loadgen.Incident) bool,
) error {
	const maxDrawCount = 100
	for range maxDrawCount {
		options.Seed, options.Onset = o.Uint64(), model.Time(onset.UnixNano())
		incident, err := o.fleet.PlanIncident(options)
		if err != nil {
			return err
		}
		faulty := o.listFaultyServices(incident)
		isRelated := func(other *loadgen.Incident) bool {
			return other.FailureRates == nil &&
				(o.callsAny(faulty, other) || o.callsAny(o.listFaultyServices(other), incident))
		}
		if !loadgen.IsSharedComponent(incident.Causes[0].Service) && isSuitable(incident) &&
			!slices.ContainsFunc(o.incidents, isRelated) {
			o.incidents = append(o.incidents, incident)
			break
		}
	}
	return nil
}

func (o *outage) isInBusyService(incident *loadgen.Incident) bool {
	return slices.ContainsFunc(o.listFaultyServices(incident), func(service loadgen.ServiceInfo) bool {
		return service.RequestRate >= minFaultyRequestRate
	})
}

// listFaultyServices returns the services in whose own spans the local incident acts.
func (o *outage) listFaultyServices(incident *loadgen.Incident) []loadgen.ServiceInfo {
	name := incident.Causes[0].Service
	return slices.DeleteFunc(slices.Clone(o.services), func(service loadgen.ServiceInfo) bool {
		return service.Name != name && !slices.Contains(service.Dependencies, name)
	})
}

// callsAny reports whether the scope of one of callers has a faulty service of the local incident.
func (o *outage) callsAny(callers []loadgen.ServiceInfo, incident *loadgen.Incident) bool {
	faulty := o.listFaultyServices(incident)
	return slices.ContainsFunc(callers, func(caller loadgen.ServiceInfo) bool {
		scope := o.fleet.ListScope(caller.Name)
		return slices.ContainsFunc(faulty, func(s loadgen.ServiceInfo) bool { return slices.Contains(scope, s.Name) })
	})
}

// drawQuestions returns requests about the fleet, the incidents, the busiest services and any services.
func (o *outage) drawQuestions() (questions []Question) {
	const busyCount, randomCount, busiestCount = 6, 14, 40
	busiest := slices.SortedStableFunc(slices.Values(o.services), func(left, right loadgen.ServiceInfo) int {
		return cmp.Compare(right.RequestRate, left.RequestRate)
	})[:busiestCount]
	names := []string{"", ""}
	for _, incident := range o.incidents[max(0, len(o.incidents)-2):] {
		names = append(names, incident.SymptomService, incident.SymptomService)
	}
	for range busyCount {
		names = append(names, simulation.DrawElement(o.Random, busiest...).Name)
	}
	for range randomCount {
		names = append(names, simulation.DrawElement(o.Random, o.services...).Name)
	}
	for index, name := range names {
		request, end := client.InvestigationRequest{Service: name}, o.now.Add(-10*time.Second)
		switch {
		case index%2 == 1:
			request.Current = client.Window{Start: o.onset.Add(-time.Duration(o.IntN(30)) * time.Second), End: end}
			request.Baseline = client.Window{Start: o.start, End: o.start.Add(outageHistory - time.Minute)}
		case index%4 == 2 && o.incidents[0].FailureRates[name] > 0:
			request.Symptom = client.NamedSymptom{
				Signal: client.Traces, Filter: []client.Filter{{Field: "status", Op: "=", Value: "error"}},
			}
		}
		questions = append(questions, Question{request, o.buildLabel(request)})
	}
	return questions
}

// countFailures returns the failures that a wide incident has caused in service by the last tick.
func (o *outage) countFailures(incident *loadgen.Incident, service string) float64 {
	return incident.FailureRates[service] * (o.now.Sub(o.onset) - analysisDelay).Seconds()
}

func (o *outage) buildLabel(request client.InvestigationRequest) score.Label {
	label := score.Label{IsExhaustive: true, Description: fmt.Sprintf("services=%d age=%s scope=%s windows=%t named=%t",
		len(o.services), o.now.Sub(o.onset), request.Service, !request.Current.IsZero(), !request.Symptom.IsZero())}
	scope := o.fleet.ListScope(request.Service)
	for _, incident := range o.incidents {
		cause := incident.Causes[0]
		expected := score.Expected{Locations: []string{cause.Service},
			Values: slices.Sorted(maps.Values(cause.Attributes))}
		if cause.Service == "" {
			expected.Locations = expected.Values
		}
		faulty := o.listFaultyServices(incident)
		isRequired := slices.ContainsFunc(o.services, func(service loadgen.ServiceInfo) bool {
			isPlain := o.countFailures(incident, service.Name) >= plainFailureCount
			if incident.FailureRates == nil {
				isPlain = request.Symptom.IsZero() && service.RequestRate >= minFaultyRequestRate &&
					slices.ContainsFunc(faulty, func(other loadgen.ServiceInfo) bool {
						return other.Name == service.Name
					})
			}
			return isPlain && (request.Service == "" || slices.Contains(scope, service.Name))
		})
		if isRequired {
			label.Causes = append(label.Causes, expected)
		} else {
			label.Optional = append(label.Optional, expected)
		}
	}
	return label
}
