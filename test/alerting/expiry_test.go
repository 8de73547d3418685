package alerting_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// startExpiringCluster keeps metrics for retention. Other signals last longer, so older times count as expired at once.
func startExpiringCluster(t *testing.T, pages *pager, retention string) (*devcluster.Cluster, *client.Client) {
	return startCluster(t, pages.formatRulesConfig()+
		"cluster: {flush_interval: 2s}\ntiers: {hot: 10s, signal_retention: {metrics: "+retention+"}}\n")
}

func hasResult(t *testing.T, store *client.Client, query string) bool {
	t.Helper()
	var vector commonmodel.Vector
	runQuery(t, store, query, time.Now(), &vector)
	return len(vector) > 0
}

// waitForAlertCount waits until the first rule has expectedCount alerts in an evaluation that reaches expired times.
func waitForAlertCount(t *testing.T, store *client.Client, expectedCount int) {
	t.Helper()
	waittest.WaitUntil(t, waitTimeout, "an incomplete evaluation has the expected alert count", func() bool {
		group := waitForEvaluation(t, store, time.Now())[0]
		return group.IsIncomplete && len(group.Rules[0].Alerts) == expectedCount
	})
}

func TestSpikeFiresAlthoughItsBaselineExceedsTheRetention(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	_, store := startExpiringCluster(t, pages, "1h")
	sender := &host{service: "ledger", name: "host-1", source: "host-1"}
	sender.isHealthy.Store(true)
	startSender(t, store, sender)
	waittest.WaitUntil(t, waitTimeout, "the baseline has a sample", func() bool { return hasResult(t, store, "queue_depth") })
	putRules(t, store, `groups:
- name: alerts
  rules:
  - {alert: Average, expr: "sum by (job) (queue_depth) > sum by (job) (avg_over_time(queue_depth[30d]))"}
  - {alert: Quantile, expr: "sum(queue_depth) > 3 * sum(quantile_over_time(0, queue_depth[30d]))"}
  - {alert: Prediction, expr: "sum by (job) (predict_linear(queue_depth[30d], -86400)) < 0"}
`)
	waitForAlertCount(t, store, 0)
	sender.isHealthy.Store(false)
	for _, name := range []commonmodel.LabelValue{"Average", "Quantile", "Prediction"} {
		pages.waitForAlert(t, commonmodel.LabelSet{"alertname": name}, commonmodel.AlertFiring)
	}
}

func TestBacklogResolvesAnAlertWhoseBaselineExceedsTheRetention(t *testing.T) {
	t.Parallel()
	_, store := startExpiringCluster(t, startPager(t), "1h")
	late := startHost(t, store, "ledger", "late-1")
	startHost(t, store, "ledger", "timely-1")
	// Each host has 8 samples in 4 s, and the threshold is 12.
	const condition = "sum(sum_over_time(queue_depth[4s])) < 12 * avg(avg_over_time(queue_depth[30d]))"
	waittest.WaitUntil(t, waitTimeout, "both hosts have a full range", func() bool {
		return hasResult(t, store, "count(count_over_time(queue_depth[1h]) > 16) == 2")
	})
	putRules(t, store, "groups: [{name: alerts, rules: [{alert: TrafficDrop, expr: '"+condition+"'}]}]")
	waitForAlertCount(t, store, 0)
	late.isCutOff.Store(true)
	waitForAlertCount(t, store, 1)
	late.isCutOff.Store(false)
	waitForAlertCount(t, store, 0)
}

// writeCurrentSamples writes one sample of each of names.
func writeCurrentSamples(t *testing.T, cluster *devcluster.Cluster, names ...string) error {
	var request prompb.WriteRequest
	for _, name := range names {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: name}, {Name: "job", Value: "ledger"}},
			Samples: []prompb.Sample{{Value: 1, Timestamp: time.Now().Add(-5 * time.Second).UnixMilli()}},
		})
	}
	body, err := request.Marshal()
	requireSuccess(t, err)
	return sendRequest(t, http.MethodPost, cluster.Nodes[0].URL+"/prometheus/api/v1/write", nil, snappy.Encode(nil, body))
}

func TestExpiryChangesNoAlertOnAPresence(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	cluster, store := startExpiringCluster(t, pages, "20s")
	const rules = `groups:
- name: alerts
  rules:
  - {alert: Present, expr: "count_over_time(backups[1d]) > 0"}
  - {alert: Edited, expr: "count_over_time(backups[1d]) > 0.5"}
  - {alert: Absent, expr: "absent_over_time(backups[1d])"}
  - {alert: RecentlyPresent, expr: "count_over_time(backups[50s]) > 0"}
  - {alert: RecentlyAbsent, expr: "absent_over_time(backups[50s])"}
  - {alert: NeverPresent, expr: "absent_over_time(restores[1d])"}
  - {alert: Current, expr: "count_over_time(backups[9s]) > 0"}
`
	// The sender continues with other metrics, so that no late origin holds an alert.
	writeUntil := func(description string, names []string, isDone func() bool) {
		t.Helper()
		waittest.WaitUntil(t, 3*waitTimeout, description, func() bool { return writeCurrentSamples(t, cluster, names...) == nil && isDone() })
	}
	hasAlert := func(name commonmodel.LabelValue, status commonmodel.AlertStatus) bool {
		return len(pages.listAlerts(commonmodel.LabelSet{"alertname": name}, status)) > 0
	}
	withBackups, withoutBackups := []string{"up", "backups"}, []string{"up"}
	writeUntil("a sample is readable", withBackups, func() bool { return hasResult(t, store, "backups") })
	putRules(t, store, rules)
	// An evaluation remembers only samples of the last half of the retention. Current proves that one has read such a sample.
	writeUntil("the alerts fire", withBackups, func() bool {
		return hasAlert("RecentlyPresent", commonmodel.AlertFiring) && hasAlert("NeverPresent", commonmodel.AlertFiring) &&
			hasAlert("Current", commonmodel.AlertFiring)
	})
	writeUntil("the samples have expired", withoutBackups, func() bool { return !hasResult(t, store, "count_over_time(backups[1d])") })
	putRules(t, store, strings.Replace(rules, "> 0.5", "> 1e9", 1))
	writeUntil("the edit and the end of the short range change their alerts", withoutBackups, func() bool {
		return hasAlert("Edited", commonmodel.AlertResolved) && hasAlert("RecentlyPresent", commonmodel.AlertResolved) &&
			hasAlert("RecentlyAbsent", commonmodel.AlertFiring)
	})
	for index, rule := range waitForEvaluation(t, store, time.Now())[0].Rules {
		if expected := []int{1, 0, 0, 0, 1, 1, 0}[index]; len(rule.Alerts) != expected || expected > 0 && len(rule.Alerts[0].WaitingFor) > 0 {
			t.Errorf("rule=%s has alerts=%+v, expected %d that wait for nothing", rule.Name, rule.Alerts, expected)
		}
	}
	if hasAlert("Present", commonmodel.AlertResolved) || hasAlert("Absent", commonmodel.AlertFiring) {
		t.Errorf("expiry has changed an alert: %v", pages.listAlerts(nil, commonmodel.AlertResolved))
	}
}

// The rule is loaded after the expiry, so no evaluation has seen the sample.
func TestExpiryFiresNoAlertOnAnAbsence(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	cluster, store := startExpiringCluster(t, pages, "20s")
	const presenceQuery = "count_over_time(backups[1d])"
	waittest.WaitForSuccess(t, waitTimeout, func() error { // Each attempt has a new time, because the previous can expire.
		err := writeCurrentSamples(t, cluster, "backups")
		if err == nil && !hasResult(t, store, presenceQuery) {
			return errors.New("no epoch has a sample")
		}
		return err
	})
	waittest.WaitUntil(t, waitTimeout, "the samples have expired", func() bool { return !hasResult(t, store, presenceQuery) })
	putRules(t, store, "groups: [{name: alerts, rules: [{alert: NoBackup, expr: 'absent_over_time(backups[1d])'}]}]")
	var violation error
	for deadline := time.Now().Add(waitTimeout); violation == nil && time.Now().Before(deadline); {
		waitForEvaluation(t, store, time.Now())
		if len(pages.listAlerts(nil, commonmodel.AlertFiring)) > 0 {
			violation = errors.New("alert=NoBackup fires, although its range of 1d had a sample that has expired")
		}
	}
	knownbugtest.ExpectFailure(t, "rules_ignore_expiry", violation)
}
