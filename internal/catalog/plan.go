package catalog

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// Matches reports whether a segment of part can hold selected rows.
func (s *Selector) Matches(part *Part) bool {
	for index := range part.Segments {
		segment := &part.Segments[index]
		if segment.Tenant != s.Tenant || !segment.Times.Overlaps(s.Times) || (len(s.Signals) > 0 && !slices.Contains(s.Signals, segment.Signal)) {
			continue
		}
		first, _ := slices.BinarySearch(s.Services, segment.FirstService)
		if len(s.Services) == 0 || (first < len(s.Services) && s.Services[first] <= segment.LastService) {
			return true
		}
	}
	return false
}

func isVisible(part *Part, epoch *Epoch) bool {
	if !part.IsLive() && part.EndEpoch <= epoch.Number {
		return false
	}
	if part.Kind == Flushed {
		return part.Log.After < epoch.Cuts[part.Log.Shard]
	}
	return part.BeginEpoch <= epoch.Number
}

// BuildPlan returns the parts, manifest files and log ranges that hold the selected rows of epoch.
// It returns CodeGone if the epoch is no longer readable.
func (s *State) BuildPlan(epoch *Epoch, selector Selector) (Plan, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.getEpoch(epoch.Number) == nil {
		if epoch.CatalogIndex > s.Index {
			return Plan{}, model.Errorf(model.CodeUnavailable, "this node has not received epoch=%d yet", epoch.Number)
		}
		return Plan{}, errSnapshotGone
	}
	var plan Plan
	for part := range s.parts.selectByTime(selector.Times) {
		switch {
		case !isVisible(part, epoch) || !selector.Matches(part):
		case part.Kind == Manifest:
			plan.Manifests = append(plan.Manifests, part)
		case part.Kind == Flushed && epoch.Cuts[part.Log.Shard] < part.Log.Through:
			plan.Parts = append(plan.Parts, PlannedPart{Part: part, MaxLogIndex: epoch.Cuts[part.Log.Shard]})
		default:
			plan.Parts = append(plan.Parts, PlannedPart{Part: part})
		}
	}
	plan.SortParts()
	for index, shard := range s.shards {
		if shard.FlushedIndex < epoch.Cuts[index] && epoch.OldestUnflushed[index] < selector.Times.End {
			plan.LogRanges = append(plan.LogRanges, model.LogRange{Shard: shard.ID, After: shard.FlushedIndex, Through: epoch.Cuts[index]})
		}
	}
	return plan, nil
}

// SortParts sorts p.Parts by ID.
func (p *Plan) SortParts() {
	slices.SortFunc(p.Parts, func(a, b PlannedPart) int { return cmp.Compare(a.ID, b.ID) })
}
