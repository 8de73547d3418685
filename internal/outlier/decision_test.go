package outlier

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// newMembers returns a member for each latency. The ID of each is its index.
func newMembers(signal Signal, latencyMillis ...int) (members []*Member) {
	for index, latency := range latencyMillis {
		node := &catalog.Node{Peer: model.Peer{ID: model.NodeID(index)}, Name: fmt.Sprint("node-", index), Up: true}
		members = append(members, &Member{Node: node, Report: make(Report, signalCount)})
		members[index].Report[signal] = Measurement{Latency: time.Duration(latency) * time.Millisecond, Load: 1}
	}
	return members
}

// applyChanges commits ListChanges, and returns the indexes of the degraded members.
func applyChanges(members []*Member, leaseTime time.Duration) (indexes []int) {
	for id, change := range ListChanges(members, leaseTime) {
		change.ChangedAt = leaseTime
		members[id].Degradation = change
	}
	for index, member := range members {
		if member.IsDegraded() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestListChangesSelectsOutliers(t *testing.T) {
	busier, otherDisk := newMembers(Scheduling, 60, 1, 1), newMembers(DiskRead, 300, 1, 1)
	busier[0].Report[Scheduling].Load = 3
	otherDisk[1].Roles, otherDisk[2].Roles = catalog.RoleHot, catalog.RoleHot
	testCases := []struct {
		name     string
		members  []*Member
		expected []int
	}{
		{"slow disk", newMembers(DiskSync, 2, 2000, 3), []int{1}},
		{"slow network", newMembers(Network, 1, 1, 1, 60), []int{3}},
		{"harmless latency", newMembers(DiskSync, 1, 50, 1), nil},
		{"uniform overload", newMembers(Scheduling, 80, 200, 120, 90, 700, 100), nil},
		{"processors that differ twofold", newMembers(Processor, 30, 30, 60), nil},
		{"busier node", busier, nil},
		{"warm node with another kind of disk", otherDisk, nil},
		{"one peer has a report", newMembers(DiskSync, 2000, 1, 0), nil},
		{"cap of five nodes", newMembers(DiskSync, 1000, 2000, 1, 1, 1), []int{1}},
		{"cap of eight nodes", newMembers(DiskSync, 1000, 2000, 3000, 1, 1, 1, 1, 1), []int{1, 2}},
	}
	for _, testCase := range testCases {
		if actual := applyChanges(testCase.members, time.Hour); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: degraded=%v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
	const expectedReason = "disk syncs take 2s, against 3ms on its peers"
	if actual := testCases[0].members[1].Degradation.Reason; actual != expectedReason {
		t.Errorf("reason=%q, expected %q", actual, expectedReason)
	}
}

func TestNodeDoesNotFlap(t *testing.T) {
	testCases := []struct {
		name                string
		getLatencyMillis    func(second int, isDegraded bool) int
		expectedChangeCount int
	}{
		{"near the threshold", func(second int, _ bool) int { return 150 + second/30%2*100 }, 1},
		{"one slow minute", func(second int, _ bool) int { return 1 + 2000*max(1-second/60, 0) }, 2},
		{"slow only while it has work", func(_ int, isDegraded bool) int {
			return map[bool]int{false: 2000, true: 1}[isDegraded]
		}, 9},
	}
	for _, testCase := range testCases {
		members, changeCount := newMembers(DiskSync, 1, 1, 1), 0
		for second := range 1200 {
			wasDegraded := members[0].IsDegraded()
			members[0].Report[DiskSync].Latency = time.Duration(testCase.getLatencyMillis(second, wasDegraded)) * time.Millisecond
			if applyChanges(members, time.Duration(second)*time.Second); members[0].IsDegraded() != wasDegraded {
				changeCount++
			}
		}
		if changeCount != testCase.expectedChangeCount {
			t.Errorf("%s: change_count=%d in 20 minutes, expected %d", testCase.name, changeCount, testCase.expectedChangeCount)
		}
	}
}

func TestCutLinkBetweenZonesDegradesOneOfThem(t *testing.T) {
	for leaderIndex, expected := range map[int][]int{0: {2, 3}, 3: {0, 1}, 5: {0, 1}} {
		members := newMembers(Network, 1, 1, 1, 1, 1, 1)
		members[leaderIndex].LeadsCatalog = true
		members[0].Unreachable, members[1].Unreachable = []model.NodeID{2, 3}, []model.NodeID{2, 3}
		if actual := applyChanges(members, 0); !slices.Equal(actual, expected) ||
			!strings.Contains(members[actual[0]].Degradation.Reason, "no working link to node-") {
			t.Errorf("leader_index=%d: degraded=%v, expected %v for their links", leaderIndex, actual, expected)
		}
		members[0].Unreachable, members[1].Unreachable = nil, nil
		if actual := applyChanges(members, minDuration); actual != nil {
			t.Errorf("leader_index=%d: degraded=%v after the repair, expected none", leaderIndex, actual)
		}
	}
}
