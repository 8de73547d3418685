package investigate

import (
	"math/rand/v2"
	"testing"

	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/wire"
)

// addSampledRequest adds hop with a probability of 1/weight, which its trace state records.
func (d *testTelemetry) addSampledRequest(seconds float64, hop testHop, weight int) {
	if d.IntN(weight) == 0 {
		d.addWeightedRequest(seconds, weight, hop)
	}
}

func (d *testTelemetry) addWeightedRequest(seconds float64, weight int, hops ...testHop) {
	const traceStateField = 3
	traceState := map[int]string{1: "ot=th:0", 2: "ot=th:8", 8: "ot=th:e", 32: "ot=th:f8"}[weight]
	extra := wire.AppendDelimitedField(nil, traceStateField, traceState)
	for index := range hops {
		hops[index].attributes = blocktest.Row{block.ColumnExtra: extra}
	}
	d.addRequest(seconds, hops...)
}

func TestAnalyzeFindsSlowRequestsThatATailSamplerKeeps(t *testing.T) {
	for _, expected := range []string{
		paymentsCause, "payments host map[host.name:payments-3]", "payments release map[service.version:v2]",
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1200, 0, 20) {
				hop := data.drawHop("payments", 20, 0)
				isSlow := seconds > -300 && selectValue(expected == paymentsCause, data.Float64() < 0.06, hop.index == 3)
				if isSlow && expected == "payments release map[service.version:v2]" {
					hop.version = "v2"
				}
				hop.ownMillis = selectValue(isSlow, 270.0, 20)
				data.addSampledRequest(seconds, hop, selectValue(isSlow, 1, 8))
			}
			checkCauses(t, data.analyze(t, Request{}), expected)
		})
	}
}

func TestAnalyzeTakesNoNewTailSamplerForSlowRequests(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, 0, 20) {
		hop, isSlow := data.drawHop("payments", 6, 0), data.Float64() < 0.04
		hop.ownMillis = selectValue(isSlow, 300.0, 20)
		data.addSampledRequest(seconds, hop, selectValue(isSlow || seconds < -400, 1, 32))
	}
	checkCauses(t, data.analyze(t, Request{}), "")
}

func TestAnalyzeFindsFailuresLongAfterAChangeOfSampling(t *testing.T) {
	for finalShare, expected := range map[float64]string{0.012: "", 0.042: paymentsCause} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			data := newTelemetry()
			for seconds := range data.generateTimes(-1200, 0, 20) {
				hop := data.drawHop("payments", 6, selectValue(seconds > -150, finalShare, 0.012))
				data.addSampledRequest(seconds, hop, selectValue(hop.status != 200, 1, selectValue(seconds < -600, 2, 32)))
			}
			checkCauses(t, data.analyze(t, Request{}), expected)
		})
	}
}

func TestAnalyzeListsNoEndedOutageBesideANewFaultUnderTailSampling(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		data := &testTelemetry{Rand: rand.New(rand.NewPCG(seed, 0))}
		for seconds := range data.generateTimes(-2400, 0, 4) {
			auth := data.drawHop("auth", 6, selectValue(-780 < seconds && seconds < -600, 0.8, 0.001))
			fraud := data.drawHop("fraud", 6, selectValue(seconds > -200, 0.25, 0.001))
			if auth.status != 200 || fraud.status != 200 || data.IntN(8) == 0 {
				weight := selectValue(auth.status == 200 && fraud.status == 200, 8, 1)
				data.addWeightedRequest(seconds, weight, data.drawHop("gateway", 6, 0.002), auth, fraud)
			}
		}
		checkCauses(t, data.analyze(t, Request{}), "fraud service map[]")
	}
}
