package erasure_test

import (
	"fmt"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/redact"
)

// sendTokens stores one log record with the attribute key for each of valueCount distinct values with prefix.
func (c *testCluster) sendTokens(key, prefix string, valueCount int) {
	logs := plog.NewLogs()
	records := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for index := range valueCount {
		records.AppendEmpty().Attributes().PutStr(key, fmt.Sprint(prefix, index))
	}
	body, _ := new(plog.ProtoMarshaler).MarshalLogs(logs)
	_, err := c.SendBatch(c.t.Context(), client.Batch{
		StreamKey: client.StreamKey{Signal: client.Logs, Source: key}, ID: key, Payload: client.Payload{Body: body},
	})
	requireSuccess(c.t, err)
}

func TestValuesInRuleFilesOrBeyondTheValueLimitAreNotCalledErased(t *testing.T) {
	t.Parallel()
	c := startCluster(t, startBucket(t))
	c.sendTokens("at.limit", "tkn", redact.MaxQuotedValueCount)
	c.sendTokens("above.limit", "tkn", redact.MaxQuotedValueCount+1)
	c.sendTokens("long.value", strings.Repeat("x", redact.MaxQuotedValueBytes), 1)
	_, err := c.PutRuleFile(t.Context(), "rules", "", []byte(`groups: [{name: g, interval: 1s, rules: [{alert: Declines,
		expr: 'absent(declines{pan="`+card+`"})', annotations: {summary: "Call `+address+`"}}]}]`))
	requireSuccess(t, err)
	testCases := []struct {
		rule                              client.ErasureRule
		expectedState, expectedReason, id string
	}{
		{rule: client.ErasureRule{Attribute: "at.limit"}, expectedState: client.ErasureComplete},
		{rule: client.ErasureRule{Attribute: "above.limit"}, expectedState: client.ErasureIncomplete, expectedReason: "value_count=256"},
		{rule: client.ErasureRule{Attribute: "long.value"}, expectedState: client.ErasureIncomplete, expectedReason: "size_bytes=256"},
		{rule: client.ErasureRule{Luhn: true}, expectedState: client.ErasureIncomplete, expectedReason: "rule file"},
		{rule: client.ErasureRule{Value: address}, expectedState: client.ErasureIncomplete, expectedReason: "rule file"},
	}
	for index, testCase := range testCases {
		erasure, err := c.StartErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{testCase.rule},
			RevokeSnapshots: true, // The investigation of the alert pins one.
		})
		requireSuccess(t, err)
		testCases[index].id = erasure.ID
	}
	for _, testCase := range testCases {
		erasure := c.waitForErasure(testCase.id, "its end", func(erasure client.Erasure) bool { return !erasure.IsRunning() })
		if erasure.State != testCase.expectedState || !strings.Contains(strings.Join(erasure.Remaining, "\n"), testCase.expectedReason) {
			t.Errorf("rule=%+v has erasure=%+v, expected state=%s and reason=%q",
				testCase.rule, erasure, testCase.expectedState, testCase.expectedReason)
		}
	}
}
