package family

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Loads saturate a component. Their answers must name the source of the load, or else the fault that only looks like
// load. The last ones are harmless.
var Loads = listLongFamilies(Traces|Metrics, []namedPlan{
	{"customer_flood", func(s *Scenario) { planCustomerFlood(s, true) }},
	{"route_surge", planRouteSurge},
	{"batch_job", func(s *Scenario) { planBatchJob(s, true) }},
	{"expensive_report", planExpensiveReport},
	{"call_amplification", planCallAmplification},
	{"lost_cache", func(s *Scenario) { planCacheMisses(s, true, true) }},
	{"cold_cache", func(s *Scenario) { planCacheMisses(s, false, true) }},
	{"large_payloads", func(s *Scenario) { planLargePayloads(s, true) }},
	{"retry_loop", planRetryLoop},
	{"retries_after_fault", planRetriesAfterFault},
	{"fault_beside_flood", planFaultBesideFlood},
	{"harmless_flood", func(s *Scenario) { planCustomerFlood(s, false) }},
	{"harmless_batch_job", func(s *Scenario) { planBatchJob(s, false) }},
	{"harmless_cold_cache", func(s *Scenario) { planCacheMisses(s, false, false) }},
	{"harmless_payloads", func(s *Scenario) { planLargePayloads(s, false) }},
})

type namedPlan struct {
	name string
	plan func(*Scenario)
}

// listLongFamilies returns families with about 40 minutes of data, of which some are clusters.
func listLongFamilies(needs Need, plans []namedPlan) (families []Family) {
	for _, p := range plans {
		families = append(families, Family{
			Name: p.name, Needs: needs, History: Range{1500, 2400}, Age: Range{240, 600}, Plan: func(s *Scenario) {
				if metrics := s.Telemetry.Metrics; s.DrawBool(0.3) {
					s.DrawCluster()
					s.Telemetry.Metrics = metrics
				}
				p.plan(s)
			},
		})
	}
	return families
}

// drawCustomers replaces the customers by 12 to 20,000, and returns one of them.
func (s *Scenario) drawCustomers() string {
	convention := sim.DrawElement(s.Random, [2]string{"merchant.id", "m_%d"}, [2]string{"enduser.id", "u%d"},
		[2]string{"app.tenant", "org-%d"}, [2]string{"api_key_id", "key_%x"}, [2]string{"shop", "store%d.example"},
		[2]string{"user_agent.original", "sdk/%d"})
	customers := sim.Dimension{Key: convention[0]}
	for index := range int(s.DrawLogUniform(12, 20_000)) {
		customers.Values = append(customers.Values, fmt.Sprintf(convention[1], 700_000+7*index))
	}
	s.Dimensions[0] = customers
	s.Describe("customers=%d", len(customers.Values))
	return sim.DrawElement(s.Random, customers.Values...)
}

// countVisits returns the expected number of requests of service for one request of operation.
func countVisits(operation *sim.Operation, service *sim.Service) (count float64) {
	if slices.Contains(service.Operations, operation) {
		return 1
	}
	for _, call := range operation.Calls {
		count += call.Probability * countVisits(call.Operation, service)
	}
	return count
}

// limitCapacity lets service handle only factor times its usual requests: by its cores, its workers or a rate limit.
func (s *Scenario) limitCapacity(service *sim.Service, factor float64) {
	if s.isRejected {
		return
	}
	s.Describe("bottleneck=%s capacity=x%.1f", service.Name, factor)
	switch {
	case service.Role == sim.RoleConsumer:
		s.ChangeVisits(service, 0, func(visit *sim.Visit) {
			visit.Wait += float64(service.WorkerCount*len(service.Instances)) / service.GetRate() / factor
			visit.Request.IsAffected = visit.Request.IsAffected || visit.Time > s.Onset
		})
		s.Scope = nil
	case service.Role == sim.RoleExternal || service.Role == sim.RoleServer && s.DrawBool(0.25):
		s.limitRate(service, factor*service.GetRate())
	default:
		s.SetUtilization(service, 1/factor)
	}
}

// limitRate gives service a token bucket.
func (s *Scenario) limitRate(service *sim.Service, rate float64) {
	status, burst := sim.DrawElement(s.Random, http.StatusTooManyRequests, http.StatusServiceUnavailable), 10+3*rate
	tokens, lastTime := burst, 0.0
	s.Describe("rate_limit=%d", status)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		if tokens, lastTime = min(burst, tokens+rate*(visit.Time-lastTime)), visit.Time; tokens >= 1 {
			tokens--
		} else {
			visit.Fail(status, "")
		}
	})
}

func (s *Scenario) drawBottleneck() *sim.Service {
	return s.DrawRole(sim.DrawElement(s.Random, sim.RoleServer, sim.RoleServer, sim.RoleServer, sim.RoleDatabase,
		sim.RoleDatabase, sim.RoleExternal, sim.RoleConsumer))
}

// addRouteLoad adds requests to one route of the entry, so that bottleneck gets 4 to 6 times as many.
func (s *Scenario) addRouteLoad(bottleneck *sim.Service) *sim.Load {
	load := &sim.Load{
		Service: s.Entry, Operation: sim.DrawElement(s.Random, s.Entry.Operations...), Factors: []sim.Curve{s.DrawShape()},
	}
	load.Rate = bottleneck.GetRate() * s.DrawUniform(3.2, 5) / countVisits(load.Operation, bottleneck)
	s.Require(load.Rate < 6*s.Entry.GetRate())
	s.Loads = append(s.Loads, load)
	return load
}

func (s *Scenario) expectLoad(trigger string, locations ...*sim.Service) {
	expected := s.Expect(locations[0].Name)
	for _, location := range locations[1:] {
		expected.Locations = append(expected.Locations, location.Name)
	}
	expected.Triggers = []string{trigger}
}

// planCustomerFlood lets one customer multiply the requests of one route. Spans or only access logs name the customer.
func planCustomerFlood(s *Scenario, isHarmful bool) {
	bottleneck, customer := s.drawBottleneck(), s.drawCustomers()
	key := s.Dimensions[0].Key
	load := s.addRouteLoad(bottleneck)
	load.Attributes = map[string]string{key: customer}
	if s.DrawBool(0.5) { // All requests of a customer can share a value that others have too.
		load.Attributes[s.Dimensions[1].Key] = s.Dimensions[1].Values[0]
	}
	if s.DrawBool(0.25) {
		s.Describe("only_in_logs")
		s.Dimensions[0].IsUnrecorded, s.Telemetry.HasRequestLogs = true, true
		formatLog := s.drawLogFormat()
		s.ChangeVisits(s.Entry, 0, func(visit *sim.Visit) {
			visit.Logs = append(visit.Logs,
				formatLog("handled request", "path", visit.Operation.GetRoute(), key, visit.Request.Values[0]))
		})
	}
	if isHarmful {
		s.limitCapacity(bottleneck, s.DrawUniform(2.8, 3.6))
		s.expectLoad(customer, s.Entry, bottleneck)
	}
}

// drawLogFormat returns a function that logs alternating keys and values as attributes, in logfmt or in JSON.
func (s *Scenario) drawLogFormat() func(message string, pairs ...string) sim.Log {
	style := sim.DrawElement(s.Random, "attributes", "logfmt", "json")
	s.Describe("log_format=%s", style)
	return func(message string, pairs ...string) sim.Log {
		log := sim.Log{Severity: Info, Body: message}
		switch style {
		case "attributes":
			log.Attributes = pairs
		case "logfmt":
			for pair := range slices.Chunk(pairs, 2) {
				log.Body += " " + pair[0] + "=" + pair[1]
			}
		default:
			log.Body = fmt.Sprintf(`{"msg":%q`, message)
			for pair := range slices.Chunk(pairs, 2) {
				log.Body += fmt.Sprintf(",%q:%q", pair[0], pair[1])
			}
			log.Body += "}"
		}
		return log
	}
}

func planRouteSurge(s *Scenario) {
	bottleneck := s.drawBottleneck()
	load := s.addRouteLoad(bottleneck)
	s.limitCapacity(bottleneck, s.DrawUniform(2.8, 3.6))
	s.expectLoad(load.Operation.GetRoute(), s.Entry, bottleneck)
	s.Label.Causes[0].Kinds = []string{"traffic"}
}

// planBatchJob starts a job that the entry does not call, and that uses one of its services or databases.
func planBatchJob(s *Scenario, isHarmful bool) {
	bottleneck := s.DrawService(func(c *sim.Service) bool {
		return c != s.Entry && c.Role == sim.RoleServer
	})
	if s.DrawBool(0.4) {
		bottleneck = s.DrawRole(sim.RoleDatabase)
	}
	target := sim.DrawElement(s.Random, append(s.ListCallers(bottleneck), bottleneck, bottleneck)...)
	operation := sim.DrawElement(s.Random, target.Operations...)
	callRate := bottleneck.GetRate() * s.DrawUniform(3.2, 5) / countVisits(operation, bottleneck)
	s.Require(target != s.Entry && callRate < 6*s.Entry.GetRate())
	if isHarmful {
		s.limitCapacity(bottleneck, s.DrawUniform(2.8, 3.6))
	}
	job := s.AddService(sim.DrawElement(s.Random, "backfill", "report-export", "reindexer", "etl-nightly"), sim.RoleServer, 1)
	callCount, idleShare := 1+s.IntN(8), sim.DrawElement(s.Random, 0, 0, 0.03)
	call := &sim.Call{Callee: target, Operation: operation, Probability: 1, Timeout: 20, AttemptCount: 1, IsOptional: true}
	job.Operations = []*sim.Operation{
		{Name: "POST /chunks", Work: 0.002, Rate: 1, Calls: slices.Repeat([]*sim.Call{call}, callCount)},
	}
	if job.PoolSize = 200; idleShare == 0 {
		job.Instances[0].Lifetime.Start = s.Onset - 2
	}
	s.reservedServices = append(s.reservedServices, job)
	s.Loads = append(s.Loads, &sim.Load{
		Service: job, Operation: job.Operations[0], Rate: callRate / float64(callCount),
		Factors: []sim.Curve{func(at float64) float64 { return max(idleShare, s.GetStep(at)) }},
	})
	if isHarmful {
		s.Expect(job.Name, "traffic")
	}
}

// planExpensiveReport starts a job whose few, long queries slow down all others of a database.
func planExpensiveReport(s *Scenario) {
	database, job := s.DrawRole(sim.RoleDatabase), s.AddService("analytics-export", sim.RoleServer, 1)
	statement := &sim.Operation{Name: "SELECT history", Work: s.DrawLogUniform(2, 20), WorkSigma: 0.3}
	job.Operations = []*sim.Operation{{Name: "POST /reports", Work: 0.002, Rate: 1, Calls: []*sim.Call{
		{Callee: database, Operation: statement, Probability: 1, Timeout: 300, AttemptCount: 1},
	}}}
	job.PoolSize, job.Instances[0].Lifetime.Start, s.reservedServices = 200, s.Onset-2, append(s.reservedServices, job)
	s.Loads = append(s.Loads, &sim.Load{
		Service: job, Operation: job.Operations[0], Factors: []sim.Curve{s.GetStep},
		Rate: s.DrawUniform(30, 80) / s.GetAge() / s.Telemetry.SamplingRatio,
	})
	delay := s.DrawLogUniform(0.08, 0.4)
	s.ChangeVisits(database, s.Onset, func(visit *sim.Visit) { visit.AddWait(delay * s.DrawLogNormal(0.4)) })
	s.Expect(job.Name, "traffic").Triggers = []string{database.Name}
}

// planCallAmplification lets a caller make each of its calls to one callee several times, which saturates that.
func planCallAmplification(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer, sim.RoleDatabase)
	s.limitCapacity(callee, s.DrawUniform(2.8, 3.6))
	repeatCount := 4 + s.IntN(4)
	s.ChangeVisits(caller, s.Onset, func(visit *sim.Visit) {
		for _, call := range visit.Operation.Calls {
			if call.Callee == callee {
				visit.Calls = slices.Concat(visit.Calls, slices.Repeat([]*sim.Call{call}, repeatCount))
			}
		}
	})
	s.Expect(caller.Name, "traffic").Triggers = []string{callee.Name}
}

// planCacheMisses puts a cache before a database. From the onset on, the cache is empty or, if isDown, unreachable.
func planCacheMisses(s *Scenario, isDown, isHarmful bool) {
	caller, database := s.DrawEdge(sim.RoleDatabase)
	s.Require(len(s.ListCallers(database)) == 1)
	if isHarmful {
		s.limitCapacity(database, s.DrawUniform(0.5, 0.7)) // Of the requests without a cache.
	}
	cache := s.AddService(sim.DrawElement(s.Random, "redis-main", "lookaside", "kv-0.internal"), sim.RoleCache, 1)
	cache.Operations = []*sim.Operation{{Name: "GET", Work: 0.0004, Rate: 1}}
	lookup := &sim.Call{Callee: cache, Operation: cache.Operations[0], Probability: 1, Timeout: 1, AttemptCount: 1, IsOptional: true}
	missShares := [...]float64{s.DrawUniform(0.05, 0.18), s.DrawUniform(0.85, 1)}
	if isDown {
		missShares[1] = 1
		s.ChangeCalls(caller, cache, func(attempt *sim.Attempt) { attempt.Error = "connection refused" })
	}
	style := sim.DrawElement(s.Random, "span", "label", "counter")
	s.Describe("misses_in=%s", style)
	s.ChangeVisits(caller, 0, func(visit *sim.Visit) {
		if !slices.ContainsFunc(visit.Calls, func(call *sim.Call) bool { return call.Callee == database }) {
			return
		}
		isHit, result := !s.DrawBool(missShares[int(s.GetStep(visit.Time))]), "miss"
		if isHit {
			result = "hit"
			visit.SkipCalls(database)
		}
		switch visit.Calls = append([]*sim.Call{lookup}, visit.Calls...); {
		case isDown:
		case style == "span":
			visit.Attributes = append(visit.Attributes, "cache.hit", strconv.FormatBool(isHit))
		case style == "label":
			visit.OutcomeName, visit.Outcome = "cache_gets_total", []string{"cache", "entries", "result", result}
		case !isHit:
			visit.OutcomeName, visit.Outcome = "app.cache.misses", []string{}
		}
	})
	if isDown {
		s.expectLoad(database.Name, cache)
	} else if isHarmful {
		s.expectLoad("miss", cache, caller)
	}
}

// planLargePayloads lets one customer send much larger requests, but no more of them. Spans can lack the size.
func planLargePayloads(s *Scenario, isHarmful bool) {
	bottleneck, customer := s.DrawServer(), s.Dimensions[0].Values[s.IntN(3)]
	key, factor := sim.DrawElement(s.Random, "http.request.body.size", "app.batch.items", "order.lines", ""), s.DrawUniform(25, 45)
	if isHarmful {
		s.SetUtilization(bottleneck, s.DrawUniform(0.28, 0.35))
		s.expectLoad(customer, s.Entry, bottleneck)
	}
	for _, service := range slices.Compact([]*sim.Service{s.Entry, bottleneck}) {
		s.ChangeVisits(service, 0, func(visit *sim.Visit) {
			size := s.DrawLogNormal(0.4)
			if visit.Time >= s.Onset && visit.Request.Values[0] == customer {
				size *= factor
			}
			if isHarmful && service == bottleneck {
				visit.Work *= size
			}
			if service == s.Entry || s.Telemetry.HasDimensions {
				visit.SizeKey, visit.Size = key, int64(40*size)
			}
		})
	}
}

// planRetryLoop stalls a callee briefly. The retries of its caller then keep it saturated, although the stall is over.
func planRetryLoop(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	s.Require(len(s.ListCallers(callee)) == 1)
	s.SetUtilization(callee, s.DrawUniform(0.3, 0.4))
	s.Telemetry.HasClientSpans = true
	stall, attemptCount := sim.Interval{Start: s.Onset, End: s.Onset + s.DrawUniform(15, 40)}, 5+s.IntN(4)
	s.ChangeVisits(callee, s.Onset, func(visit *sim.Visit) {
		if stall.Contains(visit.Time) {
			visit.Work *= 5
		}
	})
	s.ChangeCalls(caller, callee, func(attempt *sim.Attempt) {
		attempt.Timeout, attempt.AttemptCount = 5*attempt.Operation.GetLatency(), attemptCount
	})
	s.MinAffectedCount = max(s.MinAffectedCount, int(s.GetVisibleRate(callee)*s.GetAge()/2))
	s.expectLoad("retries", caller, callee)
}

// planRetriesAfterFault makes a callee fail or time out. The retries multiply its requests, but are no cause.
func planRetriesAfterFault(s *Scenario) {
	_, callee := s.DrawEdge(sim.RoleServer, sim.RoleDatabase, sim.RoleExternal)
	share, isSlow, attemptCount := s.DrawUniform(0.5, 1), s.DrawBool(0.4), 3+s.IntN(3)
	s.ChangeCalls(nil, callee, func(attempt *sim.Attempt) {
		attempt.Timeout, attempt.AttemptCount = 0.1+5*callee.GetLatency(), attemptCount
	})
	s.ChangeVisits(callee, s.Onset, func(visit *sim.Visit) {
		if isBad := s.DrawBool(share); isBad && isSlow {
			visit.AddWait(0.2 + 6*callee.GetLatency())
		} else if isBad {
			visit.Fail(http.StatusServiceUnavailable, "backend is unavailable")
		}
	})
	s.Expect(callee.Name, "service", "dependency")
}

// planFaultBesideFlood starts a harmless flood with a fault in a service that the flood does not reach.
func planFaultBesideFlood(s *Scenario) {
	planCustomerFlood(s, false)
	route := s.Loads[len(s.Loads)-1].Operation
	service := s.DrawService(func(c *sim.Service) bool { return c.Role == sim.RoleServer && countVisits(route, c) == 0 })
	s.injectServiceFault(service, s.DrawHarm(service))
}
