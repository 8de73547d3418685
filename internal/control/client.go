package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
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

// Options configures a Client.
type Options struct {
	Transport *rpc.Transport
	// Node describes this node. Its Peer is taken from Transport.
	Node catalog.Node
	// ClusterID is the cluster that the data directory belongs to, or zero.
	ClusterID uint64
	// SeedAddresses are RPC addresses through which the node finds the catalog.
	SeedAddresses []string
	// SavedAddresses are the last ones of SaveMembership. They are seeds until the next call of that.
	SavedAddresses []string
	// SaveMembership durably records the cluster ID and the addresses of the catalog nodes. Optional.
	SaveMembership func(clusterID uint64, addresses []string) error
	// SaveClusterVersion durably records the cluster version. It is called often, also with an unchanged one. Optional.
	SaveClusterVersion func(model.ClusterVersion) error
	// ReportShards returns the progress of the shards that this node leads. Optional.
	ReportShards func() []ShardReport
	// ListSpreadTenants returns the tenants that have an applied spread batch beyond the newest epoch. Optional.
	ListSpreadTenants func() []string
	// EncodeShardSnapshot returns the state of a shard that a recovery continues at index without a log.
	EncodeShardSnapshot func(shard model.ShardID, index uint64) []byte
	// ReportDisk returns the usage of the data directory. Optional.
	ReportDisk func() catalog.DiskUsage
	// CheckFailure returns why this node's replicas and copies must not count, or nil. Optional.
	CheckFailure func() error
	// IsDuplicate is the last value of SaveDuplicate. A duplicate takes its name from no member.
	IsDuplicate bool
	// SaveDuplicate durably records whether another node has kept running under this node's name. Optional.
	SaveDuplicate func(isDuplicate bool) error
	// Retention becomes the cluster's policy when this node leads the catalog.
	Retention catalog.RetentionPolicy
	// GetMaxPins returns the pin quota of a tenant. Nil means no limit.
	GetMaxPins func(tenant string) int
	// ExpandManifests replaces plan.Manifests by the selected parts that they list. Optional without manifest files.
	ExpandManifests  func(ctx context.Context, plan *catalog.Plan, selector catalog.Selector) error
	Lease            time.Duration // Default 2 h.
	ReplacementDelay time.Duration // Silence after which a node's replicas and copies are replaced. Default 30 s.
	MaxShardVoters   int           // Applies while this node leads the catalog. Default catalog.MaxVoterCount.
	Logger           *slog.Logger
}

// Client is a node's access to the catalog. It is safe for concurrent use.
type Client struct {
	*recoverer
	options          Options
	state            *catalog.State
	changed          broadcast
	replica          atomic.Pointer[replica]
	leaderHint       atomic.Pointer[model.Peer]
	addresses        addressBook
	savedAddresses   atomic.Pointer[[]string]
	host             atomic.Pointer[consensus.Host] // Nil before Run.
	lossDeclarations sync.Map                       // By model.NodeID, the time.Time of the last.
	creation         creationReservation
	pins             pinQueues
	holds            holdTable
	fence            reportFence
	refusals         refusalSet
	batches          batchCounter
	clock            model.ClusterClock
	clockOffset      time.Duration // The error of the wall clock that a test simulates.
	lease            atomic.Pointer[readLease]
	// Of the last answered request of followFeed. Its answer can have waited through a pause.
	feedTime     atomic.Pointer[time.Time]
	feedTerm     atomic.Uint64 // Of the leader that gave that answer.
	registration atomic.Uint64 // Catalog index at which this process registered, or zero.
	// registrationRefusal is why the last registration failed, or nil.
	registrationRefusal atomic.Pointer[error]
	isDuplicate         atomic.Bool
	// duplicateTimeout is how long another node may keep running under this node's name before this is a duplicate.
	duplicateTimeout time.Duration
	observations     atomic.Pointer[catalog.Observations] // From the last answered heartbeat.
}

// NewClient registers the RPC handlers. The client is idle until Run.
func NewClient(options Options) *Client {
	options.Node.Peer, options.Node.MaxVersion = options.Transport.Self(), model.MaxClusterVersion
	options.Lease = cmp.Or(options.Lease, 2*time.Hour)
	options.ReplacementDelay = cmp.Or(options.ReplacementDelay, 30*time.Second)
	options.MaxShardVoters = cmp.Or(options.MaxShardVoters, catalog.MaxVoterCount)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	client := &Client{options: options, state: catalog.NewState(), duplicateTimeout: defaultDuplicateTimeout}
	client.addresses.entries = map[model.NodeID]announcement{}
	client.savedAddresses.Store(&options.SavedAddresses)
	client.feedTime.Store(&time.Time{})
	client.observations.Store(&catalog.Observations{})
	client.isDuplicate.Store(options.IsDuplicate)
	client.leaderHint.Store(&model.Peer{})
	client.pins.byTenant, client.holds.byLayout = map[string][]*pinRequest{}, map[catalog.Layout]*layoutHold{}
	client.fence.requested = make(chan struct{}, 1)
	client.recoverer = newRecoverer(client)
	client.registerHandlers()
	return client
}

// State returns the local copy of the catalog, which can lag behind the leader.
func (c *Client) State() *catalog.State { return c.state }

// Self returns this node.
func (c *Client) Self() model.Peer { return c.options.Node.Peer }

// Changed returns a channel that closes at the next change of State.
func (c *Client) Changed() <-chan struct{} { return c.changed.getChannel() }

// IsRegistered reports whether State includes this process's registration, and so is no older than the process.
func (c *Client) IsRegistered() bool { return c.registration.Load() != 0 }

// isFollowing reports whether State has what the leader had at most livenessTimeout ago.
func (c *Client) isFollowing() bool { return time.Since(*c.feedTime.Load()) < livenessTimeout }

// GetObservations returns those of the leader at the last heartbeat.
func (c *Client) GetObservations() catalog.Observations {
	observations := *c.observations.Load()
	if local := c.replica.Load(); local != nil && (len(observations.CatalogVoters) == 0 || !c.HasReadLease()) {
		observations.CatalogVoters = listPeerIDs(local.group.Status().Voters)
	}
	return observations
}

// ComputeStatistics returns the statistics of State under GetObservations.
func (c *Client) ComputeStatistics() catalog.Statistics {
	return c.state.ComputeObservedStatistics(c.GetObservations())
}

// IsLeader reports whether this node believes that it leads the catalog. It suits the choice of one node for a
// task that is safe to run twice.
func (c *Client) IsLeader() bool {
	_, err := c.getLocalLeader()
	return err == nil
}

func (c *Client) getClusterID() uint64 { return cmp.Or(c.options.ClusterID, c.state.GetCluster().ID) }

// WaitForIndex waits until State has applied index.
func (c *Client) WaitForIndex(ctx context.Context, index uint64) error {
	return c.waitUntil(ctx, "this node has not caught up with the catalog", func() bool {
		return c.state.GetIndex() >= index
	})
}

func (c *Client) waitUntil(ctx context.Context, failureMessage string, isSatisfied func() bool) error {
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
func (c *Client) Sync(ctx context.Context) error {
	index, err := invokeLeader[struct{}, uint64](ctx, c, rpc.Control, methodGetIndex, struct{}{})
	if err != nil {
		return err
	}
	return c.WaitForIndex(ctx, index)
}

// BuildPlan returns the parts and log ranges of the selected rows of epoch, including the parts in manifest files.
func (c *Client) BuildPlan(ctx context.Context, epoch *catalog.Epoch, selector catalog.Selector) (catalog.Plan, error) {
	if err := c.WaitForIndex(ctx, epoch.CatalogIndex); err != nil {
		return catalog.Plan{}, err
	}
	plan, err := c.state.BuildPlan(epoch, selector)
	if err == nil && len(plan.Manifests) > 0 {
		err = c.options.ExpandManifests(ctx, &plan, selector)
	}
	return plan, err
}

// chooseTarget returns the node to ask for the leader: the local replica's leader, the last hint, or any known node.
func (c *Client) chooseTarget(failedPeer model.Peer) model.Peer {
	if local := c.replica.Load(); local != nil {
		if peer := local.group.Status().Leader; peer.ID != 0 && peer != failedPeer {
			return peer
		}
	}
	if hint := *c.leaderHint.Load(); hint.Address != "" && hint != failedPeer {
		return hint
	}
	candidates := []model.Peer{c.Self()}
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
	return candidates[rand.IntN(len(candidates))]
}

// invokeLeader calls an idempotent method on the catalog leader, and retries until operationTimeout.
func invokeLeader[Request, Response any](
	ctx context.Context, c *Client, lane rpc.Lane, method string, request Request,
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
