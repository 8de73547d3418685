package sim_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/internal/wire"
)

// listAnalysisFiles returns the files of a node whose record contains text.
func listAnalysisFiles(member *simtest.Node, text string) []string {
	paths, _ := filepath.Glob(filepath.Join(member.GetDataDirectory(), "analyses", "*")) // The pattern is valid.
	return slices.DeleteFunc(paths, func(path string) bool {
		file, _ := os.ReadFile(path) // The node can just have deleted it.
		data, _ := wire.Decompress(file)
		return len(data) == 0 || !bytes.Contains(data, []byte(text))
	})
}

// requireProjection returns a fleet-wide result of member that is a projection of a tick after minTime.
func requireProjection(
	t *testing.T, cluster *simtest.Cluster, member *simtest.Node, minTime time.Time,
) (client.Investigation, []byte) {
	t.Helper()
	result, body := investigateOnNode(t, cluster, member, client.InvestigationRequest{})
	if !result.SearchedThrough.After(minTime) || len(result.Causes) == 0 {
		t.Fatalf("result=%.2000s, expected a projection with a cause, of a tick after time=%s", body, minTime)
	}
	return result, body
}

func TestPinnedAnalysisSurvivesTheLossOfEveryDiskTwoAtATime(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := simtest.Start(t, simtest.Options{NodeCount: 5, ShardCount: 2, Config: "cluster: {replacement_delay: 5s}"})
		_, stopLoad := startIncidentLoad(t, cluster, time.Now().Add(-90*time.Second))
		defer stopLoad()
		time.Sleep(30 * time.Second)
		cluster.WaitUntilHealthy()
		requireSuccess(t, cluster.Client.Compact(t.Context()))
		pinned, expectedBody := requireProjection(t, cluster, cluster.Nodes[0], time.Time{})
		for round, lostNodes := range slices.Collect(slices.Chunk(cluster.Nodes, 2)) {
			lossTime := time.Now()
			for _, member := range lostNodes {
				member.DestroyDisk()
			}
			if time.Sleep(25 * time.Second); round == 0 {
				requireProjection(t, cluster, cluster.Nodes[2], lossTime)
				stopLoad()
			}
			for _, member := range lostNodes {
				member.Start()
			}
			cluster.WaitUntilHealthy()
			_, body := investigateOnNode(t, cluster, lostNodes[0], client.InvestigationRequest{Snapshot: pinned.Snapshot})
			if !bytes.Equal(body, expectedBody) {
				t.Fatalf("node=%s has result=%s, expected %s", lostNodes[0].Name, body, expectedBody)
			}
		}
		time.Sleep(4 * time.Minute)
		const pinCount = 2 // Of the calls of requireProjection.
		for _, member := range cluster.Nodes {
			if paths := listAnalysisFiles(member, ""); len(paths) != pinCount+1 {
				t.Errorf("node=%s has files=%v, expected one for each pin and the last one", member.Name, paths)
			}
		}
	})
}

func TestErasureLeavesNoValueInAnAnalysis(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		cluster := simtest.Start(t, simtest.Options{NodeCount: 3, ShardCount: 2})
		incident, stopLoad := startIncidentLoad(t, cluster, time.Now().Add(-90*time.Second))
		defer stopLoad()
		time.Sleep(30 * time.Second)
		pinned, expectedBody := requireProjection(t, cluster, cluster.Nodes[0], time.Time{})
		value := incident.Causes[0].Attributes["service.version"]
		if value == "" || len(listAnalysisFiles(cluster.Nodes[0], value)) == 0 {
			t.Fatalf("no record has value=%q of cause=%+v", value, incident.Causes[0])
		}
		erasure, err := cluster.Client.StartErasure(t.Context(), client.ErasureRequest{
			ErasureFilter: client.ErasureFilter{Tenant: "default"}, Rules: []client.ErasureRule{{Value: value}},
		})
		requireSuccess(t, err)
		waitForState := func(expected string) {
			waittest.WaitForSuccess(t, time.Hour, func() error {
				time.Sleep(time.Second)
				if erasure, err = cluster.Client.GetErasure(t.Context(), erasure.ID); err != nil || erasure.State != expected {
					return cmp.Or(err, fmt.Errorf("erasure=%+v, expected state=%s", erasure, expected))
				}
				return nil
			})
		}
		waitForState(client.ErasureAwaitingSnapshots)
		time.Sleep(20 * time.Second)
		_, body := investigateOnNode(t, cluster, cluster.Nodes[1], client.InvestigationRequest{Snapshot: pinned.Snapshot})
		if !bytes.Equal(body, expectedBody) {
			t.Errorf("the earlier snapshot has result=%s, expected %s", body, expectedBody)
		}
		result, body := investigateOnNode(t, cluster, cluster.Nodes[1], client.InvestigationRequest{})
		if result.SearchedThrough.IsZero() || bytes.Contains(body, []byte(value)) {
			t.Errorf("a new snapshot has result=%s, expected a projection without value=%q", body, value)
		}
		stopLoad() // A row from after the end of the erasure would have the value again.
		_, err = cluster.Client.RevokeErasureSnapshots(t.Context(), erasure.ID)
		requireSuccess(t, err)
		waitForState(client.ErasureComplete)
		for _, member := range cluster.Nodes {
			if paths := listAnalysisFiles(member, value); len(paths) > 0 || len(listAnalysisFiles(member, "")) == 0 {
				t.Errorf("node=%s has files=%v with value=%q, or no record at all", member.Name, paths, value)
			}
		}
	})
}

func TestRestoredClusterPublishesItsOwnAnalyses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		options, onset := simtest.Options{NodeCount: 3, ShardCount: 2}, time.Now().Add(-90*time.Second)
		lost := simtest.Start(t, options)
		_, stopLoad := startIncidentLoad(t, lost, onset)
		time.Sleep(30 * time.Second)
		stored, _ := requireProjection(t, lost, lost.Nodes[0], time.Time{})
		time.Sleep(2 * time.Second)
		requireSuccess(t, lost.Client.BackUpCatalog(t.Context()))
		stopLoad()
		for _, member := range lost.Nodes {
			member.DestroyDisk()
		}
		options.Bucket = lost.Bucket
		restored, restoreTime := simtest.Start(t, options), time.Now()
		_, err := restored.Client.RestoreCatalog(t.Context(), "")
		requireSuccess(t, err)
		_, stopLoad = startIncidentLoad(t, restored, onset)
		defer stopLoad()
		time.Sleep(25 * time.Second)
		requireProjection(t, restored, restored.Nodes[0], restoreTime)
		result, err := restored.Client.GetInvestigation(t.Context(), stored.ID)
		if err != nil || !bytes.Equal(result.Body, stored.Body) {
			t.Errorf("the stored report is result=%s with error=%v, expected %s", result.Body, err, stored.Body)
		}
	})
}
