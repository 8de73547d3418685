// Package compat tests a real cluster with the data and the programs of real senders.
package compat

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp/otlptest"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunTests(m)) }

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

const waitTimeout = 2 * time.Minute

// callHTTP returns the body of a 200 response. headers has names and values in turn.
func callHTTP(t *testing.T, method, url string, body []byte, headers ...string) ([]byte, error) {
	request := mustSucceed(http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body)))
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: status=%d body=%q", method, url, response.StatusCode, body)
	}
	return body, err
}

func TestEveryFieldSurvivesEveryTier(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 5}, "tiers: {hot: 6h, warm: 48h}")
	type dataSet struct {
		tier     string
		signal   model.Signal
		times    model.TimeRange
		expected []string
	}
	var dataSets []dataSet
	var commitTokens []string
	for tier, age := range map[string]time.Duration{
		"hot": 5 * time.Minute, "warm": 24 * time.Hour, "cold": 30 * 24 * time.Hour,
	} {
		start := time.Now().Add(-age).UnixNano()
		times := model.TimeRange{Start: start, End: start + int64(2*time.Minute)}
		for _, signal := range model.Signals {
			var payloads [][]byte
			for seed := range 40 {
				payloads = append(payloads,
					otlptest.Marshal(otlptest.GenerateRequest(signal, times).Example(int(age.Minutes())+seed)))
				acknowledgement := mustSucceed(connection.SendBatch(t.Context(), client.Batch{
					StreamKey: client.StreamKey{
						Source: fmt.Sprint("source-", seed%7), Signal: client.Signal(signal.String()),
					},
					Payload: client.Payload{Body: payloads[seed]}, ID: fmt.Sprint(tier, seed),
				}))
				commitTokens = append(commitTokens, acknowledgement.CommitToken)
			}
			dataSets = append(dataSets, dataSet{
				tier, signal, times, mustSucceed(otlptest.ListRecords(signal, payloads...)),
			})
		}
	}
	expectRecords := func(stage string, snapshot client.Snapshot) {
		for index, data := range dataSets {
			request := fmt.Appendf(nil, `{"snapshot":%q,"signal":"%s","start":"%d","end":"%d"}`,
				snapshot.ID, data.signal, data.times.Start, data.times.End)
			var body []byte
			waittest.WaitForSuccess(t, waitTimeout, func() (err error) {
				body, err = callHTTP(t, http.MethodPost,
					cluster.Nodes[index%len(cluster.Nodes)].URL+"/api/v1/export?format=otlp", request)
				return err
			})
			difference := cmp.Diff(data.expected, mustSucceed(otlptest.ListRecords(data.signal, body)))
			if difference != "" || len(data.expected) == 0 {
				t.Errorf("%s: %d %s of %s age (-expected +actual):\n%.5000s",
					stage, len(data.expected), data.signal, data.tier, difference)
			}
		}
	}
	early := mustSucceed(connection.CreateSnapshot(t.Context(), commitTokens...))
	expectRecords("before compaction", early)
	if err := connection.Compact(t.Context()); err != nil {
		t.Fatal(err)
	}
	for tier, usage := range mustSucceed(connection.GetStatus(t.Context())).Tiers {
		if usage.Files == 0 {
			t.Errorf("tier=%s has no file after compaction", tier)
		}
	}
	expectRecords("after compaction", mustSucceed(connection.CreateSnapshot(t.Context())))
	expectRecords("from the flushed parts that the early snapshot pins", early)
}
