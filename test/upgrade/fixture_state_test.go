package upgrade_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

// This file adds the state that is new in release 0.5.0 to a fixture.

func writeConfiguration(t *testing.T, cluster *devcluster.Cluster, content string) {
	arguments := cluster.Nodes[0].Argv
	requireSuccess(t, os.WriteFile(arguments[slices.Index(arguments, "--config")+1], []byte(content), 0o600))
}

func restartWithConfiguration(t *testing.T, cluster *devcluster.Cluster, content string) {
	writeConfiguration(t, cluster, content)
	for _, node := range cluster.Nodes {
		node.Stop(time.Minute)
		requireSuccess(t, node.Start())
		requireSuccess(t, cluster.WaitUntilReady(t.Context()))
	}
}

// expireOldLogs stores all signals in 1990, and lets the logs expire. It returns a read that states the expiry.
func expireOldLogs(t *testing.T, cluster *devcluster.Cluster, store *client.Client) read {
	new(expectations).sendRange(t, store, 1990, "expired")
	requireSuccess(t, store.Compact(t.Context()))
	period := time.Since(time.Date(1995, time.January, 1, 0, 0, 0, 0, time.UTC)).Truncate(time.Hour)
	restartWithConfiguration(t, cluster, strings.Replace(configuration, "logs: 800000h}", fmt.Sprintf("logs: %s}, retention_grace: 1s", period), 1))
	waittest.WaitForSuccess(t, time.Minute, func() error {
		usage, err := store.GetUsage(t.Context(), nil, 0)
		if err == nil && (usage.Signals[model.Logs].Bytes > 0 || usage.Signals[model.Traces].Bytes == 0) {
			return fmt.Errorf("usage has signals=%+v, expected no logs", usage.Signals)
		}
		return err
	})
	restartWithConfiguration(t, cluster, configuration)
	parameters := url.Values{"query": {`{service_name=~".+"}`}, "start": {"1990-03-02T00:00:00Z"}, "end": {"1990-03-03T00:00:00Z"}}
	return read{Method: http.MethodGet, Path: "/loki/api/v1/query_range?" + parameters.Encode()}
}

// eraseValue stores a change with a secret, and completes its erasure. It returns a read of the erasure.
func eraseValue(t *testing.T, store *client.Client) read {
	const secret = "hunter2-secret"
	_, err := store.RecordChange(t.Context(), client.ChangeRequest{
		Kind: "configuration", Summary: "password " + secret, Time: time.Date(2026, time.March, 2, 0, 0, 1, 1, time.UTC),
	})
	requireSuccess(t, err)
	erasure, err := store.StartErasure(t.Context(), client.ErasureRequest{
		ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Value: secret}},
	})
	requireSuccess(t, err)
	waittest.WaitForSuccess(t, 20*time.Minute, func() (err error) {
		if erasure, err = store.GetErasure(t.Context(), erasure.ID); err == nil && erasure.State != "complete" {
			return fmt.Errorf("erasure=%+v is not complete", erasure)
		}
		return err
	})
	return read{Method: http.MethodGet, Path: "/api/v1/admin/erasures/" + erasure.ID}
}

// storeSettingsAndIncident returns reads of a redaction rule, a rule file, an incident and their audit records.
func storeSettingsAndIncident(t *testing.T, store *client.Client, investigationID string) (reads []read) {
	start := time.Now()
	for _, fields := range [][3]string{
		{http.MethodPut, "/api/v1/admin/tenants/default/redaction", `{"rules": [{"attribute": "user.password"}]}`},
		{http.MethodPut, "/api/v1/rule-files/fixture", `{"groups": [{"name": "a", "rules": [{"alert": "Never", "expr": "vector(0) > 1"}]}]}`},
		{http.MethodPost, "/api/v1/lifecycle", `{"facts": [{"instance": "pod-1", "state": "ended"}]}`},
		{http.MethodPost, "/api/v1/incidents", fmt.Sprintf(`{"title": "fixture", "note": "a note", "report": %q}`, investigationID)},
	} {
		_, err := read{Method: fields[0], Path: fields[1], Request: json.RawMessage(fields[2])}.send(t, store)
		requireSuccess(t, err)
	}
	auditPath := "/api/v1/admin/audit?" + url.Values{"start": {start.Format(time.RFC3339Nano)}, "end": {time.Now().Format(time.RFC3339Nano)}}.Encode()
	for _, path := range []string{"/api/v1/admin/tenants/default/redaction", "/api/v1/rule-files/fixture", "/api/v1/incidents/1", auditPath} {
		reads = append(reads, read{Method: http.MethodGet, Path: path})
	}
	waittest.WaitForSuccess(t, time.Minute, func() error {
		records, err := reads[len(reads)-1].send(t, store)
		for _, route := range []string{"/redaction", "/rule-files", "/incidents"} {
			if err == nil && !strings.Contains(string(records), route) {
				return fmt.Errorf("the audit has no record of route=%s: %s", route, records)
			}
		}
		return err
	})
	return reads
}
