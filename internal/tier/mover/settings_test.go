package mover

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/waittest"
)

func TestShorterAgesOfThePlannerMoveNoPart(t *testing.T) {
	c := newTestCluster(t, Options{HotAge: time.Minute, WarmAge: time.Hour}, nodeConfig{roles: hotAndWarm})
	c.moverOptions.HotAge, c.moverOptions.WarmAge = 7*day, 14*day
	c.addNode(nodeConfig{roles: hotAndWarm})
	c.addNode(nodeConfig{roles: hotAndWarm})
	c.flush(0, c.buildBlock("a", day, 10), c.buildBlock("a", 10*day, 10))
	c.compact()
	statistics := c.state.ComputeStatistics()
	if statistics.Tiers[model.Cold].Files != 0 || statistics.Tiers[model.Warm].Files == 0 {
		t.Errorf("tiers=%+v, expected warm files and no object", statistics.Tiers)
	}

	planner := c.nodes[0]
	planner.stopMover()
	planner.peerAges.Clear()
	if tier := planner.getAgePolicy().getTier(model.TimeRange{Start: 1, End: 2}); tier != model.Hot {
		t.Errorf("a planner without the ages of other nodes selects tier=%s, expected %s", tier, model.Hot)
	}
}

func TestNodeWithoutTheBucketReadsAFileThroughAnother(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", 30*day, 10))
	c.compact()
	entry := c.state.ListParts(func(entry *catalog.Part) bool { return entry.GetTier() == model.Cold })[0]
	for _, config := range []nodeConfig{{lacksObjectStore: true}, {objectURL: newRefusingBucket(t)}} {
		data, err := c.addNode(config).store.ReadFile(t.Context(), entry)
		if err != nil || int64(len(data)) != entry.SizeBytes {
			t.Errorf("config=%+v: error=%v, size_bytes=%d, expected %d", config, err, len(data), entry.SizeBytes)
		}
	}
}

// newRefusingBucket returns the URL of a server that answers every request with 403.
func newRefusingBucket(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestSuccessorOfThePlannerKeepsItsLongerAges(t *testing.T) {
	c := newTestCluster(t, Options{HotAge: 7 * day, WarmAge: 90 * day}, nodeConfig{roles: hotAndWarm})
	c.moverOptions.WarmAge = 14 * day
	successor := c.addNode(nodeConfig{roles: hotAndWarm})
	c.addNode(nodeConfig{roles: hotAndWarm})
	requireSuccess(t, successor.fetchTierAges(t.Context()))
	c.waitUntil("the successor has the planner's ages", func() bool {
		ages, _ := successor.getClusterAges()
		return ages.Warm == 90*day
	})
	c.nodes[0].stop()
	c.setLiveness(c.nodes[0], false, false)
	requireSuccess(t, successor.fetchTierAges(t.Context()))
	if ages, _ := successor.getClusterAges(); !successor.isPlanner() || ages.Warm != 90*day {
		t.Errorf("is_planner=%t, ages=%+v, expected the warm age of the stopped planner", successor.isPlanner(), ages)
	}
}

func TestMergeWithoutTheTierAgesKeepsTheTier(t *testing.T) {
	c := newTestCluster(t, Options{}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	c.flush(0, c.buildBlock("a", 10*day, 10), c.buildBlock("a", 20*day, 10))
	c.compact()
	planner := c.addNode(nodeConfig{roles: catalog.RoleCatalog, lacksObjectStore: true})
	for _, node := range c.nodes {
		node.stopMover()
	}
	planner.peerAges.Clear()
	for _, entry := range c.listLiveParts() {
		waittest.WaitForSuccess(t, waitTimeout, func() error {
			return planner.planner.rewriteParts(t.Context(), jobClass{reason: reasonSmall}, []*catalog.Part{entry},
				planner.getAgePolicy(), time.Time{})
		})
	}
	c.advanceTime(0)
	if parts := c.listLiveParts(); len(parts) != 2 || parts[0].GetTier()+parts[1].GetTier() != model.Warm+model.Cold {
		t.Errorf("tiers=%+v, expected one warm and one cold part", c.state.ComputeStatistics().Tiers)
	}
	c.verifyNewestRows(c.nodes[0])
}
