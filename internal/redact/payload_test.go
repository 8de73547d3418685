package redact_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/otlp/otlptest"
	"github.com/epochstore/epochstore/internal/redact"
	"github.com/epochstore/epochstore/internal/wire"
)

type failer interface{ Fatalf(string, ...any) }

func decodePayload(t failer, format otlp.Format, signal model.Signal, payload []byte) *block.Block {
	batch, err := otlp.Decode(payload, otlp.Options{Format: format, Signal: signal, ReceiveTime: 1})
	if err != nil || batch.RejectedCount > 0 {
		t.Fatalf("Decode returned %+v, %v", batch, err)
	}
	return batch.Records.ToBlock()
}

// maskBothWays checks that masking the payload and masking its rows agree, and that each is idempotent.
func maskBothWays(
	t failer, masker *redact.Masker, signal model.Signal, payload []byte,
) (maskedPayload []byte, maskedRows *block.Block) {
	const format = otlp.FormatOTLP
	rows := decodePayload(t, format, signal, payload)
	maskedPayload, _ = masker.MaskPayload(format, signal, payload)
	maskedRows, _ = masker.MaskBlock(rows)
	if difference := cmp.Diff(blocktest.FormatRows(decodePayload(t, format, signal, maskedPayload)),
		blocktest.FormatRows(maskedRows)); difference != "" {
		t.Fatalf("MaskPayload (-) and MaskBlock (+) differ: %s", difference)
	}
	_, isChangedAgain := masker.MaskPayload(format, signal, maskedPayload)
	if _, counts := masker.MaskBlock(maskedRows); isChangedAgain || counts.Changed > 0 || maskedRows.RowCount != rows.RowCount {
		t.Fatalf("a second pass has is_changed=%v and %+v; row_count=%d, expected %d",
			isChangedAgain, counts, maskedRows.RowCount, rows.RowCount)
	}
	return maskedPayload, maskedRows
}

func convertJSON(t *testing.T, signal model.Signal, text string) []byte {
	t.Helper()
	text = strings.NewReplacer("ATTRIBUTES", attributesJSON).Replace(text)
	payload, err := otlp.ConvertJSON(signal, []byte(strings.ReplaceAll(text, "CARD", card)))
	if err != nil {
		t.Fatal(err)
	}
	return payload
}

// attributesJSON has the card in each type of value, and "secret" under a selected key.
const attributesJSON = `[{"key":"CARD","value":{"boolValue":true}},{"key":"a","value":{"stringValue":"x CARD"}},
{"key":"b","value":{"intValue":"CARD"}},{"key":"c","value":{"doubleValue":CARD}},
{"key":"d","value":{"bytesValue":"NDExMTExMTExMTExMTExMQ=="}},
{"key":"e","value":{"arrayValue":{"values":[{"intValue":"CARD"},{"kvlistValue":{"values":[
  {"key":"CARD","value":{"stringValue":"CARD"}},{"key":"user-email","value":{"stringValue":"secret"}}]}}]}}},
{"key":"kept","value":{"intValue":"4111111111111112"}},
{"key":"user","value":{"kvlistValue":{"values":[{"key":"email","value":{"stringValue":"secret"}}]}}},
{"key":"user_EMAIL","value":{"arrayValue":{"values":[{"stringValue":"secret"}]}}}]`

func checkNoValue(t *testing.T, payload []byte, rows *block.Block) {
	t.Helper()
	texts := [][]byte{payload}
	for index := range rows.Columns {
		texts = append(texts, []byte(rows.Columns[index].Name), rows.Columns[index].Dictionary.Data)
	}
	forms := [][]byte{
		[]byte(card), []byte("secret"),
		block.NewInt(4111111111111111).AppendAnyValue(nil), block.NewFloat(4111111111111111).AppendAnyValue(nil),
	}
	for _, text := range append(texts, []byte(strings.Join(blocktest.FormatRows(rows), ""))) {
		for _, form := range forms {
			if bytes.Contains(text, form) {
				t.Errorf("%q contains %q", text, form)
			}
		}
	}
}

func TestEveryFieldIsMasked(t *testing.T) {
	const origin = `"resource":{"attributes":ATTRIBUTES},"schemaUrl":"CARD"`
	const scope = `"scope":{"name":"CARD","version":"CARD","attributes":ATTRIBUTES},"schemaUrl":"CARD"`
	const point = `"timeUnixNano":"5","attributes":ATTRIBUTES,"exemplars":[{"filteredAttributes":ATTRIBUTES}]`
	for signal, text := range map[model.Signal]string{
		model.Logs: `{"resourceLogs":[{` + origin + `,"scopeLogs":[{` + scope + `,"logRecords":[
			{"body":{"stringValue":"declined CARD"},"severityText":"CARD","eventName":"CARD","attributes":ATTRIBUTES},
			{"body":{"intValue":"CARD"}},{"body":{"kvlistValue":{"values":ATTRIBUTES}}},{"body":{"stringValue":"ok"}}]}]}]}`,
		model.Traces: `{"resourceSpans":[{` + origin + `,"scopeSpans":[{` + scope + `,"spans":[
			{"name":"GET /CARD","traceState":"a=CARD","status":{"message":"CARD"},"attributes":ATTRIBUTES,
			"events":[{"name":"CARD","attributes":ATTRIBUTES}],"links":[{"traceState":"CARD","attributes":ATTRIBUTES}]}]}]}]}`,
		model.Metrics: `{"resourceMetrics":[{` + origin + `,"scopeMetrics":[{` + scope + `,"metrics":[
			{"name":"m_CARD","unit":"CARD","description":"CARD","metadata":ATTRIBUTES,"sum":{"dataPoints":[{"asInt":"1",` +
			point + `}]}},{"name":"h","histogram":{"dataPoints":[{` + point + `}]}},
			{"name":"e","exponentialHistogram":{"dataPoints":[{` + point + `}]}}]}]}]}`,
	} {
		t.Run(signal.String(), func(t *testing.T) {
			masker := compileRules(t, cardRule, redact.Rule{Attribute: "user.email"})
			payload, rows := maskBothWays(t, masker, signal, convertJSON(t, signal, text))
			checkNoValue(t, payload, rows)
			if !bytes.Contains(payload, block.NewInt(4111111111111112).AppendAnyValue(nil)) {
				t.Error("the number that fails the Luhn check is missing")
			}
		})
	}
}

func TestPayloadsAndRowsAreMaskedAlike(t *testing.T) {
	masker := compileRules(t, redact.Rule{Pattern: `[~#!?]`}, redact.Rule{Pattern: "^-1$"}, redact.Rule{Attribute: "A"})
	rapid.Check(t, func(generator *rapid.T) {
		signal := rapid.SampledFrom(model.Signals[:]).Draw(generator, "signal")
		request := otlptest.GenerateRequest(signal, model.TimeRange{Start: 2e17, End: 3e17}).Draw(generator, "request")
		payload := otlptest.Marshal(request)
		maskedPayload, _ := masker.MaskPayload(otlp.FormatOTLP, signal, payload)
		rows := decodePayload(generator, otlp.FormatOTLP, signal, payload)
		maskedRows := decodePayload(generator, otlp.FormatOTLP, signal, maskedPayload)
		for row := range rows.RowCount {
			if before, after := rows.GetOrigin(row), maskedRows.GetOrigin(row); before.Service != after.Service ||
				before.Host != after.Host || before.Version != after.Version {
				return // MaskBlock keeps the identity.
			}
		}
		maskBothWays(generator, masker, signal, payload)
	})
}

func TestRemoteWriteSeriesStayDistinct(t *testing.T) {
	var request1 prompb.WriteRequest
	var request2 writev2.Request
	symbols := writev2.NewSymbolTable()
	for _, values := range [][2]string{{card, "secret1"}, {otherCard, "secret1"}, {card, "secret2"}, {card, "payments"}} {
		series1 := prompb.TimeSeries{
			Samples: []prompb.Sample{{Value: 1, Timestamp: 5}}, Exemplars: []prompb.Exemplar{{Timestamp: 5}},
		}
		series2 := writev2.TimeSeries{Samples: []writev2.Sample{{Value: 1, Timestamp: 5}}}
		for label := range slices.Chunk([]string{"__name__", "payments", "pan", values[0], "user_email", values[1]}, 2) {
			series1.Labels = append(series1.Labels, prompb.Label{Name: label[0], Value: label[1]})
			series2.LabelsRefs = append(series2.LabelsRefs, symbols.Symbolize(label[0]), symbols.Symbolize(label[1]))
		}
		series1.Exemplars[0].Labels = series1.Labels[1:]
		series2.Exemplars = []writev2.Exemplar{{Timestamp: 5, LabelsRefs: series2.LabelsRefs[2:]}}
		request1.Timeseries, request2.Timeseries = append(request1.Timeseries, series1), append(request2.Timeseries, series2)
	}
	request2.Symbols = symbols.Symbols()
	masker := compileRules(t, cardRule, redact.Rule{Attribute: "user.email"})
	for format, request := range map[otlp.Format]interface{ Marshal() ([]byte, error) }{
		otlp.FormatRemoteWrite1: &request1, otlp.FormatRemoteWrite2: &request2,
	} {
		payload, _ := request.Marshal()
		erasedRows, _ := masker.MaskBlock(decodePayload(t, format, model.Metrics, payload))
		payload, _ = masker.MaskPayload(format, model.Metrics, payload)
		for _, rows := range []*block.Block{erasedRows, decodePayload(t, format, model.Metrics, payload)} {
			checkNoValue(t, payload, rows)
			if count := rows.FindColumn(block.ColumnSeries, block.Bytes).Dictionary.Len(); count != 4 ||
				rows.GetSeries(3).Name != "payments" {
				t.Errorf("format=%d has series_count=%d, expected 4 of payments: %q", format, count, blocktest.FormatRows(rows))
			}
		}
	}
}

func TestMalformedRecordIsMaskedAndStaysRejected(t *testing.T) {
	body := wire.AppendDelimitedField(nil, 5, block.NewString("ok").AppendAnyValue(nil))
	unknownField := wire.AppendDelimitedField(nil, 99, wire.AppendDelimitedField(nil, 1, card))
	scope := wire.AppendDelimitedField(nil, 2, append(slices.Clone(body), unknownField...))
	scope = wire.AppendDelimitedField(scope, 2, append(body, "\x32\x7f"+card+"secret"...))
	payload, _ := compileRules(t, cardRule).MaskPayload(otlp.FormatOTLP, model.Logs,
		wire.AppendDelimitedField(nil, 1, wire.AppendDelimitedField(nil, 2, scope)))
	batch, err := otlp.Decode(payload, otlp.Options{Signal: model.Logs})
	if err != nil || batch.RejectedCount != 1 || batch.Records.RowCount() != 1 {
		t.Fatalf("Decode returned %+v, %v, expected one record and one rejection", batch, err)
	}
	checkNoValue(t, payload, batch.Records.ToBlock())
}

func TestScopeLimitsTheMaskedRows(t *testing.T) {
	var groups []string
	for _, group := range [][2]string{{"a", "10"}, {"b", "10"}, {"a", "20"}} {
		groups = append(groups, `{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"`+group[0]+
			`"}}]},"scopeLogs":[{"logRecords":[{"timeUnixNano":"`+group[1]+`","body":{"stringValue":"CARD"}}]}]}`)
	}
	payload := convertJSON(t, model.Logs, `{"resourceLogs":[`+strings.Join(groups, ",")+`]}`)
	masker := compileRules(t, cardRule)
	_, rows := maskBothWays(t, masker.WithScope(redact.Scope{Services: []string{"a"}, Times: model.TimeRange{End: 20}}),
		model.Logs, payload)
	for row, expected := range []string{redact.Mask, card, card} {
		if body, _ := rows.FindValue(block.ColumnBody, row); body.String() != expected {
			t.Errorf("row=%d has body=%s, expected %s", row, body, expected)
		}
	}
	if _, counts := masker.WithScope(redact.Scope{Signals: []model.Signal{model.Traces}}).MaskBlock(rows); counts.Changed > 0 {
		t.Errorf("a scope of traces changed %+v logs", counts)
	}
	rows, counts := compileRules(t, redact.Rule{Pattern: "^b$"}).MaskBlock(rows)
	if origin := rows.GetOrigin(1); counts.Changed != 1 || counts.KeptIdentity != 1 ||
		!slices.Equal(counts.ChangedServices, []string{"b"}) || counts.ChangedTimes != (model.TimeRange{Start: 10, End: 11}) || origin.Service != "b" {
		t.Errorf("MaskBlock returned %+v and service=%q, expected one row that keeps its service", counts, origin.Service)
	}
}

func TestRepeatedErasureStillCountsAKeptHost(t *testing.T) {
	rows := blocktest.Build("tenant", model.Logs, blocktest.Row{"time": 1, "service": "a", "host": "secret"})
	for pass := range 2 {
		var counts redact.RowCounts
		if rows, counts = compileRules(t, redact.Rule{Attribute: "host.name"}).MaskBlock(rows); counts.KeptIdentity != 1 {
			t.Errorf("pass=%d has %+v, expected one row that keeps its host", pass, counts)
		}
	}
}

func TestEveryPartOfAnInstanceNameCountsAsAKeptIdentity(t *testing.T) {
	for _, key := range []string{"k8s.namespace.name", "deployment.environment.name", "k8s.pod.name", "k8s.container.name"} {
		payload := convertJSON(t, model.Logs, `{"resourceLogs":[{"resource":{"attributes":[
			{"key":"service.name","value":{"stringValue":"a"}}, {"key":"host.name","value":{"stringValue":"b"}},
			{"key":"`+key+`","value":{"stringValue":"preview-jane"}}]},"scopeLogs":[{"logRecords":[{"timeUnixNano":"1"}]}]}]}`)
		rows := decodePayload(t, otlp.FormatOTLP, model.Logs, payload)
		if _, counts := compileRules(t, redact.Rule{Value: "jane"}).MaskBlock(rows); counts.KeptIdentity != 1 {
			t.Errorf("key=%s has %+v, expected one row that keeps its instance", key, counts)
		}
	}
}

// A further pattern without a literal makes a Masker parse the fields without a candidate too.
func TestCandidateIndexMissesNoMatch(t *testing.T) {
	rules := []redact.Rule{cardRule, {Attribute: "x.key"}, {Pattern: `^pin-(?P<value>\d)`}, {Pattern: `(?i)(cvv)+=\d$`}}
	indexed, parsing := compileRules(t, rules...), compileRules(t, append(rules, redact.Rule{Pattern: "[ZW]"})...)
	words := []string{
		"X_KEY", "x.key", "key", "pin-", "CvV=", "cvv=",
		card, "4222222222222", "4111 1111 1111 1111", "3782%20822463%2010005", "4111\u2013 1111-1111.1111", "4222 2222 2222 2",
		"NDExMTExMTExMTExMTExMQ==", "5.1051051051051e+15", "4.00000000006E12", `4111\u00a01111%25201111\t1111`,
		"x", " ", "7", "%22", strings.Repeat("y", 30), strings.Repeat("y", 17),
	}
	texts := rapid.Map(rapid.SliceOfN(rapid.SampledFrom(words), 0, 4), func(words []string) block.Value {
		return block.NewString(strings.Join(words, ""))
	})
	values := rapid.OneOf(texts, texts, rapid.SampledFrom([]block.Value{
		block.NewInt(4222222222222), block.NewInt(-4111111111111111), block.NewInt(6200000000000000000),
		block.NewFloat(4222222222222), block.NewFloat(-4111111111111111), block.NewInt(7),
		blocktest.NewValue(map[string]any{"Key": 1, "y": card}),
	}))
	rapid.Check(t, func(generator *rapid.T) {
		var scope []byte
		for _, body := range rapid.SliceOfN(values, 1, 20).Draw(generator, "bodies") {
			record := wire.AppendDelimitedField(nil, 5, body.AppendAnyValue(nil))
			for _, value := range rapid.SliceOfN(values, 0, 2).Draw(generator, "attributes") { // Their tag is the digit 2.
				record = block.AppendKeyValue(record, 6, texts.Draw(generator, "key").Bytes, value)
			}
			scope = wire.AppendDelimitedField(scope, 2, record)
		}
		payload := wire.AppendDelimitedField(nil, 1, wire.AppendDelimitedField(nil, 2, scope))
		actual, _ := indexed.MaskPayload(otlp.FormatOTLP, model.Logs, payload)
		if expected, _ := parsing.MaskPayload(otlp.FormatOTLP, model.Logs, payload); !bytes.Equal(actual, expected) {
			generator.Fatalf("got %q, expected %q", actual, expected)
		}
	})
}
