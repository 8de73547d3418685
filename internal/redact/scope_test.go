package redact_test

import (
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
	"github.com/epochstore/epochstore/internal/redact"
)

var scopeRules = []redact.Rule{cardRule, {Attribute: "merchant.id"}}

func drawScope(generator *rapid.T) redact.Scope {
	return redact.Scope{
		Services: rapid.SampledFrom([][]string{nil, {"a"}, {"b", "unknown_service"}}).Draw(generator, "services"),
		Times:    rapid.SampledFrom([]model.TimeRange{model.AllTime, {Start: 2e6, End: 4e6}}).Draw(generator, "times"),
	}
}

// rankOrdinals replaces each ordinal by the number of rows of its time with a lower one. Their values also depend on the
// scope groups, which MaskPayload divides.
func rankOrdinals(rows *block.Block) {
	ordinals, times := make([]int64, rows.RowCount), rows.GetTimes()
	for row := range ordinals {
		value, _ := rows.FindValue(block.ColumnOrdinal, row)
		ordinals[row] = value.Int
	}
	ranks := block.Column{Name: block.ColumnOrdinal, Type: block.Int, Ints: make([]int64, rows.RowCount)}
	for row := range ordinals {
		for other := range ordinals {
			if times[other] == times[row] && ordinals[other] < ordinals[row] {
				ranks.Ints[row]++
			}
		}
	}
	rows.Columns = append(slices.DeleteFunc(rows.Columns, func(column block.Column) bool { return column.Name == ranks.Name }), ranks)
	rows.SortColumns()
}

// checkScope compares a masked payload with its rows. One outside scope keeps its bytes, and one inside has no value.
// Each keeps its time and its metric's value, and distinct series stay distinct, so no count or sum changes.
func checkScope(generator *rapid.T, masker *redact.Masker, format otlp.Format, signal model.Signal, payload []byte) {
	scope := drawScope(generator)
	masker = masker.WithScope(scope)
	maskedPayload, _ := masker.MaskPayload(format, signal, payload)
	rows, maskedRows := decodePayload(generator, format, signal, payload),
		decodePayload(generator, format, signal, maskedPayload)
	rankOrdinals(rows)
	rankOrdinals(maskedRows)
	erasedRows, _ := masker.MaskBlock(rows)
	texts, maskedTexts, erasedTexts := blocktest.FormatRows(rows), blocktest.FormatRows(maskedRows),
		blocktest.FormatRows(erasedRows)
	seriesByMask := map[string]string{}
	for row, text := range texts {
		isSelected := scope.Times.Contains(rows.GetTimes()[row]) &&
			(scope.Services == nil || slices.Contains(scope.Services, rows.GetOrigin(row).Service))
		if hasValue := strings.Contains(erasedTexts[row], "4111") ||
			strings.Contains(erasedTexts[row], "secret"); isSelected && hasValue ||
			!isSelected && erasedTexts[row] != text {
			generator.Fatalf("row=%s with is_selected=%v became %s", text, isSelected, erasedTexts[row])
		}
		if signal != model.Metrics {
			continue
		}
		series := string(rows.FindColumn(block.ColumnSeries, block.Bytes).GetRowBytes(row))
		maskedSeries := string(erasedRows.FindColumn(block.ColumnSeries, block.Bytes).GetRowBytes(row))
		value, _ := rows.FindValue(block.ColumnValue, row)
		maskedValue, _ := erasedRows.FindValue(block.ColumnValue, row)
		if other, exists := seriesByMask[maskedSeries]; exists && other != series ||
			value.String() != maskedValue.String() {
			generator.Fatalf("row=%s became %s, which has another value, or the series of another row", text,
				erasedTexts[row])
		}
		seriesByMask[maskedSeries] = series
	}
	if format != otlp.FormatOTLP { // The samples of one series can change their order.
		slices.Sort(maskedTexts)
		slices.Sort(erasedTexts)
	}
	if difference := cmp.Diff(maskedTexts, erasedTexts); difference != "" {
		generator.Fatalf("MaskPayload (-) and MaskBlock (+) differ: %s", difference)
	}
	if scope.Services == nil && scope.Times == model.AllTime && strings.Contains(string(maskedPayload), "secret") {
		generator.Fatalf("payload=%q still has the value", maskedPayload)
	}
}

func TestOTLPRecordsOutsideTheScopeKeepTheirBytes(t *testing.T) {
	masker := compileRules(t, scopeRules...)
	rapid.Check(t, func(generator *rapid.T) {
		drawList := func(drawElement func() string) string {
			elements := make([]string, rapid.IntRange(1, 3).Draw(generator, "count"))
			for index := range elements {
				elements[index] = drawElement()
			}
			return "[" + strings.Join(elements, ",") + "]"
		}
		drawText := func(texts ...string) string { return rapid.SampledFrom(texts).Draw(generator, "text") }
		drawAttribute := func() string {
			return drawText(`{"key":"merchant.id","value":{"stringValue":"secret-`+drawText("1", "2")+`"}}`,
				`{"key":"pan","value":{"stringValue":"CARD"}}`, `{"key":"kept","value":{"intValue":"1"}}`)
		}
		signal := rapid.SampledFrom(model.Signals[:]).Draw(generator, "signal")
		drawRecord := func() string {
			timeField := [...]string{model.Logs: drawText("timeUnixNano", "observedTimeUnixNano"),
				model.Traces: "endTimeUnixNano", model.Metrics: "timeUnixNano"}
			return `{"` + timeField[signal] + `":"` + drawText("1", "2", "3", "4") + `000000","attributes":[` +
				drawAttribute() +
				[...]string{model.Logs: `]}`, model.Traces: `],"name":"n"}`,
					model.Metrics: `],"asDouble":` + drawText("1", "2") + `}`}[signal]
		}
		drawItem := drawRecord
		if signal == model.Metrics {
			drawItem = func() string {
				return `{"name":"` + drawText("m", "m_CARD") + `","` + drawText("gauge", "sum") + `":{"dataPoints":` +
					drawList(drawRecord) + `}}`
			}
		}
		names := [...][2]string{model.Logs: {"Logs", "logRecords"}, model.Traces: {"Spans", "spans"},
			model.Metrics: {"Metrics", "metrics"}}[signal]
		text := `{"resource` + names[0] + `":` + drawList(func() string {
			return `{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"` +
				drawText("a", "b", "") + `"}},` +
				drawAttribute() + `]},"scope` + names[0] + `":` + drawList(func() string {
				return `{"scope":{"name":"` + drawText("s", "CARD") + `"},"` + names[1] + `":` + drawList(drawItem) +
					`}`
			}) + `}`
		}) + `}`
		checkScope(generator, masker, otlp.FormatOTLP, signal, convertJSON(t, signal, text))
	})
}

func TestRemoteWriteSamplesOutsideTheScopeKeepTheirLabels(t *testing.T) {
	masker := compileRules(t, scopeRules...)
	rapid.Check(t, func(generator *rapid.T) {
		var request1 prompb.WriteRequest
		var request2 writev2.Request
		symbols := writev2.NewSymbolTable()
		drawText := func(texts ...string) string { return rapid.SampledFrom(texts).Draw(generator, "text") }
		for range rapid.IntRange(1, 5).Draw(generator, "series_count") {
			series1, series2 := prompb.TimeSeries{},
				writev2.TimeSeries{Metadata: writev2.Metadata{HelpRef: symbols.Symbolize(drawText("", card))}}
			for label := range slices.Chunk([]string{
				"__name__", "m", "job", drawText("a", "b", ""), "merchant_id", drawText("secret-1", "secret-2", "m"),
				"pan", drawText(card, "1"),
			}, 2) {
				series1.Labels = append(series1.Labels, prompb.Label{Name: label[0], Value: label[1]})
				series2.LabelsRefs = append(series2.LabelsRefs, symbols.Symbolize(label[0]),
					symbols.Symbolize(label[1]))
			}
			for _, timeMillis := range rapid.SliceOfN(rapid.Int64Range(1, 4), 1, 4).Draw(generator, "times") {
				series1.Samples = append(series1.Samples,
					prompb.Sample{Timestamp: timeMillis, Value: float64(timeMillis)})
				series2.Samples = append(series2.Samples,
					writev2.Sample{Timestamp: timeMillis, Value: float64(timeMillis)})
			}
			request1.Timeseries, request2.Timeseries = append(request1.Timeseries, series1),
				append(request2.Timeseries, series2)
		}
		request2.Symbols = symbols.Symbols()
		payload1, _ := request1.Marshal()
		payload2, _ := request2.Marshal()
		checkScope(generator, masker, otlp.FormatRemoteWrite1, model.Metrics, payload1)
		checkScope(generator, masker, otlp.FormatRemoteWrite2, model.Metrics, payload2)
	})
}

func TestForwardedLogsAreSelectedByTheirOwnService(t *testing.T) {
	var records []string
	for _, service := range []string{"a", "b"} {
		records = append(records,
			`{"timeUnixNano":"1","body":{"stringValue":"CARD"},`+
				`"attributes":[{"key":"service.name","value":{"stringValue":"`+service+`"}}]}`)
	}
	payload := convertJSON(t, model.Logs, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[`+strings.Join(records, ",")+
		`]}]}]}`)
	_, rows := maskBothWays(t, compileRules(t, cardRule).WithScope(redact.Scope{Services: []string{"b"}}), model.Logs,
		payload)
	for row, expected := range []string{card, redact.Mask} {
		if body, _ := rows.FindValue(block.ColumnBody, row); body.String() != expected {
			t.Errorf("row=%d has body=%s, expected %s", row, body, expected)
		}
	}
}

func TestCopyOfALokiLabelIsMaskedWithIt(t *testing.T) {
	var attributes []string
	for pair := range slices.Chunk([]string{
		"app", "kept", "host", "other", "hostname", "secret", "service.name", "kept", "host.name", "secret",
		"loki.derived_keys", "service.name,host.name",
	}, 2) {
		attributes = append(attributes, `{"key":"`+pair[0]+`","value":{"stringValue":"`+pair[1]+`"}}`)
	}
	payload := convertJSON(t, model.Logs, `{"resourceLogs":[{"resource":{"attributes":[`+strings.Join(attributes, ",")+
		`]},"scopeLogs":[{"logRecords":[{"timeUnixNano":"1"}]}]}]}`)
	for key, expectedCount := range map[string]int{"hostname": 0, "host.name": 0, "host": 2, "job": 2} {
		masker := compileRules(t, redact.Rule{Attribute: key})
		maskedPayload, _ := masker.MaskPayload(otlp.FormatOTLP, model.Logs, payload)
		_, counts := masker.MaskBlock(decodePayload(t, otlp.FormatOTLP, model.Logs, payload))
		if text := string(maskedPayload); strings.Count(text, "secret") != expectedCount ||
			strings.Count(text, "kept") != 2 ||
			(counts.KeptIdentity == 1) != (expectedCount == 0) {
			t.Errorf("key=%s gives payload=%q and %+v, expected value_count=%d", key, text, counts, expectedCount)
		}
	}
}
