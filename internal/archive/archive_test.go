package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

const (
	testTenant = "tenant"
	testNow    = 20_000 * dayNanos
)

// memoryCluster implements Catalog and Store on a local catalog.State and a map.
type memoryCluster struct {
	state   *catalog.State
	mutex   sync.Mutex
	objects map[model.CopyID][]byte
}

func newMemoryCluster(t *testing.T) *memoryCluster {
	return newMemoryClusterAtVersion(t, model.Version050)
}

func newMemoryClusterAtVersion(t *testing.T, version model.ClusterVersion) *memoryCluster {
	m := &memoryCluster{state: catalog.NewState(), objects: map[model.CopyID][]byte{}}
	m.mustApply(t, catalog.Command{
		Initialize: &catalog.InitializeCommand{Cluster: catalog.Cluster{ID: 1, ShardCount: 1}, WallTime: testNow,
			ClusterVersion: version},
	})
	m.mustApply(t, catalog.Command{
		Place: &catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{0: nil}},
	})
	return m
}

func (m *memoryCluster) apply(command catalog.Command) (catalog.Result, error) {
	result := m.state.Apply(m.state.GetIndex()+1, catalog.EncodeCommand(command))
	if result.Error != nil {
		return result, result.Error
	}
	return result, nil
}

func (m *memoryCluster) mustApply(t *testing.T, command catalog.Command) {
	requireSuccess(t, m.commit(command))
}

func (m *memoryCluster) commit(command catalog.Command) error {
	_, err := m.apply(command)
	return err
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (m *memoryCluster) advance(t *testing.T, elapsedTime time.Duration) {
	for range 4 {
		m.mustApply(t, catalog.Command{Seal: &catalog.SealCommand{WallTime: testNow, Elapsed: elapsedTime / 4}})
	}
}

func (m *memoryCluster) State() *catalog.State { return m.state }

func (m *memoryCluster) IsLeader() bool { return true }

func (m *memoryCluster) CommitArchive(_ context.Context, inputs []catalog.Part, manifest catalog.Part) error {
	return m.commit(catalog.Command{Archive: &catalog.ArchiveCommand{Inputs: inputs, Manifest: manifest}})
}

func (m *memoryCluster) SplitManifest(_ context.Context, command catalog.SplitManifestCommand) error {
	return m.commit(catalog.Command{SplitManifest: &command})
}

func (m *memoryCluster) ConfirmDeleted(_ context.Context, copies []model.CopyID) error {
	return m.commit(catalog.Command{ConfirmDeleted: &catalog.ConfirmDeletedCommand{Copies: copies}})
}

func (m *memoryCluster) Put(_ context.Context, data []byte, tier model.Tier) ([]catalog.Location, error) {
	result, err := m.apply(catalog.Command{
		Reserve: &catalog.ReserveCommand{Locations: []catalog.Location{{Tier: tier}}},
	})
	m.objects[result.Locations[0].Copy] = data
	return result.Locations, err
}

func (m *memoryCluster) ReadFile(_ context.Context, part *catalog.Part) ([]byte, error) {
	return m.objects[part.Locations[0].Copy], nil
}

// IsLost takes the loss of each missing object for accepted.
func (m *memoryCluster) IsLost(_ context.Context, part *catalog.Part) bool {
	return m.objects[part.Locations[0].Copy] == nil
}

func (m *memoryCluster) DeleteObject(_ context.Context, id model.CopyID) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.objects, id)
	return nil
}

// importDay adds partCount cold parts that divide the day that starts ageDays ago by time, signal and service.
func (m *memoryCluster) importDay(t *testing.T, ageDays, partCount int) {
	const intervalCount = 144
	parts := make([]catalog.Part, partCount)
	for index := range parts {
		id := uint64(ageDays*1_000_000 + index)
		start := testNow - int64(ageDays)*dayNanos + int64(index%intervalCount)*dayNanos/intervalCount
		times := model.TimeRange{Start: start, End: start + dayNanos/intervalCount}
		service := fmt.Sprintf("service-%04d", index/intervalCount/model.SignalCount)
		parts[index] = catalog.Part{
			ID: model.PartID(id), Kind: catalog.Rewritten, Times: times, SizeBytes: 128 << 20, TailBytes: 1 << 16,
			Checksum:  id * 0x9e3779b97f4a7c15,
			Locations: []catalog.Location{{Copy: model.CopyID(id), Tier: model.Cold}},
			Segments: []model.Segment{{
				Tenant: testTenant, Signal: model.Signal(index / intervalCount % model.SignalCount), Times: times,
				FirstService: service, LastService: service + "z", RowCount: 1 << 22, RawBytes: 1 << 30,
			}},
		}
	}
	m.mustApply(t, catalog.Command{Import: &catalog.ImportCommand{SourceCluster: uint64(1 + ageDays), Parts: parts}})
}

func listPlannedParts(
	t *testing.T, archive *Archive, epoch *catalog.Epoch, selector catalog.Selector,
) []catalog.PlannedPart {
	plan, err := archive.options.Catalog.State().BuildPlan(epoch, selector)
	requireSuccess(t, err)
	requireSuccess(t, archive.ExpandManifests(t.Context(), &plan, func(_, listed *catalog.Part) bool {
		return selector.Matches(listed)
	}))
	return plan.Parts
}

func TestEncodeManifestWritesDeterministicCBOR(t *testing.T) {
	for _, partCount := range []int{0, 1, 24, 300} {
		part := catalog.Part{ID: 7, Segments: []model.Segment{{Tenant: testTenant}}}
		actual, err := decompressor.DecodeAll(EncodeManifest(slices.Repeat([]*catalog.Part{&part}, partCount)), nil)
		requireSuccess(t, err)
		if !bytes.Equal(actual, wire.Marshal(manifestFile{
			Version: manifestVersion, Parts: slices.Repeat([]catalog.Part{part}, partCount),
		})) {
			t.Errorf("the file of %d parts is not the encoding of a manifestFile", partCount)
		}
	}
}

func TestArchivingChangesNoPlanAndPinsOutrankRetention(t *testing.T) {
	cluster := newMemoryCluster(t)
	archive := New(Options{Catalog: cluster, Store: cluster})
	cluster.importDay(t, 30, 3000)
	cluster.importDay(t, 31, minPartCount-1)
	for _, part := range cluster.state.ListParts((*catalog.Part).IsLive) {
		cluster.objects[part.Locations[0].Copy] = nil
	}
	cluster.advance(t, 4*settleDelay)
	cluster.mustApply(t, catalog.Command{
		Pin: &catalog.PinCommand{Tenant: testTenant, Lease: 2 * time.Hour, MaxPins: 1},
	})
	epoch, statistics := cluster.state.GetNewestEpoch(), cluster.state.ComputeStatistics()
	selector := catalog.Selector{Tenant: testTenant, Times: model.AllTime, Signals: []model.Signal{model.Logs},
		Services: []string{"service-0000"}}
	expected := listPlannedParts(t, archive, epoch, selector)

	requireSuccess(t, archive.archiveParts(t.Context()))
	manifests := cluster.state.ListParts(func(part *catalog.Part) bool { return part.Kind == catalog.Manifest })
	entryCount := len(cluster.state.ListParts((*catalog.Part).IsLive))
	if len(manifests) != model.SignalCount || entryCount != model.SignalCount+minPartCount-1 {
		t.Fatalf("the catalog has %d manifests and %d entries", len(manifests), entryCount)
	}
	fileCount := cluster.state.ComputeStatistics().Tiers[model.Cold].Files
	if fileCount != statistics.Tiers[model.Cold].Files+model.SignalCount {
		t.Errorf("the cold tier has %d files, expected the listed parts and the manifests", fileCount)
	}
	cluster.mustApply(t, catalog.Command{
		Rewrite: &catalog.RewriteCommand{Inputs: []model.PartID{manifests[0].ID, manifests[1].ID, manifests[2].ID}},
	})
	cluster.advance(t, time.Hour)
	requireSuccess(t, archive.deleteExpiredParts(t.Context()))
	actual := listPlannedParts(t, archive, epoch, selector)
	if len(expected) != 144 || !reflect.DeepEqual(actual, expected) || len(cluster.objects) != 3000+minPartCount-1+model.SignalCount {
		t.Fatalf("the pinned epoch plans %d parts, expected %d, and %d objects exist",
			len(actual), len(expected), len(cluster.objects))
	}

	cluster.advance(t, 4*time.Hour)
	requireSuccess(t, archive.deleteExpiredParts(t.Context()))
	garbage := cluster.state.ListGarbage()
	if len(cluster.objects) != model.SignalCount+minPartCount-1 || len(garbage) != model.SignalCount || garbage[0].Manifest != nil {
		t.Errorf("%d objects and garbage=%+v remain, expected the manifest files as ordinary garbage",
			len(cluster.objects), garbage)
	}
}

func TestListedPartsAreDeletedOnlyAfterABackup(t *testing.T) {
	cluster, backupErr := newMemoryCluster(t), errors.New("injected failure")
	archive := New(Options{Catalog: cluster, Store: cluster, WriteBackup: func(context.Context) error {
		return backupErr
	}})
	cluster.importDay(t, 30, minPartCount)
	for _, part := range cluster.state.ListParts((*catalog.Part).IsLive) {
		cluster.objects[part.Locations[0].Copy] = nil
	}
	cluster.advance(t, 4*settleDelay)
	requireSuccess(t, archive.archiveParts(t.Context()))
	manifest := cluster.state.ListParts((*catalog.Part).IsLive)[0]
	cluster.mustApply(t, catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: []model.PartID{manifest.ID}}})
	cluster.advance(t, time.Hour)
	if err := archive.deleteExpiredParts(t.Context()); err == nil || len(cluster.objects) != minPartCount+1 {
		t.Fatalf("error=%v, object_count=%d, expected a failure and no deletion", err, len(cluster.objects))
	}
	backupErr = nil
	if err := archive.deleteExpiredParts(t.Context()); err != nil || len(cluster.objects) != 1 {
		t.Errorf("error=%v, object_count=%d, expected only the manifest file", err, len(cluster.objects))
	}
}

func TestColdPartsThatCanReturnToTheDisksAreNotArchived(t *testing.T) {
	cluster := newMemoryCluster(t)
	cluster.importDay(t, 5, minPartCount)
	cluster.importDay(t, 20, minPartCount)
	for range 2 {
		cluster.advance(t, settleDelay)
	}
	requireSuccess(t, New(Options{Catalog: cluster, Store: cluster, WarmAge: 2 * model.Week}).archiveParts(t.Context()))
	if count := len(cluster.state.ListParts((*catalog.Part).IsLive)); count != minPartCount+1 {
		t.Errorf("entry_count=%d, expected the %d recent parts and one manifest file", count, minPartCount)
	}
}

func TestLongPinsDelayNoArchivingAndKeepTheirRows(t *testing.T) {
	const dayCount = 3
	for version, expectedEntryCount := range map[model.ClusterVersion]int{
		model.Version050: 1 + (dayCount-1)*minPartCount, model.Version060: dayCount,
	} {
		cluster := newMemoryClusterAtVersion(t, version)
		archive := New(Options{Catalog: cluster, Store: cluster})
		var epochs []*catalog.Epoch
		for index := range dayCount {
			cluster.importDay(t, 30+index, minPartCount)
			cluster.advance(t, 2*settleDelay)
			cluster.mustApply(t, catalog.Command{
				Pin: &catalog.PinCommand{Tenant: testTenant, Lease: 30 * model.Day, MaxPins: dayCount},
			})
			epochs = append(epochs, cluster.state.GetNewestEpoch())
		}
		cluster.advance(t, 2*settleDelay)
		requireSuccess(t, archive.archiveParts(t.Context()))
		if count := len(cluster.state.ListParts((*catalog.Part).IsLive)); count != expectedEntryCount {
			t.Errorf("version=%d: entry_count=%d, expected %d", version, count, expectedEntryCount)
		}
		for index, epoch := range epochs {
			parts := listPlannedParts(t, archive, epoch, catalog.Selector{Tenant: testTenant, Times: model.AllTime})
			if expected := (index + 1) * minPartCount; len(parts) != expected {
				t.Errorf("version=%d: pin_index=%d has part_count=%d, expected %d", version, index, len(parts), expected)
			}
		}
	}
}

func TestExpansionBeyondTheMemoryOfARequestFails(t *testing.T) {
	listed := catalog.Part{Segments: []model.Segment{{Tenant: testTenant}}}
	m := newMemoryCluster(t)
	archive := New(Options{Catalog: m, Store: m})
	manifest, err := archive.writeManifest(t.Context(), slices.Repeat([]*catalog.Part{&listed}, MaxListedParts))
	requireSuccess(t, err)
	ctx, request := admission.NewController(admission.Options{MemoryBytes: 64 << 20}).Start(t.Context(), admission.Read, testTenant)
	defer request.Finish()
	for manifestCount, isRefused := range map[int]bool{1: false, 64: true} {
		plan := catalog.Plan{Manifests: slices.Repeat([]*catalog.Part{&manifest}, manifestCount)}
		err := archive.ExpandManifests(ctx, &plan, func(_, _ *catalog.Part) bool { return true })
		if model.HasCode(err, model.CodeInvalidArgument) != isRefused {
			t.Errorf("manifest_count=%d: error=%v, expected is_refused=%t", manifestCount, err, isRefused)
		}
	}
}
