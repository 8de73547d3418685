package logql

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

func buildFields(fieldCount int) map[string]any {
	fields := map[string]any{}
	for index := range fieldCount {
		fields[fmt.Sprint("f", index)] = "v"
	}
	return fields
}

func readLabels(ctx context.Context, attribute any) (labels []Label, err error) {
	defer admission.RecoverPanic(&err)
	source := blocktest.Build("tenant", model.Logs, blocktest.Row{"time": 1, "service": "api", "attr.cart": attribute})
	reader := newLineReader(ctx, source, &demand{needsMetadata: true})
	defer reader.close()
	return reader.readLine(0).labels, nil
}

func TestLineWithManyAttributesObservesCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if labels, err := readLabels(ctx, buildFields(5000)); err != nil || len(labels) < 5000 {
		t.Errorf("label_count=%d err=%v, expected 5000 attributes", len(labels), err)
	}
	cancel()
	if _, err := readLabels(ctx, buildFields(5000)); !errors.Is(err, context.Canceled) {
		t.Errorf("err=%v, expected context.Canceled", err)
	}
}

func TestFlattenedNamesAreBounded(t *testing.T) {
	longKey := strings.Repeat("k", 100*maxNameBytes)
	labels, err := readLabels(t.Context(), map[string]any{longKey: buildFields(100), "short": "v"})
	object, _ := parseObject(`{"` + longKey + `":{"a":1,"b":2},"short":"v"}`)
	visitJSON(object, func(name, value string) { labels = append(labels, Label{Name: name, Value: value}) })
	if err != nil || getLabel(labels, "cart_short") != "v" || getLabel(labels, "short") != "v" {
		t.Errorf("err=%v, or a label with a short name is missing", err)
	}
	for _, label := range labels {
		if len(label.Name) > maxNameBytes {
			t.Fatalf("name_bytes=%d, expected at most %d", len(label.Name), maxNameBytes)
		}
	}
}

// Every block offers a whole result, so the responses of a scan fill the limit before the entries are trimmed.
func TestOnlyTheSizeOfTheEntriesDecidesOnTheirRefusal(t *testing.T) {
	const partCount, entryCount = 40, 100
	store := scantest.NewStore(nil)
	for part := range partCount {
		rows := make([]blocktest.Row, entryCount)
		for index := range rows {
			rows[index] = blocktest.Row{"time": 1, "service": "api", "body": fmt.Sprint(part, index, strings.Repeat("x", 5000))}
		}
		if err := store.AddPart(false, blocktest.Build("tenant", model.Logs, rows...)); err != nil {
			t.Fatal(err)
		}
	}
	listEntries := func(ctx context.Context) ([]Entry, error) {
		queries := querytest.NewStoreEngine(store)
		return NewEngine(queries, nil).ListEntries(ctx, catalog.Snapshot{Tenant: "tenant", Epoch: scantest.Epoch},
			EntryRequest{Query: `{service_name="api"}`, Times: model.AllTime, Limit: entryCount})
	}
	expected, err := listEntries(t.Context())
	if err != nil || len(expected) != entryCount {
		t.Fatalf("entry_count=%d err=%v, expected %d", len(expected), err, entryCount)
	}
	var violation error
	for _, percent := range []int64{90, 130, 200, 400} {
		limitBytes := MeasureEntries(expected) * percent / 100
		controller := admission.NewController(admission.Options{MemoryBytes: 4 * limitBytes, ProcessorCount: 1})
		ctx, request := controller.Start(t.Context(), admission.Read, "tenant")
		actual, err := listEntries(ctx)
		request.Finish()
		if percent < 100 && !admission.IsOverRequestLimit(err) || percent > 100 && !reflect.DeepEqual(actual, expected) {
			violation = errors.Join(fmt.Errorf("a limit of %d%% of the result gives entry_count=%d", percent, len(actual)), err)
		}
	}
	knownbugtest.ExpectFailure(t, "logql_memory_refusal_varies", violation)
}
