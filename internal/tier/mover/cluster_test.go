package mover

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/block"
	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/objsim"
	"github.com/epochstore/epochstore/internal/objstore"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/rpc/rpctest"
	"github.com/epochstore/epochstore/internal/tier"
	"github.com/epochstore/epochstore/internal/tier/disk"
	"github.com/epochstore/epochstore/internal/tier/placer"
	"github.com/epochstore/epochstore/internal/waittest"
)

const (
	testShardCount   = 4
	testPollInterval = 20 * time.Millisecond
	waitTimeout      = time.Minute
	hotAndWarm       = catalog.RoleHot | catalog.RoleWarm
)

// testStartTime is 30 minutes into an hour, so that recent records share a window.
var testStartTime = time.Date(2030, 1, 15, 12, 30, 0, 0, time.UTC)

var testFaults = objsim.Faults{Latency: time.Millisecond, VisibilityDelay: 40 * time.Millisecond, ErrorRate: 0.05}

// testCluster is real stores, movers, sockets and an object store simulator around one shared catalog.State.
type testCluster struct {
	t               *testing.T
	moverOptions    Options
	state           *catalog.State
	simulator       *objsim.Server
	objects         *objstore.Client
	objectURL       string
	objectDirectory string
	elapsed         atomic.Int64 // The simulated time since testStartTime.
	rowCount        int
	expectedRows    []string
	// The next reservationFailureCount calls of ReserveCopies fail.
	reservationFailureCount atomic.Int64
	listManifestParts       func(context.Context, *catalog.Part) ([]catalog.Part, error) // Set it before archiveParts.

	mutex sync.Mutex
	nodes []*testNode
}

type testNode struct {
	*Mover
	status    catalog.NodeStatus // Guarded by testCluster.mutex.
	directory string
	stop      func()
	stopMover func() // The node still serves its copies.
}

type nodeConfig struct {
	roles            catalog.Roles
	zone             string
	objectURL        string // The default is that of testCluster.objects.
	lacksObjectStore bool
	capacityBytes    int64
	diskTimeout      time.Duration // The default is waitTimeout.
	prefersTmpfs     bool          // The node's directory is in /dev/shm if the system has that.
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestCluster(t *testing.T, options Options, nodes ...nodeConfig) *testCluster {
	return newTestClusterAtVersion(t, model.MaxClusterVersion, options, nodes...)
}

func newTestClusterAtVersion(
	t *testing.T, version model.ClusterVersion, options Options, nodes ...nodeConfig,
) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, moverOptions: options, state: catalog.NewState(), objectDirectory: t.TempDir()}
	c.moverOptions.PollInterval, c.moverOptions.GetTime = testPollInterval, c.getTime
	c.moverOptions.CompactStallTimeout = cmp.Or(options.CompactStallTimeout, waitTimeout)
	c.moverOptions.StartVerificationTimeout = cmp.Or(options.StartVerificationTimeout, waitTimeout)
	var err error
	c.simulator, err = objsim.NewServer(c.objectDirectory, testFaults)
	requireSuccess(t, err)
	server := httptest.NewServer(c.simulator)
	t.Cleanup(server.Close)
	c.objectURL = server.URL
	c.objects = c.newObjectClient(c.objectURL)
	c.mustCommit(catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: testShardCount}, WallTime: testStartTime.UnixNano(),
		ClusterVersion: version,
	}})
	c.setRetention(nil)
	place := catalog.PlaceCommand{DesiredNodes: map[model.ShardID][]model.NodeID{}}
	for shard := range model.ShardID(testShardCount) {
		place.DesiredNodes[shard] = nil
	}
	c.mustCommit(catalog.Command{Place: &place})
	for _, config := range nodes {
		c.addNode(config)
	}
	var sealer sync.WaitGroup
	sealer.Go(func() {
		for admission.Sleep(t.Context(), testPollInterval/2) == nil {
			c.advanceTime(testPollInterval / 2)
		}
	})
	t.Cleanup(sealer.Wait)
	c.advanceTime(0)
	c.waitUntil("the planner has the tier ages", func() bool {
		_, isKnown := c.nodes[0].getClusterAges()
		return isKnown
	})
	return c
}

func (c *testCluster) newObjectClient(url string) *objstore.Client {
	objects, err := objstore.New(objstore.Options{
		URL: url, AccessKeyID: "test", SecretAccessKey: "test", RetryTimeout: 2 * time.Second,
	})
	requireSuccess(c.t, err)
	return objects
}

func (c *testCluster) setRetention(tenants map[string]time.Duration) {
	c.mustCommit(catalog.Command{SetRetention: &catalog.RetentionPolicy{Default: 396 * day, Tenants: tenants}})
}

func repeatNode(count int, config nodeConfig) []nodeConfig {
	return slices.Repeat([]nodeConfig{config}, count)
}

func (c *testCluster) getTime() time.Time { return testStartTime.Add(time.Duration(c.elapsed.Load())) }

// advanceTime moves the wall, lease and retention clocks, and seals an epoch.
func (c *testCluster) advanceTime(elapsedTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	seal := catalog.SealCommand{
		WallTime: testStartTime.UnixNano() + c.elapsed.Add(int64(elapsedTime)), Elapsed: elapsedTime,
	}
	for _, node := range c.nodes {
		node.status.Disk = node.store.GetDiskUsage()
		seal.Nodes = append(seal.Nodes, node.status)
	}
	c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(catalog.Command{Seal: &seal}))
}

func (c *testCluster) createNodeDirectory(config nodeConfig) string {
	if config.prefersTmpfs {
		if parent, err := os.MkdirTemp("/dev/shm", "tier-test-"); err == nil {
			c.t.Cleanup(func() { _ = os.RemoveAll(parent) })
			return filepath.Join(parent, "parts") // ObjectScrubPath is beside it.
		}
	}
	return c.t.TempDir()
}

func (c *testCluster) addNode(config nodeConfig) *testNode {
	id := model.NodeID(len(c.nodes) + 1)
	node := &testNode{directory: c.createNodeDirectory(config), status: catalog.NodeStatus{ID: id}}
	c.startNode(node, config)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) startNode(node *testNode, config nodeConfig) {
	transport := rpctest.NewTransportWithTimeout(c.t, node.status.ID, waitTimeout/2)
	objects := c.objects
	if config.objectURL != "" {
		objects = c.newObjectClient(config.objectURL)
	} else if config.lacksObjectStore {
		objects = nil
	}
	store, err := tier.OpenStore(tier.Options{
		Directory: node.directory, Catalog: c, Transport: transport, Objects: objects,
		ListManifestParts: func(ctx context.Context, manifest *catalog.Part) ([]catalog.Part, error) {
			return c.listManifestParts(ctx, manifest)
		},
		CapacityBytes: config.capacityBytes, DiskTimeout: cmp.Or(config.diskTimeout, waitTimeout),
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", uint64(node.status.ID)),
	})
	requireSuccess(c.t, err)
	options := c.moverOptions
	options.ObjectScrubPath, options.ColdHorizonPath = node.directory+".json", node.directory+".horizon"
	mover := New(store, options)
	c.mutex.Lock()
	node.Mover, node.status.Up, node.status.Lost = mover, true, false
	c.mutex.Unlock()
	c.mustCommit(catalog.Command{RegisterNode: &catalog.Node{
		Peer: transport.Self(), Name: node.status.ID.String(), Zone: config.zone, Roles: config.roles,
		Disk:       store.GetDiskUsage(),
		MaxVersion: model.MaxClusterVersion,
	}})
	requireSuccess(c.t, mover.Reconcile(c.t.Context()))
	node.stop, node.stopMover = runMover(c.t, mover, transport)
}

func runMover(t *testing.T, mover *Mover, transport *rpc.Transport) (stop, stopMover func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { mover.Run(ctx) })
	stop = func() {
		cancel()
		_ = transport.Close()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop, func() {
		cancel()
		group.Wait()
	}
}

// setLiveness changes what the catalog believes about a node.
func (c *testCluster) setLiveness(node *testNode, isUp, isLost bool) {
	c.mutex.Lock()
	node.status.Up, node.status.Lost = isUp, isLost
	c.mutex.Unlock()
	c.advanceTime(0)
}

func (c *testCluster) getNode(id model.NodeID) *testNode { return c.nodes[id-1] }

func (c *testCluster) apply(command catalog.Command) (catalog.Result, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result := c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(command))
	if result.Error != nil {
		return result, result.Error
	}
	return result, nil
}

func (c *testCluster) commit(command catalog.Command) error {
	_, err := c.apply(command)
	return err
}

func (c *testCluster) mustCommit(command catalog.Command) {
	c.t.Helper()
	requireSuccess(c.t, c.commit(command))
}

func (c *testCluster) State() *catalog.State      { return c.state }
func (c *testCluster) Sync(context.Context) error { return nil }

func (c *testCluster) ReserveCopies(_ context.Context, locations []catalog.Location) ([]catalog.Location, error) {
	if c.reservationFailureCount.Add(-1) >= 0 {
		return nil, model.Errorf(model.CodeUnavailable, "the catalog has no leader")
	}
	result, err := c.apply(catalog.Command{Reserve: &catalog.ReserveCommand{Locations: locations}})
	return result.Locations, err
}

func (c *testCluster) AbandonCopies(_ context.Context, copies []model.CopyID) error {
	return c.commit(catalog.Command{Abandon: &catalog.AbandonCommand{Copies: copies}})
}

func (c *testCluster) CommitRewrite(_ context.Context, inputs []model.PartID, outputs []catalog.Part) error {
	return c.commit(catalog.Command{Rewrite: &catalog.RewriteCommand{Inputs: inputs, Outputs: outputs}})
}

func (c *testCluster) CommitMerge(_ context.Context, command catalog.RewriteCommand) error {
	return c.commit(catalog.Command{Rewrite: &command})
}

func (c *testCluster) Relocate(
	_ context.Context, id model.PartID, add []catalog.Location, remove []model.CopyID,
) error {
	return c.commit(catalog.Command{Relocate: &catalog.RelocateCommand{Part: id, Add: add, Remove: remove}})
}

func (c *testCluster) UpdateAbsences(_ context.Context, command catalog.AbsenceCommand) error {
	return c.commit(catalog.Command{Absence: &command})
}

func (c *testCluster) Unarchive(_ context.Context, command catalog.ArchiveCommand) error {
	return c.commit(catalog.Command{Unarchive: &command})
}

func (c *testCluster) ConfirmDeleted(_ context.Context, copies []model.CopyID) error {
	return c.commit(catalog.Command{ConfirmDeleted: &catalog.ConfirmDeletedCommand{Copies: copies}})
}

// buildBlock returns distinct, incompressible log rows of 16 services with the given age.
func (c *testCluster) buildBlock(tenant string, age time.Duration, rowCount int) *block.Block {
	rows := make([]blocktest.Row, rowCount)
	for index := range rows {
		c.rowCount++
		rows[index] = blocktest.Row{
			"time": c.getTime().Add(-age), "service": fmt.Sprintf("service-%02d", c.rowCount%16),
			"attr.id": int64(uint64(c.rowCount) * uint64(c.rowCount) * 0x9e3779b97f4a7c15),
		}
	}
	return blocktest.Build(tenant, model.Logs, rows...)
}

// tryFlush commits blocks as the next flushed part of a shard, and returns its entry.
func (c *testCluster) tryFlush(store *tier.Store, shard model.ShardID, blocks ...*block.Block) (*catalog.Part, error) {
	after := c.state.GetShard(shard).FlushedIndex
	var indexedBlocks []*block.Block
	for _, rows := range blocks {
		indexedBlocks = append(indexedBlocks, blocktest.AddLogIndex(rows, after+1))
	}
	file, err := part.Encode(indexedBlocks, part.Options{
		Sections: map[string][]byte{"history": fmt.Append(nil, after)},
	})
	requireSuccess(c.t, err)
	entry, err := store.PutPart(c.t.Context(), file, model.Hot)
	if err != nil {
		return nil, err
	}
	c.mustCommit(catalog.Command{
		Flush: &catalog.FlushCommand{Log: model.LogRange{Shard: shard, After: after, Through: after + 1}, Part: &entry},
	})
	committedPart := c.state.FindCoveragePart(shard, after)
	c.expectedRows = append(c.expectedRows, blocktest.FormatRows(blocks...)...)
	c.advanceTime(0)
	return committedPart, nil
}

func (c *testCluster) flush(shard model.ShardID, blocks ...*block.Block) *catalog.Part {
	c.t.Helper()
	entry, err := c.tryFlush(c.nodes[0].store, shard, blocks...)
	requireSuccess(c.t, err)
	return entry
}

func (c *testCluster) compact() {
	c.t.Helper()
	requireSuccess(c.t, c.nodes[len(c.nodes)-1].Compact(c.t.Context()))
}

// suspendPlanner returns once no job runs. None starts until the first call of resume.
func (c *testCluster) suspendPlanner() (resume func()) {
	planner := c.nodes[0].planner
	c.waitUntil("no job runs", func() bool {
		planner.mutex.Lock()
		isIdle := len(planner.running) == 0
		if !isIdle {
			planner.mutex.Unlock()
		}
		return isIdle
	})
	return sync.OnceFunc(planner.mutex.Unlock)
}

// pin returns the newest epoch, which then stays readable for lease.
func (c *testCluster) pin(lease time.Duration) *catalog.Epoch {
	defer c.advanceTime(0) // A lease starts at the next seal, which must not be a jump in time.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, tenant := range []string{"a", "b"} {
		command := catalog.PinCommand{Tenant: tenant, Lease: lease, MaxPins: 1 << 20}
		c.state.Apply(c.state.GetIndex()+1, catalog.EncodeCommand(catalog.Command{Pin: &command}))
	}
	return c.state.GetNewestEpoch()
}

// readRows returns the sorted rows of the tenants "a" and "b" under an epoch.
func (c *testCluster) readRows(store *tier.Store, epoch *catalog.Epoch) (rows []string, err error) {
	for _, tenant := range []string{"a", "b"} {
		plan, err := c.state.BuildPlan(epoch, catalog.Selector{Tenant: tenant, Times: model.AllTime})
		if err != nil {
			return nil, err
		}
		for _, plannedPart := range plan.Parts {
			reader, err := store.OpenPart(c.t.Context(), plannedPart.Part)
			if err != nil {
				return nil, err
			}
			for index, info := range reader.ListBlocks() {
				if info.Tenant != tenant {
					continue
				}
				decodedBlock, err := reader.ReadBlock(c.t.Context(), index, nil)
				if err != nil {
					return nil, err
				}
				var includedRows []uint32
				name, last := block.ColumnCommitEpoch, uint64(epoch.Number)
				if plannedPart.Kind == catalog.Flushed {
					name, last = block.ColumnLogIndex, epoch.Cuts[plannedPart.Log.Shard]
				}
				for row, position := range decodedBlock.FindColumn(name, block.Int).ExpandInts(0,
					decodedBlock.RowCount) {
					if !plannedPart.IsPartial || uint64(position) <= last {
						includedRows = append(includedRows, uint32(row))
					}
				}
				decodedBlock = decodedBlock.Project(func(other string) bool { return other != name })
				rows = append(rows, blocktest.FormatRows(decodedBlock.Take(includedRows))...)
			}
		}
	}
	slices.Sort(rows)
	return rows, nil
}

func (c *testCluster) verifyRows(node *testNode, epoch *catalog.Epoch, expected []string) {
	c.t.Helper()
	actual, err := c.readRows(node.store, epoch)
	requireSuccess(c.t, err)
	if !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		c.t.Fatalf("epoch=%d has %d rows that differ from the %d expected", epoch.Number, len(actual), len(expected))
	}
}

// verifyNewestRows checks that the newest epoch has every flushed row once.
func (c *testCluster) verifyNewestRows(node *testNode) {
	c.t.Helper()
	c.verifyRows(node, c.state.GetNewestEpoch(), c.expectedRows)
}

func (c *testCluster) listLiveParts() []*catalog.Part {
	return c.state.ListParts((*catalog.Part).IsLive)
}

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	waittest.WaitForSuccess(c.t, waitTimeout, func() error {
		if !isSatisfied() {
			return fmt.Errorf("condition=%q is false; statistics=%+v", description, c.state.ComputeStatistics())
		}
		return nil
	})
}

// waitForAllParts waits until isSatisfied holds for every live and superseded part.
func (c *testCluster) waitForAllParts(description string, isSatisfied func(*catalog.Part) bool) {
	c.t.Helper()
	c.waitUntil(description, func() bool {
		return len(c.state.ListParts(func(entry *catalog.Part) bool { return !isSatisfied(entry) })) == 0
	})
}

// countStoredCopies returns the number of files on all disks and of undeleted objects other than markers.
func (c *testCluster) countStoredCopies() (count int) {
	directories := []string{filepath.Join(c.objectDirectory, "epochstore", "live")}
	for _, node := range c.nodes {
		directories = append(directories, node.directory)
	}
	for _, directory := range directories {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), "_clusters") {
				count++
			}
		}
	}
	return count
}

// waitForUploads must precede a jump in time that ends reservations, because a late upload leaves an object behind.
func (c *testCluster) waitForUploads() {
	c.t.Helper()
	if c.getPlanner().bucket.IsWriteThrough() {
		c.waitForAllParts("no part awaits its upload", func(entry *catalog.Part) bool { return !entry.AwaitsUpload() })
	}
	c.waitUntilNoJobRuns()
}

func (c *testCluster) waitUntilNoJobRuns() {
	planner := c.getPlanner().planner
	c.waitUntil("no job runs", func() bool {
		planner.mutex.Lock()
		defer planner.mutex.Unlock()
		return len(planner.running) == 0
	})
}

// waitUntilOnlyLiveCopiesRemain lets unpinned epochs expire, and waits for the deletion of everything else.
func (c *testCluster) waitUntilOnlyLiveCopiesRemain() {
	c.t.Helper()
	c.waitForUploads()
	c.waitUntil("only the copies of live parts are stored", func() bool {
		c.advanceTime(catalog.RecentEpochLifetime / 8)
		liveCount := 0
		for _, entry := range c.listLiveParts() {
			liveCount += len(entry.Locations)
		}
		return c.countStoredCopies() == liveCount && len(c.state.ListGarbage()) == 0
	})
}

func (c *testCluster) getCopyPath(location catalog.Location) string {
	return c.getNode(location.Node).disk.GetPath(location.Copy, disk.CopySuffix)
}

// corruptCopy inverts every byte of a copy.
func (c *testCluster) corruptCopy(location catalog.Location) {
	data, err := os.ReadFile(c.getCopyPath(location))
	requireSuccess(c.t, err)
	for index := range data {
		data[index] ^= 0xff
	}
	requireSuccess(c.t, os.WriteFile(c.getCopyPath(location), data, fs.ModePerm))
}

// hasIntactCopies reports whether the part now has two files with the expected contents.
func (c *testCluster) hasIntactCopies(id model.PartID) bool {
	entry := c.state.GetPart(id)
	return len(entry.ListFiles()) == placer.MinFileCount &&
		!slices.ContainsFunc(entry.ListFiles(), func(location catalog.Location) bool {
			return disk.VerifyFile(c.getCopyPath(location), disk.IdentifyCopy(entry, location)) != nil
		})
}
