package ingest

import (
	"sync"

	"github.com/epochstore/epochstore/internal/model"
)

// memoryBudget divides a byte limit among tenants by dynamic thresholds: a tenant may hold half of what the other
// tenants leave, and one signal three quarters of what the tenant's other signals leave of that. However many tenants
// are busy, memory remains for one that is not, and no share needs to be configured.
type memoryBudget struct {
	limitBytes int64

	mutex     sync.Mutex
	usedBytes int64
	tenants   map[string]signalBytes // Only those that hold memory.
}

type signalBytes [model.SignalCount]int64

func (s *signalBytes) sum() int64 { return s[model.Metrics] + s[model.Traces] + s[model.Logs] }

// Ticket is the memory reserved for one request. It is not safe for concurrent use.
type Ticket struct {
	budget    *memoryBudget
	tenant    string
	signal    model.Signal
	heldBytes int64
}

func newMemoryBudget(limitBytes int64) *memoryBudget {
	return &memoryBudget{limitBytes: limitBytes, tenants: map[string]signalBytes{}}
}

func (b *memoryBudget) newTicket(tenant string, signal model.Signal) *Ticket {
	return &Ticket{budget: b, tenant: tenant, signal: signal}
}

func (b *memoryBudget) getUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

// Grow reserves byteCount more bytes, or returns a retryable refusal.
func (t *Ticket) Grow(byteCount int64) error {
	b := t.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	usage := b.tenants[t.tenant]
	tenantBytes, signalBytes := usage.sum(), usage[t.signal]
	tenantShare := (b.limitBytes - (b.usedBytes - tenantBytes)) / 2
	signalShare := (tenantShare - (tenantBytes - signalBytes)) * 3 / 4
	switch {
	case signalBytes+byteCount <= signalShare:
	case signalBytes-t.heldBytes > max(signalShare/2, 0):
		return model.Errorf(model.CodeRateLimited, "tenant=%q signal=%s has in_flight_bytes=%d and needs %d more, above its share of %d",
			t.tenant, t.signal, signalBytes, byteCount, max(signalShare, 0))
	// One request may exceed the share while the others hold at most half of it, and the only request of the node may
	// exceed the limit. Otherwise a large request beside steady small ones could never succeed.
	case b.usedBytes+byteCount > b.limitBytes && b.usedBytes > t.heldBytes:
		return model.Errorf(model.CodeUnavailable, "the node has in_flight_bytes=%d and needs %d more, above limit_bytes=%d",
			b.usedBytes, byteCount, b.limitBytes)
	}
	t.addLocked(usage, byteCount)
	return nil
}

// Release returns the reserved memory. Further calls have no effect.
func (t *Ticket) Release() {
	if t.heldBytes == 0 {
		return
	}
	t.budget.mutex.Lock()
	defer t.budget.mutex.Unlock()
	t.addLocked(t.budget.tenants[t.tenant], -t.heldBytes)
}

func (t *Ticket) addLocked(usage signalBytes, byteCount int64) {
	t.heldBytes += byteCount
	t.budget.usedBytes += byteCount
	if usage[t.signal] += byteCount; usage.sum() == 0 {
		delete(t.budget.tenants, t.tenant)
	} else {
		t.budget.tenants[t.tenant] = usage
	}
}
