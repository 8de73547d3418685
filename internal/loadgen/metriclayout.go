package loadgen

import (
	"encoding/binary"
	"math"
	"strconv"

	"github.com/epochstore/epochstore/internal/wire"
)

// metricConventionCount is the number of naming conventions: OpenTelemetry and Prometheus.
const metricConventionCount = 2

type metricKind uint8

const (
	integerCounter metricKind = iota
	decimalCounter            // Two decimal digits.
	integerGauge
	byteGauge // A multiple of the page size that varies little.
	doubleGauge
	constantGauge
	histogram
)

func (k metricKind) isCumulative() bool {
	return k == integerCounter || k == decimalCounter || k == histogram
}

func (k metricKind) isInteger() bool {
	return k != decimalCounter && k != doubleGauge && k != histogram
}

// metricRole identifies a metric whose value follows the simulated requests or faults.
type metricRole uint8

const (
	roleServerDuration metricRole = iota // One series per operation.
	roleServerRequests
	roleServerErrors
	roleClientDuration // One series per peer.
	roleClientErrors
	roleClientRetries
	roleCPUUtilization // One series per host.
	roleCPUTime
	roleMemoryUsage
	roleMemoryLimit
	roleGCTime
	rolePoolUsage
	rolePoolLimit
	rolePoolPending
	rolePoolTimeouts
	roleProcessed
	roleFailures
	roleCount
)

// metricDefinition describes one metric. level is the typical value of a gauge, or increment of a counter.
type metricDefinition struct {
	names        [metricConventionCount]string
	unit         string
	kind         metricKind
	level        float64
	attributeKey string
}

type metricNames = [metricConventionCount]string

var roleDefinitions = [roleCount]metricDefinition{
	roleServerDuration: {
		metricNames{"http.server.request.duration", "request_latency_seconds"}, "s", histogram, 0, "operation",
	},
	roleServerRequests: {metricNames{"http.server.requests", "requests_total"}, "", integerCounter, 0, "operation"},
	roleServerErrors:   {metricNames{"http.server.errors", "request_errors_total"}, "", integerCounter, 0, "operation"},
	roleClientDuration: {
		metricNames{"rpc.client.duration", "upstream_latency_seconds"}, "s", histogram, 0, "peer.service",
	},
	roleClientErrors: {
		metricNames{"rpc.client.errors", "upstream_errors_total"}, "", integerCounter, 0, "peer.service",
	},
	roleClientRetries: {
		metricNames{"rpc.client.retries", "upstream_retries_total"}, "", integerCounter, 0, "peer.service",
	},
	roleCPUUtilization: {
		metricNames{"process.cpu.utilization", "container_cpu_usage_ratio"}, "1", doubleGauge, 0.22, "",
	},
	roleCPUTime: {metricNames{"process.cpu.time", "process_cpu_seconds_total"}, "s", decimalCounter, 0, ""},
	roleMemoryUsage: {
		metricNames{"process.memory.usage", "process_resident_memory_bytes"}, "By", byteGauge, 1.4e9, "",
	},
	roleMemoryLimit: {
		metricNames{"process.memory.limit", "container_memory_limit_bytes"}, "By", constantGauge, 1 << 32, "",
	},
	roleGCTime:      {metricNames{"runtime.gc.time", "gc_pause_seconds_total"}, "s", decimalCounter, 0.08, ""},
	rolePoolUsage:   {metricNames{"db.client.connection.count", "pool_connections_active"}, "", integerGauge, 10, ""},
	rolePoolLimit:   {metricNames{"db.client.connection.max", "pool_connections_max"}, "", constantGauge, 50, ""},
	rolePoolPending: {metricNames{"db.client.connection.pending_requests", "pool_waiters"}, "", integerGauge, 0.3, ""},
	rolePoolTimeouts: {
		metricNames{"db.client.connection.timeouts", "pool_timeouts_total"}, "", integerCounter, 0.005, "",
	},
	roleProcessed: {metricNames{"payments.processed", "jobs_processed_total"}, "", integerCounter, 40, ""},
	roleFailures:  {metricNames{"payments.posting.failures", "jobs_failed_total"}, "", integerCounter, 0.2, ""},
}

// backgroundDefinitions fill a host up to Config.SeriesPerHost with series that no fault affects.
var backgroundDefinitions = []metricDefinition{
	{metricNames{"system.disk.io", "node_disk_written_bytes_total"}, "By", integerCounter, 3e6, "system.device"},
	{metricNames{"system.network.connections", "node_tcp_connections"}, "", integerGauge, 60,
		"network.connection.state"},
	{metricNames{"runtime.memory.used", "heap_pool_used_bytes"}, "By", byteGauge, 2e8, "memory.pool.name"},
	{metricNames{"cache.hit_ratio", "cache_hit_ratio"}, "1", doubleGauge, 0.4, "cache.name"},
	{metricNames{"messaging.consumer.lag", "consumer_lag_messages"}, "", integerGauge, 30,
		"messaging.destination.partition.id"},
	{metricNames{"system.network.errors", "node_network_errors_total"}, "", integerCounter, 0.002,
		"network.interface.name"},
	{metricNames{"system.network.io", "node_network_bytes_total"}, "By", integerCounter, 8e6, "network.interface.name"},
	{metricNames{"system.network.packets", "node_network_packets_total"}, "", integerCounter,
		9000, "network.interface.name"},
	{metricNames{"system.network.dropped", "node_network_dropped_total"}, "", integerCounter,
		0.01, "network.interface.name"},
	{metricNames{"system.disk.operations", "node_disk_operations_total"}, "", integerCounter, 300, "system.device"},
	{metricNames{"system.disk.io_time", "node_disk_io_time_seconds_total"}, "s", decimalCounter, 0.3, "system.device"},
	{metricNames{"system.filesystem.usage", "node_filesystem_used_bytes"}, "By", byteGauge, 4e10, "system.device"},
	{metricNames{"system.filesystem.limit", "node_filesystem_size_bytes"}, "By", constantGauge, 2e11, "system.device"},
	{metricNames{"system.cpu.time", "node_cpu_seconds_total"}, "s", decimalCounter, 1.5, "cpu.logical_number"},
	{metricNames{"system.paging.faults", "node_page_faults_total"}, "", integerCounter, 4000, "system.paging.type"},
	{metricNames{"runtime.gc.count", "gc_collections_total"}, "", integerCounter, 1, "gc.name"},
	{metricNames{"cache.hits", "cache_hits_total"}, "", integerCounter, 300, "cache.name"},
	{metricNames{"cache.misses", "cache_misses_total"}, "", integerCounter, 20, "cache.name"},
	{metricNames{"messaging.client.sent.messages", "messages_sent_total"}, "", integerCounter, 50,
		"messaging.destination.name"},
	{metricNames{"rpc.client.circuit_breaker.state", "circuit_breaker_open"}, "", constantGauge, 0, "circuit.name"},
	{metricNames{"executor.queue.size", "executor_queued_tasks"}, "", integerGauge, 3, "executor.name"},
	{metricNames{"payments.amount", "payment_amount_total"}, "", decimalCounter, 14000, "payment.corridor"},
}

var histogramBounds = [...]float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5}

const bucketCount = len(histogramBounds) + 1

// seriesLayout locates one point in metricLayout.template. The start time, the time and the value (or the count, the
// sum and the buckets) are consecutive fixed-size fields that start at offset; a gauge has no start time.
type seriesLayout struct {
	offset int
	kind   metricKind
	level  float64
}

// metricLayout is the encoded metrics of one service with zero times and values. Every number in a data point has a
// fixed size, so a host's request is a copy of template with the numbers overwritten.
type metricLayout struct {
	template        []byte
	series          []seriesLayout
	firstSeries     [roleCount]int // The index in series of the first series of each role.
	firstBackground int
}

func (f *Fleet) newMetricLayout(owner *service) *metricLayout {
	r := newRandom(f.config.Seed, purposeMetricLayout, uint64(owner.index))
	layout := &metricLayout{}
	var operationNames, peerNames []string
	for _, endpoint := range owner.operations {
		operationNames = append(operationNames, endpoint.name)
	}
	for _, edge := range owner.peers {
		peerNames = append(peerNames, edge.name)
	}
	for role, definition := range roleDefinitions {
		attributeValues := []string{""}
		if metricRole(role) < roleClientDuration {
			attributeValues = operationNames
		} else if metricRole(role) < roleCPUUtilization {
			attributeValues = peerNames
		}
		layout.firstSeries[role] = len(layout.series)
		layout.addMetric(r, definition, f.vocabulary.metricConvention, attributeValues)
	}
	layout.firstBackground = len(layout.series)
	remainingCount := f.config.SeriesPerHost - len(layout.series)
	for index, definition := range backgroundDefinitions {
		metricCount := len(backgroundDefinitions) - index
		attributeValues := make([]string, max(0, (remainingCount+metricCount-1)/metricCount))
		for valueIndex := range attributeValues {
			attributeValues[valueIndex] = strconv.Itoa(valueIndex)
		}
		layout.addMetric(r, definition, f.vocabulary.metricConvention, attributeValues)
		remainingCount -= len(attributeValues)
	}
	return layout
}

// addMetric appends one Metric message with a series per attribute value.
func (l *metricLayout) addMetric(r *random, definition metricDefinition, convention int, attributeValues []string) {
	if len(attributeValues) == 0 {
		return
	}
	firstSeries := len(l.series)
	var points []byte
	for _, attributeValue := range attributeValues {
		point := encodeEmptyPoint(definition, attributeValue)
		points = wire.AppendDelimitedField(points, 1, point)
		series := seriesLayout{offset: len(points) - len(point), kind: definition.kind, level: definition.level}
		if definition.kind != constantGauge {
			series.level *= r.drawUniform(0.7, 1.3)
		}
		l.series = append(l.series, series)
	}
	const cumulativeTemporality = 2
	dataField := 5
	switch {
	case definition.kind == histogram:
		dataField, points = 9, wire.AppendVarintField(points, 2, cumulativeTemporality)
	case definition.kind.isCumulative():
		dataField, points = 7, wire.AppendVarintField(wire.AppendVarintField(points, 2, cumulativeTemporality), 3, 1)
	}
	metric := wire.AppendDelimitedField(nil, 1, definition.names[convention])
	if definition.unit != "" {
		metric = wire.AppendDelimitedField(metric, 3, definition.unit)
	}
	l.template = wire.AppendDelimitedField(l.template, 2, wire.AppendDelimitedField(metric, dataField, points))
	for index := firstSeries; index < len(l.series); index++ {
		l.series[index].offset += len(l.template) - len(points)
	}
}

func encodeEmptyPoint(definition metricDefinition, attributeValue string) []byte {
	var point []byte
	if definition.kind.isCumulative() {
		point = wire.AppendFixed64Field(point, 2, 0)
	}
	point = wire.AppendFixed64Field(point, 3, 0)
	attributesField := numberPointAttributesField
	switch {
	case definition.kind == histogram:
		attributesField = histogramPointAttributesField
		point = wire.AppendFixed64Field(wire.AppendFixed64Field(point, 4, 0), 5, 0)
		var bounds []byte
		for _, bound := range histogramBounds {
			bounds = binary.LittleEndian.AppendUint64(bounds, math.Float64bits(bound))
		}
		point = wire.AppendDelimitedField(wire.AppendDelimitedField(point, 6, make([]byte, 8*bucketCount)), 7, bounds)
	case definition.kind.isInteger():
		point = wire.AppendFixed64Field(point, 6, 0)
	default:
		point = wire.AppendFixed64Field(point, 4, 0)
	}
	if definition.attributeKey != "" {
		point = appendStringAttribute(point, attributesField, definition.attributeKey, attributeValue)
	}
	return point
}
