package resultstore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/ingest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/querytest"
)

func TestPutReplacesTheSnapshotButNoQuoteOfIt(t *testing.T) {
	store := Store{Write: func(context.Context, ingest.Request) (ingest.Result, error) { return ingest.Result{}, nil }}
	const query = `{"snapshot":"a1"}`
	data, err := store.Put(t.Context(), "tenant", &report.Result{
		Snapshot: "a1", Summary: query, Causes: []report.Cause{{Evidence: []report.Evidence{{Query: []byte(query)}}}},
	}, "b2")
	var result report.Result
	if err := cmp.Or(err, json.Unmarshal(data, &result)); err != nil || result.Snapshot != "b2" || result.Summary != query ||
		string(result.Causes[0].Evidence[0].Query) != `{"snapshot":"b2"}` {
		t.Errorf("Put returned result=%s and error=%v", data, err)
	}
}

type fixedSnapshots struct{ Snapshots }

func (fixedSnapshots) ResolveSnapshot(_ context.Context, tenant, _ string) (catalog.Snapshot, error) {
	return catalog.Snapshot{Tenant: tenant, Epoch: &catalog.Epoch{Number: 1, OldestUnflushed: []int64{0}}}, nil
}

func TestListIgnoresARecordThatTwoShardsCommitted(t *testing.T) {
	var rows []blocktest.Row
	for index, number := range []int{1, 2, 3, 3, 3} {
		rows = append(rows, blocktest.Row{
			"time": number, "source": fmt.Sprint("results-", index), "attr.entry": fmt.Sprintf(`{"id":"%d"}`, number),
		})
	}
	store := Store{Snapshots: fixedSnapshots{}, Queries: querytest.NewEngine([]*block.Block{
		blocktest.Build(storeTenantPrefix+"tenant", model.Logs, rows...),
	})}
	entries, err := store.List(t.Context(), "tenant", "", math.MaxInt64, 2)
	if err != nil || len(entries) != 2 || entries[0].ID != "3" || entries[1].ID != "2" {
		t.Errorf("err=%v entries=%v, expected the IDs 3 and 2", err, entries)
	}
}

func TestListFindsAnIDAndAPhrase(t *testing.T) {
	key := strings.Repeat("1f", keyBytes)
	store := Store{Snapshots: fixedSnapshots{}, Queries: querytest.NewEngine([]*block.Block{
		blocktest.Build(storeTenantPrefix+"tenant", model.Logs,
			blocktest.Row{"time": 1, "attr.entry": `{"id":"` + key + `","summary":"ledger fails requests"}`},
			blocktest.Row{"time": 2, "attr.entry": `{"id":"2","summary":"ledger is slow and fails"}`}),
	})}
	for _, search := range []string{key, key + "-1-3-17", `"Ledger fails"`, `requests "ledger fails"`} {
		entries, err := store.List(t.Context(), "tenant", search, math.MaxInt64, 10)
		if err != nil || len(entries) != 1 || entries[0].ID != key {
			t.Errorf("search=%q: err=%v entries=%v, expected only id=%s", search, err, entries, key)
		}
	}
}
