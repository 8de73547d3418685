package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

// catalogAccess keeps a node's copy of the catalog, finds the leader and sends commands to it.
type catalogAccess struct {
	options        Options
	state          *catalog.State
	changed        broadcast
	replica        atomic.Pointer[replica]
	leaderHint     atomic.Pointer[model.Peer]
	addresses      addressBook
	savedAddresses atomic.Pointer[[]string]
	host           atomic.Pointer[consensus.Host] // Nil before Run.
	clock          model.ClusterClock
	clockOffset    time.Duration // The error of the wall clock that a test simulates.
	lease          atomic.Pointer[readLease]
	// Of the last answered request of followFeed. Its answer can have waited through a pause.
	feedTime     atomic.Pointer[time.Time]
	feedTerm     atomic.Uint64                        // Of the leader that gave that answer.
	observations atomic.Pointer[catalog.Observations] // From the last answered heartbeat.
	syncTime     atomic.Pointer[time.Time]            // At which the last successful Sync was called.
	feedMutex    sync.Mutex                           // Held by pollFeed.

	zones         zoneTracker
	loadedFencing fencingFile // At the start. It is immutable.

	fenceFileMutex sync.Mutex // Held while Options.RedactionFencePath is updated.
	revisionPolls  sync.Map   // Of *revisionPoll by model.ShardID.
}

func newCatalogAccess(options Options) *catalogAccess {
	access := &catalogAccess{
		options: options, state: catalog.NewLocalCopy(options.SavedClusterVersion), loadedFencing: loadFencingFile(options),
	}
	access.addresses.entries = map[model.NodeID]announcement{}
	access.savedAddresses.Store(&options.SavedAddresses)
	access.feedTime.Store(&time.Time{})
	access.syncTime.Store(&time.Time{})
	access.observations.Store(&catalog.Observations{})
	access.leaderHint.Store(&model.Peer{})
	return access
}

// State returns the local copy of the catalog, which can lag behind the leader.
func (c *catalogAccess) State() *catalog.State { return c.state }

// Self returns this node.
func (c *catalogAccess) Self() model.Peer { return c.options.Node.Peer }

// Changed returns a channel that closes at the next change of State.
func (c *catalogAccess) Changed() <-chan struct{} { return c.changed.getChannel() }

// isFollowing reports whether State has what the leader had at most livenessTimeout ago.
func (c *catalogAccess) isFollowing() bool { return time.Since(*c.feedTime.Load()) < livenessTimeout }

// GetObservations returns those of the leader at the last heartbeat.
func (c *catalogAccess) GetObservations() catalog.Observations {
	observations := *c.observations.Load()
	if local := c.replica.Load(); local != nil && (len(observations.CatalogVoters) == 0 || !c.HasReadLease()) {
		observations.CatalogVoters = listPeerIDs(local.group.Status().Voters)
	}
	return observations
}

// ComputeStatistics returns the statistics of State under GetObservations.
func (c *catalogAccess) ComputeStatistics() catalog.Statistics {
	return c.state.ComputeObservedStatistics(c.GetObservations())
}

// IsLeader reports whether this node believes that it leads the catalog. It suits the choice of one node for a
// task that is safe to run twice.
func (c *catalogAccess) IsLeader() bool {
	_, err := c.getLocalLeader()
	return err == nil
}

func (c *catalogAccess) getClusterID() uint64 {
	return cmp.Or(c.options.ClusterID, c.state.GetCluster().ID)
}

// WaitForIndex waits until State has applied index.
func (c *catalogAccess) WaitForIndex(ctx context.Context, index uint64) error {
	return c.waitUntil(ctx, "this node has not caught up with the catalog", func() bool {
		return c.state.GetIndex() >= index
	})
}

func (c *catalogAccess) waitUntil(ctx context.Context, failureMessage string, isSatisfied func() bool) error {
	if isSatisfied() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if err := c.changed.waitUntil(ctx, isSatisfied); err != nil {
		return fmt.Errorf("%s: %w", failureMessage, err)
	}
	return nil
}

// Sync waits until State has every command that was committed before the call. It needs a quorum of the catalog.
func (c *catalogAccess) Sync(ctx context.Context) error {
	calledAt := time.Now()
	index, err := invokeLeader[struct{}, uint64](ctx, c, rpc.Control, methodGetIndex, struct{}{})
	if err == nil {
		err = c.WaitForIndex(ctx, index)
	}
	for previous := c.syncTime.Load(); err == nil && previous.Before(calledAt); previous = c.syncTime.Load() {
		c.syncTime.CompareAndSwap(previous, &calledAt)
	}
	return err
}

// BuildPlan returns the parts and log ranges of the selected rows of epoch, including the parts in manifest files.
func (c *catalogAccess) BuildPlan(ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector) (catalog.Plan, error) {
	if err := c.WaitForIndex(ctx, epoch.CatalogIndex); err != nil {
		return catalog.Plan{}, err
	}
	plan, err := c.state.BuildPlan(epoch, selector)
	if err == nil && c.options.CompletePlan != nil {
		err = c.options.CompletePlan(ctx, &plan, selector)
	}
	return plan, err
}

// chooseTarget returns the node to ask for the leader: the local replica's leader, the last hint, or any known node.
//
// Fenced nodes can still run a catalog of the same cluster, which this node must never follow. After a start, the
// fencingFile can lack some that the local replica knows once it has replayed its log.
func (c *catalogAccess) chooseTarget(failedPeer model.Peer) model.Peer {
	if local := c.replica.Load(); local != nil {
		status := local.group.Status()
		if status.Leader.ID != 0 && status.Leader != failedPeer {
			return status.Leader
		}
		if c.state.GetIndex() == 0 && status.AppliedIndex < status.CommitIndex {
			return c.Self()
		}
	}
	fencedNodes := c.listFencedNodes()
	canBeFenced := func(peer model.Peer) bool { // The announcements of a seed supply its ID.
		return slices.Contains(fencedNodes, peer.ID) || peer.ID == 0 && len(fencedNodes) > 0
	}
	if hint := *c.leaderHint.Load(); hint.Address != "" && hint != failedPeer && !canBeFenced(hint) {
		return hint
	}
	var candidates []model.Peer
	for _, node := range c.state.ListNodes() {
		if node.Roles&catalog.RoleCatalog != 0 {
			candidates = append(candidates, node.Peer)
		}
	}
	for _, peerAnnouncement := range c.addresses.listAnnouncements() {
		candidates = append(candidates, peerAnnouncement.Peer)
	}
	for _, address := range c.listSeedAddresses() {
		if !slices.ContainsFunc(candidates, func(peer model.Peer) bool { return peer.Address == address }) ||
			rand.IntN(4) == 0 {
			candidates = append(candidates, model.Peer{Address: address})
		}
	}
	candidates = append(slices.DeleteFunc(candidates, canBeFenced), c.Self())
	return candidates[rand.IntN(len(candidates))]
}

// invokeLeader calls an idempotent method on the catalog leader, and retries until operationTimeout.
func invokeLeader[Request, Response any](
	ctx context.Context, c *catalogAccess, lane rpc.Lane, method string, request Request,
) (Response, error) {
	deadline := time.Now().Add(operationTimeout)
	var failedPeer model.Peer
	for isRedirect := false; ; {
		target := c.chooseTarget(failedPeer)
		response, err := rpc.Invoke[Request, Response](ctx, c.options.Transport, target, lane, method, request)
		if err == nil {
			c.leaderHint.Store(&target)
			return response, nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			// err is not wrapped: a leader hint of the catalog must not reach a caller that routes to shards.
			return response, errors.New("the catalog is unavailable: " + cmp.Or(c.describeAwaitedNode(), err.Error()))
		}
		failedPeer = target
		hint := model.AsError(err).Leader
		if current := c.leaderHint.Load(); hint.ID != 0 || *current == target {
			c.leaderHint.CompareAndSwap(current, &hint)
		}
		// One redirect is followed at once. A second in a row means that an election is in progress.
		isRedirect = hint.ID != 0 && !isRedirect
		if !isRedirect {
			_ = admission.Sleep(ctx, retryInterval) // The next call reports the end of ctx.
		}
	}
}
