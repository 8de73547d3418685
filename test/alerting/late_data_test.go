package alerting_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	commonmodel "github.com/prometheus/common/model"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

var restoreOutage = flag.Duration("restore-outage", 5*time.Second, "the time after a restore in which some senders do not reconnect")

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

// One sender has no watermarks, one has stalled before the backup, and a third of their service reconnects first.
func TestRestoreResolvesNoAlert(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	cluster, store := startCluster(t, pages.formatRulesConfig())
	senders := []*host{
		startSender(t, store, &host{service: "ledger", name: "host-1", source: "before", omitsWatermarks: true}),
		startHost(t, store, "cart", "host-2"),
	}
	putRules(t, store, queueRules)
	for _, alertLabels := range []commonmodel.LabelSet{
		{"alertname": "QueueFull", "job": "ledger"}, {"alertname": "QueueFull", "job": "cart"}, {"alertname": "AnyQueueFull"},
		{"alertname": "Overflows", "service_name": "ledger"}, {"alertname": "Overflows", "service_name": "cart"},
	} {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertFiring)
	}
	senders[1].isCutOff.Store(true)
	pages.requireUnresolved(t, store, nil, 5*time.Second)
	senders[0].isCutOff.Store(true)
	_, store = restoreIntoNewCluster(t, cluster, store, pages.formatRulesConfig())
	for _, service := range []string{"ledger", "cart"} {
		startSender(t, store, &host{service: service, name: "other", source: service, omitsWatermarks: true}).isHealthy.Store(true)
	}
	pages.requireUnresolved(t, store, nil, *restoreOutage)
	waittest.WaitForSuccess(t, waitTimeout, func() error { // No timeout shorter than coverage's ends such a wait.
		rules := waitForEvaluation(t, store, time.Now())[1].Rules
		for _, current := range slices.Concat(rules[0].Alerts, rules[1].Alerts, rules[3].Alerts) {
			if !strings.Contains(fmt.Sprint(current.WaitingFor), " from host-") {
				return fmt.Errorf("alert=%+v does not wait for its sender", current)
			}
		}
		return nil
	})
	pages.requireUnresolved(t, store, nil, 0)
	startSender(t, store, &host{service: "ledger", name: "host-1", source: "after", omitsWatermarks: true}).isHealthy.Store(true)
	for _, name := range []commonmodel.LabelValue{"QueueFull", "AnyQueueFull", "Overflows"} {
		pages.waitForAlert(t, commonmodel.LabelSet{"alertname": name}, commonmodel.AlertResolved)
	}
}

// Each alert has the instance or job of a timely sender, but depends on a late one.
func TestLabelOfAnotherSenderResolvesNoAlert(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	_, store := startCluster(t, pages.formatRulesConfig())
	late := startHost(t, store, "ledger", "late-1")
	startHost(t, store, "cart", "timely-1").isHealthy.Store(true)
	putRules(t, store, `groups:
- name: recording
  rules:
  - {record: "replaced", expr: "label_replace(max(max_over_time(queue_depth[2s])), 'instance', 'timely-1', '', '')"}
  - {record: "fixed", expr: "max(max_over_time(queue_depth[2s]))", labels: {job: cart}}
- name: alerts
  rules:
  - {alert: Replaced, expr: "replaced > 50"}
  - {alert: Fixed, expr: "fixed > 50"}
  - {alert: Joined, expr: "max_over_time(queue_depth[2s]) < 50 and on () max(max_over_time(queue_depth[2s])) > 50"}
`)
	names := []commonmodel.LabelValue{"Replaced", "Fixed", "Joined"}
	for _, name := range names {
		pages.waitForAlert(t, commonmodel.LabelSet{"alertname": name}, commonmodel.AlertFiring)
	}
	late.isCutOff.Store(true)
	pages.requireUnresolved(t, store, nil, 5*time.Second)
	late.isHealthy.Store(true)
	late.isCutOff.Store(false)
	for _, name := range names {
		pages.waitForAlert(t, commonmodel.LabelSet{"alertname": name}, commonmodel.AlertResolved)
	}
}

func TestIncompleteRecordedSamplesResolveNoAlert(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	_, store := startCluster(t, pages.formatRulesConfig())
	late := startHost(t, store, "ledger", "late-1")
	waitForSamples(t, store)
	putRules(t, store, `groups:
- name: recording
  rules:
  - {record: "queue_depth:max", expr: "max(max_over_time(queue_depth{job='ledger'}[2s])) or vector(0)"}
  - {record: "queue_depth:share", expr: "queue_depth:max / 100", labels: {unit: ratio}}
  - {record: "overflows:count", expr: 'sum(count_over_time({service_name="ledger"} |= "overflow" [2s])) or vector(0)'}
- name: alerts
  rules:
  - {alert: Average, expr: "avg_over_time(queue_depth:max[6s]) > 90"}
  - {alert: Offset, expr: "queue_depth:max offset 10s > 90"}
  - {alert: Long, expr: "min_over_time(queue_depth:share{unit='ratio'}[1d]) > 0.9"}
  - {alert: Logs, expr: "min_over_time(overflows:count[1d]) > 0"}
`)
	alerts := []commonmodel.LabelSet{{"alertname": "Average"}, {"alertname": "Offset"}, {"alertname": "Long"}, {"alertname": "Logs"}}
	for _, alertLabels := range alerts {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertFiring)
	}
	late.isCutOff.Store(true)
	pages.requireUnresolved(t, store, nil, 5*time.Second)
	late.isCutOff.Store(false)
	pages.requireUnresolved(t, store, nil, 10*time.Second)
	var vector commonmodel.Vector
	var violation error
	if runQuery(t, store, "min_over_time(queue_depth:max[1d]) < 90", time.Now(), &vector); len(vector) > 0 {
		violation = fmt.Errorf("a recorded sample has value=%v after its data has arrived", vector[0].Value)
	}
	knownbugtest.ExpectFailure(t, "incomplete_samples_stay_low", violation)
	late.isHealthy.Store(true)
	for _, alertLabels := range alerts {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertResolved)
	}
}

// ledger has sent only logs, cart also metrics, and tax nothing.
func TestRuleWaitsForTheFirstMetricsOfARunningService(t *testing.T) {
	t.Parallel()
	_, store := startCluster(t, "rules: {evaluation_interval: 1s}")
	startSender(t, store, &host{service: "ledger", name: "ledger-1", source: "ledger-1", omitsMetrics: true})
	startHost(t, store, "cart", "cart-1")
	waittest.WaitUntil(t, waitTimeout, "all three origins have delivered", func() bool {
		var origins struct{ Origins []map[string]any }
		_, err := store.Call(t.Context(), "GET", "/api/v1/origins", nil, &origins)
		return err == nil && len(origins.Origins) == 3
	})
	content, startTime := "groups:\n", time.Now()
	for _, job := range []string{"ledger", "cart", "tax"} {
		content += fmt.Sprintf("- {name: %s, rules: [{alert: Absent, expr: \"absent(queue_depth{job='%[1]s'})\"}]}\n", job)
	}
	putRules(t, store, content+"- {name: alerts, rules: [{record: alert_count, expr: \"count(ALERTS{job='ledger', alertname='Other'})\"}]}\n"+
		"- {name: scrapes, rules: [{alert: Down, expr: \"up{job='ledger'} == 0\"}]}\n")
	waittest.WaitUntil(t, waitTimeout, "the groups other than ledger have passed several evaluations", func() bool {
		groups, err := store.ListRuleGroups(t.Context())
		evaluatedCount := 0
		for _, group := range groups {
			if group.Name == "ledger" && group.LastEvaluation.After(time.Now().Add(-coverage.LatenessBound+10*time.Second)) {
				t.Fatalf("group=%+v has not waited for the first metrics of its job", group)
			} else if group.Name != "ledger" && group.LastEvaluation.After(startTime.Add(3*time.Second)) {
				evaluatedCount++
			}
		}
		return err == nil && evaluatedCount == 4
	})
	groups, err := store.ListRuleGroups(t.Context())
	requireSuccess(t, err)
	var violation error
	if slices.ContainsFunc(groups, func(group client.RuleGroup) bool {
		return group.Name == "ledger" && group.LastEvaluation.Before(startTime)
	}) {
		violation = fmt.Errorf("groups=%+v have one that waits for metrics which its job never sends", groups)
	}
	knownbugtest.ExpectFailure(t, "rule_waits_for_metrics_never_sent", violation)
}
