package semconv

import (
	"slices"
	"strings"
)

// ResourceKind is something that a process can run out of.
type ResourceKind uint8

// The resource kinds.
const (
	ResourceNone ResourceKind = iota
	ResourceGarbageCollection
	ResourceCPU
	ResourceMemory
	ResourceDescriptors
	ResourceDisk
	ResourceNetwork
	ResourceConnections
	ResourceThreads
	ResourceLocks
)

// resourceKinds is in order of precedence.
var resourceKinds = [...]struct {
	name  string
	words []string
}{
	ResourceGarbageCollection: {"garbage collection", strings.Fields("gc")},
	ResourceCPU: {
		"CPU", strings.Fields("cpu eventloop event_loop load1 load5 load15 loadavg schedule sched"),
	},
	ResourceMemory:      {"memory", strings.Fields("memory mem memstats heap rss swap paging page_faults vmstat")},
	ResourceDescriptors: {"file descriptors", strings.Fields("fd fds filefd descriptor descriptors")},
	ResourceDisk:        {"disk", strings.Fields("disk diskio filesystem fs volume_stats k8s_volume pressure_io")},
	ResourceNetwork:     {"network", strings.Fields("network netstat sockstat tcp udp icmp packets")},
	ResourceThreads:     {"threads", strings.Fields("thread threads goroutine goroutines executor workers")},
	ResourceConnections: {"connections", strings.Fields("connection connections conns pool pgxpool go_sql")},
	ResourceLocks:       {"locks", strings.Fields("lock locks mutex")},
}

func (k ResourceKind) String() string { return resourceKinds[k].name }

// Measure is what a metric tells about a resource.
type Measure uint8

// The measures.
const (
	MeasureOther       Measure = iota // It has no limit to compare with.
	MeasureUsage                      // The amount in use.
	MeasureFree                       // The amount that remains.
	MeasureLimit                      // The maximum of the usage.
	MeasureUtilization                // The usage as a share of the limit.
	MeasureSaturation                 // Work that waits for the resource: throttling, waiters, timeouts.
)

type resourceMeaning struct {
	kind    ResourceKind
	measure Measure
}

// knownResources has the names whose words would mislead. It is indexed like knownClasses.
var knownResources = indexNames(map[resourceMeaning]string{
	{ResourceMemory, MeasureLimit}: "node_memory_mem_total_bytes kube_pod_container_resource_limits",
	{ResourceCPU, MeasureLimit}:    "jvm_cpu_count dotnet_process_cpu_count",
	{ResourceCPU, MeasureOther}:    "system_cpu_count process_cpu_count",
	{ResourceMemory, MeasureOther}: `node_memory_mem_free_bytes container_memory_max_usage_bytes
		container_memory_usage_bytes container_memory_usage k8s_pod_memory_usage`, // These count the page cache.
	{ResourceDisk, MeasureLimit}:        "node_filesystem_size_bytes",
	{ResourceDisk, MeasureOther}:        "node_filesystem_free_bytes",
	{ResourceDescriptors, MeasureUsage}: "node_filefd_allocated",
	{ResourceConnections, MeasureUsage}: `redis_connected_clients mysql_global_status_threads_connected
		pg_stat_database_numbackends pg_stat_activity_count`,
	{ResourceConnections, MeasureLimit}: "redis_config_maxclients mysql_global_variables_max_connections pg_settings_max_connections",
	{ResourceConnections, MeasureOther}: "go_sql_open_connections pg_stat_activity",
})

var (
	// processScopes are first words that stand for the process or its container, which share their limits.
	processScopes = strings.Fields("process container pod k8s kube")
	limitWords    = strings.Fields("limit max maximum capacity")
	freeWords     = strings.Fields("free available avail idle remaining")
	shareWords    = strings.Fields("utilization utilisation util ratio percent percentage pct")
	// neutralWords can occur in the name of a usage or a limit without restricting it to a part of the resource.
	neutralWords = slices.Concat(processScopes, limitWords, freeWords, shareWords,
		strings.Fields(`usage used use in inuse
		active acquired busy open count bytes seconds time resident working set spec client file unix node recent
		sql cores volume stats pool kb mb gb`))
	saturationWords = strings.Fields(`throttled throttling cfs pressure pending waiters waiting waits wait queued queue
		timeouts exhausted rejected`)
)

// classifyResource reports whether name is that of a resource metric, and if so describes it.
func (m *Metric) classifyResource(name words, unit string) bool {
	knownMeaning, isKnown := knownResources[name.String()]
	m.Resource, m.Measure = knownMeaning.kind, knownMeaning.measure
	for kind := ResourceNone; m.Resource == ResourceNone && int(kind) < len(resourceKinds); kind++ {
		if name.has(resourceKinds[kind].words...) {
			m.Resource = kind
		}
	}
	if m.Resource == ResourceNone {
		return false
	}
	m.Class = ClassResource
	ownWords, nameWords := resourceKinds[m.Resource].words, strings.Split(name.String(), "_")
	if m.IsHost || !slices.Contains(processScopes, nameWords[0]) && !slices.Contains(ownWords, nameWords[0]) {
		m.Pool = nameWords[0]
	}
	isPartial := slices.ContainsFunc(nameWords[1:], func(word string) bool {
		return !slices.Contains(neutralWords, word) && !slices.Contains(ownWords, word)
	})
	switch {
	case m.hasRulesOf050 && products[name.String()] == productPostgreSQL:
		m.Measure = MeasureOther
	case isKnown, m.Resource == ResourceNetwork, m.Resource == ResourceGarbageCollection, m.Resource == ResourceLocks:
	case name.has(saturationWords...) && !name.has(limitWords...) && !name.has("cfs_periods"):
		m.Measure = MeasureSaturation
		// Some libraries send their running totals as gauges. A count of waits does not tell how long they were.
		if m.Instrument == Gauge && (m.IsTime || name.has("waits", "timeouts", "rejected")) ||
			m.Instrument == Counter && name.has("wait", "waits") && (!m.IsTime || m.Statistic == StatisticCount) {
			m.Measure = MeasureOther
		}
	case name.has("memstats", "swap", "paging", "load1", "load5", "load15", "loadavg", "memory_active"):
	case isPartial, m.Instrument == Distribution, name.has(freeWords...) && name.has(limitWords...):
	case m.Instrument == Counter && m.Resource != ResourceCPU:
	case name.has(freeWords...):
		m.Measure = MeasureFree
	case name.has(shareWords...) || unit == "%":
		m.Measure = MeasureUtilization
	case name.has(limitWords...):
		m.Measure = MeasureLimit
	default:
		m.Measure = MeasureUsage
	}
	return true
}
