package control

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

// pinRequest is a call of Pin that waits for its batch.
type pinRequest struct {
	ctx       context.Context
	done      chan struct{} // Closed once the following fields are set.
	reference catalog.SnapshotReference
	err       error
}

// pinQueues has, for each tenant with pin commands in flight, the requests that arrived since those were sent.
type pinQueues struct {
	mutex    sync.Mutex
	byTenant map[string][]*pinRequest
}

// enqueue reports whether the caller must start to drain the queue.
func (q *pinQueues) enqueue(tenant string, requests ...*pinRequest) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queuedRequests, isActive := q.byTenant[tenant]
	q.byTenant[tenant] = append(queuedRequests, requests...)
	return !isActive
}

// dequeueAll returns the requests whose callers still wait. If there is none, it removes the queue.
func (q *pinQueues) dequeueAll(tenant string) []*pinRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	requests := slices.DeleteFunc(q.byTenant[tenant], func(request *pinRequest) bool {
		return request.ctx.Err() != nil
	})
	q.byTenant[tenant] = nil
	if len(requests) == 0 {
		delete(q.byTenant, tenant)
	}
	return requests
}

// Pin leases the newest epoch, once that includes commitTokens. Concurrent calls share catalog commands.
func (c *snapshotService) Pin(ctx context.Context, tenant string, commitTokens []model.LogPosition) (catalog.Snapshot, error) {
	getEpoch := func() *catalog.Epoch { return c.state.GetVisibleEpoch(tenant) }
	if err := c.waitForEpoch(ctx, commitTokens, getEpoch); err != nil {
		return catalog.Snapshot{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	request := &pinRequest{ctx: ctx, done: make(chan struct{})}
	if c.pins.enqueue(tenant, request) {
		go c.drainPinQueue(tenant)
	}
	select {
	case <-request.done:
	case <-ctx.Done():
		return catalog.Snapshot{}, model.Errorf(model.CodeUnavailable, "the catalog has not committed the pin: %v",
			ctx.Err())
	}
	if request.err != nil {
		return catalog.Snapshot{}, request.err
	}
	return c.state.GetSnapshot(tenant, request.reference)
}

func (c *snapshotService) drainPinQueue(tenant string) {
	for requests := c.pins.dequeueAll(tenant); len(requests) > 0; requests = c.pins.dequeueAll(tenant) {
		var commands sync.WaitGroup
		for batch := range slices.Chunk(requests, catalog.MaxPinBatchSize) {
			commands.Go(func() { c.submitPins(tenant, batch) })
		}
		commands.Wait()
	}
}

// submitPins queues the requests beyond the tenant's quota again, so that the next command refuses them.
func (c *snapshotService) submitPins(tenant string, batch []*pinRequest) {
	command := catalog.PinCommand{
		Tenant: tenant, WallTime: c.clock.GetTime().UnixNano(), Lease: min(c.options.Lease, catalog.MaxLease),
		MaxPins: math.MaxInt, Count: len(batch),
	}
	if c.options.GetMaxPins != nil {
		command.MaxPins = c.options.GetMaxPins(tenant)
	}
	if auth.GetKeyID(batch[0].ctx) != 0 {
		for _, request := range batch {
			command.Creators = append(command.Creators, auth.GetKeyID(request.ctx))
		}
	}
	result, err := c.submit(context.Background(), catalog.Command{Pin: &command})
	if err == nil {
		c.pins.enqueue(tenant, batch[result.PinCount:]...)
		batch = batch[:result.PinCount]
	}
	for ordinal, request := range batch {
		request.reference, request.err = catalog.SnapshotReference{CatalogIndex: result.Index, Ordinal: uint8(ordinal)},
			err
		close(request.done)
	}
}
