package family

import sim "github.com/epochstore/epochstore/bench/accuracy/simulation"

// Ambiguous have two explanations that give the same records. One of them can be a harmless change.
var Ambiguous = []Family{
	{Name: "release_or_coincidence", Plan: planReleaseOrCoincidence, Needs: Traces},
	{Name: "host_or_zone", Plan: planHostOrZone, Needs: Traces},
	{Name: "loss_or_sampling", Plan: planLossOrSampling, Needs: Traces, History: Range{900, sim.Hour}},
	{
		Name: "old_partly_skipped_step", Plan: planPartlySkippedStep, Needs: Traces | Logs, History: Range{sim.Hour, 2 * sim.Hour}, Age: Range{660, 1200},
	},
	{Name: "burst_in_newest_point", Plan: planBurstInNewestPoint, Needs: NoTraces, History: Range{1200, sim.Hour}, Age: Range{40, 65}},
	{Name: "unrecorded_call_or_shared_machine", Plan: planCallOrSharedMachine, Needs: Traces},
}

// planReleaseOrCoincidence starts a fault about a minute after a rollout that leaves no other version.
func planReleaseOrCoincidence(s *Scenario) {
	service := s.DrawServer()
	s.RollOut(service, s.Onset-s.DrawUniform(45, 100), 5)
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	s.Expect(service.Name, "release")
	s.Expect(service.Name, "service")
	s.Label.IsAmbiguous = true
}

func planHostOrZone(s *Scenario) {
	instance := s.DrawServer().Instances[0]
	instance.Node = &sim.Node{Name: "node-ffff", Zone: "ap-south-1d"}
	s.injectHostFault(instance)
	s.Expect(instance.Node.Zone).Locations = []string{instance.Node.Zone, instance.Node.Name}
	s.Label.IsAmbiguous = true
}

func planLossOrSampling(s *Scenario) {
	s.injectLoss(s.GetStep, 0.5)
	s.reservedServices = s.ListServers()
	s.Telemetry.Metrics, s.Telemetry.HasRequestLogs, s.Telemetry.HasSamplingWeights = nil, false, false
	s.Label.IsAmbiguous = true
}

func planPartlySkippedStep(s *Scenario) {
	planSkippedStep(s, s.DrawUniform(0.4, 0.6))
	s.Label.IsAmbiguous = true
}

// planBurstInNewestPoint has a burst that no later point shows to have ended. A report may omit it, but not be certain.
func planBurstInNewestPoint(s *Scenario) {
	planShortBurst(s)
	s.Telemetry.ExportInterval, s.Label.IsAmbiguous = 60, true
}

func planCallOrSharedMachine(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	s.Require(len(s.ListCallers(callee)) == 1)
	for _, call := range caller.ListCalls(callee) {
		call.IsUnrecorded, call.Timeout = true, sim.Minute
	}
	s.Inject(callee, s.GetStep, s.DrawSlowdown(caller), nil)
	s.Scope, s.Telemetry.Metrics = nil, nil
	s.Expect(callee.Name)
	s.Expect(caller.Name)
	s.Label.IsAmbiguous = true
}
