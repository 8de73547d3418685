package semconv

import (
	"strings"
	"testing"
)

func TestWorkloadOfAPodWhoseNameKubernetesHasCut(t *testing.T) {
	const maxPrefixLength = 58
	for suffix, maxLength := range map[string]int{"-7d9c5b6f84-": maxPrefixLength, "-29991240-": 52, "-": maxPrefixLength} {
		for length := 1; length <= maxLength; length++ {
			workload := strings.Repeat("a", length)
			pod := (workload + suffix)[:min(length+len(suffix), maxPrefixLength)] + "x7k2p"
			if actual := string(GetPodWorkload([]byte(pod))); actual != workload {
				t.Errorf("pod=%s has workload=%s, expected %s", pod, actual, workload)
			}
		}
	}
}

func TestRunsOfACronJobAreOneService(t *testing.T) {
	const job = "invoice-export-29991240"
	identity := (&Resource{job: []byte(job), pod: []byte(job + "-x7k2p")}).GetIdentity()
	if string(identity.Service) != "invoice-export" || string(identity.ServiceOf060) != job {
		t.Errorf("service=%s, and in release 0.6.0 %s", identity.Service, identity.ServiceOf060)
	}
	var subject Subject
	subject.AddLabel([]byte("job_name"), []byte(job))
	subject.AddLabel([]byte("pod"), []byte("kube-state-metrics-0"))
	if service, _ := subject.GetWorkload(); string(service) != "invoice-export" {
		t.Errorf("a series of the Job has service=%s", service)
	}
}
