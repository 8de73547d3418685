package catalog

import (
	"time"

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/model"
)

// Degradation tells whether a node is far slower than its peers, or lacks a link to some. A degraded node keeps its
// replicas and copies, but gets no work that another node can do. A restart ends the state.
type Degradation struct {
	Reason      string        `cbor:"1,keyasint,omitempty"` // Empty unless the node is degraded.
	MinDuration time.Duration `cbor:"2,keyasint,omitempty"` // Of the current or last period.
	ChangedAt   time.Duration `cbor:"3,keyasint,omitempty"` // Reading of the lease clock. Assigned at commit.
}

// DegradeCommand replaces the Degradation of nodes.
type DegradeCommand struct {
	Nodes map[model.NodeID]Degradation
}

func (c *contents) degradeNodes(command *DegradeCommand) {
	for id, degradation := range command.Nodes {
		if node := c.nodes[id]; node != nil {
			updatedNode := *node
			degradation.ChangedAt = c.LeaseTime
			updatedNode.Degradation = degradation
			c.nodes[id] = &updatedNode
		}
	}
}

// IsDegraded reports whether the node is up, and has a Degradation.
func (n *Node) IsDegraded() bool { return n.Up && n.Degradation.Reason != "" }

// GetDegradationReason returns "" unless IsDegraded.
func (n *Node) GetDegradationReason() string {
	if n.IsDegraded() {
		return n.Degradation.Reason
	}
	return ""
}

// GetPenalty combines the state of the node, which is nil if it is no member, with the caller's observations in list.
func (n *Node) GetPenalty(list *avoidance.List) avoidance.Penalty {
	switch {
	case n == nil || !n.Up:
		return avoidance.Unreachable
	case n.IsDegraded():
		return max(avoidance.Degraded, list.GetPenalty(n.ID))
	}
	return list.GetPenalty(n.ID)
}
