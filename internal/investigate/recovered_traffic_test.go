package investigate

import "testing"

// During the outage of auth, most of its requests end before their call to payments.
func TestAnalyzeDoesNotBlameTrafficThatReturnsAfterAnOutage(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3600, 0, 4) {
		data.addRequest(seconds, data.drawHop("auth", 2, selectValue(-1500 < seconds && seconds < -500, 0.8, 0)),
			data.drawHop("payments", 2, 0), data.drawHop("fraud", 2, selectValue(seconds > -250, 0.06, 0)))
	}
	checkCauses(t, data.analyze(t, Request{}), "fraud service map[]")
}

func TestAnalyzeListsNoRolledBackReleaseBesideAFaultThatStartsAtTheRollback(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-1500, 0, 4) {
		isReleased := -600 < seconds && seconds < -180
		payments := data.drawHop("payments", 2, selectValue(isReleased, 0.3, 0))
		payments.version = selectValue(isReleased, "v2", "v1")
		data.addRequest(seconds, data.drawHop("gateway", 2, 0), payments)
		data.addRequest(seconds, data.drawHop("gateway", 2, 0), data.drawHop("auth", 2, selectValue(seconds > -180, 0.1, 0)))
	}
	checkCauses(t, data.analyze(t, Request{}), "auth service map[]")
}

func TestAnalyzeBlamesTrafficForASecondOverload(t *testing.T) {
	t.Parallel()
	data := newTelemetry()
	for seconds := range data.generateTimes(-3000, -1, 8) {
		hop, isOverloaded := data.drawHop("payments", 1, 0), -2400 < seconds && seconds < -700 || seconds > -200
		if hop.ownMillis = selectValue(isOverloaded, 160.0, 40); isOverloaded || data.IntN(4) == 0 {
			data.addRequest(seconds, hop)
		}
	}
	checkCauses(t, data.analyze(t, Request{}), "payments traffic map[]")
}
