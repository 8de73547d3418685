package otlp_test

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/pierrec/lz4/v4"
	"github.com/prometheus/prometheus/prompb"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

func TestUnambiguousJSONValueIsStored(t *testing.T) {
	const traceID = `{"traceId":"5b8efff798038103d269b633813fc60c"}`
	for _, testCase := range []struct {
		signal           model.Signal
		record, expected string
	}{
		{model.Logs, `{"traceId":"5B8EFFF7-9803-8103-D269-B633813FC60C"}`, traceID},
		{model.Traces, `{"traceId":"0x5b8efff798038103d269b633813fc60c"}`, traceID},
		{model.Traces, `{"traceId":"W47/95gDgQPSabYzgT/GDA=="}`, traceID},
		{model.Logs, `{"body":{"intValue":1e+21}}`, `{"body":{"doubleValue":1e21}}`},
		{model.Logs, `{"body":{"intValue":"n/a"}}`, `{"body":{"stringValue":"n/a"}}`},
		{model.Logs, `{"body":{"doubleValue":NaN}}`, `{"body":{"doubleValue":"NaN"}}`},
		{model.Logs, `{"body":{"stringValue":7}}`, `{"body":{"stringValue":"7"}}`},
		{model.Logs, `{"body":{"bytesValue":{"0":1}}}`, `{"body":{"stringValue":"{\"0\":1}"}}`},
		{model.Logs, `{"severityNumber":"warn2","attributes":{},"body":[]},null`, `{"severityNumber":14}`},
		{model.Traces, `{"kind":"SERVER","status":{"code":"Error"}}`, `{"kind":2,"status":{"code":2}}`},
		{model.Metrics, `{"sum":{"dataPoints":[{"asInt":1.5}]}}`, `{"sum":{"dataPoints":[{"asDouble":1.5}]}}`},
	} {
		actual, err := convertRecords(testCase.signal, testCase.record)
		if err != nil || !bytes.Equal(actual, mustSucceed(convertRecords(testCase.signal, testCase.expected))) {
			t.Errorf("%s became %q with error=%v, expected the encoding of %s",
				testCase.record, actual, err, testCase.expected)
		}
	}
}

func TestJSONNullKeepsItsIndexInAnArray(t *testing.T) {
	convertArray := func(firstElement string) []byte {
		return mustSucceed(convertRecords(model.Logs, `{"body":{"arrayValue":{"values":[`+firstElement+`,{"intValue":1}]}}}`))
	}
	decodeRows := func(payload []byte) []byte {
		rows := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: model.Logs, ReceiveTime: 1})).Records.ToBlock()
		return otlp.AppendRows(nil, rows, 0, rows.RowCount)
	}
	formerPayload := mustSucceed(convertRecords(model.Logs, `{"body":{"arrayValue":{"values":[{"intValue":1}]}}}`))
	for _, element := range []string{"null", "[]"} {
		payload := convertArray(element)
		if actual, expected := decodeRows(payload), decodeRows(convertArray("{}")); !bytes.Equal(actual, expected) {
			t.Errorf("element=%s has rows=%q, expected %q", element, actual, expected)
		}
		if actual := otlp.GetIdentifyingBytes(payload); !bytes.Equal(actual, formerPayload) {
			t.Errorf("element=%s has identifying_bytes=%q, expected those of 0.4.0, %q", element, actual, formerPayload)
		}
		quotingPayload := mustSucceed(convertRecords(model.Logs,
			`{"body":{"bytesValue":"`+base64.StdEncoding.EncodeToString(payload)+`"}}`))
		if !bytes.Equal(otlp.GetIdentifyingBytes(quotingPayload), quotingPayload) {
			t.Errorf("a body with the payload of element=%s counts as an amendment", element)
		}
	}
}

func TestDeprecatedScopeKeyIsIgnoredOnlyBesideScopes(t *testing.T) {
	const scopes = `[{"logRecords":[{}]}]`
	for group, isValid := range map[string]bool{
		`"instrumentationLibraryLogs":` + scopes + `,"scopeLogs":` + scopes: true,
		`"scope_logs":` + scopes + `,"instrumentation_library_logs":[]`:     true,
		`"scopeLogs":[],"instrumentationLibraryLogs":` + scopes:             false,
	} {
		payload, err := otlp.ConvertJSON(model.Logs, []byte(`{"resourceLogs":[{`+group+`}]}`))
		if isValid != (err == nil) || isValid && !bytes.Equal(payload, mustSucceed(convertRecords(model.Logs, "{}"))) {
			t.Errorf("group=%s has payload=%q and error=%v, expected is_valid=%t", group, payload, err, isValid)
		}
	}
}

func TestLogWithInvalidTraceIDBelongsToNoTrace(t *testing.T) {
	for _, id := range []string{`"req-17"`, `"sixteen letters."`, `7`, `{}`} {
		batch := decodeRecords(model.Logs, `{"traceId":`+id+`}`)
		if batch.Records.RowCount() != 1 ||
			batch.Records.ToBlock().FindColumn(block.ColumnTraceID, block.Bytes) != nil {
			t.Errorf("traceId=%s gives batch=%+v, expected one row without a trace ID", id, batch)
		}
	}
}

func expectOneRejection(t *testing.T, batch *otlp.Batch, expectedMessage string) {
	t.Helper()
	if batch.Records.RowCount() != 2 || batch.RejectedCount != 1 ||
		!strings.Contains(batch.RejectedMessage, expectedMessage) {
		t.Errorf("row_count=%d, rejected_count=%d, message=%q; expected 2, 1 and %q",
			batch.Records.RowCount(), batch.RejectedCount, batch.RejectedMessage, expectedMessage)
	}
}

func TestInvalidJSONValueRejectsOnlyItsRecord(t *testing.T) {
	deepValue := strings.Repeat(`{"arrayValue":{"values":[`, 500) + strings.Repeat(`]}}`, 500)
	for _, testCase := range []struct {
		signal                  model.Signal
		record, expectedMessage string
	}{
		{model.Traces, `{"traceId":"req-17"}`, `traceId="req-17" is not 32 hexadecimal digits`},
		{model.Traces, `{"kind":"worker"}`, `kind="worker" is not a valid enum`},
		{model.Traces, `{"endTimeUnixNano":1.5}`, `endTimeUnixNano="1.5"`},
		{model.Traces, `{"endTimeUnixNano":1e999999999}`, "is not a valid fixed64"},
		{model.Traces, `{"events":[{"timeUnixNano":-1}]}`, `timeUnixNano="-1"`},
		{model.Traces, `{"status":"ok"}`, `status="ok" is not an object`},
		{model.Logs, `{"flags":4294967296}`, "is not a valid fixed32"},
		{model.Logs, `{"timeUnixNano":{"low":1,"high":2}}`, "is not a valid fixed64"},
		{model.Logs, `{"attributes":{"a":1}}`, "is not an array"},
		{model.Logs, `"line"`, `logRecords="line" is not an object`},
		{model.Logs, `{"body":` + deepValue + `}`, "nesting depth"},
		{model.Metrics, `{"name":"m","histogram":{"dataPoints":[{"explicitBounds":[1,null]}]}}`,
			`explicitBounds="null"`},
		{model.Metrics, `{"name":"m","sum":{"isMonotonic":"yes","dataPoints":[{"timeUnixNano":$T,"asInt":1}]}}`, "yes"},
		{model.Metrics, `{"name":"m","gauge":7}`, `gauge="7" is not an object`},
	} {
		valid := validRecords[testCase.signal]
		expectOneRejection(t, decodeRecords(testCase.signal, valid, testCase.record, valid), testCase.expectedMessage)
	}
}

func encodeField(number int, contents ...[]byte) []byte {
	return wire.AppendDelimitedField(nil, number, slices.Concat(contents...))
}

var truncatedMessage = []byte{0x0a, 0x7f}

func TestMalformedProtobufRejectsOnlyItsRecord(t *testing.T) {
	for _, signal := range model.Signals {
		valid := mustSucceed(convertRecords(signal, validRecords[signal]))
		for _, group := range [][]byte{
			encodeField(1, encodeField(2, encodeField(2, truncatedMessage))),
			encodeField(1, encodeField(1, truncatedMessage), encodeField(2, encodeField(2))),
		} {
			batch := mustSucceed(otlp.Decode(slices.Concat(valid, group, valid), otlp.Options{Signal: signal}))
			expectOneRejection(t, batch, "truncated or malformed")
		}
	}
	labels := mustSucceed((&prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "m"}}}).Marshal())
	valid := encodeField(1, labels, encodeField(2, wire.AppendVarintField(nil, 2, 1)))
	for _, malformedData := range [][]byte{
		encodeField(1, truncatedMessage), encodeField(3, truncatedMessage),
		encodeField(1, labels, encodeField(2, truncatedMessage)),
		encodeField(1, labels, encodeField(4, truncatedMessage)),
	} {
		options := otlp.Options{Format: otlp.FormatRemoteWrite1}
		expectOneRejection(t, mustSucceed(otlp.Decode(slices.Concat(valid, malformedData, valid), options)),
			"malformed")
	}
}

func TestSpansSentAsLogsAreRefused(t *testing.T) {
	payload := mustSucceed(convertRecords(model.Traces, `{"traceId":"ab","name":"GET"}`, `{"traceId":"ab"}`))
	_, err := otlp.Decode(payload, otlp.Options{Signal: model.Logs})
	if !model.HasCode(err, model.CodeInvalidArgument) {
		t.Errorf("error=%v, expected invalid_argument", err)
	}
}

func TestCollectorEncodings(t *testing.T) {
	payload := bytes.Repeat([]byte("telemetry "), 100_000)
	var body bytes.Buffer
	for header, writer := range map[string]io.WriteCloser{
		"deflate": zlib.NewWriter(&body), "zlib": zlib.NewWriter(&body), "lz4": lz4.NewWriter(&body),
		"snappy": snappy.NewBufferedWriter(&body), "x-snappy-framed": snappy.NewBufferedWriter(&body),
	} {
		body.Reset()
		mustSucceed(writer.Write(payload))
		mustSucceed(0, writer.Close())
		encoding, compressedData := mustSucceed(otlp.ParseEncoding(header)), body.Bytes()
		actual, err := otlp.Decompress(nil, encoding, compressedData, len(payload))
		_, limitErr := otlp.Decompress(nil, encoding, compressedData, len(payload)-1)
		_, truncationErr := otlp.Decompress(nil, encoding, compressedData[:len(compressedData)-20], len(payload))
		if !bytes.Equal(actual, payload) || !model.HasCode(limitErr, model.CodeTooLarge) ||
			!model.HasCode(truncationErr, model.CodeInvalidArgument) {
			t.Errorf("%s: error=%v; above the limit %v; truncated %v", header, err, limitErr, truncationErr)
		}
	}
}
