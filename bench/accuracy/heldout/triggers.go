package heldout

import (
	"fmt"

	"github.com/epochstore/epochstore/bench/accuracy/family"
	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Triggers are scored like family.Triggers.
var Triggers = []family.Family{
	{Name: "flag_in_audit_log", Plan: planFlagInAuditLog},
	{Name: "dropped_index", Plan: planDroppedIndex},
	{Name: "full_cache", Plan: planFullCache},
	{Name: "flushed_cache", Plan: planFlushedCache, Needs: family.Traces},
	{Name: "scale_down", Plan: planScaleDown},
	{Name: "backfill_job", Plan: planBackfillJob, Needs: family.Traces},
	{Name: "node_network", Plan: planNodeNetwork, Needs: family.Traces},
	{Name: "declines_of_pair", Plan: planDeclinesOfPair, Needs: family.Metrics},
	{Name: "rotated_secret", Plan: planRotatedSecret},
	{Name: "network_policy", Plan: planNetworkPolicy, Needs: family.Traces},
	{Name: "rule_bundle", Plan: planRuleBundle},
	{Name: "global_file", Plan: planGlobalFile},
	{Name: "read_only_database", Plan: planReadOnlyDatabase},
	{Name: "vacuum", Plan: planVacuum},
	{Name: "hot_zone", Plan: planHotZone, Needs: family.Traces},
	{Name: "exhausted_quota", Plan: planExhaustedQuota, Needs: family.Logs},
	{Name: "release_overloads_database", Plan: planReleaseOverloadsDatabase, Needs: family.Traces},
	{Name: "node_upgrade", Plan: planNodeUpgrade},
	{Name: "reporting_query", Plan: planReportingQuery},
	{Name: "partial_flag", Plan: planPartialFlag},
	{Name: "crawler", Plan: planCrawler, Needs: family.Traces},
	{Name: "failed_challenges", Plan: planFailedChallenges, Needs: family.Traces | family.Logs},
}

func logFlagChange(s *family.Scenario, service *sim.Service, at float64) string {
	name := fmt.Sprintf("%s-%d", sim.DrawElement(s.Random, "async-capture", "strict-parsing", "regional-routing"), 100+s.IntN(900))
	s.AddLog(s.GetReporter("flagd"), at, family.Info, fmt.Sprintf("user priya turned on flag %s for %s", name, service.Name),
		"feature_flag.key", name)
	return name
}

func addOtherFlagChanges(s *family.Scenario) {
	for range 2 + s.IntN(4) {
		logFlagChange(s, sim.DrawElement(s.Random, s.ListServers()...), s.Duration*s.Float64())
	}
}

func planFlagInAuditLog(s *family.Scenario) {
	service := s.DrawServer()
	addOtherFlagChanges(s)
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	s.Expect(service.Name).Triggers = []string{logFlagChange(s, service, s.Onset-s.DrawUniform(1, 15))}
}

func planDroppedIndex(s *family.Scenario) {
	database := s.DrawRole(sim.RoleDatabase)
	instance, delay := s.AddDatabaseLogs(database), 3*s.DrawDelay(database)
	s.AddLog(instance, s.Onset-1, family.Info, "statement: DROP INDEX CONCURRENTLY entries_account_idx")
	s.AddLogs(instance, s.GetFaultTimes(), 4, family.Info, "duration: 812.%d ms execute: SELECT * FROM entries WHERE account = $1")
	s.ChangeVisits(database, s.Onset, func(visit *sim.Visit) {
		if visit.Operation == database.Operations[0] {
			visit.AddWait(delay * s.DrawLogNormal(0.3))
		}
	})
	s.Expect(database.Name).Triggers = []string{"DROP INDEX"}
}

func planFullCache(s *family.Scenario) {
	cache := s.DrawRole(sim.RoleCache)
	s.MakeRequired(cache)
	s.AddLogs(cache.Instances[0], sim.Interval{End: s.Duration}, 120, family.Info, "Background saving started by pid %d")
	s.AddLog(cache.Instances[0], s.Onset, family.Warn, "used memory exceeds maxmemory and the policy is noeviction")
	s.Inject(cache, s.GetStep, s.DrawFailures(0.3), nil)
	s.Expect(cache.Name).Triggers = []string{"maxmemory"}
}

// planFlushedCache sends to a callee the requests that a cache used to answer.
func planFlushedCache(s *family.Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	cache := s.DrawService(func(c *sim.Service) bool { return c.Role == sim.RoleCache && len(caller.ListCalls(c)) > 0 })
	s.Require(len(s.ListCallers(callee)) == 1)
	s.SetUtilization(callee, s.DrawUniform(1.2, 1.6))
	s.AddLog(cache.Instances[0], s.Onset-0.5, family.Info, "FLUSHALL was executed by client 10.4.2.17")
	s.ChangeVisits(caller, 0, func(visit *sim.Visit) {
		isHit := s.DrawBool(0.85 - 0.8*s.GetStep(visit.Time))
		if visit.Attributes = append(visit.Attributes, "cache.hit", fmt.Sprint(isHit)); isHit {
			visit.SkipCalls(callee)
		}
	})
	expected := s.Expect(cache.Name)
	expected.Locations, expected.Triggers = []string{cache.Name, caller.Name, callee.Name}, []string{"FLUSHALL", "cache.hit"}
}

func planScaleDown(s *family.Scenario) {
	service := s.DrawServer()
	s.Require(len(service.Instances) >= 3)
	s.SetUtilization(service, s.DrawUniform(0.36, 0.45))
	s.AddKubernetesEvent(s.Onset-2, "Deployment", service.Name, "ScalingReplicaSet", "Scaled down replica set "+service.Name+"-7c9d to 1")
	for _, instance := range service.Instances[1:] {
		instance.Lifetime.End = s.Onset
	}
	s.Expect(service.Name).Triggers = []string{"Scaled", "scaled", "Scaling", "scaling"}
}

// planBackfillJob lets an otherwise idle route of a caller saturate a callee.
func planBackfillJob(s *family.Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	s.SetUtilization(callee, s.DrawUniform(0.25, 0.35))
	operation := &sim.Operation{Name: "POST /internal/backfill", Work: 0.001, Calls: []*sim.Call{
		{Callee: callee, Operation: callee.Operations[0], Probability: 1, Timeout: 30, AttemptCount: 1},
	}}
	caller.WorkerCount = 1000
	s.Loads = append(s.Loads, &sim.Load{
		Service: caller, Operation: operation, Rate: callee.GetRate() * s.DrawUniform(3, 5), Factors: []sim.Curve{s.GetStep},
	})
	expected := s.Expect(caller.Name)
	expected.Locations, expected.Triggers = []string{caller.Name, callee.Name}, []string{"backfill"}
}

func planNodeNetwork(s *family.Scenario) {
	node, share := s.DrawSharedNode(), s.DrawUniform(0.4, 0.9)
	s.Telemetry.HasClientSpans = true
	s.ChangeCalls(nil, nil, func(attempt *sim.Attempt) {
		isInbound := attempt.Callee.Role == sim.RoleServer && attempt.Target != nil && attempt.Target.Node == node
		if (isInbound || attempt.Caller.Instance.Node == node) && s.DrawBool(share) {
			failAttempt(attempt, "no route to host")
		}
	})
	s.MinAffectedCount = 60
	s.Expect(node.Name)
}

func planDeclinesOfPair(s *family.Scenario) {
	service := s.DrawServer()
	first, second := s.Dimensions[1].Values[s.IntN(2)], s.Dimensions[2].Values[s.IntN(2)]
	s.AddDeclines(service, func(v *sim.Visit) bool {
		return v.Time >= s.Onset && v.Request.Values[1] == first && v.Request.Values[2] == second
	})
	s.Require(s.GetAge() > 3*s.Telemetry.ExportInterval)
	s.MinAffectedCount = 50
	expected := s.Expect(service.Name)
	expected.Values, expected.Triggers = []string{second}, []string{first}
}
