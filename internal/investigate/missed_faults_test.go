package investigate

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/knownbugtest"
	"github.com/epochstore/epochstore/internal/model"
)

func TestAFleetWideRequestFindsAFaultOf17Hours(t *testing.T) {
	t.Parallel()
	end := float64(model.FloorTime(telemetryEnd-day, day)+17*hour+51*minute-telemetryEnd) / 1e9
	data := newSeededTelemetry(27)
	for seconds := end - 48*3600 + 9; seconds < end; seconds += 10 {
		data.addRequest(seconds, data.drawHop("payments", 1, selectValue(seconds > end-17*3600, 0.5, 0.001)))
	}
	result := data.analyze(t, Request{Current: newTestWindow(end-550, end)})
	knownbugtest.ExpectFailure(t, "investigation_old_fault_of_quiet_service", compareCauses(result, paymentsCause))
}

func TestSimultaneousFaultsOfServicesWithoutCallsAreTwoCauses(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1800, 0, 5) {
		data.addRequest(seconds, data.drawHop("payments", 5, selectValue(seconds > -600, 0.3, 0)))
		hop := data.drawHop("search", 5, 0)
		hop.ownMillis = selectValue(seconds > -600, 60, 15.0)
		data.addRequest(seconds, hop)
	}
	var err error
	if result := data.analyze(t, Request{Current: newTestWindow(-660, -60)}); len(result.Causes) != 2 {
		err = fmt.Errorf("causes=%q, expected one in each service", formatCauses(result))
	}
	knownbugtest.ExpectFailure(t, "investigation_unrelated_faults_merge", err)
}
