package compat

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const gatewayConfiguration = `
receivers: {otlp: {protocols: {http: {endpoint: "%s"}}}}
exporters: {otlp_http: {endpoint: "%s"}}
service: {telemetry: {metrics: {level: none}}, pipelines: {logs: {receivers: [otlp], exporters: [otlp_http]}}}
`

const discoveryConfiguration = `
global: {scrape_interval: 5s}
scrape_configs: [{job_name: scraped, file_sd_configs: [{files: ["%s"]}]}]
remote_write: [{url: "%s/prometheus/api/v1/write"}]
`

// startGateway returns a function that sends one log record of each of two hosts through a new Collector.
func startGateway(t *testing.T, name, nodeURL string) (sendLogs func(recordTime int64) error) {
	const resource = `{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"ledger"}},
		{"key":"host.name","value":{"stringValue":"%s"}}]},"scopeLogs":[{"logRecords":[{"timeUnixNano":"%d"}]}]}`
	address := porttest.ReserveAddress(t)
	configuration := writeFile(t, fmt.Sprintf(gatewayConfiguration, address, nodeURL))
	startProgram(t, exec.CommandContext(t.Context(), *collectorPath, "--config="+configuration))
	post := func(body []byte) error {
		_, err := callHTTP(t, http.MethodPost, "http://"+address+"/v1/logs", body, "Content-Type", "application/json")
		return err
	}
	waittest.WaitForSuccess(t, waitTimeout, func() error { return post([]byte("{}")) })
	return func(recordTime int64) error {
		return post(
			fmt.Appendf(
				nil,
				`{"resourceLogs":[`+resource+","+resource+`]}`,
				name+"1",
				recordTime,
				name+"2",
				recordTime,
			),
		)
	}
}

// startDiscovery starts a Prometheus with two targets, and returns the address of the second and a function that
// removes it.
func startDiscovery(t *testing.T, nodeURL string) (address string, removeTarget func()) {
	var addresses []string
	for range 2 {
		target := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintln(writer, "temperature 1")
		}))
		t.Cleanup(target.Close)
		addresses = append(addresses, target.Listener.Addr().String())
	}
	targetsPath := writeFile(t, fmt.Sprintf(`[{targets: [%q, %q]}]`, addresses[0], addresses[1]))
	startProgram(t, exec.CommandContext(t.Context(), *prometheusPath,
		"--web.listen-address="+porttest.ReserveAddress(t), "--storage.tsdb.path="+t.TempDir(),
		"--config.file="+writeFile(t, fmt.Sprintf(discoveryConfiguration, targetsPath, nodeURL))))
	return addresses[1], func() {
		if err := os.WriteFile(targetsPath, fmt.Appendf(nil, `[{targets: [%q]}]`, addresses[0]), 0o600); err != nil {
			t.Error(err)
		}
	}
}

func countLogsBefore(t *testing.T, connection *client.Client, snapshotID string, end time.Time) int {
	t.Helper()
	request := json.RawMessage(fmt.Sprintf(`{"signal":"logs","snapshot":%q,"end":%q,"aggregates":[{"op":"count"}]}`,
		snapshotID, end.Format(time.RFC3339Nano)))
	var result struct{ Rows []struct{ Values []int } }
	if _, err := connection.Call(t.Context(), http.MethodPost, "/api/v1/query", request, &result); err != nil {
		t.Fatal(err)
	}
	return result.Rows[0].Values[0]
}

// TestCoveredTimeGainsNoRecord gives one of two Collectors an outage of a minute, after which it retries out of order.
func TestCoveredTimeGainsNoRecord(t *testing.T) {
	if *collectorPath == "" || *prometheusPath == "" {
		t.Skip("needs -collector and -prometheus")
	}
	const outageStart, outageEnd, duration = 60 * time.Second, 120 * time.Second, 240 * time.Second
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	startedAt, proxy := time.Now(), httputil.NewSingleHostReverseProxy(mustSucceed(url.Parse(cluster.Nodes[1].URL)))
	failingNode := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if elapsedTime := time.Since(startedAt); elapsedTime > outageStart && elapsedTime < outageEnd {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(failingNode.Close)
	gateways := []func(int64) error{startGateway(t, "a", cluster.Nodes[0].URL), startGateway(t, "b", failingNode.URL)}
	removedTarget, removeTarget := startDiscovery(t, cluster.Nodes[2].URL)
	defer time.AfterFunc(outageStart, removeTarget).Stop()

	var sentTimes []int64
	var coveredThrough time.Time
	states := map[string][]string{} // By instance, without repetitions.
	for ; time.Since(startedAt) < duration; time.Sleep(500 * time.Millisecond) {
		sentTimes = append(sentTimes, time.Now().UnixNano())
		for _, sendLogs := range gateways {
			if err := sendLogs(sentTimes[len(sentTimes)-1]); err != nil {
				t.Fatal(err)
			}
		}
		snapshot := mustSucceed(connection.CreateSnapshot(t.Context()))
		coveredThrough = snapshot.SealedAt.Add(-10 * time.Second) // An origin is unknown before its first batch.
		page := mustSucceed(connection.ListOrigins(t.Context(), client.OriginFilter{Snapshot: snapshot.ID}))
		for _, origin := range page.Origins {
			states[origin.Instance] = slices.Compact(append(states[origin.Instance], origin.State))
			if origin.CoveredThrough != nil && origin.CoveredThrough.Before(coveredThrough) {
				coveredThrough = *origin.CoveredThrough
			}
		}
		sentCount, _ := slices.BinarySearch(sentTimes, coveredThrough.UnixNano())
		if count := countLogsBefore(t, connection, snapshot.ID, coveredThrough); count != 4*sentCount {
			t.Fatalf("the covered time before %s has record_count=%d, expected %d", coveredThrough, count, 4*sentCount)
		}
	}
	t.Logf("states=%v delay=%s", states, time.Since(coveredThrough))
	if time.Since(coveredThrough) > 90*time.Second {
		t.Errorf("coverage is %s behind, expected it to have caught up", time.Since(coveredThrough))
	}
	for instance, expected := range map[string]string{"a1": "current", removedTarget: "current ended"} {
		if actual := strings.Join(states[instance], " "); actual != expected {
			t.Errorf("instance=%s had states=%q, expected %q", instance, actual, expected)
		}
	}
}
