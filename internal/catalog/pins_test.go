package catalog

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

// expireRecentEpochs leaves only what pins and holds retain.
func (f *fixture) expireRecentEpochs() {
	for range collectionPeriod + 1 {
		f.seal(RecentEpochLifetime + time.Second)
	}
}

func (f *fixture) buildMerge(inputs ...*Part) Command {
	plan := f.state.PlanMerge(inputs)
	command := RewriteCommand{Horizon: plan.Horizon}
	var rowCount int64
	for _, input := range inputs {
		command.Inputs, rowCount = append(command.Inputs, input.ID), rowCount+countRows(*input)
	}
	command.Outputs = []Part{f.reservePart(int(rowCount), model.Hot)}
	for _, flush := range plan.Histories {
		history := Part{Log: flush.Log, SizeBytes: 1, Locations: f.reservePart(0, model.Hot).Locations}
		command.Histories = append(command.Histories, history)
	}
	return Command{Rewrite: &command}
}

func TestPinsOfOneBatchAreReleasedIndependently(t *testing.T) {
	f := newFixture(t)
	command := Command{Pin: &PinCommand{Tenant: testTenant, Lease: time.Hour, MaxPins: 100, Count: MaxPinBatchSize}}
	first := f.mustApply(command)
	f.seal(time.Second)
	if second := f.mustApply(command); first.PinCount != MaxPinBatchSize || second.PinCount != 100-MaxPinBatchSize {
		t.Fatalf("pin counts are %d and %d, expected a full batch and the rest of the quota",
			first.PinCount, second.PinCount)
	}
	f.expectError(command, model.CodeRateLimited)
	var expected, actual []Snapshot
	for index, snapshot := range f.state.ListSnapshots(testTenant, SnapshotReference{}, 1000) {
		reference := f.parseID(snapshot.ID)
		if index%4 == 0 {
			release := Command{Release: &ReleaseCommand{Pin: reference.CatalogIndex, Ordinal: reference.Ordinal}}
			f.mustApply(release)
			f.expectError(release, model.CodeGone)
		}
		if resolvedSnapshot, err := f.state.GetSnapshot(testTenant, reference); err == nil {
			expected = append(expected, resolvedSnapshot)
		}
	}
	for page := f.state.ListSnapshots(testTenant, SnapshotReference{}, 8); len(page) > 0; {
		actual, page = append(actual, page...), f.state.ListSnapshots(testTenant, f.parseID(page[len(page)-1].ID), 8)
	}
	if len(expected) != 75 || !slices.Equal(actual, expected) || f.state.ComputeStatistics().PinCount != 75 {
		t.Errorf("the pages have %d snapshots, and %d resolve, expected the same 75", len(actual), len(expected))
	}
}

func TestDiskPressureRefusesNoPin(t *testing.T) {
	f := newFixture(t)
	f.mustApply(Command{Seal: &SealCommand{Nodes: []NodeStatus{{ID: 1, Up: true, Disk: DiskUsage{Pressure: true}}}}})
	f.mustApply(Command{Pin: &PinCommand{Tenant: testTenant, Lease: time.Hour, MaxPins: 1}})
}

func TestPinsRetainOnlyTheHistoriesOfMergedFlushes(t *testing.T) {
	const flushCount = 60
	f := newFixture(t)
	for range flushCount {
		f.pin(2 * time.Hour)
		flush := f.flushPart()
		f.seal(time.Minute)
		f.mustApply(f.buildMerge(flush))
	}
	f.expireRecentEpochs()
	actual := f.state.ComputeStatistics()
	if actual.SupersededBytes != flushCount || actual.PinnedOnlyBytes != flushCount {
		t.Errorf("statistics=%+v, expected %d superseded bytes, one for each history", actual, flushCount)
	}
}

func TestPinRetainsOnlyTheExpiredPartsOfItsTenant(t *testing.T) {
	for tenant, isRetained := range map[string]bool{testTenant: true, "other": false} {
		f := newFixture(t)
		f.mustApply(f.buildMerge(f.flushPart()))
		f.seal(time.Second)
		unpinnedSnapshot, _ := f.state.GetNewestSnapshot(testTenant, 0)
		f.mustApply(Command{Pin: &PinCommand{Tenant: tenant, Lease: time.Hour, MaxPins: 1}})
		id := f.state.ListParts((*Part).IsLive)[0].ID
		f.mustApply(Command{Rewrite: &RewriteCommand{Inputs: []model.PartID{id}}})
		f.expireRecentEpochs()
		plan, planErr := f.state.BuildPlan(unpinnedSnapshot.Epoch, Selector{Tenant: testTenant, Times: model.AllTime})
		_, err := f.state.GetSnapshot(testTenant, f.parseID(unpinnedSnapshot.ID))
		isGone := f.state.GetPart(id) == nil && model.HasCode(planErr, model.CodeGone) &&
			model.HasCode(err, model.CodeGone)
		if isGone == isRetained || (len(plan.Parts) == 1) != isRetained {
			t.Errorf("pin of tenant=%s: plan=%+v and errors %v, %v, expected retained=%t",
				tenant, plan, planErr, err, isRetained)
		}
	}
}

func TestMergeThatWouldChangeAPinnedEpochIsRefused(t *testing.T) {
	for name, corrupt := range map[string]func(*fixture, *RewriteCommand){
		"late horizon":    func(_ *fixture, command *RewriteCommand) { command.Horizon++ },
		"missing history": func(_ *fixture, command *RewriteCommand) { command.Histories = nil },
		"imported input": func(f *fixture, command *RewriteCommand) {
			part := Part{ID: 1, Kind: Rewritten, Visibility: Visibility{HasCommitEpochs: true},
				Segments: []model.Segment{{Tenant: testTenant}}, Locations: []Location{{Copy: 1, Tier: model.Cold}}}
			f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: []Part{part}}})
			command.Inputs = append(command.Inputs, part.ID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.pin(time.Hour)
			command := f.buildMerge(f.flushPart())
			corrupt(f, command.Rewrite)
			f.seal(time.Second)
			f.expectError(command, model.CodeConflict)
		})
	}
}

func TestUnpinnedSnapshotIDKeepsTheDelayOfAHeldEpoch(t *testing.T) {
	const expectedDelay = 40 * time.Second
	f := newFixture(t)
	seal := Command{Seal: &SealCommand{
		WallTime: testStartTime + int64(expectedDelay), Elapsed: expectedDelay,
		LacksReports: true, SpreadTenants: []string{testTenant},
	}}
	f.mustApply(seal)
	newest, err := f.state.GetNewestSnapshot(testTenant, 0)
	if err != nil || newest.Delay != expectedDelay {
		t.Fatalf("GetNewestSnapshot: delay=%s error=%v, expected delay=%s", newest.Delay, err, expectedDelay)
	}
	f.mustApply(seal)
	if resolved, err := f.state.GetSnapshot(testTenant, f.parseID(newest.ID)); err != nil || resolved != newest {
		t.Errorf("GetSnapshot: snapshot=%+v error=%v, expected %+v", resolved, err, newest)
	}
}

func TestSnapshotBeforeTheFirstSealAfterAnOutageHasItsDelay(t *testing.T) {
	for sealAge, expectedDelay := range map[time.Duration]time.Duration{
		-time.Minute: 0, time.Second + model.MaxClockOffset: 0, 13 * time.Second: 13 * time.Second,
	} {
		f := newFixture(t)
		requestTime := f.state.GetNewestEpoch().SealedAt + int64(sealAge)
		result := f.mustApply(Command{Pin: &PinCommand{Tenant: testTenant, WallTime: requestTime, Lease: time.Hour, MaxPins: 1}})
		pinned, pinError := f.state.GetSnapshot(testTenant, SnapshotReference{CatalogIndex: result.Index})
		unpinned, err := f.state.GetNewestSnapshot(testTenant, requestTime)
		if err = cmp.Or(pinError, err); err != nil || pinned.Delay != expectedDelay || unpinned.Delay != expectedDelay {
			t.Errorf("seal_age=%s: pinned_delay=%s unpinned_delay=%s error=%v, expected delay=%s",
				sealAge, pinned.Delay, unpinned.Delay, err, expectedDelay)
		}
	}
}
