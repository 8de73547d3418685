package investigate

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/semconv"
)

func TestQueueDelayIsFoundAmongManyServices(t *testing.T) {
	const otherServiceCount = 500
	// The longer delay exceeds the search for the producers' services in the current window.
	for _, delayNanos := range []int64{30 * second, 10 * minute} {
		fleet := testFleet{window: 2 * testWindow}
		addSpan := func(row blocktest.Row) { fleet.rows[model.Traces] = append(fleet.rows[model.Traces], row) }
		for endNanos := testStart; endNanos < fleet.getEnd(); endNanos += second / 2 {
			traceID, sentNanos := binary.BigEndian.AppendUint64(make([]byte, 8), uint64(endNanos)), endNanos-1000
			if endNanos >= fleet.getOnset() {
				sentNanos -= delayNanos
			}
			addSpan(blocktest.Row{
				"time": sentNanos, "service": "cart", "kind": semconv.KindProducer, "trace_id": traceID, "span_id": 1,
			})
			addSpan(blocktest.Row{
				"time": endNanos, "service": "mailer", "kind": semconv.KindConsumer, "name": "process",
				"trace_id": traceID, "span_id": 2, "parent_span_id": 1,
			})
		}
		for index := range otherServiceCount {
			addSpan(blocktest.Row{"time": fleet.getEnd() - second, "service": fmt.Sprint("other-", index)})
		}
		checkCauses(t, fleet.analyzeRows(t, fleet.newRequest("mailer")), "mailer service map[]")
	}
}

// addDelayedMessages adds a message every 4 s from start. mailer processes it after getDelay of the time of its processing.
func (d *testTelemetry) addDelayedMessages(start float64, getDelay func(seconds float64) float64) {
	for seconds := start; seconds < 0; seconds += 4 {
		sent := seconds - getDelay(seconds)
		producer := d.addSpan(testInstance{service: "orders"}, nil,
			blocktest.Row{"name": "publish", "kind": semconv.KindProducer}, sent-0.002, sent)
		d.addSpan(testInstance{service: "mailer"}, producer,
			blocktest.Row{"name": "process", "kind": semconv.KindConsumer}, seconds, seconds+0.02)
	}
}

func TestAnalyzeFindsABacklogOfAnyAge(t *testing.T) {
	const mailerCause = "mailer service map[]"
	for name, test := range map[string]struct {
		onset, earlierDelay float64
		expected            string
	}{
		"70 minutes": {-4200, 0.05, mailerCause}, "5 hours": {-18_000, 0.05, mailerCause},
		"constant delay": {-4200, 90, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			data.addDelayedMessages(test.onset-1200, func(seconds float64) float64 {
				return selectValue(seconds > test.onset, 90, test.earlierDelay)
			})
			checkCauses(t, data.analyze(t, Request{Service: "mailer"}), test.expected)
		})
	}
}

func TestAnalyzeCallsNoLateConsumerUnavailable(t *testing.T) {
	for _, backlogStart := range []float64{-600, -200} {
		t.Run(fmt.Sprint(backlogStart), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			data.addDelayedMessages(-1800, func(float64) float64 { return 0.05 })
			for seconds := -1800.0; seconds < 0; seconds += 15 {
				data.addRow(model.Metrics, testInstance{service: "kafka"}, seconds, blocktest.Row{
					"name": "kafka_consumergroup_lag", "value": 5 + 10*max(0, seconds-backlogStart),
				})
			}
			data.getDelay = func(_ model.Signal, service, _ string) float64 {
				return selectValue(service == "mailer", 200.0, 0)
			}
			result := data.analyze(t, Request{})
			if len(result.Causes) == 0 || strings.Contains(fmt.Sprint(result.Causes, result.Symptoms), "unavailable") {
				t.Errorf("causes=%q symptoms=%+v, expected a cause that is not unavailable",
					formatCauses(result), result.Symptoms)
			}
		})
	}
}

func TestAnalyzeRaisesTheThresholdOfABacklogOnlyWithItsAge(t *testing.T) {
	for onset, expected := range map[float64]string{-4200: "mailer service map[]", -80_000: ""} {
		t.Run(fmt.Sprint(onset), func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			data.addDelayedMessages(-88_000, func(seconds float64) float64 { return selectValue(seconds > onset, 9.0, 1) })
			checkCauses(t, data.analyze(t, Request{Service: "mailer"}), expected)
		})
	}
}
