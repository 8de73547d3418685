package sim_test

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
)

var stepPattern = regexp.MustCompile(`(\w+);dur=([0-9.]+)`)

// sumReadSteps returns the time of result without its two commits.
func sumReadSteps(result client.Investigation) (total time.Duration) {
	for _, match := range stepPattern.FindAllStringSubmatch(strings.Join(result.Header.Values("Server-Timing"), ","), -1) {
		if duration, _ := time.ParseDuration(match[2] + "ms"); !slices.Contains([]string{"pin", "store", "total"}, match[1]) {
			total += duration
		}
	}
	return total
}

// Computation takes no virtual time, so a request's time counts its sequential round trips. The tenant is too large for the
// probes of raw records, which read every leader.
func TestHealthyScopesTakeFewRoundTripsAndWaitForNoSlowNode(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const roundTrip, slowDelay, requestCount = 10 * time.Millisecond, 500 * time.Millisecond, 40
		cluster := simtest.Start(t, simtest.Options{NodeCount: 6, ShardCount: 6})
		start := time.Now().Add(-100 * time.Second)
		fleet, _, stopLoad := startLargeTenant(t, cluster, start, time.Time{}, "")
		defer stopLoad()
		for _, member := range cluster.Nodes {
			cluster.SetNodeDelay(member, roundTrip/2)
		}
		time.Sleep(30 * time.Second)
		measureRound := func(coordinator *simtest.Node) []time.Duration {
			var requests sync.WaitGroup
			durations, connection := make([]time.Duration, requestCount), cluster.NewClient(client.Options{URLs: []string{coordinator.URL}})
			for index := range durations {
				requests.Go(func() {
					result, err := connection.Investigate(t.Context(), client.InvestigationRequest{
						Service:  fleet.ListServices()[7*index].Name,
						Current:  client.Window{Start: start.Add(60 * time.Second), End: start.Add(110 * time.Second)},
						Baseline: client.Window{Start: start.Add(10 * time.Second), End: start.Add(60 * time.Second)},
					})
					if durations[index] = sumReadSteps(result); err != nil || len(result.Causes) > 0 {
						t.Errorf("result=%.500s error=%v, expected no cause", result.Body, err)
					}
				})
			}
			requests.Wait()
			slices.Sort(durations)
			t.Logf("median=%s p75=%s p90=%s max=%s", durations[requestCount/2], durations[requestCount*3/4],
				durations[requestCount*9/10], durations[requestCount-1])
			return durations
		}
		coordinator := cluster.Nodes[0]
		measureRound(coordinator) // It opens the connections.
		if median := measureRound(coordinator)[requestCount/2]; median < roundTrip || median > 3*roundTrip {
			t.Errorf("median=%s, expected 1 to 3 times round_trip=%s", median, roundTrip)
		}
		for _, slowNode := range cluster.Nodes[1:4] {
			cluster.SetNodeDelay(slowNode, slowDelay)
			// Up to a quarter of the scopes have a consumer or a weak symptom, and can need rows that only the leaders have.
			if median := measureRound(coordinator)[requestCount/2]; median >= slowDelay/2 {
				t.Errorf("node=%s with delay=%s gives median=%s", slowNode.Name, slowDelay, median)
			}
			cluster.SetNodeDelay(slowNode, roundTrip/2)
			time.Sleep(4 * time.Second)
		}
	})
}
