package analyzer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/rpc"
)

const (
	hintMethod = "analyzer.hint.1"
	// hintInterval is the least time between two equal hints, and the time after which an unused one is dropped.
	hintInterval = 30 * time.Second
	hintTimeout  = 5 * time.Second
	// maxTakenCount limits the hints that one search tests, and maxHintCount those that a node sends or keeps per
	// interval.
	maxTakenCount, maxHintCount = 4, 256
)

// hint names a service in which a request has found a cause that the record lacks.
type hint struct {
	Tenant  string `cbor:"1,keyasint"`
	Service string `cbor:"2,keyasint"`
}

// Hints passes hints from any node to the analyzer of their tenant, and can lose them. It is safe for concurrent use.
type Hints struct {
	transport    *rpc.Transport
	findAnalyzer func(tenant string) (_ model.Peer, exists bool)

	mutex              sync.Mutex
	sentAt, receivedAt map[hint]time.Time
	pending            []hint // The received ones that no search has taken, the oldest first.
}

// NewHints registers the RPC handler. findAnalyzer is analysisstore.Store.FindAnalyzer.
func NewHints(transport *rpc.Transport, findAnalyzer func(tenant string) (model.Peer, bool)) *Hints {
	h := &Hints{
		transport: transport, findAnalyzer: findAnalyzer,
		sentAt: map[hint]time.Time{}, receivedAt: map[hint]time.Time{},
	}
	rpc.Register(transport, hintMethod, func(_ context.Context, received hint) (struct{}, error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.removeExpiredLocked(); addOnce(h.receivedAt, received) {
			h.pending = append(h.pending, received)
		}
		return struct{}{}, nil
	})
	return h
}

// Send returns at once.
func (h *Hints) Send(tenant, service string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	analyzer, exists := h.findAnalyzer(tenant)
	if h.removeExpiredLocked(); !exists || !addOnce(h.sentAt, hint{tenant, service}) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), hintTimeout)
		defer cancel()
		// After a failure, a later request sends it again.
		_, _ = rpc.Invoke[hint, struct{}](ctx, h.transport, analyzer, rpc.Control, hintMethod, hint{tenant, service})
	}()
}

// Take removes and returns the services of the oldest few hints of tenant.
func (h *Hints) Take(tenant string) (services []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.removeExpiredLocked()
	h.pending = slices.DeleteFunc(h.pending, func(next hint) bool {
		isTaken := next.Tenant == tenant && len(services) < maxTakenCount
		if isTaken {
			services = append(services, next.Service)
		}
		return isTaken
	})
	return services
}

func (h *Hints) hasPending(tenant string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.removeExpiredLocked()
	return slices.ContainsFunc(h.pending, func(next hint) bool { return next.Tenant == tenant })
}

func (h *Hints) removeExpiredLocked() {
	isExpired := func(_ hint, addedAt time.Time) bool { return time.Since(addedAt) >= hintInterval }
	maps.DeleteFunc(h.sentAt, isExpired)
	maps.DeleteFunc(h.receivedAt, isExpired)
	h.pending = slices.DeleteFunc(h.pending, func(next hint) bool { return h.receivedAt[next].IsZero() })
}

// addOnce gives added the present time, and reports true, unless times has it or is full.
func addOnce(times map[hint]time.Time, added hint) bool {
	if _, exists := times[added]; exists || len(times) >= maxHintCount {
		return false
	}
	times[added] = time.Now()
	return true
}
