package logql

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/logql/syntax"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/promquery"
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

// buildLayouts returns engines that have the same rows: in parts, in the blocks of one part, and in a log.
func buildLayouts(t *testing.T, rows []blocktest.Row, blockRows int) map[string]*Engine {
	t.Helper()
	var blocks []*block.Block
	for chunk := range slices.Chunk(rows, blockRows) {
		blocks = append(blocks, blocktest.Build("tenant", model.Logs, chunk...))
	}
	stores := map[string]*scantest.Store{
		"parts": scantest.NewStore(nil), "blocks": scantest.NewStore(nil), "log": scantest.NewStore(blocks),
	}
	err := stores["blocks"].AddPart(false, blocks...)
	for _, source := range blocks {
		err = errors.Join(err, stores["parts"].AddPart(false, source))
	}
	if err != nil {
		t.Fatal(err)
	}
	engines := map[string]*Engine{}
	for name, store := range stores {
		queries := querytest.NewStoreEngine(store)
		engines[name] = NewEngine(queries, promquery.NewEngine(queries, promquery.Options{}))
	}
	return engines
}

// startLimitedRead returns the context of a read that may reserve limitBytes, on a node with many processors.
func startLimitedRead(t *testing.T, limitBytes int64) context.Context {
	t.Helper()
	controller := admission.NewController(admission.Options{MemoryBytes: 4 * limitBytes, ProcessorCount: 16})
	ctx, request := controller.Start(t.Context(), admission.Read, "tenant")
	t.Cleanup(request.Finish)
	return ctx
}

var limitSnapshot = catalog.Snapshot{Tenant: "tenant", Epoch: scantest.Epoch}

func TestOnlyTheSizeOfTheEntriesDecidesOnTheirRefusal(t *testing.T) {
	const rowCount, entryCount = 2000, 200
	for name, buildRow := range map[string]func(index int) (timeNanos, sizeBytes int){
		"equal times":               func(int) (int, int) { return 1, 5000 },
		"distinct times":            func(index int) (int, int) { return 1 + index*7919%rowCount, 5000 },
		"larger lines arrive first": func(index int) (int, int) { return rowCount - index, 12_000 - 5*index },
	} {
		rows := make([]blocktest.Row, rowCount)
		for index := range rows {
			timeNanos, sizeBytes := buildRow(index)
			rows[index] = blocktest.Row{
				"time": timeNanos, "service": "api", "body": fmt.Sprintf("id=%d %s", index, strings.Repeat("x", sizeBytes)),
			}
		}
		request := EntryRequest{Query: `{service_name="api"} | logfmt | id>=0`, Times: model.AllTime, Limit: entryCount}
		expected, err := buildLayouts(t, rows, rowCount)["log"].ListEntries(t.Context(), limitSnapshot, request)
		if err != nil || len(expected) != entryCount {
			t.Fatalf("entry_count=%d err=%v, expected %d", len(expected), err, entryCount)
		}
		for layout, engine := range buildLayouts(t, rows, 100) {
			for _, percent := range []int64{50, 99, 101, 130, 400} {
				ctx := startLimitedRead(t, MeasureEntries(expected)*percent/100)
				actual, err := engine.ListEntries(ctx, limitSnapshot, request)
				if percent < 100 && !admission.IsOverRequestLimit(err) ||
					percent > 100 && !reflect.DeepEqual(actual, expected) {
					t.Errorf("%s in %s: a limit of %d%% of the result gives entry_count=%d err=%v",
						name, layout, percent, len(actual), err)
				}
			}
		}
	}
}

// Every block offers a whole result, so the responses of a scan fill the limit before the entries are trimmed.
func TestEntriesOfManyPartsAreRefusedOnlyForTheirSize(t *testing.T) {
	const partCount, entryCount = 40, 100
	rows := make([]blocktest.Row, partCount*entryCount)
	for index := range rows {
		body := fmt.Sprint(index/entryCount, index%entryCount, strings.Repeat("x", 5000))
		rows[index] = blocktest.Row{"time": 1, "service": "api", "body": body}
	}
	engine := buildLayouts(t, rows, entryCount)["parts"]
	request := EntryRequest{Query: `{service_name="api"}`, Times: model.AllTime, Limit: entryCount}
	expected, err := engine.ListEntries(t.Context(), limitSnapshot, request)
	if err != nil || len(expected) != entryCount {
		t.Fatalf("entry_count=%d err=%v, expected %d", len(expected), err, entryCount)
	}
	for _, percent := range []int64{90, 130, 200, 400} {
		ctx := startLimitedRead(t, MeasureEntries(expected)*percent/100)
		actual, err := buildLayouts(t, rows, entryCount)["parts"].ListEntries(ctx, limitSnapshot, request)
		if percent < 100 && !admission.IsOverRequestLimit(err) || percent > 100 && !reflect.DeepEqual(actual, expected) {
			t.Errorf("a limit of %d%% of the result gives entry_count=%d err=%v", percent, len(actual), err)
		}
	}
}

// Every block has a partial result with all series.
func TestOnlyTheSeriesDecideOnTheRefusalOfAMetricQuery(t *testing.T) {
	const seriesCount = 2000
	rows := make([]blocktest.Row, 20*seriesCount)
	for index := range rows {
		rows[index] = blocktest.Row{"time": 1 + index, "service": "api", "attr.id": index % seriesCount}
	}
	parsedQuery, err := syntax.Parse(`count(sum by (id) (count_over_time({service_name="api"}[1h])))`)
	if err != nil {
		t.Fatal(err)
	}
	steps := Steps{StartNanos: 1e9, IntervalNanos: 1, Count: 1}
	for layout, engine := range buildLayouts(t, rows, seriesCount) {
		for limitBytes, expected := range map[int64]string{900 << 10: "", 1500 << 10: "{} => 2000 @[0]"} {
			var actual string
			err := engine.Evaluate(startLimitedRead(t, limitBytes), limitSnapshot, parsedQuery, steps, true,
				func(value parser.Value) { actual = value.String() })
			if actual != expected || expected == "" && !admission.IsOverRequestLimit(err) {
				t.Errorf("%s with limit_bytes=%d gives %q and err=%v, expected %q", layout, limitBytes, actual, err, expected)
			}
		}
	}
}

func TestRegularExpressionsAreReserved(t *testing.T) {
	controller := querytest.NewBusyController(t)
	engine := buildLayouts(t, []blocktest.Row{{"time": 1, "service": "api", "body": "a"}}, 1)["log"]
	for _, format := range []string{
		`{service_name=~"api|%s"}`, `{service_name="api"} | regexp "(?P<x>%s)"`, `{service_name="api"} | json | x=~"%s"`,
		`count_over_time({service_name="api"}[1m] | drop x=~"%s")`,
	} {
		for pattern, isRefused := range map[string]bool{"a.": false, querytest.LargePattern: true} {
			ctx, read := controller.Start(t.Context(), admission.Read, "tenant")
			text := fmt.Sprintf(format, pattern)
			parsedQuery, err := syntax.Parse(text)
			if err != nil {
				t.Fatal(err)
			}
			if parsedQuery.Log != nil {
				_, err = engine.ListEntries(ctx, limitSnapshot, EntryRequest{Query: text, Times: model.AllTime, Limit: 1})
			} else {
				err = engine.Evaluate(ctx, limitSnapshot, parsedQuery, Steps{StartNanos: 2, IntervalNanos: 1, Count: 1},
					true, func(parser.Value) {})
			}
			if read.Finish(); model.HasCode(err, model.CodeRateLimited) != isRefused || !isRefused && err != nil {
				t.Errorf("%s gives err=%v, expected is_refused=%t", text, err, isRefused)
			}
		}
	}
}
