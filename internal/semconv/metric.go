package semconv

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Instrument tells how the points of a metric combine.
type Instrument uint8

// The instruments.
const (
	Gauge        Instrument = iota // Also a sum that is not monotonic.
	Counter                        // Also the _sum, _count and _bucket series of a classic histogram or summary.
	Distribution                   // A histogram or summary whose points have a count and a sum.
)

// HasCounterSuffix reports whether a Prometheus series without a declared type is cumulative by its name.
func HasCounterSuffix(name []byte) bool {
	return IsHistogramSeries(name) || strings.HasSuffix(string(name[max(len(name)-8, 0):]), "_total")
}

// IsHistogramSeries reports whether name can be that of a series of a classic Prometheus histogram or summary.
func IsHistogramSeries(name []byte) bool {
	end := string(name[max(len(name)-8, 0):])
	return strings.HasSuffix(end, "_bucket") || strings.HasSuffix(end, "_count") || strings.HasSuffix(end, "_sum")
}

// Class is what a metric measures.
type Class uint8

// The classes. A change of those from ClassTargets to ClassThroughput can be harm.
const (
	ClassUnknown    Class = iota
	ClassIgnored          // The telemetry pipeline's own metrics, histogram buckets, timestamps and metadata.
	ClassTargets          // Whether a target is up or ready, or how many are.
	ClassRestarts         // A cumulative count, also if it is sent as a gauge.
	ClassSuccess          // The share of requests that succeed.
	ClassFailures         // A count of failures or, for a gauge, their rate or share.
	ClassLatency          // The duration of requests.
	ClassLag              // The size or age of a backlog.
	ClassThroughput       // A count of requests or, for a gauge, their rate.
	ClassDesired          // How many targets should be ready.
	ClassResource
)

// Statistic is which summary of a set of observations a series holds.
type Statistic uint8

// The statistics.
const (
	StatisticValue Statistic = iota // The value itself, or a mean.
	StatisticSum                    // The _sum series of a classic histogram or summary.
	StatisticCount                  // Its _count series, or a gauge that holds a count per reporting period.
)

// Metric is the meaning of a metric.
type Metric struct {
	Instrument Instrument
	Class      Class
	Statistic  Statistic
	Quantile   float64 // Of a gauge that holds one, and otherwise 0.
	// Scale converts a value to seconds, bytes or a fraction. It is 0 if neither the unit nor the name states a unit.
	Scale     float64
	IsTime    bool // The value is a duration.
	IsClient  bool // It measures the calls that the service makes.
	IsServer  bool // The name states that it measures the requests that the service handles.
	IsRequest bool // Each observation or increment is one request or message.
	IsHost    bool // It describes the machine, not one process.
	// IsNamedRate marks a gauge that has ClassThroughput or ClassFailures only because its name ends like requests_per_second.
	IsNamedRate bool

	// With ClassResource:
	Resource ResourceKind
	Measure  Measure
	Pool     string // A usage and its limit have the same Resource and Pool.

	product       product
	hasRulesOf050 bool
}

// IsIgnored reports whether the metric says nothing about the health of a service.
func (m Metric) IsIgnored() bool { return m.Class == ClassIgnored }

// IsHealth reports whether the metric can show harm, or a resource at its limit. A series of another metric can too if
// KeepsLabel accepts one of its labels.
func (m Metric) IsHealth() bool {
	if m.Class == ClassResource {
		isPerCore := m.IsHost && m.Instrument == Counter && m.Measure == MeasureUsage // Hundreds of series per host.
		return m.Measure != MeasureOther && !isPerCore
	}
	return m.Class > ClassIgnored
}

// DescribeMetric returns the meaning of a metric. Known names take precedence, then the instrument and the unit, and
// then the words of the name. It allocates, so callers cache its result.
func DescribeMetric(name, unit string, instrument Instrument) Metric {
	return describeMetric(name, unit, instrument, false)
}

// DescribeMetricIn050 is DescribeMetric by the rules of release 0.5.0, which its rollups follow.
func DescribeMetricIn050(name, unit string, instrument Instrument) Metric {
	return describeMetric(name, unit, instrument, true)
}

func describeMetric(name, unit string, instrument Instrument, hasRulesOf050 bool) Metric {
	metric, nameWords := Metric{Instrument: instrument, hasRulesOf050: hasRulesOf050}, parseName(name)
	if match := percentilePattern.FindStringSubmatch(string(nameWords)); match != nil {
		metric.Quantile, _ = strconv.ParseFloat("0."+match[1], 64)
		nameWords = parseName(strings.Replace(string(nameWords), match[0], "_", 1))
	}
	if isIgnored(nameWords, instrument) && (hasRulesOf050 || products[nameWords.String()] == productOther) {
		metric.Class = ClassIgnored
		return metric
	}
	if instrument == Counter && strings.HasSuffix(name, "_sum") {
		metric.Statistic, nameWords = StatisticSum, nameWords.trimSuffix("sum")
	} else if instrument == Counter && strings.HasSuffix(name, "_count") {
		metric.Statistic, nameWords = StatisticCount, nameWords.trimSuffix("count")
	}
	nameWords = nameWords.trimSuffix("total")
	if !hasRulesOf050 {
		metric.product = products[nameWords.String()]
	}
	metric.readUnit(nameWords, unit)
	metric.IsHost = nameWords.hasPrefix("node", "system", "host", "k8s_node", "kube_node", "windows", "jvm_system")
	metric.IsClient = nameWords.has("client", "upstream", "outbound", "outgoing", "dependency", "dns")
	metric.IsServer = nameWords.has("server") && !metric.IsClient
	metric.IsRequest = nameWords.has(requestWords...)
	if class, isKnown := knownClasses[nameWords.String()]; isKnown {
		metric.Class = class
	} else if !metric.classifyResource(nameWords, unit) {
		metric.Class = metric.classifyByWords(nameWords, unit)
	}
	if metric.Class == ClassLatency && nameWords.has("median") {
		metric.Quantile = 0.5
	} else if metric.Class == ClassLatency && nameWords.has("max", "maximum") {
		metric.Class = ClassUnknown // One request decides it.
	}
	if !hasRulesOf050 {
		metric.classifyNamedRate(nameWords)
	}
	if metric.Class == ClassThroughput && instrument == Gauge && nameWords.has("sum", "count") {
		metric.Statistic = StatisticCount
	}
	return metric
}

var percentilePattern = regexp.MustCompile(`_p([0-9]{2,4})`)

var pipelinePrefixes = strings.Fields(`otel otelcol otlp promhttp scrape prometheus processed_logs processed_spans
	remote_write_metadata pg_settings`)

func isIgnored(name words, instrument Instrument) bool {
	isMetadata := instrument == Gauge && name.hasSuffix("info", "created", "labels", "annotations")
	return isMetadata || instrument == Counter && name.hasSuffix("bucket") || name.hasPrefix(pipelinePrefixes...) ||
		name.is("queue_size") || name.has("exporter", "scrape", "scrapes", "timestamp", "start_time", "boot_time")
}

// knownClasses is indexed by the words of a name, without _total.
var knownClasses = indexNames(map[Class]string{
	ClassTargets: `up probe_success k8s_container_ready k8s_deployment_available k8s_deployment_available_pods
		k8s_deployment_pod_available k8s_statefulset_ready_pods k8s_statefulset_pod_ready k8s_daemonset_ready_nodes
		k8s_daemonset_node_ready k8s_node_condition_ready kube_deployment_status_replicas_available
		kube_statefulset_status_replicas_ready kube_daemonset_status_number_ready`,
	ClassDesired: `k8s_deployment_desired k8s_deployment_desired_pods k8s_deployment_pod_desired
		k8s_statefulset_desired_pods k8s_statefulset_pod_desired k8s_daemonset_desired_scheduled_nodes
		k8s_daemonset_node_desired_scheduled kube_deployment_spec_replicas kube_statefulset_replicas
		kube_daemonset_status_desired_number_scheduled`,
	ClassRestarts: `k8s_container_restarts k8s_container_restart_count k8s_container_restart
		kube_pod_container_status_restarts container_restarts container_oom_events node_vmstat_oom_kill`,
	ClassLatency: "probe_duration_seconds",
	ClassLag: `kafka_consumergroup_lag kafka_consumer_group_lag rabbitmq_queue_messages_ready rabbitmq_message_current
		nats_consumer_num_pending pulsar_msg_backlog mysql_slave_status_seconds_behind_master`,
	ClassThroughput: "redis_commands_processed grpc_server_handled grpc_client_handled pg_stat_database_xact_commit",
	// Caught exceptions, and streams that have not ended, are neither failures nor requests.
	ClassUnknown: "dotnet_exceptions grpc_server_started grpc_client_started",
})

func indexNames[Value comparable](lists map[Value]string) map[string]Value {
	values := map[string]Value{}
	for value, list := range lists {
		for name := range strings.FieldsSeq(list) {
			values[name] = value
		}
	}
	return values
}

// The UCUM codes and the Prometheus suffixes of units, by their size in seconds, or in bytes or as a fraction.
var (
	timeScales = indexNames(map[float64]string{
		1: "s sec secs seconds", 1e-3: "ms msec millis milliseconds", 1e-6: "us usec micros microseconds",
		1e-9: "ns nanos nanoseconds",
	})
	otherScales = indexNames(map[float64]string{
		1: "By bytes ratio", 1 << 10: "KiBy", 1 << 20: "MiBy", 1 << 30: "GiBy", 0.01: "% percent percentage pct",
	})
)

func (m *Metric) readUnit(name words, unit string) {
	text := name.String()
	for _, candidate := range [...]string{unit, text[strings.LastIndexByte(text, '_')+1:]} {
		m.Scale, m.IsTime = timeScales[candidate]
		if !m.IsTime {
			m.Scale = otherScales[candidate]
		}
		if m.Scale != 0 {
			return
		}
	}
}

var (
	requestWords = strings.Fields(`request requests req reqs rq rps qps tps call calls rpc grpc http invocations invoke
		responses transactions queries commands throughput processed consumed handled messaging_process`)
	failureWords = strings.Fields(`error errors err errs fail fails failed failure failures exception exceptions timeout
		timeouts rejected rejections refused denied panics deadlocks 5xx`)
	// settingWords mark a gauge that holds a setting or describes one past event.
	settingWords = strings.Fields("last latest config limit threshold target objective budget enabled min stddev")
)

// allRequestsWords are the nouns, protocols and directions that restrict a name to no subset of the requests.
var allRequestsWords = strings.Fields(`request requests req reqs call calls invocations responses transactions queries
	http https rpc grpc api web server client inbound incoming outbound outgoing upstream
	all total handled served processed received`)

// classifyNamedRate treats a gauge whose name ends like requests_per_second as one with the unit "/s", if its other
// words are allRequestsWords. Any other word can select a subset or name a setting, so the meaning is then unknown.
// With failureWords among them, it is the rate of failures.
func (m *Metric) classifyNamedRate(name words) {
	subject, counter := name.trimSuffix("per_second", "per_sec"), Metric{Instrument: Counter, IsRequest: m.IsRequest, IsHost: m.IsHost}
	if subject == name || m.Instrument != Gauge || m.Class != ClassUnknown && m.Class != ClassLatency {
		return
	}
	class := counter.classifyByWords(subject, "")
	if class != ClassThroughput && class != ClassFailures {
		return
	}
	m.Class, m.Scale, m.IsTime = ClassUnknown, 0, false
	isQualifier := func(word string) bool {
		return !slices.Contains(allRequestsWords, word) && !slices.Contains(failureWords, word)
	}
	if !slices.ContainsFunc(strings.Split(subject.String(), "_"), isQualifier) {
		m.Class, m.IsNamedRate = class, true
	}
}

func (m *Metric) classifyByWords(name words, unit string) Class {
	isLatency := name.has("latency", "latencies", "response_time", "responsetime", "rtt")
	isDuration := isLatency || m.IsTime || name.has("duration", "durations", "elapsed")
	isSize := unit == "By" || name.has("bytes", "size")
	isLag := name.has("lag", "backlog") && !name.has("repl_backlog", "replication_backlog") ||
		name.has("queue", "queued", "outbox") && name.has("depth", "length", "size", "messages", "age", "jobs") ||
		name.has("jobs", "messages", "tasks") && name.has("waiting", "pending", "ready")
	switch {
	// The errors, queues and restarts of a kernel's subsystems, and the state of cluster objects, are not a service's.
	case m.IsHost && !name.has("http", "grpc"), name.hasPrefix("kube", "k8s"):
		return ClassUnknown
	case m.Instrument == Distribution || m.Statistic != StatisticValue && (isDuration || isSize):
		if isLag {
			return ClassLag
		} else if isDuration && !name.has("session", "stream", "receive", "poll", "messaging_client") {
			return ClassLatency
		}
	case m.Instrument == Counter:
		switch {
		case isDuration || isSize || name.has("time"):
		case name.has("restart", "restarts"):
			return ClassRestarts
		case name.has(failureWords...):
			return ClassFailures
		case m.IsRequest && !name.has("retry", "retries", "msg", "checkpoints"):
			return ClassThroughput
		}
	case name.has(settingWords...):
	case name.hasSuffix("up", "healthy"):
		return ClassTargets
	case isLag:
		return ClassLag
	case name.has("availability", "success_rate", "success_ratio", "success_percent"):
		return ClassSuccess
	case name.has(failureWords...):
		if name.has("rate", "ratio", "percent", "percentage", "rps") {
			return ClassFailures
		}
	case isLatency || isDuration && m.IsRequest:
		return ClassLatency
	case m.IsRequest && !isSize && !name.has("active", "flight", "inflight", "pending", "current", "concurrent") &&
		(name.has("rate", "rps", "qps", "tps", "throughput", "sum", "count") || strings.HasSuffix(unit, "/s")):
		return ClassThroughput
	}
	return ClassUnknown
}
