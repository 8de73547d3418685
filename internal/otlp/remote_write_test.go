package otlp_test

import (
	"math"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

const sampleMillis = 1_800_000_000_000

var nativeHistogram = &histogram.Histogram{
	Schema: 1, Count: 4, Sum: 9.5, ZeroCount: 1, PositiveSpans: []histogram.Span{{Offset: 2, Length: 2}},
	PositiveBuckets: []int64{1, 1},
}

func newLabels(pairs ...string) (labels []prompb.Label) {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		labels = append(labels, prompb.Label{Name: pairs[0], Value: pairs[1]})
	}
	return labels
}

func newRemoteWrite1() []byte {
	return mustSucceed((&prompb.WriteRequest{
		Timeseries: []prompb.TimeSeries{
			{
				Labels: newLabels("job", "api", "__name__", "requests_total", "instance", "a:80",
					"code", "200", "empty", ""),
				Samples: []prompb.Sample{{Value: 5, Timestamp: sampleMillis}, {
					Value: math.Float64frombits(otlp.StaleNaN), Timestamp: sampleMillis + 1,
				}},
				Exemplars: []prompb.Exemplar{{Labels: newLabels("trace_id", "ab"), Value: 1, Timestamp: sampleMillis}},
			},
			{Labels: newLabels("__name__", "latency"), Histograms: []prompb.Histogram{
				prompb.FromIntHistogram(sampleMillis, nativeHistogram),
			}},
			{Labels: newLabels("__name__", "latency", "job", "api", "instance", "a:80"), Exemplars: []prompb.Exemplar{
				{Value: 2, Timestamp: sampleMillis},
			}},
		},
		Metadata: []prompb.MetricMetadata{
			{Type: prompb.MetricMetadata_COUNTER, MetricFamilyName: "requests", Help: "Requests."},
		},
	}).Marshal())
}

func newRemoteWrite2() []byte {
	return mustSucceed((&writev2.Request{
		Symbols: []string{
			"", "__name__", "requests_total", "code", "200", "instance", "a:80", "job", "api", "trace_id",
			"ab", "Requests.", "latency",
		},
		Timeseries: []writev2.TimeSeries{
			{
				LabelsRefs: []uint32{1, 2, 3, 4, 5, 6, 7, 8},
				Samples: []writev2.Sample{{Value: 5, Timestamp: sampleMillis}, {
					Value: math.Float64frombits(otlp.StaleNaN), Timestamp: sampleMillis + 1,
				}},
				Exemplars: []writev2.Exemplar{{LabelsRefs: []uint32{9, 10}, Value: 1, Timestamp: sampleMillis}},
				Metadata:  writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_COUNTER, HelpRef: 11},
			},
			{LabelsRefs: []uint32{1, 12}, Histograms: []writev2.Histogram{
				writev2.FromIntHistogram(0, sampleMillis, nativeHistogram),
			}},
			{LabelsRefs: []uint32{1, 12, 5, 6, 7, 8}, Exemplars: []writev2.Exemplar{
				{Value: 2, Timestamp: sampleMillis},
			}},
		},
	}).Marshal())
}

func TestRemoteWriteVersionsStoreTheSameRows(t *testing.T) {
	batch := mustSucceed(otlp.Decode(newRemoteWrite1(), otlp.Options{Format: otlp.FormatRemoteWrite1}))
	rows := batch.Records.ToBlock()
	second := mustSucceed(otlp.Decode(newRemoteWrite2(), otlp.Options{Format: otlp.FormatRemoteWrite2}))
	difference := cmp.Diff(blocktest.FormatRows(rows), blocktest.FormatRows(second.Records.ToBlock()))
	if difference != "" {
		t.Errorf("rows (-1.0 +2.0):\n%s", difference)
	}
	if rows.RowCount != 4 || batch.SampleCount != 2 || batch.HistogramCount != 1 || batch.ExemplarCount != 2 ||
		batch.RejectedCount != 0 {
		t.Fatalf("batch = %+v, expected 4 rows with 2 samples, 1 histogram and 2 exemplars", batch)
	}
	origin, series := rows.GetOrigin(0), rows.GetSeries(0)
	if origin.Service != "api" || origin.Host != "a:80" || rows.GetOrigin(2).Service != block.UnknownService ||
		rows.GetOrigin(3) != origin {
		t.Errorf("origin = %+v, expected service api on host a:80 for rows 0 and 3 only", origin)
	}
	if series.Kind != block.Sum || series.Description != "Requests." || otlp.GetPrometheusType(series) != "counter" ||
		len(series.Attributes) != 1 {
		t.Errorf("series = %+v, expected a described counter with the attribute code", series)
	}
	value, _ := rows.FindValue(block.ColumnValue, 1)
	flags, _ := rows.FindValue(block.ColumnFlags, 1)
	if value.Int != otlp.StaleNaN || flags.Int != block.FlagNoRecordedValue {
		t.Errorf("staleness marker has bits=%x and flags=%d", value.Int, flags.Int)
	}
}

func TestRemoteWriteRejectsOnlyInvalidSeries(t *testing.T) {
	samples := []prompb.Sample{{Value: 1, Timestamp: sampleMillis}}
	withoutSpans := prompb.FromIntHistogram(sampleMillis, &histogram.Histogram{Count: 3, PositiveBuckets: []int64{3}})
	testCases := map[string]prompb.TimeSeries{
		"no __name__":          {Labels: newLabels("job", "api"), Samples: samples},
		`name="a" is repeated`: {Labels: newLabels("__name__", "m", "a", "1", "a", "2"), Samples: samples},
		"invalid UTF-8":        {Labels: newLabels("__name__", "m", "a", "\xff"), Samples: samples},
		"timestamp=1800000000,": {
			Labels: newLabels("__name__", "m"), Samples: []prompb.Sample{{Timestamp: sampleMillis / 1000}},
		},
		"expected Unix millisecon": {
			Labels: newLabels("__name__", "m"), Samples: []prompb.Sample{{Timestamp: sampleMillis * 1e6}},
		},
		"invalid native histogram": {Labels: newLabels("__name__", "m"), Histograms: []prompb.Histogram{withoutSpans}},
	}
	for expectedMessage, invalid := range testCases {
		request := prompb.WriteRequest{
			Timeseries: []prompb.TimeSeries{invalid, {Labels: newLabels("__name__", "valid"), Samples: samples}},
		}
		batch := mustSucceed(
			otlp.Decode(mustSucceed(request.Marshal()), otlp.Options{Format: otlp.FormatRemoteWrite1, MinTime: 1e18}))
		if batch.Records.RowCount() != 1 || batch.Records.ToBlock().GetSeries(0).Name != "valid" ||
			batch.RejectedCount != 1 ||
			!strings.Contains(batch.RejectedMessage, expectedMessage) {
			t.Errorf("batch = %+v, expected one row and one rejection with %q", batch, expectedMessage)
		}
	}
}

func TestRefusedRowsLeaveTheBlockAndTheCounts(t *testing.T) {
	all := mustSucceed(otlp.Decode(newRemoteWrite2(), otlp.Options{Format: otlp.FormatRemoteWrite2}))
	batch := mustSucceed(
		otlp.Decode(newRemoteWrite2(), otlp.Options{Format: otlp.FormatRemoteWrite2, RefusedRows: []uint32{0, 2}}))
	if !cmp.Equal(blocktest.FormatRows(batch.Records.ToBlock()),
		blocktest.FormatRows(all.Records.ToBlock().Take([]uint32{1, 3}))) ||
		batch.RejectedCount != 2 || batch.SampleCount != 1 || batch.HistogramCount != 0 || batch.ExemplarCount != 1 {
		t.Errorf("batch = %+v, expected rows 1 and 3, with one sample and one exemplar", batch)
	}
}

func TestRemoteWriteRefusesTheOtherVersion(t *testing.T) {
	for format, payload := range map[otlp.Format][]byte{
		otlp.FormatRemoteWrite1: newRemoteWrite2(), otlp.FormatRemoteWrite2: newRemoteWrite1(),
	} {
		_, err := otlp.Decode(payload, otlp.Options{Format: format})
		if !model.HasCode(err, model.CodeInvalidArgument) {
			t.Errorf("Decode(format=%d) = %v, expected invalid_argument", format, err)
		}
	}
}

func TestJobWithANamespaceNamesItsService(t *testing.T) {
	for job, expectedServices := range map[string][2]string{ // Those of decoder versions 5 and 6.
		"shop/checkout": {"shop/checkout", "checkout"}, "a/b/0": {"a/b/0", "a/b/0"}, "/probe": {"/probe", "/probe"},
	} {
		payload := mustSucceed((&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
			Labels: newLabels("__name__", "up", "job", job), Samples: []prompb.Sample{{Timestamp: sampleMillis}},
		}}}).Marshal())
		for index, expected := range expectedServices {
			batch := mustSucceed(otlp.Decode(payload, otlp.Options{Format: otlp.FormatRemoteWrite1, Version: 5 + index}))
			if actual := batch.Records.ToBlock().GetOrigin(0).Service; actual != expected {
				t.Errorf("job=%s has service=%s in version=%d, expected %s", job, actual, 5+index, expected)
			}
		}
	}
}
