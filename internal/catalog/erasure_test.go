package catalog

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/redact"
)

const testErasureID = 7

func (f *fixture) beginErasure() {
	f.mustApply(Command{Erasure: &ErasureCommand{Begin: &Erasure{
		ID: testErasureID, Selector: Selector{Tenant: testTenant, Times: model.AllTime}, SealedRules: []byte("sealed"),
	}}})
}

func (f *fixture) getErasure() *Erasure {
	erasure, err := f.state.GetErasure(testErasureID)
	if err != nil {
		f.reporter.Fatalf("GetErasure: %v", err)
	}
	return &erasure
}

func (f *fixture) updateErasure(command ErasureCommand) {
	command.ID, command.Step = testErasureID, f.getErasure().Step
	f.mustApply(Command{Erasure: &command})
}

func (f *fixture) addMergedPart() *Part {
	f.mustApply(f.buildMerge(f.flushPart()))
	f.seal(time.Second)
	parts := f.state.ListParts((*Part).IsLive)
	return parts[len(parts)-1]
}

func (f *fixture) maskPart(part *Part) {
	f.updateErasure(ErasureCommand{Mask: &MaskCommand{Input: part.ID, Output: f.reservePart(1, model.Hot), MaskedRows: 1}})
}

func (s *simulation) maskRandomPart(t *rapid.T) {
	input := s.drawPart()
	if input.Kind != Rewritten || !input.IsLive() {
		t.Skip("the part cannot be masked")
	}
	rows := slices.Clone(s.readPart(input))
	for index := range rows {
		rows[index].commitEpoch, rows[index].isMasked = 0, true
	}
	point := s.state.GetRestorePoint()
	s.updateErasure(ErasureCommand{Mask: &MaskCommand{Input: input.ID, Output: s.writePart(rows, model.Hot)}})
	if s.state.GetRestorePoint() != point {
		t.Fatal("the command has canceled the restore point")
	}
}

func (s *simulation) countMaskedRows(epoch *Epoch) (count int) {
	plan, _ := s.state.BuildPlan(epoch, Selector{Tenant: testTenant, Times: model.AllTime})
	for _, part := range plan.Parts {
		for _, row := range s.readPart(part.Part) {
			if row.isMasked && (!part.IsPartial || row.commitEpoch <= epoch.Number) {
				count++
			}
		}
	}
	return count
}

func TestMaskingChangesNoEpochAndNoRestorePoint(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &simulation{
			fixture: newFixture(t), t: t, rowsByCopy: map[model.CopyID][]storedRow{},
			deadlines: map[string]time.Duration{},
		}
		s.beginErasure()
		maskedCounts := map[model.EpochNumber]int{}
		check := func(t *rapid.T) {
			s.checkBackupListing(t)
			for _, epoch := range s.state.epochs {
				if s.state.getTenantEpoch(testTenant, epoch.Number) == nil {
					continue
				}
				count := s.countMaskedRows(epoch)
				if expected, exists := maskedCounts[epoch.Number]; exists && count != expected {
					t.Fatalf("epoch=%d has masked_row_count=%d, and had %d", epoch.Number, count, expected)
				}
				maskedCounts[epoch.Number] = count
			}
		}
		for range 6 {
			t.Repeat(map[string]func(*rapid.T){
				"": check, "append": s.appendEntries, "seal": s.sealAndCheckRestorePoint, "flush": s.flushAtRestorePoint,
				"rewrite": s.rewrite, "mask": s.maskRandomPart, "pin": s.createSnapshot, "delete": s.deleteGarbage,
				"release": s.releaseSnapshot, "restart": s.restart, "request": s.requestRestorePoint,
			})
		}
	})
}

func TestErasureRecordsThatTheValuesOfAllPartsExceedTheLimit(t *testing.T) {
	for version, limit := range map[model.ClusterVersion]int{model.Version050: 256,
		model.Version060: redact.MaxQuotedValueCount} {
		var values []SealedValue
		for index := range limit + 1 {
			values = append(values, SealedValue{ID: [8]byte{byte(index), byte(index >> 8)}})
		}
		var erasure Erasure
		for _, valueCount := range []int{limit / 2, limit, limit, limit + 1} {
			erasure.addSealedValues(&MaskCommand{SealedValues: values[:valueCount]}, version)
			if expected := valueCount > limit; erasure.HasOmittedValues != expected ||
				len(erasure.SealedValues) != min(valueCount, limit) {
				t.Fatalf("version=%d has HasOmittedValues=%t and %d values after value_count=%d, expected %t",
					version, erasure.HasOmittedValues, len(erasure.SealedValues), valueCount, expected)
			}
		}
	}
}

func TestMatchesOfAnErasureDoNotDisplaceItsValues(t *testing.T) {
	var values []SealedValue
	for index := range redact.MaxQuotedValueCount + 1 {
		values = append(values, SealedValue{Kind: redact.KindMatch, ID: [8]byte{1, byte(index), byte(index >> 8)}})
	}
	var erasure Erasure
	erasure.addSealedValues(&MaskCommand{SealedValues: append(values, SealedValue{})}, model.Version060)
	if !erasure.HasOmittedMatches || erasure.HasOmittedValues || len(erasure.SealedValues) != len(values) {
		t.Errorf("counts=%+v and value_count=%d, expected only an omitted match", erasure.ErasureCounts, len(erasure.SealedValues))
	}
}

func TestScanFollowsRowsThroughMergesAndSkipsLaterOnes(t *testing.T) {
	f := newFixture(t)
	flush := f.flushPart()
	f.beginErasure()
	f.updateErasure(ErasureCommand{Fence: &ErasureFence{}})
	f.updateErasure(ErasureCommand{Progress: &ErasureProgress{NextPart: f.state.NextPartID}})
	if !f.state.IsAwaitedByErasure(flush) {
		t.Fatal("the scan has passed a flushed part")
	}
	f.seal(time.Second)
	f.mustApply(f.buildMerge(flush))
	f.seal(time.Second)
	later := f.addMergedPart()
	pending := f.state.ListParts(f.getErasure().IsPending)
	if len(pending) != 1 || pending[0].Kind != Rewritten || pending[0] == later {
		t.Errorf("pending=%+v, expected only the output of the first merge", pending)
	}
}

func TestScanThatLackedANodeIsRepeatedForTheLaterParts(t *testing.T) {
	f := newFixture(t)
	f.addMergedPart()
	f.beginErasure()
	f.updateErasure(ErasureCommand{Fence: &ErasureFence{LacksNodes: true}})
	staleStep := f.getErasure().Step
	f.seal(time.Second)
	later := f.addMergedPart()
	f.updateErasure(ErasureCommand{EndsStep: true})
	f.expectError(Command{Erasure: &ErasureCommand{ID: testErasureID, Step: staleStep, EndsStep: true}}, model.CodeConflict)
	f.updateErasure(ErasureCommand{Fence: &ErasureFence{}})
	if pending := f.state.ListParts(f.getErasure().IsPending); len(pending) != 1 || pending[0] != later {
		t.Errorf("pending=%+v, expected part=%d", pending, later.ID)
	}
	if f.updateErasure(ErasureCommand{EndsStep: true}); f.getErasure().Phase != AwaitingSnapshots {
		t.Errorf("phase=%d, expected %d", f.getErasure().Phase, AwaitingSnapshots)
	}
}

func TestErasureWaitsForOlderPinsOrRevokesThem(t *testing.T) {
	f := newFixture(t)
	part := f.addMergedPart()
	older := f.pin(time.Hour)
	f.mustApply(Command{ExtendPin: &ExtendPinCommand{
		Tenant: testTenant, Pin: f.parseID(older.ID).CatalogIndex, Lease: model.Day, MaxCount: 1, Holder: "incident",
	}})
	f.beginErasure()
	f.maskPart(part)
	f.updateErasure(ErasureCommand{EndsStep: true})
	f.seal(time.Second)
	newer := f.pin(time.Hour)
	for range collectionPeriod {
		f.seal(RecentEpochLifetime)
	}
	expected := OlderReads{Exist: true, PinCount: 1, ExtendedCount: 1, ExpiresAt: int64(model.Day)}
	if reads := f.state.DescribeOlderReads(testTenant, f.getErasure().BarrierEpoch); reads != expected || f.state.GetPart(part.ID) == nil {
		t.Fatalf("reads=%+v, expected %+v and the unmasked part", reads, expected)
	}
	f.updateErasure(ErasureCommand{RevokesSnapshots: true})
	for range collectionPeriod {
		f.seal(time.Second)
	}
	if _, err := f.state.GetSnapshot(testTenant, f.parseID(older.ID)); !model.HasCode(err, model.CodeGone) {
		t.Errorf("the older snapshot has error=%v, expected code=%s", err, model.CodeGone)
	}
	if _, err := f.state.GetSnapshot(testTenant, f.parseID(newer.ID)); err != nil || f.state.ComputeStatistics().PinCount != 1 {
		t.Errorf("the newer snapshot has error=%v, expected it as the only pin", err)
	}
	if f.state.DescribeOlderReads(testTenant, f.getErasure().BarrierEpoch).Exist || f.state.GetPart(part.ID) != nil {
		t.Error("the unmasked part is still readable")
	}
	f.updateErasure(ErasureCommand{Cancels: true})
	if f.updateErasure(ErasureCommand{Cancels: true}); f.getErasure().SealedRules != nil {
		t.Error("an erasure that has ended keeps its rules")
	}
}

func TestUnarchivedPartsKeepTheirObjects(t *testing.T) {
	f, listed := newFixture(t), buildBackupParts(2)
	manifest := listed[0]
	manifest.Kind, manifest.Locations = Manifest, []Location{{Copy: 99, Tier: model.Cold}}
	manifest.Segments = slices.Concat(listed[0].Segments, listed[1].Segments)
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2, Parts: []Part{manifest}}})
	f.seal(time.Second)
	epoch := f.state.GetNewestEpoch()
	f.beginErasure()
	f.updateErasure(ErasureCommand{Unarchive: &ArchiveCommand{Inputs: listed, Manifest: manifest}})
	plan, err := f.state.BuildPlan(epoch, Selector{Tenant: testTenant, Times: model.AllTime})
	if garbage := f.state.ListGarbage(); err != nil || len(plan.Parts) != 2 || len(plan.Manifests) != 0 ||
		len(garbage) != 1 || garbage[0].Copy != 99 || garbage[0].Manifest != nil {
		t.Errorf("plan=%+v, garbage=%+v and error=%v, expected both parts, and only the file as garbage", plan, garbage, err)
	}
}

func TestFlushWithoutACopyIsReportedInsteadOfAwaited(t *testing.T) {
	f := newFixture(t)
	flush := f.flushPart()
	f.beginErasure()
	f.updateErasure(ErasureCommand{Fence: &ErasureFence{}})
	for _, location := range flush.Locations {
		f.mustApply(Command{Seal: &SealCommand{Nodes: []NodeStatus{{ID: location.Node}}}})
		f.mustApply(Command{DeclareLost: &DeclareLostCommand{Node: location.Node}})
	}
	pending := f.state.ListParts(f.getErasure().IsPending)
	if f.updateErasure(ErasureCommand{EndsStep: true}); len(pending) > 0 || f.getErasure().LostParts != 1 {
		t.Errorf("pending=%+v and erasure=%+v, expected no pending part and a lost one", pending, f.getErasure())
	}
}

func TestAbsentFlushIsReportedInsteadOfAwaited(t *testing.T) {
	for _, returnsLate := range []bool{false, true} {
		f := newFixture(t)
		f.mustApply(Command{Flush: &FlushCommand{Log: model.LogRange{Through: 1}, Part: new(f.reservePart(1, model.Cold))}})
		ids := []model.PartID{f.state.FindCoveragePart(0, 0).ID}
		f.beginErasure()
		f.updateErasure(ErasureCommand{Fence: &ErasureFence{}})
		if pending := f.state.ListParts(f.getErasure().IsPending); len(pending) != 1 {
			t.Fatalf("pending=%+v, expected the intact flush", pending)
		}
		f.mustApply(Command{Absence: &AbsenceCommand{Lost: ids}})
		pending := f.state.ListParts(f.getErasure().IsPending)
		if returnsLate {
			f.mustApply(Command{Absence: &AbsenceCommand{Returned: ids}})
		}
		if f.updateErasure(ErasureCommand{EndsStep: true}); len(pending) > 0 || f.getErasure().LostParts != 1 {
			t.Errorf("pending=%+v and erasure=%+v, expected no pending part and a lost one", pending, f.getErasure())
		}
	}
}

func TestDeletionKeepsItsTimesForTheNextCoordinator(t *testing.T) {
	f := newFixture(t)
	f.beginErasure()
	for f.getErasure().Phase != DeletingCopies {
		f.updateErasure(ErasureCommand{EndsStep: true})
	}
	for range 2 {
		f.seal(time.Second)
		f.updateErasure(ErasureCommand{EndsStep: true})
	}
	if erasure := f.getErasure(); erasure.PartsDeletedAt != time.Second || erasure.WritesEndedAt != 2*time.Second || !erasure.IsRunning() {
		t.Fatalf("erasure=%+v, expected one that runs, with the lease times of both steps", erasure)
	}
	if erasures := f.state.listInterruptedErasures(); len(erasures) != 1 {
		t.Errorf("a backup has erasures=%+v, expected the one whose replaced objects remain", erasures)
	}
	if f.updateErasure(ErasureCommand{EndsStep: true}); f.getErasure().Phase != ErasureComplete {
		t.Errorf("phase=%d, expected %d", f.getErasure().Phase, ErasureComplete)
	}
}

func TestErasureKnowsThatACanceledOneHasDroppedTheValuesOfItsAttribute(t *testing.T) {
	for _, testCase := range []struct {
		hasValues, isComplete bool
		attributeHash         uint64
		expected              bool
	}{{true, false, 1, true}, {true, false, 2, false}, {false, false, 1, false}, {true, true, 1, false}} {
		f := newFixture(t)
		part, selector := f.addMergedPart(), Selector{Tenant: testTenant, Times: model.AllTime}
		f.mustApply(Command{Erasure: &ErasureCommand{Begin: &Erasure{ID: testErasureID, Selector: selector,
			AttributeHashes: []uint64{1}}}})
		if testCase.hasValues {
			f.updateErasure(ErasureCommand{Mask: &MaskCommand{Input: part.ID, Output: f.reservePart(1, model.Hot),
				SealedValues: []SealedValue{{}}}})
		}
		for f.getErasure().IsRunning() {
			f.updateErasure(ErasureCommand{EndsStep: testCase.isComplete, Cancels: !testCase.isComplete})
		}
		next := Erasure{ID: testErasureID + 1, Selector: selector, AttributeHashes: []uint64{testCase.attributeHash}}
		f.mustApply(Command{Erasure: &ErasureCommand{Begin: &next}})
		if next, _ = f.state.GetErasure(next.ID); next.LacksEarlierValues != testCase.expected {
			t.Errorf("case=%+v has LacksEarlierValues=%t", testCase, next.LacksEarlierValues)
		}
	}
}

func TestDerivedRowsAreScannedAgainForTheValuesThatOnlyTheyHave(t *testing.T) {
	f := newFixture(t)
	f.beginErasure()
	f.updateErasure(ErasureCommand{EndsStep: true})
	f.updateErasure(ErasureCommand{EndsStep: true})
	for _, expectedPhase := range []ErasurePhase{ErasingDerived, DeletingCopies} {
		command := MaskCommand{Input: f.addMergedPart().ID, Output: f.reservePart(1, model.Hot),
			SealedValues: []SealedValue{{}}}
		f.updateErasure(ErasureCommand{Mask: &command})
		if f.updateErasure(ErasureCommand{EndsStep: true}); f.getErasure().Phase != expectedPhase {
			t.Fatalf("erasure=%+v, expected phase=%d", f.getErasure(), expectedPhase)
		}
	}
}
