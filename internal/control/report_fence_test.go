package control

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
)

func TestSealNeedsARecentFencedReport(t *testing.T) {
	const clusterTime, knownIndex = int64(time.Hour), 5
	testCases := []struct {
		name         string
		isFenced     bool
		transitTime  time.Duration
		appliedIndex uint64
		expected     bool
	}{
		{"recent report", true, 0, knownIndex, false},
		{"report without a fence", false, 0, knownIndex, true},
		{"delayed report", true, time.Second, knownIndex, true},
		{"deposed leader", true, 0, knownIndex - 1, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var reports fencedReports
			var seal catalog.SealCommand
			now := time.Now()
			message := heartbeat{IsFenced: true, Shards: []ShardReport{{AppliedIndex: knownIndex}}}
			reports.addHeartbeat(&message, now, clusterTime)
			message.IsFenced, message.Shards[0].AppliedIndex = testCase.isFenced, testCase.appliedIndex
			message.Shards[0].ReportedAt = clusterTime - int64(testCase.transitTime)
			reports.addHeartbeat(&message, now, clusterTime)
			reports.completeSeal(&seal, 1, now.Add(time.Second))
			if seal.LacksReports != testCase.expected {
				t.Errorf("LacksReports=%t, expected %t", seal.LacksReports, testCase.expected)
			}
		})
	}
}
