package erasure

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/redact"
)

// batchTracker knows when the batches that a node has begun so far have ended.
type batchTracker struct {
	current  atomic.Pointer[sync.RWMutex] // Each batch holds it for reading.
	draining sync.Mutex
}

func (t *batchTracker) begin() (end func()) {
	for {
		if generation := t.current.Load(); generation.TryRLock() { // It fails only once drain has replaced generation.
			return generation.RUnlock
		}
	}
}

// drain returns once the batches that began before the call have ended.
func (t *batchTracker) drain() {
	t.draining.Lock()
	defer t.draining.Unlock()
	t.current.Swap(new(sync.RWMutex)).Lock()
}

// AcquireMaskers returns the maskers of the running erasures of tenant, for derived data. The writer calls release once
// it has proposed its batch or given up.
func (s *Service) AcquireMaskers(ctx context.Context, tenant string) (_ []*redact.Masker, release func(), _ error) {
	return s.acquireMaskers(ctx, tenant, true)
}

// AcquireRowMaskers is AcquireMaskers for the rows of the tenant, which a canceled erasure no longer masks. The leader
// of a shard calls it before it decodes a batch.
func (s *Service) AcquireRowMaskers(ctx context.Context, tenant string) (_ []*redact.Masker, release func(), _ error) {
	return s.acquireMaskers(ctx, tenant, false)
}

func (s *Service) acquireMaskers(
	ctx context.Context, tenant string, includesCanceled bool,
) (maskers []*redact.Masker, release func(), _ error) {
	if s.keys.startupTenants[tenant] { // The local catalog can lack the erasure.
		if err := s.options.Catalog.CheckRegistration(); err != nil {
			return nil, nil, err
		}
	}
	release = s.batches.begin()
	erasures := s.state.ListErasures()
	for index := range erasures {
		if erasure := &erasures[index]; erasure.IsRunning() && erasure.Selector.Tenant == tenant &&
			(includesCanceled || !erasure.IsCanceled) {
			masker, err := s.getMasker(ctx, erasure)
			if err != nil {
				release()
				return nil, nil, err
			}
			maskers = append(maskers, masker)
		}
	}
	return maskers, release, nil
}
