package semconv

// ReplicaLabelInfix is a part of every key that IsReplicaLabel accepts.
const ReplicaLabelInfix = "_replica"

// ReplicaLabel is the name that Cortex and Mimir give the label of a redundant server.
const ReplicaLabel = "__replica__"

// IsReplicaLabel reports whether key is an external label that tells apart redundant Prometheus servers or rule
// evaluators. "replica" is none, because applications use it for their own replicas.
func IsReplicaLabel[Key ~string | ~[]byte](key Key) bool {
	switch string(key) {
	case ReplicaLabel, "prometheus_replica", "rule_replica", "thanos_ruler_replica":
		return true
	default:
		return false
	}
}
