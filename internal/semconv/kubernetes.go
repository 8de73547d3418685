package semconv

import "bytes"

const (
	// generatedAlphabet has the characters of the suffixes that Kubernetes generates: no vowels, and none of 0, 1 and
	// 3.
	generatedAlphabet = "bcdfghjklmnpqrstvwxz2456789"
	decimalDigits     = "0123456789"
)

// GetPodWorkload returns the name of the Deployment, DaemonSet, StatefulSet, CronJob or Job that generated the name
// pod. Kubernetes cuts the prefix of a generated name so that the whole has 63 characters, which removes the last
// hyphen, and a part of the template's hash or of the scheduled time.
func GetPodWorkload(pod []byte) []byte {
	const maxNameLength, maxPrefixLength = 63, 58
	if len(pod) != maxNameLength || pod[maxPrefixLength-1] == '-' ||
		len(bytes.TrimLeft(pod[maxPrefixLength:], generatedAlphabet)) > 0 {
		return trimPodSuffixes(pod)
	}
	prefix := pod[:maxPrefixLength]
	if cronJob := trimSuffix(prefix, decimalDigits, 5, 8); len(cronJob) < len(prefix) { // Its name has at most 52.
		return cronJob
	}
	return trimSuffix(prefix, generatedAlphabet, 1, 10)
}

// trimPodSuffixes is GetPodWorkload for a name that Kubernetes has not cut.
func trimPodSuffixes(pod []byte) []byte {
	owner := trimSuffix(pod, generatedAlphabet, 5, 5)
	if len(owner) == len(pod) {
		return trimSuffix(pod, decimalDigits, 1, 4) // A StatefulSet's ordinal.
	}
	if deployment := trimTemplateHash(owner); len(deployment) < len(owner) {
		return deployment
	}
	return TrimScheduledTime(owner)
}

// TrimScheduledTime removes the Unix minutes with which a CronJob ends the name of each Job.
func TrimScheduledTime(job []byte) []byte { return trimSuffix(job, decimalDigits, 8, 8) }

func trimTemplateHash(replicaSet []byte) []byte {
	return trimSuffix(replicaSet, generatedAlphabet, 6, 10)
}

// trimSuffix removes a final hyphen that is followed by minLength to maxLength characters of alphabet.
func trimSuffix(name []byte, alphabet string, minLength, maxLength int) []byte {
	index := bytes.LastIndexByte(name, '-')
	suffix := name[index+1:]
	if index <= 0 || len(suffix) < minLength || len(suffix) > maxLength || len(bytes.TrimLeft(suffix, alphabet)) > 0 {
		return name
	}
	return name[:index]
}

// IsClusterJob reports whether the Prometheus job can scrape kube-state-metrics or cAdvisor, whose series describe
// other workloads. Only the series of such a job are stored under another service than the job.
func IsClusterJob(job []byte) bool {
	return bytes.Contains(job, []byte("kube")) || bytes.Contains(job, []byte("k8s")) ||
		bytes.Contains(job, []byte("cadvisor"))
}

// SplitJob returns the service.namespace and the service.name that an exporter of remote write has joined to job.
// namespace is empty unless job has one slash between two names.
func SplitJob(job []byte) (namespace, service []byte) {
	namespace, service, _ = bytes.Cut(job, []byte("/"))
	if len(namespace) == 0 || len(service) == 0 || bytes.IndexByte(service, '/') >= 0 {
		return nil, job
	}
	return namespace, service
}

// Subject finds the workload that a series of a cluster job describes. The zero value is empty.
type Subject struct {
	// HasRulesOf060 selects those of decoder version 5. It ignores job_name, and keeps the name of a pod that was cut.
	HasRulesOf060 bool

	controller, pod, exportedPod, composeService, containerName []byte
}

// HasSubject reports whether the metric name belongs to kube-state-metrics or cAdvisor.
func HasSubject(name []byte) bool {
	return bytes.HasPrefix(name, []byte("kube_")) || bytes.HasPrefix(name, []byte("container_"))
}

// AddLabel records one label of the series.
func (s *Subject) AddLabel(key, value []byte) {
	switch string(key) {
	case "deployment", "statefulset", "daemonset", "cronjob":
		s.controller = value
	case "replicaset":
		s.controller = trimTemplateHash(value)
	case "job_name":
		if !s.HasRulesOf060 {
			s.controller = TrimScheduledTime(value)
		}
	case "pod", "pod_name":
		s.pod = value
	case "exported_pod": // Without honor_labels, pod is the exporter's own.
		s.exportedPod = value
	case "container_label_com_docker_compose_service":
		s.composeService = value
	case "name":
		s.containerName = value
	}
}

// GetWorkload returns the service and the host of the series. The service is empty if no label names a workload.
func (s *Subject) GetWorkload() (service, host []byte) {
	switch {
	case len(s.controller) > 0:
		return s.controller, nil
	case len(s.composeService) > 0:
		return s.composeService, s.containerName
	default:
		pod := selectFirst(s.exportedPod, s.pod)
		if s.HasRulesOf060 {
			return trimPodSuffixes(pod), pod
		}
		return GetPodWorkload(pod), pod
	}
}
