package investigate

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// generatePieces returns the pieces of each service of a healthy, thin fleet.
func generatePieces(t testing.TB, times model.TimeRange) map[string][]summary.Piece {
	fleet, err := loadgen.NewFleet(loadgen.Config{
		Seed: 1, ServiceCount: 20, HostCount: 200, SeriesPerHost: 1, SpansPerSecond: 400, LogsPerSecond: 400,
	})
	if err != nil {
		t.Fatal(err)
	}
	partials, pieces := map[string][]summary.Partial{}, map[string][]summary.Piece{}
	options := loadgen.GenerateOptions{Times: times, ConstantRate: true, WorkerCount: 1}
	_, err = fleet.Generate(t.Context(), options, func(batch *loadgen.Batch) error {
		decodedBatch, err := otlp.Decode(batch.Payload, otlp.Options{Signal: batch.Signal, Source: batch.Source})
		if err != nil {
			return err
		}
		defer decodedBatch.Release()
		rows := decodedBatch.Records.ToBlock()
		for _, partial := range summary.Build(rows, 0, rows.RowCount, summary.AllTables&^summary.Metrics) {
			partials[partial.Service] = append(partials[partial.Service], partial)
		}
		return nil
	})
	for service := range partials {
		combinedPieces, combineErr := new(summary.Combiner).AppendPieces(nil, partials[service],
			summary.NewStreams(), minute)
		for table := range summary.AllTables.All() {
			selectedPieces := slices.DeleteFunc(slices.Clone(combinedPieces), func(piece summary.Piece) bool {
				return piece.Table != table
			})
			mergedPieces, mergeErr := new(summary.Merger).AppendMerged(pieces[service], selectedPieces,
				summary.BucketNanos, 0)
			pieces[service], err = mergedPieces, cmp.Or(err, combineErr, mergeErr)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return pieces
}

func divideIntoChunks(grids summary.Grids) (dividedGrids summary.Grids) {
	for _, grid := range grids {
		for first := 0; first < grid.CellCount; first += summary.MaxChunkCells {
			dividedGrids = append(dividedGrids, summary.Grid{
				StartNanos: grid.StartNanos + int64(first)*grid.StepNanos, StepNanos: grid.StepNanos,
				CellCount: min(grid.CellCount-first, summary.MaxChunkCells),
			})
		}
	}
	return dividedGrids
}

// BenchmarkExamine measures one healthy service whose cells are cached, with windows of about 10 minutes.
func BenchmarkExamine(b *testing.B) {
	start := time.Date(2027, time.January, 5, 10, 0, 0, 0, time.UTC).UnixNano()
	windows := windowPair{
		baseline: model.TimeRange{Start: start + 20*second, End: start + 10*minute + 20*second},
		current:  model.TimeRange{Start: start + 11*minute, End: start + 21*minute + 30*second},
	}
	pieces := generatePieces(b, model.TimeRange{Start: start, End: start + 22*minute})
	for name, cells := range map[string]precision{"health": healthPrecision, "details": detailPrecision} {
		task := servicesTask{Layout: cells.layOutCells(windows)}
		task.Layout.Grids = divideIntoChunks(task.Layout.Grids)
		timeline, decoder := task.Layout.buildTimeline(), summary.Decoder{Tables: summary.AllTables &^ summary.Metrics}
		var services [][]*summary.Chunk
		copyCount := 10 // The chunks exceed the processor's caches, as those of a fleet do.
		if name == "health" {
			decoder.Tables, copyCount = summary.Health, 100
		}
		for _, service := range slices.Repeat(slices.Sorted(maps.Keys(pieces)), copyCount) {
			var chunks []*summary.Chunk
			for _, grid := range task.Layout.Grids {
				decoder.Grids = summary.Grids{grid}
				chunk, err := decoder.DecodeChunk(service, pieces[service])
				if err != nil {
					b.Fatal(err)
				}
				chunks = append(chunks, &chunk)
			}
			services = append(services, chunks)
		}
		decoder.Grids = task.Layout.Grids
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				chunks := services[index%len(services)]
				rollups, err := decoder.Decode(chunks[0].Service, nil, chunks)
				if err != nil {
					b.Fatal(err)
				}
				reader{snapshot: getTelemetrySnapshot()}.findSymptoms(timeline, task, rollups)
			}
		})
	}
}
