package coverage

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

// newTarget returns the remote write of server for host.
func newTarget(host, server string, first, last int) sender {
	return sender{
		host: host, process: "@" + server, gateway: server, source: server, signal: model.Metrics,
		first: first, last: last, interval: 10,
	}
}

func areMetricsComplete(t *testing.T, senders ...sender) bool {
	t.Helper()
	cluster := newSenderCluster(t, senders)
	return getWindowCoverage(t, cluster.services[0], cluster.sealEpoch(getTime(2200)), "ledger")[0].Complete
}

func TestOnePrometheusHidesNoStallOfAnother(t *testing.T) {
	stalled := newTarget("a", "east", 0, 1900)
	removed := newTarget("a", "west", 0, 1950).with(func(s *sender) { s.isStale = true })
	for name, testCase := range map[string]struct {
		senders    []sender
		isComplete bool
	}{
		"a new replica of another target": {
			[]sender{stalled, newTarget("b", "west", 0, endOfTests), newTarget("b", "north", 1910, endOfTests)}, false,
		},
		"the marker of another server": {[]sender{stalled, removed}, false},
		"that marker after 15 minutes": {[]sender{newTarget("a", "east", 0, 1000), removed}, false},
		"a window after that marker": {
			[]sender{newTarget("a", "east", 0, 700), removed.with(func(s *sender) { s.last = 1650 })}, true,
		},
	} {
		if actual := areMetricsComplete(t, testCase.senders...); actual != testCase.isComplete {
			t.Errorf("%s: complete=%t, expected %t", name, actual, testCase.isComplete)
		}
	}
}
