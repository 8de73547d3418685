package query

import (
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// shardStore is 30 s of one of the 96 shards of the full load, as a memtable or as its flushed part.
type shardStore struct {
	*scantest.Store
	times    model.TimeRange
	services []string
}

func generateShard(b *testing.B) (memtable, flushedStore *shardStore) {
	b.Helper()
	const shardCount = 96
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 1, Scale: 1})
	if err != nil {
		b.Fatal(err)
	}
	start := time.Date(2027, 1, 7, 10, 0, 0, 0, time.UTC).UnixNano()
	options := loadgen.GenerateOptions{
		Times: model.TimeRange{Start: start, End: start + 30*second}, Partition: loadgen.Partition{Count: shardCount},
		ConstantRate: true, WorkerCount: 2,
	}
	var mutex sync.Mutex
	var logIndex uint64
	services := map[string]bool{}
	builders := map[model.Signal]*block.Builder{}
	_, err = fleet.Generate(b.Context(), options, func(batch *loadgen.Batch) error {
		decodedBatch, err := otlp.Decode(batch.Payload,
			otlp.Options{Signal: batch.Signal, Tenant: "tenant", Source: batch.Source, MaxTime: math.MaxInt64})
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if builders[batch.Signal] == nil {
			builders[batch.Signal] = block.NewBuilder("tenant", batch.Signal)
		}
		logIndex, services[batch.Service] = logIndex+1, true
		builders[batch.Signal].AppendRecords(decodedBatch.Records, logIndex)
		return nil
	})
	if err != nil {
		b.Fatal(err)
	}
	var blocks []*block.Block
	for _, builder := range builders {
		blocks = append(blocks, builder.Snapshot())
	}
	memtable = &shardStore{
		Store: scantest.NewStore(blocks), times: options.Times, services: slices.Sorted(maps.Keys(services)),
	}
	flushedStore = new(*memtable)
	flushedStore.Store = scantest.NewStore(nil)
	if err := flushedStore.AddPart(false, blocks...); err != nil {
		b.Fatal(err)
	}
	return memtable, flushedStore
}

// BenchmarkOneService runs the reads of an investigation on one shard, for each of its services in turn, with empty
// caches.
func BenchmarkOneService(b *testing.B) {
	memtable, flushedStore := generateShard(b)
	ctx := newSerialContext(b)
	execute := func(request Request) func(*Engine, model.TimeRange, []Filter) error {
		return func(engine *Engine, times model.TimeRange, filters []Filter) error {
			filteredRequest := request
			filteredRequest.Start, filteredRequest.End, filteredRequest.Filter = model.Time(times.Start),
				model.Time(times.End),
				slices.Concat(filters, request.Filter)
			_, err := engine.Execute(ctx, memorySnapshot, filteredRequest)
			return err
		}
	}
	scan := func(signal model.Signal) func(*Engine, model.TimeRange, []Filter) error {
		columns := []string{
			block.ColumnName, block.ColumnStatus, block.ColumnDuration, block.ColumnTemplate, block.ColumnValue,
			block.ColumnTraceID, block.ColumnSpanID, block.AttributePrefix + "*",
		}
		return func(engine *Engine, times model.TimeRange, filters []Filter) error {
			request := ScanRequest{Signal: signal, Times: times, Filter: filters, Columns: columns}
			return engine.Scan(ctx, memorySnapshot, request, func(*block.Block) error { return nil })
		}
	}
	meanDuration := Request{
		Signal: model.Traces, GroupBy: []string{"status"}, Aggregates: []Aggregate{{Op: OpAvg, Field: "duration_ns"}},
	}
	reads := []struct {
		name     string
		isAbsent bool // The shard has no host of the service, like 85% of the shards.
		run      func(*Engine, model.TimeRange, []Filter) error
	}{
		{name: "scan_spans", run: scan(model.Traces)},
		{name: "scan_logs", run: scan(model.Logs)},
		{name: "aggregate_spans", run: execute(meanDuration)},
		{name: "aggregate_logs", run: execute(Request{
			Signal: model.Logs, GroupBy: []string{"severity"}, Aggregates: []Aggregate{{Op: OpCount}},
		})},
		{name: "aggregate_points", run: execute(Request{
			Signal: model.Metrics, Filter: []Filter{{Field: "name", Op: OpContains, Value: "cpu"}},
			Aggregates: []Aggregate{{Op: OpMax, Field: "value"}},
		})},
		{name: "list_logs", run: execute(Request{Signal: model.Logs, Limit: 5})},
		{name: "absent_service", isAbsent: true, run: execute(meanDuration)},
	}
	for _, store := range []*shardStore{memtable, flushedStore} {
		for _, read := range reads {
			b.Run(map[*shardStore]string{memtable: "memtable/", flushedStore: "flushed/"}[store]+
				read.name, func(b *testing.B) {
				engine := NewEngine(Options{Transport: store, Catalog: store, Logs: store, Parts: store, CacheBytes: 1})
				for index := 0; b.Loop(); index++ {
					service := store.services[index*7%len(store.services)]
					if read.isAbsent {
						service += "-absent"
					}
					err := read.run(engine, store.times, []Filter{{Field: "service", Op: OpEqual, Value: service}})
					if err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
