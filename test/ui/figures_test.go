package ui_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
)

// sendErrorLogs sends a log line for each second of window from one host of checkout. Those from failureTime are errors.
func sendErrorLogs(t *testing.T, store *client.Client, host string, window client.Window, failureTime time.Time) {
	logs := plog.NewLogs()
	for timestamp := window.Start; timestamp.Before(window.End); timestamp = timestamp.Add(time.Second) {
		if record := appendLog(logs, "checkout", host, timestamp, "payment"); !timestamp.Before(failureTime) {
			record.SetSeverityNumber(plog.SeverityNumberError)
		}
	}
	sendLogs(t, store, host, logs, window.End)
}

func TestServiceFiguresAreOfTheirRange(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	b := startBrowser(t, cluster.Nodes[0].URL)
	end := time.Now().Truncate(10 * time.Second)
	start, stop, failureTime := end.Add(-30*time.Minute), end.Add(-6*time.Minute), end.Add(-4*time.Minute)
	sendErrorLogs(t, store, "stopped", client.Window{Start: start, End: stop}, end)
	for _, host := range []string{"first", "second"} {
		sendErrorLogs(t, store, host, client.Window{Start: start, End: end}, failureTime)
	}
	recordChanges(t, store, client.ChangeRequest{Kind: "flag", ID: "any_service", Time: end.Add(-2 * time.Minute)})
	getFigure := func(title string) string { return formatLookup("figcaption", title) + `?.lastChild.textContent` }

	t.Run("beside a stopped host", func(t *testing.T) {
		b.t = t
		b.open("services?" + encodeWindow(client.Window{Start: start, End: end}))
		b.waitUntil(getFigure("Error logs") + ` === "2/s (partial)" && ` + getFigure("Logs") + ` === "3/s"`)
		b.open("services?" + encodeWindow(client.Window{Start: failureTime, End: end}))
		b.waitUntil(getFigure("Logs") + ` === "2/s (partial)"`)
		b.open("services?" + encodeWindow(client.Window{Start: start, End: stop}))
		b.waitUntil(getFigure("Error logs") + ` === "0/s"`)
	})
	t.Run("with a change of any service", func(t *testing.T) {
		b.t = t
		b.open("services?" + encodeWindow(client.Window{Start: start, End: end}))
		b.expectText("p", " unhealthy of 1.")
		b.hoverOverMarker(".chart .change")
		b.expectText(".tooltip .change", "any_service")
	})
	t.Run("in the future", func(t *testing.T) {
		b.t = t
		b.open("services?" + encodeWindow(client.Window{Start: end.Add(time.Hour), End: end.Add(2 * time.Hour)}))
		b.expectText(".empty", "No matching service")
	})
	t.Run("with only an end", func(t *testing.T) {
		b.t = t
		b.open("services")
		b.submitForm("Show", map[string]string{"end": "20m"})
		b.waitUntil(`location.hash.includes("end=20m") && ` + getFigure("Logs") + ` === "3/s"`)
	})
	t.Run("of a day", func(t *testing.T) {
		b.t = t
		b.open("services?start=-24h")
		b.waitUntil(`/^\d\d-\d\d \d\d:\d\d$/.test(document.querySelector(".chart text[text-anchor=middle]")?.textContent)`)
	})
}

// recordChanges returns when an epoch includes the changes.
func recordChanges(t *testing.T, store *client.Client, requests ...client.ChangeRequest) {
	for _, request := range requests {
		receipt, err := store.RecordChange(t.Context(), request)
		requireSuccess(t, err)
		snapshot, err := store.CreateSnapshot(t.Context(), receipt.CommitToken)
		requireSuccess(t, err)
		requireSuccess(t, store.ReleaseSnapshot(t.Context(), snapshot.ID))
	}
}

func TestTimelineHasTheChangesOfItsIncident(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	start := time.Now().Add(-10 * time.Minute)
	_, err := store.Call(t.Context(), http.MethodPost, "/api/v1/alertmanager", map[string]any{"alerts": []any{map[string]any{
		"labels": map[string]string{"alertname": "RequestsFailing", "service": "checkout"}, "startsAt": start,
	}}}, nil)
	requireSuccess(t, err)
	recordChanges(t, store,
		client.ChangeRequest{Kind: "flag", ID: "earlier_flag", Services: []string{"checkout"}, Time: start.Add(-time.Hour)},
		client.ChangeRequest{Kind: "flag", ID: "other_flag", Services: []string{"ledger"}, Time: start.Add(time.Minute)},
		client.ChangeRequest{Kind: "flag", ID: "own_flag", Services: []string{"checkout"}, Time: start.Add(2 * time.Minute)})
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("incidents")
	b.followLink("td a", "1: RequestsFailing")
	b.expectText(".event", "own_flag")
	if text := b.getText(".card:has(.event)"); strings.Contains(text, "earlier_flag") || strings.Contains(text, "other_flag") {
		t.Errorf("timeline=%q has a change of another time or service", text)
	}
}

func TestExplorerHandlesInputVariants(t *testing.T) {
	const traceID, digest = "4bf92f3577b34da6a3ce929d0e0e4736", "9e107d9d372bb6826bd81d3542a419d6"
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	logs, window := plog.NewLogs(), getPastWindow()
	for index := range 3 {
		appendLog(logs, "checkout", "busy", window.Start.Add(time.Duration(index+1)*time.Minute), "card was declined").
			SetTraceID(pcommon.TraceID([]byte("\x4b\xf9\x2f\x35\x77\xb3\x4d\xa6\xa3\xce\x92\x9d\x0e\x0e\x47\x36")))
	}
	appendLog(logs, "checkout", "failing", window.Start.Add(time.Minute), "declined was the file "+digest).
		SetSeverityNumber(plog.SeverityNumberError)
	for index := range 9 {
		appendLog(logs, "checkout", "busy", window.Start.Add(time.Minute+time.Duration(index)), "accepted")
	}
	sendLogs(t, store, "gateway", logs, window.End)
	b := startBrowser(t, cluster.Nodes[0].URL)

	for search, expectedCount := range map[string]int{
		traceID: 3, digest: 1, `“was declined”`: 3, `"was declined`: 4, `declined"`: 4, `"was declined"`: 3,
	} {
		t.Run("search="+search, func(t *testing.T) {
			b.t = t
			b.open("logs?" + encodeWindow(window))
			b.submitForm("Search", map[string]string{"search": search})
			b.expectCount(".records tbody tr", expectedCount)
		})
	}
	t.Run("colours", func(t *testing.T) {
		b.t = t
		b.open("logs?group=host&" + encodeWindow(window))
		b.expectCount(".legend", 2)
		b.waitUntil(`new Set([...document.querySelectorAll(".legend span")].map((span) => span.className + span.textContent)).size === 2`)
	})
	t.Run("selection of a whole chart", func(t *testing.T) {
		b.t = t
		b.open("logs?" + encodeWindow(window))
		b.expectText("figcaption", "Error logs")
		box := runAction(b, chromedp.Evaluate[map[string]float64](`document.querySelector(".chart").getBoundingClientRect().toJSON()`))
		b.run(chromedp.MouseEvent(input.DispatchMouseEventTypeMousePressed, box["left"]+2, box["top"]+20, chromedp.ButtonLeft),
			chromedp.MouseEvent(input.DispatchMouseEventTypeMouseReleased, box["right"]-1, box["top"]+20, chromedp.ButtonLeft))
		b.expectText(".comparison p", "13 records")
	})
	t.Run("evidence without records", func(t *testing.T) {
		b.t = t
		query := fmt.Sprintf(`{signal: "traces", start: %q, end: %q, aggregates: [{op: "count"}]}`,
			window.Start.Format(time.RFC3339), window.End.Format(time.RFC3339))
		b.open("alerts")
		b.waitUntil(`import(new URL("static/evidence.js", location)).then(({createEvidence}) => { const query = ` + query + `;
			document.body.append(Object.assign(createEvidence({baseline: query, current: query}, {},
				{signal: "traces", summary: "0 spans in the baseline.", query, rows: []}), {open: true})) })`)
		b.expectText(".evidence .empty", "No record matches")
	})
}
