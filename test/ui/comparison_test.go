package ui_test

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
)

func TestASelectionOpensTheComparison(t *testing.T) {
	cluster, _ := startCluster(t, devcluster.Options{NodeCount: 3}, "")
	window := getPastWindow()
	release := sendIncident(t, client.Options{URLs: cluster.ListURLs()}, loadgen.ScenarioCanaryRelease, window)
	slowService := sendIncident(t, client.Options{URLs: cluster.ListURLs(), Tenant: "slow"}, loadgen.ScenarioCPUExhaustion, window)
	b := startBrowser(t, cluster.Nodes[0].URL)

	version := "resource.service.version = " + release.Attributes["service.version"]
	b.open(fmt.Sprintf("logs?service=%s&%s", release.Service, encodeWindow(window)))
	b.expectText("figcaption", "Error logs")
	b.dragOverRightHalf()
	b.expectText(".comparison td", version)
	b.followLink("a", "Clear the selection")
	b.followLink("a", "compare the errors")
	b.expectText(".comparison p", "with severity >= error")
	b.expectText(".comparison td", version)

	b.open(fmt.Sprintf("traces?tenant=slow&service=%s&%s", slowService.Service, encodeWindow(window)))
	b.expectText(".heatmap:has(.cell)", "Spans by duration")
	b.checkLayout("heatmap")
	b.dragOverUpperRight(".heatmap .chart")
	b.expectText(".comparison p", "with duration >= ")
	b.checkLayout("comparison")
	b.expectText(".comparison td", "kind = server")
	b.followLink(".comparison td a", "")
	b.expectText(".chip", "=")
}
