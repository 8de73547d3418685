package family

import (
	"net/http"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Outages has faults that degrade most of a large cluster, and independent faults that begin together.
var Outages = []Family{
	{Name: "cluster_wide_database", Plan: planOutage(planCommonDatabase)},
	{Name: "cluster_wide_authentication", Plan: planOutage(planCommonAuthentication)},
	{Name: "cluster_wide_without_client_spans", Plan: planOutage(func(c *Cluster) {
		c.Telemetry.HasClientSpans = false
		planCommonAuthentication(c)
	})},
	{Name: "cluster_wide_zone", Plan: planOutage((*Cluster).addZoneNetworkFault)},
	{Name: "cluster_wide_shared_service", Plan: planOutage((*Cluster).addSharedServiceFault)},
	{Name: "cluster_simultaneous_dependencies", Plan: planSimultaneousDependencies},
}

func (s *Scenario) drawLargeCluster() *Cluster {
	const duration, visitCount = 12 * sim.Minute, 600_000
	c := s.drawSizedCluster(int(s.DrawUniform(50, 120)), duration, visitCount)
	c.Onset, c.Telemetry.SamplingRatio = duration-s.DrawUniform(2, 5)*sim.Minute, sim.DrawElement(s.Random, 0.2, 0.5)
	c.Label.IsExhaustive = true
	return c
}

// planOutage adds to the fault of addFault either a later bad release, or a request about any service that it reaches.
func planOutage(addFault func(*Cluster)) func(*Scenario) {
	return func(s *Scenario) {
		c := s.drawLargeCluster()
		addFault(c)
		if c.DrawBool(0.5) {
			location := c.Label.Causes[0].Locations[0]
			isOfService := slices.ContainsFunc(c.Services, func(other *sim.Service) bool {
				return other.Name == location
			})
			c.Scope = c.DrawService(func(service *sim.Service) bool {
				isReached := reachesService(service, location) || !isOfService && len(service.ListCalls(nil)) > 0
				return service.Role == sim.RoleServer && isReached && c.GetVisibleRate(service)*c.GetAge() >= 1000
			})
			return
		}
		service := c.DrawService(func(service *sim.Service) bool {
			return service.Role == sim.RoleServer && service.Name != c.Label.Causes[0].Locations[0] &&
				c.GetVisibleRate(service)*c.GetAge() >= 1000
		})
		version, start := c.DrawVersion(), c.Onset+c.GetAge()*c.DrawUniform(0.2, 0.5)
		c.ReplaceInstances(service.Instances[:(len(service.Instances)+1)/2], version, start, 10)
		c.Inject(service, c.GetStep, c.DrawFailures(0.25), func(v *sim.Visit) bool {
			return v.Instance.Version == version
		})
		c.Expect(service.Name, "release")
	}
}

// reachesService reports whether caller has a chain of calls that ends at the service with name.
func reachesService(caller *sim.Service, name string) bool {
	return caller.Name == name || slices.ContainsFunc(caller.ListCalls(nil), func(call *sim.Call) bool {
		return call.Probability >= 0.5 && call.Callee.Role != sim.RoleConsumer && reachesService(call.Callee, name)
	})
}

// addCommonCallee adds a service that a third to two thirds of the servers call, some with retries.
func (c *Cluster) addCommonCallee(name string, role sim.Role, instanceCount int, operationName string) *sim.Service {
	callers, share := c.ListServers(), c.DrawUniform(0.3, 0.7)
	callee := c.AddService(name, role, instanceCount)
	callee.Operations = []*sim.Operation{{Name: operationName, Work: 0.002, WorkSigma: 0.4}}
	for _, caller := range callers {
		if !c.DrawBool(share) {
			continue
		}
		attemptCount := sim.DrawElement(c.Random, 1, 1, 2, 3)
		for _, operation := range caller.Operations {
			operation.Calls = append(operation.Calls, &sim.Call{
				Callee: callee, Operation: callee.Operations[0], Probability: c.DrawUniform(0.5, 1),
				AttemptCount: attemptCount,
			})
		}
	}
	c.SetRate(c.Loads[0].Rate)
	return callee
}

// drawCommonHarm returns failures, a delay or both.
func (c *Cluster) drawCommonHarm(message string) Harm {
	failureShare, delay := sim.DrawElement(c.Random, 0, c.DrawUniform(0.1, 0.6), c.DrawUniform(0.1, 0.6)), 0.0
	if failureShare == 0 || c.DrawBool(0.5) {
		delay = c.DrawLogUniform(0.08, 0.5)
	}
	c.Describe("failures=%.2f delay=%.2f", failureShare, delay)
	return func(visit *sim.Visit, _ float64) {
		if visit.AddWait(delay * c.DrawLogNormal(0.3)); c.DrawBool(failureShare) {
			visit.Fail(http.StatusInternalServerError, message)
		}
	}
}

func planCommonDatabase(c *Cluster) {
	database := c.addCommonCallee("customers-db", sim.RoleDatabase, 1, "SELECT customers")
	c.Inject(database, c.GetStep, c.drawCommonHarm("could not serialize access"), nil)
	c.Expect(database.Name, "dependency")
}

func planCommonAuthentication(c *Cluster) {
	service := c.addCommonCallee("permissions", sim.RoleServer, 6, "POST /v1/check")
	c.Inject(service, c.GetStep, c.drawCommonHarm("policy bundle is not loaded"), nil)
	c.Expect(service.Name)
}

// planSimultaneousDependencies slows a few databases and caches at once, while the others stay healthy.
func planSimultaneousDependencies(s *Scenario) {
	c := s.drawLargeCluster()
	c.addSharedServices(false)
	for range 3 {
		dependency := c.DrawRole(sim.RoleDatabase, sim.RoleCache)
		delay := c.DrawLogUniform(0.08, 0.25) // A timeout would stop the calls to the others.
		c.Inject(dependency, c.GetStep, func(v *sim.Visit, _ float64) { v.AddWait(delay * c.DrawLogNormal(0.3)) }, nil)
		c.Expect(dependency.Name, "dependency")
	}
}
