package family

import (
	"net/http"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// ListYoung returns abrupt faults of busy, traced services that began ageSeconds ago, and their harmless opposite.
func ListYoung(ageSeconds float64) []Family {
	families := []Family{
		{Name: "service_failures", Plan: planServiceFailures},
		{Name: "service_slowdown", Plan: planServiceSlowdown},
		{Name: "dependency_fault", Plan: planDependencyFault},
		{Name: "bad_release", Plan: planBadRelease},
		{Name: "bad_host", Plan: planBadHost},
		{Name: "service_down", Plan: planServiceDown},
		{Name: "network_delay", Plan: planNetworkDelay},
		{Name: "rejections", Plan: planRejections},
		{Name: "fault_among_200", Plan: planServiceFault, ServiceCount: 200},
		{Name: "broad_failures", Plan: planBroadFailures, ServiceCount: 100},
		{Name: "healthy", Plan: func(*Scenario) {}},
		{Name: "healthy_release", Plan: func(s *Scenario) { addHarmlessRelease(s, s.DrawServer(), s.Onset) }},
	}
	for index, f := range families {
		families[index].Needs, families[index].History = Traces, Range{300, 480}
		families[index].Age = Range{ageSeconds, ageSeconds}
		families[index].Plan = func(s *Scenario) {
			const minAffectedRate = 3 // Per second.
			s.Telemetry.SamplingRatio, s.Telemetry.BatchInterval = 1, sim.DrawElement(s.Random, 1.0, 5)
			s.HasWindows, s.MinAffectedCount = false, int(minAffectedRate*ageSeconds)
			if s.SetRate(s.DrawUniform(12, 24)); f.ServiceCount > 0 {
				s.Scope = nil
			}
			f.Plan(s)
			s.Describe("batches=%gs", s.Telemetry.BatchInterval)
			s.Require(!s.isGradual)
		}
	}
	return families
}

// planBroadFailures lets every server call one database, which fails a few percent of the calls.
func planBroadFailures(s *Scenario) {
	database, share := s.DrawRole(sim.RoleDatabase), s.DrawUniform(0.02, 0.06)
	for _, server := range s.ListServers() {
		for _, operation := range server.Operations {
			operation.Calls = append(operation.Calls,
				&sim.Call{Callee: database, Operation: database.Operations[0], Probability: 1, AttemptCount: 1})
		}
	}
	s.SetRate(s.Loads[0].Rate)
	s.Describe("failures=%.2f", share)
	s.ChangeVisits(database, s.Onset, func(visit *sim.Visit) {
		if s.DrawBool(share) {
			visit.Fail(http.StatusInternalServerError, "too many connections")
		}
	})
	s.Expect(database.Name, "dependency")
}

// Quiet are healthy tenants whose ticks are replayed. Each call graph of ten services has a daily cycle and about one
// release, restart, rescaling or other harmless change.
var Quiet = []Family{
	newQuietFamily("dense_200", 200, 3, Traces),
	newQuietFamily("bursts_100", 100, 4, Traces, addRareBursts),
	newQuietFamily("sparse_1000", 1000, 0.5, Traces),
	newQuietFamily("sparse_4000", 4000, 0.2, 0),
	newQuietFamily("untraced_1000", 1000, 1, NoTraces),
}

// newQuietFamily returns 100 minutes of call graphs that each get about medianRate requests per second.
func newQuietFamily(name string, serviceCount int, medianRate float64, needs Need, plans ...func(*Scenario)) Family {
	return Family{
		Name: name, ServiceCount: serviceCount, Needs: needs | SparsePoints, History: Range{6000, 6000},
		Plan: func(s *Scenario) {
			s.Scope, s.HasWindows = nil, false
			s.planAddedGraph = func(graph *Scenario) {
				graph.SetRate(medianRate * graph.DrawLogNormal(1))
				for _, plan := range plans {
					plan(graph)
				}
			}
		},
	}
}

// addRareBursts lets each server fail many requests for a few seconds, about once in four hours.
func addRareBursts(s *Scenario) {
	for _, server := range s.ListServers() {
		at := 4 * sim.Hour * s.ExpFloat64()
		s.Inject(server, sim.Intervals{{Start: at, End: at + s.DrawUniform(2, 6)}}.GetIndicator, s.DrawFailures(0.3), nil)
	}
}
