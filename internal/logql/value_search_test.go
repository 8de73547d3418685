package logql

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/wire"
)

const searchedTraceID = "0af7651916cd43dd8448eb211c80319c"

// Each label of each line is searched in parts of one line, whose filters exclude all but the matches.
func TestLabelFiltersFindEveryLabelInParts(t *testing.T) {
	traceID, _ := hex.DecodeString(searchedTraceID)
	random := rand.New(rand.NewPCG(1, 2))
	values := []any{
		searchedTraceID, "0AF7651916CD43DD8448EB211C80319C", searchedTraceID[1:], "ORD-912345678", 912345678, -1000000,
		12345678.0, 0.123456789, float64(1 << 62), 1e30, []byte("some bytes"), []any{"an element"},
		map[string]any{"id": "in a map", "inner": map[string]any{"id": 87654321}},
	}
	names := []string{
		"attr.trace_id", "resource.trace_id", "scope.trace_id", "attr.trace.id", "attr.trace", "attr.order.id",
		"resource.order_id", "attr.severity_text", "resource.scope_name", "attr.service_name",
	}
	rows := make([]blocktest.Row, 150)
	for index := range rows {
		rows[index] = blocktest.Row{"time": index + 1, "body": "text",
			pickOne(random, names...): pickOne(random, values...)}
		for name, value := range map[string]any{
			"trace_id": [][]byte{traceID, []byte("short")}[index%2], "span_id": 1 << 40, "service": "a-long-service",
			"severity_text": "CRITICAL", "scope": "a scope name", "scope_version": "1.2.3-beta",
			block.ColumnExtra: wire.AppendDelimitedField(nil, 12, "an event name"),
		} {
			if (index+len(name))%3 == 0 || index%7 == 0 {
				rows[index][name] = value
			}
		}
	}
	engines := buildLayouts(t, rows, 1)
	listEntries := func(layout, stages string) []Entry {
		entries, err := engines[layout].ListEntries(t.Context(), limitSnapshot,
			EntryRequest{Query: "{}" + stages, Times: model.AllTime, Limit: len(rows)})
		if err != nil {
			t.Fatal(err)
		}
		return entries
	}
	filters := map[string]bool{}
	for _, entry := range listEntries("log", "") {
		for _, label := range entry.Labels {
			filter := fmt.Sprintf(" | %s=%q", label.Name, label.Value)
			filters[filter], filters[filter+` or order_id="ORD-912345678"`] = true, true
		}
	}
	for filter := range filters {
		actual, expected := listEntries("parts", filter), listEntries("log", filter)
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: entry_count=%d in parts, expected the %d of the memtable", filter, len(actual), len(expected))
		}
	}
}

func TestSearchesForIDsScanFewBlocks(t *testing.T) {
	const partCount, rowsPerPart, searchedRow = 50, 200, 4321
	getOrderID := func(row int) string { return fmt.Sprint("ORD-", 100_000_000+row*7919) }
	rows := make([]blocktest.Row, partCount*rowsPerPart)
	for row := range rows {
		rows[row] = blocktest.Row{
			"time": row + 1, "body": "settled order " + getOrderID(row), "attr.order.id": getOrderID(row),
			"trace_id": fmt.Appendf(nil, "%016d", row),
		}
	}
	engine := buildLayouts(t, rows, rowsPerPart)["parts"]
	for _, stages := range []string{
		fmt.Sprintf("|= %q", getOrderID(searchedRow)), fmt.Sprintf("| order_id=%q", getOrderID(searchedRow)),
		fmt.Sprintf(`| trace_id="%x" and order_id!=""`, rows[searchedRow]["trace_id"]),
	} {
		var statistics dispatch.Statistics
		entries, err := engine.ListEntries(dispatch.WithStatistics(t.Context(), &statistics), limitSnapshot,
			EntryRequest{Query: "{} " + stages, Times: model.AllTime, Limit: 10})
		scannedCount := statistics.Get(dispatch.CounterScannedRows)
		if err != nil || len(entries) != 1 || scannedCount > int64(len(rows)/5) {
			t.Errorf("%s: err=%v entry_count=%d scanned_row_count=%d, expected one entry from a fifth of %d rows",
				stages, err, len(entries), scannedCount, len(rows))
		}
	}
}
