package ruler

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/model"
)

// listingCapacity is the weight of a listing that needs half of the memory limit of a request, or more.
const listingCapacity = 1000

// listingQueue admits only as many listings as fit in memory. A listing reserves in steps, so those of a burst could
// otherwise each hold a part, and all be refused.
type listingQueue struct {
	turns   *admission.Semaphore
	weights sync.Map // By tenant, the int64 weight of its last listing. A tenant with small listings has none.
}

func newListingQueue() *listingQueue {
	return &listingQueue{turns: admission.NewSemaphore(admission.SemaphoreOptions{
		QueueLimits: admission.QueueLimits{Resource: "listings of rules", Timeout: 5 * time.Second}, Capacity: listingCapacity,
	})}
}

// runListing calls list, which returns the memory that it has needed, once the last listing of tenant would fit.
func (q *listingQueue) runListing(ctx context.Context, tenant string, list func() (sizeBytes int64, err error)) error {
	if weight, exists := q.weights.Load(tenant); exists {
		if err := q.turns.Acquire(ctx, tenant, weight.(int64)); err != nil {
			return err
		}
		defer q.turns.Release(tenant, weight.(int64))
	}
	sizeBytes, err := list()
	weight := min(sizeBytes/max(admission.GetRequestLimit(ctx)/2/listingCapacity, 1), listingCapacity)
	switch {
	case model.HasCode(err, model.CodeRateLimited):
		q.weights.Store(tenant, int64(listingCapacity))
	case err != nil:
	case weight == 0:
		q.weights.Delete(tenant)
	default:
		q.weights.Store(tenant, weight)
	}
	return err
}
