package heldout

import (
	"net/http"

	"github.com/epochstore/epochstore/bench/accuracy/family"
	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

func planReadOnlyDatabase(s *family.Scenario) {
	database := s.DrawRole(sim.RoleDatabase)
	instance := s.AddDatabaseLogs(database)
	s.AddLog(instance, s.Onset-4, family.Warn, "failed to update leader lock")
	s.AddLog(instance, s.Onset-1, family.Info, "demoted self because DCS is not accessible and I was a leader")
	s.ChangeVisits(database, s.Onset, func(visit *sim.Visit) {
		if visit.Operation == database.Operations[len(database.Operations)-1] {
			visit.Fail(http.StatusInternalServerError, "SQLSTATE 25006")
		}
	})
	s.Expect(database.Name).Triggers = []string{"demoted", "leader lock"}
}

func planVacuum(s *family.Scenario) {
	database := s.DrawRole(sim.RoleDatabase)
	instance := s.AddDatabaseLogs(database)
	s.AddLogs(instance, sim.Interval{End: s.Duration}, 200, family.Info, `automatic analyze of table "public.sessions": elapsed 0.%d s`)
	s.AddLog(instance, s.Onset-s.DrawUniform(2, 30), family.Info, `automatic aggressive vacuum to prevent wraparound of table "public.entries"`)
	s.Inject(database, s.DrawShape(), s.DrawSlowdown(database), nil)
	s.Expect(database.Name).Triggers = []string{"wraparound"}
}

func planHotZone(s *family.Scenario) {
	zone, delay := s.DrawSharedNode().Zone, s.DrawUniform(0.05, 0.3)
	for _, service := range s.ListServers() {
		s.Inject(service, s.GetStep, func(v *sim.Visit, _ float64) { v.AddWait(delay * s.DrawLogNormal(0.5)) },
			func(v *sim.Visit) bool { return v.Instance.Node.Zone == zone })
	}
	s.MinAffectedCount = 60
	s.Expect(zone)
}

func addCrawler(s *family.Scenario, factor float64) string {
	agent := drawName(s, "PriceBot", "python-requests")
	load := &sim.Load{Service: s.Entry, Rate: s.Entry.GetRate() * factor, Factors: []sim.Curve{s.GetStep}}
	s.Loads = append(s.Loads, load)
	s.ChangeVisits(s.Entry, 0, func(visit *sim.Visit) {
		value := sim.DrawElement(s.Random, "Mozilla/5.0", "okhttp/4.12", "CFNetwork/1494")
		if visit.Request.Load == load {
			value = agent
		}
		visit.Attributes = append(visit.Attributes, "user_agent.original", value)
	})
	return agent
}

func planCrawler(s *family.Scenario) {
	service := s.DrawServer()
	s.SetUtilization(service, s.DrawUniform(0.25, 0.35))
	agent := addCrawler(s, s.DrawUniform(3, 5))
	expected := s.Expect(agent)
	expected.Locations, expected.Triggers = []string{s.Entry.Name, service.Name, agent}, []string{agent}
}

// planFailedChallenges has a business outcome that only spans and logs show.
func planFailedChallenges(s *family.Scenario) {
	service, value := s.DrawServer(), s.Dimensions[2].Values[s.IntN(3)]
	s.Telemetry.HasDimensions, s.MinAffectedCount = true, 50
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		isBroken := visit.Time >= s.Onset && visit.Request.Values[2] == value && s.DrawBool(0.9)
		result := "authenticated"
		if visit.Request.IsAffected = visit.Request.IsAffected || isBroken; isBroken || s.DrawBool(0.04) {
			result = "rejected"
			visit.Logs = append(visit.Logs, sim.Log{Severity: family.Warn, Body: "challenge rejected by " + visit.Request.Values[2]})
		}
		visit.Attributes = append(visit.Attributes, "three_ds.result", result)
	})
	s.Expect(service.Name).Triggers = []string{value}
}

func planOnlineIndex(s *family.Scenario) {
	s.AddLog(s.AddDatabaseLogs(s.DrawRole(sim.RoleDatabase)), s.Onset, family.Info, "statement: CREATE INDEX CONCURRENTLY ON entries (day)")
}

func planExhaustedQuota(s *family.Scenario) {
	caller, callee := s.DrawEdge(sim.RoleExternal)
	s.MakeRequired(callee)
	s.AddLog(caller.Instances[0], s.Onset-s.DrawUniform(20, 90), family.Warn, "monthly quota of "+callee.Name+" is 99% used")
	s.ChangeCalls(nil, callee, func(attempt *sim.Attempt) { failAttempt(attempt, "RESOURCE_EXHAUSTED: quota") })
	expected := s.Expect(callee.Name)
	expected.Locations, expected.Triggers = []string{caller.Name, callee.Name}, []string{"quota"}
}

func planReportingQuery(s *family.Scenario) {
	database := s.DrawRole(sim.RoleDatabase)
	instance := s.AddDatabaseLogs(database)
	s.AddLog(instance, s.Onset-3, family.Info, "connection authorized: user=metabase pid=7711")
	s.AddLogs(instance, s.GetFaultTimes(), 15, family.Info, "user=metabase temporary file: path pgsql_tmp7711.%d, size 1073741824")
	s.Inject(database, s.DrawShape(), s.DrawSlowdown(database), nil)
	s.Expect(database.Name).Triggers = []string{"metabase"}
}
