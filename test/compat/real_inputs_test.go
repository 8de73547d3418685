package compat

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// Each input has broken a comparable product. docs/protocols.md states the expected behavior.
func TestUnusualInputsKeepTheirMeaningThroughCompaction(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	now := time.Now().Add(-time.Minute).Truncate(time.Second)
	envelopes := [model.SignalCount]string{
		model.Metrics: `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"m",` +
			`"gauge":{"dataPoints":[%s]}}]}]}]}`,
		model.Traces: `{"resourceSpans":[{"scopeSpans":[{"spans":[%s]}]}]}`,
		model.Logs:   `{"resourceLogs":[{"scopeLogs":[{"logRecords":[%s]}]}]}`,
	}
	var commitTokens []string
	// In records, $T is a valid time.
	sendRecords := func(signal model.Signal, source, batchID, records string) {
		text := strings.ReplaceAll(fmt.Sprintf(envelopes[signal], records), "$T", fmt.Sprint(now.UnixNano()))
		acknowledgement := mustSucceed(connection.SendBatch(t.Context(), client.Batch{
			StreamKey: client.StreamKey{Source: source, Signal: client.Signal(signal.String())}, ID: batchID,
			Payload: client.Payload{Body: mustSucceed(otlp.ConvertJSON(signal, []byte(text)))},
		}))
		commitTokens = append(commitTokens, acknowledgement.CommitToken)
	}
	for range 2 {
		sendRecords(model.Logs, "untimed", "same", `{"body":{"stringValue":"no time"}}`)
	}
	sendRecords(model.Logs, "clock", "1", fmt.Sprintf(`{"timeUnixNano":%d},{"timeUnixNano":%d},{"timeUnixNano":$T}`,
		now.AddDate(1, 0, 0).UnixNano(), now.UnixMilli()))
	sendRecords(model.Logs,
		"types", "1", `{"timeUnixNano":$T,"attributes":[{"key":"id","value":{"intValue":"9007199254740993"}}]},
		{"timeUnixNano":$T,"attributes":[{"key":"id","value":{"intValue":"9007199254740992"}}]},
		{"timeUnixNano":$T,"attributes":[{"key":"id","value":{"stringValue":"text"}}]},
		{"timeUnixNano":$T,"attributes":[{"key":"card","value":
			{"kvlistValue":{"values":[{"key":"network","value":{"stringValue":"rupay"}}]}}}]}`)
	sendRecords(model.Logs, "bytes", "1", `{"timeUnixNano":$T,"body":{"stringValue":"bad `+"\xff"+` byte"}}`)
	const traceID, spanCount = "5B8EFFF798038103D269B633813FC60C", 30_000
	spans := make([]string, spanCount)
	for index := range spans {
		spans[index] = fmt.Sprintf(`{"traceId":%q,"spanId":"%016x","startTimeUnixNano":$T,"endTimeUnixNano":$T}`,
			traceID, index+1)
	}
	sendRecords(model.Traces, "trace", "1", strings.Join(spans, ","))
	sendRecords(model.Metrics, "first", "1", `{"timeUnixNano":$T,"asInt":1}`)
	early := mustSucceed(connection.CreateSnapshot(t.Context(), commitTokens...))
	sendRecords(model.Metrics, "second", "1", fmt.Sprintf(`{"timeUnixNano":%d,"asInt":7},{"timeUnixNano":$T,"asInt":2}`,
		now.Add(-time.Second).UnixNano()))

	expectAnswers := func(snapshot client.Snapshot, expectedSamples string) {
		const count = `"aggregates":[{"op":"count"}]`
		for request, expectedRows := range map[string]string{
			`"signal":"logs","group_by":["source"],` +
				count: `"bytes"},"values":[1]},{"group":{"source":"clock"},"values":[1]},` +
				`{"group":{"source":"types"},"values":[4]},{"group":{"source":"untimed"},"values":[1]}]`,
			`"signal":"logs","filter":[{"field":"attr.id","op":"=","value":9007199254740993}],"group_by":["attr.id"],` +
				count: `[{"group":{"attr.id":"9007199254740993"},"values":[1]}]`,
			`"signal":"logs","filter":[{"field":"attr.id","op":"exists"}],` +
				count: `"values":[3]`,
			`"signal":"logs","filter":[{"field":"attr.card.network","op":"=",` +
				`"value":"rupay"}]`: `"attr.card":{"network":"rupay"}`,
			`"signal":"logs","filter":[{"field":"source","op":"=",` +
				`"value":"bytes"}]`: ` byte"`,
			`"signal":"traces","filter":[{"field":"trace_id","op":"=","value":"` + strings.ToLower(traceID) + `"}],` +
				count: fmt.Sprintf(`"values":[%d]`, spanCount),
		} {
			body := mustSucceed(callHTTP(t, http.MethodPost, cluster.Nodes[1].URL+"/api/v1/query",
				[]byte("{"+request+"}"), "X-Snapshot-Id", snapshot.ID))
			if !json.Valid(body) || strings.Contains(string(body), "\xff") ||
				!strings.Contains(string(body), expectedRows) {
				t.Errorf("{%s} = %q, expected valid JSON with %s", request, body, expectedRows)
			}
		}
		body := mustSucceed(callHTTP(t, http.MethodGet, cluster.Nodes[2].URL+"/prometheus/api/v1/query?query=m[1h]",
			nil, "X-Snapshot-Id", snapshot.ID))
		if !strings.Contains(string(body), `"values":[`+expectedSamples+"]") {
			t.Errorf("m[1h] = %s, expected the samples %s", body, expectedSamples)
		}
	}
	allSamples := fmt.Sprintf(`[%d,"7"],[%d,"2"]`, now.Unix()-1, now.Unix())
	expectAnswers(mustSucceed(connection.CreateSnapshot(t.Context(), commitTokens...)), allSamples)
	if err := connection.Compact(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectAnswers(mustSucceed(connection.CreateSnapshot(t.Context())), allSamples)
	expectAnswers(early, fmt.Sprintf(`[%d,"1"]`, now.Unix()))
}
