package investigate

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
)

// addInstanceGauges adds a point each minute for six hosts of payments, which are scraped at different times. The hosts
// for which isReleased is true have version v2.
func (d *testTelemetry) addInstanceGauges(
	name string, isReleased func(index int, seconds float64) bool, getValue func(index int, seconds float64) float64,
) {
	for index := range 6 {
		for seconds := -1500 + 10*float64(index); seconds < 0; seconds += 60 {
			version := selectValue(isReleased(index, seconds), "v2", "v1")
			d.addRow(model.Metrics, testInstance{service: "payments", index: index, version: version}, seconds,
				blocktest.Row{"name": name, "value": getValue(index, seconds) * (1 + 0.02*d.NormFloat64())})
		}
	}
}

func TestAnalyzeFindsAResourceThatOnlySomeInstancesExhaust(t *testing.T) {
	isReleased := func(index int, seconds float64) bool { return index < 3 && seconds >= -300 }
	for _, name := range []string{"process.cpu.utilization", "process.memory.utilization"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			data.addInstanceGauges(name, isReleased, func(index int, seconds float64) float64 {
				return selectValue(isReleased(index, seconds), 0.97, 0.3)
			})
			result := data.analyze(t, Request{})
			checkCauses(t, result, "payments release map[service.version:v2]")
			if len(result.Causes) > 0 && math.Abs(result.Causes[0].Figures[0].Current-0.97) > 0.05 {
				t.Errorf("figure=%+v, expected current=0.97", result.Causes[0].Figures[0])
			}
		})
	}
}

func TestAnalyzeFindsOneInstanceThatUsesAWholeCore(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for index := range 6 {
		data.addCounter(testInstance{service: "payments", index: index}, -1200,
			blocktest.Row{"name": "process_cpu_seconds_total"}, func(seconds float64) float64 {
				return selectValue(index == 2 && seconds > -300, 10.0, 2)
			})
	}
	checkCauses(t, data.analyze(t, Request{}), "payments host map[host.name:payments-2]")
}

func TestAnalyzeFindsAMemoryLeakOfOneInstance(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	data.addInstanceGauges("process.memory.usage", func(int, float64) bool { return false },
		func(index int, seconds float64) float64 {
			return 3e8 * (1 + selectValue(index == 2, max(0, seconds+420)/150, 0))
		})
	checkCauses(t, data.analyze(t, Request{}), "payments host map[host.name:payments-2]")
}

func TestAnalyzeTakesNoRollingRestartForExhaustedCPUs(t *testing.T) {
	for _, firstStart := range []float64{-360, -300, -200, -130} {
		t.Run(fmt.Sprint(firstStart), func(t *testing.T) {
			t.Parallel()
			getAge := func(index int, seconds float64) float64 { return seconds - firstStart - 60*float64(index) }
			data := newTelemetry()
			data.addInstanceGauges("process.cpu.utilization",
				func(index int, seconds float64) bool { return getAge(index, seconds) >= 0 },
				func(index int, seconds float64) float64 {
					return selectValue(getAge(index, seconds) >= 0 && getAge(index, seconds) < 60, 0.97, 0.3)
				})
			checkCauses(t, data.analyze(t, Request{}), "")
		})
	}
}
