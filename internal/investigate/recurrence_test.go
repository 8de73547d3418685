package investigate

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/detect"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

func TestAnalyzeTakesNoPeriodicBacklogForHarm(t *testing.T) {
	for name, test := range map[string]struct {
		period, start, lastFactor float64
		isDegraded                bool
	}{
		"every 20 minutes": {1200, -9000, 1, false}, "hourly": {3600, -9000, 1, false},
		"higher than before": {1200, -9000, 5, true}, "since 45 minutes": {1200, -2700, 1, true},
	} {
		getLevel := func(seconds float64) float64 { // Each backlog lasts 5 minutes, and the last began 200 s ago.
			isHigh := seconds > test.start && math.Mod(seconds+200+36000, test.period) < 300
			return selectValue(isHigh, selectValue(seconds > -300, test.lastFactor, 1), 0.001)
		}
		t.Run("spans "+name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			data.addDelayedMessages(-9000, func(seconds float64) float64 { return 40 * getLevel(seconds) })
			checkCauses(t, data.analyze(t, Request{}), selectValue(test.isDegraded, "mailer service map[]", ""))
		})
		t.Run("metric "+name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := -9000.0; seconds < 0; seconds += 15 {
				data.addRow(model.Metrics, testInstance{service: "kafka"}, seconds,
					blocktest.Row{"name": "kafka_consumergroup_lag", "value": 3000 * getLevel(seconds)})
			}
			checkCauses(t, data.analyze(t, Request{}), selectValue(test.isDegraded, "kafka service map[]", ""))
		})
	}
}

func TestAnalyzeTakesNoSawtoothOfMemoryForExhaustion(t *testing.T) {
	// The last point before a kill is below the limit.
	for peak, expected := range map[float64]string{0.92: "", 0.97: "payments resource map[]", 1: "payments resource map[]"} {
		t.Run(fmt.Sprint(peak), func(t *testing.T) {
			t.Parallel()
			data, instance := newTelemetry(), testInstance{service: "payments"}
			for seconds := -7200.0; seconds < 0; seconds += 15 {
				share := 0.3 + (peak-0.3)*math.Mod(seconds+8985, 1800)/1785
				for name, value := range map[string]float64{
					"container_memory_working_set_bytes": share, "container_spec_memory_limit_bytes": 1,
				} {
					data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": name, "value": 1e9 * value})
				}
			}
			checkCauses(t, data.analyze(t, Request{}), expected)
		})
	}
}

// newFlappingCallee returns requests whose callee fails for 70 s of every 180 s from start. The last burst began
// burstAge seconds ago.
func newFlappingCallee(seed uint64, start, burstAge float64) *testTelemetry {
	data := newSeededTelemetry(seed)
	for seconds := range data.generateTimes(-1500, 0, 3) {
		isFailing := seconds > start && math.Mod(seconds+burstAge+3600, 180) < 70
		data.addRequest(seconds, data.drawHop("payments", 6, 0.001), data.drawHop("fraud", 6, selectValue(isFailing, 0.7, 0)))
	}
	return data
}

func TestAnalyzeBlamesNoCallerOfACalleeThatHasAlwaysFlapped(t *testing.T) {
	for _, test := range []struct {
		seed     uint64
		burstAge float64
	}{{801, 10}, {914, 20}, {872, 60}, {978, 70}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			result := newFlappingCallee(test.seed, -1500, test.burstAge).analyze(t, Request{})
			if causes := formatCauses(result); causes != "" && causes != "fraud service map[]" {
				t.Errorf("causes=%q, expected fraud or none", causes)
			}
		})
	}
}

func TestAnalyzeEndsTheFailuresOfDrainingInstancesWithTheirRollout(t *testing.T) {
	for _, seed := range []uint64{0, 4, 5, 9} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			data := newSeededTelemetry(seed)
			for seconds := range data.generateTimes(-1500, 0, 4) {
				hop := data.drawHop("payments", 6, 0.002)
				if stopTime := -400 + 50*float64(hop.index); seconds > stopTime {
					hop.version, hop.index = "v2", hop.index+6
				} else if seconds > stopTime-5 {
					hop.status = 500
				}
				data.addRequest(seconds, data.drawHop("gateway", 2, 0.001), hop)
			}
			checkCauses(t, data.analyze(t, Request{}), "")
		})
	}
}

func TestAnalyzeTakesNoRecoveryFromAPartialOutageForASlowdown(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			data := newSeededTelemetry(seed)
			for seconds := range data.generateTimes(-3600, 0, 3) {
				hop := data.drawHop("payments", 6, selectValue(-1900 < seconds && seconds < -90, 0.4, 0))
				hop.ownMillis = selectValue(hop.status == 200, 120.0, 1)
				data.addRequest(seconds, hop)
			}
			checkCauses(t, data.analyze(t, Request{}), "")
		})
	}
}

func TestAnalyzeFindsANewlyFailingHostBesideOneThatHasAlwaysFailed(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 12) {
		hop := data.drawHop("payments", 6, 0)
		if hop.index == 3 && data.Float64() < 0.5 || hop.index == 5 && seconds > -400 && data.Float64() < 0.1 {
			hop.status = 500
		}
		data.addRequest(seconds, hop)
	}
	checkCauses(t, data.analyze(t, Request{}), "payments host map[host.name:payments-5]")
}

func TestAnalyzeStatesThatAHostCanAlwaysHaveFailed(t *testing.T) {
	for name, expected := range map[string]string{"POST /webhooks": "", "": "payments host map[host.name:payments-0]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-900, 0, 8) {
				hop := data.drawHop("payments", 4, 0)
				if hop.index == 0 {
					hop.name, hop.status = name, selectValue(data.Float64() < 0.2, 500, 200)
				}
				data.addRequest(seconds, hop)
			}
			result := data.analyze(t, Request{})
			checkCauses(t, result, expected)
			checkAlternative(t, result, "can always have been so", expected != "")
		})
	}
}

func TestAnalyzeListsNoEndedOutageBesideALaterFault(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 5) {
		for _, callee := range []testHop{
			data.drawHop("auth", 2, selectValue(-980 < seconds && seconds < -800, 0.8, 0)),
			data.drawHop("payments", 2, selectValue(seconds > -760, 0.04, 0)),
		} {
			data.addRequest(seconds, data.drawHop("gateway", 2, 0.001), callee)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}

func TestAnalyzeEndsOnlyTheFailuresThatEndedWithTheirInstances(t *testing.T) {
	for name, test := range map[string]struct {
		getShare func(seconds float64) float64
		expected string
	}{
		"restart that leaves some failures": {func(seconds float64) float64 {
			return selectValue(seconds > -150, 0.04, selectValue(seconds > -700, 0.6, 0.002))
		}, paymentsCause},
		"rollback of bursts": {func(seconds float64) float64 {
			return selectValue(seconds > -900 && seconds < -150 && math.Mod(-seconds-160, 220) < 50, 0.6, 0.002)
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-2100, 0, 6) {
				hop := data.drawHop("payments", 3, test.getShare(seconds))
				hop.index += selectValue(seconds > -150, 6, selectValue(seconds > -1000 && test.expected == "", 3, 0))
				if hop.index >= 3 && (hop.index < 6 || test.expected != "") {
					hop.version = "v2"
				}
				data.addRequest(seconds, hop)
			}
			checkCauses(t, data.analyze(t, Request{}), test.expected)
		})
	}
}

func TestAnalyzeFindsHarmThatIsUnlikeTheEarlierEpisodes(t *testing.T) {
	isPeriodic := func(seconds float64) bool { return math.Mod(seconds+36200, 1800) < 300 }
	const lag, lagCause = "kafka_consumergroup_lag", paymentsCause
	for name, test := range map[string]struct {
		metric, expected string
		getValue         func(seconds float64, partition int) float64
	}{
		"stuck partition": {lag, lagCause, func(seconds float64, partition int) float64 {
			return 5 + selectValue(partition == 0, selectValue(isPeriodic(seconds), 50_000.0, 0), 20*max(0, seconds+600))
		}},
		"relapse": {lag, lagCause, func(seconds float64, _ int) float64 {
			isEarlierStall := -7500 < seconds && seconds < -5900 && math.Mod(seconds+7500, 600) < 360
			return selectValue(seconds > -240 || isEarlierStall, 30_000.0, 5)
		}},
		"stalls since 2 hours": {lag, lagCause, func(seconds float64, _ int) float64 {
			return selectValue(seconds > -7600 && isPeriodic(seconds), 30_000.0, 5)
		}},
		"stalls since 4 hours": {lag, lagCause, func(seconds float64, _ int) float64 {
			return selectValue(seconds > -15_000 && isPeriodic(seconds), 30_000.0, 5)
		}},
		"stalls since 4 hours and one earlier backlog": {lag, lagCause, func(seconds float64, _ int) float64 {
			return selectValue((seconds > -15_000 || seconds < -28_500) && isPeriodic(seconds), 30_000.0, 5)
		}},
		"usual for 8 hours": {lag, "", func(seconds float64, _ int) float64 {
			return selectValue(isPeriodic(seconds), 30_000.0, 5)
		}},
		"more memory": {"container_memory_working_set_bytes", "payments resource map[]", func(seconds float64, _ int) float64 {
			return selectValue(isPeriodic(seconds), selectValue(seconds > -300, 0.97e9, 0.85e9), 0.4e9)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data, instance := newTelemetry(), testInstance{service: "payments"}
			for seconds := -30_000.0; seconds < 0; seconds += 30 {
				for partition := range selectValue(test.metric == lag, 2, 1) {
					data.addRow(model.Metrics, instance, seconds,
						blocktest.Row{"name": test.metric, "attr.partition": partition, "value": test.getValue(seconds, partition)})
				}
				data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": "container_spec_memory_limit_bytes", "value": 1e9})
			}
			checkCauses(t, data.analyze(t, Request{}), test.expected)
		})
	}
}

func TestAnalyzeTakesNoFaultOfAHostForTheNextBurst(t *testing.T) {
	for _, seed := range []uint64{3, 4, 6, 7} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			data := newSeededTelemetry(seed)
			for seconds := range data.generateTimes(-1800, 0, 5) {
				isBurst := -1000 < seconds && seconds < -400 && math.Mod(-400-seconds, 150) < 50
				hop := data.drawHop("payments", 6, selectValue(isBurst, 0.3, 0))
				if hop.index == 2 && seconds > -200 && data.IntN(2) == 0 {
					hop.status = 500
				}
				data.addRequest(seconds, hop)
			}
			checkCauses(t, data.analyze(t, Request{}), "payments host map[host.name:payments-2]")
		})
	}
}

func TestOriginHasRecoveredOnlyBelowTheThresholdOfASymptom(t *testing.T) {
	baseline, sinceOnset := summary.SpanCell{Count: 1000, FailureCount: 1}, summary.SpanCell{Count: 1000, FailureCount: 600}
	for failureCount, expected := range map[int64]bool{3: true, 100: false} {
		current := summary.SpanCell{Count: 1000, FailureCount: failureCount}
		if actual := computeRecovery(detect.Failures, &baseline, &sinceOnset, &current) > 0.5; actual != expected {
			t.Errorf("failure_count=%d: has_recovered=%t, expected %t", failureCount, actual, expected)
		}
	}
}

func TestAnalyzeTakesNoBackoffOfACrashLoopForItsEnd(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-2100, 0, 6) {
		hop := data.drawHop("payments", 3, 0.002)
		if hop.index == 0 && seconds > -900 {
			if math.Mod(seconds+900, 340) > 90 { // The pod is down, and was last up 130 s ago.
				hop.index = 1 + data.IntN(2)
			} else if data.Float64() < 0.9 {
				hop.status = 500
			}
		}
		data.addRequest(seconds, hop)
	}
	checkCauses(t, data.analyze(t, Request{}), "payments host map[host.name:payments-0]")
}

func TestAnalyzeTakesNoFailuresThatMoveBetweenHostsForAFault(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 12) {
		hop := data.drawHop("payments", 6, 0.1)
		if hop.status == 500 && seconds < -400 {
			hop.index = 0
		}
		data.addRequest(seconds, hop)
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeTakesNoColdStartOfACallerForASecondFault(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 6) {
		payments, fraud := data.drawHop("payments", 4, 0), data.drawHop("fraud", 4, 0)
		if start := -120 + 15*float64(payments.index); seconds > start {
			payments.version, payments.ownMillis = "v2", 20+500*math.Exp((start-seconds)/30)
		}
		fraud.ownMillis = selectValue(seconds > -900, 600.0, 20)
		data.addRequest(seconds, payments, fraud)
	}
	checkCauses(t, data.analyze(t, Request{}), "fraud service map[]")
}

func TestAnalyzeTakesNoPeriodicBacklogForHarmIfItsMetricIsYoungerThanTheService(t *testing.T) {
	t.Parallel()
	data, instance := newTelemetry(), testInstance{service: "kafka"}
	for seconds := -30000.0; seconds < 0; seconds += 30 {
		data.addRow(model.Metrics, instance, seconds, blocktest.Row{"name": "kafka_brokers", "value": 3.0})
		if seconds > -15000 {
			data.addRow(model.Metrics, instance, seconds, blocktest.Row{
				"name": "kafka_consumergroup_lag", "value": selectValue(math.Mod(seconds+200+36000, 1200) < 300, 3000.0, 3),
			})
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeTakesNoBacklogForUsualWithAnHourOfData(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := -4000.0; seconds < 0; seconds += 15 {
		data.addRow(model.Metrics, testInstance{service: "payments"}, seconds, blocktest.Row{
			"name": "kafka_consumergroup_lag", "value": selectValue(math.Mod(seconds+6200, 1200) < 300, 3000.0, 3),
		})
	}
	checkCauses(t, data.analyze(t, Request{}), paymentsCause)
}
