package node

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/bucket"
)

// checkObjectStore refuses the first start of a node whose bucket or credentials are wrong. A member starts anyway,
// because ingest and hot reads do not need the bucket.
func (n *node) checkObjectStore(ctx context.Context) error {
	if n.objectMonitor.Client == nil || n.directory.identity.ClusterID != 0 {
		return nil
	}
	if err := n.objectMonitor.Client.CheckAccess(ctx); err != nil {
		return fmt.Errorf("the section object_store does not work: %w", err)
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

// probeObject handles dispatch.ProbeMethod.
func (n *node) probeObject(ctx context.Context, object model.CopyID) (struct{}, error) {
	if n.objectMonitor.Client == nil {
		return struct{}{}, model.Errorf(model.CodeMisconfigured, "the node has no object_store.url")
	}
	return struct{}{}, n.objectMonitor.Client.ProbeObject(ctx, bucket.GetObjectKey(object))
}

func (n *node) checkBucket(ctx context.Context) error { return n.store.CheckBucket(ctx) }
