package catalog

import (
	"bytes"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/model"
)

func (f *fixture) buildPublication(tick int64) Command {
	id := AnalysisID{Epoch: f.state.GetNewestEpoch().Number, Checksum: uint64(tick)}
	return Command{PublishAnalysis: &PublishAnalysisCommand{Tenant: testTenant, ID: id, Tick: tick}}
}

// expectTick checks the Snapshot.Analysis of id, or of the newest epoch for "". Zero expects none.
func (f *fixture) expectTick(id string, expected int64) {
	snapshot, err := f.state.GetNewestSnapshot(testTenant, 0)
	if id != "" {
		snapshot, err = f.state.GetSnapshot(testTenant, f.parseID(id))
	}
	var tick int64
	if snapshot.Analysis != nil {
		tick = snapshot.Analysis.Tick
	}
	if err != nil || tick != expected {
		f.reporter.Fatalf("snapshot=%q has tick=%d and error=%v, expected tick=%d", id, tick, err, expected)
	}
}

func TestAnalysisTakesEffectAtTheNextEpochAndStaysWithItsPins(t *testing.T) {
	f := newFixture(t)
	f.mustApply(f.buildPublication(1))
	withoutAnalysis := f.pin(time.Hour)
	f.seal(time.Second)
	withAnalysis := f.pin(time.Hour)
	for tick := int64(2); tick <= 100; tick++ {
		f.mustApply(f.buildPublication(tick))
		f.expectTick("", tick-1)
		f.seal(10 * time.Second)
	}
	encoded := f.state.CreateCheckpoint().Encode()
	f.state = NewState()
	if err := f.state.Restore(encoded); err != nil || !bytes.Equal(encoded, f.state.CreateCheckpoint().Encode()) {
		t.Fatalf("the checkpoint has changed, or Restore returned error=%v", err)
	}
	f.expectTick(withoutAnalysis.ID, 0)
	f.expectTick(withAnalysis.ID, 1)
	f.expectTick("", 100)
	if count := len(f.state.ListAnalyses()[testTenant]); count != 14 {
		t.Errorf("analysis_count=%d, expected the pinned one and 13 of recent epochs", count)
	}
	f.seal(time.Hour)
	if obsolete := f.state.SelectObsoleteAnalyses(withAnalysis.Analysis.AnalysisID); len(obsolete) != 1 {
		t.Error("the record outlasts its pin")
	}
	f.expectTick("", 0)
	if f.state.FindAnalysis(testTenant, f.state.GetNewestEpoch().Number) == nil {
		t.Error("the last record is gone after an hour")
	}
	f.seal(analysisLifetime)
	f.seal(RecentEpochLifetime + time.Second)
	if analyses := f.state.ListAnalyses(); len(analyses) > 0 {
		t.Errorf("analyses=%v outlast analysisLifetime", analyses)
	}
}

func TestExtendedPinKeepsItsAnalysis(t *testing.T) {
	f := newFixture(t)
	f.mustApply(f.buildPublication(1))
	f.seal(time.Second)
	pinned := f.pin(2 * time.Hour)
	f.mustApply(Command{ExtendPin: &ExtendPinCommand{
		Tenant: testTenant, Pin: f.parseID(pinned.ID).CatalogIndex, Lease: 7 * model.Day, MaxCount: 1, Holder: "incident",
	}})
	for range 6 {
		f.seal(model.Day)
		f.expectTick(pinned.ID, 1)
	}
}

func TestOnlyALaterTickOfARecentEpochIsPublished(t *testing.T) {
	f := newFixture(t)
	earlierEpoch := f.buildPublication(9)
	f.seal(time.Second)
	f.mustApply(f.buildPublication(5))
	f.expectError(f.buildPublication(5), model.CodeConflict)
	f.expectError(f.buildPublication(4), model.CodeConflict)
	f.expectError(earlierEpoch, model.CodeConflict)
	ofInternalTenant := f.buildPublication(5)
	ofInternalTenant.PublishAnalysis.Tenant = RuleStateTenantPrefix + testTenant
	f.expectError(ofInternalTenant, model.CodeInvalidArgument)
	f.seal(MaxSnapshotAnalysisAge)
	f.expectTick("", 5)
	f.seal(time.Second)
	f.expectTick("", 0)
	f.mustApply(f.buildPublication(4)) // The clock of tick 5 was ahead.
	delayed := f.buildPublication(6)
	f.seal(RecentEpochLifetime + time.Second)
	f.expectError(delayed, model.CodeConflict)

	f = newFixtureAtVersion(t, testShardCount, model.Version060)
	beforeUpgrade := f.buildPublication(1)
	f.expectError(beforeUpgrade, model.CodeInvalidArgument)
}

func TestErasureEndsAnalysesAndAwaitsTheirPins(t *testing.T) {
	f := newFixture(t)
	f.mustApply(f.buildPublication(1))
	f.seal(time.Second)
	pinned, inFlight := f.pin(time.Hour), f.buildPublication(2)
	f.beginErasure()
	f.updateErasure(ErasureCommand{Fence: &ErasureFence{}})
	f.updateErasure(ErasureCommand{EndsStep: true}) // It has masked no row, but the record can quote expired ones.
	f.expectError(inFlight, model.CodeConflict)
	f.seal(time.Second)
	f.expectTick(pinned.ID, 1)
	if previous := f.state.FindAnalysis(testTenant, f.state.GetNewestEpoch().Number); previous != nil {
		t.Errorf("an analyzer can continue from %+v", previous)
	}
	if reads := f.state.DescribeOlderReads(testTenant, f.getErasure().BarrierEpoch); reads.PinCount != 1 {
		t.Errorf("the erasure awaits %+v, expected one pin", reads)
	}
	f.mustApply(f.buildPublication(2))
	f.updateErasure(ErasureCommand{RevokesSnapshots: true})
	f.seal(time.Second)
	f.expectTick("", 2)
	f.seal(RecentEpochLifetime)
	if analyses := f.state.ListAnalyses()[testTenant]; len(analyses) != 1 || analyses[0].Tick != 2 {
		t.Errorf("analyses=%v, expected only that of tick=2", analyses)
	}
}

func TestImportEndsAnalyses(t *testing.T) {
	f := newFixture(t)
	f.mustApply(f.buildPublication(1))
	f.seal(time.Second)
	pinned, inFlight := f.pin(time.Hour), f.buildPublication(2)
	f.mustApply(Command{Import: &ImportCommand{SourceCluster: 2}})
	f.expectError(inFlight, model.CodeConflict)
	f.seal(time.Second)
	f.expectTick("", 0)
	f.expectTick(pinned.ID, 1)
}

func TestRecoveryEndsAnalyses(t *testing.T) {
	f := newFixture(t)
	f.mustApply(f.buildPublication(1))
	f.seal(time.Second)
	inFlight := f.buildPublication(2)
	f.mustApply(Command{Recover: &RecoverCommand{Nodes: []model.NodeID{1, 2}, IsCatalogRecovered: true}})
	f.expectError(inFlight, model.CodeConflict)
	f.expectTick("", 0)
	f.mustApply(f.buildPublication(2))
	f.seal(time.Second)
	f.expectTick("", 2)
}
