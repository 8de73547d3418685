package ui_test

import (
	"testing"

	"github.com/epochstore/epochstore/internal/devcluster"
)

func TestOnsetIsDrawnOnlyInsideTheAxis(t *testing.T) {
	cluster, _ := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	b := startBrowser(t, cluster.Nodes[0].URL)
	b.open("services")
	b.expectText(".empty", "No matching service")
	// The onsets are before, inside and after the axis.
	b.waitUntil(`import(new URL("static/chart.js", location)).then(({createChart}) =>
		document.body.append(...[0.5e6, 1.5e6, 3e6].map((onset) => Object.assign(
			createChart({title: "", unit: "", start: 1e6, end: 2e6, series: [], onset}), {id: "onset-" + onset}))))`)
	b.expectCount("[id^=onset-]:has(.gridline)", 3)
	b.expectCount("#onset-1500000 .onset", 1)
	b.expectCount(".onset", 1)
}
