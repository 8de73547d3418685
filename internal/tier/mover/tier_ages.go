package mover

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	tierAgesMethod  = "tier.ages"
	tierAgesTimeout = 3 * time.Second
)

// tierAges is the HotAge and WarmAge of a node's Options, and its coldHorizon.
type tierAges struct {
	Hot, Warm   time.Duration
	ColdThrough int64 `cbor:",omitempty"`
	// IsBucketMissing means that the node has no bucket, or one without the cluster's objects.
	IsBucketMissing bool `cbor:",omitempty"`
}

func (m *Mover) getOwnAges() tierAges {
	return tierAges{
		Hot: m.options.HotAge, Warm: m.options.WarmAge, ColdThrough: m.coldHorizon.getTime(),
		IsBucketMissing: !m.hasBucket || m.bucket.LacksObjects(),
	}
}

// IsBucketMissing reports whether no running node has a bucket with the cluster's objects. Unlike an outage, that does
// not end by itself. Only the planner knows it.
func (m *Mover) IsBucketMissing() bool {
	return m.getOwnAges().IsBucketMissing && !slices.ContainsFunc(m.listAgeReporters(), func(node *catalog.Node) bool {
		ages, isKnown := m.peerAges.Load(node.ID)
		return node.Up && (!isKnown || !ages.(tierAges).IsBucketMissing)
	})
}

// listAgeReporters returns the other nodes that serve tierAgesMethod when they are up.
func (m *Mover) listAgeReporters() (nodes []*catalog.Node) {
	for _, node := range m.Catalog.State().ListNodes() {
		if node.ID != m.NodeID && !node.Lost {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// fetchTierAges updates m.peerAges: on the planner those of all nodes, and elsewhere those of the planner, in case that
// restarts. A node that does not answer keeps its last ages.
func (m *Mover) fetchTierAges(ctx context.Context) error {
	plannerID := m.getPlannerID()
	ctx, cancel := context.WithTimeout(ctx, tierAgesTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	agesByNode := map[model.NodeID]tierAges{}
	for _, node := range m.listAgeReporters() {
		if plannerID != m.NodeID && node.ID != plannerID {
			m.peerAges.Delete(node.ID)
			continue
		}
		if !node.Up {
			continue
		}
		group.Go(func() {
			ages, err := rpc.Invoke[struct{}, tierAges](ctx, m.Transport, node.Peer, rpc.Control, tierAgesMethod,
				struct{}{})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				agesByNode[node.ID] = ages
			}
		})
	}
	group.Wait()
	for id, ages := range agesByNode { // Not earlier, or the first answers would decide alone.
		m.coldHorizon.advanceTo(ages.ColdThrough)
		m.peerAges.Store(id, ages)
	}
	return nil
}

// getClusterAges returns the longest ages of any node, because a move is slow to undo. isKnown is false until half of
// the other running nodes have answered.
func (m *Mover) getClusterAges() (ages tierAges, isKnown bool) {
	ages = m.getOwnAges()
	knownCount, unknownCount := 0, 0
	for _, node := range m.listAgeReporters() {
		value, exists := m.peerAges.Load(node.ID)
		if exists {
			ages.Hot, ages.Warm = max(ages.Hot, value.(tierAges).Hot), max(ages.Warm, value.(tierAges).Warm)
		}
		if node.Up && exists {
			knownCount++
		} else if node.Up {
			unknownCount++
		}
	}
	return ages, knownCount >= unknownCount
}
