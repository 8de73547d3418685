package family

import (
	"fmt"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

func planRejectedHandshakes(s *Scenario) {
	_, service := s.DrawEdge(sim.RoleServer, sim.RoleExternal)
	s.Telemetry.HasClientSpans = true
	s.ChangeCalls(nil, service, func(attempt *sim.Attempt) {
		attempt.Error, attempt.Caller.Request.IsAffected = "x509: certificate has expired", true
	})
	if service.Role == sim.RoleServer {
		s.AddLogs(service.Instances[0], s.GetFaultTimes(), 2, Info, "TLS handshake error from port %d: bad certificate")
	}
	s.Expect(service.Name).Triggers = []string{"certificate"}
}

func planReleaseOverloadsCallee(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	s.Require(len(s.ListCallers(callee)) == 1)
	s.SetUtilization(callee, s.DrawUniform(0.2, 0.3))
	repeatCount := 4 + s.IntN(4)
	s.InjectRelease(caller, func(visit *sim.Visit, _ float64) {
		if index := slices.IndexFunc(visit.Calls, func(call *sim.Call) bool { return call.Callee == callee }); index >= 0 {
			visit.Calls = slices.Concat(visit.Calls, slices.Repeat(visit.Calls[index:index+1], repeatCount))
		}
	})
}

func planKernelMessage(s *Scenario) {
	node, share := s.DrawSharedNode(), s.DrawUniform(0.3, 0.7)
	kernel := s.GetReporter("node-problem-detector")
	kernel.Node, s.Telemetry.HasClientSpans, s.MinAffectedCount = node, true, 60
	s.AddLogs(kernel, s.GetFaultTimes(), 5, Warn, "[%d.1] nf_conntrack: table full, dropping packet")
	s.ChangeCalls(nil, nil, func(attempt *sim.Attempt) {
		if attempt.Caller.Instance.Node == node && s.DrawBool(share) {
			attempt.AddDelay(1)
		}
	})
	s.Expect(node.Name).Triggers = []string{"conntrack"}
}

// planCostlierRequests lets one customer's requests need far more work, at their usual rate.
func planCostlierRequests(s *Scenario) {
	service, customer := s.DrawServer(), s.Dimensions[0].Values[s.IntN(3)]
	s.SetUtilization(service, s.DrawUniform(0.25, 0.35))
	s.Telemetry.HasDimensions = true
	s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) {
		if visit.Request.Values[0] == customer {
			visit.Work *= 30
		}
	})
	expected := s.Expect(customer)
	expected.Locations, expected.Triggers = []string{s.Entry.Name, service.Name, customer}, []string{customer}
}

// planChangedEnvironment replaces the pods of a service without a new version.
func planChangedEnvironment(s *Scenario) {
	service := s.DrawServer()
	s.ReplaceInstances(service.ListInstances(s.Onset), service.Instances[0].Version, s.Onset, s.GetAge()*s.DrawUniform(0.1, 0.6))
	s.Inject(service, s.GetStep, s.DrawHarm(service), func(v *sim.Visit) bool { return v.Instance.Lifetime.Start >= s.Onset })
	ticket := fmt.Sprint("CHG-", 1000+s.IntN(9000))
	s.AddLog(s.GetReporter("gitops-controller"), s.Onset-s.DrawUniform(3, 25), Info, "reconciled "+service.Name+" for "+ticket)
	s.Expect(service.Name).Triggers = []string{ticket}
}
