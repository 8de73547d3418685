package alerting_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	commonmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/waittest"
)

const rulesBeforeEdit = `groups:
- name: first
  rules:
  - {alert: Shifted, expr: 'label_replace(vector(1), "job", "retired", "", "")'}
  - {alert: Shifted, expr: 'label_replace(vector(1), "job", "ledger", "", "")', for: 2s}
  - {alert: Relabeled, expr: 'label_replace(vector(1), "team", "payments", "", "")', for: 2s}
  - {alert: Moved, expr: vector(1)}
  - {record: "slo:target", expr: vector(1), labels: {slo: deleted}}
  - {record: "slo:target", expr: vector(10), labels: {slo: moved}}
- name: renamed
  rules: [{alert: Renamed, expr: vector(1)}]
- name: other
  rules: [{record: "slo:target", expr: vector(100), labels: {slo: kept}}]
`

const rulesAfterEdit = `groups:
- name: first
  rules:
  - {alert: Shifted, expr: 'label_replace(vector(1), "job", "ledger", "", "")', for: 2s}
  - {alert: Relabeled, expr: 'label_replace(vector(1), "team", "payments", "", "")', for: 2s, labels: {team: payments}}
- name: new name
  rules: [{alert: Renamed, expr: vector(1), for: 2s}]
- name: other
  rules:
  - {record: "slo:target", expr: vector(100), labels: {slo: kept}}
  - {record: "slo:target", expr: vector(10), labels: {slo: moved}}
  - {alert: Moved, expr: vector(1), for: 1h}
`

func waitForSum(t *testing.T, store *client.Client, name string, expected float64) {
	t.Helper()
	waittest.WaitForSuccess(t, waitTimeout, func() error { // It is shorter than the lookback.
		var vector commonmodel.Vector
		if runQuery(t, store, "sum("+name+") or vector(0)", time.Now(), &vector); float64(vector[0].Value) != expected {
			return fmt.Errorf("the sum of %s is %v, expected %v", name, vector[0].Value, expected)
		}
		return nil
	})
}

func TestEveryTransitionIsDeliveredThroughEditsAndFailures(t *testing.T) {
	t.Parallel()
	pages := startMockPager(t)
	cluster, store := startCluster(t,
		fmt.Sprintf("rules: {evaluation_interval: 1s, alertmanagers: [%q]}", pages.alertmanagerURL))
	retired := commonmodel.LabelSet{"job": "retired"}
	continued := []commonmodel.LabelSet{
		{"job": "ledger"}, {"alertname": "Relabeled"}, {"alertname": "Moved"}, {"alertname": "Renamed"},
	}
	putRules(t, store, rulesBeforeEdit)
	for _, alertLabels := range append(continued, retired) {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertFiring)
	}
	putRules(t, store, rulesAfterEdit)
	pages.waitForAlert(t, retired, commonmodel.AlertResolved)
	waitForSum(t, store, "slo:target", 110)
	waitForEvaluation(t, store, time.Now().Add(12*time.Second))
	for _, alertLabels := range continued {
		if resolved := pages.listAlerts(alertLabels, commonmodel.AlertResolved); len(resolved) > 0 {
			t.Errorf("the edit has resolved alert=%v", resolved[0].Labels)
		}
	}

	// An alert fires and ends while Alertmanager is down. The file is then deleted just before every node dies.
	pages.isUnavailable.Store(true)
	endTime := time.Now().Add(15 * time.Second)
	_, err := store.PutRuleFile(t.Context(), "short.yaml", "", fmt.Appendf(nil,
		`groups: [{name: short, rules: [{alert: Short, expr: "vector(time()) < %d"}]}]`, endTime.Unix()))
	requireSuccess(t, err)
	waitForEvaluation(t, store, endTime)
	cluster.Nodes[0].Kill()
	requireSuccess(t, store.DeleteRuleFile(t.Context(), "rules.yaml"))
	for _, node := range cluster.Nodes[1:] {
		node.Kill()
	}
	pages.isUnavailable.Store(false)
	for _, node := range cluster.Nodes {
		requireSuccess(t, node.Start())
	}
	requireSuccess(t, cluster.WaitUntilReady(t.Context()))
	short := commonmodel.LabelSet{"alertname": "Short"}
	for _, alertLabels := range append(continued, short) {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertResolved)
	}
	if len(pages.listAlerts(short, commonmodel.AlertFiring)) == 0 {
		t.Error("the short alert was delivered only as resolved")
	}
	waitForSum(t, store, "slo:target", 0)
	waittest.WaitUntil(t, waitTimeout, "all incidents are resolved", func() bool {
		incidents, err := store.ListIncidents(t.Context(), 0, 10)
		return err == nil && len(incidents) > 0 && !slices.ContainsFunc(incidents, func(other client.IncidentSummary) bool {
			return other.Status != client.IncidentResolved
		})
	})
}
