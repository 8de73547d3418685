package node

import (
	"context"
	"fmt"
)

// checkObjectStore refuses the first start of a node whose bucket or credentials are wrong. A member starts anyway,
// because ingest and hot reads do not need the bucket.
func (n *node) checkObjectStore(ctx context.Context) error {
	if n.objectMonitor.Client == nil || n.directory.identity.ClusterID != 0 {
		return nil
	}
	if err := n.objectMonitor.Client.CheckAccess(ctx); err != nil {
		return fmt.Errorf("check object_store.url, its region and its credentials: %w", err)
	}
	return nil
}

func (n *node) monitorObjectStore(ctx context.Context) {
	if n.objectMonitor.Client != nil {
		n.objectMonitor.Run(ctx, func(err error) {
			n.options.Logger.Error("the object store probe failed", "error", err)
		})
	}
}

func (n *node) checkBucket(ctx context.Context) error { return n.store.CheckBucket(ctx) }
