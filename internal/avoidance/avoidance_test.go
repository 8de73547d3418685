package avoidance

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestEachPenaltyExpiresByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var list List
		list.Avoid(1, Degraded, 2*time.Second)
		list.Avoid(1, Unreachable, time.Second)
		list.Avoid(1, Failing, 3*time.Second)
		for second, expected := range []Penalty{Unreachable, Degraded, Failing, None} {
			if actual, other := list.GetPenalty(1), list.GetPenalty(2); actual != expected || other != None {
				t.Errorf("second=%d: penalties=%d and %d, expected %d and none", second, actual, other, expected)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestRecordReadAvoidsOnlyAnOutlier(t *testing.T) {
	testCases := []struct {
		name       string
		ownMillis  []time.Duration
		peerMillis int
		peerMethod string
		expected   Penalty
	}{
		{"every read is slow", []time.Duration{200, 300, 250}, 10, "read", Slow},
		{"some reads are large", []time.Duration{900, 10, 900}, 10, "read", None},
		{"one slow read", []time.Duration{900}, 10, "read", None},
		{"all nodes are slow", []time.Duration{900, 900, 900}, 400, "read", None},
		{"a harmless latency", []time.Duration{20, 20, 20}, 1, "read", None},
		{"the peers serve another method", []time.Duration{200, 300, 250}, 10, "other", None},
	}
	for _, testCase := range testCases {
		synctest.Test(t, func(t *testing.T) {
			var list List
			for _, latencyMillis := range testCase.ownMillis {
				list.RecordRead(1, "read", latencyMillis*time.Millisecond)
			}
			for _, peer := range []model.NodeID{2, 3} {
				list.RecordRead(peer, testCase.peerMethod, time.Duration(testCase.peerMillis)*time.Millisecond)
				time.Sleep(comparisonInterval)
			}
			if actual := list.GetPenalty(1); actual != testCase.expected || list.GetPenalty(2) != None {
				t.Errorf("%s: penalty=%d, expected %d", testCase.name, actual, testCase.expected)
			}
		})
	}
}
