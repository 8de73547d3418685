package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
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

// plannedRequest is a request with the name of its row in the breakdown of a round.
type plannedRequest struct {
	client.InvestigationRequest
	kind string
}

// requestGenerator draws investigation requests. It is safe for concurrent use.
type requestGenerator struct {
	*workload
	services         []string // In descending popularity.
	affectedServices []string // Those with an injected cause in their scope.
	expectedCauses   map[string][]loadgen.Cause

	mutex      sync.Mutex
	random     *rand.Rand
	popularity *rand.Zipf
}

func newRequestGenerator(load *workload) *requestGenerator {
	g := &requestGenerator{
		workload: load, expectedCauses: map[string][]loadgen.Cause{},
		// Successive runs against one cluster must not repeat their requests.
		random: rand.New(rand.NewPCG(load.config.Seed, uint64(time.Now().UnixNano()))),
	}
	servicesByName := map[string]loadgen.ServiceInfo{}
	for _, service := range load.fleet.ListServices() {
		g.services, servicesByName[service.Name] = append(g.services, service.Name), service
	}
	g.random.Shuffle(len(g.services), func(a, b int) { g.services[a], g.services[b] = g.services[b], g.services[a] })
	g.popularity = rand.NewZipf(g.random, zipfExponent, zipfOffset, uint64(len(g.services)-1))
	for _, service := range append([]string{""}, g.services...) {
		scope := load.fleet.ListScope(service)
		for _, name := range scope {
			scope = append(scope, servicesByName[name].Dependencies...)
		}
		for _, incident := range load.incidents {
			if cause := incident.Causes[0]; service == "" || slices.Contains(scope, cause.Service) {
				g.expectedCauses[service] = append(g.expectedCauses[service], cause)
			}
		}
		if service != "" && len(g.expectedCauses[service]) > 0 {
			g.affectedServices = append(g.affectedServices, service)
		}
	}
	return g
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
	return g.services[g.popularity.Uint64()]
}

// drawRequest returns a request whose current window ends shortly before now, with a baseline of one of baselineAges.
func (g *requestGenerator) drawRequest(
	kind requestKind, isFleetWide bool, baselineAges []time.Duration,
) (request plannedRequest) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	request.kind = "fleet-wide"
	if !isFleetWide {
		request.Service, request.kind = g.drawServiceLocked(), "healthy scope"
		if len(g.expectedCauses[request.Service]) > 0 {
			request.kind = "incident in scope"
		}
	}
	if kind == requestServiceOnly || kind == requestDefaultWindows {
		return request
	}
	length, maxBaselineShift := g.window, maxWindowShift
	if kind == requestOwnWindows {
		length -= g.drawDurationLocked(2 * g.window / 3)
		maxBaselineShift = g.getRangeLength() - length
	}
	delay := hostCoverageDelay + g.getGatewayDelay()
	end := time.Now().Add(-delay - g.drawDurationLocked(maxWindowShift)).Truncate(time.Second)
	age := baselineAges[g.random.IntN(len(baselineAges))]
	baselineStart := g.baselineOrigin.Add(g.drawDurationLocked(maxBaselineShift) - age)
	request.Current = client.Window{Start: end.Add(-length), End: end}
	request.Baseline = client.Window{Start: baselineStart, End: baselineStart.Add(length)}
	return request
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

// hasHealthyVerdict reports whether result is correct for a scope without an incident. With --log-delay, no_anomaly
// must not extend over logs that have not been sent, and a result may wait for them instead.
func (g *requestGenerator) hasHealthyVerdict(result client.Investigation) bool {
	if g.logDelay == 0 {
		return result.Verdict == client.VerdictNoAnomaly
	}
	if result.Verdict == client.VerdictNoAnomaly {
		return time.Since(result.Current.End) >= g.logDelay
	}
	return slices.ContainsFunc(result.Coverage, func(coverage client.WindowCoverage) bool {
		return coverage.Signal == client.Logs
	})
}

// checkAnswer requires every injected cause in the request's scope and no other service, or hasHealthyVerdict if there
// is none.
func (g *requestGenerator) checkAnswer(request plannedRequest, result client.Investigation) error {
	expected := g.expectedCauses[request.Service]
	missing := slices.DeleteFunc(slices.Clone(expected), func(cause loadgen.Cause) bool {
		return slices.ContainsFunc(result.Causes, cause.MatchesReported)
	})
	var unexpectedCauses []string
	for _, reportedCause := range result.Causes {
		hasService := func(cause loadgen.Cause) bool { return cause.Service == reportedCause.Service }
		if !slices.ContainsFunc(expected, hasService) || slices.ContainsFunc(missing, hasService) {
			unexpectedCauses = append(unexpectedCauses,
				fmt.Sprintf("%s in %s: %s", reportedCause.Kind, reportedCause.Service, reportedCause.Summary))
		}
	}
	if len(missing)+len(unexpectedCauses) == 0 &&
		(len(result.Causes) > 0 || g.hasHealthyVerdict(result)) {
		return nil
	}
	return fmt.Errorf("id=%s service=%q: verdict=%s, missing=%v, unexpected=%.300q, gaps=%.300q",
		result.ID, request.Service, result.Verdict, missing, unexpectedCauses, result.Gaps)
}
