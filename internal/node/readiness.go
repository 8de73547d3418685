package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	contactPollInterval = 500 * time.Millisecond
	// Polls are counted, so that a pause of this process is no loss of contact. An unreachable node is replaced, whereas an
	// isolated one only leaves the load balancer.
	unreachablePollCount, isolatedPollCount = 20, 3
	// recentContactAge is several of the intervals at which nodes poll each other.
	recentContactAge = 3 * time.Second
)

var (
	errDiskStalled = errors.New("the node cannot write its log; its disk is full or failing")
	errUnreachable = errors.New(
		"no other node reaches this one; check --advertise-host, the firewall and the node's certificate")
	errIsolated = errors.New("the node reaches neither the catalog nor the replicas of most shards")
)

// contactMonitor counts the consecutive polls in which the node lacked each kind of contact.
type contactMonitor struct {
	unreachableCount atomic.Int64
	isolatedCount    atomic.Int64
}

func (m *contactMonitor) recordPoll(isUnreachable, isIsolated bool) {
	for count, lacksContact := range map[*atomic.Int64]bool{&m.unreachableCount: isUnreachable, &m.isolatedCount: isIsolated} {
		if lacksContact {
			count.Add(1)
		} else {
			count.Store(0)
		}
	}
}

func (m *contactMonitor) isUnreachable() bool {
	return m.unreachableCount.Load() >= unreachablePollCount
}

func (m *contactMonitor) isIsolated() bool { return m.isolatedCount.Load() >= isolatedPollCount }

func (n *node) monitorContact(ctx context.Context) {
	for admission.Sleep(ctx, contactPollInterval) == nil {
		// Shards exist only with several nodes, of which the catalog's leader or its followers poll this one.
		shards, hasLease := n.control.State().ListShards(), n.control.HasReadLease()
		n.contact.recordPoll(hasLease && len(shards) > 0 && time.Since(n.host.GetIncomingPollTime()) > recentContactAge,
			!hasLease && !n.reachesMostShards(shards))
		if !n.isCaughtUp.Load() {
			_ = n.checkReady() // It ends the state of a new member, also if nothing polls /ready.
		}
	}
}

// reachesMostShards reports whether this node could still take most writes. If readiness needed the catalog, its outage
// would take all nodes out of a load balancer, and stop ingest too.
func (n *node) reachesMostShards(shards []*catalog.Shard) bool {
	isUnreachable := func(id model.NodeID) bool {
		return id != n.control.Self().ID && time.Since(n.host.GetOutgoingPollTime(id)) > recentContactAge
	}
	shards = slices.DeleteFunc(shards, (*catalog.Shard).IsPending)
	reachableCount := 0
	for _, shard := range shards {
		if 2*len(slices.DeleteFunc(slices.Clone(shard.Voters), isUnreachable)) > len(shard.Voters) {
			reachableCount++
		}
	}
	return 2*reachableCount > len(shards)
}

// checkServing returns why the node can be no replica at present, or nil.
func (n *node) checkServing() error {
	switch {
	case n.host.IsDiskStalled():
		return errDiskStalled
	case n.contact.isUnreachable():
		return errUnreachable
	}
	return nil
}

// checkFailure returns why the replicas and copies of this node must not count, or nil.
func (n *node) checkFailure() error {
	if damage := n.damage.Load(); damage != nil {
		return *damage
	}
	return n.checkServing()
}

// checkReady returns why the node should not receive requests, or nil.
func (n *node) checkReady() error {
	if n.isStopping.Load() {
		return errors.New("the node is shutting down")
	}
	if err := cmp.Or(n.checkServing(), n.control.CheckRegistration()); err != nil {
		return err
	}
	if !n.isCaughtUp.Load() {
		if err := n.checkCaughtUp(); err != nil {
			return err
		}
		n.isCaughtUp.Store(true)
	}
	if n.contact.isIsolated() && !n.control.HasReadLease() {
		return errIsolated
	}
	return n.control.CheckDegradation()
}

// checkCaughtUp returns nil once the next node can be restarted or replaced.
func (n *node) checkCaughtUp() error {
	state, self := n.control.State(), n.control.Self().ID
	epoch, member := state.GetNewestEpoch(), state.GetNode(self)
	if epoch == nil || member == nil {
		return fmt.Errorf(
			"the cluster needs %d nodes, of which %d with the catalog role and %d with the hot role, and has %d nodes",
			state.GetCluster().InitialNodeCount, catalog.MinVoterCount, catalog.MinVoterCount, len(state.ListNodes()))
	}
	if n.host.GetIncomingPollTime().IsZero() {
		return errUnreachable
	}
	observations := n.control.GetObservations()
	if slices.Contains(observations.CatalogVoters, self) {
		if group := n.host.GetGroup(control.CatalogGroup); group == nil || group.Status().Leader.ID == 0 {
			return errors.New("the replica of the catalog has not rejoined its group")
		}
	}
	for _, shard := range state.ListShards() {
		if shard.IsPending() {
			continue
		}
		if shard.Leader == 0 {
			return fmt.Errorf("shard=%d has not elected a leader", shard.ID)
		}
		if slices.Contains(shard.DesiredNodes, self) {
			group := n.host.GetGroup(control.GetShardGroup(shard.ID))
			if group == nil || group.Status().AppliedIndex < epoch.Cuts.GetIndex(shard.ID) {
				return fmt.Errorf("the replica of shard=%d has not reached index=%d", shard.ID, epoch.Cuts.GetIndex(shard.ID))
			}
		}
	}
	if !n.isReconciled.Load() {
		return errors.New("the part files on disk have not been compared with the catalog")
	}
	if !n.directory.hasMarker(newMemberFileName) {
		return nil
	}
	observations.HasBucket = n.objectMonitor.Client != nil
	if repair := state.DescribePendingRepair(member.Roles, observations); repair != "" {
		return fmt.Errorf("the node is new, and the cluster is being repaired: %s", repair)
	}
	return n.directory.saveMarker(newMemberFileName, false)
}
