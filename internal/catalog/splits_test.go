package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func (f *fixture) addShards(count int) {
	f.mustApply(Command{AddShards: &AddShardsCommand{ShardCount: count}})
	place := PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{}}
	for id := f.state.GetShardCount(); id < count; id++ {
		place.DesiredNodes[model.ShardID(id)] = []model.NodeID{1, 2, 3}
	}
	f.mustApply(Command{Place: &place})
}

func (f *fixture) finishSplit(id model.ShardID) {
	shard := f.state.GetShard(id)
	log := model.LogRange{Shard: id, After: shard.FlushedIndex, Through: shard.FlushedIndex + 1}
	finish := Command{FinishSplit: &FinishSplitCommand{Shard: id, Range: shard.TargetRange, Index: log.Through}}
	f.expectError(finish, model.CodeConflict)
	f.mustApply(Command{Flush: &FlushCommand{Log: log, Part: new(f.reservePart(1, model.Hot))}})
	f.mustApply(finish)
	f.expectError(finish, model.CodeConflict)
}

func TestEachHashHasOneActiveShardDuringSplits(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	for _, factor := range []int{3, 2, 5} {
		parentCount := f.state.GetShardCount()
		f.addShards(factor * parentCount)
		for _, parent := range random.Perm(parentCount) {
			f.finishSplit(model.ShardID(parent))
			for _, bounded := range f.state.shards {
				firstHash := f.state.getHashRange(bounded).GetFirstHash()
				for _, hash := range []uint64{firstHash, firstHash - 1, random.Uint64()} {
					owners := slices.DeleteFunc(f.state.ListShards(), func(shard *Shard) bool {
						return shard.IsPending() || !f.state.getHashRange(shard).Contains(hash)
					})
					if actual := f.state.LocateHash(hash); len(owners) != 1 || owners[0].ID != actual {
						t.Fatalf("hash=%x is routed to shard=%d, but is in the ranges of %+v", hash, actual, owners)
					}
				}
			}
		}
	}
}

func TestShardCountMustBeAMultipleAndChangesOneAtATime(t *testing.T) {
	newCommand := func(count int) Command { return Command{AddShards: &AddShardsCommand{ShardCount: count}} }
	newFixtureAtVersion(t, testShardCount, model.Version040).expectError(newCommand(4), model.CodeInvalidArgument)
	f := newFixture(t)
	for _, count := range []int{-2, 0, 1, 3, 2 * MaxShardCount} {
		f.expectError(newCommand(count), model.CodeInvalidArgument)
	}
	f.mustApply(newCommand(testShardCount))
	f.addShards(4)
	f.mustApply(newCommand(4))
	f.expectError(newCommand(8), model.CodeConflict)
}

func TestPendingShardsAffectNeitherPinsNorCoverageNorLosses(t *testing.T) {
	f := newFixture(t)
	snapshot := f.pin(time.Hour)
	f.addShards(4)
	if effects := f.state.PreviewRecovery(&RecoverCommand{Shards: []ShardRecovery{{Shard: 3}}}); len(effects.Losses) > 0 {
		t.Errorf("the recovery of a pending shard has losses=%v, expected none", effects.Losses)
	}
	f.seal(time.Second, ShardReport{Shard: 2, AppliedIndex: 5})
	if plan, err := f.state.BuildPlan(snapshot.Epoch, Selector{Tenant: testTenant, Times: model.AllTime}); err != nil ||
		len(plan.LogRanges) > 0 {
		t.Errorf("an earlier epoch has plan=%+v error=%v, expected an empty plan", plan, err)
	}
	if epoch := f.state.GetNewestEpoch(); epoch.ReportedAt[3] != epoch.SealedAt {
		t.Errorf("a pending shard has reported_at=%d, expected %d", epoch.ReportedAt[3], epoch.SealedAt)
	}
}
