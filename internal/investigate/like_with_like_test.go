package investigate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

// checkCausesOfLateData is checkCauses, but expects inconclusive instead of no_anomaly.
func checkCausesOfLateData(t *testing.T, result *report.Result, expected string) {
	t.Helper()
	if expected == "" {
		checkInconclusive(t, result)
	} else {
		checkCauses(t, result, expected)
	}
}

func TestTheHostsThatHaveDeliveredAreComparedWithThemselves(t *testing.T) {
	t.Parallel()
	for _, differsInLatency := range []bool{false, true} {
		for _, isDegraded := range []bool{false, true} {
			data := newTelemetry()
			data.getDelay = func(_ model.Signal, _, host string) float64 {
				return selectValue(host == "payments-0", 0.0,
					150)
			}
			for seconds := range data.generateTimes(-1500, 0, 10) {
				hop := data.drawHop("payments", 5, 0)
				level := selectValue(hop.index == 0, 10.0, 1) * selectValue(isDegraded && seconds > -140, 4.0, 1)
				if differsInLatency {
					hop.ownMillis = 20 * level
				} else if data.Float64() < 0.02*level {
					hop.status = 402
				}
				data.addRequest(seconds, hop)
			}
			if result := data.analyze(t, Request{Service: "payments"}); len(result.Causes) > 0 != isDegraded {
				t.Errorf("differs_in_latency=%t is_degraded=%t: summary=%q", differsInLatency, isDegraded,
					result.Summary)
			}
		}
	}
}

func TestALateSeriesOfACounterIsNoCause(t *testing.T) {
	t.Parallel()
	for failureCount, expected := range map[float64]string{10: "", 600: paymentsCause} {
		data := newTelemetry()
		// The second host holds back the coverage, although all its points have arrived.
		data.getDelay = func(_ model.Signal, _, host string) float64 {
			return selectValue(host == "payments-1", 100.0,
				0)
		}
		data.addRow(model.Metrics, testInstance{service: "payments", index: 1}, -900, blocktest.Row{"name": "build",
			"value": 1.0})
		data.addCounter(testInstance{service: "payments"}, -1800, requestCounter, func(float64) float64 { return 1000 })
		data.rows[model.Metrics] = data.rows[model.Metrics][:len(data.rows[model.Metrics])-9]
		data.addCounter(testInstance{service: "payments"}, -1800, blocktest.Row{"name": "http_requests_total",
			"attr.code": "500"},
			func(seconds float64) float64 {
				return selectValue(seconds > -90, failureCount, 10) + data.NormFloat64()
			})
		checkCausesOfLateData(t, data.analyze(t, Request{Service: "payments"}), expected)
	}
}

func TestErrorLogsAreComparedWithADemandThatIsNotLate(t *testing.T) {
	t.Parallel()
	for demandRatio, expected := range map[float64]string{6: "", 1: paymentsCause} {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		data.getDelay = func(signal model.Signal, _, _ string) float64 {
			return selectValue(signal == model.Traces,
				180.0, 0)
		}
		for _, period := range []struct{ start, end, rate float64 }{{-1500, -180, 6}, {-180, 0, 6 * demandRatio}} {
			for seconds := range data.generateTimes(period.start, period.end, period.rate) {
				data.addRequest(seconds, testHop{testInstance: instance})
				data.addLog(instance, seconds, "request handled", false)
				if data.Float64() < selectValue(seconds > -180, 0.6/demandRatio, 0.1) {
					data.addLog(instance, seconds, "address lookup gave no result", true)
				}
			}
		}
		checkCausesOfLateData(t, data.analyze(t, Request{Service: "payments"}), expected)
	}
}

func TestAScaleUpIsNoOutage(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		desiredCount, readyCount int
		readyDelay               float64
		expected                 string
	}{{8, 8, 0, ""}, {10, 10, 150, ""}, {4, 1, 0, paymentsCause}} {
		data, onset := newTelemetry(), selectValue(testCase.readyDelay > 0, -140.0, -600)
		for seconds := -1800.0; seconds < 0; seconds += 15 {
			addPoint := func(index int, name string, value int) {
				data.addRow(model.Metrics, testInstance{service: "payments", index: index}, seconds,
					blocktest.Row{"name": name, "value": float64(value)})
			}
			desiredCount := selectValue(seconds > onset, testCase.desiredCount, 4)
			readyCount := selectValue(seconds > onset+testCase.readyDelay, testCase.readyCount, 4)
			addPoint(0, "kube_deployment_spec_replicas", desiredCount)
			addPoint(0, "kube_deployment_status_replicas_available", readyCount)
			for index := range desiredCount {
				addPoint(index, "up", selectValue(index < readyCount, 1, 0))
			}
		}
		if result := data.analyze(t, Request{}); testCase.expected == "" || len(result.Causes) == 0 {
			checkCauses(t, result, testCase.expected)
		}
	}
}

func TestAnErrorCounterIsComparedWithItsDemand(t *testing.T) {
	t.Parallel()
	for demandRatio, expected := range map[float64]string{8: "", 1: paymentsCause} {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		data.addCounter(instance, -3600, blocktest.Row{"name": "http_requests_total"}, func(seconds float64) float64 {
			return 300*selectValue(seconds > -600, demandRatio, 1) + 10*data.NormFloat64()
		})
		data.addCounter(instance, -3600, blocktest.Row{"name": "http_request_errors_total"},
			func(seconds float64) float64 {
				return selectValue(seconds > -600, 48.0, 6) + data.NormFloat64()
			})
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

func TestAShareInMetricsIsComparedByRoute(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		payCount, lookupCount, badShare float64
		expected                        string
	}{{300, 300, 0.4, ""}, {300, 300, 0.9, paymentsCause}, {20, 300, 0.9, paymentsCause}, {20, 300, 0.4, report.VerdictInconclusive}} {
		data := newTelemetry()
		addCounter := func(route, code string, usual, current float64) {
			labels := blocktest.Row{"name": "http_requests_total", "attr.route": route, "attr.code": code}
			data.addCounter(testInstance{service: "payments"}, -1800, labels, func(seconds float64) float64 {
				return selectValue(seconds > -600, current, usual) + data.NormFloat64()
			})
		}
		addCounter("/pay", "200", 300, testCase.payCount)
		addCounter("/lookup", "200", 12, testCase.lookupCount*(1-testCase.badShare))
		addCounter("/lookup", "500", 8, testCase.lookupCount*testCase.badShare)
		if result := data.analyze(t, Request{}); testCase.expected == report.VerdictInconclusive {
			checkInconclusive(t, result) // No route is worse, but one has displaced the other.
		} else {
			checkCauses(t, result, testCase.expected)
		}
	}
}

func TestAVersionIsComparedWithThoseOfItsSignal(t *testing.T) {
	t.Parallel()
	for _, hasRelease := range []bool{false, true} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1800, 0, 5) {
			hop := data.drawHop("payments", 4, selectValue(seconds > -600, 0.3, 0))
			data.addRequest(seconds, hop)
			if hop.version = selectValue(seconds > -600, "sha-9c1e", "sha-4f2a"); hasRelease || hop.status != 200 {
				data.addLog(hop.testInstance, seconds, "request handled", false)
			}
		}
		result := data.analyze(t, Request{})
		checkCauses(t, result, selectValue(hasRelease, "payments release map[service.version:sha-9c1e]", paymentsCause))
		if text := fmt.Sprint(result.RuledOut, result.Observations, result.Causes); !hasRelease &&
			strings.Contains(text, "Version sha") {
			t.Errorf("text=%q, expected no release", text)
		}
	}
}

func TestTheBacklogOfOneTopicIsFound(t *testing.T) {
	t.Parallel()
	for delay, expected := range map[float64]string{0.05: "", 240: "mailer service map[]"} {
		data := newTelemetry()
		for seconds := range data.generateTimes(-1800, 0, 4) {
			topic := selectValue(data.IntN(10) == 0, "refunds", "payments")
			sent := seconds - selectValue(topic == "refunds" && seconds > -600, delay, 0.05)
			producer := data.addSpan(testInstance{service: "orders"}, nil,
				blocktest.Row{"name": "publish " + topic, "kind": semconv.KindProducer}, sent-0.002, sent)
			data.addSpan(testInstance{service: "mailer"}, producer,
				blocktest.Row{"name": "process " + topic, "kind": semconv.KindConsumer}, seconds, seconds+0.02)
		}
		result := data.analyze(t, Request{})
		if checkCauses(t, result, expected); expected != "" && !strings.Contains(result.Summary, "to 240000 ms") {
			t.Errorf("summary=%q, expected the delay of the topic", result.Summary)
		}
	}
}

func TestEachQueueAndPoolIsComparedWithItself(t *testing.T) {
	t.Parallel()
	type series struct {
		name, member  string
		before, after float64
	}
	const lag, use, limit = "rabbitmq_queue_messages_ready", "go_sql_in_use_connections", "go_sql_max_open_connections"
	const heapUse, heapLimit = "jvm_memory_used_bytes", "jvm_memory_max_bytes"
	for name, testCase := range map[string]struct {
		key, expected string
		series        []series
	}{
		"backlog beside dead letters": {"queue", paymentsCause, []series{{lag, "pay", 20, 9000}, {lag, "dead", 5e4, 5e4}}},
		"steady backlogs":             {"queue", "", []series{{lag, "pay", 20, 30}, {lag, "dead", 5e4, 5e4}}},
		"full pool beside a larger one": {"db_name", "payments resource map[]", []series{
			{use, "a", 3, 10}, {limit, "a", 10, 10}, {use, "b", 2, 2}, {limit, "b", 50, 50},
		}},
		"pool without a limit": {"db_name", "", []series{{use, "a", 3, 10}, {limit, "a", 0, 0}, {use, "b", 2, 2}, {limit, "b", 5, 5}}},
		"full young generation": {"id", "", []series{
			{heapUse, "PS Survivor Space", 5e6, 17e6}, {heapLimit, "PS Survivor Space", 17e6, 17e6}, {heapUse, "PS Old Gen", 1e8, 1e8}, {heapLimit, "PS Old Gen", 4e8, 4e8},
		}},
		"full young generation in OpenTelemetry": {"jvm.memory.pool.name", "", []series{
			{"jvm.memory.used", "Eden Space", 5e6, 17e6}, {"jvm.memory.limit", "Eden Space", 17e6, 17e6},
		}},
		"young generation that fills the heap": {"pool", "payments resource map[]", []series{
			{heapUse, "ZGC Young Generation", 1e8, 3.8e8}, {heapLimit, "ZGC Young Generation", 4e8, 4e8},
		}},
		"full code heap": {"id", "", []series{
			{heapUse, "CodeHeap", 2e6, 5.7e6}, {heapLimit, "CodeHeap", 5.8e6, 5.8e6}, {heapUse, "Classes", 1e7, 1e7}, {heapLimit, "Classes", 1e9, 1e9},
		}},
		"small rise beside other queues": {"queue", "", []series{{lag, "audit", 2, 80}, {lag, "pay", 20, 20}, {lag, "refund", 20, 20}}},
		"full old generation": {"id", "payments resource map[]", []series{
			{heapUse, "PS Survivor Space", 5e6, 5e6}, {heapLimit, "PS Survivor Space", 17e6, 17e6}, {heapUse, "PS Old Gen", 1e8, 3.97e8}, {heapLimit, "PS Old Gen", 4e8, 4e8},
		}},
		"memory without a limit": {"pool", "", []series{
			{heapUse, "Metaspace", 1e8, 1.3e8}, {heapLimit, "Metaspace", -1, -1}, {heapUse, "Code", 2e7, 2e7}, {heapLimit, "Code", 1.2e8, 1.2e8},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for _, s := range testCase.series {
				for seconds := -1799.0; seconds < 0; seconds += 15 {
					data.addRow(model.Metrics, testInstance{service: "payments"}, seconds,
						blocktest.Row{"name": s.name, "attr." + testCase.key: s.member, "value": newStep(-600, s.before, s.after)(seconds)})
				}
			}
			checkCauses(t, data.analyzeAt(t, 0, Request{}), testCase.expected)
		})
	}
}

func TestABacklogIsComparedWithTheOtherQueues(t *testing.T) {
	t.Parallel()
	// Each of the other queues has drained a burst of 1,500 messages, at its own time.
	getBurstyLag := func(index int, seconds float64) float64 {
		start := -3400 + 130*float64(index)
		return selectValue(start < seconds && seconds < start+400, 1500.0, 3)
	}
	for name, testCase := range map[string]struct {
		getLag   func(seconds float64) float64 // A negative result omits the point.
		expected string
	}{
		"new series with a backlog": {newStep(-600, -1, 3e4), paymentsCause},
		"new series without one":    {newStep(-600, -1, 3), ""},
		"usual burst":               {newStep(-400, 3, 900), ""},
		"greater backlog":           {newStep(-400, 3, 3e4), paymentsCause},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			addPoint := func(topic string, seconds, value float64) {
				data.addRow(model.Metrics, testInstance{service: "payments"}, seconds,
					blocktest.Row{"name": "kafka_consumergroup_lag", "attr.topic": topic, "value": value})
			}
			for seconds := -3599.0; seconds < 0; seconds += 15 {
				for index := range 20 {
					addPoint(fmt.Sprint("topic-", index), seconds, getBurstyLag(index, seconds))
				}
				if lag := testCase.getLag(seconds); lag >= 0 {
					addPoint("refund", seconds, lag)
				}
			}
			checkCauses(t, data.analyzeAt(t, 0, Request{}), testCase.expected)
		})
	}
}
