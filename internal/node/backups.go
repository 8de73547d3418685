package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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
