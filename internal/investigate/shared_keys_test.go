package investigate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/query"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
	"github.com/epochstore/epochstore/internal/rollup"
)

// The rows of the later snapshot have the same counts and another value, as after an erasure.
func TestChangeListingIsSharedOnlyWithinAGeneration(t *testing.T) {
	newEngine := func(revision string) *Engine {
		data := newTelemetry()
		data.addHealthyServices(1, -900)
		data.addLog(testInstance{service: "settings"}, -100, "published revision "+revision, false)
		return data.newEngine()
	}
	for name, testCase := range map[string]struct {
		changeEpoch      func(*catalog.Epoch)
		expectedRevision string
	}{
		"the same generation": {func(*catalog.Epoch) {}, "11aa11a"},
		"a recovery":          {func(epoch *catalog.Epoch) { epoch.RecoveryEpoch++ }, "22bb22b"},
		"an upgrade":          {func(epoch *catalog.Epoch) { epoch.ClusterVersion++ }, "22bb22b"},
	} {
		engine, later, snapshot := newEngine("11aa11a"), newEngine("22bb22b"), getTelemetrySnapshot()
		filter := ChangeFilter{Times: model.TimeRange{Start: convertSeconds(-600), End: convertSeconds(0)}, Limit: 10}
		if _, err := engine.ListChanges(t.Context(), snapshot, filter); err != nil {
			t.Fatal(err)
		}
		engine.Queries, engine.Rollups = later.Queries, later.Rollups
		snapshot.Epoch.Number++
		testCase.changeEpoch(snapshot.Epoch)
		list, err := engine.ListChanges(t.Context(), snapshot, filter)
		if err != nil || !strings.Contains(fmt.Sprint(list.Changes), testCase.expectedRevision) {
			t.Errorf("%s: list=%+v error=%v, expected revision=%s", name, list, err, testCase.expectedRevision)
		}
	}
}

// pruningStore plans only the parts that a selector matches.
type pruningStore struct{ *scantest.Store }

func (s pruningStore) BuildPlan(ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector) (catalog.Plan, error) {
	plan, err := s.Store.BuildPlan(ctx, epoch, selector)
	plan.Parts = slices.DeleteFunc(slices.Clone(plan.Parts), func(part catalog.PlannedPart) bool { return !selector.Matches(part.Part) })
	return plan, err
}

func TestRowsOfMetricsIncludeThePointsThatSelectAReplica(t *testing.T) {
	store := scantest.NewStore(nil)
	queries := query.NewEngine(query.Options{Transport: store, Catalog: pruningStore{store}, Logs: store, Parts: store})
	engine, snapshot := NewEngine(EngineOptions{Queries: queries, Rollups: rollup.NewMemoryReader(queries)}), getTelemetrySnapshot()
	times := model.TimeRange{Start: convertSeconds(-3600), End: convertSeconds(-3000)}
	var ids []rowsID
	for _, seconds := range []float64{-3300, -2990, -100} {
		point := blocktest.Row{"name": "up", "value": 1, "time": convertSeconds(seconds)}
		if err := store.AddPart(false, blocktest.Build(testTenant, model.Metrics, point)); err != nil {
			t.Fatal(err)
		}
		snapshot.Epoch.Number++
		id, err := reader{engine, snapshot}.identifyRows(t.Context(), model.Metrics, nil, times)
		if err != nil {
			t.Fatal(err)
		}
		ids = append(ids, id)
	}
	if ids[0] == ids[1] || ids[1] != ids[2] {
		t.Errorf("ids=%v, expected a change only for the point 10 s after the range", ids)
	}
}

func TestAMetricResultHasLaterPointsInItsKeyOnlyWithReplicas(t *testing.T) {
	for _, labelKey := range []string{"attr.region", "attr.__replica__"} {
		store := scantest.NewStore(nil)
		queries := query.NewEngine(query.Options{Transport: store, Catalog: pruningStore{store}, Logs: store, Parts: store})
		engine, snapshot := NewEngine(EngineOptions{Queries: queries, Rollups: rollup.NewMemoryReader(queries)}), getTelemetrySnapshot()
		request := setTimes(query.Request{Signal: model.Metrics, Aggregates: []query.Aggregate{{Op: query.OpCount}}},
			model.TimeRange{Start: convertSeconds(-3600), End: convertSeconds(-3000)})
		var missCounts []int64
		for _, seconds := range []float64{-3300, -2990} {
			point := blocktest.Row{"name": "up", "value": 1, "time": convertSeconds(seconds), labelKey: "a", "remote_write": true}
			if err := store.AddPart(false, blocktest.Build(testTenant, model.Metrics, point)); err != nil {
				t.Fatal(err)
			}
			snapshot.Epoch.Number++
			rows, err := reader{engine, snapshot}.queryOwner(t.Context(), "", request)
			if err != nil || rows[0][0].Values[0] != 1 {
				t.Fatalf("rows=%v, err=%v, expected a count of 1", rows, err)
			}
			missCounts = append(missCounts, engine.results.GetStatistics().MissCount)
		}
		if isRepeated := missCounts[1] > missCounts[0]; isRepeated != query.IsReplicaField(labelKey) {
			t.Errorf("label=%s: miss_counts=%v after a point 10 s after the range", labelKey, missCounts)
		}
	}
}
