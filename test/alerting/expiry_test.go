package alerting_test

import (
	"errors"
	"net/http"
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

func TestExpiryFiresNoAlertOnAnAbsence(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	cluster, store := startExpiringCluster(t, pages, "20s")
	const presenceQuery = "count_over_time(backups[1d])"
	waittest.WaitForSuccess(t, waitTimeout, func() error { // Each attempt has a new time, because the previous can expire.
		body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
			Labels:  []prompb.Label{{Name: "__name__", Value: "backups"}, {Name: "job", Value: "ledger"}},
			Samples: []prompb.Sample{{Value: 1, Timestamp: time.Now().Add(-5 * time.Second).UnixMilli()}},
		}}}).Marshal()
		requireSuccess(t, err)
		err = sendRequest(t, http.MethodPost, cluster.Nodes[0].URL+"/prometheus/api/v1/write", nil, snappy.Encode(nil, body))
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
