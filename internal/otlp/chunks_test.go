package otlp_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/prometheus/prompb"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/otlp/otlptest"
)

func checkChunks(t *rapid.T, payload []byte, options otlp.Options) {
	options.RefusedRows = rapid.SampledFrom([][]uint32{nil, {0, 2}}).Draw(t, "refusedRows")
	whole, chunked := block.NewBuilder("", options.Signal), block.NewBuilder("", options.Signal)
	whole.AppendRecords(mustSucceed(otlp.Decode(payload, options)).Records, 1)
	options.ChunkBytes = rapid.IntRange(1, 500).Draw(t, "chunkBytes")
	options.VisitChunk = func(chunk *block.Records) { chunked.AppendRecords(chunk, 1) }
	options.VisitChunk(mustSucceed(otlp.Decode(payload, options)).Records)
	expected, actual := blocktest.FormatRows(whole.Snapshot()), blocktest.FormatRows(chunked.Snapshot())
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatal(difference)
	}
}

func TestChunksHaveTheRowsOfTheWholeBatch(t *testing.T) {
	for _, signal := range model.Signals {
		t.Run(signal.String(), rapid.MakeCheck(func(t *rapid.T) {
			times := model.TimeRange{Start: recordTimes.Start, End: recordTimes.Start + 2} // Equal times get ordinals.
			checkChunks(t, otlptest.Marshal(otlptest.GenerateRequest(signal, times).Draw(t, "request")),
				otlp.Options{Signal: signal})
		}))
	}
	t.Run("remote write", rapid.MakeCheck(func(t *rapid.T) {
		checkChunks(t, newRemoteWrite1(), otlp.Options{Format: otlp.FormatRemoteWrite1})
		checkChunks(t, newRemoteWrite2(), otlp.Options{Format: otlp.FormatRemoteWrite2})
		var request prompb.WriteRequest
		jobs := rapid.SampledFrom([]string{"a", "b", "kube-state-metrics"})
		for _, job := range rapid.SliceOfN(jobs, 1, 20).Draw(t, "jobs") {
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
				Labels:  newLabels("__name__", "kube_pod_info", "job", job, "namespace", "n", "pod", "ledger-0"),
				Samples: []prompb.Sample{{Timestamp: sampleMillis}, {Timestamp: sampleMillis + 1}},
			})
		}
		checkChunks(t, mustSucceed(request.Marshal()), otlp.Options{Format: otlp.FormatRemoteWrite1})
	}))
}
