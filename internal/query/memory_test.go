package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query/dispatch"
	"github.com/epochstore/epochstore/internal/query/kernel"
	"github.com/epochstore/epochstore/internal/query/scan"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// startLimitedRead returns the context of a read that may reserve limitBytes.
func startLimitedRead(t *testing.T, limitBytes int64) context.Context {
	t.Helper()
	controller := admission.NewController(admission.Options{MemoryBytes: 4 * limitBytes, ProcessorCount: 1})
	ctx, request := controller.Start(t.Context(), admission.Read, "tenant")
	t.Cleanup(request.Finish)
	return ctx
}

// TestOnlyTheSizeOfAPageDecidesOnItsRefusal reads rows that tie in time, so that every node offers a whole page.
func TestOnlyTheSizeOfAPageDecidesOnItsRefusal(t *testing.T) {
	c, _ := newLoadedCluster(t, Options{}, 100, func(number int) blocktest.Row {
		return blocktest.Row{"time": 1, "ordinal": number % 7, "attr.id": fmt.Sprint(number/2, strings.Repeat("x", 2000))}
	})
	listing := Request{Signal: model.Logs, End: math.MaxInt64, Limit: 700}
	grouping := countRequest
	grouping.GroupBy, grouping.Limit = []string{"attr.id"}, 1000
	for _, changeLayout := range []func(){func() {}, c.flushAll, c.rewrite} {
		changeLayout()
		snapshot := c.seal()
		for _, request := range []Request{listing, grouping} {
			request.Order = pickOne(c.random, OrderAscending, OrderDescending)
			expected, err := c.nodes[0].engine.Execute(t.Context(), snapshot, request)
			if err != nil {
				t.Fatal(err)
			}
			pageBytes := measureRows(expected.Rows)
			c.nodes[0].engine.ClearCaches()
			actual, err := c.nodes[0].engine.Execute(startLimitedRead(t, 2*pageBytes), snapshot, request)
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("group_by=%v: err=%v, or the page differs from that without a limit", request.GroupBy, err)
			}
			_, _ = c.nodes[0].engine.Execute(t.Context(), snapshot, request) // The caches must not avoid a refusal.
			_, err = c.nodes[0].engine.Execute(startLimitedRead(t, pageBytes-1), snapshot, request)
			if !admission.IsOverRequestLimit(err) {
				t.Errorf("group_by=%v: err=%v, expected the limit of the request", request.GroupBy, err)
			}
		}
	}
}

// The sketches of a page are far larger than its JSON.
func TestAggregateIsReadInAsManyStepsAsItNeeds(t *testing.T) {
	const groupCount, rowsPerGroup, limitBytes = 600, 100, 8 << 20
	var blocks []*block.Block
	for group := range groupCount {
		rows := make([]blocktest.Row, rowsPerGroup)
		for index := range rows {
			rows[index] = blocktest.Row{"time": 1, "attr.id": group, "attr.size": math.Pow(2, float64(index))}
		}
		blocks = append(blocks, blocktest.Build("tenant", model.Logs, rows...))
	}
	engine, request := newMemoryEngine(blocks), countRequest
	request.GroupBy, request.Limit = []string{"attr.id"}, MaxLimit
	request.Aggregates = nil
	for bound := range 16 {
		request.Aggregates = append(request.Aggregates, Aggregate{
			Op: OpQuantile, Field: "attr.size", Q: new(0.5), Filter: []Filter{{Field: "attr.size", Op: ">", Value: bound}},
		})
	}
	actual, err := engine.Execute(startLimitedRead(t, limitBytes), memorySnapshot, request)
	expected, _ := engine.Execute(t.Context(), memorySnapshot, request)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("err=%v, or the page differs from that without a limit", err)
	}
}

// Together, the responses of the nodes exceed the limit.
func TestScanAsksFewerNodesAtOnceIfMemoryIsShort(t *testing.T) {
	const rowBytes = 2000
	c, snapshot := newLoadedCluster(t, Options{}, 100, func(number int) blocktest.Row {
		return blocktest.Row{"time": 1, "attr.id": fmt.Sprint(number, strings.Repeat("x", rowBytes))}
	})
	countRows := func(ctx context.Context) (rowCount int64) {
		request := ScanRequest{Signal: model.Logs, Times: model.AllTime}
		if err := c.nodes[0].engine.Scan(ctx, snapshot, request, func(rows *block.Block) error {
			rowCount += int64(rows.RowCount)
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		return rowCount
	}
	expected := countRows(t.Context())
	if actual := countRows(startLimitedRead(t, expected*rowBytes*9/10)); actual != expected {
		t.Errorf("row_count=%d, expected %d", actual, expected)
	}
}

// TestRepeatedResourceIsNotExpandedBeyondTheLimit bounds the largest allocations: 4,000 rows expand to 400 MB.
func TestRepeatedResourceIsNotExpandedBeyondTheLimit(t *testing.T) {
	const rowCount, limitBytes = 4000, 32 << 20
	builder, commandLine := block.NewBuilder("tenant", model.Logs), strings.Repeat("x", 100_000)
	for number := range rowCount {
		builder.AppendBlock(blocktest.Build("tenant", model.Logs,
			blocktest.Row{"time": number, "attr.id": number, "resource.command_line": commandLine}))
	}
	engine := newMemoryEngine([]*block.Block{builder.Snapshot()})
	grouping := countRequest
	grouping.GroupBy, grouping.Limit = []string{"resource.command_line", "attr.id"}, 10
	for _, request := range []Request{{Signal: model.Logs, End: math.MaxInt64, Limit: MaxLimit}, grouping} {
		var result *Result
		var err error
		peakBytes := measurePeakHeap(func() {
			result, err = engine.Execute(startLimitedRead(t, limitBytes), memorySnapshot, request)
		})
		isExpected := admission.IsOverRequestLimit(err)
		if len(request.GroupBy) > 0 {
			isExpected = err == nil && len(result.Rows) == request.Limit
		}
		if !isExpected || peakBytes > 8*limitBytes {
			t.Errorf("group_by=%v: err=%v peak_bytes=%d with limit_bytes=%d", request.GroupBy, err, peakBytes, limitBytes)
		}
	}
}

// measurePeakHeap returns the greatest growth of the live heap that collections find while work runs.
func measurePeakHeap(work func()) (peakBytes int64) {
	measureHeap := func() int64 {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		return int64(samples[0].Value.Uint64())
	}
	initialBytes, done := measureHeap(), make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return peakBytes
		default:
			peakBytes = max(peakBytes, measureHeap()-initialBytes)
		}
	}
}

func TestCachedFirstRowsUseTheEntriesOfTheCurrentPlan(t *testing.T) {
	c, _ := newLoadedCluster(t, Options{}, 1, newNumberedRow)
	c.flushAll()
	engine, snapshot := c.nodes[0].engine, c.seal()
	program, err := engine.compileShape(scan.Shape{Signal: model.Logs})
	if err != nil {
		t.Fatal(err)
	}
	reader := engine.newCoordinator(t.Context(), snapshot, program)
	for _, isArchived := range []bool{false, true} {
		step, _ := reader.newStepPlanner(t.Context(), kernel.Page{}).planStep(t.Context(), model.AllTime)
		step.Release()
		units := step.Units
		for index := 0; isArchived && index < len(units); index++ {
			units[index].Archived = c.state.GetPart(units[index].Part)
		}
		first, err := reader.narrowToFirstRows(t.Context(), model.AllTime, units, kernel.Page{Limit: 100})
		units = first.Units
		lacksEntry := func(unit dispatch.Unit) bool { return unit.Archived == nil }
		if err != nil || len(units) == 0 || isArchived && slices.ContainsFunc(units, lacksEntry) {
			t.Errorf("is_archived=%t: units=%v err=%v, expected the entries of the plan", isArchived, units, err)
		}
	}
}

// Until an attribute has too many values, a table holds those that arrive first, whatever their size.
func TestRefusalOfAWildcardDoesNotDependOnTheLayout(t *testing.T) {
	const limitBytes = 16 << 20
	var blocks []*block.Block
	for number, sizeBytes := range []int{1, 8000} {
		rows := make([]blocktest.Row, kernel.MaxWildcardValues)
		for index := range rows {
			rows[index] = blocktest.Row{"time": 1, "attr.id": fmt.Sprint(index, strings.Repeat("x", sizeBytes)),
				"attr.a": index % 3, "attr.z": number}
		}
		blocks = append(blocks, blocktest.Build("tenant", model.Logs, rows...))
	}
	request := countRequest
	request.GroupBy = []string{"attr.*"}
	for layout := range 2 {
		store := scantest.NewStore(nil)
		for _, rows := range blocks {
			if err := store.AddPart(false, rows); err != nil {
				t.Fatal(err)
			}
		}
		engine := NewEngine(Options{Transport: store, Catalog: store, Logs: store, Parts: store})
		snapshot := catalog.Snapshot{Tenant: "tenant", Epoch: scantest.Epoch}
		result, err := engine.Execute(startLimitedRead(t, limitBytes), snapshot, request)
		if err != nil || len(result.Rows) != 5 {
			t.Errorf("layout=%d gives result=%v err=%v, expected 5 rows", layout, result, err)
		}
		slices.Reverse(blocks)
	}
}

func TestWildcardStepsGiveTheRowsOfOneTable(t *testing.T) {
	c, _ := newLoadedCluster(t, Options{}, 100, func(number int) blocktest.Row {
		row := blocktest.Row{"time": 1 + number, "attr.a": number % 1000, "attr.b": number % 1001, "attr.c": number,
			"attr.d": fmt.Sprint(number % 999), "attr.e": number%2 == 0, fmt.Sprint("attr.f", number%50): number % 70}
		if number%2 == 0 {
			row["attr.g"], row["resource.zone"] = number%2000, fmt.Sprint(number%3)
		}
		return row
	})
	for _, changeLayout := range []func(){func() {}, c.flushAll, c.rewrite, c.rewrite} {
		changeLayout()
		snapshot, engine := c.seal(), pickOne(c.random, c.nodes...).engine
		request := countRequest
		request.GroupBy = []string{"attr.*", "resource.*"}
		shape, _ := convertRequest(&request)
		program, err := engine.compileShape(shape)
		if err != nil {
			t.Fatal(err)
		}
		subject := engine.newCoordinator(t.Context(), snapshot, program)
		for _, first := range []kernel.Page{{Limit: 1000}, {Limit: 777, Descending: true}, {Limit: MaxLimit}} {
			for page := first; ; {
				expected, expectedKey, expectedErr := subject.listGroups(t.Context(), model.AllTime, page)
				actual, nextKey, err := subject.assembleWildcardPage(t.Context(), model.AllTime, page, subject.memory)
				if err != nil || expectedErr != nil || len(actual) == 0 || !reflect.DeepEqual(actual, expected) ||
					!slices.Equal(nextKey, expectedKey) {
					t.Fatalf("page=%+v has row_count=%d err=%v, expected %d err=%v",
						page, len(actual), err, len(expected), expectedErr)
				}
				if page.AfterKey = nextKey; nextKey == nil {
					break
				}
			}
		}
	}
}

func TestRegularExpressionsAreReserved(t *testing.T) {
	const limitBytes = 2 << 20
	controller := admission.NewController(admission.Options{MemoryBytes: 4 * limitBytes, ProcessorCount: 1})
	for index := range 15 { // Other tenants leave room only for a small read.
		_, other := controller.Start(t.Context(), admission.Read, fmt.Sprint(index))
		defer other.Finish()
		if other.Reserve(limitBytes/8) != nil {
			t.Fatalf("tenant=%d cannot reserve", index)
		}
	}
	engine := newMemoryEngine([]*block.Block{blocktest.Build("tenant", model.Logs, blocktest.Row{"time": 1, "body": "a"})})
	for pattern, isRefused := range map[string]bool{"a.": false, ".{0,1000}.{0,1000}.{0,1000}a": true} {
		ctx, read := controller.Start(t.Context(), admission.Read, "tenant")
		request := countRequest
		request.Filter = []Filter{{Field: "body", Op: OpRegex, Value: pattern}}
		_, err := engine.Execute(ctx, memorySnapshot, request)
		if read.Finish(); model.HasCode(err, model.CodeRateLimited) != isRefused || !isRefused && err != nil {
			t.Errorf("pattern=%q gives err=%v, expected is_refused=%t", pattern, err, isRefused)
		}
	}
}

// The results that a task holds must leave room for its next chunk beside what the caller retains.
func TestDividedScanWaitsForNoMemoryOfItsOwn(t *testing.T) {
	const limitBytes, smallPartCount, partCount = 16 << 20, 63, 127
	store := scantest.NewStore(nil)
	for index := range partCount {
		if err := store.AddPart(false, blocktest.Build("tenant", model.Logs, blocktest.Row{"time": 1 + index})); err != nil {
			t.Fatal(err)
		}
	}
	engine := NewEngine(Options{Transport: store, Catalog: store, Logs: store, Parts: store})
	engine.RegisterSelector("padded", func([]byte) (Selector, error) {
		return Selector{Reduce: func(_ context.Context, rows *block.Block) ([]byte, error) {
			if rows.GetTimes()[0] <= smallPartCount { // These let the batches grow.
				return []byte{0}, nil
			}
			return make([]byte, limitBytes/64), nil
		}}, nil
	})
	ctx, read := scantest.NewControllerWithoutRefusals(t, limitBytes).Start(t.Context(), admission.Read, "tenant")
	defer read.Finish()
	resultCount := 0
	err := errors.Join(read.Reserve(limitBytes), engine.ScanReduced(ctx,
		catalog.Snapshot{Tenant: "tenant", Epoch: scantest.Epoch},
		ScanRequest{Signal: model.Logs, Times: model.AllTime, Selector: "padded", ResponseBytes: limitBytes / 16},
		func([]byte) error { resultCount++; return nil }))
	if err != nil || resultCount != partCount {
		t.Errorf("result_count=%d err=%v, expected %d results", resultCount, err, partCount)
	}
}

// The search for the times of a block must not count toward the limit of a request that is close to it.
func TestBlockIsHalvedBesideWhatTheCallerRetains(t *testing.T) {
	const limitBytes, rowCount = 1 << 20, 64
	rows := make([]blocktest.Row, rowCount)
	for index := range rows {
		rows[index] = blocktest.Row{"time": 1 + index, "attr.text": fmt.Sprint(index, strings.Repeat("x", limitBytes/rowCount))}
	}
	engine := newMemoryEngine([]*block.Block{blocktest.Build("tenant", model.Logs, rows...)})
	ctx, actualCount := startLimitedRead(t, limitBytes), 0
	err := errors.Join(admission.Reserve(ctx, limitBytes), engine.Scan(ctx, memorySnapshot,
		ScanRequest{Signal: model.Logs, Times: model.AllTime},
		func(source *block.Block) error { actualCount += source.RowCount; return nil }))
	if err != nil || actualCount != rowCount {
		t.Errorf("row_count=%d err=%v, expected %d rows", actualCount, err, rowCount)
	}
}

func TestRefusalOfRowsOfOneNanosecondDoesNotDependOnTheLayout(t *testing.T) {
	const limitBytes, rowCount = 1 << 20, 64
	var rows []blocktest.Row
	var entries []*block.Block
	for index := range rowCount {
		row := blocktest.Row{"time": 1, "attr.text": fmt.Sprint(index, strings.Repeat("x", limitBytes/rowCount))}
		rows, entries = append(rows, row), append(entries, blocktest.Build("tenant", model.Logs, row))
	}
	whole, store := blocktest.Build("tenant", model.Logs, rows...), scantest.NewStore(nil)
	if err := store.AddPart(false, whole); err != nil {
		t.Fatal(err)
	}
	for layout, engine := range map[string]*Engine{
		"entries": newMemoryEngine(entries), "one entry": newMemoryEngine([]*block.Block{whole}),
		"part": NewEngine(Options{Transport: store, Catalog: store, Logs: store, Parts: store}),
	} {
		var actual []string
		err := engine.Scan(startLimitedRead(t, limitBytes), memorySnapshot,
			ScanRequest{Signal: model.Logs, Times: model.AllTime}, func(source *block.Block) error {
				actual = append(actual, blocktest.FormatRows(source)...)
				return nil
			})
		if slices.Sort(actual); err != nil || !slices.Equal(actual, slices.Sorted(slices.Values(blocktest.FormatRows(whole)))) {
			t.Errorf("%s: row_count=%d, error=%v; expected each of %d rows once", layout, len(actual), err, rowCount)
		}
	}
}

// A table must drop the groups beyond its page long before they fill the memory of a request.
func TestSmallPageOfLargeKeysNeedsLittleMemory(t *testing.T) {
	var blocks []*block.Block
	for number := range 600 {
		row := blocktest.Row{"time": 1, "attr.id": fmt.Sprint(number, strings.Repeat("x", 2000))}
		blocks = append(blocks, blocktest.Build("tenant", model.Logs, row))
	}
	request := countRequest
	request.GroupBy, request.Limit = []string{"attr.id"}, 1
	if _, err := newMemoryEngine(blocks).Execute(startLimitedRead(t, 2<<20), memorySnapshot, request); err != nil {
		t.Error(err)
	}
}
