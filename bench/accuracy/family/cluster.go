package family

import (
	"fmt"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/plog"

	sim "github.com/epochstore/epochstore/bench/accuracy/simulation"
)

// Cluster is a Scenario in a Kubernetes cluster whose nodes have telemetry of their own.
type Cluster struct {
	*Scenario
	// isPrometheus selects the conventions of the Prometheus exporters instead of those of the Collector's receivers.
	isPrometheus bool
	// nodeMetrics and nodeLogs are the senders of each node's telemetry.
	nodeMetrics, nodeLogs map[*sim.Node]*sim.Instance
	// nodeLevels replaces the usual level of a series from the onset on.
	nodeLevels map[nodeSeriesKey]float64
	// podLabels are further resource attributes of each pod.
	podLabels []func(*sim.Instance) (key, value string)
}

type nodeSeriesKey struct {
	node    *sim.Node
	subject string
}

// seriesConvention is one spelling of a metric. A name that ends in _total or .time is that of a counter.
type seriesConvention struct {
	name       string
	attributes []string
}

// nodeSeries has the usual level of each subject, and its names in node_exporter and in the hostmetrics receiver.
var nodeSeries = []struct {
	subject              string
	level                float64
	prometheus, receiver seriesConvention
}{
	{"cpu", 0.3, seriesConvention{"node_cpu_seconds_total", []string{"mode", "user"}}, seriesConvention{name: "k8s.node.cpu.utilization"}},
	{"load", 3, seriesConvention{name: "node_load1"}, seriesConvention{name: "system.cpu.load_average.1m"}},
	{"memory", 2e10, seriesConvention{name: "node_memory_MemAvailable_bytes"}, seriesConvention{name: "k8s.node.memory.available"}},
	{
		"disk", 0.08,
		seriesConvention{"node_disk_io_time_seconds_total", []string{"device", "nvme0n1"}},
		seriesConvention{"system.disk.io.time", []string{"device", "nvme0n1"}},
	},
	{"clock", 0.001, seriesConvention{name: "node_timex_offset_seconds"}, seriesConvention{name: "ntp.offset"}},
	{"conntrack", 40000, seriesConvention{name: "node_nf_conntrack_entries"}, seriesConvention{name: "system.network.conntrack.count"}},
	{"loss", 2, seriesConvention{name: "node_network_receive_drop_total"}, seriesConvention{name: "system.network.dropped_total"}},
}

// DrawCluster replaces the fleet of s with 15 to 80 services that have 40 minutes of data, and 10 or 20% of their traces.
func (s *Scenario) DrawCluster() *Cluster {
	const duration, visitCount = 40 * sim.Minute, 250_000
	return s.drawSizedCluster(int(s.DrawLogUniform(12, 66)), duration, visitCount)
}

func (s *Scenario) drawSizedCluster(serverCount int, duration, visitCount float64) *Cluster {
	s.Fleet = sim.DrawCluster(s.Random, serverCount, duration)
	s.Entry, s.Telemetry = s.Services[0], drawTelemetry(s.Random, Traces|Logs|SparsePoints, duration)
	s.Telemetry.SamplingRatio, s.Telemetry.HasClientSpans = sim.DrawElement(s.Random, 0.1, 0.2), true
	if s.Scope != nil {
		s.Scope = s.Entry
	}
	visitsPerRequest := 0.0
	domain := sim.DrawElement(s.Random, "", "", ".prod.svc.cluster.local", ".prod")
	for _, service := range s.Services {
		visitsPerRequest += service.GetRate()
		if service.Role == sim.RoleServer && s.Telemetry.PeerKey != "peer.service" {
			service.Address = service.Name + domain
		}
	}
	s.SetRate(visitCount / visitsPerRequest / duration)
	s.Onset = duration - s.DrawUniform(5, 14)*sim.Minute
	s.Describe("services=%d nodes=%d", len(s.Services), len(s.Nodes))
	c := &Cluster{
		Scenario: s, isPrometheus: s.DrawBool(0.5), nodeLevels: map[nodeSeriesKey]float64{},
		nodeMetrics: map[*sim.Node]*sim.Instance{}, nodeLogs: map[*sim.Node]*sim.Instance{},
	}
	c.drawPodResource()
	c.addNodeTelemetry()
	return c
}

func (c *Cluster) drawPodResource() {
	hostStyle := c.IntN(4)
	zoneKey := sim.DrawElement(c.Random, "cloud.availability_zone", "cloud.availability_zone", "topology.kubernetes.io/zone")
	c.ListPodResource = func(pod *sim.Instance) []string {
		pairs := append([]string{
			"service.name", pod.Service.Name, "service.version", pod.Version, "k8s.pod.name", pod.GetName(),
			"k8s.namespace.name", "prod", zoneKey, pod.Node.Zone,
		}, [][]string{
			{"k8s.node.name", pod.Node.Name, "host.name", pod.GetName()},
			{"k8s.node.name", pod.Node.Name, "host.name", pod.Node.Name},
			{"k8s.node.name", pod.Node.Name},
			{"host.name", pod.Node.Name},
		}[hostStyle]...)
		for _, getLabel := range c.podLabels {
			key, value := getLabel(pod)
			pairs = append(pairs, key, value)
		}
		return pairs
	}
}

// AddSender adds a source of logs and metrics with the alternating keys and values of resource.
func (c *Cluster) AddSender(service string, resource ...string) *sim.Instance {
	sender := c.AddInstance(c.GetReporter("senders").Service, "", 0)
	sender.Resource = append([]string{"service.name", service}, resource...)
	return sender
}

// addSeries exports a noisy series at level, and from the onset on at the result of getFaultLevel unless that is 0.
func (c *Cluster) addSeries(sender *sim.Instance, convention seriesConvention, level float64, getFaultLevel func() float64) {
	getNoise := c.DrawNoise(c.Duration, c.DrawLogUniform(0.02, 0.2), c.DrawLogUniform(30, 600))
	c.AddSeries(sim.Series{
		Instance: sender, Name: convention.name, Attributes: convention.attributes,
		IsCounter: strings.HasSuffix(convention.name, "_total") || strings.HasSuffix(convention.name, ".time"),
		GetLevel: func(at float64) float64 {
			if faultLevel := getFaultLevel(); faultLevel != 0 && at >= c.Onset {
				return faultLevel * (0.9 + 0.1*getNoise(at))
			}
			return level * getNoise(at)
		},
	})
}

func (c *Cluster) addNodeTelemetry() {
	metricService := sim.DrawElement(c.Random, "node-exporter", "otel-agent", "kubeletstats", "unknown_service")
	logService := sim.DrawElement(c.Random, "kubelet", "journald", metricService)
	nodeKey := sim.DrawElement(c.Random, "host.name", "k8s.node.name")
	for _, node := range c.Nodes {
		resource := []string{nodeKey, node.Name, "cloud.availability_zone", node.Zone}
		if c.nodeLogs[node] = c.AddSender(logService, resource...); c.isPrometheus {
			resource = []string{"service.instance.id", node.Name + ":9100"}
		}
		c.nodeMetrics[node] = c.AddSender(metricService, resource...)
		for _, series := range nodeSeries {
			convention := series.receiver
			if c.isPrometheus {
				convention = series.prometheus
			}
			c.addSeries(c.nodeMetrics[node], convention, series.level*c.DrawLogNormal(0.2), func() float64 {
				return c.nodeLevels[nodeSeriesKey{node, series.subject}]
			})
		}
		c.AddLogs(c.nodeLogs[node], sim.Interval{End: c.Duration}, 90, Info, "SyncLoop (PLEG): event for pod, sequence %d")
		c.AddLog(c.nodeLogs[node], c.DrawUniform(0, c.Duration), Info, "Starting Daily apt download activities")
	}
}

// AddNodeEvent logs a Kubernetes event of node. It names the node in its resource, its attributes or only its body.
func (c *Cluster) AddNodeEvent(node *sim.Node, at float64, severity plog.SeverityNumber, reason, message string) {
	sender, attributes := c.GetReporter("kubernetes-events"), []string{"k8s.event.reason", reason}
	switch object := []string{"k8s.object.kind", "Node", "k8s.object.name", node.Name}; c.IntN(3) {
	case 0:
		sender = c.AddSender("kubernetes-events", object...)
	case 1:
		attributes = append(attributes, object...)
	default:
		message = fmt.Sprintf("Node %s: %s", node.Name, message)
	}
	c.AddLog(sender, at, severity, message, attributes...)
}

// addPodUsage exports the cores that a pod of workload uses on node, as the kubelet reports them.
func (c *Cluster) addPodUsage(workload, pod string, node *sim.Node, start, cores, faultCores float64) {
	sender := c.AddSender(workload, "k8s.pod.name", pod, "k8s.node.name", node.Name)
	convention := seriesConvention{name: "k8s.pod.cpu.usage"}
	if c.isPrometheus {
		sender = c.AddSender("cadvisor", "service.instance.id", node.Name+":10250")
		convention = seriesConvention{"container_cpu_usage_seconds_total", []string{"pod", pod, "node", node.Name}}
	}
	sender.Lifetime.Start = start
	c.addSeries(sender, convention, cores, func() float64 { return faultCores })
}

// listWorkloads returns the servers and consumers.
func (c *Cluster) listWorkloads() []*sim.Service {
	return c.FilterServices(func(service *sim.Service) bool { return service.Role <= sim.RoleConsumer })
}

// listPods returns the instances of listWorkloads on node.
func (c *Cluster) listPods(node *sim.Node) (pods []*sim.Instance) {
	for _, service := range c.listWorkloads() {
		pods = append(pods, service.Instances...)
	}
	return slices.DeleteFunc(pods, func(pod *sim.Instance) bool { return pod.Node != node })
}
