package compat

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
)

const exampleDirectory = "../../deploy/senders/"

// startLoadBalancer terminates TLS in front of nodeURL. While dropsResponses is set, it forwards requests but answers 503.
func startLoadBalancer(t *testing.T, nodeURL string, dropsResponses *atomic.Bool) (balancerURL, caFile string) {
	proxy := httputil.NewSingleHostReverseProxy(mustSucceed(url.Parse(nodeURL)))
	proxy.ModifyResponse = func(response *http.Response) error {
		if dropsResponses.Load() {
			response.StatusCode = http.StatusServiceUnavailable
		}
		return nil
	}
	server := httptest.NewTLSServer(proxy)
	t.Cleanup(server.Close)
	return server.URL, writeFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
}

func TestExampleSendersStoreEachRecordOnce(t *testing.T) {
	if *collectorPath == "" || *prometheusPath == "" {
		t.Skip("needs -collector and -prometheus")
	}
	keysFile := filepath.Join(t.TempDir(), "keys.yaml")
	ingestKey := mustSucceed(auth.CreateKey(keysFile, "", "payments", []auth.Scope{auth.ScopeIngest}))
	readKey := mustSucceed(auth.CreateKey(keysFile, "", "payments", []auth.Scope{auth.ScopeRead, auth.ScopeAdmin}))
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3, APIKey: readKey},
		fmt.Sprintf("security: {keys_file: %q}", keysFile))
	var dropsResponses atomic.Bool
	balancerURL, caFile := startLoadBalancer(t, cluster.Nodes[0].URL, &dropsResponses)

	target := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(writer, "queue_depth 7")
	}))
	t.Cleanup(target.Close)
	for _, replica := range []string{"prometheus-a", "prometheus-b"} {
		configuration := strings.NewReplacer("https://epochstore.example:4318", balancerURL, "/etc/epochstore/ca.crt", caFile,
			"/etc/epochstore/ingest.key", writeFile(t, ingestKey+"\n"), "checkout-1.example:9100", target.Listener.Addr().String(),
			"prometheus-a", replica).Replace(string(mustSucceed(os.ReadFile(exampleDirectory + "prometheus.yaml"))))
		startProgram(t, exec.CommandContext(t.Context(), *prometheusPath, "--web.listen-address="+porttest.ReserveAddress(t),
			"--storage.tsdb.path="+t.TempDir(), "--config.file="+writeFile(t, configuration)))
	}

	collectorAddress := porttest.ReserveAddress(t)
	environment := []string{
		"EPOCHSTORE_URL=" + balancerURL, "EPOCHSTORE_API_KEY=" + ingestKey, "EPOCHSTORE_CA_FILE=" + caFile, "QUEUE_DIRECTORY=" + t.TempDir(),
		"OTLP_HTTP_ADDRESS=" + collectorAddress, "OTLP_GRPC_ADDRESS=" + porttest.ReserveAddress(t),
	}
	startCollector := func() *exec.Cmd {
		command := exec.CommandContext(t.Context(), *collectorPath, "--config="+exampleDirectory+"collector.yaml",
			"--config="+writeFile(t, "service: {telemetry: {metrics: {level: none}}}"))
		command.Env = environment
		startProgram(t, command)
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			_, err := callHTTP(t, http.MethodPost, "http://"+collectorAddress+"/v1/logs", []byte("{}"), "Content-Type", "application/json")
			return err
		})
		return command
	}

	// The Collector is killed with a queue in which some batches are stored but not acknowledged.
	dropsResponses.Store(true)
	collector := startCollector()
	stopEmitting := startEmitting(t, collectorAddress, io.Discard)
	time.Sleep(3 * time.Second)
	recordCount := stopEmitting()
	if err := collector.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = collector.Wait() // It reports the signal.
	dropsResponses.Store(false)
	startCollector()
	for _, signal := range model.Signals {
		if signal != model.Metrics { // The query of checkNumbers would also count the samples of Prometheus.
			waittest.WaitForSuccess(t, waitTimeout, func() error { return checkNumbers(t, connection, "payments", signal, recordCount) })
		}
	}
	for text, expected := range map[string]string{
		"sum(count_over_time(m[1h]))":                                     fmt.Sprint(recordCount),
		`sum(queue_depth{job="checkout"})`:                                "7",
		`count(queue_depth{job="checkout",__replica__=~"prometheus-.+"})`: "2",
	} {
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			response, err := callHTTP(t, http.MethodGet, cluster.Nodes[1].URL+"/prometheus/api/v1/query?query="+url.QueryEscape(text), nil,
				"Authorization", "Bearer "+readKey)
			if err == nil && gjson.GetBytes(response, "data.result.0.value.1").String() != expected {
				return fmt.Errorf("%s = %s, expected %s", text, response, expected)
			}
			return err
		})
	}
}
