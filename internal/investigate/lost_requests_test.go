package investigate

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// TestAReleaseThatStopsItsCallsIsBlamed has the silence that is a loss of requests.
func TestTheLossOfACalleeAloneConfirmsNoSilence(t *testing.T) {
	t.Parallel()
	for _, hasCaller := range []bool{false, true} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1800, 0, 2) {
			hops := []testHop{data.drawHop("shop", 1, 0), data.drawHop("audit", 1, 0), data.drawHop("ledger", 1, 0)}
			data.addRequest(seconds, hops[selectValue(hasCaller, 0, 1):]...)
		}
		for seconds := range data.generateTimes(-1800, 0, 8) {
			if seconds < -600 || data.IntN(20) == 0 {
				data.addRequest(seconds, data.drawHop("billing", 1, 0), data.drawHop("ledger", 1, 0))
			}
		}
		data.rows[model.Traces] = slices.DeleteFunc(data.rows[model.Traces], func(span blocktest.Row) bool {
			return span["service"] == "audit" && span["time"].(int64) > convertSeconds(-600)
		})
		for _, service := range []string{"", "audit"} {
			result := data.analyze(t, Request{Service: service})
			if strings.Contains(result.Summary, "audit handles fewer requests") {
				t.Errorf("has_caller=%t service=%q: summary=%q, expected no loss of audit", hasCaller, service, result.Summary)
			}
		}
	}
}
