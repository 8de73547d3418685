package erasure_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
)

// sendFailures sends 20 minutes of requests. In the last 4, those of one card, customer and token fail. A gauge has them too.
func (c *testCluster) sendFailures(end time.Time) {
	traces, metrics := ptrace.NewTraces(), pmetric.NewMetrics()
	spanResource, pointResource := traces.ResourceSpans().AppendEmpty(), metrics.ResourceMetrics().AppendEmpty()
	spanResource.Resource().Attributes().PutStr("service.name", erasedService)
	spanResource.Resource().CopyTo(pointResource.Resource())
	spans := spanResource.ScopeSpans().AppendEmpty().Spans()
	for index := range 12000 {
		at, span, values := end.Add(-time.Duration(index+1)*100*time.Millisecond), spans.AppendEmpty(), []string{"none", "nobody", "no-token"}
		if index%3 == 0 {
			values = secrets
		}
		span.SetTraceID([16]byte(fmt.Appendf(nil, "%016x", index+1)))
		span.SetSpanID([8]byte{1})
		span.SetKind(ptrace.SpanKindServer)
		span.SetName("charge " + values[1])
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(at.Add(-time.Millisecond)))
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(at))
		if span.Attributes().PutStr("session.token", values[2]); index%3 == 0 && index < 2400 {
			span.Status().SetCode(ptrace.StatusCodeError)
			span.Status().SetMessage("declined " + values[0])
		}
	}
	metric := pointResource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("declines")
	points := metric.SetEmptyGauge().DataPoints()
	for minute := range 20 {
		point := points.AppendEmpty()
		point.SetTimestamp(pcommon.NewTimestampFromTime(end.Add(time.Duration(minute-1) * time.Minute)))
		point.SetIntValue(1)
		point.Attributes().PutStr("pan", card)
		point.Attributes().PutStr("session.token", token)
	}
	spanBody, _ := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	pointBody, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(metrics)
	for signal, body := range map[client.Signal][]byte{client.Traces: spanBody, client.Metrics: pointBody} {
		acknowledgement, err := c.SendBatch(c.t.Context(), client.Batch{
			StreamKey: client.StreamKey{Signal: signal, Source: erasedService}, Payload: client.Payload{Body: body, Closed: true},
		})
		requireSuccess(c.t, err)
		_, err = c.CreateSnapshot(c.t.Context(), acknowledgement.CommitToken)
		requireSuccess(c.t, err)
	}
}

// listResponsesWithSecrets asks every node for each of paths.
func (c *testCluster) listResponsesWithSecrets(paths ...string) (responses []string) {
	for _, url := range c.ListURLs() {
		connection := c.NewClient(client.Options{URLs: []string{url}})
		for _, path := range paths {
			response, err := connection.Call(c.t.Context(), http.MethodGet, path, nil, nil)
			if requireSuccess(c.t, err); containsSecret(response.Body) {
				responses = append(responses, path+" "+string(response.Body))
			}
		}
	}
	return responses
}

func TestErasureMasksReportsIncidentsAlertsAndRollups(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c, end := startCluster(t, startBucket(t)), time.Now().Truncate(time.Second)
		c.sendFailures(end)
		investigation := client.InvestigationRequest{Service: erasedService, Current: client.Window{Start: end.Add(-4 * time.Minute), End: end}}
		report, err := c.Investigate(t.Context(), investigation)
		requireSuccess(t, err)
		incident, err := c.CreateIncident(t.Context(), client.IncidentUpdate{Report: report.ID, Note: "Called " + address + " about " + token, Hold: "1d"})
		requireSuccess(t, err)
		_, err = c.PutRuleFile(t.Context(), "rules", "", []byte(`groups: [{name: g, interval: 1s, rules: [{alert: Declines,
		expr: declines > 0, annotations: {summary: "{{ $labels.pan }} of {{ $labels.session_token }}"}}]}]`))
		requireSuccess(t, err)
		paths := []string{
			"/api/v1/investigations/" + report.ID, "/prometheus/api/v1/alerts",
			fmt.Sprint("/api/v1/incidents/", incident.ID), fmt.Sprint("/api/v1/incidents/", incident.ID, "/markdown"),
		}
		for _, path := range paths {
			waittest.WaitUntil(t, time.Minute, path+" has a secret", func() bool { return len(c.listResponsesWithSecrets(path)) > 0 })
		}
		requireSuccess(t, c.Compact(t.Context()))
		requireSuccess(t, c.BackUpCatalog(t.Context()))
		for name, files := range map[string][]string{
			"nodes": c.listNodeFilesWithSecrets(), "bucket": c.listObjectsWithSecrets(),
		} {
			if !slices.ContainsFunc(files, func(path string) bool { return strings.Contains(path, "rollups") }) {
				t.Fatalf("files=%v have a secret, expected rollups in location=%s", files, name)
			}
		}

		revokingRequest := request
		revokingRequest.Services, revokingRequest.RevokeSnapshots = nil, true
		erasure, err := c.StartErasure(t.Context(), revokingRequest)
		requireSuccess(t, err)
		c.waitForState(erasure.ID, client.ErasureMaskingDerivedData)
		c.Nodes[1].Kill()
		c.Nodes[1].Start()
		c.waitForState(erasure.ID, client.ErasureComplete)
		c.checkFiles()
		if responses := c.listResponsesWithSecrets(append(paths, "/api/v1/investigations", "/api/v1/incidents", "/prometheus/api/v1/rules")...); len(responses) > 0 {
			t.Errorf("responses have a secret: %.3000q", responses)
		}
		storedReport, err := c.GetInvestigation(t.Context(), report.ID)
		requireSuccess(t, err)
		newReport, err := c.Investigate(t.Context(), investigation)
		requireSuccess(t, err)
		for _, current := range []client.Investigation{storedReport, newReport} {
			if text, _ := json.Marshal(current); containsSecret(text) || current.Verdict != report.Verdict {
				t.Errorf("report=%s, expected verdict=%s and no secret", text, report.Verdict)
			}
		}
		groups, err := c.ListRuleGroups(t.Context())
		if alerts := client.CollectAlerts(groups); err != nil || len(alerts) != 1 || groups[0].Rules[0].Health != "ok" {
			t.Errorf("groups=%+v and error=%v, expected the alert with masked labels", groups, err)
		}
	})
}
