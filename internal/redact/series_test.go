package redact_test

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/otlp"
	"github.com/epochstore/epochstore/internal/redact"
)

func TestErasureGivesASeriesTheMaskOfTheRuleThatSelectsIt(t *testing.T) {
	payload := convertJSON(t, model.Metrics,
		`{"resourceMetrics":[{"resource":{"attributes":[{"key":"pan","value":{"intValue":"CARD"}}]},
		"scopeMetrics":[{"metrics":[{"name":"m_CARD","gauge":{"dataPoints":[{"timeUnixNano":"1","asInt":"1",
		"attributes":[{"key":"merchant.id","value":{"stringValue":"merchant-77"}}]}]}}]}]}]}`)
	rows, rules := decodePayload(t, otlp.FormatOTLP, model.Metrics, payload), compileRules(t, scopeRules...)
	erasure, err := redact.Compile([]redact.Rule{{Value: card}, {Value: "merchant-77"}}, []byte("other key"))
	if err != nil {
		t.Fatal(err)
	}
	_, redactedRows := maskBothWays(t, rules, model.Metrics, payload)
	ownRows, _ := erasure.MaskBlock(rows)
	// The key of the rules is no secret of the erasure, so it serves only their own values.
	for tenantRules, expectedRows := range map[*redact.Masker]*block.Block{rules: redactedRows,
		compileRules(t, redact.Rule{Attribute: "z"}): ownRows} {
		erasedRows, _ := erasure.WithTenantRules(tenantRules).MaskBlock(rows)
		if actual, expected := blocktest.FormatRows(erasedRows),
			blocktest.FormatRows(expectedRows); !slices.Equal(actual, expected) {
			t.Errorf("rows=%q, expected %q", actual, expected)
		}
	}
}

func TestLogWithoutATimeIsSelectedByItsReceiveTime(t *testing.T) {
	payload := convertJSON(t, model.Logs,
		`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"CARD"}}]}]}]}`)
	masker := compileRules(t, cardRule).WithScope(redact.Scope{Times: model.TimeRange{Start: 10, End: 20}})
	for receiveTime, expected := range map[int64]bool{9: false, 10: true, 20: false} {
		if _, isChanged := masker.WithReceiveTime(receiveTime).MaskPayload(otlp.FormatOTLP, model.Logs,
			payload); isChanged != expected {
			t.Errorf("receive_time=%d has is_changed=%v, expected %v", receiveTime, isChanged, expected)
		}
	}
}
