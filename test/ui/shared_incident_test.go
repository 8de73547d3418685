package ui_test

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
)

func TestPeopleShareAnIncidentPage(t *testing.T) {
	cluster, store := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	cause := sendIncident(t, client.Options{URLs: cluster.ListURLs()}, loadgen.ScenarioCanaryRelease, getPastWindow())
	requireSuccess(t, store.Compact(t.Context()))
	_, err := store.Call(t.Context(), http.MethodPost, "/api/v1/alertmanager", map[string]any{"alerts": []any{map[string]any{
		"labels": map[string]string{"alertname": "RequestsFailing"}, "annotations": map[string]string{"summary": markup},
	}}}, nil)
	requireSuccess(t, err)

	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("incidents")
	b.expectText("tr", cause.Service)
	b.checkLayout("incidents")
	b.followLink("td a", "1: RequestsFailing")
	b.expectText(".impact", "requests")
	b.submitForm("Update", map[string]string{"note": markup, "author": "on-call", "confirmed_cause": "The canary", "hold": "7d"})
	b.expectText(".event", "on-call: "+markup)
	b.expectText("p:has([data-value=confirmed])", "The canary")
	b.expectText("main", "is held until")
	b.expectCount("main img", 0)

	b.waitUntil(`document.querySelector("[name=note]").value = "A draft"`)
	_, err = store.UpdateIncident(t.Context(), 1, client.IncidentUpdate{Note: "Rolled back.", Author: "release team"})
	requireSuccess(t, err)
	b.clickElement("button", "Refresh")
	b.expectText(".event", "release team: Rolled back.")
	b.waitUntil(`document.querySelector("[name=note]").value === "A draft"`)
	b.checkLayout("incident")
	b.waitUntil(`(URL.createObjectURL = (blob) => { blob.text().then((text) => { window.exported = text; }); return "data:,"; },
		HTMLAnchorElement.prototype.click = function () { if (!this.download) HTMLElement.prototype.click.call(this); })`)
	b.clickElement("button", "Export Markdown")
	b.waitUntil(`window.exported?.includes("**Confirmed:** The canary")`)

	testNoteDraft(b)
	testEditDuringUpdate(b)
	testReloadDuringUpdate(b)
	b.followLink("a", "Charts and evidence")
	b.clickElement("summary", "Add to an incident")
	b.submitForm("Add the report", map[string]string{"id": "1"})
	b.expectText(".event", "on-call: Added a report")
	b.submitForm("Update", map[string]string{"status": "closed"})
	b.expectCount("[data-value=closed]", 1)
	b.open("incidents")
	b.submitForm("Open an incident", map[string]string{"title": "Refunds are slow"})
	b.expectText("h1", "Incident 2: Refunds are slow")
}

// testNoteDraft checks that a note of two lines survives another view, a reload and a request without a response.
func testNoteDraft(b *browser) {
	const field, note = `document.querySelector("[name=note]")`, `"First line\nSecond line"`
	b.waitUntil(`Object.assign(` + field + `, {value: ` + note + `}).dispatchEvent(new Event("input", {bubbles: true}))`)
	b.followLink("a", "Charts and evidence")
	b.waitUntil(`!history.back()`)
	b.waitUntil(field + `?.value === ` + note)
	b.open("incidents/1")
	b.waitUntil(field + `?.value === ` + note)

	// The first request is stored, but its response never arrives.
	b.waitUntil(`(window.sendFetch = fetch, window.fetch = (url, options) => options?.method !== "PATCH" ? sendFetch(url, options) :
		(window.fetch = sendFetch, sendFetch(url, options).then(() => new Promise(() => {}))))`)
	b.clickElement("button.primary", "Update")
	b.followLink(".form-status button", "Retry")
	b.expectText(".event", "Second line")
	b.waitUntil(`[...document.querySelectorAll(".event")].filter((event) => event.innerText.includes(` + note + `)).length === 1`)
	b.waitUntil(field + `.value === ""`)
}

func (b *browser) typeText(name, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf(`%s && Object.assign(%[1]s, {value: %q}).dispatchEvent(new Event("input", {bubbles: true}))`,
		formatLookup("[name="+name+"]", ""), text))
}

// testEditDuringUpdate checks that the form keeps only the edit, and not the note that was sent before it.
func testEditDuringUpdate(b *browser) {
	b.waitUntil(`(window.fetch = (url, options) => options?.method !== "PATCH" ? sendFetch(url, options) :
		(window.fetch = sendFetch, new Promise((resolve) => { window.sendUpdate = () => resolve(sendFetch(url, options)); })))`)
	b.typeText("note", "A slow note")
	b.clickElement("button.primary", "Update")
	b.typeText("confirmed_cause", "A later cause")
	b.waitUntil(`window.sendUpdate && !sendUpdate()`)
	b.expectText(".event", "A slow note")
	b.waitUntil(`document.querySelector("[name=note]").value === "" &&
		document.querySelector("[name=confirmed_cause]").value === "A later cause"`)
}

// submitWithoutResponse reloads the page during an update with note.
func submitWithoutResponse(b *browser, note string, isStored bool) {
	b.waitUntil(fmt.Sprintf(`(sendFetch => window.fetch = (url, options) => options?.method !== "PATCH" ? sendFetch(url, options) :
		Promise.resolve(%t && sendFetch(url, options)).then(() => new Promise(() => { window.isSent = true; })))(fetch)`, isStored))
	b.typeText("note", note)
	b.clickElement("button.primary", "Update")
	b.waitUntil("window.isSent")
	b.open("incidents/1")
}

// testReloadDuringUpdate checks that a note is stored once, whether or not the request before the reload has stored it.
func testReloadDuringUpdate(b *browser) {
	for _, isStored := range []bool{true, false} {
		note := fmt.Sprintf("A note with is_stored=%t.", isStored)
		submitWithoutResponse(b, note, isStored)
		b.typeText("confirmed_cause", "After "+strconv.FormatBool(isStored))
		b.followLink("button.primary", "Update")
		b.expectText(".event", "Confirmed the cause: After "+strconv.FormatBool(isStored))
		if count := strings.Count(b.getText(".card:has(.event)"), note); count != 1 {
			b.t.Errorf("the timeline has note=%q %d times, expected once", note, count)
		}
		b.waitUntil(`document.querySelector("[name=note]").value === ""`)
	}
	// A note that is typed again is a new one, also after an update without a response.
	submitWithoutResponse(b, "Still failing.", true)
	b.typeText("note", "")
	for range 2 {
		b.typeText("note", "Still failing.")
		b.followLink("button.primary", "Update")
	}
	b.expectText(".event", "Still failing.")
	if count := strings.Count(b.getText(".card:has(.event)"), "Still failing."); count != 3 {
		b.t.Errorf("the timeline has the repeated note %d times, expected 3", count)
	}
}
