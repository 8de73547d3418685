package queryapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

const manyRowCount = 60_000 // More than one page of an export.

func newTestRouter() *api.Router {
	spans := blocktest.Build("default", model.Traces, blocktest.Row{"time": time.Second, "service": "a"})
	builder := block.NewBuilder("default", model.Traces)
	for range manyRowCount {
		builder.AppendBlock(spans)
	}
	router := api.NewRouter(
		api.Options{ResolveSnapshot: func(_ context.Context, tenant, id string) (catalog.Snapshot, error) {
			return catalog.Snapshot{ID: cmp.Or(id, "newest"), Tenant: tenant, Epoch: scantest.Epoch}, nil
		}})
	Register(router, getTestCoverage, querytest.NewEngine([]*block.Block{
		blocktest.Build("default", model.Metrics,
			blocktest.Row{
				"time": time.Second, "service": "a", "name": "say \"x\",\n", "value": 1.5, "attr.tags": []any{"]", 1},
			},
			blocktest.Row{"time": 2 * time.Second, "service": "a", "name": "cpu\t\\", "value": math.Inf(1)},
		),
		builder.Snapshot(),
	}))
	return router
}

func postRequest(t *testing.T, router *api.Router, target, body string, expectedStatus int) *httptest.ResponseRecorder {
	t.Helper()
	recorder := httptest.NewRecorder()
	router.ServeHTTP(recorder,
		httptest.NewRequestWithContext(t.Context(), http.MethodPost, target, strings.NewReader(body)))
	if recorder.Code != expectedStatus {
		t.Fatalf("%s %s: status=%d body=%s, expected %d", target, body, recorder.Code, recorder.Body, expectedStatus)
	}
	return recorder
}

func TestCursorHoldsItsSnapshot(t *testing.T) {
	router := newTestRouter()
	response := postRequest(t, router, "/api/v1/query?snapshot=pinned", `{"signal":"metrics","limit":1}`, http.StatusOK)
	var first, second client.QueryResult
	if err := json.Unmarshal(response.Body.Bytes(), &first); err != nil ||
		response.Header().Get("X-Rows-Scanned") == "0" {
		t.Fatalf("err=%v headers=%v, expected JSON and scanned rows", err, response.Header())
	}
	next := `{"signal":"metrics","cursor":"` + first.NextCursor + `"}`
	err := json.Unmarshal(postRequest(t, router, "/api/v1/query", next, http.StatusOK).Body.Bytes(), &second)
	if err != nil || second.Snapshot != "pinned" || len(second.Rows) != 1 || second.NextCursor != "" {
		t.Errorf("second page=%+v err=%v, expected the last row under snapshot=pinned", second, err)
	}
	postRequest(t, router, "/api/v1/query?snapshot=other", next, http.StatusBadRequest)
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	router := newTestRouter()
	for _, target := range []string{"/api/v1/query", "/api/v1/export"} {
		for _, body := range []string{"", "{", "null", "[]", `{"signal":"logs"} {}`, `{"signal":"logs","limit":-1}`} {
			postRequest(t, router, target, body, http.StatusBadRequest)
		}
	}
	postRequest(t, router, "/api/v1/export?format=xml", `{"signal":"logs"}`, http.StatusBadRequest)
}

func TestExportText(t *testing.T) {
	testCases := []struct{ name, format, request, expected string }{
		{"JSON lines", "jsonl", `"fields":["value"],"limit":1`, `{"time":"1970-01-01T00:00:01Z","value":1.5}` + "\n"},
		{
			"whole records", "csv", `"limit":1`,
			"time,service,version,host,source,scope,name,type,temporality,unit," +
				"start_time,value,count,sum,min,max,attributes\n" +
				"1970-01-01T00:00:01Z,a,,,,,\"say \"\"x\"\",\n\",gauge,,,,1.5,,,,," +
				`"{""resource.service.name"":""a"",""attr.tags"":[""]"",1]}"` + "\n",
		},
		{
			"groups", "csv",
			`"step":"1m","group_by":["attr.tags"],"aggregates":[{"op":"count"},{"op":"count"},{"op":"quantile",` +
				`"field":"value","q":0.99}]`,
			"time,attr.tags,count,count_2,p99_value\n1970-01-01T00:00:00Z,,1,1,Infinity\n" +
				`1970-01-01T00:00:00Z,"[""]"",1]",1,1,1.5` + "\n",
		},
		{"wildcard", "csv", `"group_by":["resource.*"],"aggregates":[{"op":"count"}]`,
			"field,field_value,count\nresource.service.name,a,2\n"},
		{"a field that ends like a wildcard", "csv",
			`"group_by":["attr.http.*","service"],"step":"1m","aggregates":[{"op":"count"}]`,
			"time,attr.http.*,service,count\n1970-01-01T00:00:00Z,,a,2\n"},
		{"no rows", "csv", `"end":"0","fields":["host","time"]`, "time,host\n"},
	}
	router := newTestRouter()
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			actual := postRequest(t, router, "/api/v1/export?format="+testCase.format,
				`{"signal":"metrics",`+testCase.request+`}`, http.StatusOK).Body.String()
			if actual != testCase.expected {
				t.Errorf("export:\n%s\nexpected:\n%s", actual, testCase.expected)
			}
		})
	}
}

func TestExportParquet(t *testing.T) {
	type point struct {
		Time  int64    `parquet:"time,optional,timestamp(nanosecond)"`
		Name  string   `parquet:"name,optional"`
		Value float64  `parquet:"value,optional"`
		Sum   *float64 `parquet:"sum"`
	}
	router := newTestRouter()
	file := postRequest(t, router, "/api/v1/export?format=parquet", `{"signal":"metrics"}`, http.StatusOK).Body.Bytes()
	actual, err := parquet.Read[point](bytes.NewReader(file), int64(len(file)))
	expected := []point{{1e9, "say \"x\",\n", 1.5, nil}, {2e9, "cpu\t\\", math.Inf(1), nil}}
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("rows=%v err=%v, expected %v", actual, err, expected)
	}
	file = postRequest(t, router, "/api/v1/export?format=parquet", `{"signal":"traces"}`, http.StatusOK).Body.Bytes()
	if parquetFile, err := parquet.OpenFile(bytes.NewReader(file), int64(len(file))); err != nil ||
		parquetFile.NumRows() != manyRowCount {
		t.Errorf("err=%v, or the file does not have %d identical rows", err, manyRowCount)
	}
}
