package catalog

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/model"
)

// simulation applies random commands and compares the catalog with a model in which each log entry is one row.
type simulation struct {
	*fixture
	t            *rapid.T
	appliedIndex [testShardCount]uint64
	rowsByCopy   map[model.CopyID][]storedRow // The simulated disks.
	snapshots    []Snapshot
	deadlines    map[string]time.Duration // The earliest permitted expiry, on the simulated monotonic clock.
	heldPlans    []heldPlan
}

type storedRow struct {
	model.LogPosition
	commitEpoch model.EpochNumber
	isMasked    bool
}

func (s *simulation) writePart(rows []storedRow, tier model.Tier) Part {
	part := s.reservePart(len(rows), tier)
	for _, location := range part.Locations {
		s.rowsByCopy[location.Copy] = rows
	}
	return part
}

func (s *simulation) readPart(part *Part) []storedRow {
	for _, location := range part.Locations {
		if _, exists := s.rowsByCopy[location.Copy]; !exists {
			s.t.Fatalf("copy=%d of part=%d was deleted", location.Copy, part.ID)
		}
	}
	return s.rowsByCopy[part.Locations[0].Copy]
}

func listRows(log model.LogRange) (rows []storedRow) {
	for index := log.After + 1; index <= log.Through; index++ {
		rows = append(rows, storedRow{LogPosition: model.LogPosition{Shard: log.Shard, Index: index}})
	}
	return rows
}

func (s *simulation) drawShard() model.ShardID {
	return model.ShardID(rapid.IntRange(0, testShardCount-1).Draw(s.t, "shard"))
}

func (s *simulation) drawPart() *Part {
	parts := s.state.ListParts(func(*Part) bool { return true })
	if len(parts) == 0 {
		s.t.Skip("no part exists")
	}
	return parts[rapid.IntRange(0, len(parts)-1).Draw(s.t, "part")]
}

func (s *simulation) appendEntries(t *rapid.T) {
	s.appliedIndex[s.drawShard()] += rapid.Uint64Range(1, 4).Draw(t, "entry_count")
}

func (s *simulation) sealWithStaleReports(t *rapid.T) {
	var reports []ShardReport
	for shard, index := range s.appliedIndex {
		if rapid.Bool().Draw(t, "is_reported") {
			reports = append(reports, ShardReport{
				Shard: model.ShardID(shard), AppliedIndex: index - min(index, rapid.Uint64Range(0, 3).Draw(t, "lag")),
			})
		}
	}
	elapsedTime := rapid.SampledFrom([]time.Duration{time.Second, time.Minute, 3 * time.Minute}).Draw(t, "elapsed")
	command := SealCommand{
		WallTime: s.getTrueTime() + int64(elapsedTime), Elapsed: elapsedTime, Shards: reports,
		LacksReports: rapid.Bool().Draw(t, "lacks_reports"), ReportedIndex: s.state.GetIndex() + 1,
	}
	if rapid.Bool().Draw(t, "has_spread_batch") {
		command.SpreadTenants = []string{testTenant}
	}
	isHeld := command.LacksReports && (command.SpreadTenants != nil || s.state.HasSpreadSender(testTenant))
	expected := s.state.GetVisibleEpoch(testTenant)
	s.mustApply(Command{Seal: &command})
	if !isHeld || expected == nil {
		expected = s.state.GetNewestEpoch()
	}
	snapshot, err := s.state.GetNewestSnapshot(testTenant, 0)
	if err != nil || snapshot.Epoch != expected || s.state.GetVisibleEpoch("other") != s.state.GetNewestEpoch() {
		t.Fatalf("a new snapshot has epoch=%+v and error=%v, expected epoch=%d", snapshot.Epoch, err, expected.Number)
	}
	s.checkEpoch(expected)
}

func (s *simulation) flush(t *rapid.T) {
	shard := s.drawShard()
	flushedIndex := s.state.GetShard(shard).FlushedIndex
	log := model.LogRange{
		Shard: shard, After: flushedIndex - min(flushedIndex, rapid.Uint64Range(0, 1).Draw(t, "staleness")),
		Through: s.appliedIndex[shard],
	}
	result := s.apply(Command{Flush: &FlushCommand{Log: log, Part: new(s.writePart(listRows(log), model.Hot))}})
	if isExpected := log.After == flushedIndex && log.Through > log.After; (result.Error == nil) != isExpected {
		t.Fatalf("flush of %+v at flushed_index=%d returned error=%v", log, flushedIndex, result.Error)
	}
}

func (s *simulation) rewrite(t *rapid.T) {
	first, second := s.drawPart(), s.drawPart()
	var plan MergePlan
	if rapid.IntRange(0, 4).Draw(t, "merge_weight") > 0 {
		plan = s.state.PlanMerge([]*Part{first, second})
	}
	if plan.Horizon != 0 && (!s.state.IsMergeable(first) || !s.state.IsMergeable(second)) {
		t.Skip("an input lacks commit epochs")
	}
	var rows []storedRow
	for _, input := range []*Part{first, second} {
		for _, row := range s.readPart(input) {
			if plan.Horizon == 0 || !input.KeepsCommitEpochs(plan.Horizon) {
				row.commitEpoch = 0
			} else if input.Kind == Flushed {
				row.commitEpoch = plan.CommitEpochs[input.ID].FindEpoch(row.Index)
			}
			rows = append(rows, row)
		}
	}
	command := RewriteCommand{Inputs: []model.PartID{first.ID, second.ID}, Horizon: plan.Horizon}
	for _, flush := range plan.Histories {
		history := s.writePart(nil, model.Hot)
		history.Log, history.Segments = flush.Log, nil
		command.Histories = append(command.Histories, history)
	}
	for range rapid.IntRange(0, 2).Draw(t, "pins_during_merge") {
		s.createSnapshot(t)
		s.seal(time.Second)
	}
	split := rapid.IntRange(0, len(rows)).Draw(t, "split")
	command.Outputs = []Part{s.writePart(rows[:split], model.Hot), s.writePart(rows[split:], model.Cold)}
	result := s.apply(Command{Rewrite: &command})
	if isExpected := first != second && first.IsLive() && second.IsLive(); (result.Error == nil) != isExpected {
		t.Fatalf("rewrite of %+v and %+v returned error=%v", first, second, result.Error)
	}
}

func (s *simulation) relocate(*rapid.T) {
	part := s.drawPart()
	command := RelocateCommand{Part: part.ID, Add: s.writePart(s.readPart(part), model.Cold).Locations}
	for _, location := range part.Locations {
		command.Remove = append(command.Remove, location.Copy)
	}
	s.mustApply(Command{Relocate: &command})
}

func (s *simulation) deleteGarbage(*rapid.T) {
	var command ConfirmDeletedCommand
	for _, garbage := range s.state.ListGarbage() {
		delete(s.rowsByCopy, garbage.Copy)
		command.Copies = append(command.Copies, garbage.Copy)
	}
	s.mustApply(Command{ConfirmDeleted: &command})
}

func (s *simulation) createSnapshot(*rapid.T) {
	snapshot := s.pin(10 * time.Minute)
	s.snapshots, s.deadlines[snapshot.ID] = append(s.snapshots, snapshot), s.state.GetLeaseTime()+10*time.Minute
}

func (s *simulation) releaseSnapshot(t *rapid.T) {
	if len(s.snapshots) == 0 {
		t.Skip("no snapshot exists")
	}
	s.apply(Command{Release: &ReleaseCommand{Pin: s.parseID(s.snapshots[0].ID).CatalogIndex}})
	s.snapshots = s.snapshots[1:]
}

func (s *simulation) restart(t *rapid.T) {
	data := s.state.CreateCheckpoint().Encode()
	s.state = NewState()
	if err := s.state.Restore(data); err != nil || !bytes.Equal(s.state.CreateCheckpoint().Encode(), data) {
		t.Fatalf("the restored state differs from its checkpoint, error=%v", err)
	}
}

func (s *simulation) checkEpoch(epoch *Epoch) {
	plan, err := s.state.BuildPlan(epoch, Selector{Tenant: testTenant, Times: model.AllTime})
	if err != nil {
		s.t.Fatalf("BuildPlan(epoch=%d): %v", epoch.Number, err)
	}
	s.checkPlan(epoch, plan)
	for _, shard := range s.state.ListShards() {
		if cut := epoch.Cuts[shard.ID]; cut < shard.FlushedIndex && s.state.FindHistoryPart(shard.ID, cut) == nil {
			s.t.Fatalf("epoch=%d has no coverage section for shard=%d at cut=%d", epoch.Number, shard.ID, cut)
		}
	}
}

// heldPlan is a read in flight.
type heldPlan struct {
	Plan
	epoch    *Epoch
	deadline time.Duration
}

func (s *simulation) startRead(t *rapid.T) {
	epoch := rapid.SampledFrom(s.state.epochs).Draw(t, "epoch")
	if !s.state.isPinned(testTenant, epoch.Number) {
		t.Skip("the epoch has no pin")
	}
	plan, _ := s.state.BuildPlan(epoch, Selector{Tenant: testTenant, Times: model.AllTime})
	s.heldPlans = append(s.heldPlans, heldPlan{plan, epoch, s.state.GetLeaseTime() + MinPlanLifetime})
}

func (s *simulation) renewHolds(*rapid.T) {
	for index := range s.heldPlans {
		s.mustApply(Command{Hold: &s.heldPlans[index].Layout})
		s.heldPlans[index].deadline = s.state.GetLeaseTime() + RecentEpochLifetime
	}
}

func (s *simulation) checkPlan(epoch *Epoch, plan Plan) {
	actual, expected := map[model.LogPosition]int{}, map[model.LogPosition]int{}
	for _, part := range plan.Parts {
		for _, row := range s.readPart(cmp.Or(s.state.GetPart(part.ID), part.Part)) {
			isLater := row.commitEpoch > epoch.Number || (part.Kind == Flushed && row.Index > epoch.Cuts[row.Shard])
			if !part.IsPartial || !isLater {
				actual[row.LogPosition]++
			}
		}
	}
	for _, log := range plan.LogRanges {
		for _, row := range listRows(log) {
			if row.Index <= s.state.GetShard(log.Shard).FlushedIndex &&
				s.state.FindCoveragePart(log.Shard, row.Index-1) == nil {
				s.t.Fatalf("epoch=%d has lost the flush of row=%v", epoch.Number, row)
			}
			actual[row.LogPosition]++
		}
	}
	for _, shard := range s.state.ListShards() {
		cut := epoch.Cuts[shard.ID]
		for _, row := range listRows(model.LogRange{Shard: shard.ID, Through: cut}) {
			expected[row.LogPosition] = 1
		}
	}
	if !maps.Equal(actual, expected) {
		s.t.Fatalf("epoch=%d reads rows=%v, expected %v", epoch.Number, actual, expected)
	}
}

func (s *simulation) checkInvariants(t *rapid.T) {
	for _, snapshot := range s.snapshots {
		if _, err := s.state.GetSnapshot(testTenant, s.parseID(snapshot.ID)); err == nil {
			s.checkEpoch(snapshot.Epoch)
		} else if s.state.GetLeaseTime() < s.deadlines[snapshot.ID] {
			t.Fatalf("snapshot=%s ended before its lease: %v", snapshot.ID, err)
		}
	}
	for _, epoch := range s.state.epochs {
		if s.state.isRecent(epoch) {
			s.checkEpoch(epoch)
		}
	}
	s.heldPlans = slices.DeleteFunc(s.heldPlans, func(planHold heldPlan) bool {
		return s.state.GetLeaseTime() > planHold.deadline || !s.state.isPinned(testTenant, planHold.epoch.Number)
	})
	for _, planHold := range s.heldPlans {
		s.checkPlan(planHold.epoch, planHold.Plan)
	}
}

func TestEveryReadableEpochReadsEachRowOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &simulation{
			fixture: newFixture(t), t: t, rowsByCopy: map[model.CopyID][]storedRow{},
			deadlines: map[string]time.Duration{},
		}
		for range 4 {
			t.Repeat(map[string]func(*rapid.T){
				"": s.checkInvariants, "append": s.appendEntries, "seal": s.sealWithStaleReports,
				"flush": s.flush, "rewrite": s.rewrite,
				"relocate": s.relocate, "delete": s.deleteGarbage, "pin": s.createSnapshot,
				"release": s.releaseSnapshot, "restart": s.restart,
				"read": s.startRead, "hold": s.renewHolds,
			})
		}
		for range 2 * collectionPeriod {
			s.mustApply(Command{Seal: &SealCommand{
				WallTime: s.getTrueTime() + int64(time.Hour), Elapsed: time.Hour, ReportedIndex: s.state.GetIndex(),
			}})
		}
		s.deleteGarbage(t)
		for _, part := range s.state.ListParts((*Part).IsLive) {
			for _, location := range part.Locations {
				delete(s.rowsByCopy, location.Copy)
			}
		}
		if len(s.rowsByCopy) > 0 {
			t.Fatalf("copies=%v remain on disk after every lease has expired", s.rowsByCopy)
		}
	})
}
