package catalog

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/model"
)

func (s *simulation) requestRestorePoint(*rapid.T) {
	s.mustApply(Command{RestorePoint: &RestorePointCommand{Begins: true}})
}

func (s *simulation) sealAndCheckRestorePoint(t *rapid.T) {
	previous := s.state.GetRestorePoint()
	s.sealWithStaleReports(t)
	if point := s.state.GetRestorePoint(); point != previous && point.Epoch != s.state.GetVisibleEpoch(testTenant).Number {
		t.Fatalf("the restore point has epoch=%d, which is held for a spread tenant", point.Epoch)
	}
}

// flushAtRestorePoint ends a flush at the cut only after the catalog has refused it.
func (s *simulation) flushAtRestorePoint(t *rapid.T) {
	shard := s.drawShard()
	log := model.LogRange{Shard: shard, After: s.state.GetShard(shard).FlushedIndex, Through: s.appliedIndex[shard]}
	if log.After == log.Through {
		t.Skip("the shard is flushed")
	}
	if s.apply(Command{Flush: &FlushCommand{Log: log, Part: new(s.writePart(listRows(log), model.Hot))}}).Error != nil {
		log.Through = s.state.GetRestorePoint().GetCut(shard)
		s.mustApply(Command{Flush: &FlushCommand{Log: log, Part: new(s.writePart(listRows(log), model.Hot))}})
	}
}

func (s *simulation) checkBackupListing(t *rapid.T) {
	listing := s.state.ListBackup()
	actual, expected := map[model.LogPosition]int{}, map[model.LogPosition]int{}
	for _, part := range listing.Parts {
		if listing.IsComplete() && !part.HasObject() {
			t.Fatalf("a complete listing has part=%+v without an object", part)
		}
		for _, row := range s.readPart(part) {
			actual[row.LogPosition]++
		}
	}
	for _, shard := range s.state.ListShards() {
		log := model.LogRange{Shard: shard.ID, Through: listing.Point.GetCut(shard.ID)}
		if !listing.IsComplete() {
			log.Through = min(log.Through, shard.FlushedIndex)
		}
		for _, row := range listRows(log) {
			expected[row.LogPosition] = 1
		}
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("the listing of point=%+v has rows=%v, expected %v", listing.Point, actual, expected)
	}
	s.checkInvariants(t)
}

func TestBackupListsExactlyTheRowsOfItsRestorePoint(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &simulation{
			fixture: newFixture(t), t: t, rowsByCopy: map[model.CopyID][]storedRow{},
			deadlines: map[string]time.Duration{},
		}
		for range 4 {
			t.Repeat(map[string]func(*rapid.T){
				"": s.checkBackupListing, "append": s.appendEntries, "seal": s.sealAndCheckRestorePoint,
				"flush": s.flushAtRestorePoint, "rewrite": s.rewrite, "relocate": s.relocate, "pin": s.createSnapshot,
				"restart": s.restart, "request": s.requestRestorePoint,
			})
		}
	})
}

func TestImportedFlushIsVisibleAndRetainedLikeARewrittenPart(t *testing.T) {
	f, flush := newFixture(t), buildBackupParts(1)[0]
	ownFlush := f.flushPart()
	f.seal(time.Second)
	earlier := f.state.GetNewestEpoch()
	flush.Kind, flush.Log = Flushed, model.LogRange{Shard: testShardCount + 1, After: 5, Through: 9}
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: []Part{flush}}})
	f.seal(time.Second)
	imported := f.state.GetNewestEpoch()
	f.mustApply(f.buildMerge(f.state.GetPart(flush.ID)))
	for range collectionPeriod {
		f.seal(time.Second)
	}
	for epoch, expected := range map[*Epoch][]model.PartID{earlier: {ownFlush.ID}, imported: {flush.ID, ownFlush.ID}} {
		plan, err := f.state.BuildPlan(epoch, Selector{Tenant: testTenant, Times: model.AllTime})
		if err != nil || !slices.EqualFunc(plan.Parts, expected, func(part PlannedPart, id model.PartID) bool {
			return part.ID == id && !part.IsPartial
		}) {
			t.Errorf("epoch=%d has parts=%+v and error=%v, expected all rows of %v", epoch.Number, plan.Parts, err, expected)
		}
	}
}

func TestShardReadsTheImportedIndexesOfItsHashRange(t *testing.T) {
	for sourceShardCount, expected := range map[int][][]model.ShardID{
		1: {{0}, {0}, {0}}, 2: {{0}, {0, 1}, {1}}, 3: {{0}, {1}, {2}}, 6: {{0, 1}, {2, 3}, {4, 5}},
	} {
		f, parts := newFixtureWithShards(t, 3), buildBackupParts(sourceShardCount)
		for index := range parts {
			parts[index].Kind, parts[index].ShardCount = BatchIndex, sourceShardCount
			parts[index].Log = model.LogRange{Shard: model.ShardID(index), Through: 100}
		}
		metadata := &BackupMetadata{Sharding: Sharding{ShardCount: sourceShardCount}}
		f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: parts, Metadata: metadata}})
		if err := f.state.Restore(f.state.CreateCheckpoint().Encode()); err != nil || f.state.HasUnindexedRows() {
			t.Fatalf("error=%v, has_unindexed_rows=%t", err, f.state.HasUnindexedRows())
		}
		for shard := range model.ShardID(3) {
			files := f.state.ListBatchIndexes(shard, model.AllTime)
			if !slices.EqualFunc(files, expected[shard], func(file *Part, id model.ShardID) bool { return file.Log.Shard == id }) {
				t.Errorf("source_shard_count=%d: shard=%d has files=%+v, expected those of %v",
					sourceShardCount, shard, files, expected[shard])
			}
		}
	}
}

func TestRestoreStatesTheTimeSinceItsPointAsALoss(t *testing.T) {
	f := newFixture(t)
	earlier, latest := model.TimeRange{Start: 1, End: 2}, model.TimeRange{Start: testStartTime - 100, End: testStartTime}
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Metadata: &BackupMetadata{
		Sharding: Sharding{testShardCount, latest.Start}, Losses: []Loss{{Times: earlier, FirstEpoch: 1000}},
	}}})
	f.seal(time.Second)
	expected := []model.TimeRange{earlier, latest}
	if actual := f.state.ListLosses(f.state.GetNewestEpoch(), testTenant); !slices.Equal(actual, expected) {
		t.Errorf("losses=%v, expected %v", actual, expected)
	}
}
