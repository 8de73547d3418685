package promquery

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"github.com/prometheus/prometheus/util/teststorage"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

// The drawn points are in this range of Unix seconds.
const firstExportSeconds, endExportSeconds = 600, 1500

var drawnAttributes = []map[string]any{
	{}, {"code": 200}, {"code": 500, "instance": "C:"}, {"code": 500, "instance": "D:"},
	{"_a": 1e-7, "a_b": "first", "a.b": "second", "__b": 1e21, "1st": true, "empty": "", "host.name": "own"},
	{"code": math.Inf(-1), "list": []any{1e-7, "<\u2028\b", nil},
		"map": map[string]any{"z": 1, "b": []byte{1}, "y": 2}},
}

// drawExports returns OTLP requests in order of time. Each has one time and one resource, which changes its release.
func drawExports(t *testing.T, random *rand.Rand) (exports []pmetric.Metrics) {
	for process := range 4 {
		totals := make([]uint64, len(drawnAttributes))
		releaseSeconds := firstExportSeconds + random.IntN(600)
		for seconds := firstExportSeconds + random.IntN(300); seconds < endExportSeconds-100*process; seconds += 20 {
			request := pmetric.NewMetrics()
			resource := request.ResourceMetrics().AppendEmpty()
			attributes := map[string]any{"service.name": fmt.Sprint("s", process%2),
				"host.name": fmt.Sprint("h", process),
				"release":   min(seconds/releaseSeconds, 1), "_ratio": 1e-7}
			if process > 0 {
				attributes["service.instance.id"] = fmt.Sprint("i", process)
			}
			if err := resource.Resource().Attributes().FromRaw(attributes); err != nil {
				t.Fatal(err)
			}
			metrics := resource.ScopeMetrics().AppendEmpty().Metrics()
			for index, pointAttributes := range drawnAttributes {
				if (process > 0 && index%3 != process-1) || (index > 2 && random.IntN(8) == 0) {
					continue
				}
				totals[index] = (totals[index] + random.Uint64N(50)) % 700
				appendPoints(t, random, metrics, pcommon.Timestamp(seconds*1e9+process*1_234_567), pointAttributes,
					totals[index])
			}
			exports = append(exports, request)
		}
	}
	return exports
}

// appendPoints appends a point of each kind of metric. Some are staleness markers.
func appendPoints(
	t *testing.T, random *rand.Rand, metrics pmetric.MetricSlice, timestamp pcommon.Timestamp,
	attributes map[string]any, total uint64,
) {
	appendMetric := func(name string) pmetric.Metric {
		metric := metrics.AppendEmpty()
		metric.SetName(name)
		return metric
	}
	gauge := appendMetric("load").SetEmptyGauge().DataPoints().AppendEmpty()
	gauge.SetDoubleValue(random.Float64())
	sum := appendMetric("sent").SetEmptySum()
	sum.SetIsMonotonic(true)
	counter := sum.DataPoints().AppendEmpty()
	counter.SetIntValue(int64(total))
	classic, native := appendMetric("latency").SetEmptyHistogram(), appendMetric("size").SetEmptyExponentialHistogram()
	sum.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	classic.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	native.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	latency, size := classic.DataPoints().AppendEmpty(), native.DataPoints().AppendEmpty()
	latency.ExplicitBounds().Append(0.5, 2)
	latency.BucketCounts().Append(total, total/2, total/3)
	latency.SetCount(total + total/2 + total/3)
	latency.SetSum(float64(total))
	size.Positive().BucketCounts().Append(total+1, total/2+1)
	size.SetCount(total + total/2 + 2)
	size.SetSum(float64(total))
	pause := appendMetric("pause").SetEmptySummary().DataPoints().AppendEmpty()
	pause.SetCount(total)
	for _, quantile := range []float64{0.5, 0.99}[:random.IntN(3)] {
		value := pause.QuantileValues().AppendEmpty()
		value.SetQuantile(quantile)
		value.SetValue(random.Float64())
	}
	for _, point := range []interface {
		SetTimestamp(timestamp pcommon.Timestamp)
		SetFlags(flags pmetric.DataPointFlags)
		Attributes() pcommon.Map
	}{gauge, counter, latency, size, pause} {
		point.SetTimestamp(timestamp)
		point.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(random.IntN(12) == 0))
		if err := point.Attributes().FromRaw(attributes); err != nil {
			t.Fatal(err)
		}
	}
}

// instanceAppender adds the only label that Prometheus's translator does not: the host as a default instance.
type instanceAppender struct {
	storage.AppenderV2
	host string
}

func (a instanceAppender) Append(_ storage.SeriesRef, set labels.Labels, startMillis, timeMillis int64, value float64,
	integerHistogram *histogram.Histogram, floatHistogram *histogram.FloatHistogram, options storage.AppendV2Options,
) (storage.SeriesRef, error) {
	if !set.Has(instanceLabel) {
		set = labels.NewBuilder(set).Set(instanceLabel, a.host).Labels()
	}
	return a.AppenderV2.Append(0, set, startMillis, timeMillis, value, integerHistogram, floatHistogram, options)
}

// newPrometheusStorage returns Prometheus's own database after its own translation of exports.
func newPrometheusStorage(t *testing.T, exports []pmetric.Metrics) storage.Queryable {
	database := teststorage.New(t)
	settings := prometheusremotewrite.Settings{
		AddMetricSuffixes: true, KeepIdentifyingResourceAttributes: true,
		LabelNameUnderscoreSanitization:      config.DefaultOTLPConfig.LabelNameUnderscoreSanitization,
		LabelNamePreserveMultipleUnderscores: config.DefaultOTLPConfig.LabelNamePreserveMultipleUnderscores,
		PromoteResourceAttributes: prometheusremotewrite.NewPromoteResourceAttributes(
			config.OTLPConfig{PromoteResourceAttributes: promotedKeys}),
	}
	for _, request := range exports {
		host, _ := request.ResourceMetrics().At(0).Resource().Attributes().Get("host.name")
		appender := instanceAppender{database.AppenderV2(t.Context()), host.Str()}
		_, err := prometheusremotewrite.NewPrometheusConverter(appender).FromMetrics(t.Context(), request, settings)
		if err != nil || appender.Commit() != nil {
			t.Fatalf("append to Prometheus's storage: %v", err)
		}
	}
	return storage.QueryableFunc(func(startMillis, endMillis int64) (storage.Querier, error) {
		querier, err := database.Querier(startMillis, endMillis)
		return sortingQuerier{querier}, err
	})
}

// sortingQuerier returns series by their labels, and not by their age.
type sortingQuerier struct{ storage.Querier }

func (q sortingQuerier) Select(
	ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher,
) storage.SeriesSet {
	return q.Querier.Select(ctx, true, hints, matchers...)
}

// newLayoutEngines returns engines that have exports in a memtable, in one part, and at random in both.
func newLayoutEngines(t *testing.T, random *rand.Rand, exports []pmetric.Metrics) (engines []*Engine) {
	for layout := range 3 {
		builders := make([]*block.Builder, 1+3*(layout/2))
		for index := range builders {
			builders[index] = block.NewBuilder(testTenant, model.Metrics)
		}
		for _, request := range exports {
			payload, _ := new(pmetric.ProtoMarshaler).MarshalMetrics(request)
			batch, err := otlp.Decode(payload, otlp.Options{Tenant: testTenant})
			if err != nil || batch.RejectedCount > 0 {
				t.Fatalf("decode an export: batch=%+v, error=%v", batch, err)
			}
			builders[random.IntN(len(builders))].AppendBlock(batch.Records.ToBlock())
		}
		store := newTestStore()
		for index, builder := range builders {
			if index == 0 && layout != 1 {
				store.AddMemtable(builder.Snapshot())
			} else if err := store.AddPart(false, builder.Snapshot()); err != nil {
				t.Fatal(err)
			}
		}
		engines = append(engines, newTestEngine(store))
	}
	return engines
}
