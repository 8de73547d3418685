// Package semconv interprets telemetry by the OpenTelemetry semantic conventions and the Prometheus naming conventions.
// It is the only package that knows attribute keys and metric names. docs/conventions.md lists its rules.
//
// Invariants:
//   - It imports no other package of this module.
//   - Every result is a function of the arguments alone.
//   - Functions that run per resource, span or log record do not allocate. Results alias their arguments.
package semconv

import "bytes"

// Resource attribute keys that other packages write or translate.
const (
	ServiceName       = "service.name"
	ServiceNamespace  = "service.namespace"
	ServiceVersion    = "service.version"
	ServiceInstanceID = "service.instance.id"
	HostName          = "host.name"
)

// UnknownService is the service of a resource that names neither a service nor a Kubernetes workload. SDKs use it as
// the prefix of their default service.name.
const UnknownService = "unknown_service"

var unknownService = []byte(UnknownService)

// IdentifyingKeys lists, sorted, the resource attributes other than service.instance.id that can be the only difference
// between two senders of one metric. A series identity without them would interleave the points of both.
var IdentifyingKeys = []string{
	"cloud.availability_zone", "cloud.region", "container.id", "container.name", "deployment.environment",
	"deployment.environment.name", "faas.instance", HostName, "k8s.cluster.name", "k8s.container.name",
	"k8s.cronjob.name", "k8s.daemonset.name", "k8s.deployment.name", "k8s.job.name", "k8s.namespace.name",
	"k8s.pod.name", "k8s.replicaset.name", "k8s.statefulset.name", "k8s.volume.name", "process.pid", ServiceName,
	ServiceNamespace, ServiceVersion,
}

// PrimaryHostKeys lists the attributes from which every release has taken Identity.Host.
var PrimaryHostKeys = []string{HostName, "host.id", "k8s.pod.name", ServiceInstanceID}

// PlacementKeys lists the resource attributes that say which release a process is, and where it runs.
var PlacementKeys = []string{
	ServiceVersion, "container.image.tag", HostName, "k8s.pod.name", "k8s.node.name", ServiceInstanceID,
	"cloud.availability_zone", "cloud.region", "deployment.environment.name", "deployment.environment",
}

// Identity tells which process a resource describes. Only Service is never empty.
type Identity struct {
	Service             []byte // service.name, or the Kubernetes workload, or UnknownService.
	Version             []byte // service.version, or the container image's tag.
	Host                []byte
	Namespace           []byte // service.namespace, or the Kubernetes namespace.
	Environment         []byte
	InstanceID          []byte
	Pod                 []byte
	Container           []byte
	ProcessID           []byte
	KubernetesNamespace []byte
	// ServiceOf060 is the Service of decoder versions before 6, which keep the suffix of a Job and of a cut pod name.
	ServiceOf060 []byte
}

// AppendProcess appends text that differs between any two processes whose resources tell them apart. Forked workers
// can share a service.instance.id, so no single attribute is sufficient.
func (i *Identity) AppendProcess(buffer []byte) []byte {
	buffer = append(buffer, i.Host...)
	for _, part := range [...][]byte{
		i.Namespace, i.Environment, i.Service, i.Pod, i.Container, i.InstanceID, i.ProcessID,
	} {
		if len(part) > 0 && !bytes.Equal(part, i.Host) {
			buffer = append(append(buffer, '/'), part...)
		}
	}
	return buffer
}

// Resource collects the attributes that determine an Identity. The zero value is empty.
type Resource struct {
	service, version, versionLabel, imageTag, namespace, kubernetesNamespace, environment, oldEnvironment []byte
	hostName, hostID, pod, instanceID, containerID, functionInstance, node, container, processID          []byte
	deployment, replicaSet, statefulSet, daemonSet, cronJob, job                                          []byte
}

// FindField returns the field in which the caller stores the text of attribute key, or nil if key is irrelevant.
// The text of an array is that of its first element.
func (r *Resource) FindField(key []byte) *[]byte {
	switch string(key) {
	case ServiceName:
		return &r.service
	case ServiceVersion:
		return &r.version
	case "k8s.pod.label.app.kubernetes.io/version":
		return &r.versionLabel
	case "container.image.tags", "container.image.tag":
		return &r.imageTag
	case ServiceNamespace:
		return &r.namespace
	case "k8s.namespace.name":
		return &r.kubernetesNamespace
	case "deployment.environment.name":
		return &r.environment
	case "deployment.environment":
		return &r.oldEnvironment
	case HostName:
		return &r.hostName
	case "host.id":
		return &r.hostID
	case "k8s.pod.name":
		return &r.pod
	case ServiceInstanceID:
		return &r.instanceID
	case "container.id":
		return &r.containerID
	case "faas.instance":
		return &r.functionInstance
	case "k8s.node.name":
		return &r.node
	case "k8s.container.name":
		return &r.container
	case "process.pid":
		return &r.processID
	case "k8s.deployment.name":
		return &r.deployment
	case "k8s.replicaset.name":
		return &r.replicaSet
	case "k8s.statefulset.name":
		return &r.statefulSet
	case "k8s.daemonset.name":
		return &r.daemonSet
	case "k8s.cronjob.name":
		return &r.cronJob
	case "k8s.job.name":
		return &r.job
	default:
		return nil
	}
}

// GetIdentity applies the precedence rules. Empty values count as absent.
func (r *Resource) GetIdentity() Identity {
	service, serviceOf060 := r.service, r.service
	if len(service) == 0 || bytes.HasPrefix(service, unknownService) {
		controller := selectFirst(r.deployment, trimTemplateHash(r.replicaSet), r.statefulSet, r.daemonSet, r.cronJob)
		fallback := selectFirst(r.container, service, unknownService)
		service = selectFirst(controller, TrimScheduledTime(r.job), GetPodWorkload(r.pod), fallback)
		serviceOf060 = selectFirst(controller, r.job, trimPodSuffixes(r.pod), fallback)
	}
	return Identity{
		Service:             service,
		ServiceOf060:        serviceOf060,
		Version:             selectFirst(r.version, r.versionLabel, r.imageTag),
		Host:                selectFirst(r.hostName, r.hostID, r.pod, r.instanceID, r.containerID, r.functionInstance, r.node),
		Namespace:           selectFirst(r.namespace, r.kubernetesNamespace),
		Environment:         selectFirst(r.environment, r.oldEnvironment),
		InstanceID:          r.instanceID,
		Pod:                 r.pod,
		Container:           selectFirst(r.container, r.containerID, r.functionInstance),
		ProcessID:           r.processID,
		KubernetesNamespace: r.kubernetesNamespace,
	}
}

func selectFirst(values ...[]byte) []byte {
	for _, value := range values {
		if len(value) > 0 {
			return value
		}
	}
	return nil
}
