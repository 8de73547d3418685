package family

import (
	"strings"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Timing are faults whose onset or end lies awkwardly to the windows of the request, to a change, or to another fault.
var Timing = []Family{
	newTimingFamily("baseline_overlaps_onset", planBaselineOverlapsOnset),
	newTimingFamily("baseline_after_onset", planBaselineAfterOnset),
	newTimingFamily("window_after_onset", planWindowAfterOnset),
	newTimingFamily("change_after_onset", planChangeAfterOnset),
	newTimingFamily("ended_fault_in_window", planEndedFaultInWindow),
	newTimingFamily("fault_after_rollback", planFaultAfterRollback),
	newTimingFamily("recovered_fault", planRecoveredFault),
}

func newTimingFamily(name string, plan func(*Scenario)) Family {
	return Family{Name: name, Plan: plan, History: Range{2400, sim.Hour}, Age: Range{300, 720}}
}

// injectAbruptFault harms a server or a dependency from the onset on.
func (s *Scenario) injectAbruptFault() {
	service := s.DrawRole(sim.RoleServer, sim.RoleDatabase)
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	s.Expect(service.Name)
	s.MinAffectedCount *= 4 // The current window has only a part of them.
}

// setWindows requests the time from start on, and the baseline of the given length that ends at baselineEnd.
func (s *Scenario) setWindows(baselineEnd, baselineLength, start float64) {
	s.HasWindows, s.current = false, sim.Interval{Start: start, End: s.Duration}
	s.baseline = sim.Interval{Start: baselineEnd - baselineLength, End: baselineEnd}
	s.Describe("baseline=%+.0fs..%+.0fs current=%+.0fs", s.baseline.Start-s.Onset, baselineEnd-s.Onset, start-s.Onset)
}

func planBaselineOverlapsOnset(s *Scenario) {
	s.injectAbruptFault()
	end := s.Onset + s.DrawUniform(40, 150)
	s.setWindows(end, end-s.Onset+s.DrawUniform(10, 180), end)
}

func planBaselineAfterOnset(s *Scenario) {
	s.injectAbruptFault()
	start := s.Onset + s.GetAge()*s.DrawUniform(0.5, 0.7)
	s.setWindows(start, (start-s.Onset)*s.DrawUniform(0.6, 0.95), start)
}

func planWindowAfterOnset(s *Scenario) {
	s.injectAbruptFault()
	s.setWindows(s.Onset-s.DrawUniform(600, 1200), 300, s.Onset+s.DrawUniform(45, 150))
}

// planChangeAfterOnset lets an operator react to a fault with a change that does not help.
func planChangeAfterOnset(s *Scenario) {
	service, at := s.DrawServer(), s.Onset+s.DrawLogUniform(12, 150)
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	s.Require(s.GetVisibleRate(service)*(at-s.Onset) >= 40 && (s.HasTraces() || at-s.Onset > 2*s.Telemetry.ExportInterval))
	s.Describe("change=%+.0fs", at-s.Onset)
	expected := s.Expect(service.Name, "service")
	if s.DrawBool(0.5) {
		expected.ExcludedTexts = []string{s.recordRelease(service, s.RollOut(service, at, 20), at)}
	} else {
		expected.ExcludedTexts = []string{s.PushConfiguration(service, at)}
	}
	if s.DrawBool(0.5) {
		s.setWindows(s.Onset-s.DrawUniform(600, 1200), 300, at+s.DrawUniform(-10, 20))
	}
}

// recordRelease states a release as POST /api/v1/changes does, and returns its summary.
func (s *Scenario) recordRelease(service *sim.Service, version string, at float64, words ...string) string {
	summary := strings.Join(append([]string{"deployment of", version}, words...), " ")
	s.AddLog(s.GetReporter("epochstore-changes"), at, Info, summary,
		"change.kind", "release", "change.id", version, "change.services", service.Name)
	return summary
}

// planEndedFaultInWindow requests a window that also has a greater fault of another service, which has ended.
func planEndedFaultInWindow(s *Scenario) {
	service, earlier := s.DrawServer(), s.DrawServer()
	end := s.Onset + s.DrawUniform(-120, 30)
	times := sim.Interval{Start: end - s.DrawUniform(180, 400), End: end}
	s.Inject(earlier, sim.Intervals{times}.GetIndicator, s.DrawFailures(0.6), nil)
	s.Inject(service, s.GetStep, s.DrawFailures(0.15), nil)
	s.Expect(service.Name)
	s.setWindows(times.Start-60, 600, times.Start-60)
}

// planFaultAfterRollback rolls a bad release of half the instances back, while the database begins to fail.
func planFaultAfterRollback(s *Scenario) {
	service, database := s.DrawEdge(sim.RoleDatabase)
	s.MakeRequired(database)
	rollback := s.Onset + s.DrawUniform(-60, 40)
	start, version, oldVersion := rollback-s.DrawUniform(180, 400), s.DrawVersion(), service.Instances[0].Version
	firstCanary := len(service.Instances)
	s.ReplaceInstances(service.Instances[:firstCanary/2], version, start, 10)
	s.ReplaceInstances(service.Instances[firstCanary:], oldVersion, rollback, 10)
	s.Inject(service, sim.Interval{Start: start, End: start}.GetProgress, s.DrawFailures(0.2),
		func(v *sim.Visit) bool { return v.Instance.Version == version })
	s.Inject(database, s.GetStep, s.DrawFailures(0.2), nil)
	s.recordRelease(service, oldVersion, rollback, "as a rollback of", version)
	s.Describe("rollback=%+.0fs", rollback-s.Onset)
	s.Expect(database.Name)
	if s.HasWindows = false; s.DrawBool(0.5) {
		s.setWindows(start-60, 600, start-60)
	}
}

// planRecoveredFault ends a fault a few minutes before a request for what is going on.
func planRecoveredFault(s *Scenario) {
	service := s.DrawServer()
	end := s.Duration - s.DrawUniform(70, 200) - 2*s.Telemetry.ExportInterval*float64(1-min(s.Telemetry.SamplingRatio*10, 1))
	s.Inject(service, sim.Intervals{{Start: end - s.DrawUniform(120, 300), End: end}}.GetIndicator, s.DrawFailures(0.2), nil)
	s.Require(s.GetVisibleRate(service) >= 1)
	s.HasWindows = false
}
