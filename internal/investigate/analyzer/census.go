package analyzer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rollup"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	censusMethod   = "analyzer.census.1"
	censusInterval = 5 * time.Second
	// activeEpochCount is the number of epochs, about a minute, after which a partition without new rows is idle.
	activeEpochCount = 120
	// minActivePartitions is about the number of services from which a tenant is analyzed. A search of fewer is cheap.
	minActivePartitions = 16
)

// census finds the tenants to analyze, from the number of active partitions that each owner of rollups reports.
type census struct {
	rollups   *rollup.Reader
	transport *rpc.Transport

	mutex sync.Mutex
	// countsByOwner has the last answer of each owner, so that a slow one does not make a tenant idle.
	countsByOwner map[model.NodeID]map[string]int
}

func newCensus(rollups *rollup.Reader, transport *rpc.Transport) *census {
	rpc.Register(transport, censusMethod, func(context.Context, struct{}) (map[string]int, error) {
		partitionsByTenant, _ := rollups.ListActivePartitions(activeEpochCount)
		counts := map[string]int{}
		for tenant, partitions := range partitionsByTenant {
			counts[tenant] = len(partitions)
		}
		return counts, nil
	})
	return &census{rollups: rollups, transport: transport, countsByOwner: map[model.NodeID]map[string]int{}}
}

func (c *census) run(ctx context.Context) {
	for admission.Sleep(ctx, censusInterval) == nil {
		c.askOwners(ctx)
	}
}

func (c *census) askOwners(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, censusInterval)
	defer cancel()
	owners := map[model.NodeID]model.Peer{}
	for _, owner := range c.rollups.FindPartitionOwners(rollup.ListPartitions()) {
		if owner.ID != 0 {
			owners[owner.ID] = owner
		}
	}
	var calls sync.WaitGroup
	for id, owner := range owners {
		calls.Go(func() {
			counts, err := rpc.Invoke[struct{}, map[string]int](
				ctx, c.transport, owner, rpc.Bulk, censusMethod, struct{}{})
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if err == nil {
				c.countsByOwner[id] = counts
			}
		})
	}
	calls.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.countsByOwner, func(id model.NodeID, _ map[string]int) bool { return owners[id].ID == 0 })
}

func (c *census) listActiveTenants() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totals := map[string]int{}
	for _, counts := range c.countsByOwner {
		for tenant, count := range counts {
			totals[tenant] += count
		}
	}
	maps.DeleteFunc(totals, func(_ string, count int) bool { return count < minActivePartitions })
	return slices.Collect(maps.Keys(totals))
}
