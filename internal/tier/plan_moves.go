package tier

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// A batch index stays in its tier for batchIndexResidency, because ingest reads it and its shard soon merges it.
	batchIndexResidency = 10 * time.Minute
	// Rebalancing fills a node whose load in a tier is below this fraction of the mean.
	underloadedFraction = 0.75
	// A part is not rebalanced if it leaves its tier within minRebalancedResidency.
	minRebalancedResidency = 10 * time.Minute
	// maxAgeJitter is about the interval between two merges, whose outputs all reach a tier's age at once.
	maxAgeJitter = time.Minute
)

var coldTargets = []catalog.Location{{Tier: model.Cold}}

// planMoves starts moves in the order of urgency: repair, age and draining, eviction, and then rebalancing.
func (p *pass) planMoves() {
	var diskParts []*catalog.Part
	// The manifest is more current than the usedBytes that nodes report, and omits the garbage that is about to be
	// deleted.
	clear(p.placement.usedBytes)
	for _, entry := range p.parts {
		if entry.GetTier() == model.Cold {
			continue
		}
		diskParts = append(diskParts, entry)
		for _, location := range p.getFutureLocations(entry) {
			p.placement.usedBytes[location.Node] += entry.SizeBytes
		}
	}
	for _, entry := range diskParts {
		p.planRequiredMove(entry)
	}
	for _, node := range p.placement.nodes {
		if node.Up && p.placement.getLoad(node, 0) > evictionFraction {
			p.planEviction(node, diskParts)
		}
	}
	p.planRebalancing(model.Hot, diskParts)
	p.planRebalancing(model.Warm, diskParts)
}

// getFutureLocations returns the locations of a part after its running move, if any.
func (p *pass) getFutureLocations(entry *catalog.Part) []catalog.Location {
	if running := p.running[partKey{entry.ID, true}]; running != nil {
		return slices.Concat(running.move.Kept, running.move.Targets)
	}
	return entry.Locations
}

// getRequiredTier returns the tier for a part's age. Parts never move up, and those that a rewrite will replace or
// has replaced do not move by age.
func (p *pass) getRequiredTier(entry *catalog.Part, policy agePolicy) model.Tier {
	if !entry.IsLive() || entry.Kind == catalog.Flushed ||
		(entry.Kind == catalog.BatchIndex && p.leaseTime-entry.CreatedAt < batchIndexResidency) {
		return entry.GetTier()
	}
	return max(entry.GetTier(), policy.getTier(entry.Times))
}

// getAgeJitter returns how much later than its age requires a large part moves, so that moves have a steady rate.
func (p *pass) getAgeJitter(entry *catalog.Part) time.Duration {
	if len(p.compactions) > 0 || entry.SizeBytes < p.options.TargetPartBytes/4 {
		return 0
	}
	// Multiples of the golden ratio spread any run of consecutive IDs evenly.
	_, fraction := math.Modf(float64(uint16(entry.ID)) * math.Phi)
	return time.Duration(fraction * float64(min(maxAgeJitter, p.policy.ShortestAge/windowsPerAge)))
}

// planRequiredMove restores the copies of a part that are on lost or draining nodes, on one node, too many, or in the
// wrong tier.
func (p *pass) planRequiredMove(entry *catalog.Part) {
	var keptArray [copyCount]catalog.Location
	keptLocations, durableCount := keptArray[:0], 0
	for index, location := range entry.Locations {
		_, sharesNode := findLocation(entry.Locations[:index], location.Node)
		if node := p.placement.nodesByID[location.Node]; node != nil && !node.Lost && !sharesNode {
			durableCount++
			if !node.Draining {
				keptLocations = append(keptLocations, location)
			}
		}
	}
	request := placementRequest{
		tier: entry.GetTier(), sizeBytes: entry.SizeBytes, maxLoad: fullFraction,
		failureCounts: p.getFailureCounts(entry),
	}
	var cause reason
	policy := p.policy
	policy.NowNanos -= int64(p.getAgeJitter(entry))
	switch requiredTier := p.getRequiredTier(entry, policy); {
	case durableCount < copyCount:
		cause, request.kept = reasonRepair, slices.Clone(keptLocations)
	case len(keptLocations) < copyCount:
		cause, request.kept = reasonDrain, slices.Clone(keptLocations)
	case len(entry.Locations) > copyCount:
		// The second copy is linked under a new ID, because the catalog checks the result only of an addition.
		cause, request.kept = reasonRebalance, slices.Clone(keptLocations[:1])
		request.preferred = []model.NodeID{keptLocations[1].Node}
	case requiredTier != entry.GetTier() && p.running[partKey{id: entry.ID}] == nil:
		cause, request.tier = reasonAge, requiredTier
		for _, location := range keptLocations {
			request.preferred = append(request.preferred, location.Node)
		}
	default:
		return
	}
	p.backlogBytes[cause] += entry.SizeBytes
	if !p.isAvailable(partKey{entry.ID, true}) {
		return
	}
	if request.tier == model.Cold {
		p.startMove(cause, &move{Part: entry, Targets: coldTargets})
	} else if !p.hasCapacity(jobClass{reason: cause}) {
		return
	} else if targets := p.placement.chooseLocations(request); targets != nil {
		p.startMove(cause, &move{Part: entry, Kept: request.kept, Targets: targets})
	} else if p.policy.LastTier == model.Cold && cause != reasonRebalance {
		request.maxLoad = 2
		if p.placement.chooseLocations(request) != nil {
			// Enough nodes are up, but their disks are full, so entry moves to coldTargets.
			p.startMove(cause, &move{Part: entry, Targets: coldTargets})
		}
	}
}

// planEviction moves copies off a nearly full node: superseded parts first, and then live parts from the oldest.
func (p *pass) planEviction(node *catalog.Node, diskParts []*catalog.Part) {
	p.backlogBytes[reasonEviction] += p.placement.usedBytes[node.ID] - int64(
		evictionEndFraction*float64(node.Disk.CapacityBytes))
	var candidates []*catalog.Part
	for _, entry := range diskParts {
		if _, exists := findLocation(entry.Locations, node.ID); exists && p.isAvailable(partKey{entry.ID, true}) {
			candidates = append(candidates, entry)
		}
	}
	slices.SortFunc(candidates, func(left, right *catalog.Part) int {
		// The subtraction wraps the zero EndEpoch of a live part around to the maximum.
		return cmp.Or(cmp.Compare(left.EndEpoch-1, right.EndEpoch-1), cmp.Compare(left.Times.End, right.Times.End))
	})
	for _, entry := range candidates {
		if p.placement.getLoad(node, 0) <= evictionEndFraction {
			return
		}
		if eviction := p.chooseEviction(node, entry); eviction != nil {
			p.startMove(reasonEviction, eviction)
		}
	}
}

// chooseEviction prefers spare space in the part's own tier, then in the warm tier, and then the object store.
func (p *pass) chooseEviction(node *catalog.Node, entry *catalog.Part) *move {
	request := placementRequest{
		tier: entry.GetTier(), sizeBytes: entry.SizeBytes, kept: listOtherLocations(entry, node.ID),
		excluded: []model.NodeID{node.ID}, maxLoad: spareFraction, requiresRole: true,
		failureCounts: p.getFailureCounts(entry),
	}
	targets := p.placement.chooseLocations(request)
	if len(targets) == 0 && request.tier == model.Hot {
		request.tier, request.kept = model.Warm, nil
		targets = p.placement.chooseLocations(request)
	}
	switch {
	case len(targets) > 0:
		return &move{Part: entry, Kept: request.kept, Targets: targets}
	case p.policy.LastTier == model.Cold:
		return &move{Part: entry, Targets: coldTargets}
	default:
		return nil
	}
}

// planRebalancing moves copies to nodes with a better role or zone, and to nodes far below their share of a tier.
func (p *pass) planRebalancing(tier model.Tier, diskParts []*catalog.Part) {
	tierPlacement := &placement{nodesByID: p.placement.nodesByID, usedBytes: map[model.NodeID]int64{}}
	futurePolicy := p.policy
	futurePolicy.NowNanos += int64(minRebalancedResidency)
	var candidates []*catalog.Part
	for _, entry := range diskParts {
		if entry.GetTier() == tier && entry.IsLive() && entry.Kind != catalog.Flushed {
			for _, location := range p.getFutureLocations(entry) {
				tierPlacement.usedBytes[location.Node] += entry.SizeBytes
			}
			// A part younger than 2*MergeDelay is likely to be merged soon.
			if len(entry.Locations) == copyCount && entry.Locations[0].Node != entry.Locations[1].Node &&
				p.leaseTime-entry.CreatedAt > 2*p.options.MergeDelay && p.getRequiredTier(entry, futurePolicy) == tier {
				candidates = append(candidates, entry)
			}
		}
	}
	var totalBytes, totalCapacityBytes int64
	for _, node := range p.placement.nodes {
		totalBytes += tierPlacement.usedBytes[node.ID]
		if node.IsEligible(getRole(tier)) {
			tierPlacement.nodes = append(tierPlacement.nodes, node)
			totalCapacityBytes += node.Disk.CapacityBytes
		}
	}
	meanLoad := float64(totalBytes) / float64(max(totalCapacityBytes, 1))
	// Only the emptiest node of each zone can be the best target.
	slices.SortFunc(tierPlacement.nodes, func(left, right *catalog.Node) int {
		return cmp.Or(cmp.Compare(left.Zone, right.Zone),
			cmp.Compare(tierPlacement.getLoad(left, 0), tierPlacement.getLoad(right, 0)))
	})
	targets := slices.CompactFunc(tierPlacement.nodes, func(left, right *catalog.Node) bool {
		return left.Zone == right.Zone
	})
	for _, entry := range candidates {
		if !p.hasCapacity(jobClass{reason: reasonRebalance}) || p.rebalanceLimiter.TokensAt(p.startTime) <= 0 {
			return
		}
		rebalancing := p.chooseRebalancing(entry, tierPlacement, targets, meanLoad)
		if rebalancing != nil && p.startMove(reasonRebalance, rebalancing) {
			tierPlacement.usedBytes[rebalancing.Targets[0].Node] += entry.SizeBytes
			tierPlacement.usedBytes[rebalancing.listRemoved()[0].Node] -= entry.SizeBytes
		}
	}
}

// chooseRebalancing returns a move that raises the fitness of a copy, or keeps it and evens out the loads, or nil.
// Every such move is a strict improvement, so rebalancing terminates.
func (p *pass) chooseRebalancing(
	entry *catalog.Part, tierPlacement *placement, targets []*catalog.Node, meanLoad float64,
) *move {
	for index, location := range entry.Locations {
		source, others := p.placement.nodesByID[location.Node], entry.Locations[1-index:][:1]
		if source == nil || !source.Up {
			return nil
		}
		for _, target := range targets {
			gain := p.placement.scoreNode(target, location.Tier, others) - p.placement.scoreNode(source,
				location.Tier, others)
			evensLoads := tierPlacement.getLoad(target, 0) < underloadedFraction*meanLoad &&
				tierPlacement.getLoad(source, 0) > meanLoad &&
				tierPlacement.getLoad(target, entry.SizeBytes) <= tierPlacement.getLoad(source, -entry.SizeBytes)
			_, holdsCopy := findLocation(entry.Locations, target.ID)
			targetLoad := p.placement.getTargetLoad(target, entry.SizeBytes)
			isImprovement := (gain > 0 && targetLoad <= fitnessFraction) ||
				(gain == 0 && evensLoads && targetLoad <= spareFraction)
			if !holdsCopy && isImprovement && p.running[partKey{id: entry.ID}] == nil {
				return &move{
					Part: entry, Kept: others, Targets: []catalog.Location{{Tier: location.Tier, Node: target.ID}},
				}
			}
		}
	}
	return nil
}

func listOtherLocations(entry *catalog.Part, node model.NodeID) []catalog.Location {
	return slices.DeleteFunc(slices.Clone(entry.Locations), func(location catalog.Location) bool {
		return location.Node == node
	})
}

// startMove reports whether the move has started. It does not start if a kept copy cannot be verified now.
func (p *pass) startMove(cause reason, plannedMove *move) bool {
	entry, class := plannedMove.Part, jobClass{reason: cause, isCold: plannedMove.Targets[0].Tier == model.Cold}
	executor := p.findReadableNode(entry)
	isKeptCopyDown := slices.ContainsFunc(plannedMove.Kept, func(location catalog.Location) bool {
		node := p.placement.nodesByID[location.Node]
		return node == nil || !node.Up
	})
	if executor == nil || isKeptCopyDown || !p.isAvailable(partKey{entry.ID, true}) || !p.hasCapacity(class) {
		return false
	}
	if (cause == reasonDrain || cause == reasonRebalance) && !p.consumeRebalanceBudget(entry.SizeBytes) {
		return false
	}
	for _, location := range entry.Locations {
		p.placement.usedBytes[location.Node] -= entry.SizeBytes
	}
	for _, location := range slices.Concat(plannedMove.Kept, plannedMove.Targets) {
		p.placement.usedBytes[location.Node] += entry.SizeBytes
	}
	store := p.store
	p.startJob(&job{jobClass: class, inputs: []*catalog.Part{entry}, move: plannedMove, executor: executor.ID},
		func(ctx context.Context) error {
			ctx, request := admission.Start(ctx, plannedMove.getClass(cause), "")
			defer request.Finish()
			if _, err := invokeNode[*move, struct{}](ctx, store, executor.ID, moveMethod, plannedMove); err != nil {
				return err
			}
			store.metrics.movedBytes.WithLabelValues(string(cause)).Add(float64(entry.SizeBytes))
			return store.catalog.Sync(ctx)
		})
	return true
}

// consumeRebalanceBudget admits a move unless the rate limiter is in debt, so a part may exceed the limiter's burst.
func (p *pass) consumeRebalanceBudget(sizeBytes int64) bool {
	if p.rebalanceLimiter.TokensAt(p.startTime) <= 0 {
		return false
	}
	for burst := int64(p.rebalanceLimiter.Burst()); sizeBytes > 0; sizeBytes -= burst {
		p.rebalanceLimiter.ReserveN(p.startTime, int(min(sizeBytes, burst)))
	}
	return true
}
