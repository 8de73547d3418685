package family

import (
	"fmt"
	"net/http"
	"slices"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Infrastructure has the faults of something that several services share, and the local faults that resemble them.
var Infrastructure = []Family{
	{Name: "cluster_zone_network", Plan: planZoneNetwork},
	{Name: "cluster_noisy_neighbour", Plan: planNoisyNeighbour},
	{Name: "cluster_node_fault", Plan: planNodeFault},
	{Name: "cluster_outage", Plan: planInfrastructureOutage},
	{Name: "cluster_node_of_one_service", Plan: planNodeOfOneService},
	{Name: "cluster_node_pool", Plan: planNodePool},
	{Name: "cluster_shared_service", Plan: planSharedService},
	{Name: "cluster_failed_lookups", Plan: planFailedLookups},
	{Name: "cluster_one_bad_pod", Plan: planOneBadPod},
	{Name: "cluster_unrelated_faults", Plan: planUnrelatedFaults},
}

// drawNetworkHarm returns retransmissions, a constant delay or failed connections.
func (c *Cluster) drawNetworkHarm() func(*sim.Attempt) {
	share, delay, kind := c.DrawUniform(0.1, 0.5), c.DrawLogUniform(0.05, 0.4), c.IntN(4)
	c.Describe("network_harm=%d share=%.2f", kind, share)
	return func(attempt *sim.Attempt) {
		switch {
		case kind == 0:
			attempt.AddDelay(delay * c.DrawLogNormal(0.4))
		case kind == 1 && c.DrawBool(share), kind == 2 && c.DrawBool(share/5):
			attempt.AddDelay(delay)
			attempt.Error = "read: connection reset by peer"
		case kind >= 2:
			for timeout := 0.2; timeout < 10 && c.DrawBool(share); timeout *= 2 {
				attempt.AddDelay(timeout)
			}
		}
	}
}

// changeCallsBetween applies harm to the calls for whose nodes isSelected is true.
func (c *Cluster) changeCallsBetween(harm func(*sim.Attempt), isSelected func(client, server *sim.Node) bool) {
	c.MinAffectedCount = 40
	c.ChangeCalls(nil, nil, func(attempt *sim.Attempt) {
		server := &sim.Node{}
		if attempt.Target != nil && attempt.Callee.Role != sim.RoleExternal {
			server = attempt.Target.Node
		}
		if isSelected(attempt.Caller.Instance.Node, server) {
			harm(attempt)
		}
	})
}

// injectIntoPods applies harm to the requests of the pods for which isSelected is true.
func (c *Cluster) injectIntoPods(harm Harm, isSelected func(*sim.Instance) bool) {
	c.MinAffectedCount = 40
	for _, service := range c.listWorkloads() {
		c.Inject(service, c.GetStep, harm, func(v *sim.Visit) bool { return isSelected(v.Instance) })
	}
}

func planZoneNetwork(s *Scenario) { s.DrawCluster().addZoneNetworkFault() }

func (c *Cluster) addZoneNetworkFault() {
	first, extent := c.IntN(3), sim.DrawElement(c.Random, "either", "crossing", "inbound", "pair")
	zone, other := c.Nodes[first].Zone, c.Nodes[first+1].Zone
	c.Describe("extent=%s", extent)
	c.changeCallsBetween(c.drawNetworkHarm(), func(client, server *sim.Node) bool {
		return map[string]bool{
			"either": client.Zone == zone || server.Zone == zone, "crossing": (client.Zone == zone) != (server.Zone == zone),
			"inbound": server.Zone == zone,
			"pair":    client.Zone == zone && server.Zone == other || client.Zone == other && server.Zone == zone,
		}[extent]
	})
	if expected := c.Expect(zone); extent == "pair" {
		expected.Locations = append(expected.Locations, other)
	}
}

// addBusyPod lets a batch job use most cores of node from the onset on, and returns the name of its pod.
func (c *Cluster) addBusyPod(node *sim.Node) string {
	workload := sim.DrawElement(c.Random, "report-export", "model-training", "video-transcoder", "log-compactor")
	pod := fmt.Sprintf("%s-%05x", workload, c.IntN(1<<20))
	for _, other := range c.listPods(node) {
		c.addPodUsage(other.Service.Name, other.GetName(), node, 0, c.DrawLogUniform(0.05, 0.8), 0)
	}
	c.addPodUsage(workload, pod, node, sim.DrawElement(c.Random, 0, c.Onset-5), 0.1, c.DrawUniform(5, 14))
	c.nodeLevels[nodeSeriesKey{node, "cpu"}], c.nodeLevels[nodeSeriesKey{node, "load"}] = 0.97, 40
	return pod
}

func planNoisyNeighbour(s *Scenario) {
	c := s.DrawCluster()
	node, factor := c.DrawSharedNode(), c.DrawLogUniform(6, 40)
	c.Describe("factor=%.0f", factor)
	c.injectIntoPods(func(v *sim.Visit, _ float64) { v.AddWait(v.Work * factor * c.DrawLogNormal(0.5)) },
		func(pod *sim.Instance) bool { return pod.Node == node })
	c.Expect(node.Name).Triggers = []string{c.addBusyPod(node)}
}

func planNodeFault(s *Scenario) {
	c := s.DrawCluster()
	node, subject := c.DrawSharedNode(), sim.DrawElement(c.Random, "disk", "clock", "conntrack", "dns", "loss", "memory")
	isOnNode := func(pod *sim.Instance) bool { return pod.Node == node }
	share, delay := c.DrawUniform(0.3, 0.9), c.DrawLogUniform(0.15, 1.5)
	var level float64
	var message string
	switch subject {
	case "disk", "memory":
		level, message = 0.98, "nvme nvme0: I/O 412 QID 3 timeout, aborting"
		if subject == "memory" {
			level, message = 2e8, "attempting to reclaim memory"
		}
		c.injectIntoPods(func(v *sim.Visit, _ float64) { v.AddWait(delay * c.ExpFloat64()) },
			func(pod *sim.Instance) bool { return isOnNode(pod) && c.DrawBool(share) })
	case "clock":
		level, message = 340, "Can't synchronise: no selectable sources"
		status := sim.DrawElement(c.Random, http.StatusUnauthorized, http.StatusInternalServerError)
		c.injectIntoPods(func(v *sim.Visit, _ float64) { v.Fail(status, "token used before issued") },
			func(pod *sim.Instance) bool { return isOnNode(pod) && c.DrawBool(share) })
	case "dns":
		message = "Back-off restarting failed container node-cache"
		c.changeCallsBetween(func(attempt *sim.Attempt) {
			attempt.AddDelay(delay)
			attempt.Error = "lookup " + attempt.Callee.GetAddress() + ": no such host"
		}, func(client, _ *sim.Node) bool { return client == node && c.DrawBool(share) })
	default:
		level, message = 262144, "nf_conntrack: table full, dropping packet"
		if subject == "loss" {
			level, message = 900, "eth0: Detected Tx Unit Hang"
		}
		c.changeCallsBetween(c.drawNetworkHarm(), func(client, server *sim.Node) bool { return client == node || server == node })
	}
	evidence := sim.DrawElement(c.Random, "log", "event", "metric")
	c.Describe("subject=%s evidence=%s", subject, evidence)
	c.nodeLevels[nodeSeriesKey{node, subject}] = level
	triggers := []string{message}
	switch {
	case evidence == "log":
		for at := c.Onset; at < c.Duration; at += c.DrawLogUniform(5, 200) {
			c.AddLog(c.nodeLogs[node], at, Warn, message)
		}
	case evidence == "event" || level == 0:
		c.AddNodeEvent(node, c.Onset+c.DrawUniform(0, 40), Warn, "NodeProblem", message)
	default:
		for _, series := range nodeSeries {
			if series.subject == subject {
				triggers = []string{series.prometheus.name, series.receiver.name}
			}
		}
	}
	c.Expect(node.Name).Triggers = triggers
}

// planInfrastructureOutage stops the pods of a node or of a zone, which stay among the endpoints of their services.
func planInfrastructureOutage(s *Scenario) {
	c := s.DrawCluster()
	node, isOfZone := c.DrawSharedNode(), c.DrawBool(0.3)
	isDown := func(pod *sim.Instance) bool { return pod.Node == node || isOfZone && pod.Node.Zone == node.Zone }
	for _, pod := range c.Entry.Instances {
		c.Require(!isDown(pod))
	}
	c.ChangeCalls(nil, nil, func(attempt *sim.Attempt) {
		if attempt.Callee.Role == sim.RoleServer && attempt.Target != nil && isDown(attempt.Target) {
			attempt.AddDelay(1)
			attempt.Error = "no route to host"
		}
	})
	c.MinAffectedCount = 60
	c.AddNodeEvent(node, c.Onset+40, Warn, "NodeNotReady", "status is now: NodeNotReady")
	if expected := c.Expect(node.Name); isOfZone {
		expected.Locations = []string{node.Zone}
	}
}

// planNodeOfOneService loads a node on which only one service suffers.
func planNodeOfOneService(s *Scenario) {
	c := s.DrawCluster()
	service := c.DrawServer()
	node := service.Instances[0].Node
	c.Inject(service, c.GetStep, c.DrawSlowdown(service), func(v *sim.Visit) bool { return v.Instance.Node == node })
	c.Expect(node.Name).Triggers = []string{c.addBusyPod(node)}
}

// planNodePool harms the pods with one value of a label, which belongs to their nodes or to their sidecars.
func planNodePool(s *Scenario) {
	c := s.DrawCluster()
	label := sim.DrawElement(c.Random,
		[3]string{"k8s.node.label.pool", "general", "arm-spot"}, [3]string{"os.version", "5.15.0-91", "6.5.0-14"},
		[3]string{"host.type", "m6i.2xlarge", "m7g.2xlarge"}, [3]string{"mesh.proxy.version", "1.20.3", "1.21.0"})
	nodeIndexes := c.Perm(len(c.Nodes))[:max(3, len(c.Nodes)/3)]
	isAffected := func(pod *sim.Instance) bool {
		if label[0] == "mesh.proxy.version" {
			return pod.Suffix < "5"
		}
		return slices.Contains(nodeIndexes, slices.Index(c.Nodes, pod.Node))
	}
	c.podLabels = append(c.podLabels, func(pod *sim.Instance) (key, value string) {
		if isAffected(pod) {
			return label[0], label[2]
		}
		return label[0], label[1]
	})
	if c.DrawBool(0.5) {
		c.injectIntoPods(c.DrawHarm(c.ListServers()[5]), isAffected)
	} else {
		harm := c.drawNetworkHarm()
		c.ChangeCalls(nil, nil, func(attempt *sim.Attempt) {
			if isAffected(attempt.Caller.Instance) {
				harm(attempt)
			}
		})
	}
	c.Expect(label[2])
}

// sharedServices are on the path of many calls, and in no span.
var sharedServices = []struct{ name, callError, message, metric string }{
	{"coredns", "lookup failed: i/o timeout", "plugin/errors: read udp 10.0.0.2:53: i/o timeout", "coredns_forward_healthcheck_broken_total"},
	{"kube-dns", "Temporary failure in name resolution", "Maximum number of concurrent DNS queries reached", "dnsmasq_queries_dropped_total"},
	{"istiod", "upstream connect error or disconnect/reset before headers", "failed to sign CSR: root certificate has expired", "citadel_server_csr_sign_err_total"},
	{"internal-lb", "connection closed before a response", "worker_connections are not enough", "nginx_connections_waiting"},
}

// addSharedServices adds a few of sharedServices. If isFaulty, the first logs and counts its problem from the onset on.
func (c *Cluster) addSharedServices(isFaulty bool) (faultyIndex int) {
	indexes := c.Perm(len(sharedServices))[:3]
	for position, index := range indexes {
		service, severity := sharedServices[index], sim.DrawElement(c.Random, Error, Error, Warn, Info)
		for replica := range 2 {
			sender, faultLevel := c.AddSender(service.name, "k8s.pod.name", fmt.Sprint(service.name, "-", replica)), 0.0
			c.AddLogs(sender, sim.Interval{End: c.Duration}, 20, Info, "handled %d requests")
			c.AddLogs(sender, sim.Interval{End: c.Duration}, 200, Warn, "watch closed, resuming from %d")
			if isFaulty && position == 0 {
				faultLevel = 60
				c.AddLogs(sender, c.GetFaultTimes(), c.DrawLogUniform(1, 15), severity, service.message+" (%d)")
			}
			c.addSeries(sender, seriesConvention{name: service.metric}, 0.2, func() float64 { return faultLevel })
		}
	}
	return indexes[0]
}

func planSharedService(s *Scenario) { s.DrawCluster().addSharedServiceFault() }

func (c *Cluster) addSharedServiceFault() {
	service, share := sharedServices[c.addSharedServices(true)], c.DrawLogUniform(0.04, 0.4)
	delay, failureShare := c.DrawLogUniform(0.1, 5), sim.DrawElement(c.Random, 0, 0.3, 1)
	c.Describe("share=%.2f delay=%.1f failures=%.1f", share, delay, failureShare)
	c.changeCallsBetween(func(attempt *sim.Attempt) {
		if attempt.AddDelay(delay); c.DrawBool(failureShare) {
			attempt.Error = service.callError
		}
	}, func(_, _ *sim.Node) bool { return c.DrawBool(share) })
	c.Expect(service.name).Triggers = []string{service.message, service.metric}
}

// planFailedLookups is planSharedService for clients that fail before they start the span of a call.
func planFailedLookups(s *Scenario) {
	c := s.DrawCluster()
	service, share := sharedServices[c.addSharedServices(true)], c.DrawLogUniform(0.05, 0.3)
	c.injectIntoPods(func(v *sim.Visit, _ float64) { v.Fail(http.StatusInternalServerError, service.callError) },
		func(pod *sim.Instance) bool { return len(pod.Service.ListCalls(nil)) > 0 && c.DrawBool(share) })
	c.Expect(service.name).Triggers = []string{service.message, service.metric}
}

// planOneBadPod harms one pod, whose node runs healthy pods of other services.
func planOneBadPod(s *Scenario) {
	c := s.DrawCluster()
	service := c.DrawServer()
	c.addSharedServices(false)
	c.Inject(service, c.GetStep, c.DrawHarm(service), func(v *sim.Visit) bool { return v.Instance == service.Instances[0] })
	c.Expect(service.Name, "host")
}

// planUnrelatedFaults harms two services at once, which share no more than chance gives.
func planUnrelatedFaults(s *Scenario) {
	c := s.DrawCluster()
	c.addSharedServices(false)
	for range 2 {
		service := c.DrawService(func(service *sim.Service) bool {
			return service.Role == sim.RoleServer && !service.CallsRole(sim.RoleServer)
		})
		c.Inject(service, c.GetStep, c.DrawFailures(0.4), nil)
		c.Expect(service.Name, "service")
	}
}

// planBusyNode is the harmless opposite of planNoisyNeighbour: the limits of the pods protect them.
func planBusyNode(s *Scenario) {
	c := s.DrawCluster()
	node := c.DrawSharedNode()
	c.addSharedServices(false)
	c.addBusyPod(node)
	c.nodeLevels[nodeSeriesKey{node, "cpu"}], c.nodeLevels[nodeSeriesKey{node, "load"}] = 0.7, 9
}
