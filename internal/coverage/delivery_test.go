package coverage

import (
	"testing"

	"github.com/epochstore/epochstore/internal/model"
)

func TestDeliveredThroughFollowsEveryOrigin(t *testing.T) {
	peer := newRelayed("a", model.Traces, 0, endOfTests).withInterval(1)
	newInstance := func(first, last int) sender { return newRelayed("b", model.Traces, first, last).withInterval(1) }
	heartbeats := newDeclaring("b", model.Traces, 1900, endOfTests).with(func(s *sender) { s.isHeartbeat = true })
	for _, testCase := range []struct {
		name     string
		senders  []sender
		expected int64
	}{
		{"timely origins", []sender{newInstance(0, endOfTests)}, 2000},
		{"a timely origin that pauses", []sender{newInstance(0, endOfTests).withInterval(90)}, 2000},
		{"an instance of 20 s has stalled", []sender{newInstance(1940, 1960)}, 1960},
		{"an instance has been late since its start", []sender{newInstance(1950, endOfTests).withDelay(40)}, 1960},
		{
			"an instance logged before its first span",
			[]sender{newInstance(1870, 1960), newRelayed("b", model.Logs, 1825, 1825)}, 1960,
		},
		{"tail sampling", []sender{newInstance(0, endOfTests).withDelay(30)}, 1970},
		{"tail sampling of rare spans", []sender{newInstance(0, endOfTests).withInterval(90).withDelay(30)}, 1970},
		{
			"an agent holds its watermark back",
			[]sender{newDeclaring("b", model.Traces, 0, 1800), heartbeats.withDelay(90)}, 1910,
		},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			cluster := newSenderCluster(t, append(testCase.senders, peer))
			snapshot := cluster.sealEpoch(getTime(2000))
			for _, services := range [][]string{nil, {"ledger"}} {
				coverage := getWindowCoverage(t, cluster.services[0], snapshot, services...)[0]
				if actual := getSeconds(coverage.DeliveredThrough); actual != testCase.expected {
					t.Errorf("services=%q has DeliveredThrough=%d, expected %d", services, actual, testCase.expected)
				}
			}
		})
	}
}

func TestCoverageNeverExceedsADeclaredWatermark(t *testing.T) {
	heartbeats := newDeclaring("b", model.Logs, 1800, 1890).with(func(s *sender) { s.isHeartbeat = true })
	checkCompleteness(t, []completenessCase{{
		"the first metric overtakes the first logs",
		[]sender{
			newDeclaring("a", model.Logs, 0, endOfTests), heartbeats.withDelay(110),
			newDeclaring("b", model.Metrics, 2000, endOfTests),
		},
		2010, "metrics:covered logs:not_yet_due@1890",
	}})
}

func TestAnOriginIsMeasuredFromItsOwnFirstRecord(t *testing.T) {
	metrics := newRelayed("a", model.Metrics, 1255, endOfTests)
	checkCompleteness(t, []completenessCase{{
		"continuous logs start after the metrics, and stall",
		[]sender{metrics, newRelayed("a", model.Logs, 1300, 1960).withInterval(1)},
		2130, "metrics:covered logs:silent@1960 silent(a@1960)",
	}})
}
