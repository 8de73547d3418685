package dispatch

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/avoidance"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// outageAvoidanceDuration is how long a node is the last choice for objects after it has reported a bucket outage. It
// outlasts the read that has seen it, so that the client's retry tries other nodes.
const outageAvoidanceDuration = 15 * time.Second

// placement chooses the node for a unit. All nodes choose alike, so that each value is cached once.
type placement struct {
	catalog Catalog
	avoided *avoidance.List

	mutex    sync.Mutex
	outages  map[model.NodeID]time.Time // Of the object store.
	accesses map[model.NodeID]time.Time // The successful probes of nodes that are not in outages.
}

func newPlacement(source Catalog, avoided *avoidance.List) *placement {
	return &placement{
		catalog: source, avoided: avoided, outages: map[model.NodeID]time.Time{}, accesses: map[model.NodeID]time.Time{},
	}
}

func (p *placement) reportOutage(node model.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outages[node] = time.Now()
	delete(p.accesses, node)
}

// reportAccess ends no outage, because a node can read the one byte of a probe and still fail its tasks.
func (p *placement) reportAccess(node model.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, hasOutage := p.outages[node]; !hasOutage {
		p.accesses[node] = time.Now()
	}
}

func (p *placement) hasNodeWithAccess() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	deleteExpiredReports(p.accesses, probeLifetime)
	return len(p.accesses) > 0
}

func deleteExpiredReports(reports map[model.NodeID]time.Time, lifetime time.Duration) {
	maps.DeleteFunc(reports, func(_ model.NodeID, reportedAt time.Time) bool { return time.Since(reportedAt) > lifetime })
}

// candidate is a node that can execute tasks.
type candidate struct {
	model.Peer
	penalty   avoidance.Penalty
	shedShare avoidance.ShedShare
	hasOutage bool // It has recently failed to reach the object store.
	hasAccess bool // It has recently reached the object store in a probe.
}

// listCandidates returns the nodes that store data, except those in excludedNodes.
func (p *placement) listCandidates(excludedNodes []model.NodeID) []candidate {
	nodes := p.catalog.State().ListNodes()
	candidates := make([]candidate, 0, len(nodes))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	deleteExpiredReports(p.outages, outageAvoidanceDuration)
	deleteExpiredReports(p.accesses, probeLifetime)
	for _, node := range nodes {
		if node.Roles&(catalog.RoleHot|catalog.RoleWarm) != 0 && !slices.Contains(excludedNodes, node.ID) {
			_, hasOutage := p.outages[node.ID]
			_, hasAccess := p.accesses[node.ID]
			shedShare := p.avoided.GetShedShare(node.ID)
			candidates = append(candidates, candidate{node.Peer, node.GetPenalty(p.avoided), shedShare, hasOutage, hasAccess})
		}
	}
	return candidates
}

// computeScore is the rendezvous hash of key on the node, below the bits of its penalty and preference. A slow or
// busy node loses only among preferred ones, because any other node would have to decode or fetch the rows.
func (c candidate) computeScore(key uint64, isPreferred bool) uint64 {
	score := c.ID.ComputeRendezvousHash(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), key)) >> 5
	score |= uint64(avoidance.Unreachable-max(c.penalty, avoidance.Slow)) << 62
	if isPreferred {
		score |= 1 << 61
	}
	if c.penalty == avoidance.None {
		score |= 1 << 60
	}
	if !c.shedShare.Contains(key) {
		score |= 1 << 59
	}
	return score
}

// chooseNode returns the best candidate that can read u: a node with a copy, or any node for an object.
// A shard's leader is preferred, because it alone has the log range decoded. The followers with payloads are next.
func (p *placement) chooseNode(u *Unit, candidates []candidate) (chosenPeer model.Peer, exists bool) {
	state := p.catalog.State()
	var bestScore uint64
	consider := func(node candidate, key uint64, isPreferred bool) {
		if score := node.computeScore(key, isPreferred); !exists || score > bestScore {
			chosenPeer, bestScore, exists = node.Peer, score, true
		}
	}
	if u.Part == 0 {
		replicas := state.GetShard(u.Log.Shard)
		preferred := []model.NodeID{replicas.Leader}
		if !slices.ContainsFunc(candidates, func(node candidate) bool {
			return node.ID == replicas.Leader && node.penalty <= avoidance.Slow
		}) {
			preferred = append(preferred, state.ListHolders(replicas)...)
		}
		for _, node := range candidates {
			isReplica := slices.Contains(replicas.Voters, node.ID) || replicas.Leader == node.ID ||
				(len(replicas.Voters) == 0 && slices.Contains(replicas.DesiredNodes, node.ID))
			if isReplica || replicas.FlushedIndex >= u.Log.Through {
				consider(node, uint64(u.Log.Shard), slices.Contains(preferred, node.ID))
			}
		}
		return chosenPeer, exists
	}
	entry := u.FindEntry(state)
	if entry == nil {
		return chosenPeer, false
	}
	hasObject := slices.ContainsFunc(entry.Locations, IsCold)
	isReadFromObject := state.IsReadFromObject(entry)
	hasProbedNode := slices.ContainsFunc(candidates, func(node candidate) bool { return node.hasAccess })
	for _, node := range candidates {
		hasCopy := slices.ContainsFunc(entry.Locations, func(location catalog.Location) bool {
			return location.Node == node.ID
		})
		if hasCopy || hasObject {
			if isReadFromObject && node.penalty == avoidance.Slow { // The bucket can be the cause.
				node.penalty = avoidance.None
			}
			canReachBucket := node.hasAccess || (!hasProbedNode && !node.hasOutage)
			// If running nodes have copies too, only those are preferred.
			consider(node, uint64(u.Part), hasCopy || (isReadFromObject && canReachBucket))
		}
	}
	return chosenPeer, exists
}
