package ingest

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAConnectionWithOneOtherLeaderIsEnded(t *testing.T) {
	for name, test := range map[string]struct {
		leaderURLs      []string // Repeated. An empty one is this node's.
		interval        time.Duration
		behindCount     int // The node is behind during that many batches.
		expectedNumbers []int
	}{
		"this node leads":        {leaderURLs: []string{""}, interval: time.Second},
		"two other leaders":      {leaderURLs: []string{"a", "a", "a", "b"}, interval: time.Second},
		"some batches are local": {leaderURLs: []string{"a", "a", "a", ""}, interval: time.Second},
		"backoff":                {leaderURLs: []string{"a"}, interval: time.Second, expectedNumbers: []int{16, 48, 96}},
		"many batches a second":  {leaderURLs: []string{"a"}, interval: 125 * time.Millisecond, expectedNumbers: []int{81}},
		"the node is behind": {
			leaderURLs: []string{"a"}, interval: time.Second, behindCount: 70, expectedNumbers: []int{71},
		},
		"a new leader ends the backoff": {
			leaderURLs: append(slices.Repeat([]string{"a"}, 50), slices.Repeat([]string{"b"}, 50)...),
			interval:   time.Second, expectedNumbers: []int{16, 48, 66, 98},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			tracker, request := newReconnections(), &Request{Tenant: "tenant", RemoteAddress: "192.0.2.1:1000"}
			var numbers []int
			for index := range 100 {
				leaderURL := test.leaderURLs[index%len(test.leaderURLs)]
				if tracker.recordBatch(request, "host", leaderURL, func() bool { return index < test.behindCount }) {
					numbers = append(numbers, index+1)
				}
				time.Sleep(test.interval)
			}
			if !slices.Equal(numbers, test.expectedNumbers) {
				t.Errorf("%s: the connection ends after batch_numbers=%v, expected %v", name, numbers, test.expectedNumbers)
			}
		})
	}
}
