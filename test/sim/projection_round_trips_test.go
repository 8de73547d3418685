package sim_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/simtest"
)

// startLargeTenant sends a tenant that is too large for the probes of raw records, from start on. Unless scenario is
// empty, it has that incident from onset on.
func startLargeTenant(
	t *testing.T, cluster *simtest.Cluster, start, onset time.Time, scenario loadgen.Scenario,
) (_ *loadgen.Fleet, incident *loadgen.Incident, stop func()) {
	fleet, err := loadgen.NewFleet(loadgen.Config{
		Seed: 1, ServiceCount: 280, HostCount: 840, SeriesPerHost: 4, SpansPerSecond: 500, LogsPerSecond: 20,
	})
	requireSuccess(t, err)
	options := loadgen.GenerateOptions{
		Times: model.TimeRange{Start: start.UnixNano(), End: start.Add(time.Hour).UnixNano()},
	}
	if scenario != "" {
		incident, err = fleet.PlanIncident(loadgen.IncidentOptions{
			Scenario: scenario, Seed: 1, Onset: model.Time(onset.UnixNano()),
		})
		requireSuccess(t, err)
		options.Incidents = []*loadgen.Incident{incident}
	}
	runner, err := loadgen.NewRunner(fleet, loadgen.RunOptions{
		Client: client.Options{URLs: cluster.ListURLs(), Transport: cluster.Transport}, GenerateOptions: options,
	})
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = runner.Run(ctx) }) // It ends with the error of ctx.
	return fleet, incident, func() {
		cancel()
		running.Wait()
	}
}

// Computation takes no virtual time, so a request's time counts its sequential round trips. Each node has
// rows of each service, so a scan would wait for the slow one.
func TestTheFirstProjectionForABaselineTakesOneRoundTripAndWaitsForNoSlowNode(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const roundTrip, slowDelay = 10 * time.Millisecond, 500 * time.Millisecond
		cluster := simtest.Start(t, simtest.Options{NodeCount: 6, ShardCount: 6})
		start := time.Now().Truncate(time.Minute).Add(-5 * time.Minute)
		onset := start.Add(4 * time.Minute)
		_, incident, stopLoad := startLargeTenant(t, cluster, start, onset, loadgen.ScenarioSlowDependency)
		defer stopLoad()
		for _, member := range cluster.Nodes {
			cluster.SetNodeDelay(member, roundTrip/2)
		}
		time.Sleep(time.Until(onset.Add(130 * time.Second)))
		connection := cluster.NewClient(client.Options{URLs: []string{cluster.Nodes[0].URL}})
		measureRequest := func(service string, baselineIndex int) time.Duration {
			baselineStart := start.Add(time.Duration(baselineIndex) * 30 * time.Second)
			result, err := connection.Investigate(t.Context(), client.InvestigationRequest{
				Service: service, Current: client.Window{Start: onset.Add(20 * time.Second), End: onset.Add(110 * time.Second)},
				Baseline: client.Window{Start: baselineStart, End: baselineStart.Add(time.Minute)},
			})
			if err != nil || result.SearchedThrough.IsZero() || len(result.Causes) == 0 ||
				!incident.Causes[0].MatchesReported(result.Causes[0]) {
				t.Fatalf("result=%.2000s error=%v, expected a projection with cause=%+v", result.Body, err, incident.Causes[0])
			}
			return sumReadSteps(result)
		}
		services := []string{incident.SymptomService, ""}
		for _, service := range services {
			measureRequest(service, 0) // It opens the connections.
			if duration := measureRequest(service, 2); duration >= 2*roundTrip {
				t.Errorf("service=%q: duration=%s, expected one round_trip=%s", service, duration, roundTrip)
			}
		}
		for index, slowNode := range cluster.Nodes[1:4] {
			cluster.SetNodeDelay(slowNode, slowDelay)
			for _, service := range services {
				if duration := measureRequest(service, 3+index); duration >= slowDelay/2 {
					t.Errorf("service=%q: duration=%s with delay=%s on node=%s", service, duration, slowDelay, slowNode.Name)
				}
			}
			cluster.SetNodeDelay(slowNode, roundTrip/2)
			time.Sleep(4 * time.Second)
		}
	})
}
