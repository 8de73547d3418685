package compat

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/internal/wire"
)

// The module in the senders directory builds all three programs. See .ci/test-extended.
var (
	collectorPath  = flag.String("collector", "", "path of an OpenTelemetry Collector")
	prometheusPath = flag.String("prometheus", "", "path of Prometheus 3")
	sdkPath        = flag.String("sdk", "", "path of the program in senders/sdk")
)

const (
	tenantRate   = 200_000 // Bytes per second.
	tenantHeader = "X-Scope-OrgID"
)

// Each sender has its own tenant. Apart from addresses, tenants, the scrape interval and native histograms,
// all settings are the defaults.
var senderTenants = []string{"collector-http", "collector-grpc", "sdk", "remote-write-1", "remote-write-2"}

const collectorConfiguration = `
receivers: {otlp: {protocols: {http: {endpoint: "%s"}}}}
exporters:
  otlp_http: {endpoint: "%s", headers: {X-Scope-OrgID: collector-http}}
  otlp_grpc: {endpoint: "%s", tls: {insecure: true}, headers: {X-Scope-OrgID: collector-grpc}}
service:
  telemetry: {metrics: {level: none}}
  pipelines:
    metrics: {receivers: [otlp], exporters: [otlp_http, otlp_grpc]}
    traces: {receivers: [otlp], exporters: [otlp_http, otlp_grpc]}
    logs: {receivers: [otlp], exporters: [otlp_http, otlp_grpc]}
`

const prometheusConfiguration = `
global: {scrape_interval: 250ms, scrape_native_histograms: true}
scrape_configs: [{job_name: target, static_configs: [{targets: ["%s"]}]}]
remote_write:
  - {url: "%[2]s/prometheus/api/v1/write", headers: {X-Scope-OrgID: remote-write-1}, send_native_histograms: true}
  - {url: "%[2]s/prometheus/api/v1/write", headers: {X-Scope-OrgID: remote-write-2}, send_native_histograms: true,
     protobuf_message: io.prometheus.write.v2.Request}
`

// collectorRequests take a time and a number.
var collectorRequests = [model.SignalCount]string{
	model.Metrics: `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"m",` +
		`"gauge":{"dataPoints":[{"timeUnixNano":%d,"asInt":1,$A}]}}]}]}]}`,
	model.Traces: `{"resourceSpans":[{"scopeSpans":[{"spans":[
			{"traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"0102030405060708",
		"startTimeUnixNano":%[1]d,"endTimeUnixNano":%[1]d,$A}]}]}]}`,
	model.Logs: `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":%d,$A}]}]}]}`,
}

func writeFile(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// startProgram starts command, which must have the test's context. A failed test prints the end of its output.
func startProgram(t *testing.T, command *exec.Cmd) {
	output := mustSucceed(os.Create(filepath.Join(t.TempDir(), "output.log")))
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Wait() // The end of the context has killed it.
		if text := mustSucceed(os.ReadFile(output.Name())); t.Failed() {
			t.Logf("the end of the output of %s:\n%s", command.Path, text[max(0, len(text)-4000):])
		}
	})
}

// startPrometheus returns the URL of a Prometheus that scrapes a counter and a native histogram.
func startPrometheus(t *testing.T, nodeURL string) string {
	registry := prometheus.NewRegistry()
	latency := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "latency_seconds", NativeHistogramBucketFactor: 1.1,
	})
	var scrapeCount atomic.Int64
	registry.MustRegister(latency,
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "scrapes_total"}, func() float64 {
			latency.Observe(float64(scrapeCount.Load()%17) / 10)
			return float64(scrapeCount.Add(1))
		}))
	target := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	t.Cleanup(target.Close)
	address := porttest.ReserveAddress(t)
	startProgram(t, exec.CommandContext(t.Context(), *prometheusPath, "--web.listen-address="+address,
		"--storage.tsdb.path="+t.TempDir(),
		"--config.file="+writeFile(t, fmt.Sprintf(prometheusConfiguration, target.Listener.Addr(), nodeURL))))
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		if scrapeCount.Load() == 0 {
			return errors.New("the target has not been scraped")
		}
		return nil
	})
	return "http://" + address
}

// throttleTenants puts every tenant over its rate for duration, with one large request that has no records.
func throttleTenants(t *testing.T, nodeURL string, duration time.Duration) {
	const resourceField, unknownField, burst = 1, 100, 5 * time.Second
	padding := wire.AppendDelimitedField(wire.AppendDelimitedField(nil, resourceField, []byte{}), unknownField,
		make([]byte, int((burst+duration).Seconds())*tenantRate))
	for _, tenant := range senderTenants {
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			_, err := callHTTP(t, http.MethodPost, nodeURL+"/v1/logs", padding, tenantHeader, tenant,
				"Content-Type", "application/x-protobuf")
			return err
		})
	}
	time.Sleep(duration)
}

func expectRefusals(t *testing.T, node *devcluster.Process, route string) {
	t.Helper()
	pattern := regexp.MustCompile(
		`epochstore_http_request_errors_total\{route="POST ` + route + `.*",status="429"\} \d+`)
	refusals := pattern.FindAll(mustSucceed(callHTTP(t, http.MethodGet, node.URL+"/metrics", nil)), -1)
	if t.Logf("%s: %s", node.Name, refusals); len(refusals) == 0 {
		t.Errorf("%s throttled no request of route=%s", node.Name, route)
	}
}

func restartNode(t *testing.T, node *devcluster.Process) {
	node.Kill()
	time.Sleep(3 * time.Second)
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		_, err := callHTTP(t, http.MethodGet, node.URL+"/ready", nil)
		return err
	})
}

func TestStockSendersLoseAndDuplicateNothing(t *testing.T) {
	if *collectorPath == "" || *prometheusPath == "" || *sdkPath == "" {
		t.Skip("needs -collector, -prometheus and -sdk")
	}
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 4},
		fmt.Sprintf("tenants: {default: {ingest_bytes_per_second: %d}}", tenantRate))
	// The Go SDK does not retry a refused connection, so its own node stays up while the others are killed.
	ingressNode, sdkNode, otherNode := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	collectorAddress := porttest.ReserveAddress(t)
	startProgram(t, exec.CommandContext(t.Context(), *collectorPath, "--config="+
		writeFile(t, fmt.Sprintf(collectorConfiguration, collectorAddress, ingressNode.URL, ingressNode.GRPCAddress))))
	sdk := exec.CommandContext(t.Context(), *sdkPath)
	sdk.Env = []string{
		"OTEL_EXPORTER_OTLP_ENDPOINT=" + sdkNode.URL, "OTEL_EXPORTER_OTLP_HEADERS=" + tenantHeader + "=sdk",
	}
	sdkInput := mustSucceed(sdk.StdinPipe())
	startProgram(t, sdk)
	prometheusURL := startPrometheus(t, ingressNode.URL)
	waittest.WaitForSuccess(t, waitTimeout, func() error {
		_, err := callHTTP(t, http.MethodPost, "http://"+collectorAddress+"/v1/logs", []byte("{}"),
			"Content-Type", "application/json")
		return err
	})

	stopEmitting := startEmitting(t, collectorAddress, sdkInput)
	time.Sleep(3 * time.Second)
	restartNode(t, otherNode)
	restartNode(t, ingressNode)
	time.Sleep(10 * time.Second) // The senders' backoff ends, so that they meet the throttled period.
	throttleTenants(t, otherNode.URL, 7*time.Second)
	time.Sleep(5 * time.Second)
	recordCount, endTime := stopEmitting(), time.Now()
	if err := errors.Join(sdkInput.Close(), sdk.Wait()); err != nil {
		t.Errorf("the SDK did not shut down cleanly: %v", err)
	}
	for _, route := range []string{"/v1/", "/opentelemetry", "/prometheus/api/v1/write"} {
		expectRefusals(t, ingressNode, route)
	}
	expectRefusals(t, sdkNode, "/v1/")

	for _, tenant := range senderTenants {
		connection := mustSucceed(client.New(client.Options{URLs: cluster.ListURLs(), Tenant: tenant}))
		defer connection.Close()
		if strings.HasPrefix(tenant, "remote-write") {
			waittest.WaitForSuccess(t, waitTimeout, func() error {
				return compareWithPrometheus(t, connection, prometheusURL, otherNode.URL, tenant, endTime)
			})
			continue
		}
		for _, signal := range model.Signals {
			waittest.WaitForSuccess(t, waitTimeout, func() error {
				return checkNumbers(t, connection, tenant, signal, recordCount)
			})
		}
	}
	t.Logf("each OTLP sender delivered %d records per signal", recordCount)
}

// startEmitting gives the Collector and the SDK the numbers 0, 1, 2, ... The returned function returns their count.
func startEmitting(t *testing.T, collectorAddress string, sdkInput io.Writer) (stop func() int) {
	var isStopped atomic.Bool
	counts := make(chan int, 1)
	go func() {
		number := 0
		for ; !isStopped.Load() && t.Context().Err() == nil; number++ {
			_, err := fmt.Fprintln(sdkInput, number)
			for signal, template := range collectorRequests {
				body := strings.Replace(fmt.Sprintf(template, time.Now().UnixNano()), "$A",
					fmt.Sprintf(`"attributes":[{"key":"number","value":{"intValue":%d}}]`, number), 1)
				_, sendErr := callHTTP(t, http.MethodPost, fmt.Sprintf("http://%s/v1/%s", collectorAddress,
					model.Signal(signal)), []byte(body), "Content-Type", "application/json")
				err = errors.Join(err, sendErr)
			}
			if err != nil && t.Context().Err() == nil {
				t.Errorf("emit number=%d: %v", number, err)
			}
			time.Sleep(50 * time.Millisecond)
		}
		counts <- number
	}()
	return func() int {
		isStopped.Store(true)
		return <-counts
	}
}

// checkNumbers checks that each number below recordCount is stored once. The SDK's metric is the count itself.
func checkNumbers(t *testing.T, connection *client.Client, tenant string, signal model.Signal, recordCount int) error {
	request := client.QueryRequest{
		Signal: client.Signal(signal.String()), GroupBy: []string{"attr.number"},
		Aggregates: []client.Aggregate{{Op: "count"}}, Limit: 100_000,
	}
	var expected []string
	if tenant == "sdk" && signal == model.Metrics {
		request.GroupBy, request.Aggregates = []string{"name"}, []client.Aggregate{{Op: "max", Field: "value"}}
		expected = append(expected, fmt.Sprintf(`{"group":{"name":"emitted.records"},"values":[%d]}`, recordCount))
	} else {
		for number := range recordCount {
			expected = append(expected, fmt.Sprintf(`{"group":{"attr.number":%d},"values":[1]}`, number))
		}
	}
	result, err := connection.Query(t.Context(), request)
	if err != nil {
		return err
	}
	for index, row := range result.Rows[:min(len(result.Rows), len(expected))] {
		if string(row) != expected[index] {
			return fmt.Errorf("tenant=%s signal=%s has %s, expected %s", tenant, signal, row, expected[index])
		}
	}
	if len(result.Rows) != len(expected) {
		return fmt.Errorf("tenant=%s signal=%s has %d groups, expected %d",
			tenant, signal, len(result.Rows), len(expected))
	}
	return nil
}

// compareWithPrometheus checks that the cluster answers as Prometheus does, and stores each sample once.
func compareWithPrometheus(
	t *testing.T, connection *client.Client, prometheusURL, nodeURL, tenant string, endTime time.Time,
) error {
	type response struct {
		Data struct {
			Result []struct {
				Metric        map[string]string
				Value, Values []any
			}
		}
	}
	var expected, actual response
	for _, text := range []string{
		"histogram_quantile(0.9,rate(latency_seconds[30s]))", "rate(scrapes_total[20s])", "scrapes_total[10m]",
	} {
		path := fmt.Sprintf("/api/v1/query?time=%d&query=%s", endTime.Unix(), text)
		expected, actual = response{}, response{}
		body, err := callHTTP(t, http.MethodGet, nodeURL+"/prometheus"+path, nil, tenantHeader, tenant)
		err = errors.Join(err, json.Unmarshal(body, &actual),
			json.Unmarshal(mustSucceed(callHTTP(t, http.MethodGet, prometheusURL+path, nil)), &expected))
		if err != nil {
			return err
		}
		if len(expected.Data.Result) != 1 || !reflect.DeepEqual(expected, actual) {
			return fmt.Errorf("tenant=%s %s = %v, expected %v", tenant, text, actual, expected)
		}
	}
	rowCount, err := connection.CountRecords(t.Context(), client.QueryRequest{
		Signal: "metrics", End: endTime.Truncate(time.Second).Add(time.Millisecond),
		Filter: []client.Filter{{Field: "name", Op: "=", Value: "scrapes_total"}},
	})
	if sampleCount := len(expected.Data.Result[0].Values); err != nil || rowCount != int64(sampleCount) {
		return errors.Join(err, fmt.Errorf("tenant=%s has %d rows, expected %d", tenant, rowCount, sampleCount))
	}
	t.Logf("tenant=%s has the %d samples that Prometheus has", tenant, rowCount)
	return nil
}
