package ui_test

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/devcluster"
)

func TestAlertsPageShowsRulesAndAlerts(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "rules: {evaluation_interval: 1s}")
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("alerts")
	b.expectText("main", "There are no rules.")
	_, err := store.PutRuleFile(t.Context(), "payments.yaml", "", fmt.Appendf(nil, `groups:
- name: approvals
  limit: 1
  rules:
  - {record: "job:approvals:ratio", expr: vector(0.8), labels: {job: checkout}}
  - {alert: ApprovalRateLow, expr: "job:approvals:ratio < 0.9", labels: {severity: page}, annotations: {summary: %q}}
  - {alert: ApprovalRateStaysLow, expr: "job:approvals:ratio < 0.9", for: 1h}
  - {alert: ApprovalsStopped, expr: "job:approvals:ratio == 0"}
  - {record: too_many, expr: "job:approvals:ratio or vector(1)"}
`, markup))
	requireSuccess(t, err)
	b.expectText("tr:has([data-value=firing])", markup)
	b.expectText("tr:has([data-value=pending])", "job=checkout")
	b.expectText("tr:has([data-value=inactive])", "ApprovalsStopped")
	b.expectText(".harmed", "exceeded limit of 1 with 2 series")
	b.expectCount("main img", 0)
	b.checkLayout("alerts")
	b.submitForm("Search", map[string]string{"search": "Severity=page"})
	b.expectCount("tbody tr", 2)
}
