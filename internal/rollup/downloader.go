package rollup

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/cache"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
)

// The values of replica.downloadState. Background rebuilds from rows wait during the last two.
const (
	downloadFinished int32 = iota // The bucket has no cell of a gap.
	downloadDeferred              // An attempt has failed, or has left gaps to other replicas.
	downloadPending
	downloadRunning
)

// downloadBackoff is the time after a failed download for which reads go directly to the rows.
const downloadBackoff = 10 * time.Second

// downloader fills the gaps of whole partitions from the uploaded checkpoints of any nodes.
type downloader struct {
	*replicaSet
	manifests *cache.Cache[string, *uploadedManifest] // By key.
	failedAt  atomic.Pointer[time.Time]
}

// uploadedManifest is a manifest from the bucket.
type uploadedManifest struct {
	manifest
	packsByFile map[uint64]*pack
}

func (d *downloader) hasManifests() bool {
	return d.options.Bucket != nil && len(d.options.Catalog.State().ListRollupManifests()) > 0
}

// fetchManifest returns an empty manifest if the object is missing, corrupt or of another formatVersion.
func (s *replicaSet) fetchManifest(ctx context.Context, entry catalog.RollupManifest) (*uploadedManifest, error) {
	data, err := s.options.Bucket.ReadRange(ctx, entry.Key, 0, entry.SizeBytes)
	if err != nil && !errors.Is(err, objstore.ErrMissing) {
		return nil, err
	}
	s.metrics.downloadedBytes.Add(float64(len(data)))
	fetched := &uploadedManifest{packsByFile: map[uint64]*pack{}}
	if decodeChecksummed(data, &fetched.manifest) != nil || fetched.Version != formatVersion {
		return new(uploadedManifest), nil
	}
	for index := range fetched.Packs {
		for fileID := range fetched.Packs[index].Offsets {
			fetched.packsByFile[fileID] = &fetched.Packs[index]
		}
	}
	return fetched, nil
}

// awaitsDownload reports whether the bucket can still provide cells of job.
func (b *rebuilder) awaitsDownload(job *rebuildJob) bool {
	return job.isPartition && b.downloads.hasManifests() && slices.ContainsFunc(job.scopes, func(selected scope) bool {
		r := b.replicas[selected.Partition].Load()
		return r != nil && r.downloadState.Load() >= downloadPending
	})
}

// downloadInBackground fills the gaps of the assigned replicas whose download is not finished, newest cells first.
func (b *rebuilder) downloadInBackground(ctx context.Context) (err error) {
	if err := b.downloadTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.downloadTurn.Release(1)
	current := b.placement.getAssignment()
	group := slices.DeleteFunc(b.listCurrentReplicas(), func(r *replica) bool {
		return r.downloadState.Load() == downloadFinished || current.findRank(r.partition, b.self.ID) >= replicaCount
	})
	if len(group) == 0 || !b.downloads.hasManifests() {
		return nil
	}
	for _, r := range group {
		r.downloadState.CompareAndSwap(downloadPending, downloadRunning)
	}
	ctx, request := admission.Start(ctx, admission.ColdMove, "")
	defer request.Finish()
	pass := &download{downloader: b.downloads, peers: b.listPeerReplicas(ctx, group), rebuildTurn: b.rebuildTurn}
	nowNanos := b.options.Catalog.State().GetNewestEpoch().SealedAt
	for _, startNanos := range []int64{nowNanos - 26*summary.HourNanos, nowNanos - eagerRebuildNanos, math.MinInt64} {
		if err == nil {
			pass.cells.times = segment.TimeSet{{Start: startNanos, End: math.MaxInt64}}
			err = pass.fillReplicas(ctx, group)
		}
	}
	for _, r := range group {
		r.downloadState.CompareAndSwap(downloadRunning, downloadDeferred)
		if err == nil && !pass.isLeftToPeer[r.partition] {
			r.downloadState.CompareAndSwap(downloadDeferred, downloadFinished)
			r.exhaustedManifests.Clear()
		}
	}
	return err
}

// downloadDemand fills the gaps of group for which a read waits. The caller holds rebuilder.rebuildTurn.
func (d *downloader) downloadDemand(ctx context.Context, group []*replica, cells demand) error {
	group = slices.DeleteFunc(slices.Clone(group), func(r *replica) bool {
		isDemanded := func(gap *segment.Region) bool { return len(gap.Times.Intersect(cells.times)) > 0 }
		return r.downloadState.Load() == downloadFinished ||
			!slices.ContainsFunc(r.getNewestView().gaps.SelectTenant(cells.tenant), isDemanded)
	})
	if failedAt := d.failedAt.Load(); len(group) == 0 || failedAt != nil && time.Since(*failedAt) < downloadBackoff {
		return nil
	}
	ctx, request := admission.Start(ctx, admission.Investigation, "")
	defer request.Finish()
	pass := &download{downloader: d, cells: cells, peers: d.listPeerReplicas(ctx, group)}
	return pass.fillReplicas(ctx, group)
}
