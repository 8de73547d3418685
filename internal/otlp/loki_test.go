package otlp_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/wire"
)

func decodeLokiRequest(syntax otlp.Syntax, body []byte) (*otlp.Batch, error) {
	payload, err := syntax.Convert(model.Logs, body, nil, nil)
	if err != nil {
		return nil, err
	}
	return otlp.Decode(payload, otlp.Options{Signal: model.Logs, MinTime: 1e18, ChecksSignal: true})
}

// encodeLokiStream returns a PushRequest. metadata has names and values in turn.
func encodeLokiStream(labels string, seconds, nanos uint64, line string, lineCount int, metadata ...string) []byte {
	entry := wire.AppendDelimitedField(nil, 1, wire.AppendVarintField(wire.AppendVarintField(nil, 1, seconds), 2, nanos))
	entry = wire.AppendDelimitedField(entry, 2, line)
	for ; len(metadata) > 0; metadata = metadata[2:] {
		entry = wire.AppendDelimitedField(entry, 3,
			wire.AppendDelimitedField(wire.AppendDelimitedField(nil, 1, metadata[0]), 2, metadata[1]))
	}
	stream := append(wire.AppendDelimitedField(nil, 1, labels), bytes.Repeat(wire.AppendDelimitedField(nil, 2, entry), lineCount)...)
	return snappy.Encode(nil, wire.AppendDelimitedField(nil, 1, stream))
}

func TestLokiSpellingsConvertToEqualBytes(t *testing.T) {
	expected, err := otlp.SyntaxLokiProtobuf.Convert(model.Logs,
		encodeLokiStream(`{port="80",  app="é\"x"}`, 1700000000, 5, `{"a":1}`, 1, "user\n", "7"), nil, nil)
	if err != nil || len(expected) == 0 {
		t.Fatal(expected, err)
	}
	const labels, values = `"stream":{"app":"é\"x","port":"80"}`, `"values":[["1700000000000000005","{\"a\":1}",{"user\n":"7"}]]`
	for _, body := range []string{
		`{"streams":[{` + labels + `,` + values + `}]}`,
		`{"streams":[{` + values + `,"other":[1],` + labels + `}]}`,
		"\ufeff{ \"Streams\" : [\r\n{" + labels + " ,\r\n" + values + "}, {\"stream\": {}, \"values\": null} ] }\r\n{}",
		`{"streams":[{"stream":{"port":80,"empty":"","none":null,"app":"\u00e9\"x"},
			"values":[[1700000000000000005, {"a":1}, {"user\u000a": 7}]]}]}`,
	} {
		if payload, err := otlp.SyntaxLokiJSON.Convert(model.Logs, []byte(body), nil, nil); !bytes.Equal(payload, expected) {
			t.Errorf("body=%s: payload=%q, err=%v, expected %q", body, payload, err, expected)
		}
	}
}

func TestLokiLabelsNameServiceAndHost(t *testing.T) {
	for _, testCase := range []struct {
		labels   string
		metadata []string
		expected string
	}{
		{`{job="varlogs", host="web-1"}`, nil, "varlogs web-1"},
		{`{job="prod/api", app="api", pod="api-0", host="node-1", instance="prod/api-0:api"}`, nil, "api api-0"},
		{`{service_name="ledger", app="api", instance="a:80"}`, nil, "ledger a:80"},
		{`{pod="ledger-7d9c5b6f4-x2x9z"}`, nil, "ledger ledger-7d9c5b6f4-x2x9z"},
		{`{container="api", node="node-1"}`, []string{"pod", "api-1"}, "api api-1"},
		{`{"service.name"="api", job="other", "host.name"="a", host="b"}`, nil, "api a"},
		{`{}`, nil, "unknown_service "},
	} {
		batch, err := decodeLokiRequest(otlp.SyntaxLokiProtobuf,
			encodeLokiStream(testCase.labels, 1700000000, 0, "line", 2, testCase.metadata...))
		if err != nil || len(batch.Records.Times) != 2 {
			t.Fatalf("labels=%s: batch=%+v, err=%v", testCase.labels, batch, err)
		}
		for rows := range batch.Records.OriginRows() {
			identity := block.GetOriginIdentity(rows.Origin)
			if actual := fmt.Sprintf("%s %s", identity.Service, identity.Host); actual != testCase.expected {
				t.Errorf("labels=%s: identity=%q, expected %q", testCase.labels, actual, testCase.expected)
			}
		}
	}
}

func TestLokiMetadataIsStoredAsAFieldOrAnAttribute(t *testing.T) {
	const lower, upper, other = "0a0a0a0a0a0a0a0a", "0A0A0A0A0A0A0A0A", "0b0b0b0b0b0b0b0b"
	shortTraceID := []byte{8: 10, 10, 10, 10, 10, 10, 10, 10}
	for metadata, expected := range map[string]string{
		"span_id " + lower:                          "span_id=723401728380766730",
		"span_id " + upper:                          "span_id=723401728380766730 attr.span_id=" + upper,
		"span_id " + lower + " spanID " + other:     "span_id=723401728380766730 attr.spanID=" + other,
		"trace_id " + lower:                         "trace_id=" + block.Value{Type: block.Bytes, Bytes: shortTraceID}.String() + " attr.trace_id=" + lower,
		"trace_id 0a0a":                             "attr.trace_id=0a0a",
		"detected_level error level info":           "severity_text=error attr.level=info",
		"severity_text Warning detected_level warn": "severity_text=Warning",
		"severity_text Info detected_level warn":    "severity_text=warn attr.severity_text=Info",
	} {
		batch, err := decodeLokiRequest(otlp.SyntaxLokiProtobuf,
			encodeLokiStream("{}", 1700000000, 0, "line", 1, strings.Fields(metadata)...))
		if err != nil {
			t.Fatal(err)
		}
		var values []string
		for name := range strings.FieldsSeq(
			"trace_id attr.trace_id span_id severity_text attr.span_id attr.spanID attr.level attr.severity_text attr.detected_level") {
			if value, exists := batch.Records.ToBlock().FindValue(name, 0); exists {
				values = append(values, name+"="+value.String())
			}
		}
		if actual := strings.Join(values, " "); actual != expected {
			t.Errorf("metadata=%q: stored=%q, expected %q", metadata, actual, expected)
		}
	}
}

func TestInvalidLokiEntryIsRejectedAndOthersAreStored(t *testing.T) {
	for value, expected := range map[string]string{
		`["yesterday", "a"]`:                   `timestamp="yesterday"`,
		`["1700000000", "a"]`:                  "1970",
		`["1700000000000000000"]`:              "[timestamp, line]",
		`["1700000000000000000", "a", "meta"]`: "not an object",
	} {
		batch, err := decodeLokiRequest(otlp.SyntaxLokiJSON,
			[]byte(`{"streams":[{"stream":{"app":"a"},"values":[`+value+`,["1700000000000000000","b"]]}]}`))
		if err != nil || len(batch.Records.Times) != 1 || batch.RejectedCount != 1 || !strings.Contains(batch.RejectedMessage, expected) {
			t.Errorf("value=%s: batch=%+v, err=%v", value, batch, err)
		}
	}
	batch, err := decodeLokiRequest(otlp.SyntaxLokiProtobuf, encodeLokiStream(`{app=a}`, 1700000000, 0, "a", 3))
	if err != nil || batch.RejectedCount != 3 || !strings.Contains(batch.RejectedMessage, "{app=a}") {
		t.Errorf("invalid labels: batch=%+v, err=%v", batch, err)
	}
}

func TestMalformedLokiRequestNamesTheCause(t *testing.T) {
	for body, expected := range map[string]string{
		`{"resourceLogs":[]}`:                                `key="resourceLogs"`,
		`{"streams":[{"labels":"{}","entries":[{}]}]}`:       `key="entries"`,
		`{"streams":[{"labels":{"a":"b"},"values":[]}]}`:     `key="labels"`,
		`{"streams":[{"stream":{},"values":["1", "line"]}]}`: "expected an array",
		`{"streams":[{"values":[[`:                           "end of the body",
	} {
		if _, err := decodeLokiRequest(otlp.SyntaxLokiJSON, []byte(body)); !model.HasCode(err, model.CodeInvalidArgument) ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("body=%s: err=%v, expected %s", body, err, expected)
		}
	}
	if _, err := decodeLokiRequest(otlp.SyntaxLokiProtobuf, []byte(`{"streams":[]}`)); !strings.Contains(fmt.Sprint(err), "application/json") {
		t.Errorf("JSON as protobuf: err=%v", err)
	}
}

func TestLokiRequestThatExpandsWithoutBoundIsRefused(t *testing.T) {
	values := strings.Repeat(`["1","",{"pod":"a"}],["1","",{"pod":"b"}],`, 1000)
	body := `{"streams":[{"stream":{"a":"` + strings.Repeat("x", 1<<20) + `"},"values":[` + values + `["1",""]]}]}`
	var reservedBytes int64
	_, err := otlp.SyntaxLokiJSON.Convert(model.Logs, []byte(body), func(sizeBytes int64) error {
		reservedBytes += sizeBytes
		return nil
	}, nil)
	if !model.HasCode(err, model.CodeTooLarge) || reservedBytes < otlp.MaxPayloadBytes || reservedBytes > 2*otlp.MaxPayloadBytes {
		t.Errorf("err=%v, reserved_bytes=%d", err, reservedBytes)
	}
}

func FuzzLokiConversion(f *testing.F) {
	f.Add([]byte(`{"streams":[{"values":[["1","a\n",{"pod":"b","trace_id":"c"}]],"stream":{"level":"warn"}}]}`))
	seed, _ := snappy.Decode(nil, encodeLokiStream(`{a="b"}`, 1, 2, "c", 2, "span_id", "0102030405060708"))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		for syntax, input := range map[otlp.Syntax][]byte{otlp.SyntaxLokiJSON: body, otlp.SyntaxLokiProtobuf: snappy.Encode(nil, body)} {
			if payload, err := syntax.Convert(model.Logs, input, nil, nil); err == nil {
				if _, err := otlp.Decode(payload, otlp.Options{Signal: model.Logs}); err != nil {
					t.Errorf("syntax=%d: the converted payload does not decode: %v", syntax, err)
				}
			}
		}
	})
}

func BenchmarkLokiConversion(b *testing.B) {
	const lineCount, line = 1000, "level=info msg=charged amount=12.50 merchant=m-18231 took=31ms path=/v1/payments/9f3a status=200"
	value := `["1700000000000000005","` + line + `"]`
	for name, request := range map[string]struct {
		syntax otlp.Syntax
		body   []byte
	}{
		"protobuf": {otlp.SyntaxLokiProtobuf, encodeLokiStream(`{app="api", pod="api-0"}`, 1700000000, 5, line, lineCount)},
		"json": {otlp.SyntaxLokiJSON,
			[]byte(`{"streams":[{"stream":{"app":"api"},"values":[` + strings.Repeat(value+",", lineCount-1) + value + `]}]}`)},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := request.syntax.Convert(model.Logs, request.body, nil, nil); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*lineCount), "ns/line")
		})
	}
}

// The digests are those of release 0.5.0.
func TestLokiPushKeepsItsIdentifyingBytes(t *testing.T) {
	const shortID, longID = "a3ce929d0e0e4736", "4bf92f3577b34da6a3ce929d0e0e4736"
	for _, testCase := range []struct {
		metadata       string
		expectedDigest uint64
		isAmended      bool
	}{
		{"trace_id " + longID + " spanID " + shortID + " user 7", 0x7623d815b61946a1, false},
		{"level info detected_level info", 0x9c55a496ca897fb7, false},
		{"trace_id " + shortID, 0x97b1cdcde067cb90, true},
		{"trace_id " + strings.ToUpper(longID) + " span_id " + strings.ToUpper(shortID), 0x4437d147c3d475f0, true},
		{"trace_id " + longID + " traceId " + shortID + shortID + " span_id " + longID, 0x9b0c4d28561d130a, true},
		{"detected_level error level info", 0xaa7f317de2f9bf6b, true},
		{"severity_text Warning detected_level warn", 0x9fdddb63db8b786, true},
	} {
		payload, err := otlp.SyntaxLokiProtobuf.Convert(model.Logs,
			encodeLokiStream(`{app="a", level="debug"}`, 1700000000, 0, "line", 2, strings.Fields(testCase.metadata)...), nil, nil)
		identifyingBytes := otlp.GetIdentifyingBytes(payload)
		digest, isAmended := xxh3.Hash(identifyingBytes), len(identifyingBytes) < len(payload)
		if err != nil || digest != testCase.expectedDigest || isAmended != testCase.isAmended {
			t.Errorf("digest=%#x is_amended=%t error=%v, expected %+v", digest, isAmended, err, testCase)
		}
		if actual := otlp.MeasureSentBytes(payload); actual < len(identifyingBytes) || isAmended && actual > len(payload)*2/3 {
			t.Errorf("metadata=%q counts sent_bytes=%d of payload_bytes=%d", testCase.metadata, actual, len(payload))
		}
	}
}

// The rows of a push without room for a second copy must be those of its parts.
func TestLargeLokiPushKeepsItsAmendment(t *testing.T) {
	const shortID, longID = "a3ce929d0e0e4736", "4bf92f3577b34da6a3ce929d0e0e4736"
	var request, expectedIdentifyingBytes, expectedExactBytes []byte
	for index, metadata := range []string{
		"trace_id " + shortID, "trace_id " + longID, "", "trace_id " + strings.ToUpper(longID) + " user 7 span_id " + strings.ToUpper(shortID),
		"detected_level error level info",
	} {
		for _, lineBytes := range []int{70, 1<<14 - 60, 1 << 22} { // The lengths have 1 to 4 bytes.
			body := encodeLokiStream(fmt.Sprintf(`{app="a%d"}`, index), 1700000000, 0, strings.Repeat("x", lineBytes), 2,
				strings.Fields(metadata)...)
			payload, err := otlp.SyntaxLokiProtobuf.Convert(model.Logs, body, nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			stream, _ := snappy.Decode(nil, body)
			request, expectedExactBytes = append(request, stream...), append(expectedExactBytes, otlp.GetExactBytes(payload)...)
			expectedIdentifyingBytes = append(expectedIdentifyingBytes, otlp.GetIdentifyingBytes(payload)...)
		}
	}
	payload, err := otlp.SyntaxLokiProtobuf.Convert(model.Logs, snappy.Encode(nil, request), nil, nil)
	if err != nil || len(expectedExactBytes) < otlp.MaxPayloadBytes/2 || otlp.MeasureSentBytes(payload) > len(expectedExactBytes)+1000 {
		t.Fatalf("error=%v payload_bytes=%d exact_bytes=%d", err, len(payload), len(expectedExactBytes))
	}
	if !bytes.Equal(otlp.GetIdentifyingBytes(payload), expectedIdentifyingBytes) {
		t.Error("the identifying bytes differ from those of the parts")
	}
	if !bytes.Equal(otlp.GetExactBytes(payload), expectedExactBytes) {
		t.Error("the exact bytes differ from those of the parts")
	}
	for version, expectedCount := range map[int]int{4: 0, 5: 6} { // Release 0.5.0 ignores the amendment.
		batch, err := otlp.Decode(payload, otlp.Options{Signal: model.Logs, Version: version})
		if err != nil {
			t.Fatal(err)
		}
		rows, count := batch.Records.ToBlock(), 0
		for row := range rows.RowCount {
			if id, _ := rows.FindValue("trace_id", row); hex.EncodeToString(id.Bytes) == strings.Repeat("0", 16)+shortID {
				count++
			}
		}
		if count != expectedCount {
			t.Errorf("version=%d links line_count=%d to the short ID, expected %d", version, count, expectedCount)
		}
	}
}

func TestKnownBugLargestLokiPushLosesItsAmendment(t *testing.T) {
	const lineCount = 1 << 14
	const overheadBytes = 60 // Those of a line are fewer in the identifying form, and more in the exact one.
	payload, err := otlp.SyntaxLokiProtobuf.Convert(model.Logs, encodeLokiStream(`{app="a"}`, 1700000000, 0,
		strings.Repeat("x", otlp.MaxPayloadBytes/lineCount-overheadBytes), lineCount, "trace_id", "a3ce929d0e0e4736"), nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if len(otlp.GetIdentifyingBytes(payload)) == len(payload) {
		violation = fmt.Errorf("payload_bytes=%d have no amendment with the trace ID", len(payload))
	}
	knownbugtest.ExpectFailure(t, "large_loki_push_loses_trace_link", violation)
}
