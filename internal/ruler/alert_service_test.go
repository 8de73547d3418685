package ruler

import (
	"testing"
)

func TestAlertOnAnExportersSeriesBelongsToItsWorkload(t *testing.T) {
	const restarts, exporter = "increase(kube_pod_container_status_restarts_total[10m]) > 2", "kube-state-metrics"
	for _, testCase := range []struct{ query, job, service, deployment, expected string }{
		{query: restarts, job: exporter, expected: "checkout"},
		{query: restarts, job: exporter, service: "monitoring-" + exporter, expected: "checkout"},
		{query: restarts, expected: "checkout"},
		{query: "kube_deployment_spec_replicas > 0", job: exporter, deployment: "ledger", expected: "ledger"},
		{query: "pod:container_cpu_usage_seconds_total:sum > 1", job: "kubelet", expected: "checkout"},
		{job: exporter, expected: "checkout"},
		{query: restarts, job: exporter, service: "payments", expected: "payments"},
		{query: "up == 0", job: exporter, expected: exporter},
		{query: "rate(errors_total[5m]) > 0", job: "shop", expected: "shop"},
	} {
		alert := Notification{Query: testCase.query, Labels: map[string]string{
			"job": testCase.job, "service": testCase.service, "deployment": testCase.deployment,
			"pod": "checkout-7d9c5b6f84-x7k2p",
		}}
		if actual := GetAlertService(&alert); actual != testCase.expected {
			t.Errorf("%+v has service=%q", testCase, actual)
		}
	}
}
