package control

import (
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
	isSilent := func(id model.NodeID) bool { return time.Since(l.getHeartbeat(id).receivedAt) > maxLinkReportAge }
	for _, node := range l.replica.state.ListNodes() {
		if last := l.getHeartbeat(node.ID); node.Up {
			members = append(members, &outlier.Member{
				Node: node, Report: last.latencies, Unreachable: slices.DeleteFunc(slices.Clone(last.unreachable), isSilent),
				LeadsCatalog: node.ID == l.replica.client.Self().ID,
			})
		}
	}
	return members
}

// yieldIfDegraded hands the catalog over to a voter that is not degraded.
func (l *leader) yieldIfDegraded() {
	state := l.replica.state
	if self := state.GetNode(l.replica.client.Self().ID); self == nil || !self.IsDegraded() {
		return
	}
	status := l.replica.group.Status()
	for _, voter := range status.Voters {
		if canLead(state.GetNode(voter.ID)) && slices.Contains(status.CaughtUp, voter.ID) {
			l.replica.group.TransferLeadership(voter.ID)
			return
		}
	}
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

func chooseRandomPeer(nodes []*catalog.Node) model.Peer {
	if len(nodes) == 0 {
		return model.Peer{}
	}
	return nodes[rand.IntN(len(nodes))].Peer
}
