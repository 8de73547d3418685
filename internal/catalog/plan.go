package catalog

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// HasSignal reports whether s selects signal.
func (s *Selector) HasSignal(signal model.Signal) bool {
	return len(s.Signals) == 0 || slices.Contains(s.Signals, signal)
}

// HasService reports whether s selects service.
func (s *Selector) HasService(service string) bool {
	_, exists := slices.BinarySearch(s.Services, service)
	return exists || len(s.Services) == 0
}

// Matches reports whether a segment of part can hold selected rows.
func (s *Selector) Matches(part *Part) bool {
	for index := range part.Segments {
		segment := &part.Segments[index]
		if segment.Tenant != s.Tenant || !segment.Times.Overlaps(s.Times) || !s.HasSignal(segment.Signal) {
			continue
		}
		first, _ := slices.BinarySearch(s.Services, segment.FirstService)
		if len(s.Services) == 0 || (first < len(s.Services) && s.Services[first] <= segment.LastService) {
			return true
		}
	}
	return false
}

// EntryBytes is about the memory of a Part with one segment and one location.
const EntryBytes = 512

// MinPlanLifetime is the least time for which the files of a Plan of a pinned epoch exist without a Command.Hold.
const MinPlanLifetime = RecentEpochLifetime / 2

// selectLayout returns the epoch whose files serve a read of tenant under epoch. A young epoch reads its own, in which
// only flushes need a filter. A pinned one changes to those of the newest epoch before its own are deleted.
func (c *contents) selectLayout(tenant string, epoch *Epoch) Layout {
	if c.LeaseTime-epoch.LeaseTime > RecentEpochLifetime-MinPlanLifetime && c.isPinned(tenant, epoch.Number) {
		epoch = c.getNewestEpoch()
	}
	return Layout{tenant, epoch.Number}
}

// isVisible reports whether epoch reads rows from part when it uses the files of layoutEpoch.
func isVisible(part *Part, epoch *Epoch, layoutEpoch model.EpochNumber) bool {
	if !part.IsLive() && (part.EndEpoch <= epoch.Number || (part.IsMerged && part.EndEpoch <= layoutEpoch)) {
		return false
	}
	if part.GetAbsence().includes(epoch.Number) {
		return false
	}
	if part.IsOwnFlush() {
		return part.Log.After < epoch.Cuts.GetIndex(part.Log.Shard)
	}
	return part.BeginEpoch <= layoutEpoch && part.FirstRowEpoch <= epoch.Number
}

// BuildPlan returns the parts, manifest files and log ranges that hold the selected rows of epoch.
// It returns CodeGone if the tenant can no longer read the epoch.
func (s *State) BuildPlan(epoch *Epoch, selector Selector) (Plan, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	isHeld := slices.ContainsFunc(s.Holds, func(entry hold) bool {
		return entry.Layout == Layout{selector.Tenant, epoch.Number}
	})
	if s.getTenantEpoch(selector.Tenant, epoch.Number) == nil && !isHeld {
		if epoch.CatalogIndex > s.Index {
			return Plan{}, model.Errorf(model.CodeUnavailable, "this node has not received epoch=%d yet", epoch.Number)
		}
		return Plan{}, errSnapshotGone
	}
	plan := s.buildPlan(epoch, selector, s.selectLayout(selector.Tenant, epoch))
	if s.hasUnreachableMergeInput(&plan) && s.isPinned(selector.Tenant, epoch.Number) {
		plan = s.buildPlan(epoch, selector, Layout{selector.Tenant, s.getNewestEpoch().Number})
	}
	return plan, nil
}

func (s *State) buildPlan(epoch *Epoch, selector Selector, layout Layout) Plan {
	plan := Plan{Layout: layout}
	addPart := func(part *Part) {
		switch {
		case !isVisible(part, epoch, plan.Layout.Epoch) || !selector.Matches(part):
		case part.Kind == Manifest:
			plan.Manifests = append(plan.Manifests, part)
		default:
			plan.Parts = append(plan.Parts, PlannedPart{Part: part, IsPartial: epoch.Number < part.AllRowsEpoch})
		}
	}
	if selector.Limit.MaxPartCount > 0 && !selector.Limit.FollowsLookup {
		s.parts.visitFirstParts(&plan, &selector, addPart)
	} else {
		for part := range s.parts.selectByTime(selector.Times) {
			addPart(part)
		}
	}
	plan.SortParts()
	selector.Times = plan.GetTimes(&selector)
	for _, shard := range s.shards {
		if shard.FlushedIndex < epoch.Cuts.GetIndex(shard.ID) && epoch.canHaveUnflushedRows(shard.ID, &selector) &&
			!shard.lacksUnflushedRows(selector.Tenant, epoch.Cuts.GetIndex(shard.ID)) {
			plan.LogRanges = append(plan.LogRanges,
				model.LogRange{Shard: shard.ID, After: shard.FlushedIndex, Through: epoch.Cuts.GetIndex(shard.ID)})
		}
	}
	return plan
}

// SortParts sorts p.Parts by ID.
func (p *Plan) SortParts() {
	slices.SortFunc(p.Parts, func(a, b PlannedPart) int { return cmp.Compare(a.ID, b.ID) })
}
