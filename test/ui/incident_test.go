package ui_test

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"go.opentelemetry.io/collector/pdata/plog"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
)

func TestServicesAreRankedAndPaged(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	b, window := startBrowser(t, cluster.Nodes[0].URL), getPastWindow()
	scenarios := []loadgen.Scenario{loadgen.ScenarioCPUExhaustion, loadgen.ScenarioMemoryLeak, loadgen.ScenarioCrash}
	for _, scenario := range scenarios {
		cause := sendIncident(t, client.Options{URLs: cluster.ListURLs(), Tenant: string(scenario)}, scenario, window)
		b.open(fmt.Sprintf("services?tenant=%s&%s", scenario, encodeWindow(window)))
		b.expectText(".unhealthy h2", cause.Service)
		b.expectCount(".healthy ~ .unhealthy, .healthy .harmed", 0)
		b.expectText(".healthy figcaption strong", "/s")
		if scenario == loadgen.ScenarioCrash {
			lastMinute := client.Window{Start: window.End.Add(-time.Minute), End: window.End}
			b.open(fmt.Sprintf("services?tenant=%s&%s", scenario, encodeWindow(lastMinute)))
			b.expectText(".unhealthy h2", cause.Service)
		}
		b.checkLayout("services-" + string(scenario))
	}

	logs := plog.NewLogs()
	for index := range 4000 {
		appendLog(logs, fmt.Sprintf("service-%04d", index), "host", time.Now().Add(-time.Minute), "started")
	}
	b.open("services")
	b.expectText(".empty", "No matching service")
	sendLogs(t, store, "gateway", logs, time.Time{})
	b.expectText("p", "0 unhealthy of 4000")
	b.expectCount(".service", 20)
	b.followLink("a", "Next page")
	b.expectText("h2", "service-0020")
	b.submitForm("Show", map[string]string{"search": "ICE-399"})
	b.expectCount(".service", 10)
}

func TestOnCallWorkflow(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	window := getPastWindow()
	cause := sendIncident(t, client.Options{URLs: cluster.ListURLs()}, loadgen.ScenarioCanaryRelease, window)
	logs, watermark := plog.NewLogs(), window.End.Add(-40*time.Second)
	appendLog(logs, cause.Service, markup, watermark.Add(-time.Second), markup)
	sendLogs(t, store, markup, logs, watermark)
	b, version := startBrowser(t, cluster.Nodes[0].URL), cause.Attributes["service.version"]
	headline := fmt.Sprintf("Version %s of %s", version, cause.Service)

	b.open("services?" + encodeWindow(window))
	b.expectText(".unhealthy h2", cause.Service)
	b.dragOverRightHalf()
	b.expectText(".cause h2", headline)

	b.followLink("nav a", "Services")
	start, end := window.End.Add(-4*time.Minute).Format(time.DateTime), window.End.Format(time.DateTime)
	b.submitForm("Show", map[string]string{"start": start, "end": end})
	b.followLink(".service a", "Investigate")
	b.expectText("p", "Current "+start+" – 12:00:00")

	b.followLink("nav a", "Investigations")
	b.expectText("td", headline)
	b.waitUntil(`Object.assign(document.querySelector(".picker"), {value: "2027-01-08T01:24"})
		.dispatchEvent(new Event("change")) && document.querySelector("[name=start]").value === "2027-01-08 01:24"`)
	for name, values := range map[string]map[string]string{
		"start":           {"start": "yesterday", "end": end, "baseline_offset": "", "service": ""},
		"baseline_offset": {"start": start, "end": end, "baseline_offset": "3x", "service": ""},
		"service":         {"start": start, "end": end, "baseline_offset": "3w", "service": "absent"},
	} {
		b.submitForm("Investigate", values)
		b.expectText(".field:has([name="+name+"]) .field-error", values[name])
	}
	b.checkLayout("investigations")
	b.submitForm("Investigate",
		map[string]string{"service": strings.ToUpper(cause.Service), "start": start, "baseline_offset": ""})
	b.expectText(".impact + .cause h2", headline)
	b.expectText(".cause .event", headline+" appears")
	b.expectText(".cause .detail", "")
	b.expectText(".cause svg:has(.uncovered)", "not covered")
	b.expectText("main:not(:has(img, b)) td", markup)
	b.checkLayout("report")
	reportView := runAction(b, chromedp.Evaluate[string](`location.hash.slice(2)`))

	b.expectText(".chain li:first-child:has([data-value=trigger]) p", headline+" appears")
	b.expectText(".chain li:has([data-value=mechanism]) p", headline)
	b.expectText(".chain li:last-child:has([data-value=impact]) p", cause.Service+" failed ")
	b.clickElement(".chain li:first-child summary", "Evidence")
	b.expectText(".chain .evidence", "by version, at the start of the rollout")
	b.checkLayout("chain")
	b.open("investigate")
	b.open(reportView)

	checkEvidence := func() {
		for _, signal := range []string{"traces", "logs", "metrics"} {
			b.clickElement(".evidence > summary .badge", signal)
		}
		b.expectCount(".evidence:has(path.cause-series)", 3)
		b.expectText(".evidence .legend .cause-series", version+" (cause)")
		b.checkLayout("evidence")
		b.followLink("a", "Example trace")
		b.expectText(".waterfall tr:has(.bar)", cause.Service)
		b.checkLayout("trace")
		b.open(reportView)
		b.followLink(".evidence a", "Explore")
		b.expectText("main:has(path.cause-series) .records td", cause.Service)
		b.checkLayout("spans")
	}
	checkEvidence()
	b.expectCount("#snapshot-notice[hidden]", 1)

	investigation, err := store.GetInvestigation(t.Context(), strings.TrimPrefix(reportView, "investigations/"))
	requireSuccess(t, err)
	requireSuccess(t, store.ReleaseSnapshot(t.Context(), investigation.Snapshot))
	b.open(reportView)
	b.expectText("body:has(.cause path) #snapshot-notice:not([hidden])", "current data")
	checkEvidence()
	b.expectCount("#snapshot-notice[hidden]", 0)

	b.followLink("nav a", "Traces")
	b.submitForm("Search", map[string]string{"start": start, "status": "error", "min_duration": "fast"})
	b.expectText(".field:has([name=min_duration]) .field-error", "fast")
	b.submitForm("Search", map[string]string{"min_duration": "1ms"})
	b.expectCount(".records .badge[data-value=error]", 100)
	b.followLink(".records a", "Trace")
	b.expectText(".waterfall:has(.bar.failed)", "")
	traceID := strings.TrimPrefix(b.getText("h1"), "Trace ")
	b.followLink("nav a", "Traces")
	b.submitForm("Open", map[string]string{"trace_id": "xyz"})
	b.expectText(".field-error", "xyz")
	b.submitForm("Open", map[string]string{"trace_id": " " + strings.ToUpper(traceID)})
	b.expectText(".waterfall:has(.bar.failed)", "")
}

func TestCauseAttributeValueIsComparedWithAllOthers(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	window := getPastWindow()
	sendIncident(t, client.Options{URLs: cluster.ListURLs()}, loadgen.ScenarioAttributeValue, window)
	requireSuccess(t, store.Compact(t.Context()))
	window.Start = window.End.Add(-4 * time.Minute)
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("investigate?" + encodeWindow(window))
	b.clickElement(".evidence > summary .badge", "traces")
	b.expectText(".evidence .legend", "(cause)all others")
	// The link of baseline evidence ends before that of the anomaly.
	b.waitUntil(`((getEnd) => getEnd("in the baseline") < getEnd("during the anomaly"))((text) => Date.parse(
		new URLSearchParams([...document.querySelectorAll(".evidence > summary")]
			.find((summary) => summary.textContent.includes(text)).querySelector("a").hash.split("?")[1]).get("end")))`)
}

// failureCounter counts the attempts of investigations that fail. Each can have stored a report before its retry does.
type failureCounter struct {
	t     *testing.T
	count atomic.Int64
}

func (c *failureCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if request.Method == http.MethodPost && (err != nil || response.StatusCode/100 != 2) {
		c.count.Add(1)
		var dump []byte
		if err == nil {
			dump, err = httputil.DumpResponse(response, true)
		}
		c.t.Logf("an attempt has error=%v response=%s", err, dump)
	}
	return response, err
}

func TestReportsArePagedAndSearched(t *testing.T) {
	cluster, _ := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	failures := &failureCounter{t: t}
	store, err := client.New(client.Options{URLs: cluster.ListURLs(), Transport: failures})
	requireSuccess(t, err)
	_, err = store.Investigate(t.Context(), client.InvestigationRequest{Service: "R&D-oldest"})
	requireSuccess(t, err)
	var group errgroup.Group
	group.SetLimit(10)
	for range 100 {
		group.Go(func() error {
			investigation, err := store.Investigate(t.Context(), client.InvestigationRequest{Service: "newer"})
			if err == nil {
				_, err = store.GetInvestigation(t.Context(), investigation.ID) // It waits for an epoch with the report.
			}
			return err
		})
	}
	requireSuccess(t, group.Wait())
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("investigations")
	for range 2 {
		b.expectCount("tbody tr", 50)
		b.followLink("a", "Next page")
	}
	b.expectText(fmt.Sprintf("tbody tr:last-child:nth-child(-n+%d) td", 1+failures.count.Load()), "R&D-oldest")
	b.submitForm("Search", map[string]string{"search": "OLDEST r&d"})
	b.expectText("tr:only-child td", "R&D-oldest")
	b.submitForm("Search", map[string]string{"search": "created_at"})
	b.expectText(".empty", "No report matches")
}
