package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/model"
)

// RetirementReason is why a node ID is no longer a member.
type RetirementReason uint8

// The retirement reasons. The values are stored on disk.
const (
	NotRetired   RetirementReason = iota
	Replaced                      // Another data directory registered with the same name.
	Removed                       // An operator removed the node.
	DeclaredLost                  // An operator gave up the node's disk.
	Fenced                        // An operator gave up data that only the node can have.
)

func (c *contents) findNodeByName(name string) (*Node, error) {
	for _, node := range c.nodes {
		if node.Name == name {
			return node, nil
		}
	}
	return nil, model.Errorf(model.CodeNotFound, "no node has name=%q", name)
}

func (c *contents) registerNode(node Node) error {
	if c.retiredNodes[node.ID] != NotRetired {
		return model.Errorf(model.CodeGone, "node id=%s was replaced or removed", node.ID)
	}
	if node.MaxVersion < c.ClusterVersion {
		return model.Errorf(model.CodeInvalidArgument, "node name=%q supports max_version=%d, below cluster_version=%d",
			node.Name, node.MaxVersion, c.ClusterVersion)
	}
	if predecessor, err := c.findNodeByName(node.Name); err == nil && predecessor.ID != node.ID {
		if c.ClusterVersion >= model.Version040 {
			if predecessor.Up {
				return NewRunningNodeError(predecessor)
			}
			if err := c.checkRedundancy(predecessor, Replaced, Observations{}); err != nil {
				return err
			}
		} else if predecessor.Up && predecessor.Address != node.Address {
			return model.Errorf(model.CodeUnavailable, "name=%q belongs to a running node at address=%s",
				node.Name, predecessor.Address)
		}
		c.retireNode(predecessor.ID, Replaced)
	}
	node.Up, node.Lost = true, false
	if previous := c.nodes[node.ID]; previous != nil {
		node.Draining = previous.Draining
	}
	c.nodes[node.ID] = &node
	return nil
}

// retireNode forgets a node and its copies. A part that loses its last copy stays in the manifest, so that
// reads of it fail instead of omitting its rows.
func (c *contents) retireNode(id model.NodeID, reason RetirementReason) {
	delete(c.nodes, id)
	c.retiredNodes[id] = reason
	isOnNode := func(location Location) bool { return location.Node == id }
	for _, part := range c.parts.byID.Copy().Scan {
		if slices.ContainsFunc(part.Locations, isOnNode) {
			updatedPart := *part
			updatedPart.Locations = slices.DeleteFunc(slices.Clone(part.Locations), isOnNode)
			c.parts.replace(&updatedPart)
		}
	}
	maps.DeleteFunc(c.reservations, func(_ model.CopyID, entry reservation) bool { return isOnNode(entry.Location) })
	maps.DeleteFunc(c.garbage, func(_ model.CopyID, entry Garbage) bool { return isOnNode(entry.Location) })
}

func (c *contents) drainNode(command *DrainNodeCommand) error {
	node, err := c.findNodeByName(command.Name)
	if err != nil {
		return err
	}
	updatedNode := *node
	updatedNode.Draining = command.Draining
	c.nodes[node.ID] = &updatedNode
	return nil
}

func (c *contents) removeNode(command *RemoveNodeCommand) error {
	node, err := c.findNodeByName(command.Name)
	if err != nil {
		return err
	}
	if err := c.checkEmpty(node, nil); err != nil {
		return err
	}
	c.retireNode(node.ID, Removed)
	return nil
}

func (c *contents) declareLost(id model.NodeID) error {
	node := c.nodes[id]
	if node == nil {
		return nil
	}
	if node.Up && c.ClusterVersion >= model.Version040 {
		return NewRunningNodeError(node)
	}
	if err := c.checkRedundancy(node, DeclaredLost, Observations{}); err != nil {
		return err
	}
	c.retireNode(id, DeclaredLost)
	return nil
}

func (c *contents) placeShards(command *PlaceCommand) error {
	existingCount, targetCount, newCount := len(c.shards), c.getTargetShardCount(), 0
	for id, nodes := range command.DesiredNodes {
		if int(id) < existingCount {
			continue
		}
		newCount++
		if int(id) >= targetCount || slices.ContainsFunc(nodes, func(node model.NodeID) bool { return c.nodes[node] == nil }) {
			return model.Errorf(model.CodeConflict, "the placement names an unknown shard or node")
		}
	}
	if newCount > 0 || existingCount == 0 {
		if newCount != targetCount-existingCount {
			return model.Errorf(model.CodeInvalidArgument, "the placement has %d new shards, expected %d",
				newCount, targetCount-existingCount)
		}
		c.createShards()
	}
	for id, nodes := range command.DesiredNodes {
		shard := *c.shards[id]
		if int(id) >= existingCount {
			for _, node := range nodes {
				shard.InitialMembers = append(shard.InitialMembers, c.nodes[node].Peer)
			}
		}
		shard.DesiredNodes = nodes
		c.shards[id] = &shard
	}
	return nil
}

// GetNode returns the member with the given ID, or nil.
func (s *State) GetNode(id model.NodeID) *Node {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.nodes[id]
}

// GetNodeByName returns the member with the given name, or nil.
func (s *State) GetNodeByName(name string) *Node {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	node, _ := s.findNodeByName(name)
	return node
}

// GetRetirementReason returns why id is no longer a member, or NotRetired.
func (s *State) GetRetirementReason(id model.NodeID) RetirementReason {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.retiredNodes[id]
}

// ListNodes returns the members, sorted by name.
func (s *State) ListNodes() []*Node {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.listNodes()
}

func (c *contents) listNodes() []*Node {
	return slices.SortedFunc(maps.Values(c.nodes), func(a, b *Node) int { return cmp.Compare(a.Name, b.Name) })
}

// GetShardCount returns the number of shards, which is zero until they are created.
func (s *State) GetShardCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.shards)
}

// GetShard returns the shard with the given ID, or nil.
func (s *State) GetShard(id model.ShardID) *Shard {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if int(id) >= len(s.shards) {
		return nil
	}
	return s.shards[id]
}

// ListShards returns the shards, indexed by ID.
func (s *State) ListShards() []*Shard {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clone(s.shards)
}
