package investigate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// newRandomHistory returns services that call random others, each for a random part of the last day. In the last 10
// minutes, every request of the callee "ledger" is slow, or a third of them fail.
func newRandomHistory(seed uint64) *testTelemetry {
	data := newSeededTelemetry(seed)
	serviceCount, isSlow := 2+data.IntN(6), data.IntN(2) == 0
	drawHop := func(name string) testHop { return data.drawHop(name, 2, 0) }
	for range 2 * serviceCount {
		caller := selectValue(data.IntN(2) == 0, "gateway", fmt.Sprint("service-", data.IntN(serviceCount)))
		callee := fmt.Sprint([]string{"archive-", "service-"}[data.IntN(2)], data.IntN(serviceCount))
		start := -25 * 3600 * data.Float64()
		end := selectValue(data.IntN(3) == 0, 0, min(start+60+3600*data.Float64(), 0))
		for seconds := range data.generateTimes(start, end, 50/(end-start)) {
			data.addRequest(seconds, drawHop(caller), drawHop(callee))
		}
	}
	for _, period := range []struct{ start, end, rate float64 }{{-26 * 3600, -1800, 0.003}, {-1800, -1, 1}} {
		for seconds := range data.generateTimes(period.start, period.end, period.rate) {
			ledger := data.drawHop("ledger", 2, selectValue(seconds > -600 && !isSlow, 0.3, 0))
			ledger.ownMillis = selectValue(seconds > -600 && isSlow, 600.0, 20)
			data.addRequest(seconds, drawHop("gateway"), ledger)
		}
	}
	data.addHealthyServices([]int{0, smallScopeSize, largeTenantSize}[seed%3], -600)
	return data
}

func TestAnalyzeFindsTheCauseInRandomTopologiesAndHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		engine := newRandomHistory(seed).newEngine()
		for _, request := range []Request{
			{}, {Service: "gateway"}, {Current: newTestWindow(-300, 0)}, {BaselineOffset: "20m"},
			{Current: newTestWindow(-6*3600, 0)},
		} {
			result, err := engine.Analyze(t.Context(), getTelemetrySnapshot(), request)
			if err != nil {
				t.Fatalf("seed=%d request=%+v: %v", seed, request, err)
			}
			if !slices.ContainsFunc(strings.Split(formatCauses(result), "; "), func(cause string) bool {
				return strings.HasPrefix(cause, "ledger ")
			}) {
				t.Errorf("seed=%d request=%+v: summary=%q, expected a cause in ledger", seed, request, result.Summary)
			}
		}
	}
}
