package otlp_test

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/otlp/otlptest"
)

// readCorpus returns the payloads of signal in the otlpcorpus directory that OTLP_CORPUS names.
func readCorpus(b *testing.B, signal model.Signal) (payloads [][]byte) {
	b.Helper()
	directory := os.Getenv("OTLP_CORPUS")
	if directory == "" {
		b.Skip("OTLP_CORPUS does not name an otlpcorpus directory")
	}
	data, err := os.ReadFile(filepath.Join(directory, signal.String()+".otlp"))
	if err != nil {
		b.Fatal(err)
	}
	const frameHeaderSize = 18
	for len(data) > 0 {
		start := frameHeaderSize + int(binary.LittleEndian.Uint16(data[16:]))
		end := start + int(binary.LittleEndian.Uint32(data))
		payloads, data = append(payloads, data[start:end]), data[end:]
	}
	return payloads
}

// benchmarkDecode decodes payloads and, if isAppended, spreads them over the memtables of 8 shards.
func benchmarkDecode(b *testing.B, signal model.Signal, payloads [][]byte, isAppended bool) {
	b.Helper()
	b.ReportAllocs()
	var rowCount int
	var payload []byte
	var builders [8]*block.Builder
	for index := range builders {
		builders[index] = block.NewBuilder("tenant", signal)
	}
	for b.Loop() {
		for index := range builders {
			builders[index] = block.NewBuilderLike(builders[index], 1.1)
		}
		for index := range payloads {
			payload = append(payload[:0], payloads[index]...) // As after decompression, the payload is in the cache.
			batch, err := otlp.Decode(payload, otlp.Options{Signal: signal})
			if err != nil || batch.RejectedCount > 0 {
				b.Fatalf("Decode() = %+v, %v", batch, err)
			}
			rowCount += batch.Records.RowCount()
			if isAppended {
				builders[index%len(builders)].AppendRecords(batch.Records, uint64(index))
			}
			batch.Release()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(rowCount), "ns/row")
	b.ReportMetric(float64(len(payloads)), "batches/op")
}

func BenchmarkCorpus(b *testing.B) {
	for _, signal := range model.Signals {
		b.Run(signal.String()+"/decode", func(b *testing.B) {
			benchmarkDecode(b, signal, readCorpus(b, signal), false)
		})
		b.Run(signal.String()+"/append", func(b *testing.B) { benchmarkDecode(b, signal, readCorpus(b, signal), true) })
	}
	// Each request has its metrics and points in a new order, and a tenth of its number points in a new series.
	b.Run("shuffled_with_churn/append", func(b *testing.B) {
		random := rand.New(rand.NewPCG(1, 1))
		payloads := readCorpus(b, model.Metrics)
		for index := range payloads {
			var request metricspb.MetricsData
			if err := proto.Unmarshal(payloads[index], &request); err != nil {
				b.Fatal(err)
			}
			metrics := request.GetResourceMetrics()[0].GetScopeMetrics()[0].GetMetrics()
			random.Shuffle(len(metrics), func(i, j int) { metrics[i], metrics[j] = metrics[j], metrics[i] })
			for _, metric := range metrics {
				points := append(metric.GetSum().GetDataPoints(), metric.GetGauge().GetDataPoints()...)
				random.Shuffle(len(points), func(i, j int) { points[i], points[j] = points[j], points[i] })
				for _, point := range points {
					if random.IntN(10) == 0 {
						value := &commonpb.AnyValue{
							Value: &commonpb.AnyValue_StringValue{StringValue: strconv.Itoa(random.Int())},
						}
						point.Attributes = append(point.Attributes, &commonpb.KeyValue{Key: "pod", Value: value})
					}
				}
			}
			payloads[index] = otlptest.Marshal(&request)
		}
		benchmarkDecode(b, model.Metrics, payloads, true)
	})
}

func BenchmarkRemoteWrite(b *testing.B) {
	var request prompb.WriteRequest
	for index := range 500 {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels: []prompb.Label{
				{Name: "__name__", Value: "queue_" + strconv.Itoa(index/10) + "_requests_total"},
				{Name: "instance", Value: "checkout-7f9c-0001"},
				{Name: "job", Value: "checkout"}, {Name: "partition", Value: strconv.Itoa(index % 10)},
				{Name: "version", Value: "1.42.0"},
			},
			Samples: []prompb.Sample{{Value: float64(index), Timestamp: 1.8e12}},
		})
	}
	payload := mustSucceed(request.Marshal())
	for b.Loop() {
		mustSucceed(otlp.Decode(payload, otlp.Options{Format: otlp.FormatRemoteWrite1})).Release()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(request.Timeseries)), "ns/sample")
}

// BenchmarkCorpusJSON converts the first requests of each signal, as the Collector writes them in JSON.
func BenchmarkCorpusJSON(b *testing.B) {
	for _, signal := range model.Signals {
		b.Run(signal.String(), func(b *testing.B) {
			var bodies [][]byte
			var sizeBytes int64
			for _, payload := range readCorpus(b, signal)[:200] {
				json, _ := convertWithCollector(signal, payload)
				bodies, sizeBytes = append(bodies, json), sizeBytes+int64(len(json))
			}
			b.SetBytes(sizeBytes)
			for b.Loop() {
				for _, body := range bodies {
					mustSucceed(otlp.ConvertJSON(signal, body))
				}
			}
		})
	}
}
