package simulation

import (
	"cmp"
	"time"

	"github.com/epochstore/epochstore/bench/accuracy/score"
	"github.com/epochstore/epochstore/bench/accuracy/store"
)

// HealthCheck is the operation of the probes that Service.HealthCheckInterval enables.
var HealthCheck = &Operation{Name: "GET /readyz", Work: 0.0003, WorkSigma: 0.3}

// Output is the result of a simulation.
type Output struct {
	Batches []store.Batch
	// AffectedCount is the number of requests with IsAffected. In a fleet with traces, only sampled ones count.
	AffectedCount int
	Truth         score.Truth // Without the onset.
}

type instanceState struct {
	workers, cores, pool semaphore
	poolWaitCount        int     // Unlike pool.waiters, it omits the attempts that have timed out.
	busySeconds          float64 // On cores, since the last export.
	isLagging            bool    // Further records arrive after the snapshot.
	buffers              *recordBuffers
	instruments          instruments
}

// CountQueued returns the number of requests that are waiting for a core.
func (i *Instance) CountQueued() int { return len(i.cores.waiters) }

type simulator struct {
	scheduler
	*Fleet
	startNanos int64
	output     Output
	err        error
}

// Run simulates the fleet, whose last records are at end. exportRandom draws only the phases and noise of the metric
// exports. A fleet can run once.
func (f *Fleet) Run(end time.Time, exportRandom *Random) (Output, error) {
	s := &simulator{Fleet: f, startNanos: end.UnixNano() - int64(f.Duration*1e9)}
	s.output.Truth.Requests = map[string][]score.Request{}
	if f.Telemetry.Metrics != nil {
		s.output.Truth.ExportInterval = time.Duration(f.Telemetry.ExportInterval * float64(time.Second))
	}
	var instances []*Instance
	for _, service := range f.Services {
		instances = append(instances, service.Instances...)
	}
	for _, instance := range instances {
		s.startInstance(instance, exportRandom)
	}
	for _, log := range f.logs {
		if log.instance.Lifetime.Contains(log.time) && !log.instance.Outages.Contains(log.time) {
			s.scheduleAfter(log.time, func() { s.emitLog(log.instance, nil, log.severity, log.body, log.attributes...) })
		}
	}
	for _, series := range f.series {
		s.startSeries(series, exportRandom)
	}
	for _, load := range f.Loads {
		s.startLoad(load)
	}
	s.runUntil(f.Duration)
	for _, instance := range instances {
		if f.Telemetry.BatchInterval == 0 {
			s.flushRecords(instance)
		}
	}
	return s.output, s.err
}

func (s *simulator) startInstance(instance *Instance, exportRandom *Random) {
	service, lifetime := instance.Service, instance.Lifetime
	instance.workers.capacity, instance.cores.capacity = service.WorkerCount, service.CoreCount
	instance.pool.capacity = service.PoolSize
	if interval := service.HealthCheckInterval; interval > 0 {
		start := max(0, lifetime.Start-service.StartupTime) + interval*s.random.Float64()
		s.scheduleEvery(Interval{start, min(lifetime.End, cmp.Or(service.HealthCheckEnd, Forever))}, interval, func() {
			if !instance.Outages.Contains(s.now) {
				request := s.drawRequest(nil)
				s.serveVisit(&Visit{Request: request, Instance: instance, Operation: HealthCheck},
					s.startTrace(request), func(int) {})
			}
		})
	}
	if interval := s.Telemetry.BatchInterval; interval > 0 {
		start := s.Duration - batchedDuration + interval*exportRandom.Float64()
		s.scheduleEvery(Interval{start, Forever}, interval, func() { s.flushRecords(instance) })
	}
	if service.TelemetryLag > 0 {
		s.scheduleAfter(s.Duration-service.TelemetryLag, func() {
			s.flushRecords(instance)
			instance.isLagging = true
		})
	}
	if s.Telemetry.Metrics != nil && service.Role <= RoleConsumer {
		s.startExports(instance, exportRandom)
	}
}

// startLoad schedules the arrivals of load, whose rate is constant within each step.
func (s *simulator) startLoad(load *Load) {
	const step = 2.0
	sendRequest := func() { s.sendRequest(load) }
	s.scheduleEvery(Interval{0, Forever}, step, func() {
		rate := load.Rate
		for _, getFactor := range load.Factors {
			rate *= getFactor(s.now)
		}
		for delay := s.random.ExpFloat64() / rate; rate > 0 && delay < step; delay += s.random.ExpFloat64() / rate {
			s.scheduleAfter(delay, sendRequest)
		}
	})
}

func (s *simulator) drawRequest(load *Load) *Request {
	ratio := s.Telemetry.SamplingRatio
	if s.Telemetry.SamplingFactor != nil {
		ratio = min(1, ratio*s.Telemetry.SamplingFactor(s.now))
	}
	return &Request{
		Time: s.now, Load: load, samplingRatio: ratio, isSampled: s.random.DrawBool(ratio),
	}
}

func (s *simulator) sendRequest(load *Load) {
	request := s.drawRequest(load)
	if request.Operation = load.Operation; request.Operation == nil {
		remainingRate := s.random.Float64() * load.Service.GetRate()
		for _, request.Operation = range load.Service.Operations {
			if remainingRate -= request.Operation.Rate; remainingRate < 0 {
				break
			}
		}
	}
	request.Values = make([]string, len(s.Dimensions))
	for index, dimension := range s.Dimensions {
		if request.Values[index] = load.Attributes[dimension.Key]; request.Values[index] == "" {
			draw := s.random.Float64()
			request.Values[index] = dimension.Values[int(draw*(1+draw)/2*float64(len(dimension.Values)))]
		}
	}
	for _, hook := range s.OnRequest {
		hook(request)
	}
	s.countAffected(request)
	if instance := s.chooseInstance(load.Service); !request.IsDropped && instance != nil && !instance.Outages.Contains(s.now) {
		s.serveVisit(&Visit{Request: request, Instance: instance, Operation: request.Operation},
			s.startTrace(request), func(int) {})
	}
}

func (s *simulator) countAffected(request *Request) {
	if request.IsAffected && !request.isCounted && (request.isSampled || s.Telemetry.SamplingRatio == 0) {
		request.isCounted = true
		const evidentCount = 10
		if s.output.AffectedCount++; s.output.AffectedCount == evidentCount {
			s.output.Truth.FirstHarm = s.getTimestamp(s.now).AsTime()
		}
	}
}

// chooseInstance balances the load at random. It notices an outage only after a delay.
func (s *simulator) chooseInstance(service *Service) (chosen *Instance) {
	const detectionDelay = 10
	candidateCount := 0
	for _, instance := range service.Instances {
		isEjected := instance.Outages.Contains(s.now) && instance.Outages.Contains(s.now-detectionDelay)
		if instance.Lifetime.Contains(s.now) && !isEjected {
			if candidateCount++; s.random.IntN(candidateCount) == 0 {
				chosen = instance
			}
		}
	}
	return chosen
}
