package control

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func TestMedianIsIndependentOfPendingClocks(t *testing.T) {
	const slow, reference, right, fast, undecided = 100, 490, 500, 900, 0
	for _, testCase := range []struct {
		name         string
		sample       clockSample
		expectedTime int64
	}{
		{"one fast", clockSample{[]int64{fast, right, right}, 0, 0}, right},
		{"one fast and one slow", clockSample{[]int64{fast, slow, right}, 0, 0}, right},
		{"one fast of two", clockSample{[]int64{fast, right}, 0, 0}, right},
		{"one slow of two", clockSample{[]int64{slow, right}, 0, 0}, right},
		{"only the leader", clockSample{[]int64{fast}, 4, 0}, undecided},
		{"majority that disagrees", clockSample{[]int64{fast, fast, right}, 2, 0}, undecided},
		{"majority that agrees", clockSample{[]int64{fast, right, right, right}, 1, 0}, right},
	} {
		actual, isDecided := testCase.sample.selectMedian(reference, false)
		if isDecided != (testCase.expectedTime != undecided) || (isDecided && actual != testCase.expectedTime) {
			t.Errorf("%s: time=%d is_decided=%t, expected %d", testCase.name, actual, isDecided, testCase.expectedTime)
		}
	}
}

func TestClusterTimeIgnoresAMinorityOfWrongClocks(t *testing.T) {
	const right, fast, slow = 0, 500 * model.Day, -500 * model.Day
	const down, pending = math.MinInt64, math.MaxInt64 // Offsets that stand for a node without a recent heartbeat.
	nodes := startCatalog(t)
	waitUntil(t, "a seal", func() bool { return nodes[0].State().GetNewestEpoch() != nil })
	source := nodes[0].replica.Load()
	for _, testCase := range []struct {
		name         string
		clockOffsets [3]time.Duration // The first is the leader's.
		isDecided    bool
	}{
		{"fast leader", [3]time.Duration{fast, right, right}, true},
		{"slow leader", [3]time.Duration{slow, right, right}, true},
		{"wrong followers", [3]time.Duration{right, fast, slow}, true},
		{"fast leader of two", [3]time.Duration{fast, right, down}, true},
		{"slow follower of two", [3]time.Duration{right, slow, down}, true},
		{"disagreement with a pending clock", [3]time.Duration{fast, right, pending}, false},
		{"agreement with a pending clock", [3]time.Duration{right, right, pending}, true},
		{"only the leader", [3]time.Duration{fast, down, down}, false},
	} {
		for _, hasClockReading := range []bool{false, true} { // Without one, the newest seal is the reference.
			client, now := NewClient(nodes[0].options), time.Now()
			client.clockOffset = testCase.clockOffsets[0]
			if hasClockReading {
				client.clock.SetTime(now.UnixNano())
			}
			subject := newLeader(&replica{client: client.catalogAccess, group: source.group, state: source.state}, nil)
			for index, offset := range testCase.clockOffsets {
				last := receivedHeartbeat{receivedAt: now}
				if offset == down {
					last.receivedAt = now.Add(-livenessTimeout)
				} else if offset != pending {
					last.wallTime = now.Add(offset).UnixNano()
				}
				subject.heartbeats[nodes[index].Self().ID] = last
			}
			actual, isDecided := subject.computeClusterTimeLocked(now)
			if isDecided != testCase.isDecided || isDecided && actual != now.UnixNano() {
				t.Errorf("%s, has_clock_reading=%t: is_decided=%t with error=%s, expected is_decided=%t", testCase.name,
					hasClockReading, isDecided, time.Duration(actual-now.UnixNano()), testCase.isDecided)
			}
		}
	}
}

func TestOneWrongClockDatesNoSealReportOrPin(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			t.Parallel()
			requireCurrent := func(name string, timeNanos int64) {
				t.Helper()
				if age := time.Since(time.Unix(0, timeNanos)); age.Abs() > time.Hour {
					t.Fatalf("%s=%s has age=%s", name, model.Time(timeNanos), age)
				}
			}
			nodes := startConfiguredCatalog(t, func(index int, client *Client) {
				if index == 0 {
					client.clockOffset = offset
					client.options.ReportShards = func() []ShardReport {
						return []ShardReport{{OldestUnflushed: math.MaxInt64}}
					}
				}
			})
			wrong := nodes[0]
			waitUntil(t, "a shard report", func() bool {
				transferShardLeadership(nodes, wrong)
				epoch := wrong.State().GetNewestEpoch()
				return epoch != nil && time.Since(time.Unix(0, epoch.ReportedAt[0])).Abs() < time.Hour
			})
			firstEpoch := wrong.State().GetNewestEpoch().Number
			// A new leader has no heartbeats when its first seal is due.
			for _, target := range []*testNode{nodes[1], wrong} {
				waitUntil(t, "the transfer of the leadership", func() bool {
					if index := slices.IndexFunc(nodes, (*testNode).IsLeader); index >= 0 && nodes[index] != target {
						nodes[index].host.GetGroup(CatalogGroup).TransferLeadership(target.Self().ID)
					}
					return target.IsLeader()
				})
			}
			lastEpoch := wrong.State().GetNewestEpoch().Number + 3
			waitUntil(t, "seals", func() bool { return wrong.State().GetNewestEpoch().Number >= lastEpoch })
			for number := max(firstEpoch, wrong.State().GetOldestEpoch().Number); number <= lastEpoch; number++ {
				requireCurrent("sealed_at", wrong.State().GetEpoch(number).SealedAt)
				requireCurrent("reported_at", wrong.State().GetEpoch(number).ReportedAt[0])
			}
			snapshot, err := wrong.Pin(t.Context(), "tenant", nil)
			requireSuccess(t, err)
			requireCurrent("expires_at minus the lease", snapshot.ExpiresAt-int64(wrong.options.Lease))
		})
	}
}

func TestWrongClocksOfAMinorityDoNotWinAPartition(t *testing.T) {
	const right, fast, slow = int64(100 * time.Hour), int64(103 * time.Hour), int64(97 * time.Hour)
	for _, testCase := range []struct {
		sample    clockSample
		expected  int64
		isDecided bool
	}{
		{clockSample{timesNanos: []int64{fast, fast, right}, downCount: 2}, right, true},
		{clockSample{timesNanos: []int64{slow, right, slow}, downCount: 2}, right, true},
		{clockSample{timesNanos: []int64{fast, fast}, pendingCount: 1, downCount: 2}, fast, false},
		{clockSample{timesNanos: []int64{fast, fast, fast, right}, downCount: 1}, fast, true},
	} {
		actual, isDecided := testCase.sample.selectMedian(right, false)
		if actual != testCase.expected || isDecided != testCase.isDecided {
			t.Errorf("time=%d and is_decided=%t, expected %+v", actual, isDecided, testCase)
		}
	}
}

func TestDelayedHeartbeatDoesNotSetAClockBack(t *testing.T) {
	const pause = 70 * time.Second
	start, last := time.Now(), receivedHeartbeat{}
	for _, step := range []struct {
		name                              string
		receivedAt, sentAt, expectedClock time.Duration
	}{
		{"before the pause", 0, 0, 0},
		{"buffered during the pause", pause, time.Second, pause},
		{"buffered later", pause + time.Millisecond, 9 * time.Second, pause + time.Millisecond},
		{"after the pause", pause + 2*time.Second, pause + 2*time.Second, pause + 2*time.Second},
		{"a backward step", pause + 3*time.Second, 3 * time.Second, pause + 3*time.Second},
		{"its confirmation", pause + 4*time.Second, 4 * time.Second, 4 * time.Second},
	} {
		last = last.advance(&heartbeat{WallTime: start.Add(step.sentAt).UnixNano()}, start.Add(step.receivedAt))
		if actual := time.Duration(last.wallTime - start.UnixNano()); actual != step.expectedClock {
			t.Errorf("%s: clock=%s, expected %s", step.name, actual, step.expectedClock)
		}
	}
}

func TestStoppedClockDoesNotSetTheTimeAfterDowntime(t *testing.T) {
	const lastSeal, right = 100, 500
	for _, testCase := range []struct {
		downCount      int
		isReferenceOld bool
	}{{1, true}, {1, false}, {2, true}} {
		sample := clockSample{timesNanos: []int64{lastSeal, right, right}, downCount: testCase.downCount}
		if actual, isDecided := sample.selectMedian(lastSeal, testCase.isReferenceOld); actual != right || !isDecided {
			t.Errorf("case=%+v has time=%d and is_decided=%t, expected %d", testCase, actual, isDecided, right)
		}
	}
}
