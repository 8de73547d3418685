package rollup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// purger removes from files and objects the cells that an erasure has made unreadable, and those of expired rows.
type purger struct {
	requests chan struct{}

	mutex  sync.Mutex
	purges map[purgeKey]*purge
}

// purgeKey has the step, because a node can download cells from another's objects before those are purged.
type purgeKey struct {
	id   uint64
	step uint32
}

type purge struct {
	erasure catalog.Erasure
	wait    error // Nil once it is complete. purger.mutex guards it.

	// Only runPurges uses these.
	isRewritten, isUploaded bool
	oldFiles                []uint64
}

var errPurgeQueued = errors.New("its rollup files are being rewritten")

// PurgeErasure returns nil once no file or object of this node has a cell of the rows that erasure has masked, or of
// expired rows in its times. Until then it returns what remains, and works in the background.
func (s *Store) PurgeErasure(erasure catalog.Erasure) error {
	s.purger.mutex.Lock()
	defer s.purger.mutex.Unlock()
	key := purgeKey{erasure.ID, erasure.Step}
	if s.purger.purges[key] == nil {
		s.purger.purges[key] = &purge{erasure: erasure, wait: errPurgeQueued}
		wakeTask(s.purger.requests)
	}
	return s.purger.purges[key].wait
}

func (s *Store) runPurges(ctx context.Context) error {
	s.purger.mutex.Lock()
	maps.DeleteFunc(s.purger.purges, func(key purgeKey, _ *purge) bool {
		erasure, _ := s.options.Catalog.State().GetErasure(key.id)
		return erasure.Step != key.step
	})
	pending := slices.DeleteFunc(slices.Collect(maps.Values(s.purger.purges)), func(p *purge) bool { return p.wait == nil })
	s.purger.mutex.Unlock()
	for _, current := range pending {
		err := s.advancePurge(ctx, current)
		s.purger.mutex.Lock()
		current.wait = err
		s.purger.mutex.Unlock()
	}
	return nil
}

func (s *Store) advancePurge(ctx context.Context, current *purge) error {
	if !current.isRewritten {
		for _, r := range s.listReplicas() {
			if position, _ := r.getPosition(); position.Epoch < current.erasure.BarrierEpoch {
				return fmt.Errorf("its rollups of partition=%d are at epoch=%d, before %d",
					r.partition, position.Epoch, current.erasure.BarrierEpoch)
			}
		}
		rows := current.erasure.Selector
		cells := &segment.Region{Tenant: rows.Tenant, Times: getMaskedTimes(rows).Align(summary.HourNanos)}
		if err := s.writePurgedCheckpoint(ctx, cells); err != nil {
			return fmt.Errorf("rewrite its rollup files: %w", err)
		}
		current.isRewritten, current.oldFiles = true, s.listObsoleteFiles()
	}
	if !current.isUploaded {
		if err := s.uploads.purgeObjects(ctx); err != nil {
			return fmt.Errorf("replace its rollups in the bucket: %w", err)
		}
		current.isUploaded = true
	}
	return s.deleteOldFiles(current.oldFiles)
}

func (c *checkpointer) listObsoleteFiles() []uint64 {
	c.maintenanceMutex.Lock()
	defer c.maintenanceMutex.Unlock()
	return slices.Clone(c.obsoleteFiles)
}

// deleteOldFiles returns an error while one of fileIDs exists.
func (c *checkpointer) deleteOldFiles(fileIDs []uint64) error {
	c.maintenanceMutex.Lock()
	defer c.maintenanceMutex.Unlock()
	for _, r := range c.listReplicas() {
		if slices.ContainsFunc(r.listViewedFiles(), func(fileID uint64) bool { return slices.Contains(fileIDs, fileID) }) {
			r.forgetViews(time.Now())
		}
	}
	c.deleteObsoleteFiles()
	existingIDs, err := c.directory.ListFiles()
	slices.Sort(existingIDs)
	for _, fileID := range fileIDs {
		if _, exists := slices.BinarySearch(existingIDs, fileID); exists {
			return fmt.Errorf("rollup file=%s is still in use", c.directory.GetPath(fileID))
		}
	}
	return err
}

// purgeFiles rewrites the files of segments that overlap cells, without the cells of its tenant that no read can use:
// those in gaps, which a rebuild replaces whole, and those that a later segment erases. It returns the new list.
func (c *checkpointer) purgeFiles(
	ctx context.Context, tools *workspace, r *replica, segments segment.List, gaps segment.Regions, cells *segment.Region,
) (segment.List, error) {
	var unusedCells segment.Regions
	for _, gap := range gaps.SelectTenant(cells.Tenant) {
		for layer := range gap.Layers.All() {
			times := gap.Times.Align(layer.GetStepNanos())
			unusedCells = unusedCells.Add(&segment.Region{Tenant: gap.Tenant, Service: gap.Service, Layers: 1 << layer, Times: times})
		}
	}
	// The segments after the placeholder of a running rebuild complete its result, and are newer than the erasure.
	placeholderIndex := slices.IndexFunc(segments, isPlaceholder)
	for index, file := range slices.Backward(segments) {
		isOlder := placeholderIndex < 0 || index < placeholderIndex
		if isOlder && slices.ContainsFunc(cells.Times, file.Extents[cells.Tenant].Overlaps) {
			var erasures segment.Regions
			for _, region := range unusedCells {
				erasures = erasures.Add(&segment.Region{
					Tenant: region.Tenant, Service: region.Service, Layers: region.Layers & file.Layers, Times: region.Times,
				})
			}
			inputs := segment.List{file, new(segment.Builder).Build(erasures)}
			purged, err := inputs.Merge(ctx, c.getMergeOptions(tools, segments[:index], true))
			if err != nil {
				return nil, err
			}
			outputs, err := c.directory.WriteFiles(purged, nil)
			if err != nil {
				return nil, err
			}
			r.replaceSegments(inputs[:1], outputs...)
			segments, _ = segments.Replace(inputs[:1], outputs)
		}
		unusedCells = unusedCells.Add(file.Erasures.SelectTenant(cells.Tenant)...)
	}
	return segments, nil
}

// purgeObjects leaves the bucket with only the last checkpoint of this node, and nothing of former members.
func (u *uploader) purgeObjects(ctx context.Context) error {
	if u.options.Bucket == nil {
		return nil
	}
	if err := u.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.turn.Release(1)
	u.lastSweep = foreignSweep{}
	return u.uploadLocked(ctx, true)
}

// listPurgedManifests returns the keys of the manifests that no other node replaces in its own purge.
func (u *uploader) listPurgedManifests(state *catalog.State) (keys []string) {
	for _, entry := range state.ListRollupManifests() {
		if entry.Node == u.self.ID || state.GetNode(entry.Node) == nil {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}
