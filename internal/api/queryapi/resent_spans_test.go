package queryapi

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/api"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

const distinctSpanCount = 30

// buildSpans returns spans of two traces. Groups of six tie in time, and each span ID has a client and a server span.
func buildSpans(source string, extra blocktest.Row) *block.Block {
	var rows []blocktest.Row
	for index := range distinctSpanCount {
		row := blocktest.Row{
			"time": time.Duration(1+index/6) * time.Second, "service": "api", "source": source, "duration_ns": 1000,
			"trace_id": append(make([]byte, 15), byte(1+index%2)), "span_id": 1 + index/4, "kind": 2 + index/2%2,
		}
		maps.Copy(row, extra)
		rows = append(rows, row)
	}
	return blocktest.Build("default", model.Traces, rows...)
}

func newSpanRouter(store *scantest.Store) *api.Router {
	router := api.NewRouter(
		api.Options{ResolveSnapshot: func(context.Context, string, string) (catalog.Snapshot, error) {
			return catalog.Snapshot{ID: "newest", Tenant: "default", Epoch: scantest.Epoch}, nil
		}})
	Register(router, getTestCoverage, querytest.NewStoreEngine(store))
	return router
}

func TestResentSpanOfANamedTraceAppearsOnce(t *testing.T) {
	preferredSpans := buildSpans("second", blocktest.Row{"attr.gateway": "b"})
	resent := scantest.NewStore([]*block.Block{buildSpans("first", nil).Slice(0, 20), preferredSpans})
	if err := resent.AddPart(false, buildSpans("third", nil).Slice(4, 9), preferredSpans.Slice(0, 7)); err != nil {
		t.Fatal(err)
	}
	expectedRouter := newSpanRouter(scantest.NewStore([]*block.Block{preferredSpans}))
	actualRouter := newSpanRouter(resent)
	requireEqualBodies := func(target, options string) []byte {
		t.Helper()
		body := `{"signal":"traces","filter":[{"field":"trace_id","op":"in","value":["1","2"]}]` + options + "}"
		expected := postRequest(t, expectedRouter, target, body, http.StatusOK).Body.Bytes()
		actual := postRequest(t, actualRouter, target, body, http.StatusOK).Body.Bytes()
		if !slices.Equal(actual, expected) {
			t.Fatalf("%s %s returned %q, expected %q", target, body, actual, expected)
		}
		return expected
	}
	for _, format := range []string{"jsonl", "csv", "otlp"} {
		requireEqualBodies("/api/v1/export?format="+format, "")
	}
	requireEqualBodies("/api/v1/query", `,"group_by":["kind"],"step":"2s","aggregates":[{"op":"count"}]`)
	for _, options := range []string{`,"limit":1`, `,"limit":4,"order":"desc"`, `,"limit":5,"fields":["kind"]`, ""} {
		var page client.QueryResult
		rowCount := 0
		for isFirst := true; isFirst || page.NextCursor != ""; isFirst = false {
			body := requireEqualBodies("/api/v1/query", fmt.Sprintf(`%s,"cursor":%q`, options, page.NextCursor))
			if err := json.Unmarshal(body, &page); err != nil {
				t.Fatal(err)
			}
			rowCount += len(page.Rows)
		}
		if rowCount != distinctSpanCount {
			t.Errorf("options=%s: row_count=%d, expected %d", options, rowCount, distinctSpanCount)
		}
	}
}
