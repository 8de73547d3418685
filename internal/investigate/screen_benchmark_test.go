package investigate

import (
	"context"
	"sync"
	"testing"

	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/summary"
)

var benchmarkWindows = windows{
	Baseline: model.TimeRange{Start: 30_000_000 * minute, End: 30_000_015 * minute},
	Current:  model.TimeRange{Start: 30_000_015 * minute, End: 30_000_030 * minute},
}

// loadBenchmarkSummaries returns the minutes of each service of a small simulated fleet, as its home node caches them.
var loadBenchmarkSummaries = sync.OnceValues(func() ([][2][]*summary.Summary, error) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 1, ServiceCount: 12, LogsPerSecond: 1500})
	if err != nil {
		return nil, err
	}
	pieces := map[string][][]byte{}
	options := loadgen.GenerateOptions{Times: benchmarkWindows.Baseline.Union(benchmarkWindows.Current), ConstantRate: true, WorkerCount: 1}
	_, err = fleet.Generate(context.Background(), options, func(batch *loadgen.Batch) error {
		decoded, err := otlp.Decode(batch.Payload, otlp.Options{Signal: batch.Signal, Source: batch.Source})
		if err != nil {
			return err
		}
		defer decoded.Release()
		for _, built := range summary.Build(decoded.Records.ToBlock(), 0, decoded.Records.RowCount()) {
			pieces[built.Service] = append(pieces[built.Service], built.Summary.AppendEncoded(nil))
		}
		return nil
	})
	var services [][2][]*summary.Summary
	for _, encoded := range pieces {
		var minutes []int32
		for start := options.Times.Start; start < options.Times.End; start += minute {
			minutes = append(minutes, summary.GetMinute(start))
		}
		decoded, err := summary.DecodeMinutes(encoded, minutes)
		if err != nil {
			return nil, err
		}
		services = append(services, [2][]*summary.Summary{decoded[:len(decoded)/2], decoded[len(decoded)/2:]})
	}
	return services, err
})

// BenchmarkScreening measures the comparison of two 15-minute windows of one service.
func BenchmarkScreening(b *testing.B) {
	services, err := loadBenchmarkSummaries()
	if err != nil {
		b.Fatal(err)
	}
	b.Run("spans and logs", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			new(screening).screenSpansAndLogs(benchmarkWindows, services[index%len(services)], false)
		}
	})
	t, buffers := newTimeline(benchmarkWindows, minute), acquireWorkspace()
	described := make([][2]*windowMetrics, len(services))
	for index, summaries := range services {
		described[index] = describeWindows(t, summaries)
	}
	b.Run("metrics of one window", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			describeWindow(benchmarkWindows.Current, minute, services[index%len(services)][current], buffers)
			buffers.reset()
		}
	})
	b.Run("metrics of a pair", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			compareWindows(t, described[index%len(services)], buffers).screen(1)
			buffers.reset()
		}
	})
}

func describeWindows(t timeline, summaries [2][]*summary.Summary) (described [2]*windowMetrics) {
	for window, whole := range t.ranges {
		described[window] = describeWindow(whole, t.stepNanos, summaries[window], new(workspace))
	}
	return described
}
