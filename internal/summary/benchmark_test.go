package summary_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/summary"
)

// BenchmarkBuild builds and encodes the summaries of 5 minutes of 4 services, each at the rates of the full load.
func BenchmarkBuild(b *testing.B) {
	fleet, err := loadgen.NewFleet(loadgen.Config{Seed: 1, ServiceCount: 4})
	if err != nil {
		b.Fatal(err)
	}
	var builders [model.SignalCount]*block.Builder
	for _, signal := range model.Signals {
		builders[signal] = block.NewBuilder("", signal)
	}
	times := model.TimeRange{Start: 30_000_000 * summary.MinuteNanos, End: 30_000_005 * summary.MinuteNanos}
	_, err = fleet.Generate(b.Context(), loadgen.GenerateOptions{Times: times, ConstantRate: true, WorkerCount: 1}, func(batch *loadgen.Batch) error {
		decoded, err := otlp.Decode(batch.Payload, otlp.Options{Signal: batch.Signal, Source: batch.Source})
		if err == nil {
			builders[batch.Signal].AppendBlock(decoded.Records.ToBlock())
			decoded.Release()
		}
		return err
	})
	if err != nil {
		b.Fatal(err)
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		b.Fatal(err)
	}
	for _, signal := range model.Signals {
		sorted := builders[signal].Snapshot().Sort()
		b.Run(signal.String(), func(b *testing.B) {
			var encoded []byte
			for b.Loop() {
				encoded = encoded[:0]
				for _, built := range summary.Build(sorted, 0, sorted.RowCount) {
					encoded = built.Summary.AppendEncoded(encoded)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*sorted.RowCount), "ns/record")
			b.ReportMetric(float64(len(compressor.EncodeAll(encoded, nil)))/float64(sorted.RowCount), "compressed-B/record")
		})
	}
}

// BenchmarkDecodeMinutes merges the encoded metrics of one service, from one part and from the flushes of each of its hosts.
func BenchmarkDecodeMinutes(b *testing.B) {
	const keyCount = 500
	for _, testCase := range []struct {
		name                    string
		pieceCount, minuteCount int
	}{{"merged", 2, 15}, {"flushes", 40, 1}} {
		stored := &summary.Summary{}
		var minutes []int32
		for minute := range int32(testCase.minuteCount) {
			minutes = append(minutes, minute)
			for key := range keyCount {
				counts := summary.MetricCounts{Count: 6, Identity: uint32(key), OffsetMillis: int64(minute), Observations: int64(key) * int64(minute)}
				stored.Metrics = append(stored.Metrics, summary.Row[summary.MetricCounts]{ID: uint64(key), Key: fmt.Sprint("http.server.duration.", key), Minute: minute, Counts: counts})
			}
		}
		pieces := slices.Repeat([][]byte{stored.AppendEncoded(nil)}, testCase.pieceCount)
		b.Run(testCase.name, func(b *testing.B) {
			for b.Loop() {
				if _, err := summary.DecodeMinutes(pieces, minutes); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(pieces)*len(stored.Metrics)), "ns/row")
		})
	}
}
