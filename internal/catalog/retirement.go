package catalog

import (
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/wire"
)

// NewRunningNodeError returns the refusal to replace node, or to declare it lost, because it runs.
func NewRunningNodeError(node *Node) error {
	return model.Errorf(model.CodeConflict, "node name=%q is running at address=%s; drain and remove it, or stop it",
		node.Name, node.Address)
}

// FindRetirement returns the member that the command in entry would retire, and why, or nil.
func (s *State) FindRetirement(entry []byte) (*Node, RetirementReason) {
	var command struct {
		RegisterNode *Node
		RemoveNode   *RemoveNodeCommand
		DeclareLost  *DeclareLostCommand
	}
	switch err := wire.Unmarshal(entry, &command); {
	case err != nil:
	case command.RemoveNode != nil:
		return s.GetNodeByName(command.RemoveNode.Name), Removed
	case command.DeclareLost != nil:
		return s.GetNode(command.DeclareLost.Node), DeclaredLost
	case command.RegisterNode != nil && s.GetRetirementReason(command.RegisterNode.ID) == NotRetired:
		if node := s.GetNodeByName(command.RegisterNode.Name); node != nil && node.ID != command.RegisterNode.ID {
			return node, Replaced
		}
	}
	return nil, NotRetired
}

// CheckRedundancy returns why the cluster cannot do without the replicas and copies of node, or nil.
//   - Removed: the node must hold nothing that is needed.
//   - Replaced: healthy nodes must have a copy of each of its parts, and a majority of each of its groups.
//   - DeclaredLost: members must have a majority of each of its groups. See DescribeLastCopies for its parts.
func (s *State) CheckRedundancy(node *Node, reason RetirementReason, observations Observations) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if reason == Removed {
		return s.checkEmpty(node, observations.HasCatalogReplica)
	}
	return s.checkRedundancy(node, reason, observations)
}

// checkEmpty ignores the catalog's group if hasCatalogReplica is nil.
func (c *contents) checkEmpty(node *Node, hasCatalogReplica func(model.NodeID) bool) error {
	replicaCount, partCount := 0, 0
	if hasCatalogReplica != nil && hasCatalogReplica(node.ID) {
		replicaCount++
	}
	for _, shard := range c.shards {
		if slices.Contains(shard.Voters, node.ID) || slices.Contains(shard.DesiredNodes, node.ID) {
			replicaCount++
		}
	}
	for _, part := range c.parts.scanLocal {
		if !hasCopyOn(part, node.ID) {
			continue
		}
		if node.Up && !node.Lost { // A drain can still copy the file, or verify the object before it drops the file.
			part = &Part{Locations: part.ListFiles()}
		}
		if !isReplicated(part, func(id model.NodeID) bool { return id != node.ID }) {
			partCount++
		}
	}
	if replicaCount == 0 && partCount == 0 {
		return nil
	}
	return model.Errorf(model.CodeConflict,
		"node name=%q still holds %d replicas of shards or the catalog and %d required part copies; "+
			"drain it, and see `epochstore admin status` for the progress or the obstacle",
		node.Name, replicaCount, partCount)
}

func (c *contents) checkRedundancy(node *Node, reason RetirementReason, observations Observations) error {
	remains := func(id model.NodeID) bool {
		return id != node.ID && c.isMember(id) && (reason == DeclaredLost || observations.IsHealthy(c.nodes[id]))
	}
	code, remedy := model.CodeConflict, ""
	if reason == Replaced {
		code = model.CodeUnavailable
		remedy = "; start it with its own data directory, or start the other nodes that are down"
	}
	checkMajority := func(group string, voters []model.NodeID) error {
		if count := countNodes(voters, remains); slices.Contains(voters, node.ID) && 2*count <= len(voters) {
			return model.Errorf(code, "without node name=%q, %s would have %d of its %d voters%s",
				node.Name, group, count, len(voters), remedy)
		}
		return nil
	}
	for _, shard := range c.shards {
		if err := checkMajority(fmt.Sprint("shard=", shard.ID), shard.Voters); err != nil {
			return err
		}
	}
	if err := checkMajority("the catalog", observations.CatalogVoters); err != nil || reason == DeclaredLost {
		return err
	}
	if description := c.describeLastCopies(node, remains); description != "" {
		return model.Errorf(code, "%s%s, or give it up with `epochstore admin declare-lost`", description, remedy)
	}
	return nil
}

// DescribeLastCopies says which data no member but node has. It returns "" if there is none.
func (s *State) DescribeLastCopies(node *Node) string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.describeLastCopies(node, func(id model.NodeID) bool { return id != node.ID })
}

func (c *contents) describeLastCopies(node *Node, remains func(model.NodeID) bool) string {
	var usage TierUsage
	var rowCount int64
	var times model.TimeRange
	tenants := map[string]bool{}
	for _, part := range c.parts.scanLocal {
		if !hasCopyOn(part, node.ID) || part.IsMerged || part.IsInLog || slices.ContainsFunc(part.Locations, func(other Location) bool {
			return other.Tier == model.Cold || remains(other.Node)
		}) {
			continue
		}
		usage.add(part)
		for _, segment := range part.Segments {
			tenants[segment.Tenant], rowCount, times = true, rowCount+segment.RowCount, times.Union(segment.Times)
		}
	}
	if usage.Files == 0 {
		return ""
	}
	return fmt.Sprintf("node name=%q has the last copy of %d parts (size_bytes=%d, row_count=%d, tenant_count=%d, "+
		"start=%s, end=%s)", node.Name, usage.Files, usage.Bytes, rowCount, len(tenants),
		model.Time(times.Start).UTC(), model.Time(times.End).UTC())
}

// IsReplicatedOnHealthyNodes reports whether part has an object, or copies on two healthy nodes.
func (s *State) IsReplicatedOnHealthyNodes(part *Part, observations Observations) bool {
	return observations.IsReplicated(part, func(id model.NodeID) bool { return observations.IsHealthy(s.GetNode(id)) })
}

func hasCopyOn(part *Part, id model.NodeID) bool {
	return slices.ContainsFunc(part.Locations, func(location Location) bool { return location.Node == id })
}

func countNodes(ids []model.NodeID, isCounted func(model.NodeID) bool) (count int) {
	for _, id := range ids {
		if isCounted(id) {
			count++
		}
	}
	return count
}

func (c *contents) countCatalogCandidates() (count int) {
	for _, node := range c.nodes {
		if node.Roles&RoleCatalog != 0 && !node.Lost {
			count++
		}
	}
	return count
}

// DescribePendingRepair names a group or part that lacks a replica or copy on a member, and could get one from a node
// with roles. It returns "" if there is none.
func (s *State) DescribePendingRepair(roles Roles, observations Observations) string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	// A leader of release 0.3.0 adds the new voter before it removes the retired one, which still counts for a quorum.
	needsRepair := func(voters []model.NodeID, voterCount int) bool {
		return countNodes(voters, s.isMember) < max(len(voters), voterCount)
	}
	// The voters are unknown to a node without a replica whose leader runs release 0.3.0.
	if voters := observations.CatalogVoters; roles&RoleCatalog != 0 &&
		needsRepair(voters, observations.GetCatalogVoterCount()) &&
		(len(voters) > 0 || s.countCatalogCandidates() <= MinVoterCount) {
		return "the catalog lacks a voter"
	}
	for _, shard := range s.shards {
		if roles&RoleHot != 0 && needsRepair(shard.Voters, shard.GetVoterCount()) {
			return fmt.Sprintf("shard=%d lacks a voter", shard.ID)
		}
	}
	if roles&(RoleHot|RoleWarm) == 0 {
		return ""
	}
	check := s.newCopyCheck(observations, min(s.getQuorumSize(), s.countHalfEmptyDisks()))
	for _, part := range s.parts.scanLocal {
		if check.lacksCopy(part, s.isMember) && len(part.Locations) > 0 {
			return fmt.Sprintf("part=%d lacks a copy", part.ID)
		}
	}
	return ""
}

// countHalfEmptyDisks returns the number of nodes that certainly take a third file.
func (c *contents) countHalfEmptyDisks() (count int) {
	for _, node := range c.nodes {
		if node.IsEligible(RoleHot|RoleWarm) && 2*node.Disk.UsedBytes <= node.Disk.CapacityBytes {
			count++
		}
	}
	return count
}
