package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
)

// newMerchantTelemetry returns a fleet in which "pay" has 6 requests a second of 16 merchants. editHop can degrade each.
func newMerchantTelemetry(seed uint64, editHop func(hop *testHop, merchant int, seconds float64)) *testTelemetry {
	d := newSeededTelemetry(seed)
	d.addHealthyServices(200, -600)
	for seconds := range d.generateTimes(-600, 0, 6) {
		hop, merchant := d.drawHop("pay", 3, 0.002), d.IntN(16)
		hop.attributes = blocktest.Row{"attr.merchant.id": fmt.Sprint("merchant-", merchant)}
		hop.ownMillis = 10 + 20*d.ExpFloat64()
		editHop(&hop, merchant, seconds)
		d.addRequest(seconds, hop)
	}
	return d
}

func TestALastingFaultOfOneMerchantIsACauseInALargeFleet(t *testing.T) {
	for name, degrade := range map[string]func(hop *testHop, badCount int){
		"failures": func(hop *testHop, badCount int) { hop.status = selectValue(badCount%3 == 0, 500, 200) },
		"latency":  func(hop *testHop, _ int) { hop.ownMillis += 300 },
	} {
		t.Run(name, func(t *testing.T) {
			badCount := 0
			d := newMerchantTelemetry(1, func(hop *testHop, merchant int, seconds float64) {
				if merchant == 3 && seconds >= -50 {
					degrade(hop, badCount)
					badCount++
				}
			})
			checkCauses(t, d.analyze(t, Request{}), "pay attribute map[merchant.id:merchant-3]")
		})
	}
}

func TestAShortBurstOfOneMerchantAndItsUsualSlownessAreNoCause(t *testing.T) {
	for name, editHop := range map[string]func(hop *testHop, merchant int, seconds float64){
		"burst": func(hop *testHop, merchant int, seconds float64) {
			if merchant < 6 && seconds >= -14 && seconds < -10 {
				hop.status, hop.attributes["attr.merchant.id"] = 500, "merchant-3"
			}
		},
		"more requests of a slow merchant": func(hop *testHop, merchant int, seconds float64) {
			if merchant == 3 || merchant < 3 && seconds >= -60 {
				hop.ownMillis, hop.attributes["attr.merchant.id"] = hop.ownMillis+150, "merchant-3"
			}
		},
	} {
		if result := newMerchantTelemetry(1, editHop).analyze(t, Request{}); len(result.Causes) > 0 {
			t.Errorf("%s: causes=%q, expected none", name, formatCauses(result))
		}
	}
}

func TestAllFailuresOfASmallMerchantAreACauseAmongHundredsOfServices(t *testing.T) {
	t.Parallel()
	const expected = "payments attribute map[merchant:m1]"
	data := newTelemetry()
	for seconds := range data.generateTimes(-1200, -1, 5) {
		merchant := data.IntN(60)
		hop := data.drawHop("payments", 4, selectValue(merchant == 1 && seconds > -160, 1, 0.005))
		hop.attributes = blocktest.Row{"attr.merchant": fmt.Sprint("m", merchant)}
		data.addRequest(seconds, hop)
	}
	data.addHealthyServices(480, -600)
	checkCauses(t, data.analyze(t, Request{Service: "payments"}), expected)
	checkCauses(t, data.analyze(t, Request{}), expected)
}
