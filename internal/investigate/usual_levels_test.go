package investigate

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestAnalyzeTakesNoUsualLevelOfMemoryForExhaustion(t *testing.T) {
	refill := func(usual, final float64) func(int, float64) float64 {
		return func(_ int, seconds float64) float64 {
			return selectValue(seconds < -700, usual, min(final, 0.1+(seconds+700)/800))
		}
	}
	for name, test := range map[string]struct {
		metric, limitMetric string
		getShare            func(index int, seconds float64) float64
		expected            string
	}{
		"refill":                 {"container_memory_working_set_bytes", "container_spec_memory_limit_bytes", refill(0.9, 0.9), ""},
		"refill without a limit": {"process_resident_memory_bytes", "", refill(1, 1), ""},
		"late refill without a limit": {"process_resident_memory_bytes", "", func(_ int, seconds float64) float64 {
			return selectValue(seconds < -1900, 1, max(0.3, 0.95+seconds/600))
		}, ""},
		"second collection": {"jvm.memory.used", "jvm.memory.limit", func(_ int, seconds float64) float64 {
			return 0.3 + 0.62*math.Mod(seconds+8990, 3000)/3000
		}, ""},
		"growth beyond the usual level": {
			"container_memory_working_set_bytes", "container_spec_memory_limit_bytes", refill(0.5, 0.95),
			"payments resource map[]",
		},
		"collections": {"jvm.memory.used", "jvm.memory.limit", func(index int, seconds float64) float64 {
			return 0.3 + 0.62*math.Mod(seconds+7180+170*float64(index), 1200)/1200
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for index := range 2 {
				instance := testInstance{service: "payments", index: index}
				for seconds := -5400.0; seconds < 0; seconds += 15 {
					data.addRow(model.Metrics, instance, seconds,
						blocktest.Row{"name": test.metric, "value": 1e9 * test.getShare(index, seconds)})
					if test.limitMetric != "" {
						data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": test.limitMetric, "value": 1e9})
					}
				}
			}
			checkCauses(t, data.analyze(t, Request{}), test.expected)
		})
	}
}

func TestAnalyzeTakesNoEndOfALongSurgeForLostRequests(t *testing.T) {
	t.Parallel()
	for _, isCounter := range []bool{false, true} {
		data := newVaryingTraffic(isCounter, -5400, func(seconds float64) float64 {
			return selectValue(-1700 < seconds && seconds < -200, 0.6, 0.12)
		})
		checkCauses(t, data.analyze(t, Request{}), "")
	}
}

func TestAnalyzeFindsAGradualLossOfNearlyAllRequestsInACounter(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ duration, end, share float64 }{
		{400, -120, 0.02}, {900, -120, 0.02}, {1200, 0, 0.15},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			data := newVaryingTraffic(true, -2400, func(seconds float64) float64 {
				return 10 * min(1, max(test.share, (test.end-seconds)/test.duration))
			})
			checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
		})
	}
}

func TestAnalyzeTakesNoGrowthOfRequestsForASkippedBackgroundStep(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "payments"}
	for seconds := range data.generateTimes(-1500, 0, 3) {
		if seconds > -400 || data.IntN(3) > 0 {
			data.addRequest(seconds, testHop{testInstance: instance})
			data.addLog(instance, seconds, "request handled", false)
		}
	}
	for seconds := -1500.0; seconds < 0; seconds += selectValue(seconds > -400, 2.4, 1) {
		data.addLog(instance, seconds, "metrics export finished", false)
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeFindsAPartlySkippedStepOnlyIfEveryRequestReachedIt(t *testing.T) {
	// A statement that only some requests reach, such as that of a cache hit, varies without a fault.
	for usualShare, expected := range map[float64]string{1: paymentsCause, 0.85: ""} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data, instance := newTelemetry(), testInstance{service: "payments"}
			for seconds := range data.generateTimes(-1200, 0, 4) {
				data.addRequest(seconds, testHop{testInstance: instance})
				data.addLog(instance, seconds, "request received", false)
				if data.Float64() < usualShare*selectValue(seconds > -240, 0.5, 1) {
					data.addLog(instance, seconds, "ledger entry written", false)
				}
			}
			result := data.analyze(t, Request{})
			checkCauses(t, result, expected)
			checkAlternative(t, result, "A new cache", expected != "")
			checkAlternative(t, result, "a lower log level", expected != "")
		})
	}
}

func TestAnalyzeFindsHeapsThatStayFull(t *testing.T) {
	for _, hostCount := range []int{1, 4} {
		t.Run(fmt.Sprint(hostCount), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for index := range hostCount {
				for seconds := -5400.0; seconds < 0; seconds += 15 {
					share := selectValue(seconds > -420, 0.95, 0.3+0.68*math.Mod(seconds+5400+75*float64(index), 300)/285)
					for name, value := range map[string]float64{"jvm.memory.used": share, "jvm.memory.limit": 1} {
						data.addRow(model.Metrics, testInstance{service: "payments", index: index}, seconds,
							blocktest.Row{"name": name, "value": 1e9 * value})
					}
				}
			}
			checkCauses(t, data.analyze(t, Request{}), "payments resource map[]")
		})
	}
}

func TestAnalyzeTakesNoScaleInForFullHeaps(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 6 {
		for seconds := -5400.0; seconds < selectValue(index == 0, 0.0, -400); seconds += 30 {
			share := 0.3 + 0.65*math.Mod(seconds+10_700+900*float64(index), 5400)/5400
			for name, value := range map[string]float64{"jvm.memory.used": share, "jvm.memory.limit": 1} {
				data.addRow(model.Metrics, testInstance{service: "payments", index: index}, seconds,
					blocktest.Row{"name": name, "value": 1e9 * value})
			}
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}
