package investigate

import (
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// BenchmarkNewSpanSet links about as many spans of 600 hosts as a probe does, from one block for each of 10 shards.
func BenchmarkNewSpanSet(b *testing.B) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 1, Scale: loadgen.DefaultScale})
	if err != nil {
		b.Fatal(err)
	}
	builders, batchCount := make([]*block.Builder, 10), 0
	for index := range builders {
		builders[index] = block.NewBuilder("", model.Traces)
	}
	times := model.TimeRange{Start: 30_000_000 * minute, End: 30_000_000*minute + 3*second}
	_, err = fleet.Generate(b.Context(), loadgen.GenerateOptions{Times: times, ConstantRate: true, WorkerCount: 1}, func(batch *loadgen.Batch) error {
		decoded, err := otlp.Decode(batch.Payload, otlp.Options{Signal: batch.Signal, Source: batch.Source})
		if err == nil && batch.Signal == model.Traces {
			builders[batchCount%len(builders)].AppendBlock(decoded.Records.ToBlock())
			batchCount++
		}
		return err
	})
	if err != nil {
		b.Fatal(err)
	}
	var blocks []*block.Block
	for _, builder := range builders {
		blocks = append(blocks, builder.Snapshot())
	}
	var set *spanSet
	for b.Loop() {
		set = newSpanSet(blocks)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(set.spans)), "ns/span")
}
