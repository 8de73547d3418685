package control

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/catalog"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	// pinSpacing is the least time between two rounds of a tenant's pin commands on one node. A round does not wait for
	// the commit of earlier ones, which would double the latency of a burst.
	pinSpacing = 2 * time.Millisecond
	// maxPinRoundCount bounds a tenant's rounds in flight on one node, so that a slow catalog gets larger batches.
	maxPinRoundCount = 8
)

// pinRequest is a call of Pin that waits for its batch.
type pinRequest struct {
	ctx  context.Context
	done chan struct{} // Closed once the following fields are set.
	pin  committedPin
	err  error
}

// committedPin is a pin that the local State can still lack.
type committedPin struct {
	reference catalog.SnapshotReference
	epoch     model.EpochNumber // See catalog.Result.PinEpoch.
	delay     time.Duration
}

// pinQueue is the requests of one tenant that are not yet in a command.
type pinQueue struct {
	requests []*pinRequest
	// roundCount is the number of rounds in flight. isSpacing is true for pinSpacing after the start of one.
	roundCount int
	isSpacing  bool
}

// pinQueues has the queue of each tenant with pins in flight.
type pinQueues struct {
	mutex    sync.Mutex
	byTenant map[string]*pinQueue
}

// updatePinQueue applies update to the queue of tenant, and starts a round with its requests if it can.
func (c *snapshotService) updatePinQueue(tenant string, update func(*pinQueue)) {
	c.pins.mutex.Lock()
	defer c.pins.mutex.Unlock()
	queue := cmp.Or(c.pins.byTenant[tenant], &pinQueue{})
	c.pins.byTenant[tenant] = queue
	if update(queue); queue.isSpacing || queue.roundCount == maxPinRoundCount {
		return
	}
	requests := slices.DeleteFunc(queue.requests, func(request *pinRequest) bool { return request.ctx.Err() != nil })
	if queue.requests = nil; len(requests) > 0 {
		queue.roundCount, queue.isSpacing = queue.roundCount+1, true
		go c.runPinRound(tenant, requests)
	} else if queue.roundCount == 0 {
		delete(c.pins.byTenant, tenant)
	}
}

func (c *snapshotService) enqueuePins(tenant string, requests ...*pinRequest) {
	c.updatePinQueue(tenant, func(queue *pinQueue) { queue.requests = append(queue.requests, requests...) })
}

func (c *snapshotService) runPinRound(tenant string, requests []*pinRequest) {
	time.AfterFunc(pinSpacing, func() { c.updatePinQueue(tenant, func(queue *pinQueue) { queue.isSpacing = false }) })
	var commands sync.WaitGroup
	for batch := range slices.Chunk(requests, catalog.MaxPinBatchSize) {
		commands.Go(func() { c.submitPins(tenant, batch) })
	}
	commands.Wait()
	c.updatePinQueue(tenant, func(queue *pinQueue) { queue.roundCount-- })
}

// Pin leases the newest epoch, once that includes commitTokens. Concurrent calls share catalog commands.
func (c *snapshotService) Pin(ctx context.Context, tenant string, commitTokens []model.LogPosition) (catalog.Snapshot, error) {
	pin, err := c.commitPin(ctx, tenant, commitTokens)
	if err != nil {
		return catalog.Snapshot{}, err
	}
	return c.resolvePin(ctx, tenant, pin.reference)
}

func (c *snapshotService) commitPin(ctx context.Context, tenant string, commitTokens []model.LogPosition) (committedPin, error) {
	getEpoch := func() *catalog.Epoch { return c.state.GetVisibleEpoch(tenant) }
	if err := c.waitForEpoch(ctx, commitTokens, getEpoch); err != nil {
		return committedPin{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	request := &pinRequest{ctx: ctx, done: make(chan struct{})}
	c.enqueuePins(tenant, request)
	select {
	case <-request.done:
		return request.pin, request.err
	case <-ctx.Done():
		return committedPin{}, model.Errorf(model.CodeUnavailable, "the catalog has not committed the pin: %v", ctx.Err())
	}
}

func (c *snapshotService) resolvePin(ctx context.Context, tenant string, reference catalog.SnapshotReference) (catalog.Snapshot, error) {
	if err := c.WaitForIndex(ctx, reference.CatalogIndex); err != nil {
		return catalog.Snapshot{}, err
	}
	return c.state.GetSnapshot(tenant, reference)
}

// RunPinned is Pin without commit tokens, and calls read while the pin commits. read gets an unpinned snapshot of the
// same epoch, whose ID resolves for as long as the pin's. If a seal precedes the pin, that call is canceled, and read is
// called again with the pin. RunPinned returns the error or panic of its last call, and the pin's ID also in that case.
func (c *snapshotService) RunPinned(
	ctx context.Context, tenant string, read func(context.Context, catalog.Snapshot) error,
) (pinID string, _ error) {
	preview, err := c.state.GetNewestSnapshot(tenant, c.clock.GetTime().UnixNano())
	previewContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var pin committedPin
	var pinErr, readErr error
	hasPreview := err == nil && c.state.GetClusterVersion() >= model.Version070
	isPreviewValid := func() bool {
		return hasPreview && pinErr == nil && pin.epoch == preview.Epoch.Number && pin.delay == preview.Delay
	}
	var pinning sync.WaitGroup
	pinning.Go(func() {
		if pin, pinErr = c.commitPin(admission.DetachSlot(ctx), tenant, nil); !isPreviewValid() {
			cancel()
		}
	})
	callRead := func(ctx context.Context, snapshot catalog.Snapshot) (err error) {
		defer admission.RecoverPanic(&err)
		return read(ctx, snapshot)
	}
	if hasPreview {
		readErr = callRead(previewContext, preview)
	}
	if pinning.Wait(); pinErr != nil {
		return "", pinErr
	}
	if isPreviewValid() {
		return c.state.FormatPinID(preview, pin.reference), readErr
	}
	pinned, err := c.resolvePin(ctx, tenant, pin.reference)
	if err != nil {
		return "", err
	}
	return pinned.ID, callRead(ctx, pinned)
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
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	result, err := c.proposeCommand(ctx, catalog.Command{Pin: &command})
	if err == nil && result.Error != nil {
		err = result.Error
	}
	if err == nil {
		c.enqueuePins(tenant, batch[result.PinCount:]...)
		batch = batch[:result.PinCount]
	}
	for ordinal, request := range batch {
		reference := catalog.SnapshotReference{CatalogIndex: result.Index, Ordinal: uint8(ordinal)}
		request.pin, request.err = committedPin{reference, result.PinEpoch, result.PinDelay}, err
		close(request.done)
	}
}
