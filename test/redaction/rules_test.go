package redaction

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/agent"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/waittest"
)

func formatRemoteWrite(cards ...string) string {
	var request prompb.WriteRequest
	for _, number := range cards {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: "payments"}, {Name: "pan", Value: number}},
			Samples: []prompb.Sample{{Value: 1, Timestamp: time.Now().UnixMilli()}},
		})
	}
	payload, _ := request.Marshal()
	return string(s2.EncodeSnappy(nil, payload))
}

func TestRulesApplyBeforeTheLogAndSurviveTheLossOfEveryProcess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 3})
	c.runCommand("admin", "redaction", "add", "default", "--cards", "--attribute", "user.email")
	sendToEachNode := func() {
		for _, url := range c.ListURLs() {
			now := time.Now().UnixNano()
			c.postBatch(url+"/v1/logs", formatLog("host-"+card, "declined "+card, now))
			c.postBatch(url+"/v1/logs", formatLog("host", "declined "+card, now), "X-Source-Id", url, "X-Watermark", "1700000000")
			c.postBatch(url+"/loki/api/v1/push",
				fmt.Sprintf(`{"streams":[{"stream":{"app":"pay","pan":%q},"values":[["%d",%[1]q]]}]}`, card, now|1))
			c.postBatch(url+"/prometheus/api/v1/write", formatRemoteWrite(card, otherCard), "Content-Type", "application/x-protobuf")
			c.postBatch(url+"/v1/logs", `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"traceId":"x`+card+`"}]}]}]}`)
			response, err := postOnce(url+"/v1/traces", `{"resourceSpans":[{"scopeSpans":[{"spans":[{"kind":"x`+card+`"}]}]}]}`)
			if err != nil || strings.Contains(response.body, card) {
				t.Errorf("the response to an invalid record is %q, %v, expected none with its card number", response.body, err)
			}
		}
	}
	sendToEachNode()
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range c.Nodes {
		c.requireNoError(node.Start())
	}
	sendToEachNode()
	if logs := c.waitForRows(client.Logs, 24); strings.Count(logs, `"declined `+redact.Mask) != 12 {
		t.Errorf("expected 12 masked bodies: %s", logs)
	}
	c.waitForRows(client.Metrics, 12)
	response, err := c.connection.Call(t.Context(), http.MethodGet, "/prometheus/api/v1/query?query=count(payments)", nil, nil)
	if err != nil || !strings.Contains(string(response.Body), `"2"]`) {
		t.Errorf("count(payments) returned %s, %v, expected a series for each card", response.Body, err)
	}
	if paths := listFilesWith(c.directory, card, otherCard, email); len(paths) > 0 {
		t.Errorf("files have masked values: %q", paths)
	}
	c.postBatch(c.ListURLs()[0]+"/v1/logs", formatLog("host", card, time.Now().UnixNano()), "X-Scope-OrgID", "other")
	if len(listFilesWith(c.directory, card)) == 0 {
		t.Error("no file has the card number of a tenant without rules")
	}
}

func TestRetryIsADuplicateAfterTheRulesChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{NodeCount: 3})
	type attempt struct {
		body    string
		headers []string
	}
	var attempts []attempt
	for round, verb := range []string{"add", "remove", "add"} {
		for _, current := range []attempt{
			{"host", nil}, {"host-" + card, nil}, {"host-" + card, []string{"X-Batch-Id", fmt.Sprint(round)}},
			{"host", []string{"X-Source-Id", "a", "X-Batch-Id", fmt.Sprint(round)}},
			{"numbered-" + card, []string{"X-Batch-Sequence", fmt.Sprint(round + 1)}},
		} {
			current.body = formatLog(current.body, card, time.Now().UnixNano())
			c.postBatch(c.ListURLs()[0]+"/v1/logs", current.body, current.headers...)
			attempts = append(attempts, current)
		}
		c.runCommand("admin", "redaction", verb, "default", "--cards")
		for index, current := range attempts {
			if status := c.postBatch(c.ListURLs()[index%3]+"/v1/logs", current.body, current.headers...); status != "duplicate" {
				t.Errorf("after round=%d, the retry of batch=%d is %s, expected duplicate", round, index, status)
			}
		}
	}
	c.waitForRows(client.Logs, len(attempts))
}

// startAgent returns the URL of its logs, and a function that stops it.
func (c *testCluster) startAgent(directory string, urls []string) (url string, stop func()) {
	options := agent.Options{
		Directory: directory, HTTPAddress: porttest.ReserveAddress(c), Source: "agent",
		Client: client.Options{URLs: urls}, HeartbeatInterval: 50 * time.Millisecond,
	}
	ctx, cancel := context.WithCancel(c.Context())
	result := make(chan error)
	go func() { result <- agent.Run(ctx, options) }()
	return "http://" + options.HTTPAddress + "/v1/logs", func() {
		cancel()
		c.requireNoError(<-result)
	}
}

func TestAgentMasksBeforeItsSpool(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, devcluster.Options{NodeCount: 3}), t.TempDir()
	unreachableURLs := []string{"http://" + porttest.ReserveAddress(t)}
	firstRequest := formatLog("host", "first "+card, time.Now().UnixNano())

	url, stop := c.startAgent(directory, unreachableURLs)
	c.postBatch(url, formatLog("host", "no card", time.Now().UnixNano()))
	if response, err := postOnce(url, firstRequest); response.statusCode != http.StatusServiceUnavailable {
		t.Errorf("a new agent answers a card number with response=%+v and error=%v, expected 503", response, err)
	}
	if paths := listFilesWith(directory, card); len(paths) > 0 {
		t.Errorf("a new agent has written the card number to paths=%q", paths)
	}
	stop()

	url, stop = c.startAgent(directory, c.ListURLs())
	c.postBatch(url, firstRequest) // The tenant has no rules yet.
	c.waitForRows(client.Logs, 2)
	c.runCommand("admin", "redaction", "add", "default", "--cards", "--attribute", "user.email")
	waittest.WaitForSuccess(t, time.Minute, func() error {
		if len(listFilesWith(filepath.Join(directory, "tenant.json"), "user.email")) == 0 {
			return fmt.Errorf("the agent in %s has not saved the rules", directory)
		}
		return nil
	})
	stop()

	url, stop = c.startAgent(directory, unreachableURLs)
	c.postBatch(url, firstRequest)
	c.postBatch(url, formatLog("host", "second "+card, time.Now().UnixNano()))
	if paths := listFilesWith(directory, card, email); len(paths) > 0 || len(listFilesWith(directory, "second "+redact.Mask)) != 1 {
		t.Errorf("the spool has masked values in %q, or lacks the masked record", paths)
	}
	stop()

	_, stop = c.startAgent(directory, c.ListURLs())
	c.waitForRows(client.Logs, 3)
	stop()
	if paths, _ := filepath.Glob(filepath.Join(directory, "*", "*.rejected")); len(paths) > 0 {
		t.Errorf("the retry under new rules is quarantined: %q", paths)
	}
}

func TestNewAgentWithoutTheClusterSpoolsNoCard(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, devcluster.Options{NodeCount: 3}), t.TempDir()
	c.runCommand("admin", "redaction", "add", "default", "--cards", "--attribute", "user.email")
	url, stop := c.startAgent(directory, []string{"http://" + porttest.ReserveAddress(t)})
	request := formatLog("host", "paid with "+card, time.Now().UnixNano())
	c.postBatch(url, formatLog("host", "no card", time.Now().UnixNano()))
	if response, err := postOnce(url, request); err != nil || len(listFilesWith(directory, card)) > 0 {
		t.Errorf("response=%+v error=%v, and the card number is in paths=%q", response, err, listFilesWith(directory, card))
	}
	var err error
	if paths := listFilesWith(directory, email); len(paths) > 0 {
		err = fmt.Errorf("the address is in paths=%q", paths)
	}
	knownbugtest.ExpectFailure(t, "agent_spools_values_of_unknown_rules", err)
	stop()

	url, stop = c.startAgent(directory, c.ListURLs())
	defer stop()
	c.postBatch(url, request)
	if logs := c.waitForRows(client.Logs, 2); !strings.Contains(logs, "paid with "+redact.Mask) {
		t.Errorf("expected the masked retry: %s", logs)
	}
	waittest.WaitForSuccess(t, time.Minute, func() error {
		if paths := listFilesWith(directory, card, email); len(paths) > 0 {
			return fmt.Errorf("after the delivery, masked values are in paths=%q", paths)
		}
		return nil
	})
}

func TestSimultaneousCommandsKeepEveryRule(t *testing.T) {
	t.Parallel()
	const ruleCount = 8
	c := startCluster(t, devcluster.Options{NodeCount: 3})
	c.runCommand("admin", "redaction", "add", "default", "--cards")
	var commands sync.WaitGroup
	for index := range ruleCount {
		commands.Go(func() { c.runCommand("admin", "redaction", "add", "default", "--attribute", fmt.Sprint("key", index)) })
	}
	commands.Go(func() { c.runCommand("admin", "redaction", "remove", "default", "--cards") })
	commands.Wait()
	redaction, err := c.connection.GetRedaction(t.Context(), "default")
	if err != nil || len(redaction.Rules) != ruleCount || slices.Contains(redaction.Rules, client.RedactionRule{Luhn: true}) {
		t.Errorf("rules=%+v error=%v, expected %d attributes", redaction.Rules, err, ruleCount)
	}
}
