package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/investigate/report"
)

// newRecentHostFault returns 20 hosts among 4,000 services. From onset, host 1 is slow or fails a third of its
// requests. With isNew, it starts at onset.
func newRecentHostFault(seed uint64, onset float64, isSlow, isNew bool) *testTelemetry {
	data := newSeededTelemetry(seed)
	data.addHealthyServices(4000, -60)
	for seconds := range data.generateTimes(-900, 0, 40) {
		hop := data.drawHop("payments", 20, 0)
		if hop.index == 1 && onset < seconds {
			hop.ownMillis, hop.status = selectValue(isSlow, 70, 20.0), selectValue(!isSlow && data.IntN(3) == 0, 500, 200)
		}
		if !isNew || hop.index != 1 || seconds > onset {
			data.addRequest(seconds, hop)
		}
	}
	return data
}

func TestARecentFaultOfOneHostIsFoundAmongThousandsOfServices(t *testing.T) {
	for seed, isSlow := range []bool{true, false} {
		t.Run(fmt.Sprint("is_slow=", isSlow), func(t *testing.T) {
			t.Parallel()
			data := newRecentHostFault(uint64(seed), -75, isSlow, false)
			for _, request := range []Request{
				{Current: newTestWindow(-300, 0), Baseline: newTestWindow(-800, -500)},
				{Current: newTestWindow(-60, 0), Baseline: newTestWindow(-560, -500)},
				{Current: newTestWindow(-300, 0), Baseline: newTestWindow(-800, -500), Service: "payments"},
				{},
			} {
				if err := compareCauses(data.analyze(t, request), "payments host map[host.name:payments-1]"); err != nil {
					t.Errorf("request=%+v: %v", request, err)
				}
			}
		})
	}
}

func TestABriefBurstOrAWarmUpOfOneHostIsNoAnomaly(t *testing.T) {
	t.Parallel()
	burst, warmUp := newRecentHostFault(2, -45, true, false), newRecentHostFault(3, -75, true, true)
	checkCauses(t, burst.analyze(t, Request{}), "")
	checkCauses(t, warmUp.analyze(t, Request{}), "")
}

func TestAGrossChangeOfANewHostAtTheEndOfAGivenWindowIsNotHealthy(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addHealthyServices(4000, -60)
	for seconds := range data.generateTimes(-900, 0, 40) {
		hop := data.drawHop("payments", 20, 0)
		hop.ownMillis = selectValue(hop.index == 1 && seconds > -70, 140, 20.0)
		if hop.index != 1 || seconds > -300 {
			data.addRequest(seconds, hop)
		}
	}
	result := data.analyze(t, Request{Current: newTestWindow(-300, 0), Baseline: newTestWindow(-800, -500)})
	if result.Verdict == report.VerdictNoAnomaly {
		t.Errorf("summary=%q, expected another verdict", result.Summary)
	}
}
