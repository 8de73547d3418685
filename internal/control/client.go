package control

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/outlier"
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
	// RedactionFencePath is the file with the revisions of redaction rules that this node was told. Optional.
	RedactionFencePath string
	// FencingPath is the file with the nodes that recoveries have given up, and the times of LateBatchesCommand. Optional.
	FencingPath string
	// SaveMembership durably records the cluster ID and the addresses of the catalog nodes. Optional.
	SaveMembership func(clusterID uint64, addresses []string) error
	// SaveClusterVersion durably records the cluster version. It is called often, also with an unchanged one. Optional.
	SaveClusterVersion func(model.ClusterVersion) error
	// SavedClusterVersion is the last value of SaveClusterVersion, or zero.
	SavedClusterVersion model.ClusterVersion
	// ReportShards returns the progress of the shards that this node leads. Optional.
	ReportShards func() []ShardReport
	// PrepareCuts processes the applied entries in ranges before a heartbeat reports them. See cutGate. Optional.
	PrepareCuts func(ctx context.Context, ranges []model.LogRange)
	// ListSpreadTenants returns the tenants that have an applied spread batch beyond the newest epoch. Optional.
	ListSpreadTenants func() []string
	// EncodeShardSnapshot returns the state of a shard that a recovery continues at index without a log.
	EncodeShardSnapshot func(shard model.ShardID, index uint64) []byte
	// ListOldestWatermarks returns the catalog.ShardRecovery.Watermarks of a local replica.
	ListOldestWatermarks func(shard model.ShardID, losesLog bool) map[string]int64
	// ReportDisk returns the usage of the data directory. Optional.
	ReportDisk func() catalog.DiskUsage
	// ReportLatencies returns what the leader compares between nodes. Without it, no node becomes degraded.
	ReportLatencies func() outlier.Report
	// Admission provides the load of this node, and receives those of all. Without it, every node counts as idle.
	Admission *admission.Controller
	// IsCatchingUp keeps other nodes from handing leaderships to this one. Optional.
	IsCatchingUp func() bool
	// FlushShard flushes a shard that this node leads, so that a successor has little to decode. Optional.
	FlushShard func(context.Context, model.ShardID) error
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
	// CanHaveBackup reports whether a new cluster must await a restore. Nil means that it need not.
	CanHaveBackup func(ctx context.Context) bool
	// CompletePlan replaces plan.Manifests by the selected parts that they list, and can remove parts without a selected
	// row. Optional without manifest files.
	CompletePlan     func(ctx context.Context, plan *catalog.Plan, selector catalog.Selector) error
	Lease            time.Duration // Default 2 h.
	ReplacementDelay time.Duration // Silence after which a node's replicas and copies are replaced. Default 30 s.
	MaxShardVoters   int           // Applies while this node leads the catalog. Default catalog.MaxVoterCount.
	Logger           *slog.Logger
	Registerer       prometheus.Registerer // Optional.
}

// Client composes a node's part in the control plane. It is safe for concurrent use.
type Client struct {
	*catalogAccess
	*membership
	*reporter
	*snapshotService
	*lossTracker
	*recoverer
}

// NewClient registers the RPC handlers. The client is idle until Run.
func NewClient(options Options) *Client {
	options.Node.Peer, options.Node.MaxVersion = options.Transport.Self(), model.MaxClusterVersion
	options.Lease = cmp.Or(options.Lease, 2*time.Hour)
	options.ReplacementDelay = cmp.Or(options.ReplacementDelay, 30*time.Second)
	options.MaxShardVoters = cmp.Or(options.MaxShardVoters, catalog.MaxVoterCount)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	access := newCatalogAccess(options)
	client := &Client{
		catalogAccess: access,
		membership:    &membership{catalogAccess: access, duplicateTimeout: defaultDuplicateTimeout},
		reporter:      &reporter{catalogAccess: access, fence: reportFence{requested: make(chan struct{}, 1)}},
		recoverer:     newRecoverer(access),
	}
	client.links.access = access
	client.gate.requested, client.gate.getCut = make(chan struct{}, 1), client.getNewestCut
	rpc.Register(options.Transport, methodReachesAll, func(context.Context, struct{}) (bool, error) {
		return access.HasReadLease() && len(client.links.listUnreachableNodes()) == 0, nil
	})
	client.snapshotService = newSnapshotService(client.membership)
	client.lossTracker = &lossTracker{membership: client.membership}
	client.isDuplicate.Store(options.IsDuplicate)
	client.registerHandlers()
	return client
}

// Run joins the cluster and keeps this node a member, until ctx ends or the node is retired.
func (c *Client) Run(ctx context.Context, host *consensus.Host) error {
	c.host.Store(host)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return c.followFeed(ctx, host) })
	tasks.Go(func() error {
		c.announceAddress(ctx)
		return nil
	})
	tasks.Go(func() error {
		c.saveFencingFiles(ctx)
		return nil
	})
	tasks.Go(func() error {
		index, err := c.register(ctx)
		if err != nil {
			return err
		}
		tasks.Go(func() error {
			c.sendHeartbeats(ctx, host)
			return nil
		})
		tasks.Go(func() error {
			c.prepareCuts(ctx, host)
			return nil
		})
		tasks.Go(func() error {
			c.restoreRegistration(ctx, host.GetIncomingPollTime)
			return nil
		})
		tasks.Go(func() error {
			c.links.run(ctx, host.GetOutgoingPollTime)
			return nil
		})
		tasks.Go(func() error {
			runPeriodically(ctx, heartbeatInterval, func() { c.stateUnverifiedLoss(ctx, host) })
			return nil
		})
		tasks.Go(func() error {
			runPeriodically(ctx, sealInterval, func() { c.assessZones(c.state.ListNodes()) })
			return nil
		})
		c.raiseUnsupportedVersion(ctx)
		if c.completeRegistration(ctx, index); c.IsRegistered() { // The state is then no older than this process.
			host.SetFirstNewGroup(GetShardGroup(model.ShardID(len(c.state.ListShards()))))
		}
		tasks.Go(func() error {
			newLeadershipBalancer(c.membership, host, &c.links).run(ctx)
			return nil
		})
		reconciler := reconciler{client: c.membership, host: host}
		runPeriodically(ctx, heartbeatInterval, reconciler.reconcile)
		return nil
	})
	return tasks.Wait()
}
