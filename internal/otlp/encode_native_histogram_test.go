package otlp

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestExportedBucketsAddUpToTheCount(t *testing.T) {
	for _, counts := range [][]float64{{2, 0, 7}, {1.6, 1.6, 1.6}, {0.4, 0.4, 0.4, 0.4, 0.4}, {0.1, 0.2, 2.2}} {
		native := &histogram.FloatHistogram{
			PositiveSpans: []histogram.Span{{Length: uint32(len(counts))}}, PositiveBuckets: counts,
		}
		for _, count := range counts {
			native.Count += count
		}
		payload, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
			Labels:     []prompb.Label{{Name: "__name__", Value: "latency"}},
			Histograms: []prompb.Histogram{prompb.FromFloatHistogram(1.8e12, native)},
		}}}).Marshal()
		if err != nil {
			t.Fatal(err)
		}
		batch, err := Decode(payload, Options{Format: FormatRemoteWrite1, Signal: model.Metrics})
		if err != nil {
			t.Fatal(err)
		}
		metrics, err := new(pmetric.ProtoUnmarshaler).UnmarshalMetrics(AppendRows(nil, batch.Records.ToBlock(), 0, 1))
		if err != nil {
			t.Fatal(err)
		}
		point := metrics.ResourceMetrics().At(0).ScopeMetrics().At(0).Metrics().At(0).
			ExponentialHistogram().DataPoints().At(0)
		var totalCount uint64
		for _, count := range point.Positive().BucketCounts().All() {
			totalCount += count
		}
		if totalCount != point.Count() || totalCount != roundCount(native.Count) {
			t.Errorf("counts=%v: the export has count=%d and buckets=%v", counts, point.Count(),
				point.Positive().BucketCounts().AsRaw())
		}
		if native.Count != math.Trunc(native.Count) {
			var violation error
			if float64(point.Count()) != native.Count {
				violation = fmt.Errorf("the export has count=%d, expected %g", point.Count(), native.Count)
			}
			knownbugtest.ExpectFailure(t, "otlp_export_rounds_counts", violation)
		}
	}
}
