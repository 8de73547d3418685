package investigate

import (
	"slices"
	"strings"
	"unicode"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/summary"
)

// Words in the name or labels of a metric that tell what it measures. A metric without any is still tested, as
// metricOther or metricThroughput.
var (
	latencyWords     = []string{"latency", "duration", "elapsed", "response_time", "responsetime", "response.time", "rtt", "delay"}
	resourceWords    = []string{"cpu", "memory", "heap", "rss", "disk", "filesystem", "descriptor", "open_fds", "swap", "throttl", "oom", "load_average", "loadavg"}
	resourceTokens   = []string{"mem", "gc", "fd", "fds"}
	concurrencyWords = []string{"pool", "connection", "conns", "queue", "backlog", "thread", "goroutine", "pending", "waiter", "waiting", "saturation", "worker"}
	inFlightWords    = []string{"active_request", "active.request", "requests.active", "inflight", "in_flight", "in.flight", "concurrent"}
	headroomWords    = []string{"free", "idle", "avail", "remaining"}
	shareWords       = []string{"utilization", "utilisation", "ratio", "percent", "pct"}
	// transferWords mark volumes that follow the workload and are rarely its limit.
	transferWords = []string{"network", "packets", ".io", "_io", "read", "writ", "operations", "alloc", "cache", "gc.count", "collections"}
	machineWords  = []string{"node.", "node_"}
	// outcomeWords mark an attribute that describes the result of a request, and so cannot be its cause.
	outcomeWords = []string{
		"status", "error", "exception", "outcome", "result", "reason", "success", "fail", "declin", "retr", "attempt", "resend",
		"timeout", "response", "duration", "latency", "elapsed", "severity",
	}
)

// metricTraits is what the name, unit and labels of a metric tell.
type metricTraits struct {
	changed       anomalyType
	isHeadroom    bool // A decrease is the problem.
	isShare       bool // The value is a fraction or a percentage.
	isPercentage  bool
	isMachineWide bool
	isClient      bool // It measures the calls that the service makes.
	peer, peerKey string
}

// describedMetric is the parsed form of a key of summary.Metrics.
type describedMetric struct {
	summary.Metric
	traits metricTraits
}

var describedMetrics = block.NewParseCache(32<<20, func(key []byte) *describedMetric {
	metric := summary.ParseMetric(string(key))
	return &describedMetric{metric, classifyMetric(metric)}
})

func describeMetricKey(key string) *describedMetric { return describedMetrics.Get([]byte(key)) }

func classifyMetric(metric summary.Metric) metricTraits {
	name := strings.ToLower(metric.Name)
	tokens := strings.FieldsFunc(name, func(character rune) bool { return !unicode.IsLetter(character) })
	traits := metricTraits{
		isHeadroom:    containsAny(name, headroomWords),
		isShare:       metric.Type == summary.Gauge && (metric.Unit == "%" || containsAny(strings.ReplaceAll(name, "ration", ""), shareWords)),
		isPercentage:  metric.Unit == "%" || containsAny(name, []string{"percent", "pct"}),
		isMachineWide: slices.ContainsFunc(machineWords, func(prefix string) bool { return strings.HasPrefix(name, prefix) }),
	}
	for _, label := range metric.Labels {
		traits.isHeadroom = traits.isHeadroom || slices.Contains(headroomWords, strings.ToLower(label.Value))
	}
	traits.peer, traits.peerKey = findMetricPeer(metric)
	traits.isClient = traits.peer != "" || slices.Contains(tokens, "client") || slices.Contains(tokens, "upstream") || slices.Contains(tokens, "outbound")
	isCounter := metric.Type != summary.Gauge && !metric.Type.IsDistribution()
	isResource := containsAny(name, resourceWords) || slices.ContainsFunc(tokens, func(token string) bool { return slices.Contains(resourceTokens, token) })
	switch {
	case containsAny(name, inFlightWords):
		traits.changed = metricLatency
	case containsAny(name, concurrencyWords):
		traits.changed = concurrencyUsage
	case containsAny(name, problemWords) || hasFailureLabel(metric):
		traits.changed = metricErrors
	case isResource && !containsAny(strings.ReplaceAll(name, "thread", ""), transferWords):
		traits.changed = resourceUsage
	case containsAny(name, latencyWords) || (metric.Type.IsDistribution() && slices.Contains([]string{"s", "ms", "us", "ns"}, metric.Unit)):
		traits.changed = metricLatency
	case isCounter && (strings.Contains(name, "request") || strings.Contains(name, "calls")):
		traits.changed = metricThroughput
	default:
		traits.changed = metricOther
	}
	return traits
}

// hasFailureLabel reports whether a label restricts the metric to failed requests.
func hasFailureLabel(metric summary.Metric) bool {
	return slices.ContainsFunc(metric.Labels, func(label summary.Label) bool {
		key, value := strings.ToLower(label.Key), strings.ToLower(label.Value)
		if strings.Contains(key, "error") {
			return !slices.Contains([]string{"", "false", "0", "none"}, value)
		}
		isOutcome := key == "code" || containsAny(key, outcomeWords)
		return isOutcome && ((len(value) == 3 && value[0] == '5') || containsAny(value, problemWords) || (key == "success" && value == "false"))
	})
}

func findMetricPeer(metric summary.Metric) (peer, peerKey string) {
	// The peer of a server is its caller.
	if strings.Contains(metric.Name, "server") && !strings.Contains(metric.Name, "client") {
		return "", ""
	}
	for _, key := range summary.PeerKeys {
		// Unless the metric is a client's, the address can be that of the service itself.
		if key == "server.address" && !strings.Contains(metric.Name, "client") {
			continue
		}
		for _, label := range metric.Labels {
			if strings.ReplaceAll(label.Key, "_", ".") == key {
				return label.Value, label.Key
			}
		}
	}
	return "", ""
}

// mayNamePeer is a necessary condition for findMetricPeer that does not parse key.
func mayNamePeer(key string) bool {
	for {
		index := strings.IndexByte(key, 0)
		if index < 0 {
			return false
		}
		if key = key[index+1:]; strings.HasPrefix(key, "peer") || strings.HasPrefix(key, "server") {
			return true
		}
	}
}
