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

// AcquireMaskers returns the maskers of the running erasures of tenant. The leader of a shard calls it before it decodes a
// batch, and calls release once it has proposed that or given up.
func (s *Service) AcquireMaskers(ctx context.Context, tenant string) (maskers []*redact.Masker, release func(), _ error) {
	if s.keys.startupTenants[tenant] { // The local catalog can lack the erasure.
		if err := s.options.Catalog.CheckRegistration(); err != nil {
			return nil, nil, err
		}
	}
	release = s.batches.begin()
	erasures := s.state.ListErasures()
	for index := range erasures {
		if erasure := &erasures[index]; erasure.IsRunning() && erasure.Selector.Tenant == tenant {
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
