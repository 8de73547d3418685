package control

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	linkCheckInterval = 500 * time.Millisecond
	// maxPollAge is two of the intervals at which nodes poll each other.
	maxPollAge = 2 * time.Second
	// The numbers of consecutive checks after which a link is cut, and after which this node is cut off from the catalog.
	// Checks are counted, so that a pause of this process cuts nothing.
	cutLinkCheckCount, cutOffCheckCount = 6, 4
)

// linkMonitor detects partial partitions, in which both sides still reach some third node.
type linkMonitor struct {
	access       *catalogAccess
	silentCounts map[model.NodeID]int
	cutOffCount  int

	mutex          sync.Mutex
	unreachable    []model.NodeID
	connectedPeers []model.NodeID
	relayPeers     []model.NodeID
}

// run checks the links until ctx ends. getPollTime returns when this node last reached a peer.
func (m *linkMonitor) run(ctx context.Context, getPollTime func(model.NodeID) time.Time) {
	runPeriodically(ctx, linkCheckInterval, func() {
		unreachable := m.findUnreachableNodes(getPollTime)
		connectedPeers := m.findConnectedPeers(ctx, getPollTime)
		var relayPeers []model.NodeID
		if len(unreachable) > 0 {
			relayPeers = m.selectPeers(ctx, getPollTime, methodReachesAll)
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.unreachable, m.connectedPeers, m.relayPeers = unreachable, connectedPeers, relayPeers
	})
}

func (m *linkMonitor) findUnreachableNodes(getPollTime func(model.NodeID) time.Time) (ids []model.NodeID) {
	silentCounts := map[model.NodeID]int{}
	for _, node := range m.access.state.ListNodes() {
		if node.ID == m.access.Self().ID || !node.Up || !m.access.isFollowing() ||
			time.Since(getPollTime(node.ID)) <= maxPollAge {
			continue
		}
		if silentCounts[node.ID] = m.silentCounts[node.ID] + 1; silentCounts[node.ID] >= cutLinkCheckCount {
			ids = append(ids, node.ID)
			m.access.options.Transport.GetAvoidanceList().Avoid(node.ID, avoidance.Unreachable, 2*linkCheckInterval)
		}
	}
	m.silentCounts = silentCounts
	return ids
}

func (m *linkMonitor) findConnectedPeers(
	ctx context.Context, getPollTime func(model.NodeID) time.Time,
) (ids []model.NodeID) {
	if m.access.HasReadLease() {
		m.cutOffCount = 0
		return nil
	}
	ids = m.selectPeers(ctx, getPollTime, methodHasLease)
	if m.cutOffCount++; len(ids) == 0 {
		m.cutOffCount = 0
	}
	if m.cutOffCount < cutOffCheckCount {
		return nil
	}
	return ids
}

// selectPeers returns the reachable peers that answer method with true.
func (m *linkMonitor) selectPeers(
	ctx context.Context, getPollTime func(model.NodeID) time.Time, method string,
) (ids []model.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, maxPollAge)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range m.access.state.ListNodes() {
		if time.Since(getPollTime(node.ID)) > maxPollAge {
			continue
		}
		calls.Go(func() {
			// A peer that does not answer is not selected.
			isSelected, _ := rpc.Invoke[struct{}, bool](ctx, m.access.options.Transport, node.Peer, rpc.Control, method, struct{}{})
			if mutex.Lock(); isSelected {
				ids = append(ids, node.ID)
			}
			mutex.Unlock()
		})
	}
	calls.Wait()
	return ids
}

// listUnreachableNodes returns the nodes that reach the catalog's leader, but that this node does not reach.
func (m *linkMonitor) listUnreachableNodes() []model.NodeID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.unreachable
}

// ListUnreachableNodes returns the other ends of the cut links of this node.
func (c *reporter) ListUnreachableNodes() []model.NodeID { return c.links.listUnreachableNodes() }

// listRelayPeers returns, while this node has unreachable nodes, its peers that have none.
func (m *linkMonitor) listRelayPeers() []model.NodeID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.relayPeers
}

// listConnectedPeers returns, while this node cannot reach the catalog's leader, its reachable peers that can.
func (m *linkMonitor) listConnectedPeers() []model.NodeID {
	if m.access.HasReadLease() {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.connectedPeers
}
