package mover

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/placer"
)

const (
	// Rebalancing fills a node whose load in a tier is below this fraction of the mean.
	underloadedFraction = 0.75
	// A part is not rebalanced if it leaves its tier within minRebalancedResidency.
	minRebalancedResidency = 10 * time.Minute
)

// planRebalancing moves copies to nodes with a better role or zone, and to nodes far below their share of a tier.
func (p *pass) planRebalancing(tier model.Tier, diskParts []*catalog.Part) {
	tierPlacement := &placer.Placer{NodesByID: p.placement.NodesByID, UsedBytes: map[model.NodeID]int64{}}
	futurePolicy := p.policy
	futurePolicy.NowNanos += int64(minRebalancedResidency)
	var candidates []*catalog.Part
	for _, entry := range diskParts {
		if entry.GetTier() == tier && entry.IsLive() && entry.Kind != catalog.Flushed {
			for _, location := range p.getFutureLocations(entry) {
				tierPlacement.UsedBytes[location.Node] += entry.SizeBytes
			}
			candidates = append(candidates, entry)
		}
	}
	var totalBytes, totalCapacityBytes int64
	for _, node := range p.placement.Nodes {
		if node.Up && !node.Lost {
			totalBytes += tierPlacement.UsedBytes[node.ID]
		}
		if node.IsEligible(placer.GetRole(tier)) {
			tierPlacement.Nodes = append(tierPlacement.Nodes, node)
			totalCapacityBytes += node.Disk.CapacityBytes
		}
	}
	meanLoad := float64(totalBytes) / float64(max(totalCapacityBytes, 1))
	// Only the emptiest node of each zone can be the best target, unless it is slow and another is not.
	getSlowRank := func(node *catalog.Node) int {
		if p.isSlow(node) {
			return 1
		}
		return 0
	}
	slices.SortFunc(tierPlacement.Nodes, func(left, right *catalog.Node) int {
		return cmp.Or(cmp.Compare(left.Zone, right.Zone), cmp.Compare(getSlowRank(left), getSlowRank(right)),
			cmp.Compare(tierPlacement.GetLoad(left, 0), tierPlacement.GetLoad(right, 0)))
	})
	targets := slices.CompactFunc(tierPlacement.Nodes, func(left, right *catalog.Node) bool {
		return left.Zone == right.Zone
	})
	// A balanced cluster has no move for any part, so one test for each set of nodes replaces those of its parts.
	hasMove := map[fileNodes]bool{}
	for _, entry := range candidates {
		nodes, isComplete := getFileNodes(entry)
		canMove, isKnown := hasMove[nodes]
		if isComplete && !isKnown { // A part without bytes has every move that a larger one has.
			canMove = p.chooseRebalancing(&catalog.Part{Locations: entry.Locations}, tierPlacement, targets, meanLoad) != nil
			hasMove[nodes] = canMove
		}
		if isComplete && !canMove || !p.isSettled(entry, futurePolicy) {
			continue
		}
		if !p.hasCapacity(jobClass{reason: reasonRebalance}) || p.isBudgetExhausted(reasonRebalance) {
			return
		}
		rebalancing := p.chooseRebalancing(entry, tierPlacement, targets, meanLoad)
		if rebalancing != nil && p.startMove(reasonRebalance, rebalancing) {
			tierPlacement.UsedBytes[rebalancing.Targets[0].Node] += entry.SizeBytes
			tierPlacement.UsedBytes[rebalancing.listRemoved()[0].Node] -= entry.SizeBytes
			clear(hasMove)
		}
	}
}

// isSlow reports whether placer.Placer.ChooseNode avoids node for new files. Such a node falls below its share on
// purpose, so it gets no files to even out the loads.
func (p *pass) isSlow(node *catalog.Node) bool {
	return node.IsDegraded() || p.placement.IsBehind(node.ID)
}

// fileNodes has the node and the tier of each file of a part.
type fileNodes struct {
	nodes [catalog.MaxFileCount]model.NodeID
	tiers [catalog.MaxFileCount]model.Tier
}

// getFileNodes reports false if entry has more files than fit.
func getFileNodes(entry *catalog.Part) (files fileNodes, isComplete bool) {
	count := 0
	for _, location := range entry.Locations {
		if location.IsObject() {
			continue
		}
		if count == len(files.nodes) {
			return files, false
		}
		files.nodes[count], files.tiers[count] = location.Node, location.Tier
		count++
	}
	return files, true
}

// isSettled reports whether entry has all its files, and keeps its tier under futurePolicy. A part younger than
// 2*MergeDelay is likely to be merged soon.
func (p *pass) isSettled(entry *catalog.Part, futurePolicy agePolicy) bool {
	tier := entry.GetTier()
	return p.classifyFiles(entry).durableCount >= p.getFileCount(entry, tier) &&
		p.leaseTime-entry.CreatedAt > 2*p.options.MergeDelay && p.getRequiredTier(entry, futurePolicy) == tier
}

// chooseRebalancing returns a move that raises the fitness of a copy, or keeps it and evens out the loads, or nil.
// Every such move is a strict improvement, so rebalancing terminates.
func (p *pass) chooseRebalancing(
	entry *catalog.Part, tierPlacement *placer.Placer, targets []*catalog.Node, meanLoad float64,
) *move {
	if slices.ContainsFunc(entry.Locations, p.isFileDown) {
		return nil
	}
	files := entry.ListFiles()
	for index := range files {
		files[0], files[index] = files[index], files[0]
		location, source, others := files[0], p.placement.NodesByID[files[0].Node], files[1:]
		for _, target := range targets {
			gain := p.placement.ScoreNode(target, location.Tier, others) - p.placement.ScoreNode(source,
				location.Tier, others)
			evensLoads := !p.isSlow(target) && tierPlacement.GetLoad(target, 0) < underloadedFraction*meanLoad &&
				tierPlacement.GetLoad(source, 0) > meanLoad &&
				tierPlacement.GetLoad(target, entry.SizeBytes) <= tierPlacement.GetLoad(source, -entry.SizeBytes)
			_, holdsCopy := placer.FindLocation(entry.Locations, target.ID)
			targetLoad := p.placement.GetTargetLoad(target, entry.SizeBytes)
			isImprovement := (gain > 0 && targetLoad <= placer.RefillFraction) ||
				(gain == 0 && evensLoads && targetLoad <= placer.SpareFraction)
			if !holdsCopy && isImprovement && p.running[partKey{id: entry.ID}] == nil {
				return newMove(entry, others, []catalog.Location{{Tier: location.Tier, Node: target.ID}})
			}
		}
	}
	return nil
}
