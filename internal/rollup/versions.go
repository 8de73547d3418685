package rollup

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// Version identifies the contents of some cells of a tenant's partition: snapshots with the same Version have the same
// rows in those, and in the summary.LookbackNanos before them. Equal cells can have different versions.
type Version struct {
	epoch          model.EpochNumber // Has the same rows in those cells as the snapshot.
	clusterVersion model.ClusterVersion
}

// GetVersions returns the Version of the cells of grids in each of partitions. It reads no cell.
func (r *Reader) GetVersions(
	ctx context.Context, snapshot catalog.Snapshot, partitions []Partition, grids summary.Grids,
) ([]Version, error) {
	versions := slices.Repeat([]Version{{snapshot.Epoch.Number, snapshot.Epoch.ClusterVersion}}, len(partitions))
	if r.store == nil {
		return versions, nil
	}
	scopes := (&Request{Partitions: partitions}).listScopes(snapshot.Tenant)
	if err := r.store.waitForEpoch(ctx, scopes, snapshot.Epoch.Number, maxEpochWait); err != nil {
		return nil, err
	}
	ranges := make([]model.TimeRange, len(grids))
	for index, grid := range grids {
		ranges[index] = grid.GetTimes()
		ranges[index].Start -= summary.LookbackNanos
	}
	times := segment.NewTimeSet(ranges...)
	if !r.IsRetained(snapshot.Tenant, times.GetBounds().Start) {
		return versions, nil // No replica records retention as a change.
	}
	for index, partition := range partitions {
		if owned := r.store.replicas[partition].Load(); owned != nil {
			versions[index].epoch = owned.findEqualEpoch(snapshot.Tenant, times, snapshot.Epoch.Number)
		}
	}
	return versions, nil
}

// IsRetained reports whether retention has removed no row of tenant from startNanos on.
func (r *Reader) IsRetained(tenant string, startNanos int64) bool {
	return r.store == nil || startNanos >= r.store.getRetainedFrom(tenant)
}

// findEqualEpoch returns the oldest epoch that is known to have the same cells in times as epoch.
func (r *replica) findEqualEpoch(tenant string, times segment.TimeSet, epoch model.EpochNumber) model.EpochNumber {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isCurrent || epoch > r.position.Epoch || epoch < r.firstEpoch {
		return epoch
	}
	for _, later := range slices.Backward(r.changes[tenant]) {
		if slices.ContainsFunc(times, later.Times.Overlaps) {
			return min(max(later.Epoch, r.firstEpoch), epoch)
		}
	}
	return r.firstEpoch
}

// ListActivePartitions returns, by tenant, the partitions that this node owns and that one of the last epochCount epochs
// has changed, and the number of all that it owns.
func (r *Reader) ListActivePartitions(epochCount model.EpochNumber) (partitions map[string][]Partition, ownedCount int) {
	if r.store == nil {
		return nil, 0
	}
	partitions, current := map[string][]Partition{}, r.store.placement.getAssignment()
	for _, owned := range r.store.listReplicas() {
		if current.findOwner(owned.partition).ID != r.store.options.Transport.Self().ID {
			continue
		}
		ownedCount++
		owned.mutex.Lock()
		for tenant, changes := range owned.changes {
			if owned.isCurrent && len(changes) > 0 && changes[len(changes)-1].Epoch+epochCount > owned.position.Epoch {
				partitions[tenant] = append(partitions[tenant], owned.partition)
			}
		}
		owned.mutex.Unlock()
	}
	return partitions, ownedCount
}
