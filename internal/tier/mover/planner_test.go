package mover

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

// BenchmarkPlannerPass measures passes that find nothing to do, over 14 days of 128 MiB parts at 96 MB/s on 24 nodes.
func BenchmarkPlannerPass(b *testing.B) {
	const nodeCount, partsPerDay, partBytes = 24, 61_800, 128 << 20
	c := &testCluster{state: catalog.NewState()}
	mustApply := func(command catalog.Command) catalog.Result {
		result, err := c.apply(command)
		if err != nil {
			b.Fatal(err)
		}
		return result
	}
	mustApply(catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, WallTime: testStartTime.UnixNano(),
	}})
	mustApply(catalog.Command{Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: nil}}})
	for index := range nodeCount {
		mustApply(catalog.Command{RegisterNode: &catalog.Node{
			Peer: model.Peer{ID: model.NodeID(index + 1)}, Name: fmt.Sprint(index),
			Zone: fmt.Sprint(index % 3), Roles: hotAndWarm,
			Disk: catalog.DiskUsage{CapacityBytes: 1 << 45}, MaxVersion: model.MaxClusterVersion,
		}})
	}
	for dayIndex := range 14 {
		var locations []catalog.Location
		for index := range placer.MinFileCount * (partsPerDay + 1) {
			locations = append(locations, catalog.Location{Tier: model.Warm, Node: model.NodeID(index%nodeCount + 1)})
		}
		locations = mustApply(catalog.Command{Reserve: &catalog.ReserveCommand{Locations: locations}}).Locations
		log := model.LogRange{After: uint64(dayIndex), Through: uint64(dayIndex + 1)}
		mustApply(catalog.Command{
			Flush: &catalog.FlushCommand{Log: log, Part: &catalog.Part{Locations: locations[:placer.MinFileCount]}},
		})
		outputs := make([]catalog.Part, partsPerDay)
		for index := range outputs {
			end := testStartTime.Add(-time.Duration(dayIndex*partsPerDay+index) * (day / partsPerDay)).UnixNano()
			outputs[index] = catalog.Part{
				SizeBytes: partBytes, Locations: locations[placer.MinFileCount*(index+1):][:placer.MinFileCount],
				Segments: []model.Segment{{Tenant: "a", Times: model.TimeRange{Start: end - 1, End: end}}},
			}
		}
		mustApply(catalog.Command{Rewrite: &catalog.RewriteCommand{
			Inputs: []model.PartID{c.state.FindCoveragePart(0, log.After).ID}, Outputs: outputs,
		}})
	}
	mustApply(catalog.Command{Seal: &catalog.SealCommand{WallTime: testStartTime.UnixNano(), Elapsed: time.Hour}})
	store, err := tier.OpenStore(tier.Options{Directory: b.TempDir(), Catalog: c, Transport: rpctest.NewTransport(b, 1)})
	if err != nil {
		b.Fatal(err)
	}
	planner := New(store, Options{GetTime: c.getTime}).planner
	b.Run("complete", func(b *testing.B) {
		for b.Loop() {
			planner.runCompletePass(b.Context())
		}
	})
	b.Run("merges", func(b *testing.B) {
		for b.Loop() {
			planner.runMergePass(b.Context())
		}
	})
	if len(planner.runningJobs) > 0 {
		b.Fatalf("the pass started jobs=%v, expected none", planner.runningJobs)
	}
}

func TestCompactionEndsThePauseAfterASlowPass(t *testing.T) {
	const stallTimeout = waitTimeout / 2
	c := newTestCluster(t, Options{CompactStallTimeout: stallTimeout}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, node := range c.nodes {
		node.planner.mutex.Lock()
	}
	time.Sleep(3 * stallTimeout / pausePerPassDuration)
	for _, node := range c.nodes {
		node.planner.mutex.Unlock()
	}
	time.Sleep(testPollInterval) // The blocked pass ends.
	c.compact()
}

func TestCompactionCoversTheOutputOfARunningMerge(t *testing.T) {
	current := compaction{phase: phaseSmall, lastPart: 10, lastEpoch: 5}
	for firstRowEpoch, expected := range map[model.EpochNumber]bool{5: true, 6: false} {
		entry := &catalog.Part{ID: 11, Visibility: catalog.Visibility{FirstRowEpoch: firstRowEpoch}}
		if actual := current.coversPart(entry); actual != expected {
			t.Errorf("coversPart is %t for FirstRowEpoch=%d, expected %t", actual, firstRowEpoch, expected)
		}
	}
}

func TestLargePartsOfOneMergeMoveAtASteadyRate(t *testing.T) {
	const partCount, intervalCount = 60, 6
	mover := &Mover{options: Options{TargetPartBytes: 128 << 20}}
	current := pass{planner: &planner{Mover: mover}, policy: agePolicy{ShortestAge: time.Hour}}
	var moveCounts [intervalCount]int
	for index := range model.PartID(partCount) {
		jitter := current.getAgeJitter(&catalog.Part{ID: 1<<50 + index, SizeBytes: 100 << 20})
		moveCounts[jitter*intervalCount/maxAgeJitter]++
	}
	if slices.Max(moveCounts[:]) > partCount/intervalCount+2 {
		t.Errorf("moves per interval=%v, expected about %d each", moveCounts, partCount/intervalCount)
	}
}

func TestAwaitedPartStartsNoMergeWithOnlyNewerParts(t *testing.T) {
	c := newTestCluster(t, Options{MergeDelay: time.Hour}, repeatNode(3, nodeConfig{roles: hotAndWarm})...)
	for _, node := range c.nodes {
		node.stopMover()
	}
	planner := c.nodes[0].planner
	requireSuccess(t, planner.fetchTierAges(t.Context()))
	for range 3 {
		inputs := []*catalog.Part{c.flush(0, c.buildBlock("a", day, 10))}
		requireSuccess(t, planner.rewriteParts(t.Context(), jobClass{reason: reasonFlushed}, inputs,
			planner.getAgePolicy(), time.Time{}))
	}
	parts := c.listLiveParts()
	c.advanceTime(3 * time.Hour) // The window is idle, so its merge is due without the compaction too.
	startsMerge := func(current *compaction) bool {
		planner.mutex.Lock()
		defer planner.jobGroup.Wait()
		defer planner.mutex.Unlock()
		planner.compactions = map[*compaction]struct{}{current: {}}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		clear(planner.failures)
		planner.newPassLocked(ctx, planner.Catalog.State().ListParts((*catalog.Part).IsLive)).planMerges()
		return planner.running[partKey{id: parts[0].ID}] != nil
	}
	merging := &compaction{phase: phaseSmall, lastPart: parts[1].ID}
	planner.running[partKey{id: parts[1].ID}] = &job{}
	if startsMerge(merging) {
		t.Error("a part merges with a newer one while the other awaited part is in a merge")
	}
	clear(planner.running)
	if startsMerge(&compaction{phase: phaseMoves, lastPart: parts[0].ID, policy: agePolicy{
		NowNanos: c.getTime().UnixNano(), LastTier: model.Cold,
	}}) {
		t.Error("a part merges while its move is awaited")
	}
	if !startsMerge(merging) {
		t.Error("the awaited parts do not merge")
	}
}

// BenchmarkPlanMoves has the warm parts of the full load, none of which needs a move.
func BenchmarkPlanMoves(b *testing.B) {
	const nodeCount, partCount = 24, 1_200_000
	cluster := &testCluster{state: catalog.NewState()}
	if err := cluster.commit(catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, WallTime: testStartTime.UnixNano(),
		ClusterVersion: model.MaxClusterVersion,
	}}); err != nil {
		b.Fatal(err)
	}
	store, err := tier.OpenStore(tier.Options{
		Directory: b.TempDir(), Catalog: cluster, Transport: rpctest.NewTransport(b, 1), Objects: &objstore.Client{},
	})
	if err != nil {
		b.Fatal(err)
	}
	current := New(store, Options{GetTime: cluster.getTime}).planner.newPassLocked(b.Context(), nil)
	var nodes []*catalog.Node
	for index := range model.NodeID(nodeCount) {
		nodes = append(nodes, &catalog.Node{
			Peer: model.Peer{ID: index + 1}, Zone: fmt.Sprint(int(index) % 3), Roles: hotAndWarm, Up: true,
			Disk: catalog.DiskUsage{CapacityBytes: 10 << 40},
		})
	}
	current.placement, current.leaseTime = placer.New(b.Context(), nodes), day
	endTime := testStartTime.Add(-day).UnixNano()
	for index := range partCount {
		current.parts = append(current.parts, &catalog.Part{
			ID: model.PartID(index + 1), Kind: catalog.Rewritten, SizeBytes: 100 << 20,
			Times:     model.TimeRange{Start: endTime - 1, End: endTime},
			Locations: []catalog.Location{{Tier: model.Warm, Node: nodes[index%nodeCount].ID}, {Tier: model.Cold}},
		})
	}
	for b.Loop() {
		current.planMoves()
	}
}
