package semconv

import (
	"slices"
	"strconv"
	"strings"
)

type labelRole uint8

const (
	labelOther        labelRole = iota
	labelStatus                 // An HTTP status, the name of a gRPC code, or a word such as "failed".
	labelStatusClass            // The first digit of an HTTP status.
	labelResponseCode           // An HTTP status, or 0 if the client has left before the response, like 499.
	labelGRPCCode               // The name or number of a gRPC code.
	labelError                  // The type of an error, if there was one.
	labelSuccess                // A boolean.
	labelPeer
	labelAddress // A peer only on a client's metric.
	labelSpanKind
	labelQuantile
	labelQueue     // Tells apart several backlogs.
	labelState     // Of a resource.
	labelPool      // Tells apart several resources of one kind.
	labelLaterPool // A labelPool that the rollups of release 0.5.0 lack.
	labelResource
)

// labelRoles is indexed by both the OpenTelemetry and the Prometheus spelling of a key.
var labelRoles = func() map[string]labelRole {
	join := func(field SpanField) string { return strings.Join(SpanKeys[field], " ") }
	lists := map[labelRole]string{
		labelStatus: join(FieldHTTPStatus) + ` code status status.code statuscode status_class http_status response_code
			otel.status_code outcome result`,
		labelGRPCCode:  join(FieldRPCStatus) + " grpc.code grpc.status grpc_response_status",
		labelError:     join(FieldErrorType) + " error exception",
		labelSuccess:   "success",
		labelPeer:      join(FieldPeerService),
		labelAddress:   join(FieldPeerAddress) + " upstream peer target dependency",
		labelSpanKind:  "span.kind reporter",
		labelQuantile:  "quantile",
		labelResource:  "resource",
		labelQueue:     "queue queue_name topic consumergroup consumer_group group messaging.destination.name messaging.consumer.group.name",
		labelLaterPool: "db_name",
		labelState: `state mode cpu.mode db.client.connection.state system.memory.state system.filesystem.state
			nodejs.eventloop.state`,
		labelPool: `pool pool.name db.client.connection.pool.name jvm.memory.pool.name area mountpoint
			system.filesystem.mountpoint persistentvolumeclaim`,
	}
	for role, list := range lists {
		lists[role] = list + " " + strings.ReplaceAll(list, ".", "_")
	}
	return indexNames(lists)
}()

func (m Metric) getLabelRole(key string) labelRole {
	if role, isReplaced := productLabelRoles[m.product][key]; isReplaced {
		return role
	}
	role := labelRoles[key]
	if role == labelOther {
		switch key[strings.LastIndexAny(key, "._")+1:] {
		case "outcome", "result", "status":
			return labelStatus
		}
	}
	return role
}

// IsQueueLabel reports whether the label key tells apart the backlogs of one metric.
func IsQueueLabel(key string) bool { return labelRoles[key] == labelQueue }

// KeepsLabel reports whether the label key changes what a series of m says about health. Series that differ only in
// other labels can be added up.
func (m Metric) KeepsLabel(key string) bool {
	if m.Class == ClassUnknown && m.Instrument == Counter && m.Statistic != StatisticSum && m.Scale == 0 {
		role := m.getLabelRole(key)
		return labelStatus <= role && role <= labelSuccess
	}
	if !m.IsHealth() {
		return false
	}
	switch role := m.getLabelRole(key); role {
	case labelQueue:
		return m.Class == ClassLag && !m.hasRulesOf050
	case labelLaterPool:
		return m.Class == ClassResource && m.Pool != "" && !m.hasRulesOf050
	default:
		return role != labelOther && (role >= labelState) == (m.Class == ClassResource)
	}
}

// Series is the meaning of a metric, refined by the labels of one of its series.
type Series struct {
	Metric
	Outcome  Outcome // Of the requests that the series counts.
	Peer     string  // The callee, if IsClient.
	Member   string  // Which of several pools or file systems the series describes.
	IsUnused bool    // The series measures the idle, free or reclaimable part of a resource.
}

var (
	noErrorValues  = strings.Fields("none false 0 nil null ok no_error")
	rejectionWords = strings.Fields("client_error rejected denied declined refused throttled invalid")
	unusedStates   = strings.Fields("idle free available cached buffered buffers slab_reclaimable inactive reserved")
	// youngGenerationWords name the memory pools that a generational collector fills by design. The "young"
	// pool of ZGC is not among them, because its limit is the whole heap.
	youngGenerationWords = strings.Fields("eden survivor nursery")
)

// AddLabel refines s by one label, and reports whether that label states the outcome of requests.
func (s *Series) AddLabel(key, value string) (isOutcome bool) {
	outcome, role := OutcomeOK, s.getLabelRole(key)
	switch role {
	case labelStatus:
		outcome = parseStatusLabel(value)
	case labelStatusClass:
		outcome = parseStatusLabel(value + "xx")
	case labelResponseCode:
		if outcome = parseStatusLabel(value); value == "0" {
			outcome = OutcomeRejected
		}
	case labelGRPCCode:
		outcome = GetOutcome(StatusUnset, 0, ParseGRPCCode([]byte(value)))
	case labelError:
		// A client reports a 4xx status or a gRPC code as the type of its error.
		outcome = parseStatusLabel(value)
		if value == "" || slices.Contains(noErrorValues, strings.ToLower(value)) {
			outcome = OutcomeOK
		} else if outcome == OutcomeOK {
			outcome = OutcomeFailed
		}
	case labelSuccess:
		if isSuccess, err := strconv.ParseBool(value); err == nil && !isSuccess {
			outcome = OutcomeFailed
		}
	case labelPeer:
		if !s.IsServer { // The peer of a server is its caller.
			s.Peer, s.IsClient = value, true
		}
	case labelAddress:
		if s.IsClient && s.Peer == "" && !isLoopback([]byte(value)) {
			s.Peer = value
		}
	case labelSpanKind: // Of the Collector's span metrics, and Istio's reporter="source".
		s.IsClient = s.IsClient || parseName(value).has("client", "producer", "source")
	case labelQuantile:
		s.Quantile, _ = strconv.ParseFloat(value, 64)
		if s.Quantile > 1 { // Some exporters write percentiles.
			s.Quantile /= 100
		}
		if s.Quantile < 0.5 || s.Quantile >= 1 {
			s.Class = ClassIgnored
		}
	case labelState:
		s.IsUnused = slices.Contains(unusedStates, strings.ToLower(value)) ||
			// Operating systems have many more states of memory, which they can mostly reclaim.
			s.Resource == ResourceMemory && !strings.EqualFold(value, "used")
	case labelPool, labelLaterPool:
		s.Member += value + "\x00"
		if s.Resource == ResourceMemory && parseName(value).has(youngGenerationWords...) {
			s.Measure = MeasureOther
		}
	case labelResource: // Of kube_pod_container_resource_limits.
		if s.Measure == MeasureLimit && value == "cpu" {
			s.Resource = ResourceCPU
		} else if s.Measure == MeasureLimit && value != "memory" {
			s.Measure = MeasureOther
		}
	}
	s.Outcome = max(s.Outcome, outcome)
	return labelStatus <= role && role <= labelSuccess
}

func parseStatusLabel(value string) Outcome {
	if status := ParseHTTPStatus([]byte(value)); status != 0 {
		return GetOutcome(StatusUnset, status, 0)
	}
	switch name := parseName(value); {
	case name.has(rejectionWords...):
		return OutcomeRejected
	case name.has(failureWords...):
		return OutcomeFailed
	case len(value) <= 2 || name.is("unknown", "internal"): // A gRPC code only under a gRPC key.
		return OutcomeOK
	default:
		return GetOutcome(StatusUnset, 0, ParseGRPCCode([]byte(value)))
	}
}
