package rollup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup/segment"
	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/rpc"
	"github.com/epochstore/epochstore/internal/wire"
)

const fetchTimeout = 30 * time.Second

// advance moves replicas with equal cuts through some epochs, with one call to each node that leads a shard.
type advance struct {
	*Store
	group       []*replica // Sorted by partition.
	cuts        []uint64
	epochs      []*catalog.Epoch
	importCount int
	isShared    bool
	gaps        map[Partition][]*segment.Region // Added with the first epoch.

	mutex    sync.Mutex
	partials map[Partition][]epochPartial
}

type epochPartial struct {
	epochIndex int
	tenantPartial
}

// epochRange is the entries that an epoch adds to a shard.
type epochRange struct {
	epochIndex int
	entries    model.LogRange
}

// run changes no replica if it cannot fetch all partials.
func (a *advance) run(ctx context.Context) error {
	var ranges []epochRange
	for shard, after := range a.cuts {
		for index, epoch := range a.epochs {
			if cut := epoch.Cuts[shard]; cut > after {
				ranges = append(ranges, epochRange{index,
					model.LogRange{Shard: model.ShardID(shard), After: after, Through: cut}})
				after = cut
			}
		}
	}
	a.partials = map[Partition][]epochPartial{}
	fetchContext, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if err := a.fetchRanges(fetchContext, ranges, nil); err != nil {
		return err
	}
	positions := make([]*position, len(a.epochs))
	for index, epoch := range a.epochs {
		positions[index] = &position{epoch.Number, epoch.LeaseTime, epoch.Cuts, a.importCount}
	}
	var changed []*replica
	for _, r := range a.group {
		if len(a.partials[r.partition]) > 0 {
			changed = append(changed, r)
		} else if err := a.applyPartials(nil, r, positions); err != nil {
			return err
		}
	}
	return computeEach(ctx, len(changed), func(_ context.Context, tools *workspace, index int) error {
		return a.applyPartials(tools, changed[index], positions)
	})
}

// fetchRanges asks the best node of each range that is not in excluded, and after a failure the next one.
func (a *advance) fetchRanges(ctx context.Context, ranges []epochRange, excluded []model.NodeID) error {
	byNode, unhealthy := map[model.Peer][]epochRange{}, a.placement.getAssignment().unhealthy
	for _, next := range ranges {
		node, found := a.chooseNode(next.entries, unhealthy, excluded)
		if !found {
			return model.Errorf(model.CodeUnavailable, "no reachable node has the log range=%+v", next.entries)
		}
		byNode[node] = append(byNode[node], next)
	}
	nodes := slices.Collect(maps.Keys(byNode))
	return admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) error {
		node := nodes[index]
		response, err := a.callNode(ctx, node, byNode[node])
		switch {
		case err == nil:
			return a.addResponse(ctx, response, byNode[node])
		case ctx.Err() != nil || model.HasCode(err, model.CodeGone):
			return err
		default:
			return a.fetchRanges(ctx, byNode[node], append(slices.Clip(excluded), node.ID))
		}
	})
}

// chooseNode prefers the leader, which alone has the rows decoded. This node can read any flush.
func (a *advance) chooseNode(entries model.LogRange, unhealthy, excluded []model.NodeID) (model.Peer, bool) {
	state := a.options.Catalog.State()
	shard := state.GetShard(entries.Shard)
	candidates := slices.Concat([]model.NodeID{shard.Leader}, shard.Voters)
	if shard.FlushedIndex >= entries.Through {
		candidates = append(candidates, a.self.ID)
	}
	for _, avoided := range [][]model.NodeID{unhealthy, nil} {
		for _, id := range candidates {
			node := state.GetNode(id)
			if node != nil && !slices.Contains(excluded, id) && !slices.Contains(avoided, id) {
				return node.Peer, true
			}
		}
	}
	return model.Peer{}, false
}

func (a *advance) callNode(ctx context.Context, node model.Peer, ranges []epochRange) ([]byte, error) {
	request := partialsRequest{IsShared: a.isShared}
	for _, next := range ranges {
		request.Ranges = append(request.Ranges, next.entries)
	}
	for _, r := range a.group {
		request.Partitions = append(request.Partitions, r.partition)
	}
	return a.options.Transport.Call(ctx, node, rpc.Bulk, partialsMethod, wire.Marshal(request))
}

func (a *advance) addResponse(ctx context.Context, compressed []byte, ranges []epochRange) error {
	a.metrics.receivedBytes.Add(float64(len(compressed)))
	sizeBytes, _ := s2.DecodedLen(compressed) // Decode reports a malformed length.
	if err := admission.Reserve(ctx, int64(sizeBytes)); err != nil {
		return err
	}
	response, err := s2.Decode(nil, compressed)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var tenant string
	reader := wire.NewReader(response)
	for _, next := range ranges {
		list := wire.NewReader(reader.ReadBytes())
		for len(list.Remaining()) > 0 {
			if name := list.ReadBytes(); string(name) != tenant {
				tenant = string(name)
			}
			partial := summary.ReadPartial(&list)
			partition := GetPartition(tenant, partial.Service)
			added := epochPartial{next.epochIndex, tenantPartial{partition, tenant, partial}}
			a.partials[partition] = append(a.partials[partition], added)
		}
		if err := list.Err(); err != nil {
			return err
		}
	}
	return reader.Err()
}

func compareServices(left, right epochPartial) int {
	return cmp.Or(left.epochIndex-right.epochIndex, cmp.Compare(left.tenant, right.tenant),
		cmp.Compare(left.Service, right.Service))
}

func (a *advance) applyPartials(tools *workspace, r *replica, positions []*position) error {
	defer func() {
		if current, _ := r.getPosition(); current != positions[len(positions)-1] {
			a.replicas[r.partition].CompareAndSwap(r, nil) // Its streams are ahead of its position.
		}
	}()
	remaining, gaps := a.partials[r.partition], slices.Clip(a.gaps[r.partition])
	slices.SortFunc(remaining, compareServices)
	var partials []summary.Partial
	var pieces []summary.Piece
	for epochIndex, next := range positions {
		var delta *segment.Segment
		hasRows := len(remaining) > 0 && remaining[0].epochIndex == epochIndex
		for len(remaining) > 0 && remaining[0].epochIndex == epochIndex {
			first := remaining[0]
			for partials = partials[:0]; len(remaining) > 0 && compareServices(first, remaining[0]) == 0; {
				partials, remaining = append(partials, remaining[0].Partial), remaining[1:]
			}
			key := serviceKey{first.tenant, first.Service}
			combined, gap, err := r.counters.appendPieces(pieces[:0], &tools.combiner, key, partials)
			if err != nil {
				return err
			}
			if gap != nil {
				gaps = append(gaps, gap)
			}
			pieces = combined
			tools.builder.AddDelta(key.tenant, key.service, pieces)
		}
		if hasRows {
			delta = tools.builder.BuildDelta()
		}
		r.addEpoch(next, delta, gaps)
		gaps = nil
	}
	return nil
}
