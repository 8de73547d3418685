package otlp_test

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/otlp/otlptest"
)

func TestColoredLevelsAreRecognized(t *testing.T) {
	formatBody := func(text string) string { return `"body":{"stringValue":"` + text + `"}` }
	for fields, expected := range map[string]int64{
		formatBody(`\u001b[2m06:00:00.123\u001b[0m \u001b[31mERROR\u001b[0m failed`):        17,
		formatBody(`[\u001b[1;38;5;208mwarn\u001b[m\u001b[K] slow`):                         13,
		formatBody(`\u001b[31mERRO\u001b[0m[0003] failed`):                                  17,
		formatBody(`#033[31mERROR#033[0m failed`):                                           17,
		formatBody(`{\"level\":\"\\u001b[31merror\\u001b[39m\"}`):                           17,
		formatBody(`\u001b[36mlevel\u001b[0m=warn msg=slow`):                                13,
		formatBody(`no \u001b[31merror\u001b[0m found in [5m] \u001b[`):                     0,
		`"severityText":"\u001b[31merror\u001b[39m"`:                                        17,
		`"attributes":[{"key":"level","value":{"stringValue":"\u001b[33mwarn\u001b[39m"}}]`: 13,
	} {
		payload := mustSucceed(convertRecords(model.Logs, `{"timeUnixNano":$T,`+fields+`}`))
		for version, expected := range map[int]int64{3: 0, 4: expected} {
			rows := mustSucceed(otlp.Decode(payload, otlp.Options{Signal: model.Logs, Version: version})).Records.ToBlock()
			if actual := rows.FindColumn(block.ColumnSeverityNumber, block.Int).GetRowInt(0); actual != expected {
				t.Errorf("%s: version=%d gives severity_number=%d, expected %d", fields, version, actual, expected)
			}
			exportedRecords := mustSucceed(otlptest.ListRecords(model.Logs, otlp.AppendRows(nil, rows, 0, 1)))
			if !slices.Equal(exportedRecords, mustSucceed(otlptest.ListRecords(model.Logs, payload))) {
				t.Errorf("%s: exported records=%q, expected the sent one", fields, exportedRecords)
			}
		}
	}
}
