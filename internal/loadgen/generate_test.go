package loadgen

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/model"
)

var testStart = time.Date(2027, 1, 7, 10, 0, 0, 0, time.UTC).UnixNano()

func newTestTimes(duration time.Duration) model.TimeRange {
	return model.TimeRange{Start: testStart, End: testStart + int64(duration)}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestFleet(t testing.TB, config Config) *Fleet {
	t.Helper()
	fleet, err := NewFleet(config)
	requireNoError(t, err)
	return fleet
}

// collectBatches returns the batches of each stream, keyed by source and signal.
func collectBatches(t *testing.T, fleet *Fleet, options GenerateOptions) map[string][]Batch {
	t.Helper()
	var mutex sync.Mutex
	streams := map[string][]Batch{}
	_, err := fleet.Generate(t.Context(), options, func(batch *Batch) error {
		mutex.Lock()
		defer mutex.Unlock()
		key := fmt.Sprint(batch.Source, "/", batch.Signal)
		batch.Payload = bytes.Clone(batch.Payload)
		streams[key] = append(streams[key], *batch)
		return nil
	})
	requireNoError(t, err)
	return streams
}

func decodeSpans(t *testing.T, batch Batch) ptrace.ResourceSpans {
	t.Helper()
	traces, err := (&ptrace.ProtoUnmarshaler{}).UnmarshalTraces(batch.Payload)
	requireNoError(t, err)
	return traces.ResourceSpans().At(0)
}

func decodeLogs(t *testing.T, batch Batch) plog.LogRecordSlice {
	t.Helper()
	logs, err := (&plog.ProtoUnmarshaler{}).UnmarshalLogs(batch.Payload)
	requireNoError(t, err)
	return logs.ResourceLogs().At(0).ScopeLogs().At(0).LogRecords()
}

func decodeMetrics(t *testing.T, batch Batch) pmetric.MetricSlice {
	t.Helper()
	metrics, err := (&pmetric.ProtoUnmarshaler{}).UnmarshalMetrics(batch.Payload)
	requireNoError(t, err)
	return metrics.ResourceMetrics().At(0).ScopeMetrics().At(0).Metrics()
}

// listRecordTimes decodes a batch with the OpenTelemetry Collector's decoder.
func listRecordTimes(t *testing.T, batch Batch) []int64 {
	t.Helper()
	var times []int64
	switch {
	case len(batch.Payload) == 0:
	case batch.Signal == model.Traces:
		for _, record := range decodeSpans(t, batch).ScopeSpans().At(0).Spans().All() {
			times = append(times, int64(record.EndTimestamp()))
		}
	case batch.Signal == model.Logs:
		for _, record := range decodeLogs(t, batch).All() {
			times = append(times, int64(record.Timestamp()))
		}
	default:
		for _, metric := range decodeMetrics(t, batch).All() {
			if metric.Type() == pmetric.MetricTypeHistogram {
				for _, point := range metric.Histogram().DataPoints().All() {
					times = append(times, int64(point.Timestamp()))
				}
				continue
			}
			for _, point := range getNumberPoints(metric).All() {
				times = append(times, int64(point.Timestamp()))
			}
		}
	}
	return times
}

func getNumberPoints(metric pmetric.Metric) pmetric.NumberDataPointSlice {
	if metric.Type() == pmetric.MetricTypeSum {
		return metric.Sum().DataPoints()
	}
	return metric.Gauge().DataPoints()
}

func TestDefaultFleetHasSpecifiedRatesAndValidStreams(t *testing.T) {
	const seconds = 20
	fleet := newTestFleet(t, Config{Seed: 1})
	streams := collectBatches(t, fleet, GenerateOptions{
		Times: newTestTimes(seconds * time.Second), CloseStreams: true, ConstantRate: true,
	})
	if len(streams) != 600*model.SignalCount || len(fleet.ListServices()) != 40 {
		t.Fatalf("stream_count=%d, service_count=%d, expected 1800 and 40", len(streams), len(fleet.ListServices()))
	}
	var recordCounts [model.SignalCount]float64
	for key, batches := range streams {
		previousWatermark := testStart
		for index, batch := range batches {
			times := listRecordTimes(t, batch)
			if batch.Sequence != uint64(index+1) || batch.Closed != (index == len(batches)-1) ||
				len(times) != batch.RecordCount {
				t.Fatalf("%s: batch %d has sequence=%d, closed=%t, record_count=%d and %d decoded records",
					key, index, batch.Sequence, batch.Closed, batch.RecordCount, len(times))
			}
			if len(times) > 0 && (slices.Min(times) < previousWatermark || slices.Max(times) >= batch.Watermark) {
				t.Fatalf("%s: batch %d has a record outside [%d, %d)", key, index, previousWatermark, batch.Watermark)
			}
			previousWatermark = batch.Watermark
			recordCounts[batch.Signal] += float64(batch.RecordCount)
		}
	}
	for signal, expectedRate := range [model.SignalCount]float64{30000, 4000, 15000} {
		if rate := recordCounts[signal] / seconds; math.Abs(rate/expectedRate-1) > 0.05 {
			t.Errorf("%s: rate=%.0f, expected %.0f within 5%%", model.Signal(signal), rate, expectedRate)
		}
	}
}

func TestPartitionsEqualUnpartitionedOutput(t *testing.T) {
	fleet := newTestFleet(t, Config{Seed: 2, ServiceCount: 8, SeriesPerHost: 60})
	incident, err := fleet.PlanIncident(IncidentOptions{
		Scenario: ScenarioTwoFaults, Onset: model.Time(testStart + 5e9),
	})
	requireNoError(t, err)
	options := GenerateOptions{Times: newTestTimes(30 * time.Second), Incidents: []*Incident{incident}, WorkerCount: 1}
	expected := collectBatches(t, fleet, options)
	actual := map[string][]Batch{}
	for index := range 3 {
		options.Partition, options.WorkerCount = Partition{index, 3}, 4
		for key, batches := range collectBatches(t, fleet, options) {
			actual[key] = append(actual[key], batches...)
		}
	}
	if !cmp.Equal(expected, actual, cmp.Comparer(bytes.Equal)) {
		t.Error("the union of 3 partitions differs from the unpartitioned output")
	}
}

func TestRequestCounterEqualsServerSpanCount(t *testing.T) {
	fleet := newTestFleet(t, Config{Seed: 3, ServiceCount: 4})
	streams := collectBatches(t, fleet, GenerateOptions{Times: newTestTimes(35 * time.Second)})
	counterName := roleDefinitions[roleServerRequests].names[fleet.vocabulary.metricConvention]
	for _, source := range fleet.ListSources(Partition{}) {
		metricsBatch := streams[source+"/metrics"][2]
		var counterValue, spanCount int64
		for _, metric := range decodeMetrics(t, metricsBatch).All() {
			if metric.Name() == counterName {
				for _, point := range getNumberPoints(metric).All() {
					counterValue += point.IntValue()
				}
			}
		}
		for _, batch := range streams[source+"/traces"] {
			if batch.Watermark > metricsBatch.Watermark || batch.RecordCount == 0 {
				continue
			}
			for _, record := range decodeSpans(t, batch).ScopeSpans().At(0).Spans().All() {
				if record.Kind() == ptrace.SpanKindServer {
					spanCount++
				}
			}
		}
		if counterValue != spanCount || spanCount == 0 {
			t.Fatalf("%s: %s=%d, server_span_count=%d", source, counterName, counterValue, spanCount)
		}
	}
}

func TestLagDelaysSelectedSignalOfSomeSources(t *testing.T) {
	fleet := newTestFleet(t, Config{Seed: 4, ServiceCount: 8, SeriesPerHost: 1})
	lag := Lag{Signals: []model.Signal{model.Logs}, Delay: 40 * time.Second, SourceFraction: 0.5}
	laggingCount := 0
	for key, batches := range collectBatches(t, fleet,
		GenerateOptions{Times: newTestTimes(10 * time.Second), Lag: lag}) {
		delay := time.Duration(batches[0].SendTime - batches[0].Watermark)
		if delay == lag.Delay && batches[0].Signal == model.Logs {
			laggingCount++
		} else if delay != 0 {
			t.Errorf("%s: delay=%s, expected 0", key, delay)
		}
	}
	if laggingCount < 40 || laggingCount > 80 {
		t.Errorf("lagging_count=%d, expected about 60 of 120", laggingCount)
	}
}

func TestParsePartition(t *testing.T) {
	if partition, err := ParsePartition("2/4"); err != nil || partition != (Partition{2, 4}) {
		t.Errorf("ParsePartition(2/4) = %v, %v", partition, err)
	}
	for _, text := range []string{"", "4/4", "-1/4", "1", "1/2x", "0/0"} {
		if _, err := ParsePartition(text); !model.HasCode(err, model.CodeInvalidArgument) {
			t.Errorf("ParsePartition(%q) returned error %v, expected invalid_argument", text, err)
		}
	}
}

// BenchmarkGenerate reports the time to generate 10 simulated seconds on one encoding goroutine.
func BenchmarkGenerate(b *testing.B) {
	for _, testCase := range []struct {
		name      string
		scale     float64
		partition Partition
	}{{"default_scale", DefaultScale, Partition{}}, {"full_scale_partition_1_of_16", 1, Partition{0, 16}}} {
		b.Run(testCase.name, func(b *testing.B) {
			fleet := newTestFleet(b, Config{Scale: testCase.scale})
			options := GenerateOptions{Times: newTestTimes(10 * time.Second), Partition: testCase.partition,
				ConstantRate: true, WorkerCount: 1}
			var byteCounts, recordCounts [model.SignalCount]int
			for b.Loop() {
				_, err := fleet.Generate(b.Context(), options, func(batch *Batch) error {
					byteCounts[batch.Signal] += len(batch.Payload)
					recordCounts[batch.Signal] += batch.RecordCount
					return nil
				})
				requireNoError(b, err)
			}
			for _, signal := range model.Signals {
				b.ReportMetric(float64(byteCounts[signal])/float64(recordCounts[signal]),
					"B/"+signal.String()+"-record")
			}
		})
	}
}

func TestInstanceLifetimeReplacesInstancesAndKeepsSpans(t *testing.T) {
	fleet := newTestFleet(t, Config{ServiceCount: 4, SeriesPerHost: 1, LogsPerSecond: 1})
	countRecords := func(lifetime time.Duration) (instanceCount, spanCount int) {
		instances := map[string]bool{}
		options := GenerateOptions{Times: newTestTimes(time.Minute), InstanceLifetime: lifetime}
		for _, batches := range collectBatches(t, fleet, options) {
			for _, batch := range batches {
				if batch.Signal == model.Traces && batch.RecordCount > 0 {
					instance, _ := decodeSpans(t, batch).Resource().Attributes().Get("service.instance.id")
					instances[instance.Str()] = true
					spanCount += batch.RecordCount
				}
			}
		}
		return len(instances), spanCount
	}
	hostCount, expectedSpanCount := countRecords(0)
	instanceCount, spanCount := countRecords(30 * time.Second)
	if instanceCount < 2*hostCount || instanceCount > 4*hostCount || spanCount != expectedSpanCount {
		t.Errorf("instance_count=%d, span_count=%d, expected about %d and exactly %d",
			instanceCount, spanCount, 3*hostCount, expectedSpanCount)
	}
}
