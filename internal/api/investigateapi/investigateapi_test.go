package investigateapi_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newClient(t *testing.T, url, tenant string) *client.Client {
	t.Helper()
	connection, err := client.New(client.Options{URLs: []string{url}, Tenant: tenant})
	requireSuccess(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func removeID(result client.Investigation) []byte {
	return bytes.Replace(result.Body, []byte(result.ID), nil, 1)
}

// sendBatches sends batches in order and returns the last commit token of each stream.
func sendBatches(t *testing.T, store *client.Client, batches []client.Batch) (tokens []string) {
	t.Helper()
	byStream := map[client.StreamKey]string{}
	for _, batch := range batches {
		acknowledgement, err := store.SendBatch(t.Context(), batch)
		requireSuccess(t, err)
		byStream[batch.StreamKey] = acknowledgement.CommitToken
	}
	for _, token := range byStream {
		tokens = append(tokens, token)
	}
	return tokens
}

func TestInvestigationsOnACluster(t *testing.T) {
	cluster, store := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	urls := cluster.ListURLs()
	end := time.Now().Truncate(time.Minute)
	onset, start := end.Add(-time.Minute), end.Add(-2*time.Minute)
	fleet, err := loadgen.NewFleet(loadgen.Config{
		Seed: 1, ServiceCount: 4, HostCount: 16, SpansPerSecond: 200, LogsPerSecond: 200, SeriesPerHost: 40,
	})
	requireSuccess(t, err)
	incident, err := fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: loadgen.ScenarioBadHost, Seed: 1, Onset: model.Time(onset.UnixNano()), AffectsAllSignals: true,
	})
	requireSuccess(t, err)
	var punctual, late []client.Batch
	_, err = fleet.Generate(t.Context(), loadgen.GenerateOptions{
		Times: model.TimeRange{Start: start.UnixNano(), End: end.UnixNano()}, Incidents: []*loadgen.Incident{incident},
		ConstantRate: true, WorkerCount: 1,
		Lag: loadgen.Lag{Signals: []model.Signal{model.Logs}, Delay: 40 * time.Second},
	}, func(batch *loadgen.Batch) error {
		target := &punctual
		if batch.SendTime > end.UnixNano() {
			target = &late
		}
		*target = append(*target, client.Batch{
			StreamKey: client.StreamKey{Source: batch.Source, Signal: client.Signal(batch.Signal.String())},
			Sequence:  batch.Sequence,
			Payload:   client.Payload{Body: bytes.Clone(batch.Payload), Watermark: time.Unix(0, batch.Watermark)},
		})
		return nil
	})
	requireSuccess(t, err)
	snapshot, err := store.CreateSnapshot(t.Context(), sendBatches(t, store, punctual)...)
	requireSuccess(t, err)
	request := client.InvestigationRequest{
		Service: incident.SymptomService, Baseline: client.Window{Start: start, End: onset},
		Current: client.Window{Start: onset, End: end}, Snapshot: snapshot.ID,
	}
	skewedResult, err := store.Investigate(t.Context(), request)
	requireSuccess(t, err)
	requireCause := func(t *testing.T, result client.Investigation) {
		t.Helper()
		if len(result.Causes) == 0 || result.Causes[0].Service != incident.Causes[0].Service ||
			result.Causes[0].Kind != incident.Causes[0].Kind {
			t.Fatalf("summary=%q, expected cause %v", result.Summary, incident.Causes[0])
		}
	}
	requireCause(t, skewedResult)
	if id := skewedResult.Header.Get("X-Snapshot-Id"); id != snapshot.ID {
		t.Errorf("X-Snapshot-Id=%q, expected %q", id, snapshot.ID)
	}
	timingPattern := regexp.MustCompile(
		`^total;dur=[\d.]+, node;desc="[^"]+", method;desc=\w+, .*pin;dur=[\d.]+, .*store;dur=[\d.]+`)
	if timing := strings.Join(skewedResult.Header.Values("Server-Timing"), ", "); !timingPattern.MatchString(timing) {
		t.Errorf("Server-Timing=%q, expected pattern=%s", timing, timingPattern)
	}
	if len(skewedResult.Coverage) == 0 || skewedResult.Coverage[0].Signal != "logs" ||
		len(skewedResult.Coverage[0].LaggingSources) == 0 {
		t.Errorf("coverage=%v, expected the lagging log sources", skewedResult.Coverage)
	}

	t.Run("after max_wait the result states what is still missing", func(t *testing.T) {
		waiting := request
		waiting.Snapshot, waiting.MaxWait = "", "200ms"
		result, err := store.Investigate(t.Context(), waiting)
		requireSuccess(t, err)
		if requireCause(t, result); len(result.Coverage) != len(skewedResult.Coverage) {
			t.Errorf("coverage=%v, expected %v", result.Coverage, skewedResult.Coverage)
		}
	})

	t.Run("max_wait waits for the late logs", func(t *testing.T) {
		waiting := request
		waiting.Snapshot, waiting.MaxWait = "", "60s"
		var result client.Investigation
		completion := make(chan error)
		go func() {
			var err error
			result, err = store.Investigate(t.Context(), waiting)
			completion <- err
		}()
		sendBatches(t, store, late)
		requireSuccess(t, <-completion)
		if requireCause(t, result); len(result.Coverage) > 0 {
			t.Errorf("coverage=%v, expected no incomplete signal", result.Coverage)
		}
		for _, evidence := range result.Causes[0].Evidence {
			requireSuccess(t, store.VerifyEvidence(t.Context(), evidence))
		}
	})

	t.Run("the old snapshot has the same answer on every node after compaction", func(t *testing.T) {
		requireSuccess(t, store.Compact(t.Context()))
		for _, url := range urls {
			secondResult, err := newClient(t, url, "").Investigate(t.Context(), request)
			requireSuccess(t, err)
			if !bytes.Equal(removeID(secondResult), removeID(skewedResult)) {
				t.Errorf("url=%s returned %s, expected %s", url, secondResult.Body, skewedResult.Body)
			}
		}
	})

	t.Run("a result outlives its snapshot and belongs to its tenant", func(t *testing.T) {
		requireSuccess(t, store.ReleaseSnapshot(t.Context(), snapshot.ID))
		for _, url := range urls {
			storedResult, err := newClient(t, url, "").GetInvestigation(t.Context(), skewedResult.ID)
			if requireSuccess(t, err); !bytes.Equal(storedResult.Body, skewedResult.Body) {
				t.Errorf("url=%s returned %s, expected %s", url, storedResult.Body, skewedResult.Body)
			}
		}
		key, _, _ := strings.Cut(skewedResult.ID, "-")
		unknownShardID := strings.Repeat("1", len(key)) + "-c1-9999-1"
		for tenant, id := range map[string]string{"other": skewedResult.ID, "": "unknown", "default": unknownShardID} {
			_, err := newClient(t, urls[0], tenant).GetInvestigation(t.Context(), id)
			if !client.HasStatus(err, http.StatusNotFound) {
				t.Errorf("tenant=%q id=%s: err=%v, expected status 404", tenant, id, err)
			}
		}
		if _, err := store.Investigate(t.Context(), request); !client.HasStatus(err, http.StatusGone) {
			t.Errorf("released snapshot: err=%v, expected status 410", err)
		}
		var listing struct{ Investigations []report.ListEntry }
		_, err := store.Call(t.Context(), http.MethodGet, "/api/v1/investigations", nil, &listing)
		requireSuccess(t, err)
		if !slices.ContainsFunc(listing.Investigations, func(entry report.ListEntry) bool {
			return entry.ID == key && entry.Summary == skewedResult.Summary
		}) {
			t.Errorf("list=%v lacks id=%s", listing.Investigations, key)
		}
		report, err := store.Call(t.Context(), http.MethodGet, "/api/v1/investigations/"+key+"/markdown", nil, nil)
		if requireSuccess(t,
			err); !bytes.Contains(report.Body, []byte("## Cause 1: "+incident.Causes[0].Service+" (host)")) ||
			!bytes.Contains(report.Body, []byte("## What could not be seen")) {
			t.Errorf("report=%s lacks the cause or the gaps", report.Body)
		}
	})

	t.Run("a firing alert starts an investigation", func(t *testing.T) {
		payload := json.RawMessage(
			`{"version": "4", "alerts": [{"status": "firing", "labels": {"service": "` + incident.SymptomService + `"}},
			{"status": "firing", "labels": {"job": "shop/` + incident.SymptomService + `"}},
			{"status": "resolved", "labels": {"service": "other"}}]}`)
		var response struct{ Investigations []client.Investigation }
		_, err := store.Call(t.Context(), http.MethodPost, "/api/v1/alertmanager", payload, &response)
		if requireSuccess(t, err); len(response.Investigations) != 1 {
			t.Fatalf("investigation_count=%d, expected 1", len(response.Investigations))
		}
		requireCause(t, response.Investigations[0])
	})

	t.Run("an alert without a cause is stated as not evaluated", func(t *testing.T) {
		payload := json.RawMessage(`{"alerts": [{"labels": {"alertname": "ApprovalRateLow", "service": "other"}}]}`)
		response, err := store.Call(t.Context(), http.MethodPost, "/api/v1/alertmanager", payload, nil)
		if requireSuccess(t, err); !bytes.Contains(response.Body, []byte("ApprovalRateLow")) {
			t.Errorf("response=%s, expected a gap with the name of the alert", response.Body)
		}
	})

	t.Run("the overview counts every request", func(t *testing.T) {
		var overview investigate.Overview
		path := "/api/v1/services?step=2m&start=" + start.UTC().Format(time.RFC3339) + "&end=" +
			end.UTC().Format(time.RFC3339)
		_, err := store.Call(t.Context(), http.MethodGet, path, nil, &overview)
		requireSuccess(t, err)
		expected, err := store.CountRecords(t.Context(),
			client.QueryRequest{Signal: "traces", Filter: []client.Filter{{Field: "kind", Op: "=", Value: "server"}}})
		requireSuccess(t, err)
		var actual int64
		for _, service := range overview.Services {
			for _, count := range service.Requests {
				actual += count
			}
		}
		if len(overview.Services) != 4 || actual != expected {
			t.Errorf("service_count=%d request_count=%d, expected 4 and %d", len(overview.Services), actual, expected)
		}
	})
}

// After a restore, the commit token in an ID refers to the log of the earlier cluster.
func TestGetInvestigationWithTokenOfAnotherLog(t *testing.T) {
	_, store := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	investigation, err := store.Investigate(t.Context(), client.InvestigationRequest{})
	requireSuccess(t, err)
	_, err = store.GetInvestigation(t.Context(), investigation.ID)
	requireSuccess(t, err)
	key, _, _ := strings.Cut(investigation.ID, "-")
	suffix := "-" + model.FormatCommitToken(model.LogPosition{Index: 1 << 40})
	_, err = store.GetInvestigation(t.Context(), key+suffix)
	requireSuccess(t, err)
	_, err = store.GetInvestigation(t.Context(), key[:16]+strings.Repeat("0", 16)+suffix)
	if !client.HasStatus(err, http.StatusNotFound) {
		t.Errorf("GetInvestigation of a lost report returned error=%v, expected status 404", err)
	}
}
