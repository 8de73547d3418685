package node

import (
	"testing"
	"time"
)

func TestIsolationNeedsSeveralPollsButUnderFiveSeconds(t *testing.T) {
	var monitor contactMonitor
	for _, isIsolated := range []bool{true, true, false, true} {
		if monitor.recordPoll(false, isIsolated); monitor.isIsolated() {
			t.Fatal("the polls after a pause count as isolation")
		}
	}
	monitor.recordPoll(false, false)
	silence := recentContactAge
	for ; !monitor.isIsolated(); silence += contactPollInterval {
		monitor.recordPoll(true, true)
	}
	if silence >= 5*time.Second || monitor.isUnreachable() {
		t.Errorf("isolated after silence=%s, with is_unreachable=%t", silence, monitor.isUnreachable())
	}
}
