package rollup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	gapsMethod  = "rollup.gaps.v1"
	peerTimeout = 5 * time.Second
)

// gapsResponse is the cells that the current replicas of a node lack.
type gapsResponse struct {
	Gaps      map[Partition]segment.Regions `cbor:"1,keyasint"`
	Floors    layerFloors                   `cbor:"2,keyasint"`
	Unchecked map[Partition]uncheckedTimes  `cbor:"3,keyasint,omitempty"`
	IsLagging bool                          `cbor:"4,keyasint,omitempty"` // One of them is more than maxRebuildLag behind.
}

func (s *replicaSet) handleGaps(_ context.Context, partitions []Partition) (gapsResponse, error) {
	response := gapsResponse{Gaps: map[Partition]segment.Regions{}, Unchecked: map[Partition]uncheckedTimes{}}
	for _, r := range s.listCurrentReplicas() {
		if slices.Contains(partitions, r.partition) {
			response.Unchecked[r.partition], response.Gaps[r.partition] = r.getUnchecked(), r.getNewestView().gaps
			response.IsLagging = response.IsLagging || r.getLag(s.options.Catalog.State().GetNewestEpoch()) > maxRebuildLag
		}
	}
	response.Floors = *s.floors.Load()
	return response, nil
}

// peerReplica is another node's replica of a partition.
type peerReplica struct {
	node   model.Peer
	gaps   segment.Regions
	floors *layerFloors
	// isPreferred is true if the node ranks above this one. It then rebuilds from rows, and this one copies the result.
	isPreferred bool
	isAssigned  bool // Only then does it rebuild its gaps.
	isLagging   bool
	unchecked   uncheckedTimes
}

// listPeerReplicas returns the reachable other replicas of the partitions of replicas.
func (s *replicaSet) listPeerReplicas(ctx context.Context, replicas []*replica) map[Partition][]peerReplica {
	current, byNode := s.placement.getAssignment(), map[model.Peer][]Partition{}
	for _, r := range replicas {
		for _, node := range current.listHealthyNodes(r.partition) {
			if node.ID != s.self.ID {
				byNode[node] = append(byNode[node], r.partition)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	peers := map[Partition][]peerReplica{}
	for node, partitions := range byNode {
		calls.Go(func() {
			// A node that fails to answer is no source.
			response, _ := rpc.Invoke[[]Partition, gapsResponse](ctx, s.options.Transport, node, rpc.Bulk, gapsMethod,
				partitions)
			mutex.Lock()
			defer mutex.Unlock()
			for partition, gaps := range response.Gaps {
				rank := current.findRank(partition, node.ID)
				peers[partition] = append(peers[partition], peerReplica{
					node: node, gaps: gaps, floors: &response.Floors, unchecked: response.Unchecked[partition],
					isPreferred: rank < current.findRank(partition, s.self.ID), isAssigned: rank < replicaCount,
					isLagging: response.IsLagging,
				})
			}
		})
	}
	calls.Wait()
	return peers
}
