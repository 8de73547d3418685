package alerting_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// sendVoucherMetrics sends a counter that means nothing to an investigation, unless an alert names it. 4 minutes ago, the
// declined ones of one issuer have risen by 15%. The larger changes of that time do not make voucherCondition rise.
func sendVoucherMetrics(t *testing.T, cluster *devcluster.Cluster, store *client.Client) {
	recorded := prompb.TimeSeries{
		Labels: prompb.FromLabels(labels.FromStrings("__name__", "job:vouchers:rate", "job", "wallet", "issuer", "bank-1"), nil),
	}
	for minute := -30; minute < 0; minute++ {
		recorded.Samples = append(recorded.Samples, prompb.Sample{
			Timestamp: time.Now().Add(time.Duration(minute) * time.Minute).UnixMilli(), Value: map[bool]float64{false: 2000, true: 2300}[minute > -4],
		})
	}
	series := []prompb.TimeSeries{recorded}
	for index := range 24 {
		issuer, outcome, total := fmt.Sprint("bank-", index%3), []string{"declined", "accepted"}[index/12], 0
		current := prompb.TimeSeries{Labels: prompb.FromLabels(labels.FromStrings("__name__", "vouchers_total", "job", "wallet",
			"instance", fmt.Sprint("host-", index%12/3), "issuer", issuer, "outcome", outcome), nil)}
		for step := -180; step < 60; step++ {
			if total += 5000 + (step*step+index)%5; step > -24 {
				total += map[string]int{"declined bank-1": 750, "declined bank-2": -2000, "accepted bank-0": 9000}[outcome+" "+issuer]
			}
			sampleTime := time.Now().Add(time.Duration(step) * 10 * time.Second)
			current.Samples = append(current.Samples, prompb.Sample{Timestamp: sampleTime.UnixMilli(), Value: float64(total)})
		}
		series = append(series, current)
	}
	writeRecording(t, cluster, store, series)
}

const voucherCondition = `sum by (job, issuer) (rate(vouchers_total{outcome='declined'}[1m]))`

type webhookReceipt struct {
	Incidents      []int
	Investigations []client.Investigation
}

func sendWebhook(ctx context.Context, store *client.Client, alerts ...map[string]any) (receipt webhookReceipt, err error) {
	_, err = store.Call(ctx, http.MethodPost, "/api/v1/alertmanager", map[string]any{"alerts": alerts}, &receipt)
	return receipt, err
}

// With a real Alertmanager, the alert also returns through the webhook each second.
func TestAlertCarriesItsCauseAndBecomesAnExportedIncident(t *testing.T) {
	t.Parallel()
	basePort, reservation, err := devcluster.ReservePorts()
	requireSuccess(t, err)
	t.Cleanup(func() { reservation.Close() })
	pages := startPager(t, fmt.Sprintf("http://127.0.0.1:%d/api/v1/alertmanager", basePort))
	cluster, store := devclustertest.Start(t, devcluster.Options{NodeCount: 3, BasePort: basePort}, fastObjectStore+fmt.Sprintf(
		"rules: {evaluation_interval: 1s, max_wait: 0s, alertmanagers: [%q], external_url: 'https://store.example', "+
			"external_labels: {region: south}}\ntenants: {default: {max_held_snapshots: 1}}", pages.alertmanagerURL))
	sendVoucherMetrics(t, cluster, store)
	unguided, err := store.Investigate(t.Context(), client.InvestigationRequest{Service: "wallet"})
	if requireSuccess(t, err); len(unguided.Causes) > 0 {
		t.Fatalf("summary=%q, expected no cause without the alert's condition", unguided.Summary)
	}
	putRules(t, store, `groups: [{name: wallet, rules: [{record: "job:vouchers:rate", expr: "`+voucherCondition+`"},
		{alert: VouchersHigh, expr: "job:vouchers:rate > 2 * 1050"}]}]`)
	alertLabels := commonmodel.LabelSet{"alertname": "VouchersHigh"}
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		alerts := pages.listAlerts(alertLabels, commonmodel.AlertFiring)
		if len(alerts) == 0 || !strings.Contains(string(alerts[len(alerts)-1].Annotations["cause"]), "bank-1") {
			return fmt.Errorf("notifications=%#v lack the cause", alerts)
		}
		expectText(t, string(alerts[len(alerts)-1].Annotations["incident_url"]), "https://store.example/#/incidents/1")
		return nil
	})

	expectText(t, runCommand(t, cluster, "", "incidents", "update", "1", "--note", "Called *the* bank.\r\n# Done", "--author", "on-call",
		"--cause", "A campaign", "--hold", "7d"), "VouchersHigh in wallet  A campaign")
	incident, err := store.GetIncident(t.Context(), 1)
	requireSuccess(t, err)
	report, err := store.GetInvestigation(t.Context(), incident.Findings.Report)
	if requireSuccess(t, err); len(report.Symptoms) != 1 {
		t.Errorf("symptoms=%+v, expected only that of the condition", report.Symptoms)
	}
	expectText(t, strings.Join(report.Gaps, "\n"), "fires for job:vouchers:rate > 2 * 1050, whose value crossed 2100 at",
		"against 2000 before", `a rise of vouchers_total{outcome="declined"} by 5% or more`)
	snapshot, err := store.GetSnapshot(t.Context(), incident.Findings.Snapshot)
	if requireSuccess(t, err); time.Until(snapshot.ExpiresAt) < 6*24*time.Hour || !snapshot.ExpiresAt.Equal(incident.HeldUntil) {
		t.Errorf("expires_at=%s and held_until=%s, expected both in 7 days", snapshot.ExpiresAt, incident.HeldUntil)
	}
	secondHold := []string{"incidents", "create", "--report", unguided.ID, "--hold", "1d"}
	expectText(t, runCommand(t, cluster, "", secondHold...), "max_held_snapshots=1")
	requireSuccess(t, store.DeleteRuleFile(t.Context(), "rules.yaml"))
	pages.waitForAlert(t, alertLabels, commonmodel.AlertResolved)
	waittest.WaitUntil(t, waitTimeout, "the only incident is resolved", func() bool {
		incidents, err := store.ListIncidents(t.Context(), 0, 10)
		return err == nil && len(incidents) == 1 && incidents[0].Status == client.IncidentResolved
	})
	page := runCommand(t, cluster, "", "incidents", "export", "1")
	expectText(t, page, "# Incident 1: VouchersHigh in wallet", "## Impact", "**Confirmed:** A campaign", "bank-1", "wallet fires.",
		`**on-call**: Called \*the\* bank. # Done`, "wallet is resolved.", "(https://store.example/#/investigations/"+incident.Findings.Report)
	if len(page) > 4000 {
		t.Errorf("the export exceeds a page:\n%s", page)
	}
	runCommand(t, cluster, "", "incidents", "update", "1", "--hold", "0s")
	expectText(t, runCommand(t, cluster, "", secondHold...), "\n2 ")
}

// checkUnrelatedAlert needs the incident of voucherCondition, with its cause.
func checkUnrelatedAlert(t *testing.T, store *client.Client) {
	_, err := sendWebhook(t.Context(), store, map[string]any{
		"labels":       map[string]string{"alertname": "CertificateExpiring", "job": "wallet"},
		"generatorURL": "https://prometheus.example/graph?g0.expr=" + url.QueryEscape("certificate_days_left < 7"),
	})
	requireSuccess(t, err)
	incident, err := store.GetIncident(t.Context(), 1)
	requireSuccess(t, err)
	if len(incident.Alerts) != 2 || !strings.Contains(incident.Alerts[0].Cause, "bank-1") ||
		strings.Contains(incident.Alerts[1].Cause, "bank-1") {
		t.Errorf("alerts=%+v, expected the cause only for the first", incident.Alerts)
	}
}

func checkHoldsOfTwoReports(t *testing.T, store *client.Client) {
	incident, err := store.CreateIncident(t.Context(), client.IncidentUpdate{Title: "Two reports"})
	requireSuccess(t, err)
	var snapshots []string
	for _, step := range []struct {
		addsReport   bool
		hold         string
		expectedDays []int
	}{{true, "7d", []int{7}}, {true, "1d", []int{7, 1}}, {false, "9d", []int{9, 9}}, {false, "0s", []int{0, 0}}} {
		update := client.IncidentUpdate{Hold: step.hold}
		if step.addsReport {
			report, err := store.Investigate(t.Context(), client.InvestigationRequest{Service: "wallet"})
			requireSuccess(t, err)
			update.Report, snapshots = report.ID, append(snapshots, report.Snapshot)
		}
		_, err = store.UpdateIncident(t.Context(), incident.ID, update)
		requireSuccess(t, err)
		var actualDays []int
		for _, id := range snapshots {
			snapshot, err := store.GetSnapshot(t.Context(), id)
			requireSuccess(t, err)
			actualDays = append(actualDays, int((time.Until(snapshot.ExpiresAt)+time.Hour)/(24*time.Hour)))
		}
		if !slices.Equal(actualDays, step.expectedDays) {
			t.Errorf("after hold=%s the snapshots last for days=%v, expected %v", step.hold, actualDays, step.expectedDays)
		}
	}
}

func TestRepeatedNotificationsShareOneIncidentAndReport(t *testing.T) {
	t.Parallel()
	cluster, store := startCluster(t, "")
	sendVoucherMetrics(t, cluster, store)
	receipts := make([]webhookReceipt, 12)
	requireSuccess(t, admission.ForEach(t.Context(), len(receipts), 4, func(ctx context.Context, index int) (err error) {
		receipts[index], err = sendWebhook(ctx, store, map[string]any{
			"status": "firing", "labels": map[string]string{"alertname": "VouchersHigh", "job": "wallet"},
			"generatorURL": "https://prometheus.example/graph?g0.tab=1&g0.expr=" + url.QueryEscape(voucherCondition+" > 2100"),
		})
		return err
	}))
	for _, receipt := range receipts {
		if !slices.Equal(receipt.Incidents, []int{1}) || len(receipt.Investigations) != 1 ||
			receipt.Investigations[0].ID != receipts[0].Investigations[0].ID {
			t.Fatalf("incidents=%v with report_count=%d, expected the first incident and report", receipt.Incidents, len(receipt.Investigations))
		}
	}
	expectText(t, receipts[0].Investigations[0].Summary, "bank-1")
	explained := receipts[0].Investigations[0].Causes[0].Explains
	expectText(t, fmt.Sprintf("%+v", explained), "Metric:vouchers_total IsNamed:true")
	checkUnrelatedAlert(t, store)
	checkHoldsOfTwoReports(t, store)

	for _, label := range [][2]string{{"severity", "none"}, {"severity", "Info"}, {"epochstore_tenant", "other"}} {
		receipt, err := sendWebhook(t.Context(), store, map[string]any{
			"labels": map[string]string{"alertname": "Heartbeat", label[0]: label[1]},
		})
		if requireSuccess(t, err); len(receipt.Incidents)+len(receipt.Investigations) > 0 {
			t.Errorf("an alert with label=%v has incidents=%v, expected none", label, receipt.Incidents)
		}
	}

	var storm []map[string]any
	for index := range 2000 {
		storm = append(storm, map[string]any{"labels": map[string]string{"alertname": "Down", "service": fmt.Sprint("service-", index)}})
	}
	receipt, err := sendWebhook(t.Context(), store, storm...)
	if requireSuccess(t, err); len(receipt.Incidents) != 1 || len(receipt.Investigations) != 1 || receipt.Investigations[0].Service != "" {
		t.Errorf("the storm has incidents=%v, expected one, with a report on the whole tenant", receipt.Incidents)
	}
}

func TestConcurrentNotesAreKeptOnceThroughFailovers(t *testing.T) {
	t.Parallel()
	const writerCount = 200
	cluster, store := startCluster(t, "")
	shared, err := store.CreateIncident(t.Context(), client.IncidentUpdate{Title: "Refunds are slow"})
	requireSuccess(t, err)
	var expected []string
	for round, node := range cluster.Nodes {
		notes, done, firstNote := make([]string, 2*writerCount), make(chan error), make(chan struct{})
		go func() {
			done <- admission.ForEach(t.Context(), len(notes), writerCount, func(ctx context.Context, index int) error {
				notes[index] = fmt.Sprint("note ", round, "-", index)
				_, err := store.UpdateIncident(ctx, shared.ID, client.IncidentUpdate{Note: notes[index]})
				if index == 0 {
					close(firstNote)
				}
				return err
			})
		}()
		<-firstNote
		node.Kill()
		requireSuccess(t, <-done)
		expected = append(expected, notes...)
		requireSuccess(t, node.Start())
		requireSuccess(t, cluster.WaitUntilReady(t.Context()))
	}
	const laterCount = 300 // They evict the first from memory.
	requireSuccess(t, admission.ForEach(t.Context(), laterCount, writerCount, func(ctx context.Context, _ int) error {
		_, err := store.CreateIncident(ctx, client.IncidentUpdate{Title: "Later"})
		return err
	}))
	oldest, err := store.ListIncidents(t.Context(), 3, 10)
	if requireSuccess(t, err); len(oldest) != 2 || oldest[1].Title != shared.Title {
		t.Errorf("incidents=%+v, expected the first two", oldest)
	}
	shared, err = store.UpdateIncident(t.Context(), shared.ID, client.IncidentUpdate{Status: "Closed"})
	requireSuccess(t, err)
	var actual []string
	for _, event := range shared.Timeline {
		if event.Kind == "note" {
			actual = append(actual, event.Text)
		}
	}
	slices.Sort(expected)
	if slices.Sort(actual); !slices.Equal(actual, expected) || shared.Status != client.IncidentClosed {
		t.Errorf("status=%s and note_count=%d, expected closed and each of %d notes once", shared.Status, len(actual), len(expected))
	}
}
