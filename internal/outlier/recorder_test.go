package outlier

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestReportHasOnlyRepeatedLatencies(t *testing.T) {
	const fast, slow = time.Millisecond, 2 * time.Second
	testCases := []struct {
		name     string
		isSlow   func(intervalIndex int) bool
		expected time.Duration
	}{
		{"one stall", func(index int) bool { return index == 30 }, fast},
		{"the last 8 s", func(index int) bool { return index >= 28 }, slow},
		{"a stall every 8 s", func(index int) bool { return index%4 == 0 }, slow},
		{"recovered", func(index int) bool { return index < 19 }, fast},
	}
	for _, testCase := range testCases {
		var recorder Recorder
		for index := range 2 * windowLength {
			latency := fast
			if testCase.isSlow(index) {
				latency = slow
			}
			recorder.RecordSync(1, latency)
			recorder.RecordRead(4*readUnitBytes, 4*latency)
			recorder.endInterval(0, 0)
		}
		for _, signal := range []Signal{DiskSync, DiskRead} {
			if actual := recorder.GetReport()[signal].Latency; actual != testCase.expected {
				t.Errorf("%s: signal=%d has latency=%s, expected %s", testCase.name, signal, actual, testCase.expected)
			}
		}
	}
}

func TestNetworkLatencyExcludesWaitsForACPU(t *testing.T) {
	testCases := []struct {
		name                                              string
		roundTripMillis                                   []int // To each peer but one, which is always slow.
		probeDelayMillis, peerDelayMillis, expectedMillis int
	}{
		{"healthy", []int{1, 1}, 0, 0, 1},
		{"busy peers", []int{1, 80}, 0, 0, 1},
		{"busy node", []int{90, 300}, 100, 0, 1},
		{"starved peers", []int{1, 1, 1, 300}, 5, 280, 1},
		{"peers that are starved throughout", []int{90, 300}, 5, 100, 1},
		{"delay", []int{100, 110}, 0, 0, 100},
		{"packet loss", []int{1, 1, 1, 200}, 5, 5, 51},
	}
	for _, testCase := range testCases {
		for _, peerCount := range []model.NodeID{2, 5, 23} {
			var recorder Recorder
			for range windowLength {
				recorder.RecordRoundTrip(peerCount, time.Second, 0)
				for peer := range peerCount - 1 {
					for _, latencyMillis := range testCase.roundTripMillis {
						recorder.RecordRoundTrip(peer, time.Duration(latencyMillis)*time.Millisecond,
							time.Duration(testCase.peerDelayMillis)*time.Millisecond)
					}
				}
				recorder.endInterval(0, time.Duration(testCase.probeDelayMillis)*time.Millisecond)
			}
			if actual := recorder.GetReport()[Network].Latency; int(actual.Milliseconds()) != testCase.expectedMillis {
				t.Errorf("%s, peer_count=%d: latency=%s, expected %d ms", testCase.name, peerCount, actual, testCase.expectedMillis)
			}
		}
	}
}

func TestRecentStallLastsUntilNoRoundTripCanIncludeIt(t *testing.T) {
	var stalls stallHistory
	startTime := time.Now()
	expectStall := func(elapsed, expected time.Duration) {
		t.Helper()
		if actual := stalls.getRecent(startTime.Add(elapsed)); actual != expected {
			t.Errorf("after elapsed=%s, stall=%s, expected %s", elapsed, actual, expected)
		}
	}
	expectStall(0, 0)
	stalls.addProbe(startTime)
	const stall = 500 * time.Millisecond
	expectStall(probeInterval+stall, stall) // A handler can run before the probe does.
	for elapsed := probeInterval + stall; elapsed < stall+3*maxRoundTrip; elapsed += probeInterval {
		if stalls.addProbe(startTime.Add(elapsed)); elapsed < stall+maxRoundTrip {
			expectStall(elapsed, stall)
		} else if elapsed > probeInterval+stall+2*maxRoundTrip {
			expectStall(elapsed, 0)
		}
	}
}

func TestOwnWorkIsNoSchedulingDelay(t *testing.T) {
	probe, minDelay := cpuProbe{processorCount: 4}, policies[Scheduling].minLatency
	if delay := probe.computeDelay(100*time.Millisecond, 40*time.Millisecond); delay < 2*minDelay {
		t.Errorf("a quota of a tenth gives delay=%s, expected at least %s", delay, 2*minDelay)
	}
	if delay := probe.computeDelay(100*time.Millisecond, 200*time.Millisecond); delay != 0 {
		t.Errorf("two busy processors of four give delay=%s, expected none", delay)
	}
}
