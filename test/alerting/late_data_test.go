package alerting_test

import (
	"fmt"
	"testing"
	"time"

	commonmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/client"
)

func (p *pager) formatRulesConfig() string {
	return fmt.Sprintf("rules: {evaluation_interval: 1s, max_wait: 2s, alertmanagers: [%q]}\n", p.alertmanagerURL)
}

// requireUnresolved fails if an evaluation within duration, or an earlier one, resolves an alert with alertLabels.
func (p *pager) requireUnresolved(t *testing.T, store *client.Client, alertLabels commonmodel.LabelSet, duration time.Duration) {
	t.Helper()
	waitForEvaluation(t, store, time.Now().Add(duration))
	if resolved := p.listAlerts(alertLabels, commonmodel.AlertResolved); len(resolved) > 0 {
		t.Fatalf("late data resolved alert=%v", resolved[0].Labels)
	}
}

func TestTimelySeriesWithTheSameInstanceResolvesNoAlert(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	_, store := startCluster(t, pages.formatRulesConfig())
	late := startSender(t, store, &host{service: "ledger", name: "host-1", source: "late"})
	timely := startSender(t, store, &host{service: "cart", name: "host-1", source: "timely"})
	putRules(t, store, queueRules)
	held, unaffected := commonmodel.LabelSet{"job": "ledger"}, commonmodel.LabelSet{"job": "cart"}
	pages.waitForAlert(t, held, commonmodel.AlertFiring)
	pages.waitForAlert(t, unaffected, commonmodel.AlertFiring)
	late.isCutOff.Store(true)
	timely.isHealthy.Store(true)
	pages.waitForAlert(t, unaffected, commonmodel.AlertResolved)
	pages.requireUnresolved(t, store, held, 3*time.Second)
}

func TestRestoreResolvesNoAlert(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	cluster, store := startCluster(t, pages.formatRulesConfig())
	sender := startSender(t, store, &host{service: "ledger", name: "host-1", source: "before", omitsWatermarks: true})
	putRules(t, store, queueRules)
	for _, name := range []commonmodel.LabelValue{"QueueFull", "AnyQueueFull", "Overflows"} {
		pages.waitForAlert(t, commonmodel.LabelSet{"alertname": name}, commonmodel.AlertFiring)
	}
	sender.isCutOff.Store(true)
	_, store = restoreIntoNewCluster(t, cluster, store, pages.formatRulesConfig())
	pages.requireUnresolved(t, store, nil, 5*time.Second)
	startSender(t, store, &host{service: "ledger", name: "host-1", source: "after", omitsWatermarks: true}).isHealthy.Store(true)
	pages.waitForAlert(t, commonmodel.LabelSet{"alertname": "QueueFull"}, commonmodel.AlertResolved)
}

func TestIncompleteRecordedSamplesResolveNoAlert(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	_, store := startCluster(t, pages.formatRulesConfig())
	late := startHost(t, store, "ledger", "late-1")
	putRules(t, store, `groups:
- name: recording
  rules:
  - {record: "queue_depth:max", expr: "max(max_over_time(queue_depth{job='ledger'}[2s])) or vector(0)"}
- name: alerts
  rules:
  - {alert: Average, expr: "avg_over_time(queue_depth:max[6s]) > 90"}
  - {alert: Offset, expr: "queue_depth:max offset 10s > 90"}
`)
	alerts := []commonmodel.LabelSet{{"alertname": "Average"}, {"alertname": "Offset"}}
	for _, alertLabels := range alerts {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertFiring)
	}
	late.isCutOff.Store(true)
	pages.requireUnresolved(t, store, nil, 5*time.Second)
	late.isCutOff.Store(false)
	pages.requireUnresolved(t, store, nil, 10*time.Second)
	late.isHealthy.Store(true)
	for _, alertLabels := range alerts {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertResolved)
	}
}
