package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/backup"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/shard"
)

// backupShards implements backup.Shards.
type backupShards struct {
	*shard.Manager
	*coverage.Service
}

// connectBackups must follow the creation of n.shards and n.coverage.
func (n *node) connectBackups() {
	if n.backups == nil {
		return
	}
	n.backups.SetShards(backupShards{n.shards, n.coverage})
	n.control.SetRecoveryBucket(n.backups)
	n.backups.OnMissingObjects = func() { n.mover.ReportMissingObjects() }
	n.backups.WarmAge = max(n.options.Config.Tiers.Hot, n.options.Config.Tiers.Warm)
	n.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "epochstore_backup_restore_point_timestamp_seconds",
		Help: "Unix time of the newest restore point that this node has backed up, or 0.",
	}, func() float64 { return time.Duration(n.backups.GetPointTime()).Seconds() }))
}

// moveRestorePoint lets a compaction merge all flushed rows, which the previous restore point would divide.
func (n *node) moveRestorePoint(ctx context.Context) {
	const timeout = 5 * time.Second
	if n.backups == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := n.backups.BeginPoint(ctx); err != nil {
		n.options.Logger.Info("the compaction will not merge parts across the restore point", "cause", err)
	}
}

// erasureCatalog is the erasure.Catalog that also records each new erasure in the bucket.
type erasureCatalog struct {
	*control.Client
	backups *backup.Service // Nil without an object store.
}

func (c erasureCatalog) UpdateErasure(ctx context.Context, command catalog.ErasureCommand) error {
	const timeout = 3 * time.Second
	if err := c.Client.UpdateErasure(ctx, command); err != nil || command.Begin == nil || c.backups == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = c.backups.RecordErasures(ctx) // purgeBucket repeats it. An outage of the bucket must not delay the masking.
	return nil
}

// watchFence returns consensus.ErrFenced once the bucket says that members that this node does not reach have recovered
// without it. savedClusterID is that of the data directory, or zero.
func (n *node) watchFence(ctx context.Context, savedClusterID uint64) error {
	for n.backups != nil && admission.Sleep(ctx, backup.FencePollInterval) == nil {
		state := n.control.State()
		clusterID := cmp.Or(savedClusterID, state.GetCluster().ID)
		reachesAllMembers := n.control.HasReadLease() &&
			!slices.ContainsFunc(state.ListNodes(), func(member *catalog.Node) bool { return !member.Up })
		if clusterID == 0 || reachesAllMembers {
			continue
		}
		if err := n.backups.CheckFence(ctx, clusterID); errors.Is(err, consensus.ErrFenced) {
			return err
		}
	}
	return nil
}
