// Package ui_test drives the web UI of a real cluster in Chromium.
package ui_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/waittest"
)

var screenshotDirectory = flag.String("screenshots", "", "directory that receives a PNG of each view")

const (
	markup      = `<img src=x onerror="document.title='injected'"><b>bold</b>`
	stepTimeout = 2 * time.Minute

	desktopWidth, phoneWidth, viewportHeight = 1360, 390, 900
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCluster skips the test if Chromium is missing.
func startCluster(t *testing.T, options devcluster.Options, config string) (*devcluster.Cluster, *client.Client) {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("chromium is not on PATH")
	}
	t.Parallel()
	return devclustertest.Start(t, options, config)
}

type browser struct {
	t       *testing.T
	ctx     context.Context
	baseURL string
}

func startBrowser(t *testing.T, baseURL string) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.WindowSize(desktopWidth, viewportHeight), chromedp.WSURLReadTimeout(stepTimeout),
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

// waitUntil does not use chromedp.Poll, which can address the execution context of the previous document.
func (b *browser) waitUntil(condition string) {
	b.t.Helper()
	waittest.WaitForSuccess(b.t, stepTimeout, func() error {
		if !runAction(b, chromedp.Evaluate[bool]("Boolean("+condition+")")) {
			return fmt.Errorf("condition=%s is false:\n%.3000s", condition, b.getText("body"))
		}
		return nil
	})
}

func (b *browser) getText(selector string) string {
	b.t.Helper()
	return runAction(b, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector)))
}

// formatLookup returns an expression for the first element that matches selector and contains text.
func formatLookup(selector, text string) string {
	const format = `[...document.querySelectorAll(%q)].find((element) => element.textContent.includes(%q))`
	return fmt.Sprintf(format, selector, text)
}

// expectText waits until the page has loaded and has an element that matches selector and contains text.
func (b *browser) expectText(selector, text string) {
	b.t.Helper()
	const isLoaded = `!document.querySelector(".loading") && `
	if strings.Contains(selector, ".error") {
		b.waitUntil(isLoaded + formatLookup(selector, text))
		return
	}
	b.waitUntil(isLoaded + "(" + formatLookup(selector, text) + ` || document.querySelector(".state.error"))`)
	if message := b.getText(".state.error"); message != "" {
		b.t.Fatalf("the view shows error=%q, expected text=%q", message, text)
	}
}

func (b *browser) expectCount(selector string, expectedCount int) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf(`document.querySelectorAll(%q).length === %d`, selector, expectedCount))
}

func (b *browser) clickElement(selector, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf(`[%s].some((element) => element && !element.click())`, formatLookup(selector, text)))
}

// followLink clicks an element and waits until the view has been replaced.
func (b *browser) followLink(selector, text string) {
	b.t.Helper()
	b.waitUntil(`window.previousView = document.querySelector("main > *")`)
	b.clickElement(selector, text)
	b.waitUntil(`!previousView.isConnected || document.querySelector("[aria-invalid=true]")`)
}

// submitForm sets the fields that values names, and clicks the button with buttonLabel.
func (b *browser) submitForm(buttonLabel string, values map[string]string) {
	b.t.Helper()
	for name, value := range values {
		field := formatLookup("[name="+name+"]", "")
		b.waitUntil(fmt.Sprintf(`%s && Object.assign(%[1]s, {value: %q})`, field, value))
	}
	b.followLink("button.primary", buttonLabel)
}

// checkLayout requires that the view fits the width of a phone, and saves a screenshot at each width.
func (b *browser) checkLayout(name string) {
	b.t.Helper()
	for _, width := range []int64{phoneWidth, desktopWidth} {
		b.run(chromedp.EmulateViewport(width, viewportHeight))
		b.waitUntil(fmt.Sprintf(`innerWidth === %d && document.documentElement.scrollWidth <= innerWidth`, width))
		if *screenshotDirectory != "" {
			path := filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, width))
			requireSuccess(b.t, os.WriteFile(path, runAction(b, chromedp.FullScreenshot(100)), 0o600))
		}
	}
}

// dragOverRightHalf selects the time from the middle of the first chart to its end.
func (b *browser) dragOverRightHalf() { b.dragOverUpperRight(".chart") }

// dragOverUpperRight selects the right half of the first 40 pixels of a chart.
func (b *browser) dragOverUpperRight(selector string) {
	script := fmt.Sprintf(`(chart => (chart.scrollIntoViewIfNeeded(), chart.getBoundingClientRect().toJSON()))(document.querySelector(%q))`,
		selector)
	box := runAction(b, chromedp.Evaluate[map[string]float64](script))
	middle, y := (box["left"]+box["right"])/2, box["top"]+40
	b.run(chromedp.MouseEvent(input.DispatchMouseEventTypeMousePressed, middle, box["top"]+5, chromedp.ButtonLeft),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, box["right"], y, chromedp.ButtonLeft),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMouseReleased, box["right"], y, chromedp.ButtonLeft))
}
