package compat

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestPointsRefusedByTheSeriesLimitStayRefusedAfterRestart(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3},
		"tenants: {default: {max_series: 2}}")
	// Each letter of names is a series.
	sendPoints := func(names, expectedResponse string) {
		var metrics []string
		for _, name := range names {
			metrics = append(metrics, fmt.Sprintf(
				`{"name":"%c","gauge":{"dataPoints":[{"timeUnixNano":%d,"asInt":1}]}}`, name, time.Now().UnixNano()))
		}
		request := `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[` + strings.Join(metrics, ",") + `]}]}]}`
		var response []byte
		waittest.WaitForSuccess(t, waitTimeout, func() (err error) {
			response, err = callHTTP(t, http.MethodPost, cluster.Nodes[0].URL+"/v1/metrics", []byte(request),
				"Content-Type", "application/json", "X-Source-Id", "host")
			return err
		})
		if !strings.Contains(string(response), expectedResponse) {
			t.Errorf("response to %q = %s, expected %q", names, response, expectedResponse)
		}
	}
	sendPoints("a", "{}")
	sendPoints("bcad", `active_series=2 with max_series=2","rejectedDataPoints":"2"`)
	sendPoints("c", `"rejectedDataPoints":"1"`)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, node := range cluster.Nodes {
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
	}
	if err := connection.Compact(t.Context()); err != nil {
		t.Fatal(err)
	}
	snapshot := mustSucceed(connection.CreateSnapshot(t.Context()))
	count := mustSucceed(
		connection.CountRecords(t.Context(), client.QueryRequest{Snapshot: snapshot.ID, Signal: "metrics"}))
	if count != 3 {
		t.Errorf("the replayed log has %d points, expected 3", count)
	}
}
