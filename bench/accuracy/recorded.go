package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

// recordedWindow is a window of case.json.
type recordedWindow struct {
	investigate.Window
	Directory string `json:"directory"`
}

// recordedCase is the contents of case.json.
type recordedCase struct {
	ID               string         `json:"id"`
	System           string         `json:"system"`
	Baseline         recordedWindow `json:"baseline"`
	Current          recordedWindow `json:"current"`
	IsSignalMissing  bool           `json:"required_signal_missing"`
	RootCauseService string         `json:"root_cause_service"`
	FaultType        string         `json:"fault_type"`
}

// runRecorded loads the case at casePath, moved by whole days to before day, and investigates the whole tenant.
func runRecorded(ctx context.Context, target store, casePath string, day time.Time) (outcome, error) {
	encoded, err := os.ReadFile(casePath)
	if err != nil {
		return outcome{}, err
	}
	var recorded recordedCase
	if err := json.Unmarshal(encoded, &recorded); err != nil {
		return outcome{}, fmt.Errorf("parse path=%s: %w", casePath, err)
	}
	offset := day.Add(-48 * time.Hour).Sub(time.Unix(0, int64(recorded.Current.End))).Truncate(24 * time.Hour)
	for _, window := range []*recordedWindow{&recorded.Baseline, &recorded.Current} {
		window.Start, window.End = window.Start+model.Time(offset), window.End+model.Time(offset)
		for _, signal := range model.Signals {
			path := filepath.Join(filepath.Dir(casePath), "..", "..", window.Directory, signal.String()+".otlp.zst")
			if err := sendFile(ctx, target, path, signal, offset); err != nil {
				return outcome{}, fmt.Errorf("send path=%s: %w", path, err)
			}
		}
	}
	result, err := target.investigate(ctx, investigate.Request{Baseline: &recorded.Baseline.Window, Current: &recorded.Current.Window})
	if err != nil {
		return outcome{}, err
	}
	rank := 1 + slices.IndexFunc(result.Causes, func(cause investigate.Cause) bool { return cause.Service == recorded.RootCauseService })
	prefix := ""
	if recorded.IsSignalMissing {
		prefix = "required signal missing: "
	}
	return outcome{
		group: recorded.System + " " + recorded.FaultType, label: fmt.Sprintf("%s %s expected=%s", recorded.ID, recorded.FaultType, recorded.RootCauseService),
		result: result, checks: []check{{prefix + "top-1", rank == 1}, {prefix + "top-3", rank > 0 && rank <= 3}},
	}, nil
}

// sendFile sends the frames of a file as a stock exporter would, without optional headers.
func sendFile(ctx context.Context, target store, path string, signal model.Signal, offset time.Duration) error {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return err
	}
	defer decoder.Close()
	frames, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return err
	}
	const lengthBytes = 4
	for len(frames) > 0 {
		if len(frames) < lengthBytes || int(binary.BigEndian.Uint32(frames)) > len(frames)-lengthBytes {
			return fmt.Errorf("truncated frame with remaining_bytes=%d", len(frames))
		}
		end := lengthBytes + int(binary.BigEndian.Uint32(frames))
		payload, service, err := shiftPayload(frames[lengthBytes:end], signal, offset)
		if err != nil {
			return err
		}
		if err := target.send(ctx, &loadgen.Batch{Service: service, Signal: signal, Payload: payload}); err != nil {
			return err
		}
		frames = frames[end:]
	}
	return nil
}

// shiftPayload adds offset to every record time of an export request, and also returns its service.
func shiftPayload(payload []byte, signal model.Signal, offset time.Duration) (shifted []byte, service string, err error) {
	shift := func(timestamp pcommon.Timestamp) pcommon.Timestamp { return timestamp + pcommon.Timestamp(offset) }
	readService := func(resource pcommon.Resource) {
		if name, found := resource.Attributes().Get("service.name"); found {
			service = name.AsString()
		}
	}
	switch signal {
	case model.Traces:
		traces, err := (&ptrace.ProtoUnmarshaler{}).UnmarshalTraces(payload)
		if err != nil {
			return nil, "", err
		}
		for _, resource := range traces.ResourceSpans().All() {
			readService(resource.Resource())
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					span.SetStartTimestamp(shift(span.StartTimestamp()))
					span.SetEndTimestamp(shift(span.EndTimestamp()))
				}
			}
		}
		shifted, err = (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
		return shifted, service, err
	case model.Logs:
		logs, err := (&plog.ProtoUnmarshaler{}).UnmarshalLogs(payload)
		if err != nil {
			return nil, "", err
		}
		for _, resource := range logs.ResourceLogs().All() {
			readService(resource.Resource())
			for _, scope := range resource.ScopeLogs().All() {
				for _, record := range scope.LogRecords().All() {
					record.SetTimestamp(shift(record.Timestamp()))
					record.SetObservedTimestamp(record.Timestamp())
				}
			}
		}
		shifted, err = (&plog.ProtoMarshaler{}).MarshalLogs(logs)
		return shifted, service, err
	default:
		metrics, err := (&pmetric.ProtoUnmarshaler{}).UnmarshalMetrics(payload)
		if err != nil {
			return nil, "", err
		}
		for _, resource := range metrics.ResourceMetrics().All() {
			readService(resource.Resource())
			for _, scope := range resource.ScopeMetrics().All() {
				for _, metric := range scope.Metrics().All() {
					if metric.Type() != pmetric.MetricTypeGauge {
						return nil, "", fmt.Errorf("metric name=%q has type=%s, expected a gauge", metric.Name(), metric.Type())
					}
					for _, point := range metric.Gauge().DataPoints().All() {
						point.SetTimestamp(shift(point.Timestamp()))
					}
				}
			}
		}
		shifted, err = (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
		return shifted, service, err
	}
}
