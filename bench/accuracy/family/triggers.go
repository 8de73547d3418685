package family

import (
	"fmt"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Triggers follow public postmortems. Their answers must name what changed, or the one cause of harm in many services.
var Triggers = []Family{
	{Name: "configuration_push", Plan: planConfigurationPush},
	{Name: "database_lock", Plan: planDatabaseLock},
	{Name: "bad_node", Plan: planBadNode},
	{Name: "zone_packet_loss", Plan: planZonePacketLoss, Needs: Traces},
	{Name: "customer_load", Plan: planCustomerLoad, Needs: Traces},
	{Name: "release_breaks_caller", Plan: planReleaseBreaksCaller, Needs: Traces},
	{Name: "release_breaks_callee", Plan: planReleaseBreaksCallee, Needs: Traces},
	{Name: "behind_untraced_service", Plan: planBehindUntracedService, Needs: Traces | Logs},
	{Name: "business_failure", Plan: planBusinessFailure, Needs: Metrics},
	{Name: "rejected_handshakes", Plan: planRejectedHandshakes, Needs: Logs},
	{Name: "release_overloads_callee", Plan: planReleaseOverloadsCallee, Needs: Traces},
	{Name: "kernel_message", Plan: planKernelMessage, Needs: Traces},
	{Name: "costlier_requests", Plan: planCostlierRequests, Needs: Traces},
	{Name: "changed_environment", Plan: planChangedEnvironment},
}

func planConfigurationPush(s *Scenario) {
	service := s.DrawServer()
	for range s.IntN(3) {
		s.PushConfiguration(service, s.DrawUniform(0.1, 0.7)*s.Onset)
	}
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	s.Expect(service.Name).Triggers = []string{s.PushConfiguration(service, s.Onset)}
}

// AddDatabaseLogs adds the routine log of a database, and returns its instance.
func (s *Scenario) AddDatabaseLogs(database *sim.Service) *sim.Instance {
	instance, times := database.Instances[0], sim.Interval{End: s.Duration}
	s.AddLogs(instance, times, 300, Info, "checkpoint complete: wrote %d buffers")
	s.AddLogs(instance, times, max(20, s.Duration/500), Info, "connection authorized: user=app pid=%d")
	return instance
}

func (s *Scenario) addMigration(database *sim.Service) {
	s.AddLog(s.AddDatabaseLogs(database), s.Onset, Info,
		fmt.Sprintf("statement: ALTER TABLE balances ADD COLUMN reserve_%d numeric", s.IntN(100)))
}

func planDatabaseLock(s *Scenario) {
	database := s.DrawRole(sim.RoleDatabase)
	s.addMigration(database)
	s.AddLogs(database.Instances[0], sim.Interval{Start: s.Onset + 1, End: sim.Forever}, 2/database.GetRate(), Info,
		"process %d still waiting for RowExclusiveLock on relation 16402 after 1000.1 ms")
	operation, delay := database.Operations[len(database.Operations)-1], s.DrawLogUniform(1, 30)
	s.Inject(database, s.GetStep, func(v *sim.Visit, _ float64) { v.AddWait(delay) },
		func(v *sim.Visit) bool { return v.Operation == operation })
	timeout := s.DrawLogUniform(1, 20)
	s.ChangeCalls(nil, database, func(attempt *sim.Attempt) { attempt.Timeout = timeout })
	s.Expect(database.Name).Triggers = []string{"ALTER TABLE", "RowExclusiveLock"}
}

// DrawSharedNode returns a node that has instances of at least three servers.
func (s *Scenario) DrawSharedNode() *sim.Node {
	node := sim.DrawElement(s.Random, s.Nodes...)
	s.Require(len(s.FilterServices(func(c *sim.Service) bool {
		return c.Role == sim.RoleServer && s.GetVisibleRate(c)*s.GetAge() > 2*defaultMinAffectedCount &&
			slices.ContainsFunc(c.Instances, func(i *sim.Instance) bool { return i.Node == node })
	})) >= 3)
	return node
}

func planBadNode(s *Scenario) {
	node, harm := s.DrawSharedNode(), s.DrawHarm(s.Entry)
	for _, service := range s.FilterServices(func(c *sim.Service) bool { return c.Role <= sim.RoleConsumer }) {
		s.Inject(service, s.GetStep, harm, func(v *sim.Visit) bool { return v.Instance.Node == node })
	}
	s.MinAffectedCount = 60
	s.Expect(node.Name)
}

// planZonePacketLoss makes calls from or to one zone wait for retransmissions.
func planZonePacketLoss(s *Scenario) {
	zone, share := s.DrawSharedNode().Zone, s.DrawUniform(0.2, 0.6)
	s.Telemetry.HasClientSpans = true
	s.ChangeCalls(nil, nil, func(attempt *sim.Attempt) {
		isTargetInZone := attempt.Callee.Role == sim.RoleServer && attempt.Target != nil && attempt.Target.Node.Zone == zone
		if isTargetInZone || attempt.Caller.Instance.Node.Zone == zone {
			for timeout := 0.2; timeout < 10 && s.DrawBool(share); timeout *= 2 {
				attempt.AddDelay(timeout)
			}
		}
	})
	s.MinAffectedCount = 60
	s.Expect(zone)
}

func planCustomerLoad(s *Scenario) {
	bottleneck, customers := s.DrawServer(), s.Dimensions[0]
	customer := sim.DrawElement(s.Random, customers.Values...)
	s.SetUtilization(bottleneck, s.DrawUniform(0.25, 0.35))
	s.Loads = append(s.Loads, &sim.Load{
		Service: s.Entry, Rate: s.Entry.GetRate() * s.DrawUniform(3, 5), Factors: []sim.Curve{s.DrawShape()},
		Attributes: map[string]string{customers.Key: customer},
	})
	expected := s.Expect(customer)
	expected.Locations, expected.Triggers = []string{s.Entry.Name, bottleneck.Name, customer}, []string{customer}
}

func planReleaseBreaksCaller(s *Scenario) {
	_, callee := s.DrawEdge(sim.RoleServer)
	version, share := s.DrawRelease(callee), s.DrawUniform(0.3, 1)
	s.ChangeCalls(nil, callee, func(attempt *sim.Attempt) {
		if attempt.Target != nil && attempt.Target.Version == version && s.DrawBool(share) {
			attempt.ResponseError = "cannot unmarshal string into field amount of type int64"
			attempt.Caller.Request.IsAffected = true
		}
	})
	s.Expect(callee.Name, "release").Values = []string{version}
}

func planReleaseBreaksCallee(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	version := s.DrawRelease(caller)
	s.Inject(callee, s.GetStep, s.DrawFailures(0.3), func(v *sim.Visit) bool { return v.Caller.Instance.Version == version })
	s.Expect(caller.Name, "release").Values = []string{version}
}

func planBehindUntracedService(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer, sim.RoleExternal)
	s.Require(caller != s.Entry && len(s.ListCallers(callee)) == 1)
	caller.IsUntraced = true
	s.MakeRequired(callee)
	harm := s.DrawFailures(0.2)
	if callee.Role == sim.RoleServer && s.DrawBool(0.5) {
		harm = s.DrawSlowdown(caller)
	}
	s.Inject(callee, s.GetStep, harm, nil)
	s.Expect(callee.Name)
}

// AddDeclines gives each request of service the outcome approved or declined, with the status 200.
// A request for which isBroken is true is mostly declined.
func (s *Scenario) AddDeclines(service *sim.Service, isBroken func(*sim.Visit) bool) {
	usualShare, brokenShare := s.DrawUniform(0.02, 0.08), s.DrawUniform(0.6, 1)
	s.Telemetry.HasDimensions = true
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		outcome := "approved"
		if isBroken(visit) && s.DrawBool(brokenShare) {
			outcome, visit.Request.IsAffected = "declined", true
		} else if s.DrawBool(usualShare) {
			outcome = "declined"
		}
		values := visit.Request.Values
		visit.Attributes = append(visit.Attributes, "transaction.outcome", outcome)
		visit.Outcome = []string{"outcome", outcome, s.Dimensions[1].Key, values[1], s.Dimensions[2].Key, values[2]}
	})
}

func planBusinessFailure(s *Scenario) {
	service, value := s.DrawServer(), sim.DrawElement(s.Random, s.Dimensions[2].Values...)
	s.AddDeclines(service, func(v *sim.Visit) bool { return v.Time >= s.Onset && v.Request.Values[2] == value })
	s.Require(s.GetAge() > 3*s.Telemetry.ExportInterval)
	s.Expect(service.Name).Triggers = []string{value}
}
