package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/outlier"
	"github.com/epochstore/epochstore/internal/rpc"
)

// maxLinkReportAge keeps a node that has just stopped, and is not yet down, from counting as the end of a cut link.
const maxLinkReportAge = 1500 * time.Millisecond

// linkReportDelay is the time in which the other nodes poll a node that has returned, and stop reporting it as unreachable.
const linkReportDelay = maxPollAge + 2*linkCheckInterval

// minCatalogTerm limits the handovers of a catalog's leader that is behind. Each one delays a seal.
const minCatalogTerm = 30 * time.Second

var errCutOff = errors.New("the node cannot reach the catalog's leader, although other nodes can")

// updateDegradations marks the outliers among the nodes as degraded, and clears those that have recovered.
func (l *leader) updateDegradations(ctx context.Context) {
	state := l.replica.state
	epoch := state.GetNewestEpoch()
	// Until livenessTimeout has passed, a node can be up without having sent its report to this leader.
	if epoch == nil || state.GetClusterVersion() < model.Version050 || time.Since(l.electedAt) < livenessTimeout {
		return
	}
	members := l.listMembers()
	changes := outlier.ListChanges(members, epoch.LeaseTime)
	if len(changes) == 0 || !l.propose(ctx, catalog.Command{Degrade: &catalog.DegradeCommand{Nodes: changes}}) {
		return
	}
	logger := l.replica.client.options.Logger
	for _, member := range members {
		if change, isChanged := changes[member.ID]; change.Reason != "" {
			logger.Warn("a node is degraded", "name", member.Name, "reason", change.Reason)
		} else if isChanged {
			logger.Info("a node is no longer degraded", "name", member.Name)
		}
	}
}

func (l *leader) listMembers() (members []*outlier.Member) {
	for _, node := range l.replica.state.ListNodes() {
		if last := l.getHeartbeat(node.ID); node.Up {
			unreachable := slices.DeleteFunc(slices.Clone(last.unreachable), func(id model.NodeID) bool {
				return !l.isLinkCut(node, id)
			})
			members = append(members, &outlier.Member{
				Node: node, Report: last.latencies, Unreachable: unreachable, LeadsCatalog: node.ID == l.replica.client.Self().ID,
			})
		}
	}
	return members
}

// isLinkCut reports whether the link explains why source cannot reach targetID, and not a stop or a recent start of that
// node. An existing degradation needs no linkReportDelay, so that a new leader of the catalog continues it.
func (l *leader) isLinkCut(source *catalog.Node, targetID model.NodeID) bool {
	target, last := l.replica.state.GetNode(targetID), l.getHeartbeat(targetID)
	if target == nil || time.Since(last.receivedAt) > maxLinkReportAge {
		return false
	}
	return source.IsDegraded() || target.IsDegraded() ||
		!last.resumedAt.IsZero() && time.Since(last.resumedAt) >= linkReportDelay
}

// yieldIfSlow hands the catalog over if this node is degraded, or has been behind for minBehindTime while another voter has
// room. Every pin waits for the catalog's leader.
func (l *leader) yieldIfSlow() {
	state, client := l.replica.state, l.replica.client
	if !client.options.Admission.GetLoad().IsBehind() {
		l.caughtUpAt = time.Now()
	}
	self := state.GetNode(client.Self().ID)
	isBehind := time.Since(l.caughtUpAt) >= minBehindTime && time.Since(l.electedAt) >= minCatalogTerm
	if self == nil || !self.IsDegraded() && !isBehind {
		return
	}
	status := l.replica.group.Status()
	successors := slices.DeleteFunc(listPeerIDs(status.Voters), func(id model.NodeID) bool {
		return id == self.ID || !canLead(state.GetNode(id)) || !slices.Contains(status.CaughtUp, id) ||
			!self.IsDegraded() && !l.getHeartbeat(id).load.HasRoom()
	})
	if len(successors) == 0 {
		return
	}
	successor := slices.MinFunc(successors, func(left, right model.NodeID) int {
		return cmp.Compare(l.getHeartbeat(left).load.Busy, l.getHeartbeat(right).load.Busy)
	})
	client.options.Logger.Info("handing over the catalog's leadership", "successor_id", successor,
		"is_degraded", self.IsDegraded(), "is_behind", isBehind)
	l.replica.group.TransferLeadership(successor)
}

// abortDegradedCalls makes the reads, copies and merges that wait for a newly degraded node fail over.
func (r *reconciler) abortDegradedCalls() {
	var degradedNodeIDs []model.NodeID
	for _, node := range r.client.state.ListNodes() {
		if node.Degradation.Reason == "" {
			continue
		}
		if degradedNodeIDs = append(degradedNodeIDs, node.ID); !slices.Contains(r.degradedNodeIDs, node.ID) {
			r.client.options.Transport.AbortCalls(node.Peer, rpc.Bulk, errors.New("the node has become degraded"))
		}
	}
	r.degradedNodeIDs = degradedNodeIDs
}

// CheckDegradation returns why other nodes should get the requests of this one, or nil.
func (c *Client) CheckDegradation() error {
	if len(c.links.listConnectedPeers()) > 0 {
		return errCutOff
	}
	// Without the catalog, the state could never end.
	if self := c.state.GetNode(c.Self().ID); self != nil && self.IsDegraded() && c.HasReadLease() {
		return fmt.Errorf("the node is degraded: %s", self.Degradation.Reason)
	}
	return nil
}

// ChooseSubstitute returns a random node that can take a request while this one fails CheckDegradation, or the zero Peer.
func (c *Client) ChooseSubstitute() model.Peer {
	if c.CheckDegradation() == nil {
		return model.Peer{}
	}
	connectedPeers := c.links.listConnectedPeers()
	nodes := slices.DeleteFunc(c.state.ListNodes(), func(node *catalog.Node) bool {
		return node.GetPenalty(c.options.Transport.GetAvoidanceList()) >= avoidance.Degraded ||
			len(connectedPeers) > 0 && !slices.Contains(connectedPeers, node.ID)
	})
	return chooseRandomPeer(nodes)
}

// ChooseFasterNode returns a random healthy node of admission.Controller.ListFasterNodes, or the zero Peer.
func (c *Client) ChooseFasterNode() model.Peer {
	if c.state.GetClusterVersion() < model.Version070 { // Nodes of 0.6.0 report no delay.
		return model.Peer{}
	}
	var nodes []*catalog.Node
	for _, id := range c.options.Admission.ListFasterNodes() {
		node := c.state.GetNode(id)
		if id != c.Self().ID && node.GetPenalty(c.options.Transport.GetAvoidanceList()) == avoidance.None {
			nodes = append(nodes, node)
		}
	}
	return chooseRandomPeer(nodes)
}

func chooseRandomPeer(nodes []*catalog.Node) model.Peer {
	if len(nodes) == 0 {
		return model.Peer{}
	}
	return nodes[rand.IntN(len(nodes))].Peer
}
