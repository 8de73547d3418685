// Package ui_test drives the web UI of a real cluster in Chromium.
package ui_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

var screenshotDirectory = flag.String("screenshots", "", "directory that receives a PNG of each view")

const (
	markup      = `<img src=x onerror="document.title='injected'"><b>bold</b>`
	stepTimeout = time.Minute
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type browser struct {
	t       *testing.T
	ctx     context.Context
	baseURL string
}

func startBrowser(t *testing.T, baseURL string) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1360, 900), chromedp.WSURLReadTimeout(stepTimeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	ctx, stopProcess := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	requireSuccess(t, chromedp.Do(ctx))
	return &browser{t: t, ctx: ctx, baseURL: baseURL}
}

func runAction[Result any](b *browser, action chromedp.Action[Result]) Result {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, stepTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("location.hash + '\\n' + document.body.innerText"))
		b.t.Fatalf("%v\n%s", err, text)
	}
	return result
}

func (b *browser) run(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	for _, step := range steps {
		runAction(b, step)
	}
}

func (b *browser) open(view string) {
	b.t.Helper()
	b.run(chromedp.Navigate("about:blank"), chromedp.Navigate(b.baseURL+"/#/"+view))
}

// expectView waits until the page has loaded and has an element that matches selector and contains text.
func (b *browser) expectView(screenshotName, selector, text string) {
	b.t.Helper()
	condition := fmt.Sprintf(`!document.querySelector(".loading") &&
		[...document.querySelectorAll(%q)].some((element) => element.textContent.includes(%q))`, selector, text)
	// chromedp.Poll is not used, because it can address the execution context of the previous document.
	for deadline := time.Now().Add(stepTimeout); !runAction(b, chromedp.Evaluate[bool](condition)); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("no element with selector=%q has text=%q:\n%s", selector, text, runAction(b, chromedp.Evaluate[string]("document.body.innerText")))
		}
	}
	if !strings.Contains(selector, ".error") {
		if message := runAction(b, chromedp.Evaluate[string](`document.querySelector(".state.error")?.textContent ?? ""`)); message != "" {
			b.t.Fatalf("the view shows error=%q", message)
		}
	}
	if *screenshotDirectory != "" {
		image := runAction(b, chromedp.FullScreenshot(100))
		requireSuccess(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, screenshotName+".png"), image, 0o600))
	}
}

func (b *browser) click(xpath string) {
	b.t.Helper()
	b.run(chromedp.Click(xpath))
}

// dragOverRightHalf selects the time from the middle of the first chart to its end.
func (b *browser) dragOverRightHalf() {
	box := runAction(b, chromedp.Evaluate[map[string]float64](`document.querySelector(".chart").getBoundingClientRect().toJSON()`))
	middle, y := (box["left"]+box["right"])/2, box["top"]+40
	b.run(chromedp.MouseEvent(input.DispatchMouseEventTypeMousePressed, middle, y, chromedp.ButtonLeft),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, box["right"], y, chromedp.ButtonLeft),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMouseReleased, box["right"], y, chromedp.ButtonLeft))
}

// sendIncident sends times, with a bad release in its second half, and a source of the faulty service whose logs lag.
func sendIncident(t *testing.T, options client.Options, store *client.Client, times model.TimeRange) *loadgen.Incident {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 1, ServiceCount: 6, HostCount: 36, SeriesPerHost: 60, LogsPerSecond: 300})
	requireSuccess(t, err)
	incident, err := fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: loadgen.ScenarioCanaryRelease, Seed: 1, Onset: model.Time(times.End - int64(3*time.Minute)), AffectsAllSignals: true,
	})
	requireSuccess(t, err)
	runner, err := loadgen.NewRunner(fleet, loadgen.RunOptions{
		Client: options, GenerateOptions: loadgen.GenerateOptions{Times: times, Incidents: []*loadgen.Incident{incident}, CloseStreams: true},
	})
	requireSuccess(t, err)
	requireSuccess(t, runner.Run(t.Context()))

	watermark := time.Unix(0, times.End).Add(-40 * time.Second)
	logs := plog.NewLogs()
	resource := logs.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", incident.Causes[0].Service)
	record := resource.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	record.SetTimestamp(pcommon.NewTimestampFromTime(watermark.Add(-time.Second)))
	record.Body().SetStr(markup)
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	requireSuccess(t, err)
	_, err = store.SendBatch(t.Context(), client.Batch{
		StreamKey: client.StreamKey{Source: markup, Signal: client.Logs}, Sequence: 1, Payload: client.Payload{Body: body, Watermark: watermark},
	})
	requireSuccess(t, err)
	requireSuccess(t, store.Compact(t.Context()))
	return incident
}

func TestOnCallWorkflow(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("chromium is not on PATH")
	}
	keysFile := filepath.Join(t.TempDir(), "keys.yaml")
	key, err := auth.CreateKey(keysFile, "", "payments", []auth.Scope{auth.ScopeIngest, auth.ScopeRead, auth.ScopeAdmin})
	requireSuccess(t, err)
	cluster, store := devclustertest.Start(t, devcluster.Options{NodeCount: 3, APIKey: key}, fmt.Sprintf("{security: {keys_file: %q}, tiers: {retention: 400000h}}", keysFile))
	end := time.Date(2026, time.March, 2, 12, 0, 0, 0, time.UTC)
	times := model.TimeRange{Start: end.Add(-10 * time.Minute).UnixNano(), End: end.UnixNano()}
	incident := sendIncident(t, client.Options{URLs: cluster.ListURLs(), APIKey: key}, store, times)
	b := startBrowser(t, cluster.Nodes[0].URL)

	b.open("investigations")
	b.expectView("unauthenticated", ".state.error", "API key")
	b.click(`//a[text()="Enter an API key"]`)
	b.run(chromedp.SendKeys(chromedp.CSS("input[type=password]"), key+"\n"))
	b.expectView("empty", ".state.empty", "No investigation")

	window := url.Values{"start": {model.Time(times.Start).String()}, "end": {model.Time(times.End).String()}}
	b.open("services?" + window.Encode())
	b.expectView("services", ".service h2", incident.Causes[0].Service)
	b.dragOverRightHalf()
	b.expectView("report", ".cause .toolbar", "1. "+incident.Causes[0].Service+"releaseservice.version=")
	b.expectView("report", ".cause svg:has(.uncovered)", "not covered")
	b.expectView("report", "td", markup)
	reportView := runAction(b, chromedp.Evaluate[string](`location.hash.slice(2)`))

	b.click(`//summary[contains(., "failed spans")]/a`)
	b.expectView("spans", ".badge", "error")
	b.click(`//a[text()="Trace"]`)
	b.expectView("trace", ".waterfall tr:has(.bar.failed)", incident.Causes[0].Service)
	b.open(reportView)
	b.click(`//summary[span[text()="metrics"]]/a`)
	b.click(`//a[text()="Chart"]`)
	b.expectView("metric", "main:has(figure path) h1", "Metrics")

	query, err := json.Marshal(map[string]any{
		"signal": "logs", "start": window.Get("start"), "end": window.Get("end"), "filter": []client.Filter{{Field: "source", Op: "=", Value: markup}},
	})
	requireSuccess(t, err)
	b.open("query?" + url.Values{"query": {string(query)}}.Encode())
	b.expectView("logs", "main:not(:has(img, b)) code", markup)
	b.open("coverage?signal=logs")
	b.expectView("coverage", "main:not(:has(img, b)) td", markup)
	b.open("cluster")
	b.expectView("cluster", ".tiles", "Pinned snapshots1")
	b.open("services?start=yesterday")
	b.expectView("error", ".state.error", "yesterday")

	investigation, err := store.GetInvestigation(t.Context(), strings.TrimPrefix(reportView, "investigations/"))
	requireSuccess(t, err)
	requireSuccess(t, store.ReleaseSnapshot(t.Context(), investigation.Snapshot))
	b.open(reportView)
	b.expectView("expired", ".cause .state.expired", "expired")
	b.expectView("expired", ".evidence td", incident.Causes[0].Service)
}
