package alerting_test

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	commonmodel "github.com/prometheus/common/model"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// host sends a log line and the gauge queue_depth every tickInterval.
type host struct {
	service, name, source string
	omitsWatermarks       bool
	omitsMetrics          bool
	isHealthy             atomic.Bool
	isCutOff              atomic.Bool // It sends the missed records afterwards.
}

const tickInterval = 500 * time.Millisecond

func (h *host) encodeRecords(tickTime time.Time, isHealthy bool) map[client.Signal][]byte {
	logs, metrics := plog.NewLogs(), pmetric.NewMetrics()
	logResource, metricResource := logs.ResourceLogs().AppendEmpty(), metrics.ResourceMetrics().AppendEmpty()
	for _, resource := range []pcommon.Resource{logResource.Resource(), metricResource.Resource()} {
		resource.Attributes().PutStr("service.name", h.service)
		resource.Attributes().PutStr("host.name", h.name)
	}
	line, gauge := logResource.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty(),
		metricResource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	gauge.SetName("queue_depth")
	point := gauge.SetEmptyGauge().DataPoints().AppendEmpty()
	line.SetTimestamp(pcommon.NewTimestampFromTime(tickTime))
	point.SetTimestamp(line.Timestamp())
	line.Body().SetStr("queue overflow")
	if point.SetIntValue(100); isHealthy {
		line.Body().SetStr("queue drained")
		point.SetIntValue(0)
	}
	logBody, _ := new(plog.ProtoMarshaler).MarshalLogs(logs)
	metricBody, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	return map[client.Signal][]byte{client.Logs: logBody, client.Metrics: metricBody}
}

func (h *host) run(ctx context.Context, store *client.Client) {
	var backlog []client.Batch
	for tickTime, sequence := time.Now(), uint64(1); admission.Sleep(ctx, time.Until(tickTime)) == nil && ctx.Err() == nil; sequence++ {
		for signal, body := range h.encodeRecords(tickTime, h.isHealthy.Load()) {
			if h.omitsMetrics && signal == client.Metrics {
				continue
			}
			payload := client.Payload{Body: body}
			if !h.omitsWatermarks {
				payload.Watermark = tickTime
			}
			backlog = append(backlog, client.Batch{
				StreamKey: client.StreamKey{Signal: signal, Source: h.source}, Sequence: sequence, Payload: payload,
			})
		}
		for len(backlog) > 0 && !h.isCutOff.Load() && ctx.Err() == nil {
			if _, err := store.SendBatch(ctx, backlog[0]); err == nil {
				backlog = backlog[1:]
			}
		}
		tickTime = tickTime.Add(tickInterval)
	}
}

func startHost(t *testing.T, store *client.Client, service, name string) *host {
	return startSender(t, store, &host{service: service, name: name, source: name})
}

func startSender(t *testing.T, store *client.Client, h *host) *host {
	var sending sync.WaitGroup
	sending.Go(func() { h.run(t.Context(), store) })
	t.Cleanup(sending.Wait)
	return h
}

const queueRules = `groups:
- name: recording
  rules:
  - {record: "queue_depth:max", expr: "max(max_over_time(queue_depth{job='ledger'}[2s]))"}
- name: alerts
  rules:
  - alert: QueueFull
    expr: max_over_time(queue_depth[2s]) > 50
    labels: {epochstore_tenant: forged}
    annotations: {summary: "{{ $labels.instance }} has {{ $value }} messages in {{ $externalLabels.region }}."}
  - {alert: AnyQueueFull, expr: "queue_depth:max > 50"}
  - {alert: StillFull, expr: "max_over_time(queue_depth{instance='late-1'}[2s]) > 50", for: 1h}
  - alert: Overflows
    expr: 'sum by (service_name) (count_over_time({service_name=~".+"} |= "overflow" [2s])) > 0'
    annotations:
      log_series: '{{ query "sum(count_over_time({service_name=~\".+\"} |= \"overflow\" [1m]))" | len }}'
      metric_series: '{{ query "max(queue_depth)" | len }}'
`

func TestLateDataResolvesNoAlert(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	cluster, _ := startCluster(t, fmt.Sprintf("rules: {evaluation_interval: 1s, max_wait: 2s, alertmanagers: [%q], "+
		"external_labels: {region: south}, external_url: 'https://store.example/'}", pages.alertmanagerURL))
	store, err := client.New(client.Options{URLs: cluster.ListURLs(), Tenant: "payments"})
	requireSuccess(t, err)
	t.Cleanup(store.Close)
	late := startHost(t, store, "ledger", "late-1")
	hosts := []*host{late, startHost(t, store, "ledger", "timely-1"), startHost(t, store, "cart", "timely-2")}
	putRules(t, store, queueRules)
	heldAlerts := []commonmodel.LabelSet{
		{"alertname": "QueueFull", "instance": "late-1", "region": "south", "epochstore_tenant": "payments"},
		{"alertname": "AnyQueueFull"}, {"alertname": "Overflows", "service_name": "ledger"},
	}
	unaffectedAlerts := []commonmodel.LabelSet{
		{"alertname": "QueueFull", "instance": "timely-1"}, {"alertname": "QueueFull", "instance": "timely-2"},
		{"alertname": "Overflows", "service_name": "cart"},
	}
	for _, alertLabels := range slices.Concat(heldAlerts, unaffectedAlerts) {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertFiring)
	}
	first := pages.waitForAlert(t, heldAlerts[0], commonmodel.AlertFiring)
	if first.Annotations["summary"] != "late-1 has 100 messages in south." ||
		first.GeneratorURL != "https://store.example/#/alerts?search=QueueFull&tenant=payments" {
		t.Errorf("alert=%#v has the wrong summary or link", first)
	}
	if texts := pages.waitForAlert(t, heldAlerts[2], commonmodel.AlertFiring).Annotations; texts["log_series"] != "1" ||
		texts["metric_series"] != "1" {
		t.Errorf("annotations=%v, expected one series from each query of the templates", texts)
	}
	findPendingAlert := func(minTime time.Time) client.Alert {
		alerts := waitForEvaluation(t, store, minTime)[1].Rules[2].Alerts
		if len(alerts) != 1 {
			t.Fatalf("alerts=%+v, expected one that is pending", alerts)
		}
		return alerts[0]
	}
	activeAt := findPendingAlert(time.Now()).ActiveAt

	late.isCutOff.Store(true)
	time.Sleep(5 * time.Second) // The other host alone keeps the alerts of the service firing for longer than their range.
	for _, current := range hosts {
		current.isHealthy.Store(true)
	}
	const laggingDuration = 25 * time.Second // An origin counts as lagging after 20 s.
	if pending := findPendingAlert(time.Now().Add(laggingDuration)); !pending.ActiveAt.Equal(activeAt) ||
		!slices.Contains(pending.WaitingFor, "metrics of ledger from late-1") {
		t.Errorf("alert=%+v, expected active_at=%s and the late origin", pending, activeAt)
	}
	for _, alertLabels := range unaffectedAlerts {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertResolved)
	}
	for _, alertLabels := range heldAlerts {
		if resolved := pages.listAlerts(alertLabels, commonmodel.AlertResolved); len(resolved) > 0 {
			t.Errorf("late data resolved alert=%v", resolved[0].Labels)
		}
	}
	late.isCutOff.Store(false)
	for _, alertLabels := range heldAlerts {
		pages.waitForAlert(t, alertLabels, commonmodel.AlertResolved)
	}
}

func waitForSamples(t *testing.T, store *client.Client) {
	var vector commonmodel.Vector
	waittest.WaitUntil(t, waitTimeout, "the host has sent a whole range", func() bool {
		runQuery(t, store, "count_over_time(queue_depth[1h]) > 4", time.Now(), &vector)
		return len(vector) > 0
	})
}

func TestEvaluationWaitsForCoverage(t *testing.T) {
	t.Parallel()
	_, store := startCluster(t, "rules: {evaluation_interval: 1s}")
	late := startHost(t, store, "ledger", "late-1")
	waitForSamples(t, store)
	var vector commonmodel.Vector
	putRules(t, store, `groups: [{name: counts, rules: [{record: "samples:count", expr: "count_over_time(queue_depth[2s])"}]}]`)
	late.isCutOff.Store(true)
	time.Sleep(5 * time.Second)
	endTime := time.Now()
	late.isCutOff.Store(false)
	waitForEvaluation(t, store, endTime.Add(2*time.Second))
	waittest.WaitForSuccess(t, 30*time.Second, func() error {
		runQuery(t, store, "min_over_time(samples:count[1h]) and count_over_time(samples:count[1h]) >= 5", endTime, &vector)
		if len(vector) != 1 || vector[0].Value != 4 {
			return fmt.Errorf("result=%v, expected that each evaluation has seen 4 samples", vector)
		}
		return nil
	})
	checkPendingSeries(t, store, late)
	var origins struct{ Origins []map[string]any }
	_, err := store.Call(t.Context(), "GET", "/api/v1/origins", nil, &origins)
	if requireSuccess(t, err); len(origins.Origins) != 2 {
		t.Errorf("origins=%v, expected only the logs and metrics of the host", origins.Origins)
	}
}

// checkPendingSeries stalls the evaluation of samples:count, whose interval is a second, after one of its samples.
func checkPendingSeries(t *testing.T, store *client.Client, sender *host) {
	sender.isCutOff.Store(true)
	time.Sleep(5 * time.Second)
	var last commonmodel.Vector
	runQuery(t, store, "timestamp(samples:count)", time.Now(), &last)
	lastTime := time.UnixMilli(int64(math.Round(float64(last[0].Value) * 1000)))
	for age, isPending := range map[time.Duration]bool{1200 * time.Millisecond: false, 1800 * time.Millisecond: true} {
		var body struct {
			Data     struct{ Result commonmodel.Vector }
			Warnings []string
		}
		_, err := store.Call(t.Context(), "GET", "/prometheus/api/v1/query?query=samples:count&lookback_delta=1500ms&time="+
			lastTime.Add(age).UTC().Format(time.RFC3339Nano), nil, &body)
		requireSuccess(t, err)
		hasWarning := strings.Contains(fmt.Sprint(body.Warnings), "can lack series of samples:count")
		if hasWarning != isPending || len(body.Data.Result) == 0 && !isPending {
			t.Errorf("age=%s has result=%v and warnings=%v", age, body.Data.Result, body.Warnings)
		}
		if isPending {
			var violation error
			if len(body.Data.Result) == 0 {
				violation = fmt.Errorf("the series is absent at age=%s", age)
			}
			knownbugtest.ExpectFailure(t, "pending_recorded_series_is_absent", violation)
		}
	}
}

// runCommand returns the output of a command, with that of standard error.
func runCommand(t *testing.T, cluster *devcluster.Cluster, input string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), devclustertest.GetExecutable(),
		append(arguments, "--url", cluster.Nodes[0].URL, "--retry-timeout", waitTimeout.String())...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Sprintf("%s%v", output, err)
	}
	return string(output)
}

func expectText(t *testing.T, text string, substrings ...string) {
	t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(text, substring) {
			t.Errorf("the text lacks %q:\n%s", substring, text)
		}
	}
}

func TestTemplateBeyondItsLimitFailsOnlyItsRule(t *testing.T) {
	t.Parallel()
	_, store := startCluster(t, "rules: {evaluation_interval: 1s}")
	putRules(t, store, `groups: [{name: templates, rules: [
		{alert: Large, expr: vector(1), annotations: {text: '{{ $x := "x" }}{{ range 60 }}{{ $x = print $x $x }}{{ end }}'}},
		{alert: Small, expr: vector(1), labels: {sum: '{{ query "vector(2) + 3" | first | value }}'}}]}]`)
	rules := waitForEvaluation(t, store, time.Now())[0].Rules
	expectText(t, rules[0].LastError, `expand "text"`, "limit_bytes=8388608")
	if alerts := rules[1].Alerts; len(alerts) != 1 || alerts[0].Labels["sum"] != "5" {
		t.Errorf("alerts=%+v, expected one with the result of its query", alerts)
	}
}

func TestRulesSurviveABadFileAndARestore(t *testing.T) {
	t.Parallel()
	pages := startPager(t)
	configuration := fmt.Sprintf("rules: {evaluation_interval: 1s, alertmanagers: [%q]}\n", pages.alertmanagerURL)
	cluster, store := startCluster(t, configuration)
	const content = "groups:\n- name: meta\n  rules:\n  - alert: Watchdog\n    expr: vector(1)\n"
	load := []string{"rules", "load", "--name", "meta.yaml", "-"}
	expectText(t, runCommand(t, cluster, content, load...), "meta.yaml  1")
	expectText(t, runCommand(t, cluster, strings.Replace(content, "(1)", "(", 1), load...), "meta.yaml: line 5", "exit status 1")
	activeAt := waitForEvaluation(t, store, time.Now())[0].Rules[0].Alerts[0].ActiveAt
	cluster, store = restoreIntoNewCluster(t, cluster, store, configuration)
	expectText(t, runCommand(t, cluster, "", "rules", "show", "meta.yaml"), content)
	if actual := waitForEvaluation(t, store, time.Now())[0].Rules[0].Alerts[0].ActiveAt; !actual.Equal(activeAt) {
		t.Errorf("active_at=%s after the restore, expected %s", actual, activeAt)
	}
	expectText(t, runCommand(t, cluster, "", "rules", "list"), "Watchdog  firing")
	expectText(t, runCommand(t, cluster, "", "rules", "alerts"), "Watchdog  firing")
	expectText(t, runCommand(t, cluster, "", "rules", "delete", "meta.yaml"), "Deleted")
	pages.waitForAlert(t, commonmodel.LabelSet{"alertname": "Watchdog"}, commonmodel.AlertResolved)
	waittest.WaitUntil(t, waitTimeout, "the series have ended", func() bool {
		var vector commonmodel.Vector
		runQuery(t, store, "ALERTS", time.Now(), &vector)
		return len(vector) == 0
	})
}

// restoreIntoNewCluster writes a backup of cluster, kills its nodes, and returns a new cluster with that backup.
func restoreIntoNewCluster(
	t *testing.T, cluster *devcluster.Cluster, store *client.Client, configuration string,
) (*devcluster.Cluster, *client.Client) {
	_, err := store.Call(t.Context(), "POST", "/api/v1/admin/backup", nil, nil)
	requireSuccess(t, err)
	for _, node := range cluster.Nodes {
		node.Kill()
	}

	bucketURL := cluster.Nodes[0].Argv[slices.Index(cluster.Nodes[0].Argv, "--object-store-url")+1]
	cluster, store = startCluster(t, configuration+fmt.Sprintf("object_store: {url: %q}", bucketURL))
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		_, err := store.Call(t.Context(), "POST", "/api/v1/admin/restore", nil, nil)
		return err
	})
	return cluster, store
}
