package sim_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/simtest"
)

func TestContinuedEpisodesAreReviewedAndOutliveTheAnalyzerButNoErasure(t *testing.T) {
	const continuations, reviews = "epochstore_analysis_continuations_total", "epochstore_analysis_review_seconds"
	simtest.Run(t, func(t *testing.T) {
		cluster := simtest.Start(t, simtest.Options{NodeCount: 3, ShardCount: 3})
		incident, stopLoad := startFleetLoad(t, cluster, loadgen.Config{
			Seed: 1, ServiceCount: 70, HostCount: 210, SeriesPerHost: 10, SpansPerSecond: 800, LogsPerSecond: 40,
		}, loadgen.ScenarioFullRelease, time.Now().Add(-90*time.Second), loadgen.Lag{})
		defer stopLoad()
		requireCause := func(member *simtest.Node) (client.Investigation, []byte) {
			result, body := requireProjection(t, cluster, member, time.Now().Add(-20*time.Second))
			if len(result.Causes) != 1 || !incident.Causes[0].MatchesReported(result.Causes[0]) {
				t.Fatalf("result=%.2000s, expected cause=%+v", body, incident.Causes[0])
			}
			verifyEvidence(t, cluster.Client, result)
			return result, body
		}
		time.Sleep(100 * time.Second)
		continuationCount := sumMetric(t, cluster, continuations, cluster.Nodes)
		reviewCount := sumMetric(t, cluster, reviews, cluster.Nodes)
		// A review that no tick took would be due again in each tick, or never.
		if continuationCount < 5 || reviewCount < 2 || reviewCount > continuationCount/2 {
			t.Errorf("continuation_count=%g, review_count=%g, expected a review for every second or third tick",
				continuationCount, reviewCount)
		}
		var analyzer, survivor *simtest.Node
		for _, member := range cluster.Nodes {
			if sumMetric(t, cluster, continuations, []*simtest.Node{member}) > 0 {
				analyzer = member
			} else {
				survivor = member
			}
		}
		pinned, expectedBody := requireCause(analyzer)
		analyzer.Kill()
		time.Sleep(30 * time.Second)
		if later, _ := requireCause(survivor); later.Causes[0].Episode != pinned.Causes[0].Episode {
			t.Errorf("episode=%s, expected %s", later.Causes[0].Episode, pinned.Causes[0].Episode)
		}
		_, body := investigateOnNode(t, cluster, survivor, client.InvestigationRequest{Snapshot: pinned.Snapshot})
		if !bytes.Equal(body, expectedBody) {
			t.Errorf("the earlier snapshot has result=%s, expected %s", body, expectedBody)
		}
		analyzer.Start()
		cluster.WaitUntilHealthy()

		value := incident.Causes[0].Attributes["service.version"]
		erasure, err := cluster.Client.StartErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Value: value}},
		})
		for deadline := time.Now().Add(5 * time.Minute); err == nil &&
			erasure.State != client.ErasureAwaitingSnapshots &&
			time.Now().Before(deadline); erasure, err = cluster.Client.GetErasure(t.Context(), erasure.ID) {
			time.Sleep(time.Second)
		}
		requireSuccess(t, err)
		time.Sleep(15 * time.Second)
		for range 3 {
			result, body := investigateOnNode(t, cluster, survivor, client.InvestigationRequest{})
			if result.SearchedThrough.IsZero() || bytes.Contains(body, []byte(value)) {
				t.Errorf("result=%.2000s, expected a projection without the erased value=%q", body, value)
			}
			time.Sleep(10 * time.Second)
		}
	})
}
