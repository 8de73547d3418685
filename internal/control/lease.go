package control

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// A read lease lets a node resolve snapshots from its copy of the catalog without a request to the leader. Heartbeats
// renew it.
//
// Invariants:
//   - A node's lease ends before a seal marks the node as down.
//   - A lease ends at most livenessTimeout after the proposal of a committed seal. A later leader was elected after
//     that proposal, and marks no node as down for livenessTimeout.
//   - A node whose lease had ended applies the leader's index before it reads again.
//   - The lease of a degraded node permits no read. No release waits for such a node once its earlier leases have ended.

// propagationTimeout bounds Propagate.
const propagationTimeout = 500 * time.Millisecond

// leaseGrant is the response to a heartbeat.
type leaseGrant struct {
	Index    uint64        `cbor:"1,keyasint"` // The leader's applied index.
	Duration time.Duration `cbor:"2,keyasint"` // From the sending of the heartbeat. Zero grants nothing.
	// ClusterTime is in Unix nanoseconds, or zero before the leader's first committed seal.
	ClusterTime  int64                `cbor:"3,keyasint"`
	Observations catalog.Observations `cbor:"4,keyasint"`
	// CanBeDeposed means that the leader can have a successor, which lacks the reports of the heartbeat.
	CanBeDeposed bool   `cbor:"5,keyasint,omitempty"`
	IsDegraded   bool   `cbor:"6,keyasint,omitempty"`
	Loads        []byte `cbor:"7,keyasint,omitempty"` // See admission.EncodeLoads.
}

type readLease struct {
	firstIndex uint64
	expiresAt  time.Time
	isDegraded bool
}

func (l *readLease) isValid() bool { return l != nil && time.Now().Before(l.expiresAt) }

func (l *leader) grantLeaseLocked(id model.NodeID) leaseGrant {
	node := l.replica.state.GetNode(id)
	if node == nil || !node.Up || l.isSealedAsDown[id] {
		return leaseGrant{}
	}
	remaining := time.Until(l.committedSealTime.Add(livenessTimeout))
	return leaseGrant{Index: l.replica.state.GetIndex(), Duration: max(remaining, 0), IsDegraded: node.IsDegraded()}
}

func (c *catalogAccess) renewLease(grant leaseGrant, requestedAt time.Time) {
	renewedLease := &readLease{
		firstIndex: grant.Index, expiresAt: requestedAt.Add(grant.Duration), isDegraded: grant.IsDegraded,
	}
	if current := c.lease.Load(); current.isValid() {
		if current.expiresAt.After(renewedLease.expiresAt) {
			return
		}
		if !current.isDegraded {
			renewedLease.firstIndex = current.firstIndex
		}
	}
	c.lease.Store(renewedLease)
}

// HasReadLease reports whether this node has recently reached a catalog leader that commits.
func (c *catalogAccess) HasReadLease() bool { return c.lease.Load().isValid() }

// confirmState returns once State has a recent epoch and every release that has been acknowledged.
func (c *catalogAccess) confirmState(ctx context.Context) error {
	if lease := c.lease.Load(); lease.isValid() && !lease.isDegraded && c.isFollowing() {
		return c.WaitForIndex(ctx, lease.firstIndex)
	}
	return c.Sync(ctx)
}

// canReadUnderLease reports whether node, which can be nil, can have a lease that permits reads.
func (c *catalogAccess) canReadUnderLease(node *catalog.Node) bool {
	return node != nil && node.Up &&
		(!node.IsDegraded() || c.state.GetNewestEpoch().LeaseTime-node.Degradation.ChangedAt <= livenessTimeout)
}

// waitForLeaseHolders waits until every node that passes canReadUnderLease has applied index. State must have applied
// index.
func (c *catalogAccess) waitForLeaseHolders(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, listedNode := range c.state.ListNodes() {
		calls.Go(func() {
			for node := listedNode; c.canReadUnderLease(node) && ctx.Err() == nil; node = c.state.GetNode(node.ID) {
				changeSignal := c.Changed()
				_, err := rpc.Invoke[uint64, struct{}](
					ctx, c.options.Transport, node.Peer, rpc.Control, methodWaitForIndex, index)
				if err != nil { // Only the link between the two nodes may be cut.
					err = c.waitThroughLeader(ctx, nodeIndex{Node: node.ID, Index: index})
				}
				if err == nil {
					return
				}
				select {
				case <-changeSignal:
				case <-ctx.Done():
				}
			}
		})
	}
	calls.Wait()
	if ctx.Err() != nil {
		return model.Errorf(model.CodeUnavailable, "a node that is up has not confirmed catalog index=%d", index)
	}
	return nil
}

type nodeIndex struct {
	Node  model.NodeID
	Index uint64
}

// waitThroughLeader asks the leader once whether a node has applied an index.
func (c *catalogAccess) waitThroughLeader(ctx context.Context, request nodeIndex) error {
	_, err := rpc.Invoke[nodeIndex, struct{}](
		ctx, c.options.Transport, c.chooseTarget(model.Peer{}), rpc.Control, methodWaitForNode, request)
	return err
}

// waitForNode waits briefly for a heartbeat in which a node has applied an index.
func (l *leader) waitForNode(ctx context.Context, request nodeIndex) error {
	ctx, cancel := context.WithTimeout(ctx, 2*heartbeatInterval)
	defer cancel()
	for l.getHeartbeat(request.Node).catalogIndex < request.Index {
		if err := admission.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
	return nil
}

// Propagate waits briefly until every node that is up and not degraded has applied index.
func (c *catalogAccess) Propagate(ctx context.Context, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, propagationTimeout)
	defer cancel()
	_ = c.waitForLeaseHolders(ctx, index) // An unreachable node learns of the change when it reaches the feed.
}
