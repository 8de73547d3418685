package family

import (
	"math"
	"net/http"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// routineHistory is that of a tenant that has started to send data recently.
var routineHistory = Range{1800, sim.Hour}

// routine are the healthy families with the scheduled work and the usual operations of a production fleet.
var routine = []Family{
	{Name: "cron_job", Plan: planCronJob, History: routineHistory},
	{Name: "batch_client", Plan: planBatchClient, History: routineHistory},
	{Name: "slow_warm_up", Plan: planSlowWarmUp, History: routineHistory, Age: Range{90, 600}},
	{Name: "sale_with_chronic_errors", Plan: planSaleWithChronicErrors, Needs: Logs, History: routineHistory},
	{Name: "gc_pauses", Plan: planGCPauses, History: routineHistory},
	{Name: "crawler", Plan: planCrawler, History: routineHistory},
	{Name: "drain_with_resets", Plan: planDrainWithResets, History: routineHistory, Age: Range{150, 600}},
	{Name: "recovered_outage", Plan: planRecoveredOutage, History: routineHistory, Age: Range{200, 700}},
	{Name: "reworded_logs", Plan: planRewordedLogs, Needs: Logs, History: routineHistory},
	{Name: "new_slow_route", Plan: planNewSlowRoute, History: routineHistory},
}

// drawSchedule returns the runs of a periodic job, of which at least three precede the current window.
func (s *Scenario) drawSchedule() (runs sim.Intervals) {
	period := sim.DrawElement(s.Random, 60.0, 120, 300, 600)
	length := period * s.DrawUniform(0.1, 0.3)
	s.Require(4*period < s.Onset)
	for at := math.Mod(s.Duration-s.DrawUniform(0.3, 1.5)*length, period); at < s.Duration; at += period {
		runs = append(runs, sim.Interval{Start: at, End: at + length*s.DrawUniform(0.8, 1.25)})
	}
	s.Describe("period=%.0fs length=%.0fs", period, length)
	s.HasWindows = s.HasWindows && s.GetAge() > period
	return runs
}

// planCronJob runs a job inside a server, which takes its CPU, delays its requests a little, and logs skipped items.
func planCronJob(s *Scenario) {
	service, runs := s.DrawServer(), s.drawSchedule()
	factor, cpuShare := s.DrawUniform(1.2, 3), s.DrawUniform(0.6, 0.98)
	s.Inject(service, runs.GetIndicator, func(visit *sim.Visit, _ float64) { visit.Work *= factor }, nil)
	service.OnScrape = append(service.OnScrape, func(reading *sim.Reading) {
		reading.CPU = max(reading.CPU, cpuShare*runs.GetIndicator(reading.Time))
	})
	severity := sim.DrawElement(s.Random, Warn, Error)
	for _, run := range runs {
		s.AddLogs(service.Instances[0], run, 0.5, Info, "exported page %d")
		s.AddLogs(service.Instances[0], run, s.DrawUniform(2, 5), severity, "skipping record %d: no matching account")
	}
}

// planBatchClient sends a multiple of the usual requests to one route on a schedule.
func planBatchClient(s *Scenario) {
	operation := sim.DrawElement(s.Random, s.Entry.Operations...)
	s.Loads = append(s.Loads, &sim.Load{
		Service: s.Entry, Operation: operation, Rate: operation.Rate * s.DrawUniform(2, 5),
		Factors: []sim.Curve{s.drawSchedule().GetIndicator},
	})
}

// planSlowWarmUp releases a version whose processes compile their code and fill their caches for a minute or two.
func planSlowWarmUp(s *Scenario) {
	service := s.DrawServer()
	version := s.RollOut(service, s.Onset, s.GetAge()*s.DrawUniform(0.1, 0.5))
	extraWork, timeConstant := s.DrawUniform(1, 5), s.DrawUniform(10, min(50, s.GetAge()/5))
	s.Describe("extra_work=%.1f time_constant=%.0fs", extraWork, timeConstant)
	getColdShare := func(instance *sim.Instance, at float64) float64 {
		if instance.Version != version {
			return 0
		}
		return math.Exp((instance.Lifetime.Start - at) / timeConstant)
	}
	s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) { visit.Work *= 1 + extraWork*getColdShare(visit.Instance, visit.Time) })
	service.OnScrape = append(service.OnScrape, func(reading *sim.Reading) {
		coldShare := getColdShare(reading.Instance, reading.Time)
		reading.CPU, reading.Memory = reading.CPU+1.5*coldShare, reading.Memory*(1-0.6*math.Cbrt(coldShare))
	})
	s.HasWindows = false
}

func planSaleWithChronicErrors(s *Scenario) {
	share := s.DrawLogUniform(0.02, 0.3)
	s.addRequestLog(s.DrawServer(), sim.Log{Severity: Error, Body: "coupon lookup failed, continuing without a discount"},
		func(float64) float64 { return share })
	s.ScaleDemand(s.DrawShape(), s.DrawUniform(2.5, 5))
}

// planGCPauses stops each process of a server whenever its heap is nearly full.
func planGCPauses(s *Scenario) {
	service, pauses := s.DrawServer(), map[*sim.Instance]sim.Intervals{}
	period, length, peakShare := s.DrawLogUniform(30, 300), s.DrawLogUniform(0.1, 1.5), s.DrawUniform(0.75, 0.92)
	s.Describe("period=%.0fs pause=%.2fs", period, length)
	for _, instance := range service.Instances {
		for at := period * s.Float64(); at < s.Duration+2*period; at += period * s.DrawUniform(0.7, 1.3) {
			pauses[instance] = append(pauses[instance], sim.Interval{Start: at, End: at + length*s.DrawLogNormal(0.5)})
		}
	}
	getNextPause := func(instance *sim.Instance, at float64) sim.Interval {
		return pauses[instance][pauses[instance].CountEnded(at)]
	}
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		if pause := getNextPause(visit.Instance, visit.Time); pause.Contains(visit.Time) {
			visit.Wait += pause.End - visit.Time
		}
	})
	service.OnScrape = append(service.OnScrape, func(reading *sim.Reading) {
		reading.Memory = peakShare - 0.35*(getNextPause(reading.Instance, reading.Time).End-reading.Time)/period
	})
}

// planCrawler adds requests that the entry rejects as invalid. The usual requests succeed as before.
func planCrawler(s *Scenario) {
	operation := sim.DrawElement(s.Random, s.Entry.Operations[0], &sim.Operation{Name: "GET /*", Work: 0.001, WorkSigma: 0.3})
	load := &sim.Load{Service: s.Entry, Operation: operation, Rate: s.Entry.GetRate() * s.DrawUniform(0.8, 3), Factors: []sim.Curve{s.GetStep}}
	status := sim.DrawElement(s.Random, http.StatusNotFound, http.StatusUnauthorized, http.StatusBadRequest)
	s.Loads = append(s.Loads, load)
	s.ChangeVisits(s.Entry, s.Onset, func(visit *sim.Visit) {
		if visit.Request.Load == load {
			visit.Status = status
		}
	})
}

// planDrainWithResets drains a node whose pods fail their last requests.
func planDrainWithResets(s *Scenario) {
	planNodeDrain(s)
	length := s.DrawUniform(1, 5)
	for _, service := range slices.Compact(slices.Clone(s.reservedServices)) {
		s.ChangeVisits(service, s.Onset, func(visit *sim.Visit) {
			if visit.Time > visit.Instance.Lifetime.End-length {
				visit.Status, visit.Message = http.StatusServiceUnavailable, "server is shutting down"
			}
		})
	}
	s.HasWindows = false
}

// planRecoveredOutage harms a server or a database for up to a minute, as a failover does, minutes before the request.
func planRecoveredOutage(s *Scenario) {
	service := s.DrawRole(sim.RoleServer, sim.RoleDatabase)
	s.Inject(service, sim.Intervals{{Start: s.Onset, End: s.Onset + s.DrawUniform(10, 60)}}.GetIndicator, s.DrawHarm(service), nil)
	s.HasWindows = false
}

// planRewordedLogs releases a version with other words for an informational statement and for a chronic error.
func planRewordedLogs(s *Scenario) {
	service, errorShare := s.DrawServer(), s.DrawLogUniform(0.02, 0.3)
	version := s.DrawRelease(service)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		logs := []sim.Log{{Severity: Info, Body: "stored the order"}, {Severity: Error, Body: "address could not be normalized"}}
		if visit.Instance.Version == version {
			logs[0].Body, logs[1].Body = "order persisted to primary storage", "geocoder returned no match for this input"
		}
		if !s.DrawBool(errorShare) {
			logs = logs[:1]
		}
		visit.Logs = append(visit.Logs, logs...)
	})
}

// planNewSlowRoute launches a route that is slower than the others by design. Gauges without routes cannot show that.
func planNewSlowRoute(s *Scenario) {
	s.Require(s.Telemetry.Metrics != sim.AggregateMetrics)
	load := &sim.Load{
		Service: s.Entry, Operation: &sim.Operation{Name: "POST /v1/exports", Work: 0.002, WorkSigma: 0.3},
		Rate: s.Entry.GetRate() * s.DrawUniform(0.05, 0.3), Factors: []sim.Curve{s.GetStep},
	}
	s.Loads = append(s.Loads, load)
	delay := s.Entry.GetLatency() * s.DrawUniform(3, 10)
	s.ChangeVisits(s.Entry, s.Onset, func(visit *sim.Visit) {
		if visit.Request.Load == load {
			visit.Wait += delay * s.DrawLogNormal(0.4)
		}
	})
}
