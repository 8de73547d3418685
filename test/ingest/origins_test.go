package ingest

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

// formatLogsAt is formatLogs for another record time.
func formatLogsAt(recordTime time.Time, body string, hosts ...string) string {
	return strings.ReplaceAll(formatLogs(body, hosts...),
		fmt.Sprint(startTime.UnixNano()), fmt.Sprint(recordTime.UnixNano()))
}

func TestOriginListingsNameTheirSnapshot(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	advanceOrigins := func(recordTime time.Time) {
		sendLogs(t, cluster.Nodes[0], formatLogsAt(recordTime, "1", "a", "b"))
		waittest.WaitUntil(t, time.Minute, "the newest epoch has the batch", func() bool {
			page, err := connection.ListOrigins(t.Context(), client.OriginFilter{})
			return err == nil && len(page.Origins) == 2 && page.Origins[0].Watermark.Equal(recordTime)
		})
	}
	advanceOrigins(startTime)
	first, err := connection.ListOrigins(t.Context(), client.OriginFilter{Limit: 1})
	if err != nil {
		t.Fatal(err)
	}
	advanceOrigins(startTime.Add(time.Second))
	second, err := connection.ListOrigins(t.Context(), client.OriginFilter{Limit: 1, Cursor: first.NextCursor})
	if err != nil || len(second.Origins) != 1 || second.Origins[0].Instance != "b" || second.NextCursor != "" {
		t.Errorf("the second page is %+v with error=%v, expected only instance b", second, err)
	}
	// The function that sets this header also states the delay of a held epoch.
	for _, path := range []string{"/api/v1/origins", "/api/v1/services", "/api/v1/services/names"} {
		response, err := connection.Call(t.Context(), http.MethodGet, path, nil, nil)
		if err != nil || response.Header.Get("X-Snapshot-Id") == "" {
			t.Errorf("path=%s has header=%v and error=%v, expected X-Snapshot-Id", path, response.Header, err)
		}
	}
}

func TestRefusalsStopTheCoverageOfAnIdleOrigin(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3},
		"tenants: {default: {ingest_bytes_per_second: 1000}}")
	for _, age := range []time.Duration{13 * time.Minute, 3 * time.Minute} {
		sendLogs(t, cluster.Nodes[0], formatLogsAt(time.Now().Add(-age), "1", "a"))
	}
	var previous client.Origin
	waittest.WaitUntil(t, 2*time.Minute, "an origin is covered as far as in an earlier epoch", func() bool {
		// The records precede the origin's last one, so that those that are admitted do not advance it.
		sendLogs(t, cluster.Nodes[1], formatLogsAt(startTime.Add(-10*time.Minute), strings.Repeat("x", 5000), "a"))
		page, err := connection.ListOrigins(t.Context(), client.OriginFilter{})
		if err != nil || len(page.Origins) == 0 {
			return false
		}
		origin := page.Origins[0]
		isStopped := previous.CoveredThrough != nil && origin.CoveredThrough.Equal(*previous.CoveredThrough) &&
			origin.DelaySeconds > previous.DelaySeconds && origin.CoveredThrough.After(origin.Watermark)
		previous = origin
		return isStopped
	})
}
