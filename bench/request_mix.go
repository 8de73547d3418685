package main

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/client"
)

// mixedWindowShift keeps the own windows of the mix close to the present, so that they reach into a young fault.
const mixedWindowShift = 5 * time.Second

// mixEntry is a kind of request in the mix of people and alerts.
type mixEntry struct {
	kind    string
	percent int
	// fill returns false if the workload has nothing to ask about, and the request is then of the first kind.
	fill func(*mixDrawer, *plannedRequest) bool
}

var requestMix = []mixEntry{
	{"popular service", 20, func(d *mixDrawer, request *plannedRequest) bool {
		request.Service = d.drawPopularServiceLocked()
		return true
	}},
	{"rare service", 10, func(d *mixDrawer, request *plannedRequest) bool {
		return d.setService(request, d.services)
	}},
	{"degraded service", 10, func(d *mixDrawer, request *plannedRequest) bool {
		return d.setService(request, d.degradedServices)
	}},
	{"fleet-wide", 10, func(*mixDrawer, *plannedRequest) bool { return true }},
	{"fleet-wide, own windows", 5, func(d *mixDrawer, request *plannedRequest) bool {
		d.setOwnWindowsLocked(request, d.baselineAges, mixedWindowShift)
		return true
	}},
	{"own windows", 15, func(d *mixDrawer, request *plannedRequest) bool {
		request.Service = d.drawPopularServiceLocked()
		d.setOwnWindowsLocked(request, d.baselineAges[:1], mixedWindowShift)
		return true
	}},
	{"oldest baseline", 10, func(d *mixDrawer, request *plannedRequest) bool {
		request.Service = d.drawPopularServiceLocked()
		d.setOwnWindowsLocked(request, d.baselineAges[len(d.baselineAges)-1:], mixedWindowShift)
		return true
	}},
	{"named symptom", 10, (*mixDrawer).fillNamedSymptom},
	{"earlier incident", 5, (*mixDrawer).fillEarlierIncident},
	{"old snapshot", 5, (*mixDrawer).fillOldSnapshot},
}

// mixDrawer draws one round of requestMix, under the mutex of its requestGenerator.
type mixDrawer struct {
	*requestGenerator
	degradedServices []string // Those with an active fault in their scope.
	failingServices  []string // Those whose own spans an active fault fails.
	endedFaults      []*injectedFault
	earlierAnswers   []measurement
}

// drawMixedRequests returns count requests of requestMix. Those under old snapshots repeat some of earlierRound.
func (g *requestGenerator) drawMixedRequests(count int, earlierRound round) []plannedRequest {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, drawer := time.Now(), mixDrawer{requestGenerator: g}
	drawer.degradedServices = g.selectServices(func(fault scopedFault) bool { return fault.isActive(now) })
	drawer.failingServices = g.selectServices(func(fault scopedFault) bool {
		return fault.isActive(now) && fault.ownMinOverlap < time.Minute
	})
	drawer.endedFaults = slices.DeleteFunc(slices.Clone(g.faults), func(fault *injectedFault) bool {
		return !fault.hasEnded(now.Add(-hostCoverageDelay - g.getGatewayDelay()))
	})
	drawer.earlierAnswers = slices.DeleteFunc(slices.Clone(earlierRound.measurements), func(m measurement) bool {
		return m.result.Snapshot == "" || m.request.earlierResult != nil
	})
	var entries []mixEntry
	for _, entry := range requestMix {
		entries = append(entries, slices.Repeat([]mixEntry{entry}, entry.percent)...)
	}
	requests := make([]plannedRequest, count)
	for index, position := range g.random.Perm(count) {
		request, entry := &requests[index], entries[position*len(entries)/count]
		if !entry.fill(&drawer, request) {
			entry = requestMix[0]
			entry.fill(&drawer, request)
		}
		request.kind, request.drawnAt = entry.kind, now
	}
	return requests
}

func (d *mixDrawer) setService(request *plannedRequest, services []string) bool {
	if len(services) > 0 {
		request.Service = services[d.random.IntN(len(services))]
	}
	return len(services) > 0
}

// fillNamedSymptom asks about the failures of a failing service, as its alert does, or else about any symptom.
func (d *mixDrawer) fillNamedSymptom(request *plannedRequest) bool {
	symptoms := d.listNamedSymptoms()
	if request.Symptom = symptoms[0]; !d.setService(request, d.failingServices) {
		request.Service, request.Symptom = d.drawPopularServiceLocked(), symptoms[d.random.IntN(len(symptoms))]
	}
	return true
}

// fillEarlierIncident asks about the time of a fault that has ended, without up to a tenth at each end.
func (d *mixDrawer) fillEarlierIncident(request *plannedRequest) bool {
	if len(d.endedFaults) == 0 {
		return false
	}
	fault := d.endedFaults[d.random.IntN(len(d.endedFaults))]
	maxShift := fault.end.Sub(fault.start) / 10
	request.Service = fault.SymptomService
	request.Current = client.Window{
		Start: fault.start.Add(d.drawDurationLocked(maxShift)), End: fault.end.Add(-d.drawDurationLocked(maxShift)),
	}
	return true
}

func (d *mixDrawer) fillOldSnapshot(request *plannedRequest) bool {
	if len(d.earlierAnswers) == 0 {
		return false
	}
	earlier := &d.earlierAnswers[d.random.IntN(len(d.earlierAnswers))]
	*request = earlier.request
	request.Snapshot, request.earlierResult = earlier.result.Snapshot, &earlier.result
	return true
}

// listNamedSymptoms returns what alerts commonly name. The first is failed spans.
func (g *requestGenerator) listNamedSymptoms() []client.NamedSymptom {
	newSymptom := func(signal client.Signal, field, operator string, value any) client.NamedSymptom {
		return client.NamedSymptom{Signal: signal, Filter: []client.Filter{{Field: field, Op: operator, Value: value}}}
	}
	return []client.NamedSymptom{
		newSymptom(client.Traces, "status", "=", "error"),
		newSymptom(client.Traces, "duration_ns", ">", int64(time.Duration(200+g.random.IntN(800))*time.Millisecond)),
		newSymptom(client.Logs, "severity", "=", "error"),
		newSymptom(client.Logs, "body", "contains", "deadline exceeded"),
		{Metric: g.fleet.GetErrorCounterName(), Ratio: 3},
	}
}

// drawUnrelatedSymptoms returns count named symptoms in scopes without any fault, of distinct services if there are
// enough.
func (g *requestGenerator) drawUnrelatedSymptoms(count int) []plannedRequest {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	degradedServices := g.selectServices(func(fault scopedFault) bool { return fault.isActive(now) })
	services := slices.DeleteFunc(slices.Clone(g.services), func(name string) bool {
		return len(degradedServices) < len(g.services) && slices.Contains(degradedServices, name)
	})
	order, requests := g.random.Perm(len(services)), make([]plannedRequest, count)
	for index := range requests {
		symptoms := g.listNamedSymptoms()
		request, symptom := &requests[index], symptoms[index%len(symptoms)]
		request.Service, request.Symptom, request.drawnAt = services[order[index%len(order)]], symptom, now
		request.kind = "metric"
		if symptom.Metric == "" {
			request.kind = string(symptom.Signal) + ", " + symptom.Filter[0].Field
		}
	}
	return requests
}
