package rollup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// download is one pass of a downloader over some replicas.
type download struct {
	*downloader
	cells       demand // An empty tenant selects all.
	peers       map[Partition][]peerReplica
	rebuildTurn *admission.Semaphore // Nil if the caller holds it.

	laterRows    laterRowsCache
	missingPacks sync.Map // By key. Each read of one would take the retry timeout.
	isLeftToPeer [PartitionCount]bool
}

type manifestLoader func() (*uploadedManifest, error)

// loadManifest returns the part of the manifest of entry that describes group. Its size is thus near that of the
// replicas' own state.
func (d *download) loadManifest(
	ctx context.Context, entry catalog.RollupManifest, group []*replica,
) (*uploadedManifest, error) {
	whole, err := d.manifests.GetOrCompute(ctx, entry.Key, func(ctx context.Context) (*uploadedManifest, int64, error) {
		const decodedSizeFactor = 6
		fetched, err := d.fetchManifest(ctx, entry)
		return fetched, decodedSizeFactor * entry.SizeBytes, err
	})
	if err != nil {
		return nil, err
	}
	selected := *whole
	selected.Replicas = slices.DeleteFunc(slices.Clone(whole.Replicas), func(state replicaState) bool {
		return !slices.ContainsFunc(group, func(r *replica) bool { return r.partition == state.Partition })
	})
	return &selected, nil
}

// fillReplicas loads each manifest at most once, whether or not the manifests fit their cache.
func (d *download) fillReplicas(ctx context.Context, group []*replica) error {
	const concurrency = 16
	entries := d.options.Catalog.State().ListRollupManifests()
	loaders := make([]manifestLoader, len(entries))
	for index, entry := range entries {
		loaders[index] = sync.OnceValues(func() (*uploadedManifest, error) { return d.loadManifest(ctx, entry, group) })
	}
	err := admission.ForEach(ctx, len(group), concurrency, func(ctx context.Context, index int) error {
		for entryIndex, entry := range entries {
			_, isExhausted := group[index].exhaustedManifests.Load(entry.Key)
			if _, exists := entry.Scores[uint16(group[index].partition)]; exists && !isExhausted {
				if err := d.fillReplica(ctx, group[index], entry.Key, loaders[entryIndex]); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil && ctx.Err() == nil && !errors.Is(err, errReplicaMoved) {
		d.failedAt.Store(new(time.Now()))
	}
	return err
}

// listNeededCells returns the selected gaps of r that no other replica can fill.
func (d *download) listNeededCells(r *replica) (needed []gapLayer) {
	gaps, times := r.getNewestView().gaps, d.cells.times.Align(summary.HourNanos)
	if d.cells.tenant != "" {
		gaps = gaps.SelectTenant(d.cells.tenant)
	}
	for gap := range d.iteratePartitionGaps(gaps) {
		selectedTimes := gap.Times.Intersect(times)
		gap.Times = selectedTimes
		for _, peer := range d.peers[r.partition] {
			gap.Times = gap.Times.Intersect(gap.findLackingCells(peer.gaps, peer.floors, gap.layer))
		}
		if !slices.Equal(gap.Times, selectedTimes) {
			d.isLeftToPeer[r.partition] = true
		}
		if len(gap.Times) > 0 {
			needed = append(needed, gap)
		}
	}
	return needed
}

// fillReplica gives r the needed cells that the manifest with key has, and that no later epoch has changed.
func (d *download) fillReplica(ctx context.Context, r *replica, key string, loadManifest manifestLoader) error {
	needed := d.listNeededCells(r)
	if len(needed) == 0 {
		return nil
	}
	source, err := loadManifest()
	if err != nil {
		return err
	}
	index := slices.IndexFunc(source.Replicas, func(state replicaState) bool { return state.Partition == r.partition })
	if index < 0 {
		return nil
	}
	state := &source.Replicas[index]
	if current, _ := r.getPosition(); state.Position.NormalizesPoints != current.NormalizesPoints {
		return nil
	}
	later, err := d.laterRows.findAfter(ctx, d.replicaSet, &state.Position)
	if err != nil {
		return err
	}
	result := &downloadedCells{source: state, references: d.directory.OpenReferences()}
	defer result.references.Close()
	findAvailableTimes := func(gap gapLayer) segment.TimeSet {
		return gap.Times.Subtract(gap.findLackingCells(state.Gaps, &source.Floors, gap.layer)).
			Subtract(gap.alignTimes(later.getTimes(gap.Tenant)))
	}
	for _, gap := range needed {
		gap.Times = findAvailableTimes(gap)
		result.cells = result.cells.Add(gap.Region)
	}
	if len(result.cells) == 0 {
		for gap := range d.iteratePartitionGaps(r.getNewestView().gaps) {
			if len(findAvailableTimes(gap)) > 0 {
				return nil
			}
		}
		r.exhaustedManifests.Store(key, true)
		return nil
	}
	for _, file := range state.Files {
		if err := d.addFile(ctx, result, file, source.packsByFile[file.FileID]); err != nil {
			return err
		}
	}
	return d.installCells(ctx, r, result)
}

// downloadedCells is cells of one partition in source.
type downloadedCells struct {
	source     *replicaState
	cells      segment.Regions
	files      segment.List    // Without entries or erasures outside cells.
	gaps       segment.Regions // The part of cells for which a file was unusable.
	references *segment.References
}

// selectCells returns the part of c.cells in layers and in the times of each tenant.
func (c *downloadedCells) selectCells(
	layers segment.Layers, getTimes func(tenant string) segment.TimeSet,
) (selected []*segment.Region) {
	for _, region := range c.cells {
		if times := region.Times.Intersect(getTimes(region.Tenant)); len(times) > 0 && region.Layers&layers != 0 {
			selected = append(selected, &segment.Region{
				Tenant: region.Tenant, Layers: region.Layers & layers, Times: times.Align(summary.MinuteNanos),
			})
		}
	}
	return selected
}

// addFile stores the part of file that lies in result.cells on the local disk.
func (d *download) addFile(ctx context.Context, result *downloadedCells, file segment.Description, source *pack) error {
	fileCells := result.selectCells(file.Layers, func(tenant string) segment.TimeSet { return file.Extents[tenant] })
	if len(fileCells) == 0 {
		return nil
	}
	const memoryFactor = 4 // The object, its entries and the new file.
	return admission.UseMemory(ctx, memoryFactor*file.SizeBytes, func(ctx context.Context) error {
		data, err := d.readPackedFile(ctx, file, source)
		if err != nil {
			return err
		}
		return computeEach(ctx, 1, func(ctx context.Context, tools *workspace, _ int) error {
			decoded, err := segment.DecodeFile(file, data)
			if err != nil {
				d.options.Logger.Warn("an uploaded rollup file is missing or corrupt", "key", source.Key, "error", err)
				result.gaps = result.gaps.Add(fileCells...)
				return nil
			}
			restricted, err := decoded.Restrict(ctx, &tools.merger, result.cells)
			if err != nil {
				return err
			}
			files, err := d.directory.WriteFiles(restricted, result.references)
			result.files = append(result.files, files...)
			return err
		})
	})
}

// readPackedFile returns no data if source is missing.
func (d *download) readPackedFile(ctx context.Context, file segment.Description, source *pack) ([]byte, error) {
	if _, isMissing := d.missingPacks.Load(source.Key); isMissing {
		return nil, nil
	}
	data, err := d.options.Bucket.ReadRange(ctx, source.Key, source.Offsets[file.FileID], file.SizeBytes)
	if errors.Is(err, objstore.ErrMissing) {
		d.missingPacks.Store(source.Key, true)
		return nil, nil
	}
	d.metrics.downloadedBytes.Add(float64(len(data)))
	return data, err
}

func (d *download) installCells(ctx context.Context, r *replica, result *downloadedCells) error {
	// A checkpoint could drop the erasures of result as unnecessary before a running rebuild adds the same cells.
	if d.rebuildTurn != nil {
		if err := d.rebuildTurn.Acquire(ctx, "", 1); err != nil {
			return err
		}
		defer d.rebuildTurn.Release("", 1)
	}
	later, err := d.laterRows.findAfter(ctx, d.replicaSet, &result.source.Position) // The download can have taken long.
	if err != nil {
		return err
	}
	return r.addDownloadedCells(result, later)
}

var errReplicaMoved = errors.New("a replica does not know the changes since the epoch of its downloaded cells")

// addDownloadedCells makes result the only source of its cells. Those that have changed since remain gaps.
func (r *replica) addDownloadedCells(result *downloadedCells, later *laterRows) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if result.source.Position.NormalizesPoints != r.position.NormalizesPoints {
		return errReplicaMoved
	}
	knownAfter := max(r.firstEpoch, model.EpochNumber(r.attachedEpoch.Load()))
	if !r.isCurrent || r.position.Epoch < result.source.Position.Epoch || later.throughEpoch < knownAfter {
		return errReplicaMoved
	}
	newest := r.getNewestLocked()
	newest.segments = slices.Concat(newest.segments, segment.List{new(segment.Builder).Build(result.cells)}, result.files)
	for _, region := range result.cells {
		newest.gaps = newest.gaps.Remove(region)
	}
	changedCells := result.selectCells(segment.StoredLayers, func(tenant string) segment.TimeSet {
		return later.getTimes(tenant).Union(r.findChangesLocked(tenant, model.AllTime, later.throughEpoch))
	})
	newest.gaps = newest.gaps.Add(result.gaps...).Add(changedCells...)
	r.narrowChangesLocked(result.source, later)
	return nil
}

// narrowChangesLocked replaces the changes of an attachment, which can cover all times, by those of source and of later.
// The pinned epochs before the attachment can then use the downloaded cells.
func (r *replica) narrowChangesLocked(source *replicaState, later *laterRows) {
	for tenant, ownChanges := range r.changes {
		changes := slices.Clone(source.Changes[tenant])
		laterTimes := later.getTimes(tenant).Align(summary.MinuteNanos)
		for _, own := range ownChanges {
			if own.Epoch <= later.throughEpoch {
				own.Times = own.Times.Intersect(laterTimes)
			}
			if own.Epoch > source.Position.Epoch && len(own.Times) > 0 {
				changes = append(changes, own)
			}
		}
		r.changes[tenant] = changes
	}
	r.firstEpoch = max(r.firstEpoch, source.FirstEpoch)
}
