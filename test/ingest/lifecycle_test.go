package ingest

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestLifecycleFactsSurviveARestartAndReachQueries(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	stopTime := startTime.Add(-10 * time.Minute)
	sendLogs(t, cluster.Nodes[0], formatLogsAt(stopTime, "1", "a"), "X-Source-Id", "agent", "X-Watermark", fmt.Sprint(stopTime.UnixNano()))
	sendLogs(t, cluster.Nodes[0], formatLogsAt(stopTime, "1", "pod-1", "other"))
	waitForCoverage := func(expected string) {
		t.Helper()
		waittest.WaitForSuccess(t, time.Minute, func() error {
			result, err := connection.Query(t.Context(), client.QueryRequest{Signal: client.Logs, Start: stopTime, End: stopTime.Add(time.Minute)})
			if status, _ := result.GetCoverage(); err == nil && status != expected {
				return fmt.Errorf("the query has coverage=%s, expected %s", status, expected)
			}
			return err
		})
	}
	waitForOrigins(t, connection, "", 3)
	waitForCoverage("lagging")

	facts := []client.LifecycleFact{{Instance: "agent", State: client.StateEnded, Time: stopTime}}
	for len(facts) < 10_000 {
		facts = append(facts, client.LifecycleFact{Instance: fmt.Sprint("pod-", len(facts)), State: client.StateEnded})
	}
	for _, invalid := range []client.LifecycleFact{
		{State: client.StateEnded}, {Instance: "a", State: "gone"}, {Instance: "a", State: client.StateEnded, Time: time.Now().Add(time.Hour)},
	} {
		request := []client.LifecycleFact{{Instance: "other", State: client.StateEnded}, invalid}
		if _, err := connection.ReportLifecycle(t.Context(), request); !client.HasStatus(err, http.StatusBadRequest) {
			t.Errorf("fact=%+v gives error=%v, expected status 400", invalid, err)
		}
	}
	if result, err := connection.ReportLifecycle(t.Context(), facts); err != nil || result.FactCount != len(facts) {
		t.Fatalf("result=%+v error=%v, expected fact_count=%d", result, err, len(facts))
	}
	if page, err := connection.ListOrigins(t.Context(), client.OriginFilter{}); err != nil || page.Counts["ended"] != 2 || len(page.Origins) != 3 {
		t.Errorf("page=%+v error=%v, expected 2 ended origins of 3 at once", page, err)
	}
	compactAndRestart(t, cluster, connection)
	waitForOrigins(t, connection, "ended", 2)
	waitForCoverage("unaccounted")
}
