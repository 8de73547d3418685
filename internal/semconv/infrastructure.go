package semconv

import (
	"net/netip"
	"slices"
	"strings"
)

// NodeName is the resource attribute with the Kubernetes node of a pod.
const NodeName = "k8s.node.name"

// IsLocationKey reports whether the resource attribute key names a machine, a rack, a zone or a region.
func IsLocationKey(key string) bool {
	for _, suffix := range [...]string{NodeName, HostName, "node", "rack", "zone", "region", "cluster.name"} {
		if strings.HasSuffix(key, suffix) {
			return true
		}
	}
	return false
}

// NotShared is the result of RankSharedKey for a key that describes the program of a service, not where it runs.
const NotShared = 4

// RankSharedKey orders the resource attributes that select the same processes of several services. The most
// conventional one has the least rank.
func RankSharedKey(key string) int {
	switch class := ClassifyKey(key); {
	case class == KeyVersion || class == KeyOperation:
		return NotShared
	case key == NodeName:
		return 0
	case key == HostName:
		return 1
	case IsLocationKey(key):
		return 2
	default:
		return 3
	}
}

// IsPublicAddress reports whether address is a DNS name outside the private domains.
func IsPublicAddress(address string) bool {
	if _, err := netip.ParseAddr(address); err == nil || !strings.Contains(address, ".") {
		return false
	}
	return MatchService(address, PeerAddress, func(name string) bool { return name != address }) == ""
}

var usualTopLevelDomains = strings.Fields(`com net org io co in uk de eu us br jp cn au ai dev app cloud bank gov
	internal local svc consul lan example test`)

// IsDomainName reports whether a word of free text is a DNS name. Most top-level domains are also file extensions or
// the ends of attribute keys, so only the usual ones count.
func IsDomainName(word string) bool {
	index := strings.LastIndexByte(word, '.')
	return index > 0 && word == strings.ToLower(word) && slices.Contains(usualTopLevelDomains, word[index+1:])
}

// IsPeerKey reports whether the field key of a log record names the target of a call.
func IsPeerKey(key string) bool {
	return parseName(key).trimSuffix("name").trimSuffix("host").trimSuffix("service").
		is("upstream", "peer", "net_peer", "server_address", "provider", "vendor", "backend", "dependency", "destination")
}

// CanNameSubject reports whether the attribute key can say what its record describes. Outside a resource, an address
// usually names a peer instead.
func CanNameSubject(key string, isResource bool) bool {
	class := ClassifyKey(key)
	if isResource {
		return class != KeyEnvironment
	}
	return class == KeyInstance || parseName(key).trimSuffix("name").is("node", "nodename", "kubernetes_node", "host",
		"hostname", "server", "k8s_object", "involved_object", "dbinstance_identifier", "dimension_dbinstance_identifier")
}

var roleSuffixes = strings.Fields(`-exporter _exporter -metrics -headless -hl -bootstrap -brokers -primary -master -rw`)

// TrimRole returns the name that a datastore, its exporter and its Kubernetes Services have in common.
func TrimRole(name string) string {
	for _, suffix := range roleSuffixes {
		name = strings.TrimSuffix(name, suffix)
	}
	return productReplacer.Replace(name)
}

var productReplacer = strings.NewReplacer("postgresql", "postgres", "mysqld", "mysql")

// IsNetworkService reports whether name is a usual one of a DNS server, a proxy or a part of a service mesh.
func IsNetworkService(name string) bool {
	return strings.Contains(name, "dns") || parseName(name).has(strings.Fields(`proxy egress ingress lb nat mesh istio
		istiod envoy linkerd consul cilium calico haproxy squid`)...)
}

// lookupPhrases are those with which the resolvers of common runtimes report a failure.
var lookupPhrases = []string{
	"lookup ", "name resolution", "no such host", "unknownhost", "getaddrinfo", "gaierror", "enotfound", "eai_again",
	"name or service not known", "resolve host", "failed to resolve", "dns",
}

// IsLookupError reports whether the error message of a call says that the name of its peer was not resolved.
func IsLookupError(message string) bool {
	lowercase := strings.ToLower(message)
	return slices.ContainsFunc(lookupPhrases, func(phrase string) bool { return strings.Contains(lowercase, phrase) })
}

// IsPodUsage reports whether the metric name, of the kubelet or of cAdvisor, measures what a pod takes from its node.
func IsPodUsage(name string) bool {
	nameWords := parseName(name)
	return nameWords.hasPrefix("container", "k8s_pod", "k8s_container", "pod") && nameWords.has("cpu_usage", "cpu_time",
		"cpu_utilization", "cpu_node_utilization", "memory_usage", "working_set", "writes_bytes", "reads_bytes", "disk_io",
		"network_io", "transmit_bytes", "receive_bytes")
}
