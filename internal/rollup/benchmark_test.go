package rollup

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// The benchmarks measure one replica of services with the rates of the full load. Run them with -cpu 1.

// generateEpochs returns, for each half second of times, the rows of each signal that arrive in it.
func generateEpochs(b *testing.B, serviceCount int, times model.TimeRange) (epochs [][]*block.Block, rowCount int) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 1, ServiceCount: serviceCount})
	if err != nil {
		b.Fatal(err)
	}
	builders := map[int64]*[model.SignalCount]*block.Builder{}
	options := loadgen.GenerateOptions{Times: times, ConstantRate: true, WorkerCount: 1}
	_, err = fleet.Generate(b.Context(), options, func(batch *loadgen.Batch) error {
		decodedBatch, err := otlp.Decode(batch.Payload, otlp.Options{Signal: batch.Signal, Source: batch.Source})
		if err != nil {
			return err
		}
		defer decodedBatch.Release()
		rows := decodedBatch.Records.ToBlock()
		if rows.RowCount == 0 {
			return nil
		}
		number := slices.Max(rows.GetTimes()) / int64(time.Second/2)
		if builders[number] == nil {
			builders[number] = new([model.SignalCount]*block.Builder)
		}
		if builders[number][batch.Signal] == nil {
			builders[number][batch.Signal] = block.NewBuilder(testTenants[0], batch.Signal)
		}
		builders[number][batch.Signal].AppendBlock(rows)
		rowCount += rows.RowCount
		return nil
	})
	if err != nil {
		b.Fatal(err)
	}
	for _, number := range slices.Sorted(maps.Keys(builders)) {
		var blocks []*block.Block
		for _, builder := range builders[number] {
			if builder != nil {
				blocks = append(blocks, builder.Snapshot())
			}
		}
		epochs = append(epochs, blocks)
	}
	return epochs, rowCount
}

func followAndCheckpoint(b *testing.B, c *testCluster, epochs [][]*block.Block) {
	const epochsPerCheckpoint = 450
	for index, blocks := range epochs {
		b.StopTimer()
		for _, rows := range blocks {
			c.appendBatch(0, rows)
		}
		c.sealEpoch()
		b.StartTimer()
		if index%2 == 1 {
			c.runOnAll((*Store).followEpochs)
			_, err := c.stores[0].mergeInMemory(b.Context())
			c.requireSuccess(err)
		}
		if (index+1)%epochsPerCheckpoint == 0 {
			c.runOnAll((*Store).writeCheckpoint)
		}
	}
}

func BenchmarkFollow(b *testing.B) {
	const serviceCount, lengthNanos = 16, int64(225 * time.Second)
	endNanos := newTestCluster(b, 1).nowNanos
	epochs, rowCount := generateEpochs(b, serviceCount, model.TimeRange{Start: endNanos - lengthNanos, End: endNanos})
	b.ReportAllocs()
	var c *testCluster
	for b.Loop() {
		c = newTestCluster(b, 1)
		followAndCheckpoint(b, c, epochs)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/record")
	b.ReportMetric(testutil.ToFloat64(c.stores[0].metrics.receivedBytes)/float64(rowCount), "sent-B/record")
	b.ReportMetric(float64(c.stores[0].measureSegments().diskBytes)/float64(rowCount), "stored-B/record")
}

func BenchmarkRead(b *testing.B) {
	const serviceCount = 4
	c := newTestCluster(b, 1)
	getGrid := func(length, step time.Duration) summary.Grid {
		return summary.NewGrid(model.TimeRange{Start: c.nowNanos - int64(length), End: c.nowNanos}, int64(step))
	}
	epochs, _ := generateEpochs(b, serviceCount, getGrid(32*time.Minute, time.Minute).GetTimes())
	followAndCheckpoint(b, c, epochs)
	snapshot := catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	services, err := c.stores[0].ListServices(b.Context(), snapshot, model.AllTime)
	c.requireSuccess(err)
	grids := summary.Grids{getGrid(30*time.Minute, time.Minute), getGrid(5*time.Minute, 10*time.Second)}
	for name, request := range map[string]Request{
		"health":         {Services: services, Grids: grids, Tables: summary.Health},
		"spans and logs": {Services: services, Grids: grids, Tables: storedTables &^ summary.Health},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				c.requireSuccess(c.stores[0].Visit(b.Context(), snapshot, request, func(*summary.Summary) error {
					return nil
				}))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*serviceCount), "µs/service")
		})
	}
}

// BenchmarkRecentRead has the reads of an investigation under the newest epoch, whose cells are in files and in memory.
func BenchmarkRecentRead(b *testing.B) {
	const serviceCount = 8
	c := newTestCluster(b, 1)
	getGrids := func(age, length, step time.Duration) summary.Grids {
		times := model.TimeRange{Start: c.nowNanos - int64(age+length), End: c.nowNanos - int64(age)}
		return summary.Grids{summary.NewGrid(times, int64(step))}
	}
	epochs, _ := generateEpochs(b, serviceCount, getGrids(0, 5*time.Minute, time.Minute)[0].GetTimes())
	followAndCheckpoint(b, c, epochs)
	store, snapshot := c.stores[0], catalog.Snapshot{Tenant: testTenants[0], Epoch: c.sealEpoch()}
	services, err := store.ListServices(b.Context(), snapshot, model.AllTime)
	c.requireSuccess(err)
	var partitions []Partition
	for _, service := range services {
		partitions = append(partitions, GetPartition(snapshot.Tenant, service))
	}
	visitAll := func(request Request) func() error {
		return func() error {
			return store.Visit(b.Context(), snapshot, request, func(*summary.Summary) error { return nil })
		}
	}
	lastMinute := getGrids(0, time.Minute, time.Minute)
	for name, read := range map[string]func() error{
		"buckets of three minutes": visitAll(Request{
			Services: services, Grids: getGrids(0, 3*time.Minute, 10*time.Second), Tables: summary.Health,
		}),
		"last minute":    visitAll(Request{Partitions: partitions, Grids: lastMinute, Tables: storedTables}),
		"earlier minute": visitAll(Request{Partitions: partitions, Grids: getGrids(3*time.Minute, time.Minute, time.Minute), Tables: storedTables}),
		"row count": func() error {
			_, _, err := store.CountStoredRows(b.Context(), snapshot, model.Logs, services, lastMinute[0].GetTimes())
			return err
		},
		"versions": func() error {
			_, err := store.GetVersions(b.Context(), snapshot, partitions, lastMinute)
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				c.requireSuccess(read())
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1000/float64(b.N*serviceCount), "µs/service")
		})
	}
}
