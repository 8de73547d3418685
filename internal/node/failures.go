package node

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/health"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	failuresMethod  = "node.failures.v1"
	failuresTimeout = 2 * time.Second // Longer than the transport takes to give up on a silent peer.
)

func (n *node) getFailures(context.Context, struct{}) (failures health.NodeFailures, _ error) {
	failures.LacksObjectStore = n.objectMonitor.Client == nil
	if n.objectMonitor.Client != nil {
		var err error
		if failures.ObjectStoreAge, err = n.objectMonitor.GetState(); err != nil {
			failures.ObjectStore = err.Error()
		}
	}
	failures.Storage = n.mover.GetFailures()
	failures.Storage.HasBucketVersioning = n.objectMonitor.HasVersioning()
	failures.Storage.AwaitsRestore = n.control.State().GetBackupState().AwaitsRestore
	failures.Storage.RollbackKey = n.control.State().GetRollbackKey()
	failures.Storage.LacksRestorePoint = n.backups != nil && n.control.State().LacksRestorePoint()
	failures.Storage.HasOtherRetention = n.control.State().GetShardCount() > 0 && n.control.HasOtherRetention()
	if damage := n.damage.Load(); damage != nil { // Not checkFailure: this call can arrive before the host is open.
		failures.Replicas = (*damage).Error()
	}
	failures.Rejoining.HasCatalog, failures.Rejoining.Shards = n.control.ListRejoiningReplicas()
	failures.CommitIndexes, failures.UnreachableNodes = n.control.ListCommitIndexes(), n.control.ListUnreachableNodes()
	if err := n.ingest.CheckBacklog(); err != nil {
		failures.Backlog = err.Error()
	}
	n.credentials.describeFailures(&failures)
	if err := n.auditLog.GetFailure(); err != nil {
		failures.Audit = err.Error()
	}
	if admission.HasPanickedWithin(time.Hour) {
		failures.PanicCount = admission.GetPanicCount()
	}
	return failures, nil
}

// listFailures returns getFailures of each of members that is up, by node name.
func (n *node) listFailures(ctx context.Context, members []*catalog.Node) map[string]health.NodeFailures {
	ctx, cancel := context.WithTimeout(ctx, failuresTimeout)
	defer cancel()
	var mutex sync.Mutex
	failures := map[string]health.NodeFailures{}
	_ = admission.ForEach(ctx, len(members), len(members), func(ctx context.Context, index int) error {
		if member := members[index]; member.Up {
			failure, err := rpc.Invoke[struct{}, health.NodeFailures](
				ctx, n.transport, member.Peer, rpc.Control, failuresMethod, struct{}{})
			if err != nil {
				failure.Unreachable = err.Error()
			}
			mutex.Lock()
			defer mutex.Unlock()
			failures[member.Name] = failure
		}
		return nil
	})
	return failures
}
