package main

import (
	"context"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/otlptranslator"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/model"
)

// flatRecord is the fields of a span, a log record or a sample that the aggregations read.
type flatRecord struct {
	service, version, host string
	timeNanos              int64
	name                   string  // Of the span, the logger or the metric.
	class                  string  // The status, the severity, or one of gauge, sum and bucket.
	detail                 string  // The line number, or the bucket's upper bound.
	value                  float64 // The duration in nanoseconds, or the sample.
	seriesID               uint64
	traceID, body          string
	attributes             pcommon.Map
}

// findMerchant returns the attribute that identifies a merchant. Its key depends on the fleet's seed.
func (r *flatRecord) findMerchant() (key, merchant string) {
	for key, value := range r.attributes.All() {
		if strings.Contains(key, "merchant") || strings.Contains(key, "seller") {
			return key, value.AsString()
		}
	}
	return "", ""
}

// visitRecords decodes input with the Collector's library, which shares no code with the store.
func visitRecords(ctx context.Context, input *corpus, signal model.Signal, visit func(*flatRecord)) error {
	decompressor, err := zstd.NewReader(nil)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	visitPayload := [...]func([]byte, func(*flatRecord)) error{
		model.Metrics: visitSamples, model.Traces: visitSpans, model.Logs: visitLogRecords,
	}[signal]
	for index := 0; index < len(input.requests) && ctx.Err() == nil; index++ {
		payload, err := decompressor.DecodeAll(input.requests[index].body, nil)
		if err == nil {
			err = visitPayload(payload, visit)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func getAttributeText(attributes pcommon.Map, key string) string {
	if value, exists := attributes.Get(key); exists {
		return value.AsString()
	}
	return ""
}

func newFlatRecord(resource pcommon.Resource) *flatRecord {
	attributes := resource.Attributes()
	return &flatRecord{
		service: getAttributeText(attributes, "service.name"), host: getAttributeText(attributes, "host.name"),
		version: getAttributeText(attributes, "service.version"),
	}
}

func visitSpans(payload []byte, visit func(*flatRecord)) error {
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(payload)
	if err != nil {
		return err
	}
	for _, resource := range traces.ResourceSpans().All() {
		r := newFlatRecord(resource.Resource())
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				r.timeNanos, r.value = int64(span.EndTimestamp()), float64(span.EndTimestamp()-span.StartTimestamp())
				r.name, r.class = span.Name(), strings.ToLower(span.Status().Code().String())
				r.traceID, r.attributes = span.TraceID().String(), span.Attributes()
				visit(r)
			}
		}
	}
	return nil
}

func visitLogRecords(payload []byte, visit func(*flatRecord)) error {
	logs, err := new(plog.ProtoUnmarshaler).UnmarshalLogs(payload)
	if err != nil {
		return err
	}
	for _, resource := range logs.ResourceLogs().All() {
		r := newFlatRecord(resource.Resource())
		for _, scope := range resource.ScopeLogs().All() {
			for _, record := range scope.LogRecords().All() {
				r.timeNanos, r.class = int64(record.Timestamp()), strings.ToLower(record.SeverityNumber().String())
				r.traceID, r.body = record.TraceID().String(), record.Body().AsString()
				r.attributes = record.Attributes()
				r.name = getAttributeText(r.attributes, "logger.name")
				r.detail = getAttributeText(r.attributes, "code.line.number")
				visit(r)
			}
		}
	}
	return nil
}

func visitSamples(payload []byte, visit func(*flatRecord)) error {
	metrics, err := new(pmetric.ProtoUnmarshaler).UnmarshalMetrics(payload)
	if err != nil {
		return err
	}
	for _, resource := range metrics.ResourceMetrics().All() {
		r := newFlatRecord(resource.Resource())
		for _, scope := range resource.ScopeMetrics().All() {
			for _, metric := range scope.Metrics().All() {
				r.name, r.class, r.detail = metric.Name(), strings.ToLower(metric.Type().String()), ""
				switch metric.Type() {
				case pmetric.MetricTypeGauge:
					visitNumbers(r, metric.Gauge().DataPoints(), visit)
				case pmetric.MetricTypeSum:
					visitNumbers(r, metric.Sum().DataPoints(), visit)
				case pmetric.MetricTypeHistogram:
					if err := visitBuckets(r, metric, visit); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

func visitNumbers(r *flatRecord, points pmetric.NumberDataPointSlice, visit func(*flatRecord)) {
	for _, point := range points.All() {
		r.timeNanos, r.value = int64(point.Timestamp()), point.DoubleValue()+float64(point.IntValue())
		r.seriesID = hashSeries(r.host, point.Attributes())
		visit(r)
	}
}

// visitBuckets visits the cumulative buckets of a histogram under their Prometheus name.
func visitBuckets(r *flatRecord, metric pmetric.Metric, visit func(*flatRecord)) error {
	name, err := (&otlptranslator.MetricNamer{WithMetricSuffixes: true}).Build(otlptranslator.Metric{
		Name: metric.Name(), Unit: metric.Unit(), Type: otlptranslator.MetricTypeHistogram,
	})
	r.name, r.class = name+"_bucket", "bucket"
	for _, point := range metric.Histogram().DataPoints().All() {
		r.timeNanos, r.value, r.seriesID = int64(point.Timestamp()), 0, hashSeries(r.host, point.Attributes())
		for index, count := range point.BucketCounts().All() {
			r.value, r.detail = r.value+float64(count), "+Inf"
			if index < point.ExplicitBounds().Len() {
				r.detail = strconv.FormatFloat(point.ExplicitBounds().At(index), 'f', -1, 64)
			}
			visit(r)
		}
	}
	return err
}

func hashSeries(host string, attributes pcommon.Map) uint64 {
	hash := xxh3.HashString(host)
	for _, value := range attributes.All() {
		hash = xxh3.HashStringSeed(value.AsString(), hash)
	}
	return hash
}
