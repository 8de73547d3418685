package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/wire"
)

// The bucket keeps what a node cannot tell the members that it does not reach.

const (
	fencingFileName         = "fencing.json"
	stampPrefixFormat       = "clusters/%016x/stamps/"
	lateBatchesPrefixFormat = "clusters/%016x/late-batches/"
	// A member that has answered no poll for stampInterval lacks this node's current stamp.
	stampInterval           = 2 * time.Second
	lateBatchesTimeout      = 30 * time.Second
	lateBatchesPollInterval = 30 * time.Second
)

func (n *node) formatOwnKey(prefixFormat string, clusterID uint64) string {
	return fmt.Sprintf(prefixFormat, clusterID) + n.transport.Self().ID.String()
}

// configureOutsideStamps lets the Raft host read the object of saveOutsideStamps.
func (n *node) configureOutsideStamps(options *consensus.Options) {
	objects, clusterID := n.objectMonitor.Client, n.directory.identity.ClusterID
	if objects == nil || clusterID == 0 {
		return
	}
	options.OutsideStampDelay = objects.GetRetryTimeout()
	options.FetchOutsideStamp = func(ctx context.Context) ([]byte, error) {
		return objects.ReadSmallObject(ctx, n.formatOwnKey(stampPrefixFormat, clusterID))
	}
}

// saveOutsideStamps writes this node's stamp while some member does not witness it, and once after a rollback.
func (n *node) saveOutsideStamps(ctx context.Context) error {
	hasWritten := false
	for n.objectMonitor.Client != nil && admission.Sleep(ctx, stampInterval) == nil {
		lacksWitness := slices.ContainsFunc(n.control.ListPeers(), func(peer model.Peer) bool {
			return peer.ID != n.control.Self().ID && time.Since(n.host.GetOutgoingPollTime(peer.ID)) > stampInterval
		})
		data, clusterID := n.host.EncodeOutsideStamp(), n.control.State().GetCluster().ID
		isOutdated := n.host.HasFoundRollback() && !hasWritten
		if (lacksWitness || isOutdated) && data != nil && clusterID != 0 && n.objectMonitor.GetFailure() == nil {
			// The probe reports a failure of the bucket.
			err := n.objectMonitor.Client.WriteSmallObject(ctx, n.formatOwnKey(stampPrefixFormat, clusterID), data)
			hasWritten = hasWritten || err == nil
		}
	}
	return nil
}

// reportLateBatches follows the end of the node's tasks with cause. A fenced node tells the survivors, directly or else
// through the bucket, until when it has acknowledged batches.
func (n *node) reportLateBatches(cause error) {
	if !errors.Is(cause, consensus.ErrFenced) {
		return
	}
	command := n.control.DescribeLateBatches()
	if len(command.LastTimes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lateBatchesTimeout)
	defer cancel()
	upload := make(chan error, 1)
	go func() {
		err := n.uploadLateBatches(ctx, command)
		if upload <- err; err == nil {
			cancel()
		}
	}()
	isCommitted := n.control.SendLateBatches(ctx, command)
	cancel()
	if err := <-upload; err != nil && !isCommitted {
		n.options.Logger.Error("the cluster does not know until when this node has acknowledged batches",
			"last_times_by_tenant", command.LastTimes, "error", err)
	}
}

func (n *node) uploadLateBatches(ctx context.Context, command catalog.LateBatchesCommand) error {
	if n.objectMonitor.Client == nil {
		return errors.New("no member has answered, and the node has no object_store.url")
	}
	key := n.formatOwnKey(lateBatchesPrefixFormat, n.directory.identity.ClusterID)
	return n.objectMonitor.Client.WriteSmallObject(ctx, key, wire.Marshal(command))
}

// collectLateBatches commits the objects of reportLateBatches on the catalog's leader.
func (n *node) collectLateBatches(ctx context.Context) error {
	for objects := n.objectMonitor.Client; objects != nil && admission.Sleep(ctx, lateBatchesPollInterval) == nil; {
		state := n.control.State()
		if !n.control.IsLeader() || state.GetClusterVersion() < model.Version060 || len(state.ListFencedNodes()) == 0 {
			continue
		}
		var keys []string
		err := objects.List(ctx, fmt.Sprintf(lateBatchesPrefixFormat, state.GetCluster().ID),
			func(object objstore.Object) { keys = append(keys, object.Key) })
		for _, key := range keys {
			err = errors.Join(err, n.commitLateBatches(ctx, key))
		}
		if err != nil && ctx.Err() == nil {
			n.options.Logger.Warn("cannot collect the reports of fenced nodes", "error", err)
		}
	}
	return nil
}

func (n *node) commitLateBatches(ctx context.Context, key string) error {
	data, err := n.objectMonitor.Client.ReadSmallObject(ctx, key)
	if data == nil || err != nil {
		return err
	}
	var command catalog.LateBatchesCommand
	if err := wire.Unmarshal(data, &command); err != nil {
		return fmt.Errorf("decode key=%s: %w", key, err)
	}
	if err := n.control.CommitLateBatches(ctx, command); err != nil {
		return err
	}
	return n.objectMonitor.Client.Delete(ctx, key)
}
