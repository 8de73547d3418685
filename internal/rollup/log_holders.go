package rollup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const fetchTimeout = 30 * time.Second

// callLogHolders calls the best node of each range that is not in excludedNodeIDs, and after a failure the next one.
func (s *replicaSet) callLogHolders(
	ctx context.Context, ranges []epochRange, excludedNodeIDs []model.NodeID,
	call func(context.Context, model.Peer, []epochRange) error,
) error {
	byNode := map[model.Peer][]epochRange{}
	for _, next := range ranges {
		node, exists := s.chooseNode(next.entries, excludedNodeIDs)
		if !exists {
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
		return s.callLogHolders(ctx, byNode[node], append(slices.Clip(excludedNodeIDs), node.ID), call)
	})
}

func listEntries(ranges []epochRange) []model.LogRange {
	entries := make([]model.LogRange, len(ranges))
	for index := range ranges {
		entries[index] = ranges[index].entries
	}
	return entries
}

// chooseNode prefers the leader, which alone has the rows decoded, and then the followers with payloads. This node
// can read any flush.
func (s *replicaSet) chooseNode(entries model.LogRange, excludedNodeIDs []model.NodeID) (model.Peer, bool) {
	state := s.options.Catalog.State()
	shard := state.GetShard(entries.Shard)
	candidates := slices.Concat([]model.NodeID{shard.Leader}, state.ListHolders(shard), shard.Voters)
	if shard.FlushedIndex >= entries.Through {
		candidates = append(candidates, s.self.ID)
	}
	for _, maxPenalty := range []avoidance.Penalty{avoidance.Failing, avoidance.Degraded, avoidance.Unreachable} {
		for _, id := range candidates {
			node := state.GetNode(id)
			if node != nil && !slices.Contains(excludedNodeIDs, id) && node.GetPenalty(s.placement.avoided) <= maxPenalty {
				return node.Peer, true
			}
		}
	}
	return model.Peer{}, false
}

// fetchUnflushedExtents describes the unflushed rows of epoch that follow previous.
func (s *replicaSet) fetchUnflushedExtents(
	ctx context.Context, previous *position, epoch *catalog.Epoch,
) (extents []model.Segment, err error) {
	var ranges []epochRange
	for _, shard := range s.options.Catalog.State().ListShards() {
		entries := model.LogRange{Shard: shard.ID, After: shard.FlushedIndex, Through: epoch.Cuts.GetIndex(shard.ID)}
		entries.After = max(entries.After, previous.Cuts.GetIndex(shard.ID))
		if entries.After < entries.Through {
			ranges = append(ranges, epochRange{entries: entries})
		}
	}
	var mutex sync.Mutex
	err = s.callLogHolders(ctx, ranges, nil, func(ctx context.Context, node model.Peer, ranges []epochRange) error {
		receivedSegments, err := rpc.Invoke[[]model.LogRange, []model.Segment](
			ctx, s.options.Transport, node, rpc.Bulk, extentsMethod, listEntries(ranges))
		mutex.Lock()
		defer mutex.Unlock()
		extents = append(extents, receivedSegments...)
		return err
	})
	return extents, err
}
