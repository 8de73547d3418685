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
	ctx, request := admission.Start(ctx, admission.Flush, "")
	defer request.Finish()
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
	if err := a.callLogHolders(ctx, ranges, nil, a.fetchPartials); err != nil {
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

// callLogHolders calls the best node of each range that is not in excluded, and after a failure the next one.
func (s *Store) callLogHolders(
	ctx context.Context, ranges []epochRange, excluded []model.NodeID,
	call func(context.Context, model.Peer, []epochRange) error,
) error {
	byNode, unhealthy := map[model.Peer][]epochRange{}, s.placement.getAssignment().unhealthy
	for _, next := range ranges {
		node, found := s.chooseNode(next.entries, unhealthy, excluded)
		if !found {
			return model.Errorf(model.CodeUnavailable, "no reachable node has the log range=%+v", next.entries)
		}
		byNode[node] = append(byNode[node], next)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	nodes := slices.Collect(maps.Keys(byNode))
	return admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) error {
		node := nodes[index]
		err := call(ctx, node, byNode[node])
		if err == nil || ctx.Err() != nil || model.HasCode(err, model.CodeGone) ||
			model.HasCode(err, model.CodeRateLimited) {
			return err
		}
		return s.callLogHolders(ctx, byNode[node], append(slices.Clip(excluded), node.ID), call)
	})
}

func listEntries(ranges []epochRange) []model.LogRange {
	entries := make([]model.LogRange, len(ranges))
	for index := range ranges {
		entries[index] = ranges[index].entries
	}
	return entries
}

// chooseNode prefers the leader, which alone has the rows decoded. This node can read any flush.
func (s *Store) chooseNode(entries model.LogRange, unhealthy, excluded []model.NodeID) (model.Peer, bool) {
	state := s.options.Catalog.State()
	shard := state.GetShard(entries.Shard)
	candidates := slices.Concat([]model.NodeID{shard.Leader}, shard.Voters)
	if shard.FlushedIndex >= entries.Through {
		candidates = append(candidates, s.self.ID)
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

// fetchPartials adds all partials of ranges to a.partials, or none.
func (a *advance) fetchPartials(ctx context.Context, node model.Peer, ranges []epochRange) error {
	request := partialsRequest{Ranges: listEntries(ranges)}
	for _, r := range a.group {
		request.Partitions = append(request.Partitions, r.partition)
	}
	compressed, err := a.options.Transport.Call(ctx, node, rpc.Bulk, partialsMethod, wire.Marshal(request))
	if err != nil {
		return err
	}
	a.metrics.receivedBytes.Add(float64(len(compressed)))
	sizeBytes, _ := s2.DecodedLen(compressed) // Decode reports a malformed length.
	if err := admission.Reserve(ctx, int64(sizeBytes)); err != nil {
		return err
	}
	response, err := s2.Decode(nil, compressed)
	if err != nil {
		return err
	}
	var tenant string
	var partials []epochPartial
	reader := wire.NewReader(response)
	for _, next := range ranges {
		list := wire.NewReader(reader.ReadBytes())
		for len(list.Remaining()) > 0 {
			if name := list.ReadBytes(); string(name) != tenant {
				tenant = string(name)
			}
			partial := summary.ReadPartial(&list)
			partition := GetPartition(tenant, partial.Service)
			partials = append(partials, epochPartial{next.epochIndex, tenantPartial{partition, tenant, partial}})
		}
		if err := list.Err(); err != nil {
			return err
		}
	}
	if err := reader.Err(); err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, added := range partials {
		a.partials[added.partition] = append(a.partials[added.partition], added)
	}
	return nil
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
	remaining := a.partials[r.partition]
	slices.SortFunc(remaining, compareServices)
	var partials []summary.Partial
	var pieces []summary.Piece
	for epochIndex, next := range positions {
		var delta *segment.Segment
		var gaps []*segment.Region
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
	}
	return nil
}
