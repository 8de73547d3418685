package investigate

import (
	"maps"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// addSparseCounter adds a point every interval seconds in [start, end). getRate returns the increase per second.
func (d *testTelemetry) addSparseCounter(
	instance testInstance, labels blocktest.Row, start, end, interval float64, getRate func(seconds float64) float64,
) {
	for total, seconds := 0.0, start; seconds < end; seconds += interval {
		point := blocktest.Row{"kind": block.Sum, "temporality": block.Cumulative, "monotonic": true, "value": total}
		maps.Copy(point, labels)
		d.addRow(model.Metrics, instance, seconds, point)
		for offset := range int(interval) {
			for range d.generateTimes(0, 1, getRate(seconds+float64(offset))) {
				total++
			}
		}
	}
}

// The last point of payments-0 is 55 s old, and the other hosts have had one since.
func TestAnalyzeEndsTheFailuresOfOneProcessOnlyAfterItsNextPoint(t *testing.T) {
	t.Parallel()
	for end, expected := range map[float64]string{0: "payments host map[host.name:payments-0]", -130: ""} {
		data := newTelemetry()
		for index, phase := range []float64{5, 25, 55} {
			for _, status := range []string{"200", "500"} {
				data.addSparseCounter(testInstance{service: "payments", index: index},
					blocktest.Row{"name": "http_requests_total", "attr.code": status}, phase-3000, 0, 60,
					func(seconds float64) float64 {
						isFailing := index == 0 && -600 < seconds && seconds < end
						return selectValue(isFailing == (status == "500"), 2, 1e-9)
					})
			}
		}
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

func newNamedCounterRequest() (request Request) {
	request.Service, request.Symptom.Metric = "payments", "orders_settled"
	return request
}

func TestAnalyzeFindsTheFallOfANamedCounterWithUnevenPhases(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index, phase := range []float64{5, 15, 16, 17} {
		data.addSparseCounter(testInstance{service: "payments", index: index}, blocktest.Row{"name": "orders_settled"},
			phase-3000, 0, 60, func(seconds float64) float64 { return selectValue(seconds > -300, 4.0, 10) })
	}
	checkCauses(t, data.analyze(t, newNamedCounterRequest()), paymentsCause)
}

func TestAnalyzeBlamesAReleaseThatLowersANamedCounter(t *testing.T) {
	t.Parallel()
	data, labels := newTelemetry(), blocktest.Row{"name": "orders_settled"}
	for index := range 4 {
		start := -300 + 5*float64(index)
		data.addSparseCounter(testInstance{service: "payments", index: index}, labels, float64(index)-3000, start, 5,
			func(float64) float64 { return 10 })
		data.addSparseCounter(testInstance{service: "payments", index: 4 + index, version: "v2"}, labels, start, 0, 5,
			func(float64) float64 { return 4 })
	}
	checkCauses(t, data.analyze(t, newNamedCounterRequest()), "payments release map[service.version:v2]")
}

func TestAnalyzeReportsASingleRestartOnlyInTheCurrentWindow(t *testing.T) {
	t.Parallel()
	for restartSeconds, expected := range map[float64]string{-2500: "", -120: paymentsCause} {
		data, instance := newTelemetry(), testInstance{service: "payments"}
		data.addCounter(instance, -9000, requestCounter, func(float64) float64 { return 100 })
		data.addCounter(instance, -9000, blocktest.Row{"name": "kube_pod_container_status_restarts_total"},
			func(seconds float64) float64 { return selectValue(seconds == restartSeconds-1, 1.0, 0) })
		checkCauses(t, data.analyze(t, Request{}), expected)
	}
}

// The last point of payments-1 is before the onset, or just after it.
func TestAnalyzeBlamesTheHostThatStopsANamedCounterWithoutASuccessor(t *testing.T) {
	t.Parallel()
	for _, interval := range []float64{5, 15, 60} {
		for _, end := range []float64{-305, -298, -293, -280} {
			data := newTelemetry()
			for index := range 3 {
				data.addSparseCounter(testInstance{service: "payments", index: index}, blocktest.Row{"name": "orders_settled"},
					float64(index)-3000, selectValue(index == 1, end, 0), interval, func(float64) float64 { return 10 })
			}
			checkCauses(t, data.analyze(t, newNamedCounterRequest()), "payments host map[host.name:payments-1]")
		}
	}
}
