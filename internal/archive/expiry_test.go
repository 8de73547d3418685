package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// archiveDays stores one manifest file of minPartCount objects for each of ageDays.
func (m *memoryCluster) archiveDays(t *testing.T, ageDays ...int) {
	for _, age := range ageDays {
		m.importDay(t, age, minPartCount)
	}
	for _, part := range m.state.ListParts((*catalog.Part).IsLive) {
		m.objects[part.Locations[0].Copy] = nil
	}
	m.advance(t, 4*settleDelay)
	requireSuccess(t, New(Options{Catalog: m, Store: m}).archiveParts(t.Context()))
}

// expireParts ends what the mover would under retention.
func (m *memoryCluster) expireParts(t *testing.T, retention time.Duration) {
	m.applyRetention(t, catalog.RetentionPolicy{Default: retention})
}

func (m *memoryCluster) applyRetention(t *testing.T, policy catalog.RetentionPolicy) {
	m.mustApply(t, catalog.Command{SetRetention: &policy})
	m.advance(t, time.Hour)
	expiry := m.state.GetExpiry(testNow)
	for _, part := range m.state.ListParts(func(part *catalog.Part) bool { return part.IsLive() && expiry.Includes(part) }) {
		m.mustApply(t, catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: []model.PartID{part.ID}}})
	}
	m.advance(t, time.Hour)
}

// restoreBackup returns a new cluster with a copy of the objects of m.
func (m *memoryCluster) restoreBackup(t *testing.T, backup []byte) *memoryCluster {
	restored := newMemoryCluster(t)
	restored.objects = maps.Clone(m.objects)
	parts, _, err := DecodeBackup(backup)
	requireSuccess(t, err)
	restored.mustApply(t, catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2, Parts: parts}})
	restored.advance(t, time.Hour)
	return restored
}

// verifyPlan checks, without a cache, that epoch reads expectedCount parts and that all their objects exist.
func (m *memoryCluster) verifyPlan(t *testing.T, epoch *catalog.Epoch, expectedCount int) {
	t.Helper()
	parts := listPlannedParts(t, New(Options{Catalog: m, Store: m}), epoch,
		catalog.Selector{Tenant: testTenant, Times: model.AllTime})
	if len(parts) != expectedCount {
		t.Fatalf("epoch=%d plans part_count=%d, expected %d", epoch.Number, len(parts), expectedCount)
	}
	for _, part := range parts {
		if _, exists := m.objects[part.Locations[0].Copy]; !exists || part.IsPartial {
			t.Fatalf("part=%d has exists=%t and is_partial=%t", part.ID, exists, part.IsPartial)
		}
	}
}

// interruptedStore fails half of the deletions.
type interruptedStore struct{ *memoryCluster }

func (s interruptedStore) DeleteObject(ctx context.Context, id model.CopyID) error {
	if id%2 == 0 {
		return errors.New("injected failure")
	}
	return s.memoryCluster.DeleteObject(ctx, id)
}

func TestBackupIsRestorableDuringAnInterruptedExpiry(t *testing.T) {
	cluster := newMemoryCluster(t)
	cluster.archiveDays(t, 30, 40)
	var backup []byte
	options := Options{Catalog: cluster, Store: interruptedStore{cluster}, WriteBackup: func(context.Context) error {
		backup = EncodeManifest(cluster.state.ListParts((*catalog.Part).IsLive))
		return nil
	}}
	requireSuccess(t, options.WriteBackup(t.Context()))
	cluster.expireParts(t, 35*model.Day)
	if err := New(options).deleteExpiredParts(t.Context()); err == nil {
		t.Fatal("the deletion succeeded, expected the injected failure")
	}
	restored := cluster.restoreBackup(t, backup)
	restored.verifyPlan(t, restored.state.GetNewestEpoch(), minPartCount)

	options.Store = cluster
	requireSuccess(t, New(options).deleteExpiredParts(t.Context()))
	cluster.verifyPlan(t, cluster.state.GetNewestEpoch(), minPartCount)
	if expectedCount := minPartCount + 2; len(cluster.objects) != expectedCount {
		t.Errorf("object_count=%d, expected %d", len(cluster.objects), expectedCount)
	}
}

func TestRestoredManifestExpiresAfterItsPin(t *testing.T) {
	source := newMemoryCluster(t)
	source.archiveDays(t, 30, 40)
	cluster := source.restoreBackup(t, EncodeManifest(source.state.ListParts((*catalog.Part).IsLive)))
	cluster.mustApply(t, catalog.Command{Pin: &catalog.PinCommand{Tenant: testTenant, Lease: model.Day, MaxPins: 1}})
	pinnedEpoch, archive := cluster.state.GetNewestEpoch(), New(Options{Catalog: cluster, Store: cluster})
	cluster.expireParts(t, 35*model.Day)
	requireSuccess(t, archive.deleteExpiredParts(t.Context()))
	cluster.verifyPlan(t, pinnedEpoch, 2*minPartCount)
	cluster.verifyPlan(t, cluster.state.GetNewestEpoch(), minPartCount)

	cluster.advance(t, 4*model.Day)
	requireSuccess(t, archive.deleteExpiredParts(t.Context()))
	cluster.verifyPlan(t, cluster.state.GetNewestEpoch(), minPartCount)
	if expectedCount := minPartCount + 2; len(cluster.objects) != expectedCount {
		t.Errorf("object_count=%d, expected %d", len(cluster.objects), expectedCount)
	}
}

func TestDamagedManifestDoesNotStopTheExpiryOfOthers(t *testing.T) {
	cluster := newMemoryCluster(t)
	cluster.archiveDays(t, 30, 40, 50)
	cluster.expireParts(t, model.Day)
	cluster.objects[cluster.state.ListGarbage()[0].Copy] = []byte("corrupt")
	err := New(Options{Catalog: cluster, Store: cluster}).deleteExpiredParts(t.Context())
	if expectedCount := minPartCount + 3; err == nil || len(cluster.objects) != expectedCount {
		t.Errorf("error=%v, object_count=%d, expected a failure and %d", err, len(cluster.objects), expectedCount)
	}
}

func TestExpiredManifestLeavesTheGarbageOnceItsLossIsAccepted(t *testing.T) {
	cluster := newMemoryCluster(t)
	cluster.archiveDays(t, 30)
	cluster.expireParts(t, model.Day)
	delete(cluster.objects, cluster.state.ListGarbage()[0].Copy)
	requireSuccess(t, New(Options{Catalog: cluster, Store: cluster}).deleteExpiredParts(t.Context()))
	if garbage := cluster.state.ListGarbage(); len(garbage) != 1 || garbage[0].Manifest != nil {
		t.Errorf("garbage=%+v, expected an ordinary object, which the planner deletes", garbage)
	}
}

func TestManifestOfAllSignalsIsSplitWhenOneExpires(t *testing.T) {
	const partsPerSignal = 144
	cluster := newMemoryCluster(t)
	cluster.importDay(t, 30, model.SignalCount*partsPerSignal)
	cluster.advance(t, 4*settleDelay)
	archive, parts := New(Options{Catalog: cluster, Store: cluster}), cluster.state.ListParts((*catalog.Part).IsLive)
	var inputs []catalog.Part
	for _, part := range parts {
		cluster.objects[part.Locations[0].Copy], inputs = nil, append(inputs, *part)
	}
	manifest, err := archive.writeManifest(t.Context(), parts) // As release 0.4.0 groups them.
	requireSuccess(t, cmp.Or(err, cluster.CommitArchive(t.Context(), inputs, manifest)))
	cluster.mustApply(t, catalog.Command{Pin: &catalog.PinCommand{Tenant: testTenant, Lease: model.Day, MaxPins: 1}})
	pinnedEpoch := cluster.state.GetNewestEpoch()

	policy := catalog.NewRetentionPolicy(map[string]catalog.SignalPeriods{"": {396 * model.Day, 7 * model.Day, 90 * model.Day}}, 0)
	cluster.applyRetention(t, policy)
	requireSuccess(t, archive.splitManifests(t.Context()))
	cluster.verifyPlan(t, cluster.state.GetNewestEpoch(), len(parts))
	cluster.applyRetention(t, policy)
	requireSuccess(t, archive.deleteExpiredParts(t.Context()))
	cluster.verifyPlan(t, pinnedEpoch, len(parts))
	cluster.verifyPlan(t, cluster.state.GetNewestEpoch(), 2*partsPerSignal)

	cluster.advance(t, 4*model.Day)
	requireSuccess(t, archive.deleteExpiredParts(t.Context()))
	for _, part := range parts {
		if _, exists := cluster.objects[part.Locations[0].Copy]; exists == (part.Segments[0].Signal == model.Traces) {
			t.Fatalf("the object of a part of %s has exists=%t", part.Segments[0].Signal, exists)
		}
	}
	if garbage := cluster.state.ListGarbage(); len(garbage) != 2 || garbage[0].Manifest != nil || garbage[1].Manifest != nil {
		t.Errorf("garbage=%+v, expected the original file and that of the traces", garbage)
	}
}
