package ui_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
)

func TestPagesOfEqualTimesShowEachRecordOnceAfterTheirSnapshotEnds(t *testing.T) {
	const recordCount, pageSize, recordsPerSecond = 400, 100, 130
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	logs, start := plog.NewLogs(), time.Now().Add(-2*time.Minute).Truncate(time.Second)
	for index := range recordCount {
		offset := time.Duration(index/recordsPerSecond) * time.Second
		appendLog(logs, "checkout", "host-1", start.Add(offset), fmt.Sprint("payment ", index))
	}
	sendLogs(t, store, "gateway", logs, time.Time{})
	b, bodies := startBrowser(t, cluster.Nodes[0].URL), map[string]bool{}
	b.open("logs")
	for page := range recordCount / pageSize {
		if page > 0 { // Each page is read with the cursor of a snapshot that has ended.
			snapshot, err := store.CreateSnapshot(t.Context())
			requireSuccess(t, err)
			requireSuccess(t, store.ReleaseSnapshot(t.Context(), snapshot.ID))
			link := runAction(b, chromedp.Evaluate[string](formatLookup("a", "Next page")+".hash"))
			parameters, err := url.ParseQuery(link[len("#/logs?"):])
			requireSuccess(t, err)
			parameters.Set("snapshot", snapshot.ID)
			b.open("logs?" + parameters.Encode())
		}
		b.expectCount(".records tbody tr", pageSize)
		const script = `[...document.querySelectorAll(".records summary")].map((element) => element.textContent)`
		for _, body := range runAction(b, chromedp.Evaluate[[]string](script)) {
			bodies[body] = true
		}
	}
	if len(bodies) != recordCount {
		t.Errorf("the pages show distinct_count=%d records, expected %d", len(bodies), recordCount)
	}
}

func TestLongRangesShowTheNewestRecords(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	window, logs := getPastWindow(), plog.NewLogs()
	window.Start, window.End = window.End, window.End.Add(10*time.Minute) // The start of a step of any length.
	for offset := time.Duration(0); offset < 10*time.Minute; offset += 200 * time.Millisecond {
		appendLog(logs, "checkout", "host-1", window.Start.Add(offset), "declined").
			SetSeverityNumber(plog.SeverityNumberError)
	}
	sendLogs(t, store, "gateway", logs, time.Time{})
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(buildSums(window))
	requireSuccess(t, err)
	sendPayload(t, store, client.StreamKey{Source: "gateway", Signal: client.Metrics}, client.Payload{Body: body})
	b := startBrowser(t, cluster.Nodes[0].URL)
	expectLastPoint := func(text string) {
		b.waitUntil(`document.querySelector(".chart")?.dispatchEvent(new PointerEvent("pointermove", {clientX: 9999}))`)
		b.expectText(".tooltip", text)
	}
	longRange := encodeWindow(client.Window{Start: window.End.Add(-7 * 24 * time.Hour), End: window.End})

	b.open("services?" + longRange)
	b.expectText("figcaption", "Error logs5/s")
	b.open("logs?" + longRange)
	expectLastPoint("Logs: 5/s")
	b.open("metrics?service=checkout&name=orders&" + longRange)
	expectLastPoint("Rate of orders: 24/s")

	b.open("traces")
	b.submitForm("Search", map[string]string{"min_duration": "250"})
	b.expectText(".field:has([name=min_duration]) .field-error", "250ms")
}
