package erasure

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/tier/member"
)

// coresPerSlot limits the scans of one erasure. Admission also ranks them with merges, below ingest and queries.
const coresPerSlot = 2

// workerPool counts the scan tasks that this node has running on each node.
type workerPool struct {
	mutex      sync.Mutex
	taskCounts map[model.NodeID]int
}

func (s *Service) listWorkers() []*catalog.Node {
	return slices.DeleteFunc(slices.Clone(s.state.ListNodes()), func(node *catalog.Node) bool {
		return !node.IsEligible(catalog.RoleHot|catalog.RoleWarm) || node.IsDegraded()
	})
}

func (s *Service) countSlots() (slotCount int) {
	for _, node := range s.listWorkers() {
		slotCount += max(s.state.GetWeights().GetCoreCount(node.ID)/coresPerSlot, 1)
	}
	return max(slotCount, 1)
}

// acquire returns the node with the fewest tasks, and among those one with a file of entry.
func (p *workerPool) acquire(nodes []*catalog.Node, entry *catalog.Part) model.NodeID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	getCost := func(node *catalog.Node) int {
		if slices.ContainsFunc(entry.Locations, func(location catalog.Location) bool { return location.Node == node.ID }) {
			return 2 * p.taskCounts[node.ID]
		}
		return 2*p.taskCounts[node.ID] + 1
	}
	id := slices.MinFunc(nodes, func(a, b *catalog.Node) int { return cmp.Compare(getCost(a), getCost(b)) }).ID
	p.taskCounts[id]++
	return id
}

func (p *workerPool) release(id model.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.taskCounts[id]--
}

// findLostParts lets dispatchScanTask skip those of parts whose object the operator has accepted as lost.
func (s *Service) findLostParts(ctx context.Context, parts []*catalog.Part) {
	// After an error, the scan of a lost part fails, and is repeated.
	_, _ = s.options.Store.Bucket.RemoveLostParts(ctx, parts, catalog.ReservationLifetime)
}

// dispatchScanTask runs task on one node, and once more on another if that fails.
func (s *Service) dispatchScanTask(ctx context.Context, task scanTask) (result scanResult, err error) {
	if len(task.Part.Locations) == 0 || s.options.Store.Bucket.IsKnownLost(task.Part) {
		return scanResult{IsLost: true}, nil
	}
	task.Erasure.SealedValues = selectNeededValues(&task.Erasure)
	ctx, cancel := context.WithTimeout(ctx, catalog.ReservationLifetime)
	defer cancel()
	nodes := s.listWorkers()
	err = model.Errorf(model.CodeUnavailable, "no hot or warm node is up")
	for attempt := 0; attempt < 2 && len(nodes) > 0; attempt++ {
		id := s.workers.acquire(nodes, task.Part)
		result, err = member.Invoke[scanTask, scanResult](ctx, s.node, id, scanMethod, task)
		if s.workers.release(id); err == nil || ctx.Err() != nil || model.HasCode(err, model.CodeConflict) {
			break
		}
		nodes = slices.DeleteFunc(nodes, func(node *catalog.Node) bool { return node.ID == id })
	}
	return result, err
}
