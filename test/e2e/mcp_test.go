package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// sendBadRelease sends the last 12 minutes of a small fleet.
func sendBadRelease(t *testing.T, urls []string) loadgen.Cause {
	fleet, err := loadgen.NewFleet(loadgen.Config{
		Seed: 1, ServiceCount: 6, HostCount: 36, SeriesPerHost: 20, SpansPerSecond: 200, LogsPerSecond: 100,
	})
	requireNoError(t, err)
	end := time.Now().Truncate(time.Minute)
	incident, err := fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: loadgen.ScenarioCanaryRelease, Seed: 1, Onset: model.Time(end.Add(-4 * time.Minute).UnixNano()), AffectsAllSignals: true,
	})
	requireNoError(t, err)
	runner, err := loadgen.NewRunner(fleet, loadgen.RunOptions{Client: client.Options{URLs: urls}, GenerateOptions: loadgen.GenerateOptions{
		Times:     model.TimeRange{Start: end.Add(-12 * time.Minute).UnixNano(), End: end.UnixNano()},
		Incidents: []*loadgen.Incident{incident}, CloseStreams: true,
	}})
	requireNoError(t, err)
	requireNoError(t, runner.Run(t.Context()))
	return incident.Causes[0]
}

func TestMCPClientFollowsAnIncident(t *testing.T) {
	t.Parallel()
	cluster, store := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	url := cluster.Nodes[0].URL
	cause := sendBadRelease(t, []string{url})
	version := cause.Attributes["service.version"]
	receipt, err := store.RecordChange(t.Context(), client.ChangeRequest{Kind: "flag", ID: "dark-mode", Time: time.Now().Add(-40 * time.Minute)})
	requireNoError(t, err)
	_, err = store.CreateSnapshot(t.Context(), receipt.CommitToken)
	requireNoError(t, err)
	for name, transport := range map[string]mcp.Transport{
		"http":  &mcp.StreamableClientTransport{Endpoint: url + "/mcp"},
		"stdio": &mcp.CommandTransport{Command: exec.Command(devclustertest.GetExecutable(), "mcp", "--url", url)},
	} {
		session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, nil)
		requireNoError(t, err)
		defer session.Close()
		// callTool returns the first group of expectedPattern, which the answer must match.
		callTool := func(tool, arguments, expectedPattern string) string {
			t.Helper()
			result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: json.RawMessage("{" + arguments + "}")})
			requireNoError(t, err)
			answer := result.Content[0].(*mcp.TextContent).Text
			if result.IsError {
				answer = "error: " + answer
			}
			groups := regexp.MustCompile(expectedPattern + "()").FindStringSubmatch(answer)
			if groups == nil || len(answer) > 12_100 || result.IsError != strings.HasPrefix(expectedPattern, "^error") {
				t.Fatalf("transport=%s tool=%s answered:\n%s\nexpected a short answer with %q", name, tool, answer, expectedPattern)
			}
			t.Logf("tool=%s:\n%.3000s", tool, answer)
			return groups[1]
		}
		snapshot := fmt.Sprintf(`"snapshot": %q`, callTool("pin_snapshot", "", `Snapshot: (\w+)`))
		traceID := callTool("investigate", snapshot, `(?s)Verdict:  cause_found.*service.version=`+version+`.*Example trace: (\w+)`)
		scope := fmt.Sprintf(`%s, "signal": "traces", "filter": ["service=%s"]`, snapshot, cause.Service)
		callTool("get_trace", fmt.Sprintf(`%s, "trace_id": %q`, snapshot, traceID), `^Coverage: (?s:.*)`+cause.Service+`: .*, ERROR on host=`)
		callTool("compare", scope+`, "selection": {"filter": ["status = error"]}`, `resource.service.version = "`+version+`"`)
		callTool("query", scope+`, "group_by": ["version"], "order_by": "max(start_time)", "aggregates": ["count_distinct(host)"]`,
			`(?s)^Coverage: .*\n`+version+`\t\d+\t`)
		callTool("query", snapshot+`, "signal": "logs", "limit": 500`, `\d+ more lines are omitted`)
		callTool("list_changes", snapshot, `flag\t.*dark-mode`)
		callTool("query", `"signal": "logs", "filter": ["priority=error"]`, `^error: .*field="priority"`)
	}
}
