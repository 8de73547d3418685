package main

import (
	"bytes"
	"strconv"
	"strings"
	"testing"
	"time"

	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/wire"
)

func TestShiftTimestamps(t *testing.T) {
	const points = `{"dataPoints":[{"startTimeUnixNano":$T,"timeUnixNano":$T,
		"exemplars":[{"timeUnixNano":$T,"asInt":7}]}]}`
	newEncoder := func(message proto.Message, template string) func(time.Time) []byte {
		return func(timestamp time.Time) []byte {
			text := strings.ReplaceAll(template, "$T", strconv.FormatInt(timestamp.UnixNano(), 10))
			if err := protojson.Unmarshal([]byte(text), message); err != nil {
				t.Fatal(err)
			}
			data, err := proto.Marshal(message)
			if err != nil {
				t.Fatal(err)
			}
			return data
		}
	}
	for path, encodeRequest := range map[string]func(time.Time) []byte{
		"/v1/traces": newEncoder(&tracepb.TracesData{}, `{"resourceSpans":[{"scopeSpans":[{"spans":[
			{"startTimeUnixNano":$T,"endTimeUnixNano":$T,"events":[{"timeUnixNano":$T}]}]}]}]}`),
		"/v1/logs": newEncoder(&logspb.LogsData{}, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[
			{"timeUnixNano":$T},{"observedTimeUnixNano":$T}]}]}]}`),
		"/v1/metrics": newEncoder(&metricspb.MetricsData{}, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[
			{"gauge":`+points+`},{"sum":`+points+`},
			{"histogram":`+points+`},{"exponentialHistogram":`+points+`}]}]}]}`),
		remoteWritePath: func(timestamp time.Time) []byte {
			sample := wire.AppendVarintField(wire.AppendFixed64Field(nil, 1, 7), 2, uint64(timestamp.UnixMilli()))
			return wire.AppendDelimitedField(nil, 1, wire.AppendDelimitedField(nil, 2, sample))
		},
	} {
		const offset = 1000 * time.Hour
		timestamp := time.Unix(1_800_000_000, 123_456_789)
		actual, expected := encodeRequest(timestamp), encodeRequest(timestamp.Add(offset))
		err := shiftTimestamps(actual, timeFieldsByPath[path], offset)
		if err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("path=%s: message=%x and error=%v, expected %x", path, actual, err, expected)
		}
	}
}
