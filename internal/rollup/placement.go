package rollup

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// PartitionCount is the number of partitions. The stored rollups depend on it.
	PartitionCount = 512
	// replicaCount is the number of nodes that maintain a partition: its owner and a standby.
	replicaCount = 2
	// rankedNodeCount also includes the nodes that maintained a partition before others joined.
	rankedNodeCount = 6
	// An owner leaves the first of its partitions to a standby whose load is lower by minLoadDifference, and the
	// last at maxLoadDifference. The order is fixed, so that few partitions change between caches.
	minLoadDifference, maxLoadDifference = 0.25, 0.6
)

// Partition is a fixed share of the services of all tenants.
type Partition uint16

// GetPartition returns the partition of a service.
func GetPartition(tenant, service string) Partition {
	return Partition(xxh3.HashStringSeed(service, xxh3.HashString(tenant)) % PartitionCount)
}

// ListPartitions returns all partitions.
func ListPartitions() []Partition {
	partitions := make([]Partition, PartitionCount)
	for index := range partitions {
		partitions[index] = Partition(index)
	}
	return partitions
}

// placement ranks the nodes for each partition by rendezvous hashing, so that a standby succeeds its owner. All nodes
// compute the same ranks from the catalog. They need not agree on the owners, because any node returns the same cells.
type placement struct {
	catalog Catalog
	avoided *avoidance.List

	mutex   sync.Mutex
	members []member
	ranks   *[PartitionCount][]model.Peer
	reports map[model.NodeID]readinessReport // Immutable.
	readAt  time.Time                        // Of the last FindPartitionOwners.
}

type member struct {
	model.Peer
	zone               string // Empty before model.Version050, whose predecessor ignores zones.
	isDraining, isLost bool
}

// assignment is the placement at one moment. It is immutable.
type assignment struct {
	ranks     *[PartitionCount][]model.Peer
	penalties map[model.NodeID]avoidance.Penalty
	loads     map[model.NodeID]float64         // See avoidance.List.SetLoads.
	reports   map[model.NodeID]readinessReport // Nil before the first pollReadiness.
}

func (p *placement) getAssignment() (current assignment) {
	state := p.catalog.State()
	nodes, usesZones := state.ListNodes(), state.GetClusterVersion() >= model.Version050
	members := make([]member, 0, len(nodes))
	current.penalties = map[model.NodeID]avoidance.Penalty{}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, node := range nodes {
		if canHoldReplicas(node) {
			added := member{Peer: node.Peer, isDraining: node.Draining, isLost: node.Lost}
			if usesZones {
				added.zone = node.Zone
			}
			members = append(members, added)
		}
		if penalty := node.GetPenalty(p.avoided); penalty != avoidance.None {
			current.penalties[node.ID] = penalty
		}
	}
	if p.ranks == nil || !slices.Equal(members, p.members) {
		p.members, p.ranks = members, rankNodes(members)
	}
	current.ranks, current.reports, current.loads = p.ranks, p.reports, p.avoided.GetLoads()
	return current
}

func canHoldReplicas(node *catalog.Node) bool {
	return node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0
}

// rankNodes puts a draining node right after the replicas, so that they can copy its partitions. It omits lost nodes
// only after balancing, so that a loss moves no other node's replica.
func rankNodes(members []member) *[PartitionCount][]model.Peer {
	ranks := new([PartitionCount][]model.Peer)
	for partition, order := range sortMembers(members) {
		order = slices.DeleteFunc(order, func(node member) bool { return node.isLost })
		replicas := slices.DeleteFunc(slices.Clone(order), func(node member) bool { return node.isDraining })
		separateZones(replicas)
		for _, node := range slices.Concat(replicas[:min(len(replicas), replicaCount)], order) {
			if len(ranks[partition]) < rankedNodeCount && !slices.Contains(ranks[partition], node.Peer) {
				ranks[partition] = append(ranks[partition], node.Peer)
			}
		}
	}
	return ranks
}

// separateZones moves the first member outside the zone of order[0], if there is one, to index 1.
func separateZones(order []member) {
	if index := slices.IndexFunc(order, func(node member) bool { return node.zone != order[0].zone }); index > 1 {
		standby := order[index]
		copy(order[2:], order[1:index])
		order[1] = standby
	}
}

// sortMembers orders members for each partition by their hash, and then swaps owners with their standbys while that
// evens out the owned partitions. A fleet-wide read waits for the busiest owner.
func sortMembers(members []member) [][]member {
	orders, ownedCounts := make([][]member, PartitionCount), map[model.NodeID]int{}
	for partition := 0; partition < PartitionCount && len(members) > 0; partition++ {
		key := []byte{byte(partition), byte(partition >> 8)}
		orders[partition] = slices.SortedFunc(slices.Values(members), func(left, right member) int {
			return cmp.Compare(left.ID.ComputeRendezvousHash(key), right.ID.ComputeRendezvousHash(key))
		})
		separateZones(orders[partition])
		ownedCounts[orders[partition][0].ID]++
	}
	for hasSwapped := len(members) >= replicaCount; hasSwapped; {
		hasSwapped = false
		for _, order := range orders {
			if owner, standby := order[0], order[1]; ownedCounts[owner.ID] > ownedCounts[standby.ID]+1 {
				order[0], order[1], hasSwapped = standby, owner, true
				ownedCounts[owner.ID]--
				ownedCounts[standby.ID]++
			}
		}
	}
	return orders
}

// getReadiness returns that of node's replica of partition. Without reports, only the ranks decide.
func (a assignment) getReadiness(partition Partition, node model.NodeID) readiness {
	if a.reports == nil {
		return replicaReady
	}
	if levels := a.reports[node].Levels; int(partition) < len(levels) {
		return levels[partition]
	}
	return replicaAbsent
}

// listHealthyNodes returns the reachable nodes of partition, by descending getPriority and then by rank.
func (a assignment) listHealthyNodes(partition Partition) []model.Peer {
	nodes := slices.DeleteFunc(slices.Clone(a.ranks[partition]), func(node model.Peer) bool {
		return a.penalties[node.ID] == avoidance.Unreachable
	})
	slices.SortStableFunc(nodes, func(left, right model.Peer) int {
		return a.getPriority(partition, right.ID) - a.getPriority(partition, left.ID)
	})
	return nodes
}

// getPriority ascends with readiness. The complete replica of a degraded node follows all other complete ones, but
// precedes those that would have to scan rows.
func (a assignment) getPriority(partition Partition, node model.NodeID) int {
	level := a.getReadiness(partition, node)
	if a.penalties[node] == avoidance.Degraded {
		return 2*int(min(level, replicaLagging)) - 1
	}
	return 2 * int(level)
}

// findRank returns the index of node among those of partition, or rankedNodeCount.
func (a assignment) findRank(partition Partition, node model.NodeID) int {
	for rank, rankedPeer := range a.ranks[partition] {
		if rankedPeer.ID == node {
			return rank
		}
	}
	return rankedNodeCount
}

// findOwner returns the first of listHealthyNodes, or the zero Peer. It skips avoidedNodeIDs only for a replica without
// gaps, and a slow node only for one that is also current.
func (a assignment) findOwner(partition Partition, avoidedNodeIDs ...model.NodeID) model.Peer {
	minReadiness, maxPenalty := replicaReady, avoidance.None
	if len(avoidedNodeIDs) > 0 { // A node that was slow earlier can answer sooner than one that is slow now.
		minReadiness, maxPenalty = replicaLagging, avoidance.Degraded
	}
	for _, node := range a.listNodesByLoad(partition) {
		isAvoided := a.penalties[node.ID] > maxPenalty || slices.Contains(avoidedNodeIDs, node.ID)
		if !isAvoided && a.getReadiness(partition, node.ID) >= minReadiness {
			return node
		}
	}
	return cmp.Or(a.listHealthyNodes(partition)...)
}

// listNodesByLoad is listAssignedNodes, with the standby first if the other node is far busier.
func (a assignment) listNodesByLoad(partition Partition) []model.Peer {
	getLoad := func(node model.Peer) float64 { return a.loads[node.ID] }
	nodes := a.listAssignedNodes(partition)
	threshold := minLoadDifference + (maxLoadDifference-minLoadDifference)*float64(partition)/PartitionCount
	if len(nodes) == replicaCount && getLoad(nodes[0])-getLoad(nodes[1]) > threshold {
		return []model.Peer{nodes[1], nodes[0]}
	}
	return nodes
}

// listAssignedNodes returns the nodes that must maintain a replica of partition.
func (a assignment) listAssignedNodes(partition Partition) []model.Peer {
	return a.ranks[partition][:min(len(a.ranks[partition]), replicaCount)]
}

// FindOwners returns, for each service, the node that reads it fastest, or the zero Peer if there is no such node.
// It prefers a standby to the nodes in avoidedNodeIDs.
func (r *Reader) FindOwners(tenant string, services []string, avoidedNodeIDs ...model.NodeID) []model.Peer {
	partitions := make([]Partition, len(services))
	for index, service := range services {
		partitions[index] = GetPartition(tenant, service)
	}
	return r.FindPartitionOwners(partitions, avoidedNodeIDs...)
}

// FindPartitionOwners is FindOwners for partitions.
func (r *Reader) FindPartitionOwners(partitions []Partition, avoidedNodeIDs ...model.NodeID) []model.Peer {
	if len(partitions) == 0 {
		return nil
	}
	owners := make([]model.Peer, len(partitions))
	if r.store == nil {
		return owners
	}
	r.store.placement.recordRead()
	current := r.store.placement.getAssignment()
	for index, partition := range partitions {
		owners[index] = current.findOwner(partition, avoidedNodeIDs...)
	}
	return owners
}
