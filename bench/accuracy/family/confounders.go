package family

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// confounders are harmless changes of one server, or of the fleet, at a time. Any case can have them.
var confounders = []struct {
	name        string
	probability float64
	needs       Need // To be visible.
	add         func(s *Scenario, service *sim.Service, at float64)
}{
	{"harmless_release", 0.35, 0, addHarmlessRelease},
	{"harmless_configuration", 0.35, 0, func(s *Scenario, service *sim.Service, at float64) { s.PushConfiguration(service, at) }},
	{"autoscaling", 0.2, 0, addAutoscaling},
	{"rolling_restart", 0.1, 0, addRollingRestart},
	{"sampling_change", 0.06, Traces, addSamplingChange},
	{"log_level_change", 0.1, Logs, addLogLevelChange},
	{"route_mix_change", 0.06, 0, addRouteMixChange},
}

func (s *Scenario) addConfounders() {
	s.addDemandNoise()
	servers := s.ListServers()
	hasRuntimeMetrics := s.Duration < 6*sim.Hour && s.DrawBool(0.5)
	healthCheckInterval := sim.DrawElement(s.Random, 0, 0, max(10, s.Duration/150))
	for _, service := range servers {
		if service.HealthCheckInterval == 0 {
			service.HealthCheckInterval = healthCheckInterval
		}
		s.addLogNoise(service)
		if hasRuntimeMetrics {
			s.addRuntimeMetrics(service)
		}
	}
	noiseLevel, sharedLevel := s.DrawLogUniform(0.04, 0.25), s.DrawLogUniform(0.08, 0.35)
	s.Describe("noise=%.2f shared_noise=%.2f", noiseLevel, sharedLevel)
	getSharedFactor := s.DrawNoise(s.Duration, sharedLevel, s.DrawLogUniform(60, 400))
	for _, service := range s.Services {
		s.addRequestNoise(service, noiseLevel)
		if service.Role != sim.RoleExternal {
			s.ChangeVisits(service, 0, func(visit *sim.Visit) { visit.Work *= getSharedFactor(visit.Time) })
		}
	}
	for _, confounder := range confounders {
		service := sim.DrawElement(s.Random, servers...)
		if s.DrawBool(confounder.probability) && !slices.Contains(s.reservedServices, service) {
			s.reservedServices = append(s.reservedServices, service)
			at := sim.DrawElement(s.Random, s.Onset+s.DrawUniform(-90, 30), s.DrawUniform(0.2, 1)*s.Duration)
			s.Describe("%s=%s@%+.0fs", confounder.name, service.Name, at-s.Onset)
			confounder.add(s, service, at)
		}
	}
}

func (s *Scenario) addDemandNoise() {
	amplitude, phase := s.DrawUniform(0.1, 0.5), s.DrawUniform(0, 2*math.Pi)
	getCycle := func(at float64) float64 { return 1 + amplitude*math.Sin(2*math.Pi*at/sim.Day+phase) }
	s.Loads[0].Factors = append(s.Loads[0].Factors,
		s.DrawNoise(s.Duration, s.DrawLogUniform(0.02, 0.12), s.DrawLogUniform(15, 300)),
		func(at float64) float64 { return getCycle(at) / getCycle(s.Duration) })
}

// addRequestNoise adds autocorrelated latency and failures, Pareto-distributed pauses, and short slow episodes.
func (s *Scenario) addRequestNoise(service *sim.Service, level float64) {
	getLatencyFactor := s.DrawNoise(s.Duration, level*s.DrawUniform(0.5, 1.2), s.DrawLogUniform(15, 400))
	getFailureFactor := s.DrawNoise(s.Duration, 0.8, s.DrawLogUniform(15, 120))
	failureShare := sim.DrawElement(s.Random, 0, 0, 0, s.DrawLogUniform(0.0005, 0.004))
	pauseShare := s.DrawLogUniform(0.001, 0.02)
	var episodes sim.Intervals
	if s.DrawBool(0.25) {
		episodes = s.DrawEpisodes(s.Duration, min(s.Duration, 2*sim.Hour)/s.DrawUniform(5, 12), s.DrawUniform(3, 15))
	}
	episodeFactor, nodeSpeeds := s.DrawUniform(1.5, 4), map[*sim.Node]float64{}
	for _, node := range s.Nodes {
		nodeSpeeds[node] = s.DrawLogNormal(0.1)
	}
	service.OnVisit = append(service.OnVisit, func(visit *sim.Visit) {
		visit.Work *= getLatencyFactor(visit.Time) / cmp.Or(nodeSpeeds[visit.Instance.Node], 1)
		if episodes.Contains(visit.Time) {
			visit.Work *= episodeFactor
		}
		if s.DrawBool(pauseShare) {
			visit.Wait += visit.Operation.Work * min(100, 2*math.Exp(s.ExpFloat64()/1.3))
		}
		if visit.Operation != sim.HealthCheck && s.DrawBool(failureShare*getFailureFactor(visit.Time)) {
			visit.Status, visit.Message = http.StatusInternalServerError, "connection reset by peer"
		}
	})
}

// addRuntimeMetrics adds gauges without limits that drift, and that also rise in the callers of a slow service.
func (s *Scenario) addRuntimeMetrics(service *sim.Service) {
	getDrift, idleCount := s.DrawNoise(s.Duration, s.DrawLogUniform(0.03, 0.4), s.DrawLogUniform(60, 1800)), s.DrawLogUniform(8, 60)
	service.OnScrape = append(service.OnScrape, func(reading *sim.Reading) {
		count := math.Round(idleCount*getDrift(reading.Time)) + float64(reading.RequestCount)
		reading.Gauges = append(reading.Gauges, sim.Gauge{Name: "jvm.thread.count", Value: count},
			sim.Gauge{Name: "process_open_fds", Value: 10 + 2*count})
	})
}

// addLogNoise adds chronic statements of requests, and a background task that logs in bursts.
func (s *Scenario) addLogNoise(service *sim.Service) {
	const maxLogCount = 3000
	for _, log := range []sim.Log{
		{Severity: Info, Body: "request completed"}, {Severity: Warn, Body: "client sent an unknown field"},
		{Severity: Error, Body: "could not record analytics event"},
	} {
		share := min(maxLogCount/service.GetRate()/s.Duration, 1)
		if log.Severity != Info {
			share = min(share, s.DrawLogUniform(0.002, 0.05))
		}
		if s.DrawBool(0.4) {
			s.addRequestLog(service, log, func(float64) float64 { return share })
		}
	}
	if s.Telemetry.HasRequestLogs && s.DrawBool(0.12) {
		s.addBurstyLog(service, sim.DrawElement(s.Random, backgroundLogs...))
	}
}

func (s *Scenario) addRequestLog(service *sim.Service, log sim.Log, getShare sim.Curve) {
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		if s.DrawBool(getShare(visit.Time)) {
			visit.Logs = append(visit.Logs, log)
		}
	})
}

var backgroundLogs = []sim.Log{
	{Severity: Error, Body: "reconciliation of item %d failed, will retry"},
	{Severity: Info, Body: "compacted segment %d"},
	{Severity: Warn, Body: "lease %d is about to expire"},
}

func (s *Scenario) addBurstyLog(service *sim.Service, log sim.Log) {
	gap := min(s.Duration, 4*sim.Hour) / s.DrawUniform(5, 14)
	length := gap * s.DrawUniform(0.1, 0.6)
	interval := length / s.DrawUniform(15, 80)
	for _, burst := range s.DrawEpisodes(s.Duration, gap, length) {
		s.AddLogs(sim.DrawElement(s.Random, service.Instances...), burst, interval, log.Severity, log.Body)
	}
}

func addHarmlessRelease(s *Scenario, service *sim.Service, at float64) {
	s.RollOut(service, at, s.DrawLogUniform(10, 300))
}

func addRollingRestart(s *Scenario, service *sim.Service, at float64) {
	s.ReplaceInstances(service.ListInstances(at), service.Instances[0].Version, at, s.DrawLogUniform(10, 300))
}

func addAutoscaling(s *Scenario, service *sim.Service, at float64) {
	count := len(service.Instances) + sim.DrawElement(s.Random, -1, -1, 1, 3)
	s.AddKubernetesEvent(at, "HorizontalPodAutoscaler", service.Name, "SuccessfulRescale", fmt.Sprint("New size: ", count))
	if count < len(service.Instances) {
		service.Instances[0].Lifetime.End = at
	}
	for len(service.Instances) < count {
		s.StartInstance(service, service.Instances[0].Version, at+s.DrawUniform(2, 15))
	}
}

func addSamplingChange(s *Scenario, _ *sim.Service, at float64) {
	factor, change := s.DrawUniform(0.1, 0.6), sim.Interval{Start: at, End: at}
	if s.Telemetry.SamplingRatio < 0.5 && s.DrawBool(0.4) {
		factor = s.DrawUniform(2, 4)
	}
	s.Telemetry.HasSamplingWeights = s.Telemetry.HasSamplingWeights || s.Telemetry.Metrics == nil
	s.Telemetry.SamplingFactor = func(at float64) float64 { return 1 + (factor-1)*change.GetProgress(at) }
}

func addLogLevelChange(s *Scenario, service *sim.Service, at float64) {
	debugTimes := sim.DrawElement(s.Random, sim.Intervals{{Start: at - 2*sim.Hour, End: at}}, sim.Intervals{{Start: at, End: at + 2*sim.Hour}})
	for _, body := range []string{"entering handler", "resolved principal"} {
		s.addRequestLog(service, sim.Log{Severity: Debug, Body: body}, debugTimes.GetIndicator)
	}
}

// addRouteMixChange adds requests to the slowest route of the entry.
func addRouteMixChange(s *Scenario, _ *sim.Service, at float64) {
	operation := slices.MaxFunc(s.Entry.Operations, func(left, right *sim.Operation) int {
		return cmp.Compare(left.GetLatency(), right.GetLatency())
	})
	s.Loads = append(s.Loads, &sim.Load{
		Service: s.Entry, Operation: operation, Rate: operation.Rate * s.DrawUniform(0.3, 0.8),
		Factors: append(slices.Clone(s.Loads[0].Factors), sim.Interval{Start: at, End: at + 20}.GetProgress),
	})
}
