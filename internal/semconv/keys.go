package semconv

import (
	"slices"
	"strings"
	"unicode"
)

// KeyClass is what an attribute tells about a record.
type KeyClass uint8

// The key classes.
const (
	KeyOther       KeyClass = iota // An application's own attribute, such as a customer or a payment method.
	KeyVersion                     // The release.
	KeyInstance                    // The host, pod or process.
	KeyZone                        // The zone, region or cluster.
	KeyEnvironment                 // The environment or namespace.
	KeyRoute                       // The endpoint.
	KeyOutcome                     // The result of the request, which therefore cannot be its cause.
	KeyOperation                   // Another description of the operation or its instrumentation.
	KeyFlag                        // A feature flag.
)

// keyPrefixes is in order of precedence. A prefix matches whole words of a normalized key.
var keyPrefixes = []struct {
	class    KeyClass
	prefixes []string
}{
	{KeyFlag, strings.Fields("feature_flag feature flag")},
	{KeyVersion, strings.Fields(`service_version version container_image k8s_replicaset deployment_id vcs_ref
		k8s_pod_label_app_kubernetes_io_version faas_version`)},
	{KeyInstance, strings.Fields(`host_name host_id host_ip host_mac k8s_node k8s_pod_name k8s_pod_uid k8s_pod_ip
		k8s_pod_start_time service_instance container_id process_pid process_parent_pid faas_instance instance pod`)},
	{KeyZone, strings.Fields("cloud_availability_zone cloud_region k8s_cluster zone region")},
	{KeyEnvironment,
		strings.Fields("deployment_environment service_namespace k8s_namespace environment env namespace")},
	{KeyRoute,
		strings.Fields("http_route http_target url_path url_template rpc_method operation endpoint route handler")},
	{KeyOperation, strings.Fields(`http_url http_method http_request_method http_scheme http_host http_flavor url rpc db
		messaging graphql code peer service_peer server net network_peer network_local network_protocol
		network_transport network_type client_port source_port component log logger thread event_name otel telemetry`)},
}

var outcomeWords = strings.Fields(
	`status error errors err exception outcome result reason success successful fail failed
	failure declined decline retry retries attempt attempts resend timeout response duration latency elapsed severity`)

// ClassifyKey returns the class of an attribute key in OpenTelemetry or Prometheus spelling. It allocates.
func ClassifyKey(key string) KeyClass {
	name, class := parseName(key), KeyOther
	for _, entry := range keyPrefixes {
		if name.hasPrefix(entry.prefixes...) {
			class = entry.class
			break
		}
	}
	if (class == KeyOther || class == KeyOperation) && (name.has(outcomeWords...) || name.is("code", "level")) {
		return KeyOutcome
	}
	return class
}

// DescribesBuild reports whether the attribute key changes with each build of a program or of its libraries.
func DescribesBuild(key string) bool {
	return ClassifyKey(key) == KeyVersion || parseName(key).has("version", "release", "build", "commit", "revision")
}

// words is a name as lowercase words, each between two underscores. The OpenTelemetry, Prometheus and camel-case
// spellings of a name have the same words.
type words string

func parseName(name string) words {
	text, previous := append(make([]rune, 0, 64), '_'), '_'
	for _, character := range name + "_" {
		isSeparator := !unicode.IsLetter(character) && !unicode.IsDigit(character)
		if (isSeparator || unicode.IsUpper(character) && unicode.IsLower(previous)) && text[len(text)-1] != '_' {
			text = append(text, '_')
		}
		if !isSeparator {
			text = append(text, unicode.ToLower(character))
		}
		previous = character
	}
	return words(text)
}

func (w words) String() string { return strings.Trim(string(w), "_") }

func (w words) is(names ...string) bool { return slices.Contains(names, w.String()) }

// has reports whether w contains one of phrases, each of which is words joined by underscores.
func (w words) has(phrases ...string) bool { return w.matchAny(strings.Contains, phrases) }

func (w words) hasPrefix(phrases ...string) bool { return w.matchAny(strings.HasPrefix, phrases) }

func (w words) hasSuffix(phrases ...string) bool { return w.matchAny(strings.HasSuffix, phrases) }

func (w words) matchAny(match func(text, part string) bool, phrases []string) bool {
	return slices.ContainsFunc(phrases, func(phrase string) bool {
		return strings.Contains(string(w), phrase) && match(string(w), "_"+phrase+"_")
	})
}

// trimSuffix removes the first of phrases that w ends with, unless that is all of w.
func (w words) trimSuffix(phrases ...string) words {
	for _, phrase := range phrases {
		if w.hasSuffix(phrase) && !w.is(phrase) {
			return w[:len(w)-len(phrase)-1]
		}
	}
	return w
}
