package jaegerapi

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query/querytest"
)

var testStart = time.Unix(1_800_000_000, 0)

// newSpan returns a server span of 10 ms that starts the given number of seconds after testStart.
func newSpan(second, traceID, spanID, parentID int, service string, pairs ...any) blocktest.Row {
	row := blocktest.Row{
		"time":        testStart.Add(time.Duration(second)*time.Second + 10*time.Millisecond),
		"duration_ns": 10 * time.Millisecond, "service": service, "name": "handle", "kind": 2,
		"trace_id": binary.BigEndian.AppendUint64(make([]byte, 8), uint64(traceID)), "span_id": spanID,
		"parent_span_id": parentID,
	}
	for pair := range slices.Chunk(pairs, 2) {
		row[pair[0].(string)] = pair[1]
	}
	return row
}

var testRows = []blocktest.Row{
	newSpan(1, 0xa1, 1, 0, "api", "attr.http.status", 200, "host", "api-1"),
	newSpan(2, 0xa1, 2, 1, "api", "name", "call db", "kind", 3, "host", "api-1"),
	newSpan(3, 0xa1, 3, 2, "db"),
	newSpan(-40*24*3600, 0xa1, 4, 1, "archive"),
	newSpan(10, 0xb2, 1, 0, "api", "attr.http.status", "500", "status", 2, "duration_ns", time.Second),
	newSpan(11, 0xb2, 2, 1, "db"),
	newSpan(20, 0xc3, 1, 0, "api", "attr.text", "\xff", "attr.ratio", math.NaN()),
}

// newTestRouter serves rows, divided at random into blocks, under a snapshot that was sealed an hour after testStart.
func newTestRouter(seed uint64, rows []blocktest.Row, blocks ...*block.Block) *api.Router {
	return newLimitedRouter(nil, seed, rows, blocks...)
}

func newLimitedRouter(
	controller *admission.Controller, seed uint64, rows []blocktest.Row, blocks ...*block.Block,
) *api.Router {
	random, rows := rand.New(rand.NewPCG(seed, 0)), slices.Clone(rows)
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	blocks = append(blocks, blocktest.Build("other", model.Traces, newSpan(1, 0xa1, 9, 1, "secret")))
	for chunk := range slices.Chunk(rows, 1+random.IntN(len(rows))) {
		blocks = append(blocks, blocktest.Build("default", model.Traces, chunk...))
	}
	router := api.NewRouter(
		api.Options{Admission: controller, ResolveSnapshot: func(
			_ context.Context, tenant, id string,
		) (catalog.Snapshot, error) {
			return catalog.Snapshot{ID: id, Tenant: tenant, Epoch: &catalog.Epoch{
				SealedAt: testStart.Add(time.Hour).UnixNano(), OldestUnflushed: []int64{0}, ClusterVersion: model.Version060,
			}}, nil
		}})
	Register(router, querytest.NewEngine(blocks))
	return router
}

func sendRequest(t *testing.T, router *api.Router, target string, expectedStatus int) gjson.Result {
	t.Helper()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/jaeger/api/"+target, nil)
	recorder := httptest.NewRecorder()
	request.Header.Set(api.SnapshotHeader, "pinned")
	router.ServeHTTP(recorder, request)
	if body := recorder.Body.Bytes(); recorder.Code != expectedStatus || !json.Valid(body) || !utf8.Valid(body) {
		t.Fatalf("%s: status=%d body=%s, expected %d and JSON", target, recorder.Code, body, expectedStatus)
	}
	return gjson.Parse(recorder.Body.String())
}

func TestEndpoints(t *testing.T) {
	const traceIDs, v3SpanIDs = "data.#.traceID", "result.resourceSpans.#.scopeSpans.0.spans.#.spanId|@flatten"
	searchTags := func(tags string) string { return "traces?service=api&tags=" + url.QueryEscape(tags) }
	for _, testCase := range []struct{ target, path, expected string }{
		{"services", "data", `["api","db"]`},
		{"services?start=0", "data", `["api","archive","db"]`},
		{"services/api/operations", "data", `["call db","handle"]`},
		{"services/absent/operations", "data", `[]`},
		{"operations?service=api&spanKind=client", "data", `[{"name":"call db","spanKind":"client"}]`},
		{"traces/A1", "data.0.spans.#.spanID", `["4","1","2","3"]`},
		{"traces/a1?start=1800000001000&end=1800000002000", "data.0.spans.#.spanID", `["1","2","3"]`},
		{"traces/c3", "data.0.spans.0.tags.#.value", `["NaN","\ufffd","server"]`},
		{"traces?traceID=b2&traceID=ff&traceID=a1&traceID=B2", traceIDs, `["b2","a1"]`},
		{"traces?service=api", traceIDs, `["c3","b2","a1"]`},
		{"traces?service=db&limit=1", "data.#.spans.#.spanID", `[["1","2"]]`},
		{"traces?service=api&operation=call+db", traceIDs, `["a1"]`},
		{"traces?service=api&minDuration=500ms", traceIDs, `["b2"]`},
		{"traces?service=api&maxDuration=10ms", traceIDs, `["c3","a1"]`},
		{"traces?service=api&start=1800000002000001&end=1800000009500000", traceIDs, `["b2"]`},
		{"traces?service=absent", "data", `[]`},
		{"traces?service=api&tag=span.kind:client", traceIDs, `["a1"]`},
		{searchTags(`{"http.status":"200","host.name":"api-1"}`), traceIDs, `["a1"]`},
		{searchTags(`{"http.status":500,"error":true,"otel.status_code":"ERROR"}`), traceIDs, `["b2"]`},
		{searchTags(`{"http.status":"200","span.kind":"client"}`), traceIDs, `[]`},
		{"dependencies?endTs=1800000060000&lookback=60000", "data", `[{"parent":"api","child":"db","callCount":2}]`},
		{"dependencies?endTs=1700000000000", "data", `[]`},
		{"v3/services", "services", `["api","db"]`},
		{"v3/operations?service=api&span_kind=server", "operations", `[{"name":"handle","spanKind":"server"}]`},
		{"v3/traces/a1", v3SpanIDs, `["4","1","2","3"]`},
		{"v3/traces/c3", v3SpanIDs, `["1"]`},
		{"v3/traces?query.service_name=db&query.start_time_min=2027-01-15T08:00:05Z" +
			"&query.start_time_max=2027-01-15T09:00:00Z", v3SpanIDs, `["1","2"]`},
	} {
		t.Run(testCase.target, func(t *testing.T) {
			response := sendRequest(t, newTestRouter(0, testRows), testCase.target, http.StatusOK)
			withoutZeros := strings.NewReplacer(strings.Repeat("0", 15), "").Replace(response.Get(testCase.path).Raw)
			if withoutZeros != testCase.expected {
				t.Errorf("%s = %s, expected %s", testCase.path, withoutZeros, testCase.expected)
			}
			for seed := range uint64(3) {
				other := sendRequest(t, newTestRouter(seed+1, testRows), testCase.target, http.StatusOK)
				if other.Raw != response.Raw {
					t.Errorf("seed=%d: body=%s, expected %s", seed+1, other.Raw, response.Raw)
				}
			}
		})
	}
}

func TestErrors(t *testing.T) {
	router := newTestRouter(0, testRows)
	for _, testCase := range []struct {
		target   string
		status   int
		expected string
	}{
		{"traces/ff", http.StatusNotFound, "trace not found"},
		{"traces/xyz", http.StatusBadRequest, "invalid trace_id"},
		{"traces", http.StatusBadRequest, "service="},
		{"traces?service=api&tags=x", http.StatusBadRequest, "tags="},
		{"traces?service=api&minDuration=5", http.StatusBadRequest, "minDuration="},
		{"traces?service=api&limit=1000000", http.StatusBadRequest, "limit="},
		{"operations", http.StatusBadRequest, "service="},
		{"dependencies?lookback=-1", http.StatusBadRequest, "lookback="},
		{"v3/traces?query.service_name=db&query.attributes%5Bx%5D=absent", http.StatusNotFound, "No traces found"},
		{"v3/traces?query.service_name=absent", http.StatusNotFound, "No traces found"},
	} {
		response := sendRequest(t, router, testCase.target, testCase.status)
		message := response.Get("errors.0.msg").Str + response.Get("error.message").Str
		if !strings.Contains(message, testCase.expected) {
			t.Errorf("%s: error=%q, expected %q in it", testCase.target, message, testCase.expected)
		}
	}
}

func TestSpanConversion(t *testing.T) {
	const traceID, request = "0102030405060708090a0b0c0d0e0f10", `{"resourceSpans":[{
		"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"api"}},{"key":"zone",
			"value":{"stringValue":"a"}}]},
		"scopeSpans":[{"scope":{"name":"library","version":"1"},"spans":[{
			"traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"0000000000000002","parentSpanId":"0000000000000001",
				"flags":257,
			"name":"charge","kind":3,"startTimeUnixNano":"1800000000000001000","endTimeUnixNano":"1800000000000004500",
			"attributes":[{"key":"big","value":{"intValue":"9007199254740993"}},{"key":"list",
				"value":{"arrayValue":{"values":[{"boolValue":true}]}}},
				{"key":"ratio","value":{"doubleValue":0.5}},{"key":"small","value":{"intValue":"7"}}],
			"events":[{"timeUnixNano":"1800000000000002000","name":"exception","attributes":[{"key":"raw",
				"value":{"bytesValue":"AQ=="}}]}],
			"links":[{"traceId":"ff02030405060708090a0b0c0d0e0f10","spanId":"0000000000000009"}],"status":{"code":2,
				"message":"declined"}}]}]}]}`
	payload, err := otlp.ConvertJSON(model.Traces, []byte(request))
	if err != nil {
		t.Fatal(err)
	}
	batch, err := otlp.Decode(payload, otlp.Options{Signal: model.Traces, Tenant: "default"})
	if err != nil {
		t.Fatal(err)
	}
	router := newTestRouter(0, testRows, batch.Records.ToBlock())
	expected := `{"traceID":"` + traceID + `","spans":[{"traceID":"` + traceID +
		`","spanID":"0000000000000002","flags":1,"operationName":"charge","references":[` +
		`{"refType":"CHILD_OF","traceID":"` + traceID + `","spanID":"0000000000000001"},` +
		`{"refType":"FOLLOWS_FROM","traceID":"ff02030405060708090a0b0c0d0e0f10","spanID":"0000000000000009"}],` +
		`"startTime":1800000000000001,"duration":3,"tags":[` +
		`{"key":"big","type":"int64","value":"9007199254740993"},{"key":"list","type":"string",` +
		`"value":"[true]"},{"key":"ratio","type":"float64","value":0.5},` +
		`{"key":"small","type":"int64","value":7},{"key":"span.kind","type":"string",` +
		`"value":"client"},{"key":"otel.status_code","type":"string","value":"ERROR"},` +
		`{"key":"otel.status_description","type":"string","value":"declined"},{"key":"otel.scope.name",` +
		`"type":"string","value":"library"},` +
		`{"key":"otel.scope.version","type":"string","value":"1"},{"key":"error","type":"bool","value":true}],` +
		`"logs":[{"timestamp":1800000000000002,"fields":[` +
		`{"key":"event","type":"string","value":"exception"},{"key":"raw","type":"binary","value":"AQ=="}]}],` +
		`"processID":"p1","warnings":null}],` +
		`"processes":{"p1":{"serviceName":"api","tags":[{"key":"zone","type":"string","value":"a"}]}},"warnings":null}`
	if actual := sendRequest(t, router, "traces/"+traceID, http.StatusOK).Get("data.0").Raw; actual != expected {
		t.Errorf("version 1 trace=%s, expected %s", actual, expected)
	}
	inputTraces, _ := new(ptrace.JSONUnmarshaler).UnmarshalTraces([]byte(request))
	expectedOTLP, err := new(ptrace.JSONMarshaler).MarshalTraces(inputTraces)
	if actual := sendRequest(t, router, "v3/traces/"+traceID, http.StatusOK).Get("result").Raw; err != nil ||
		actual != string(expectedOTLP) {
		t.Errorf("version 3 trace=%s, expected %s", actual, expectedOTLP)
	}
}

func TestHugeTraceIsCompleteAndDoesNotHideOthers(t *testing.T) {
	const spanCount = 30_000
	rows := []blocktest.Row{newSpan(0, 0xb2, 1, 0, "api")}
	for spanID := range spanCount {
		rows = append(rows, newSpan(1+spanID%1000, 0xa1, spanID+1, spanID, "api"))
	}
	actual := sendRequest(t, newTestRouter(0, rows), "traces?service=api&limit=2",
		http.StatusOK).Get("data.#.[spans.#,warnings]").Raw
	if expected := fmt.Sprintf("[[%d,null],[1,null]]", spanCount); actual != expected {
		t.Errorf("span counts and warnings=%s, expected %s", actual, expected)
	}
}

func TestTruncationDoesNotDependOnOrder(t *testing.T) {
	for seed := range uint64(50) {
		truncatedTrace := trace{identities: map[otlp.SpanIdentity]struct{}{}, limitBytes: 35}
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(40) {
			truncatedTrace.addSpan(storedSpan{
				identity: otlp.SpanIdentity{StartNanos: int64(index)},
				SpanCopy: otlp.SpanCopy{Encoded: make([]byte, []int{10, 1}[index%2])},
			})
		}
		truncatedTrace.truncate()
		warnings := truncatedTrace.listWarnings()
		if truncatedTrace.sizeBytes != 33 || truncatedTrace.spans[5].identity.StartNanos != 5 ||
			!strings.Contains(warnings[0], "first 6 of its 40 spans") {
			t.Fatalf("seed=%d: size_bytes=%d and warnings=%q, expected the first 6 spans",
				seed, truncatedTrace.sizeBytes, warnings)
		}
	}
}

func TestResentSpanAppearsOnce(t *testing.T) {
	// The client and the server of one call share span ID 2.
	original := []blocktest.Row{
		newSpan(1, 0xa1, 1, 0, "api", "attr.gateway", "b"),
		newSpan(2, 0xa1, 2, 1, "api", "kind", 3), newSpan(2, 0xa1, 2, 1, "db"),
	}
	resent := slices.Concat(original, original, []blocktest.Row{newSpan(1, 0xa1, 1, 0, "api", "source", "other")})
	for _, target := range []string{
		"traces/000000000000-0000-0000-0000000000A1", "traces?service=db",
		"v3/traces/a1", "v3/traces?query.service_name=db",
		"dependencies",
	} {
		expected := sendRequest(t, newTestRouter(0, original), target, http.StatusOK)
		for seed := range uint64(5) {
			actual := sendRequest(t, newTestRouter(seed, resent), target, http.StatusOK)
			if actual.Raw != expected.Raw {
				t.Fatalf("%s with seed=%d returned %s, expected %s", target, seed, actual.Raw, expected.Raw)
			}
		}
	}
	count := sendRequest(t, newTestRouter(0, resent), "traces/a1", http.StatusOK).Get("data.0.spans.#").Int()
	if count != 3 {
		t.Errorf("span_count=%d, expected 3", count)
	}
}
