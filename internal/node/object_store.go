package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	objectStoreFailureMethod  = "node.object_store_failure.v1"
	objectStoreFailureTimeout = 500 * time.Millisecond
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
		n.objectMonitor.Run(ctx, func(err error) { n.options.Logger.Error("the object store probe failed", "error", err) })
	}
}

// getObjectStoreFailure returns the error message of this node's probe, or an empty string.
func (n *node) getObjectStoreFailure(context.Context, struct{}) (string, error) {
	if err := n.objectMonitor.GetFailure(); err != nil {
		return err.Error(), nil
	}
	return "", nil
}

// listObjectStoreFailures returns getObjectStoreFailure of each node that answers, by node name.
func (n *node) listObjectStoreFailures(ctx context.Context) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, objectStoreFailureTimeout)
	defer cancel()
	var mutex sync.Mutex
	members, failures := n.control.State().ListNodes(), map[string]string{}
	_ = admission.ForEach(ctx, len(members), len(members), func(ctx context.Context, index int) error {
		if member := members[index]; member.Up {
			// The catalog reports a node that does not answer as down.
			failure, _ := rpc.Invoke[struct{}, string](
				ctx, n.transport, member.Peer, rpc.Control, objectStoreFailureMethod, struct{}{})
			mutex.Lock()
			defer mutex.Unlock()
			failures[member.Name] = failure
		}
		return nil
	})
	return failures
}
