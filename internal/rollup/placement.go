package rollup

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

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
	// failureBackoff is how long a node is avoided after a failed call. The catalog reports a dead node sooner.
	failureBackoff = 3 * time.Second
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

// placement ranks the nodes for each partition by rendezvous hashing, so that a standby succeeds its owner.
type placement struct {
	listNodes func() []*catalog.Node

	mutex    sync.Mutex
	failures map[model.NodeID]time.Time
	members  []member
	ranks    *[PartitionCount][]model.Peer
}

type member struct {
	model.Peer
	isDraining, isLost bool
}

// assignment is the placement at one moment. It is immutable.
type assignment struct {
	ranks     *[PartitionCount][]model.Peer
	unhealthy []model.NodeID
}

func (p *placement) reportFailure(node model.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failures == nil {
		p.failures = map[model.NodeID]time.Time{}
	}
	p.failures[node] = time.Now()
}

func (p *placement) getAssignment() (current assignment) {
	nodes := p.listNodes()
	members := make([]member, 0, len(nodes))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, node := range nodes {
		if node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0 {
			members = append(members, member{node.Peer, node.Draining, node.Lost})
		}
		if failedAt, exists := p.failures[node.ID]; !node.Up || exists && time.Since(failedAt) < failureBackoff {
			current.unhealthy = append(current.unhealthy, node.ID)
		}
	}
	if p.ranks == nil || !slices.Equal(members, p.members) {
		p.members, p.ranks = members, rankNodes(members)
	}
	current.ranks = p.ranks
	return current
}

// rankNodes puts a draining node right after the replicas, so that they can copy its partitions. It omits lost nodes
// only after balancing, so that a loss changes no other node's rank.
func rankNodes(members []member) *[PartitionCount][]model.Peer {
	ranks := new([PartitionCount][]model.Peer)
	for partition, sortedMembers := range sortMembers(members) {
		var replicas, others []model.Peer
		for _, node := range sortedMembers {
			switch {
			case node.isLost:
			case len(replicas) < replicaCount && !node.isDraining:
				replicas = append(replicas, node.Peer)
			case len(others) < rankedNodeCount-replicaCount:
				others = append(others, node.Peer)
			}
		}
		ranks[partition] = slices.Concat(replicas, others)
	}
	return ranks
}

// sortMembers orders members for each partition by their hash, and then swaps owners with their standbys while that
// evens out the owned partitions. A fleet-wide read waits for the busiest owner.
func sortMembers(members []member) [][]member {
	orders, ownedCounts := make([][]member, PartitionCount), map[model.NodeID]int{}
	for partition := 0; partition < PartitionCount && len(members) > 0; partition++ {
		key := []byte{byte(partition), byte(partition >> 8)}
		orders[partition] = slices.SortedFunc(slices.Values(members), func(left, right member) int {
			return cmp.Compare(xxh3.HashSeed(key, uint64(left.ID)), xxh3.HashSeed(key, uint64(right.ID)))
		})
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

// listHealthyNodes returns the healthy nodes among the first rankCount of partition.
func (a assignment) listHealthyNodes(partition Partition, rankCount int) []model.Peer {
	rankedPeers := a.ranks[partition]
	return slices.DeleteFunc(slices.Clone(rankedPeers[:min(len(rankedPeers), rankCount)]), func(node model.Peer) bool {
		return slices.Contains(a.unhealthy, node.ID)
	})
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

// findOwner returns the first healthy node of partition, or the zero Peer. It skips avoidedNodeIDs only for a replica.
func (a assignment) findOwner(partition Partition, avoidedNodeIDs ...model.NodeID) model.Peer {
	for rank, node := range a.ranks[partition] {
		if rank < replicaCount && !slices.Contains(a.unhealthy, node.ID) && !slices.Contains(avoidedNodeIDs, node.ID) {
			return node
		}
	}
	for _, node := range a.ranks[partition] {
		if !slices.Contains(a.unhealthy, node.ID) {
			return node
		}
	}
	return model.Peer{}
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
	current, owners := r.placement.getAssignment(), make([]model.Peer, len(partitions))
	for index, partition := range partitions {
		owners[index] = current.findOwner(partition, avoidedNodeIDs...)
	}
	return owners
}

// ReportFailure makes this node prefer the standbys of node for a few seconds.
func (r *Reader) ReportFailure(node model.NodeID) { r.placement.reportFailure(node) }
