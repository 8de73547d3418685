package sim_test

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/wire"
)

func verifyEvidence(t *testing.T, connection *client.Client, result client.Investigation) {
	t.Helper()
	for _, cause := range result.Causes {
		for _, evidence := range cause.Evidence {
			requireSuccess(t, connection.VerifyEvidence(t.Context(), evidence))
		}
	}
}

// Late rows enter slices whose evidence the owners have cached.
func TestProjectionsReplayWithLateRowsAndFailingNodes(t *testing.T) {
	scenarios := []loadgen.Scenario{
		loadgen.ScenarioFullRelease, loadgen.ScenarioMetricsOnly, loadgen.ScenarioNewLogTemplate,
		loadgen.ScenarioSlowDependency, loadgen.ScenarioCPUExhaustion, loadgen.ScenarioAttributeValue,
	}
	runSeeds(t, func(t *testing.T, seed uint64) {
		cluster, random := simtest.Start(t, simtest.Options{NodeCount: 3, ShardCount: 3}), rand.New(rand.NewPCG(seed, 3))
		onset := time.Now().Add(-90 * time.Second)
		incident, stopLoad := startScenarioLoad(t, cluster, scenarios[seed%uint64(len(scenarios))], onset,
			loadgen.Lag{Delay: time.Duration(25+random.IntN(30)) * time.Second, SourceFraction: 0.3})
		defer stopLoad()
		time.Sleep(25 * time.Second)
		var requests []client.InvestigationRequest
		var bodies [][]byte
		projectionCount, rightCount := 0, 0
		for range 2 {
			failed := random.IntN(len(cluster.Nodes))
			time.Sleep(time.Duration(random.Int64N(int64(10 * time.Second))))
			if cluster.Partition(cluster.Nodes[failed]); random.IntN(2) == 0 {
				cluster.Nodes[failed].Kill()
			}
			for step := range 6 {
				if time.Sleep(4 * time.Second); step == 2 {
					if cluster.Heal(); !cluster.Nodes[failed].IsRunning() {
						cluster.Nodes[failed].Start()
					}
				}
				member := cluster.Nodes[(failed+1+step%2)%len(cluster.Nodes)]
				connection := cluster.NewClient(client.Options{URLs: []string{member.URL}})
				snapshot, err := connection.CreateSnapshot(t.Context())
				requireSuccess(t, err)
				request := client.InvestigationRequest{Snapshot: snapshot.ID}
				if random.IntN(2) == 0 {
					request.Service = incident.SymptomService
				}
				if random.IntN(3) > 0 {
					request.Current.Start = onset.Add(20 * time.Second)
					request.Current.End = time.Now().Add(-15 * time.Second)
					request.Baseline.Start = onset.Add(-170 * time.Second)
					request.Baseline.End = onset.Add(-20 * time.Second)
				}
				result, body := investigateOnNode(t, cluster, member, request)
				verifyEvidence(t, connection, result)
				requests, bodies = append(requests, request), append(bodies, body)
				isRight := slices.ContainsFunc(result.Causes, incident.Causes[0].MatchesReported)
				t.Logf("%s: is_right=%t summary=%q", formatClock(), isRight, result.Summary)
				if !result.SearchedThrough.IsZero() {
					if projectionCount++; isRight {
						rightCount++
					}
				}
			}
			cluster.WaitUntilHealthy()
		}
		if projectionCount == 0 || rightCount < projectionCount {
			t.Errorf("right_count=%d of projection_count=%d have cause=%+v",
				rightCount, projectionCount, incident.Causes[0])
		}
		stopLoad()
		for _, member := range cluster.Nodes {
			connection := cluster.NewClient(client.Options{URLs: []string{member.URL}})
			_, err := connection.Call(t.Context(), http.MethodDelete, "/api/v1/admin/caches", nil, nil)
			requireSuccess(t, err)
		}
		for index, request := range requests {
			_, body := investigateOnNode(t, cluster, cluster.Nodes[index%len(cluster.Nodes)], request)
			if !bytes.Equal(body, bodies[index]) {
				t.Errorf("without caches, result=%s, expected %s", body, bodies[index])
			}
		}
	})
}

// listRecordsWith returns the analysis files that contain text.
func listRecordsWith(t *testing.T, cluster *simtest.Cluster, text string) (paths []string) {
	for _, member := range cluster.Nodes {
		files, err := filepath.Glob(filepath.Join(member.GetDataDirectory(), "analyses", "*.zst"))
		requireSuccess(t, err)
		for _, path := range files {
			file, _ := os.ReadFile(path) // The node can have deleted it.
			if data, _ := wire.Decompress(file); bytes.Contains(data, []byte(text)) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func TestErasureRemovesItsValueFromAnalysesAndProjections(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := simtest.Start(t, simtest.Options{NodeCount: 3, ShardCount: 3})
		onset := time.Now().Add(-90 * time.Second)
		_, stopLoad := startScenarioLoad(t, cluster, loadgen.ScenarioNewLogTemplate, onset, loadgen.Lag{})
		defer stopLoad()
		time.Sleep(30 * time.Second)
		before, _ := investigateOnNode(t, cluster, cluster.Nodes[0], client.InvestigationRequest{})
		if before.SearchedThrough.IsZero() || len(before.Causes) == 0 {
			t.Fatalf("result=%.2000s, expected a projection with a cause", before.Body)
		}
		value := slices.MaxFunc(regexp.MustCompile("[a-z]+ [a-z]+").FindAllString(before.Causes[0].Detail, -1),
			func(a, b string) int { return len(a) - len(b) })
		if len(listRecordsWith(t, cluster, value)) == 0 {
			t.Fatalf("no record has value=%q before the erasure", value)
		}
		_, err := cluster.Client.SetRedactionRules(t.Context(), "default", []client.RedactionRule{{Pattern: value}})
		requireSuccess(t, err)
		erasure, err := cluster.Client.StartErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Value: value}},
			RevokeSnapshots: true,
		})
		requireSuccess(t, err)
		for deadline := time.Now().Add(10 * time.Minute); erasure.IsRunning() && time.Now().Before(deadline); {
			time.Sleep(5 * time.Second)
			// Each pins a record. The erasure can revoke the pin before the request ends.
			_, err := cluster.Client.Investigate(t.Context(), client.InvestigationRequest{})
			if !client.HasStatus(err, http.StatusGone) {
				requireSuccess(t, err)
			}
			erasure, err = cluster.Client.GetErasure(t.Context(), erasure.ID)
			requireSuccess(t, err)
		}
		if erasure.State != client.ErasureComplete {
			t.Fatalf("erasure=%+v, expected a complete one", erasure)
		}
		if paths := listRecordsWith(t, cluster, value); len(paths) > 0 {
			t.Errorf("files=%v have the erased value=%q", paths, value)
		}
		for _, member := range cluster.Nodes {
			after, body := investigateOnNode(t, cluster, member, client.InvestigationRequest{})
			verifyEvidence(t, cluster.Client, after)
			if after.SearchedThrough.IsZero() || bytes.Contains(body, []byte(value)) {
				t.Errorf("result=%s, expected a projection without value=%q", body, value)
			}
		}
	})
}
