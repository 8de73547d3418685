package coverage

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/wire"
)

// hedgeDelay is the least time after which the call of a slow node is repeated on the next.
const hedgeDelay = 20 * time.Millisecond

// replicatedCall is a request about items, each of which several nodes can answer.
type replicatedCall[Item any] struct {
	*Service
	method string
	// listNodes returns the nodes for an item, the best first. All nodes list them alike, so that they share the caches of one.
	listNodes     func(Item) []model.Peer
	encodeRequest func([]Item) []byte
}

// callNodes returns responses that together have each of items once. An item goes to its first node that is not in
// excludedPeers, and without any to this node.
func (c replicatedCall[Item]) callNodes(ctx context.Context, items []Item, excludedPeers ...model.Peer) ([][]byte, error) {
	self, itemsByPeer := c.options.Transport.Self(), map[model.Peer][]Item{}
	for _, item := range items {
		candidates := slices.DeleteFunc(c.listNodes(item), func(peer model.Peer) bool { return slices.Contains(excludedPeers, peer) })
		peer := append(candidates, self)[0]
		itemsByPeer[peer] = append(itemsByPeer[peer], item)
	}
	peers := slices.Collect(maps.Keys(itemsByPeer))
	responses := make([][][]byte, len(peers))
	stragglers := admission.NewStragglerDetector(len(peers), c.latencies.Get(c.method, len(items) >= shard.PartitionCount))
	err := admission.ForEach(ctx, len(peers), len(peers), func(ctx context.Context, index int) (err error) {
		defer stragglers.RecordFinish()
		peer, options := peers[index], admission.HedgeOptions{
			AttemptCount: 2, Delay: hedgeDelay, IsCPUBound: true, IsFinal: isOverInstanceLimit,
			ShouldHedge: func() bool { return len(excludedPeers) == 0 && stragglers.IsLate() },
		}
		if peer.ID == self.ID { // This node tries every copy of a table.
			options.AttemptCount = 1
		}
		responses[index], err = admission.Hedge(ctx, options, func(ctx context.Context, attempt admission.Attempt) ([][]byte, error) {
			if attempt.Index > 0 {
				return c.callNodes(ctx, itemsByPeer[peer], append(slices.Clip(excludedPeers), peer)...)
			}
			response, err := c.options.Transport.Call(ctx, peer, rpc.Bulk, c.method, c.encodeRequest(itemsByPeer[peer]))
			return [][]byte{response}, err
		})
		return err
	})
	return slices.Concat(responses...), err
}

// listEvaluators returns the two nodes that keep the views of a partition, in different zones if possible. They do not depend
// on leaderships, which move with the load. The one that answers sooner is first.
func (s *Service) listEvaluators(tenant string, partition int) []model.Peer {
	const evaluatorCount = 2
	key, avoided := append([]byte{byte(partition)}, tenant...), s.options.Transport.GetAvoidanceList()
	nodes := slices.DeleteFunc(s.options.Catalog.State().ListNodes(), func(node *catalog.Node) bool {
		return !node.Up || node.Roles&(catalog.RoleHot|catalog.RoleWarm) == 0
	})
	var evaluators []*catalog.Node
	for len(evaluators) < evaluatorCount && len(nodes) > 0 {
		getScore := func(node *catalog.Node) uint64 {
			score := node.ID.ComputeRendezvousHash(key) >> 1
			if len(evaluators) > 0 && node.Zone != evaluators[0].Zone {
				score |= 1 << 63
			}
			return score
		}
		best := slices.MaxFunc(nodes, func(a, b *catalog.Node) int { return cmp.Compare(getScore(a), getScore(b)) })
		evaluators, nodes = append(evaluators, best), slices.DeleteFunc(nodes, func(node *catalog.Node) bool { return node == best })
	}
	slices.SortStableFunc(evaluators, func(a, b *catalog.Node) int { return cmp.Compare(a.GetPenalty(avoided), b.GetPenalty(avoided)) })
	peers := make([]model.Peer, len(evaluators))
	for index, node := range evaluators {
		peers[index] = node.Peer
	}
	return peers
}

// epochState is what another node needs of a snapshot.
type epochState struct {
	Tenant string            `cbor:"1,keyasint"`
	Number model.EpochNumber `cbor:"2,keyasint"`
	Cuts   []uint64          `cbor:"3,keyasint"`
	Clock  epochClock        `cbor:"4,keyasint"`

	RecoveryEpoch model.EpochNumber `cbor:"5,keyasint,omitempty"`
	// CountsUndeclared is that of partitionKey.
	CountsUndeclared bool `cbor:"6,keyasint,omitempty"`
}

func newEpochState(snapshot catalog.Snapshot) epochState {
	return epochState{
		snapshot.Tenant, snapshot.Epoch.Number, snapshot.Epoch.Cuts, newClock(snapshot), snapshot.Epoch.RecoveryEpoch,
		snapshot.Epoch.ClusterVersion >= model.Version070,
	}
}

func (e *epochState) getPartitionKey(partition int) partitionKey {
	return partitionKey{e.Tenant, partition, e.Number, e.RecoveryEpoch, e.CountsUndeclared}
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
	epoch := newEpochState(snapshot)
	return replicatedCall[selection]{
		Service: s, method: method,
		listNodes: func(selected selection) []model.Peer { return s.listEvaluators(epoch.Tenant, selected.Partition) },
		encodeRequest: func(selections []selection) []byte {
			return wire.Marshal(partitionRequest[Parameters]{Epoch: epoch, Selections: selections, Parameters: parameters})
		},
	}.callNodes(ctx, selections)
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
			s.recordDemand(r.Epoch.Tenant, selected.Partition, view)
			visitView(view)
		}
		return err
	})
}
