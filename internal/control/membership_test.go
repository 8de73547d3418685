package control

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/porttest"
	"github.com/epochstore/epochstore/internal/waittest"
	"github.com/epochstore/epochstore/internal/wal"
)

// hangingDisk blocks every fsync of a file while a test holds mutex.
type hangingDisk struct {
	wal.FileSystem
	mutex sync.RWMutex
}

type hangingFile struct {
	wal.File
	disk *hangingDisk
}

func (d *hangingDisk) OpenFile(name string) (wal.File, error) {
	file, err := d.FileSystem.OpenFile(name)
	return hangingFile{file, d}, err
}

func (f hangingFile) Sync() error {
	f.disk.mutex.RLock()
	defer f.disk.mutex.RUnlock()
	return f.File.Sync()
}

func cutLink(first, second *testNode) {
	first.network.Cut(first.Self().Address, second.Self().Address)
	first.network.Cut(second.Self().Address, first.Self().Address)
}

func TestConcurrentInitializeCreatesOneCatalog(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, func(int, *Client) {})
	// Each has passed the check for an existing cluster before any has committed.
	var creators []*testNode
	for _, node := range slices.Backward(nodes) {
		if err := node.reserveCreation(t.Context()); err == nil {
			creators = append(creators, node)
		} else if !model.HasCode(err, model.CodeConflict) {
			t.Fatal(err)
		}
	}
	if len(creators) != 1 {
		t.Fatalf("creator_count=%d, expected 1", len(creators))
	}
	if err := nodes[0].Initialize(t.Context(), nodes[0].host, 1, 3); !model.HasCode(err, model.CodeConflict) {
		t.Errorf("error=%v, expected a conflict", err)
	}
	requireSuccess(t, creators[0].Initialize(t.Context(), creators[0].host, 1, 3))
}

func TestReleaseNeedsNoLinkBetweenFollowers(t *testing.T) {
	t.Parallel()
	_, followers := waitForRoles(t, startCatalog(t))
	snapshot, err := followers[0].Pin(t.Context(), "tenant", nil)
	requireSuccess(t, err)
	cutLink(followers[0], followers[1])
	waitUntil(t, "the release", func() bool {
		err := followers[0].Release(t.Context(), "tenant", snapshot.ID)
		return err == nil || model.HasCode(err, model.CodeGone)
	})
	if _, err := followers[1].ResolveSnapshot(t.Context(), "tenant", snapshot.ID); err == nil {
		t.Error("the other follower resolved a released snapshot")
	}
}

func TestRunningNodeIsNeitherDeclaredLostNorReplaced(t *testing.T) {
	t.Parallel()
	_, followers := waitForRoles(t, startCatalog(t))
	receiver, running := followers[0], followers[1]
	cutLink(receiver, running)
	duplicate := running.options.Node
	duplicate.ID = 99
	for _, retire := range []func() error{
		func() error { return receiver.DeclareLost(t.Context(), running.options.Node.Name, true) },
		func() error { // As a node of an earlier release proposes it.
			command := catalog.DeclareLostCommand{Node: running.Self().ID}
			return receiver.commit(t.Context(), catalog.Command{DeclareLost: &command})
		},
		func() error { return receiver.commit(t.Context(), catalog.Command{RegisterNode: &duplicate}) },
	} {
		waittest.WaitForSuccess(t, 6*operationTimeout, func() error {
			err := retire()
			if err == nil {
				t.Fatal("a running node was retired")
			}
			if model.HasCode(err, model.CodeConflict) && strings.Contains(err.Error(), "is running") {
				return nil
			}
			return err
		})
	}
	if receiver.IsNodeLost(running.Self().ID) {
		t.Error("a refused declaration has taken effect")
	}
}

func TestFailingNodeStopsCountingAndIsReplaced(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	nodes := startConfiguredCatalog(t, func(index int, client *Client) {
		client.options.ReplacementDelay = livenessTimeout
		client.options.CheckFailure = func() error {
			if index == 2 && isFailing.Load() {
				return errors.New("read-only file system")
			}
			return nil
		}
	})
	waitForRoles(t, nodes)
	observer, id := nodes[0], nodes[2].Self().ID
	isHealthy := func() bool { return observer.GetObservations().IsHealthy(observer.State().GetNode(id)) }
	waitUntil(t, "a healthy node", isHealthy)
	isFailing.Store(true)
	waitUntil(t, "a node that is up, lost and ineligible", func() bool {
		node := observer.State().GetNode(id)
		return node.Up && node.Lost && !node.IsEligible(catalog.RoleHot) &&
			observer.GetObservations().Failures[id] == "read-only file system"
	})
	isFailing.Store(false)
	waitUntil(t, "a healthy node", isHealthy)
}

func TestNodeWithAHungDiskIsDown(t *testing.T) {
	t.Parallel()
	leader, followers := waitForRoles(t, startCatalog(t))
	hung := followers[0]
	hung.disk.mutex.Lock()
	resume := sync.OnceFunc(hung.disk.mutex.Unlock)
	defer resume()
	isUp := func() bool { return leader.State().GetNode(hung.Self().ID).Up }
	waitUntil(t, "the node is down", func() bool { return !isUp() })
	resume()
	waitUntil(t, "the node is up", isUp)
}

func TestUpgradeIsNotFinalizedDirectlyAfterAMemberStops(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, func(int, *Client) {})
	requireSuccess(t, nodes[0].host.CreateGroup(CatalogGroup, []model.Peer{nodes[0].Self()}))
	requireSuccess(t, nodes[0].commit(t.Context(), catalog.Command{Initialize: &catalog.InitializeCommand{
		Cluster: catalog.Cluster{ID: 1, ShardCount: 1, InitialNodeCount: len(nodes)}, WallTime: time.Now().UnixNano(),
		ClusterVersion: model.MinClusterVersion,
	}}))
	leader, followers := waitForRoles(t, nodes)
	followers[0].stop()
	err := leader.RaiseVersion(t.Context())
	if version := leader.State().GetClusterVersion(); err == nil || version != model.MinClusterVersion {
		t.Errorf("error=%v cluster_version=%d, expected a refusal", err, version)
	}
}

func TestNodeRegistersAgainAfterACopyOfItsDirectory(t *testing.T) {
	t.Parallel()
	leader, followers := waitForRoles(t, startCatalog(t))
	original := followers[0].options.Node
	copiedNode := original
	copiedNode.Address = porttest.ReserveAddress(t)
	waittest.WaitForSuccess(t, time.Minute, func() error {
		return leader.commit(t.Context(), catalog.Command{RegisterNode: &copiedNode})
	})
	waitUntil(t, "the catalog has the running node's address", func() bool {
		return leader.state.GetNode(original.ID).Address == original.Address
	})
}

func TestUnreachedCopyOfADirectoryDelaysItsNextRegistration(t *testing.T) {
	t.Parallel()
	leader, followers := waitForRoles(t, startCatalog(t))
	original := followers[0]
	copied := &membership{
		catalogAccess: &catalogAccess{options: original.options, state: original.state}, duplicateTimeout: time.Hour,
	}
	copied.options.Node.Address = porttest.ReserveAddress(t)
	var output bytes.Buffer
	copied.options.Logger = slog.New(slog.NewTextHandler(&output, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 5*heartbeatInterval)
	defer cancel()
	copied.restoreRegistration(ctx, func() time.Time { return time.Time{} })
	if address := leader.state.GetNode(original.Self().ID).Address; output.Len() > 0 ||
		address != original.options.Node.Address {
		t.Errorf("the catalog has address=%s, and the copy has logged %q", address, output.String())
	}
}

func TestCatalogsWithOneAncestorIssueDifferentCopyIDs(t *testing.T) {
	t.Parallel()
	leader, _ := waitForRoles(t, startCatalog(t))
	const importedID = 1 << 60
	reserveAfter := func(command catalog.Command) (id model.CopyID) {
		waittest.WaitForSuccess(t, time.Minute, func() error {
			if err := leader.commit(t.Context(), command); err != nil && !model.HasCode(err, model.CodeConflict) {
				return err
			}
			locations, err := leader.ReserveCopies(t.Context(), []catalog.Location{{Tier: model.Cold}})
			if err == nil {
				id = locations[0].Copy
			}
			return err
		})
		return id
	}
	// Without a gap, each ID is a function of the commands before it. A gap below 100 has a probability of 1e-10.
	afterImport := reserveAfter(catalog.Command{Import: &catalog.ImportCommand{SourceCluster: 2, Parts: []catalog.Part{
		{ID: 1, Kind: catalog.Rewritten, Locations: []catalog.Location{{Copy: importedID, Tier: model.Cold}}},
	}}})
	afterRegistration := reserveAfter(catalog.Command{RegisterNode: &leader.options.Node})
	afterUpgrade := reserveAfter(catalog.Command{RaiseVersion: &catalog.RaiseVersionCommand{}})
	if afterImport < importedID+1<<32+100 || afterRegistration < afterImport+100 || afterUpgrade < afterRegistration+100 {
		t.Errorf("copy_id=%d after the import, %d after the registration and %d after the upgrade, expected gaps",
			afterImport, afterRegistration, afterUpgrade)
	}
}

func TestFormerCatalogAddressesStopBeingSeeds(t *testing.T) {
	t.Parallel()
	formerAddress := porttest.ReserveAddress(t)
	nodes := startConfiguredCatalog(t, func(_ int, client *Client) {
		client.savedAddresses.Store(&[]string{formerAddress})
	})
	waitUntil(t, "the seeds are the catalog's current addresses", func() bool {
		seeds := nodes[0].listSeedAddresses()
		return !slices.Contains(seeds, formerAddress) && slices.Contains(seeds, nodes[2].Self().Address)
	})
}

func TestReplacementDoesNotCountOnASilentNode(t *testing.T) {
	t.Parallel()
	leader, _ := waitForRoles(t, startCatalog(t))
	register := func(id model.NodeID, name string) error {
		node := leader.options.Node
		node.ID, node.Name, node.Roles, node.Address = id, name, catalog.RoleWarm, porttest.ReserveAddress(t)
		return leader.commit(t.Context(), catalog.Command{RegisterNode: &node})
	}
	waittest.WaitForSuccess(t, time.Minute, func() error {
		if err := errors.Join(register(11, "first"), register(12, "second")); err != nil {
			return err
		}
		locations, err := leader.ReserveCopies(t.Context(), []catalog.Location{{Node: 11}, {Node: 12}})
		if err != nil || len(leader.state.ListPartsOnNode(11)) > 0 {
			return err
		}
		return leader.CommitFlush(t.Context(), catalog.FlushCommand{
			Log: model.LogRange{Through: 1}, Part: &catalog.Part{Locations: locations},
		})
	})
	waitUntil(t, "the first node is down", func() bool { return !leader.state.GetNode(11).Up })
	waittest.WaitForSuccess(t, time.Minute, func() error {
		if err := register(12, "second"); err != nil { // It is up again, but sends no heartbeat.
			return err
		}
		err := register(13, "first")
		if err == nil {
			t.Fatal("a node was replaced although the other copy of its part is on a silent node")
		}
		if strings.Contains(err.Error(), "last copy") {
			return nil
		}
		return err
	})
}
