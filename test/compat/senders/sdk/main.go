// Command sdk emits a span, a log record and a counter increment for each number on its standard input, through the
// OpenTelemetry Go SDK with default settings. The standard OTEL_* variables configure it.
package main

import (
	"bufio"
	"context"
	"errors"
	"log"
	"os"
	"strconv"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploghttp"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	otellog "go.opentelemetry.io/otel/log"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	sdkmetric "go.opentelemetry.io/otel/sdk/metric"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
)

func main() {
	if err := emitTelemetry(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func emitTelemetry(ctx context.Context) error {
	spanExporter, spanErr := otlptracehttp.New(ctx)
	logExporter, logErr := otlploghttp.New(ctx)
	metricExporter, metricErr := otlpmetrichttp.New(ctx)
	if err := errors.Join(spanErr, logErr, metricErr); err != nil {
		return err
	}
	tracers := sdktrace.NewTracerProvider(sdktrace.WithBatcher(spanExporter))
	loggers := sdklog.NewLoggerProvider(sdklog.WithProcessor(sdklog.NewBatchProcessor(logExporter)))
	meters := sdkmetric.NewMeterProvider(sdkmetric.WithReader(sdkmetric.NewPeriodicReader(metricExporter)))
	counter, err := meters.Meter("sdk").Int64Counter("emitted.records")
	if err != nil {
		return err
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		number, err := strconv.Atoi(input.Text())
		if err != nil {
			return err
		}
		spanContext, span := tracers.Tracer("sdk").Start(ctx, "emit")
		span.SetAttributes(attribute.Int("number", number))
		var record otellog.Record
		record.AddAttributes(attribute.Int("number", number))
		loggers.Logger("sdk").Emit(spanContext, record)
		counter.Add(spanContext, 1)
		span.End()
	}
	return errors.Join(tracers.Shutdown(ctx), loggers.Shutdown(ctx), meters.Shutdown(ctx))
}
