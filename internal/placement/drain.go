package placement

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// ListDrainBlockers returns the conditions that keep a draining node from becoming empty, each with its remedy.
// parts are those with a copy on the node.
func ListDrainBlockers(
	drainingNode *catalog.Node, nodes []*catalog.Node, shards []*catalog.Shard, parts []*catalog.Part,
) (blockers []string) {
	addIf := func(isBlocked bool, format string, arguments ...any) {
		if isBlocked {
			blockers = append(blockers, fmt.Sprintf(format, arguments...))
		}
	}
	countEligible := func(role catalog.Roles) int {
		return countMatches(nodes, func(node *catalog.Node) bool { return node.IsEligible(role) })
	}
	isUp := func(id model.NodeID) bool {
		return slices.ContainsFunc(nodes, func(node *catalog.Node) bool { return node.ID == id && node.Up })
	}
	const tooFewNodes = "%s %d other nodes with the role %s that are up and not draining, but the cluster has " +
		"%d; add one"
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard *catalog.Shard) bool {
		return !slices.Contains(shard.Voters, drainingNode.ID)
	})
	addIf(len(shards) > 0 && countEligible(catalog.RoleHot) < catalog.MinVoterCount,
		tooFewNodes, "its shard replicas need", catalog.MinVoterCount, "hot", countEligible(catalog.RoleHot))
	addIf(drainingNode.Roles&catalog.RoleCatalog != 0 && countEligible(catalog.RoleCatalog) < catalog.MinVoterCount,
		tooFewNodes, "its catalog replica needs", catalog.MinVoterCount, "catalog", countEligible(catalog.RoleCatalog))
	hasLargeShard := slices.ContainsFunc(shards, func(shard *catalog.Shard) bool {
		return shard.GetVoterCount() > catalog.MinVoterCount
	})
	addIf(hasLargeShard && lacksRunningNodes(nodes, catalog.RoleHot) ||
		drainingNode.Roles&catalog.RoleCatalog != 0 && lacksRunningNodes(nodes, catalog.RoleCatalog),
		"groups with more than %d voters lack a running node for its replicas; start the nodes that are down, "+
			"drain them too, or add one", catalog.MinVoterCount)
	stalledCount := countMatches(shards, func(shard *catalog.Shard) bool {
		return 2*countMatches(shard.Voters, isUp) <= len(shard.Voters)
	})
	addIf(stalledCount > 0, "%d of its shards have no majority of voters up; start the nodes that are down",
		stalledCount)

	const copyCount, storageRoles = 2, catalog.RoleHot | catalog.RoleWarm
	parts = slices.DeleteFunc(slices.Clone(parts), (*catalog.Part).HasObject) // Those need no other disk.
	var requiredBytes, freeBytes int64
	for _, part := range parts {
		requiredBytes += part.SizeBytes
	}
	targetCount := 0
	for _, node := range nodes {
		if node.IsEligible(storageRoles) && !node.Disk.IsFull() {
			targetCount++
			freeBytes += node.Disk.CapacityBytes - node.Disk.UsedBytes - node.Disk.GetReserveBytes()
		}
	}
	hasEnoughNodes := countEligible(storageRoles) >= copyCount
	addIf(len(parts) > 0 && !hasEnoughNodes,
		tooFewNodes, "its parts need", copyCount, "hot or warm", countEligible(storageRoles))
	addIf(len(parts) > 0 && hasEnoughNodes && (targetCount < copyCount || freeBytes < requiredBytes),
		"its parts have size_bytes=%d, but only %d other disks have room, with free_bytes=%d; "+
			"add disk space, unless an object store can take the rest", requiredBytes, targetCount, freeBytes)
	unreadableCount := countMatches(parts, func(part *catalog.Part) bool {
		return !slices.ContainsFunc(part.Locations, func(location catalog.Location) bool { return isUp(location.Node) })
	})
	addIf(unreadableCount > 0, "%d of its parts have no copy on a node that is up; start the node", unreadableCount)
	return blockers
}

// lacksRunningNodes reports whether groups with more than catalog.MinVoterCount voters need a node that is down.
func lacksRunningNodes(nodes []*catalog.Node, role catalog.Roles) bool {
	voterCount := ComputeVoterCount(nodes, role)
	zoneLimit := getZoneLimit(len(countNodesByZone(nodes, role)), voterCount)
	runningNodes := slices.DeleteFunc(slices.Clone(nodes), func(node *catalog.Node) bool {
		return !node.IsEligible(role)
	})
	return voterCount > catalog.MinVoterCount &&
		computeCapacity(countNodesByZone(runningNodes, role), zoneLimit) < voterCount
}

func countMatches[Element any](elements []Element, isMatch func(Element) bool) (count int) {
	for _, element := range elements {
		if isMatch(element) {
			count++
		}
	}
	return count
}
