package coverage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

// callReplicas returns the results of calls that together have each of items once. An item goes to the first replica
// of its shard that is not in failedPeers, so that all nodes select the same one, and without any to this node.
func callReplicas[Item, Result any](
	ctx context.Context, s *Service, items []Item, getShard func(Item) model.ShardID, failedPeers []model.Peer,
	call func(context.Context, model.Peer, []Item) (Result, error),
) ([]Result, error) {
	self, itemsByPeer := s.options.Transport.Self(), map[model.Peer][]Item{}
	for _, item := range items {
		candidates := slices.DeleteFunc(append(s.listReplicas(getShard(item)), self),
			func(peer model.Peer) bool { return slices.Contains(failedPeers, peer) })
		itemsByPeer[candidates[0]] = append(itemsByPeer[candidates[0]], item)
	}
	peers := slices.Collect(maps.Keys(itemsByPeer))
	results := make([][]Result, len(peers))
	err := admission.ForEach(ctx, len(peers), len(peers), func(ctx context.Context, index int) error {
		peer := peers[index]
		result, err := call(ctx, peer, itemsByPeer[peer])
		results[index] = []Result{result}
		// This node has already tried every copy of a table.
		if err != nil && ctx.Err() == nil && peer.ID != self.ID && !isOverInstanceLimit(err) {
			excludedPeers := append(slices.Clip(failedPeers), peer)
			results[index], err = callReplicas(ctx, s, itemsByPeer[peer], getShard, excludedPeers, call)
		}
		return err
	})
	return slices.Concat(results...), err
}

// epochState is what another node needs of a snapshot.
type epochState struct {
	Tenant string            `cbor:"1,keyasint"`
	Number model.EpochNumber `cbor:"2,keyasint"`
	Cuts   []uint64          `cbor:"3,keyasint"`
	Clock  epochClock        `cbor:"4,keyasint"`

	RecoveryEpoch model.EpochNumber `cbor:"5,keyasint,omitempty"`
}

func (e *epochState) getPartitionKey(partition int) partitionKey {
	return partitionKey{e.Tenant, partition, e.Number, e.RecoveryEpoch}
}

// selection is some services of one partition, or all if it names none.
type selection struct {
	Partition int      `cbor:"1,keyasint"`
	Services  []string `cbor:"2,keyasint,omitempty"`
}

type partitionRequest[Parameters any] struct {
	Epoch      epochState  `cbor:"1,keyasint"`
	Selections []selection `cbor:"2,keyasint"`
	Parameters Parameters  `cbor:"3,keyasint"`
}

// callPartitions sends a partitionRequest to the nodes that evaluate services, or all services if there are none.
func callPartitions[Parameters any](
	ctx context.Context, s *Service, method string, snapshot catalog.Snapshot, services []string, parameters Parameters,
) ([][]byte, error) {
	selections := make([]selection, shard.PartitionCount)
	for partition := range selections {
		selections[partition].Partition = partition
	}
	if len(services) > 0 {
		for _, service := range slices.Compact(slices.Sorted(slices.Values(services))) {
			partitionSelection := &selections[shard.GetPartition(service)]
			partitionSelection.Services = append(partitionSelection.Services, service)
		}
		selections = slices.DeleteFunc(selections, func(partitionSelection selection) bool {
			return len(partitionSelection.Services) == 0
		})
	}
	epoch := epochState{snapshot.Tenant, snapshot.Epoch.Number, snapshot.Epoch.Cuts, newClock(snapshot), snapshot.Epoch.RecoveryEpoch}
	getShard := func(partitionSelection selection) model.ShardID {
		return shard.LocatePartition(epoch.Tenant, partitionSelection.Partition, s.options.Catalog.State().GetInitialShardCount())
	}
	return callReplicas(ctx, s, selections, getShard, nil,
		func(ctx context.Context, peer model.Peer, selections []selection) ([]byte, error) {
			request := wire.Marshal(partitionRequest[Parameters]{Epoch: epoch, Selections: selections, Parameters: parameters})
			return s.options.Transport.Call(ctx, peer, rpc.Bulk, method, request)
		})
}

// visitPartitions calls visit for each selection of the request, or for each step of a large one. The calls have any
// order, but do not overlap.
func (r *partitionRequest[Parameters]) visitPartitions(
	ctx context.Context, s *Service, visit func(view *partitionView, services []string),
) error {
	if slices.ContainsFunc(r.Selections, func(selected selection) bool {
		return s.findPrecedingPartition(r.Epoch.getPartitionKey(selected.Partition)).cuts == nil
	}) {
		unlock, err := s.lockFullBuild(ctx, r.Epoch.Tenant)
		if err != nil {
			return err
		}
		defer unlock()
	}
	var mutex sync.Mutex
	return admission.ForEach(ctx, len(r.Selections), len(r.Selections), func(ctx context.Context, index int) error {
		selected := r.Selections[index]
		visitView := func(view *partitionView) {
			mutex.Lock()
			defer mutex.Unlock()
			visit(view, selected.Services)
		}
		view, err := s.getPartition(ctx, &r.Epoch, selected.Partition)
		if large, isLarge := errors.AsType[*largePartitionError](err); isLarge {
			return visitLargePartition(ctx, &r.Epoch, large.responses, selected.Services, visitView)
		}
		if err == nil {
			visitView(view)
		}
		return err
	})
}
