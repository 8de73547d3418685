package ui_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/devcluster"
)

func TestCoveragePagesShowOnePinnedSnapshot(t *testing.T) {
	const hostCount = 150
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	sendLogs := func(spacing time.Duration) {
		logs, start := plog.NewLogs(), time.Now().Add(-time.Second)
		for index := range hostCount {
			appendLog(logs, "checkout", fmt.Sprintf("host-%03d", index), start.Add(time.Duration(index)*spacing), "heartbeat")
		}
		batch := buildLogBatch(logs)
		batch.Session = fmt.Sprint(int64(spacing))
		sendPayload(t, store, batch.StreamKey, batch.Payload)
	}
	sendLogs(time.Microsecond)
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("coverage")
	b.expectCount("tbody tr", 100)
	text := b.getText("tbody")
	b.expectCount(".live", 0)
	sendLogs(-time.Microsecond) // Reverses the order in new epochs.
	b.followLink(".pager a", "Next page")
	b.expectCount("tbody tr", hostCount-100)
	hosts := map[string]bool{}
	for _, host := range regexp.MustCompile(`host-\d+`).FindAllString(text+b.getText("tbody"), -1) {
		hosts[host] = true
	}
	if len(hosts) != hostCount {
		t.Errorf("the pages have host_count=%d, expected %d", len(hosts), hostCount)
	}
	if snapshots, err := store.ListSnapshots(t.Context(), "", 10); err != nil || len(snapshots.Snapshots) != 1 {
		t.Errorf("snapshots=%v error=%v, expected the pin that keeps the pages", snapshots, err)
	}
}

func TestHealthyServiceHasNoAnomalyInTheLast5Minutes(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("investigations")
	logs, now := plog.NewLogs(), time.Now()
	for age := time.Duration(0); age < 30*time.Minute; age += 10 * time.Second {
		appendLog(logs, "checkout", "host", now.Add(-age), "heartbeat")
	}
	batch := buildLogBatch(logs)
	sendPayload(t, store, batch.StreamKey, batch.Payload)
	b.open("investigate?service=checkout&start=-5m")
	b.expectText("main", "No degradation in the 1 services in scope through")
}
