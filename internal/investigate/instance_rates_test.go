package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// convertToDeltas replaces the points of addSparseCounter, with one stream for each host, by their increases.
func (d *testTelemetry) convertToDeltas() {
	points := d.rows[model.Metrics]
	d.rows[model.Metrics] = nil
	for index := len(points) - 1; index > 0; index-- {
		if point, previous := points[index], points[index-1]; point["host"] == previous["host"] {
			point["value"] = point["value"].(float64) - previous["value"].(float64)
			point["temporality"], point["start_time"] = block.Delta, previous["time"]
			d.rows[model.Metrics] = append(d.rows[model.Metrics], point)
		}
	}
}

// The rate of each of 8 pods changes from 5 to test.rate 400 s before the request, on all pods or only on new ones.
func TestAnalyzeBlamesNewPodsForACounterOnlyIfTheOthersKeepTheirRate(t *testing.T) {
	const releaseCause = "payments release map[service.version:v2]"
	for name, test := range map[string]struct {
		rate, replacementSeconds float64
		replacedCount            int
		newVersion, expected     string
	}{
		"fall with a restart":        {2, -400, 1, "v1", paymentsCause},
		"fall with a canary":         {2, -400, 1, "v2", paymentsCause},
		"fall 200 s after a release": {2, -600, 8, "v2", paymentsCause},
		"rise before a release":      {12, -160, 8, "v2", paymentsCause},
		"fall by a release":          {2, -400, 8, "v2", releaseCause},
		"rise by a release":          {12, -400, 8, "v2", releaseCause},
	} {
		for _, interval := range []float64{15, 60} {
			t.Run(fmt.Sprint(name, " ", interval), func(t *testing.T) {
				t.Parallel()
				data, labels := newTelemetry(), blocktest.Row{"name": "orders_settled"}
				getRate := func(seconds float64) float64 { return selectValue(seconds >= -400, test.rate, 5) }
				for index := range 8 {
					end := selectValue(index < test.replacedCount, test.replacementSeconds+3*float64(index), 0)
					data.addSparseCounter(testInstance{service: "payments", index: index}, labels, 7*float64(index)-3000,
						end, interval, selectValue(test.expected == releaseCause, func(float64) float64 { return 5 }, getRate))
					data.addSparseCounter(testInstance{service: "payments", index: 8 + index, version: test.newVersion},
						labels, end, 0, interval, getRate)
				}
				checkCauses(t, data.analyze(t, newNamedCounterRequest()), test.expected)
				data.convertToDeltas()
				checkCauses(t, data.analyze(t, newNamedCounterRequest()), test.expected)
			})
		}
	}
}

func TestAnalyzeBlamesAStoppedHostBesideAReplacedOne(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index, times := range [][2]float64{{-3000, -240}, {-2995, -200}, {-2990, 0}, {-200, 0}} {
		data.addSparseCounter(testInstance{service: "payments", index: index}, blocktest.Row{"name": "orders_settled"},
			times[0], times[1], 15, func(float64) float64 { return selectValue(index == 0, 15.0, 10) })
	}
	checkCauses(t, data.analyze(t, newNamedCounterRequest()), "payments host map[host.name:payments-0]")
}

func TestAnalyzeBlamesNoHostForThePhaseOfItsPoints(t *testing.T) {
	t.Parallel()
	for offset := 0.0; offset < 60; offset += 10 {
		data := newTelemetry()
		for index, phase := range []float64{1, 4, 9, 13, 22, 45} {
			data.addSparseCounter(testInstance{service: "payments", index: index}, blocktest.Row{"name": "orders_settled"},
				offset+phase-1800, 0, 60, func(seconds float64) float64 { return selectValue(seconds > -100, 4.0, 10) })
		}
		checkCauses(t, data.analyze(t, newNamedCounterRequest()), paymentsCause)
	}
}

func TestAnalyzeNamesTheVersionOfACanaryThatAloneChangesACounter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		data, labels := newSeededTelemetry(seed), blocktest.Row{"name": "orders_settled"}
		interval, start, canaryRate := drawOne(data.Rand, 10.0, 15, 30, 60), -250-300*data.Float64(), drawOne(data.Rand, 0.2, 20)
		for index := range 3 {
			data.addSparseCounter(testInstance{service: "payments", index: index}, labels, interval*data.Float64()-2400,
				selectValue(index == 0, start, 0), interval, func(float64) float64 { return 5 })
		}
		data.addSparseCounter(testInstance{service: "payments", index: 3 * data.IntN(2), version: "v2"}, labels, start, 0,
			interval, func(float64) float64 { return canaryRate })
		checkCauses(t, data.analyze(t, newNamedCounterRequest()), "payments release map[service.version:v2]")
	}
}
