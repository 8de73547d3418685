package family

import (
	"fmt"
	"net/http"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Changes are incidents whose trigger is a logged change, or the release of a neighbour.
var Changes = []Family{
	{Name: "change_logged", Plan: planLoggedChange},
	{Name: "change_of_some_instances", Plan: planPartialChange},
	{Name: "change_of_many_services", Plan: planSharedChange},
	{Name: "change_with_delay", Plan: planDelayedChange},
	{Name: "change_of_caller", Plan: planCallerChange, Needs: Traces},
	{Name: "change_by_migration_job", Plan: planMigrationJob, Needs: Traces},
	{Name: "change_of_node", Plan: planNodeEvent, Needs: Traces},
	{Name: "change_of_flag_share", Plan: planFlagShare, Needs: Traces},
	{Name: "change_of_whole_flag", Plan: planSwitchedFlag, Needs: Traces},
	{Name: "change_of_client", Plan: planClientChange, Needs: Traces},
	{Name: "change_of_replicas", Plan: planReplicaChange},
	{Name: "change_unrelated", Plan: planUnrelatedChanges},
	{Name: "change_words_in_request_logs", Plan: planChangeWordsInRequestLogs, Needs: Traces},
	{Name: "neighbour_release_completed", Plan: planCompletedRelease, Needs: Traces},
	{Name: "neighbour_release_of_one_caller", Plan: planReleaseOfOneCaller, Needs: Traces},
	{Name: "neighbour_release_rejected", Plan: planRejectedRelease, Needs: Traces},
	{Name: "neighbour_release_upstream", Plan: planUpstreamRelease, Needs: Traces},
	{Name: "neighbour_release_downstream", Plan: planDownstreamRelease, Needs: Traces},
	{Name: "neighbour_release_of_producer", Plan: planProducerRelease, Needs: Traces},
}

// HarmlessChanges is the healthy opposite of Changes.
var HarmlessChanges = Family{Name: "change_harmless", Plan: func(s *Scenario) {
	service := s.DrawServer()
	s.drawChangeLog().addTrigger(service, service.Instances, s.Onset)
}}

func planLoggedChange(s *Scenario) {
	service := s.DrawServer()
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	s.Expect(service.Name).Triggers = s.drawChangeLog().addTrigger(service, service.Instances, s.Onset)
}

func planPartialChange(s *Scenario) {
	service, log := s.DrawServer(), s.drawChangeLog()
	instances := service.Instances[:1+s.IntN(len(service.Instances)-1)]
	s.Inject(service, s.GetStep, s.DrawHarm(service), func(v *sim.Visit) bool { return slices.Contains(instances, v.Instance) })
	log.hasInstances = true
	s.Expect(service.Name).Triggers = log.addTrigger(service, instances, s.Onset)
}

func planSharedChange(s *Scenario) {
	var names []string
	var instances []*sim.Instance
	harm, log := s.DrawFailures(0.15), s.drawChangeLog()
	for range 2 + s.IntN(3) {
		service := s.DrawServer()
		s.Inject(service, s.GetStep, harm, nil)
		names, instances = append(names, service.Name), append(instances, service.Instances...)
	}
	log.namesTarget = false
	expected := s.Expect("")
	expected.Locations, expected.Triggers = names, log.addTrigger(s.Entry, instances, s.Onset)
}

// planDelayedChange harms the requests only when a cache has expired, or slowly as something leaks.
func planDelayedChange(s *Scenario) {
	service, delay := s.DrawServer(), min(s.DrawLogUniform(sim.Minute, 10*sim.Minute), s.Onset/2)
	s.Describe("change_delay=%.0fs", delay)
	s.Inject(service, s.DrawShape(), s.DrawHarm(service), nil)
	s.Expect(service.Name).Triggers = s.drawChangeLog().addTrigger(service, service.Instances, s.Onset-delay)
}

func planCallerChange(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	s.Inject(callee, s.GetStep, s.DrawHarm(callee), func(v *sim.Visit) bool { return v.Caller.Instance.Service == caller })
	expected := s.Expect("")
	expected.Locations = []string{caller.Name, callee.Name}
	expected.Triggers = s.drawChangeLog().addTrigger(caller, caller.Instances, s.Onset)
}

func planMigrationJob(s *Scenario) {
	owner, database := s.DrawEdge(sim.RoleDatabase)
	s.Inject(database, s.GetStep, s.DrawSlowdown(owner), nil)
	format := sim.DrawElement(s.Random, `Migrating schema "public" to version "%s - drop unused index"`,
		"Applying billing.%s_remove_index... OK", "== %s RemoveIndexFromEntries: migrated (0.0213s)")
	job := sim.DrawElement(s.Random, owner.Name+"-migrate", "migrations-"+owner.Name, "schema-runner")
	addMigration := func(at float64) string {
		id := fmt.Sprint(20270001 + s.IntN(9000))
		if job == "schema-runner" {
			s.AddLog(s.GetReporter(job), at, Info, fmt.Sprintf(format, id), "server.address", database.Name)
		} else {
			s.AddLog(s.GetReporter(job), at, Info, fmt.Sprintf(format, id))
		}
		return id
	}
	addMigration(s.Onset * s.DrawUniform(0.1, 0.7))
	s.drawChangeLog().addHarmlessChanges()
	s.Expect(database.Name).Triggers = []string{addMigration(s.Onset - s.DrawUniform(0, 5))}
}

func planNodeEvent(s *Scenario) {
	service := s.DrawServer()
	node := service.Instances[0].Node
	s.Require(slices.ContainsFunc(service.Instances, func(i *sim.Instance) bool { return i.Node != node }))
	s.Inject(service, s.GetStep, s.DrawHarm(service), func(v *sim.Visit) bool { return v.Instance.Node == node })
	reason := sim.DrawElement(s.Random, "NodeHasDiskPressure", "KernelOops", "ConntrackFull")
	s.AddKubernetesEvent(s.Onset-s.DrawUniform(0, 20), "Node", node.Name, reason, "Node condition is now: "+reason)
	for _, other := range s.Nodes {
		s.AddKubernetesEvent(s.DrawUniform(0, s.Duration), "Node", other.Name, "ImageGCSucceeded", "Freed 812 MiB")
	}
	s.drawChangeLog().addHarmlessChanges()
	expected := s.Expect("")
	expected.Locations, expected.Triggers = []string{service.Name, node.Name}, []string{reason}
}

// planFlagShare turns a flag on for some requests. Its record names the flag and a ticket, but no service.
func planFlagShare(s *Scenario) {
	service, flag, share := s.DrawServer(), drawFlag(s.Random), s.DrawUniform(0.2, 0.6)
	harm, ticket := s.DrawHarm(service), fmt.Sprint("OPS-", 1001+s.IntN(8000))
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		variant := "off"
		if visit.Time >= s.Onset && s.DrawBool(share) {
			variant = "on"
			harm(visit, 1)
		}
		visit.Attributes = append(visit.Attributes, "feature_flag."+flag, variant)
	})
	s.AddLog(s.GetReporter("flag-audit"), s.Onset-s.DrawUniform(0, 30), Info, "targeting of "+flag+" edited", "ticket", ticket)
	s.drawChangeLog().addHarmlessChanges()
	s.Expect(service.Name).Triggers = []string{ticket}
}

// planSwitchedFlag turns a flag on for all requests, which only their spans show. Another one was turned on earlier.
func planSwitchedFlag(s *Scenario) {
	service, keys := s.DrawServer(), [...]string{"feature_flag." + drawFlag(s.Random), "feature_flag." + drawFlag(s.Random)}
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	for index, start := range [...]float64{s.Onset, s.Onset * s.DrawUniform(0.1, 0.7)} {
		s.ChangeVisits(service, 0, func(visit *sim.Visit) {
			visit.Attributes = append(visit.Attributes, keys[index], fmt.Sprint(visit.Time >= start))
		})
	}
	s.Expect(service.Name).Triggers = []string{keys[0]}
}

// planClientChange gives a caller a wrong address, credential or timeout for a healthy callee.
func planClientChange(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer, sim.RoleDatabase, sim.RoleExternal)
	s.MakeRequired(callee)
	share, message := s.DrawUniform(0.3, 1), sim.DrawElement(s.Random, "no such host", "authentication failed", "deadline exceeded")
	s.ChangeCalls(caller, callee, func(attempt *sim.Attempt) {
		if s.DrawBool(share) {
			attempt.Error, attempt.Caller.Request.IsAffected = message, true
		}
	})
	s.Expect(caller.Name).Triggers = s.drawChangeLog().addTrigger(caller, caller.Instances, s.Onset)
}

func planReplicaChange(s *Scenario) {
	service := s.DrawServer()
	s.SetUtilization(service, s.DrawUniform(1, 1.3)/float64(len(service.Instances)))
	message := fmt.Sprintf("Scaled down replica set %s-7c9d8f6b5 from %d to 1", service.Name, len(service.Instances))
	s.AddKubernetesEvent(s.Onset-2, "Deployment", service.Name, "ScalingReplicaSet", message)
	for _, instance := range service.Instances[1:] {
		instance.Lifetime.End = s.Onset
		s.AddKubernetesEvent(s.Onset-1, "Pod", instance.GetName(), "Killing", "Stopping container app")
	}
	s.drawChangeLog().addHarmlessChanges()
	s.Expect(service.Name).Triggers = []string{message}
}

func planUnrelatedChanges(s *Scenario) {
	service := s.DrawRole(sim.RoleServer, sim.RoleServer, sim.RoleExternal)
	s.MakeRequired(service)
	s.Inject(service, s.GetStep, s.DrawHarm(service), nil)
	for range 1 + s.IntN(3) {
		s.drawChangeLog().addHarmlessChanges()
	}
	s.Expect(service.Name).HasNoTrigger = true
}

// drawNeighbourRelease is DrawRelease, or a rollout that is complete within seconds. It expects that release.
func (s *Scenario) drawNeighbourRelease(service *sim.Service, isCompleted bool) (version string) {
	if isCompleted {
		length := s.DrawLogUniform(5, 60)
		s.Describe("completed_in=%.0fs", length)
		version = s.RollOut(service, s.Onset, length)
	} else {
		version = s.DrawRelease(service)
	}
	s.Expect(service.Name, "release").Values = []string{version}
	return version
}

// breakResponses lets the callers of callee fail to decode the responses for which isBroken is true.
func (s *Scenario) breakResponses(callee *sim.Service, isBroken func(*sim.Attempt) bool) {
	share := s.DrawUniform(0.3, 1)
	s.ChangeCalls(nil, callee, func(attempt *sim.Attempt) {
		if isBroken(attempt) && s.DrawBool(share) {
			attempt.ResponseError, attempt.Caller.Request.IsAffected = "unexpected token at position 14", true
		}
	})
}

func planCompletedRelease(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	if s.DrawBool(0.5) {
		version := s.drawNeighbourRelease(callee, true)
		s.breakResponses(callee, func(a *sim.Attempt) bool { return a.Target != nil && a.Target.Version == version })
		return
	}
	version := s.drawNeighbourRelease(caller, true)
	s.Inject(callee, s.GetStep, s.DrawFailures(0.3), func(v *sim.Visit) bool { return v.Caller.Instance.Version == version })
}

// planReleaseOfOneCaller replaces all instances at once, so that only the other callers are a control group.
func planReleaseOfOneCaller(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	s.Require(len(s.ListCallers(callee)) > 1 && len(callee.Operations) == 1)
	version := s.RollOut(caller, s.Onset, 0)
	s.Inject(callee, s.GetStep, s.DrawFailures(0.3), func(v *sim.Visit) bool { return v.Caller.Instance.Version == version })
	s.Expect(caller.Name, "release").Values = []string{version}
}

func planRejectedRelease(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	version, share := s.drawNeighbourRelease(caller, s.DrawBool(0.5)), s.DrawUniform(0.3, 1)
	s.ChangeVisits(callee, s.Onset, func(visit *sim.Visit) {
		if visit.Caller.Instance.Version == version && s.DrawBool(share) {
			visit.Fail(http.StatusBadRequest, "field amount_minor is required")
		}
	})
}

// drawChain reserves three servers, each of which calls the next.
func (s *Scenario) drawChain() (first, middle, last *sim.Service) {
	middle, last = s.DrawEdge(sim.RoleServer)
	return s.DrawService(func(c *sim.Service) bool { return len(c.ListCalls(middle)) > 0 && len(c.ListCalls(last)) == 0 }),
		middle, last
}

// planUpstreamRelease sends a value that the next service passes on, and the one after it cannot handle.
func planUpstreamRelease(s *Scenario) {
	first, _, last := s.drawChain()
	version := s.drawNeighbourRelease(first, s.DrawBool(0.4))
	s.Inject(last, s.GetStep, s.DrawFailures(0.3), func(v *sim.Visit) bool {
		return v.Caller.Caller != nil && v.Caller.Caller.Instance.Version == version
	})
}

// planDownstreamRelease returns a value with which its caller's next call fails.
func planDownstreamRelease(s *Scenario) {
	caller, callee := s.DrawEdge(sim.RoleServer)
	next := s.DrawService(func(c *sim.Service) bool { return c.Role == sim.RoleServer && len(caller.ListCalls(c)) > 0 })
	version, hasBadValue := s.drawNeighbourRelease(callee, s.DrawBool(0.3)), map[*sim.Visit]bool{}
	s.ChangeCalls(caller, callee, func(a *sim.Attempt) { hasBadValue[a.Caller] = a.Target != nil && a.Target.Version == version })
	s.Inject(next, s.GetStep, s.DrawFailures(0.3), func(v *sim.Visit) bool {
		return hasBadValue[v.Caller] && !v.Caller.Operation.IsParallel
	})
}

func planProducerRelease(s *Scenario) {
	producer, consumer := s.DrawEdge(sim.RoleConsumer)
	version := s.drawNeighbourRelease(producer, s.DrawBool(0.4))
	s.Inject(consumer, s.GetStep, s.DrawFailures(0.3), func(v *sim.Visit) bool { return v.Caller.Instance.Version == version })
}

// planChangeWordsInRequestLogs adds, to two unrelated faults, a healthy service with the name of a tool. It logs its
// requests with their attributes, and with words that can describe a change.
func planChangeWordsInRequestLogs(s *Scenario) {
	planTwoFaultsWithOneValue(s)
	service := s.DrawServer()
	service.Name = sim.DrawElement(s.Random, "token-vault", "feature-flags", "merchant-config")
	format := sim.DrawElement(s.Random, "release of hold h%d for %s", "order o%d for %s matched a routing rule", "settings s%d of %s read")
	share := min(s.DrawLogUniform(0.01, 0.3)/service.GetRate(), 1)
	s.ChangeVisits(service, 0, func(visit *sim.Visit) {
		if s.DrawBool(share) {
			s.AddLog(visit.Instance, visit.Time, Info, fmt.Sprintf(format, 10000+s.IntN(90000), fmt.Sprint(visit.Request.Values)))
		}
	})
	for index := range s.Label.Causes {
		s.Label.Causes[index].HasNoTrigger = true
	}
}
