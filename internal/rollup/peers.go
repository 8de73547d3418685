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
}

func (s *replicaSet) handleGaps(_ context.Context, partitions []Partition) (gapsResponse, error) {
	gaps, unchecked := map[Partition]segment.Regions{}, map[Partition]uncheckedTimes{}
	for _, r := range s.listCurrentReplicas() {
		if slices.Contains(partitions, r.partition) {
			unchecked[r.partition], gaps[r.partition] = r.getUnchecked(), r.getNewestView().gaps
		}
	}
	return gapsResponse{gaps, *s.floors.Load(), unchecked}, nil
}

// peerReplica is another node's replica of a partition.
type peerReplica struct {
	node   model.Peer
	gaps   segment.Regions
	floors *layerFloors
	// isPreferred is true if the node ranks above this one. It then rebuilds from rows, and this one copies the result.
	isPreferred bool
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
				isPreferred := current.findRank(partition, node.ID) < current.findRank(partition, s.self.ID)
				peers[partition] = append(peers[partition],
					peerReplica{node, gaps, &response.Floors, isPreferred, response.Unchecked[partition]})
			}
		})
	}
	calls.Wait()
	return peers
}
