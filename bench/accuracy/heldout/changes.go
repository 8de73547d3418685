package heldout

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/epochstore/epochstore/bench/accuracy/family"
	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// changeLogger logs one change of service, and returns the text that identifies it.
type changeLogger func(s *family.Scenario, service *sim.Service, at float64) string

// logAmongOthers logs a change of service at a time, and several harmless ones of the same kind.
func (logChange changeLogger) logAmongOthers(s *family.Scenario, service *sim.Service, at float64) string {
	for range 1 + s.IntN(8) {
		other, otherTime := sim.DrawElement(s.Random, s.ListServers()...), s.Duration*s.Float64()
		if other != service || otherTime < at-5*sim.Minute {
			logChange(s, other, otherTime)
		}
	}
	return logChange(s, service, at)
}

func drawName(s *family.Scenario, prefixes ...string) string {
	return fmt.Sprintf("%s-%d", sim.DrawElement(s.Random, prefixes...), 1000+s.IntN(9000))
}

func logSecretRotation(s *family.Scenario, service *sim.Service, at float64) string {
	name := drawName(s, "db-password", "api-token")
	s.AddLog(s.GetReporter("vault"), at, family.Info,
		fmt.Sprintf(`{"type":"response","request":{"operation":"update","path":"kv/data/prod/%s/%s"}}`, service.Name, name))
	return name
}

func logNetworkPolicy(s *family.Scenario, service *sim.Service, at float64) string {
	name := drawName(s, "restrict-ingress", "pci-segment")
	s.AddLog(s.GetReporter("kube-apiserver"), at, family.Info, "audit", "verb", "create", "objectRef.resource", "networkpolicies",
		"objectRef.name", name, "podSelector", "app="+service.Name)
	return name
}

func logRuleBundle(s *family.Scenario, service *sim.Service, at float64) string {
	name := drawName(s, "ruleset", "model")
	for _, instance := range service.ListInstances(at) {
		s.AddLog(instance, at-2*s.Float64(), family.Info, fmt.Sprintf("swapped in %s (%d entries)", name, 200+s.IntN(50)))
	}
	return name
}

func logHelmUpgrade(s *family.Scenario, service *sim.Service, at float64) string {
	ticket := drawName(s, "OPS", "CHG")
	s.AddLog(s.GetReporter("argocd-application-controller"), at, family.Info,
		fmt.Sprintf(`level=info msg="Sync operation succeeded" application=prod-%s ticket=%s`, service.Name, ticket))
	return ticket
}

func planRotatedSecret(s *family.Scenario) {
	caller, callee := s.DrawEdge(sim.RoleDatabase, sim.RoleExternal)
	s.MakeRequired(callee)
	s.ChangeVisits(callee, s.Onset, func(visit *sim.Visit) {
		if visit.Caller.Instance.Service == caller {
			visit.Fail(http.StatusInternalServerError, "authentication failed")
		}
	})
	expected := s.Expect(caller.Name)
	expected.Locations = []string{caller.Name, callee.Name}
	expected.Triggers = []string{changeLogger(logSecretRotation).logAmongOthers(s, caller, s.Onset-s.DrawUniform(1, 40))}
}

func planNetworkPolicy(s *family.Scenario) {
	_, callee := s.DrawEdge(sim.RoleServer)
	s.Telemetry.HasClientSpans = true
	s.ChangeCalls(nil, callee, func(attempt *sim.Attempt) { failAttempt(attempt, "dial tcp: i/o timeout") })
	s.Expect(callee.Name).Triggers = []string{changeLogger(logNetworkPolicy).logAmongOthers(s, callee, s.Onset-s.DrawUniform(1, 5))}
}

func planRuleBundle(s *family.Scenario) {
	service := s.DrawServer()
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	s.Expect(service.Name).Triggers = []string{changeLogger(logRuleBundle).logAmongOthers(s, service, s.Onset)}
}

func planGlobalFile(s *family.Scenario) {
	name, harm := drawName(s, "features", "geoip"), s.DrawFailures(0.15)
	s.AddLog(s.GetReporter("distributor"), s.Onset-3, family.Info, "propagating "+name+".bin to all subscribers")
	expected := s.Expect("distributor")
	for range 3 {
		service := s.DrawServer()
		for _, instance := range service.Instances {
			s.AddLog(instance, s.Onset-s.Float64(), family.Info, "loaded data file", "file", name+".bin")
		}
		s.Inject(service, s.GetStep, harm, nil)
		expected.Locations = append(expected.Locations, service.Name)
	}
	expected.Triggers = []string{name}
}

func planHarmlessChanges(s *family.Scenario) {
	for _, logChange := range []changeLogger{logSecretRotation, logNetworkPolicy, logRuleBundle, logHelmUpgrade} {
		logChange.logAmongOthers(s, sim.DrawElement(s.Random, s.ListServers()...), s.Onset)
	}
}

func planReleaseOverloadsDatabase(s *family.Scenario) {
	caller, database := s.DrawEdge(sim.RoleDatabase)
	s.SetUtilization(database, s.DrawUniform(0.25, 0.4))
	s.InjectRelease(caller, func(visit *sim.Visit, _ float64) {
		visit.Calls = slices.Concat(visit.Calls, slices.Repeat(caller.ListCalls(database)[:1], 8))
	})
}

func planNodeUpgrade(s *family.Scenario) {
	node, harm, name := s.DrawSharedNode(), s.DrawHarm(s.Entry), drawName(s, "systemd", "containerd")
	for _, service := range s.ListServers() {
		s.Inject(service, s.GetStep, harm, func(v *sim.Visit) bool { return v.Instance.Node == node })
	}
	s.AddLog(s.GetReporter("patch-manager"), s.Onset-s.DrawUniform(2, 20), family.Info, "installed "+name+" on "+node.Name)
	s.MinAffectedCount = 60
	s.Expect(node.Name).Triggers = []string{name}
}

func planPartialFlag(s *family.Scenario) {
	service, customers := s.DrawServer(), s.Dimensions[0].Values[1:4]
	s.Inject(service, s.GetStep, s.DrawFailures(0.6), func(v *sim.Visit) bool { return slices.Contains(customers, v.Request.Values[0]) })
	s.Expect(service.Name).Triggers = []string{changeLogger(logFlagChange).logAmongOthers(s, service, s.Onset-s.DrawUniform(5, 60))}
}
