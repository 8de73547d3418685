package promquery

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// formatCachedOutcome returns the outcome of EvaluateCached for tenant, as formatOutcome does.
func formatCachedOutcome(ctx context.Context, engine *Engine, tenant, text string, steps Steps) string {
	reader := newPartReader(engine)
	reader.snapshot.Tenant = tenant
	result, err := reader.EvaluateCached(ctx, text, steps, 0)
	return formatOutcome(reader, result.Value, result.Warnings, result.Infos, err)
}

// drawLateRows returns samples between, at and beside those of drawLongCounters, some of them staleness markers.
func drawLateRows(random *rand.Rand) (rows []blocktest.Row) {
	host, firstSeconds := random.IntN(9), 5*random.IntN(storedHourCount*720)
	for index := range 1 + random.IntN(3) {
		rows = append(rows, blocktest.Row{
			"time": (firstSeconds + 15*index) * 1e9, "host": fmt.Sprint("h", host), "name": "sent_total",
			"value": []float64{0, 1 << 50, staleMarker}[random.IntN(3)], "remote_write": true,
		})
	}
	return rows
}

// Two tenants share an engine with stored digests. The reference has the same rows in memtables, and decodes samples.
func TestCachedDigestsEqualSamplesWithLateRowsAndCancellations(t *testing.T) {
	for seed := range *differentialSeedCount {
		random := rand.New(rand.NewPCG(seed, 11))
		store, tenants := newTestStore(), []string{testTenant, "other"}
		references, blocksByTenant := map[string]*Engine{}, map[string][]*block.Block{}
		addRows := func(tenant string, rows []blocktest.Row, addPart func(*block.Block) error) {
			if err := addPart(blocktest.Build(tenant, model.Metrics, rows...)); err != nil {
				t.Fatal(err)
			}
			blocksByTenant[tenant] = append(blocksByTenant[tenant], blocktest.Build(tenant, model.Metrics, rows...))
			references[tenant] = newTestEngine(scantest.NewStore(blocksByTenant[tenant]))
			references[tenant].minCutIntervalMillis = 1 << 62
		}
		for _, tenant := range tenants {
			rows := drawLongCounters(random)
			addRows(tenant, slices.Concat(rows[:]...), func(source *block.Block) error {
				return store.AddMergedParts([]part.Layout{part.SeriesLayout, part.TimedSeriesLayout}[seed%2], source)
			})
		}
		engine := newTestEngine(store)
		for range 40 {
			tenant := tenants[random.IntN(2)]
			if random.IntN(8) == 0 {
				addRows(tenant, drawLateRows(random), func(late *block.Block) error { return store.AddPart(false, late) })
			}
			text := fmt.Sprintf(`sum by (host_name) (increase(sent_total{host_name=~"h[%s]"}[%s] offset %dh))`,
				[]string{"0-8", "0-2"}[random.IntN(2)], []string{"1h", "3h"}[random.IntN(2)], 1+random.IntN(2))
			steps := Steps{Start: random.Int64N(3) * hourMillis, Interval: hourMillis}
			steps.End = steps.Start + (7+random.Int64N(3))*hourMillis
			reader := newTestReader(references[tenant])
			reader.snapshot.Tenant, reader.releaseSlot = tenant, func() {}
			value, notes, err := reader.Evaluate(t.Context(), text, steps, 0)
			if err != nil {
				t.Fatal(err)
			}
			warnings, infos := notes.AsStrings(text, 0, 0)
			expected := formatOutcome(reader, value, warnings, infos, nil)
			var requests sync.WaitGroup
			for _, timeout := range []time.Duration{time.Duration(random.IntN(2e6)), time.Hour, time.Hour} {
				requests.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					actual := formatCachedOutcome(ctx, engine, tenant, text, steps)
					if actual != expected && (actual != "error" || !errors.Is(ctx.Err(), context.DeadlineExceeded)) {
						t.Errorf("seed=%d tenant=%s: %s at %+v is\n%.2000s\nexpected\n%.2000s",
							seed, tenant, text, steps, actual, expected)
					}
				})
			}
			if requests.Wait(); t.Failed() {
				return
			}
		}
	}
}
