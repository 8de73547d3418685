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
		{"one fast", clockSample{[]int64{fast, right, right}, 0}, right},
		{"one fast and one slow", clockSample{[]int64{fast, slow, right}, 0}, right},
		{"one fast of two", clockSample{[]int64{fast, right}, 0}, right},
		{"one slow of two", clockSample{[]int64{slow, right}, 0}, right},
		{"only the leader", clockSample{[]int64{fast}, 4}, undecided},
		{"majority that disagrees", clockSample{[]int64{fast, fast, right}, 2}, undecided},
		{"majority that agrees", clockSample{[]int64{fast, right, right, right}, 1}, right},
	} {
		actual, isDecided := testCase.sample.selectMedian(reference)
		if isDecided != (testCase.expectedTime != undecided) || (isDecided && actual != testCase.expectedTime) {
			t.Errorf("%s: time=%d is_decided=%t, expected %d", testCase.name, actual, isDecided, testCase.expectedTime)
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
