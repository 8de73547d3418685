package semconv

// PodMetricPrefix starts the name of each metric of kube-state-metrics about a pod.
const PodMetricPrefix = "kube_pod_"

// PodState is what a point of kube-state-metrics states about a pod or one of its containers.
type PodState uint8

// The states.
const (
	PodStateUnknown PodState = iota
	PodRunning
	PodEnded
	ContainerEnded
	// PodUnlisted means that the pod has been deleted, unless the scrape has failed.
	PodUnlisted
)

const podPhaseMetric, terminatedContainerMetric = "kube_pod_status_phase", "kube_pod_container_status_terminated"

// DescribesPodState reports whether PodLabels.GetState can know a state from the metric name.
func DescribesPodState(name []byte) bool {
	return string(name) == podPhaseMetric || string(name) == terminatedContainerMetric || string(name) == "kube_pod_created"
}

// PodLabels collects the labels of a series for which DescribesPodState is true. The zero value is empty.
type PodLabels struct {
	subject                      Subject
	phase                        []byte
	Container                    []byte
	namespace, exportedNamespace []byte
}

// AddLabel records one label of the series. Labels must ascend by key.
func (l *PodLabels) AddLabel(key, value []byte) {
	switch string(key) {
	case "phase":
		l.phase = value
	case "container", "exported_container": // Without honor_labels, container is the exporter's own.
		l.Container = value
	case "namespace":
		l.namespace = value
	case "exported_namespace":
		l.exportedNamespace = value
	default:
		l.subject.AddLabel(key, value)
	}
}

// GetPod returns the name of the pod.
func (l *PodLabels) GetPod() []byte { return selectFirst(l.subject.exportedPod, l.subject.pod) }

// GetNamespace returns the namespace of the pod, or nil.
func (l *PodLabels) GetNamespace() []byte { return selectFirst(l.exportedNamespace, l.namespace) }

// GetState interprets a point of the series. isStale means that it is a staleness marker.
func (l *PodLabels) GetState(name []byte, value float64, isStale bool) PodState {
	isOfContainer := string(name) == terminatedContainerMetric
	switch {
	case isStale && !isOfContainer:
		return PodUnlisted
	case isStale || value != 1:
		return PodStateUnknown
	case isOfContainer:
		return ContainerEnded
	case string(l.phase) == "Running":
		return PodRunning
	case string(l.phase) == "Succeeded" || string(l.phase) == "Failed":
		return PodEnded
	default:
		return PodStateUnknown
	}
}
