package queryapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/querytest"
)

// newSpellingRouter serves records of the services a, b, c, ..., one minute apart from 2027-01-15T08:00:00Z, under an
// epoch that was sealed at 08:10.
func newSpellingRouter() *api.Router {
	start := time.Unix(1_800_000_000, 0)
	var blocks []*block.Block
	for signal, rows := range map[model.Signal][]blocktest.Row{
		model.Logs: {
			{"severity_text": "Information"}, {"severity_text": "WARNING"},
			{"severity_number": 18, "severity_text": "E"},
			{"severity_text": "crit"}, {"severity_text": "audit"},
		},
		model.Traces: {
			{"kind": 2, "status": 2, "trace_id": []byte("\x00JKLMNOjklmnoZz:"), "span_id": 0xab,
				"duration_ns": time.Second},
			{"kind": 3, "parent_span_id": 0xab},
		},
		model.Metrics: {{"name": "cpu", "value": 1}},
	} {
		for index, row := range rows {
			row["time"], row["service"] = start.Add(time.Duration(index)*time.Minute), string(rune('a'+index))
		}
		blocks = append(blocks, blocktest.Build("default", signal, rows...))
	}
	epoch := &catalog.Epoch{SealedAt: start.Add(10 * time.Minute).UnixNano(), OldestUnflushed: []int64{0}}
	router := api.NewRouter(api.Options{
		ResolveSnapshot: func(_ context.Context, tenant, _ string) (catalog.Snapshot, error) {
			return catalog.Snapshot{Tenant: tenant, Epoch: epoch}, nil
		},
	})
	Register(router, getTestCoverage, querytest.NewEngine(blocks))
	return router
}

func formatFilterRequest(signal, field, operator, value string) string {
	return fmt.Sprintf(`{"signal":%q,"filter":[{"field":%q,"op":%q,"value":%s}]}`, signal, field, operator, value)
}

func TestSpellingsSelectTheRightRows(t *testing.T) {
	router := newSpellingRouter()
	expectServices := func(body, expected string) {
		t.Helper()
		var actual strings.Builder
		response := postRequest(t, router, "/api/v1/query", body, http.StatusOK)
		for _, service := range gjson.Get(response.Body.String(), "rows.#.service").Array() {
			actual.WriteString(service.String())
		}
		if actual.String() != expected {
			t.Errorf("%s selects services=%q, expected %q", body, actual.String(), expected)
		}
	}
	const traceParent = `"00-004a4b4c4d4e4f6a6b6c6d6e6f5a7a3a-00000000000000ab-01"`
	for _, testCase := range []struct{ signal, field, operator, value, expected string }{
		{"logs", "service", "==", `"b"`, "b"},
		{"logs", "service", "NOT IN", `["a","c"]`, "bde"},
		{"logs", "severity", ">=", `"warn"`, "bcd"},
		{"logs", "severity", "<", `"ERROR"`, "ab"},
		{"logs", "severity", ">", `"fatal"`, ""},
		{"logs", "severity", "in", `["warning","Err"]`, "bc"},
		{"logs", "severity", "!=", `"info"`, "bcde"},
		{"logs", "severity_text", "=", `"audit"`, "e"},
		{"logs", "time", ">=", `1800000180`, "de"},
		{"logs", "time", "<", `"now-8m"`, "ab"},
		{"traces", "kind", "=", `"SPAN_KIND_SERVER"`, "a"},
		{"traces", "kind", "=", `"SpanKind.CLIENT"`, "b"},
		{"traces", "kind", "=", `3`, "b"},
		{"traces", "status", "=", `"STATUS_CODE_ERROR"`, "a"},
		{"traces", "trace_id", "=", `"004A4B4C-4D4E-4F6A-6B6C-6D6E6F5A7A3A"`, "a"},
		{"traces", "trace_id", "in", `["4a4b4c4d4e4f6a6b6c6d6e6f5a7a3a"]`, "a"},
		{"traces", "trace_id", "=", traceParent, "a"},
		{"traces", "span_id", "=", traceParent, "a"},
		{"traces", "parent_span_id", "=", `"0xAB"`, "b"},
		{"traces", "parent_span_id", "=", `""`, "a"},
		{"traces", "duration_ns", ">", `"250ms"`, "a"},
		{"metrics", "type", "=", `"Gauge"`, "a"},
	} {
		body := formatFilterRequest(testCase.signal, testCase.field, testCase.operator, testCase.value)
		expectServices(body, testCase.expected)
	}
	for _, start := range []string{`1800000180`, `"1800000180000"`, `"2027-01-15 08:03:00"`, `"-7m"`} {
		expectServices(`{"signal":"logs","end":"now","start":`+start+`}`, "de")
	}
}

func TestImpossibleFilterNamesTheCause(t *testing.T) {
	router := newSpellingRouter()
	for _, testCase := range []struct{ signal, field, operator, value, expected string }{
		{"logs", "severity", "=", `"audit"`, "severity_text"},
		{"logs", "severity", ">=", `14`, "severity_number"},
		{"logs", "version", "=", `2.4`, "needs a string"},
		{"logs", "time", ">", `20270115`, "as a Unix time"},
		{"logs", "trace_id", "=", `"req-17"`, "hexadecimal digits"},
		{"traces", "status", "=", `"failed"`, "unset, ok, error"},
		{"traces", "status", ">", `"ok"`, "no order"},
		{"traces", "duration_ns", ">", `"slow"`, "a number or a duration"},
	} {
		body := formatFilterRequest(testCase.signal, testCase.field, testCase.operator, testCase.value)
		response := postRequest(t, router, "/api/v1/query", body, http.StatusBadRequest)
		if !strings.Contains(response.Body.String(), testCase.expected) {
			t.Errorf("%s returned %s, expected %q", body, response.Body, testCase.expected)
		}
	}
}
