package family

import (
	"fmt"
	"net/http"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
	"github.com/epochstore/epochstore/client"
)

// Named are requests with the symptom of an alert: about a plain fault, about one that only the symptom shows, and
// without any. Onsets are up to 40 minutes old.
var Named = listNamed()

func listNamed() []Family {
	families := []Family{
		{Name: "named_failures", Needs: Traces, Plan: withSymptom(planServiceFailures, nameFailures)},
		{Name: "named_slowdown", Needs: Traces, Plan: withSymptom(planServiceSlowdown, nameSlowSpans)},
		{Name: "named_unrelated", Needs: Traces | Logs | Metrics, Plan: withSymptom(planServiceFault, nameAny)},
		{Name: "named_dependency", Needs: Traces | Logs | Metrics, Plan: withSymptom(planDependencyFault, nameAny)},
		{Name: "named_release", Needs: Traces | Logs | Metrics, Plan: withSymptom(planBadRelease, nameAny)},
		{Name: "named_log_text", Needs: Logs, Plan: planRisingLogText},
		{Name: "named_slow_tail", Needs: Traces, Plan: planSlowTail},
		{Name: "named_counter_label", Needs: Metrics, Plan: planRisingCounterLabel},
		{Name: "named_healthy", Needs: Traces | Logs | Metrics, Plan: withSymptom(func(*Scenario) {}, nameAny)},
	}
	for index := range families {
		families[index].History, families[index].Age = Range{2 * sim.Hour, 3 * sim.Hour}, Range{2 * sim.Minute, 40 * sim.Minute}
	}
	return families
}

func withSymptom(plan, nameSymptom func(*Scenario)) func(*Scenario) {
	return func(s *Scenario) {
		plan(s)
		nameSymptom(s)
		s.Describe("symptom=%v", s.Symptom)
	}
}

func (s *Scenario) nameFilter(signal client.Signal, field, operator string, value any) {
	s.Symptom = client.NamedSymptom{Signal: signal, Filter: []client.Filter{{Field: field, Op: operator, Value: value}}}
}

func nameFailures(s *Scenario) { s.nameFilter(client.Traces, "status", "=", "error") }

func nameSlowSpans(s *Scenario) {
	s.nameFilter(client.Traces, "duration_ns", ">", int64(1e9*s.Entry.GetLatency()*s.DrawLogUniform(1.2, 4)))
}

func nameAny(s *Scenario) {
	nameMetric := func(s *Scenario) {
		s.Require(s.Telemetry.Metrics.GetServerDuration() != "")
		s.Symptom = client.NamedSymptom{Metric: s.Telemetry.Metrics.GetServerDuration(), Ratio: s.DrawUniform(1.5, 3)}
	}
	sim.DrawElement(s.Random, nameFailures, nameSlowSpans, nameMetric,
		func(s *Scenario) { s.nameFilter(client.Logs, "severity", ">=", "error") },
		func(s *Scenario) { s.nameFilter(client.Logs, "body", "contains", "fail") })(s)
}

// planRisingLogText raises the share of requests with a warning, whose text is in the template or in a masked value.
func planRisingLogText(s *Scenario) {
	service, usualShare := s.DrawServer(), sim.DrawElement(s.Random, 0, s.DrawLogUniform(0.005, 0.05))
	share := max(usualShare*s.DrawUniform(4, 10), 0.1)
	formats := sim.DrawElement(s.Random,
		[2]string{"quota exhausted for account %d", "quota reserved for account %d"},
		[2]string{"account %d checked, result=exhausted", "account %d checked, result=reserved"})
	s.Describe("usual=%.3f share=%.2f text=%q", usualShare, share, formats[0])
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		isAdded, format := visit.Time >= s.Onset && s.DrawBool(share), formats[1]
		if isAdded || s.DrawBool(usualShare) {
			format, visit.Request.IsAffected = formats[0], visit.Request.IsAffected || isAdded
		}
		visit.Logs = append(visit.Logs, sim.Log{Severity: Warn, Body: fmt.Sprintf(format, s.IntN(90000))})
	})
	s.nameFilter(client.Logs, "body", "contains", "exhausted")
	s.MinAffectedCount = 60
	s.Expect(service.Name)
}

// planSlowTail delays a few percent of the requests of the entry, by less than unnamed latency needs.
func planSlowTail(s *Scenario) {
	share, latency := s.DrawUniform(0.05, 0.2), s.Entry.GetLatency()
	delay := latency * s.DrawUniform(1.5, 3)
	s.Describe("share=%.2f delay=%.0fms latency=%.0fms", share, 1000*delay, 1000*latency)
	s.ChangeVisits(s.Entry, s.Onset, func(visit *sim.Visit) {
		if s.DrawBool(share) {
			visit.AddWait(delay)
		}
	})
	s.nameFilter(client.Traces, "duration_ns", ">", int64(1e9*(latency+0.7*delay)))
	s.MinAffectedCount = 60
	s.Expect(s.Entry.Name)
}

// planRisingCounterLabel multiplies one of the label sets of a counter, which the rollups store as a sum or not at all.
func planRisingCounterLabel(s *Scenario) {
	service, factor := s.DrawServer(), s.DrawUniform(4, 10)
	queues := []string{"orders", "refunds", "payouts", "emails", "exports", "audits"}[:2+s.IntN(5)]
	name, share := sim.DrawElement(s.Random, "job_errors_total", "jobs_deferred_total"), 0.08
	s.Describe("metric=%s label_sets=%d factor=%.1f", name, len(queues), factor)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		queue := sim.DrawElement(s.Random, queues...)
		isAdded := visit.Time >= s.Onset && slices.Index(queues, queue) == 0 && s.DrawBool(share*(factor-1))
		if visit.Status < http.StatusBadRequest && (isAdded || s.DrawBool(share)) {
			visit.Outcome, visit.OutcomeName = []string{"worker_pool", queue}, name
			visit.Request.IsAffected = visit.Request.IsAffected || isAdded
		}
	})
	s.Symptom, s.MinAffectedCount = client.NamedSymptom{Metric: name, Ratio: 2}, 60
	s.Expect(service.Name)
}
