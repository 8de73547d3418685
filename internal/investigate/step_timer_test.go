package investigate

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStepTimerChargesForwardingOnlyWithTheTimeOutsideTheCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, timer := WithStepTimer(t.Context())
		time.Sleep(2 * time.Millisecond)
		service := &Service{nodeName: "node-7", stepDurations: newStepDurations(nil)}
		remoteContext, endAttempt := service.startAttempt(ctx)
		time.Sleep(30 * time.Millisecond)
		endStep(remoteContext, "pin")
		setMethod(remoteContext, "projection")
		time.Sleep(5 * time.Millisecond)
		endStep(remoteContext, "store")
		endAttempt()
		time.Sleep(time.Millisecond)
		endStep(ctx, "forward")
		const expected = `node;desc="node-7", method;desc=projection, ` +
			`pin;dur=30.000, store;dur=5.000, forward;dur=3.000`
		if actual := timer.FormatServerTiming(); actual != expected {
			t.Errorf("FormatServerTiming() = %s, expected %s", actual, expected)
		}
	})
}
