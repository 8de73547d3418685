package steptimer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTimerChargesForwardingOnlyWithTheTimeOutsideTheCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, timer := Start(t.Context())
		time.Sleep(2 * time.Millisecond)
		remoteContext, endAttempt := StartAttempt(ctx, "node-7", NewStepDurations(nil))
		time.Sleep(30 * time.Millisecond)
		EndStep(remoteContext, "pin")
		SetMethod(remoteContext, "projection")
		time.Sleep(5 * time.Millisecond)
		EndStep(remoteContext, "store")
		endAttempt()
		time.Sleep(time.Millisecond)
		EndStep(ctx, "forward")
		const expected = `node;desc="node-7", method;desc=projection, ` +
			`pin;dur=30.000, store;dur=5.000, forward;dur=3.000`
		if actual := timer.FormatServerTiming(); actual != expected {
			t.Errorf("FormatServerTiming() = %s, expected %s", actual, expected)
		}
	})
}
