package semconv

import "strings"

// HostServices lists the usual services of host metrics: the jobs of node_exporter in the Prometheus documentation, in
// its Helm charts and in Grafana Alloy, and a Collector's hostmetrics receiver, which sets no service.name.
var HostServices = append(strings.Fields(`node nodes node-exporter node_exporter prometheus-node-exporter
	kubernetes-service-endpoints integrations/node_exporter integrations/unix hostmetrics`), UnknownService)

// HostSeries is a series that shows whether a machine is short of a resource.
type HostSeries struct {
	Name                 string
	LabelKey, LabelValue string // Empty if all series of Name count.
	Instrument           Instrument
	Resource             ResourceKind
	// Measure is MeasureFree or MeasureSaturation. The rate of a Counter is a share of the time.
	Measure Measure
}

// HostMetrics has those of node_exporter and of the hostmetrics receiver. A lack of memory also causes waits for the
// disk and uses the CPU, so the earlier ones take precedence.
var HostMetrics = []HostSeries{
	{"node_memory_MemAvailable_bytes", "", "", Gauge, ResourceMemory, MeasureFree},
	{"system.linux.memory.available", "", "", Gauge, ResourceMemory, MeasureFree},
	{"node_pressure_memory_waiting_seconds_total", "", "", Counter, ResourceMemory, MeasureSaturation},
	{"node_pressure_io_waiting_seconds_total", "", "", Counter, ResourceDisk, MeasureSaturation},
	{"node_cpu_seconds_total", "mode", "idle", Counter, ResourceCPU, MeasureFree},
	{"system.cpu.time", "state", "idle", Counter, ResourceCPU, MeasureFree},
	{"system.cpu.time", "cpu.mode", "idle", Counter, ResourceCPU, MeasureFree},
	{"node_pressure_cpu_waiting_seconds_total", "", "", Counter, ResourceCPU, MeasureSaturation},
}
