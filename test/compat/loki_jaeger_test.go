package compat

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/waittest"
)

// sendRows returns the commit token.
func sendRows(t *testing.T, connection *client.Client, signal model.Signal, rows ...blocktest.Row) string {
	return mustSucceed(connection.SendBatch(t.Context(), client.Batch{
		StreamKey: client.StreamKey{Signal: client.Signal(signal.String())},
		Payload:   client.Payload{Body: otlp.AppendRows(nil, blocktest.Build("", signal, rows...), 0, len(rows))},
	})).CommitToken
}

func TestLokiAndJaegerAnswerAlikeOnEveryNodeAndTier(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 5}, "tiers: {hot: 6h, warm: 48h}")
	const hostCount, linesPerBatch = 4, 250
	now := time.Now()
	traceID := binary.BigEndian.AppendUint64(make([]byte, 8), 0xabc)
	var commitTokens []string
	for ageIndex, age := range []time.Duration{
		5 * time.Minute, 24*time.Hour + 5*time.Minute, 240*time.Hour + 5*time.Minute,
	} {
		for hostIndex := range hostCount {
			host, service, spanID := fmt.Sprint("host-", hostIndex), []string{"api", "db"}[hostIndex%2], 1+
				ageIndex*hostCount+hostIndex
			lines := make([]blocktest.Row, linesPerBatch)
			for index := range lines {
				lines[index] = blocktest.Row{
					"time": now.Add(-age + time.Duration(index/2)*time.Millisecond), "service": service, "host": host,
					"severity_number": []int{9, 17}[index%2],
					"body": fmt.Sprintf(`{"id":"%d-%d","status":%d,"ms":%d.1}`,
						spanID, index, []int{200, 500}[index%2], index),
				}
			}
			lines[0]["trace_id"] = traceID
			commitTokens = append(commitTokens, sendRows(t, connection, model.Logs, lines...),
				sendRows(t, connection, model.Traces, blocktest.Row{
					"time": now.Add(-age), "duration_ns": time.Millisecond, "service": service, "host": host,
					"name": "handle", "attr.age": ageIndex,
					"trace_id": traceID, "span_id": spanID, "parent_span_id": spanID - 1,
				}))
		}
	}
	start := now.Add(-11 * 24 * time.Hour)
	formatLoki := func(path, text string) string {
		return fmt.Sprintf("/loki/api/v1/%s?start=%d&end=%d&time=%[3]d&step=1h&query=%s",
			path, start.UnixNano(), now.UnixNano(), url.QueryEscape(text))
	}
	testCases := []struct{ target, path, expected string }{
		{formatLoki("query_range", `{service_name="api"} |= "\"9-7\""`), "data.result.#.stream.host_name",
			`["host-0"]`},
		{formatLoki("query_range", `{service_name=~".+"} | json | ms > 249 | keep service_name`),
			"data.result.#.values.#", "[6,6]"},
		{formatLoki("query_range", fmt.Sprintf(`{} | trace_id="%x" | keep trace_id`, traceID)),
			"data.result.0.values.#", "12"},
		{formatLoki("query_range", `{service_name="db"} | keep service_name`), "data.result.0.values.#", "100"},
		{formatLoki("query", `sum by (detected_level) (count_over_time({}[11d]))`),
			"data.result.#.value.1", `["1500","1500"]`},
		{formatLoki("query_range", `sum(max_over_time({} | json | status=500 | unwrap ms [1h]) by (service_name))`),
			"data.result.0.values.#.1", `["498.2","498.2","498.2"]`},
		{formatLoki("label/host_name/values", `{service_name="db"}`), "data", `["host-1","host-3"]`},
		{formatLoki("index/stats", `{service_name="db"}`), "entries", "1500"},
		{"/jaeger/api/services?", "data", `["api","db"]`},
		{"/jaeger/api/services/db/operations?", "data", `["handle"]`},
		{"/jaeger/api/traces/abc?", "data.0.spans.#", "12"},
		{"/jaeger/api/v3/traces/abc?", "result.resourceSpans.#.scopeSpans.0.spans.#", "[3,3,3,3]"},
		{fmt.Sprintf("/jaeger/api/traces?service=db&tag=age:2&start=%d", start.UnixMicro()), "data.#.spans.#", "[12]"},
		{fmt.Sprintf("/jaeger/api/dependencies?lookback=%d", now.Sub(start).Milliseconds()),
			"data.#.callCount", "[6,5]"},
	}
	bodies := make([]string, len(testCases))
	checkAnswers := func(snapshot client.Snapshot) {
		for index, testCase := range testCases {
			for _, node := range cluster.Nodes {
				var body []byte
				waittest.WaitForSuccess(t, waitTimeout, func() (err error) {
					body, err = callHTTP(t, http.MethodGet, node.URL+testCase.target+"&snapshot="+snapshot.ID, nil)
					return err
				})
				if bodies[index] == "" {
					bodies[index] = string(body)
				}
				actual := gjson.GetBytes(body, testCase.path).Raw
				if actual != testCase.expected || string(body) != bodies[index] {
					t.Errorf("%s: %s=%s, expected %s and the same body as before",
						testCase.target, testCase.path, actual, testCase.expected)
				}
			}
		}
	}
	early := mustSucceed(connection.CreateSnapshot(t.Context(), commitTokens...))
	checkAnswers(early)
	if err := connection.Compact(t.Context()); err != nil {
		t.Fatal(err)
	}
	checkAnswers(mustSucceed(connection.CreateSnapshot(t.Context())))
	checkAnswers(early)
}

func TestLokiTailSendsEachLineOnce(t *testing.T) {
	t.Parallel()
	cluster, connection := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	sendLines := func(age time.Duration, bodies ...string) {
		rows, timestamp := make([]blocktest.Row, len(bodies)), time.Now().Add(-age)
		for index, body := range bodies {
			rows[index] = blocktest.Row{"time": timestamp, "service": "api", "host": "host-1", "body": body}
		}
		mustSucceed(connection.CreateSnapshot(t.Context(), sendRows(t, connection, model.Logs, rows...)))
	}
	sendLines(time.Second, "beyond the limit", "first")
	target := "ws" + strings.TrimPrefix(cluster.Nodes[0].URL, "http") + "/loki/api/v1/tail?limit=1&query=" +
		url.QueryEscape(`{service_name="api"} != "hidden"`)
	dial := func(header http.Header) (*websocket.Conn, error) {
		socket, response, err := websocket.DefaultDialer.DialContext(t.Context(), target, header)
		if response != nil {
			response.Body.Close()
		}
		return socket, err
	}
	if _, err := dial(http.Header{"Origin": {"http://other.invalid"}}); err == nil {
		t.Error("a page of another origin can tail")
	}
	socket := mustSucceed(dial(nil))
	defer socket.Close()
	checkMessage := func(expected string) {
		t.Helper()
		_ = socket.SetReadDeadline(time.Now().Add(time.Minute))
		_, message, err := socket.ReadMessage()
		if actual := gjson.GetBytes(message, "streams.0.values.#.1").Raw; err != nil || actual != expected {
			t.Fatalf("lines=%s error=%v, expected %s", actual, err, expected)
		}
	}
	checkMessage(`["first"]`)
	sendLines(0, "repeated", "hidden", "repeated")
	checkMessage(`["repeated","repeated"]`)
	sendLines(30*time.Second, "late")
	checkMessage(`["late"]`)
	sendLines(3*time.Hour, "very late")
	checkMessage(`["very late"]`)
	socket.SetPingHandler(func(string) error { return io.ErrNoProgress }) // It ends the read.
	if _, message, err := socket.ReadMessage(); !errors.Is(err, io.ErrNoProgress) {
		t.Errorf("an idle tail gives message=%s error=%v, expected a ping", message, err)
	}
}
