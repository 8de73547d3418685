package rollup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	fetchTimeout = 30 * time.Second
	// No replica advances until it has all partials, so one slow leader would delay all queries. A request is repeated on
	// the next holder after holderHedgeDelay, or after slowHolderHedgeDelay if that has won within slowHolderMemory.
	holderHedgeDelay, slowHolderHedgeDelay, slowHolderMemory = time.Second, 50 * time.Millisecond, 10 * time.Second
	// flushHedgeDelay applies if a range is flushed, because each node that is asked summarizes that whole flush.
	flushHedgeDelay = 10 * time.Second
	// maxHedgedHolderCount leaves out the followers that would have to fetch the payloads from those before them.
	maxHedgedHolderCount = 3
)

// callLogHolders calls the best node of each range that is not in excludedNodeIDs, and after a failure or a delay the next
// one. Each range is in exactly one of the results.
func callLogHolders[Result any](
	ctx context.Context, s *replicaSet, ranges []epochRange, excludedNodeIDs []model.NodeID,
	call func(context.Context, model.Peer, []epochRange) (Result, error),
) ([]Result, error) {
	byNode := map[model.Peer][]epochRange{}
	for _, next := range ranges {
		node, exists := s.chooseNode(next.entries, excludedNodeIDs)
		if !exists {
			return nil, model.Errorf(model.CodeUnavailable, "no reachable node has the log range=%+v", next.entries)
		}
		byNode[node] = append(byNode[node], next)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	nodes := slices.Collect(maps.Keys(byNode))
	results := make([][]Result, len(nodes))
	err := admission.ForEach(ctx, len(nodes), len(nodes), func(ctx context.Context, index int) (err error) {
		node := nodes[index]
		options := admission.HedgeOptions{
			AttemptCount: 2, Delay: s.getHedgeDelay(node.ID, byNode[node], len(excludedNodeIDs)),
			IsFinal: func(err error) bool {
				return model.HasCode(err, model.CodeGone) || model.HasCode(err, model.CodeRateLimited)
			},
		}
		results[index], err = admission.Hedge(ctx, options, func(ctx context.Context, attempt admission.Attempt) ([]Result, error) {
			if attempt.Index == 0 {
				result, err := call(ctx, node, byNode[node])
				return []Result{result}, err
			}
			otherResults, err := callLogHolders(ctx, s, byNode[node], append(slices.Clip(excludedNodeIDs), node.ID), call)
			if err == nil {
				s.slowHolders.Store(node.ID, time.Now())
			}
			return otherResults, err
		})
		return err
	})
	return slices.Concat(results...), err
}

// getHedgeDelay returns admission.HedgeOptions.Delay for ranges on a node that follows precedingCount others.
func (s *replicaSet) getHedgeDelay(id model.NodeID, ranges []epochRange, precedingCount int) time.Duration {
	if precedingCount+1 >= maxHedgedHolderCount {
		return 0
	}
	if slices.ContainsFunc(ranges, func(next epochRange) bool {
		return next.entries.After < s.options.Catalog.State().GetShard(next.entries.Shard).FlushedIndex
	}) {
		return flushHedgeDelay
	}
	if slowAt, exists := s.slowHolders.Load(id); exists && time.Since(slowAt.(time.Time)) < slowHolderMemory {
		return slowHolderHedgeDelay
	}
	return holderHedgeDelay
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
	responses, err := callLogHolders(ctx, s, ranges, nil,
		func(ctx context.Context, node model.Peer, ranges []epochRange) ([]model.Segment, error) {
			return rpc.Invoke[[]model.LogRange, []model.Segment](
				ctx, s.options.Transport, node, rpc.Bulk, extentsMethod, listEntries(ranges))
		})
	return slices.Concat(responses...), err
}
