package consensus

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestTimeoutFollowsRecentGaps(t *testing.T) {
	testCases := []struct {
		name          string
		gapTicks      []int
		expectedTicks int
	}{
		{"regular heartbeats", []int{2, 2, 3, 6, 6}, electionTicks},
		{"one partition", []int{2, 200, 2}, electionTicks},
		{"repeated delays", []int{10, 2, 15, 8}, 30},
		{"gaps count at most the current timeout", []int{100, 100}, 60},
		{"sustained overload", []int{90, 90, 90, 90, 90, 90}, maxElectionTicks},
		{"delays have ended", slices.Concat([]int{15, 15}, slices.Repeat([]int{2}, gapMemoryTicks/2)), electionTicks},
	}
	for _, testCase := range testCases {
		timing := peerTiming{timeoutTicks: electionTicks}
		for _, gap := range testCase.gapTicks {
			timing.recordEnvelope(timing.lastContactTick + gap)
		}
		if timing.timeoutTicks != testCase.expectedTicks {
			t.Errorf("%s: timeout_ticks=%d, expected %d", testCase.name, timing.timeoutTicks, testCase.expectedTicks)
		}
	}
}

func TestTicksDoNotCountWhileTheProbeIsQueued(t *testing.T) {
	var probe schedulerProbe
	probe.isQueued.Store(true)
	for tick := 1; tick <= 2*maxTicksPerSchedulerRound; tick++ {
		if actual, expected := probe.isDelayed(), tick > maxTicksPerSchedulerRound; actual != expected {
			t.Errorf("tick=%d: isDelayed=%t, expected %t", tick, actual, expected)
		}
	}
	if probe.isQueued.Store(false); probe.isDelayed() {
		t.Error("isDelayed=true after the probe has run")
	}
}

func TestHoldersThatAreNotBehindCampaignFirst(t *testing.T) {
	transport := startCluster(t, 3).nodes[0].host.Load().options.Transport
	previousMaxDelay := -1
	for _, candidate := range []struct {
		isBehind        bool
		headerOnlyCount int // Of 2,000 entries, from the newest. All of the older half are header-only.
	}{{false, 100}, {false, 900}, {true, 0}, {true, 1000}} {
		host := &Host{options: Options{Transport: transport, IsNodeBehind: func(model.NodeID) bool { return candidate.isBehind }}}
		r := &replica{host: host, store: &logStore{firstIndex: 1, slots: make([]entrySlot, 2000)}}
		for offset := range r.store.slots {
			r.store.slots[offset].isHeaderOnly = offset < 1000 || offset >= 2000-candidate.headerOnlyCount
		}
		var delays []int
		for range 200 {
			delays = append(delays, r.chooseCampaignDelay())
		}
		if slices.Min(delays) <= previousMaxDelay {
			t.Errorf("candidate=%+v has min_delay=%d, expected above %d", candidate, slices.Min(delays), previousMaxDelay)
		}
		previousMaxDelay = slices.Max(delays)
	}
}
