package semconv

// DerivedKeysKey is the resource attribute that lists, separated by commas, the attributes that were derived from the
// labels of a Loki stream. LogQL shows neither, so a stream has the labels that it was sent with.
const DerivedKeysKey = "loki.derived_keys"

// PodName is the resource attribute of a Kubernetes pod.
const PodName = "k8s.pod.name"

// StreamPodLabels lists the labels and structured metadata that name a pod.
var StreamPodLabels = []string{"pod", "pod_name", "k8s_pod_name"}

// streamAttributes maps each resource attribute to the labels that can supply it, in order of precedence. The labels
// of ServiceName are those from which Loki derives service_name.
var streamAttributes = []struct {
	key    string
	labels []string
}{
	{ServiceName, []string{
		"service_name", "service", "app", "application", "app_name", "name", "app_kubernetes_io_name", "container",
		"container_name", "k8s_container_name", "component", "workload", "job", "k8s_job_name",
	}},
	{ServiceVersion, []string{"service_version", "app_kubernetes_io_version", "version"}},
	{ServiceNamespace, []string{"service_namespace"}},
	{"k8s.namespace.name", []string{"namespace", "namespace_name", "k8s_namespace_name"}},
	{"deployment.environment.name", []string{"deployment_environment_name", "deployment_environment", "environment", "env"}},
	{PodName, StreamPodLabels},
	{"k8s.node.name", []string{"node_name", "k8s_node_name", "node"}},
	{HostName, []string{"host_name", "hostname", "host", "nodename"}},
	{ServiceInstanceID, []string{"service_instance_id", "instance"}},
}

// ListStreamLabels returns the labels from which DeriveStreamAttributes can take the attribute with key, in order of
// precedence. The result is immutable.
func ListStreamLabels(key string) []string {
	for _, attribute := range streamAttributes {
		if attribute.key == key {
			return attribute.labels
		}
	}
	return nil
}

// DeriveStreamAttributes calls visit with the resource attributes that the labels of a Loki stream imply. getLabel
// returns "" for an absent label. The host and instance labels of a pod's stream describe its collector or container,
// so they are not used.
func DeriveStreamAttributes(getLabel func(name string) string, visit func(key, value string)) {
	hasPod := getLabel(PodName) != ""
	for _, attribute := range streamAttributes {
		if getLabel(attribute.key) != "" || hasPod && (attribute.key == HostName || attribute.key == ServiceInstanceID) {
			continue
		}
		for _, name := range attribute.labels {
			if value := getLabel(name); value != "" {
				hasPod = hasPod || attribute.key == PodName
				visit(attribute.key, value)
				break
			}
		}
	}
}
