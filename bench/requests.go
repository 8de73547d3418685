package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
)

const (
	// A time is covered once hosts have sent their next metrics, or behind gateways after the lateness bound.
	hostCoverageDelay    = 13 * time.Second
	gatewayCoverageDelay = 125 * time.Second
	maxWindowShift       = 40 * time.Second
	fleetWideInterval    = 5 // Every fifth request has no service, except with requestServiceOnly.
	zipfExponent         = 1.1
	zipfOffset           = 10
)

// requestKind selects how a request's windows are chosen.
type requestKind uint8

const (
	// requestOwnWindows has a current window of a third to all of --window, and a baseline of that length
	// anywhere in a baseline range.
	requestOwnWindows requestKind = iota
	// requestShiftedWindows has two windows of --window, each shifted by less than maxWindowShift.
	requestShiftedWindows
	// requestServiceOnly leaves both windows to the engine, as the command line, the UI and Alertmanager do.
	requestServiceOnly
	// requestDefaultWindows is requestServiceOnly with fleet-wide requests, as for an alert without a service label.
	requestDefaultWindows
)

// plannedRequest is a request with what its check needs.
type plannedRequest struct {
	client.InvestigationRequest
	kind    string // Its row in the breakdown of a round.
	drawnAt time.Time
	// earlierResult, if set, is the answer to the same request under the same snapshot.
	earlierResult *client.Investigation
}

// requestGenerator draws investigation requests. It is safe for concurrent use.
type requestGenerator struct {
	*workload
	services         []string // In descending popularity.
	affectedServices []string // Those with a persistent fault in their scope.
	truth            groundTruth

	mutex      sync.Mutex
	random     *rand.Rand
	popularity *rand.Zipf
}

func newRequestGenerator(load *workload) *requestGenerator {
	g := &requestGenerator{
		workload: load, truth: newGroundTruth(load),
		// Successive runs against one cluster must not repeat their requests.
		random: rand.New(rand.NewPCG(load.config.Seed, uint64(time.Now().UnixNano()))),
	}
	for _, service := range load.fleet.ListServices() {
		g.services = append(g.services, service.Name)
	}
	g.random.Shuffle(len(g.services), func(a, b int) { g.services[a], g.services[b] = g.services[b], g.services[a] })
	g.popularity = rand.NewZipf(g.random, zipfExponent, zipfOffset, uint64(len(g.services)-1))
	g.affectedServices = g.selectServices(func(fault scopedFault) bool { return fault.end.IsZero() })
	return g
}

// selectServices returns the services that have a selected fault in their scope.
func (g *requestGenerator) selectServices(isSelected func(scopedFault) bool) []string {
	return slices.DeleteFunc(slices.Clone(g.services), func(name string) bool {
		return !slices.ContainsFunc(g.truth.faultsByService[name], isSelected)
	})
}

// drawDurationLocked returns a whole number of seconds in [0, limit].
func (g *requestGenerator) drawDurationLocked(limit time.Duration) time.Duration {
	return time.Duration(g.random.Int64N(int64(limit/time.Second)+1)) * time.Second
}

// drawServiceLocked returns a service with an incident in its scope half of the time, and otherwise any by popularity.
func (g *requestGenerator) drawServiceLocked() string {
	if len(g.affectedServices) > 0 && g.random.IntN(2) == 0 {
		return g.affectedServices[g.random.IntN(len(g.affectedServices))]
	}
	return g.drawPopularServiceLocked()
}

func (g *requestGenerator) drawPopularServiceLocked() string {
	return g.services[g.popularity.Uint64()]
}

// drawRequest returns a request whose current window ends shortly before now, with a baseline of one of baselineAges.
func (g *requestGenerator) drawRequest(
	kind requestKind, isFleetWide bool, baselineAges []time.Duration,
) (request plannedRequest) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	request.kind, request.drawnAt = "fleet-wide", time.Now()
	switch kind {
	case requestOwnWindows:
		g.setOwnWindowsLocked(&request, baselineAges, maxWindowShift)
	case requestShiftedWindows:
		g.setWindowsLocked(&request, g.window, baselineAges, maxWindowShift, maxWindowShift)
	default:
	}
	if !isFleetWide {
		request.Service, request.kind = g.drawServiceLocked(), "healthy scope"
		expected := g.truth.getExpectation(request, request.drawnAt)
		if len(expected.required)+len(expected.optional) > 0 {
			request.kind = "incident in scope"
		}
	}
	return request
}

func (g *requestGenerator) setOwnWindowsLocked(
	request *plannedRequest, baselineAges []time.Duration, maxCurrentShift time.Duration,
) {
	length := g.window - g.drawDurationLocked(2*g.window/3)
	g.setWindowsLocked(request, length, baselineAges, maxCurrentShift, g.getRangeLength()-length)
}

func (g *requestGenerator) setWindowsLocked(
	request *plannedRequest, length time.Duration, baselineAges []time.Duration,
	maxCurrentShift, maxBaselineShift time.Duration,
) {
	delay := hostCoverageDelay + g.getGatewayDelay()
	end := time.Now().Add(-delay - g.drawDurationLocked(maxCurrentShift)).Truncate(time.Second)
	age := baselineAges[g.random.IntN(len(baselineAges))]
	baselineStart := g.baselineOrigin.Add(g.drawDurationLocked(maxBaselineShift) - age)
	request.Current = client.Window{Start: end.Add(-length), End: end}
	request.Baseline = client.Window{Start: baselineStart, End: baselineStart.Add(length)}
}

func (g *requestGenerator) drawRequests(
	kind requestKind, count int, baselineAges []time.Duration,
) []plannedRequest {
	requests := make([]plannedRequest, count)
	for index := range requests {
		isFleetWide := kind != requestServiceOnly && index%fleetWideInterval == fleetWideInterval-1
		requests[index] = g.drawRequest(kind, isFleetWide, baselineAges)
	}
	return requests
}

// drawLongRequests returns requests with adjacent windows of 90 to 100% of length, both in the live range.
func (g *requestGenerator) drawLongRequests(count int, length time.Duration) []plannedRequest {
	requests := g.drawRequests(requestOwnWindows, count, g.baselineAges)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range requests {
		request, ownLength := &requests[index], length-g.drawDurationLocked(length/10)
		request.Current.Start = request.Current.End.Add(-ownLength)
		request.Baseline = client.Window{Start: request.Current.Start.Add(-ownLength), End: request.Current.Start}
	}
	return requests
}
