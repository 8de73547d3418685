package otlp_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
)

const validTime = `"1800000000000000001"`

var envelopes = [model.SignalCount]string{
	model.Metrics: `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[%s]}]}]}`,
	model.Traces:  `{"resourceSpans":[{"scopeSpans":[{"spans":[%s]}]}]}`,
	model.Logs:    `{"resourceLogs":[{"scopeLogs":[{"logRecords":[%s]}]}]}`,
}

var validRecords = [model.SignalCount]string{
	model.Metrics: `{"name":"valid","gauge":{"dataPoints":[{"timeUnixNano":$T,"asInt":1}]}}`,
	model.Traces:  `{"name":"valid","startTimeUnixNano":$T,"endTimeUnixNano":$T}`,
	model.Logs:    `{"timeUnixNano":$T,"body":{"stringValue":"valid"}}`,
}

// convertRecords returns the protobuf request of JSON records, in which $T is a valid time.
func convertRecords(signal model.Signal, records ...string) ([]byte, error) {
	return otlp.ConvertJSON(signal,
		fmt.Appendf(nil, envelopes[signal], strings.ReplaceAll(strings.Join(records, ","), "$T", validTime)))
}

func decodeRecords(signal model.Signal, records ...string) *otlp.Batch {
	return mustSucceed(otlp.Decode(mustSucceed(convertRecords(signal, records...)), otlp.Options{
		Signal: signal, ReceiveTime: 1_800_000_050e9, MinTime: 1_700_000_000e9, MaxTime: 1_800_000_600e9,
		Limits: otlp.Limits{MaxAttributeCount: 3, MaxNestingDepth: 2},
	}))
}

func TestInvalidRecordIsRejectedAndOthersAreStored(t *testing.T) {
	const fourAttributes = `"attributes":[{"key":"a"},{"key":"b"},{"key":"c"},{"key":"d"}]`
	const deepValue = `{"arrayValue":{"values":[{"kvlistValue":{"values":[{"key":"k","value":{"arrayValue":{}}}]}}]}}`
	const span = `{"startTimeUnixNano":$T,"endTimeUnixNano":$T,`
	testCases := []struct {
		signal                  model.Signal
		record, expectedMessage string
	}{
		{model.Logs, `{"timeUnixNano":1800000000000}`,
			"time_unix_nano=1800000000000 is 1970-01-01T00:30:00Z: expected Unix nanoseconds"},
		{model.Logs, `{"observedTimeUnixNano":1800000000}`, "observed_time_unix_nano=1800000000 "},
		{model.Logs, `{"timeUnixNano":1.6e18}`, "before the start of retention"},
		{model.Logs, `{"timeUnixNano":1.9e18}`, "check the sender's clock"},
		{model.Logs, `{"timeUnixNano":"18446744073709551615"}`, "time_unix_nano=18446744073709551615 is after"},
		{model.Logs, `{` + fourAttributes + `}`, "max_attribute_count=3"},
		{model.Logs, `{"body":` + deepValue + `}`, "max_nesting_depth=2"},
		{model.Traces, span + `"traceId":"abcd"}`, "trace_id=abcd has 2 bytes, expected 16"},
		{model.Traces, span + `"parentSpanId":"ab"}`, "parent_span_id=ab has 1 bytes"},
		{model.Traces, span + `"events":[{` + fourAttributes + `}]}`, "max_attribute_count=3"},
		{model.Traces, span + `"links":[{"attributes":[{"key":"k","value":` + deepValue + `}]}]}`,
			"max_nesting_depth=2"},
		{model.Traces, `{"startTimeUnixNano":$T}`, "end_time_unix_nano=0"},
		{model.Traces, `{"startTimeUnixNano":1800000000000,"endTimeUnixNano":$T}`,
			"start_time_unix_nano=1800000000000"},
		{model.Metrics, `{"gauge":{"dataPoints":[{"timeUnixNano":$T,"asInt":1}]}}`, "empty name"},
		{model.Metrics, `{"name":"m","gauge":{"dataPoints":[{"timeUnixNano":$T,"flags":2}]}}`,
			"neither as_double nor as_int"},
		{model.Metrics, `{"name":"m","sum":{"aggregationTemporality":7,"dataPoints":[{"timeUnixNano":$T,"asInt":1}]}}`,
			"temporality=7"},
		{model.Metrics, `{"name":"m","histogram":{"dataPoints":[{"timeUnixNano":$T,"bucketCounts":[1],` +
			`"explicitBounds":[1]}]}}`, "1 bucket_counts for 1"},
		{model.Metrics, `{"name":"m","histogram":{"dataPoints":[{"timeUnixNano":$T,"explicitBounds":[2,1]}]}}`,
			"explicit_bounds[1]=1"},
		{model.Metrics, `{"name":"m","exponentialHistogram":{"dataPoints":[{"timeUnixNano":$T,"scale":-11}]}}`,
			"scale=-11"},
	}
	for _, testCase := range testCases {
		valid := validRecords[testCase.signal]
		batch := decodeRecords(testCase.signal, valid, testCase.record, valid)
		if batch.RejectedCount != 1 || !strings.Contains(batch.RejectedMessage, testCase.expectedMessage) {
			t.Errorf("%s: rejected %d with %q, expected 1 with %q",
				testCase.record, batch.RejectedCount, batch.RejectedMessage, testCase.expectedMessage)
		}
		expected := decodeRecords(testCase.signal, valid, valid)
		if !slices.Equal(blocktest.FormatRows(batch.Records.ToBlock()),
			blocktest.FormatRows(expected.Records.ToBlock())) || batch.Times != expected.Times {
			t.Errorf("%s changed the valid rows to %q", testCase.record, blocktest.FormatRows(batch.Records.ToBlock()))
		}
	}
}

func TestInvalidResourceRejectsOnlyItsRecords(t *testing.T) {
	payload := mustSucceed(otlp.ConvertJSON(model.Logs, []byte(`{"resourceLogs":[
		{"resource":{"attributes":[{"key":"a"},{"key":"b"}]},"scopeLogs":[{"logRecords":[{},{}]},{"logRecords":[{}]}]},
		{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"idle"}}]}},
		{"scopeLogs":[{"logRecords":[{}]}]}]}`)))
	batch := mustSucceed(
		otlp.Decode(payload, otlp.Options{Signal: model.Logs, Limits: otlp.Limits{MaxAttributeCount: 1}}))
	if batch.RejectedCount != 3 || batch.Records.RowCount() != 1 ||
		!slices.Equal(batch.Services, []string{"idle", block.UnknownService}) {
		t.Errorf("batch = %+v, expected 3 rejections, 1 row, and the services idle and unknown_service", batch)
	}
}

func TestOrdinalsAscendOverTheRecordsOfOneTime(t *testing.T) {
	for _, timeCount := range []int{2, 20_000} {
		records := make([]string, 3*timeCount)
		for index := range records {
			records[index] = fmt.Sprintf(`{"timeUnixNano":"%d"}`, 1_800_000_000_000_000_000+index%timeCount)
		}
		rows := decodeRecords(model.Logs, records...).Records.ToBlock()
		ordinals := rows.FindColumn(block.ColumnOrdinal, block.Int).ExpandInts(0, rows.RowCount)
		if ordinals[1] != 0 {
			t.Errorf("time_count=%d: the first record of a time has ordinal=%d, expected 0", timeCount, ordinals[1])
		}
		for row := timeCount; row < len(records); row++ {
			if ordinals[row] <= ordinals[row-timeCount] {
				t.Fatalf("time_count=%d: row=%d has ordinal=%d after %d", timeCount, row, ordinals[row], ordinals[row-timeCount])
			}
		}
	}
}

func TestLogTimeFallsBackToObservedThenReceiveTime(t *testing.T) {
	batch := decodeRecords(model.Logs, `{"observedTimeUnixNano":1.8e18}`, `{}`, `{}`, `{}`)
	times := batch.Records.ToBlock().GetTimes()
	if times[0] != 1.8e18 || times[1] != 1_800_000_050e9 || batch.NewestSentTime != 1.8e18 || batch.HasSubsecondTime {
		t.Errorf("batch = %+v with times %v", batch, times)
	}
	ordinals := batch.Records.ToBlock().FindColumn(block.ColumnOrdinal, block.Int).ExpandInts(0, 4)
	if !slices.Equal(ordinals, []int64{1_800_000_050e9, 0, 1, 2}) {
		t.Errorf("ordinals = %v, expected the receive time, 0, 1 and 2", ordinals)
	}
}

func TestJSONSpellingsAreEquivalent(t *testing.T) {
	const canonical = `{"traceId":"5b8efff798038103d269b633813fc60c","kind":2,"name":"é😀/` + "\xff" +
		`","startTimeUnixNano":"1800000000000000000",
		"endTimeUnixNano":$T,"attributes":[{"key":"n","value":{"intValue":"9007199254740993"}},
		{"key":"b","value":{"bytesValue":"+/8="}}]}`
	const variant = ` { "future" : [ { "x" : [ -1.5e3 , true , null , "\"]" ] } ] ,
		"trace_id" : "5B8EFFF798038103D269B633813FC60C", "parentSpanId":"",
		"kind":"SPAN_KIND_SERVER", "name":"\u00e9\ud83d\ude00\/` + "\xff" +
		`", "status":null, "flags":"0", "start_time_unix_nano":1.8e18,` + "\r\n" + `
		"endTimeUnixNano":1800000000000000001,"attributes":[{"value":{"bytesValue":"-_8"},"key":"b"},
		{"key":"n","value":{"int_value":9007199254740993}}]}`
	expected := decodeRecords(model.Traces, canonical).Records.ToBlock()
	actual := decodeRecords(model.Traces, variant).Records.ToBlock()
	if !slices.Equal(blocktest.FormatRows(expected), blocktest.FormatRows(actual)) {
		t.Errorf("rows = %q, expected %q", blocktest.FormatRows(actual), blocktest.FormatRows(expected))
	}
	name, _ := actual.FindValue(block.ColumnName, 0)
	if number, _ := actual.FindValue("attr.n", 0); number.Int != 1<<53+1 || name.String() != "é😀/\xff" {
		t.Errorf("attr.n = %d and name = %q", number.Int, name)
	}
}

func TestMalformedJSONNamesTheCause(t *testing.T) {
	wrap := func(record string) string { return fmt.Sprintf(envelopes[model.Traces], record) }
	for json, expectedMessage := range map[string]string{
		wrap(`{},`): "expected a value",
		wrap(`{"x":` + strings.Repeat("[", 100000)): "nesting depth exceeds",
		wrap(`{}`) + "x": "expected an object",
		`{"resourceSpans":[{"scopeSpans":[{"spans":[{"name":"cut`:       "not terminated",
		`{"resourceLogs":[{}]}`:                                         `key="resourceLogs", expected "resourceSpans"`,
		`{"resourceSpans":[{"instrumentationLibrarySpans":[{"a":1}]}]}`: "before version 0.15",
	} {
		_, err := otlp.ConvertJSON(model.Traces, []byte(json))
		if !model.HasCode(err, model.CodeInvalidArgument) || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("ConvertJSON(%.100s) = %v, expected invalid_argument with %q", json, err, expectedMessage)
		}
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	for _, signal := range model.Signals {
		payload := mustSucceed(convertRecords(signal, validRecords[signal]))
		for size := 1; size < len(payload); size++ {
			_, err := otlp.Decode(payload[:size], otlp.Options{Signal: signal})
			if !model.HasCode(err, model.CodeInvalidArgument) {
				t.Errorf("Decode(%d of %d bytes of %s) = %v, expected invalid_argument",
					size, len(payload), signal, err)
			}
		}
	}
}

func TestPayloadThatExpandsWithoutBoundIsRefused(t *testing.T) {
	points := strings.Repeat(`{"timeUnixNano":$T,"asInt":1},`, 2000) + "{}"
	var keys []string
	for index := range 20000 {
		keys = append(keys, fmt.Sprintf(`{"attributes":[{"key":"k%d"}]}`, index))
	}
	for signal, records := range map[model.Signal][]string{
		model.Metrics: {
			`{"name":"m","description":"` + strings.Repeat("d", 100000) + `","gauge":{"dataPoints":[` + points + `]}}`,
		},
		model.Logs: keys,
	} {
		_, err := otlp.Decode(mustSucceed(convertRecords(signal, records...)), otlp.Options{Signal: signal})
		if !model.HasCode(err, model.CodeTooLarge) {
			t.Errorf("Decode(%s) = %v, expected too_large", signal, err)
		}
	}
}

func TestDeriveSource(t *testing.T) {
	const resource = `{"resource":{"attributes":[{"key":"%s","value":{"stringValue":"%s"}}]}}`
	hostA, hostB := fmt.Sprintf(resource, "host.name", "a"), fmt.Sprintf(resource, "host.name", "b")
	for resources, expected := range map[string]string{
		hostA + "," + hostA: "a", hostA + "," + hostB: "", hostA + ",{}": "", "": "",
		fmt.Sprintf(resource, "service.instance.id", "i"): "i",
	} {
		payload := mustSucceed(otlp.ConvertJSON(model.Logs, []byte(`{"resourceLogs":[`+resources+`]}`)))
		if actual := otlp.DeriveSource(otlp.FormatOTLP, payload); actual != expected {
			t.Errorf("DeriveSource(%s) = %q, expected %q", resources, actual, expected)
		}
	}
}

func TestDecompressEnforcesTheLimit(t *testing.T) {
	payload := bytes.Repeat([]byte("telemetry "), 100_000)
	var gzippedBuffer, streamedBuffer bytes.Buffer
	gzipWriter, zstdWriter := gzip.NewWriter(&gzippedBuffer), mustSucceed(zstd.NewWriter(&streamedBuffer))
	mustSucceed(gzipWriter.Write(payload))
	mustSucceed(zstdWriter.Write(payload))
	if gzipWriter.Close() != nil || zstdWriter.Close() != nil {
		t.Fatal("compression failed")
	}
	for _, testCase := range []struct {
		name     string
		encoding otlp.Encoding
		body     []byte
	}{
		{"gzip", otlp.EncodingGzip, gzippedBuffer.Bytes()},
		{"zstd without a declared size", otlp.EncodingZstd, streamedBuffer.Bytes()},
		{"zstd", otlp.EncodingZstd, zstdWriter.EncodeAll(payload, nil)},
		{"zstd in two frames", otlp.EncodingZstd,
			zstdWriter.EncodeAll(payload[500:], zstdWriter.EncodeAll(payload[:500], nil))},
		{"snappy", otlp.EncodingSnappy, snappy.Encode(nil, payload)},
	} {
		if actual, err := otlp.Decompress(nil, testCase.encoding, testCase.body, len(payload)); err != nil ||
			!bytes.Equal(actual, payload) {
			t.Errorf("%s at the limit: %d bytes, %v", testCase.name, len(actual), err)
		}
		for _, limit := range []int{len(payload) - 1, 1000} {
			_, err := otlp.Decompress(nil, testCase.encoding, testCase.body, limit)
			if !model.HasCode(err, model.CodeTooLarge) {
				t.Errorf("%s with limit=%d: %v, expected too_large", testCase.name, limit, err)
			}
		}
		if _, err := otlp.Decompress(nil, testCase.encoding, testCase.body[:len(testCase.body)-1],
			len(payload)); !model.HasCode(err, model.CodeInvalidArgument) {
			t.Errorf("truncated %s: %v, expected invalid_argument", testCase.name, err)
		}
	}
}
