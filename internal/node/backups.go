package node

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/coverage"
	"github.com/epochstore/epochstore/internal/shard"
)

// backupShards implements backup.Shards.
type backupShards struct {
	*shard.Manager
	*coverage.Service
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
