package sim_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/simtest"
)

// startIncidentLoad sends a fleet that is large enough for a standing analysis, with a bad release from onset on.
func startIncidentLoad(t *testing.T, cluster *simtest.Cluster, onset time.Time) (_ *loadgen.Incident, stop func()) {
	return startScenarioLoad(t, cluster, loadgen.ScenarioFullRelease, onset, loadgen.Lag{})
}

func startScenarioLoad(
	t *testing.T, cluster *simtest.Cluster, scenario loadgen.Scenario, onset time.Time, lag loadgen.Lag,
) (_ *loadgen.Incident, stop func()) {
	return startFleetLoad(t, cluster, loadgen.Config{
		Seed: 1, ServiceCount: 20, HostCount: 60, SeriesPerHost: 20, SpansPerSecond: 400, LogsPerSecond: 40,
	}, scenario, onset, lag)
}

func startFleetLoad(
	t *testing.T, cluster *simtest.Cluster, configuration loadgen.Config, scenario loadgen.Scenario, onset time.Time,
	lag loadgen.Lag,
) (_ *loadgen.Incident, stop func()) {
	fleet, err := loadgen.NewFleet(configuration)
	requireSuccess(t, err)
	incident, err := fleet.PlanIncident(loadgen.IncidentOptions{
		Scenario: scenario, Seed: 1, Onset: model.Time(onset.UnixNano()),
	})
	requireSuccess(t, err)
	runner, err := loadgen.NewRunner(fleet, loadgen.RunOptions{
		Client: client.Options{URLs: cluster.ListURLs(), Transport: cluster.Transport},
		GenerateOptions: loadgen.GenerateOptions{
			Times: model.TimeRange{
				Start: onset.Add(-3 * time.Minute).UnixNano(),
				End:   onset.Add(time.Hour).UnixNano(),
			},
			Incidents: []*loadgen.Incident{incident}, Lag: lag,
		},
	})
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = runner.Run(ctx) }) // It ends with the error of ctx.
	return incident, func() {
		cancel()
		running.Wait()
	}
}

// investigateOnNode returns the result of request on member, and its body without the ID.
func investigateOnNode(
	t *testing.T, cluster *simtest.Cluster, member *simtest.Node, request client.InvestigationRequest,
) (client.Investigation, []byte) {
	t.Helper()
	result, err := cluster.NewClient(client.Options{URLs: []string{member.URL}}).Investigate(t.Context(), request)
	requireSuccess(t, err)
	return result, bytes.Replace(result.Body, []byte(result.ID), nil, 1)
}

func TestProjectionsKeepTheirBytesAndEpisodesWhileEveryNodeIsKilled(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := simtest.Start(t, simtest.Options{NodeCount: 3, ShardCount: 3})
		onset := time.Now().Add(-90 * time.Second)
		incident, stopLoad := startIncidentLoad(t, cluster, onset)
		defer stopLoad()
		time.Sleep(30 * time.Second)
		snapshot, err := cluster.Client.CreateSnapshot(t.Context())
		requireSuccess(t, err)
		current := client.Window{Start: onset.Add(23 * time.Second), End: onset.Add(97 * time.Second)}
		baseline := client.Window{Start: onset.Add(-167 * time.Second), End: onset.Add(-71 * time.Second)}
		requests := []client.InvestigationRequest{
			{Snapshot: snapshot.ID}, {Snapshot: snapshot.ID, Current: current, Baseline: baseline},
			{Snapshot: snapshot.ID, Current: current, Baseline: baseline, Service: incident.SymptomService},
		}
		var bodies [][]byte
		var episode string
		for _, request := range requests {
			result, body := investigateOnNode(t, cluster, cluster.Nodes[0], request)
			if result.SearchedThrough.IsZero() || len(result.Causes) != 1 ||
				!incident.Causes[0].MatchesReported(result.Causes[0]) {
				t.Fatalf("result=%.2000s, expected a projection with cause=%+v", body, incident.Causes[0])
			}
			bodies, episode = append(bodies, body), result.Causes[0].Episode
		}
		checkRepeats := func(member *simtest.Node) {
			for index, request := range requests {
				result, body := investigateOnNode(t, cluster, member, request)
				if !bytes.Equal(body, bodies[index]) {
					t.Errorf("node=%s: result=%s, expected %s", member.Name, body, bodies[index])
				}
				verifyEvidence(t, cluster.Client, result)
			}
		}
		// One of the nodes is the analyzer. The last repeats are 3 minutes after the pin, when only the pin keeps its
		// epoch.
		for index, killed := range cluster.Nodes {
			killed.Kill()
			killTime, survivor := time.Now(), cluster.Nodes[(index+1)%len(cluster.Nodes)]
			checkRepeats(survivor) // From the rows that the standbys have copied.
			time.Sleep(40 * time.Second)
			fresh, body := investigateOnNode(t, cluster, survivor, client.InvestigationRequest{})
			if !fresh.SearchedThrough.After(killTime) ||
				!slices.ContainsFunc(fresh.Causes, func(cause client.Cause) bool { return cause.Episode == episode }) {
				t.Errorf(
					"without node=%s: result=%.2000s, expected a later tick with episode=%s",
					killed.Name,
					body,
					episode,
				)
			}
			killed.Start()
			cluster.WaitUntilHealthy()
			time.Sleep(20 * time.Second)
			checkRepeats(killed)
		}
	})
}
