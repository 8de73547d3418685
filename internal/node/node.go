package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/consensus"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/outlier"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	handoverTimeout = 3 * time.Second
	drainTimeout    = 5 * time.Second
)

// node is the components of one identity, from start to shutdown.
type node struct {
	options     Options
	directory   *dataDirectory
	registry    *prometheus.Registry
	admission   *admission.Controller
	loadMonitor *admission.LoadMonitor
	listeners   listeners
	transport   *rpc.Transport
	control     *control.Client
	host        *consensus.Host
	services

	credentials  credentials
	contact      contactMonitor
	latencies    outlier.Recorder
	damage       atomic.Pointer[error] // Of the Raft state on disk, or nil.
	isReconciled atomic.Bool
	isCaughtUp   atomic.Bool
	isStopping   atomic.Bool
}

func serve(ctx context.Context, options Options, directory *dataDirectory) error {
	n := &node{options: options, directory: directory, registry: prometheus.NewRegistry()}
	n.admission = admission.NewController(admission.Options{
		MemoryBytes: n.getMemoryShare(poolPercent), Registerer: n.registry,
	})
	n.loadMonitor = admission.NewLoadMonitor(n.admission, options.Logger, n.registry)
	defer n.listeners.close()
	if err := n.listeners.open(options); err != nil {
		return err
	}
	if err := n.openCredentials(); err != nil {
		return err
	}
	n.createTransport()
	defer n.transport.Close()
	if err := n.createControl(); err != nil {
		return err
	}
	if err := n.createServices(); err != nil {
		return err
	}
	if objects := n.objectMonitor.Client; objects != nil {
		n.credentials.bucketAuthorities = objects.Authorities
	}
	if err := n.checkObjectStore(ctx); err != nil {
		return err
	}
	if err := n.openHost(); err != nil {
		return err
	}
	defer n.host.Close()
	servers := n.createServers()
	n.registerMetrics()
	n.host.Start()
	options.Logger.Info("the node has started", "node_id", n.control.Self().ID,
		"http_address", n.listeners.http.Addr().String())
	return n.runTasks(ctx, servers)
}

// runTasks keeps the background tasks running during a graceful shutdown, because requests in flight need them.
func (n *node) runTasks(ctx context.Context, servers servers) error {
	backgroundContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	defer stopTasks()
	tasks, backgroundContext := errgroup.WithContext(backgroundContext)
	savedClusterID := n.directory.identity.ClusterID
	tasks.Go(func() error { return n.watchFence(backgroundContext, savedClusterID) })
	tasks.Go(func() error {
		err := n.control.Run(backgroundContext, n.host)
		if errors.Is(err, control.ErrRemoved) {
			n.drainRequests(backgroundContext, servers)
			servers.close() // The flush advances the catalog, so a request that waits for that would be answered after it.
			n.flushAudit(backgroundContext, lastAuditFlushTimeout)
		}
		return err
	})
	tasks.Go(func() error {
		n.runServices(backgroundContext)
		return nil
	})
	tasks.Go(func() error { return n.deleteRetiredState(backgroundContext) })
	tasks.Go(func() error { return n.scrubRaftState(backgroundContext) })
	tasks.Go(func() error { return n.saveOutsideStamps(backgroundContext) })
	tasks.Go(func() error { return n.collectLateBatches(backgroundContext) })
	tasks.Go(func() error {
		n.credentials.run(backgroundContext)
		return nil
	})
	tasks.Go(func() error {
		n.monitorContact(backgroundContext)
		return nil
	})
	tasks.Go(func() error {
		n.measureLatencies(backgroundContext)
		return nil
	})
	if n.auditLog != nil {
		tasks.Go(func() error {
			n.auditLog.Run(backgroundContext)
			return nil
		})
	}
	servers.start(tasks)
	tasks.Go(func() error {
		defer stopTasks()
		defer servers.close()
		select {
		case err := <-n.host.Fatal():
			return fmt.Errorf("%w: %w", errLogFailed, err)
		case <-backgroundContext.Done():
		case <-ctx.Done():
			n.shutDown(backgroundContext, servers)
		}
		return nil
	})
	err := tasks.Wait()
	n.reportLateBatches(err)
	return ignoreError(err, context.Canceled)
}

func (n *node) drainRequests(ctx context.Context, servers servers) {
	n.isStopping.Store(true)
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	servers.drain(ctx)
}

func (n *node) shutDown(ctx context.Context, servers servers) {
	n.drainRequests(ctx, servers)
	var flush sync.WaitGroup
	defer flush.Wait()
	flush.Go(func() { n.flushAudit(ctx, auditFlushTimeout) })
	handoverContext, cancelHandover := context.WithTimeout(ctx, handoverTimeout)
	defer cancelHandover()
	n.host.TransferAllLeadership(handoverContext)
	n.options.Logger.Info("the node has handed over its leaderships and stops")
}

// getAdvertisedAddress returns the address at which other machines reach listener.
func (n *node) getAdvertisedAddress(listener net.Listener) string {
	host, advertisedPort, err := net.SplitHostPort(n.options.AdvertiseHost)
	if err != nil {
		host = n.options.AdvertiseHost
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	if listener == n.listeners.rpc && advertisedPort != "" {
		port = advertisedPort
	}
	return net.JoinHostPort(host, port)
}

func (n *node) createTransport() {
	var newTLSConfig func() *tls.Config
	if source := n.credentials.nodeCertificates; source != nil {
		newTLSConfig = source.NewMutualConfig
	}
	n.transport = rpc.NewTransport(rpc.Options{
		Self:     model.Peer{ID: n.directory.identity.NodeID, Address: n.getAdvertisedAddress(n.listeners.rpc)},
		Listener: n.listeners.rpc, ClusterID: n.directory.identity.ClusterID, Logger: n.options.Logger,
		Admission: n.admission, MaxInFlightBytes: max(n.getMemoryShare(rpcLanePercent), minRPCLaneBytes),
		Registerer: n.registry, NewTLSConfig: newTLSConfig, Dial: n.options.Platform.Dial,
	})
}

func (n *node) createControl() error {
	roles, err := catalog.ParseRoles(n.options.Roles)
	if err != nil {
		return err
	}
	configuration, scheme := &n.options.Config, "http://"
	if configuration.Security.TLS.CertificateFile != "" {
		scheme = "https://"
	}
	n.control = control.NewClient(control.Options{
		Transport: n.transport, ClusterID: n.directory.identity.ClusterID, SaveMembership: n.directory.saveMembership,
		Node: catalog.Node{Name: n.options.Name, URL: scheme + n.getAdvertisedAddress(n.listeners.http),
			Zone: n.options.Zone, Roles: roles},
		SaveClusterVersion: n.directory.saveClusterVersion, CheckFailure: n.checkFailure,
		IsDuplicate:         n.directory.hasMarker(duplicateFileName),
		SaveDuplicate:       func(isSet bool) error { return n.directory.saveMarker(duplicateFileName, isSet) },
		RedactionFencePath:  n.directory.getPath(redactionFenceFileName),
		FencingPath:         n.directory.getPath(fencingFileName),
		SavedClusterVersion: n.directory.identity.ClusterVersion,
		SeedAddresses:       n.options.JoinAddresses,
		SavedAddresses:      n.directory.identity.CatalogAddresses,
		ReportShards:        func() []control.ShardReport { return n.shards.ReportShards() },
		PrepareCuts:         func(ctx context.Context, ranges []model.LogRange) { n.rollups.PrepareCuts(ctx, ranges) },
		ListSpreadTenants:   func() []string { return n.shards.ListSpreadTenants() },
		ListOldestWatermarks: func(shard model.ShardID, losesLog bool) map[string]int64 {
			return n.shards.ListOldestWatermarks(shard, losesLog)
		},
		EncodeShardSnapshot: func(shard model.ShardID, index uint64) []byte {
			return n.shards.EncodeRecoverySnapshot(shard, index)
		},
		FlushShard:      func(ctx context.Context, id model.ShardID) error { return n.shards.FlushShard(ctx, id) },
		ReportDisk:      func() catalog.DiskUsage { return n.store.GetDiskUsage() },
		ReportLatencies: n.latencies.GetReport,
		IsCatchingUp:    func() bool { return n.rollups.IsCatchingUp() },
		Admission:       n.admission,
		CompletePlan: func(ctx context.Context, plan *catalog.Plan, selector catalog.Selector) error {
			return n.lookups.CompletePlan(ctx, plan, selector)
		},
		CanHaveBackup: func(ctx context.Context) bool { return n.backups != nil && n.backups.CanHaveBackup(ctx) },

		Retention:  buildRetentionPolicy(configuration),
		GetMaxPins: func(tenant string) int { return configuration.GetTenant(tenant).MaxSnapshots },
		Lease:      configuration.Snapshots.Lease, ReplacementDelay: configuration.Cluster.ReplacementDelay,
		MaxShardVoters: configuration.Cluster.ShardVoters, Logger: n.options.Logger, Registerer: n.registry,
	})
	return nil
}

func (n *node) openHost() error {
	options := consensus.Options{
		Transport: n.transport, Logger: n.options.Logger,
		Registerer: n.registry,
		StampPath:  filepath.Join(n.options.Platform.StampDirectory, "epochstore-"+n.transport.Self().ID.String()),
		NewStateMachine: func(group *consensus.Group) consensus.StateMachine {
			if group.ID() == control.CatalogGroup {
				return n.control.NewStateMachine(group)
			}
			return n.shards.NewStateMachine(group)
		},
		Payloads:       shard.PayloadCodec{},
		ResolveAddress: n.control.ResolveAddress, ListNodes: n.control.ListPeers, IsNodeLost: n.control.IsNodeLost,
		IsNodeRetired: n.control.IsNodeRetired, IsNodeFenced: n.control.IsNodeFenced,
		IsNodeBehind:  func(id model.NodeID) bool { return n.admission.GetPeerLoad(id).WasBehind },
		ListZoneNodes: n.control.ListZonePeers,
		OnSpareChange: n.store.SetSpareLogBytes, OnSync: n.recordSync, OnPoll: n.latencies.RecordRoundTrip,
		GetRecentStall: n.latencies.GetRecentStall,
	}
	n.configureOutsideStamps(&options)
	return retryRead(context.Background(), func() (err error) {
		options.FileSystem, err = n.options.Platform.OpenLogDirectory(n.directory.getPath(raftDirectoryName))
		if err == nil {
			n.host, err = consensus.Open(options)
		}
		return err
	}, n.directory.probeDevice)
}
