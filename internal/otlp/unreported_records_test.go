package otlp_test

import (
	"bytes"
	"compress/zlib"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/pierrec/lz4/v4"
	"github.com/prometheus/prometheus/prompb"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestJSONRecordsUnderAnUnknownKeyAreReported(t *testing.T) {
	const logs = `"resourceLogs":[{"scopeLogs":[{"logRecords":[{}]}]}]`
	const metricPrefix = `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"a",`
	const gauge = `"gauge":{"dataPoints":[{"timeUnixNano":"1800000000000000000","asDouble":1}]}`
	const invalid, rejected, complete = "invalid", "rejected", "complete"
	for _, testCase := range []struct {
		signal         model.Signal
		json, expected string
	}{
		{model.Logs, `{` + logs + `} {"resourceSpans":[{}]}`, invalid},
		{model.Logs, `{"resourceSpans":[{}],` + logs + `}`, invalid},
		{model.Logs, `{` + logs + `} {"ResourceLogs":[{}]}`, invalid},
		{model.Logs, `{"message":"paid"}`, invalid},
		{model.Logs, `{"result":{` + logs + `}}`, invalid},
		{model.Logs, `{"resource_logs":[{"instrumentation_library_logs":[{}]}]}`, invalid},
		{model.Logs, `{"resourceLogs":[{"ScopeLogs":[{}]}]}`, rejected},
		{model.Logs, `{"resourceLogs":[{"scopeLogs":[{"logs":[{}]}]}]}`, rejected},
		{model.Metrics, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"a","intSum":{"a":1}}]}]}]}`, rejected},
		{model.Metrics, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"a","sum":{"points":[{}]}}]}]}]}`,
			rejected},
		{model.Logs, `{"resourceLogs":[{"scopeLogs":[{"logRecord":{"body":{}}}]}]}`, rejected},
		{model.Logs, `{"resourceLogs":[{"scopeLog":{"logRecords":[{}]}}]}`, rejected},
		{model.Logs, `{"resourceLogs":[{"scopeLogs":[{"timeUnixNano":"1"}]}]}`, rejected},
		{model.Logs, `{"resourceLogs":[{"scopeLogs":[{"scope":{"logRecords":[{"body":{}}]}}]}]}`, rejected},
		{model.Logs, `{"resourceLogs":[{"resource":{"scopeLogs":[{"logRecords":[{}]}]}}]}`, rejected},
		{model.Metrics, metricPrefix + `"gauge":{"asDouble":1}}]}]}]}`, rejected},
		{model.Metrics, metricPrefix + gauge + `,"sum":{}}]}]}]}`, rejected},
		{model.Metrics, metricPrefix + `"sum":{"dataPoints":[]},` + gauge + `,"summary":null}]}]}]}`, complete},
		{model.Logs, `{"resourceLogs":[{"resource":{"future":[1]},"scopeLogs":[{"scope":{"future":[1]}}]}]}`, complete},
		{model.Logs, `{` + logs + `,"future":[1],"resourceSpans":[ ]} {} {"future":null}`, complete},
		{model.Logs, `{"resourceLogs":[{"future":[1],"scopeLogs":[{"future":{"a":1}}]}]}`, complete},
	} {
		actual := invalid
		if payload, err := otlp.ConvertJSON(testCase.signal, []byte(testCase.json)); err == nil {
			actual = complete
			if mustSucceed(otlp.Decode(payload, otlp.Options{Signal: testCase.signal})).RejectedCount > 0 {
				actual = rejected
			}
		}
		for sizeBytes := range len(testCase.json) { // No truncation may panic.
			_, _ = otlp.ConvertJSON(testCase.signal, slices.Clip([]byte(testCase.json[:sizeBytes])))
		}
		var unread otlp.UnreadRecords
		_, _ = otlp.ConvertJSONWithin(testCase.signal, []byte(testCase.json), nil, &unread) // It fails like ConvertJSON.
		if actual != testCase.expected || (actual == rejected) != (unread.Count > 0) {
			t.Errorf("%s is %s, expected %s", testCase.json, actual, testCase.expected)
		}
	}
}

func wrapFields(contents []byte, numbers ...int) []byte {
	for _, number := range numbers {
		contents = wire.AppendDelimitedField(nil, number, contents)
	}
	return contents
}

func TestProtobufRecordsInAnUnknownFieldAreReported(t *testing.T) {
	intSum := append(wrapFields([]byte("calls"), 1), wrapFields([]byte("\x19\x01\x02\x03\x04\x05\x06\x07\x08"), 1, 6)...)
	if batch := mustSucceed(otlp.Decode(wrapFields(intSum, 2, 2, 1), otlp.Options{})); batch.RejectedCount != 1 {
		t.Errorf("a metric of an unknown type has rejected_count=%d, expected 1", batch.RejectedCount)
	}
	deprecated := wrapFields(nil, 2, 1000)
	withCopy := slices.Concat(deprecated, wrapFields(nil, 2, 2))
	for group, expected := range map[string]int64{
		string(deprecated): 1, string(withCopy): 0, string(wrapFields(nil, 2, 4)): 1, string(wrapFields(nil, 1, 4, 2)): 1,
	} {
		batch := mustSucceed(otlp.Decode(wrapFields([]byte(group), 1), otlp.Options{Signal: model.Logs}))
		if batch.RejectedCount != expected {
			t.Errorf("resource_group=%x has rejected_count=%d, expected %d", group, batch.RejectedCount, expected)
		}
	}
	if _, err := otlp.Decode(newRemoteWrite2(), otlp.Options{}); !model.HasCode(err, model.CodeInvalidArgument) {
		t.Errorf("remote write as OTLP has error=%v, expected code=%s", err, model.CodeInvalidArgument)
	}
}

func TestNoCompressedStreamIsIgnored(t *testing.T) {
	for encoding, newWriter := range map[otlp.Encoding]func(io.Writer) io.WriteCloser{
		otlp.EncodingDeflate: func(body io.Writer) io.WriteCloser { return zlib.NewWriter(body) },
		otlp.EncodingLZ4:     func(body io.Writer) io.WriteCloser { return lz4.NewWriter(body) },
	} {
		var body bytes.Buffer
		for _, text := range []string{"first", "second"} {
			writer := newWriter(&body)
			mustSucceed(io.WriteString(writer, text))
			if err := writer.Close(); err != nil {
				t.Fatal(err)
			}
		}
		if actual, err := otlp.Decompress(nil, encoding, body.Bytes(), 100); err == nil && string(actual) != "firstsecond" {
			t.Errorf("encoding=%s: payload=%q, expected both streams or an error", encoding, actual)
		}
	}
}

func TestUnknownFieldsOfNestedMessagesAreExported(t *testing.T) {
	unknown, key := wrapFields([]byte("future"), 99), wrapFields([]byte("key"), 1)
	text := wrapFields([]byte("text"), 1)
	pair := bytes.Join([][]byte{key, wrapFields(append(text, unknown...), 2), unknown}, nil)
	point := append(wire.AppendFixed64Field(wire.AppendFixed64Field(nil, 3, 1), 4, 1), wrapFields(pair, 7)...)
	for signal, testCase := range map[model.Signal]struct {
		record           []byte
		expected, actual proto.Message
	}{
		model.Traces: {
			append(wrapFields(pair, 9), wrapFields(append(wire.AppendVarintField(nil, 3, 2), unknown...), 15)...),
			&tracepb.TracesData{}, &tracepb.TracesData{},
		},
		model.Logs: {append(wrapFields(pair, 6), wrapFields(append(text, unknown...), 5)...),
			&logspb.LogsData{}, &logspb.LogsData{}},
		model.Metrics: {append(key, wrapFields(append(wrapFields(point, 1), unknown...), 5)...),
			&metricspb.MetricsData{}, &metricspb.MetricsData{}},
	} {
		scopeGroup := append(wrapFields(nil, 1), wrapFields(testCase.record, 2)...)
		payload := wrapFields(append(wrapFields(nil, 1), wrapFields(scopeGroup, 2)...), 1)
		export := func(version int) []byte {
			rows := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: signal, Version: version})).Records.ToBlock()
			return otlp.AppendRows(nil, rows, 0, rows.RowCount)
		}
		if proto.Unmarshal(payload, testCase.expected) != nil || proto.Unmarshal(export(3), testCase.actual) != nil ||
			!proto.Equal(testCase.expected, testCase.actual) {
			t.Errorf("signal=%s is exported as %v, expected %v", signal, testCase.actual, testCase.expected)
		}
		if bytes.Contains(export(2), unknown) {
			t.Errorf("signal=%s: the rows of decoder version 2 have changed", signal)
		}
	}
}

func TestExemplarIsInARowAtOrShortlyAfterItsTime(t *testing.T) {
	offsets := []int64{-600_000, 0, 40_000, 50_000}
	series := prompb.TimeSeries{
		Labels:  newLabels("__name__", "calls_total"),
		Samples: []prompb.Sample{{Timestamp: sampleMillis}, {Timestamp: sampleMillis + 45_000}},
	}
	for _, offset := range offsets {
		series.Exemplars = []prompb.Exemplar{{Timestamp: sampleMillis + offset}}
		payload := mustSucceed((&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}).Marshal())
		batch := mustSucceed(otlp.Decode(payload, otlp.Options{Format: otlp.FormatRemoteWrite1}))
		rows, carrierCount := batch.Records.ToBlock(), 0
		for row, rowTime := range batch.Records.Times {
			if delayMillis := rowTime/1e6 - sampleMillis - offset; delayMillis >= 0 && delayMillis <= 300_000 &&
				len(rows.FindColumn(block.ColumnExtra, block.Bytes).GetRowBytes(row)) > 0 {
				carrierCount++
			}
		}
		if carrierCount != 1 || batch.ExemplarCount != 1 {
			t.Errorf("offset_millis=%d: carrier_count=%d exemplar_count=%d, expected 1", offset, carrierCount,
				batch.ExemplarCount)
		}
	}
}

func TestRepeatedMetadataIsNotARetry(t *testing.T) {
	request := prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: "calls", Help: "text"}}}
	options := otlp.Options{Format: otlp.FormatRemoteWrite1, ReceiveTime: 1}
	if mustSucceed(otlp.Decode(mustSucceed(request.Marshal()), options)).IsUnique(options.Format) {
		t.Error("a request with only metadata is deduplicated")
	}
}

func TestExpandingInputReservesItsMemory(t *testing.T) {
	const elementCount = 1 << 20
	var reservedBytes int64
	reserve := func(sizeBytes int64) error {
		reservedBytes += sizeBytes
		return nil
	}
	json := `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"histogram":{"dataPoints":[{"bucketCounts":[` +
		strings.Repeat("0,", elementCount) + `0]}]}}]}]}]}`
	payload := mustSucceed(otlp.ConvertJSONWithin(model.Metrics, []byte(json), reserve, nil))
	if expected := int64(len(payload) - len(json)); reservedBytes < expected {
		t.Errorf("packed numbers have reserved_bytes=%d, expected at least %d", reservedBytes, expected)
	}
	reservedBytes = 0
	symbols := bytes.Repeat(wrapFields(nil, 4), elementCount)
	mustSucceed(otlp.Decode(symbols, otlp.Options{Format: otlp.FormatRemoteWrite2, Reserve: reserve}))
	if expected := int64(24 * elementCount); reservedBytes < expected {
		t.Errorf("empty symbols have reserved_bytes=%d, expected at least %d", reservedBytes, expected)
	}
}

func TestRecordsOfAnotherSignalAreNeitherStoredNorIgnored(t *testing.T) {
	const time, point = `"1800000000000000000"`, `"dataPoints":[{"timeUnixNano":"1800000000000000000","asDouble":1}]`
	const span = `"traceId":"0102030405060708090a0b0c0d0e0f10","startTimeUnixNano":` + time + `,"endTimeUnixNano":` + time
	prefixes := map[model.Signal]string{
		model.Logs:    `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{`,
		model.Traces:  `{"resourceSpans":[{"scopeSpans":[{"spans":[{`,
		model.Metrics: `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{`,
	}
	for signal, records := range map[model.Signal][]string{
		model.Logs: {
			`"timeUnixNano":` + time, `"observedTimeUnixNano":` + time + `,"body":{"intValue":1}`, `"body":{"intValue":1}`,
		},
		model.Traces: {span, span + `,"name":"GET"`},
		model.Metrics: {
			`"name":"a","gauge":{` + point + `}`, `"name":"a","sum":{"aggregationTemporality":1,` + point + `}`,
			`"name":"sixteen_bytes_xx","gauge":{` + point + `}`,
		},
	} {
		for _, record := range records {
			payload := mustSucceed(otlp.ConvertJSON(signal, []byte(prefixes[signal]+record+`}]}]}]}`)))
			for _, pathSignal := range model.Signals {
				options := otlp.Options{Signal: pathSignal, MinTime: 1, ReceiveTime: 1, ChecksSignal: true}
				batch, err := otlp.Decode(payload, options)
				isReported := err != nil || batch.RejectedCount > 0 && batch.Records.RowCount() == 0
				if isReported != (pathSignal != signal) {
					t.Errorf("signal=%s record=%s path_signal=%s: batch=%+v error=%v", signal, record, pathSignal, batch, err)
				}
			}
		}
	}
}

func TestLogEntryWithRecordsOfAnotherSignalKeepsItsRows(t *testing.T) {
	payload := wrapFields([]byte("name"), 1, 2, 2, 1)
	if batch := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: model.Logs})); batch.Records.RowCount() != 1 {
		t.Errorf("row_count=%d, expected 1", batch.Records.RowCount())
	}
}

func TestNewestSentTimeIsTheSameInEveryDecoderVersion(t *testing.T) {
	for _, samples := range [][]prompb.Sample{nil, {{Timestamp: sampleMillis}}} {
		payload := mustSucceed((&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
			Labels: newLabels("__name__", "calls_total"), Samples: samples,
			Exemplars: []prompb.Exemplar{{Timestamp: sampleMillis + 1000}},
		}}}).Marshal())
		decodeTime := func(version int) int64 {
			options := otlp.Options{Format: otlp.FormatRemoteWrite1, Version: version}
			return mustSucceed(otlp.Decode(payload, options)).NewestSentTime
		}
		if actual, expected := decodeTime(otlp.Version), decodeTime(2); actual != expected {
			t.Errorf("sample_count=%d: newest_sent_time=%d, expected %d", len(samples), actual, expected)
		}
	}
}
