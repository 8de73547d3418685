package coverage

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

// newTarget returns the remote write of server for host, from cluster version 4.
func newTarget(host, server string, first, last int) sender {
	return sender{
		host: host, process: "@" + server, gateway: server, source: server, signal: model.Metrics,
		first: first, last: last, interval: 10, isRemoteWrite: true,
	}
}

// newFormerTarget is newTarget for host a before cluster version 4.
func newFormerTarget(server string, last int) sender {
	return newTarget("a", server, 0, last).with(func(s *sender) { s.process, s.isRemoteWrite, s.isBeforeVersion040 = "", false, true })
}

func areMetricsComplete(t *testing.T, senders ...sender) bool {
	t.Helper()
	cluster := newSenderCluster(t, senders)
	return getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2200)), "ledger")[0].Complete
}

func TestOnePrometheusHidesNoStallOfAnother(t *testing.T) {
	stalled := newTarget("a", "east", 0, 1900)
	removed := newTarget("a", "west", 0, 1950).with(func(s *sender) { s.isStale = true })
	east, west := newFormerTarget("east", 1860), newFormerTarget("west", 1900)
	renamed := newTarget("a", "west", 1910, endOfTests)
	for name, testCase := range map[string]struct {
		senders    []sender
		isComplete bool
	}{
		"a new replica of another target": {
			[]sender{stalled, newTarget("b", "west", 0, endOfTests), newTarget("b", "north", 1910, endOfTests)}, false,
		},
		"a new target":                       {[]sender{stalled, newTarget("b", "west", 1910, endOfTests)}, true},
		"a new server of the target":         {[]sender{stalled, renamed}, true},
		"the marker of another server":       {[]sender{stalled, removed}, false},
		"that marker after 15 minutes":       {[]sender{newTarget("a", "east", 0, 1000), removed}, true},
		"one of two continues after upgrade": {[]sender{east, west, renamed}, false},
		"both continue":                      {[]sender{east, west, renamed, newTarget("a", "east", 1910, endOfTests)}, true},
	} {
		if actual := areMetricsComplete(t, testCase.senders...); actual != testCase.isComplete {
			t.Errorf("%s: complete=%t, expected %t", name, actual, testCase.isComplete)
		}
	}
}
