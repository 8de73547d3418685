package ui_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/waittest"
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

	secondText := b.getText("tbody")
	b.followLink(".pager a", "First page")
	b.waitUntil(fmt.Sprintf(`document.querySelector("tbody")?.innerText === %q`, text))
	for _, expectedText := range []string{secondText, text} {
		b.waitUntil(`!history.back()`)
		b.waitUntil(fmt.Sprintf(`document.querySelector("tbody")?.innerText === %q`, expectedText))
	}
	b.run(chromedp.Navigate("about:blank"))
	waittest.WaitForSuccess(t, stepTimeout, func() error {
		if snapshots, err := store.ListSnapshots(t.Context(), "", 10); err != nil || len(snapshots.Snapshots) > 0 {
			return fmt.Errorf("snapshots=%v error=%w, expected no pin without the page", snapshots, err)
		}
		return nil
	})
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
