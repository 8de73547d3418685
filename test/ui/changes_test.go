package ui_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
)

// hoverOverMarker moves the pointer to the first element that matches selector.
func (b *browser) hoverOverMarker(selector string) {
	b.t.Helper()
	b.waitUntil(`document.querySelector("` + selector + `") !== null`)
	box := runAction(b, chromedp.Evaluate[map[string]float64](`{ const marker = document.querySelector("`+selector+`");
		marker.scrollIntoView({block: "center"}); marker.getBoundingClientRect().toJSON() }`))
	b.run(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, (box["left"]+box["right"])/2, box["top"]+20))
}

func TestChartsMarkChanges(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	window := getPastWindow()
	cause := sendIncident(t, client.Options{URLs: cluster.ListURLs()}, loadgen.ScenarioBadHost, window)
	const summary = "<img src=x> drained"
	var tokens []string
	for _, request := range []client.ChangeRequest{
		{Kind: "flag", ID: "new_fees", Services: []string{cause.Service}, Time: window.End.Add(-time.Millisecond)},
		{
			Kind: "infrastructure", Summary: summary, Hosts: []string{fmt.Sprint(cause.Attributes["host.name"])},
			Time: window.End.Add(-4*time.Minute - 3*time.Second),
		},
	} {
		receipt, err := store.RecordChange(t.Context(), request)
		requireSuccess(t, err)
		tokens = append(tokens, receipt.CommitToken)
	}
	snapshot, err := store.CreateSnapshot(t.Context(), tokens...)
	requireSuccess(t, err)
	result, err := store.Investigate(t.Context(), client.InvestigationRequest{
		Snapshot: snapshot.ID, Current: client.Window{Start: window.End.Add(-5 * time.Minute), End: window.End},
	})
	requireSuccess(t, err)

	b := startBrowser(t, cluster.Nodes[0].URL)
	for _, view := range []string{"services?search=", "traces?service="} {
		b.open(view + cause.Service + "&" + encodeWindow(window))
		b.hoverOverMarker(".chart .change")
		b.expectText(".tooltip .change", "Flag change new_fees of "+cause.Service)
	}
	b.open("investigations/" + result.ID)
	b.expectText("main", "The likely trigger")
	b.checkLayout("report-trigger")
	b.hoverOverMarker(".chart .trigger")
	b.expectText(".tooltip .change", summary)
	b.expectCount("main img", 0)
}
